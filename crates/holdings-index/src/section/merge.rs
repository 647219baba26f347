//! Reads several sections as one, in the order of their tokens.

use super::read::{Entry, SectionHead};
use super::{Excerpt, Malformed, rank};
use crate::posting::{ItemPosting, Posting};
use corvid::Address;
use std::hint::select_unpredictable;

/// A token, and then the number of the reader that has come to it.
type Head = (u128, u64);

/// That of a reader that is at its end.
const LAST: Head = (u128::MAX, u64::MAX);

#[inline(always)]
fn head(entry: &Entry<'_>, reader: usize) -> Result<Head, Malformed> {
    let (high, middle, low) = rank(&entry.token()?);
    Ok((u128::from(high) << 64 | u128::from(middle), u64::from(low) << 32 | reader as u64))
}

/// A tournament tree: the readers' heads are its second half, and each node before those is the lower of its children.
///
/// Unlike a heap, it takes no branch that depends on the tokens.
struct Heads(Vec<Head>);

impl Heads {
    #[inline(always)]
    fn set(&mut self, reader: usize, mut head: Head) {
        let mut at = self.0.len() / 2 + reader;
        self.0[at] = head;
        while at > 1 {
            let other = self.0[at ^ 1];
            let is_lower = (other.0 < head.0) | ((other.0 == head.0) & (other.1 < head.1));
            head = (select_unpredictable(is_lower, other.0, head.0), select_unpredictable(is_lower, other.1, head.1));
            at /= 2;
            self.0[at] = head;
        }
    }
}

/// Calls `each` for every token in rising order, with its own postings from all the excerpts.
pub fn merge(excerpts: &[Excerpt], mut each: impl FnMut(Address, &mut Vec<Posting>)) -> Result<(), Malformed> {
    merge_as::<false>(excerpts, |token, postings, _| each(token, postings))
}

/// The same, with the postings of the token's items too. Those are in no order.
pub fn merge_with_items(
    excerpts: &[Excerpt],
    each: impl FnMut(Address, &mut Vec<Posting>, &mut Vec<ItemPosting>),
) -> Result<(), Malformed> {
    merge_as::<true>(excerpts, each)
}

fn merge_as<const WITH_ITEMS: bool>(
    excerpts: &[Excerpt],
    mut each: impl FnMut(Address, &mut Vec<Posting>, &mut Vec<ItemPosting>),
) -> Result<(), Malformed> {
    let (mut readers, mut heads) = (Vec::new(), Heads(vec![LAST; 2 * excerpts.len().max(1)]));
    for Excerpt { section, sources } in excerpts.iter().filter(|excerpt| !excerpt.section.is_empty()) {
        let start = SectionHead::read(section)?;
        let mut entries = start.entries();
        let first = entries.take()?.ok_or(Malformed)?;
        heads.set(readers.len(), head(&first, readers.len())?);
        readers.push((first, entries, start.origin, *sources));
    }
    let (mut postings, mut items) = (Vec::new(), Vec::new());
    while heads.0[1] != LAST {
        let lowest = heads.0[1];
        let nth = lowest.1 as u32 as usize;
        let (entry, entries, origin, sources) = &mut readers[nth];
        let (token, mut next) = (entry.token()?, LAST);
        entry.read_postings(*origin, *sources, &mut postings)?;
        if WITH_ITEMS {
            entry.read_items(*origin, *sources, &mut items)?;
        }
        if let Some(following) = entries.take()? {
            (*entry, next) = (following, head(&following, nth)?);
        }
        if next <= lowest {
            return Err(Malformed);
        }
        heads.set(nth, next);
        let is_same = heads.0[1] != LAST && (heads.0[1].0, heads.0[1].1 >> 32) == (lowest.0, lowest.1 >> 32);
        if !(is_same || (postings.is_empty() && items.is_empty())) {
            each(token, &mut postings, &mut items);
            postings.clear();
            items.clear();
        }
    }
    Ok(())
}
