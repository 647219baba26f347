//! Suspects in the form of a section, as a tree stores them. Each is a posting whose amount names a wallet and a tally.

use super::{Dip, Tally};
use crate::Amount;
use crate::definition::Definition;
use crate::posting::{Kind, Posting};
use crate::section::{self, Excerpt, Malformed, SectionWriter};
use bytes::Bytes;
use corvid::{Address, Asset, Span, token::Form};
use itertools::Itertools;

/// Those of [`Tally::Transfers`] come second, so that a question reads them only for tokens that are counted so.
pub type Sections = [Bytes; 2];

/// Of some uncovered dips, in order, those that concern a definition's piece.
pub fn write(definition: &Definition, span: Span, dips: &[Dip]) -> Sections {
    let mut all = [Vec::new(), Vec::new()];
    let mut stakes = (0..).zip(&*definition.stakes).dedup_by(|a, b| a.1.wallet == b.1.wallet);
    while let Some((place, stake)) = stakes.next().filter(|_| !dips.is_empty()) {
        let own = dips[dips.partition_point(|it| it.wallet < stake.wallet)..].iter();
        for dip in own.take_while(|it| it.wallet == stake.wallet) {
            let block = dip.blocks[0].max(span.start);
            let amount = Amount::from_small(place * Tally::ALL.len() as i128 + dip.tally as i128);
            let posting = Posting { amount, ..Posting::one_event(Kind::In, Form::Transfer, block, block) };
            let is_within = block < span.end && block <= dip.blocks[1];
            all[usize::from(dip.tally == Tally::Transfers)].extend(is_within.then_some((dip.asset, posting)));
        }
    }
    all.map(|all| section_of(all, span))
}

/// Those of some pieces as those of one.
pub fn joined(pieces: &[(Span, [&[u8]; 2])], span: Span) -> Result<Sections, Malformed> {
    let join = |nth: usize| {
        let excerpt = |(sources, both): &(Span, [&[u8]; 2])| Excerpt {
            section: Bytes::copy_from_slice(both[nth]),
            sources: *sources,
        };
        let mut all = Vec::new();
        each_posting(&pieces.iter().map(excerpt).collect_vec(), |asset, posting| all.push((asset, posting)))?;
        Ok(section_of(all, span))
    };
    Ok([join(0)?, join(1)?])
}

/// Gives each with its wallet.
pub fn each(
    definition: &Definition,
    excerpts: &[Excerpt],
    mut take: impl FnMut(Asset, Address, Tally),
) -> Result<(), Malformed> {
    let mut are_sound = true;
    each_posting(excerpts, |asset, posting| {
        let number = posting.amount.as_small().and_then(|it| usize::try_from(it).ok()).unwrap_or(usize::MAX);
        match definition.stakes.get(number / Tally::ALL.len()) {
            Some(stake) => take(asset, stake.wallet, Tally::ALL[number % Tally::ALL.len()]),
            None => are_sound = false,
        }
    })?;
    if are_sound { Ok(()) } else { Err(Malformed) }
}

fn each_posting(excerpts: &[Excerpt], mut take: impl FnMut(Asset, Posting)) -> Result<(), Malformed> {
    section::merge_with_items(excerpts, |token, own, items| {
        own.iter().for_each(|&it| take(token.into(), it));
        items.iter().for_each(|&(id, it)| take(Asset::item(token, id), it));
    })
}

/// It has each suspect once, at its first block.
fn section_of(mut all: Vec<(Asset, Posting)>, span: Span) -> Bytes {
    all.sort_unstable_by_key(|(asset, it)| (*asset, it.amount, it.source));
    all.dedup_by_key(|(asset, it)| (*asset, it.amount));
    let mut writer = SectionWriter::new(span.start);
    for same in all.chunk_by(|a, b| a.0.token == b.0.token) {
        let own = same.iter().filter(|it| it.0.token_id.is_none()).map(|it| it.1).collect_vec();
        let items = same.iter().filter_map(|(asset, it)| Some((asset.token_id?.0, *it))).collect_vec();
        writer.push(&same[0].0.token, &own, &items);
    }
    writer.finish()
}
