//! The contract dictionary, as ingest makes and uses it.

use crate::rig::{HISTORY, Rig};
use corvid::Address;
use ledger::{Command, Contracts, Ledger, LedgerError, LocalLedger, Outcome, Revision, Task, View, Vitals};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use store::Store;

/// While it `is_ahead` it shows one more contract. It goes back just before it grants a rewrite.
struct GoesBack {
    ledger: Arc<LocalLedger>,
    is_ahead: AtomicBool,
}

#[async_trait::async_trait]
impl Ledger for GoesBack {
    async fn submit(&self, command: Command) -> Result<Outcome, LedgerError> {
        self.is_ahead.fetch_and(!matches!(command, Command::Acquire { task: Some(Task::Rewrite(_)), .. }), SeqCst);
        self.ledger.submit(command).await
    }

    fn view(&self) -> View {
        let mut view = self.ledger.view();
        if self.is_ahead.load(SeqCst) {
            Arc::make_mut(&mut view).contracts.extend([Address::repeat_byte(7)]);
        }
        view
    }

    async fn confirmed_view(&self) -> Result<View, LedgerError> {
        self.ledger.confirmed_view().await
    }

    async fn view_after(&self, seen: Revision) -> View {
        self.ledger.view_after(seen).await
    }

    fn vitals(&self) -> &Vitals {
        self.ledger.vitals()
    }
}

#[tokio::test]
async fn a_segment_uses_the_ids_of_recurring_contracts_and_none_that_the_ledger_has_lost() {
    rewrite_while_the_ledger_goes_back(false).await;
}

#[tokio::test]
async fn an_index_uses_no_lost_id_though_its_segment_has_a_shorter_dictionary() {
    rewrite_while_the_ledger_goes_back(true).await;
}

/// If `is_early`, it goes back when a decoder is made. The view for the index has been taken by then, and that for the events not.
async fn rewrite_while_the_ledger_goes_back(is_early: bool) {
    let rig = Rig::history(1).await;
    let ledger = Arc::new(GoesBack { ledger: rig.ledger.clone(), is_ahead: AtomicBool::new(false) });
    let early = ledger.clone();
    let decoders: ingest::DecoderFactory = Arc::new(move |decoders, version| {
        early.is_ahead.fetch_and(!is_early, SeqCst);
        Ok(segment::Decoder::of(decoders, version)?)
    });
    Rig::run(ingest::Parts { ledger: ledger.clone(), decoders, ..rig.parts(rig.ledger.clone()) });
    rig.certifies(HISTORY).await;
    let old = rig.until("gave contracts IDs", |view| !view.contracts.is_empty()).await.log.segments[&0].events;
    ledger.is_ahead.store(true, SeqCst);
    rig.lose(old);
    let view = rig.until("stored it again", |view| view.log.segments[&0].events != old).await;

    let segment = &view.log.segments[&0];
    let read = async |id| rig.store.read_all(view.files.get(id).unwrap()).await.unwrap();
    let (records, events) = (read(segment.records).await, read(segment.events).await);
    let unseals = |contracts: &Contracts| segment::unseal(&segment.summary, &records, &events, contracts).is_ok();
    assert!(unseals(&view.contracts));
    assert!(!unseals(&Contracts::default()));
}
