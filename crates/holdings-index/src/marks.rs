//! The postings behind an answer's marks: counts of the events that name a definition, and the lists of emitters.

use crate::claims::Claims;
use crate::first_blocks::{Emitter, Fact, FirstBlocks};
use crate::posting::{Kind, Posting};
use crate::section::{self, Excerpt, Malformed, SectionWriter, rank};
use bytes::Bytes;
use corvid::{Address, Height, token::Form};
use itertools::Itertools;
use ledger::DecoderVersion;
use segment::Transfers;

/// A posting, under the number of its definition and its token.
pub type Mark = (Address, u32, Posting);

/// The facts of the signed blocks that a worker has indexed, and the version that the next transfers come from.
pub type Earlier<'a> = (&'a FirstBlocks, DecoderVersion);

/// Counts an event once for each definition that owns one of the addresses that it names, then or later.
///
/// Answers give only a holder's total of undecoded events, so those stand under the zero address.
pub fn of_wallets(claims: &Claims, transfers: &Transfers) -> Vec<Mark> {
    let Transfers { irregular, names, undecoded, .. } = transfers;
    let parties =
        undecoded.iter().enumerate().flat_map(|(nth, it)| it.parties.iter().flatten().map(move |it| (nth, it)));
    let (events, parties): (Vec<usize>, Vec<&Address>) = parties.unzip();
    let (mut of_parties, mut of_names) = (Vec::new(), Vec::new());
    claims.on_each(parties.into_iter(), |nth, claims| of_parties.extend(claims.iter().map(|&claim| (nth, claim))));
    claims.on_each(names.iter(), |nth, claims| of_names.extend(claims.iter().map(|&claim| (nth, claim))));
    let undecoded = of_parties.into_iter().map(|(nth, claim)| {
        let block = undecoded[events[nth]].position.block;
        ((events[nth], Address::ZERO, Kind::Undecoded, Form::Other, block), claim)
    });
    let mut event = 0;
    let irregular = of_names.into_iter().filter_map(|(nth, claim)| {
        event += irregular[event..].iter().take_while(|it| it.names.end <= nth).count();
        let it = irregular.get(event).filter(|it| it.names.contains(&nth))?;
        Some(((event, it.contract, Kind::Irregular, it.form, it.position.block), claim))
    });
    let (mut marks, mut owners) = (Vec::new(), Vec::new());
    for ((_, token, kind, form, source), named) in &undecoded.chain(irregular).chunk_by(|(event, _)| *event) {
        let claims = named.map(|(_, claim)| claim).filter(|claim| source < claim.blocks.end);
        owners.extend(claims.map(|claim| (claim.definition, source.max(claim.blocks.start))));
        owners.sort_unstable();
        owners.dedup_by_key(|&mut (definition, _)| definition);
        marks
            .extend(owners.drain(..).map(|(owner, from)| (token, owner, Posting::one_event(kind, form, source, from))));
    }
    marks
}

/// That a contract emitted an event of some kind and form in a block.
pub type Emission<'a> = (&'a Address, Kind, Form, Height);

/// At least each contract's first sign of being a token, its first irregular event of each form, and its first undecoded one.
pub fn emissions(transfers: &Transfers) -> Vec<Emission<'_>> {
    let mut all = Vec::new();
    if let Some(emissions) = &transfers.emissions {
        all.reserve(emissions.len() * 3 / 2);
        for segment::Emission { contract, signs, block } in emissions {
            all.extend(signs.is_token().then_some((contract, Kind::Token, Form::Other, *block)));
            all.extend(signs.irregular().map(|form| (contract, Kind::Irregular, form, *block)));
            all.extend(signs.is_undecoded().then_some((contract, Kind::Undecoded, Form::Other, *block)));
        }
        return all;
    }
    let mut first_rows = vec![Height::MAX; transfers.contracts.len()];
    transfers.rows.iter().rev().for_each(|row| first_rows[row.token as usize] = row.position.block);
    let tokens = transfers.contracts.iter().zip(first_rows).filter(|&(_, block)| block != Height::MAX);
    all.extend(tokens.map(|(contract, block)| (contract, Kind::Token, Form::Other, block)));
    for it in &transfers.irregular {
        all.extend(it.is_of_token.then_some((&it.contract, Kind::Token, Form::Other, it.position.block)));
        all.push((&it.contract, Kind::Irregular, it.form, it.position.block));
    }
    all.extend(transfers.undecoded.iter().map(|it| (&it.contract, Kind::Undecoded, Form::Other, it.position.block)));
    all
}

/// What the lists of emitters need of the transfers. Only the first in all of history matters, so those that `earlier` has
/// from a lower block are left out: nine in ten on a long chain.
pub fn of_emitters(transfers: &Transfers, earlier: Option<Earlier<'_>>) -> Vec<(Address, Posting)> {
    let (events, none) = (emissions(transfers), FirstBlocks::default());
    let (known, decoder) = earlier.unwrap_or((&none, DecoderVersion(0)));
    let facts = events.iter().map(|&(contract, kind, form, block)| Fact::new(decoder, contract, kind, form, block));
    let places = known.note(&facts.collect_vec()).into_iter().sorted_unstable();
    let mut firsts = places
        .map(|nth| events[nth])
        .map(|(it, kind, form, block)| (Emitter::new(it).token(), kind, form, block))
        .collect_vec();
    firsts.sort_unstable_by_key(|&(contract, kind, form, block)| (rank(&contract), kind, form, block));
    firsts.dedup_by_key(|&mut (contract, kind, form, _)| (contract, kind, form));
    let mark = |(contract, kind, form, at)| (contract, Posting::one_event(kind, form, at, at));
    firsts.into_iter().map(mark).collect()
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
