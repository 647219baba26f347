//! Makes slices of the legs that are read from the events.

use super::{Detail, ReadError, Slices, Visitor, Want};
use crate::format::Slice;
use crate::{Family, Leg, TokenRange, Total, each_leg};
use corvid::{Address, Height, Span};
use itertools::Itertools;
use ledger::Contracts;
use locator::Spans;
use segment::Transfers;

/// A slice for each account that has a `key`, in the keys' order.
pub fn by_account<K: Copy + Ord>(
    transfers: &Transfers,
    family: Family,
    key: impl Fn(&Address) -> Option<K>,
) -> Vec<(K, Slice)> {
    let (mut order, mut legs) = (Vec::new(), Vec::new());
    each_leg(transfers, family, |account, leg| {
        if let Some(key) = key(account) {
            order.push((key, legs.len()));
            legs.push(*leg);
        }
    });
    order.sort_unstable();
    let slice = |own: &[(K, usize)]| (own[0].0, Slice::of(&own.iter().map(|&(_, nth)| legs[nth]).collect_vec()));
    order.chunk_by(|a, b| a.0 == b.0).map(slice).collect()
}

/// Such slices with only the legs of `blocks`, for when a run covers the others.
pub fn only_in(slices: &Slices, blocks: &Spans) -> Result<Slices, ReadError> {
    let (span, detail) = (Span::new(0, Height::MAX), Detail::Legs { at_least: u64::MAX });
    let (all, no_contracts) =
        (Want { span, detail, tokens: TokenRange::ALL, only: None, only_names: false }, Contracts::default());
    let mut cut = Vec::new();
    for (nth, slice) in slices {
        let mut kept = Kept { blocks, legs: Vec::new() };
        slice.visit(&all, &no_contracts, &mut kept)?;
        cut.extend((!kept.legs.is_empty()).then(|| (*nth, Slice::of(&kept.legs))));
    }
    Ok(cut)
}

struct Kept<'a> {
    blocks: &'a Spans,
    legs: Vec<Leg>,
}

impl Visitor for Kept<'_> {
    fn leg(&mut self, leg: &Leg) {
        self.legs.extend(self.blocks.within(Span::single(leg.position.block)).map(|_| *leg));
    }

    fn total(&mut self, _: &Total) {
        unreachable!("legs were asked for");
    }
}
