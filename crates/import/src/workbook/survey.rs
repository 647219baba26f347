//! One pass over a workbook's XML, for what calamine would not notice or does not tell.

use super::conditional::{Area, Conditional, Format, Rules};
use super::remarks::Remarks;
use super::{MAX_UNPACKED_BYTES, damaged, too_large};
use crate::ImportError;
use crate::number::is_digits;
use admission::Metered;
use foldhash::{HashMap, HashSet};
use quick_xml::events::{BytesStart, Event};
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufReader, Cursor, Read};
use std::sync::Arc;

/// The most pairs of a column and a style in one sheet.
const MAX_STYLED: usize = 1 << 17;

#[derive(Default)]
pub struct Survey {
    definitions: Definitions,
    /// The ID of each sheet's relationship, in the workbook's order.
    sheets: Vec<String>,
    /// The file that each relationship to a worksheet names, by its ID.
    files: HashMap<String, String>,
    /// The lines of each file's hidden rows, in order.
    hidden: HashMap<String, Vec<u32>>,
    /// The styles of each file's numbers.
    styled: HashMap<String, Styled>,
    styles: Styles,
    conditional: HashMap<String, Vec<Rules>>,
    /// What each file says outside any cell.
    remarks: HashMap<String, Vec<String>>,
    /// The files that each list of relationships names. That of `sheet1.xml` is `sheet1.xml.rels`.
    targets: HashMap<String, HashSet<String>>,
    /// Whether its writer has left the formulas for a spreadsheet to work out. Their saved results are then anything, often 0.
    pub asks_for_calculation: bool,
}

impl Survey {
    /// Unpacking each part also checks its CRC, and does not rely on the size that it declares.
    pub fn of(bytes: &[u8]) -> Result<Self, ImportError> {
        let mut archive = zip::ZipArchive::new(Metered(Cursor::new(bytes))).map_err(damaged)?;
        let (mut left, mut survey) = (MAX_UNPACKED_BYTES, Self::default());
        for nth in 0..archive.len() {
            let part = archive.by_index(nth).map_err(damaged)?;
            let (file, mut part) = (file_name(&String::from_utf8_lossy(part.name_raw())), Metered(part).take(left + 1));
            let (mut rows, mut remarks, mut conditional) = Default::default();
            survey.add(&mut part, &file, (&mut rows, &mut remarks, &mut conditional))?;
            io::copy(&mut part, &mut io::sink()).map_err(damaged)?;
            left = part.limit().checked_sub(1).ok_or_else(too_large)?;
            survey.remarks.entry(file.clone()).or_default().extend(remarks.found);
            survey.conditional.entry(file.clone()).or_default().extend(conditional.found);
            survey.styled.entry(file.clone()).or_default().append(&mut rows.styled);
            survey.hidden.entry(file).or_default().extend(rows.hidden);
        }
        survey.hidden.values_mut().for_each(|lines| lines.sort_unstable());
        // Each sheet is searched for the header, so one large part could be unpacked hundreds of times.
        let mut seen = HashSet::default();
        if !survey.sheets.iter().filter_map(|id| survey.files.get(id)).all(|file| seen.insert(file)) {
            return Err(shared_part());
        }
        Ok(survey)
    }

    /// Of the workbook's `nth` sheet.
    pub fn hidden_lines(&self, nth: usize) -> &[u32] {
        self.file(nth).and_then(|file| self.hidden.get(file)).map_or(&[], Vec::as_slice)
    }

    /// Those in the sheet's own file, and in the files that it names.
    pub fn remarks(&self, nth: usize) -> Vec<String> {
        let Some(file) = self.file(nth) else { return Vec::new() };
        let files: BTreeSet<_> =
            self.targets.get(&format!("{file}.rels")).into_iter().flatten().chain([file]).collect();
        files.into_iter().filter_map(|file| self.remarks.get(file)).flatten().cloned().collect()
    }

    /// The codes of the formats that the `nth` sheet's numbers have or may be given, each with the line that `line_in` gives for
    /// their cells. It leaves out the cells for which that gives none, and the usual formats that have no code of their own.
    pub fn formats(&self, nth: usize, line_in: impl Fn(Area) -> Option<u64>) -> Vec<(Arc<str>, u64)> {
        let styled = self.file(nth).and_then(|file| self.styled.get(file)).into_iter().flatten();
        let own = styled.filter_map(|(&(place, style), &line)| {
            let (place, line) = (place as usize, line.into());
            self.styles.code(style).zip(line_in(Area { places: place..=place, lines: line..=line }))
        });
        let mut conditional = BTreeMap::new();
        for rules in self.file(nth).and_then(|file| self.conditional.get(file)).into_iter().flatten() {
            let Some(line) = rules.areas().find_map(&line_in) else { continue };
            rules.formats.iter().for_each(|format| _ = conditional.entry(format).or_insert(line));
        }
        let code = |format: &Format| match format {
            Format::Listed(nth) => self.styles.differential.get(*nth)?.clone(),
            Format::Code(code) => Some(code.clone()),
        };
        own.chain(conditional.into_iter().filter_map(|(format, line)| Some((code(format)?, line)))).collect()
    }

    fn file(&self, nth: usize) -> Option<&String> {
        self.files.get(self.sheets.get(nth)?)
    }

    /// Reads a part for as long as it is XML. calamine gets no further.
    fn add(
        &mut self,
        part: impl Read,
        file: &str,
        (rows, remarks, conditional): (&mut Rows, &mut Remarks, &mut Conditional),
    ) -> Result<(), ImportError> {
        let (mut xml, mut buffer) = (quick_xml::Reader::from_reader(BufReader::new(part)), Vec::new());
        (xml.config_mut().check_end_names, xml.config_mut().expand_empty_elements) = (false, true);
        loop {
            buffer.clear();
            let event = match xml.read_event_into(&mut buffer) {
                Err(quick_xml::Error::Io(error)) => return Err(damaged(error)),
                Ok(Event::Eof) | Err(_) => return Ok(()),
                Ok(event) => event,
            };
            rows.add(&event)?;
            remarks.add(&event);
            conditional.add(&event);
            self.styles.add(&event);
            let Event::Start(element) = event else { continue };
            self.definitions.add(&element)?;
            match element.local_name().as_ref() {
                "sheet" => self.sheets.extend(attribute(&element, "id").map(Cow::into_owned)),
                "calcPr" => {
                    let is_off = |name| attribute(&element, name).is_some_and(|value| matches!(&*value, "0" | "false"));
                    let is_manual = attribute(&element, "calcMode").is_some_and(|mode| mode == "manual");
                    self.asks_for_calculation |= (is_manual && is_off("calcOnSave"))
                        || is_off("calcCompleted")
                        || is_set(&element, "fullCalcOnLoad");
                }
                "Relationship" => {
                    let [id, kind, target] =
                        ["Id", "Type", "Target"].map(|it| attribute(&element, it).unwrap_or_default());
                    self.targets.entry(file.into()).or_default().insert(file_name(&target));
                    if kind.ends_with("worksheet") && self.files.insert(id.into(), file_name(&target)).is_some() {
                        return Err(shared_part());
                    }
                }
                _ => {}
            }
        }
    }
}

fn shared_part() -> ImportError {
    damaged("two sheets are stored as one")
}

/// The end of a path, which may be written in several ways.
fn file_name(path: &str) -> String {
    path.rsplit(['/', '\\']).next().unwrap_or(path).to_lowercase()
}

pub fn attribute<'a>(element: &'a BytesStart<'_>, name: &str) -> Option<Cow<'a, str>> {
    let mut all = element.attributes();
    all.with_checks(false).flatten().filter(|it| it.key.local_name().as_ref() == name).last().map(|it| it.value)
}

fn is_set(element: &BytesStart<'_>, name: &str) -> bool {
    attribute(element, name).is_some_and(|value| matches!(&*value, "1" | "true"))
}

/// For a column's place and a style, the last line on which a number has them.
type Styled = BTreeMap<(u32, u32), u32>;

/// Follows the definitions of cells' styles.
#[derive(Default)]
struct Styles {
    /// The ID of each style's number format.
    formats: Vec<u32>,
    codes: HashMap<u32, Arc<str>>,
    /// The code of each style that conditional formatting can apply, if it has one.
    differential: Vec<Option<Arc<str>>>,
    /// Named styles and conditional formats have the same elements in other lists.
    is_in_list: bool,
}

impl Styles {
    fn add(&mut self, event: &Event<'_>) {
        let is_list = |name: &str| matches!(name, "numFmts" | "cellXfs");
        let id = |element| attribute(element, "numFmtId").and_then(|id| id.parse().ok()).unwrap_or(0);
        match event {
            Event::End(element) if is_list(element.local_name().as_ref()) => self.is_in_list = false,
            Event::Start(element) => match element.local_name().as_ref() {
                "xf" if self.is_in_list => self.formats.push(id(element)),
                "numFmt" if self.is_in_list => {
                    self.codes.extend(attribute(element, "formatCode").map(|code| (id(element), unescaped(&code))));
                }
                "dxf" => self.differential.push(None),
                "numFmt" if let Some(last) = self.differential.last_mut() => {
                    *last = attribute(element, "formatCode").map(|code| unescaped(&code));
                }
                name => self.is_in_list |= is_list(name),
            },
            _ => {}
        }
    }

    fn code(&self, style: u32) -> Option<Arc<str>> {
        /// The formats that are built in and show a percentage.
        const PERCENTAGES: [u32; 2] = [9, 10];
        let id = self.formats.get(style as usize)?;
        self.codes.get(id).cloned().or_else(|| PERCENTAGES.contains(id).then(|| "0%".into()))
    }
}

pub fn unescaped(text: &str) -> Arc<str> {
    quick_xml::escape::unescape(text).unwrap_or(text.into()).into()
}

/// Follows the rows of one part.
#[derive(Default)]
struct Rows {
    line: u32,
    hidden: Vec<u32>,
    /// Of the cell, counted from 1.
    column: u32,
    /// The cell's, if it is one for a number.
    style: Option<u32>,
    styled: Styled,
    /// Whether the cell holds a shared string.
    is_shared: bool,
    /// Whether that string's number is being read. calamine would take anything else there for 0.
    is_in_number: bool,
}

impl Rows {
    fn add(&mut self, event: &Event<'_>) -> Result<(), ImportError> {
        match event {
            Event::End(_) => self.is_in_number = false,
            Event::Text(text) if is_digits(text.trim_ascii()) && text.trim_ascii().parse::<u32>().is_ok() => {}
            _ if self.is_in_number => {
                return Err(ImportError { line: Some(self.line.into()), ..damaged("a shared string has no number") });
            }
            Event::Start(element) => match element.local_name().as_ref() {
                "row" => {
                    self.column = 0;
                    self.line =
                        attribute(element, "r").and_then(|it| it.parse().ok()).unwrap_or(self.line.saturating_add(1));
                    let is_flat = is_set(element, "customHeight")
                        && attribute(element, "ht").is_some_and(|height| height.parse() == Ok(0.0));
                    self.hidden.extend((is_flat || is_set(element, "hidden")).then_some(self.line));
                }
                "c" => {
                    let kind = attribute(element, "t");
                    self.is_shared = kind.as_deref() == Some("s");
                    self.column = attribute(element, "r").map_or(self.column.saturating_add(1), |it| column_of(&it));
                    let style = attribute(element, "s").and_then(|it| it.parse().ok()).unwrap_or(0);
                    self.style = kind.is_none_or(|kind| kind == "n").then_some(style);
                }
                "v" if self.styled.len() > MAX_STYLED => return Err(too_many_definitions()),
                "v" => {
                    self.is_in_number = self.is_shared;
                    self.styled.extend(self.style.map(|style| ((self.column.saturating_sub(1), style), self.line)));
                }
                _ => {}
            },
            _ => {}
        }
        Ok(())
    }
}

/// That of a cell such as `AB7`, counted from 1.
pub fn column_of(cell: &str) -> u32 {
    let letters = cell.bytes().take_while(u8::is_ascii_alphabetic).map(|it| it.to_ascii_uppercase() - b'A' + 1);
    letters.fold(0, |column, letter| column.saturating_mul(26).saturating_add(letter.into()))
}

fn too_many_definitions() -> ImportError {
    ImportError::of_file("the workbook has too many styles, sheets or names: save it as CSV")
}

/// The styles, sheets and names, which calamine keeps in memory. It copies a font's name and a number's format into each
/// style, and a path into each sheet, so a file of a few KiB could otherwise take all the memory.
#[derive(Default)]
struct Definitions {
    count: u64,
    /// The longest element that has such a text.
    copied_bytes: u64,
}

impl Definitions {
    /// About what one takes beside two such texts.
    const BYTES: u64 = 512;

    fn add(&mut self, element: &BytesStart<'_>) -> Result<(), ImportError> {
        let name = element.local_name();
        if matches!(name.as_ref(), "name" | "numFmt" | "Relationship") {
            self.copied_bytes = self.copied_bytes.max(element.len() as u64);
        }
        let kept = ["xf", "font", "fill", "border", "dxf", "cfRule", "sheet", "definedName", "Relationship"];
        self.count += u64::from(kept.contains(&name.as_ref()));
        if self.count * (Self::BYTES + 2 * self.copied_bytes) > MAX_UNPACKED_BYTES {
            return Err(too_many_definitions());
        }
        Ok(())
    }
}
