//! Takes postings in any order, and makes sections of them.

use super::memory::Charge;
use crate::order::{Detail, Extent};
use crate::posting::{ItemPosting, Posting};
use crate::section::{SectionWriter, rank};
use bytes::Bytes;
use corvid::{Address, PREFETCH_DISTANCE, U256, prefetch};

struct Draft {
    token: Address,
    item: Option<U256>,
    posting: Posting,
}

impl Draft {
    /// It lies in up to three lines of the cache.
    #[inline(always)]
    fn prefetch(&self) {
        prefetch(&self.token);
        prefetch(&self.item);
        prefetch(&self.posting);
    }
}

pub struct Drafts<'a> {
    extent: Extent,
    charge: &'a Charge,
    /// Whether the charge was refused. Nothing more is kept then.
    pub is_stopped: bool,
    /// So many are sorted together.
    most: usize,
    drafts: Vec<Draft>,
    sections: Vec<Bytes>,
}

impl<'a> Drafts<'a> {
    pub fn new(extent: Extent, most: usize, charge: &'a Charge) -> Self {
        Self { extent, charge, is_stopped: false, most, drafts: Vec::new(), sections: Vec::new() }
    }

    #[inline]
    pub fn push(&mut self, token: Address, item: Option<U256>, posting: Posting) {
        self.drafts.push(Draft { token, item, posting });
        if self.drafts.len() == self.most {
            self.write();
        }
    }

    /// Each has been summed by itself, unless every leg is wanted.
    pub fn finish(mut self) -> Vec<Bytes> {
        self.write();
        self.sections
    }

    fn write(&mut self) {
        let Self { extent, charge, is_stopped, drafts, sections, .. } = self;
        if *is_stopped {
            return drafts.clear();
        }
        // Tokens seldom share their first 32 bits, and whole words sort several times faster than addresses.
        let mut order = Vec::from_iter(drafts.iter().zip(0..).map(|(it, nth)| rank(&it.token).0 >> 32 << 32 | nth));
        order.sort_unstable();
        let draft = |place: &u64| &drafts[*place as u32 as usize];
        let (mut writer, mut own, mut items) = (SectionWriter::new(extent.span.start), Vec::new(), Vec::new());
        let (mut later, mut close) = (order.iter().skip(PREFETCH_DISTANCE), Vec::new());
        for places in order.chunk_by(|a, b| a >> 32 == b >> 32) {
            close.clear();
            let (first, mut is_one_token) = (&draft(&places[0]).token, true);
            for place in places {
                later.next().map(draft).into_iter().for_each(Draft::prefetch);
                is_one_token &= rank(&draft(place).token) == rank(first);
                close.push(draft(place));
            }
            if !is_one_token {
                close.sort_by_key(|it| rank(&it.token));
            }
            for same in close.chunk_by(|a, b| is_one_token || a.token == b.token) {
                for &&Draft { item, posting, .. } in same {
                    match item {
                        Some(id) => items.push((id, posting)),
                        None => own.push(posting),
                    }
                }
                if extent.detail != Detail::Legs {
                    add_up(extent, &mut own, |_| (), |it| it);
                    add_up(extent, &mut items, |it: &ItemPosting| it.0, |it| &mut it.1);
                }
                writer.push(&same[0].token, &own, &items);
                own.clear();
                items.clear();
            }
        }
        let section = writer.finish();
        *is_stopped = !charge.add(section.len());
        sections.extend(Some(section).filter(|section| !section.is_empty()));
        drafts.clear();
    }
}

/// Leaves one posting of each asset, kind and form, and one more for each later block at which some take effect.
#[inline]
fn add_up<T: Copy, K: Ord>(
    extent: &Extent,
    all: &mut Vec<T>,
    asset: impl Fn(&T) -> K,
    posting: impl Fn(&mut T) -> &mut Posting,
) {
    let later = |it: &Posting| if it.effective < extent.span.end { 0 } else { it.effective };
    let group = |&(mut it): &T| {
        let (asset, it) = (asset(&it), posting(&mut it));
        (asset, later(it), it.kind, it.form)
    };
    all.sort_unstable_by_key(group);
    all.dedup_by(|next, sum| {
        let is_same = group(next) == group(sum);
        if is_same {
            posting(sum).add(posting(next));
        }
        is_same
    });
    all.retain_mut(|it| {
        let sum = posting(it);
        sum.effective = later(sum).max(sum.source);
        extent.detail.keeps(sum)
    });
}
