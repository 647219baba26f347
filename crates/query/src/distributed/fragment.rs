//! Makes a fragment runnable on the node that got it: once for its task, and then for each part.

use super::input::{InputExec, Origin, guessed_bytes};
use super::shuffle::{ALL_HASHES, Fetch, Hashes, is_served_exactly, within};
use super::{Batches, Cluster, Plan, codec, frames::Header, shares::Part, stage::MOST_PATIENCE, task::Location};
use crate::QueryError;
use crate::exec::{Combiner, barriers};
use crate::tables::scan::{Reading, ScanExec, Source};
use crate::threads::{forward, produce_on};
use bytes::Bytes;
use datafusion::arrow::{array::RecordBatch, datatypes::SchemaRef, error::ArrowError};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DataFusionError, Result, config::ConfigOptions};
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec, PartitionMode};
use datafusion::physical_plan::{execute_stream, spill::get_record_batch_memory_size};
use futures::{StreamExt, TryStreamExt, future::Either, future::ready, stream};
use ledger::NodeName;
use serde::{Deserialize, Serialize};
use std::sync::{Arc, OnceLock};

/// The nodes that one part fetches from at once.
const FETCHES_AT_ONCE: usize = 4;
/// How often a part that does not fit in memory is cut in two.
const MAX_HALVINGS: usize = 8;

#[derive(Serialize, Deserialize)]
pub(super) struct Fragment {
    pub plan: Bytes,
    pub inputs: Vec<Input>,
    pub is_optimized: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Input {
    pub reads: Reads,
    pub header: Header,
    /// A guess, over all parts.
    pub rows: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Reads {
    Scan(Arc<Reading>),
    /// The nth of the task's exchanges: the rows whose keys hash into the part, or with no keys all rows.
    Exchange {
        nth: usize,
        keys: Option<Vec<usize>>,
    },
}

pub(super) struct Runnable {
    fetcher: Arc<Fetcher>,
    source: Source,
    inputs: Vec<Input>,
    /// The inputs that differ between parts are still [`Origin::Nth`].
    plan: Plan,
    may_halve: bool,
}

struct Fetcher {
    cluster: Arc<Cluster>,
    locations: Vec<Vec<Location>>,
    /// The first node whose rows could not be had.
    lost: Arc<OnceLock<NodeName>>,
}

impl Fetcher {
    fn rows(self: &Arc<Self>, exchange: usize, header: Header, hashes: Hashes) -> Batches {
        let (fetcher, mut locations) = (self.clone(), self.locations[exchange].clone());
        // Each part starts with another node.
        let first = (hashes.start * locations.len() as u64 / ALL_HASHES.end) as usize;
        locations.rotate_left(first);
        let from = move |Location { node, address, outputs }| {
            let (own, call) = (&fetcher.cluster.node, Fetch { outputs, hashes: hashes.clone() });
            let unreachable = |error: net::CallError| Err(QueryError::Unavailable(error.to_string()));
            let frames = match node == *own.ledger.vitals().node() {
                true => own.outputs.serve(call),
                false => own
                    .peers
                    .stream(&address, &call, MOST_PATIENCE)
                    .map(move |it| it.unwrap_or_else(unreachable))
                    .boxed(),
            };
            let lost = fetcher.lost.clone();
            let frames = frames.inspect_err(move |_| _ = lost.set(node.clone()));
            // In a task of its own, so that a part which is slow to take rows is not mistaken for a silent node.
            produce_on(&own.home, |sender| forward(frames, sender))
        };
        let frames = stream::iter(locations).flat_map_unordered(FETCHES_AT_ONCE, from);
        let frames = produce_on(&self.cluster.node.home, |sender| forward(frames, sender));
        header.exchanged(frames)
    }

    /// Fetches a whole exchange once, for all parts.
    async fn broadcast(self: &Arc<Self>, exchange: usize, header: Header) -> Result<Origin, QueryError> {
        let (mut fetched, memory) = (self.rows(exchange, header, ALL_HASHES), self.cluster.reservation());
        let mut batches = Vec::new();
        while let Some(batch) = fetched.try_next().await? {
            memory.try_grow(get_record_batch_memory_size(&batch))?;
            batches.push(batch);
        }
        let held = Arc::new((batches, memory));
        Ok(Origin::Rows(Box::new(move || stream::iter(held.0.clone()).map(Ok).boxed())))
    }
}

impl Runnable {
    pub async fn new(
        cluster: Arc<Cluster>,
        fragment: Bytes,
        source: Source,
        locations: Vec<Vec<Location>>,
        lost: Arc<OnceLock<NodeName>>,
    ) -> Result<Self, QueryError> {
        let unknown = |error| QueryError::Unavailable(format!("this node cannot read the task: {error}"));
        let Fragment { plan, inputs, is_optimized } = postcard::from_bytes(&fragment).map_err(unknown)?;
        let (fetcher, mut leaves) = (Arc::new(Fetcher { cluster, locations, lost }), Vec::new());
        for (number, input) in inputs.iter().enumerate() {
            let origin = match input.reads {
                Reads::Exchange { nth, keys: None } => fetcher.broadcast(nth, input.header.clone()).await?,
                _ => Origin::Nth(number),
            };
            leaves.push(InputExec::plan(input.header.schema()?, input.rows, origin));
        }
        let context = &fetcher.cluster.context;
        let mut plan = codec::decode(&plan, leaves, context)?;
        if !is_optimized {
            let mut config = ConfigOptions::clone(context.session_config().options());
            config.optimizer.join_reordering = false;
            plan = plan.transform_up(with_smaller_side_built)?.data;
            let rules = crate::exec::rules::physical(fetcher.cluster.node.optional_rules);
            plan = rules.iter().try_fold(plan, |plan, rule| rule.optimize(plan, &config))?;
        }
        // Only a fragment that was optimised elsewhere can promise an order.
        Ok(Self { fetcher, source, inputs, plan, may_halve: !is_optimized })
    }

    pub fn schema(&self) -> SchemaRef {
        self.plan.schema()
    }

    /// Hands a part's rows to `take` or `combiner`, in one of the user's turns. A part that runs out of room before its
    /// first row, as a join does, is run in halves. The least of those is tried once more with none of the user's other parts beside it,
    /// so that it does not fail for what the others happen to hold.
    pub async fn run(
        &self,
        part: Part,
        combiner: Option<&Combiner>,
        mut take: impl FnMut(RecordBatch) -> Result<(), QueryError>,
    ) -> Result<(), QueryError> {
        let cluster = &self.fetcher.cluster;
        let mut left = vec![(part, if self.may_halve { MAX_HALVINGS } else { 0 }, false)];
        while let Some((part, halvings, is_alone)) = left.pop() {
            let _running = if is_alone {
                Either::Left(cluster.parts.write().await)
            } else {
                Either::Right(cluster.parts.read().await)
            };
            let _turn = cluster.node.turns.wait(&cluster.user).await;
            let mut plan = barriers::ready(self.for_part(&self.plan, &part)?, &cluster.context)?;
            if let Some(combiner) = combiner {
                plan = combiner.below(plan)?;
            }
            let batches = execute_stream(plan, cluster.context.clone())?;
            let mut batches = batches.try_filter(|batch| ready(batch.num_rows() > 0));
            let mut next = batches.next().await;
            if let Some(Err(error)) = &next
                && lacks_room(error)
                && !is_alone
            {
                match part.halves().filter(|_| halvings > 0) {
                    Some(halves) => left.extend(halves.map(|half| (half, halvings - 1, false))),
                    None => left.push((part, 0, true)),
                }
                continue;
            }
            while let Some(batch) = next {
                take(batch?)?;
                next = batches.next().await;
            }
        }
        Ok(())
    }

    /// A copy of `step` that reads `part`. All copies of a join share the hash table of a broadcast side.
    fn for_part(&self, step: &Plan, part: &Part) -> Result<Plan> {
        if let Some(&Origin::Nth(nth)) = InputExec::origin(step) {
            return self.input(nth, step.schema(), part);
        }
        let old = step.children();
        let new: Vec<_> = old.iter().map(|input| self.for_part(input, part)).collect::<Result<_>>()?;
        let is_built = step.is::<HashJoinExec>() && Arc::ptr_eq(old[0], &new[0]);
        let copy = replace_children_if_necessary(step.clone(), new)?;
        if is_built || Arc::ptr_eq(&copy, step) { Ok(copy) } else { barriers::with_own_state(copy) }
    }

    fn input(&self, number: usize, schema: SchemaRef, part: &Part) -> Result<Plan> {
        let Input { reads, header, .. } = &self.inputs[number];
        let rows: Box<dyn Fn() -> Batches + Send + Sync> = match (reads, part) {
            (Reads::Scan(reading), Part::Blocks(morsels)) => {
                let own = morsels.iter().filter(|morsel| morsel.input == number);
                let own = own.map(|morsel| morsel.find(&self.source.view)).collect::<Result<_, _>>()?;
                return Ok(Arc::new(ScanExec::new(self.source.clone(), Reading::clone(reading), own, 1)?));
            }
            (Reads::Exchange { nth, keys: Some(keys) }, Part::Hashes(hashes)) => {
                let (fetcher, nth, header) = (self.fetcher.clone(), *nth, header.clone());
                let (keys, hashes, is_exact) = (keys.clone(), hashes.clone(), is_served_exactly(&schema, hashes));
                Box::new(move || {
                    let (fetched, keys, hashes) =
                        (fetcher.rows(nth, header.clone(), hashes.clone()), keys.clone(), hashes.clone());
                    if is_exact {
                        fetched
                    } else {
                        fetched.map(move |batch| Ok(within(batch?, &keys, &hashes)?)).boxed()
                    }
                })
            }
            _ => Box::new(|| stream::empty().boxed()),
        };
        Ok(InputExec::plan(schema, 0, Origin::Rows(rows)))
    }
}

/// Whether a step found no memory, or no disk to spill to.
fn lacks_room(error: &DataFusionError) -> bool {
    match error.find_root() {
        DataFusionError::ArrowError(cause, _) => matches!(**cause, ArrowError::IoError(..)),
        other => matches!(other, DataFusionError::ResourcesExhausted(_) | DataFusionError::IoError(_)),
    }
}

/// A join holds its left side in memory. That is to be the broadcast one, or else the smaller.
fn with_smaller_side_built(step: Plan) -> Result<Transformed<Plan>> {
    let [left, right] = step.children()[..] else { return Ok(Transformed::no(step)) };
    let weight = |side| {
        let is_split = InputExec::total(side, |origin| matches!(origin, Origin::Nth(_)).into()) > 0;
        (is_split, guessed_bytes(side))
    };
    let swaps = weight(right) < weight(left);
    let chosen = match (step.downcast_ref::<HashJoinExec>(), step.downcast_ref(), step.downcast_ref()) {
        (Some(join), ..) if swaps && !join.null_aware => join.swap_inputs(PartitionMode::CollectLeft)?,
        (Some(join), ..) => join.builder().with_partition_mode(PartitionMode::CollectLeft).build_exec()?,
        (_, Some(join), _) if swaps => NestedLoopJoinExec::swap_inputs(join)?,
        (.., Some(join)) if swaps => CrossJoinExec::swap_inputs(join)?,
        _ => return Ok(Transformed::no(step)),
    };
    Ok(Transformed::yes(chosen))
}
