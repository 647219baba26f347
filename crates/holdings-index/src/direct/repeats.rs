//! Finds the events that concern two wallets of one definition.

use super::threads::share;
use accounts::Role;
use corvid::{Address, Height, Position, token::Form};
use foldhash::HashSet;

/// Legs are dealt into so many lots by their blocks, and each is sorted apart.
const LOTS: usize = 64;

/// A position, and then a bit that is set for the sender.
type Key = u128;

#[inline]
fn key(Position { block, tx_index, event_index }: Position, is_sent: bool) -> Key {
    (Key::from(block) << 64 | Key::from(tx_index) << 32 | Key::from(event_index)) << 1 | Key::from(is_sent)
}

/// What one of some threads has noted of legs.
pub struct Lots<T>(Vec<Vec<T>>);

impl<T: Copy + Send + Sync> Lots<T> {
    pub fn new(threads: usize) -> Self {
        Self(vec![Vec::new(); if threads > 1 { LOTS } else { 1 }])
    }

    #[inline]
    fn of(&mut self, block: Height) -> &mut Vec<T> {
        let lot = block as usize & (self.0.len() - 1);
        &mut self.0[lot]
    }

    /// Gives each lot of all threads together, in the order of `rank`, to one of `takers`.
    fn sorted<K: Ord, S: Send>(
        all: &[Self],
        rank: impl Fn(&T) -> K + Sync,
        takers: &mut [S],
        take: impl Fn(&mut S, &[T]) + Sync,
    ) {
        let (step, mut lots) = (takers.len(), 0..all[0].0.len());
        let work = takers.iter_mut().map_while(|taker| Some((taker, lots.next()?)));
        share(step.min(all[0].0.len()), work, |work| {
            let mut lot = Vec::new();
            for (taker, first) in work {
                for nth in (first..all[0].0.len()).step_by(step) {
                    lot.clear();
                    all.iter().for_each(|own| lot.extend_from_slice(&own.0[nth]));
                    lot.sort_unstable_by_key(&rank);
                    take(taker, &lot);
                }
            }
        });
    }
}

/// The sides of transfers.
pub type Sides = Lots<Key>;

impl Sides {
    #[inline]
    pub fn add(&mut self, position: Position, role: Role) {
        let (key, lot) = (key(position, role == Role::Sent), self.of(position.block));
        // The items of a batch have one position.
        if lot.last() != Some(&key) {
            lot.push(key);
        }
    }
}

/// The transfers of which both sides were seen.
#[derive(Default)]
pub struct Internal(HashSet<Key>);

impl Internal {
    pub fn among(sides: &[Sides]) -> Self {
        let mut found = vec![Vec::new(); sides.len()];
        let pair = |found: &mut Vec<Key>, keys: &[Key]| {
            found.extend(keys.array_windows().filter(|[a, b]| a ^ b == 1).map(|[received, _]| received));
        };
        Sides::sorted(sides, |&key| key, &mut found, pair);
        Self(found.into_iter().flatten().collect())
    }

    #[inline]
    pub fn has(&self, position: Position) -> bool {
        !self.0.is_empty() && self.0.contains(&key(position, false))
    }
}

/// A leg that names a wallet, with the block from which it counts.
#[derive(Clone, Copy)]
pub struct Naming {
    pub position: Position,
    pub effective: Height,
    pub token: Address,
    pub form: Form,
}

impl Lots<Naming> {
    #[inline]
    pub fn add(&mut self, naming: Naming) {
        self.of(naming.position.block).push(naming);
    }

    /// Gives the one of each event that counts first to one of `takers`.
    pub fn each_event<S: Send>(all: &[Self], takers: &mut [S], take: impl Fn(&mut S, &Naming) + Sync) {
        let firsts = |taker: &mut S, lot: &[Naming]| {
            for same in lot.chunk_by(|a, b| a.position == b.position) {
                take(taker, same.iter().min_by_key(|it| it.effective).expect("it is not empty"));
            }
        };
        Self::sorted(all, |it| key(it.position, false), takers, firsts);
    }
}
