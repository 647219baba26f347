//! What must hold after every command, and what must hold in the end.

use crate::chain::Canon;
use crate::world::World;
use corvid::{Block, Span};
use ledger::merkle::{self, CompactRange};
use ledger::{GapKind, State, Task};

pub fn check_step(canon: &Canon, before: &State, after: &State) {
    assert_eq!(after.log.conflict, None, "this chain signs one history");
    assert!(after.leases.iter().filter(|lease| lease.task == Task::Tip).count() <= 1);
    check_partition(after);
    if after.log.watermark != before.log.watermark {
        assert!(after.log.watermark_end() > before.log.watermark_end());
        check_watermark(canon, after);
    }
    for (&start, segment) in after.log.segments.range(..after.log.frontier) {
        if start >= before.log.frontier || before.log.segments.get(&start) != Some(segment) {
            let summary = &segment.summary;
            assert_eq!(summary.last_hash, canon.hash_before(segment.span().end), "an orphan is settled");
            assert_eq!(summary.stored_events, events(blocks(canon, segment.span())));
        }
    }
    for (_, segment) in before.log.segments.range(..before.log.frontier) {
        assert!(after.log.segment_at(segment.span().start).is_some(), "settled blocks have gone");
    }
    assert_eq!(after.log.stored_events, after.log.segments.values().map(|it| it.summary.stored_events).sum::<u64>());
    check_gaps(canon, after);
}

/// Every block below the frontier is stored, pending or leased, and only one of these.
fn check_partition(state: &State) {
    let stored = state.log.segments.range(..state.log.frontier).map(|(_, segment)| segment.span());
    let leased = state.leases.iter().filter_map(|it| if let Task::Range(span) = it.task { Some(span) } else { None });
    let mut spans: Vec<Span> = stored.chain(leased).chain(state.log.pending.values().map(|it| it.span)).collect();
    spans.sort_unstable();
    let end = spans.iter().try_fold(0, |at, span| (span.start == at).then_some(span.end));
    assert_eq!(end, Some(state.log.frontier), "{spans:?}");
}

fn check_watermark(canon: &Canon, state: &State) {
    let watermark = state.log.watermark.as_ref().expect("it has moved");
    let certified = blocks(canon, Span::new(0, watermark.checkpoint.end()));
    let mut tree = CompactRange::empty_at(0);
    certified.iter().for_each(|block| tree.push_leaf(merkle::leaf(&block.header)));
    assert_eq!((watermark.events, watermark.tree.root()), (events(certified), tree.root()));
    assert!(watermark.checkpoint.height <= canon.settled(canon.end()).height);
}

/// Reports are on absent blocks, and blame only what endpoints tamper with.
fn check_gaps(canon: &Canon, state: &State) {
    for gap in state.log.gaps.values().flatten() {
        assert!(state.log.segments_in(gap.blocks).next().is_none(), "{gap:?} is stored");
        let is_canonical = gap.block_hash == Some(canon.hash_before(gap.blocks.end));
        if let Some(run) = gap.events.filter(|_| is_canonical) {
            let first = blocks(canon, gap.blocks)[0].events().next().expect("it has events").unwrap();
            assert_eq!((run.tx_index, run.event_index, run.count), (first.tx_index, 0, 1), "{gap:?}");
            assert!(matches!(gap.kind, GapKind::Missing | GapKind::Altered), "{gap:?}");
        }
    }
}

/// The stored bytes are the canonical chain, each block once, with every published checkpoint.
pub fn check_contents(world: &World) {
    let (state, files, canon) = (world.state(), world.files.lock(), &world.canon);
    let (mut stored, mut signatures) = (Vec::new(), state.log.checkpoints.values().copied().collect::<Vec<_>>());
    for it in state.log.segments.values() {
        let (blocks, checkpoints) =
            segment::unseal(&it.summary, &files[&it.records], &files[&it.events], &state.contracts).unwrap();
        stored.extend(blocks.iter().map(chain::Block::from));
        signatures.extend(checkpoints);
    }
    assert!(
        stored.into_iter().eq(canon.blocks.iter().map(chain::Block::from)),
        "the stored blocks are not the chain's"
    );
    for (height, checkpoint) in canon.checkpoints.range(..state.log.frontier) {
        assert!(signatures.contains(checkpoint), "the checkpoint at {height} was not kept");
    }
}

fn blocks(canon: &Canon, span: Span) -> &[Block] {
    &canon.blocks[span.start as usize..span.end as usize]
}

fn events(blocks: &[Block]) -> u64 {
    blocks.iter().map(|block| u64::from(block.header.event_count)).sum()
}
