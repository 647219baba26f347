//! Finds the events that concern two wallets of one definition.

use super::threads::share;
use accounts::Role;
use corvid::Position;
use foldhash::HashSet;

/// Legs are dealt into so many lots by their blocks, and each is sorted apart.
const LOTS: usize = 64;

/// A position, and then two bits for a role.
type Key = u128;

#[inline]
fn key(Position { block, tx_index, event_index }: Position, role: Role) -> Key {
    (Key::from(block) << 64 | Key::from(tx_index) << 32 | Key::from(event_index)) << 2 | role as Key
}

/// The positions and roles of some legs that count.
pub struct Seen(Vec<Vec<Key>>);

impl Seen {
    pub fn new(threads: usize) -> Self {
        Self(vec![Vec::new(); if threads > 1 { LOTS } else { 1 }])
    }

    #[inline]
    pub fn add(&mut self, position: Position, role: Role) {
        let (key, lot) = (key(position, role), position.block as usize & (self.0.len() - 1));
        // The items of a batch have one position.
        if role == Role::Named || self.0[lot].last() != Some(&key) {
            self.0[lot].push(key);
        }
    }
}

#[derive(Default)]
pub struct Repeats(HashSet<Key>);

impl Repeats {
    pub fn among(seen: Vec<Seen>, threads: usize) -> Self {
        let found = share(threads, 0..seen[0].0.len(), |lots| {
            let (mut keys, mut found) = (Vec::new(), Vec::new());
            for lot in lots {
                keys.clear();
                seen.iter().for_each(|seen| keys.extend_from_slice(&seen.0[lot]));
                keys.sort_unstable();
                let has = |key: Key, role: Role| key & 3 == role as Key;
                for &[a, b] in keys.array_windows().filter(|[a, b]| a >> 2 == b >> 2) {
                    found.extend(((has(a, Role::Received) && has(b, Role::Sent)) || has(a, Role::Named)).then_some(a));
                }
            }
            found
        });
        Self(found.into_iter().flatten().collect())
    }

    /// Whether both sides of the transfer were seen.
    #[inline]
    pub fn is_internal(&self, position: Position) -> bool {
        !self.0.is_empty() && self.0.contains(&key(position, Role::Received))
    }

    #[inline]
    pub fn names_several(&self, position: Position) -> bool {
        !self.0.is_empty() && self.0.contains(&key(position, Role::Named))
    }
}
