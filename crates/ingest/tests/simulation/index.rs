//! The index by account: its settings here, its faults, and what must hold of it.

use crate::chain::Canon;
use crate::world::World;
use accounts::{Family, Leg, UpkeepConfig};
use bytes::Bytes;
use corvid::{Address, Span};
use ledger::accounts::Run;
use ledger::{Command, Epoch, FileId, State};
use runs::MergePolicy;
use std::collections::BTreeMap;
use std::time::Duration;

/// Runs of a few segments, which are merged all the time.
pub fn config() -> UpkeepConfig {
    UpkeepConfig {
        run_weight: 64 << 10,
        longest_wait: Duration::from_secs(2),
        patience: Duration::from_secs(4),
        merges: MergePolicy { large_entries: 4000, growth: 4, urgent_runs: 20 },
        computes_in_place: true,
        ..accounts::upkeep_config(1)
    }
}

/// Destroys a shard, or does what an audit does that finds a run or a fingerprint wrong.
pub fn strike(world: &World) {
    let (state, dice) = (world.state(), &world.dice);
    let runs = Vec::from_iter(state.accounts.iter().flat_map(|(_, runs)| runs.by_id.values()));
    let Some(run) = runs.get(dice.index(runs.len() + 1)) else { return };
    if dice.percent(50) {
        return world.destroy(run.shards[dice.index(run.shards.len())]);
    }
    let segment = state.log.segment_at(run.reach().last()).expect("a run's blocks are stored");
    let file = dice.percent(50).then_some(segment.events);
    world.command(Command::DiscardIndex { span: segment.span(), file }).unwrap();
}

/// `committer` is the lease under which the command committed, if it did.
pub fn check_step(
    canon: &Canon,
    files: &BTreeMap<FileId, Bytes>,
    committer: Option<Epoch>,
    (before, after): (&State, &State),
) {
    let is_fenced = committer.is_some_and(|epoch| before.leases.get(epoch).is_none());
    assert!(!is_fenced || before.accounts == after.accounts, "a worker changed the index after its lease had ended");
    for (family, runs) in after.accounts.iter().filter(|&(family, runs)| runs != before.accounts.of(family)) {
        let mut covers = Vec::from_iter(runs.by_id.values().flat_map(|run| run.cover.iter().copied()));
        covers.sort_unstable();
        assert!(covers.is_sorted_by(|below, above| below.end <= above.start), "runs overlap: {covers:?}");
        assert!(covers.iter().all(|it| it.end <= after.log.frontier), "a run has blocks that are not settled");
        for (_, run) in runs.by_id.iter().filter(|(id, _)| !before.accounts.of(family).by_id.contains_key(*id)) {
            let is_right = stored_legs(files, after, run) == canonical_legs(canon, family, &run.cover);
            assert!(is_right, "the run of {family:?} over {:?} has other legs than the chain", run.cover);
        }
    }
}

/// Whether readable runs of each family cover every settled block, and none of them is lone.
pub fn is_whole(state: &State) -> bool {
    state.families().into_keys().map(|family| state.accounts.of(family)).all(|runs| {
        let mut shards = runs.by_id.values().flat_map(|run| &run.shards);
        runs.uncovered(Span::new(0, state.log.frontier)).next().is_none()
            && shards.all(|&shard| state.file_loss(shard).is_none())
            && !runs.by_id.values().any(|run| state.is_lone(run))
    })
}

fn stored_legs(files: &BTreeMap<FileId, Bytes>, state: &State, run: &Run) -> Vec<(Address, Leg)> {
    let mut legs = Vec::new();
    for shard in &run.shards {
        let take = |account: &Address, leg: &Leg| legs.push((*account, *leg));
        accounts::format::each_stored_leg(&files[shard], &state.contracts, take).unwrap();
    }
    legs.sort_unstable();
    legs
}

/// No ABI here decodes any event, so every version leaves the same ones undecoded.
fn canonical_legs(canon: &Canon, family: Family, cover: &[Span]) -> Vec<(Address, Leg)> {
    let (decoders, mut legs) = ([segment::Decoder::of(&Default::default(), Default::default()).unwrap()], Vec::new());
    for span in cover {
        let blocks = Vec::from_iter(span.heights().map(|at| canon.blocks[at as usize].clone().verify().unwrap()));
        let transfers = segment::seal(&blocks, &[], &decoders).unwrap().transfers;
        accounts::each_leg(&transfers, family, |account, leg| legs.push((*account, *leg)));
    }
    legs.sort_unstable();
    legs
}
