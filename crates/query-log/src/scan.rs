//! Reads the log in order of time, opening a span, a piece or a frame only when its period is reached.

use crate::Loss;
use crate::archived::Objects;
use crate::entry::{Entry, Key, Order, Sorted};
use crate::piece::{Content, Extent, Frame};
use crate::round::{Branch, Round, RoundId, Span};
use anyhow::{Context, Result};
use futures::future::join_all;
use jiff::Timestamp;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use tokio::task::block_in_place;

/// A page is larger only by its last entry.
const PAGE_BYTES: usize = 4 << 20;

/// A span is given up after so many of its last rounds could not be read.
const MOST_UNREADABLE: u64 = 16;

/// The most rounds that are fetched at once. A scan begins with one, so that a short one fetches nothing in vain.
const FETCHES: usize = 32;

#[derive(Clone, Debug, Default)]
pub struct Filter {
    pub user: Option<String>,
    /// Only entries at or after this time.
    pub since: Option<Timestamp>,
    /// Only entries before this time.
    pub until: Option<Timestamp>,
}

impl Filter {
    pub(crate) fn overlaps(&self, first: Timestamp, last: Timestamp) -> bool {
        self.since.is_none_or(|since| since <= last) && self.until.is_none_or(|until| first < until)
    }

    pub(crate) fn admits(&self, entry: &Entry) -> bool {
        self.user.as_ref().is_none_or(|user| user.to_lowercase() == entry.user.to_lowercase())
            && self.overlaps(entry.time, entry.time)
    }
}

/// Entries that have not been read yet.
struct Part {
    first: Timestamp,
    last: Timestamp,
    source: Source,
}

enum Source {
    Span(Span),
    Branch(Branch),
    /// What is left of a span, with the number of its last rounds that could not be read.
    Rounds(RangeInclusive<u64>, u64),
    Piece(Content),
    Frame(Frame),
}

enum Opened {
    /// `None` if the last of the rounds cannot be read.
    Round(Option<Box<Round>>),
    Frames(Vec<Frame>),
    Entries(Vec<Entry>),
}

pub(crate) struct Scan {
    objects: Objects,
    filter: Filter,
    order: Order,
    /// Entries up to this key have been given.
    pub after: Option<Key>,
    /// By their lowest [`Key::time`], and then as they came.
    parts: BTreeMap<(i128, usize), Part>,
    added: usize,
    fetched: usize,
    entries: Sorted,
    /// Why the archive is asked no more.
    failure: Option<String>,
    branches: BTreeSet<(RoundId, Option<Timestamp>)>,
    /// What the books of branches name.
    inherited: Vec<Loss>,
    /// Whether it only sees that objects can be read.
    skims: bool,
    /// The rounds that it has come to while it skims, whether or not they could be read.
    pub reached: BTreeSet<RoundId>,
    /// The periods of what could not be read.
    pub losses: Vec<Loss>,
}

impl Scan {
    /// Over `round` and all before it.
    pub fn new(objects: &Objects, round: &Round, filter: &Filter, order: Order, after: Option<Key>) -> Self {
        let (objects, filter) = (objects.clone(), filter.clone());
        let (parts, added, fetched, entries, failure, branches, inherited, losses) = Default::default();
        let mut scan = Self {
            objects,
            filter,
            order,
            after,
            parts,
            added,
            fetched,
            entries,
            failure,
            branches,
            inherited,
            skims: false,
            reached: [round.id].into(),
            losses,
        };
        scan.add_round(round, 0);
        scan
    }

    /// Reads every object, and decodes no entry.
    pub async fn open_objects(objects: &Objects, round: &Round) -> Self {
        let mut scan = Self { skims: true, ..Self::new(objects, round, &Filter::default(), Order::NewestFirst, None) };
        while let Some(next) = scan.parts.first_entry() {
            if let Source::Piece(Content::Inline(_)) = next.get().source {
                next.remove();
            } else {
                scan.open_next().await;
            }
        }
        scan
    }

    /// Whether it has come to the end, with the archive in reach.
    pub fn is_complete(&self) -> bool {
        self.parts.is_empty() && self.failure.is_none()
    }

    pub fn take_losses(&mut self) -> impl Iterator<Item = Loss> {
        self.losses.drain(..).chain(self.inherited.drain(..))
    }

    /// It is empty only at the end.
    pub async fn next_page(&mut self, max_entries: usize) -> Vec<Entry> {
        let (mut page, mut bytes) = (Vec::new(), 0);
        while page.len() < max_entries && bytes < PAGE_BYTES {
            let unread = self.parts.first_key_value().map(|((low, _), _)| *low);
            if let Some((key, entry)) = self.entries.pop_before(unread.unwrap_or(i128::MAX)) {
                (self.after, bytes) = (Some(key), bytes + entry.bytes());
                page.push(Entry { step: 0, ..entry });
            } else if unread.is_some() {
                self.open_next().await;
            } else {
                break;
            }
        }
        page
    }

    async fn open_next(&mut self) {
        let is_fetched = |part: &Part| match part.source {
            Source::Span(_) | Source::Rounds(..) => true,
            Source::Piece(Content::Object(_)) => self.skims,
            _ => false,
        };
        let ahead =
            self.parts.iter().skip(1).take((self.fetched / 8).min(FETCHES)).filter(|(_, part)| is_fetched(part));
        let keys = Vec::from_iter(self.parts.keys().take(1).chain(ahead.map(|(key, _)| key)).copied());
        let parts = Vec::from_iter(keys.iter().filter_map(|key| self.parts.remove(key)));
        self.fetched += parts.iter().filter(|part| is_fetched(part)).count();
        let opened = join_all(Vec::from_iter(parts.iter().map(|part| self.open(&part.source)))).await;
        for (Part { first, last, source }, opened) in parts.into_iter().zip(opened) {
            let id = match (&source, &opened) {
                (_, Ok(Opened::Round(Some(round)))) => Some(round.id),
                (Source::Span(span), _) => Some(span.last()),
                _ => None,
            };
            self.reached.extend(id.filter(|_| self.skims));
            match (source, opened) {
                (source, Err(error)) => {
                    if error.downcast_ref().is_some_and(archive::Error::may_pass) {
                        self.failure = Some(error.to_string());
                    }
                    let (since, until) = match source {
                        Source::Branch(branch) => (branch.loss.since, branch.loss.until),
                        _ => (Some(first), last),
                    };
                    self.losses.push(Loss { since, until, node: None, error: error.to_string() });
                }
                (Source::Branch(_), Ok(Opened::Round(Some(round)))) => {
                    self.inherited.extend(round.books.all_losses(round.time).chain(round.books.gap.clone()));
                    self.add_round(&round, 0);
                }
                (Source::Branch(branch), Ok(_)) => self.losses.push(branch.loss),
                (Source::Span(Span { rounds, .. }) | Source::Rounds(rounds, _), Ok(Opened::Round(Some(round)))) => {
                    self.add_round(&round, *rounds.start());
                }
                (Source::Span(span), Ok(_)) => self.pass_over(first, last, span.rounds, 0),
                (Source::Rounds(rounds, misses), Ok(_)) => self.pass_over(first, last, rounds, misses),
                (_, Ok(Opened::Frames(frames))) => {
                    frames.into_iter().for_each(|frame| self.add(frame.first, frame.last, Source::Frame(frame)));
                }
                (_, Ok(Opened::Entries(entries))) => self.add_entries(entries),
                (_, Ok(Opened::Round(_))) => unreachable!("only rounds open as one"),
            }
        }
    }

    /// Names the period of `rounds`, whose last cannot be read, and goes on with the one before.
    fn pass_over(&mut self, first: Timestamp, last: Timestamp, rounds: RangeInclusive<u64>, misses: u64) {
        let (start, end) = rounds.into_inner();
        self.losses.push(Loss {
            since: Some(first),
            until: last,
            node: None,
            error: RoundId::in_slot(end).unreadable(),
        });
        if start < end && misses < MOST_UNREADABLE {
            self.add(first, last, Source::Rounds(start..=end - 1, misses + 1));
        }
    }

    async fn open(&self, source: &Source) -> Result<Opened> {
        let frames = |bytes: &[u8]| {
            let frames = postcard::from_bytes(bytes)?;
            Ok(Opened::Frames(if self.skims { Vec::new() } else { frames }))
        };
        let round = |round: Option<Round>| Ok(Opened::Round(round.map(Box::new)));
        match source {
            Source::Frame(frame) => block_in_place(|| frame.entries()).map(Opened::Entries),
            Source::Piece(Content::Inline(bytes)) => frames(bytes),
            _ if let Some(failure) = &self.failure => anyhow::bail!("{failure}"),
            Source::Piece(Content::Object(name)) => {
                frames(&self.objects.get(name).await?.with_context(|| format!("{name} is damaged or absent"))?)
            }
            Source::Span(span) => round(span.read(&self.objects).await?),
            Source::Branch(branch) => round(branch.read(&self.objects).await?),
            Source::Rounds(rounds, _) => round(Round::any_numbered(&self.objects, *rounds.end()).await?),
        }
    }

    /// Adds a round's pieces and branches, and its spans from the round numbered `start` on.
    fn add_round(&mut self, round: &Round, start: u64) {
        for span in round.earlier.iter().filter(|span| *span.rounds.start() >= start) {
            self.add_if_wanted(&span.extent, Source::Span(span.clone()));
        }
        for branch in &round.branches {
            // Only the round itself says which times and users it has.
            if self.branches.insert((branch.round, branch.time)) {
                self.add(Timestamp::MIN, Timestamp::MAX, Source::Branch(branch.clone()));
            }
        }
        for piece in &round.pieces {
            self.add_if_wanted(&piece.extent, Source::Piece(piece.content.clone()));
        }
    }

    fn add_if_wanted(&mut self, extent: &Extent, source: Source) {
        if self.filter.user.as_ref().is_none_or(|user| extent.may_have(user)) {
            self.add(extent.first, extent.last, source);
        }
    }

    fn add(&mut self, first: Timestamp, last: Timestamp, source: Source) {
        let (low, high) = self.order.span(first, last);
        if self.filter.overlaps(first, last) && self.after.is_none_or(|after| after.time <= high) {
            self.added += 1;
            self.parts.insert((low, self.added), Part { first, last, source });
        }
    }

    fn add_entries(&mut self, entries: Vec<Entry>) {
        for entry in entries {
            let key = self.order.key(&entry);
            if self.filter.admits(&entry) && self.after.is_none_or(|after| after < key) {
                self.entries.insert(key, entry);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::piece::Packer;
    use crate::round::Head;

    #[tokio::test(flavor = "multi_thread")]
    async fn a_period_or_a_rare_user_is_found_in_a_few_reads_among_thousands_of_rounds() -> Result<()> {
        let (archive, at) =
            (Objects::only_in(&archive::Memory::new().archive()), |nth: i64| Timestamp::from_second(20 * nth).unwrap());
        for nth in 0..3000 {
            let user = if nth == 1234 { "rare".into() } else { format!("user-{}", nth % 7) };
            let mut packer = Packer::new(None);
            packer.add(Entry { time: at(nth), user, ..Entry::default() });
            crate::round::add(&archive, packer.finish().await?, Timestamp::now, |_| {}).await?;
        }
        let head = Head::load(&archive, Timestamp::now()).await?.round;
        let read = async |filter: Filter, order, limit| {
            let mut scan = Scan::new(&archive, &head, &filter, order, None);
            (Vec::from_iter(scan.next_page(limit).await.iter().map(|entry| entry.time)), scan.fetched)
        };
        for nth in (0..3000).step_by(37) {
            let (found, reads) =
                read(Filter { since: Some(at(nth)), until: Some(at(nth + 1)), user: None }, Order::OldestFirst, 9)
                    .await;
            assert!(found == [at(nth)] && reads <= 4, "{nth}: {found:?} in {reads} reads");
        }
        let (found, reads) =
            read(Filter { user: Some("rare".into()), ..Filter::default() }, Order::NewestFirst, 100).await;
        assert!(found == [at(1234)] && reads <= 4, "{found:?} in {reads} reads");
        assert_eq!(read(Filter::default(), Order::NewestFirst, 1).await, (vec![at(2999)], 0));
        assert_eq!(read(Filter::default(), Order::OldestFirst, 9999).await, (Vec::from_iter((0..3000).map(at)), 2999));
        assert!(head.earlier.len() < 30);
        Ok(())
    }
}
