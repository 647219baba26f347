//! Refuses a query that may ask about a period which ends past the watermark, and says whether its answer is final.
//!
//! 1. A plain limit past the watermark is always refused. An earlier bound takes the watermark's place in every rule.
//! 2. A table of the chain is *closed* by a plain upper limit within the watermark, or by a closed period. Later blocks
//!    cannot change it, so anything may be computed from it.
//! 3. The block and time of an *open* table may be shown, sorted and grouped by (`uses`), and may stand in the
//!    conditions that the manual lists (`conditions`). Any other use *requires* the table to be closed. The list is
//!    complete: a form that it lacks is refused, and is not to be added.
//! 4. A user who asks for the figures so far is free of rule 3, and may set a limit between the bound and the watermark.
//! 5. An answer is final if all its tables are closed, or are balances or movements at a stated bound.
//!
//! This module walks up the plan, and gives each column its [`Origin`]s. `forms` sorts the functions, `reach`
//! evaluates a position and its limit at the watermark, and `ends` finds the block at which an export's rows end.

mod conditions;
mod ends;
mod forms;
mod origins;
mod reach;
mod uses;

pub use ends::{End, Ends, ends};

use crate::QueryError;
use crate::bind::names::shown;
use crate::tables::{Kind, series::Series};
use conditions::{Limits, Place};
use datafusion::catalog::{cte_worktable::CteWorkTable, default_table_source::source_as_provider};
use datafusion::common::{Column, DFSchema, JoinType, NullEquality, Result, utils::quote_identifier};
use datafusion::execution::SessionState;
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, merge_schema};
use datafusion::logical_expr::{Distinct, Expr, Join, LogicalPlan, Operator, RecursiveQuery, TableScan, TableSource};
use ends::Latest;
use origins::{Axis, Form, Origin, Position, Value, changed, padded, picked};
use std::collections::{BTreeMap, BTreeSet};
use std::{ops::Range, sync::Arc};

/// The most origins that one statement may cost. Each level of nested recursion multiplies them.
const MAX_ORIGINS: usize = 4_000_000;

const SO_FAR: &str = "For the figures so far, use --so-far, so_far over HTTP, or SET ledgerproof.so_far = on";

/// The columns of a call that describe all blocks through its end, whichever block a row is of.
const MARKS: [&str; 4] = ["undecoded", "unexplained", "undecoded_events", "unexplained_events"];

/// The last block that is certified, and its time.
#[derive(Clone, Copy)]
pub struct Horizon {
    pub block: u64,
    /// In milliseconds since 1970.
    pub time: u64,
    /// The chain's clock is known to go back above it, so later blocks may have any time.
    pub time_falls: bool,
    /// The query's bound if it is an earlier block, with the last moment before the block after it.
    pub bound: Option<(u64, u64)>,
    pub stated: Stated,
}

impl Horizon {
    /// The block and the time that limits are held against.
    fn last(&self) -> (u64, u64) {
        self.bound.unwrap_or((self.block, self.time))
    }
}

/// What the user has said of the answer's bound.
#[derive(Clone, Copy, PartialEq)]
pub enum Stated {
    Nothing,
    /// It fixes balances and movements. It does not say that a period is over, and so closes no table.
    Bound,
    Period,
}

/// Gives whether the answer is final.
///
/// `plan` must have its final types, so that the two sides of each comparison have the same.
pub fn check(plan: &LogicalPlan, horizon: Horizon, so_far: bool, state: &SessionState) -> Result<bool> {
    let at_watermark = Horizon { bound: None, ..horizon };
    let walk = match Walk::over(plan, horizon, state, None).map_err(QueryError::from) {
        // No later watermark would mend a limit that is past the bound alone.
        Err(QueryError::PastWatermark(why)) if horizon.bound.is_some() => {
            Walk::over(plan, at_watermark, state, None)?;
            let refusal = format!("{why}, or name a later bound. {SO_FAR}");
            return if so_far { Ok(false) } else { Err(QueryError::Invalid(refusal).into()) };
        }
        walk => walk?,
    };
    if horizon.stated == Stated::Period {
        return Ok(true);
    } else if !so_far {
        walk.check_required()?;
    }
    let has_bound = horizon.stated == Stated::Bound && !so_far;
    let is_final = |(nth, scan): (usize, &Scan)| walk.closed.contains_key(&nth) || scan.is_index && has_bound;
    Ok(walk.scans.iter().enumerate().all(is_final) && (has_bound || walk.calls.iter().all(Option::is_some)))
}

/// One mention of a table that has blocks.
struct Scan {
    table: String,
    /// What the query calls it.
    alias: String,
    /// It is a call that reads the holdings index.
    is_index: bool,
    /// It is a call for movements that names no end, and none of whose marks is read. So a limit can end it.
    endless: Option<Arc<dyn TableSource>>,
    /// A call has an alias of the planner's, and the query's is the next above it. That has not come yet.
    awaits_alias: bool,
}

/// An input of a step, with the origins of each of its columns.
type Input<'a> = (&'a DFSchema, &'a [Value]);

/// What an expression may name.
struct Scope<'a> {
    /// The step's own come first, and then those of the enclosing queries.
    inputs: Vec<Input<'a>>,
    schema: DFSchema,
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
    closed: BTreeMap<usize, Latest>,
    /// The end that each call names, if it names one. No condition on its rows fixes balances or a statement. Nor does
    /// one fix the marks of movements, so a call for those with no end counts here once a mark is read.
    calls: Vec<Option<End>>,
    /// The first scan's rows matter only where their block is one of the second's.
    joined: BTreeSet<(usize, usize)>,
    /// The scans that have a lower limit.
    started: BTreeSet<usize>,
    /// Something other than a plain limit may stop the rows, at a block that the query does not name.
    is_cut: bool,
    /// The earliest end of any limit. It is `None` unless ends are sought, which takes time.
    first_end: Option<End>,
    /// The columns of each recursive CTE whose step is being walked.
    working: Vec<(String, Vec<Value>)>,
    origins: usize,
}

impl<'a> Walk<'a> {
    fn over(plan: &LogicalPlan, horizon: Horizon, state: &'a SessionState, first_end: Option<End>) -> Result<Self> {
        let (scans, required, closed, calls, joined, started, is_cut, working, origins) = Default::default();
        let mut walk = Walk {
            horizon,
            state,
            scans,
            required,
            closed,
            calls,
            joined,
            started,
            is_cut,
            first_end,
            working,
            origins,
        };
        let results = walk.columns(plan, &[])?.concat();
        let results = walk.read_marks(results);
        walk.show(&results);
        Ok(walk)
    }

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
        let scope = &Scope { inputs: own.chain(outer.iter().copied()).collect(), schema: merge_schema(&steps) };
        let (width, beneath) = (plan.schema().fields().len(), first..self.scans.len());
        self.is_cut |= match plan {
            LogicalPlan::Window(_) | LogicalPlan::Distinct(Distinct::On(_)) => !beneath.is_empty(),
            _ => matches!(plan, LogicalPlan::Limit(_)),
        };
        // Where one row bears on another, a limit further up no longer keeps later blocks out of the answer.
        let mixed = |columns: Vec<Value>| columns.into_iter().map(picked).collect();
        Ok(match plan {
            LogicalPlan::Filter(filter) => {
                self.condition(&filter.predicate, Place::FILTER, scope).map(|limits| self.note(limits, beneath))?;
                inputs.concat()
            }
            LogicalPlan::Projection(step) => self.values(&step.expr, scope)?,
            LogicalPlan::Window(step) => mixed([inputs.concat(), self.values(&step.window_expr, scope)?].concat()),
            LogicalPlan::Limit(_) => mixed(inputs.concat()),
            LogicalPlan::Aggregate(step) => {
                let mut columns = self.keys(grouping_set_to_exprlist(&step.group_expr)?, scope)?;
                if matches!(step.group_expr[..], [Expr::GroupingSet(_)]) {
                    columns = padded(columns);
                }
                // Grouping sets have one more column, which says which set a row is of.
                columns.resize(width - step.aggr_expr.len(), vec![Origin::Other]);
                for total in &step.aggr_expr {
                    let is_latest = step.group_expr.is_empty() && is_max(total);
                    columns.push(changed(self.value(total, scope)?, |position| position.is_latest = is_latest));
                }
                columns
            }
            LogicalPlan::Distinct(Distinct::On(step)) => {
                self.keys(&plan.expressions(), scope)?;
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
                .map(|nth| self.union(inputs.iter().flat_map(|columns| columns[nth].clone()).collect()))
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
                    && (scan.awaits_alias || matches!(*step.input, LogicalPlan::TableScan(_)))
                {
                    scan.alias = shown(step.alias.table()).into();
                    scan.awaits_alias &= matches!(*step.input, LogicalPlan::TableScan(_));
                }
                inputs.concat()
            }
            LogicalPlan::Sort(_) | LogicalPlan::Subquery(_) => {
                self.keys(&plan.expressions(), scope)?;
                inputs.concat()
            }
            _ => {
                self.required.extend(beneath);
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
        let kind = Kind::of(scan);
        let call = match kind {
            Some(Kind::Index { end, .. }) => Some(end),
            Some(Kind::Holdings) => Some(None),
            _ => None,
        };
        let is_endless = call == Some(None) && table == "movements";
        self.calls.extend(call.filter(|_| !is_endless));
        // `statement` has no block to limit.
        let is_index = call.is_some() && fields.find("block").is_some();
        let of_chain = (kind == Some(Kind::Chain) || is_index).then_some(self.scans.len());
        self.scans.extend(of_chain.map(|_| Scan {
            table: table.into(),
            alias: table.into(),
            is_index,
            endless: is_endless.then(|| scan.source.clone()),
            awaits_alias: is_index,
        }));
        self.closed.extend(of_chain.zip(call.flatten().map(|end| Latest::of([end]))));
        let column = |name: &str, is_time| match (of_chain, table, name) {
            (Some(_), _, "block") => Position::of(of_chain, Axis::Block),
            (Some(scan), ..) if is_endless && MARKS.contains(&name) => Origin::Mark(scan),
            (Some(_), ..) if is_time => Position::of(of_chain, Axis::Time),
            (None, "funds", "from_block" | "to_block") | (None, "gaps", "block" | "last_block") => {
                Position::of(None, Axis::Block)
            }
            _ => Origin::Other,
        };
        let value = |name: &str, is_time| match name {
            // It names an interval's end as text, so a filter on it may reach past the call's.
            "as_of" if is_index => changed(vec![Position::of(of_chain, Axis::Time)], |it| it.form = Form::Label),
            _ => vec![column(name, is_time)],
        };
        Ok(fields.iter().map(|field| value(field.name(), field.data_type().is_temporal())).collect())
    }

    /// Notes the marks in `value` as read. Beneath the query's alias for a call, the planner only passes them on.
    fn read_marks(&mut self, mut value: Value) -> Value {
        for origin in &mut value {
            if let Origin::Mark(scan) = *origin
                && !self.scans[scan].awaits_alias
            {
                self.calls.extend(self.scans[scan].endless.take().map(|_| None));
                *origin = Origin::Other;
            }
        }
        value
    }

    fn join(&mut self, join: &Join, outer: &[Input]) -> Result<Vec<Value>> {
        use JoinType::*;
        let (first, left) = (self.scans.len(), self.columns(&join.left, outer)?);
        // A lateral subquery sees the left side.
        let beside = [&[(join.left.schema().as_ref(), &left[..])], outer].concat();
        let (middle, right) = (self.scans.len(), self.columns(&join.right, &beside)?);
        let within = [&[(join.right.schema().as_ref(), &right[..])], &beside[..]].concat();
        // The scans whose rows the condition removes. An outer join keeps the others whatever it says.
        let filtered = match join.join_type {
            Inner | LeftSemi | RightSemi => first..self.scans.len(),
            Left | LeftAnti | LeftMark => middle..self.scans.len(),
            Right | RightAnti | RightMark => first..middle,
            Full => 0..0,
        };
        let schema = merge_schema(&[&join.left, &join.right]);
        // The sides of a set operation may have the same names.
        let [of_left, of_both] = [beside, within].map(|inputs| Scope { inputs, schema: schema.clone() });
        let matches_null = join.null_equality == NullEquality::NullEqualsNull;
        let equals = if matches_null { Operator::IsNotDistinctFrom } else { Operator::Eq };
        for (left, right) in &join.on {
            let (left, right) = (self.value(left, &of_left)?, self.value(right, &of_both)?);
            self.compare(&left, equals, &right, Place::FILTER).map(|limits| self.note(limits, filtered.clone()))?;
        }
        if let Some(filter) = &join.filter {
            self.condition(filter, Place::FILTER, &of_both).map(|limits| self.note(limits, filtered.clone()))?;
        }
        match join.join_type {
            Inner | LeftSemi | RightSemi => {}
            Full => self.may_invert(first..self.scans.len()),
            _ => self.may_invert(filtered),
        }
        let mut columns = match join.join_type {
            Inner => [left, right].concat(),
            Left => [left, padded(right)].concat(),
            Right => [padded(left), right].concat(),
            Full => padded([left, right].concat()),
            LeftSemi | LeftAnti | LeftMark => left,
            RightSemi | RightAnti | RightMark => right,
        };
        columns.resize(join.schema.fields().len(), vec![Origin::Other]);
        Ok(columns)
    }

    /// Walks the step until it adds no origin. What it computes from its own results may go on without end.
    fn recursion(&mut self, query: &RecursiveQuery, outer: &[Input]) -> Result<Vec<Value>> {
        let first = self.columns(&query.static_term, outer)?;
        let mut columns: Vec<_> = first.into_iter().map(picked).collect();
        let (of_step, mut is_repeat) = (self.scans.len(), false);
        loop {
            self.scans.truncate(of_step);
            self.closed.retain(|&scan, _| scan < of_step);
            self.working.push((query.name.clone(), columns.clone()));
            let step = self.columns(&query.recursive_term, outer)?;
            let before = self.working.pop().map(|(_, columns)| columns);
            for (known, found) in columns.iter_mut().zip(step) {
                let mut new = picked(found);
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
        // One that removes no rows may be negated further up, as in `(block > 300) = false`.
        self.is_cut |= limits.started.iter().any(|scan| !filtered.contains(scan));
        self.started.extend(limits.started);
        for (scan, end) in limits.closed.into_iter().filter(|(scan, _)| filtered.contains(scan)) {
            self.closed.entry(scan).and_modify(|known| known.lower_to(&end)).or_insert(end);
        }
        self.joined.extend(limits.joined.into_iter().filter(|(scan, _)| filtered.contains(scan)));
    }

    /// A refusal names every condition that is missing, so that the query is answered once they are added.
    fn check_required(&self) -> Result<()> {
        let mut missing = Vec::new();
        let open = self.required.iter().filter(|scan| !self.closed.contains_key(scan));
        for Scan { table, alias, .. } in open.map(|&scan| &self.scans[scan]) {
            let (alias, block) = (quote_identifier(alias), self.horizon.last().0);
            let condition = format!("`{alias}.block <= {block}` to the WHERE that reads {table}");
            missing.extend((!missing.contains(&condition)).then_some(condition));
        }
        if missing.is_empty() {
            return Ok(());
        }
        Err(QueryError::PastWatermark(format!(
            "the query filters or computes with a block or a time, and so may ask about a period that ends past {}. If \
             its period is over, add {} (or to the ON of its left join). {SO_FAR}",
            self.last_in_words(),
            missing.join(", and "),
        ))
        .into())
    }

    fn last_in_words(&self) -> String {
        let (block, time) = self.horizon.last();
        let time = crate::exact::time::timestamp(time).unwrap_or_default();
        match self.horizon.bound {
            Some(_) => format!("its bound, block {block}, which lasts through {time}"),
            None => format!("the watermark, block {block} at {time}"),
        }
    }
}

fn is_max(total: &Expr) -> bool {
    match total {
        Expr::Alias(alias) => is_max(&alias.expr),
        _ => matches!(total, Expr::AggregateFunction(call) if call.func.name() == "max"),
    }
}
