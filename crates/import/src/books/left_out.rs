//! What a file of balances or of transactions has beside the rows that are compared.

use super::amounts::Amounts;
use super::lists::TokenNames;
use super::{File, Lists, labels, totals};
use crate::cell::quoted;
use crate::header::Header;
use crate::names::plain;
use crate::unread::{Ignored, says_something};
use crate::{ImportError, Options, TitleLines, Unused};
use foldhash::HashSet;
use std::collections::BTreeMap;

#[derive(Debug, PartialEq, Eq)]
pub struct LeftOut {
    /// The first line of each fund that is not in the lists.
    pub unlisted_funds: BTreeMap<String, u64>,
    /// Those that were taken for other funds than the one asked about, the most like it first.
    pub skipped_funds: Vec<String>,
    pub titles: TitleLines,
    pub unused: Unused,
}

impl LeftOut {
    /// Refuses a file whose totals, each with its line and label, do not add up, or that has text which the user has not named.
    pub(super) fn check<'a, const N: usize>(
        file: File,
        header: &Header<N>,
        (mut totals, amounts): (Vec<(u64, String)>, &Amounts),
        lines_of_funds: impl ExactSizeIterator<Item = (&'a String, impl Iterator<Item = u32>)>,
        lists: Lists,
    ) -> Result<Self, ImportError> {
        totals.sort_unstable();
        totals::check(file, &Vec::from_iter(totals.iter().map(|&(line, _)| line)), amounts)?;
        check_outside_text(header, file.options, labels::unread(totals, lists), lists)?;
        if lines_of_funds.len() == 0 {
            return Err(ImportError::of_file("there are no rows but totals"));
        }
        let listed: HashSet<&str> = lists.funds.iter().copied().collect();
        let unlisted = lines_of_funds.filter(|(fund, _)| !listed.contains(fund.as_str()));
        let unlisted_funds = unlisted.filter_map(|(fund, lines)| Some((fund.clone(), lines.min()?.into()))).collect();
        Ok(Self {
            unlisted_funds,
            skipped_funds: Vec::new(),
            titles: header.title_lines(),
            unused: Unused::by(header, file.options),
        })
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

/// Refuses titles, remarks and `labels` that the user has not named.
pub(super) fn check_outside_text<const N: usize>(
    header: &Header<N>,
    options: &Options,
    labels: impl Iterator<Item = (u64, String)>,
    lists: Lists,
) -> Result<(), ImportError> {
    let titles = header.titles.iter().map(|title| (title.line, title.joined())).filter(|it| says_something(&it.1));
    let doubt = "could change what the books mean, as \"in thousands\" or a row above the header would";
    Ignored::by(options).check(titles.chain(labels), doubt)?;
    let remarks = header.remarks.iter().map(|it| (header.row.line, it.clone()));
    let doubt = "could change what the books mean. It stands in a comment, a text box, or the page's header or footer";
    Ignored::by(options).check(remarks, doubt)?;
    let tokens = TokenNames::new(lists);
    let formats = header.formats.iter().filter(|format| !format.only_adds_a_unit(|word| tokens.knows(word)));
    let doubt = "may show another amount than its cell holds, as one in thousands or with another sign does";
    Ignored::by(options).check(formats.map(|format| (format.line, format.name())), doubt)
}
