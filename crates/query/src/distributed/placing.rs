//! Decides where each step of a plan runs, from the leaves up.
//!
//! A step joins the fragment below it if it can be run on each part alone. One that needs other rows together gets them
//! through an exchange. That is run at once, so the next decision is made on its true size. What is left runs here.

use super::codec::{can_be_sent, windows};
use super::spread::{Key, Spread, column};
use super::stage::{Manner, Stage};
use super::{Plan, Scattering, distinct, exchange::Exchange, exec::ScatterExec, firsts::Firsts, input::guessed_bytes};
use crate::exec::barriers::afresh;
use crate::tables::scan::ScanExec;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, internal_err};
use datafusion::physical_expr::{PhysicalExpr, scalar_subquery::ScalarSubqueryExpr};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::execution_plan::replace_children_if_necessary as over;
use datafusion::physical_plan::{filter::FilterExec, limit::LocalLimitExec, projection::ProjectionExec};
use datafusion::physical_plan::{recursive_query::RecursiveQueryExec, sorts::sort::SortExec, union::UnionExec};
use futures::{FutureExt, future::BoxFuture};
use std::sync::Arc;

/// How many times too low a guess at a size may be.
const GUESS_ERROR: usize = 16;

pub(super) enum Placed {
    /// On the node that was asked.
    Here(Plan),
    Spread(Spread),
}

/// Whether any expression of `step` itself passes `test`.
fn has(step: &Plan, test: impl Fn(&Arc<dyn PhysicalExpr>) -> bool) -> Result<bool> {
    let mut visit = |expr: &_| Ok(if test(expr) { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue });
    Ok(step.apply_expressions(&mut visit)? == TreeNodeRecursion::Stop)
}

impl Scattering {
    /// `step` has not been through the optimiser, which would add steps for the threads of one node.
    pub(super) fn place(&self, step: Plan) -> BoxFuture<'_, Result<Placed>> {
        async move {
            sql::stop::check()?;
            if let Some(scan) = step.downcast_ref::<ScanExec>() {
                let stays = scan.morsels.is_empty() || scan.reading.order.is_some() || scan.reading.wanted.is_some();
                return Ok(if stays { Placed::Here(step) } else { Placed::Spread(Spread::scan(step)) });
            }
            let below: Vec<Plan> = step.children().into_iter().cloned().collect();
            if step.is::<RecursiveQueryExec>() {
                let first = self.gather(self.place(below[0].clone()).await?)?;
                return Ok(Placed::Here(over(step, vec![first, below[1].clone()])?));
            }
            if let (true, [partial]) = (step.is::<AggregateExec>(), &below[..]) {
                return self.aggregate(step, partial.clone()).await;
            }
            if let Some(firsts) = Firsts::of(&step) {
                let mut rows = match self.place(firsts.steps[0].children()[0].clone()).await? {
                    Placed::Spread(rows) if self.can_send(&firsts.steps[0])? => Placed::Spread(Spread {
                        plan: firsts.among(rows.plan)?,
                        is_plain: false,
                        is_by_segment: true,
                        ..rows
                    }),
                    other => other,
                };
                for step in firsts.steps {
                    rows = self.above(step, vec![rows]).await?;
                }
                return Ok(rows);
            }
            let mut inputs = Vec::new();
            for input in below {
                inputs.push(self.place(input).await?);
            }
            self.above(step, inputs).await
        }
        .boxed()
    }

    async fn above(&self, step: Plan, inputs: Vec<Placed>) -> Result<Placed> {
        if inputs.iter().all(|input| matches!(input, Placed::Here(_))) || !self.can_send(&step)? {
            return self.here(step, inputs);
        }
        match &inputs[..] {
            [Placed::Spread(input)] => self.single(step, input.clone()).await,
            _ if step.is::<UnionExec>() => self.union(step, inputs).await,
            _ => self.join(step, inputs).await,
        }
    }

    fn can_send(&self, step: &Plan) -> Result<bool> {
        Ok(!has(step, is_volatile)? && can_be_sent(step, &self.job.cluster.context))
    }

    pub(super) fn here(&self, step: Plan, inputs: Vec<Placed>) -> Result<Placed> {
        let inputs = inputs.into_iter().map(|input| self.gather(input)).collect::<Result<_>>()?;
        Ok(Placed::Here(over(step, inputs)?))
    }

    /// A plain fragment is left for later, since the optimiser may yet give it a limit.
    pub(super) fn gather(&self, rows: Placed) -> Result<Plan> {
        match rows {
            Placed::Here(plan) | Placed::Spread(Spread { plan, is_plain: true, .. }) => Ok(plan),
            Placed::Spread(Spread { plan, is_by_segment, .. }) => {
                let gives_few = plan.is::<AggregateExec>() || plan.fetch().is_some();
                ScatterExec::of_parts(&self.job, &plan, is_by_segment || !gives_few)
            }
        }
    }

    pub(super) async fn exchange(&self, rows: &Spread, keys: Vec<usize>) -> Result<Arc<Exchange>> {
        let exchange = Exchange::guessed(&self.job, &rows.plan, keys.clone());
        if self.is_explained {
            return Ok(Arc::new(exchange));
        }
        let manner = Manner { is_optimized: false, is_by_segment: rows.is_by_segment, keys: Some(keys) };
        Ok(Arc::new(exchange.written_by(Stage::new(&self.job, &rows.plan, manner)?).await?))
    }

    /// `None` for rows of this node that need a subquery's value, which only the whole plan computes, or that are far
    /// more than was guessed, as a series can be.
    pub(super) async fn try_exchange(&self, rows: &Placed, keys: Vec<usize>) -> Result<Option<Arc<Exchange>>> {
        let plan = match rows {
            Placed::Spread(rows) => return self.exchange(rows, keys).await.map(Some),
            Placed::Here(plan) => plan,
        };
        let is_subquery =
            |expr: &Arc<dyn PhysicalExpr>| expr.exists(|it| Ok(it.is::<ScalarSubqueryExpr>())).unwrap_or(true);
        if plan.exists(|step| has(step, is_subquery))? {
            return Ok(None);
        }
        let most_bytes = guessed_bytes(plan).saturating_mul(GUESS_ERROR).max(self.job.cluster.node.broadcast_bytes);
        let plan = self.runnable(afresh(plan.clone())?)?;
        let exchange = Exchange::guessed(&self.job, &plan, keys);
        if self.is_explained {
            return Ok(Some(Arc::new(exchange)));
        }
        Ok(exchange.written_here(plan, self.state.task_ctx(), most_bytes).await?.map(Arc::new))
    }

    /// Brings the rows with equal values in `columns` together: in parts, or here if they are few.
    async fn regroup(&self, rows: Spread, columns: Vec<usize>) -> Result<Placed> {
        if columns.is_empty() {
            return Ok(Placed::Here(self.gather(Placed::Spread(rows))?));
        }
        self.parts_of(&self.exchange(&rows, columns).await?)
    }

    fn parts_of(&self, exchange: &Arc<Exchange>) -> Result<Placed> {
        let parts = Placed::Spread(Spread::reading(exchange, false));
        let stays = exchange.keys.is_empty() || exchange.sizes.total() <= self.job.cluster.node.gathered_bytes;
        Ok(if stays { Placed::Here(self.gather(parts)?) } else { parts })
    }

    /// A step with one input that is not an aggregate.
    async fn single(&self, step: Plan, input: Spread) -> Result<Placed> {
        let plan = over(step.clone(), vec![input.plan.clone()])?;
        if let Some(projection) = step.downcast_ref::<ProjectionExec>() {
            let keys = input.keys_at(|old| projection.expr().iter().position(|new| column(&new.expr) == Some(old)));
            return Ok(Placed::Spread(Spread { plan, keys, ..input }));
        }
        if step.downcast_ref::<FilterExec>().is_some_and(|filter| filter.projection().is_none()) {
            return Ok(Placed::Spread(Spread { plan, ..input }));
        }
        if step.fetch().is_some() && (step.is::<SortExec>() || step.is::<LocalLimitExec>() && !input.is_plain) {
            let firsts = Spread { plan, is_plain: false, ..input };
            return self.here(step, vec![Placed::Spread(firsts)]);
        }
        let Some(windows) = windows(&step) else { return self.here(step, vec![Placed::Spread(input)]) };
        let columns_of = |nth: usize| windows[nth].partition_by().iter().filter_map(column);
        let is_in_all = |key: &usize| (1..windows.len()).all(|nth| columns_of(nth).any(|own| own == *key));
        let columns: Vec<_> = columns_of(0).filter(is_in_all).collect();
        let input = match input.keys_at(|old| columns.contains(&old).then_some(old)).first() {
            Some(key) => Spread { is_by_segment: input.is_by_segment || !key.is_hashed, ..input },
            None => match self.regroup(input, columns).await? {
                Placed::Spread(input) => input,
                here => return self.here(step, vec![here]),
            },
        };
        let plan = over(step, vec![input.plan.clone()])?;
        Ok(Placed::Spread(Spread { plan, is_plain: false, ..input }))
    }

    /// Both phases of an aggregate.
    async fn aggregate(&self, last: Plan, first: Plan) -> Result<Placed> {
        let Some(partial) = first.downcast_ref::<AggregateExec>().filter(|it| *it.mode() == AggregateMode::Partial)
        else {
            return internal_err!("an aggregate lacks its first phase");
        };
        let input = match self.place(partial.input().clone()).await? {
            Placed::Spread(input) if self.can_send(&first)? => input,
            other => return self.here(last, vec![self.here(first, vec![other])?]),
        };
        let groups = partial.group_expr();
        let place = |old| groups.expr().iter().position(|(key, _)| column(key) == Some(old));
        let keys = input.keys_at(|old| place(old).filter(|_| groups.is_single()));
        let states = Spread { plan: over(first.clone(), vec![input.plan])?, keys, is_plain: false, ..input };
        if !self.can_send(&last)? {
            return self.here(last, vec![Placed::Spread(states)]);
        }
        let columns = (0..groups.num_group_exprs()).collect();
        let regrouped = match states.keys.first() {
            Some(key) => Placed::Spread(Spread { is_by_segment: states.is_by_segment || !key.is_hashed, ..states }),
            None if distinct::can_be_split(partial) => {
                let exchange = self.exchange(&states, columns).await?;
                if exchange.sizes.skew() > self.job.cluster.node.broadcast_bytes {
                    drop(exchange);
                    return self.place(distinct::split(partial)?).await;
                }
                self.parts_of(&exchange)?
            }
            None => self.regroup(states, columns).await?,
        };
        let Placed::Spread(states) = regrouped else { return self.here(last, vec![regrouped]) };
        Ok(Placed::Spread(Spread { plan: over(last, vec![states.plan])?, ..states }))
    }

    async fn union(&self, step: Plan, inputs: Vec<Placed>) -> Result<Placed> {
        let mut arms = Vec::new();
        for input in &inputs {
            arms.push(match input {
                Placed::Spread(arm) => arm.clone(),
                here => match self.try_exchange(here, Vec::new()).await? {
                    Some(exchange) => Spread::reading(&exchange, false),
                    None => return self.here(step, inputs),
                },
            });
        }
        let is_shared = |key: &&Key| arms.iter().all(|arm| arm.keys.contains(key));
        let keys = arms[0].keys.iter().filter(is_shared).cloned().collect();
        let plan = over(step, arms.iter().map(|arm| arm.plan.clone()).collect())?;
        Ok(Placed::Spread(Spread { is_plain: arms.iter().all(|arm| arm.is_plain), ..Spread::over(&arms, plan, keys) }))
    }
}
