//! Every version of the fund list and of the token list reads back as it was imported.

use corvid::{Address, B256};
use ledger::{Funds, FundsVersion, Genesis, Ownership, Request, State, Token, TokenRule, Tokens, TokensVersion};
use proptest::{collection::*, prelude::*};
use std::collections::{BTreeMap, BTreeSet};

fn ownership() -> impl Strategy<Value = Ownership> {
    (0..6u8, 0..2u64).prop_map(|(n, from_block)| Ownership {
        wallet: Address::repeat_byte(n),
        from_block,
        to_block: None,
    })
}

fn token() -> impl Strategy<Value = Token> {
    let rules = prop::sample::select(&[TokenRule::Standard, TokenRule::Wrapped][..]);
    (0..2u8, rules).prop_map(|(decimals, rule)| Token { symbol: "OAK".into(), decimals, rule })
}

/// The distinct lists that `imports` lead through, from the empty one on.
fn versions<K: Clone + Ord, V: Clone + PartialEq>(imports: &[BTreeMap<K, V>]) -> Vec<BTreeMap<K, V>> {
    let mut versions = vec![BTreeMap::new()];
    for import in imports {
        versions.push(versions[versions.len() - 1].clone().into_iter().chain(import.clone()).collect());
    }
    versions.dedup();
    versions
}

fn assert_names_content<T: PartialEq>(versions: &[T], digest: impl Fn(u64) -> B256) {
    for (a, these) in (0..).zip(versions) {
        assert!((0..).zip(versions).all(|(b, those)| (these == those) == (digest(a) == digest(b))));
    }
}

fn wallets(numbers: std::ops::Range<u64>) -> BTreeMap<String, Vec<Ownership>> {
    let row =
        |n: u64| Ownership { wallet: Address::left_padding_from(&n.to_be_bytes()), from_block: 0, to_block: None };
    [("oak".into(), numbers.map(row).collect())].into()
}

#[test]
fn ten_years_of_daily_corrections_take_the_room_of_their_changes() {
    let mut funds = Funds::default();
    (0..3650).for_each(|day| _ = funds.import(wallets(day..day + 1000)));
    assert!(postcard::to_stdvec(&funds).unwrap().len() < 1000 * 25 + 3650 * 100);
    for day in [0, 1800, 3649] {
        assert_eq!(*funds.get("oak", FundsVersion(day + 1)).unwrap().1, wallets(day..day + 1000)["oak"]);
    }
}

#[test]
fn a_genesis_of_any_size_founds_a_ledger_though_two_founders_race() {
    let [ours, theirs] = [0, 1].map(|first| {
        let mut genesis = Genesis::default();
        genesis.funds.import(wallets(first..first + 1000));
        genesis
    });
    let [mut parts, rival] = [&ours, &theirs].map(|genesis| genesis.clone().into_commands(1000));
    let (mut state, mut ids) = (State::default(), 0..);
    let mut apply = |command| {
        let request = Request { id: ids.next().unwrap(), command };
        assert!(request.encode().len() < 1100);
        state.apply(request).unwrap();
        state.genesis()
    };
    let last = parts.remove(3);
    for command in parts.iter().chain(&rival[1..]).chain(&parts) {
        assert_eq!(apply(command.clone()), None);
    }
    assert_eq!(apply(last).as_ref(), Some(&ours));
    assert_eq!(apply(rival[0].clone()), Some(ours));
}

proptest! {
    #[test]
    fn funds_of_every_version(imports in vec(btree_map("[ab]", btree_set(ownership(), 0..5), 0..3), 0..20)) {
        let mut funds = Funds::default();
        for import in &imports {
            funds.import(import.iter().map(|(name, rows)| (name.clone(), rows.iter().rev().copied().collect())).collect());
        }
        let versions = versions(&imports);
        prop_assert_eq!(funds.version.0 as usize, versions.len() - 1);
        for (nth, expected) in (0..).zip(&versions) {
            let sorted = |rows: &BTreeSet<Ownership>| rows.iter().copied().collect();
            prop_assert!(funds.iter(FundsVersion(nth)).eq(expected.iter().map(|(name, rows)| (name.as_str(), sorted(rows)))));
        }
        assert_names_content(&versions, |nth| funds.digest(FundsVersion(nth)));
    }

    #[test]
    fn tokens_of_every_version(imports in vec(btree_map((0..3u8).prop_map(Address::repeat_byte), token(), 0..3), 0..20)) {
        let mut tokens = Tokens::default();
        for import in &imports {
            tokens.import(import.clone());
        }
        let versions = versions(&imports);
        prop_assert_eq!(tokens.version.0 as usize, versions.len() - 1);
        for (nth, expected) in (0..).zip(&versions) {
            prop_assert!(tokens.iter(TokensVersion(nth)).eq(expected));
            let rules = expected.iter().map(|(address, token)| (*address, token.rule));
            prop_assert!(tokens.rules(TokensVersion(nth)).eq(rules.filter(|(_, rule)| *rule != TokenRule::Standard)));
        }
        assert_names_content(&versions, |nth| tokens.digest(TokensVersion(nth)));
    }
}

proptest! {
    #[test]
    fn a_removed_fund_is_in_the_versions_before_and_in_those_after_its_return(
        steps in vec(("[ab]", prop::option::of(btree_set(ownership(), 1..3))), 1..12),
    ) {
        let (mut funds, mut lists) = (Funds::default(), vec![BTreeMap::new()]);
        for (name, rows) in steps {
            let mut list = lists[lists.len() - 1].clone();
            match rows.map(Vec::from_iter) {
                Some(rows) => (funds.import([(name.clone(), rows.clone())].into()), list.insert(name, rows)),
                None => (funds.remove(&name), list.remove(&name)),
            };
            lists.push(list);
        }
        lists.dedup();
        prop_assert_eq!(funds.version.0 + 1, lists.len() as u64);
        for (version, list) in (0..).zip(&lists) {
            let read = funds.iter(FundsVersion(version)).map(|(name, rows)| (name.to_owned(), rows.to_vec()));
            prop_assert_eq!(&BTreeMap::from_iter(read), list);
        }
        assert_names_content(&lists, |version| funds.digest(FundsVersion(version)));
        prop_assert_ne!(Genesis { funds, ..Genesis::default() }.damaged_part(), Some("list of funds"));
    }
}
