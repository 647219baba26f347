//! An ordinary Parquet reader, following only `docs/segments.md`, finds the same blocks and events.

use crate::chain::SIMULATED;
use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{Int32Type, Int64Type};
use bytes::Bytes;
use corvid::body;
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

fn body_of(events: &RecordBatch, row: usize) -> Vec<u8> {
    let [mut hashes, mut contracts, mut shapes, mut addresses] =
        ["tx_hash", "contract", "shape", "address"].map(|name| strings(events, name, row));
    let (mut forms, mut bytes) =
        (numbers(events, "word_form", row).into_iter(), events["word_bytes"].as_binary::<i32>().value(row));
    let mut out = Vec::new();
    for (tx_index, count) in numbers(events, "tx_index", row).into_iter().zip(numbers(events, "tx_events", row)) {
        body::put_transaction(&mut out, tx_index, count, &hashes.next().unwrap().try_into().unwrap());
        for event_index in 0..count {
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
            body::put_event(&mut out, event_index, &contract, topics.as_chunks().0, &data[..data_len]);
        }
    }
    out
}

#[test]
fn any_parquet_reader_can_rebuild_the_blocks() {
    // All of them, one that is empty, and one as at the tip.
    let empty = crate::chain::blocks(&[vec![]]);
    for blocks in [&SIMULATED.blocks[..], &empty, &SIMULATED.blocks[639..]] {
        let sealed = segment::seal(blocks, &SIMULATED.checkpoints, std::slice::from_ref(&SIMULATED.decoder)).unwrap();
        let [records, events, outcomes] = [&sealed.records, &sealed.events, &sealed.outcomes[0].file].map(open);
        for table in [&records, &events, &outcomes] {
            let heights = table["block"].as_primitive::<Int64Type>().values().iter().map(|&it| it as u64);
            assert!(heights.eq(sealed.summary.span().heights()));
        }
        for (row, block) in blocks.iter().enumerate() {
            assert_eq!(records["hash"].as_fixed_size_binary().value(row), block.hash());
            assert_eq!(
                records["stored_events"].as_primitive::<Int32Type>().value(row) as u32,
                block.header.event_count
            );
            assert_eq!(numbers(&records, "tx_counts", row), block.counts);
            assert_eq!(strings(&records, "checkpoint_signature", row).len() == 1, block.header.height % 64 == 63);
            assert!(body_of(&events, row) == block.body);
            assert_eq!(numbers(&outcomes, "rows", row), numbers(&events, "tx_events", row));
            assert_eq!(numbers(&outcomes, "outcome", row).len(), block.header.event_count as usize);
        }
    }
}
