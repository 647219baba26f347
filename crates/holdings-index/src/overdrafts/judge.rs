//! Works out from some wallets' own balances which of them are below zero where that matters.

use super::reads::{Index, Order};
use super::{Listed, Scope, Tally, rule_of};
use crate::definition::{Definition, end_of};
use crate::{Amount, HoldingsError};
use accounts::{Detail, Want};
use corvid::{Address, Asset, Height, Span};
use foldhash::HashMap;
use futures::TryStreamExt;
use itertools::Itertools;

#[derive(Clone, Copy)]
pub struct Judge<'a> {
    pub index: Index<'a>,
    pub definition: &'a Definition,
    pub listed: &'a Listed,
    /// It is empty for the balances at one block.
    pub period: Span,
    pub scope: Scope,
}

/// With the blocks at whose end it has gone below zero or come back.
type Balance = (Amount, Vec<Height>);

/// The blocks just before which the wallet's balance enters one of the period's figures.
pub fn judged_before(definition: &Definition, period: Span, wallet: Address) -> impl Iterator<Item = Height> {
    let is_owned = move |end: &Height| end.checked_sub(1).is_some_and(|last| definition.owns(wallet, last));
    let edges = definition.stakes_on(wallet).flat_map(|it| [it.from_block, end_of(it)]);
    [period.start, period.end].into_iter().filter(is_owned).chain(edges.filter(move |&edge| period.contains(edge)))
}

impl Judge<'_> {
    /// Those of the wanted assets of the scope in which one of the wallets is overdrawn, in no order. The span and the detail of `want` do not matter.
    pub async fn overdrawn(self, wallets: Vec<Address>, want: Want) -> Result<Vec<Asset>, HoldingsError> {
        let judged = |wallet| judged_before(self.definition, self.period, wallet);
        let has_edges =
            wallets.iter().flat_map(|&it| judged(it)).any(|end| self.period.start < end && end < self.period.end);
        let read = |span, with_blocks| {
            let detail = if with_blocks { Detail::Legs { at_least: u64::MAX } } else { Detail::Net };
            (self.index.read(wallets.clone(), Want { span, detail, ..want.clone() }, Order::Forward), with_blocks)
        };
        let mut balances = HashMap::<(Address, Asset), Balance>::default();
        for (mut parts, with_blocks) in [read(Span::new(0, self.period.start), false), read(self.period, has_edges)] {
            while let Some(part) = parts.try_next().await? {
                let (bytes, listed, scope) = (part.bytes(), self.listed.clone(), self.scope);
                let follow = move || {
                    part.each_wallet(with_blocks, |wallet, changes| {
                        for (asset, own) in changes.by_asset().filter(|it| scope.has(it.0)) {
                            let (balance, crossings) = balances.entry((wallet, *asset)).or_default();
                            for (block, change) in own.by_block(Tally::under(rule_of(&listed, &asset.token), asset)) {
                                let before = std::mem::replace(balance, *balance + change);
                                crossings.extend((before.is_negative() != balance.is_negative()).then_some(block));
                            }
                        }
                    })?;
                    Ok::<_, HoldingsError>(balances)
                };
                balances = self.index.compute(bytes, follow).await?;
            }
        }
        let is_overdrawn = |&((wallet, _), (_, ref crossings)): &((Address, Asset), Balance)| {
            !crossings.is_empty() && judged(wallet).any(|end| crossings.partition_point(|&block| block < end) % 2 == 1)
        };
        Ok(balances.into_iter().filter(is_overdrawn).map(|it| it.0.1).collect_vec())
    }
}
