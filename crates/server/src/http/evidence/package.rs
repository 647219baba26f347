//! A closed period's package, as one ZIP file: a certificate for each fund, two indexes, the breaks and the signed manifest.

use super::issuer::{CutOffs, Issuer, secret};
use super::openings::openings;
use super::packing::{Packed, Packer};
use super::schedule::{SavedBooks, Scheduled};
use super::{Kind, ROW_BYTES, report};
use crate::http::App;
use crate::http::admitting::Pass;
use crate::http::body::Upload;
use crate::http::error::{ApiError, Result};
use crate::http::export::Export;
use crate::http::logging::{Entry as LogEntry, bounded};
use crate::http::question::Question;
use crate::http::request::{Caller, NoParams, Params};
use crate::node::Node;
use crate::sql_holdings::as_of;
use admission::Account;
use axum::Extension;
use axum::extract::State;
use axum::http::Version;
use axum::response::Response;
use corvid::{B256, Height, Span};
use evidence::package::{BREAKS_WARNINGS, FileNames, INCLUDED, Manifest};
use evidence::{Draft, IssueError, Keys, Preparation, Report};
use futures::{FutureExt, StreamExt, stream};
use holdings::{HoldingsError, Subject, long_work};
use ledger::{Period, PeriodName, workpapers::Paper};
use query::{Bound, Extent};
use serde::Deserialize;
use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use utoipa::ToSchema;

/// Certificates that are made at once, and that may wait for an earlier one to be packed.
const CERTIFICATES_AT_ONCE: usize = 16;

/// Fewer are made at once if they would list more rules than this, since those are charged as rows are.
const RULES_AT_ONCE: usize = 400_000;

/// In all of a package's certificates together. They come to about 3 GB of text.
const MAX_LISTED_RULES: usize = 30_000_000;

/// About what a row takes in a file.
const WRITTEN_ROW_BYTES: usize = 200;

/// How often a fund whose history is being read is asked for again. Each attempt waits for some seconds.
const ATTEMPTS: usize = 100;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PackageOrder {
    #[schema(value_type = String)]
    period: PeriodName,
    /// With neither this nor `wallets`, all of the period's funds that the user may see.
    funds: Option<BTreeSet<String>>,
    /// Addresses, each of which gets a certificate as a fund does.
    wallets: Option<BTreeSet<String>>,
    /// By default, holdings.
    #[schema(inline)]
    kind: Option<Kind>,
    /// The texts of more certificates of this period and these funds, such as reconciliations.
    #[serde(default)]
    include: Vec<String>,
    /// It is ignored: a package names the user who made it.
    #[expect(dead_code, reason = "programs that were written for 0.6.0 send it")]
    preparer: Option<String>,
}

/// A closed period's package.
#[utoipa::path(post, path = "/v1/package", request_body = PackageOrder, responses(
    (status = OK, content_type = "application/zip", description = "A certificate for each fund, `index.html`, \
        `index.csv`, `breaks.csv` and its attachments if a reconciliation was saved, `openings.csv` if an opening balance \
        is not the closing one of the period before, and the signed `manifest.json`."),
    ApiError,
))]
pub async fn package(
    State(node): App,
    Extension(issuer): Extension<Arc<Issuer>>,
    Extension(entry): Extension<LogEntry>,
    Extension(pass): Extension<Pass>,
    _: Params<NoParams>,
    Upload(caller, body): Upload<Caller>,
) -> Result<Response> {
    let order: PackageOrder = body.json().await?;
    entry.rename(order.in_words());
    let question = Question { period: Some(order.period), ..Question::default() };
    let extent = question.extent(&node, &caller).await?;
    let bound = extent.bound.clone();
    let (period, subjects) =
        (caller.view.periods.get(order.period).map_err(ApiError::invalid)?, order.subjects(&caller, &bound)?);
    let rules = check_rules(&bound, subjects.len())?;
    let from_block = (order.kind == Some(Kind::Statement)).then_some(extent.from_block);
    let cut_offs = CutOffs::of(&extent, from_block);
    let blank = issuer.draft(&node, &bound, cut_offs, period.log_size, None).await?;
    let (secret, memory, manifest) =
        (secret(&node, &bound.view)?, pass.memory(), manifest(period, extent, caller.user.name.clone()));

    let Scheduled { mut list, table, attachments, books } =
        scheduled(&node, &caller, (order.period, &bound), &subjects, &memory).await?;
    let is_of_all = order.funds.is_none() && order.wallets.is_none();
    let (before, restated) = openings(&node, &caller, (period, &bound), (&subjects, is_of_all), &memory).await?;
    let attachments = stream::iter(attachments).then({
        let (node, view) = (node.clone(), bound.view.clone());
        move |(name, sha256)| {
            let (node, view) = (node.clone(), view.clone());
            async move {
                let file = node.workpapers.file(&view, Paper::Attachment(sha256)).await?;
                long_work(file.len() / WRITTEN_ROW_BYTES, move || Packed::other(name, &file)).await
            }
        }
    });

    let mut names = FileNames::default();
    let files = Vec::from_iter(subjects.into_iter().map(|subject| (names.take(&title(&subject)), subject)));
    let subjects = files.iter().map(|(_, subject)| subject.clone()).collect();
    let including =
        Including { bound: bound.clone(), blank: blank.clone(), manifest: manifest.clone(), subjects, books };
    let rows = order.include.iter().map(String::len).sum::<usize>() / WRITTEN_ROW_BYTES;
    let (included, sharing) = long_work(rows, move || {
        let included = order.include.iter().enumerate().map(|(nth, text)| including.admit(nth, text, &mut names));
        Ok::<_, ApiError>((included.collect::<Result<Vec<_>>>()?, sharing(&including.bound)))
    })
    .await?;
    let (included, of_other_books): (Vec<_>, Vec<_>) = included.into_iter().unzip();
    let warning =
        |name| format!("{name:?} is of other books than the last saved run, so the listed breaks are not its own.");
    list.warnings.extend(of_other_books.into_iter().flatten().map(warning));
    let lines = String::from_iter(list.warnings.iter().map(|line| format!("{line}\n")));
    let warnings = (!lines.is_empty()).then(|| Packed::other(BREAKS_WARNINGS.into(), lines.as_bytes())).transpose()?;
    let (stamp, packer) = (
        bound.stamp(),
        Packer::new(
            blank.clone(),
            manifest,
            secret,
            bound.stamp(),
            from_block.is_some(),
            (before, list),
            memory.clone(),
        ),
    );
    let maker = Arc::new(Maker { node: node.clone(), bound, blank, secret, from_block, sharing, rules, memory });
    let certificates = stream::iter(files).map(move |(name, subject)| {
        let (task, certificate) = maker.clone().certify(name, subject).remote_handle();
        tokio::spawn(task);
        certificate
    });
    let at_once = (RULES_AT_ONCE / rules.max(1)).clamp(1, CERTIFICATES_AT_ONCE);
    let certificates = certificates.buffer_unordered(at_once).chain(stream::iter(included).map(Ok));
    let files =
        certificates.chain(stream::iter(table.into_iter().chain(warnings).chain(restated)).map(Ok)).chain(attachments);
    // It is made whole before any of it is sent, so that a failure is an ordinary error.
    let export = Export::prepare(packer.pack(files.boxed()), Version::HTTP_11, false, &node.export_spool).await?;
    Ok(bounded(stamp, export.send("application/zip")))
}

/// The breaks that saved runs of just this period have found in these funds.
async fn scheduled(
    node: &Node,
    caller: &Caller,
    (period, bound): (PeriodName, &Bound),
    of: &[Subject],
    memory: &Account,
) -> Result<Scheduled> {
    let funds = BTreeSet::from_iter(of.iter().filter_map(|subject| match subject {
        Subject::Fund(name) => Some(name.clone()),
        Subject::Wallet(_) => None,
    }));
    let read = |reader: workpapers::Reader| reader.schedule(period, &funds);
    let (schedule, stamp) = (node.workpapers.read(&caller.view, &caller.user, read).await?, bound.stamp());
    let _held =
        memory.try_hold(memory.capped(2 * schedule.breaks.iter().map(workpapers::Row::bytes).sum::<usize>()) / 2)?;
    long_work(schedule.breaks.len(), move || Scheduled::new(schedule, &funds, stamp)).await
}

impl PackageOrder {
    /// For the query log.
    fn in_words(&self) -> String {
        let kind = if self.kind == Some(Kind::Statement) { "statements" } else { "holdings" };
        let named = Vec::from_iter(self.funds.iter().chain(&self.wallets).flatten());
        let whose = if named.is_empty() { "all the user's funds".into() } else { format!("{named:?}") };
        format!(
            "package of the period {}: {kind} of {whose}, and {} more certificates",
            self.period,
            self.include.len()
        )
    }

    fn subjects(&self, caller: &Caller, bound: &Bound) -> Result<Vec<Subject>> {
        let version = bound.funds_version;
        let fund = |name: String| {
            caller.check_fund(&name)?;
            match bound.view.funds.since(&name, version) {
                Some(_) => Ok(Subject::Fund(name)),
                None => Err(HoldingsError::UnknownFund { name, version }.into()),
            }
        };
        let address = |text: &String| {
            corvid::address::parse(text).map_err(|why| ApiError::invalid(format!("the wallet {text:?} {why}")))
        };
        let wallets: BTreeSet<_> = self.wallets.iter().flatten().map(address).collect::<Result<_>>()?;
        let all = || caller.visible_funds(version).filter(|_| self.wallets.is_none()).collect();
        let funds = self.funds.clone().unwrap_or_else(all).into_iter().map(fund);
        let subjects: Vec<_> =
            funds.chain(wallets.into_iter().map(|it| Ok(Subject::Wallet(it)))).collect::<Result<_>>()?;
        if subjects.is_empty() { Err(ApiError::invalid("a package needs a fund or a wallet")) } else { Ok(subjects) }
    }
}

fn title(subject: &Subject) -> String {
    match subject {
        Subject::Fund(name) => name.clone(),
        Subject::Wallet(wallet) => format!("{wallet:#x}"),
    }
}

/// One that lists no file yet.
fn manifest(Period { name, terms, closed_at, .. }: &Period, extent: Extent, preparer: String) -> Manifest {
    let [after_ms, _] = extent.cut_offs();
    Manifest {
        period: name.to_string(),
        from_block: Some(extent.from_block),
        after_ms,
        closed_ms: closed_at.as_millisecond().unsigned_abs(),
        issued_ms: Preparation::now(None).time_ms,
        prepared_by: Some(preparer),
        funds_version: terms.funds_version.0,
        tokens_version: terms.tokens_version.0,
        decoder_version: terms.decoder_version.0,
        files: Vec::new(),
    }
}

/// The funds that share a wallet at any block through the bound. It spares each of the others a pass over the whole list.
fn sharing(bound: &Bound) -> BTreeSet<String> {
    let (registry, blocks) = ((&bound.view.funds, bound.funds_version), Span::new(0, bound.block + 1));
    holdings::shared_wallets(registry, blocks, |_| true, |_| true).into_iter().flat_map(|it| it.funds).collect()
}

/// Gives how many rules each certificate lists.
fn check_rules(bound: &Bound, certificates: usize) -> Result<usize> {
    let rules = report::rules(bound)?.count();
    match MAX_LISTED_RULES.checked_div(rules).filter(|&most| certificates > most) {
        Some(most) => Err(ApiError::limit(format!(
            "each certificate lists the rules of {rules} tokens, so make packages of up to {most} funds and wallets"
        ))),
        None => Ok(rules),
    }
}

struct Including {
    bound: Bound,
    blank: Draft,
    manifest: Manifest,
    subjects: HashSet<Subject>,
    books: SavedBooks,
}

impl Including {
    /// Takes a certificate that this cluster made of the period, unless it names a fund that the package is not of.
    ///
    /// It also gives its name, if it is of other books than those that were saved.
    fn admit(&self, nth: usize, text: &str, names: &mut FileNames) -> Result<(Packed, Option<String>)> {
        let refusal = |why: String| ApiError::invalid(format!("included file {}: {why}", nth + 1));
        let keys = Keys { chain: self.blank.chain.key, cluster: self.bound.view.access.cluster_keys.to_vec() };
        let signed = evidence::verify(text.as_bytes(), &keys).map_err(|why| refusal(why.to_string()))?;
        let end = self.blank.bound.as_ref().expect("a period has a bound");
        if !self.manifest.admits((end, self.blank.log), &signed) {
            let period = &self.manifest.period;
            return Err(refusal(format!(
                "it is not a certificate of the period {period}: make it again, with that period and no bounds of its own"
            )));
        }
        let funds = signed.document().report.iter().flat_map(|report| &report.funds);
        let subject = |fund: &evidence::Fund| {
            fund.name.clone().map_or_else(|| Subject::Wallet(fund.wallets[0].wallet), Subject::Fund)
        };
        let subjects = Vec::from_iter(funds.map(subject));
        if let Some(other) = subjects.iter().find(|&subject| !self.subjects.contains(subject)) {
            return Err(refusal(format!("it is of {:?}, which is not in this package", title(other))));
        }
        let whose = if let [only] = &subjects[..] { title(only) } else { format!("{} funds", subjects.len()) };
        let name = names.take(&format!("{INCLUDED} {} - {whose}", nth + 1));
        let differs = signed.document().report.as_ref().is_some_and(|report| self.books.differ_from(report));
        Ok((Packed::new(name.clone(), None, text.as_bytes(), &signed)?, differs.then_some(name)))
    }
}

/// Asks again while some history is being read.
pub async fn once_ready<T, F: Future<Output = std::result::Result<T, HoldingsError>>>(
    ask: impl Fn() -> F,
) -> Result<T> {
    let mut attempts = 1..ATTEMPTS;
    loop {
        match ask().await {
            Err(HoldingsError::NotReady(_)) if attempts.next().is_some() => {}
            answer => return Ok(answer?),
        }
    }
}

struct Maker {
    node: Arc<Node>,
    bound: Bound,
    /// The proofs that every certificate shares.
    blank: Draft,
    secret: B256,
    /// Of statements.
    from_block: Option<Height>,
    sharing: BTreeSet<String>,
    rules: usize,
    memory: Account,
}

impl Maker {
    async fn certify(self: Arc<Self>, name: String, subject: Subject) -> Result<Packed> {
        let as_of = as_of(&self.bound);
        let figures =
            once_ready(|| report::Figures::read(&self.node.holdings, &as_of, &subject, self.from_block)).await?;
        let rows = figures.len() + self.rules;
        let held = self.memory.try_hold(self.memory.capped(rows * ROW_BYTES) / 2)?;
        long_work(rows, move || {
            let may_share = matches!(&subject, Subject::Fund(fund) if self.sharing.contains(fund));
            let report: Report = figures.report(&self.bound, subject.clone(), may_share);
            let (file, signed) = Draft { report: Some(report), ..self.blank.clone() }.issue(&self.secret).map_err(
                |error| match error {
                    IssueError::TooLarge => ApiError::limit(format!(
                        "the certificate of {:?} would be too large: leave it out",
                        title(&subject)
                    )),
                    unsound => unsound.into(),
                },
            )?;
            (Packed::new(name, Some(&subject), &file, &signed), held).0
        })
        .await
    }
}
