//! Files that are not what the ledger says give errors: never a panic, and never a short answer.

use crate::chain::{Log, SIMULATED, TRANSFER, account, blocks, decoder, log, word};
use crate::stored::{Stored, whole};
use bytes::Bytes;
use corvid::{Address, Header, U256};
use proptest::{collection::vec, prelude::*, sample::Index, test_runner::RngSeed};
use segment::{Decoder, ReadError, SealError, Sealed, seal, unseal, verify};
use std::sync::{Arc, LazyLock};

fn small(amount: u64) -> Vec<corvid::VerifiedBlock> {
    let transfer = |from| log(TRANSFER, &[account(from), account(9)], &[word(amount)]);
    let odd = Log { data: [&account(4)[..], &[0xff; 32], b"text"].concat(), ..Log::default() };
    blocks(&[vec![vec![transfer(1), odd], vec![]], vec![], vec![vec![], vec![transfer(2), transfer(3)]]])
}

fn files(sealed: &mut Sealed) -> [&mut Bytes; 3] {
    [&mut sealed.records, &mut sealed.events, &mut sealed.outcomes[0].file]
}

/// Reads a segment in every way, and says whether a scrub passes it.
async fn exercise(sealed: &Sealed, decoder: &Arc<Decoder>) -> bool {
    let (stored, summary) = (Stored::new(sealed).await, &sealed.summary);
    for (table, rows) in [("blocks", summary.span().len()), ("events", summary.stored_events)] {
        let count = stored.count(whole(decoder, table)).await;
        assert!(count.is_err() || count == Ok(rows as usize), "{table} came back short");
    }
    // These may fail or not, but must not panic.
    for table in decoder.tables().iter().filter(|table| !["blocks", "events"].contains(&&*table.name)) {
        _ = stored.count(whole(decoder, &table.name)).await;
    }
    let (reader, wallets) = (stored.reader(), segment::Wallets::new(&[Address::repeat_byte(9)]));
    _ = reader.transfers(decoder, summary.span(), None).await;
    _ = reader.transfers(decoder, summary.span(), Some(&wallets)).await;
    let mut filtered = whole(decoder, "events");
    for column in ["tx_hash", "contract", "topic0", "topic1"] {
        let values = vec![account(1).into(), account(0xc0).into()];
        filtered.filters = vec![segment::AnyOf { columns: crate::stored::columns(&filtered, &[column]), values }];
        _ = stored.count(filtered.clone()).await;
    }
    _ = reader.record_at(summary.last_time).await;
    _ = reader.transfers_of([(summary.span().start, U256::from(5))].into()).await;
    let outcomes = [(decoder.clone(), sealed.outcomes[0].file.clone())];
    verify(&stored.segment, &sealed.records, &sealed.events, &outcomes).is_ok()
}

/// Applies `damage` at each byte of each file in turn, and counts the results that a scrub refuses. The others must
/// still hold the same blocks.
///
/// The store's hashes stop such damage long before, so this is about bugs and about files from elsewhere.
async fn caught(damage: impl Fn(&mut [u8])) -> usize {
    let (blocks, decoder) = (small(5), decoder(&[]).unwrap());
    let sound = seal(&blocks, &[], std::slice::from_ref(&decoder)).unwrap();
    assert!(exercise(&sound, &decoder).await);
    let mut caught = 0;
    for file in 0..3 {
        let bytes = files(&mut sound.clone())[file].to_vec();
        for at in 0..bytes.len() {
            let (mut damaged, mut bytes) = (sound.clone(), bytes.clone());
            damage(&mut bytes[at..]);
            *files(&mut damaged)[file] = bytes.into();
            if exercise(&damaged, &decoder).await {
                assert_eq!(unseal(&sound.summary, &damaged.records, &damaged.events).unwrap().0, blocks);
            } else {
                caught += 1;
            }
        }
    }
    caught
}

fn overwrite(bytes: &mut [u8], run: &[u8]) {
    bytes.iter_mut().zip(run).for_each(|(byte, new)| *byte = *new);
}

#[tokio::test]
async fn any_changed_byte_is_caught_or_harmless() {
    assert!(caught(|rest| rest[0] ^= 0x01).await + caught(|rest| rest[0] ^= 0xf0).await > 1000);
}

#[tokio::test]
async fn any_run_of_random_bytes_is_caught_or_harmless() {
    assert!(
        caught(|rest| {
            let noise = Header::hash_content(rest);
            overwrite(rest, noise.as_slice())
        })
        .await
            > 500
    );
}

/// These bytes are the largest 32-bit number, both at a fixed width and as a varint.
#[tokio::test]
async fn any_oversized_count_or_offset_is_caught_or_harmless() {
    assert!(caught(|rest| overwrite(rest, &[0xff, 0xff, 0xff, 0xff, 0x0f])).await > 500);
}

/// Unlike [`small`], it has bit-packed columns, events of over 32 words, every form of word, and tables of an ABI.
static VARIED: LazyLock<(Vec<corvid::VerifiedBlock>, Arc<Decoder>, Sealed)> = LazyLock::new(|| {
    let abi = r#"[{"type": "event", "name": "Note", "inputs": [
        {"name": "who", "type": "address", "indexed": true}, {"name": "text", "type": "string"}]}]"#;
    let sparse = std::array::from_fn(|at| u8::from(at % 9 == 1));
    let words = [account(4), [0xff; 32], sparse, word(0), [0x5a; 32], word(1 << 40)];
    let event = |nth: usize| match nth % 7 {
        0 => Log { data: words.repeat(7).concat()[32 * (nth % 5)..][..nth * 37 % 1200].to_vec(), ..Log::default() },
        1 => log("Note(address,string)", &[account(1)], &[word(32), word(32), [b'a'; 32]]),
        2 => log(TRANSFER, &words[nth % 3..][..nth % 4], &[]),
        _ => log(TRANSFER, &[account(nth as u8 % 11), account(9)], &[words[nth % 6]]),
    };
    let block =
        |block: usize| (0..block % 5).map(|tx| (0..tx * 2).map(|nth| event(block * 9 + tx + nth)).collect()).collect();
    let (blocks, decoder) = (blocks(&Vec::from_iter((0..20).map(block))), decoder(&[abi]).unwrap());
    let sealed = seal(&blocks, &[], std::slice::from_ref(&decoder)).unwrap();
    (blocks, decoder, sealed)
});

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(1000) })]

    #[test]
    fn several_changes_to_varied_events_are_caught_or_harmless(
        file in prop_oneof![1 => Just(0), 6 => Just(1), 1 => Just(2usize)],
        edits in vec((any::<Index>(), prop_oneof![1..4u8, any::<u8>(), Just(0xff)]), 1..4),
    ) {
        let (blocks, decoder, sound) = &*VARIED;
        let mut damaged = sound.clone();
        let mut bytes = files(&mut damaged)[file].to_vec();
        edits.into_iter().for_each(|(at, more)| *at.get_mut(&mut bytes) = at.get(&bytes).wrapping_add(more));
        *files(&mut damaged)[file] = bytes.into();
        if tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(exercise(&damaged, decoder)) {
            prop_assert_eq!(&unseal(&sound.summary, &damaged.records, &damaged.events).unwrap().0, blocks);
        }
        if let Ok((read, _)) = unseal(&sound.summary, &damaged.records, &damaged.events) {
            prop_assert_eq!(&read, blocks);
        }
    }
}

#[tokio::test]
async fn short_and_misplaced_files_are_errors() {
    let decoder = decoder(&[]).unwrap();
    let [sound, mut other] = [5, 6].map(|amount| seal(&small(amount), &[], std::slice::from_ref(&decoder)).unwrap());
    for (file, table) in ["blocks", "events", "undecoded"].into_iter().enumerate() {
        let own = files(&mut sound.clone()).map(|it| it.clone());
        let len = own[file].len();
        let wrong = [
            own[file].slice(..0),
            own[file].slice(..len - 1),
            own[file].slice(len / 2..),
            own[(file + 1) % 3].clone(),
            files(&mut other)[file].clone(),
        ];
        for bytes in wrong {
            let mut damaged = sound.clone();
            *files(&mut damaged)[file] = bytes;
            assert!(!exercise(&damaged, &decoder).await);
            let count = Stored::new(&damaged).await.count(whole(&decoder, table)).await;
            assert!(matches!(count, Err(ReadError::Damaged(_))), "{table}: {count:?}");
        }
    }
}

/// Overwrites the last occurrence of `old` in a file.
fn patched(file: &[u8], old: &[u8], new: &[u8]) -> Bytes {
    let (mut file, at) = (file.to_vec(), file.windows(old.len()).rposition(|it| it == old).unwrap());
    overwrite(&mut file[at..], new);
    file.into()
}

/// Such a file gives back every block, but a search for the address would miss its event.
#[tokio::test]
async fn a_scrub_finds_an_address_that_is_stored_as_a_number() {
    let in_data = |word: [u8; 32]| Log { data: word.to_vec(), ..Log::default() };
    let in_topic = |word: [u8; 32]| Log { topics: vec![[1; 32], word], ..Log::default() };
    // As a party, even a small number is an address.
    for (log, byte) in [(in_data as fn(_) -> _, 15), (in_topic, 30)] {
        let sealed = |high| {
            let mut data = word(5);
            (data[11], data[byte]) = high;
            seal::<Decoder>(&blocks(&[vec![vec![log(data)]]]), &[], &[]).unwrap()
        };
        let (number, address) = (sealed((0x77, 0x66)), sealed((0, 0x66)));
        // The number is stored as a map of its bytes that are not zero, and then those.
        let events = patched(&number.events, &[0x77, 0x66, 5], &[0, 0x66, 5]);
        let events = patched(&events, &number.summary.last_hash[..], &address.summary.last_hash[..]);
        let error = verify(&Stored::new(&address).await.segment, &address.records, &events, &[]).unwrap_err();
        assert!(error.to_string().contains("not stored as one"), "{error}");
    }
}

/// Only a page's first transfer is checked against the rules, and the others must have its outcome.
#[tokio::test]
async fn a_scrub_finds_a_wrong_outcome_among_events_of_one_shape() {
    let decoder = decoder(&[]).unwrap();
    let sealed = seal(&small(5), &[], std::slice::from_ref(&decoder)).unwrap();
    let codes = |codes: [u32; 4]| codes.map(u32::to_le_bytes).concat();
    let wrong = patched(&sealed.outcomes[0].file, &codes([16, 0, 16, 16]), &codes([16, 0, 16, 17]));
    let error = verify(&Stored::new(&sealed).await.segment, &sealed.records, &sealed.events, &[(decoder, wrong)]);
    let Err(SealError::AntiJoin { position, found, .. }) = error else { panic!("{error:?}") };
    assert_eq!((found, position.tx_index, position.event_index), (segment::Discrepancy::WronglyDecoded, 1, 1));
}

#[test]
fn a_header_with_a_wrong_hash_of_its_counts_is_named() {
    for transactions in [1, 100] {
        let mut block = (*blocks(&[vec![vec![Log::default()]; transactions]])[0]).clone();
        block.header.counts_hash = word(1).into();
        assert_eq!(seal::<Decoder>(&[block], &[], &[]).unwrap_err(), SealError::ReadBack(crate::chain::FIRST_BLOCK));
    }
}

#[tokio::test]
async fn a_summary_of_more_events_than_are_stored_is_an_error() {
    let mut sealed = seal(&SIMULATED.blocks, &[], std::slice::from_ref(&SIMULATED.decoder)).unwrap();
    let scan = segment::Scan { projection: vec![], ..whole(&SIMULATED.decoder, "events") };
    assert_eq!(Stored::new(&sealed).await.count(scan.clone()).await, Ok(sealed.summary.stored_events as usize));
    sealed.summary.stored_events += 1;
    assert!(matches!(Stored::new(&sealed).await.count(scan).await, Err(ReadError::Damaged(_))));
}

#[test]
fn stored_events_are_hashed_not_trusted() {
    let mut blocks: Vec<_> = small(5).iter().map(|block| (**block).clone()).collect();
    blocks[2].body = small(6)[2].body.clone();
    assert_eq!(seal(&blocks, &[], &[decoder(&[]).unwrap()]).unwrap_err(), SealError::ReadBack(blocks[2].header.height));
}
