//! Sends out the filters of the scans that are left in an optimised plan, with their order and limit.

use super::exec::{Gather, ScatterExec};
use super::{Job, Plan, codec::can_be_sent};
use crate::tables::scan::ScanExec;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::physical_plan::{coop::CooperativeExec, filter::FilterExec};
use datafusion::physical_plan::{limit::LocalLimitExec, projection::ProjectionExec};
use std::sync::Arc;

/// A scan with no filter stays: whole rows travel more cheaply as the files they are in.
pub(super) fn scatter(job: &Arc<Job>, plan: Plan) -> Result<Plan> {
    let replace = |step: Plan| {
        let is_worth_it = |rows: &Rows| rows.is_filtered && !rows.scan.morsels.is_empty();
        let can_go = |step: &Plan| step.is::<ScanExec>() || can_be_sent(step, &job.cluster.context);
        let Some(rows) = Rows::of(&step).filter(is_worth_it) else { return Ok(Transformed::no(step)) };
        if step.exists(|step| Ok(!can_go(step)))? {
            return Ok(Transformed::no(step));
        }
        let gather = match (rows.limit.or(rows.scan.reading.wanted), rows.scan.reading.order) {
            (Some(_), _) => Gather::UntilEnough,
            (None, Some(_)) => Gather::InOrder,
            (None, None) => Gather::AsDone,
        };
        let gathered = ScatterExec::of_filtered(job, &step, rows.scan, gather)?;
        // Each task applies the limit by itself.
        let limited = rows.limit.map_or(gathered.clone(), |limit| Arc::new(LocalLimitExec::new(gathered, limit)));
        Ok(Transformed::new(limited, true, TreeNodeRecursion::Jump))
    };
    Ok(plan.transform_down(replace)?.data)
}

/// A scan, with nothing above it that takes more than a row at a time.
struct Rows<'a> {
    scan: &'a ScanExec,
    is_filtered: bool,
    /// On the rows of each partition.
    limit: Option<usize>,
}

impl<'a> Rows<'a> {
    fn of(plan: &'a Plan) -> Option<Self> {
        if let Some(scan) = plan.downcast_ref::<ScanExec>() {
            Some(Self { scan, is_filtered: !scan.reading.any_of.is_empty(), limit: None })
        } else if plan.is::<FilterExec>() {
            let below = Self::of(plan.children()[0]).filter(|below| below.limit.is_none())?;
            Some(Self { is_filtered: true, limit: plan.fetch(), ..below })
        } else if plan.is::<ProjectionExec>() || plan.is::<CooperativeExec>() {
            Self::of(plan.children()[0])
        } else {
            None
        }
    }
}
