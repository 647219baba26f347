//! A statement's warnings. They are those of the lists that it calls for, whether or not its plan reads them to their ends.
//!
//! The lists are fixed when the statement is planned. Each is tallied as the plan reads it, and the rest are read when
//! the warnings are wanted. So neither reading ahead, nor stopping early, nor starting again can change them.

use super::{Call, Index, Job, List, Listed, NEGATIVE, Owner};
use crate::bound::blocks_within;
use crate::threads::{each_on, preemptible};
use crate::{At, QueryError};
use corvid::{Address, Height};
use datafusion::arrow::array::AsArray;
use datafusion::catalog::default_table_source::source_as_provider;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{LogicalPlan, TableSource};
use foldhash::{HashMap, HashSet};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use ledger::warning::Warning;
use parking_lot::Mutex;
use sql::tables::{Function, Table};
use sql::watermark::{self, End};
use std::sync::Arc;

type Parts = BoxStream<'static, Result<Listed, QueryError>>;

/// Tells a list from the statement's others.
type Key = (Owner, List, Height);

pub(crate) struct Findings {
    index: Arc<Index>,
    /// Whether it has a whole list of movements, which may take long to read.
    pub is_long: bool,
    tally: Mutex<Tally>,
}

/// A part may be added twice. A pair is of the undecoded, and then of the unexplained.
#[derive(Default)]
struct Tally {
    /// The lists that are not tallied to their ends, each with the number of its rows that count.
    unread: HashMap<Key, (Job, usize)>,
    /// The most that any of an owner's lists has, since each counts from block 0.
    wallet_events: HashMap<Owner, [u64; 2]>,
    tokens: [HashSet<Address>; 2],
    negative_balances: u64,
}

impl Findings {
    /// `None` for a statement with no call. Limits were checked on the plan as `written`, and the `optimized` one is run.
    pub async fn of(
        written: &LogicalPlan,
        optimized: &LogicalPlan,
        state: &SessionState,
    ) -> Result<Option<Arc<Self>>, QueryError> {
        let mut calls = Vec::new();
        optimized.apply_with_subqueries(|step| {
            if let LogicalPlan::TableScan(scan) = step
                && let Some(call) = call_of(&scan.source)
            {
                // A `LIMIT` with no condition or sort beneath it asks for a page of movements, and gets that page's warnings.
                let rows = scan.fetch.filter(|_| call.function == Function::Movements && call.is_one_list());
                calls.push((call.narrowed(&scan.filters), rows.unwrap_or(usize::MAX)));
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        let Some(index) = calls.first().map(|(call, _)| call.index.clone()) else { return Ok(None) };
        let is_long = calls.iter().any(|(call, rows)| call.function == Function::Movements && *rows == usize::MAX);
        let limited = match index.snapshot.horizon.filter(|_| is_long) {
            Some(horizon) => preemptible(async { watermark::ends(written, horizon, state) }).await?.limited,
            None => Vec::new(),
        };
        let findings = Arc::new(Self { index, is_long, tally: Mutex::default() });
        for (call, rows) in calls {
            call.findings.set(Arc::downgrade(&findings)).ok();
            let is_it = |other: Call| Arc::ptr_eq(&other.findings, &call.findings);
            let ends = limited.iter().filter(|(source, _)| call_of(source).is_some_and(is_it));
            let ends = Vec::from_iter(ends.map(|&(_, end)| end));
            let jobs = findings.ending_at(call.jobs().await?, ends).await?;
            let unread = &mut findings.tally.lock().unread;
            for job in jobs {
                let (_, most) = unread.entry(job.key()).or_insert((job, rows));
                *most = rows.max(*most);
            }
        }
        Ok(Some(findings))
    }

    /// The lists as far as the latest of `ends` leaves them, so that no later block adds a warning to a final answer.
    async fn ending_at(&self, mut jobs: Vec<Job>, ends: Vec<End>) -> Result<Vec<Job>, QueryError> {
        if ends.is_empty() || ends.contains(&End::NONE) {
            return Ok(jobs);
        }
        let (snapshot, mut blocks) = (&self.index.snapshot, 0);
        for end in ends {
            blocks = blocks.max(blocks_within(&snapshot.view, &*snapshot.store, snapshot.bound()?.block, end).await?);
        }
        let bound = self.index.bound_at(Some(At::Block(blocks.saturating_sub(1)))).await?;
        jobs.retain(|job| matches!(job.list, List::Movements { from_block } if from_block < blocks));
        jobs.iter_mut().filter(|job| job.bound.block > bound.block).for_each(|job| job.bound = bound.clone());
        Ok(jobs)
    }

    /// Tallies the parts of a list as they pass.
    pub(super) fn noting(self: Arc<Self>, job: &Job, parts: Parts) -> Parts {
        let key = job.key();
        let Some(rows) = self.tally.lock().unread.get(&key).map(|&(_, rows)| rows) else { return parts };
        let next = async |(findings, key, mut parts, mut rows, mut negative): (Arc<Self>, Key, Parts, usize, u64)| {
            let part = parts.try_next().await?;
            let mut tally = findings.tally.lock();
            if let Some(part) = &part {
                let count = rows.min(part.columns[0].0.len());
                negative += tally.add(&key, part, count);
                rows -= count;
            }
            if (part.is_none() || rows == 0) && tally.unread.remove(&key).is_some() {
                tally.negative_balances += negative;
            }
            drop(tally);
            Ok(part.map(|part| (part, (findings, key, parts, rows, negative))))
        };
        stream::try_unfold((self, key, parts, rows, 0), next).boxed()
    }

    pub fn is_complete(&self) -> bool {
        self.tally.lock().unread.is_empty()
    }

    /// Reads the lists that the plan has not read to their ends.
    pub async fn complete(self: Arc<Self>) -> Result<(), QueryError> {
        let jobs = Vec::from_iter(self.tally.lock().unread.values().map(|(job, _)| job.clone()));
        let at_once = jobs.iter().map(|job| job.list.at_once()).min();
        stream::iter(jobs).map(Ok).try_for_each_concurrent(at_once, |job| self.clone().read(job)).await
    }

    async fn read(self: Arc<Self>, job: Job) -> Result<(), QueryError> {
        let (Index { source, memory, home, .. }, key) = (&*self.index, job.key());
        let parts = source.list(job.bound.clone(), job.owner.clone(), job.list, memory.clone());
        let mut parts = each_on(home.clone(), self.clone().noting(&job, parts));
        let is_unread = || self.tally.lock().unread.contains_key(&key);
        while is_unread() && parts.try_next().await?.is_some() {}
        Ok(())
    }

    /// It must be complete.
    pub fn warnings(&self) -> Vec<Warning> {
        let tally = self.tally.lock();
        let events = |nth: usize| tally.wallet_events.values().map(|counts| counts[nth]).sum();
        let tokens = |nth: usize| tally.tokens[nth].len() as u64;
        let all = [
            (Warning::NegativeBalances as fn(_) -> _, tally.negative_balances),
            (Warning::UnexplainedEvents, events(1)),
            (Warning::UnexplainedTokens, tokens(1)),
            (Warning::UndecodedEvents, events(0)),
            (Warning::UndecodedTokens, tokens(0)),
        ];
        all.into_iter().filter(|&(_, count)| count > 0).map(|(warning, count)| warning(count)).collect()
    }
}

impl Tally {
    /// Takes in a part's first `rows`, and gives their negative balances.
    fn add(&mut self, (owner, list, _): &Key, part: &Listed, rows: usize) -> u64 {
        if part.wallet_events != [0, 0] {
            let known = self.wallet_events.entry(owner.clone()).or_default();
            *known = [0, 1].map(|nth| known[nth].max(part.wallet_events[nth]));
        }
        let column = |name| part.columns[list.place_of(name)].0.slice(0, rows);
        let tokens = column("token");
        for (marked, mark) in self.tokens.iter_mut().zip(["undecoded", "unexplained"].map(column)) {
            let rows = mark.as_boolean().values().set_indices();
            marked.extend(rows.map(|row| Address::from_slice(tokens.as_fixed_size_binary().value(row))));
        }
        if list.is_of_movements() { column(NEGATIVE).as_boolean().true_count() as u64 } else { part.negative_balances }
    }
}

impl Job {
    fn key(&self) -> Key {
        (self.owner.clone(), self.list, self.bound.block)
    }
}

fn call_of(source: &Arc<dyn TableSource>) -> Option<Call> {
    source_as_provider(source).ok()?.downcast_ref::<Table>()?.rows.downcast_ref::<Call>().cloned()
}
