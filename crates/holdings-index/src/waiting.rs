//! What a direct sum counts as under [the rule for waiting](accounts::patience), while a fund's stored sums are being built.
//!
//! It seeks each wallet in each run, while a job passes over a run once for all its funds. So when many funds lack their sums, as
//! at the end of a backfill, their questions would do many times the jobs' work, and keep the cores from them meanwhile.

use crate::HoldingsError;
use crate::definition::{Definition, Key, key_of_fund};
use crate::sums::{self, Config};
use accounts::patience::{Patience, Waited, Waits};
use accounts::{Family, LARGE_SHARD_BITS};
use corvid::{CHECKPOINT_INTERVAL, Height, Span};
use ledger::sums::Region;
use ledger::{DecoderVersion, State, Task, View};
use locator::Spans;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::{Duration, Instant};
use store::Remote;

/// So many members are a crowd if they lack one block, or if one import made them.
const MANY_MEMBERS: usize = 64;

/// Blocks that have no run yet count as so many runs.
const RUNS_TO_COME: usize = 8;

/// Background work stands still once it has got no further for so many times a question's own patience.
const STANDSTILL: u32 = 12;

/// A node remembers the progress towards so many blocks.
const MOST_WATCHED: usize = 1024;

/// Holes in so many of the last blocks come and go with the tip, whatever becomes of history.
const TIP_BLOCKS: u64 = 4 * CHECKPOINT_INTERVAL;

/// The size of a direct sum, in wallets times runs. Each such seek takes about 10 µs.
#[derive(Clone, Copy, Debug)]
pub struct Seeks {
    /// One with no more is made at once. One with more is long if it is in a crowd.
    pub short: usize,
    /// One with more is always long. The jobs share it out among all workers.
    pub long: usize,
}

impl Default for Seeks {
    fn default() -> Self {
        Self { short: 1 << 8, long: 1 << 20 }
    }
}

/// One family of a fund, through some block.
struct Asked {
    key: Key,
    rows: usize,
    family: Family,
    span: Span,
}

impl Asked {
    fn lacking(&self, view: &State) -> Vec<Span> {
        sums::lacking(view, self.key, self.family, self.span)
    }

    /// None if the blocks have few events, as those do by which the sums lag the tip.
    fn seeks(&self, view: &State, lacking: &[Span], config: &Config) -> usize {
        let (runs, few) = (view.accounts.of(self.family), config.scanned_events);
        if lacking.iter().map(|&span| sums::events_in(view, span, few)).sum::<u64>() < few {
            return 0;
        }
        let read = runs.by_id.values().filter(|run| lacking.iter().any(|&span| !run.cover_in(span).is_empty()));
        let has_holes = lacking.iter().any(|&span| runs.uncovered(span).next().is_some());
        self.rows * (read.count() + RUNS_TO_COME * usize::from(has_holes))
    }

    /// The last of an import's members to get their sums are its busiest, so they stay in its crowd.
    fn is_in_crowd(&self, view: &State, block: Height) -> bool {
        let members = &view.sums.members;
        let since = view.sums.number_of(self.key).map(|number| members[&number].since);
        if members.values().filter(|it| Some(it.since) == since).count() >= MANY_MEMBERS {
            return true;
        }
        let regions = view.sums.files.values().map(|file| &file.region);
        let regions = regions.filter(|it| it.family == self.family && it.reaches(Span::single(block)));
        let stored = regions.flat_map(|it| view.sums.pieces(it)).filter(|(_, span)| span.contains(block));
        members.len() >= stored.count() + MANY_MEMBERS
    }

    /// It falls as runs and sums come.
    fn owed(&self, view: &State) -> u64 {
        let holes = view.accounts.of(self.family).uncovered(self.span);
        holes.chain(self.lacking(view)).map(Span::len).sum()
    }

    fn has_job(&self, view: &State) -> bool {
        let (member, mut jobs) = (view.sums.number_of(self.key), view.sums.jobs.values());
        let has =
            |job: &Region, member| job.family == self.family && job.spans_of(member).any(|it| it.overlaps(self.span));
        member.is_some_and(|member| jobs.any(|job| has(job, member)))
    }

    /// It changes when the work that brings sums of `block` gets further. Following the tip does not change it.
    fn stage(&self, view: &State, block: Height, has_job: bool) -> u64 {
        let jobs = view.sums.jobs.iter().filter(|(_, job)| job.reaches(Span::single(block)));
        let (jobs, runs) = (Vec::from_iter(jobs.map(|(id, _)| id)), view.accounts.of(self.family));
        let unindexed = runs.uncovered(Span::new(0, view.log.frontier.saturating_sub(TIP_BLOCKS))).map(Span::len);
        let large = runs.merges.iter().filter(|(_, merge)| merge.shape.shard_bits >= LARGE_SHARD_BITS);
        let of_runs = || (unindexed.sum::<u64>(), Vec::from_iter(large.map(|(id, merge)| (id.0, merge.shards.len()))));
        jobs::scatter((view.index_generation.0, jobs, (!has_job).then(of_runs)))
    }

    /// Whether its job is open, or waits for runs or for their merges, while some worker is at such work.
    fn is_under_way(&self, view: &State) -> bool {
        let runs = view.accounts.of(self.family);
        let awaits_merges = || accounts::awaits_merges(view, self.family, self.span, sums::FEW_RUNS);
        let awaits_runs = || runs.uncovered(self.span).next().is_some() || awaits_merges();
        let is_due = view.sums.number_of(self.key).is_some() && (self.has_job(view) || awaits_runs());
        is_due && view.leases.iter().any(|it| matches!(it.task, Task::Sums(_) | Task::Accounts(..) | Task::Locate(_)))
    }
}

/// A family, the first block that a fund lacks of it, and whether that fund has a job.
type Goal = (Family, Height, bool);

/// For each goal, the [stage](Asked::stage) that this node last saw, and since when.
#[derive(Default)]
pub struct Progress(Mutex<BTreeMap<Goal, (u64, Instant)>>);

impl Progress {
    fn standstill(&self, view: &State, asked: &Asked, block: Height) -> Duration {
        let has_job = asked.has_job(view);
        let (stage, now, mut seen) = (asked.stage(view, block, has_job), Instant::now(), self.0.lock());
        if seen.len() >= MOST_WATCHED {
            seen.pop_last();
        }
        let last = seen.entry((asked.family, block, has_job)).or_insert((stage, now));
        *last = if last.0 == stage { *last } else { (stage, now) };
        now.saturating_duration_since(last.1)
    }
}

pub struct Waiting<'a> {
    pub progress: &'a Progress,
    pub remote: &'a Remote,
    pub waits: &'a Waits,
    pub config: &'a Config,
    pub seeks: Seeks,
}

impl Waiting<'_> {
    /// The view by which to sum a definition through `block`. It has the same blocks as `view`, as far as that.
    pub async fn view_for(
        &self,
        mut view: View,
        definition: &Definition,
        (block, decoder): (Height, DecoderVersion),
    ) -> Result<View, HoldingsError> {
        let &Definition { ref name, key, ref stakes } = definition;
        let is_new = || stakes.len() > self.config.small_fund_rows && name.is_current(&view.funds);
        if !(view.sums.number_of(key).is_some() || is_new()) {
            return Ok(view);
        }
        let (rows, span) = (stakes.len(), Span::new(0, view.log.frontier.min(block + 1)));
        let begin = |family| (Asked { key, rows, family, span }, self.waits.begin(family, Span::new(0, block + 1)));
        for (asked, patience) in [Family::Balances, Family::Undecoded(decoder)].map(begin) {
            view = self.wait(view, &asked, patience).await.ok_or_else(|| HoldingsError::NotReady(name.to_string()))?;
        }
        Ok(view)
    }

    /// `None` if the sum is long, and what would spare it is still coming.
    async fn wait(&self, mut view: View, asked: &Asked, mut patience: Patience<'_>) -> Option<View> {
        let mut is_in_crowd = false;
        loop {
            let lacking = asked.lacking(&view);
            let seeks = asked.seeks(&view, &lacking, self.config);
            if seeks <= self.seeks.short {
                return Some(view);
            }
            is_in_crowd = is_in_crowd || asked.is_in_crowd(&view, lacking[0].start);
            if !is_in_crowd && seeks <= self.seeks.long {
                return Some(view);
            }
            if self.progress.standstill(&view, asked, lacking[0].start) > STANDSTILL * self.waits.limit() {
                return Some(view);
            }
            let (owed, is_under_way) = (|it: &State| asked.owed(it), |it: &State| asked.is_under_way(it));
            match patience.wait(self.remote, &view, Spans(lacking), owed, is_under_way).await {
                Waited::Came(newer) => view = newer,
                Waited::StillComing => return None,
                Waited::NoneComing => return Some(view),
            }
        }
    }
}

/// Whether a fund lacks stored sums, and its direct sum is not short. A question about it may then take seconds.
pub fn is_being_summed(view: &State, fund: &str) -> bool {
    static CONFIG: LazyLock<Config> = LazyLock::new(Config::default);
    let (funds, config) = (&view.funds, &*CONFIG);
    let rows = funds.get(fund, funds.version).map(|(_, rows)| rows.len());
    rows.filter(|&rows| rows > config.small_fund_rows).is_some_and(|rows| {
        let (key, span) = (key_of_fund(funds, &fund.into(), funds.version), Span::new(0, view.log.watermark_end()));
        let asked = Asked { key, rows, family: Family::Balances, span };
        asked.seeks(view, &asked.lacking(view), config) > Seeks::default().short
    })
}
