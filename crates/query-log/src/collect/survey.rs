//! What the writers, the archive's marks, the witnesses and the spools say at the start of a round.
//!
//! They are asked in that order. So whatever is known to have counted was on its holders before they were listed.

use crate::account::{Accounts, Finding};
use crate::batch::{self, Batch};
use crate::calls::{List, NextStreams, Seal, Witnessed};
use crate::links::{Links, has_spool};
use crate::roster::{self, Disks, Roster};
use crate::spool::{LastRound, Listing};
use crate::starts::Starts;
use crate::stream::{MARKS, Mark, StreamId};
use crate::write::Retraction;
use anyhow::{Result, ensure};
use futures::future::join_all;
use futures::{StreamExt, stream};
use jiff::Timestamp;
use ledger::{NodeName, Voters};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Calls to the archive that are under way at once.
pub(super) const CONCURRENT_CALLS: usize = 16;

/// How long a node that the ledger lists as down is waited for.
const DOWN_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Survey {
    /// A time from before any writer was asked.
    pub began: Timestamp,
    nodes: BTreeSet<NodeName>,
    /// How many of those with a spool gave no listing.
    silent: usize,
    pub voters: Voters,
    /// Those that have sealed their streams.
    pub answering: Vec<NodeName>,
    pub listings: BTreeMap<NodeName, Listing>,
    marks: BTreeMap<StreamId, Mark>,
    /// Each node's that no two spools are known to have.
    pub retractions: BTreeMap<NodeName, Vec<Retraction>>,
    /// The objects in the archive all of whose marks it has taken over.
    pub marked: Vec<String>,
    /// Whether one of those is damaged, and its writer cannot say instead how far the stream got.
    pub has_damaged_mark: bool,
}

impl Survey {
    pub async fn take(links: &Links, accounts: &Accounts, reads_marks: bool) -> Result<Self> {
        let (began, view) = (links.clock.now(), links.ledger.view());
        ensure!(view.nodes.get(links.name()).is_some(), "this node has not joined the cluster");
        let nodes = BTreeSet::from_iter(view.nodes.iter().map(|node| node.info.name.clone()));
        // A node that has given up its roles may still have copies.
        let is_holder = |node: &NodeName| accounts.open.values().any(|account| account.awaits(node));
        let asked = view.nodes.iter().filter(|node| has_spool(node) || is_holder(&node.info.name));
        let asked = Vec::from_iter(asked.map(|node| (node.info.name.clone(), node.health.up)));
        let voters = roster::voters(&view);
        drop(view);
        let seals = asked.iter().map(|(node, is_up)| async move {
            let timeout = if *is_up { links.timeouts.collect } else { DOWN_TIMEOUT };
            let (reports, kept) = tokio::join!(links.call(node, &Seal, timeout), links.call(node, &Witnessed, timeout));
            Some((node, reports.ok()?, kept.flatten().ok()))
        });
        let (mut witnessed, mut retractions) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        let (mut answering, mut next, mut marks) = (Vec::new(), NextStreams::default(), BTreeMap::new());
        for (node, reports, kept) in join_all(Vec::from_iter(seals)).await.into_iter().flatten() {
            answering.push(node.clone());
            witnessed.extend(kept.map(|kept| (node, kept)));
            for report in reports {
                next.0.insert(report.next.writer, report.next.number);
                marks.extend(report.marks);
                retractions.entry(node.clone()).or_default().extend(report.retractions);
            }
        }

        let names = if reads_marks { links.archive.list(MARKS).await? } else { Vec::new() };
        let streams = names.iter().filter_map(|name| StreamId::parse(name)).filter(|it| next.follow(it));
        let (reported, unreported): (Vec<_>, Vec<_>) = streams.partition(|stream| marks.contains_key(stream));
        let mut marked = Vec::from_iter(reported.into_iter().map(StreamId::mark_name));
        let batches = names.iter().filter(|it| it.starts_with(batch::PREFIX)).map(|it| (format!("{MARKS}/{it}"), None));
        let objects = Vec::from_iter(unreported.iter().map(|&it| (it.mark_name(), Some(it))).chain(batches));
        let read = |(name, stream): (String, _)| async move { (links.archive.get(&name).await, name, stream) };
        let (mut saved, mut has_damaged_mark) = (Batch::new(), false);
        for (text, name, stream) in
            stream::iter(objects).map(read).buffer_unordered(CONCURRENT_CALLS).collect::<Vec<_>>().await
        {
            let found: Batch = match (text, stream) {
                (Ok(Some(text)), Some(stream)) => vec![(stream, serde_json::from_slice(&text)?)],
                (Ok(Some(text)), None) => serde_json::from_slice(&text)?,
                (Ok(None), _) => continue,
                (Err(archive::Error::Damaged { .. }), _) => {
                    // A batch has only streams that have an object of their own too.
                    has_damaged_mark |= !unreported.is_empty();
                    Batch::new()
                }
                (Err(error), _) => return Err(error.into()),
            };
            marked.extend(found.iter().all(|(stream, _)| next.follow(stream)).then_some(name));
            saved.extend(found);
        }

        for (stream, mark) in witnessed.values().flatten().chain(&saved).filter(|(stream, _)| next.follow(stream)) {
            marks.entry(*stream).and_modify(|known| known.merge(mark)).or_insert_with(|| mark.clone());
        }

        let list = &List(next);
        // A spool that has not given its marks counts as silent.
        let lists = witnessed.into_keys().map(|node| async move {
            Some((node.clone(), links.call(node, list, links.timeouts.collect).await.flatten().ok()?))
        });
        let listings = BTreeMap::from_iter(join_all(Vec::from_iter(lists)).await.into_iter().flatten());
        Ok(Self {
            began,
            nodes,
            silent: asked.len() - listings.len(),
            voters,
            answering,
            listings,
            marks,
            retractions,
            marked,
            has_damaged_mark,
        })
    }

    /// Every stream of which there is a trace, with the most that is known of it.
    pub fn streams(&self) -> BTreeMap<StreamId, Option<Mark>> {
        let mut streams = BTreeMap::from_iter(self.marks.iter().map(|(&stream, mark)| (stream, Some(mark.clone()))));
        for (&stream, copy) in self.listings.values().flat_map(|listing| &listing.copies) {
            let known = streams.entry(stream).or_default();
            *known = known.take().or_else(|| copy.header.clone().map(Mark::new));
        }
        streams
    }

    /// The nodes that have a copy, each with its length, the longest first.
    pub fn copies(&self, stream: StreamId) -> Vec<(NodeName, u64)> {
        let copy = |(node, listing): (&NodeName, &Listing)| Some((node.clone(), listing.copies.get(&stream)?.length));
        let mut copies = Vec::from_iter(self.listings.iter().filter_map(copy));
        copies.sort_by_key(|(_, length)| Reverse(*length));
        copies
    }

    /// What it means that a holder of a stream that was `opened` then is not among those.
    pub fn absence(&self, node: &NodeName, opened: Timestamp, roster: &Roster) -> Finding {
        match self.listings.get(node) {
            Some(it) => Finding::Absent { is_new_disk: it.made >= opened || roster.differs(node, it.made) },
            None if self.nodes.contains(node) => Finding::Nothing,
            None => Finding::Removed,
        }
    }

    /// Those that the spools remember.
    pub fn last_rounds(&self) -> BTreeSet<LastRound> {
        self.listings.values().filter_map(|listing| listing.last_round).collect()
    }

    /// How many spools are silent, or do not remember `round`.
    pub fn count_unaware_of(&self, round: LastRound) -> usize {
        self.silent + self.listings.values().filter(|listing| listing.last_round != Some(round)).count()
    }

    pub fn disks(&self) -> Disks {
        self.nodes.iter().map(|node| (node.clone(), self.listings.get(node).map(|listing| listing.made))).collect()
    }

    /// Brings `starts` up to date, and says whether the nodes that have restarted may have answered unknown to the others.
    pub fn note_starts(&self, starts: &mut Starts) -> bool {
        // A process that is cut from the archive leaves its handover there, and an image of its disk could take that up.
        // It has then answered only with nodes that had none, so handovers count only if every restarted node has one.
        let is_handed_over = |(node, it): (&NodeName, &Listing)| {
            starts.0.get(node).is_none_or(|&known| known == it.started || it.taken_up.comes_from(known))
        };
        let are_handed_over = self.listings.iter().all(is_handed_over);
        starts.update(&self.voters, self.starts(), &self.nodes) && !are_handed_over
    }

    /// The same without the archive's books.
    pub fn may_hide_since(&self, time: Timestamp) -> bool {
        self.starts().may_hide(&self.voters, &self.nodes, |_, started| started >= time)
    }

    fn starts(&self) -> Starts {
        Starts(self.listings.iter().map(|(node, listing)| (node.clone(), listing.started)).collect())
    }

    /// Whether a holder of a stream that was `opened` then has restarted since.
    pub fn has_restarted(&self, node: &NodeName, opened: Timestamp, starts: &Starts) -> bool {
        self.listings.get(node).is_some_and(|it| it.started >= opened || starts.differs(node, it.started))
    }

    pub fn migrating(&self) -> Vec<NodeName> {
        self.listings.iter().filter(|(_, listing)| listing.has_legacy_files).map(|(node, _)| node.clone()).collect()
    }
}
