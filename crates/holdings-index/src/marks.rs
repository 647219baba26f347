//! The postings behind an answer's marks: counts of the events that name a definition, and the list of emitters.

use crate::claims::Claims;
use crate::first_blocks::{Fact, FirstBlocks};
use crate::posting::{Kind, Posting};
use corvid::{Address, Height, token::Form};
use foldhash::HashSet;
use segment::Transfers;

/// A posting, under the number of its definition and its token.
pub type Mark = (Address, u32, Posting);

/// Counts an event once for each definition that owns one of the addresses that it names, then or later.
///
/// Answers give only a holder's total of undecoded events, so those stand under the zero address.
pub fn of_wallets(claims: &Claims, transfers: &Transfers) -> Vec<Mark> {
    let (mut marks, mut owners) = (Vec::new(), Vec::new());
    let mut count = |token, kind, form, source: Height, names: &mut dyn Iterator<Item = &Address>| {
        let claims = names.flat_map(|name| claims.on(name)).filter(|claim| source < claim.blocks.end);
        owners.extend(claims.map(|claim| (claim.definition, source.max(claim.blocks.start))));
        owners.sort_unstable();
        owners.dedup_by_key(|&mut (definition, _)| definition);
        marks
            .extend(owners.drain(..).map(|(owner, from)| (token, owner, Posting::one_event(kind, form, source, from))));
    };
    for event in &transfers.undecoded {
        count(Address::ZERO, Kind::Undecoded, Form::Other, event.position.block, &mut event.parties.iter().flatten());
    }
    for event in &transfers.irregular {
        let names = &mut transfers.names[event.names.clone()].iter();
        count(event.contract, Kind::Irregular, event.form, event.position.block, names);
    }
    marks
}

/// Each contract's first event of each kind, for the definition with the number `emitters`.
///
/// Only the first in all of history matters, so those that `earlier` has from a lower block are left out: nine in ten on
/// a long chain. Undecoded events stay, since `earlier` knows no decoder version.
pub fn of_emitters(emitters: u32, transfers: &Transfers, earlier: Option<&FirstBlocks>) -> Vec<Mark> {
    let mut transferred = vec![false; transfers.contracts.len()];
    let rows = transfers.rows.iter().filter(|row| !std::mem::replace(&mut transferred[row.token as usize], true));
    let rows = rows.map(|row| (row.position.block, transfers.contracts[row.token as usize]));
    let others = transfers.irregular.iter().filter(|it| it.is_of_token).map(|it| (it.position.block, it.contract));
    let tokens = itertools::merge(rows, others).map(|(block, contract)| (contract, Kind::Token, Form::Other, block));
    let irregular = transfers.irregular.iter().map(|it| (it.contract, Kind::Irregular, it.form, it.position.block));
    let undecoded = transfers.undecoded.iter().map(|it| (it.contract, Kind::Undecoded, Form::Other, it.position.block));
    let mut seen = HashSet::default();
    let is_first = |&(contract, kind, form, block): &_| {
        let fact = Fact::new(&contract, kind, form);
        seen.insert(fact) && earlier.is_none_or(|earlier| !may_be_left_out(kind) || earlier.note(fact, block) == block)
    };
    let firsts = tokens.chain(irregular).chain(undecoded).filter(is_first);
    firsts.map(|(contract, kind, form, at)| (contract, emitters, Posting::one_event(kind, form, at, at))).collect()
}

/// Whether the list of emitters may lack a posting of this kind, because an earlier block's says the same.
pub fn may_be_left_out(kind: Kind) -> bool {
    kind != Kind::Undecoded
}
