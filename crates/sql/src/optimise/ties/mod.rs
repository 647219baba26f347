//! Settles which rows come first where SQL leaves that open, so that every run at one bound takes the same ones.
//!
//! `LIMIT`, `DISTINCT ON` and windows that count rows get more sort keys: the position of a table of the chain, the keys
//! of a grouping, the place in a list, and all columns of anything else. A scan gives its rows by position, so that order
//! costs no sort.

mod lists;
mod unions;

use super::{correlated::is_correlated, repeats::ALL_ROWS};
use crate::bind::names::hidden;
use crate::error::invalid;
use crate::lower::lineage::is_scan_of;
use crate::tables::{Kind, series::Series};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Distinct, Expr, FetchType, JoinType, Limit, LogicalPlan, Projection, SkipType, Sort, SortExpr, Window, WindowFrame,
    WindowFrameBound, WindowFrameUnits, expr_rewriter::NamePreserver,
};
use lists::Lists;
use std::sync::Arc;

const POSITION: [&str; 3] = ["block", "tx_index", "event_index"];

/// `plan` must have its final types, and must not be optimised yet: each use of a CTE then gets the same keys.
pub fn broken(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut ties = Ties { lists: Lists::of(&plan)?, added_columns: 0, settled: Vec::new() };
    Ok(plan.transform_up_with_subqueries(|step| ties.break_in(step))?.data)
}

/// Rows in no order, with any columns that their keys need, and the order that they are meant to have.
#[derive(Clone)]
struct Keyed {
    rows: LogicalPlan,
    /// Rows that these do not tell apart are equal.
    keys: Vec<SortExpr>,
    is_unique: bool,
}

impl Keyed {
    fn by_columns(rows: &LogicalPlan, count: usize, is_unique: bool) -> Self {
        let known = rows.schema().iter().take(count).filter(|(_, field)| !field.data_type().is_null());
        Self { keys: known.map(|column| Expr::from(column).sort(true, false)).collect(), rows: rows.clone(), is_unique }
    }

    /// Balances go by their columns, and movements by their owner and position. A wallet joins or leaves before the
    /// transfers of its block, and has no place among them.
    fn of_index(scan: &LogicalPlan) -> Self {
        let mut keyed = Self::by_columns(scan, usize::MAX, false);
        let rank = |key: &SortExpr| match key.expr.try_as_col().map_or("", |column| &column.name) {
            "fund" | "wallet" | "as_of" => 0,
            name if POSITION.contains(&name) => 1,
            _ => 2,
        };
        keyed.keys.sort_by_key(rank);
        keyed.keys.iter_mut().for_each(|key| key.nulls_first = rank(key) == 1);
        keyed
    }

    /// `stated`, and then the keys that it lacks. Those follow its direction, so that a scan can be read backwards.
    fn after(&self, stated: &[SortExpr]) -> Vec<SortExpr> {
        let falls = stated.first().is_some_and(|first| !first.asc);
        let lacking = self.keys.iter().filter(|key| stated.iter().all(|it| it.expr != key.expr));
        stated.iter().cloned().chain(lacking.map(|key| if falls { key.reverse() } else { key.clone() })).collect()
    }
}

struct Ties {
    lists: Lists,
    added_columns: usize,
    /// The limits and unions that have their keys. To key them anew for each step above would double those each time.
    settled: Vec<Keyed>,
}

impl Ties {
    fn break_in(&mut self, step: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        let columns = columns_of(&step);
        let ordered = match &step {
            // A correlated limit only tests for a row.
            LogicalPlan::Limit(limit) if self.picks_rows(limit)? && !is_correlated(&step) => self.keyed(&step)?.rows,
            LogicalPlan::Window(window) => return self.break_in_window(window, &step),
            LogicalPlan::Distinct(Distinct::On(distinct)) => {
                let (input, mut distinct) = (self.keyed(&distinct.input)?, distinct.clone());
                let groups = || distinct.on_expr.iter().map(|key| key.clone().sort(true, false)).collect();
                distinct.sort_expr = Some(input.after(&distinct.sort_expr.clone().unwrap_or_else(groups)));
                distinct.input = input.rows.into();
                return Ok(Transformed::yes(LogicalPlan::Distinct(Distinct::On(distinct))));
            }
            _ => return Ok(Transformed::no(step)),
        };
        projected(ordered, columns).map(Transformed::yes)
    }

    fn break_in_window(&mut self, window: &Window, step: &LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        let is_unsorted =
            |call: &WindowFunction| call.params.partition_by.is_empty() && call.params.order_by.is_empty();
        let is_in_order = self.lists.has_one_order(&window.input)?;
        let (mut open, settled): (Vec<_>, Vec<_>) =
            window.window_expr.iter().cloned().partition(|call| {
                call_in(call).is_some_and(|call| sees_ties(call) && !(is_in_order && is_unsorted(call)))
            });
        if open.is_empty() {
            return Ok(Transformed::no(step.clone()));
        }
        let (input, names, mut has_changed) = (self.keyed(&window.input)?, NamePreserver::new(step), false);
        for expr in &mut open {
            crate::stop::check()?;
            let Some(mut call) = call_in(expr).cloned() else { continue };
            let mut keys = input.after(&call.params.order_by);
            let mut added = keys.split_off(call.params.order_by.len());
            added.retain(|key| !call.params.partition_by.contains(&key.expr));
            if !added.is_empty() {
                call.params.window_frame = frame_of_rows(&call)?;
                call.params.order_by.extend(added);
                (*expr, has_changed) = (names.save(expr).restore(call.into()), true);
            }
        }
        if !has_changed {
            return Ok(Transformed::no(step.clone()));
        }
        let add = |rows, calls| Window::try_new(calls, Arc::new(rows)).map(LogicalPlan::Window);
        let rows = [open, settled].into_iter().filter(|calls| !calls.is_empty()).try_fold(input.rows, add)?;
        projected(rows, columns_of(step)).map(Transformed::yes)
    }

    fn keyed(&mut self, plan: &LogicalPlan) -> Result<Keyed> {
        crate::stop::check()?;
        if let Some(known) = self.settled.iter().find(|known| is_copy(&known.rows, plan)) {
            return Ok(known.clone());
        }
        let width = plan.schema().fields().len();
        let over = |inputs: &[&LogicalPlan]| {
            let mut inputs = inputs.iter();
            let next = |old| Ok(Transformed::yes(inputs.next().map_or(old, |&new| new.clone())));
            plan.clone().map_children(next)?.data.recompute_schema()
        };
        Ok(match plan {
            LogicalPlan::TableScan(scan) if Kind::of(scan) == Some(Kind::Chain) => {
                let count = plan.schema().fields().iter().zip(POSITION).take_while(|(it, name)| it.name() == name);
                Keyed::by_columns(plan, count.count(), true)
            }
            LogicalPlan::TableScan(scan) if matches!(Kind::of(scan), Some(Kind::Index { .. })) => Keyed::of_index(plan),
            LogicalPlan::TableScan(scan) if is_scan_of::<Series>(plan) => Keyed::of_series(plan, scan)?,
            // To number the rows of a registry would keep filters from it.
            LogicalPlan::TableScan(scan) if matches!(Kind::of(scan), Some(Kind::Registry | Kind::Holdings)) => {
                Keyed::by_columns(plan, width, false)
            }
            LogicalPlan::Unnest(step) if lists::is_flat(step) => self.keyed_items(step)?,
            LogicalPlan::Aggregate(step) => Keyed::by_columns(plan, width - step.aggr_expr.len(), true),
            LogicalPlan::Distinct(Distinct::On(step)) => {
                // Its keys need not be among its results, so they are added to those.
                let (mut step, mut keys) = (step.clone(), step.sort_expr.clone().unwrap_or_default());
                keys.truncate(step.on_expr.len());
                let places = self.add_keys(&mut step.select_expr, &keys);
                with_keys_at(LogicalPlan::Distinct(Distinct::On(step)).recompute_schema()?, &keys, places, true)
            }
            LogicalPlan::Projection(step) => {
                let input = self.keyed(&step.input)?;
                self.with_results(input, step.expr.clone())?
            }
            LogicalPlan::SubqueryAlias(step) => {
                let input = self.keyed(&step.input)?;
                let input = self.with_results(input, columns_of(&step.input))?;
                let places = input.keys.iter().filter_map(|key| key.expr.try_as_col());
                let places = places.map(|key| input.rows.schema().index_of_column(key)).collect::<Result<_>>()?;
                with_keys_at(over(&[&input.rows])?, &input.keys, places, input.is_unique)
            }
            LogicalPlan::Filter(step) => {
                let input = self.keyed(&step.input)?;
                Keyed { rows: over(&[&input.rows])?, ..input }
            }
            LogicalPlan::Sort(step) => {
                let input = self.keyed(&step.input)?;
                Keyed { keys: input.after(&step.expr), ..input }
            }
            LogicalPlan::Limit(step) if self.picks_rows(step)? => {
                let input = self.with_short_branches(step)?;
                let Keyed { mut rows, keys, is_unique } = self.keyed(&input)?;
                if !keys.is_empty() {
                    rows = LogicalPlan::Sort(Sort { expr: keys.clone(), input: rows.into(), fetch: None });
                }
                self.settle(Keyed { rows: over(&[&rows])?, keys, is_unique })
            }
            LogicalPlan::Limit(step) if takes_all(step)? => self.keyed(&step.input)?,
            LogicalPlan::Window(step) => {
                let input = self.keyed(&step.input)?;
                let call = step.window_expr.first().and_then(call_in).map(|call| &call.params);
                let parts = call.iter().flat_map(|it| &it.partition_by).map(|key| key.clone().sort(true, false));
                let stated: Vec<_> = parts.chain(call.iter().flat_map(|it| it.order_by.clone())).collect();
                let mut keys = input.after(&stated);
                // Equal rows may get different results.
                let results = columns_of(plan).split_off(width - step.window_expr.len());
                keys.extend(results.into_iter().filter(|_| !input.is_unique).map(|it| it.sort(true, false)));
                Keyed { rows: over(&[&input.rows])?, keys, ..input }
            }
            LogicalPlan::Union(_) => self.keyed_union(plan)?,
            // In a full join, a padded row may have the keys of a row of NULLs.
            LogicalPlan::Join(step) if matches!(step.join_type, JoinType::Inner | JoinType::Left | JoinType::Right) => {
                // An outer join pads a side with NULL, which a computed key must not see.
                let mut side = |input: &LogicalPlan| {
                    let keyed = self.keyed(input)?;
                    let is_plain = keyed.keys.iter().all(|key| key.expr.try_as_col().is_some());
                    if is_plain { Ok(keyed) } else { self.with_results(keyed, columns_of(input)) }
                };
                let (left, right) = (side(&step.left)?, side(&step.right)?);
                let (rows, is_unique) = (over(&[&left.rows, &right.rows])?, left.is_unique && right.is_unique);
                // A position comes first where it can, since the first rows are then found in the first blocks.
                let leads = step.join_type == JoinType::Inner && right.is_unique && !left.is_unique;
                let keys = if leads || step.join_type == JoinType::Right {
                    [right.keys, left.keys]
                } else {
                    [left.keys, right.keys]
                };
                Keyed { rows, keys: keys.concat(), is_unique }
            }
            LogicalPlan::EmptyRelation(_) => Keyed::by_columns(plan, 0, false),
            _ if self.lists.has_one_order(plan)? => self.numbered(plan)?,
            _ => Keyed::by_columns(plan, width, false),
        })
    }

    fn settle(&mut self, keyed: Keyed) -> Keyed {
        self.settled.push(keyed.clone());
        keyed
    }

    /// Whether it leaves out some rows, and it is open which.
    fn picks_rows(&self, limit: &Limit) -> Result<bool> {
        let are_equal = matches!(&*limit.input, LogicalPlan::Projection(step)
            if step.expr.iter().all(|result| unaliased(result).as_literal().is_some()));
        Ok(!takes_all(limit)? && !are_equal && !self.lists.has_one_order(&limit.input)?)
    }

    fn new_name(&mut self) -> String {
        self.added_columns += 1;
        hidden("tie", self.added_columns).value
    }

    /// These results of the rows, and after them each key that is not one of them.
    fn with_results(&mut self, input: Keyed, mut results: Vec<Expr>) -> Result<Keyed> {
        let places = self.add_keys(&mut results, &input.keys);
        Ok(with_keys_at(projected(input.rows, results)?, &input.keys, places, input.is_unique))
    }

    /// Gives the place of each key.
    fn add_keys(&mut self, results: &mut Vec<Expr>, keys: &[SortExpr]) -> Vec<usize> {
        let place = |key: &SortExpr| {
            results.iter().position(|result| *unaliased(result) == key.expr).unwrap_or_else(|| {
                results.push(key.expr.clone().alias(self.new_name()));
                results.len() - 1
            })
        };
        keys.iter().map(place).collect()
    }
}

fn with_keys_at(rows: LogicalPlan, keys: &[SortExpr], places: Vec<usize>, is_unique: bool) -> Keyed {
    let keys = keys.iter().zip(places).map(|(key, nth)| key.with_expr(rows.schema().qualified_field(nth).into()));
    Keyed { keys: keys.collect(), rows, is_unique }
}

/// Whether two limits, or two unions, share their input.
fn is_copy(one: &LogicalPlan, other: &LogicalPlan) -> bool {
    match (one, other) {
        (LogicalPlan::Limit(one), LogicalPlan::Limit(other)) => Arc::ptr_eq(&one.input, &other.input),
        (LogicalPlan::Union(one), LogicalPlan::Union(other)) => Arc::ptr_eq(&one.inputs[0], &other.inputs[0]),
        _ => false,
    }
}

fn columns_of(plan: &LogicalPlan) -> Vec<Expr> {
    plan.schema().iter().map(Expr::from).collect()
}

fn projected(rows: LogicalPlan, results: Vec<Expr>) -> Result<LogicalPlan> {
    if results == columns_of(&rows) {
        return Ok(rows);
    }
    Projection::try_new(results, rows.into()).map(LogicalPlan::Projection)
}

fn unaliased(expr: &Expr) -> &Expr {
    if let Expr::Alias(alias) = expr { unaliased(&alias.expr) } else { expr }
}

fn call_in(expr: &Expr) -> Option<&WindowFunction> {
    if let Expr::WindowFunction(call) = unaliased(expr) { Some(call) } else { None }
}

fn takes_all(limit: &Limit) -> Result<bool> {
    Ok(matches!(limit.get_skip_type()?, SkipType::Literal(0))
        && matches!(limit.get_fetch_type()?, FetchType::Literal(None | Some(ALL_ROWS))))
}

fn is_whole(frame: &WindowFrame) -> bool {
    frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded()
}

/// Whether the order of rows with equal keys can change its results.
fn sees_ties(call: &WindowFunction) -> bool {
    let (params, frame) = (&call.params, &call.params.window_frame);
    let is_of_rows = frame.units == WindowFrameUnits::Rows && !is_whole(frame);
    match call.fun.name() {
        "rank" | "dense_rank" | "percent_rank" | "cume_dist" => false,
        "row_number" | "ntile" | "lag" | "lead" => true,
        "first_value" | "last_value" | "nth_value" => {
            is_of_rows || params.order_by.iter().all(|key| key.expr != params.args[0])
        }
        _ => is_of_rows,
    }
}

/// The frame that gives the same as the call's own, and does so under more keys too.
fn frame_of_rows(call: &WindowFunction) -> Result<WindowFrame> {
    let (name, frame) = (call.fun.name(), &call.params.window_frame);
    let ends_here = frame.start_bound.is_unbounded() && frame.end_bound == WindowFrameBound::CurrentRow;
    match name {
        _ if frame.units == WindowFrameUnits::Rows => Ok(frame.clone()),
        "first_value" | "last_value" | "nth_value" if is_whole(frame) => Ok(WindowFrame::new(None)),
        "first_value" if ends_here => Ok(WindowFrame::new(Some(true))),
        "first_value" | "last_value" | "nth_value" => {
            invalid!(Unsupported: "{name} could take any of the rows that tie in its order: give it a frame of ROWS")
        }
        _ => Ok(WindowFrame::new(Some(true))),
    }
}
