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
use import::{AsOfHeading, BooksFile, DigitsCheck, ImportError, Input, LeftOut, Lists, TitleLines, Unit, UnitCheck};
use jiff::{civil::Date, fmt::temporal::Pieces};
use ledger::{FundsVersion, IngestLog, TokensVersion};
use query::{Ask, At, Bound};
use reconciliation::{Class, Valuation};
use serde::{Deserialize, de::DeserializeOwned};
use std::collections::BTreeMap;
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
    /// The sheet of a workbook. By default, the only one that has the table. Those of the files beside the books follow it, as in
    /// `March|prices:Spot`.
    sheet: Option<String>,
    /// For books: whether amounts are in `base` units or whole `tokens`. Without it, a unit in doubt is refused.
    #[param(value_type = Option<String>)]
    #[schema(value_type = Option<String>)]
    pub unit: Option<Unit>,
    /// For books: no spreadsheet has cut the amounts to 15 digits, so a difference after those is a break.
    #[serde(default)]
    pub exact_digits: bool,
    /// For books: the names of their file and of the prices', with `|` between. One that states a scale is refused.
    file_names: Option<String>,
}

/// A query string that has [`FileParams`] beside the parameters `T`.
pub struct WithFileParams<T>(pub T, pub FileParams);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for WithFileParams<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        let mut pairs = Pairs::of(parts)?;
        let of_file = pairs.take()?;
        Ok(Self(pairs.rest()?, of_file))
    }
}

/// A query string that several structs share. One that refuses unknown fields cannot have another flattened into it.
pub struct Pairs<'a>(Vec<&'a str>);

impl<'a> Pairs<'a> {
    pub fn of(request: &'a Parts) -> Result<Self> {
        super::taken::check(request).map(|()| Self(request.uri.query().unwrap_or("").split('&').collect()))
    }

    /// The parameters of `T`, as they were written.
    fn written<T: IntoParams>(&self) -> Vec<&'a str> {
        let known = T::into_params(|| None);
        self.0.iter().copied().filter(|pair| known.iter().any(|it| pair.split('=').next() == Some(&it.name))).collect()
    }

    /// The same as decoded names and values.
    pub fn given<T: IntoParams>(&self) -> Result<Vec<(String, String)>> {
        Self(self.written::<T>()).rest()
    }

    /// Takes out the parameters of `T`.
    pub fn take<T: DeserializeOwned + IntoParams>(&mut self) -> Result<T> {
        let own = self.written::<T>();
        self.0.retain(|pair| !own.contains(pair));
        Self(own).rest()
    }

    pub fn rest<T: DeserializeOwned>(self) -> Result<T> {
        Ok(Query::try_from_uri(&format!("/?{}", self.0.join("&")).parse::<Uri>().map_err(ApiError::invalid)?)?.0)
    }
}

/// Those that the bound will have. An unknown period or version is refused when that is resolved.
fn versions(view: &ledger::State, ask: Ask) -> (FundsVersion, TokensVersion) {
    let closed = ask.period.and_then(|name| view.periods.get(name).ok()).map(|period| &period.terms);
    let usual = closed.map_or((view.funds.version, view.tokens.version), |it| (it.funds_version, it.tokens_version));
    (ask.funds_version.unwrap_or(usual.0), ask.tokens_version.unwrap_or(usual.1))
}

/// Runs `read`, which may block, against the lists that `ask` names, as the caller may see them.
pub fn with_lists<T>(Caller { user, view, .. }: &Caller, ask: Ask, read: impl FnOnce(Lists) -> T) -> T {
    let (funds_version, tokens_version) = versions(view, ask);
    block_in_place(|| {
        let registered = view.funds.names(funds_version).map(|(name, _)| name);
        let funds: Vec<&str> = registered.filter(|name| user.may_see(name)).collect();
        read(Lists { funds: &funds, tokens: &view.tokens, tokens_version })
    })
}

/// Something that has a books file. Reading it blocks.
pub trait HasBooks {
    fn read(self, params: &FileParams, fund: Option<&str>, lists: Lists)
    -> std::result::Result<BooksFile, ImportError>;
}

impl HasBooks for Input<'_> {
    fn read(
        self,
        params: &FileParams,
        fund: Option<&str>,
        lists: Lists,
    ) -> std::result::Result<BooksFile, ImportError> {
        import::books_from(self, &params.options_of(fund), params.unit, lists)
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
            file_names: split(&self.file_names, import::Options::BETWEEN_TEXTS),
            ..import::Options::default()
        }
    }

    /// The same for books, of which only one `fund` may be asked about.
    pub fn options_of(&self, fund: Option<&str>) -> import::Options {
        import::Options { fund: fund.map(Into::into), ..self.options() }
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

    /// Reads books against the lists that `ask` names, and [narrows](Self::narrow) them.
    pub fn books(&self, caller: &Caller, ask: Ask, fund: Option<&str>, file: impl HasBooks) -> Result<BooksFile> {
        let mut file = with_lists(caller, ask, |lists| file.read(self, fund, lists))?;
        if self.exact_digits {
            file.digits = DigitsCheck::default();
        }
        self.narrow(caller, ask, fund, &mut file.books.funds, &mut file.left_out).map(|()| file)
    }

    /// Keeps only `fund` of a file's `funds`, if there is one. Each that is left is registered, and the caller may see it.
    pub fn narrow<Rows>(
        &self,
        caller: &Caller,
        ask: Ask,
        fund: Option<&str>,
        funds: &mut BTreeMap<String, Rows>,
        left_out: &mut LeftOut,
    ) -> Result<()> {
        let view = &caller.view;
        let (version, _) = versions(view, ask);
        let check = |name: &str| {
            caller.check_fund(name)?;
            let unknown = || HoldingsError::UnknownFund { name: name.into(), version };
            Ok::<_, ApiError>(view.funds.since(name, version).map(drop).ok_or_else(unknown)?)
        };
        fund.map(check).transpose()?;
        // To let only a registered fund's rows pass would tell a limited caller which funds there are.
        if let Some(fund) = fund.filter(|_| caller.user.funds.is_some()) {
            left_out.skip_unlisted_beside(fund, &self.options())?;
        }
        // A misspelt fund's rows would be lost, and a total under a label such as `Total` would be counted twice.
        if let Some((name, line)) = left_out.unlisted_funds.iter().min_by_key(|&(_, line)| line) {
            check(name).map_err(|mut error| {
                error.message.insert_str(0, &format!("line {line}: "));
                error
            })?;
        }
        if let Some(fund) = fund {
            let Some(balances) = funds.remove(fund) else {
                let some: Vec<_> = funds.keys().take(FUNDS_IN_A_HINT).collect();
                return Err(ApiError::invalid(format!(
                    "the books have no row of the fund {fund:?}, but of others such as {some:?}. \
                     If it holds nothing, give it a row with the amount 0"
                )));
            };
            *funds = [(fund.to_owned(), balances)].into();
        }
        Ok(())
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

impl From<&LeftOut> for Unread {
    fn from(file: &LeftOut) -> Self {
        let funds = (!file.skipped_funds.is_empty()).then(|| {
            let named = file.skipped_funds.iter().take(FUNDS_IN_A_HINT).map(|name| ("fund", name));
            let mut header = form_urlencoded::Serializer::new(String::new());
            header.append_pair("count", &file.skipped_funds.len().to_string()).extend_pairs(named).finish()
        });
        Self { titles: file.titles.clone(), funds }
    }
}

impl Unread {
    pub fn of(file: &BooksFile) -> Self {
        Self::from(&file.left_out)
    }

    pub fn noted_on(self, reply: impl IntoResponse) -> Response {
        with_titles(&self.titles, (self.funds.map(|funds| [(super::SKIPPED_FUNDS, funds)]), reply))
    }
}

/// Bounds a question by its books, whose titles must name no other day. `at` is its own bound, as the user wrote it.
pub async fn dated(node: &Node, caller: &Caller, ask: Ask, at: Option<&str>, file: &BooksFile) -> Result<Ask> {
    let ask = by_as_of(node, caller, ask, at, file).await?;
    check_dated_titles(node, caller, (ask, zone_of(at, file)), &file.left_out).await.map(|()| ask)
}

/// That in which a question about books has its dates.
pub fn zone_of<'a>(at: Option<&'a str>, file: &'a BooksFile) -> &'a str {
    at.into_iter().chain(file.as_of.as_deref()).find_map(api::split_zone).map_or("Z", |(_, zone)| zone)
}

/// The bound, and the day in a zone that it is on.
pub async fn bound_and_day(node: &Node, caller: &Caller, (ask, zone): (Ask, &str)) -> Result<(Bound, Option<Date>)> {
    let bound = Bound::resolve(caller.view.clone(), &*node.store, ask).await?;
    let moment = ask.at.and_then(At::time).or(bound.stamp().time);
    Ok((bound, moment.zip(api::parse_zone(zone).ok()).map(|(moment, zone)| zone.to_datetime(moment).date())))
}

/// Refuses a file with a date in its title, unless that day ends at the bound in this zone.
pub async fn check_dated_titles(node: &Node, caller: &Caller, (ask, zone): (Ask, &str), file: &LeftOut) -> Result<()> {
    if !file.has_dated_titles() {
        return Ok(());
    }
    let resolve = |at| Bound::resolve(caller.view.clone(), &*node.store, Ask { at, ..ask });
    let (bound, day) = bound_and_day(node, caller, (ask, zone)).await?;
    let end = day.and_then(|day| end_of(day, zone));
    let is_its_end = end.is_some() && (end == ask.at || resolve(end).await.is_ok_and(|it| it.block == bound.block));
    Ok(file.check_dated_titles(day.filter(|_| is_its_end))?)
}

fn end_of(day: Date, zone: &str) -> Option<At> {
    format!("{day} {zone}").parse().ok()
}

/// If the question has a bound of its own, that and the books' `as_of` must come to the same block.
async fn by_as_of(node: &Node, caller: &Caller, ask: Ask, at: Option<&str>, file: &BooksFile) -> Result<Ask> {
    let Some(as_of) = &file.as_of else { return Ok(ask) };
    let refuse = |cause: String| {
        let advice =
            "or give the bound yourself (--at), and if that differs have the column ignored (--ignore-columns)";
        ApiError::invalid(format!("the books' as_of is {as_of:?}, {cause}, {advice}"))
    };
    if let (None, Some(doubt)) = (ask.at, &file.as_of_doubt) {
        return Err(doubt.clone().into());
    }
    let read = at.and_then(|at| in_zone_of(at, as_of, file.as_of_heading)).or_else(|| as_of.parse().ok());
    // Beside a block, the zone decides nothing: it only has to be one in which the two agree.
    let in_utc = || format!("{as_of}Z").parse().ok().filter(|_| matches!(ask.at, Some(At::Block(_))));
    let unread = || refuse("which is no block, and no date or time with its zone: write it as in 2026-12-31Z".into());
    let of_books = Ask { at: Some(read.or_else(in_utc).ok_or_else(unread)?), ..ask };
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
    match (block(ask).await?, block(of_books).await) {
        (asked, Ok(booked)) if booked == asked => Ok(ask),
        (_, Err(error)) => {
            let mut error = ApiError::from(error);
            error.message.insert_str(0, &format!("the books' as_of is {as_of:?}, which is not the bound: "));
            Err(error)
        }
        (asked, Ok(booked)) => {
            Err(refuse(format!("which is block {booked}, but block {asked} was asked for: leave that out")))
        }
    }
}

/// The moment of an `as_of` with no zone, as a spreadsheet holds it, if it has the time or the date of `at`. A date stands for
/// the end of that day in the zone of `at`.
fn in_zone_of(at: &str, as_of: &str, heading: AsOfHeading) -> Option<At> {
    let (local, zone) = api::split_zone(at)?;
    let local = Pieces::parse(local).ok()?;
    let is_same = |as_of: Pieces| {
        let has_zone = as_of.offset().is_some() || as_of.time_zone_annotation().is_some();
        !has_zone && (as_of.date(), as_of.time()) == (local.date(), local.time())
    };
    if Pieces::parse(as_of).is_ok_and(is_same) {
        return at.parse().ok();
    }
    let is_its_day = heading != AsOfHeading::Block && import::may_be_day(as_of, local.date());
    is_its_day.then(|| end_of(local.date(), zone))?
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
    (file, valuation): (&BooksFile, &Valuation),
    memory: &Account,
) -> Result<(Bound, Reconciliation)> {
    let bound = Bound::resolve(caller.view.clone(), &*node.store, ask).await?;
    let as_of = as_of(&bound);
    let mut result = node.holdings.reconcile(&as_of, file.books.clone(), memory).await?;
    if !result.breaks.is_empty() || !valuation.policy.is_exact() {
        result.assess((&node.holdings, &as_of, &file.books), valuation, memory).await?;
        block_in_place(|| {
            let unexplained = result.breaks.iter().filter(|row| row.assessment.class != Some(Class::Rounding));
            file.assumed_unit.map_or(Ok(()), |unit| UnitCheck::new(unit, &file.books).judge(unexplained.clone()))?;
            Ok::<_, ApiError>(file.digits.judge(unexplained)?)
        })?;
    }
    Ok((bound, result))
}

/// The bound of a SQL query with books, which are checked as a reconciliation would check them.
pub async fn dated_in_unit(node: &Node, caller: &Caller, ask: Ask, at: Option<&str>, file: &BooksFile) -> Result<Ask> {
    let ask = dated(node, caller, ask, at, file).await?;
    if file.books.name_wallets() {
        let bound = Bound::resolve(caller.view.clone(), &*node.store, ask).await?;
        if let Some((fund, wallet)) = block_in_place(|| file.books.first_not_owned(&as_of(&bound))) {
            return Err(ApiError::invalid(format!(
                "{fund:?} does not own the wallet {wallet:#x} at block {}, and the table books would count its rows: \
                 `reconcile` lists them. To count them anyway, have the wallets' column ignored (--ignore-columns)",
                bound.block
            )));
        }
    }
    if file.assumed_unit.is_some() || file.digits.is_needed() {
        compare(node, caller, ask, (file, &Valuation::default()), &node.engine.memory(&caller.user.name).for_request())
            .await?;
    }
    Ok(ask)
}
