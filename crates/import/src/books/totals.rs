//! Checks the total rows of a books file. A total that disagrees shows that a row was lost or changed.

use super::{File, add, amounts::Amounts};
use crate::ImportError;
use crate::number::{Rounded, TOO_LONG};
use holdings::Amount;

enum Total {
    Exact(Amount),
    Rounded(Rounded),
}

/// Each total on `lines` must be the sum, as they are written, of the amounts since the total before, of all that stand
/// above it, or of all in the file.
pub fn check(file: File, lines: &[u64], amounts: &Amounts) -> Result<(), ImportError> {
    let mut column = 0;
    while !lines.is_empty() && check_column(file, lines, amounts, column)? {
        column += 1;
    }
    Ok(())
}

/// Says whether the file has another column of amounts.
fn check_column(file: File, lines: &[u64], amounts: &Amounts, column: usize) -> Result<bool, ImportError> {
    let (places, mut has_more) = (amounts.places(), false);
    let (mut totals, mut recent, mut all, mut has_rows) = (Vec::new(), Amount::ZERO, Amount::ZERO, false);
    (file.read_amounts)(file, &mut |line, cells, figure| {
        let amount = cells[column];
        has_more = cells[column + 1..].iter().any(|cell| cell.is_present);
        if amount.is_nil() {
            return Ok(());
        }
        let exact = || {
            let number = amounts.as_term(amount, figure)?;
            amount.parse(|_| number.scaled(places)?.ok_or(TOO_LONG))
        };
        if lines.binary_search(&line).is_ok() {
            let total =
                Rounded::parse(amount.text).map_or_else(|| exact().map(Total::Exact), |it| Ok(Total::Rounded(it)))?;
            // Such as `'000` under the heading. It would pass for the sum of no rows.
            if !has_rows && matches!(total, Total::Exact(total) if total.is_zero()) && amount.text.len() > 1 {
                return Err(
                    amount.complaint("is no total, and may scale the amounts: write them in full, and remove it")
                );
            }
            totals.push((line, total, std::mem::take(&mut recent), all));
        } else {
            let amount = exact()?;
            has_rows = true;
            (recent, all) = add(recent, amount).zip(add(all, amount)).ok_or_else(|| format!("the sum {TOO_LONG}"))?;
        }
        Ok(())
    })?;
    for (line, total, recent, above) in totals {
        let agrees = |sum: &Amount| match &total {
            Total::Exact(total) => total == sum,
            Total::Rounded(total) => decimal(*sum, places).parse().is_ok_and(|sum| total.is_rounding_of(sum)),
        };
        if ![recent, above, all].iter().any(agrees) {
            let sum = decimal(if recent.is_zero() { all } else { recent }, places);
            let cause = format!(
                "this row lacks a fund or a token, so it is taken as a total, but the amounts add up to {sum}: \
                 a row may be missing or changed"
            );
            return Err(ImportError::at(line, cause));
        }
    }
    Ok(has_more)
}

/// `scaled` over ten to the power of `places`.
fn decimal(scaled: Amount, places: usize) -> String {
    let (sign, magnitude) = if scaled.is_negative() { ("-", -scaled) } else { ("", scaled) };
    let digits = magnitude.to_string();
    let digits = "0".repeat((places + 1).saturating_sub(digits.len())) + &digits;
    let (whole, fraction) = digits.split_at(digits.len() - places);
    format!("{sign}{whole}.{fraction}").trim_end_matches('.').to_owned()
}
