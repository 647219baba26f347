//! The rows of an .xlsx workbook, read one cell at a time.

mod conditional;
mod formats;
mod other_sheets;
mod remarks;
mod survey;

pub use formats::NumberFormat;

use crate::cell::{NO_RESULT, quoted};
use crate::header::{Column, Header, Holds, Nearest, Shape};
use crate::table::{Row, Rows, check_width};
use crate::text::MAX_ROW_BYTES;
use crate::{ImportError, Options};
use admission::{Metered, checkpoint};
use calamine::{DataRef, Reader, SheetType, SheetVisible, Xlsx, XlsxCellFormulaMetadataRecord, XlsxCellReader};
use conditional::Area;
use jiff::civil::Date;
use reconciliation::transactions::DAY_MS;
use std::borrow::Cow;
use std::fmt::Display;
use std::io::Cursor;
use survey::Survey;

/// The codes of the amounts' styles together. Each is parsed into many times its size.
const MOST_FORMAT_BYTES: usize = 1 << 20;

/// The most that a workbook may unpack to, and that its cells may hold.
const MAX_UNPACKED_BYTES: u64 = 512 << 20;

/// Each sheet is searched for the header.
const MAX_SHEETS: usize = 256;

type File<'a> = Metered<Cursor<&'a [u8]>>;

pub struct Workbook<'a> {
    xlsx: Xlsx<File<'a>>,
    survey: Survey,
}

fn damaged(error: impl Display) -> ImportError {
    ImportError::of_file(format!("this cannot be read as an .xlsx workbook ({error}): save it as .xlsx or as CSV"))
}

fn too_large() -> ImportError {
    ImportError::of_file(format!("a workbook may unpack to {} MiB at most: save it as CSV", MAX_UNPACKED_BYTES >> 20))
}

impl<'a> Workbook<'a> {
    pub fn open(bytes: &'a [u8]) -> Result<Self, ImportError> {
        let survey = Survey::of(bytes)?;
        Ok(Self { xlsx: Xlsx::new(Metered(Cursor::new(bytes))).map_err(damaged)?, survey })
    }

    /// The rows below the header, in the sheet that is named or else the only one that holds anything, unless that is hidden.
    pub fn table<const N: usize>(
        &mut self,
        columns: &[Column; N],
        options: &Options,
    ) -> Result<(Sheet<'_, 'a>, Header<N>), ImportError> {
        let name = self.choose(columns, options)?;
        let merged = self.xlsx.merge_cells_by_sheet_name(&name).map_err(damaged)?;
        let (remarks, place) = (self.remarks(&name), self.place_of(&name));
        let scales = match N {
            // A table that asks for no column in particular is read as its cells stand.
            0 => Vec::new(),
            _ if options.doubts_other_sheets() => self.text_around(&name, columns, options)?,
            _ => self.scales_around(&name)?,
        };
        let mut sheet = self.sheet(&name)?;
        let mut nearest = Nearest::default();
        let header =
            Header::find(&mut sheet, columns, options, &mut nearest)?.ok_or_else(|| nearest.refusal(columns))?;
        let of_amounts = |Area { places, lines }| {
            let mut amounts = columns.iter().zip(header.places).filter(|it| it.0.holds == Holds::Amounts);
            let line = *lines.start().max(&(header.row.line + 1));
            (lines.contains(&line) && amounts.any(|it| it.1.is_some_and(|it| places.contains(&it)))).then_some(line)
        };
        let formats = place.map(|nth| sheet.survey.formats(nth, of_amounts)).unwrap_or_default();
        if formats.iter().map(|(code, _)| code.len()).sum::<usize>() > MOST_FORMAT_BYTES {
            return Err(ImportError::at(
                header.row.line,
                "the amounts' number formats pass 1 MiB: give them one format",
            ));
        }
        let formats = formats.iter().filter_map(|(code, line)| NumberFormat::parse(code, *line)).collect();
        let header = Header { remarks, formats, scales, ..header };
        // Only the first of the merged cells has the value, so the others would read as empty.
        let hides_a_cell = |cells: &&calamine::Dimensions| {
            let is_merged = |place: &usize| (cells.start.1 as usize..=cells.end.1 as usize).contains(place);
            let is_below_header = u64::from(cells.start.0) >= header.row.line;
            // A table that asks for no column in particular reads them all.
            is_below_header && cells.start.0 < cells.end.0 && (N == 0 || header.places.iter().flatten().any(is_merged))
        };
        match merged.iter().find(hides_a_cell) {
            Some(cells) => {
                Err(ImportError::at(u64::from(cells.start.0) + 1, "cells are merged: give each its own value"))
            }
            None => Ok((sheet, header)),
        }
    }

    fn choose<const N: usize>(&mut self, columns: &[Column; N], options: &Options) -> Result<String, ImportError> {
        let worksheets = self.xlsx.sheets_metadata().iter().filter(|sheet| sheet.typ == SheetType::WorkSheet);
        let names: Vec<String> = worksheets.map(|sheet| sheet.name.clone()).collect();
        let list = |names: &[String]| names.iter().map(|name| quoted(name)).collect::<Vec<_>>().join(", ");
        if let Some(name) = options.own_sheet() {
            let absent = || ImportError::of_file(format!("there is no sheet {}, only {}", quoted(name), list(&names)));
            return names.iter().find(|it| *it == name).cloned().ok_or_else(absent);
        }
        if names.len() > MAX_SHEETS {
            return Err(ImportError::of_file(format!(
                "there are over {MAX_SHEETS} sheets: name one ({})",
                options.naming_sheet(&names[0])
            )));
        }
        if names.iter().enumerate().any(|(nth, name)| names[..nth].contains(name)) {
            return Err(damaged("two sheets have one name"));
        }
        let (mut tables, mut others, mut nearest) = (Vec::new(), Vec::new(), Nearest::default());
        for name in names {
            if Header::find(&mut self.sheet(&name)?, columns, options, &mut nearest)?.is_some() {
                tables.push(name);
            } else if self.holds_anything(&name)? {
                others.push(name);
            }
        }
        if tables.len() > 1 {
            let (all, option) = (list(&tables), options.naming_sheet(&tables[0]));
            let cause =
                format!("the sheets {all} each have a table: name the sheet to read, as for the first ({option})");
            return Err(ImportError::of_file(cause));
        }
        let missing = nearest.refusal(columns);
        let name = tables.pop().ok_or_else(|| missing.clone())?;
        if self.xlsx.sheets_metadata().iter().any(|sheet| sheet.name == name && sheet.visible != SheetVisible::Visible)
        {
            let (missing, option, name) = (missing.cause, options.naming_sheet(&name), quoted(&name));
            return Err(ImportError::of_file(format!(
                "in the sheets that can be seen, {missing}. {name} is hidden: name it ({option}) if it is the one to read"
            )));
        }
        match others.first().filter(|_| !options.doubts_other_sheets()) {
            Some(other) => Err(ImportError::of_file(format!(
                "the sheet {} is not read, and could have more rows or change what they mean, as \"in thousands\" would. \
                 If it does not, name the sheet to read ({})",
                quoted(other),
                options.naming_sheet(&name)
            ))),
            None => Ok(name),
        }
    }

    fn remarks(&self, name: &str) -> Vec<String> {
        self.place_of(name).map(|nth| self.survey.remarks(nth)).unwrap_or_default()
    }

    fn holds_anything(&mut self, name: &str) -> Result<bool, ImportError> {
        let (mut sheet, mut row) = (self.sheet(name)?, Row::default());
        while row.is_blank() && sheet.next(&mut row)? {}
        Ok(!row.is_blank())
    }

    fn place_of(&self, name: &str) -> Option<usize> {
        self.xlsx.sheets_metadata().iter().position(|sheet| sheet.name == name)
    }

    fn sheet(&mut self, name: &str) -> Result<Sheet<'_, 'a>, ImportError> {
        let hidden = self.place_of(name).map_or(&[][..], |nth| self.survey.hidden_lines(nth));
        let mut cells = self.xlsx.worksheet_cells_reader(name).map_err(damaged)?;
        let next = cells.next_cell_with_formula_metadata().map_err(damaged)?;
        Ok(Sheet { cells, next, bytes: 0, hidden, survey: &self.survey })
    }
}

pub struct Sheet<'a, 'file> {
    cells: XlsxCellReader<'a, File<'file>>,
    next: Option<XlsxCellFormulaMetadataRecord<'a>>,
    /// What the rows so far would take as CSV. A small file can repeat a long text, or leave wide gaps.
    bytes: u64,
    /// The lines of hidden rows, in order.
    hidden: &'a [u32],
    survey: &'a Survey,
}

impl Rows for Sheet<'_, '_> {
    fn next(&mut self, row: &mut Row) -> Result<bool, ImportError> {
        let Some((line, _)) = self.next.as_ref().map(|cell| cell.pos) else { return Ok(false) };
        row.line = u64::from(line) + 1;
        row.cells.clear();
        row.numeric.clear();
        while let Some(cell) = self.next.take_if(|cell| cell.pos.0 == line) {
            checkpoint()?;
            let (place, text) = (cell.pos.1 as usize, text_of(&cell, self.survey.asks_for_calculation));
            if !text.is_empty() {
                let gap = place.checked_sub(row.cells.len()).ok_or_else(|| damaged("its cells are out of order"))?;
                self.bytes += (gap + text.len()) as u64;
                if self.bytes > MAX_UNPACKED_BYTES {
                    return Err(too_large());
                }
                check_width(row.line, place + 1)?;
                if row.cells.as_slice().len() + text.len() > MAX_ROW_BYTES {
                    return Err(ImportError::at(row.line, format!("a row may have {} MiB", MAX_ROW_BYTES >> 20)));
                }
                row.cells.extend(std::iter::repeat_n("", gap).chain([&*text]));
                row.numeric.extend(matches!(cell.value, DataRef::Float(_) | DataRef::Int(_)).then_some(place));
            }
            self.next = self.cells.next_cell_with_formula_metadata().map_err(damaged)?;
        }
        Ok(true)
    }

    fn check_whole(&self, row: &Row, _: &Shape) -> Result<(), String> {
        match self.hidden.binary_search_by_key(&row.line, |&line| line.into()) {
            Ok(_) => {
                Err("this row is hidden or filtered out, so it may not be meant to count: show it or delete it".into())
            }
            Err(_) => Ok(()),
        }
    }
}

fn text_of<'a>(cell: &'a XlsxCellFormulaMetadataRecord<'_>, is_uncalculated: bool) -> Cow<'a, str> {
    match &cell.value {
        DataRef::Empty if cell.formula.is_some() => NO_RESULT.into(),
        _ if is_uncalculated && cell.formula.is_some() => NO_RESULT.into(),
        DataRef::Empty => "".into(),
        DataRef::SharedString(text) => (*text).into(),
        DataRef::String(text) | DataRef::DateTimeIso(text) | DataRef::DurationIso(text) => text.into(),
        DataRef::Float(number) => digits_of(*number).into(),
        DataRef::Int(number) => number.to_string().into(),
        DataRef::Bool(value) => value.to_string().into(),
        DataRef::Error(error) => error.to_string().into(),
        DataRef::DateTime(time) if time.is_duration() || time.as_f64() < 1.0 => hours_of(time.as_f64()).into(),
        DataRef::DateTime(time) => match time.to_ymd_hms_milli() {
            (year, month, day, 0, 0, 0, 0) => {
                let date = format!("{year:04}-{month:02}-{day:02}");
                // Rounding to milliseconds must not move the end of a day into the next, which may be in another period.
                let eve = date.parse().and_then(Date::yesterday).ok().filter(|_| time.as_f64().fract() > 0.5);
                eve.map_or(date, |eve| format!("{eve}T23:59:59.999")).into()
            }
            (year, month, day, hour, minute, second, millis) => {
                let fraction = fraction_of(millis.into());
                format!("{year:04}-{month:02}-{day:02}T{hour:02}:{minute:02}:{second:02}{fraction}").into()
            }
        },
    }
}

/// A duration or a time of day, which a workbook holds in days and which has no date.
fn hours_of(days: f64) -> String {
    let (sign, millis) = (if days < 0.0 { "-" } else { "" }, (days.abs() * DAY_MS as f64).round() as u64);
    let (seconds, fraction) = (millis / 1000, fraction_of(millis % 1000));
    format!("{sign}{:02}:{:02}:{:02}{fraction}", seconds / 3600, seconds / 60 % 60, seconds % 60)
}

fn fraction_of(millis: u64) -> String {
    if millis == 0 { String::new() } else { format!(".{millis:03}") }
}

/// A number's digits, or its scientific notation if it has used up a spreadsheet's 15 and so may have had more.
fn digits_of(number: f64) -> String {
    let (text, kept) = (number.to_string(), f64::DIGITS as usize);
    let digits = text.trim_start_matches(['-', '0', '.']).bytes().filter(u8::is_ascii_digit).count();
    if digits < kept || (digits == kept && number.fract() == 0.0) { text } else { format!("{number:.14E}") }
}
