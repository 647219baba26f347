//! What a user says of an uploaded file, and how a books file is read for a question.

use super::error::{ApiError, Result};
use super::request::Caller;
use crate::node::Node;
use crate::sql_holdings::as_of;
use admission::Account;
use axum::extract::{FromRequestParts, Query};
use axum::http::{Uri, request::Parts};
use axum::response::{IntoResponse, Response};
use corvid::Height;
use holdings::{HoldingsError, Reconciliation};
use import::{AsOfHeading, BooksFile, DigitsCheck, ImportError, Input, Lists, TitleLines, Unit, UnitCheck};
use jiff::{civil::Date, fmt::temporal::Pieces};
use ledger::IngestLog;
use query::{Ask, At, Bound};
use serde::{Deserialize, de::DeserializeOwned};
use tokio::task::block_in_place;
use utoipa::{IntoParams, ToSchema};

/// How many of a file's other funds a reply names.
const FUNDS_IN_A_HINT: usize = 5;

#[derive(Debug, Default, PartialEq, Deserialize, IntoParams, ToSchema)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct FileParams {
    /// Headings of columns that are only notes, with commas between. Any other unknown column is refused.
    ignore_columns: Option<String>,
    /// Titles and other text outside the table that change nothing, with `|` between. A refusal spells them out.
    ignore_text: Option<String>,
    /// The sheet of a workbook. By default, the only one that has the table.
    sheet: Option<String>,
    /// For books: whether amounts are in `base` units or whole `tokens`. Without it, a unit in doubt is refused.
    #[param(value_type = Option<String>)]
    #[schema(value_type = Option<String>)]
    unit: Option<Unit>,
    /// For books: no spreadsheet has cut the amounts to 15 digits, so a difference after those is a break.
    #[serde(default)]
    exact_digits: bool,
}

/// A query string that has [`FileParams`] beside the parameters `T`.
pub struct WithFileParams<T>(pub T, pub FileParams);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for WithFileParams<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        super::taken::check(parts)?;
        // A struct that refuses unknown fields cannot have another flattened into it.
        let is_of_file = |pair: &&str| {
            matches!(pair.split('=').next(), Some("ignore_columns" | "ignore_text" | "sheet" | "unit" | "exact_digits"))
        };
        let (of_file, others): (Vec<_>, Vec<_>) = parts.uri.query().unwrap_or("").split('&').partition(is_of_file);
        let uri = |pairs: Vec<&str>| format!("/?{}", pairs.join("&")).parse::<Uri>().map_err(ApiError::invalid);
        Ok(Self(Query::try_from_uri(&uri(others)?)?.0, Query::try_from_uri(&uri(of_file)?)?.0))
    }
}

/// Something that has a books file. Reading it blocks.
pub trait HasBooks {
    fn read(self, params: &FileParams, lists: Lists) -> std::result::Result<BooksFile, ImportError>;
}

impl HasBooks for Input<'_> {
    fn read(self, params: &FileParams, lists: Lists) -> std::result::Result<BooksFile, ImportError> {
        import::books_from(self, &params.options(), params.unit, lists)
    }
}

impl FileParams {
    pub fn options(&self) -> import::Options {
        let split = |list: &Option<String>, between: char| {
            list.iter().flat_map(|list| list.split_terminator(between)).map(Into::into).collect()
        };
        import::Options {
            ignore_columns: split(&self.ignore_columns, ','),
            ignore_text: split(&self.ignore_text, import::Options::BETWEEN_TEXTS),
            sheet: self.sheet.clone(),
            chain_length: None,
        }
    }

    /// The same for a file that names blocks of the chain in `log`.
    pub fn options_for(&self, log: &IngestLog) -> import::Options {
        import::Options { chain_length: log.settled_tip().map(|tip| tip.end()), ..self.options() }
    }

    /// How the query log names a request, with what the user said of its file.
    pub fn noted_on(&self, request: &str) -> String {
        let unit = self.unit.map(|unit| unit.to_string());
        let exact = self.exact_digits.then(|| true.to_string());
        let said = [
            ("ignore_columns", &self.ignore_columns),
            ("ignore_text", &self.ignore_text),
            ("sheet", &self.sheet),
            ("unit", &unit),
            ("exact_digits", &exact),
        ];
        let said = said.into_iter().filter_map(|(name, value)| Some(format!(" ({name} {:?})", value.as_ref()?)));
        std::iter::once(request.to_owned()).chain(said).collect()
    }

    /// Reads books against the lists that `ask` names, and narrows them to `fund` if there is one. Each fund that
    /// is left is registered, and the caller may see it.
    pub fn books(&self, caller: &Caller, ask: Ask, fund: Option<&str>, file: impl HasBooks) -> Result<BooksFile> {
        let view = &caller.view;
        let version = ask.funds_version.unwrap_or(view.funds.version);
        let registered = view.funds.names(version).map(|(name, _)| name);
        let funds: Vec<&str> = registered.filter(|name| caller.user.may_see(name)).collect();
        let tokens_version = ask.tokens_version.unwrap_or(view.tokens.version);
        let lists = Lists { funds: &funds, tokens: &view.tokens, tokens_version };
        let mut file = block_in_place(|| file.read(self, lists))?;
        if self.exact_digits {
            file.digits = DigitsCheck::default();
        }
        let check = |name: &str| {
            caller.check_fund(name)?;
            let unknown = || HoldingsError::UnknownFund { name: name.into(), version };
            Ok::<_, ApiError>(view.funds.since(name, version).map(drop).ok_or_else(unknown)?)
        };
        fund.map(check).transpose()?;
        // To let only a registered fund's rows pass would tell a limited caller which funds there are.
        if let Some(fund) = fund.filter(|_| caller.user.funds.is_some()) {
            file.left_out.skip_unlisted_beside(fund, &self.options())?;
        }
        // A misspelt fund's rows would be lost, and a total under a label such as `Total` would be counted twice.
        if let Some((name, line)) = file.left_out.unlisted_funds.iter().min_by_key(|&(_, line)| line) {
            check(name).map_err(|mut error| {
                error.message.insert_str(0, &format!("line {line}: "));
                error
            })?;
        }
        if let Some(fund) = fund {
            let Some(balances) = file.books.funds.remove(fund) else {
                let some: Vec<_> = file.books.funds.keys().take(FUNDS_IN_A_HINT).collect();
                return Err(ApiError::invalid(format!(
                    "the books have no row of the fund {fund:?}, but of others such as {some:?}. \
                     If it holds nothing, give it a row with the amount 0"
                )));
            };
            file.books.funds = [(fund.to_owned(), balances)].into();
        }
        Ok(file)
    }
}

/// A reply that says which lines of the request's file were not read.
pub fn with_titles(titles: &TitleLines, reply: impl IntoResponse) -> Response {
    (titles.listed().map(|lines| [(super::SKIPPED_LINES, lines)]), reply).into_response()
}

/// What was left out of a books file.
#[derive(Default)]
pub struct Unread {
    titles: TitleLines,
    /// The header's value.
    funds: Option<String>,
}

impl Unread {
    pub fn of(file: &BooksFile) -> Self {
        let file = &file.left_out;
        let funds = (!file.skipped_funds.is_empty()).then(|| {
            let named = file.skipped_funds.iter().take(FUNDS_IN_A_HINT).map(|name| ("fund", name));
            let mut header = form_urlencoded::Serializer::new(String::new());
            header.append_pair("count", &file.skipped_funds.len().to_string()).extend_pairs(named).finish()
        });
        Self { titles: file.titles.clone(), funds }
    }

    pub fn noted_on(self, reply: impl IntoResponse) -> Response {
        with_titles(&self.titles, (self.funds.map(|funds| [(super::SKIPPED_FUNDS, funds)]), reply))
    }
}

/// Bounds a question by the `as_of` of its books. If it has a bound of its own, they must come to the same block. `at` is
/// that bound as the user wrote it.
pub async fn dated(node: &Node, caller: &Caller, ask: Ask, at: Option<&str>, file: &BooksFile) -> Result<Ask> {
    let Some(as_of) = &file.as_of else { return Ok(ask) };
    let refuse = |cause: String| {
        let advice =
            "or give the bound yourself (--at), and if that differs have the column ignored (--ignore-columns)";
        ApiError::invalid(format!("the books' as_of is {as_of:?}, {cause}, {advice}"))
    };
    if let (None, Some(doubt)) = (ask.at, &file.as_of_doubt) {
        return Err(doubt.clone().into());
    }
    if at.is_some_and(|at| adds_a_zone(at, as_of)) {
        return Ok(ask);
    }
    // Beside a block, the zone decides nothing: it only has to be one in which the two agree.
    let in_utc = || format!("{as_of}Z").parse().ok().filter(|_| matches!(ask.at, Some(At::Block(_))));
    let unread = || refuse("which is no block, and no date or time with its zone: write it as in 2026-12-31Z".into());
    let of_books = Ask { at: Some(as_of.parse::<At>().ok().or_else(in_utc).ok_or_else(unread)?), ..ask };
    if let (None, Some(At::Block(number))) = (ask.at, of_books.at)
        && may_be_a_date(number, file.as_of_heading, &caller.view.log)
    {
        let cause = "which may be a date that has lost its format: write a date as in 2026-12-31Z, or head a block's \
                     column \"As Of Block\"";
        return Err(refuse(cause.into()));
    }
    if ask.at.is_none() || ask.at == of_books.at {
        return Ok(of_books);
    }
    let block = async |ask| Bound::resolve(caller.view.clone(), &*node.store, ask).await.map(|bound| bound.block);
    match (block(of_books).await?, block(ask).await?) {
        (booked, asked) if booked == asked => Ok(ask),
        (booked, asked) => {
            Err(refuse(format!("which is block {booked}, but block {asked} was asked for: leave that out")))
        }
    }
}

/// Whether `as_of` is a date or time with no zone, as a spreadsheet holds it, and `at` is the same with one.
fn adds_a_zone(at: &str, as_of: &str) -> bool {
    let (Ok(at), Ok(as_of)) = (Pieces::parse(without_zone(at)), Pieces::parse(as_of)) else { return false };
    let has_zone = as_of.offset().is_some() || as_of.time_zone_annotation().is_some();
    !has_zone && as_of.date() == at.date() && as_of.time().is_none_or(|time| at.time() == Some(time))
}

/// The date that a bound starts with, and its time if it has one.
fn without_zone(at: &str) -> &str {
    let Some((date, rest)) = at.trim().split_at_checked("2026-12-31".len()).filter(|it| it.0.contains('-')) else {
        return "";
    };
    let clock = rest.strip_prefix(['T', 't', ' ']).unwrap_or("");
    let length = clock.find(|c: char| !c.is_ascii_digit() && !":.".contains(c)).unwrap_or(clock.len());
    if length == 0 { date } else { &at.trim()[..date.len() + 1 + length] }
}

/// Under a heading that does not tell, whether `number` is a day of the chain's life or of the year after W, written as
/// 20261231 or counted as spreadsheets do.
fn may_be_a_date(number: Height, heading: AsOfHeading, log: &IngestLog) -> bool {
    /// What a spreadsheet calls 1970-01-01.
    const EPOCH_DAY: u64 = 25_569;
    const DAY_MS: u64 = 86_400_000;
    if heading != AsOfHeading::Neither {
        return heading == AsOfHeading::Date;
    }
    let Some((first, last)) = log.segment_at(0).zip(log.watermark.as_ref()) else { return false };
    let days = (first.summary.first_time / DAY_MS).saturating_sub(1)..=last.time / DAY_MS + 366;
    let date = number.to_string().parse::<Date>().ok();
    let of_digits =
        date.and_then(|date| u64::try_from(date.duration_since(Date::constant(1970, 1, 1)).as_hours() / 24).ok());
    [number.checked_sub(EPOCH_DAY), of_digits].into_iter().flatten().any(|day| days.contains(&day))
}

/// Compares books with the chain, unless that shows that they are not in the unit that was assumed, or have lost digits.
pub async fn compare(
    node: &Node,
    caller: &Caller,
    ask: Ask,
    file: &BooksFile,
    memory: &Account,
) -> Result<(Bound, Reconciliation)> {
    let bound = Bound::resolve(caller.view.clone(), &*node.store, ask).await?;
    let result = node.holdings.reconcile(&as_of(&bound), file.books.clone(), memory).await?;
    if !result.breaks.is_empty() {
        block_in_place(|| {
            file.assumed_unit.map_or(Ok(()), |unit| UnitCheck::new(unit, &file.books).judge(result.breaks.iter()))?;
            file.digits.judge(result.breaks.iter())
        })?;
    }
    Ok((bound, result))
}

/// The bound of a SQL query with books, which are checked as a reconciliation would check them.
pub async fn dated_in_unit(node: &Node, caller: &Caller, ask: Ask, at: Option<&str>, file: &BooksFile) -> Result<Ask> {
    let ask = dated(node, caller, ask, at, file).await?;
    if file.assumed_unit.is_some() || file.digits.is_needed() {
        compare(node, caller, ask, file, &node.engine.memory(&caller.user.name).for_request()).await?;
    }
    Ok(ask)
}
