//! Files that are not what the ledger says give errors: never a panic, and never a short answer.

use crate::chain::{Log, SIMULATED, TRANSFER, account, blocks, decoder, log, seal_listed, word};
use crate::stored::{Stored, whole};
use bytes::Bytes;
use corvid::{Address, Header, U256, VerifiedBlock};
use ledger::Contracts;
use proptest::{collection::vec, prelude::*, sample::Index, test_runner::RngSeed};
use segment::{Decoder, ReadError, SealError, Sealed, redecode, seal, unseal, verify};
use std::sync::{Arc, LazyLock};

fn small(amount: u64) -> Vec<VerifiedBlock> {
    let transfer = |from| log(TRANSFER, &[account(from), account(9)], &[word(amount)]);
    let odd = Log { data: [&account(4)[..], &[0xff; 32], b"text"].concat(), ..Log::default() };
    blocks(&[vec![vec![transfer(1), odd], vec![]], vec![], vec![vec![], vec![transfer(2), transfer(3)]]])
}

/// A segment with a contract dictionary. Its outcomes are read from `apart`, if it has that file.
#[derive(Clone)]
struct Specimen {
    sealed: Sealed,
    contracts: Contracts,
    decoder: Arc<Decoder>,
    apart: Option<Bytes>,
}

impl Specimen {
    fn new(blocks: &[VerifiedBlock], decoder: Arc<Decoder>) -> Self {
        let (sealed, contracts) = seal_listed(blocks, &[], &decoder, 3);
        Self { sealed, contracts, decoder, apart: None }
    }

    /// Its records, its events, or a file of its outcomes.
    fn file(&mut self, nth: usize) -> &mut Bytes {
        let Self { sealed: Sealed { summary, records, events, .. }, contracts, decoder, apart } = self;
        match nth {
            0 => records,
            1 => events,
            _ => apart.get_or_insert_with(|| redecode(summary, events, &**decoder, contracts).unwrap().1),
        }
    }

    fn changed(&self, file: usize, change: impl FnOnce(&mut Vec<u8>)) -> Self {
        let mut changed = self.clone();
        let mut bytes = changed.file(file).to_vec();
        change(&mut bytes);
        *changed.file(file) = bytes.into();
        changed
    }

    fn blocks(&self) -> Result<Vec<chain::VerifiedBlock>, SealError> {
        Ok(unseal(&self.sealed.summary, &self.sealed.records, &self.sealed.events, &self.contracts)?.0)
    }

    async fn stored(&self) -> Stored {
        Stored::with(&self.sealed, &self.contracts, self.apart.as_ref()).await
    }

    async fn scrub(&self) -> Result<(), SealError> {
        let (Sealed { records, events, .. }, outcomes) = (&self.sealed, [(self.decoder.clone(), self.apart.clone())]);
        verify(&self.stored().await.segment, records, events, &outcomes, &self.contracts).map(drop)
    }
}

/// Reads a segment in every way, and says whether a scrub passes it.
async fn exercise(specimen: &Specimen) -> bool {
    let (stored, summary, decoder) = (specimen.stored().await, &specimen.sealed.summary, &specimen.decoder);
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
    specimen.scrub().await.is_ok()
}

/// Applies `damage` at each byte of each file in turn, and counts the results that a scrub refuses. The others must
/// still hold the same blocks.
///
/// The store's hashes stop such damage long before, so this is about bugs and about files from elsewhere.
async fn caught(damage: impl Fn(&mut [u8])) -> usize {
    let blocks = small(5);
    let (sound, mut caught) = (Specimen::new(&blocks, decoder(&[]).unwrap()), 0);
    for file in 0..3 {
        let mut sound = sound.changed(file, |_| ());
        assert!(exercise(&sound).await);
        for at in 0..sound.file(file).len() {
            let damaged = sound.changed(file, |bytes| damage(&mut bytes[at..]));
            if exercise(&damaged).await {
                assert_eq!(damaged.blocks().unwrap(), blocks);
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

/// Unlike [`small`], it has events of over 32 words, every form of word, and tables of an ABI.
static VARIED: LazyLock<(Vec<VerifiedBlock>, Specimen)> = LazyLock::new(|| {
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
    let specimen = Specimen::new(&blocks, decoder);
    (blocks, specimen)
});

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(1000) })]

    #[test]
    fn several_changes_to_varied_events_are_caught_or_harmless(
        file in prop_oneof![1 => Just(0), 6 => Just(1), 1 => Just(2usize)],
        edits in vec((any::<Index>(), prop_oneof![1..4u8, any::<u8>(), Just(0xff)]), 1..4),
    ) {
        let (blocks, sound) = &*VARIED;
        let edit = |bytes: &mut Vec<u8>| edits.iter().for_each(|(at, more)| *at.get_mut(bytes) = at.get(bytes).wrapping_add(*more));
        let damaged = sound.changed(file, edit);
        if tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(exercise(&damaged)) {
            prop_assert_eq!(&damaged.blocks().unwrap(), blocks);
        }
        if let Ok(read) = damaged.blocks() {
            prop_assert_eq!(&read, blocks);
        }
    }
}

#[tokio::test]
async fn short_and_misplaced_files_are_errors() {
    let [sound, mut other] = [5, 6].map(|amount| Specimen::new(&small(amount), decoder(&[]).unwrap()));
    let own = [0, 1, 2].map(|file| sound.clone().file(file).clone());
    for (file, table) in ["blocks", "events", "undecoded"].into_iter().enumerate() {
        let len = own[file].len();
        let wrong =
            [&own[file][..0], &own[file][..len - 1], &own[file][len / 2..], &own[(file + 1) % 3], other.file(file)];
        for wrong in wrong {
            let damaged = sound.changed(file, |bytes| *bytes = wrong.to_vec());
            assert!(!exercise(&damaged).await);
            let count = damaged.stored().await.count(whole(&sound.decoder, table)).await;
            assert!(matches!(count, Err(ReadError::Damaged(_))), "{table}: {count:?}");
        }
    }
}

/// A ledger that has gone back gives its last IDs to other contracts.
#[tokio::test]
async fn only_the_dictionary_of_a_segment_or_an_extension_of_it_reads_it() {
    let sound = Specimen::new(&small(5), decoder(&[]).unwrap());
    let (own, stranger) = (Vec::from_iter(sound.contracts.iter().copied()), [Address::repeat_byte(0x77)]);
    let mut scan = whole(&sound.decoder, "events");
    let values = vec![own[own.len() - 1].into_word()];
    scan.filters = vec![segment::AnyOf { columns: crate::stored::columns(&scan, &["contract"]), values }];
    for (kept, added) in [(own.len(), 1), (own.len() - 1, 0), (own.len() - 1, 1), (0, 0)] {
        let mut other = Specimen { contracts: Contracts::default(), ..sound.clone() };
        other.contracts.extend([&own[..kept], &stranger[..added]].concat());
        let count = other.stored().await.count(scan.clone()).await;
        assert_eq!((count.ok(), other.scrub().await.is_ok()), ((kept == own.len()).then_some(1), kept == own.len()));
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
        let error = verify(&Stored::new(&address).await.segment, &address.records, &events, &[], &Contracts::default())
            .unwrap_err();
        assert!(error.to_string().contains("not stored as one"), "{error}");
    }
}

/// Past the 32nd word a name is stored as a number, and a search finds it only by its form.
#[tokio::test]
async fn a_scrub_finds_a_name_whose_form_hides_it() {
    let sealed = |first: u8| {
        let mut name = account(0x66);
        name[11] = first;
        let log = Log { data: [&[0; 32 * 32][..], &name].concat(), ..Log::default() };
        seal::<Decoder>(&blocks(&[vec![vec![log]]]), &[], &[]).unwrap()
    };
    let (number, name) = (sealed(0x77), sealed(0));
    let events = patched(&number.events, &[0x66, 0x66, 0x77], &[0x66, 0x66, 0]);
    let events = patched(&events, &number.summary.last_hash[..], &name.summary.last_hash[..]);
    let error = verify(&Stored::new(&name).await.segment, &name.records, &events, &[], &Contracts::default());
    assert!(error.unwrap_err().to_string().contains("a longer form"));
}

/// Only a page's first transfer is checked against the rules, and the others must have its outcome.
#[tokio::test]
async fn a_scrub_finds_a_wrong_outcome_among_events_of_one_shape() {
    let mut wrong = Specimen::new(&small(5), decoder(&[]).unwrap());
    // The two shapes have the outcomes 16 and 0. The fourth event becomes an exception, with 17.
    let (sound, excepted) = ([2, 0x0f, 16, 0, 0], [2, 0x0f, 16, 1, 3, 1, 0x0f, 17]);
    let file = [&excepted[..], wrong.file(2).strip_prefix(&sound).unwrap()].concat();
    *wrong.file(2) = patched(&file, &[1, sound.len() as u8], &[1, excepted.len() as u8]);
    let error = wrong.scrub().await;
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

#[test]
fn a_false_block_is_refused_as_soon_as_its_page_is_full() {
    let mut block = (*blocks(&[vec![vec![Log::default(); 50]; 100]])[0]).clone();
    let push = |block: &corvid::Block| segment::Sealer::<Decoder>::new(&[], 0).push(block.clone());
    assert_eq!(push(&block), Ok(()));
    block.header.content_hash = word(1).into();
    assert_eq!(push(&block), Err(SealError::ReadBack(crate::chain::FIRST_BLOCK)));
}
