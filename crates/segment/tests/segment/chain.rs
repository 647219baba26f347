//! Blocks to seal, and tables as text to compare.

use crate::stored::Stored;
use arrow::datatypes::DataType;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use corvid::body::{self, Event};
use corvid::{Address, B256, Block, Checkpoint, Header, Position, Span, U256, VerifiedBlock};
use corvid_sim::{Profile, Simulator};
use futures::TryStreamExt;
use ledger::{Abi, Contracts, DecoderVersion};
use segment::{Decoder, Scan, Sealed, Sealer};
use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

pub const FIRST_BLOCK: u64 = 1000;

#[derive(Clone, Debug, Default)]
pub struct Log {
    pub contract: [u8; 20],
    pub topics: Vec<[u8; 32]>,
    pub data: Vec<u8>,
}

pub fn word(number: u64) -> [u8; 32] {
    U256::from(number).to_be_bytes()
}

pub fn account(byte: u8) -> [u8; 32] {
    Address::repeat_byte(byte).into_word().0
}

pub fn log(signature: &str, indexed: &[[u8; 32]], data: &[[u8; 32]]) -> Log {
    let topics = [&[alloy_primitives::keccak256(signature).0], indexed].concat();
    Log { contract: [0xc0; 20], topics, data: data.concat() }
}

pub const TRANSFER: &str = "Transfer(address,address,uint256)";

/// A block whose header commits to whatever it is given.
pub fn block(height: u64, parent: B256, counts: Vec<u32>, body: Vec<u8>) -> VerifiedBlock {
    let header = Header {
        chain_id: 7,
        height,
        parent,
        time: height * 10,
        tx_count: counts.len() as u32,
        event_count: counts.iter().sum(),
        counts_hash: Header::hash_counts(&counts),
        content_hash: Header::hash_content(&body),
        fingerprints_hash: word(height).into(),
    };
    Block { header, counts, body: body.into() }.verify().unwrap()
}

/// Linked blocks, from the logs of each of their transactions.
pub fn blocks(content: &[Vec<Vec<Log>>]) -> Vec<VerifiedBlock> {
    let mut blocks: Vec<VerifiedBlock> = Vec::new();
    for (height, txs) in (FIRST_BLOCK..).zip(content) {
        let mut body = Vec::new();
        for (tx_index, logs) in (0..).zip(txs).filter(|(_, logs)| !logs.is_empty()) {
            body::put_transaction(&mut body, tx_index, logs.len() as u32, &word(height << 32 | u64::from(tx_index)));
            (0..)
                .zip(logs)
                .for_each(|(nth, log)| body::put_event(&mut body, nth, &log.contract, &log.topics, &log.data));
        }
        let parent = blocks.last().map_or(B256::repeat_byte(1), VerifiedBlock::hash);
        blocks.push(block(height, parent, txs.iter().map(|logs| logs.len() as u32).collect(), body));
    }
    blocks
}

pub fn events(blocks: &[VerifiedBlock]) -> impl Iterator<Item = (Position, Event<'_>)> {
    blocks.iter().flat_map(|it| {
        let at = |event: &Event| Position {
            block: it.header.height,
            tx_index: event.tx_index,
            event_index: event.event_index,
        };
        it.events().map(Result::unwrap).map(move |event| (at(&event), event))
    })
}

/// The decoder of some JSON ABIs, which are named `abi0`, `abi1` and so on.
pub fn decoder(abis: &[&str]) -> Result<Arc<Decoder>, segment::AbiError> {
    let abis: Vec<_> =
        (0..).zip(abis).map(|(nth, &json)| Abi { name: format!("abi{nth}"), json: json.into() }).collect();
    Decoder::new(DecoderVersion(abis.len() as u64), &abis).map(Arc::new)
}

/// Seals blocks with a dictionary that has every other one of their contracts, each after so many `others`.
pub fn seal_listed(
    blocks: &[VerifiedBlock],
    checkpoints: &[Checkpoint],
    decoder: &Arc<Decoder>,
    others: u64,
) -> (Sealed, Contracts) {
    let (mut contracts, mut sealer) = (Contracts::default(), Sealer::new(std::slice::from_ref(decoder), 0));
    let own = BTreeSet::from_iter(events(blocks).map(|(_, event)| Address::from(event.contract)));
    let with_others = |(nth, contract): (u64, _)| {
        (nth * others..(nth + 1) * others).map(|it| Address::from_word(word(it + 1).into())).chain([contract])
    };
    contracts.extend((0..).zip(own.into_iter().step_by(2)).flat_map(with_others));
    sealer.use_contracts(&contracts);
    blocks.iter().for_each(|block| sealer.push(block).unwrap());
    (sealer.finish(checkpoints).unwrap(), contracts)
}

pub struct Simulated {
    pub blocks: Vec<VerifiedBlock>,
    pub checkpoints: Vec<Checkpoint>,
    pub decoder: Arc<Decoder>,
}

/// Enough events and blocks for several pages of each file, many of them awkward.
pub static SIMULATED: LazyLock<Simulated> = LazyLock::new(|| {
    let profile = "history_blocks = 640\nhistory_events = 60000\n[mix]\nmalformed = 3.0\nawkward = 3.0";
    let dir = tempfile::tempdir().unwrap();
    let chain = Simulator::open(Profile::parse(profile).unwrap(), dir.path()).unwrap();
    let abis = chain.abis();
    Simulated {
        blocks: chain.blocks(Span::new(0, 640)).map(|block| block.verify().unwrap()).collect(),
        checkpoints: (63..640).step_by(64).map(|height| chain.checkpoint(height)).collect(),
        decoder: decoder(&abis.iter().map(|(_, json)| json.as_str()).collect::<Vec<_>>()).unwrap(),
    }
});

/// A scan's rows, with bytes in hex and NULL as `-`.
pub async fn rows(stored: &Stored, scan: Scan) -> Vec<Vec<String>> {
    let mut rows = Vec::new();
    let options = FormatOptions::new().with_null("-");
    for batch in stored.stream(scan).try_collect::<Vec<_>>().await.unwrap() {
        let plain = |it: &arrow::array::ArrayRef| match it.data_type() {
            DataType::Timestamp(..) => arrow::compute::cast(it, &DataType::Int64).unwrap(),
            DataType::LargeBinary => {
                let word = |bytes: &[u8]| {
                    let mut word = [segment::whole::sign_byte(bytes[0] < segment::whole::ZERO); 32];
                    word[33 - bytes.len()..].copy_from_slice(&bytes[1..]);
                    let mut again = Vec::new();
                    segment::whole::write_word(&word, bytes[0] < segment::whole::ZERO, &mut again);
                    assert_eq!(again, bytes, "a number has one form");
                    word
                };
                let numbers = arrow::array::AsArray::as_binary::<i64>(it).iter();
                Arc::new(arrow::array::BinaryArray::from_iter(numbers.map(|bytes| bytes.map(word))))
            }
            _ => it.clone(),
        };
        let columns: Vec<_> = batch.columns().iter().map(plain).collect();
        let cells: Vec<_> = columns.iter().map(|it| ArrayFormatter::try_new(it, &options).unwrap()).collect();
        rows.extend((0..batch.num_rows()).map(|row| cells.iter().map(|it| it.value(row).to_string()).collect()));
    }
    rows
}

/// What [`rows`] should give for `events`.
pub fn event_rows(blocks: &[VerifiedBlock]) -> Vec<Vec<String>> {
    use alloy_primitives::hex::encode;
    let row = |(at, event): (Position, Event)| {
        let mut row = vec![at.block.to_string(), at.tx_index.to_string(), at.event_index.to_string()];
        row.extend([encode(event.tx_hash), encode(event.contract)]);
        row.extend((0..4).map(|nth| event.topics.get(nth).map_or("-".into(), encode)));
        row.push(encode(event.data));
        row
    };
    events(blocks).map(row).collect()
}
