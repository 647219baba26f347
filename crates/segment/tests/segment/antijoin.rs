//! Decoders that go wrong in each way, and the position that the anti-join names.

use crate::chain::{FIRST_BLOCK, Log, SIMULATED, TRANSFER, account, blocks, decoder, log, word};
use corvid::{Height, Position, VerifiedBlock, body::Event};
use segment::{Decode, Decoder, Discrepancy, Failure, Outcome, Row, SealError, redecode, seal};
use std::sync::Arc;

/// Edits the rows of one block.
struct Faulty<F>(Arc<Decoder>, Height, F);

impl<F: Fn(&mut Vec<Row>) + Send + Sync> Decode for Faulty<F> {
    fn rules(&self) -> &Decoder {
        &self.0
    }

    fn decode(&self, block: Height, events: &[Event<'_>], rows: &mut Vec<Row>) {
        let mut own = Vec::new();
        self.0.decode(block, events, &mut own);
        if block == self.1 {
            self.2(&mut own);
        }
        rows.extend(own);
    }
}

/// The second block has a transfer, a malformed one, a silent transaction, an unknown event and a transfer. The third
/// is empty.
fn caught(block: u64, edit: impl Fn(&mut Vec<Row>) + Send + Sync) -> (Discrepancy, u64, u32, u32) {
    let good = || log(TRANSFER, &[account(1), account(2)], &[word(5)]);
    let short = log(TRANSFER, &[account(1), account(2)], &[]);
    let mixed = vec![vec![good(), short], vec![], vec![Log::default(), good()]];
    let blocks = blocks(&[vec![vec![good()]], mixed, vec![], vec![vec![good()]]]);
    let faulty = Arc::new(Faulty(decoder(&[]).unwrap(), FIRST_BLOCK + block, edit));
    let error = seal(&blocks, &[], std::slice::from_ref(&faulty)).unwrap_err();
    let sound = seal(&blocks, &[], &[decoder(&[]).unwrap()]).unwrap();
    assert_eq!(redecode(&sound.summary, &sound.events, &*faulty, &Default::default()).unwrap_err(), error);
    let SealError::AntiJoin { position, found, .. } = error else { panic!("{error}") };
    (found, position.block - FIRST_BLOCK, position.tx_index, position.event_index)
}

fn row(block: u64, tx_index: u32, event_index: u32) -> Row {
    Row { position: Position { block: FIRST_BLOCK + block, tx_index, event_index }, outcome: Outcome::TRANSFER }
}

#[test]
fn a_dropped_row_is_named() {
    assert_eq!(caught(1, |rows| _ = rows.remove(0)), (Discrepancy::Dropped, 1, 0, 0));
    assert_eq!(caught(1, |rows| _ = rows.remove(2)), (Discrepancy::Dropped, 1, 2, 0));
    assert_eq!(caught(1, |rows| _ = rows.pop()), (Discrepancy::Dropped, 1, 2, 1));
    assert_eq!(caught(3, Vec::clear), (Discrepancy::Dropped, 3, 0, 0));
}

#[test]
fn a_repeated_row_is_named_even_when_the_count_matches() {
    assert_eq!(caught(1, |rows| rows.push(rows[3])), (Discrepancy::Repeated, 1, 2, 1));
    assert_eq!(caught(1, |rows| rows[1] = rows[0]), (Discrepancy::Repeated, 1, 0, 0));
}

#[test]
fn an_invented_row_is_named() {
    assert_eq!(caught(1, |rows| rows.insert(2, row(1, 1, 0))), (Discrepancy::Invented, 1, 1, 0));
    assert_eq!(caught(1, |rows| rows.insert(0, row(1, 9, 9))), (Discrepancy::Invented, 1, 9, 9));
    assert_eq!(caught(2, |rows| rows.push(row(2, 0, 0))), (Discrepancy::Invented, 2, 0, 0));
    assert_eq!(caught(3, |rows| rows.push(row(77, 0, 0))), (Discrepancy::Invented, 77, 0, 0));
    assert_eq!(caught(3, |rows| rows.push(row(3, u32::MAX, u32::MAX))), (Discrepancy::Invented, 3, u32::MAX, u32::MAX));
}

#[test]
fn skips_are_rechecked() {
    let skip_all = |rows: &mut Vec<Row>| rows.iter_mut().for_each(|row| row.outcome = Outcome::NoAbi);
    assert_eq!(caught(1, skip_all), (Discrepancy::WronglySkipped, 1, 0, 0));
    let failed = Outcome::Failed(Failure::DataLong);
    assert_eq!(caught(1, |rows| rows[3].outcome = failed), (Discrepancy::WronglySkipped, 1, 2, 1));
    assert_eq!(caught(1, |rows| rows[1].outcome = failed), (Discrepancy::WronglySkipped, 1, 0, 1));
}

#[test]
fn decoded_rows_are_rechecked() {
    assert_eq!(caught(1, |rows| rows[1].outcome = Outcome::TRANSFER), (Discrepancy::WronglyDecoded, 1, 0, 1));
    assert_eq!(caught(1, |rows| rows[2].outcome = Outcome::TRANSFER), (Discrepancy::WronglyDecoded, 1, 2, 0));
    assert_eq!(caught(1, |rows| rows[0].outcome = Outcome::Decoded(1)), (Discrepancy::WronglyDecoded, 1, 0, 0));
    assert_eq!(caught(1, |rows| rows[0].outcome = Outcome::Decoded(999)), (Discrepancy::WronglyDecoded, 1, 0, 0));
}

/// The anti-join trusts a shape just where decoding does, so this compares with a decoder that is given every event.
fn check_by_shape(blocks: &[VerifiedBlock], decoder: &Arc<Decoder>) {
    let one_by_one = Arc::new(Faulty(decoder.clone(), 0, |_: &mut Vec<Row>| ()));
    let by_shape = seal(blocks, &[], std::slice::from_ref(decoder)).unwrap();
    assert!(by_shape.events == seal(blocks, &[], &[one_by_one]).unwrap().events);
}

#[test]
fn outcomes_by_shape_are_those_of_each_event() {
    check_by_shape(&SIMULATED.blocks, &SIMULATED.decoder);
    let words = [word(0), word(1), word(2), word(1 << 40), account(1), [0xff; 32]];
    let kinds = ["address", "bool", "uint8", "int64", "uint256"];
    for (kind, indexed) in kinds.into_iter().flat_map(|kind| (0..=3).map(move |indexed| (kind, indexed))) {
        let input = |nth| format!(r#"{{"name":"f{nth}","type":"{kind}","indexed":{}}}"#, nth < indexed);
        let abi = format!(
            r#"[{{"type":"event","name":"E","anonymous":false,"inputs":[{}]}}]"#,
            [0, 1, 2].map(input).join(",")
        );
        let event = |nth: usize| {
            let fields = [nth, nth / 6, nth / 36].map(|it| words[it % 6]);
            log(&format!("E({kind},{kind},{kind})"), &fields[..indexed], &fields[indexed..])
        };
        check_by_shape(&blocks(&[vec![(0..216).map(event).collect()]]), &decoder(&[&abi]).unwrap());
    }
}

#[test]
fn one_event_with_a_wrong_padding_is_told_from_the_others_of_its_shape() {
    let abi = r#"[{"type":"event","name":"E","anonymous":false,"inputs":[{"name":"a","type":"uint256","indexed":true},
        {"name":"b","type":"address","indexed":false},{"name":"c","type":"uint8","indexed":false},{"name":"d","type":"uint256","indexed":false}]}]"#;
    let event = |narrow| log("E(uint256,address,uint8,uint256)", &[word(1)], &[account(1), word(narrow), word(2)]);
    for narrows in [[7, 256, 255], [256, 7, 255]] {
        let sealed = seal(&blocks(&[vec![narrows.map(event).into()]]), &[], &[decoder(&[abi]).unwrap()]).unwrap();
        assert_eq!((sealed.outcomes[0].decoded, sealed.outcomes[0].failed), (2, 1));
    }
}
