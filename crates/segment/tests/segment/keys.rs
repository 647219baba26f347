//! A page's keys, against what the blocks themselves say.

use crate::chain::{self, Log, SIMULATED, TRANSFER, blocks, decoder, log, word};
use crate::stored::{Stored, columns, whole};
use corvid::{Address, B256, VerifiedBlock, token::Form};
use proptest::collection::vec;
use proptest::prelude::*;
use segment::{AnyOf, Decoder, Key, Sealed, Sealer, Transfers, seal, verify};
use std::collections::BTreeSet;
use std::sync::Arc;

/// Checks that a page has every key of its events, and every key that a filter on one of their values gives.
fn check(blocks: &[VerifiedBlock], decoder: &Arc<Decoder>) -> Sealed {
    let sealed = seal(blocks, &[], std::slice::from_ref(decoder)).unwrap();
    assert!(sealed.keys.iter().flat_map(|page| page.span.heights()).eq(sealed.summary.span().heights()));
    assert!(sealed.keys.iter().all(|page| page.parties.is_empty()));
    let pages: Vec<BTreeSet<_>> = sealed.keys.iter().map(|page| page.fingerprints.iter().copied().collect()).collect();
    let scan = whole(decoder, "events");
    for (at, event) in chain::events(blocks) {
        let mut keys = vec![Key::Contract(event.contract.into()), Key::Transaction(event.tx_hash.into())];
        let moved = event.movement().into_iter().flat_map(|it| [it.sender, it.recipient]);
        keys.extend(event.form().iter().flat_map(|_| event.names()).chain(moved).map(|it| Key::Address(it.into())));
        let parties = event.topics.iter().filter(|topic| topic[..12] == [0; 12]);
        keys.extend(parties.map(|topic| Key::Address(Address::from_word(topic.into()))));
        for (nth, topic) in event.topics.iter().enumerate() {
            let filter = AnyOf { columns: columns(&scan, &[&format!("topic{nth}")]), values: vec![topic.into()] };
            keys.extend(filter.keys(&scan.table).into_iter().flat_map(|keys| [keys[0]]));
        }
        if let Some(moved) = event.movement().filter(|it| it.form == Form::Transfer) {
            keys.retain(|key| ![moved.sender, moved.recipient].iter().any(|&party| *key == Key::Address(party.into())));
            keys.push(Key::Transfers);
        }
        let page = &pages[sealed.keys.partition_point(|page| page.span.end <= at.block)];
        assert_eq!(keys.iter().find(|key| !page.contains(&key.fingerprint())), None, "{event:?}");
    }
    sealed
}

proptest! {
    #[test]
    fn arbitrary_events_have_their_keys(logs in vec(crate::round_trip::any_log(), 0..6)) {
        check(&blocks(&[vec![logs]]), &decoder(&[]).unwrap());
    }
}

#[test]
fn names_that_are_in_no_dictionary_are_keys() {
    let (mut dirty, mut middling) = (chain::account(3), word(1));
    (dirty[0], middling[18]) = (1, 1);
    let late = Log { data: [vec![word(0); 40], vec![chain::account(4)]].concat().concat(), ..Log::default() };
    for log in [
        late,
        Log { topics: vec![chain::account(6)], ..Log::default() },
        log(TRANSFER, &[dirty, word(1)], &[word(5)]),
        log(TRANSFER, &[word(1), word(2)], &[middling]),
        log(TRANSFER, &[word(1), word(2)], &[chain::account(5)]),
        log("Deposit(address,uint256)", &[word(1)], &[word(5)]),
        log("Rebase(uint256)", &[], &[middling]),
        log("RoleGranted(bytes32,address,address)", &[dirty, word(1), word(2)], &[]),
    ] {
        check(&blocks(&[vec![vec![log]]]), &decoder(&[]).unwrap());
    }
}

#[tokio::test]
async fn stored_segments_give_the_keys_that_sealing_did() {
    let sealed = check(&SIMULATED.blocks, &SIMULATED.decoder);
    let stored = Stored::new(&sealed).await;
    let mut keys = stored.reader().keys().await.unwrap();
    assert!(
        verify(&stored.segment, &sealed.records, &sealed.events, &[], &stored.view.contracts).unwrap().keys == keys
    );
    for row in &sealed.transfers.rows {
        let page = keys.iter().find(|page| page.span.contains(row.position.block)).unwrap();
        let parties =
            [row.sender, row.recipient].map(|it| Key::Address(sealed.transfers.accounts[it as usize]).fingerprint());
        assert!(parties.iter().all(|it| page.parties.contains(it) || page.fingerprints.contains(it)));
    }
    assert!(keys.iter_mut().all(|page| !std::mem::take(&mut page.parties).is_empty()));
    assert!(sealed.keys.len() > 3 && keys == sealed.keys);
}

#[test]
fn a_filter_says_which_parties_of_transfers_it_may_pass() {
    let decoder = decoder(&[]).unwrap();
    for (table, names, expected) in [
        ("transfers", &["sender"][..], [true, false]),
        ("transfers", &["token", "recipient"], [false, true]),
        ("events", &["topic1", "topic2"], [true, true]),
        ("events", &["topic3", "contract"], [false, false]),
        ("nft_transfers", &["sender"], [false, false]),
    ] {
        let scan = whole(&decoder, table);
        let filter = AnyOf { columns: columns(&scan, names), values: Vec::new() };
        assert_eq!(filter.parties(&scan.table, &decoder), expected, "{table} {names:?}");
    }
}

#[test]
fn a_filter_says_when_keys_cannot_vouch_for_it() {
    let decoder = decoder(&[]).unwrap();
    let keys = |table, column, value: [u8; 32]| {
        let scan = whole(&decoder, table);
        AnyOf { columns: columns(&scan, &[column]), values: vec![value.into()] }.keys(&scan.table)
    };
    let (large, small) = (Address::repeat_byte(1), Address::with_last_byte(1));
    assert_eq!(keys("transfers", "sender", word(1)), Some(vec![Key::Address(small)]));
    assert_eq!(keys("transfers", "token", word(1)), Some(vec![Key::Contract(small)]));
    assert_eq!(keys("events", "tx_hash", [1; 32]), Some(vec![Key::Transaction(B256::repeat_byte(1))]));
    assert_eq!(keys("events", "topic3", chain::account(1)), Some(vec![Key::Address(large)]));
    assert_eq!(keys("transfers", "sender", [1; 32]), Some(vec![]));
    for (table, column, value) in [
        ("events", "topic3", word(1)),
        ("events", "topic1", [1; 32]),
        ("events", "topic0", word(1)),
        ("blocks", "hash", [1; 32]),
    ] {
        assert_eq!(keys(table, column, value), None, "{column}");
    }
}

#[test]
fn fingerprints_never_change() {
    let (address, hash) = (Address::repeat_byte(1), B256::repeat_byte(1));
    let fingerprints =
        [Key::Address(address), Key::Contract(address), Key::Transaction(hash)].map(|key| key.fingerprint());
    assert_eq!(fingerprints, [0x698a43ab80781198, 0xb913e9e537c85b7c, 0xcda092e6dd2e0192]);
}

#[test]
fn draining_a_sealer_gives_each_event_once() {
    let [drained, whole] = [true, false].map(|is_drained| {
        let mut sealer = Sealer::new(std::slice::from_ref(&SIMULATED.decoder), 0);
        let (mut found, mut parts) = ([const { Vec::new() }; 3], 0);
        let mut take = |some: &Transfers| {
            found[0].extend(some.rows.iter().map(|it| (it.position, vec![some.accounts[it.sender as usize]])));
            found[1].extend(some.irregular.iter().map(|it| (it.position, some.names[it.names.clone()].to_vec())));
            found[2].extend(some.undecoded.iter().map(|it| (it.position, vec![it.contract])));
            parts += 1;
        };
        for block in &SIMULATED.blocks {
            sealer.push(block).unwrap();
            if is_drained {
                sealer.drain_transfers(&mut take);
            }
        }
        let rest = sealer.finish(&[]).unwrap().transfers;
        take(&rest);
        (parts, found)
    });
    assert!(drained.0 > 2 && drained.1 == whole.1);
}
