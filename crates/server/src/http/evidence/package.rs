//! A closed period's package, as one ZIP file: a certificate for each fund, two indexes, the breaks and the signed manifest.

use super::included::{Including, noted};
use super::issuer::{CutOffs, Issuer, secret};
use super::openings::openings;
use super::packing::{Packed, Packer};
use super::schedule::Scheduled;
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
use evidence::package::{BREAKS_WARNINGS, FileNames, Manifest, OPENINGS_TABLE};
use evidence::{BreakList, Draft, IssueError, Preparation, Report};
use futures::{StreamExt, stream};
use holdings::{HoldingsError, Subject, long_work};
use ledger::{Period, PeriodName, workpapers::Paper};
use query::{Bound, Extent};
use serde::Deserialize;
use std::collections::BTreeSet;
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

/// The most text of warnings in a reply's header. Encoded, it still passes a proxy.
const TOLD_BYTES: usize = 1200;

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
        is not the closing one of the period before, and the signed `manifest.json`. The header \
        `Package-Warnings` has their `count`, and the first of them as `warning`, like a query string."),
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
    let included = noted(&node, &caller, included, &mut list).await?;
    let lines = String::from_iter(list.warnings.iter().map(|line| format!("{line}\n")));
    let warnings = (!lines.is_empty()).then(|| Packed::other(BREAKS_WARNINGS.into(), lines.as_bytes())).transpose()?;
    let told = told(&list, restated.is_some());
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
    let certificates =
        stream::iter(files).map(move |(name, subject)| admission::spawn(maker.clone().certify(name, subject)));
    let at_once = (RULES_AT_ONCE / rules.max(1)).clamp(1, CERTIFICATES_AT_ONCE);
    let certificates = certificates.buffer_unordered(at_once).chain(stream::iter(included).map(Ok));
    let files =
        certificates.chain(stream::iter(table.into_iter().chain(warnings).chain(restated)).map(Ok)).chain(attachments);
    // It is made whole before any of it is sent, so that a failure is an ordinary error.
    let export = Export::prepare(packer.pack(files.boxed()), Version::HTTP_11, false, &node.export_spool).await?;
    Ok(bounded(stamp, ([(api::PACKAGE_WARNINGS, told)], export.send("application/zip"))))
}

/// The value of [`api::PACKAGE_WARNINGS`].
fn told(list: &BreakList, has_other_openings: bool) -> String {
    let openings =
        has_other_openings.then(|| format!("{OPENINGS_TABLE} has balances that differ from the period before."));
    let lines = Vec::from_iter(list.unresolved().into_iter().chain(openings).chain(list.warnings.iter().cloned()));
    let mut told = form_urlencoded::Serializer::new(String::new());
    told.append_pair("count", &lines.len().to_string());
    let mut bytes = 0;
    for line in &lines {
        bytes += line.len();
        if bytes <= TOLD_BYTES {
            told.append_pair("warning", line);
        }
    }
    told.finish()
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
    let papers = caller.view.workpapers.papers.clone();
    let has_attachment = move |sha256| papers.contains_key(&Paper::Attachment(sha256));
    long_work(schedule.breaks.len(), move || Scheduled::new(schedule, &funds, stamp, has_attachment)).await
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

pub fn title(subject: &Subject) -> String {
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
