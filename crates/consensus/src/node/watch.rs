//! Looking for entries of the record that this node's ledger did not write.
//!
//! Each running member looks several times a second, and *vouches* for its generation to readers for a moment after each
//! look. So a healthy read costs no call to the archive. A look that fails or is still under way counts too, since
//! questions are answered without the archive. So whoever replaces members that may still run makes a roll call, and waits
//! until the slowest look has ended. A process that was frozen meanwhile vouches for nothing until a new look has ended.
//!
//! A bucket charges for each look. So there the members take the leader's look for their own while that works, and they
//! *rest* while nothing is read. A member that rests vouches for nothing, and the first reader waits for one look.

use crate::client::Consensus;
use crate::halt::Halt;
use crate::node::{LocalMember, LocalNode};
use crate::record::Header;
use ledger::{Generation, Mark, State};
use serde::{Deserialize, Serialize};
use std::sync::atomic::Ordering;
use std::time::{Duration, SystemTime};
use std::{convert::Infallible, sync::Arc};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio::{sync::Notify, task::JoinSet};

/// How long a member vouches after it began a look. A new generation waits that out before it shows anything.
pub const VOUCHES_FOR: Duration = Duration::from_secs(1);

const LOOK_INTERVAL: Duration = Duration::from_millis(250);

/// A look that takes longer counts as failed. It goes on, in case it finds something.
const LOOK_PATIENCE: Duration = Duration::from_millis(400);

/// With so many under way, a look begins only every [`VOUCHES_FOR`]. Each ends by itself.
const LOOKS_IN_FLIGHT: usize = 4;

/// A member that has not run for so long was frozen. A successor's wait has room for a shorter standstill.
const STANDSTILL: Duration = Duration::from_secs(4);

/// How long a member waits for the leader's look before it makes its own, and a reader for a member that rested.
const SHARING_PATIENCE: Duration = Duration::from_millis(200);

/// Members rest once nothing was read for so long. The next question then waits for the bucket anyway, for its log.
const REST_AFTER: Duration = Duration::from_secs(3);

/// Between the looks of a member that rests.
const REST: std::ops::RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(60);

/// The monotonic clock may stand still while a machine is suspended, so both are noted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(Instant, SystemTime);

impl Moment {
    pub fn now() -> Self {
        Self(Instant::now(), SystemTime::now())
    }

    pub fn since(self, earlier: Self) -> Duration {
        (self.0 - earlier.0).max(self.1.duration_since(earlier.1).unwrap_or_default())
    }
}

/// What a member's looks have shown.
#[derive(Default)]
pub struct Looks {
    /// When the latest began.
    began: Option<Moment>,
    /// When it was last seen to run, and when it woke from a standstill, until a later look has ended.
    ran: Option<Moment>,
    thawed: Option<Moment>,
    /// The latest entry that its view lacked.
    unknown: Option<Mark>,
    /// Whether its own last look failed or was slow.
    is_troubled: bool,
    /// When a reader last asked for its word.
    asked: Option<Instant>,
    /// Told when a reader finds it resting, and when it has looked.
    woken: Arc<Notify>,
    looked: Arc<Notify>,
    /// When the last look began that it made for others, and the record's last entry then.
    shared: Arc<tokio::sync::Mutex<Option<(Moment, Mark)>>>,
    /// When the last look began that it made for readers, and what it told them.
    for_readers: Arc<tokio::sync::Mutex<Option<SharedLook>>>,
}

type SharedLook = (Instant, Option<Mark>);

/// Asks a member for a look that begins after the call. All readers that wait meanwhile share one.
#[derive(Serialize, Deserialize)]
pub struct LookForReader(Generation);

impl net::Call for LookForReader {
    const NAME: &'static str = "ledger.look_for_reader";
    /// The record's last entry. Nothing, unless the look showed that this generation wrote that.
    type Reply = Option<Mark>;
}

/// Asks a member, usually the leader, for a look that began at most [`LOOK_INTERVAL`] before the call.
#[derive(Serialize, Deserialize)]
pub struct ShareLook(Generation);

impl net::Call for ShareLook {
    const NAME: &'static str = "ledger.look";
    /// How long before, and the record's last entry. Nothing, unless the look showed that this generation wrote that.
    type Reply = Option<(Duration, Mark)>;
}

impl Looks {
    /// Whether they have found an entry that the ledger with `state` does not know.
    pub fn are_ahead_of(&self, state: &State) -> bool {
        self.unknown.is_some_and(|mark| !has_written(state, mark))
    }

    /// Gives the time. A member that runs calls this several times a second.
    fn tick(&mut self) -> Moment {
        let now = Moment::now();
        if self.ran.replace(now).is_some_and(|ran| now.since(ran) > STANDSTILL) {
            self.thawed = Some(now);
        }
        now
    }
}

pub enum Look {
    /// At some moment of the look, the record had nothing that the view lacks, and nothing after this entry.
    Current(Mark),
    /// An entry of the same generation. The view is behind, or it is of machines that were resumed from the past.
    Unknown(Mark),
    Superseded,
}

/// Whether the ledger that has `state` wrote the entry at `mark`.
fn has_written(state: &State, mark: Mark) -> bool {
    state.record.head.number > mark.number || state.record.extends(mark)
}

impl LocalNode {
    /// Looks past this node's view, which must be of `generation`.
    pub async fn look(&self, generation: Generation) -> archive::Result<Look> {
        let (look, owned) = tokio::join!(self.look_past_view(generation), self.check_owner());
        owned.and(look)
    }

    async fn look_past_view(&self, generation: Generation) -> archive::Result<Look> {
        let (viewed, mut last) = {
            let record = &self.replica.view().record;
            (record.generation, record.head)
        };
        if viewed != generation {
            return Ok(Look::Superseded);
        }
        while let Some(entry) = self.record.get(last.number + 1).await? {
            if entry.header.generation != generation {
                self.note_successor(&entry.header, generation);
                return Ok(Look::Superseded);
            }
            if !has_written(&self.replica.view(), entry.header.end) {
                return Ok(Look::Unknown(entry.header.end));
            }
            last = entry.header.end;
        }
        Ok(Look::Current(last))
    }

    /// Takes in an entry that `generation` did not write, and that comes after all that it did.
    pub fn note_successor(&self, entry: &Header, generation: Generation) {
        if entry.cluster != self.cluster {
            self.alarm.raise(self.halt_at_foreign(entry));
        } else if entry.generation.number <= generation.number && entry.generation != generation {
            self.alarm.raise(Halt::Conflict { node: self.node.name.clone(), entry: entry.end.number });
        }
        self.ended.fetch_max(generation.number, Ordering::Relaxed);
    }

    pub fn vouches(&self, member: &LocalMember) -> bool {
        let (looks, view) = (member.looks.lock(), self.replica.view());
        looks.began.is_some_and(|began| Moment::now().since(began) < VOUCHES_FOR)
            && !looks.are_ahead_of(&view)
            && view.record.generation == member.generation
            && self.ended.load(Ordering::Relaxed) < member.generation.number
    }

    pub async fn keep_looking(self: &Arc<Self>, member: &Arc<LocalMember>) -> Infallible {
        while self.replica.view().record.generation != member.generation {
            self.replica.reach(self.replica.revision().next()).await;
        }
        let (mut in_flight, is_charged) = (JoinSet::new(), self.record.0.archive().is_bucket());
        let mut last_began = Moment::now();
        member.looks.lock().asked = Some(Instant::now());
        loop {
            while in_flight.try_join_next().is_some() {}
            if is_charged && in_flight.is_empty() && !member.looks.lock().is_troubled {
                self.rest(member).await;
                if let Some(began) = self.take_leaders_look(member).await {
                    sleep_until(began + LOOK_INTERVAL).await;
                    continue;
                }
            }
            let began = member.looks.lock().tick();
            if in_flight.len() < LOOKS_IN_FLIGHT || began.since(last_began) >= VOUCHES_FOR {
                last_began = began;
                in_flight.spawn(self.clone().look_for(member.clone(), began));
            } else {
                member.note_look(began);
            }
            sleep(LOOK_INTERVAL).await;
        }
    }

    async fn look_for(self: Arc<Self>, member: Arc<LocalMember>, began: Moment) {
        let mut look = Box::pin(self.look_and_note(&member));
        if timeout(LOOK_PATIENCE, &mut look).await.is_err() {
            member.note_look(began);
            look.await;
        }
        member.note_ended_look(began);
    }

    async fn look_and_note(&self, member: &LocalMember) {
        let (began, look) = (Instant::now(), self.look(member.generation).await);
        member.looks.lock().is_troubled = look.is_err() || began.elapsed() > SHARING_PATIENCE;
        if let Ok(Look::Unknown(mark)) = look {
            member.note_entry(mark);
        }
    }

    /// Lasts while nothing is read, there is a leader and the archive answers.
    async fn rest(&self, member: &LocalMember) {
        let (began, woken) = (Instant::now(), member.looks.lock().woken.clone());
        let until_needed = async {
            while member.is_in_touch() && member.stops_vouching_if_unasked() {
                timeout(LOOK_INTERVAL, woken.notified()).await.ok();
            }
        };
        let looks = async {
            loop {
                sleep(self.record.0.archive().rest(began.elapsed(), REST)).await;
                self.look_and_note(member).await;
            }
        };
        tokio::select! {
            () = until_needed => {}
            () = looks => {}
        }
    }

    /// Gives a time before that look began.
    async fn take_leaders_look(&self, member: &LocalMember) -> Option<Instant> {
        let (leader, asked) = (self.leader.newest()?.info.callee(), Moment::now());
        let (age, last) = self.peers.call(&leader, &ShareLook(member.generation), SHARING_PATIENCE).await.ok()??;
        let began = Moment(asked.0.checked_sub(age)?, asked.1.checked_sub(age)?);
        if !has_written(&self.replica.view(), last) {
            member.note_entry(last);
        }
        member.note_ended_look(began);
        Some(began.0)
    }

    /// Whether another member can look at the record within `patience`, and has no trouble with the archive.
    pub async fn reads_record(&self, member: &str, generation: Generation, patience: Duration) -> bool {
        matches!(self.peers.call(member, &ShareLook(generation), patience).await, Ok(Some(_)))
    }

    /// Like [`Self::look`], but `member` is asked to make it, so that hundreds of mirrors cost the archive no more than one.
    pub async fn look_through(&self, member: Option<String>, generation: Generation) -> archive::Result<Look> {
        if let Some(member) = member
            && let Ok(Some(last)) = self.peers.call(&member, &LookForReader(generation), SHARING_PATIENCE).await
            && let view = self.replica.view()
            && view.record.generation == generation
        {
            return Ok(if has_written(&view, last) { Look::Current(last) } else { Look::Unknown(last) });
        }
        self.look(generation).await
    }

    pub async fn look_for_reader(self: Arc<Self>, LookForReader(generation): LookForReader) -> Option<Mark> {
        let (asked, member) = (Instant::now(), self.member().filter(|member| member.generation == generation)?);
        let latest = member.looks.lock().for_readers.clone();
        let mut latest = latest.lock().await;
        if latest.is_none_or(|(began, _)| began <= asked) {
            let (began, look) = (Instant::now(), self.look(generation).await);
            *latest = Some((began, if let Ok(Look::Current(last)) = look { Some(last) } else { None }));
        }
        latest.and_then(|(_, last)| last)
    }

    pub async fn share_look(self: Arc<Self>, ShareLook(generation): ShareLook) -> Option<(Duration, Mark)> {
        let (asked, member) = (Moment::now(), self.member().filter(|member| member.generation == generation)?);
        let head = || Some(&self.replica.view().record).filter(|it| it.generation == generation).map(|it| it.head);
        let shared = member.looks.lock().shared.clone();
        let mut shared = shared.lock().await;
        if shared.is_none_or(|(began, _)| asked.since(began) >= LOOK_INTERVAL) {
            let began = Moment::now();
            let (next, ()) = tokio::try_join!(self.record.0.peek(head()?.number + 1), self.check_owner()).ok()?;
            let is_current = next.is_none() || matches!(self.look(generation).await, Ok(Look::Current(_)));
            *shared = Some((began, head()?)).filter(|_| is_current && self.record.problem().is_none());
        }
        shared.map(|(began, last)| (asked.since(began), last))
    }
}

impl Consensus {
    /// Answers a new roll call. It may come from a successor, so the member also looks.
    pub async fn heed_roll_call(&self) {
        let (local, archive) = (&self.local, self.local.record.0.archive());
        let heard = archive.hear_roll_call().await.ok().flatten();
        let Some(number) = heard.filter(|number| *number != *local.answered.lock()) else { return };
        *local.owned.lock() = None;
        let look = async {
            if let Some(member) = local.member().filter(|member| member.raft.get().is_some()) {
                // One look may end early, at an entry that the view lacks. A member that is awake goes on looking.
                tokio::join!(local.look_and_note(&member), member.wake());
            }
        };
        if let (Ok(()), ()) = tokio::join!(archive.answer_roll_call(&number, local.node.name.as_str()), look) {
            *local.answered.lock() = number;
        }
    }
}

impl LocalMember {
    /// Tells it that a reader is about to ask for its word.
    pub async fn wake(&self) {
        let looked = {
            let looks = &mut *self.looks.lock();
            looks.asked = Some(Instant::now());
            if looks.began.is_some() || self.raft.get().is_none() {
                return;
            }
            looks.woken.notify_one();
            looks.looked.clone().notified_owned()
        };
        timeout(SHARING_PATIENCE, looked).await.ok();
    }

    fn stops_vouching_if_unasked(&self) -> bool {
        let looks = &mut *self.looks.lock();
        looks.tick();
        let is_unasked = !looks.is_troubled
            && looks.thawed.is_none()
            && looks.asked.is_some_and(|asked| asked.elapsed() >= REST_AFTER);
        looks.began.take_if(|_| is_unasked);
        is_unasked
    }

    fn note_look(&self, began: Moment) {
        let looks = &mut *self.looks.lock();
        looks.tick();
        if looks.thawed.is_none() {
            looks.began = looks.began.max(Some(began));
            looks.looked.notify_waiters();
        }
    }

    fn note_ended_look(&self, began: Moment) {
        self.looks.lock().thawed.take_if(|thawed| *thawed <= began);
        self.note_look(began);
    }

    fn note_entry(&self, mark: Mark) {
        let unknown = &mut self.looks.lock().unknown;
        *unknown = Some(unknown.filter(|earlier| earlier.number > mark.number).unwrap_or(mark));
    }
}
