//! Refuses a query that may ask about a period which ends past the watermark.
//!
//! A table of the chain is *closed* if a plain upper limit within the watermark filters its rows. Later blocks cannot
//! change a closed table, so anything may be done with it. The block and time of any other table may only be used in
//! the ways that `uses` and `conditions` list. Every other use *requires* the table to be closed, so what those modules
//! overlook is refused.
//!
//! This module walks up the plan, and gives each column its [`Origin`]s. `forms` sorts the functions, and `reach`
//! evaluates a position and its limit at the watermark. `left_out` judges the periods that a filter drops.

mod conditions;
mod forms;
mod left_out;
mod origins;
mod reach;
mod uses;

use crate::QueryError;
use crate::bind::names::shown;
use crate::tables::{Kind, series::Series};
use conditions::{Limits, Place};
use datafusion::catalog::{cte_worktable::CteWorkTable, default_table_source::source_as_provider};
use datafusion::common::{Column, DFSchema, JoinType, Result, utils::quote_identifier};
use datafusion::execution::SessionState;
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, merge_schema};
use datafusion::logical_expr::{Distinct, Join, LogicalPlan, Operator, RecursiveQuery, TableScan};
use origins::{Axis, Origin, Position, Value, picked, with_formula};
use std::{collections::BTreeSet, ops::Range};

/// The most origins that one statement may cost. Each level of nested recursion multiplies them.
const MAX_ORIGINS: usize = 4_000_000;

/// The last block that is certified, and its time.
#[derive(Clone, Copy)]
pub struct Horizon {
    pub block: u64,
    /// In milliseconds since 1970.
    pub time: u64,
    /// The chain's clock is known to go back above it, so later blocks may have any time.
    pub time_falls: bool,
}

/// `plan` must have its final types, so that the two sides of each comparison have the same.
pub fn check(plan: &LogicalPlan, horizon: Horizon, state: &SessionState) -> Result<()> {
    let (scans, required, closed, look_backs, working) = Default::default();
    let mut walk = Walk { horizon, state, scans, required, closed, look_backs, working, origins: 0 };
    let results = walk.columns(plan, &[])?;
    walk.show(&results.concat());
    walk.verdict()
}

/// One mention of a table of the chain.
struct Scan {
    table: String,
    /// What the query calls it.
    alias: String,
    /// A function's call has an alias of the planner's, and the query's is the next above it. That has not come yet.
    is_call: bool,
}

/// An input of a step, with the origins of each of its columns.
type Input<'a> = (&'a DFSchema, &'a [Value]);

/// What an expression may name.
struct Scope<'a> {
    /// The step's own come first, and then those of the enclosing queries.
    inputs: Vec<Input<'a>>,
    schema: DFSchema,
    /// The scans beneath the step.
    beneath: Range<usize>,
    /// Those of them whose rows a condition here selects. An outer join keeps the others whatever it says.
    selected: Range<usize>,
}

impl Scope<'_> {
    fn origins(&self, column: &Column) -> Option<&Value> {
        self.inputs.iter().find_map(|(schema, columns)| columns.get(schema.maybe_index_of_column(column)?))
    }
}

struct Walk<'a> {
    horizon: Horizon,
    state: &'a SessionState,
    /// In the order of the walk, so those beneath one step are a range. A scan goes by its place here.
    scans: Vec<Scan>,
    /// The scans that must be closed.
    required: BTreeSet<usize>,
    closed: BTreeSet<usize>,
    /// Each row of the first scan looks back at the second. An end of the second implies a later one of the first.
    look_backs: BTreeSet<(usize, usize)>,
    /// The columns of each recursive CTE whose step is being walked.
    working: Vec<(String, Vec<Value>)>,
    origins: usize,
}

impl Walk<'_> {
    /// Judges the expressions of `plan`, and gives the origins of its columns.
    fn columns(&mut self, plan: &LogicalPlan, outer: &[Input]) -> Result<Vec<Value>> {
        match plan {
            LogicalPlan::TableScan(scan) => return self.table(scan),
            LogicalPlan::RecursiveQuery(query) => return self.recursion(query, outer),
            LogicalPlan::Join(join) => return self.join(join, outer),
            _ => {}
        }
        let (steps, first) = (plan.inputs(), self.scans.len());
        let inputs = steps.iter().map(|step| self.columns(step, outer)).collect::<Result<Vec<_>>>()?;
        let own = steps.iter().zip(&inputs).map(|(step, columns)| (step.schema().as_ref(), &columns[..]));
        let scope = &Scope {
            inputs: own.chain(outer.iter().copied()).collect(),
            schema: merge_schema(&steps),
            beneath: first..self.scans.len(),
            selected: first..self.scans.len(),
        };
        let width = plan.schema().fields().len();
        // Where one row bears on another, a limit further up no longer keeps later blocks out of the answer.
        let mixed = |columns: Vec<Value>| columns.into_iter().map(picked).collect();
        Ok(match plan {
            LogicalPlan::Filter(filter) => {
                let limits = self.condition(&filter.predicate, Place::FILTER, scope)?;
                self.note(limits, scope.selected.clone());
                inputs.concat()
            }
            LogicalPlan::Projection(step) => self.values(&step.expr, scope)?,
            LogicalPlan::Window(step) => mixed([inputs.concat(), self.values(&step.window_expr, scope)?].concat()),
            LogicalPlan::Limit(_) => mixed(inputs.concat()),
            LogicalPlan::Aggregate(step) => {
                let mut keys = self.values(grouping_set_to_exprlist(&step.group_expr)?, scope)?;
                self.show(&keys.concat());
                // Grouping sets have one more column, which says which set a row is of.
                keys.resize(width - step.aggr_expr.len(), vec![Origin::Other]);
                [keys, self.values(&step.aggr_expr, scope)?].concat()
            }
            LogicalPlan::Distinct(Distinct::On(step)) => {
                self.values(&plan.expressions(), scope).map(|keys| self.show(&keys.concat()))?;
                mixed(self.values(&step.select_expr, scope)?)
            }
            LogicalPlan::Distinct(Distinct::All(_)) => {
                self.show(&inputs.concat().concat());
                inputs.concat()
            }
            LogicalPlan::Values(step) => (0..width)
                .map(|nth| self.list(step.values.iter().map(|row| &row[nth]), scope))
                .collect::<Result<_>>()?,
            LogicalPlan::Union(_) => (0..width)
                .map(|nth| self.union(inputs.iter().flat_map(|columns| columns[nth].clone()).collect(), scope))
                .collect::<Result<_>>()?,
            LogicalPlan::Unnest(step) => {
                let is_list = |source| step.list_type_columns.iter().any(|&(list, _)| list == source);
                let column = |&source: &usize| match &inputs[0][source] {
                    lists if is_list(source) => lists.iter().map(|list| self.items(list)).collect(),
                    other => other.clone(),
                };
                step.dependency_indices.iter().map(column).collect()
            }
            LogicalPlan::SubqueryAlias(step) => {
                if let Some(scan) = self.scans.get_mut(first)
                    && (scan.is_call || matches!(*step.input, LogicalPlan::TableScan(_)))
                {
                    scan.alias = shown(step.alias.table()).into();
                    scan.is_call &= matches!(*step.input, LogicalPlan::TableScan(_));
                }
                inputs.concat()
            }
            LogicalPlan::Sort(_) | LogicalPlan::Subquery(_) => {
                self.values(&plan.expressions(), scope)?;
                inputs.concat()
            }
            _ => {
                self.required.extend(scope.beneath.clone());
                vec![vec![Origin::Other]; width]
            }
        })
    }

    fn table(&mut self, scan: &TableScan) -> Result<Vec<Value>> {
        let (source, fields) = (source_as_provider(&scan.source)?, scan.projected_schema.fields());
        let table = scan.table_name.table().trim_end_matches("()");
        if let Some(series) = source.downcast_ref::<Series>() {
            return Ok(vec![vec![Origin::Written { items: series.ends[..].into(), steps: vec![], is_series: true }]]);
        } else if let Some(rows) = source.downcast_ref::<CteWorkTable>()
            && let Some((_, columns)) = self.working.iter().rfind(|(name, _)| name == rows.name())
        {
            return Ok(columns.clone());
        }
        // `statement` has no block to limit.
        let kind = Kind::of(scan);
        let is_call = matches!(kind, Some(Kind::Index { .. })) && fields.find("block").is_some();
        let of_chain = (kind == Some(Kind::Chain) || is_call).then_some(self.scans.len());
        self.scans.extend(of_chain.map(|_| Scan { table: table.into(), alias: table.into(), is_call }));
        self.closed.extend(of_chain.filter(|_| matches!(kind, Some(Kind::Index { has_own_end: true, .. }))));
        let column = |name: &str, is_time| match (of_chain, table, name) {
            (Some(_), _, "block") => Position::of(of_chain, Axis::Block),
            (Some(_), ..) if is_time => Position::of(of_chain, Axis::Time),
            (Some(_), _, "tx_index" | "event_index") => Origin::Cyclic(None),
            (None, "funds", "from_block" | "to_block") | (None, "gaps", "block" | "last_block") => {
                Position::of(None, Axis::Block)
            }
            _ => Origin::Other,
        };
        Ok(fields.iter().map(|field| vec![column(field.name(), field.data_type().is_temporal())]).collect())
    }

    fn join(&mut self, join: &Join, outer: &[Input]) -> Result<Vec<Value>> {
        use JoinType::*;
        let (first, left) = (self.scans.len(), self.columns(&join.left, outer)?);
        // A lateral subquery sees the left side.
        let beside = [&[(join.left.schema().as_ref(), &left[..])], outer].concat();
        let (middle, right) = (self.scans.len(), self.columns(&join.right, &beside)?);
        let within = [&[(join.right.schema().as_ref(), &right[..])], &beside[..]].concat();
        let beneath = first..self.scans.len();
        let selected = match join.join_type {
            Inner | LeftSemi | RightSemi | Full => beneath.clone(),
            Left | LeftAnti | LeftMark => middle..beneath.end,
            Right | RightAnti | RightMark => first..middle,
        };
        // A full join drops no row.
        let filtered = if join.join_type == Full { 0..0 } else { selected.clone() };
        let schema = merge_schema(&[&join.left, &join.right]);
        // The sides of a set operation may have the same names.
        let [of_left, of_both] = [beside, within].map(|inputs| Scope {
            inputs,
            schema: schema.clone(),
            beneath: beneath.clone(),
            selected: selected.clone(),
        });
        for (left, right) in &join.on {
            let (left, right) = (self.value(left, &of_left)?, self.value(right, &of_both)?);
            let limits = self.compare(&left, Operator::Eq, &right, Place::FILTER, &of_both)?;
            self.note(limits, filtered.clone());
        }
        if let Some(filter) = &join.filter {
            self.condition(filter, Place::FILTER, &of_both).map(|limits| self.note(limits, filtered))?;
        }
        let mut columns = match join.join_type {
            Inner | Left | Right | Full => [left, right].concat(),
            LeftSemi | LeftAnti | LeftMark => left,
            RightSemi | RightAnti | RightMark => right,
        };
        columns.resize(join.schema.fields().len(), vec![Origin::Other]);
        Ok(columns)
    }

    /// Walks the step until it adds no origin. What it computes from its own results may go on without end.
    fn recursion(&mut self, query: &RecursiveQuery, outer: &[Input]) -> Result<Vec<Value>> {
        let first = self.columns(&query.static_term, outer)?;
        let mut columns: Vec<_> = first.into_iter().map(|column| picked(with_formula(column, None))).collect();
        let (of_step, mut is_repeat) = (self.scans.len(), false);
        loop {
            self.scans.truncate(of_step);
            self.closed.retain(|&scan| scan < of_step);
            self.working.push((query.name.clone(), columns.clone()));
            let step = self.columns(&query.recursive_term, outer)?;
            let before = self.working.pop().map(|(_, columns)| columns);
            for (known, found) in columns.iter_mut().zip(step) {
                let mut new = picked(with_formula(found, None));
                new.retain(|origin| !known.contains(origin));
                if is_repeat && !new.is_empty() {
                    new = self.unlisted(&new);
                    new.retain(|origin| !known.contains(origin));
                }
                known.extend(new);
            }
            if before.as_ref() == Some(&columns) {
                return Ok(columns);
            }
            is_repeat = true;
        }
    }

    fn count(&mut self, origins: usize) -> Result<()> {
        crate::stop::check()?;
        self.origins += origins;
        if self.origins > MAX_ORIGINS {
            return Err(QueryError::Limit("the query is too involved for its limits to be checked".into()).into());
        }
        Ok(())
    }

    /// Records what a condition says. It closes only the scans whose rows it removes.
    fn note(&mut self, limits: Limits, filtered: Range<usize>) {
        self.required.extend(limits.required);
        self.closed.extend(limits.closed.into_iter().filter(|scan| filtered.contains(scan)));
    }

    /// A refusal names every condition that is missing, so that the query is answered once they are added.
    fn verdict(mut self) -> Result<()> {
        let mut ending: BTreeSet<_> = self.required.union(&self.closed).copied().collect();
        while let Some(&(later, earlier)) = self.look_backs.iter().find(|(_, earlier)| ending.contains(earlier)) {
            self.look_backs.remove(&(later, earlier));
            self.required.insert(later);
            ending.insert(later);
        }
        let mut missing = Vec::new();
        for Scan { table, alias, .. } in self.required.difference(&self.closed).map(|&scan| &self.scans[scan]) {
            let (alias, block) = (quote_identifier(alias), self.horizon.block);
            let condition = format!("`{alias}.block <= {block}` to the WHERE that reads {table}");
            missing.extend((!missing.contains(&condition)).then_some(condition));
        }
        if missing.is_empty() {
            return Ok(());
        }
        Err(QueryError::PastWatermark(format!(
            "the query computes with a block or a time, and so may ask about a period that ends past {}. If its period \
             is over, add {} (or to the ON of its left join)",
            self.watermark(),
            missing.join(", and "),
        ))
        .into())
    }

    fn watermark(&self) -> String {
        let Horizon { block, time, .. } = self.horizon;
        format!("the watermark, block {block} at {}", crate::exact::time::timestamp(time).unwrap_or_default())
    }
}
