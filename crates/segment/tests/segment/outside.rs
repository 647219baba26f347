//! An ordinary Parquet reader, following only `docs/internals/segments.md`, finds the same blocks and events.

use crate::chain::SIMULATED;
use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{Int32Type, Int64Type, TimestampMillisecondType};
use bytes::Bytes;
use corvid::{B256, Header, body};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

fn open(file: &Bytes) -> RecordBatch {
    let reader = ParquetRecordBatchReaderBuilder::try_new(file.clone()).unwrap().build().unwrap();
    let batches: Vec<_> = reader.map(Result::unwrap).collect();
    arrow::compute::concat_batches(&batches[0].schema(), &batches).unwrap()
}

fn list(table: &RecordBatch, name: &str, row: usize) -> ArrayRef {
    table[name].as_list::<i32>().value(row)
}

fn numbers(table: &RecordBatch, name: &str, row: usize) -> Vec<u32> {
    list(table, name, row).as_primitive::<Int32Type>().values().iter().map(|&it| it as u32).collect()
}

fn strings(table: &RecordBatch, name: &str, row: usize) -> std::vec::IntoIter<Vec<u8>> {
    list(table, name, row).as_fixed_size_binary().iter().map(|it| it.unwrap().to_vec()).collect::<Vec<_>>().into_iter()
}

fn word(form: u32, bytes: &mut &[u8]) -> Vec<u8> {
    let (len, fill) = match form {
        0..=32 => (form, 0),
        33..=63 => (form - 33, 0xff),
        _ => (form - 64, 0),
    };
    let stored = bytes.split_off(..len as usize).unwrap();
    if form < 64 {
        return std::iter::repeat_n(fill, 32 - stored.len()).chain(stored.iter().rev().copied()).collect();
    }
    let (map, mut rest) = (u32::from_le_bytes(*stored.first_chunk().unwrap()), stored[4..].iter());
    (0..32).map(|nth| if map >> nth & 1 == 1 { *rest.next().unwrap() } else { 0 }).collect()
}

/// The counts and body of each block of a page.
fn bodies_of(events: &RecordBatch, row: usize) -> Vec<(Vec<u32>, Vec<u8>)> {
    let [mut hashes, mut contracts, mut shapes, mut addresses] =
        ["tx_hash", "contract", "shape", "address"].map(|name| strings(events, name, row));
    let [mut forms, mut tx_events] = ["word_form", "tx_events"].map(|name| numbers(events, name, row).into_iter());
    let mut bytes = events["word_bytes"].as_binary::<i32>().value(row);
    let mut put_event = |event_index, out: &mut Vec<u8>| {
        let shape = shapes.next().unwrap();
        let [data_len, mask] = [33, 37].map(|at| u32::from_le_bytes(*shape[at..].first_chunk().unwrap()) as usize);
        let topics = usize::from(shape[32]);
        let mut all = shape[..topics.min(1) * 32].to_vec();
        for slot in 0..topics.saturating_sub(1) + data_len.div_ceil(32) {
            match slot < 32 && mask >> slot & 1 == 1 {
                true => all.extend([vec![0; 12], addresses.next().unwrap()].concat()),
                false => all.extend(word(forms.next().unwrap(), &mut bytes)),
            }
        }
        let ((topics, data), contract) = (all.split_at(topics * 32), contracts.next().unwrap().try_into().unwrap());
        body::put_event(out, event_index, &contract, topics.as_chunks().0, &data[..data_len]);
    };
    let block = |tx_count| {
        let (counts, mut out): (Vec<_>, _) = (tx_events.by_ref().take(tx_count as usize).collect(), Vec::new());
        for (tx_index, &count) in (0..).zip(&counts).filter(|it| *it.1 > 0) {
            body::put_transaction(&mut out, tx_index, count, &hashes.next().unwrap().try_into().unwrap());
            (0..count).for_each(|event_index| put_event(event_index, &mut out));
        }
        (counts, out)
    };
    numbers(events, "tx_count", row).into_iter().map(block).collect()
}

fn headers_of(records: &RecordBatch, row: usize) -> Vec<Header> {
    let long = |name: &str| records[name].as_primitive::<Int64Type>().value(row) as u64;
    let hash = |name: &str| B256::from_slice(records[name].as_fixed_size_binary().value(row));
    let [mut contents, mut fingerprints, mut counts_hashes] = ["content_hash", "fingerprints_hash", "counts_hash"]
        .map(|name| strings(records, name, row).map(|it| B256::from_slice(&it)));
    let (times, mut tx_counts) = (list(records, "time", row), numbers(records, "tx_counts", row).into_iter());
    let mut parent = hash("parent_hash");
    let header = |(nth, tx_count): (usize, u32)| {
        let counts: Vec<_> = tx_counts.by_ref().take(tx_count as usize).collect();
        let header = Header {
            chain_id: long("chain_id"),
            height: long("first_block") + nth as u64,
            parent,
            time: times.as_primitive::<TimestampMillisecondType>().value(nth) as u64,
            tx_count,
            event_count: counts.iter().sum(),
            counts_hash: if tx_count > 16 { counts_hashes.next().unwrap() } else { Header::hash_counts(&counts) },
            content_hash: contents.next().unwrap(),
            fingerprints_hash: fingerprints.next().unwrap(),
        };
        parent = header.hash();
        header
    };
    let headers = numbers(records, "tx_count", row).into_iter().enumerate().map(header).collect();
    assert_eq!(parent, hash("last_hash"));
    headers
}

fn all<I: IntoIterator>(table: &RecordBatch, of_row: impl Fn(&RecordBatch, usize) -> I) -> Vec<I::Item> {
    (0..table.num_rows()).flat_map(|row| of_row(table, row)).collect()
}

#[test]
fn any_parquet_reader_can_rebuild_the_blocks() {
    // All of them, one that is empty, and one as at the tip.
    let empty = crate::chain::blocks(&[vec![]]);
    for blocks in [&SIMULATED.blocks[..], &empty, &SIMULATED.blocks[639..]] {
        let sealed = segment::seal(blocks, &SIMULATED.checkpoints, std::slice::from_ref(&SIMULATED.decoder)).unwrap();
        let [records, events, outcomes] = [&sealed.records, &sealed.events, &sealed.outcomes[0].file].map(open);
        let headers = || blocks.iter().map(|block| block.header);
        assert!(all(&records, headers_of).into_iter().eq(headers()));
        assert!(all(&events, bodies_of).into_iter().eq(blocks.iter().map(|it| (it.counts.clone(), it.body.to_vec()))));
        let stored_events = all(&records, |table, row| numbers(table, "stored_events", row));
        assert!(stored_events.into_iter().eq(headers().map(|it| it.event_count)));
        let signatures = all(&records, |table, row| strings(table, "checkpoint_signature", row));
        assert_eq!(signatures.len(), headers().filter(|it| it.height % 64 == 63).count());
        assert_eq!(&outcomes["first_block"], &events["first_block"]);
        let codes = all(&outcomes, |table, row| numbers(table, "outcome", row));
        assert_eq!(codes.len() as u64, sealed.summary.stored_events);
        assert_eq!(codes.iter().filter(|&&code| code == 16).count(), sealed.transfers.rows.len());
    }
}
