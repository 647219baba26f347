//! One pass over a workbook's XML, for what calamine would not notice or does not tell.

use super::remarks::Remarks;
use super::{MAX_UNPACKED_BYTES, damaged, too_large};
use crate::ImportError;
use crate::number::is_digits;
use foldhash::{HashMap, HashSet};
use quick_xml::events::{BytesStart, Event};
use std::borrow::Cow;
use std::collections::BTreeSet;
use std::io::{self, BufReader, Cursor, Read};

#[derive(Default)]
pub struct Survey {
    definitions: Definitions,
    /// The ID of each sheet's relationship, in the workbook's order.
    sheets: Vec<String>,
    /// The file that each relationship to a worksheet names, by its ID.
    files: HashMap<String, String>,
    /// The lines of each file's hidden rows, in order.
    hidden: HashMap<String, Vec<u32>>,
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
        let mut archive = zip::ZipArchive::new(Cursor::new(bytes)).map_err(damaged)?;
        let (mut left, mut survey) = (MAX_UNPACKED_BYTES, Self::default());
        for nth in 0..archive.len() {
            let part = archive.by_index(nth).map_err(damaged)?;
            let (file, mut part) = (file_name(&String::from_utf8_lossy(part.name_raw())), part.take(left + 1));
            let (mut rows, mut remarks) = Default::default();
            survey.add(&mut part, &file, &mut rows, &mut remarks)?;
            io::copy(&mut part, &mut io::sink()).map_err(damaged)?;
            left = part.limit().checked_sub(1).ok_or_else(too_large)?;
            survey.remarks.entry(file.clone()).or_default().extend(remarks.found);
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

    fn file(&self, nth: usize) -> Option<&String> {
        self.files.get(self.sheets.get(nth)?)
    }

    /// Reads a part for as long as it is XML. calamine gets no further.
    fn add(&mut self, part: impl Read, file: &str, rows: &mut Rows, remarks: &mut Remarks) -> Result<(), ImportError> {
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

fn attribute<'a>(element: &'a BytesStart<'_>, name: &str) -> Option<Cow<'a, str>> {
    let mut all = element.attributes();
    all.with_checks(false).flatten().filter(|it| it.key.local_name().as_ref() == name).last().map(|it| it.value)
}

fn is_set(element: &BytesStart<'_>, name: &str) -> bool {
    attribute(element, name).is_some_and(|value| matches!(&*value, "1" | "true"))
}

/// Follows the rows of one part.
#[derive(Default)]
struct Rows {
    line: u32,
    hidden: Vec<u32>,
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
                    self.line =
                        attribute(element, "r").and_then(|it| it.parse().ok()).unwrap_or(self.line.saturating_add(1));
                    let is_flat = is_set(element, "customHeight")
                        && attribute(element, "ht").is_some_and(|height| height.parse() == Ok(0.0));
                    self.hidden.extend((is_flat || is_set(element, "hidden")).then_some(self.line));
                }
                "c" => self.is_shared = attribute(element, "t").is_some_and(|kind| kind == "s"),
                "v" => self.is_in_number = self.is_shared,
                _ => {}
            },
            _ => {}
        }
        Ok(())
    }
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
        let kept = ["xf", "font", "fill", "border", "sheet", "definedName", "Relationship"];
        self.count += u64::from(kept.contains(&name.as_ref()));
        if self.count * (Self::BYTES + 2 * self.copied_bytes) > MAX_UNPACKED_BYTES {
            return Err(ImportError::of_file("the workbook has too many styles, sheets or names: save it as CSV"));
        }
        Ok(())
    }
}
