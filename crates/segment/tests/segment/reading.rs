//! Look-ups and scans, against the blocks themselves.

use crate::chain::{self, SIMULATED, TRANSFER, decoder, event_rows, rows};
use crate::stored::{Stored, columns, whole};
use alloy_primitives::{hex, keccak256};
use corvid::{Address, B256, Position, Span, U256, VerifiedBlock, token::Form};
use futures::TryStreamExt;
use segment::{AnyOf, Kind, Known, Placed, ReadError, Scan, Sealed, Transfers, WholeTransfer, seal};
use std::collections::BTreeSet;

async fn simulated() -> (Sealed, Stored) {
    let (sealed, contracts) = chain::seal_listed(&SIMULATED.blocks, &SIMULATED.checkpoints, &SIMULATED.decoder, 1);
    let stored = Stored::with(&sealed, &contracts, None).await;
    (sealed, stored)
}

/// Compares `found` with the transfers that a plain reading of the blocks gives.
pub fn check_transfers(blocks: &[VerifiedBlock], found: &Transfers, wallets: Option<&[Address]>) {
    let wallets: Option<BTreeSet<_>> = wallets.map(|all| all.iter().collect());
    let signature = keccak256(TRANSFER);
    let expected = chain::events(blocks).filter_map(|(at, event)| {
        let &[topic0, from, to] = event.topics else { return None };
        let is_clean = signature == topic0 && event.data.len() == 32 && from[..12] == [0; 12] && to[..12] == [0; 12];
        let parties = [from, to].map(|word| Address::from_word(word.into()));
        let is_wanted = wallets.as_ref().is_none_or(|all| parties.iter().any(|it| all.contains(it)));
        (is_clean && is_wanted).then(|| (at, Address::from(event.contract), parties, U256::from_be_slice(event.data)))
    });
    let rows = found.rows.iter().map(|row| {
        let parties = [row.sender, row.recipient].map(|id| found.accounts[id as usize]);
        (row.position, found.contracts[row.token as usize], parties, row.amount)
    });
    assert!(rows.eq(expected));
}

#[tokio::test]
async fn records_by_block_span_and_time() {
    let (_, stored) = simulated().await;
    let reader = stored.reader();
    for block in SIMULATED.blocks.iter().step_by(21) {
        let (height, time) = (block.header.height, block.header.time);
        let record = reader.record(height).await.unwrap();
        assert_eq!((&record.header, record.hash, &record.counts), (&block.header.into(), block.hash(), &block.counts));
        assert_eq!(record.stored_events, block.header.event_count);
        assert_eq!(record.checkpoint.is_some(), height % 64 == 63);
        assert_eq!(reader.record_at(time).await.unwrap(), Some(record));
        assert_eq!(reader.record_at(time - 1).await.unwrap().map(|it| it.header.height), height.checked_sub(1));
    }
    let heights = reader.records(Span::new(100, 9999)).await.unwrap().into_iter().map(|it| it.header.height);
    assert!(heights.eq(100..640));
    assert_eq!(reader.record_at(u64::MAX).await.unwrap().unwrap().header.height, 639);
    assert!(matches!(reader.record(640).await, Err(ReadError::Invalid(_))));
}

#[tokio::test]
async fn the_ingest_log_as_tables() {
    let (_, stored) = simulated().await;
    let mut scan = whole(&SIMULATED.decoder, "blocks");
    assert_eq!(stored.count(scan.clone()).await, Ok(640));
    let block = &SIMULATED.blocks[600];
    scan.projection = columns(&scan, &["stored_events", "block", "parent_hash"]);
    scan.filters = vec![AnyOf { columns: columns(&scan, &["hash"]), values: vec![block.hash()] }];
    let expected = [block.header.event_count.to_string(), "600".into(), hex::encode(block.header.parent)];
    assert_eq!(rows(&stored, scan).await, [expected]);
    let scan = Scan { span: Span::single(600), ..whole(&SIMULATED.decoder, "tx_counts") };
    let expected = (0..).zip(&block.counts).map(|(tx, count)| [600, tx, *count].map(|it| it.to_string()));
    assert_eq!(rows(&stored, scan).await, expected.collect::<Vec<_>>());
}

#[tokio::test]
async fn every_event_is_in_exactly_one_table_in_any_version() {
    let (_, stored) = simulated().await;
    let events = rows(&stored, whole(&SIMULATED.decoder, "events")).await;
    assert!(events == event_rows(&SIMULATED.blocks));
    let mut transfers = Vec::new();
    // The segment has no outcomes of version 0.
    for decoder in [&SIMULATED.decoder, &decoder(&[]).unwrap()] {
        let mut seen = Vec::new();
        for table in decoder.tables().iter().filter(|table| !["blocks", "tx_counts", "events"].contains(&&*table.name))
        {
            seen.extend(rows(&stored, whole(decoder, &table.name)).await.into_iter().map(|row| row[..5].join(" ")));
        }
        let mut expected: Vec<_> = events.iter().map(|row| row[..5].join(" ")).collect();
        seen.sort();
        expected.sort();
        assert!(seen == expected);
        transfers.push(rows(&stored, whole(decoder, "transfers")).await);
    }
    assert!(!transfers[0].is_empty() && transfers[0] == transfers[1]);
}

/// Each column alone, each span and each filter must give what the whole table does when cut down afterwards.
#[tokio::test]
async fn pushdown_changes_no_answer() {
    let (_, stored) = simulated().await;
    let word = |cell: &String| B256::left_padding_from(&hex::decode(cell).unwrap_or_default());
    for decoder in [&SIMULATED.decoder, &decoder(&[]).unwrap()] {
        for table in decoder.tables() {
            let scan = Scan { span: Span::new(511, 590), ..whole(decoder, &table.name) };
            let all = rows(&stored, scan.clone()).await;
            let inner = Span::new(570, 571);
            let cut = all.iter().filter(|row| inner.contains(row[0].parse().unwrap()));
            assert!(rows(&stored, Scan { span: inner, is_limited: true, ..scan.clone() }).await.iter().eq(cut));
            assert_eq!(stored.count(Scan { projection: vec![], ..scan.clone() }).await, Ok(all.len()));
            let mut keys = Vec::new();
            for (nth, column) in table.columns.iter().enumerate() {
                let alone = rows(&stored, Scan { projection: vec![nth], ..scan.clone() }).await;
                assert!(alone.iter().map(|row| &row[0]).eq(all.iter().map(|row| &row[nth])), "{}", column.name);
                keys.extend(matches!(column.kind, Kind::Address | Kind::Hash).then_some(nth));
            }
            let filter = |columns: &[usize], step| {
                let cells = all.iter().step_by(step).flat_map(|row| columns.iter().map(|&nth| &row[nth]));
                let values = cells.filter(|cell| *cell != "-").map(word).chain([B256::repeat_byte(7)]).collect();
                AnyOf { columns: columns.to_vec(), values }
            };
            let singles = keys.iter().flat_map(|&nth| [vec![filter(&[nth], 1000)], vec![filter(&[nth], 9)]]);
            let pairs = keys
                .windows(2)
                .flat_map(|it| [vec![filter(it, 500)], vec![filter(&it[..1], 30), filter(&it[1..], 20)]]);
            for filters in singles.chain(pairs) {
                let sets: Vec<BTreeSet<_>> = filters.iter().map(|it| it.values.iter().copied().collect()).collect();
                let has =
                    |row: &[String], nth: usize, set: &BTreeSet<_>| row[nth] != "-" && set.contains(&word(&row[nth]));
                let passes = |row: &&Vec<String>| {
                    filters.iter().zip(&sets).all(|(it, set)| it.columns.iter().any(|&nth| has(row, nth, set)))
                };
                let found =
                    rows(&stored, Scan { filters: filters.clone(), projection: vec![0, 1], ..scan.clone() }).await;
                assert!(
                    found.iter().map(|row| &row[..]).eq(all.iter().filter(passes).map(|row| &row[..2])),
                    "{}",
                    table.name
                );
            }
        }
    }
}

/// The file is longer than the window, and each page uses addresses that were last stored at the window's far end.
#[tokio::test]
async fn a_read_from_any_page_on_finds_the_addresses_of_earlier_ones() {
    let noise = |block: u64, nth: u64| corvid::Header::hash_content(&(block << 32 | nth).to_le_bytes());
    let party = |block, nth| Address::from_word(noise(block, nth)).into_word().0;
    let block = |block: u64| {
        let transfer = |nth| {
            chain::log(TRANSFER, &[party(block, nth), party(block.saturating_sub(nth % 12), nth)], &[chain::word(nth)])
        };
        let filler = chain::Log { data: [[7; 32], [0; 32]].repeat(1 << 15).concat(), ..chain::Log::default() };
        vec![(0..64).map(transfer).chain([filler]).collect()]
    };
    let (blocks, decoder) = (chain::blocks(&Vec::from_iter((0..13).map(block))), decoder(&[]).unwrap());
    let stored = Stored::new(&seal(&blocks, &[], std::slice::from_ref(&decoder)).unwrap()).await;
    let all = rows(&stored, whole(&decoder, "transfers")).await;
    for first in [0, 5, 10, 12] {
        let span = Span::new(blocks[first].header.height, u64::MAX);
        check_transfers(&blocks[first..], &stored.reader().transfers(&decoder, span, None).await.unwrap(), None);
        assert!(rows(&stored, Scan { span, ..whole(&decoder, "transfers") }).await == all[64 * first..]);
    }
}

#[tokio::test]
async fn huge_events_are_not_joined_into_one_batch() {
    let huge = chain::Log { data: vec![7; 5 << 20], ..chain::Log::default() };
    let decoder = decoder(&[]).unwrap();
    let sealed = seal(&chain::blocks(&vec![vec![vec![huge]]; 3]), &[], std::slice::from_ref(&decoder)).unwrap();
    let batches = Stored::new(&sealed).await.stream(whole(&decoder, "events"));
    assert_eq!(batches.map_ok(|batch| batch.num_rows()).try_collect::<Vec<_>>().await.unwrap(), [1, 1, 1]);
}

#[tokio::test]
async fn transfers_of_some_wallets() {
    let (sealed, stored) = simulated().await;
    let (reader, decoder, blocks) = (stored.reader(), &SIMULATED.decoder, &SIMULATED.blocks);
    check_transfers(blocks, &sealed.transfers, None);
    let all = reader.transfers(decoder, sealed.summary.span(), None).await.unwrap();
    check_transfers(blocks, &all, None);
    assert!(all.undecoded == sealed.transfers.undecoded);
    assert_eq!(all.undecoded.len() as u64, sealed.outcomes[0].no_abi + sealed.outcomes[0].failed);
    let span = Span::new(400, 630);
    for step in [1, 50, usize::MAX] {
        let mut wallets: Vec<_> = all.accounts.iter().rev().copied().step_by(step).collect();
        wallets.extend(all.undecoded.iter().rev().flat_map(|it| it.parties).flatten().step_by(step));
        // With thousands, no tag is looked at.
        let absent = 0..if step == 1 { 5000u16 } else { 1 };
        wallets.extend(absent.map(|nth| Address::right_padding_from(&[[7, 7], nth.to_le_bytes()].concat())));
        let found = reader.transfers(decoder, span, Some(&segment::Wallets::new(&wallets))).await.unwrap();
        check_transfers(&blocks[400..630], &found, Some(&wallets));
        let wallets: BTreeSet<_> = wallets.into_iter().collect();
        let named = all.undecoded.iter().filter(|it| it.parties.iter().flatten().any(|it| wallets.contains(it)));
        assert!(found.undecoded.iter().eq(named.filter(|it| span.contains(it.position.block))));
    }
    assert!(reader.transfers(decoder, span, Some(&segment::Wallets::new(&[]))).await.unwrap().rows.is_empty());
}

/// Asks for every so many of the movements in `blocks`, and compares the answer with a plain reading.
async fn check_picks(blocks: &[VerifiedBlock], stored: &Stored, steps: &[usize]) {
    let whole = |(position, event): (_, corvid::body::Event<'_>)| {
        let (tx_hash, token) = (event.tx_hash.into(), event.contract.into());
        let one = |form, parties: [&[u8; 20]; 2], amount: &[u8; 32], item: Option<[u8; 32]>| {
            let ([sender, recipient], amount, item) =
                (parties.map(Address::from), U256::from_be_bytes(*amount), item.map(U256::from_be_bytes));
            WholeTransfer { position, tx_hash, token, form, sender, recipient, amount, item, batch_index: 0 }
        };
        let mut all =
            Vec::from_iter(event.movement().map(|it| one(it.form, [it.sender, it.recipient], it.value, None)));
        if let Some(it) = event.multi_transfer() {
            let item = |(&id, amount)| one(Form::MultiToken, [it.sender, it.recipient], amount, Some(id));
            let items = it.ids.iter().zip(it.amounts).map(item);
            all.extend(items.zip(0..).map(|(item, batch_index)| WholeTransfer { batch_index, ..item }));
        }
        all
    };
    let (all, key) = (Vec::from_iter(chain::events(blocks).flat_map(whole)), |it: &WholeTransfer| {
        (it.position.block, it.item.unwrap_or(it.amount))
    });
    for &step in steps {
        let wanted: BTreeSet<_> = all.iter().step_by(step).map(key).collect();
        let expected = Vec::from_iter(all.iter().copied().filter(|it| wanted.contains(&key(it))));
        assert!(expected.len() > 1 && stored.reader().transfers_of(wanted).await.unwrap() == expected, "{step}");

        let positions: BTreeSet<_> = all.iter().step_by(step).map(|it| it.position).collect();
        for is_plain in [false, true] {
            let is_wanted =
                |it: &WholeTransfer| positions.contains(&it.position) && (!is_plain || it.form == Form::Transfer);
            let expected = Vec::from_iter(all.iter().copied().filter(is_wanted));
            let mut events = Vec::from_iter(expected.iter().enumerate().map(placed));
            events.dedup_by_key(|it| it.position);
            assert!(stored.reader().transfers_at(&events).await.unwrap() == expected, "{step} {is_plain}");
        }
    }
    let right = *all.iter().find(|it| it.form == Form::Transfer).unwrap();
    let beyond = Position { event_index: u32::MAX, ..right.position };
    for wrong in [WholeTransfer { sender: !right.sender, ..right }, WholeTransfer { position: beyond, ..right }] {
        assert!(matches!(stored.reader().transfers_at(&[placed((0, &wrong))]).await, Err(ReadError::Invalid(_))));
    }
}

/// Its sender, its recipient or both are known, by turns.
fn placed((nth, it): (usize, &WholeTransfer)) -> Placed {
    let parties = [(nth % 3 != 1).then_some(it.sender), (nth % 3 != 0).then_some(it.recipient)];
    let known = (it.form == Form::Transfer).then_some(Known { token: it.token, amount: it.amount, parties });
    Placed { position: it.position, known }
}

#[tokio::test]
async fn transfers_by_block_and_amount_come_with_their_transaction_hashes() {
    check_picks(&SIMULATED.blocks, &simulated().await.1, &[997, 7, 1]).await;
}

#[tokio::test]
async fn an_amount_is_found_however_it_is_stored() {
    let (parties, decoder) = ([1, 2].map(chain::account), decoder(&[]).unwrap());
    let block = |bits: usize| {
        let amount = (U256::MAX >> (256 - bits)).to_be_bytes();
        vec![vec![
            chain::log(TRANSFER, &[parties[0], parties[1], amount], &[]),
            chain::log(
                "TransferSingle(address,address,address,uint256,uint256)",
                &[parties[0]; 3],
                &[amount, chain::word(5)],
            ),
            chain::Log::default(),
            chain::log(TRANSFER, &parties, &[amount]),
            chain::log("Approval(address,address,uint256)", &parties, &[amount]),
            chain::log("Deposit(address,uint256)", &parties[..1], &[amount]),
        ]]
    };
    let blocks = chain::blocks(&[0, 1, 128, 129, 160, 161, 256].map(block));
    check_picks(&blocks, &Stored::new(&seal(&blocks, &[], &[decoder]).unwrap()).await, &[1, 7]).await;
}
