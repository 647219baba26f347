//! Keeps the logical plans of look-ups, which take longer to make than to run.
//!
//! A look-up is one `SELECT` from at most one table of the chain, which only compares, counts and sums. Its plan depends on
//! nothing but its text, the time zone and the table's columns, so it serves any user at any bound. The watermark is
//! checked, and the scan is planned, for each statement anew.
//!
//! If a look-up names one address or hash, and only to ask which columns equal it, then no step of planning can tell one
//! such value from another. So its plan serves for all of them. Nor can the parser, so such a text is parsed only once.

use crate::{Param, Zone, tables::Tables};
use alloy_primitives::hex;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::datasource::{empty::EmptyTable, provider_as_source};
use datafusion::logical_expr::{self as logical, LogicalPlan, TableProviderFilterPushDown, TableScan, TableSource};
use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, Statement, TableFactor, Value};
use quick_cache::sync::Cache;
use sql::parse::walk::{Node, Step, Step::*, Tree};
use sql::{bind::names::normalized, tables::Kind};
use std::sync::Arc;

const MAX_PLANS: usize = 512;
/// The most nodes in a look-up's syntax tree, and the most bytes in its text or in one parameter.
const MAX_NODES: usize = 100;
const MAX_BYTES: usize = 2000;
/// The plan of a look-up with no more nodes is shallow enough for any thread's stack.
const FEW_NODES: usize = 32;

#[derive(PartialEq, Eq, Hash)]
struct Key {
    /// With [`mark`] in place of the address or hash.
    statement: Box<Statement>,
    /// Those that it still names, in its order.
    params: Vec<Param>,
    zone: String,
}

#[derive(Clone)]
pub(super) struct LookUp {
    key: Arc<Key>,
    pub is_shallow: bool,
    /// The address or hash, if it names one, and the columns that are compared with it.
    value: Vec<u8>,
    columns: Vec<String>,
}

/// No text is parsed as this.
fn mark(bytes: usize) -> Expr {
    Expr::value(Value::Placeholder(format!("{bytes} bytes")))
}

/// The parameter that `expr` is, or its equal if `expr` is quoted text.
fn given(expr: &Expr, params: &[Param]) -> Option<Param> {
    match expr {
        Expr::Value(value) if let Value::SingleQuotedString(text) = &value.value => Some(Param::Text(text.clone())),
        _ => params.get(crate::lists::position(expr)?).cloned(),
    }
}

fn is_plain(expr: &Expr, params: &[Param]) -> bool {
    use BinaryOperator::*;
    match expr {
        Expr::Identifier(_) | Expr::Nested(_) | Expr::Between { .. } => true,
        Expr::BinaryOp { op, .. } => matches!(op, And | Or | Eq | NotEq | Lt | LtEq | Gt | GtEq),
        Expr::Function(call) => {
            ["count", "sum", "min", "max"].iter().any(|it| call.name.to_string().eq_ignore_ascii_case(it))
        }
        Expr::Value(value) => match given(expr, params) {
            // Text such as 'today' could mean something else tomorrow.
            Some(Param::Text(text) | Param::Number(text)) => {
                text.len() <= MAX_BYTES && text.starts_with(|it: char| it.is_ascii_digit())
            }
            _ => matches!(value.value, Value::Number(..)),
        },
        _ => false,
    }
}

/// `None` also for an address whose checksum is wrong, which the planner is left to refuse.
fn address_or_hash(text: &str) -> Option<Vec<u8>> {
    let bytes = hex::decode(text).ok().filter(|_| text.starts_with("0x"))?;
    (bytes.len() == 32 || corvid::address::parse(text).is_ok()).then_some(bytes)
}

impl LookUp {
    pub fn of(statement: &mut Statement, params: &[Param], zone: &Zone) -> Option<Self> {
        let (mut nodes, mut queries, mut selects, mut tables) = (0, 0, 0, 0);
        let check = |step: Step| {
            match step {
                Leave(_) => return true,
                Enter(Node::Statement(Statement::Query(_))) => {}
                Enter(Node::Query(_)) => queries += 1,
                Enter(Node::Select(_)) => selects += 1,
                Enter(Node::Relation(TableFactor::Table { args: None, alias: None, .. })) => tables += 1,
                Enter(Node::Expr(expr)) if is_plain(expr, params) => nodes += 1,
                Enter(_) => return false,
            }
            nodes <= MAX_NODES && queries.max(selects).max(tables) <= 1
        };
        (statement.all(check) && statement.to_string().len() <= MAX_BYTES).then_some(())?;
        let (mut statement, mut found, mut left) = (Box::new(statement.clone()), Vec::new(), Vec::new());
        statement.walk(|step| match step {
            Enter(Node::Select(select)) => select.selection.iter_mut().for_each(|it| mask(it, params, &mut found)),
            Enter(Node::Expr(expr)) => left.extend(given(expr, params)),
            _ => {}
        });
        let (columns, mut values): (Vec<_>, Vec<_>) = found.into_iter().unzip();
        values.dedup();
        let names_another = left.iter().any(|it| matches!(it, Param::Text(text) if text.contains(['x', 'X'])));
        let (key, is_shallow) = (Key { statement, params: left, zone: zone.name().to_string() }, nodes <= FEW_NODES);
        (values.len() <= 1 && !names_another).then(|| Self {
            key: key.into(),
            is_shallow,
            value: values.concat(),
            columns,
        })
    }
}

/// A text without the address or hash that it quotes.
#[derive(PartialEq, Eq, Hash)]
struct Form {
    unquoted: Vec<String>,
    value_bytes: usize,
    zone: String,
}

impl Form {
    /// It comes with that value. `None` if anything else stands between two quotes.
    fn of(text: &str, zone: &Zone) -> Option<(Self, Vec<u8>)> {
        let pieces = Vec::from_iter((text.len() <= MAX_BYTES).then_some(text)?.split('\''));
        let mut quoted = pieces.iter().skip(1).step_by(2);
        (pieces.len() % 2 == 1 && quoted.clone().all(|it| *it == pieces[1])).then_some(())?;
        let value = quoted.next().map_or(Some(Vec::new()), |it| address_or_hash(it))?;
        let unquoted = pieces.into_iter().step_by(2).map(String::from).collect();
        Some((Self { unquoted, value_bytes: value.len(), zone: zone.name().to_string() }, value))
    }
}

/// Takes each address or hash out of the equalities that `condition` is made of, and lists it with its column.
fn mask(condition: &mut Expr, params: &[Param], found: &mut Vec<(String, Vec<u8>)>) {
    match condition {
        Expr::Nested(inner) => mask(inner, params, found),
        Expr::BinaryOp { left, op: BinaryOperator::And | BinaryOperator::Or, right } => {
            mask(left, params, found);
            mask(right, params, found);
        }
        Expr::BinaryOp { left, op: BinaryOperator::Eq, right } => {
            if let (Expr::Identifier(column), Some(Param::Text(text))) = (&**left, given(right, params))
                && let Some(value) = address_or_hash(&text)
            {
                **right = mark(value.len());
                found.push((normalized(column), value));
            }
        }
        _ => {}
    }
}

/// In the cache its plans read a table of no rows, so that they keep no view's files on disk.
pub(super) struct Cached {
    /// As the watermark is checked on it.
    pub written: LogicalPlan,
    pub optimized: LogicalPlan,
    /// What a statement is charged for its plans.
    pub bytes: usize,
}

#[derive(Clone)]
struct Entry {
    plans: Arc<Cached>,
    /// The address or hash that they were made for.
    value: Vec<u8>,
    /// Which filters the plan leaves to the scan. The same table may take others at another bound.
    pushed: Option<Vec<TableProviderFilterPushDown>>,
}

pub(crate) struct PlanCache {
    plans: Cache<Arc<Key>, Entry>,
    texts: Cache<Form, LookUp>,
}

impl Default for PlanCache {
    fn default() -> Self {
        Self { plans: Cache::new(MAX_PLANS), texts: Cache::new(MAX_PLANS) }
    }
}

impl PlanCache {
    /// Remembers what `text` is without parameters, unless one of its quotes is of no literal, as in a comment.
    pub(super) fn insert_text(&self, text: &str, zone: &Zone, look_up: &LookUp) {
        if let Some((form, value)) = Form::of(text, zone)
            && (value, form.unquoted.len() - 1) == (look_up.value.clone(), look_up.columns.len())
        {
            self.texts.insert(form, look_up.clone());
        }
    }

    /// What [`LookUp::of`] would make of `text` without parameters, if one of its form has been parsed.
    pub(super) fn of_text(&self, text: &str, zone: &Zone) -> Option<LookUp> {
        let (form, value) = Form::of(text, zone)?;
        Some(LookUp { value, ..self.texts.get(&form)? })
    }

    /// Keeps the plans, unless they show that the statement was no look-up after all.
    pub(super) fn insert(&self, LookUp { key, value, columns, .. }: LookUp, mut plans: Cached) -> Option<()> {
        let forks = |plan: &LogicalPlan| plan.exists(|step| Ok(step.inputs().len() > 1)).ok();
        (!forks(&plans.written)? && !forks(&plans.optimized)?).then_some(())?;
        let pushed = scan_of(&plans.optimized).and_then(pushed);
        if let Some(scan) = scan_of(&plans.written) {
            let (schema, own) = (scan.source.schema(), DataType::FixedSizeBinary(value.len() as i32));
            let has_type = |name: &String| schema.field_with_name(name).is_ok_and(|it| *it.data_type() == own);
            (Kind::of(scan) == Some(Kind::Chain) && columns.iter().all(has_type)).then_some(())?;
            let empty = provider_as_source(Kind::Chain.table(EmptyTable::new(schema)));
            (plans.written, plans.optimized) = (reading(plans.written, &empty)?, reading(plans.optimized, &empty)?);
        }
        // Each use of the value must be a constant that can be replaced.
        let (_, uses) = replaced(plans.written.clone(), &value, &value)?;
        (uses == columns.len()).then(|| self.plans.insert(key, Entry { plans: Arc::new(plans), value, pushed }))
    }

    /// What is kept for `look_up`, and its own optimised plan over `tables`.
    pub(super) fn get(&self, look_up: &LookUp, tables: &Tables) -> Option<(Arc<Cached>, LogicalPlan)> {
        let entry = self.plans.get(&look_up.key)?;
        let (mut plan, _) = replaced(entry.plans.optimized.clone(), &entry.value, &look_up.value)?;
        if let Some(scan) = scan_of(&entry.plans.written) {
            let name = scan.table_name.table();
            let table = tables.snapshot.decoder.table(name).and(tables.get(name))?;
            (table.schema() == scan.source.schema()).then_some(())?;
            plan = reading(plan, &provider_as_source(table))?;
        }
        (scan_of(&plan).and_then(pushed) == entry.pushed).then_some((entry.plans, plan))
    }
}

/// A plan that is kept has no step with two inputs, and so at most one.
fn scan_of(plan: &LogicalPlan) -> Option<&TableScan> {
    match plan {
        LogicalPlan::TableScan(scan) => Some(scan),
        other => scan_of(other.inputs().first()?),
    }
}

fn pushed(scan: &TableScan) -> Option<Vec<TableProviderFilterPushDown>> {
    scan.source.supports_filters_pushdown(&Vec::from_iter(&scan.filters)).ok()
}

fn reading(plan: LogicalPlan, source: &Arc<dyn TableSource>) -> Option<LogicalPlan> {
    let rebind = |mut step: LogicalPlan| {
        if let LogicalPlan::TableScan(scan) = &mut step {
            scan.source = source.clone();
        }
        Ok(Transformed::yes(step))
    };
    Some(plan.transform_up(rebind).ok()?.data)
}

/// `plan` with `new` for each constant `old`, and their number.
fn replaced(plan: LogicalPlan, old: &[u8], new: &[u8]) -> Option<(LogicalPlan, usize)> {
    let mut uses = 0;
    let mut replace = |mut expr: logical::Expr| match &mut expr {
        logical::Expr::Literal(ScalarValue::FixedSizeBinary(_, Some(value)), _) if value == old => {
            (*value, uses) = (new.to_vec(), uses + 1);
            Ok(Transformed::yes(expr))
        }
        _ => Ok(Transformed::no(expr)),
    };
    let plan = plan.transform_up(|step| step.map_expressions(|expr| expr.transform_up(&mut replace))).ok()?.data;
    Some((plan, uses))
}
