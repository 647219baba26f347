//! Refuses a query whose limit on a block or time column is not shown to lie within the watermark.
//!
//! One walk up the plan gives each column its [`Origin`]s, and judges each comparison by those of its two sides. Where
//! a plain form of the column meets constants, both are evaluated. Any other limit leaves its table *open*, and the
//! query is refused unless a plain upper limit *closes* that table. What the walk does not know counts as untraced, so
//! an oversight refuses a query and never answers one. A union compares the values that it puts in one column.

mod ahead;
mod conditions;
mod defaults;
mod factors;
mod forms;
mod intervals;
mod nulls;
mod origins;
mod positions;
mod reach;
mod rows;
mod samples;
mod turns;

use crate::QueryError;
use crate::tables::index::IndexTable;
use crate::tables::{chain::ChainTable, series::Series};
use conditions::Place;
use corvid::{Height, Millis};
use datafusion::catalog::{cte_worktable::CteWorkTable, default_table_source::source_as_provider};
use datafusion::common::{DFSchema, JoinType, Result};
use datafusion::execution::SessionState;
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, merge_schema};
use datafusion::logical_expr::{Distinct, Expr, Join, LogicalPlan, Operator, RecursiveQuery, TableScan};
use origins::{Axis, Origin, Value};
use positions::{Behind, End};
use std::{ops::Range, rc::Rc};

/// The most origins that one statement may cost. Each level of nested recursion multiplies them.
const MAX_ORIGINS: usize = 4_000_000;

/// The last block that is certified, and its time.
#[derive(Clone, Copy)]
pub struct Horizon {
    pub block: Height,
    pub time: Millis,
}

impl Horizon {
    fn on(self, axis: Axis) -> i64 {
        (if axis == Axis::Block { self.block } else { self.time }) as i64
    }
}

/// `plan` must have its final types, so that the two sides of each comparison have the same.
pub(crate) fn check(plan: &LogicalPlan, horizon: Horizon, state: &SessionState) -> Result<()> {
    let (scans, working, listed) = Default::default();
    let mut walk =
        Walk { horizon, state, scans, working, origins: 0, lists: 0, listed, factors: 0, is_conditional: false };
    walk.columns(plan, &[])?;
    for nth in 0..walk.scans.len() {
        let Scan { is_closed, behind, .. } = &walk.scans[nth];
        let is_open = !is_closed && behind.iter().any(|behind| walk.ends_too_late(behind));
        walk.scans[nth].is_open |= is_open;
    }
    walk.require_closed(0)
}

/// One mention of a table of the chain, or the later rows that a window reads [`ahead`] in it.
#[derive(Clone, Default)]
struct Scan {
    table: String,
    /// It has a limit that is not shown to be within the horizon.
    is_open: bool,
    /// It has a plain upper limit within the horizon, so no later block could change the answer.
    is_closed: bool,
    /// A window gave its rows the positions of later ones before it was closed.
    is_read_ahead: bool,
    /// The limits that close it.
    ends: Vec<End>,
    behind: Vec<Behind>,
}

/// An input of a step, with the origins of each of its columns.
type Input<'a> = (&'a DFSchema, &'a [Value]);

/// What an expression may name.
struct Scope<'a> {
    /// The step's own come first, and then those of the enclosing queries.
    inputs: Vec<Input<'a>>,
    /// The steps that give its own inputs.
    steps: Vec<&'a LogicalPlan>,
    schema: DFSchema,
    /// The query writes some of the rows out, and so can choose how many there are.
    has_list: bool,
}

struct Walk<'a> {
    horizon: Horizon,
    state: &'a SessionState,
    /// In the order of the walk, so those beneath one step are a range.
    scans: Vec<Scan>,
    /// The columns of each recursive CTE whose step is being walked.
    working: Vec<(String, Vec<Value>)>,
    origins: usize,
    /// The steps so far whose rows come from no table.
    lists: usize,
    /// By the numbers that choices have for them.
    listed: Vec<rows::List>,
    /// The numbers that columns have been given as factors.
    factors: usize,
    /// The walk is within a result of a `CASE`, or a total with a `FILTER`.
    is_conditional: bool,
}

impl Walk<'_> {
    /// Judges the comparisons of `plan`, and gives the origins of its columns.
    fn columns(&mut self, plan: &LogicalPlan, outer: &[Input]) -> Result<Vec<Value>> {
        let mut columns = self.step(plan, outer)?;
        columns.iter_mut().for_each(|column| self.name_factor(column));
        Ok(columns)
    }

    fn step(&mut self, plan: &LogicalPlan, outer: &[Input]) -> Result<Vec<Value>> {
        match plan {
            LogicalPlan::TableScan(scan) => return self.table(scan),
            LogicalPlan::RecursiveQuery(query) => return self.recursion(query, outer),
            LogicalPlan::Join(join) => return self.join(join, outer),
            _ => {}
        }
        let (steps, first, lists) = (plan.inputs(), self.scans.len(), self.lists);
        self.lists += usize::from(steps.is_empty() || matches!(plan, LogicalPlan::Unnest(_)));
        let mut inputs = steps.iter().map(|step| self.columns(step, outer)).collect::<Result<Vec<_>>>()?;
        if matches!(plan, LogicalPlan::Union(_)) {
            self.one_below_another(&mut inputs);
        }
        let beneath = first..self.scans.len();
        let own = steps.iter().zip(&inputs).map(|(step, columns)| (step.schema().as_ref(), &columns[..]));
        let (schema, has_list) = (merge_schema(&steps), self.lists > lists);
        let scope =
            &Scope { inputs: own.chain(outer.iter().copied()).collect(), steps: steps.clone(), schema, has_list };
        let width = 0..plan.schema().fields().len();
        let mut columns = match plan {
            LogicalPlan::Filter(filter) => {
                self.condition(&filter.predicate, Place::FILTER, scope).map(|limits| self.note(limits, beneath))?;
                inputs.concat()
            }
            LogicalPlan::Projection(step) => self.values(&step.expr, scope)?,
            LogicalPlan::Window(step) => [inputs.concat(), self.values(&step.window_expr, scope)?].concat(),
            LogicalPlan::Aggregate(step) => {
                let mut columns = self.values(grouping_set_to_exprlist(&step.group_expr)?, scope)?;
                // Grouping sets have one more column, which says which set a row is of.
                columns.resize(width.end - step.aggr_expr.len(), vec![Origin::Data]);
                [columns, self.values(&step.aggr_expr, scope)?].concat()
            }
            LogicalPlan::Distinct(Distinct::On(step)) => {
                self.values(&plan.expressions(), scope)?;
                self.values(&step.select_expr, scope)?
            }
            LogicalPlan::Values(step) => {
                let column = |nth: usize| self.list(step.values.iter().map(|row| &row[nth]), scope);
                let mut columns = width.map(column).collect::<Result<Vec<_>>>()?;
                let is_whole = |column: &&mut Value| matches!(&column[..], [Origin::Written { items, .. }] if items.len() == step.values.len());
                self.side_by_side(columns.iter_mut().filter(is_whole).collect());
                columns
            }
            LogicalPlan::Union(_) => width
                .map(|nth| self.union(&inputs.iter().map(|columns| &columns[nth]).collect::<Vec<_>>()))
                .collect::<Result<Vec<_>>>()?,
            LogicalPlan::Unnest(step) => {
                let items = |&source: &usize| inputs[0][source].iter().map(|origin| self.items(origin)).collect();
                step.dependency_indices.iter().map(items).collect()
            }
            LogicalPlan::Sort(_)
            | LogicalPlan::Limit(_)
            | LogicalPlan::Distinct(Distinct::All(_))
            | LogicalPlan::SubqueryAlias(_)
            | LogicalPlan::Subquery(_) => self.values(&plan.expressions(), scope).map(|_| inputs.concat())?,
            _ => {
                self.values(&plan.expressions(), scope)?;
                width
                    .map(|_| beneath.clone().step_by(2).map(Origin::Untraced).chain([Origin::Generated]).collect())
                    .collect()
            }
        };
        columns.iter_mut().for_each(|column| self.settle(column));
        // Here one row bears on another, so a limit further up cannot keep later blocks out of the answer.
        if matches!(plan, LogicalPlan::Window(_) | LogicalPlan::Limit(_) | LogicalPlan::Distinct(Distinct::On(_))) {
            self.require_closed(first)?;
        }
        Ok(columns)
    }

    fn table(&mut self, scan: &TableScan) -> Result<Vec<Value>> {
        let (table, fields) = (source_as_provider(&scan.source)?, scan.projected_schema.fields());
        if let Some(series) = table.downcast_ref::<Series>() {
            self.lists += 1;
            let items = series.ends[..].into();
            let mut column = vec![Origin::Written { items, steps: vec![], is_series: true, choices: Rc::default() }];
            self.settle(&mut column);
            return Ok(vec![column]);
        } else if let Some(rows) = table.downcast_ref::<CteWorkTable>() {
            let known = self.working.iter().rfind(|(name, _)| name == rows.name());
            return Ok(known.map_or_else(|| vec![vec![Origin::Generated]; fields.len()], |(_, known)| known.clone()));
        } else if table.downcast_ref::<ChainTable>().is_none() && table.downcast_ref::<IndexTable>().is_none() {
            return Ok(vec![vec![Origin::Data]; fields.len()]);
        }
        let plain =
            |axis| Origin::Plain { scan: self.scans.len(), axis, steps: vec![], is_of_row: true, is_first: false };
        let columns = fields.iter().map(|field| match field.name().as_str() {
            "block" => vec![plain(Axis::Block)],
            _ if field.data_type().is_temporal() => vec![plain(Axis::Time)],
            _ => vec![Origin::Data],
        });
        let columns = columns.collect();
        let rows = Scan { table: scan.table_name.table().into(), ..Scan::default() };
        self.scans.extend([rows.clone(), rows]);
        Ok(columns)
    }

    fn join(&mut self, join: &Join, outer: &[Input]) -> Result<Vec<Value>> {
        use JoinType::*;
        let (first, left) = (self.scans.len(), self.columns(&join.left, outer)?);
        // A lateral subquery sees the left side.
        let beside = [&[(join.left.schema().as_ref(), &left[..])], outer].concat();
        let (middle, right) = (self.scans.len(), self.columns(&join.right, &beside)?);
        let within = [&[(join.right.schema().as_ref(), &right[..])], &beside[..]].concat();
        // An outer join keeps the rows of one side whatever its condition says.
        let filtered = match join.join_type {
            Inner | LeftSemi | RightSemi => first..self.scans.len(),
            Left | LeftAnti | LeftMark => middle..self.scans.len(),
            Right | RightAnti | RightMark => first..middle,
            Full => 0..0,
        };
        let schema = merge_schema(&[&join.left, &join.right]);
        // The sides of a set operation may have the same names.
        let [of_left, of_both] = [beside, within].map(|inputs| Scope {
            inputs,
            steps: vec![&join.left, &join.right],
            schema: schema.clone(),
            has_list: false,
        });
        for (left, right) in &join.on {
            let (left, right) = (self.value(left, &of_left)?, self.value(right, &of_both)?);
            self.compare(&left, Operator::Eq, &right, Place::FILTER).map(|it| self.note(it, filtered.clone()))?;
        }
        if let Some(filter) = &join.filter {
            self.condition(filter, Place::FILTER, &of_both).map(|limits| self.note(limits, filtered))?;
        }
        let mut columns = match join.join_type {
            Inner | Left | Right | Full => [left, right].concat(),
            LeftSemi | LeftAnti | LeftMark => left,
            RightSemi | RightAnti | RightMark => right,
        };
        columns.resize(join.schema.fields().len(), vec![Origin::Data]);
        Ok(columns)
    }

    /// Walks the step until it adds no origin. What it computes from its own results may go on without end.
    fn recursion(&mut self, query: &RecursiveQuery, outer: &[Input]) -> Result<Vec<Value>> {
        let (first, start) = (self.scans.len(), self.columns(&query.static_term, outer)?);
        let mut columns: Vec<_> = start.into_iter().map(rows::unlisted).collect();
        let (of_step, lists, mut is_repeat) = (self.scans.len(), self.lists, false);
        loop {
            self.scans.truncate(of_step);
            self.lists = lists;
            self.working.push((query.name.clone(), columns.clone()));
            let step = self.columns(&query.recursive_term, outer)?;
            let before = self.working.pop().map(|(_, columns)| columns);
            for (known, found) in columns.iter_mut().zip(step) {
                let found = rows::unlisted(found).into_iter().filter_map(samples::repeated);
                let mut new: Value = found.filter(|origin| !known.contains(origin)).collect();
                if is_repeat
                    && new
                        .iter()
                        .any(|it| matches!(it, Origin::Plain { .. } | Origin::Written { .. } | Origin::Default { .. }))
                {
                    new = origins::blended([&new, &vec![Origin::Generated]]);
                    new.retain(|origin| !known.contains(origin));
                }
                known.extend(new);
            }
            if before.as_ref() == Some(&columns) {
                self.require_closed(first)?;
                return Ok(columns.into_iter().map(origins::picked).collect());
            }
            is_repeat = true;
        }
    }

    fn values<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>, scope: &Scope) -> Result<Vec<Value>> {
        exprs.into_iter().map(|expr| self.value(expr, scope)).collect()
    }

    fn count(&mut self, origins: usize) -> Result<()> {
        self.origins += origins;
        if self.origins > MAX_ORIGINS {
            return Err(QueryError::Limit("the query is too involved for its limits to be checked".into()).into());
        }
        Ok(())
    }

    /// Records what a condition says. It closes only the scans whose rows it removes.
    fn note(&mut self, limits: conditions::Limits, filtered: Range<usize>) {
        limits.open.iter().for_each(|&scan| self.scans[scan].is_open = true);
        for behind in limits.behind {
            let Some((scan, other)) = behind.column.scan().zip(behind.limit.scan()) else { continue };
            // Its rows are sought for those of the other.
            self.scans[scan].is_open |= filtered.contains(&scan) && !filtered.contains(&other);
            self.scans[scan].behind.push(behind);
        }
        for (scan, ends) in limits.closed.into_iter().filter(|(scan, _)| filtered.contains(scan)) {
            self.scans[scan].is_closed = true;
            self.scans[scan].ends.extend(ends);
        }
    }

    fn require_closed(&self, first: usize) -> Result<()> {
        let mut open = self.scans.iter().enumerate().skip(first).filter(|(_, scan)| scan.is_open && !scan.is_closed);
        let is_later = |scan| scan == ahead::later_rows(scan);
        let Some((scan, Scan { table, .. })) = open.clone().find(|&(scan, _)| is_later(scan)).or_else(|| open.next())
        else {
            return Ok(());
        };
        let place = if is_later(scan) { " beneath the window that reads its later rows" } else { "" };
        let (watermark, block) = (self.watermark(), self.horizon.block);
        let time = if table == "blocks" { "time" } else { "block_time" };
        Err(QueryError::PastWatermark(format!(
            "a limit on the block or time of {table} may reach past {watermark}: add a plain upper limit on {table}{place}, \
             such as block <= {block} or {time} < the end of the period, or ask for provisional data"
        ))
        .into())
    }

    fn watermark(&self) -> String {
        let Horizon { block, time } = self.horizon;
        format!("the watermark, block {block} at {}", crate::bound::timestamp(time).unwrap_or_default())
    }
}
