//! Jobs whose holder is sick, jobs that fail everywhere, and files that cannot be merged.

use super::world::Fault;
use super::{Config, Trial, small};
use ledger::{Lease, Ledger, Task};
use store::Store;

/// The first node to write a file of sums has `fault` from then on.
async fn sums_are_built_beside(fault: Fault) {
    let (mut trial, mut sick) = (Trial::new(30, Config { file_bytes: 4 << 20, ..small() }, 20).await, None);
    let of_lease = move |lease: &Lease| (*sick.get_or_insert(lease.holder.clone()) == lease.holder).then_some(fault);
    *trial.store.fault.lock() = Some(Box::new(of_lease));
    let funds = trial.import_sizes(&[100, 30]);
    if matches!(fault, Fault::Hang) {
        trial.until("rested", |view| view.leases.iter().any(|lease| lease.task == Task::Rest)).await;
    }
    trial.check(&funds, 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_whose_holder_hangs_is_done_beside_it_and_the_holder_rests() {
    sums_are_built_beside(Fault::Hang).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_whose_holder_fails_or_panics_is_handed_over() {
    tokio::join!(sums_are_built_beside(Fault::Fail), sums_are_built_beside(Fault::Panic));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_that_panics_everywhere_is_named_and_holds_up_no_other() {
    let (mut trial, mut bad) = (Trial::new(31, Config { file_bytes: 4 << 20, ..small() }, 20).await, None);
    let of_lease = move |lease: &Lease| (*bad.get_or_insert(lease.task.clone()) == lease.task).then_some(Fault::Panic);
    *trial.store.fault.lock() = Some(Box::new(of_lease));
    trial.import_sizes(&[100]);
    let is_named = |_: &_| trial.nodes.iter().any(|it| it.ledger.vitals().problem("funds' sums").is_some());
    trial.until("named", is_named).await;

    let key = trial.import_sizes(&[30])[0].key;
    let lacks = |view: &ledger::View, family| {
        holdings_index::sums::lacking(view, key, family, corvid::Span::new(0, trial.end()))
    };
    trial.until("summed", |view| super::FAMILIES.iter().all(|&family| lacks(view, family).is_empty())).await;
    assert!(trial.nodes[0].sums.backlog().await > 0);
}

/// In turn: its format, the number of its trees, its dictionary, the end of its first tree, and a tree's sum in its header.
#[tokio::test(flavor = "multi_thread")]
async fn a_bad_file_that_is_to_be_merged_is_built_again() {
    let mut trial = Trial::new(32, Config { file_bytes: 4 << 20, cache_bytes: 0, ..small() }, 20).await;
    let mut funds = trial.import_sizes(&[30]);
    for at in [0, 7, 20, 59, 60] {
        trial.until_idle().await;
        let (view, id) = (trial.view(), trial.files()[0]);
        let mut bytes = trial.store.read_all(view.files.get(id).unwrap()).await.unwrap().to_vec();
        bytes[at] ^= 1;
        trial.store.altered.lock().insert(id, bytes.into());
        let regions = vec![view.sums.files[&id].region.clone()];
        trial
            .ledger
            .apply(ledger::Command::Sums(ledger::sums::SumsChange::Open { instead_of: None, regions }))
            .unwrap();
        trial.until("dropped", |view| view.files.get(id).is_none()).await;
        trial.check(&funds, 0).await;
    }
    funds.extend(trial.import_sizes(&[20]));
    trial.check(&funds, 3).await;
}
