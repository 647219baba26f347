//! The number formats that a sheet's conditional formatting can give its cells. Any of its rules may come to apply.

use super::survey::{attribute, column_of, unescaped};
use quick_xml::events::Event;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

/// A rectangle of cells.
pub struct Area {
    pub places: RangeInclusive<usize>,
    pub lines: RangeInclusive<u64>,
}

impl Area {
    /// One such as `C2:C9`, `C2`, `C:C` or `2:9`.
    fn parse(text: &str) -> Self {
        let text = text.replace('$', "");
        let (first, last) = text.split_once(':').unwrap_or((&text, &text));
        let place = |cell| Some(column_of(cell).checked_sub(1)? as usize);
        let line = |cell: &str| cell.trim_start_matches(char::is_alphabetic).parse().ok();
        let [mut places, mut lines] = [
            [place(first).unwrap_or(0) as u64, place(last).unwrap_or(usize::MAX) as u64],
            [line(first).unwrap_or(0), line(last).unwrap_or(u64::MAX)],
        ];
        places.sort_unstable();
        lines.sort_unstable();
        Self { places: places[0] as usize..=places[1] as usize, lines: lines[0]..=lines[1] }
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Format {
    /// The place of a differential style in the workbook's list.
    Listed(usize),
    Code(Arc<str>),
}

/// The rules for some cells.
#[derive(Default)]
pub struct Rules {
    /// With spaces between.
    areas: String,
    pub formats: BTreeSet<Format>,
}

impl Rules {
    pub fn areas(&self) -> impl Iterator<Item = Area> {
        self.areas.split_whitespace().map(Area::parse)
    }
}

/// Follows one part of a workbook.
#[derive(Default)]
pub struct Conditional {
    pub found: Vec<Rules>,
    open: Option<Rules>,
    /// Excel's later kinds of rule have their areas in an element, and their styles in place.
    is_in_areas: bool,
}

impl Conditional {
    pub fn add(&mut self, event: &Event<'_>) {
        const RULES: &str = "conditionalFormatting";
        match (event, &mut self.open) {
            (Event::Start(element), None) if element.local_name().as_ref() == RULES => {
                let areas = attribute(element, "sqref").unwrap_or_default().into();
                self.open = Some(Rules { areas, ..Rules::default() });
            }
            (Event::Start(element), Some(rules)) => {
                let listed = attribute(element, "dxfId").and_then(|id| id.parse().ok()).map(Format::Listed);
                let own = attribute(element, "formatCode").map(|code| Format::Code(unescaped(&code)));
                rules.formats.extend(listed.or(own));
                self.is_in_areas = element.local_name().as_ref() == "sqref";
            }
            (Event::Text(areas), Some(rules)) if self.is_in_areas => rules.areas.extend([" ", areas]),
            (Event::End(element), Some(_)) if element.local_name().as_ref() == RULES => {
                self.found.extend(self.open.take().filter(|rules| !rules.formats.is_empty()));
            }
            _ => {}
        }
    }
}
