//! The order of a `UNION ALL`: one branch after another, as in PostgreSQL, and each in its own order.

use super::{Keyed, Ties, columns_of, projected};
use crate::optimise::repeats::ALL_ROWS;
use datafusion::arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr_rewriter::normalize_cols;
use datafusion::logical_expr::{
    ExprSchemable, FetchType, Limit, LogicalPlan, LogicalPlanBuilder, SkipType, SortExpr, Union, ident, lit,
};
use std::sync::Arc;

/// A key of the union, which branches share if they can.
struct Slot {
    /// The column that holds it, and its direction.
    key: SortExpr,
    field: Field,
}

impl Ties {
    pub(super) fn keyed_union(&mut self, union: &LogicalPlan) -> Result<Keyed> {
        let mut slots = vec![self.slot(&lit(0u32).sort(true, false), DataType::UInt32)];
        let (mut placed, mut is_unique) = (Vec::new(), true);
        for (branch, number) in branches(union).into_iter().zip(0u32..) {
            // A limit cuts a list in the order that it comes in.
            let keyed = if self.lists.has_one_order(branch)? { self.numbered(branch) } else { self.keyed(branch) }?;
            // A value for each slot so far, or none where this branch has no key.
            let mut values = vec![Some(lit(number))];
            for key in keyed.keys {
                let data_type = key.expr.get_type(keyed.rows.schema())?;
                let fits =
                    |slot: &Slot| *slot.field.data_type() == data_type && slot.key.with_expr(key.expr.clone()) == key;
                let place = (values.len()..slots.len()).find(|&nth| fits(&slots[nth])).unwrap_or(slots.len());
                if place == slots.len() {
                    slots.push(self.slot(&key, data_type));
                }
                values.resize(place, None);
                values.push(Some(key.expr));
            }
            is_unique &= keyed.is_unique;
            // A branch's columns have no table's name, and a filter on such a one would not be followed into a subquery.
            let results = normalize_cols(columns_of(branch), &keyed.rows)?;
            placed.push((keyed.rows, results, values));
        }
        let mut inputs = Vec::new();
        for (rows, mut results, mut values) in placed {
            values.resize(slots.len(), None);
            for (Slot { field, .. }, value) in slots.iter_mut().zip(values) {
                let value = value.map_or_else(|| ScalarValue::try_from(field.data_type()).map(lit), Ok)?;
                field.set_nullable(field.is_nullable() || value.nullable(rows.schema())?);
                results.push(value.alias(field.name()));
            }
            inputs.push(Arc::new(projected(rows, results)?));
        }
        let (keys, fields): (_, Vec<_>) = slots.into_iter().map(|slot| (slot.key, slot.field)).unzip();
        let schema = union.schema().join(&DFSchema::try_from(Schema::new(fields))?)?.into();
        Ok(self.settle(Keyed { rows: LogicalPlan::Union(Union { inputs, schema }), keys, is_unique }))
    }

    fn slot(&mut self, like: &SortExpr, data_type: DataType) -> Slot {
        let name = self.new_name();
        Slot { key: like.with_expr(ident(&name)), field: Field::new(name, data_type, false) }
    }

    /// The input of a limit. If that is a union, each of its branches stops once it has enough.
    pub(super) fn with_short_branches(&mut self, limit: &Limit) -> Result<LogicalPlan> {
        let (LogicalPlan::Union(union), SkipType::Literal(skip), FetchType::Literal(Some(fetch))) =
            (&*limit.input, limit.get_skip_type()?, limit.get_fetch_type()?)
        else {
            return Ok(LogicalPlan::clone(&limit.input));
        };
        let short = |rows: &LogicalPlan| {
            let rows =
                LogicalPlanBuilder::from(rows.clone()).limit(0, Some(skip.saturating_add(fetch).min(ALL_ROWS)))?;
            Ok(self.break_in(rows.build()?)?.data.into())
        };
        let inputs = branches(&limit.input).into_iter().map(short).collect::<Result<_>>()?;
        Ok(LogicalPlan::Union(Union { inputs, schema: union.schema.clone() }))
    }
}

fn branches(plan: &LogicalPlan) -> Vec<&LogicalPlan> {
    if let LogicalPlan::Union(_) = plan { plan.inputs().into_iter().flat_map(branches).collect() } else { vec![plan] }
}
