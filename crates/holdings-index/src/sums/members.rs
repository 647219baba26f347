//! Which definitions have stored sums, and which of their wallets are kept apart.

use super::Config;
use crate::cache::Definitions;
use crate::definition::{Key, Name, key_of_fund};
use corvid::Address;
use foldhash::{HashMap, HashSet, fast::FixedState};
use itertools::Itertools;
use ledger::sums::{Member, Number, Piece, SumsChange};
use ledger::{FundsVersion, State};
use std::hash::BuildHasher;
use std::{cmp::Reverse, sync::Arc};

/// So many rows may name one wallet, however busy it is.
const FREE_ROWS: u64 = 4;

/// Its further rows may together have a leg for so many of a job's events.
const EVENTS_PER_COPY: u64 = 64;

/// It takes 8 MB, and has about one counter for each row of the longest fund list.
const COUNTERS: usize = 1 << 22;

pub fn name_of(member: &Member) -> Name {
    Name::Fund { name: member.name.clone(), since: member.since }
}

/// The large definitions that are current or pinned, as of some version of the fund list and number of periods.
#[derive(Default)]
pub struct Wanted {
    as_of: Option<(FundsVersion, usize)>,
    /// `None` for a small one.
    known: HashMap<(String, FundsVersion), Option<Member>>,
    current_rows: u64,
}

impl Wanted {
    /// It costs a pass over each definition that is new to it.
    fn update(&mut self, view: &State, config: &Config) {
        let (funds, as_of) = (&view.funds, Some((view.funds.version, view.periods.iter().count())));
        if std::mem::replace(&mut self.as_of, as_of) == as_of {
            return;
        }
        let mut before = std::mem::take(&mut self.known);
        let versions = view.periods.iter().map(|it| it.terms.funds_version).chain([funds.version]).unique();
        for (name, since) in versions.flat_map(|version| funds.names(version)).unique() {
            let member = before.remove(&(name.to_owned(), since)).unwrap_or_else(|| {
                let rows = funds.get(name, since)?.1.len();
                let key = (rows > config.small_fund_rows).then(|| key_of_fund(funds, &name.into(), since))?;
                Some(Member { key, name: name.into(), since, rows: rows as u32, apart: Vec::new() })
            });
            self.known.insert((name.into(), since), member);
        }
        let current = self.known.values().flatten().filter(|it| funds.since(&it.name, funds.version) == Some(it.since));
        self.current_rows = current.map(|it| u64::from(it.rows)).sum();
    }

    /// What brings the members up to date, unless they are.
    pub fn change(&mut self, view: &State, config: &Config) -> Option<SumsChange> {
        self.update(view, config);
        let wanted: HashSet<Key> = self.known.values().flatten().map(|it| it.key).collect();
        let new = self.known.values().flatten().filter(|it| view.sums.number_of(it.key).is_none());
        // The largest come first, so that funds of like size share files.
        let add = new.cloned().sorted_by_key(|it| (Reverse(it.rows), it.key, it.since)).collect_vec();
        let replaced = view.sums.members.iter().filter(|(_, it)| !wanted.contains(&it.key));
        let mut room = self.current_rows.max(config.least_replaced_rows);
        let has_no_room = |(_, member): &(&Number, &Arc<Member>)| {
            let is_listed = view.funds.since(&member.name, member.since) == Some(member.since);
            room.checked_sub(member.rows.into()).filter(|_| is_listed).map(|left| room = left).is_none()
        };
        let remove = replaced.sorted_by_key(|(number, it)| Reverse((it.since, **number))).filter(has_no_room);
        let remove = remove.map(|(&number, _)| number).collect_vec();
        (!add.is_empty() || !remove.is_empty()).then_some(SumsChange::Members { remove, add })
    }
}

/// Finds the wallets whose legs would be stored too many times.
#[derive(Default)]
pub struct Sharing {
    /// By a hash of the wallet: at least its rows among the members.
    counters: Vec<u16>,
    /// The members below this have been counted, with so many rows.
    next: Number,
    rows: u64,
}

fn counter_of(wallet: &Address) -> usize {
    FixedState::default().hash_one(wallet) as usize % COUNTERS
}

impl Sharing {
    /// Takes a job's pieces, which are in order, and its wallets, each with its legs among so many `events`. If those that are too
    /// busy for their rows make up most of the job, their owners become members anew, with those wallets apart.
    ///
    /// That drops a member's sums, so it is done only to the job's own.
    pub fn change(
        &mut self,
        (view, definitions, config): (&State, &Definitions, &Config),
        pieces: &[Piece],
        wallets: &[(Address, u64)],
        events: u64,
    ) -> Option<SumsChange> {
        let (members, most) = (&view.sums.members, config.least_copied_legs.max(events / EVENTS_PER_COPY));
        let define = |member: &Member| definitions.get_or_make(name_of(member), &view.funds);
        if self.counters.is_empty()
            || self.rows > COUNTERS as u64 + 2 * members.values().map(|it| u64::from(it.rows)).sum::<u64>()
        {
            *self = Self { counters: vec![0; COUNTERS], next: 0, rows: 0 };
        }
        for (number, member) in members.range(self.next..) {
            for stake in &*define(member)?.stakes {
                let counter = &mut self.counters[counter_of(&stake.wallet)];
                *counter = counter.saturating_add(1);
            }
            (self.next, self.rows) = (number + 1, self.rows + u64::from(member.rows));
        }
        let is_too_many = |rows: u64, legs: u64| rows.saturating_sub(FREE_ROWS) * legs > most;
        let is_own = |number: &Number| pieces.binary_search_by_key(number, |piece| piece.0).is_ok();
        let mut owners = HashMap::<Number, Vec<Address>>::default();
        let (mut saved, mut rest) = (0, wallets.iter().map(|it| it.1).sum::<u64>());
        for &(wallet, legs) in wallets.iter().filter(|it| is_too_many(self.counters[counter_of(&it.0)].into(), it.1)) {
            let storing = members.iter().filter(|(_, member)| !member.apart.contains(&wallet));
            let rows = storing.filter_map(|(&number, it)| Some((number, define(it)?.stakes_on(wallet).count() as u64)));
            let rows = rows.filter(|&(_, rows)| rows > 0).collect_vec();
            if is_too_many(rows.iter().map(|it| it.1).sum(), legs) {
                rest -= legs;
                for (number, rows) in rows.into_iter().filter(|(number, _)| is_own(number)) {
                    saved += rows * legs;
                    owners.entry(number).or_default().push(wallet);
                }
            }
        }
        let remove = owners.keys().copied().sorted().collect_vec();
        let anew = |number: &Number| {
            let apart = members[number].apart.iter().chain(&owners[number]).copied().sorted().dedup().collect();
            Member { apart, ..Member::clone(&members[number]) }
        };
        (saved > rest).then(|| SumsChange::Members { add: remove.iter().map(anew).collect(), remove })
    }
}
