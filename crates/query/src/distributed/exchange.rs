//! Rows that are written once, sorted by the hash of their keys, and then read by other stages.
//!
//! An output that is lost with its node is written again by the segments' other holders. Parts that had read the first
//! one stand, since a query gives the same rows in every run, and so the same rows for each range of hashes.

use super::input::{guessed_bytes, guessed_rows};
use super::shuffle::{Kept, Output, Sizes, Writer};
use super::stage::{Replies, Stage, described};
use super::task::{Location, Progress, Written};
use super::{Job, Plan, frames::bytes_of, shares::Task};
use crate::QueryError;
use crate::exec::barriers;
use crate::threads::run_on;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::execution::TaskContext;
use futures::{TryStreamExt, stream::FuturesUnordered};
use ledger::NodeName;
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::Mutex;

pub(super) struct Exchange {
    pub schema: SchemaRef,
    pub keys: Vec<usize>,
    pub sizes: Sizes,
    pub description: String,
    job: Arc<Job>,
    outputs: Mutex<Vec<Place>>,
}

/// Where one output is kept, for as long as this is.
enum Place {
    Here(Kept),
    With { task: Task, stage: Arc<Stage>, number: u64, _call: parking_lot::Mutex<Replies> },
}

impl Exchange {
    /// One that has not been run, for `EXPLAIN`.
    pub fn guessed(job: &Arc<Job>, plan: &Plan, keys: Vec<usize>) -> Self {
        let (schema, sizes) = (plan.schema(), Sizes::even(guessed_rows(plan), guessed_bytes(plan)));
        Self { schema, keys, sizes, description: described(plan), job: job.clone(), outputs: Mutex::default() }
    }

    /// Runs `stage`, whose manner has the same keys.
    pub async fn written_by(self, stage: Arc<Stage>) -> Result<Self, QueryError> {
        let (outputs, sizes) = write(&stage, stage.tasks()?).await?;
        Ok(Self { sizes, outputs: outputs.into(), ..self })
    }

    /// `None` if `plan` gives more than `most_bytes`.
    pub async fn written_here(
        self,
        plan: Plan,
        context: Arc<TaskContext>,
        most_bytes: usize,
    ) -> Result<Option<Self>, QueryError> {
        let node = &self.job.cluster.node;
        let writer = Writer::new(&self.job.cluster, self.schema.clone(), self.keys.clone());
        let writing = async move {
            let (mut batches, mut bytes) = (barriers::execute(plan, context)?, 0);
            while let Some(batch) = batches.try_next().await? {
                bytes += bytes_of(&batch)?;
                if bytes > most_bytes {
                    return Ok(None);
                }
                writer.push(batch)?;
            }
            writer.finish().map(Some)
        };
        let Some((output, sizes)) = run_on(&node.workers, writing).await? else { return Ok(None) };
        Ok(Some(Self { sizes, outputs: vec![Place::Here(node.outputs.keep(output))].into(), ..self }))
    }

    /// Where all the rows are, once those on failed nodes have been written again.
    pub async fn locations(&self) -> Result<Vec<Location>, QueryError> {
        let (job, mut outputs) = (&self.job, self.outputs.lock().await);
        let lost = |(nth, place): (usize, &Place)| match place {
            Place::With { task, stage, .. } if job.failed.lock().contains(&task.node) => {
                Some((nth, stage.clone(), task.clone()))
            }
            _ => None,
        };
        while let Some((nth, stage, task)) = outputs.iter().enumerate().find_map(lost) {
            let (again, _) = write(&stage, stage.deal(task.parts, task.refused)?).await?;
            outputs.splice(nth..=nth, again);
        }
        let mut nodes = BTreeMap::<&NodeName, Vec<u64>>::new();
        for place in outputs.iter() {
            match place {
                Place::Here(kept) => nodes.entry(&job.here).or_default().push(kept.number),
                Place::With { task, number, .. } => nodes.entry(&task.node).or_default().push(*number),
            }
        }
        let location = |(node, outputs): (&NodeName, _)| {
            let address = job.source.view.nodes.get(node).map(|node| node.info.callee()).unwrap_or_default();
            Location { node: node.clone(), address, outputs }
        };
        Ok(nodes.into_iter().map(location).collect())
    }
}

async fn write(stage: &Arc<Stage>, tasks: Vec<Task>) -> Result<(Vec<Place>, Sizes), QueryError> {
    let cluster = &stage.job.cluster;
    let start = |task: Task| {
        let mut call = stage.start(&task);
        async move {
            let reply = call.try_next().await?;
            if let Some(Progress::Written(_, Written::Packed(_))) = reply {
                // A call that has ended leaves its connection to the next.
                call.try_next().await?;
            }
            Ok::<_, QueryError>((task, reply, call))
        }
    };
    let mut running: FuturesUnordered<_> = tasks.into_iter().map(start).collect();
    let (mut places, mut all) = (Vec::new(), Sizes::even(0, 0));
    while let Some((task, reply, call)) = running.try_next().await? {
        let Some(Progress::Written(sizes, written)) = reply else {
            running.extend(stage.again(task, reply)?.into_iter().map(start));
            continue;
        };
        all = all.add(&sizes);
        places.push(match written {
            Written::Kept(number) => Place::With { task, stage: stage.clone(), number, _call: call.into() },
            Written::Packed(output) => Place::Here(cluster.node.outputs.keep(Output::unpack(cluster, output)?)),
        });
    }
    Ok((places, all))
}
