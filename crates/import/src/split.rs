//! Finds numbers that the commas of a CSV file may have split, as in `50,000`.

use crate::header::{Column, Header, Holds, Shape};
use crate::number::{Mark, Notation, Number, ROUNDED, is_digits, is_leading_group, is_separator};
use crate::table::{Row, Rows};

/// The refusal of a number in `column` that may go on in the next cell.
pub fn refusal(column: &str, first: &str, second: &str) -> String {
    format!(
        "{column} {first},{second} may be one number that is split at its comma. If it is one, write it \"{first},{second}\" \
         or with no thousands separator. If it is two, write them \"{first}\",{second} or save the file as .xlsx"
    )
}

/// What the two cells would have on either side of the comma, without a sign or a fraction.
fn sides<'a>(first: &'a str, second: &'a str) -> (&'a str, &'a str) {
    let next = second.split(['.', ')']).next().unwrap_or("");
    (first.trim_start_matches(['-', '\u{2212}', '+', '(', '\'']), next.strip_suffix('-').unwrap_or(next))
}

/// Whether the comma between two cells could set off thousands.
pub fn may_be_thousands(first: &str, second: &str) -> bool {
    let (start, next) = sides(first, second);
    is_leading_group(start) && next.len() == 3 && is_digits(next)
}

/// Whether the comma between two cells would be a decimal mark if they were one.
fn may_be_decimal_mark(first: &str, second: &str) -> bool {
    matches!(
        Number::parse(&[first, second].join(",")).map(|number| number.notation),
        Ok(Notation::Shows(Mark::Comma) | Notation::Ambiguous(Mark::Comma)) | Err(ROUNDED)
    )
}

/// Refuses a row in which a number may have been split. But if both halves fit columns of numbers, the file's own reader has
/// more to go by: this gives it the second half under the column of the first.
pub fn check<'a, const N: usize>(
    rows: &impl Rows,
    row: &'a Row,
    (header, shape): (&Header<N>, &Shape),
    columns: &[Column; N],
) -> Result<[Option<&'a str>; N], String> {
    let is_blank_from = |first: usize| (first..row.cells.len()).all(|place| row.text(place).is_empty());
    if !is_blank_from(header.width) {
        return Err("there are more values than headings: head every column, and quote a number with commas".into());
    }
    let (is_too_wide, mut halves) = (row.cells.len() > header.row.cells.len(), [None; N]);
    for (nth, column) in columns.iter().enumerate().filter(|(_, column)| column.holds.may_be_grouped()) {
        let Some(place) = header.places[nth].filter(|place| place + 1 < row.cells.len()) else { continue };
        let (first, second) = (row.text(place), row.text(place + 1));
        let (start, next) = sides(first, second);
        let last_group = start.rsplit(is_separator).next().unwrap_or("");
        if !is_digits(last_group) || !second.starts_with(|it: char| it.is_ascii_digit()) {
            continue;
        }
        let is_fraction = column.holds == Holds::Amounts && may_be_decimal_mark(first, second);
        if !is_fraction && !is_digits(next) {
            continue;
        }
        let is_thousands = may_be_thousands(first, second);
        let is_padded = next.len() > 1 && next.starts_with('0');
        let neighbour = header.places.iter().position(|&other| other == Some(place + 1)).map(|nth| columns[nth].holds);
        let is_split = match neighbour {
            None => is_thousands || is_fraction || is_too_wide || is_padded,
            // As one number, it would leave a required column empty.
            Some(_) if is_blank_from(shape.least_width) && !is_padded => continue,
            Some(Holds::Text | Holds::Addresses) => is_thousands || is_fraction,
            Some(Holds::Decimals) => is_thousands,
            Some(Holds::Blocks | Holds::Amounts | Holds::Ids) => is_thousands && (is_too_wide || is_padded),
        };
        let may_be_fraction = is_fraction && neighbour == Some(Holds::Blocks);
        if (is_split || is_thousands || may_be_fraction) && rows.joins_by_comma(first, second) {
            if is_split {
                return Err(refusal(column.name, first, second));
            }
            halves[nth] = Some(second);
        }
    }
    Ok(halves)
}
