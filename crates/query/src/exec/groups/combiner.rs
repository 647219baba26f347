//! Merges the groups of all of a task's parts before they are shuffled.
//!
//! Every part meets the same contracts. To merge a group by its contract's ID costs a tenth of sending it to another node.
//! Other keys would have to be hashed, and seldom repeat as much.

use super::{Batches, Groups, GroupsExec, Plan};
use crate::exec::barriers;
use datafusion::common::Result;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use std::{fmt, sync::Arc};

#[derive(Clone, Default)]
pub(crate) struct Combiner(Arc<Mutex<Option<Groups>>>);

impl Combiner {
    /// Lets the last step of `plan` leave groups here, if it is an aggregate's first phase. It does so only as it ends, so a
    /// part that fails has left nothing, and can be run again.
    pub fn below(&self, plan: Plan) -> Result<Plan> {
        if let Some(GroupsExec { step, .. }) = plan.downcast_ref() {
            return Ok(Arc::new(GroupsExec { step: step.clone(), combiner: Some(self.clone()) }));
        }
        let Some(input) = barriers::passed_on(&plan).cloned() else { return Ok(plan) };
        replace_children_if_necessary(plan, vec![self.below(input)?])
    }

    /// Gives the states of `groups` unless it keeps them.
    pub(super) fn offer(&self, mut groups: Groups) -> Result<Batches> {
        if !groups.keys.is_one_contract() || groups.keys.groups == 0 {
            return groups.take(false);
        }
        let mut kept = self.0.lock();
        let Some(all) = &mut *kept else {
            *kept = Some(groups);
            return Ok(stream::empty().boxed());
        };
        if all.memory.try_grow(groups.bytes()).is_err() {
            drop(kept);
            return groups.take(false);
        }
        let numbers = all.keys.merge(groups.keys)?;
        all.totals.merge(groups.totals, &numbers, all.keys.groups)?;
        all.memory.resize(all.bytes());
        Ok(stream::empty().boxed())
    }

    /// The states of all groups that it has kept.
    pub fn finish(&self) -> Result<Batches> {
        self.0.lock().take().map_or_else(|| Ok(stream::empty().boxed()), |mut all| all.take(false))
    }
}

impl fmt::Debug for Combiner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Combiner")
    }
}
