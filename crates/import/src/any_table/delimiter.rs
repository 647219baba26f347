//! Finds the delimiter of a user's own table, which has no known headings to tell it by.

use super::Cells;
use crate::header::Header;
use crate::number::Number;
use crate::text::Text;
use crate::{ImportError, Options};

/// The cells under the delimiter that gives the most headings, unless only another fits the rows.
///
/// `Symbol;Price, USD` above `A;1,5` fits two. Commas that are all in numbers are then no delimiter, and else the user must say.
pub fn cells(text: &Text, options: &Options) -> Result<Cells, ImportError> {
    let mut tables = Vec::from_iter(text.tables(options));
    let width = |table: &Result<(_, Header<0>), _>| table.as_ref().map_or(0, |(_, header)| header.width);
    tables.sort_by_key(width);
    let (rows, header) = tables.pop().expect("there are delimiters")?;
    // A quotation mark is left in a heading that was cut in the wrong place.
    let is_cut_cleanly = |header: &Header<0>| !header.row.values().any(|it| it.contains('"'));
    let rival = tables.into_iter().flatten().rfind(|(_, header)| header.width > 1 && is_cut_cleanly(header));
    let (line, is_clean, delimiter) = (header.row.line, is_cut_cleanly(&header), rows.delimiter());
    let widest = Cells::read(rows, header, options);
    let rival = rival.and_then(|(rows, header)| Some((rows.delimiter(), Cells::read(rows, header, options).ok()?)));
    match (widest, rival) {
        (widest, None) => widest,
        (Ok(widest), Some((other, rival))) if is_clean => match (delimiter, other) {
            (',', _) if has_commas_only_in_numbers(&rival) => Ok(rival),
            (_, ',') if has_commas_only_in_numbers(&widest) => Ok(widest),
            _ => Err(ImportError::at(
                line,
                format!(
                    "the cells could be separated by {delimiter:?} or by {other:?}: say which in a first line such as \
                     sep={other}, or save the file as .xlsx"
                ),
            )),
        },
        (_, Some((_, rival))) => Ok(rival),
    }
}

fn has_commas_only_in_numbers(cells: &Cells) -> bool {
    cells.columns.iter().flat_map(|it| it.texts()).all(|text| !text.contains(',') || Number::parse(text).is_ok())
}
