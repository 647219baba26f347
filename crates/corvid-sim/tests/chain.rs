//! The canonical chain: its bytes, its shape and its likeness to real logs.

use alloy_primitives::keccak256;
use arrow::{
    array::{ArrayRef, BinaryArray, UInt32Array},
    record_batch::RecordBatch,
};
use corvid::{Address, B256, Block, Header, Span, U256, body::Event, fingerprint};
use corvid_sim::{Profile, Simulator};
use parquet::{arrow::ArrowWriter, basic, file::properties::WriterProperties};
use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

fn open(profile: &str) -> anyhow::Result<Simulator> {
    Simulator::open(Profile::parse(profile)?, tempfile::tempdir()?)
}

fn history(simulator: &Simulator) -> Vec<Block> {
    simulator.blocks(Span::new(0, simulator.history_blocks())).collect()
}

fn events(blocks: &[Block]) -> impl Iterator<Item = Event<'_>> {
    blocks.iter().flat_map(|block| block.events().map(Result::unwrap))
}

/// Token, sender, recipient and amount.
type Transfer = (Address, Address, Address, U256);

/// The well-formed ERC-20 transfers.
fn transfers(blocks: &[Block]) -> impl Iterator<Item = Transfer> {
    let signature = keccak256("Transfer(address,address,uint256)");
    events(blocks).filter_map(move |event| {
        let &[first, from, to] = event.topics else { return None };
        let [sender, recipient] = [from, to].map(|topic| Address::from_word(topic.into()));
        (first == signature && event.data.len() == 32 && sender.into_word() == from && recipient.into_word() == to)
            .then(|| (event.contract.into(), sender, recipient, U256::from_be_slice(event.data)))
    })
}

#[track_caller]
fn assert_within(name: &str, value: f64, range: std::ops::Range<f64>) {
    println!("{name}: {value:.3}");
    assert!(range.contains(&value), "{name} is {value}, outside {range:?}");
}

/// A change here makes stored tables stale, so the number in the table file's first line must change with it.
#[test]
fn golden_hashes_pin_the_bytes() {
    let seen = |simulator: Simulator| {
        let funds = Header::hash_content(simulator.funds_csv().as_bytes());
        [simulator.chain().key, simulator.checkpoint(12_799).hash, simulator.checkpoint(12_927).hash, funds]
            .map(|hash| hash.to_string())
    };
    assert_eq!(
        seen(Simulator::load("demo", tempfile::tempdir().unwrap()).unwrap()),
        [
            "0xa6c759d6901769d75787398df269f672a80a6278fbd6eb78d3cab19aeffec6a1",
            "0xafa4d53b894a73a77c134f1328a52458a00afec74bf1cde1dce136137e6b9db2",
            "0x91dbcd77ec1a717b58f20e54053759e7f773aee302fd9b22968179f2f21dc93b",
            "0x5d67c8490439259447840d130107f01b12db5cecd96990aae8ef0782a10a0410"
        ]
    );

    // The demo's folder as 0.6.0 made it keeps its chain.
    let dir = tempfile::tempdir().unwrap();
    Simulator::open(Profile { item_flows: false, ..Profile::load("demo").unwrap() }, &dir).unwrap();
    let table = std::fs::read(dir.path().join("checkpoints.bin")).unwrap();
    assert_eq!(
        B256::from_slice(&table[32..64]).to_string(),
        "0xd58981f518ca71b0b314faa284fb8661a884a159cbf2dd080565acfd0e7e8362"
    );
    assert_eq!(
        seen(Simulator::load("demo", &dir).unwrap()),
        [
            "0x7fa56efe5ecc596c0d5cb9a91813e51b391957d8073055200711c6a592965da8",
            "0xf82ce062f064b2ca8c4fdac30ad4746a9a6d18956f7acfe6580f8cc75f721fe2",
            "0xed110bc895291012a9591bed3c310eb48376c00683dfea95dcf4f00e6eb75bbd",
            "0x5d67c8490439259447840d130107f01b12db5cecd96990aae8ef0782a10a0410"
        ]
    );
}

#[test]
fn blocks_link_verify_and_are_the_same_from_any_start() {
    let simulator = open("history_blocks = 200\nhistory_events = 30000\ntip_events = [5, 9]").unwrap();
    assert_eq!(simulator.history_blocks(), 256);
    let blocks: Vec<_> = simulator.blocks(Span::new(0, 400)).collect();
    let (mut parent, mut time) = (B256::ZERO, 0);
    for (height, block) in (0..).zip(&blocks) {
        assert!(block.header.parent == parent && block.header.time > time && block.header.height == height);
        let prints = fingerprint::of_body(&block.body).unwrap();
        assert_eq!(Header::hash_fingerprints(&prints), block.header.fingerprints_hash);
        assert_eq!(simulator.blocks(Span::single(height)).next().as_ref(), Some(block));
        assert!(height < 256 || (5..=9).contains(&block.header.event_count));
        (parent, time) = (block.clone().verify().unwrap().hash(), block.header.time);
    }
    assert!(simulator.checkpoint(383).is_signed_by(&simulator.chain()));
    assert_eq!(simulator.checkpoint(383).hash, blocks[383].header.hash());
    assert_eq!(events(&blocks[..256]).count(), 30_000);
}

const UNEVEN: &str = "history_blocks = 640\nhistory_events = 200000\nempty_spans = [[100, 333]]
    outsized_blocks = [{block = 50, events = 40000}]\ntip_events = [10, 30]
    bursts = {every = 10, blocks = 2, events = 500}\nmix = {awkward = 10, malformed = 5}";

#[test]
fn density_follows_the_profile() {
    let blocks: Vec<_> = open(UNEVEN).unwrap().blocks(Span::new(0, 660)).collect();
    let counts: Vec<_> = blocks.iter().map(|block| block.header.event_count).collect();
    assert_eq!(counts[..640].iter().sum::<u32>(), 200_000);
    assert!(counts[100..333].iter().all(|&count| count == 0) && counts[333] > 0 && counts[50] >= 40_000);
    assert_eq!((640..660).filter(|&height| counts[height] > 500).collect::<Vec<_>>(), [648, 649, 658, 659]);
}

#[test]
fn no_balance_is_ever_negative_or_over_256_bits() {
    for profile in [UNEVEN, "seed = 1\nhistory_events = 900000\nhistory_blocks = 2048", "history_events = 0"] {
        let simulator = open(profile).unwrap();
        let blocks: Vec<_> = simulator.blocks(Span::new(0, simulator.history_blocks() + 50)).collect();
        let mut balances = HashMap::<_, U256>::new();
        for (token, sender, recipient, amount) in transfers(&blocks) {
            if !sender.is_zero() {
                let balance = balances.entry((token, sender)).or_default();
                *balance = balance.checked_sub(amount).expect("an overdraft");
            }
            if !recipient.is_zero() {
                let balance = balances.entry((token, recipient)).or_default();
                *balance = balance.checked_add(amount).expect("an overflow");
            }
        }
        assert!(balances.len() > 100);
    }
}

/// Contract and ID, sender, recipient and amount, of the well-formed ERC-721 and ERC-1155 transfers.
fn item_transfers(blocks: &[Block]) -> Vec<((Address, B256), B256, B256, U256)> {
    let [single, batch] =
        ["Transfer(address,address,uint256)", "TransferBatch(address,address,address,uint256[],uint256[])"]
            .map(|signature| keccak256(signature).0);
    let mut moved = Vec::new();
    for event in events(blocks) {
        let (words, item) = (event.data.as_chunks::<32>().0, |id: &[u8; 32]| (event.contract.into(), id.into()));
        match event.topics {
            [first, from, to, id] if *first == single => moved.push((item(id), from.into(), to.into(), U256::ONE)),
            [first, _, from, to] if *first == batch && words.len() > 4 => {
                let (ids, amounts) = words[2..].split_at(words.len() / 2 - 1);
                let pairs = ids.iter().zip(amounts).skip(1);
                moved
                    .extend(pairs.map(|(id, amount)| (item(id), from.into(), to.into(), U256::from_be_bytes(*amount))));
            }
            _ => {}
        }
    }
    moved
}

#[test]
fn with_item_flows_each_item_is_minted_and_then_moved_only_by_its_holder() {
    let only_items = "history_events = 9000\nhistory_blocks = 64\nmix = {transfers = 0, approvals = 0, swaps = 0}";
    for profile in [UNEVEN, "seed = 1\nhistory_events = 900000\nhistory_blocks = 2048", only_items] {
        let simulator = open(&format!("item_flows = true\n{profile}")).unwrap();
        let blocks: Vec<_> = simulator.blocks(Span::new(0, simulator.history_blocks() + 20)).collect();
        let (moved, mut balances) = (item_transfers(&blocks), HashMap::<_, U256>::new());
        for &(item, sender, recipient, amount) in &moved {
            if !sender.is_zero() {
                let balance = balances.entry((item, sender)).or_default();
                *balance = balance.checked_sub(amount).expect("an overdraft");
            }
            *balances.entry((item, recipient)).or_default() += amount;
        }
        let netted = balances.values().filter(|balance| balance.is_zero()).count();
        assert_within("balances that net out", netted as f64 / balances.len() as f64, 0.4..0.8);

        let mut minted = HashSet::new();
        for mint in events(&blocks).filter(|it| it.topics.len() == 4 && it.data.is_empty() && it.topics[1] == [0; 32]) {
            assert!(minted.insert((mint.contract, mint.topics[3])), "an ERC-721 item is minted twice");
        }
        assert!(minted.len() > 100);
    }
}

#[test]
fn item_flows_keep_the_mix() {
    let counts = |item_flows| {
        let blocks = history(&open(&format!("history_events = 900000\nitem_flows = {item_flows}")).unwrap());
        let mut counts = HashMap::<_, f64>::new();
        events(&blocks).for_each(|it| *counts.entry((it.topics.first().copied(), it.topics.len())).or_default() += 1.0);
        counts
    };
    let with = counts(true);
    for (kind, count) in counts(false).into_iter().filter(|(_, count)| *count > 4000.0) {
        assert_within("a kind's count against that without flows", with[&kind] / count, 0.93..1.07);
    }
}

fn parquet_bytes(blocks: &[Block]) -> usize {
    let numbers = |values: Vec<u32>| Arc::new(UInt32Array::from(values)) as ArrayRef;
    let binary = |field: &dyn Fn(Event<'_>) -> Option<&[u8]>| {
        Arc::new(events(blocks).map(field).collect::<BinaryArray>()) as ArrayRef
    };
    let heights = blocks.iter().flat_map(|block| block.events().map(|_| block.header.height as u32));
    let mut columns = vec![
        numbers(heights.collect()),
        numbers(events(blocks).map(|event| event.tx_index).collect()),
        numbers(events(blocks).map(|event| event.event_index).collect()),
        binary(&|event| Some(event.tx_hash)),
        binary(&|event| Some(event.contract)),
        binary(&|event| Some(event.data)),
    ];
    columns.extend((0..4).map(|index| binary(&|event| event.topics.get(index).map(|topic| &topic[..]))));
    let batch = RecordBatch::try_from_iter((0..).map(|index| format!("c{index}")).zip(columns)).unwrap();
    let zstd = basic::Compression::ZSTD(basic::ZstdLevel::try_new(3).unwrap());
    let properties = WriterProperties::builder().set_compression(zstd).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap().len()
}

/// The Zipf exponent between two ranks of a list of keys.
fn skew(keys: impl Iterator<Item = Address>, low: usize, high: usize) -> f64 {
    let mut counts = HashMap::<_, u32>::new();
    keys.for_each(|key| *counts.entry(key).or_default() += 1);
    let mut counts: Vec<_> = counts.into_values().collect();
    counts.sort_unstable_by(|a, b| b.cmp(a));
    (f64::from(counts[low - 1]) / f64::from(counts[high - 1])).ln() / (high as f64 / low as f64).ln()
}

#[test]
fn the_default_chain_resembles_real_logs() {
    let simulator = open("").unwrap();
    let blocks: Vec<_> = simulator.blocks(Span::new(63_800, 64_000)).collect();
    let (total, moved) = (events(&blocks).count() as f64, transfers(&blocks).collect::<Vec<_>>());
    let counts = || blocks.iter().flat_map(|block| &block.counts);
    let emitting = counts().filter(|&&count| count > 0).count() as f64;
    let share = |test: &dyn Fn(&Transfer) -> bool| {
        moved.iter().filter(|transfer| test(transfer)).count() as f64 / moved.len() as f64
    };
    assert_within("events a block", total / 200.0, 2000.0..6000.0);
    assert_within("transfers", moved.len() as f64 / total, 0.44..0.46);
    assert_within("silent", 1.0 - emitting / counts().count() as f64, 0.29..0.31);
    assert_within("events a transaction", total / emitting, 3.0..4.0);
    assert_within("wide amounts", share(&|transfer| transfer.3.bit_len() > 64), 0.2..0.3);
    assert_within("mints", share(&|transfer| transfer.1.is_zero()), 0.02..0.12);
    assert_within("token skew", skew(moved.iter().map(|transfer| transfer.0), 2, 100), 0.9..1.1);
    assert_within("account skew", skew(moved.iter().map(|transfer| transfer.2), 20, 1000), 0.6..0.8);
    assert_within("Parquet bytes an event", parquet_bytes(&blocks) as f64 / total, 45.0..70.0);

    let mut held = HashMap::<_, HashSet<_>>::new();
    moved.iter().filter(|transfer| !transfer.2.is_zero()).for_each(|t| _ = held.entry(t.2).or_default().insert(t.0));
    let mut held: Vec<_> = held.values().map(|tokens| tokens.len() as f64).collect();
    held.sort_unstable_by(|a, b| b.total_cmp(a));
    assert_within("tokens of a hot account", held[7], 300.0..3000.0);
    assert_within("tokens of the busiest other account", held[8], 10.0..60.0);

    let funds = simulator.funds_csv();
    let rows: Vec<Vec<_>> = funds.lines().skip(1).map(|line| line.split(',').collect()).collect();
    let wallets: HashSet<Address> = rows.iter().map(|row| row[1].parse().unwrap()).collect();
    assert_eq!(rows.iter().map(|row| row[0]).collect::<HashSet<_>>().len(), 1200);
    assert!(rows.iter().any(|row| row[2] != "0") && rows.iter().any(|row| !row[3].is_empty()));
    assert_within("funds' share", share(&|transfer| wallets.contains(&transfer.2)), 0.07..0.13);
}

#[test]
fn the_default_mix_has_the_events_that_break_decoders() {
    let blocks = history(&open("history_blocks = 1024\nhistory_events = 1500000").unwrap());
    let signature = keccak256("Transfer(address,address,uint256)");
    let named_transfer = || events(&blocks).filter(|event| event.topics.first() == Some(&signature.0));
    let shapes: HashSet<_> = named_transfer().map(|event| (event.topics.len(), event.data.len())).collect();
    assert_eq!(shapes, HashSet::from([(3, 32), (4, 0), (3, 0), (3, 31), (3, 64), (2, 32)]));
    assert!(named_transfer().any(|event| event.topics[1][..12] != [0; 12]));
    assert!(events(&blocks).any(|event| event.topics.is_empty()));
    assert!(events(&blocks).any(|event| event.data.get(96..100) == Some(b"nul\0")));
    assert!(events(&blocks).zip(events(&blocks).skip(1)).any(|(a, b)| a == Event { event_index: a.event_index, ..b }));
    let moved: Vec<_> = transfers(&blocks).collect();
    assert!(moved.iter().any(|t| t.1 == t.2) && moved.iter().any(|t| t.2.is_zero()));
    assert!(moved.iter().any(|t| t.3.is_zero()) && moved.iter().any(|t| t.3.bit_len() >= 255));
}

#[test]
fn extra_events_end_their_blocks_and_belong_to_the_chains_identity() {
    let dir = tempfile::tempdir().unwrap();
    let (profile, state) = (dir.path().join("profile.toml"), dir.path().join("state"));
    let open_with = |keys: &str, data: &str| {
        let line = |block| format!(r#"{{"block":{block},"address":"{}","topics":[],"data":"{data}"}}"#, Address::ZERO);
        std::fs::write(dir.path().join("logs.jsonl"), format!("{}\n\n{}\n", line(70), line(3))).unwrap();
        let text = format!("history_blocks = 64\nhistory_events = 999\nextra_events = 'logs.jsonl'\n{keys}");
        std::fs::write(&profile, text).unwrap();
        Simulator::open(Profile::load(&profile)?, &state)
    };
    let simulator = open_with("", "0xbeef").unwrap();
    for block in [3, 70].map(|height| simulator.blocks(Span::single(height)).next().unwrap()) {
        let last = block.events().last().unwrap().unwrap();
        assert_eq!((last.tx_index, last.event_index, last.data), (block.header.tx_count - 1, 0, &[0xbe, 0xef][..]));
    }
    assert_eq!(open_with("fork_rate = 1\nfunds = 1", "0xbeef").unwrap().checkpoint(63), simulator.checkpoint(63));
    assert!(open_with("", "0xbe").err().unwrap().to_string().contains("another profile"));
    assert!(open_with("", "0xzz").err().unwrap().to_string().contains("line 1"));
}

#[test]
fn a_bad_profile_is_refused_with_its_key() {
    for (profile, key) in [
        ("sead = 1", "sead"),
        ("history_blocks = 0", "history_blocks"),
        ("history_blocks = 64\nhistory_events = 9000000000", "history_blocks"),
        ("tip_events = [9, 1]", "tip_events"),
        ("density = [[0, 0]]", "density"),
        ("density = [[0, nan]]", "density"),
        ("fork_depths = [1, 31]", "fork_depths"),
        ("history_end = '2026'", "history_end"),
        ("history_days = 99999", "history_days"),
        ("accounts = 100", "accounts"),
        ("events_per_account = 0", "events_per_account"),
        ("events_per_account = 9\naccounts = 90000", "events_per_account"),
        ("faults = [{kind = 'behind'}]", "blocks"),
    ] {
        let error = format!("{:#}", open(profile).err().unwrap());
        assert!(error.contains(key), "{profile}: {error}");
    }
}
