//! The log in the archive: rounds, each written once under a name that is never used again.
//!
//! The newest round says all that is known of losses, and lists [`Span`]s that cover every earlier one. The last round of
//! a span lists finer ones for the rest of it. So any period is found in a number of reads that grows as a logarithm.

mod head;
mod inheritance;
mod released;

pub(crate) use head::Head;
pub use inheritance::Inheritance;

use crate::account::Accounts;
use crate::archived::{HISTORY, Objects, Replication};
use crate::collect::Collected;
use crate::legacy::Migration;
use crate::links::Links;
use crate::piece::{Extent, Piece};
use crate::roster::Roster;
use crate::starts::Starts;
use crate::{Loss, QueryLog};
use anyhow::{Context, Result, bail, ensure};
use archive::{Archive, Entry, Error, Position};
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

const SLOTS: &str = "query-log/rounds";

/// The first byte of a round, and of a slot.
const FORMAT: u8 = 2;

/// So many spans of one level become one of the next.
const FAN_OUT: usize = 8;

/// How soon the stores or the archive are asked again for what a start cannot do without.
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// A round has every entry from before it began, less this: an entry's time is taken first, and by another clock.
const MARGIN: SignedDuration = SignedDuration::from_secs(30);

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RoundId {
    /// One more than its parent's. 0 stands for the empty log.
    pub number: u64,
    /// `None` stands for the round in the slot of that number, which is all that 0.5.0 knew of one.
    pub nonce: Option<u64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Round {
    pub id: RoundId,
    /// When it had read the spools.
    pub time: Timestamp,
    pub pieces: Vec<Piece>,
    pub earlier: Vec<Span>,
    pub branches: Vec<Branch>,
    /// How many of the first rounds 0.5.0 wrote.
    pub released: u64,
    pub books: Books,
}

/// A round that belongs to the log with all its ancestors, and that later rounds do not descend from.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Branch {
    pub round: RoundId,
    /// Its time, if that is known.
    pub time: Option<Timestamp>,
    /// What is named while it cannot be read.
    pub loss: Loss,
}

/// What each round takes over from the last, and brings up to date.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Books {
    pub accounts: Accounts,
    /// Those that no stream's account shows.
    pub losses: BTreeSet<Loss>,
    pub migration: Migration,
    /// What a restore may have lost, until the new cluster's first round.
    pub gap: Option<Loss>,
    pub roster: Roster,
    pub starts: Starts,
    /// When the last round that read the spools began. It may lack all that came later. 0.5.0 did not keep it.
    pub surveyed: Option<Timestamp>,
}

impl Books {
    /// The old cluster may have gone on answering after `restore` had run, so the gap lasts until the new one has started.
    pub fn close_gap(&mut self, now: Timestamp) {
        if let Some(gap) = self.gap.take() {
            self.losses.insert(Loss { until: gap.until.max(now), ..gap });
            (self.roster, self.starts) = Default::default();
        }
    }

    pub fn all_losses(&self, now: Timestamp) -> impl Iterator<Item = Loss> {
        self.accounts.losses(now).chain(self.roster.loss(now)).chain(self.losses.iter().cloned())
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Span {
    pub rounds: RangeInclusive<u64>,
    /// That of the last of them.
    pub nonce: Option<u64>,
    level: u8,
    pub extent: Extent,
}

impl RoundId {
    pub fn in_slot(number: u64) -> Self {
        Self { number, nonce: None }
    }

    /// The folder of its object, which has about a thousand, and its name in that.
    pub fn place(self) -> (String, String) {
        let nonce = self.nonce.map(|nonce| format!("-{nonce:016x}")).unwrap_or_default();
        (format!("{HISTORY}/{:06}", self.number / 1000), format!("{:03}{nonce}", self.number % 1000))
    }

    pub fn name(self) -> String {
        <[String; 2]>::from(self.place()).join("/")
    }

    /// The opposite of [`Self::name`].
    pub fn parse(name: &str) -> Option<Self> {
        let (folder, name) = name.strip_prefix(HISTORY)?.strip_prefix('/')?.split_once('/')?;
        let (last, nonce) = match name.split_once('-') {
            Some((last, nonce)) => (last, Some(u64::from_str_radix(nonce, 16).ok()?)),
            None => (name, None),
        };
        Some(Self { number: format!("{folder}{last}").parse().ok()?, nonce })
    }

    pub fn unreadable(self) -> String {
        format!("round {} of the query log is damaged or absent", self.number)
    }

    /// The round that a slot names, and the slot's position if it can be read.
    async fn read(archive: &Archive, slot: u64) -> Result<(Self, Option<Position>)> {
        let entry = read_slot(archive, slot).await?;
        let id = match entry.as_ref().and_then(|entry| entry.content.split_first()) {
            Some((&FORMAT, id)) => postcard::from_bytes(id)?,
            _ => Self::in_slot(slot),
        };
        Ok((id, entry.map(|entry| entry.position)))
    }
}

/// `None` if it cannot be read. Its round then becomes a branch, so nothing is given up if the cause passes.
async fn read_slot(archive: &Archive, slot: u64) -> Result<Option<Entry>> {
    match archive.log(SLOTS).get(slot).await {
        Err(Error::Damaged { .. } | Error::Unreadable { .. }) => Ok(None),
        entry => Ok(entry?),
    }
}

impl Branch {
    /// `None` if its round cannot be read.
    pub async fn read(&self, objects: &Objects) -> Result<Option<Round>> {
        let round = match (Round::read(objects, self.round).await?, self.round) {
            // All that was known of it is its slot, whose number need not be its own.
            (None, RoundId { number: slot, nonce: None }) => {
                Round::read(objects, RoundId::read(&objects.archive, slot).await?.0).await?
            }
            (round, _) => round,
        };
        Ok(round.filter(|round| self.time.is_none_or(|time| time == round.time)))
    }
}

impl Span {
    pub fn last(&self) -> RoundId {
        RoundId { number: *self.rounds.end(), nonce: self.nonce }
    }

    /// Its last round. `None` if that cannot be read, or another has taken its number.
    pub async fn read(&self, objects: &Objects) -> Result<Option<Round>> {
        let is_meant = |round: &Round| round.spans().last().is_some_and(|own| own.extent == self.extent);
        Ok(Round::read(objects, self.last()).await?.filter(is_meant))
    }
}

impl Round {
    /// `None` if it has no whole copy. Otherwise it has the number of `id`, so every walk to earlier rounds ends.
    pub async fn read(objects: &Objects, id: RoundId) -> Result<Option<Self>> {
        let mut bytes = objects.get(&id.name()).await?;
        if bytes.is_none()
            && id.nonce.is_none()
            && let Some(Entry { content, .. }) = read_slot(&objects.archive, id.number).await?
        {
            bytes = match content.split_first() {
                Some((&FORMAT, named)) => objects.get(&postcard::from_bytes::<RoundId>(named)?.name()).await?,
                _ => {
                    // The next reader tries again.
                    objects.archive.put(&id.name(), content.clone()).await.ok();
                    Some(content)
                }
            };
        }
        let context = || format!("cannot read round {} of the query log", id.number);
        let round = bytes.map(|bytes| Self::decode(&bytes).with_context(context)).transpose()?;
        // A new archive gives its first slots to later rounds.
        Ok(round.filter(|round| round.id.number == id.number))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        match bytes.split_first() {
            Some((&FORMAT, rest)) => Ok(postcard::from_bytes(rest)?),
            Some((&released::FORMAT, rest)) => Ok(released::decode(rest)?),
            _ => bail!("it has a later version's format"),
        }
    }

    /// Each round since 0.6.0 ends a span of its successor.
    pub fn parent(&self) -> RoundId {
        self.earlier.last().map(Span::last).unwrap_or_default()
    }

    /// A round of that number, for a reader that has lost the way to the right one.
    pub async fn any_numbered(objects: &Objects, number: u64) -> Result<Option<Self>> {
        let (folder, start) = RoundId::in_slot(number).place();
        let nonce = |name: &String| u64::from_str_radix(name.strip_prefix(&start)?.strip_prefix('-')?, 16).ok();
        let nonce = objects.archive.list(&folder).await?.iter().find_map(nonce);
        Self::read(objects, RoundId { number, nonce }).await
    }

    /// Itself or the ancestor of that number. `None` if it, or a round on the way to it, cannot be read.
    async fn ancestor(&self, objects: &Objects, number: u64) -> Result<Option<Self>> {
        let mut round = self.clone();
        while round.id.number != number {
            if number <= round.released {
                return Self::read(objects, RoundId::in_slot(number)).await;
            }
            let Some(span) = round.earlier.iter().find(|span| span.rounds.contains(&number)) else { return Ok(None) };
            let Some(nearer) = span.read(objects).await? else { return Ok(None) };
            round = nearer;
        }
        Ok(Some(round))
    }

    /// Whether a reader of this round is known to come to the one of that ID and time.
    async fn includes(&self, objects: &Objects, id: RoundId, time: Timestamp) -> Result<bool> {
        Ok(id.number == 0
            || self.branches.iter().any(|branch| (branch.round, branch.time) == (id, Some(time)))
            || self.ancestor(objects, id.number).await?.is_some_and(|round| (round.id, round.time) == (id, time)))
    }

    /// The names of its pieces' objects, and then of its own.
    pub fn objects(&self) -> Vec<String> {
        self.pieces.iter().filter_map(Piece::object).cloned().chain([self.id.name()]).collect()
    }

    /// The time from which later rounds may have entries.
    pub fn whole_until(&self) -> Option<Timestamp> {
        let began = self.books.surveyed.unwrap_or(self.time).min(self.time);
        let listed = began.checked_sub(MARGIN).ok().filter(|_| self.id.number > 0);
        self.books.roster.loss(self.time).map_or(listed, |doubt| doubt.since)
    }

    /// Spans for this round and all before it.
    fn spans(&self) -> Vec<Span> {
        let (mut spans, extents) = (self.earlier.clone(), self.pieces.iter().map(|piece| piece.extent.clone()));
        let (rounds, nonce) = (self.id.number..=self.id.number, self.id.nonce);
        // 0.5.0 gave no span to a round without pieces.
        let extent = extents.reduce(Extent::join).or(nonce.map(|_| Extent::empty_at(self.time)));
        spans.extend(extent.map(|extent| Span { rounds, nonce, level: 0, extent }));
        while let Some(group @ [first, .., last]) = spans.len().checked_sub(FAN_OUT).map(|start| &spans[start..])
            && first.level == last.level
        {
            let extent = group.iter().map(|span| span.extent.clone()).reduce(Extent::join).expect("it is not empty");
            let joined = Span {
                rounds: *first.rounds.start()..=*last.rounds.end(),
                nonce: last.nonce,
                level: last.level + 1,
                extent,
            };
            spans.splice(spans.len() - FAN_OUT.., [joined]);
        }
        spans
    }
}

/// Adds pieces that come from no stream, and applies `change` to the books. It writes nothing if nothing is new.
///
/// Returns the newest round, which has no copies on stores yet.
pub(crate) async fn add(
    objects: &Objects,
    pieces: Vec<Piece>,
    now: impl Fn() -> Timestamp,
    change: impl Fn(&mut Books),
) -> Result<Round> {
    loop {
        let head = Head::load(objects, now()).await?;
        let mut books = head.round.books.clone();
        change(&mut books);
        if pieces.is_empty() && books == head.round.books {
            return Ok(head.round);
        }
        // It has read no spools, so it keeps the last round's time.
        let time = if head.round.id.number == 0 { now() } else { head.round.time };
        let round = head.successor(pieces.clone(), books, time);
        if head.append(objects, &round).await? {
            return Ok(round);
        }
    }
}

/// [`add`] for a node of a running cluster. The next collector gives the round its copies.
pub(crate) async fn add_from(links: &Arc<Links>, pieces: Vec<Piece>, change: impl Fn(&mut Books)) -> Result<Round> {
    let change = |books: &mut Books| {
        books.migration.begin(&links.ledger.view(), links.clock.now());
        change(books);
    };
    add(&Objects::of(links), pieces, || links.clock.now(), change).await
}

/// [`add_from`] for entries whose source is removed afterwards. It waits until the stores have them and the spools remember
/// a round that leads to them, so that they outlive the archive.
pub(crate) async fn move_in(log: &QueryLog, pieces: Vec<Piece>, change: impl Fn(&mut Books)) -> Result<Books> {
    let (has_entries, objects) = (!pieces.is_empty(), &Objects::of(&log.links));
    let round = add_from(&log.links, pieces, change).await?;
    if !has_entries {
        return Ok(round.books);
    }
    const LOST: &str = "the archive has lost a round that was just written";
    loop {
        let replication = objects.replicate(round.objects()).await?;
        ensure!(replication != Replication::Lost, LOST);
        if replication == Replication::Done
            && let Collected { round: later, is_released: true, .. } = log.archive_spools().await?
        {
            ensure!(later.includes(objects, round.id, round.time).await?, LOST);
            return Ok(round.books);
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

/// Makes a round that no reader came to a branch of the log, unless it belongs to it after all. Returns the new head.
///
/// A lone round whose parent is in the log has lost its slot to another, or is still being written, so it is left out.
pub(crate) async fn adopt(links: &Arc<Links>, stray: &Round, reached: &BTreeSet<RoundId>) -> Result<Option<Round>> {
    let (objects, parent) = (&Objects::mending(links), stray.parent());
    if parent.number == 0 || reached.contains(&parent) {
        return Ok(None);
    }
    loop {
        let mut head = Head::load(objects, links.clock.now()).await?;
        if head.round.ancestor(objects, parent.number).await?.is_some_and(|round| round.id == parent)
            || head.round.includes(objects, stray.id, stray.time).await?
        {
            return Ok(None);
        }
        head.add_branch(objects, stray.id, stray.time).await?;
        let round = head.successor(Vec::new(), head.round.books.clone(), head.round.time);
        if head.append(objects, &round).await? {
            return Ok(Some(round));
        }
    }
}

/// Names the time since the last round as a possible loss, for a cluster that is restored on `archive`.
///
/// An old cluster that was cut off from the archive has left no marks there, and so looks just like an idle one.
/// Rounds that cannot be decoded stop no restore: the new cluster names those as a loss by itself.
pub async fn take_over(archive: &Archive) -> Result<()> {
    let noted = async {
        let (now, objects) = (Timestamp::now(), &Objects::only_in(archive));
        let gap = Loss::take_over_gap(Head::load(objects, now).await?.round.whole_until(), now);
        add(objects, Vec::new(), || now, |books| _ = books.gap.get_or_insert_with(|| gap.clone())).await
    };
    match noted.await {
        Err(error) if error.is::<Error>() => Err(error),
        _ => Ok(()),
    }
}

/// Removes the pieces of a round that was certainly not written.
pub(crate) async fn discard(archive: &Archive, round: Round) {
    for name in round.pieces.iter().filter_map(Piece::object) {
        archive.delete(name).await.ok();
    }
}
