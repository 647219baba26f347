//! Counts the postings that shared wallets call for, before any is made.
//!
//! An event has a posting for each fund that owns its wallet, then or later. So a busy wallet in hundreds of funds would make a
//! segment's file hundreds of times its usual size. Such funds are left out of the index, and are read from the stored events.

use crate::claims::{Claim, Claims};
use crate::definition::Name;
use crate::roster::Roster;
use corvid::{Address, Height};
use ledger::FundsVersion;
use segment::Transfers;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// So many claims on a wallet are indexed however busy it is.
pub const FREE_CLAIMS: usize = 4;

/// The most times that events count for further claims, in one segment's file or one call of a scan. Making their postings
/// takes up to about 150 MiB.
pub const MOST_EXCESS: usize = 1 << 19;

/// The same for a question about one fund, which is then [narrowed](crate::narrowing).
pub const MOST_EXCESS_OF_ONE: usize = 8 * MOST_EXCESS;

/// The wallets with more than [`FREE_CLAIMS`] that some events name, each with how many do and the claims that they count for.
#[derive(Default)]
pub struct Crowds(BTreeMap<Address, (usize, Vec<Claim>)>);

impl Crowds {
    /// No event is of a block below `start`.
    pub fn of(claims: &Claims, start: Height, transfers: &Transfers) -> Self {
        let mut crowds = Self::default();
        crowds.add(claims, start, transfers);
        crowds
    }

    /// Counts further events, with the same `claims` and `start`.
    pub fn add(&mut self, claims: &Claims, start: Height, transfers: &Transfers) {
        if claims.most_on_one <= FREE_CLAIMS {
            return;
        }
        let mut legs = vec![0; transfers.accounts.len()];
        transfers.rows.iter().flat_map(|row| [row.sender, row.recipient]).for_each(|id| legs[id as usize] += 1);
        let movements = || transfers.irregular.iter().filter_map(|it| Some((it.movement.as_ref()?, it.items.len())));
        let parties = movements().flat_map(|((sender, recipient, _), _)| [sender, recipient]);
        legs.extend(movements().flat_map(|(_, items)| [1 + items; 2]));
        let undecoded = transfers.undecoded.iter().flat_map(|it| it.parties.iter().flatten());
        let wallets: Vec<_> =
            transfers.accounts.iter().chain(parties).chain(undecoded).chain(&transfers.names).collect();
        claims.on_each(wallets.iter().copied(), |nth, claims| {
            if claims.len() > FREE_CLAIMS {
                let unended = || claims.iter().filter(|claim| start < claim.blocks.end).copied().collect();
                self.0.entry(*wallets[nth]).or_insert_with(|| (0, unended())).0 += legs.get(nth).unwrap_or(&1);
            }
        });
    }

    /// How many times an event counts for a claim beyond the free ones.
    pub fn excess(&self) -> usize {
        self.0.values().map(excess).sum()
    }

    /// The owners of the wallets with the most excess. Without them so little is left that the next segments are likely to fit.
    pub fn funds_to_leave_out(&self, roster: &Roster) -> Vec<(String, FundsVersion)> {
        let mut crowds = Vec::from_iter(self.0.values());
        crowds.sort_by_key(|crowd| Reverse(excess(crowd)));
        let (mut rest, mut owners) = (self.excess(), BTreeSet::new());
        for crowd in crowds {
            if rest > MOST_EXCESS / 4 {
                owners.extend(crowd.1.iter().map(|claim| claim.definition as usize));
                rest -= excess(crowd);
            }
        }
        let fund = |nth: usize| match &roster.definitions[nth].name {
            Name::Fund { name, since } => Some((name.clone(), *since)),
            _ => None,
        };
        owners.into_iter().filter_map(fund).collect()
    }
}

fn excess((events, claims): &(usize, Vec<Claim>)) -> usize {
    events * claims.len().saturating_sub(FREE_CLAIMS)
}
