//! Looks some of a segment's accounts up again, as a question would.

use super::{AuditError, Auditor, Events};
use crate::{Amount, Detail, Found, Leg, Role, TokenRange, Total, Visitor, Want, each_leg};
use corvid::{Address, Span, U256, token::Form};
use ledger::View;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use store::blocking;

/// The accounts of about so many legs are tried, so busy ones are tried often.
const SAMPLED_LEGS: u64 = 64;

/// What some accounts' legs come to, by each one's place.
#[derive(Default, PartialEq)]
struct Answer {
    legs: Vec<(u32, Leg)>,
    net: BTreeMap<(u32, Summed), (Amount, i64)>,
}

/// A token, its item, and what else the legs of one total have in common.
type Summed = (Address, Option<U256>, Form, Role);

struct Adding<'a> {
    answer: &'a mut Answer,
    account: u32,
    detail: Detail,
}

impl Visitor for Adding<'_> {
    fn leg(&mut self, leg: &Leg) {
        let &Leg { token, item, form, role, amount, .. } = leg;
        match self.detail {
            Detail::Net => self.total(&Total { token, item, form, role, amount: amount.into(), count: 1 }),
            _ => self.answer.legs.push((self.account, *leg)),
        }
    }

    fn total(&mut self, &Total { token, item, form, role, amount, count }: &Total) {
        let (role, amount, count) =
            if role == Role::Sent { (Role::Received, -amount, -count) } else { (role, amount, count) };
        let sum = self.answer.net.entry((self.account, (token, item, form, role))).or_default();
        *sum = (sum.0 + amount, sum.1 + count);
    }
}

impl Answer {
    fn finish(mut self) -> Self {
        self.legs.sort_unstable();
        self.net.retain(|_, sum| *sum != (Amount::ZERO, 0));
        self
    }
}

impl Auditor {
    /// Runs cover all of `span`. The segment has so many `legs`.
    pub(super) async fn look_up_sample(
        &self,
        view: &View,
        events: &Events,
        span: Span,
        legs: u64,
    ) -> Result<(), AuditError> {
        let own = events.clone();
        let accounts = blocking(move || draw(&own, legs)).await;
        for detail in [Detail::Legs { at_least: u64::MAX }, Detail::Net] {
            let want = Want { span, detail, tokens: TokenRange::ALL, only: None, only_names: false };
            let found =
                self.reader.read_in_background(view, events.family, &accounts, want, crate::quota::UNLIMITED).await?;
            let (own, accounts) = (events.clone(), accounts.clone());
            if !blocking(move || agrees(&found, &own, &accounts)).await {
                return Err(AuditError::Legs(events.span));
            }
        }
        Ok(())
    }
}

/// In order.
fn draw(events: &Events, legs: u64) -> Vec<Address> {
    let step = (legs / SAMPLED_LEGS).max(1);
    let (mut nth, mut accounts) = (RandomState::new().hash_one(()) % step, BTreeSet::new());
    each_leg(&events.transfers, events.family, |account, _| {
        nth += 1;
        accounts.extend(nth.is_multiple_of(step).then_some(*account));
    });
    accounts.into_iter().collect()
}

fn agrees(Found { slices, want, contracts, .. }: &Found, events: &Events, accounts: &[Address]) -> bool {
    let (mut stored, mut due, detail) = (Answer::default(), Answer::default(), want.detail);
    each_leg(&events.transfers, events.family, |account, leg| {
        if let Ok(nth) = accounts.binary_search(account)
            && want.span.contains(leg.position.block)
        {
            Adding { answer: &mut due, account: nth as u32, detail }.leg(leg);
        }
    });
    let visited = slices.iter().try_for_each(|(account, slice)| {
        slice.visit(want, contracts, &mut Adding { answer: &mut stored, account: *account, detail })
    });
    visited.is_ok() && stored.finish() == due.finish()
}
