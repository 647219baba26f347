//! The postings behind an answer's marks: counts of the events that name a definition, and the lists of emitters.

use crate::SeenEmitters;
use crate::claims::Claims;
use crate::first_blocks::{Emitter, Fact, ListedFact};
use crate::posting::{Kind, Posting};
use crate::section::{self, Excerpt, Malformed, SectionWriter};
use bytes::Bytes;
use corvid::{Address, Height, PREFETCH_DISTANCE, token::Form};
use ledger::DecoderVersion;
use segment::{Emission, Emissions, Signs, Transfers};

/// A posting, under the number of its definition and its token.
pub type Mark = (Address, u32, Posting);

/// The facts of the signed blocks that a worker has indexed, and the version that the next transfers come from.
pub type Earlier<'a> = (&'a SeenEmitters, DecoderVersion);

/// Counts an event once for each definition that owns one of the addresses that it names, then or later.
///
/// Answers give only a holder's total of undecoded events, so those stand under the zero address.
pub fn of_wallets(claims: &Claims, transfers: &Transfers, mut take: impl FnMut(u32, &Address, &Posting)) {
    let Transfers { irregular, names, undecoded, .. } = transfers;
    let parties =
        undecoded.iter().enumerate().flat_map(|(nth, it)| it.parties.iter().flatten().map(move |it| (nth, it)));
    let (events, parties): (Vec<usize>, Vec<&Address>) = parties.unzip();
    let event_of = |nth: usize| Some((events[nth], undecoded[events[nth]].position.block));
    for (event, owner, from) in owners(claims, parties.into_iter(), event_of) {
        let block = undecoded[event].position.block;
        take(owner, &Address::ZERO, &Posting::one_event(Kind::Undecoded, Form::Other, block, from));
    }
    let mut event = 0;
    let event_of = |nth: usize| {
        event += irregular[event..].iter().take_while(|it| it.names.end <= nth).count();
        irregular.get(event).filter(|it| it.names.contains(&nth)).map(|it| (event, it.position.block))
    };
    for (event, owner, from) in owners(claims, names.iter(), event_of) {
        let it = &irregular[event];
        take(owner, &it.contract, &Posting::one_event(Kind::Irregular, it.form, it.position.block, from));
    }
}

/// Each event's number with each definition that it counts for, and the block from which it does. `event_of` takes the
/// places of `names` in rising order, and gives an event's number and block.
fn owners<'a>(
    claims: &Claims,
    names: impl ExactSizeIterator<Item = &'a Address>,
    mut event_of: impl FnMut(usize) -> Option<(usize, Height)>,
) -> Vec<(usize, u32, Height)> {
    let mut owners = Vec::with_capacity(names.len() / 2);
    claims.on_each(names, |nth, claims| {
        let Some((event, block)) = event_of(nth) else { return };
        for claim in claims.iter().filter(|claim| block < claim.blocks.end) {
            owners.push((event, claim.definition, block.max(claim.blocks.start)));
        }
    });
    owners.chunk_by_mut(|a, b| a.0 == b.0).for_each(<[_]>::sort_unstable);
    owners.dedup_by_key(|&mut (event, definition, _)| (event, definition));
    owners
}

/// At least each contract's first sign of being a token, its first irregular event of each form, and its first undecoded one.
///
/// Some that `seen` has from an earlier block are left out.
pub fn facts(transfers: &Transfers, decoder: DecoderVersion, seen: Option<&SeenEmitters>) -> Vec<Fact> {
    let mut all = Vec::new();
    let mut add = |contract: &Address, block, (is_token, irregular, is_undecoded): (bool, Option<Form>, bool)| {
        let emitter = Emitter::new(contract);
        let kinds = [
            is_token.then_some((Kind::Token, Form::Other)),
            irregular.map(|form| (Kind::Irregular, form)),
            is_undecoded.then_some((Kind::Undecoded, Form::Other)),
        ];
        for &(kind, form) in kinds.iter().flatten() {
            all.push(Fact::of(decoder, emitter, kind, form, block));
        }
    };
    if let Some(emissions @ Emissions { listed, unlisted, contracts }) = &transfers.emissions {
        let listed = seen.map_or_else(|| listed.clone(), |seen| seen.sift(emissions, decoder));
        let address = |it: &Emission<u32>| contracts.get(it.contract).expect("it was sealed with this dictionary");
        let kinds = |signs: Signs| (signs.is_token(), signs.irregular(), signs.is_undecoded());
        unlisted.iter().for_each(|it| add(&it.contract, it.block, kinds(it.signs)));
        for (nth, emission) in listed.iter().enumerate() {
            listed.get(nth + PREFETCH_DISTANCE).inspect(|later| corvid::prefetch(address(later)));
            add(address(emission), emission.block, kinds(emission.signs));
        }
        return all;
    }
    let mut first_rows = vec![Height::MAX; transfers.contracts.len()];
    transfers.rows.iter().rev().for_each(|row| first_rows[row.token as usize] = row.position.block);
    let tokens = transfers.contracts.iter().zip(first_rows).filter(|&(_, block)| block != Height::MAX);
    tokens.for_each(|(contract, block)| add(contract, block, (true, None, false)));
    transfers
        .irregular
        .iter()
        .for_each(|it| add(&it.contract, it.position.block, (it.is_of_token, Some(it.form), false)));
    transfers.undecoded.iter().for_each(|it| add(&it.contract, it.position.block, (false, None, true)));
    all
}

/// What the lists of emitters need of the transfers. Only the first in all of history matters, so those that `earlier` has
/// from a lower block are left out: nine in ten on a long chain.
pub fn of_emitters(transfers: &Transfers, earlier: Option<Earlier<'_>>) -> Vec<ListedFact> {
    let (seen, decoder) = earlier.unzip();
    let mut facts = facts(transfers, decoder.unwrap_or_default(), seen);
    if let Some(seen) = seen {
        // Other workers change the table meanwhile, so it could pass a later fact and turn the file's earliest away.
        Fact::keep_earliest(&mut facts);
        facts = seen.firsts.note(&facts);
    }
    Fact::to_list(decoder.unwrap_or_default(), facts)
}

/// A list of emitters, without the facts that lists of earlier blocks have.
pub fn without_earlier(list: Excerpt, mut earlier: Vec<Excerpt>) -> Result<Bytes, Malformed> {
    let start = list.sources.start;
    let mut writer = SectionWriter::new(start);
    earlier.push(list);
    section::merge(&earlier, |contract, postings| {
        postings.sort_unstable();
        postings.dedup_by_key(|posting| (posting.kind, posting.form));
        postings.retain(|posting| posting.source >= start);
        writer.push(&contract, postings, &[]);
    })?;
    Ok(writer.finish())
}

#[cfg(test)]
mod tests {
    use super::*;
    use ledger::Contracts;

    fn contract(id: u32) -> Address {
        Address::left_padding_from(&id.to_be_bytes())
    }

    /// Each of `count` contracts has an undecoded event in the block `listed`, and one in `unlisted` before it got its ID.
    fn transfers(count: u32, unlisted: Option<Height>, listed: Height) -> Transfers {
        let (signs, mut contracts) =
            ((0..8).map(|bit| Signs(1 << bit)).find(|it| it.is_undecoded()).unwrap(), Contracts::default());
        contracts.extend((0..count).map(contract));
        let unlisted =
            (0..count).filter_map(|id| Some(Emission { contract: contract(id), signs, block: unlisted? })).collect();
        let listed = (0..count).map(|contract| Emission { contract, signs, block: listed }).collect();
        Transfers { emissions: Some(Emissions { listed, unlisted, contracts }), ..Transfers::default() }
    }

    fn blocks(transfers: &Transfers, seen: &SeenEmitters, decoder: u64) -> Vec<Height> {
        of_emitters(transfers, Some((seen, DecoderVersion(decoder)))).iter().map(|fact| fact.posting().source).collect()
    }

    #[test]
    fn an_event_that_an_older_decoder_skipped_does_not_stand_for_one_that_a_newer_skips() {
        let seen = SeenEmitters::default();
        let listed = [(50, 1), (60, 1), (200, 2), (210, 2)]
            .map(|(block, decoder)| blocks(&transfers(1, None, block), &seen, decoder));
        assert_eq!(listed, [vec![50], vec![], vec![200], vec![]]);
    }

    #[test]
    fn a_file_lists_its_earliest_fact_or_none_whatever_another_worker_notes_meanwhile() {
        let (own, others) =
            (transfers(8000, Some(100), 200), facts(&transfers(8000, None, 50), DecoderVersion(0), None));
        let seen = SeenEmitters::default();
        std::thread::scope(|scope| {
            let lister = scope.spawn(|| (0..20).flat_map(|_| blocks(&own, &seen, 0)).all(|block| block == 100));
            while !lister.is_finished() {
                seen.clear();
                seen.firsts.note(&others);
            }
            assert!(lister.join().unwrap());
        });
    }
}
