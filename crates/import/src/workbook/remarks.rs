//! The text that a sheet shows outside its cells: comments, text boxes, and the page's header and footer.

use crate::unread::says_something;
use quick_xml::{escape::resolve_predefined_entity, events::Event};
use std::collections::BTreeSet;

/// In bytes. Excel allows 255 characters. A longer one is not taken apart, which would need many times its size.
const LONGEST_PAGE_HEADER: usize = 4096;

/// Follows one part of a workbook.
#[derive(Default)]
pub struct Remarks {
    pub found: BTreeSet<String>,
    /// The one that is being read.
    open: Option<String>,
}

#[derive(PartialEq)]
enum Kind {
    Plain,
    OfPage,
}

impl Kind {
    fn of(element: &str) -> Option<Self> {
        match element {
            "comment" | "txBody" => Some(Self::Plain),
            "oddHeader" | "oddFooter" | "evenHeader" | "evenFooter" | "firstHeader" | "firstFooter" => {
                Some(Self::OfPage)
            }
            _ => None,
        }
    }
}

impl Remarks {
    pub fn add(&mut self, event: &Event<'_>) {
        match (event, &mut self.open) {
            (Event::Start(element), None) => {
                self.open = Kind::of(element.local_name().as_ref()).map(|_| String::new());
            }
            (Event::Text(more), Some(text)) => text.push_str(more),
            (Event::CData(more), Some(text)) => text.push_str(more),
            (Event::GeneralRef(name), Some(text)) => match name.resolve_char_ref() {
                Ok(Some(letter)) => text.push(letter),
                _ => text.push_str(resolve_predefined_entity(name).unwrap_or(" ")),
            },
            (Event::End(element), Some(text)) => match Kind::of(element.local_name().as_ref()) {
                Some(kind) => {
                    let has_fields = kind == Kind::OfPage && text.len() <= LONGEST_PAGE_HEADER;
                    let text = if has_fields { without_fields(text) } else { text.trim().into() };
                    self.found.extend(says_something(&text).then_some(text));
                    self.open = None;
                }
                None if element.local_name().as_ref() == "p" => text.push(' '),
                None => {}
            },
            _ => {}
        }
    }
}

/// Leaves out the codes for fonts and fields, and the words of a page number, which spreadsheets add unasked.
fn without_fields(header: &str) -> String {
    let mut parts = header.split('&');
    let after_code = |part| match str::split_at_checked(part, 1) {
        Some(("\"", font)) => font.split_once('"').map_or(font, |(_, rest)| rest),
        Some(("K", colour)) => colour.get(6..).unwrap_or(""),
        Some((code, rest)) if code.starts_with(|it: char| it.is_ascii_alphabetic()) => rest,
        _ => str::trim_start_matches(part, |it: char| it.is_ascii_digit()),
    };
    let words = parts.next().into_iter().chain(parts.map(after_code)).flat_map(str::split_whitespace);
    words.filter(|word| !matches!(*word, "Page" | "of")).collect::<Vec<_>>().join(" ")
}
