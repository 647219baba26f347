//! What a file of balances or of transactions has beside the rows that are compared.

use super::amounts::Amounts;
use super::lists::{FirstLines, TokenNames};
use super::titles::Titles;
use super::{File, Lists, labels, totals};
use crate::cell::quoted;
use crate::dates::Written;
use crate::header::Header;
use crate::names::plain;
use crate::unread::{Ignored, says_something};
use crate::{ImportError, Options, TitleLines, Unused, may_be_day, states_a_scale};
use foldhash::HashSet;
use jiff::civil::Date;
use std::cell::LazyCell;

#[derive(Debug, PartialEq, Eq)]
pub struct LeftOut {
    /// The first line of each fund that is not in the lists.
    pub unlisted_funds: FirstLines,
    /// Those that were taken for other funds than the one asked about, the most like it first.
    pub skipped_funds: Vec<String>,
    pub titles: TitleLines,
    /// Those that are harmless if their days are the bound's.
    dated_titles: Vec<DatedTitle>,
    pub unused: Unused,
}

#[derive(Debug, PartialEq, Eq)]
struct DatedTitle {
    line: u64,
    days: Vec<String>,
    text: String,
    /// The ways out of its refusal.
    advice: String,
}

impl LeftOut {
    /// Refuses a file whose totals, each with its line and label, do not add up, or that has text which the user has not named.
    pub(super) fn check<const N: usize>(
        file: File,
        header: &Header<N>,
        (mut totals, amounts): (Vec<(u64, String)>, &Amounts),
        mut first_lines: FirstLines,
    ) -> Result<Self, ImportError> {
        totals.sort_unstable();
        totals::check(file, &Vec::from_iter(totals.iter().map(|&(line, _)| line)), amounts)?;
        let (lists, mut dated_titles) = (file.lists, Vec::new());
        let titles = LazyCell::new(|| Titles::about(first_lines.keys().map(String::as_str)));
        let ignored = Ignored::by(file.options);
        let is_harmless = |line, text: &str| {
            let Some(days) = titles.days_in(text) else { return false };
            if !days.is_empty() && !ignored.has(text) {
                dated_titles.push(DatedTitle {
                    line,
                    days,
                    text: quoted(text),
                    advice: ignored.advice(&[text.into()]),
                });
            }
            true
        };
        check_outside_text(header, file.options, is_harmless, labels::unread(totals, lists), lists)?;
        drop(titles);
        if first_lines.is_empty() {
            return Err(ImportError::of_file("there are no rows but totals"));
        }
        let listed: HashSet<&str> = lists.funds.iter().copied().collect();
        first_lines.retain(|fund, _| !listed.contains(fund.as_str()));
        Ok(Self {
            unlisted_funds: first_lines,
            skipped_funds: Vec::new(),
            titles: header.title_lines(),
            dated_titles,
            unused: Unused::by(header, file.options),
        })
    }

    pub fn has_dated_titles(&self) -> bool {
        !self.dated_titles.is_empty()
    }

    /// Refuses a title with another date than the `day` that ends at the bound, if one does.
    pub fn check_dated_titles(&self, day: Option<Date>) -> Result<(), ImportError> {
        let is_ambiguous = |text: &String| Written::parse(text).is_ok_and(|it| it.is_ambiguous());
        let is_the_day = |text: &String| day.is_some_and(|day| may_be_day(text, day)) && !is_ambiguous(text);
        let other = self.dated_titles.iter().find(|it| !it.days.iter().all(is_the_day));
        let Some(DatedTitle { line, days, text, advice }) = other else { return Ok(()) };
        let doubt = match day {
            _ if days.iter().any(is_ambiguous) => "has a date whose day and month could be in either order".into(),
            Some(day) => format!("has a date or a number that is not the bound's day, {day}"),
            None => "has a date or a number, while the bound (--at) is not the end of a day".into(),
        };
        Err(ImportError::at(*line, format!("{text} is not read, and {doubt}. {advice}")))
    }

    /// Takes the unlisted funds for others than `fund`, if the user names them. Any of them could be a typo for it.
    pub fn skip_unlisted_beside(&mut self, fund: &str, options: &Options) -> Result<(), ImportError> {
        let mut others: Vec<_> = self.unlisted_funds.iter().map(|(name, &line)| (line, name.clone())).collect();
        let own = plain(fund);
        others.sort_by_cached_key(|(_, name)| strsim::osa_distance(&plain(name), &own));
        let doubt = format!("may be meant for the fund {}", quoted(fund));
        Ignored::by(options).check(others.iter().cloned(), &doubt)?;
        self.skipped_funds = others.into_iter().map(|(_, name)| name).collect();
        self.unlisted_funds.clear();
        Ok(())
    }
}

/// Refuses titles, remarks and `labels` that the user has not named, but no title that `is_harmless` on its line.
pub(super) fn check_outside_text<const N: usize>(
    header: &Header<N>,
    options: &Options,
    mut is_harmless: impl FnMut(u64, &str) -> bool,
    labels: impl Iterator<Item = (u64, String)>,
    lists: Lists,
) -> Result<(), ImportError> {
    let tokens = TokenNames::new(lists);
    let titles = header.titles.iter().filter_map(|title| {
        let (text, may_be_row) = (title.joined(), title.values().any(|cell| tokens.knows(cell)));
        (says_something(&text) && (may_be_row || !is_harmless(title.line, &text))).then_some((title.line, text))
    });
    let doubt = "could change what the books mean, as \"in thousands\" or a row above the header would";
    Ignored::by(options).check(titles.chain(labels), doubt)?;
    let remarks = header.remarks.iter().map(|it| (header.row.line, it.clone()));
    let doubt = "could change what the books mean. It stands in a comment, a text box, or the page's header or footer";
    Ignored::by(options).check(remarks, doubt)?;
    let scales = header.scales.iter().map(|it| (header.row.line, it.clone()));
    let or_a_date = if options.doubts_other_sheets() { " or another date" } else { "" };
    let doubt = format!("may give the amounts a scale{or_a_date}. It is the sheet's name, or stands on another sheet");
    Ignored::by(options).check(scales, &doubt)?;
    let names = options.file_names.iter().filter(|it| states_a_scale(it)).map(|it| (header.row.line, it.clone()));
    Ignored::by(options).check(names, "may give the amounts a scale. It is a file's name")?;
    let formats = header.formats.iter().filter(|format| !format.only_adds_a_unit(|word| tokens.knows(word)));
    let doubt = "may show another amount than its cell holds, as one in thousands or with another sign does";
    Ignored::by(options).check(formats.map(|format| (format.line, format.name())), doubt)
}
