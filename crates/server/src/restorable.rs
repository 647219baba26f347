//! Whether the archive could give the cluster back, and whether the stores could do without the archive.
//!
//! The ledger's [inventory](ledger::keeping) has the bad news. Good news also needs a look at the archive itself.

use crate::node::Node;
use anyhow::{Context, Result};
use consensus::Record;
use futures::future::try_join_all;
use ledger::keeping::{Kind, Lack};
use ledger::{ArchiveReport, Command, Ledger, RecordStep, State};
use std::collections::BTreeMap;
use std::time::Duration;
use store::NodeCheck;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep, timeout};

/// How long a check waits for the repair of what it has found damaged.
const REPAIR_PATIENCE: Duration = Duration::from_secs(20);
const POLL: Duration = Duration::from_millis(100);

const LOOK_PATIENCE: Duration = Duration::from_secs(3);

/// What each kind of data lacks.
pub struct Keeping {
    lacks: BTreeMap<Kind, Lack>,
    /// Why this node cannot tell whether the archive is as the ledger says.
    doubt: Option<String>,
}

impl Keeping {
    /// All that is known without a request to the archive. It may walk the catalogue.
    pub fn known(node: &Node, view: &State) -> Self {
        let own = node.ledger.vitals().heartbeat(view.revision).problems;
        let problems = || view.nodes.iter().flat_map(|node| &node.health.problems).chain(&own);
        let lack = |kind| {
            let mut lack = view.lack(kind);
            match kind {
                Kind::Record | Kind::Blocks | Kind::Registers => {}
                Kind::QueryLog => {
                    lack.unarchived |= u64::from(problems().any(|problem| problem == query_log::WAITS_FOR_ARCHIVE));
                    lack.unstored = problems().any(|problem| query_log::is_lack_of_copies(problem)).into();
                }
            }
            (kind, lack)
        };
        Self { lacks: block_in_place(|| Kind::all().map(lack).collect()), doubt: node.archive.problem() }
    }

    /// The same, and unless that has a flaw already, what a look for the newest piece of each kind shows.
    ///
    /// Those are the first to go when an archive is lost, replaced or put back. If one has, this starts the repair.
    pub async fn witnessed(node: &Node, view: &State) -> Self {
        let mut keeping = Self::known(node, view);
        if !keeping.flaws().is_empty() {
            return keeping;
        }
        let looks = try_join_all(Kind::all().map(|kind| has_newest(node, view, kind)));
        match timeout(LOOK_PATIENCE, looks).await.context("it is slow to answer").flatten() {
            Ok(found) => {
                let lacking = Vec::from_iter(Kind::all().zip(found).filter(|(_, has_it)| *has_it != Some(true)));
                if let Some(&(first, Some(_))) = lacking.first() {
                    // The next look asks again.
                    timeout(LOOK_PATIENCE, node.ledger.submit(repair_of(first))).await.ok();
                }
                for (kind, _) in lacking {
                    // Nothing is known of the older pieces.
                    let count = block_in_place(|| view.listed(kind).map(|(count, _)| count).sum::<u64>());
                    keeping.lacks.entry(kind).or_default().unarchived = count.max(1);
                }
            }
            Err(error) => keeping.doubt = Some(error.to_string()),
        }
        keeping
    }

    pub fn of(&self, kind: Kind) -> Lack {
        self.lacks[&kind]
    }

    /// Why a restore from the archive alone might fail, or lack something.
    pub fn flaws(&self) -> Vec<String> {
        let lacking = self.describe(|lack| lack.unarchived).map(|pieces| format!("it lacks {pieces}"));
        lacking.chain(self.doubt.iter().map(|doubt| format!("it cannot be vouched for now, since {doubt}"))).collect()
    }

    /// What the stores lack, of all that must outlive the archive.
    pub fn unstored(&self) -> Vec<String> {
        self.describe(|lack| lack.unstored).collect()
    }

    fn describe(&self, count: fn(&Lack) -> u64) -> impl Iterator<Item = String> {
        self.lacks.iter().filter(move |(_, lack)| count(lack) > 0).map(move |(kind, lack)| kind.describe(count(lack)))
    }
}

/// `None` if its repair is under way.
async fn has_newest(node: &Node, view: &State, kind: Kind) -> Result<Option<bool>> {
    match kind {
        Kind::Record => {
            crate::archive_watch::mend_if_remade(&node.archive, &node.ledger).await?;
            // Another node may have taken the note since `view`.
            let is_mending = node.ledger.confirmed_view().await?.record.query_log_owed.is_some();
            Ok(Record::has_end_of(&node.archive, view).await?.filter(|_| !is_mending))
        }
        Kind::Blocks | Kind::Registers => {
            let newest = block_in_place(|| view.listed(kind).next_back()?.1.pop());
            let Some(file) = newest else { return Ok(Some(true)) };
            Ok(Some(store::has_pack_of(&node.archive, view, file).await?))
        }
        Kind::QueryLog => node.query_log.has_archived_newest().await,
    }
}

/// What has the cluster find all that the archive lacks of `kind` and of the kinds after it, and put that back.
fn repair_of(kind: Kind) -> Command {
    match kind {
        Kind::Record | Kind::Blocks | Kind::Registers => Command::Record(RecordStep::Mend),
        Kind::QueryLog => Command::ReportArchive(ArchiveReport::QueryLogDamaged),
    }
}

/// Why a restore would fail, or lack something. The query log has just been read, and the `files` too.
///
/// It reads the record, and then gives the repairs some time, so that an operator who stops the cluster next has them.
pub async fn archive_flaws(node: &Node, files: &NodeCheck) -> Vec<String> {
    let unread = files.error.as_ref().map(|error| format!("its files could not all be read: {error}"));
    let (record, deadline) = (record_flaw(node).await, Instant::now() + REPAIR_PATIENCE);
    loop {
        // All has been read, so an archive that is too slow for one more look leaves no doubt.
        let keeping = Keeping { doubt: None, ..Keeping::witnessed(node, &node.ledger.view()).await };
        let is_settled = keeping.lacks.values().all(|lack| lack.unarchived == 0 || lack.is_lost);
        if is_settled || Instant::now() >= deadline {
            return record.into_iter().chain(unread).chain(keeping.flaws()).collect();
        }
        sleep(POLL).await;
    }
}

async fn record_flaw(node: &Node) -> Option<String> {
    let recorded = node.ledger.view().record.head.number;
    let (flaw, is_damage) = match Record::read(&node.archive).await.map(|it| it.map_or(0, |it| it.position.number)) {
        Ok(last) if last >= recorded => return None,
        Ok(last) => (format!("its record ends at entry {last}, and should reach {recorded}"), true),
        Err(error) => (format!("its record could not be read: {error}"), Record::calls_for_new_start(&error)),
    };
    if is_damage && node.ledger.submit(repair_of(Kind::Record)).await.is_ok() {
        // So that this node's view has it.
        node.ledger.confirmed_view().await.ok();
    }
    Some(flaw)
}
