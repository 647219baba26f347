//! The log in the archive: numbered rounds, each written once by whichever node came first.
//!
//! The newest round says all that is known of losses, and lists [`Span`]s that cover every earlier one. The last round of
//! a span lists finer ones for the rest of it. So any period is found in a number of reads that grows as a logarithm.

use crate::Loss;
use crate::account::Accounts;
use crate::legacy::Migration;
use crate::piece::{Content, Extent, Piece};
use crate::roster::Roster;
use crate::spool::LastRound;
use anyhow::{Result, bail};
use archive::{Appended, Archive, Error, Position};
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;

const LOG: &str = "query-log/rounds";
const FORMAT: u8 = 1;

/// So many spans of one level become one of the next.
const FAN_OUT: usize = 8;

/// How many rounds in a row may be damaged or absent, before the archive is taken for broken.
pub(crate) const MOST_UNREADABLE: u64 = 16;

/// A round has every entry from before its time, less this: it takes a while, and an entry's time is taken first.
const MARGIN: SignedDuration = SignedDuration::from_secs(30);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Round {
    /// Rounds are numbered from 1, and 0 stands for the empty log.
    pub number: u64,
    /// Equal rounds of two collectors would both count as written.
    nonce: u64,
    /// When it had read the spools.
    pub time: Timestamp,
    pub pieces: Vec<Piece>,
    pub earlier: Vec<Span>,
    pub books: Books,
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
}

impl Books {
    /// The old cluster may have gone on answering after `restore` had run, so the gap lasts until the new one has started.
    pub fn close_gap(&mut self, now: Timestamp) {
        if let Some(gap) = self.gap.take() {
            self.losses.insert(Loss { until: gap.until.max(now), ..gap });
            self.roster = Roster::default();
        }
    }

    pub fn all_losses(&self, now: Timestamp) -> impl Iterator<Item = Loss> {
        self.accounts.losses(now).chain(self.roster.loss(now)).chain(self.losses.iter().cloned())
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Span {
    pub rounds: RangeInclusive<u64>,
    level: u8,
    pub extent: Extent,
}

impl Round {
    /// `None` if it is absent or damaged.
    pub async fn read(archive: &Archive, number: u64) -> Result<Option<(Self, Position)>> {
        let entry = match archive.log(LOG).get(number).await {
            Ok(Some(entry)) => entry,
            Ok(None) | Err(Error::Damaged { .. }) => return Ok(None),
            Err(error) => return Err(error.into()),
        };
        match entry.content.split_first() {
            Some((&FORMAT, rest)) => Ok(Some((postcard::from_bytes(rest)?, entry.position))),
            _ => bail!("round {number} of the query log has a later version's format"),
        }
    }

    /// The time from which later rounds may have entries.
    pub fn whole_until(&self) -> Option<Timestamp> {
        let listed = self.time.checked_sub(MARGIN).ok().filter(|_| self.number > 0);
        self.books.roster.loss(self.time).map_or(listed, |doubt| doubt.since)
    }

    /// Spans for this round and all before it.
    fn spans(&self) -> Vec<Span> {
        let (mut spans, extents) = (self.earlier.clone(), self.pieces.iter().map(|piece| piece.extent.clone()));
        let rounds = self.number..=self.number;
        spans.extend(extents.reduce(Extent::join).map(|extent| Span { rounds, level: 0, extent }));
        while let Some(group @ [first, .., last]) = spans.len().checked_sub(FAN_OUT).map(|start| &spans[start..])
            && first.level == last.level
        {
            let extent = group.iter().map(|span| span.extent.clone()).reduce(Extent::join).expect("it is not empty");
            let joined = Span { rounds: *first.rounds.start()..=*last.rounds.end(), level: last.level + 1, extent };
            spans.splice(spans.len() - FAN_OUT.., [joined]);
        }
        spans
    }
}

/// The end of the log, as it was when it was read.
#[derive(Clone)]
pub(crate) struct Head {
    /// The newest round that can be read.
    pub round: Round,
    position: Position,
}

impl Head {
    pub fn empty() -> Self {
        Self { round: Round::default(), position: Position::START }
    }

    pub async fn last_number(archive: &Archive) -> Result<u64> {
        Ok(archive.log(LOG).last_number().await?)
    }

    pub async fn load(archive: &Archive, now: Timestamp) -> Result<Self> {
        let (last, mut head) = (Self::last_number(archive).await?, Self::empty());
        for number in (1..=last).rev() {
            if let Some((round, position)) = Round::read(archive, number).await? {
                head = Self { round, position };
                break;
            } else if number + MOST_UNREADABLE == last {
                bail!("the newest {MOST_UNREADABLE} rounds of the query log are damaged in the archive");
            }
        }
        if head.round.number < last {
            let (since, error) = (head.round.whole_until(), format!("round {last} of the query log is damaged"));
            head.round.books.losses.insert(Loss { since, until: now, node: None, error });
            head.position.number = last;
        }
        Ok(head)
    }

    /// The number of the newest round, whether or not it can be read.
    pub fn number(&self) -> u64 {
        self.position.number
    }

    pub fn is_damaged(&self) -> bool {
        self.number() != self.round.number
    }

    pub async fn is_newest(&self, archive: &Archive) -> Result<bool> {
        Ok(Self::last_number(archive).await? == self.number())
    }

    /// Whether `remembered` is no round of this log. An archive that went back gives its number to another round.
    pub async fn lacks(&self, archive: &Archive, remembered: LastRound) -> Result<bool> {
        if remembered.number >= self.round.number {
            let is_another = remembered.number == self.round.number && remembered.time != self.round.time;
            return Ok(is_another || remembered.number > self.number());
        }
        // A damaged round is named as a loss by whoever reads it.
        Ok(Round::read(archive, remembered.number).await?.is_some_and(|(round, _)| round.time != remembered.time))
    }

    /// The time from which entries may have gone with `lost`. This log's rounds from before it are its ancestors.
    pub async fn whole_before(&self, archive: &Archive, lost: LastRound) -> Result<Option<Timestamp>> {
        let (mut ancestor, mut end) = (Round::default(), lost.number.min(self.round.number + 1));
        while ancestor.number + 1 < end {
            let middle = ancestor.number.midpoint(end);
            match Round::read(archive, middle).await? {
                Some((round, _)) if round.time <= lost.time => ancestor = round,
                _ => end = middle,
            }
        }
        Ok(ancestor.whole_until())
    }

    pub fn successor(&self, pieces: Vec<Piece>, books: Books, time: Timestamp) -> Round {
        Round { number: self.number() + 1, nonce: rand::random(), time, pieces, earlier: self.round.spans(), books }
    }

    /// Writes this head's successor. Returns false if another node has written one.
    pub async fn append(&self, archive: &Archive, round: &Round) -> Result<bool> {
        let (log, content) = (archive.log(LOG), postcard::to_extend(round, vec![FORMAT])?.into());
        let appended = match self.is_damaged() {
            true => log.mend(self.position, content).await.map(Appended::Done),
            false => log.append(self.position, content).await,
        };
        match appended {
            Ok(Appended::Done(_)) => Ok(true),
            Ok(Appended::Taken(_)) | Err(Error::Lacks { .. }) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }
}

/// Adds pieces that come from no stream, and applies `change` to the books. It writes nothing if nothing is new.
pub(crate) async fn add(
    archive: &Archive,
    pieces: Vec<Piece>,
    now: impl Fn() -> Timestamp,
    change: impl Fn(&mut Books),
) -> Result<Books> {
    loop {
        let head = Head::load(archive, now()).await?;
        let mut books = head.round.books.clone();
        change(&mut books);
        // It has read no spools, so it keeps the last round's time.
        let time = if head.round.number == 0 { now() } else { head.round.time };
        let is_new = !pieces.is_empty() || books != head.round.books;
        if !is_new || head.append(archive, &head.successor(pieces.clone(), books.clone(), time)).await? {
            return Ok(books);
        }
    }
}

/// Names the time since the last round as a possible loss, for a cluster that is restored on `archive`.
///
/// An old cluster that was cut off from the archive has left no marks there, and so looks just like an idle one.
/// Rounds that cannot be decoded stop no restore: the new cluster names those as a loss by itself.
pub async fn take_over(archive: &Archive) -> Result<()> {
    let noted = async {
        let now = Timestamp::now();
        let gap = Loss::take_over_gap(Head::load(archive, now).await?.round.whole_until(), now);
        add(archive, Vec::new(), || now, |books| _ = books.gap.get_or_insert_with(|| gap.clone())).await
    };
    match noted.await {
        Err(error) if error.is::<Error>() => Err(error),
        _ => Ok(()),
    }
}

/// Removes the objects of a round that was certainly not written.
pub(crate) async fn discard(archive: &Archive, round: Round) {
    for piece in round.pieces {
        if let Content::Object(name) = piece.content {
            archive.delete(&name).await.ok();
        }
    }
}
