//! What faults cost in blocks fetched, since providers charge by use.

use crate::chain::{Canon, Lie};
use crate::dice::Dice;
use crate::node::SIZES;
use crate::on_virtual_time;
use crate::standstills::{Proxy, start};
use crate::world::World;
use corvid::{CHECKPOINT_INTERVAL, Height};
use futures::{StreamExt, TryStreamExt};
use ingest::SourceError;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const BLOCKS: Height = 3072;
const TWO_MINUTES: Duration = Duration::from_secs(120);

/// Backfills from four endpoints that all tell `lie` about `count` blocks for two minutes, and cut some replies short.
/// Gives how often each block was served, and whether its window is free of lies and fits a segment.
fn backfill(lie: Lie, count: usize, percent_cut: u64) -> Vec<(u64, bool)> {
    on_virtual_time(async {
        let dice = Dice::new(1);
        let world = World::start(dice.clone(), Canon::new(&dice, BLOCKS + 30, 0));
        let with_events =
            Vec::from_iter((0..BLOCKS).filter(|&it| world.canon.blocks[it as usize].header.event_count > 0));
        let struck = Vec::from_iter(with_events.chunks_exact(with_events.len() / count).map(|it| it[it.len() / 2]));
        let (replicas, served) = (world.replicas(4), Arc::new(Mutex::new(vec![0; world.canon.blocks.len()])));
        let counting = replicas.iter().map(|replica| {
            let (mut mood, served) = (replica.mood.lock(), served.clone());
            mood.lies = struck.iter().map(|&block| (block, lie)).collect();
            mood.failure = Some((SourceError::CutShort, percent_cut));
            Proxy::new(replica.clone(), move |_, reply| {
                let served = served.clone();
                let count = move |frame: &::chain::Frame| {
                    if let ::chain::Frame::Block(block) = frame {
                        served.lock()[block.header.height as usize] += 1;
                    }
                };
                reply.inspect_ok(count).boxed()
            })
        });
        start(&world, &Vec::from_iter(counting));
        sleep(TWO_MINUTES).await;
        assert!(world.state().log.gaps.keys().eq(&struck));
        replicas.iter().for_each(|replica| replica.mood.lock().lies.clear());
        let is_noticed = |state: &ledger::State| state.log.gaps.len() < count;
        world.until("cleared a gap", Duration::from_secs(3), is_noticed).await;
        world.until("certified", TWO_MINUTES, |state| state.log.watermark_end() == BLOCKS).await;
        let are_plain = world.canon.blocks.chunks_exact(CHECKPOINT_INTERVAL as usize).flat_map(|window| {
            let fits = window.iter().map(|block| block.body.len()).sum::<usize>() < SIZES.segment_bytes / 2;
            std::iter::repeat_n(fits && window.iter().all(|it| !struck.contains(&it.header.height)), window.len())
        });
        served.lock().iter().copied().zip(are_plain).collect()
    })
}

/// The cost follows the gaps and not the chain. This much is a tenth of a history of 30 million events.
#[test]
fn three_dozen_events_withheld_for_two_minutes_cost_little_more_traffic() {
    let served = backfill(Lie::WithholdFirst, 36, 4);
    let again = served.iter().map(|(times, _)| times).sum::<u64>() - BLOCKS;
    assert!(again < 12_800, "{again} blocks were fetched again");
}

#[test]
fn a_fault_that_only_sealing_finds_fetches_no_other_window_again() {
    for (block, (times, is_plain)) in backfill(Lie::Alter, 6, 0).into_iter().enumerate() {
        assert!(times == 1 || !is_plain, "block {block} was fetched {times} times");
    }
}
