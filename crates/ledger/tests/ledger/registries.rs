//! Every version of the fund list and of the token list reads back as it was imported.

use corvid::{Address, B256};
use ledger::{Funds, FundsVersion, Ownership, Token, TokenRule, Tokens, TokensVersion};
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
