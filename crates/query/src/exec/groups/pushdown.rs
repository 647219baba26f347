//! Decides which columns the first phase of an aggregate takes from its scan in an encoded form.
//!
//! Only a first phase can: it may give one contract as two groups, by its ID and by its address, and the last merges those.

use super::keys::Key;
use super::totals::Total;
use super::{Expr, Plan, columns_in};
use crate::exec::barriers;
use crate::tables::encoded::{EncodedScan, Encoding};
use crate::tables::scan::ScanExec;
use datafusion::common::Result;
use datafusion::functions_aggregate::count::Count;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::{Column, Literal};
use datafusion::physical_expr::utils::reassign_expr_columns;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use segment::Encodings;
use sql::exact::sum::Summing;

/// Changes `keys` and `totals`, which are those of `step`, to suit the scan that it gives. With `None` they are unchanged.
pub(super) fn push_down(step: &AggregateExec, keys: &mut [Key], totals: &mut [Total]) -> Result<Option<EncodedScan>> {
    let Some((scan, encodings)) = scan_of(step).and_then(|scan| Some((scan, scan.encodings()?))) else {
        return Ok(None);
    };
    let is =
        |expr: &Expr, encoding| expr.downcast_ref::<Column>().is_some_and(|it| encodings[it.index()] == Some(encoding));
    let calls =
        || step.aggr_expr().iter().zip(step.filter_expr()).map(|(call, filter)| filter.is_none().then_some(call));
    let sums =
        Vec::from_iter(calls().map(|call| call.and_then(|it| summed(it)).is_some_and(|it| is(&it, Encoding::Amounts))));
    let amounts = sums.contains(&true);
    let counts = Vec::from_iter(calls().map(|call| amounts && call.is_some_and(|it| counts_rows(it))));
    // With no keys, other functions are quicker in DataFusion's own step.
    if keys.is_empty() && !sums.iter().zip(&counts).all(|(sum, count)| sum | count) {
        return Ok(None);
    }
    for ((total, is_sum), is_count) in totals.iter_mut().zip(sums).zip(counts) {
        if is_sum || is_count {
            *total = if is_sum { Total::SumOfAmounts } else { Total::CountOfAmounts };
        }
    }
    let mut wanted = Encodings { amounts, ..Encodings::default() };
    for key in &mut *keys {
        let Key::OfRow(expr) = key else { continue };
        let columns = columns_in([&*expr]);
        if is(expr, Encoding::Contracts) && !wanted.contracts {
            (wanted.contracts, *key) = (true, Key::contract(scan.source.view.contracts.clone()));
        } else if !columns.is_empty()
            && columns.iter().all(|&it| encodings[it] == Some(Encoding::Runs))
            && !is_volatile(expr)
        {
            (wanted.runs, *key) = (Some(Vec::new()), Key::OfRun(expr.clone()));
        }
    }
    if wanted == Encodings::default() {
        return Ok(None);
    }
    let mut exprs = [Vec::from_iter(totals.iter_mut().flat_map(Total::exprs)), Vec::new()];
    for key in &mut *keys {
        match key {
            Key::OfRow(expr) => exprs[0].push(expr),
            Key::OfRun(expr) => exprs[1].push(expr),
            Key::Contract(_) => {}
        }
    }
    let [plain, runs] = exprs.each_ref().map(|exprs| columns_in(exprs.iter().map(|expr| &**expr)));
    let scan = EncodedScan::new(scan, &plain, &runs, wanted)?;
    for (exprs, schema) in exprs.into_iter().zip(scan.schemas()) {
        for expr in exprs {
            *expr = reassign_expr_columns(expr.clone(), schema)?;
        }
    }
    Ok(Some(scan.with_keys(keys.iter().filter_map(Key::of_run).cloned().collect())))
}

/// The scan that `step` is the first phase on.
pub(super) fn scan_of(step: &AggregateExec) -> Option<&ScanExec> {
    let mut inputs = std::iter::successors(Some(step.input()), |input: &&Plan| barriers::passed_on(input));
    inputs.find_map(|input| input.downcast_ref()).filter(|_| *step.mode() == AggregateMode::Partial)
}

/// The argument, if the state of `call` is its sum and its count.
fn summed(call: &AggregateFunctionExpr) -> Option<Expr> {
    let is_sum = matches!(call.fun().inner().downcast_ref()?, Summing::Sum | Summing::Average | Summing::Shifted(_));
    call.expressions().pop().filter(|_| is_sum && !call.is_distinct())
}

fn counts_rows(call: &AggregateFunctionExpr) -> bool {
    let is_never_null = |expr: &Expr| expr.downcast_ref::<Literal>().is_some_and(|it| !it.value().is_null());
    call.fun().inner().is::<Count>() && !call.is_distinct() && call.expressions().iter().all(is_never_null)
}
