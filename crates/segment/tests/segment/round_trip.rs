//! Any events come back as they went in.

use crate::chain::{self, FIRST_BLOCK, Log, SIMULATED, TRANSFER, blocks, decoder, event_rows, rows};
use crate::stored::{Stored, whole};
use corvid::{B256, VerifiedBlock, body, wire};
use proptest::collection::vec;
use proptest::prelude::*;
use segment::{SealError, seal, unseal, verify};

/// Words with every length of padding, on either side, of zeros or ones; and a few that recur.
fn any_word() -> impl Strategy<Value = [u8; 32]> {
    let padded = (any::<[u8; 32]>(), 0..=32usize, 0..3).prop_map(|(mut word, len, side)| {
        match side {
            0 => word[..len].fill(0),
            1 => word[..len].fill(0xff),
            _ => word[32 - len..].fill(0),
        }
        word
    });
    prop_oneof![3 => padded, 1 => (0..4u8).prop_map(chain::account)]
}

pub fn any_log() -> impl Strategy<Value = Log> {
    let data = (prop_oneof![4 => vec(any_word(), 0..3), 1 => vec(any_word(), 0..80)], vec(any::<u8>(), 0..32), 0..4);
    let data = data.prop_map(|(words, tail, odds)| [words.concat(), if odds == 0 { tail } else { vec![] }].concat());
    let raw =
        (0..5u8, vec(any_word(), 0..=4), data).prop_map(|(it, topics, data)| Log { contract: [it; 20], topics, data });
    let transfer =
        (vec(any_word(), 2..4), vec(any_word(), 0..2)).prop_map(|(it, data)| chain::log(TRANSFER, &it, &data));
    prop_oneof![raw, transfer]
}

/// Seals the blocks of a packed chunk.
fn transcode(mut chunk: &[u8]) -> Result<segment::Sealed, SealError> {
    let (mut sealer, mut decoder) = (segment::Sealer::<segment::Decoder>::new(&[], 0), wire::Decoder::default());
    while let Ok(Some((wire::Frame::Block(block), packed))) = decoder.read_packed(&mut chunk) {
        sealer.push_packed(block.into(), Some(&packed.unwrap()))?;
    }
    sealer.finish(&[])
}

fn packed(blocks: &[VerifiedBlock]) -> Vec<u8> {
    let frames = Vec::from_iter(blocks.iter().map(|block| wire::Frame::Block((**block).clone())));
    wire::encode(&frames, wire::Compression::Packed).into()
}

async fn check(content: &[Vec<Vec<Log>>]) {
    let (blocks, decoder) = (blocks(content), decoder(&[]).unwrap());
    let (sealed, contracts) = chain::seal_listed(&blocks, &[], &decoder, 0);
    assert!(sealed.summary.is_complete());
    assert!(transcode(&packed(&blocks)).unwrap().events == seal::<segment::Decoder>(&blocks, &[], &[]).unwrap().events);
    let outcomes = &sealed.outcomes[0];
    assert_eq!(outcomes.decoded + outcomes.no_abi + outcomes.failed, chain::events(&blocks).count() as u64);
    assert!(unseal(&sealed.summary, &sealed.records, &sealed.events, &contracts).unwrap().0 == blocks);
    let stored = Stored::with(&sealed, &contracts, None).await;
    assert!(rows(&stored, whole(&decoder, "events")).await == event_rows(&blocks));
    crate::reading::check_transfers(&blocks, &sealed.transfers, None);
    let wallets: Vec<_> = sealed.transfers.accounts.iter().copied().step_by(2).collect();
    let found = stored
        .reader()
        .transfers(&decoder, sealed.summary.span(), Some(&segment::Wallets::new(&wallets)))
        .await
        .unwrap();
    crate::reading::check_transfers(&blocks, &found, Some(&wallets));
}

proptest! {
    #[test]
    fn arbitrary_events(content in vec(vec(vec(any_log(), 0..4), 0..5), 1..5)) {
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(check(&content));
    }
}

#[tokio::test]
async fn extreme_shapes() {
    check(&vec![vec![]; 5000]).await;
    check(&[vec![vec![]; 70_000]]).await;
    check(&[vec![vec![Log::default(); 70_000]]]).await;
    let huge = Log { data: (0..3_000_001u32).map(|n| (n / 7 % 5 * n) as u8).collect(), ..Log::default() };
    check(&[vec![vec![huge.clone()]], vec![], vec![vec![huge.clone(), huge]]]).await;
    let neighbours =
        (0..70_000).map(|n| chain::log(TRANSFER, &[chain::word(n), chain::word(n + 1)], &[chain::word(n)]));
    check(&[vec![neighbours.collect()]]).await;
}

#[tokio::test]
async fn simulated_blocks_and_checkpoints() {
    let chain = &*SIMULATED;
    let orphan = corvid::Checkpoint { hash: B256::ZERO, signature: Default::default(), ..chain.checkpoints[0] };
    let offered = [&[orphan], &chain.checkpoints[..]].concat();
    let sealed = seal(&chain.blocks, &offered, std::slice::from_ref(&chain.decoder)).unwrap();
    let stored = Stored::new(&sealed).await;
    let (blocks, checkpoints) = stored.reader().blocks().await.unwrap();
    assert!(blocks == chain.blocks && checkpoints == chain.checkpoints);
    assert_eq!(segment::checkpoints(&sealed.summary, &sealed.records).unwrap(), chain.checkpoints);
    let outcomes = &sealed.outcomes[0];
    assert!(outcomes.decoded > 0 && outcomes.no_abi > 0 && outcomes.failed > 0);
    let contracts = &stored.view.contracts;
    let (_, apart, _) = segment::redecode(&sealed.summary, &sealed.events, &*chain.decoder, contracts).unwrap();
    let outcomes = [None, Some(apart)].map(|file| (chain.decoder.clone(), file));
    verify(&stored.segment, &sealed.records, &sealed.events, &outcomes, contracts).unwrap();
    let again = seal(&chain.blocks, &offered, std::slice::from_ref(&chain.decoder)).unwrap();
    assert!((again.records, again.events) == (sealed.records, sealed.events), "sealing must be deterministic");
}

/// A source is not trusted, and nothing has hashed a packed block before it is sealed.
#[test]
fn a_changed_packed_block_is_refused_or_stores_the_same_events() {
    let transfer = |party| chain::log(TRANSFER, &[chain::account(1), party], &[chain::word(1 << 40)]);
    let odd = Log { data: [&chain::account(4)[..], &[0xff; 32], b"text"].concat(), ..Log::default() };
    let blocks = blocks(&[vec![vec![transfer(chain::word(2)), odd], vec![], vec![transfer([7; 32])]]]);
    let (sound, mut refused) = (packed(&blocks), 0);
    let events = 10 + corvid::Header::BYTES..sound.len();
    for (at, change) in events.flat_map(|at| [1, 0x14, 0x60, 0x80].map(|change| (at, change))) {
        let mut chunk = sound.clone();
        chunk[at] ^= change;
        match transcode(&chunk) {
            Ok(it) => assert!(unseal(&it.summary, &it.records, &it.events, &Default::default()).unwrap().0 == blocks),
            Err(_) => refused += 1,
        }
    }
    assert!(transcode(&sound).is_ok() && refused > 700, "{refused}");
}

#[test]
fn small_numbers_in_data_stay_out_of_the_address_dictionary() {
    let sync = |n: u64| chain::log("Sync(uint112,uint112)", &[], &[chain::word(n), chain::word(n << 16)]);
    let sealed = seal(&blocks(&[vec![(0..10_000).map(sync).collect()]]), &[], &[decoder(&[]).unwrap()]).unwrap();
    assert!(sealed.events.len() < 10 * 10_000, "{} bytes", sealed.events.len());
}

#[test]
fn blocks_that_make_no_segment_are_refused() {
    let decoders = [decoder(&[]).unwrap()];
    let linked = blocks(&[vec![], vec![], vec![]]);
    assert_eq!(seal(&linked[..0], &[], &decoders).unwrap_err(), SealError::Unlinked);
    assert_eq!(seal(&[linked[0].clone(), linked[2].clone()], &[], &decoders).unwrap_err(), SealError::Unlinked);
    let body = |positions: &[(u32, u32)]| {
        let event = |&(tx_index, event_index)| body::Event {
            tx_index,
            event_index,
            tx_hash: &[1; 32],
            contract: &[2; 20],
            topics: &[],
            data: &[],
        };
        body::encode(&positions.iter().map(event).collect::<Vec<_>>())
    };
    for (counts, body) in [
        (vec![1], vec![1, 2, 3]),
        (vec![1], body(&[(0, 1)])),
        (vec![1], body(&[(u32::MAX, 0)])),
        (vec![1, 1], body(&[(1, 0), (0, 0)])),
        (vec![2, 0], body(&[(0, 0), (1, 0)])),
        (vec![u32::MAX], body(&[(0, 0)])),
    ] {
        let forged = chain::block(FIRST_BLOCK, B256::ZERO, counts, body);
        assert_eq!(seal(&[forged], &[], &decoders).unwrap_err(), SealError::Malformed(FIRST_BLOCK));
    }
}

/// The second block is at the limit by itself. Its body is never read, so it takes no memory.
#[test]
fn a_segment_stays_within_the_reach_of_its_offsets() {
    let linked = blocks(&[vec![vec![Log::default()]], vec![]]);
    let mut linked: Vec<_> = linked.iter().map(|block| (**block).clone()).collect();
    linked[1].body = vec![0; 1536 << 20].into();
    assert_eq!(seal(&linked, &[], &[decoder(&[]).unwrap()]).unwrap_err(), SealError::TooLarge);
}
