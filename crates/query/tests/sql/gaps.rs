//! Pages of the list of gaps, while the faults and the source change between them.

use crate::fixture::*;
use corvid::{B256, Checkpoint, Span};
use ledger::GapReason::{self, Abridged, NotServed, Unexamined};
use ledger::{Conflict, EventRun, Gap, GapKind, Ledger, State};
use query::{GapCursor, GapPage};
use std::sync::{Arc, Mutex};

/// A row's first and last block, and its transaction and event.
type Row = (u64, u64, Option<(u32, u32)>);

fn unnamed(blocks: Span, reason: GapReason) -> Gap {
    Gap { blocks, block_hash: None, events: None, kind: GapKind::Missing, reason: Some(reason) }
}

/// The first events of a transaction.
fn missing(block: u64, tx_index: u32, count: u32) -> Gap {
    let events = Some(EventRun { tx_index, event_index: 0, count });
    Gap { events, reason: None, ..unnamed(Span::single(block), NotServed) }
}

fn reporting(reports: impl IntoIterator<Item = Vec<Gap>>) -> State {
    let mut view = State::default();
    view.log.gaps.extend(reports.into_iter().map(|gaps| (gaps[0].blocks.start, gaps)));
    view
}

fn read(page: GapPage) -> (Vec<Row>, Option<GapCursor>) {
    let rows = page.gaps.iter().map(|gap| (gap.block, gap.last_block, gap.tx_index.zip(gap.event_index)));
    (rows.collect(), page.next.map(|next| next.parse().unwrap()))
}

/// All that follows `after`, in pages of one row.
fn rest(view: &State, mut after: Option<GapCursor>) -> Vec<Row> {
    let mut rows = Vec::new();
    loop {
        let (page, next) = read(query::reported_gaps(view, after, 1));
        rows.extend(page);
        after = next;
        if after.is_none() {
            return rows;
        }
    }
}

/// The cursor of a page that ended with this event.
fn cursor(block: u64, tx_index: u32) -> Option<GapCursor> {
    read(query::reported_gaps(&reporting([vec![missing(block, tx_index, 2)]]), None, 1)).1
}

#[test]
fn faults_that_cannot_be_named_have_a_row_that_no_cursor_passes_over() {
    let abridged = Gap { reason: Some(Abridged), ..missing(7, 0, 1) };
    let view = reporting([vec![abridged], vec![unnamed(Span::new(64, 640), Unexamined)]]);
    assert_eq!(rest(&view, None), [(7, 7, Some((0, 0))), (7, 7, None), (64, 639, None)]);
    // Earlier pages had these blocks' faults from a source that has since gone.
    assert_eq!(rest(&view, cursor(7, 500)), [(7, 7, None), (64, 639, None)]);
    assert_eq!(rest(&view, cursor(100, 500)), [(100, 639, None)]);
}

#[tokio::test]
async fn a_fault_that_lasts_is_listed_once_whatever_the_source_does_between_pages() {
    let served = Arc::new(Mutex::new(Vec::from_iter((1..5).map(|tx| missing(70, tx, 1)))));
    let source = served.clone();
    let examine: query::Examine =
        Arc::new(move |_, _| Box::pin(std::future::ready(Some(source.lock().unwrap().clone()))));
    let cluster = Cluster::empty(None, |config| config.examine = Some(examine.clone())).await;
    let view = reporting([vec![unnamed(Span::new(64, 128), Unexamined)]]);
    let (first, after) = read(cluster.engine().gaps(&view, None, 2).await);
    assert_eq!(first, [1, 2].map(|tx| (70, 70, Some((tx, 0)))));

    let last = [3, 4].map(|tx| (70, 70, Some((tx, 0))));
    for (faults, expected) in [
        (vec![missing(70, 3, 1), missing(70, 4, 1)], &last[..]),
        (Vec::from_iter((0..5).map(|tx| missing(70, tx, 1))), &last),
        (vec![unnamed(Span::single(70), NotServed)], &[(70, 70, None)]),
    ] {
        *served.lock().unwrap() = faults;
        assert_eq!(read(cluster.engine().gaps(&view, after, 10).await), (expected.to_vec(), None));
    }
}

#[tokio::test]
async fn a_lost_segment_is_listed_beside_a_block_that_is_abridged() {
    let cluster = Cluster::new().await;
    let view = cluster.ledger.view();
    let file = view.files.get(view.log.segment_at(300).unwrap().events).unwrap();
    for copy in file.copies.clone() {
        let copies = vec![(file.id, copy.name)];
        cluster.ledger.apply(ledger::Command::Lose { node: copy.node, incarnation: copy.incarnation, copies }).unwrap();
    }
    let (mut view, lost) = (State::clone(&cluster.ledger.view()), (288, 319, None));
    let open = rest(&view, None).split_off(1);
    view.log.gaps.insert(288, vec![Gap { reason: Some(Abridged), ..missing(288, 0, 1) }]);
    assert_eq!(rest(&view, None), [&[lost, (288, 288, Some((0, 0))), (288, 288, None)], &open[..]].concat());
}

/// Were the rows before a page made too, this would take hours.
#[test]
fn a_page_of_gaps_begins_at_its_cursor_however_many_rows_come_before() {
    let view = reporting([Vec::from_iter((0..200).map(|tx| missing(7, tx, 4_000_000_000)))]);
    let late =
        Gap { events: Some(EventRun { tx_index: 99, event_index: 3_999_999_998, count: 2 }), ..missing(7, 0, 0) };
    let (_, after) = read(query::reported_gaps(&reporting([vec![late]]), None, 1));
    let expected = vec![(7, 7, Some((99, 3_999_999_999))), (7, 7, Some((100, 0)))];
    assert_eq!(read(query::reported_gaps(&view, after, 2)), (expected, cursor(7, 100)));
}

#[test]
fn disputed_blocks_are_listed_once_and_in_their_place() {
    let mut view = reporting([vec![missing(7, 0, 1)], vec![missing(200, 0, 1)]]);
    let signed = |byte| Checkpoint { height: 127, hash: B256::repeat_byte(byte), signature: Default::default() };
    view.log.conflict = Some(Conflict { lower: signed(1), other: signed(2) });
    let expected = [(7, 7, Some((0, 0))), (64, 127, None), (200, 200, Some((0, 0)))];
    assert_eq!(rest(&view, None), expected);
    view.log.gaps.insert(64, vec![unnamed(Span::new(64, 128), GapReason::Disputed)]);
    assert_eq!(rest(&view, None), expected);
}
