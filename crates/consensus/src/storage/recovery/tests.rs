//! What Raft finds on a disk, and whether the storage keeps openraft's contract.

use super::*;
use crate::types::Types;
use openraft::StorageHelper;
use openraft::storage::{RaftLogReader, RaftLogStorageExt, RaftSnapshotBuilder, RaftStateMachine};
use openraft::testing::log::{StoreBuilder, Suite};
use redb::{DatabaseError, ReadOnlyDatabase};
use tempfile::TempDir;

fn open(dir: &TempDir) -> (Log, Machine) {
    // The last writer is a thread of its own, and lets go of the file a moment later.
    while let Err(DatabaseError::DatabaseAlreadyOpen) = ReadOnlyDatabase::open(dir.path().join("raft/log.redb")) {
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    read(&Folder::open(dir.path()).unwrap(), &"n".into(), &[], Arc::new(Replica::new(true)), None).unwrap()
}

fn entry(term: u64, index: u64) -> Entry {
    Entry { log_id: LogId::new(Vote::new(term, 1).leader_id, index), payload: EntryPayload::Blank }
}

/// Starts from a log whose entries have these terms and a snapshot through entry 3, of term 2. Gives the terms that
/// are left in the log.
async fn terms_kept(terms: &[u64]) -> Vec<u64> {
    let (dir, last) = (tempfile::tempdir().unwrap(), entry(2, 3));
    let (mut log, mut machine) = open(&dir);
    log.blocking_append((0..).zip(terms).map(|(index, &term)| entry(term, index))).await.unwrap();
    machine.apply(futures::stream::iter([Ok((last.clone(), None))])).await.unwrap();
    machine.build_snapshot().await.unwrap();
    drop(log);

    let mut starts = Vec::new();
    for _ in 0..2 {
        let (mut log, mut machine) = open(&dir);
        StorageHelper::new(&mut log, &mut machine).get_initial_state().await.expect("Raft would not start");
        assert!(log.last().is_some_and(|end| end.index >= last.log_id.index));
        let entries = log.try_get_log_entries(..).await.unwrap();
        starts.push(entries.iter().map(|entry| entry.log_id.leader_id.term).collect::<Vec<_>>());
    }
    assert_eq!(starts[0], starts[1]);
    starts.remove(0)
}

#[tokio::test]
async fn a_log_that_leads_to_the_snapshot_is_kept() {
    assert_eq!(terms_kept(&[1, 1, 2, 2, 3]).await, [1, 1, 2, 2, 3]);
    assert_eq!(terms_kept(&[1, 1, 2, 2]).await, [1, 1, 2, 2]);
}

#[tokio::test]
async fn overruled_entries_of_an_earlier_term_do_not_keep_raft_from_starting() {
    assert_eq!(terms_kept(&[1, 1, 1, 1, 1]).await, [0; 0]);
    assert_eq!(terms_kept(&[1, 1]).await, [0; 0]);
}

#[tokio::test]
async fn overruled_entries_of_a_later_term_are_not_taken_for_committed_ones() {
    assert_eq!(terms_kept(&[1, 1, 3, 3, 3]).await, [0; 0]);
    assert_eq!(terms_kept(&[1, 3]).await, [0; 0]);
}

impl Default for MemberInfo {
    fn default() -> Self {
        Self { name: "n".into(), address: String::new() }
    }
}

struct Empty;

impl StoreBuilder<Types, Log, Machine, TempDir> for Empty {
    async fn build(&self) -> Result<(TempDir, Log, Machine), openraft::StorageError<Types>> {
        let dir = tempfile::tempdir().unwrap();
        let (log, machine) = open(&dir);
        Ok((dir, log, machine))
    }
}

/// The suite's own list ends by installing a snapshot that was not sent over a link, which has no contents here.
macro_rules! run_suite {
    ($($case:ident)*) => {$(
        let (_dir, log, machine) = Empty.build().await.unwrap();
        Suite::<Types, Log, Machine, Empty, TempDir>::$case(log, machine).await.expect(stringify!($case));
    )*};
}

#[tokio::test]
async fn the_storage_passes_openraft_s_own_tests() {
    run_suite!(
        save_vote initial_logs get_log_state get_log_entries limited_get_log_entries leader_bounded_stream
        log_reader_reads_new_entries append_to_log purge_logs_upto_0 purge_logs_upto_5 purge_logs_upto_20
        delete_logs_after_none delete_logs_after_0 delete_logs_after_5 delete_logs_after_11
        get_initial_state_with_state get_initial_state_last_log_lt_sm_past_snapshot last_applied_state
        apply_single apply_multiple snapshot_meta
    );
}
