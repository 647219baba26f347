//! Reads the records that a file's proofs need, and signs it.

use crate::http::error::{ApiError, Result};
use crate::http::logging::bounded;
use crate::node::Node;
use axum::http::header::CONTENT_TYPE;
use axum::response::{Html, IntoResponse, Response};
use chain::{Header, VerifiedBlock};
use corvid::{B256, Height, Millis, Span};
use evidence::{Answer, Draft, Event, Extension, IssueError, Preparation, ProofError, Prover, Report};
use futures::future::{OptionFuture, try_join_all};
use holdings::{LONG_WORK_ROWS, long_work};
use ledger::State;
use query::{Bound, Extent, QueryError};
use segment::Reader;
use serde::Deserialize;
use std::collections::BTreeSet;
use store::Store;
use tokio::sync::Semaphore;
use tokio::task::block_in_place;

/// Files being made at once. Each may hold a whole segment, or several times its own size, in memory.
const FILES_AT_ONCE: usize = 4;

#[derive(Clone, Copy, Default, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Format {
    #[default]
    Json,
    /// The page to print.
    Html,
}

/// What a client may choose of any file.
#[derive(Default)]
pub struct Form {
    pub log_size: Option<u64>,
    pub earlier: Option<Earlier>,
    pub format: Format,
    pub preparer: Option<String>,
}

/// A file, or a package, with which the new one is to verify.
pub struct Earlier {
    pub log_size: u64,
    /// The `until_block` of each of its certificates of transactions.
    pub horizons: BTreeSet<Height>,
}

/// The moments by which a report's blocks were asked for, if they were.
#[derive(Clone, Copy, Default)]
pub struct CutOffs {
    /// With the block before the period, if that is to be proved.
    pub opening: Option<(Height, Option<Millis>)>,
    pub bound: Option<Millis>,
}

impl CutOffs {
    /// Those of holdings, or of a statement that starts at `from_block`.
    pub fn of(extent: &Extent, from_block: Option<Height>) -> Self {
        let [after, at] = extent.cut_offs();
        Self { opening: from_block.and_then(|first| first.checked_sub(1)).zip(after.map(Some)), bound: at }
    }
}

pub enum Content {
    Report(Box<Report>, CutOffs),
    Event(Event),
    Link,
}

impl Content {
    /// Of all its long lists.
    fn rows(&self) -> usize {
        let Self::Report(report, _) = self else { return 0 };
        let answered = match &report.answer {
            Answer::Holdings { rows } => rows.len(),
            Answer::Statement { rows, .. } => rows.len(),
            Answer::Reconciliation { rows, books, .. } => rows.len() + books.len(),
            Answer::Transactions(it) => it.rows.len() + it.entries.iter().map(Vec::len).sum::<usize>(),
        };
        let listed =
            report.funds.iter().map(|fund| fund.wallets.len()).chain(report.token_rules.as_ref().map(Vec::len));
        answered + listed.sum::<usize>()
    }

    fn horizon(&self) -> Option<Height> {
        let Self::Report(report, _) = self else { return None };
        if let Answer::Transactions(matched) = &report.answer { Some(matched.until_block) } else { None }
    }
}

pub struct Issuer {
    prover: Prover,
    turns: Semaphore,
    /// Those of files with many rows, for which no small one waits.
    long_turns: Semaphore,
}

impl Default for Issuer {
    fn default() -> Self {
        Self {
            prover: Prover::default(),
            turns: Semaphore::new(FILES_AT_ONCE),
            long_turns: Semaphore::new(FILES_AT_ONCE),
        }
    }
}

impl Issuer {
    pub async fn issue(&self, node: &Node, bound: &Bound, content: Content, form: Form) -> Result<Response> {
        let rows = content.rows();
        let _turn = if rows < LONG_WORK_ROWS { &self.turns } else { &self.long_turns }.acquire().await;
        let cut_offs = if let Content::Report(_, cut_offs) = content { cut_offs } else { CutOffs::default() };
        let size = form.log_size.unwrap_or(bound.view.log.certified_end());
        let since = form.earlier.as_ref().map(|it| it.log_size).filter(|&since| since <= size);
        let (mut blank, secret) = (self.draft(node, bound, cut_offs, size, since).await?, secret(node, &bound.view)?);
        if let Some(earlier) = form.earlier {
            blank.extension = self.extension(node, &bound.view, (size, content.horizon()), earlier).await?;
        }
        let draft = match content {
            Content::Report(report, _) => Draft { report: Some(*report), ..blank },
            Content::Event(event) => Draft { event: Some(event), ..blank },
            Content::Link => Draft { bound: None, ..blank },
        };
        let response = long_work(rows, move || {
            let (file, signed) = draft.issue(&secret)?;
            Ok::<_, ApiError>(match form.format {
                Format::Json => ([(CONTENT_TYPE, "application/json")], file).into_response(),
                Format::Html => {
                    Html(signed.page(&signed.verdict(None), &Preparation::now(form.preparer))).into_response()
                }
            })
        })
        .await?;
        Ok(bounded(bound.stamp(), response))
    }

    /// A file that only ties `bound`, which must be certified, to the chain and the log.
    pub async fn draft(
        &self,
        node: &Node,
        bound: &Bound,
        cut_offs: CutOffs,
        size: u64,
        since: Option<u64>,
    ) -> Result<Draft> {
        assert!(bound.certified, "nothing provisional is ever signed");
        let (view, block, store) = (&*bound.view, bound.block, &*node.store);
        check_certified(view, size)?;
        let edges = [block + 1, size].into_iter().chain(since).filter_map(|end| end.checked_sub(1));
        let edges = edges.chain(cut_offs.opening.map(|(block, _)| block));
        let opening = OptionFuture::from(cut_offs.opening.map(|(block, time)| path(store, view, block, time)));
        let (opening, closing) = (async { opening.await.transpose() }, path(store, view, block, cut_offs.bound));
        let (pages, mut opening, mut closing) = futures::try_join!(pages(store, view, edges), opening, closing)?;
        block_in_place(|| {
            let tree = self.prover.tree(&view.log, size, &pages)?;
            for bound in opening.iter_mut().chain([&mut closing]) {
                bound.inclusion = tree.inclusion(bound.block)?;
            }
            let (chain, since) =
                (view.chain.expect("a bound has a chain"), since.map(|size| tree.since(size)).transpose()?);
            Ok(Draft { kind: view.chain_kind, since, bound: Some(closing), opening, ..Draft::new(chain, tree.head()?) })
        })
    }

    /// What `since` leaves unlinked between the two files: an earlier log that is the longer, and blocks past the shorter.
    async fn extension(
        &self,
        node: &Node,
        view: &State,
        (size, horizon): (u64, Option<Height>),
        earlier: Earlier,
    ) -> Result<Option<Extension>> {
        let (sizes @ [shorter, longer], mut horizons) = match earlier.log_size {
            other if other > size => ([size, other], BTreeSet::from_iter(horizon)),
            other => ([other, size], earlier.horizons),
        };
        horizons.retain(|&block| block >= shorter && shorter < longer);
        if horizons.is_empty() && size == longer {
            return Ok(None);
        }
        let (store, whole) = (&*node.store, horizons.last().map_or(longer, |last| longer.max(last.saturating_add(1))));
        check_certified(view, whole)?;
        let mut blocks = Vec::new();
        for block in horizons {
            let (pages, bound) =
                futures::try_join!(pages(store, view, [block, whole - 1].into_iter()), path(store, view, block, None))?;
            let inclusion = block_in_place(|| self.prover.tree(&view.log, whole, &pages)?.inclusion(block))?;
            blocks.push(evidence::Bound { inclusion, ..bound });
        }
        let pages =
            pages(store, view, [shorter, longer, whole].into_iter().filter_map(|end| end.checked_sub(1))).await?;
        block_in_place(|| {
            let tree = self.prover.tree(&view.log, whole, &pages)?;
            let beginnings = sizes.into_iter().map(|size| tree.since(size)).collect::<std::result::Result<_, _>>()?;
            Ok(Some(Extension { log: tree.head()?, beginnings, blocks }))
        })
    }

    /// The bound's block, rebuilt from the stored events.
    pub async fn block(&self, store: &dyn Store, bound: &Bound) -> Result<VerifiedBlock> {
        let _turn = self.turns.acquire().await;
        let segment = bound.view.log.segment_at(bound.block).expect("a bound is stored");
        let (mut blocks, _) = Reader::new(store, &bound.view, segment).blocks().await.map_err(ApiError::unavailable)?;
        Ok(blocks.swap_remove((bound.block - segment.span().start) as usize))
    }
}

fn check_certified(view: &State, size: u64) -> Result<()> {
    match view.log.certified_end() {
        end if size > end => Err(QueryError::PastWatermark(format!("the certified log has only {end} blocks")).into()),
        _ => Ok(()),
    }
}

pub fn secret(node: &Node, view: &State) -> Result<B256> {
    if matches!(view.access.signing_key, ledger::SigningSecret::Plain(_)) {
        return Err(ApiError::forbidden(
            "the signing secret is from 0.2.0 or earlier, so every node has it: an admin must run `ledgerproof keys rotate`",
        ));
    }
    node.signing_secret(view).map_err(ApiError::unavailable)
}

async fn records(store: &dyn Store, view: &State, span: Span) -> Result<Vec<segment::Record>> {
    let reads = view.log.segments_in(span).map(|segment| Reader::new(store, view, segment).records(span));
    Ok(try_join_all(reads).await.map_err(ApiError::unavailable)?.into_iter().flatten().collect())
}

/// The headers of the segments that hold `blocks`, in order.
async fn pages(store: &dyn Store, view: &State, blocks: impl Iterator<Item = Height>) -> Result<Vec<Header>> {
    let spans: BTreeSet<Span> =
        blocks.filter_map(|block| view.log.segment_at(block)).map(|segment| segment.span()).collect();
    let pages = try_join_all(spans.into_iter().map(|span| records(store, view, span))).await?;
    Ok(pages.into_iter().flatten().map(|record| record.header).collect())
}

/// The bound at `block` without its place in the log: the headers through the first checkpoint, or through the first
/// that is not before `cut_off_ms`. One that has yet to be served is waited for, since the next would give other proofs.
async fn path(store: &dyn Store, view: &State, block: Height, cut_off_ms: Option<Millis>) -> Result<evidence::Bound> {
    let (mut headers, mut start) = (Vec::new(), block);
    while start < view.log.certified_end() {
        let span = Span::new(start, (start + 1).next_multiple_of(corvid::CHECKPOINT_INTERVAL));
        let records = records(store, view, span).await?;
        headers.extend(records.iter().map(|record| record.header.clone()));
        let stored = records.last().and_then(|record| record.checkpoint);
        if headers.last().map(|header| view.chain_kind.closed_through(header.time)) >= cut_off_ms {
            if let Some(checkpoint) = view.log.checkpoints.get(&span.last()).copied().or(stored) {
                return Ok(evidence::Bound { cut_off_ms, ..evidence::Bound::new(&headers, checkpoint, Vec::new()) });
            }
            // One that is missing inside a segment can no longer be kept, so the next stands for it for good.
            if view.log.segment_at(span.last()).is_some_and(|segment| segment.span().end == span.end) {
                let cause = format!("the proof needs checkpoint {}, which no endpoint has served yet", span.last());
                return Err(ApiError::unavailable(cause));
            }
        }
        start = span.end;
    }
    Err(ApiError::unavailable(format!("no undisputed checkpoint is stored above block {block}")))
}

impl From<ProofError> for ApiError {
    fn from(error: ProofError) -> Self {
        match error {
            ProofError::Invalid(_) => Self::invalid(error),
            ProofError::NoRecord(_) => Self::unavailable(error),
        }
    }
}

impl From<IssueError> for ApiError {
    fn from(error: IssueError) -> Self {
        match error {
            IssueError::TooLarge => Self::limit(error),
            IssueError::Unsound(_) => Self::unavailable(error),
        }
    }
}
