//! Decides which of the names in a reconciliation's options are meant for a file that comes beside the books.
//!
//! What is only a note in the books may be a contract's address in a list of spam, or the scale of some prices.

use crate::Options;
use crate::cell::argument;
use crate::header::{Column, Header, is_numbered, same_words};

pub(crate) const OF_PRICES: &str = "prices:";
pub(crate) const OF_EXCLUDED: &str = "exclude:";

/// How a refusal spells out the options of such a file. It is empty for any other.
#[derive(Clone, Debug, Default)]
pub struct Scope {
    /// What stands before a name that is meant for this file alone.
    pub(crate) prefix: &'static str,
    /// The text to ignore, as it was given for all the files.
    pub(crate) all_text: Option<Box<[String]>>,
}

/// The names in the options that fit nothing in the books, and so must be meant for another file.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Unused {
    columns: Vec<String>,
    text: Vec<String>,
}

impl Unused {
    pub(crate) fn by<const N: usize>(books: &Header<N>, options: &Options) -> Self {
        let is_heading = |name: &str| is_numbered(name) || books.row.cells.iter().any(|it| same_words(it, name));
        let texts = Vec::from_iter(books.outside_text());
        let is_text = |name: &str| texts.iter().any(|text| same_words(text, name));
        Self {
            columns: options.ignore_columns.iter().filter(|name| !is_heading(name)).cloned().collect(),
            text: options.ignore_text.iter().filter(|name| !is_text(name)).cloned().collect(),
        }
    }
}

impl Options {
    /// Those of a file with `columns`. One of these is ignored only if its name has the `prefix`.
    pub(crate) fn beside(&self, unused: &Unused, prefix: &'static str, columns: &[Column]) -> Self {
        let own = |name: &String| Some(name.trim().strip_prefix(prefix)?.to_owned());
        let notes = unused.columns.iter().filter(|name| !columns.iter().any(|column| column.is_headed(name)));
        Self {
            ignore_columns: self.ignore_columns.iter().filter_map(own).chain(notes.cloned()).collect(),
            ignore_text: self.ignore_text.iter().filter_map(own).chain(unused.text.clone()).collect(),
            sheet: self.sheet.clone(),
            scope: Scope { prefix, all_text: Some(self.ignore_text[..].into()) },
            ..Self::default()
        }
    }

    /// Each sheet that is named, with the prefix of its file. A sheet's name may have a bar, but never a colon.
    fn sheets(&self) -> Vec<(&'static str, &str)> {
        let (mut rest, mut sheets) = (self.sheet.as_deref().unwrap_or_default(), Vec::new());
        let last_prefix = |text: &str| {
            let places = [OF_PRICES, OF_EXCLUDED].into_iter().filter_map(|it| Some((text.rfind(it)?, it)));
            places.max().filter(|&(at, _)| at == 0 || text[..at].ends_with(Self::BETWEEN_TEXTS))
        };
        while let Some((at, prefix)) = last_prefix(rest) {
            sheets.insert(0, (prefix, &rest[at + prefix.len()..]));
            rest = &rest[..at.saturating_sub(1)];
        }
        (!rest.is_empty()).then_some(("", rest)).into_iter().chain(sheets).collect()
    }

    /// The one that is named for this file.
    pub(crate) fn own_sheet(&self) -> Option<&str> {
        self.sheets().into_iter().rfind(|it| it.0 == self.scope.prefix).map(|it| it.1)
    }

    /// The option that names a sheet for this file, and keeps those of the others.
    pub(crate) fn naming_sheet(&self, name: &str) -> String {
        let mut sheets = self.sheets();
        sheets.retain(|it| it.0 != self.scope.prefix);
        sheets.push((self.scope.prefix, name));
        sheets.sort_unstable();
        let all = Vec::from_iter(sheets.into_iter().map(|(prefix, name)| [prefix, name].concat()));
        format!("--sheet {}", argument(&all.join(&Self::BETWEEN_TEXTS.to_string())))
    }

    /// Books are checked against the chain. Nothing checks prices, so whatever their other sheets say must be named.
    pub(crate) fn doubts_other_sheets(&self) -> bool {
        self.scope.prefix == OF_PRICES
    }
}
