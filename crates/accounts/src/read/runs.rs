//! Gets slices from the holders of the runs' shards. An account's shards are on the same stores, so it takes one call.

use super::quota::Quota;
use super::replies::{Allowance, Claim};
use super::turns::{Class, Weight};
use super::{Accounts, Parts, ReadError, Slices, Want};
use crate::Family;
use crate::format::{self, Joint, Offers, Withheld};
use corvid::{Address, Height};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream};
use itertools::Itertools;
use ledger::runs::RunId;
use ledger::{File, State};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use store::{PAGES_PER_CALL, RemoteTask};

/// A read that seeks no more accounts than this, counted in each run, is a look-up.
const LOOK_UP_SEEKS: usize = 1024;

/// The most accounts that are sought in a shard together. It bounds the memory and the time of one turn.
const GROUP_ACCOUNTS: usize = 4096;

/// Seeking so many accounts counts as reading a page of events, by which the size of a call is bounded.
const SEEKS_PER_PAGE: usize = 16;

/// Accounts that share a shard in all runs of one shape. They are neighbours in it, so groups read different parts.
struct Group {
    shard: u32,
    /// Among the read's sorted accounts.
    numbers: Vec<u32>,
    addresses: Arc<[Address]>,
}

impl Group {
    fn of(shard: u32, numbers: impl Iterator<Item = u32>, all: &[Address]) -> Self {
        let numbers = numbers.collect_vec();
        Self { shard, addresses: numbers.iter().map(|&number| all[number as usize]).collect(), numbers }
    }
}

/// A group in one run.
#[derive(Clone, Copy)]
struct Seek<'a> {
    run: RunId,
    file: &'a File,
    group: usize,
    /// Whether the run is so small that this node keeps it whole.
    is_kept: bool,
    /// Those of its slices, if they were withheld before.
    bytes: u64,
}

/// It has the files, so that the holder's view need not. The caller's view keeps them from being deleted.
#[derive(Serialize, Deserialize)]
pub struct Read {
    want: Want,
    /// Whose turns it takes.
    user: Arc<str>,
    class: Class,
    claim: Claim,
    horizon: Height,
    groups: Vec<Arc<[Address]>>,
    /// Each with the caller's number for it, its group, and whether the file is kept whole.
    seeks: Vec<(usize, usize, File, bool)>,
}

/// For each seek, slices by their place in its group.
type Reply = Result<Vec<(usize, Offers)>, ReadError>;

impl net::Call for Read {
    const NAME: &'static str = "accounts.read";
    type Reply = Reply;
}

/// A holder that cannot read a shard says so, and the caller tries another.
pub fn serve(parts: &Arc<Parts>, routes: &mut net::Routes) {
    let parts = parts.clone();
    routes.handle_large_question(move |read: Read| {
        let parts = parts.clone();
        async move {
            let room = Arc::new(parts.replies.admit(read.class, read.claim).await);
            (parts.seek_all(read, room.clone()).await.into_iter().collect(), room)
        }
    });
}

struct Reading<'a> {
    parts: &'a Parts,
    want: &'a Want,
    user: Arc<str>,
    class: Class,
    /// Each call that has reserved slices claims its own seeks' bytes.
    claim: Claim,
    /// No leg from this block on is of use.
    horizon: Height,
    groups: Vec<Group>,
    seeks: Vec<Seek<'a>>,
}

impl RemoteTask for Reading<'_> {
    type Item = usize;
    type Result = (usize, Offers);
    type Error = ReadError;
    type Call = Read;

    fn file<'a>(&'a self, &nth: &'a usize) -> Option<(&'a File, usize)> {
        let Seek { file, is_kept, .. } = self.seeks[nth];
        (!is_kept).then_some((file, if self.class == Class::LookUp { 0 } else { nth }))
    }

    /// A large read is spread over all holders instead.
    fn fewest_calls(&self) -> Option<u64> {
        let first = self.groups.first().filter(|_| self.class == Class::LookUp)?;
        Some(segment::Key::Address(first.addresses[0]).fingerprint())
    }

    fn pages(&self, &nth: &usize) -> u64 {
        let Seek { group, bytes, .. } = self.seeks[nth];
        let by_accounts = self.groups[group].numbers.len().div_ceil(SEEKS_PER_PAGE) as u64;
        by_accounts.max(bytes * PAGES_PER_CALL / self.parts.replies.call_bytes())
    }

    fn patience(&self) -> store::Patience {
        self.class.patience()
    }

    fn call(&self, items: Vec<usize>) -> Read {
        let used = items.iter().map(|&nth| self.seeks[nth].group).sorted_unstable().dedup().collect_vec();
        let seek = |nth: usize| {
            let Seek { file, group, is_kept, .. } = self.seeks[nth];
            (nth, used.partition_point(|&it| it < group), file.clone(), is_kept)
        };
        Read {
            want: self.want.clone(),
            user: self.user.clone(),
            class: self.class,
            claim: match self.claim {
                Claim::Reserved(_) => Claim::Reserved(items.iter().map(|&nth| self.seeks[nth].bytes).sum()),
                other => other,
            },
            horizon: self.horizon,
            groups: used.iter().map(|&group| self.groups[group].addresses.clone()).collect(),
            seeks: items.into_iter().map(seek).collect(),
        }
    }

    /// It has tried every copy, so what fails is left out, and the other runs are not given up with it.
    fn here(&self, items: Vec<usize>) -> BoxFuture<'_, Reply> {
        let note = |error: &ReadError| tracing::debug!(%error, "a run was not read, and its blocks are scanned");
        let kept = move |results: Vec<Result<_, _>>| results.into_iter().flat_map(|it| it.inspect_err(note)).collect();
        self.parts
            .seek_all(self.call(items), Arc::new(self.parts.replies.admit_own(self.class, self.claim)))
            .map(kept)
            .map(Ok)
            .boxed()
    }
}

/// A slice that is still to be fetched, with its seek and the number of its account.
type Owed = (usize, u32, Withheld);

impl<'a> Reading<'a> {
    /// One round of calls. If any seek fails, it gives the runs of those.
    async fn ask(&self, view: &State) -> Result<(Slices, Vec<Owed>), Vec<RunId>> {
        let (mut slices, mut owed, mut is_done) = (Vec::new(), Vec::new(), vec![false; self.seeks.len()]);
        let mut replies = store::on_holders(&self.parts.remote, view, self, (0..is_done.len()).collect());
        while let Some(reply) = replies.next().await {
            for (nth, offers) in reply.unwrap_or_default() {
                assert!(!std::mem::replace(&mut is_done[nth], true), "one reply counts for each seek");
                let numbers = &self.groups[self.seeks[nth].group].numbers;
                for (place, offer) in offers {
                    match offer {
                        Ok(slice) => slices.push((numbers[place as usize], slice)),
                        Err(withheld) => owed.push((nth, numbers[place as usize], withheld)),
                    }
                }
            }
        }
        let failed = self.seeks.iter().zip(is_done).filter(|&(_, is_done)| !is_done);
        let failed = failed.map(|(seek, _)| seek.run).sorted_unstable().dedup().collect_vec();
        if failed.is_empty() { Ok((slices, owed)) } else { Err(failed) }
    }

    /// The round that fetches what this one has left `owed`.
    fn of_withheld(&self, accounts: &Accounts, owed: &[Owed], horizon: Height) -> Reading<'a> {
        let (mut groups, mut seeks, most) = (Vec::new(), Vec::new(), self.parts.replies.call_bytes());
        let mut rest = owed;
        while let Some(&(nth, ..)) = rest.first() {
            let mut bytes = 0;
            let fits = |it: &&Owed| {
                let fits = it.0 == nth && (bytes == 0 || bytes + it.2.bytes <= most);
                bytes += if fits { it.2.bytes } else { 0 };
                fits
            };
            let own = rest.split_off(..rest.iter().take_while(fits).count()).expect("they were counted");
            seeks.push(Seek { group: groups.len(), bytes, ..self.seeks[nth] });
            groups.push(Group::of(
                self.groups[self.seeks[nth].group].shard,
                own.iter().map(|it| it.1),
                &accounts.addresses,
            ));
        }
        let (class, claim) = (self.class.max(Class::Large), Claim::Reserved(0));
        Reading { parts: self.parts, want: self.want, user: self.user.clone(), class, claim, horizon, groups, seeks }
    }
}

pub(super) enum Unread {
    /// These runs could not be read.
    Failed(Vec<RunId>),
    /// The slices have so many bytes.
    TooLarge(u64),
}

impl Parts {
    /// The slices of every run but the `unreadable`. Those that a holder has withheld are fetched only if the quota allows all.
    pub(super) async fn read_runs(
        &self,
        view: &State,
        (family, accounts, want): (Family, &Accounts, &Want),
        unreadable: &[RunId],
        (class, quota): (Class, Quota<'_>),
    ) -> Result<Slices, Unread> {
        let first = self.reading(view, (family, accounts, want), unreadable, class).map_err(Unread::Failed)?;
        let (mut slices, owed) = first.ask(view).await.map_err(Unread::Failed)?;
        if owed.is_empty() {
            return Ok(slices);
        }
        let all = || {
            slices
                .iter()
                .map(|it| (it.1.bytes() as u64, it.1.end()))
                .chain(owed.iter().map(|it| (it.2.bytes, it.2.end)))
        };
        let (bytes, horizon) = (all().map(|it| it.0).sum(), all().map(|it| it.1).fold(Height::MAX, Height::min));
        if !quota(bytes) {
            return Err(Unread::TooLarge(bytes));
        }
        let (more, owed) = first.of_withheld(accounts, &owed, horizon).ask(view).await.map_err(Unread::Failed)?;
        assert!(owed.is_empty(), "nothing is withheld from a call that has reserved its room");
        slices.extend(more);
        Ok(slices)
    }

    /// The bytes of each account's slices, by its number. They are all 0 if a run cannot be read.
    pub(super) async fn sizes_in_runs(
        &self,
        view: &State,
        (family, accounts, want): (Family, &Accounts, &Want),
        claim: Claim,
    ) -> Vec<u64> {
        let mut sizes = vec![0; accounts.addresses.len()];
        if let Ok(reading) = self.reading(view, (family, accounts, want), &[], Class::Background)
            && let Ok((_, owed)) = (Reading { claim, ..reading }).ask(view).await
        {
            owed.into_iter().for_each(|(_, number, withheld)| sizes[number as usize] += withheld.bytes);
        }
        sizes
    }

    fn reading<'a>(
        &'a self,
        view: &'a State,
        (family, accounts, want): (Family, &Accounts, &'a Want),
        unreadable: &[RunId],
        class: Class,
    ) -> Result<Reading<'a>, Vec<RunId>> {
        let (mut groups, mut seeks, mut by_shape) = (Vec::new(), Vec::new(), BTreeMap::new());
        let runs = view.accounts.of(family).by_id.iter();
        let mut room = self.small_files.0.room();
        for (&id, run) in runs.filter(|(id, run)| !run.cover_in(want.span).is_empty() && !unreadable.contains(id)) {
            let own = by_shape.entry(run.shape.shard_bits).or_insert_with(|| {
                let first = groups.len();
                groups.extend(groups_of(&accounts.addresses, run.shape.shard_bits));
                first..groups.len()
            });
            for group in own.clone() {
                let file = run.shards.get(groups[group].shard as usize).and_then(|&file| view.files.get(file));
                let file = file.ok_or_else(|| vec![id])?;
                let is_far = run.shards.len() == 1 && file.copy_on(self.remote.here()).is_none();
                let is_kept = is_far && self.small_files.0.takes(file) && file.bytes <= room;
                room -= if is_kept { file.bytes } else { 0 };
                seeks.push(Seek { run: id, file, group, is_kept, bytes: 0 });
            }
        }
        let is_large = seeks.iter().map(|seek| groups[seek.group].numbers.len()).sum::<usize>() > LOOK_UP_SEEKS;
        let class = class.max(if is_large { Class::Large } else { Class::LookUp });
        let user = admission::current_user();
        Ok(Reading { parts: self, want, user, class, claim: Claim::AsFree, horizon: Height::MAX, groups, seeks })
    }

    async fn seek_all(&self, read: Read, room: Arc<Allowance>) -> Vec<Result<(usize, Offers), ReadError>> {
        let Read { want, user, class, claim, horizon, groups, seeks } = read;
        let want = Arc::new((want, Joint::new(horizon, claim == Claim::LargeSizes, move |bytes| room.take(bytes))));
        let weight = |accounts: &[Address]| if accounts.len() > LOOK_UP_SEEKS { Weight::Heavy } else { Weight::Light };
        let width = groups.iter().map(|it| self.turns.width(class, weight(it))).min().unwrap_or(1);
        let seek = |(nth, group, file, is_kept): (usize, usize, File, bool)| {
            let files = if is_kept { &self.small_files.1 } else { &self.files };
            let (files, accounts, want) = (files.clone(), groups[group].clone(), want.clone());
            let read = async move { Ok((nth, files.slices_within(&file, &accounts, (&want.0, &want.1)).await?)) };
            // A look-up holds little memory, and takes no turn: so it never waits behind one whose holder is slow.
            if class == Class::LookUp {
                read.boxed()
            } else {
                self.turns.run((class, &user), weight(&groups[group]), read).boxed()
            }
        };
        stream::iter(seeks).map(seek).buffer_unordered(width).collect().boxed().await
    }
}

fn groups_of(addresses: &[Address], shard_bits: u8) -> Vec<Group> {
    let sharded = addresses.iter().map(|account| format::shard_of(account, shard_bits)).zip(0..);
    let sharded = sharded.sorted_unstable().collect_vec();
    let group = |own: &[(u32, u32)]| Group::of(own[0].0, own.iter().map(|it| it.1), addresses);
    sharded.chunk_by(|a, b| a.0 == b.0).flat_map(|shard| shard.chunks(GROUP_ACCOUNTS)).map(group).collect()
}
