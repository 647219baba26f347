//! What the sheets beside a table could say of its amounts.

use super::{MAX_SHEETS, Workbook};
use crate::cell::quoted;
use crate::dates::month_named;
use crate::header::{Column, Header, Holds, Nearest, same_words};
use crate::scales::statements;
use crate::table::{Row, Rows};
use crate::unread::says_something;
use crate::{ImportError, Options};
use admission::checkpoint;
use calamine::{Reader, SheetType, SheetVisible};
use std::collections::BTreeSet;

/// So many rows of each other sheet are looked at. A later note speaks of that sheet's own rows.
const COVER_ROWS: usize = 200;

/// What spreadsheets call a new sheet, before its number. Any other word before a number may name a period.
const NEW_SHEETS: &str =
    "sheet tabelle feuil feuille hoja foglio planilha folha blad ark arkusz munka taul sayfa лист 工作表 シート";

impl Workbook<'_> {
    /// What states a scale in the name of the sheet that is `read`, or on another sheet.
    pub(super) fn scales_around(&mut self, read: &str) -> Result<Vec<String>, ImportError> {
        let names =
            self.xlsx.sheets_metadata().iter().filter(|it| it.visible == SheetVisible::Visible && it.name != read);
        let (mut found, mut row) = (Vec::from_iter(statements(read)), Row::default());
        for name in BTreeSet::from_iter(names.take(MAX_SHEETS).map(|it| it.name.clone())) {
            let mut remarks = self.remarks(&name);
            // The user has passed this sheet over, so a fault in it is no reason to refuse the table.
            let Ok(mut sheet) = self.sheet(&name) else { continue };
            for _ in 0..COVER_ROWS {
                match sheet.next(&mut row) {
                    // A longer row is part of another table, whose headings and comments speak only of it.
                    Ok(true) if row.values().nth(2).is_some() => remarks.clear(),
                    Ok(true) => found.extend(row.values().flat_map(statements)),
                    Ok(false) | Err(_) => break,
                }
            }
            found.extend(remarks.iter().flat_map(|it| statements(it)));
        }
        checkpoint()?;
        Ok(found)
    }

    /// All that the other sheets say, whatever its words, but for the rows of other tables with these `columns`. Also the name of
    /// the sheet that is `read`, if it may give a scale or a date.
    pub(super) fn text_around<const N: usize>(
        &mut self,
        read: &str,
        columns: &[Column; N],
        options: &Options,
    ) -> Result<Vec<String>, ImportError> {
        let too_much = |name: &str| {
            let advice = "save the table in a file of its own";
            ImportError::of_file(format!(
                "the sheet {} is not read, and there is too much to ignore: {advice}",
                quoted(name)
            ))
        };
        let others = self.xlsx.sheets_metadata().iter().filter(|it| it.typ == SheetType::WorkSheet && it.name != read);
        let mut found = if may_have_date(read) { vec![read.into()] } else { Vec::from_iter(statements(read)) };
        let mut row = Row::default();
        for (nth, name) in Vec::from_iter(others.map(|it| it.name.clone())).into_iter().enumerate() {
            if nth == MAX_SHEETS {
                return Err(too_much(&name));
            }
            found.extend(self.remarks(&name));
            let header = Header::find(&mut self.sheet(&name)?, columns, options, &mut Nearest::default())?;
            let mut sheet = self.sheet(&name)?;
            while sheet.next(&mut row)? {
                match header.as_ref().is_some_and(|header| is_of_table(&row, header, columns)) {
                    true => found.extend(row.values().flat_map(statements)),
                    false => found.extend((!row.is_blank()).then(|| row.joined())),
                }
                if found.len() > COVER_ROWS {
                    return Err(too_much(&name));
                }
            }
        }
        found.retain(|text| says_something(text));
        Ok(found)
    }
}

/// Whether a sheet's `name` has a month, or any number but one that counts sheets, as in `Sheet12`.
fn may_have_date(name: &str) -> bool {
    let stem = name.trim_end_matches(char::is_numeric);
    let is_count = name.len() - stem.len() <= 2 && NEW_SHEETS.split(' ').any(|it| same_words(it, stem));
    let has_month = name.split(|it: char| !it.is_alphabetic()).any(|word| month_named(word).is_some());
    has_month || (name.contains(char::is_numeric) && !is_count)
}

/// Whether `row` is the `header` or one of its rows, and no note. A row with no amount has only single words, such as a symbol.
fn is_of_table<const N: usize>(row: &Row, header: &Header<N>, columns: &[Column; N]) -> bool {
    let mut amounts = columns.iter().zip(header.places).filter(|it| it.0.holds == Holds::Amounts).flat_map(|it| it.1);
    let is_full = row.values().nth(1).is_some() && amounts.any(|place| row.text(place).contains(char::is_numeric));
    let is_note = !is_full && row.line != header.row.line && row.values().any(|it| it.contains(' '));
    row.line >= header.row.line && row.width() <= header.width && !is_note
}
