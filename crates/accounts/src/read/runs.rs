//! Gets slices from the holders of the runs' shards. An account's shards are on the same stores, so it takes one call.

use super::turns::{Class, Weight};
use super::{Accounts, Parts, ReadError, Slices, Want};
use crate::{Family, format};
use corvid::Address;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream};
use itertools::Itertools;
use ledger::runs::RunId;
use ledger::{File, State};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use store::RemoteTask;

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

/// A group in one run.
struct Seek<'a> {
    run: RunId,
    file: &'a File,
    group: usize,
    /// Whether the run is so small that this node keeps it whole.
    is_kept: bool,
}

/// It has the files, so that the holder's view need not. The caller's view keeps them from being deleted.
#[derive(Serialize, Deserialize)]
pub struct Read {
    want: Want,
    class: Class,
    groups: Vec<Arc<[Address]>>,
    /// Each with the caller's number for it, its group, and whether the file is kept whole.
    seeks: Vec<(usize, usize, File, bool)>,
}

/// For each seek, slices by their place in its group.
type Reply = Result<Vec<(usize, Slices)>, ReadError>;

impl net::Call for Read {
    const NAME: &'static str = "accounts.read";
    type Reply = Reply;
}

/// A holder that cannot read a shard says so, and the caller tries another.
pub fn serve(parts: &Arc<Parts>, routes: &mut net::Routes) {
    let parts = parts.clone();
    routes.handle_question(move |read: Read| {
        let parts = parts.clone();
        async move { parts.seek_all(read).await.into_iter().collect() }
    });
}

struct Reading<'a> {
    parts: &'a Parts,
    want: &'a Want,
    class: Class,
    groups: Vec<Group>,
    seeks: Vec<Seek<'a>>,
}

impl RemoteTask for Reading<'_> {
    type Item = usize;
    type Result = (usize, Slices);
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
        self.groups[self.seeks[nth].group].numbers.len().div_ceil(SEEKS_PER_PAGE) as u64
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
            class: self.class,
            groups: used.iter().map(|&group| self.groups[group].addresses.clone()).collect(),
            seeks: items.into_iter().map(seek).collect(),
        }
    }

    /// It has tried every copy, so what fails is left out, and the other runs are not given up with it.
    fn here(&self, items: Vec<usize>) -> BoxFuture<'_, Reply> {
        let note = |error: &ReadError| tracing::debug!(%error, "a run was not read, and its blocks are scanned");
        let kept = move |results: Vec<Result<_, _>>| results.into_iter().flat_map(|it| it.inspect_err(note)).collect();
        self.parts.seek_all(self.call(items)).map(kept).map(Ok).boxed()
    }
}

impl Parts {
    /// The slices of every run but the `unreadable`, or else the runs that failed.
    pub(super) async fn read_runs(
        &self,
        view: &State,
        family: Family,
        accounts: &Accounts,
        want: &Want,
        unreadable: &[RunId],
        class: Class,
    ) -> Result<Slices, Vec<RunId>> {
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
                seeks.push(Seek { run: id, file, group, is_kept });
            }
        }
        let is_large = seeks.iter().map(|seek| groups[seek.group].numbers.len()).sum::<usize>() > LOOK_UP_SEEKS;
        let class = class.max(if is_large { Class::Large } else { Class::LookUp });
        let reading = Reading { parts: self, want, class, groups, seeks };
        let (mut slices, mut is_done) = (Vec::new(), vec![false; reading.seeks.len()]);
        let mut replies = store::on_holders(&self.remote, view, &reading, (0..is_done.len()).collect());
        while let Some(reply) = replies.next().await {
            for (nth, found) in reply.unwrap_or_default() {
                assert!(!std::mem::replace(&mut is_done[nth], true), "one reply counts for each seek");
                let numbers = &reading.groups[reading.seeks[nth].group].numbers;
                slices.extend(found.into_iter().map(|(place, slice)| (numbers[place as usize], slice)));
            }
        }
        let failed = reading.seeks.iter().zip(is_done).filter(|&(_, is_done)| !is_done);
        let failed = failed.map(|(seek, _)| seek.run).dedup().collect_vec();
        if failed.is_empty() { Ok(slices) } else { Err(failed) }
    }

    async fn seek_all(&self, Read { want, class, groups, seeks }: Read) -> Vec<Result<(usize, Slices), ReadError>> {
        let want = Arc::new((want, format::Horizon::default()));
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
                self.turns.run(class, weight(&groups[group]), read).boxed()
            }
        };
        stream::iter(seeks).map(seek).buffer_unordered(width).collect().boxed().await
    }
}

fn groups_of(addresses: &[Address], shard_bits: u8) -> Vec<Group> {
    let sharded = addresses.iter().map(|account| format::shard_of(account, shard_bits)).zip(0..);
    let sharded = sharded.sorted_unstable().collect_vec();
    let group = |own: &[(u32, u32)]| Group {
        shard: own[0].0,
        numbers: own.iter().map(|&(_, number)| number).collect(),
        addresses: own.iter().map(|&(_, number)| addresses[number as usize]).collect(),
    };
    sharded.chunk_by(|a, b| a.0 == b.0).flat_map(|shard| shard.chunks(GROUP_ACCOUNTS)).map(group).collect()
}
