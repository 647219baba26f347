//! Finds the wallets that several funds own at the same block. Each of them counts such a wallet in full.

use corvid::{Address, Height, Span};
use foldhash::HashSet;
use holdings_index::definition::{end_of, united};
use itertools::{Either, Itertools};
use ledger::{Funds, FundsVersion, Ownership};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The most wallets that are put in a set, to pass over all others quickly. With more, the whole list is merged.
const MOST_SOUGHT: usize = 1 << 20;

/// A search of a fund's holds for one wallet costs about as much as a pass over this many.
const HOLDS_PER_SEARCH: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedWallet {
    pub wallet: Address,
    /// Those of its owners that may be named, in order.
    pub funds: Vec<String>,
    /// How many more it has.
    pub other_funds: u64,
}

impl SharedWallet {
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.funds.iter().map(|name| size_of::<String>() + name.len()).sum::<usize>()
    }
}

struct Fund<'a> {
    name: &'a str,
    is_subject: bool,
    holds: Arc<[Ownership]>,
}

/// The wallets that a subject and another fund both own at one of `blocks`, in order. Pure CPU.
pub fn shared_wallets(
    (registry, version): (&Funds, FundsVersion),
    blocks: Span,
    is_subject: impl Fn(&str) -> bool,
    may_name: impl Fn(&str) -> bool,
) -> Vec<SharedWallet> {
    let funds = registry.iter(version).map(|(name, holds)| Fund { name, is_subject: is_subject(name), holds });
    let funds = funds.collect_vec();
    let of_subjects = || funds.iter().filter(|fund| fund.is_subject).flat_map(|fund| &*fund.holds);
    let sought: Option<HashSet<Address>> =
        of_subjects().nth(MOST_SOUGHT).is_none().then(|| of_subjects().map(|hold| hold.wallet).collect());
    let claims = funds
        .iter()
        .enumerate()
        .map(|(nth, fund)| by_wallet(&fund.holds, sought.as_ref()).map(move |holds| (holds[0].wallet, nth, holds)));
    let (mut shared, mut rivals) = (Vec::new(), Vec::new());
    for (wallet, claims) in &claims.kmerge_by(|a, b| (a.0, a.1) < (b.0, b.1)).chunk_by(|claim| claim.0) {
        rivals.clear();
        rivals.extend(claims.map(|(_, nth, holds)| (&funds[nth], holds)));
        let owners = if rivals.len() > 1 { owners_at_once(&rivals, blocks) } else { Vec::new() };
        if !owners.is_empty() {
            let named = owners.iter().filter(|name| may_name(name)).map(ToString::to_string).collect_vec();
            shared.push(SharedWallet { wallet, other_funds: (owners.len() - named.len()) as u64, funds: named });
        }
    }
    shared
}

/// The holds on each sought wallet, in order. A few are searched for, so that a small question reads little of a large fund.
fn by_wallet<'a>(
    holds: &'a [Ownership],
    sought: Option<&'a HashSet<Address>>,
) -> impl Iterator<Item = &'a [Ownership]> {
    let from = |start: usize| holds[start..].chunk_by(|a, b| a.wallet == b.wallet);
    match sought {
        Some(few) if few.len() * HOLDS_PER_SEARCH < holds.len() => {
            let find = |&wallet: &Address| {
                from(holds.partition_point(|hold| hold.wallet < wallet)).next().filter(|it| it[0].wallet == wallet)
            };
            Either::Left(few.iter().filter_map(find).sorted_unstable_by_key(|it| it[0].wallet))
        }
        _ => Either::Right(from(0).filter(move |it| sought.is_none_or(|sought| sought.contains(&it[0].wallet)))),
    }
}

/// Of funds with their holds on one wallet, those that own it at one of `blocks` at which several do, a subject among them.
fn owners_at_once<'a>(rivals: &[(&Fund<'a>, &[Ownership])], blocks: Span) -> Vec<&'a str> {
    let clipped = |hold: Ownership| (hold.from_block.max(blocks.start), end_of(&hold).min(blocks.end));
    let periods = rivals.iter().flat_map(|&(fund, holds)| {
        united(holds).into_iter().map(clipped).filter(|(start, end)| start < end).map(move |period| (fund, period))
    });
    let periods = periods.collect_vec();
    let edges = periods.iter().flat_map(|&(fund, (start, end))| [(start, 1, fund), (end, -1, fund)]);
    // At one block the ends come first, so a wallet that is handed over is not shared.
    let edges = edges.sorted_unstable_by_key(|&(block, change, _)| (block, change));
    let (mut owners, mut subjects, mut contested) = (0i64, 0i64, Vec::<Height>::new());
    for (block, change, fund) in edges {
        owners += change;
        subjects += change * i64::from(fund.is_subject);
        contested.extend((change > 0 && owners > 1 && subjects > 0).then_some(block));
    }
    // Of two periods that overlap, each has the later one's start.
    let is_contested =
        |(start, end)| contested.get(contested.partition_point(|&block| block < start)).is_some_and(|&it| it < end);
    periods.into_iter().filter(|&(_, period)| is_contested(period)).map(|(fund, _)| fund.name).dedup().collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, option, prelude::*};
    use std::collections::{BTreeMap, BTreeSet};

    proptest! {
        #[test]
        fn shared_wallets_are_those_found_block_by_block(
            rows in vec((0..5u8, 0..3u8, 0..12u64, option::of(0..12u64)), 0..14),
            (start, length) in (0..12u64, 1..14u64),
            (subjects, named, large) in (0..32u8, 0..32u8, 0..32u8),
        ) {
            let mut lists = BTreeMap::<String, Vec<Ownership>>::new();
            for (fund, wallet, from_block, to_block) in rows {
                let wallet = Address::repeat_byte(wallet);
                lists.entry(fund.to_string()).or_default().push(Ownership { wallet, from_block, to_block });
            }
            // Wallets that no other fund has make it large enough to be searched.
            for fund in (0..5u8).filter(|fund| (large & !subjects) >> fund & 1 == 1) {
                let own = |nth| Ownership { wallet: Address::right_padding_from(&[nth, 9, fund]), from_block: 0, to_block: None };
                lists.entry(fund.to_string()).or_default().extend((0..60).map(own));
            }
            let (mut registry, blocks) = (Funds::default(), Span::new(start, start + length));
            let version = registry.import(lists.clone());
            let among = |set: u8| move |name: &str| set >> name.parse::<u8>().unwrap() & 1 == 1;
            let mut expected = Vec::new();
            for wallet in (0..3).map(Address::repeat_byte) {
                let mut all = BTreeSet::new();
                for block in blocks.heights() {
                    let has = |name: &&String| lists[*name].iter().any(|it| it.wallet == wallet && it.covers(block));
                    let owners = lists.keys().filter(has).cloned().collect_vec();
                    if owners.len() > 1 && owners.iter().any(|name| among(subjects)(name)) {
                        all.extend(owners);
                    }
                }
                let funds = all.iter().filter(|name| among(named)(name)).cloned().collect_vec();
                let other_funds = (all.len() - funds.len()) as u64;
                expected.extend((!all.is_empty()).then_some(SharedWallet { wallet, funds, other_funds }));
            }
            prop_assert_eq!(shared_wallets((&registry, version), blocks, among(subjects), among(named)), expected);
        }
    }
}
