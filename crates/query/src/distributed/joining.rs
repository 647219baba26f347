//! Decides how the two sides of a join meet: they are in the same parts already, the smaller goes to every node, or
//! both are shuffled by their keys.

use super::input::{guessed_bytes, guessed_rows, row_bytes};
use super::spread::{Key, Spread, column, nth_column};
use super::{Plan, Scattering, either, placing::Placed};
use crate::tables::scan::work;
use datafusion::common::{JoinType, Result};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, PhysicalGroupBy};
use datafusion::physical_plan::execution_plan::replace_children_if_necessary as over;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec, PartitionMode};
use datafusion::physical_plan::union::UnionExec;
use std::sync::Arc;

const LEFT: usize = 0;
const RIGHT: usize = 1;

/// Comparing each row with so many costs less than reading it again.
const FEW_ROWS: usize = 256;
/// A side of more parts than this is spread over the stores first, so that not all of them fetch it from this node.
const SERVED_PARTS: usize = 2;

struct Join {
    step: Plan,
    kind: JoinType,
    /// `NOT IN`: each left row has to meet the whole right side, for any NULL in it.
    is_null_aware: bool,
    /// Columns of the two sides that must be equal.
    pairs: Vec<[usize; 2]>,
}

impl Join {
    fn of(step: &Plan) -> Option<Self> {
        let plain = |kind| Self { step: step.clone(), kind, is_null_aware: false, pairs: Vec::new() };
        if let Some(join) = step.downcast_ref::<NestedLoopJoinExec>().filter(|join| !join.contains_projection()) {
            return Some(plain(*join.join_type()));
        }
        let Some(join) = step.downcast_ref::<HashJoinExec>().filter(|join| !join.contains_projection()) else {
            return step.is::<CrossJoinExec>().then(|| plain(JoinType::Inner));
        };
        let (left, right) = (join.left().schema(), join.right().schema());
        let pairs = join.on().iter().filter_map(|(left, right)| Some([column(left)?, column(right)?]));
        let hash_alike = |&[a, b]: &[usize; 2]| left.field(a).data_type() == right.field(b).data_type();
        let pairs = pairs.filter(|pair| !join.null_aware && hash_alike(pair)).collect();
        Some(Self { is_null_aware: join.null_aware, pairs, ..plain(*join.join_type()) })
    }

    /// The side that is only asked whether it has a match.
    fn tested(&self) -> Option<usize> {
        match self.kind {
            JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark => Some(RIGHT),
            JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark => Some(LEFT),
            _ => None,
        }
    }

    /// Whether the rows of `side` matter only where they match. Such a side may be broadcast, or lose the others.
    fn is_optional(&self, side: usize) -> bool {
        self.tested() == Some(side)
            || matches!((self.kind, side), (JoinType::Inner, _) | (JoinType::Left, RIGHT) | (JoinType::Right, LEFT))
    }

    /// The key that the other side needs, to have its rows in the same parts as `side` has them by `key`.
    fn matching(&self, side: usize, key: &Key) -> Option<Key> {
        let other = |&own: &usize| self.pairs.iter().find(|pair| pair[side] == own).map(|pair| pair[1 - side]);
        Some(Key { columns: key.columns.iter().map(other).collect::<Option<_>>()?, ..*key })
    }

    /// The join of each part of `own`, which is on `side`, with that of `other`.
    fn of_parts(&self, side: usize, own: Spread, other: Spread) -> Result<Spread> {
        let sides = if side == LEFT { [own, other] } else { [other, own] };
        let shift = if self.tested().is_some() { 0 } else { sides[LEFT].plan.schema().fields().len() };
        // A side that can be padded with NULLs has those in every part.
        let kept =
            |side: usize| self.is_optional(1 - side).then(|| sides[side].keys_at(|old| Some(old + side * shift)));
        let keys = [LEFT, RIGHT].into_iter().filter_map(kept).flatten().collect();
        let plan = over(self.step.clone(), sides.iter().map(|side| side.plan.clone()).collect())?;
        Ok(Spread::over(&sides, plan, keys))
    }

    /// `rows` with fewer repeats, if they are only tested for a match.
    fn thinned(&self, side: usize, rows: Spread) -> Result<Spread> {
        let schema = rows.plan.schema();
        if self.tested() != Some(side) || self.pairs.is_empty() || schema.fields().len() > self.pairs.len() {
            return Ok(rows);
        }
        let keys =
            PhysicalGroupBy::new_single((0..schema.fields().len()).map(|nth| nth_column(&rows.plan, nth)).collect());
        let plan = AggregateExec::try_new(AggregateMode::Partial, keys, Vec::new(), Vec::new(), rows.plan, schema)?;
        Ok(Spread { plan: Arc::new(plan), is_plain: false, ..rows })
    }

    /// The `rows` of `side` whose keys are among those of `other`, which is broadcast.
    fn matched(&self, side: usize, rows: Spread, other: Spread) -> Result<Spread> {
        let Some(join) = self.step.downcast_ref::<HashJoinExec>() else { return Ok(rows) };
        let turned = |(left, right): (_, _)| if side == LEFT { (right, left) } else { (left, right) };
        let (on, mode) = (join.on().iter().cloned().map(turned).collect(), PartitionMode::CollectLeft);
        let (kind, nulls) = (&JoinType::RightSemi, join.null_equality());
        let plan = HashJoinExec::try_new(other.plan, rows.plan, on, None, kind, None, mode, nulls, false)?;
        Ok(Spread { plan: Arc::new(plan), is_plain: false, ..rows })
    }
}

impl Scattering {
    /// Whether `table`, which is here, would cost more to send to every store than all that `rows` reads would to bring.
    fn stays_with(&self, table: &Plan, rows: &Plan) -> bool {
        let (bytes, read) = (guessed_bytes(table), guessed_rows(rows).max(work(rows) as usize));
        bytes <= self.job.cluster.node.broadcast_bytes
            && read.saturating_mul(row_bytes(rows)) < bytes * self.job.stores().len()
    }

    /// `step` has several inputs, of which some are spread. If it is no join, it runs here.
    pub(super) async fn join(&self, step: Plan, mut sides: Vec<Placed>) -> Result<Placed> {
        let Some(join) = Join::of(&step) else { return self.here(step, sides) };
        if let [Placed::Spread(left), Placed::Spread(right)] = &sides[..]
            && let Some(key) =
                left.keys.iter().filter_map(|key| join.matching(LEFT, key)).find(|it| right.keys.contains(it))
        {
            let joined = join.of_parts(LEFT, left.clone(), right.clone())?;
            return Ok(Placed::Spread(Spread { is_by_segment: joined.is_by_segment || !key.is_hashed, ..joined }));
        }
        let weight = |side: usize| match &sides[side] {
            Placed::Here(_) => None,
            Placed::Spread(rows) => Some(guessed_bytes(&rows.plan)),
        };
        let small = if !join.is_null_aware && weight(LEFT) < weight(RIGHT) { LEFT } else { RIGHT };
        let (large, node) = (1 - small, &self.job.cluster.node);
        let rows = match &sides[large] {
            Placed::Spread(rows) if join.is_optional(small) || !join.pairs.is_empty() => rows.clone(),
            _ => return self.here(step, sides),
        };
        if matches!(&sides[small], Placed::Here(table) if self.stays_with(table, &rows.plan)) {
            return self.here(step, sides);
        }
        // If the large side has been shuffled by some of its keys already, the small one follows it.
        let followed = rows.keys.iter().filter(|key| key.is_hashed).find_map(|key| join.matching(large, key));
        let columns = |side: usize| join.pairs.iter().map(|pair| pair[side]).collect();
        let keys = followed.clone().map_or_else(|| columns(small), |key| key.columns);
        if let Placed::Spread(rows) = &mut sides[small] {
            *rows = join.thinned(small, rows.clone())?;
        }
        let Some(mut few) = self.try_exchange(&sides[small], keys).await? else { return self.here(step, sides) };
        if matches!(sides[small], Placed::Here(_)) && few.sizes.total() > SERVED_PARTS * node.gathered_bytes {
            few = self.exchange(&Spread::reading(&few, false), few.keys.clone()).await?;
        }

        let most = node.broadcast_bytes;
        let fits = few.sizes.total() + rows.broadcast_bytes() <= most;
        let (whole, shuffled) = (Spread::reading(&few, true), Spread::reading(&few, false));
        if fits && join.is_optional(small) {
            if let Some(joins) = either::hash_joins(&step)?.filter(|_| few.sizes.rows > FEW_ROWS) {
                let arm = |join: Join| join.of_parts(large, rows.clone(), whole.clone());
                let arms: Vec<_> = joins.iter().filter_map(Join::of).map(arm).collect::<Result<_>>()?;
                let plan = UnionExec::try_new(arms.iter().map(|arm| arm.plan.clone()).collect())?;
                return Ok(Placed::Spread(Spread::over(&arms, plan, arms[0].keys.clone())));
            }
            let joined = join.of_parts(large, rows, whole)?;
            return Ok(Placed::Spread(Spread { is_by_segment: joined.is_by_segment || join.is_null_aware, ..joined }));
        }
        if join.pairs.is_empty() {
            sides[small] = Placed::Spread(shuffled);
            return self.here(step, sides);
        }
        if followed.is_some() {
            return Ok(Placed::Spread(join.of_parts(large, rows, shuffled)?));
        }
        let rows = if fits && join.is_optional(large) { join.matched(large, rows, whole)? } else { rows };
        let many = self.exchange(&join.thinned(large, rows)?, columns(large)).await?;
        // The guess was wrong if this side is the smaller, and the other may have more of one key than a node can take.
        let is_whole = many.sizes.total() <= most.min(few.sizes.total()) && join.is_optional(large);
        Ok(Placed::Spread(join.of_parts(small, shuffled, Spread::reading(&many, is_whole))?))
    }
}
