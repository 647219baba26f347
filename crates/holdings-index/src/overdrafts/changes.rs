//! What one wallet's legs add to its balances, asset by asset and in the order of their blocks. Pure CPU.

use crate::Amount;
use crate::section::rank;
use accounts::{Leg, Role, Total, Visitor};
use corvid::{Asset, Height, TokenId, U256, token::Form};
use foldhash::HashMap;
use ledger::TokenRule;

/// A table that has grown beyond this is not kept for the next wallet, since to clear it would take as long each time.
const KEPT_ASSETS: usize = 1 << 13;

/// One way to add up an asset's legs. Under any rule a balance is a sum of these, so it is below zero only if one of them is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tally {
    Amounts,
    /// With deposits and withdrawals.
    WrappedAmounts,
    /// The number of ERC-20 transfers. On a public chain it is often below zero, and seldom of interest.
    Transfers,
    IndexedAmounts,
    IndexedTransfers,
    MultiTokenAmounts,
}

impl Tally {
    pub const ALL: [Self; 6] = {
        use Tally::*;
        [Amounts, WrappedAmounts, Transfers, IndexedAmounts, IndexedTransfers, MultiTokenAmounts]
    };

    /// Those whose sum is the asset's balance under its token's rule.
    pub fn under(rule: TokenRule, asset: &Asset) -> &'static [Self] {
        use Tally::*;
        match (rule, asset.token_id) {
            (TokenRule::Standard, None) => &[Amounts],
            (TokenRule::Wrapped, None) => &[WrappedAmounts],
            (TokenRule::NonFungible, None) => &[Transfers, IndexedTransfers],
            (TokenRule::IndexedAmount, None) => &[Amounts, IndexedAmounts],
            (TokenRule::Standard | TokenRule::Wrapped, Some(_)) => &[IndexedTransfers, MultiTokenAmounts],
            (TokenRule::IndexedAmount, Some(_)) => &[MultiTokenAmounts],
            (TokenRule::NonFungible, Some(_)) | (TokenRule::Unread, _) => &[],
        }
    }

    #[inline(always)]
    fn has(self, form: Form) -> bool {
        match self {
            Self::Amounts | Self::Transfers => form == Form::Transfer,
            Self::WrappedAmounts => matches!(form, Form::Transfer | Form::Wrapping),
            Self::IndexedAmounts | Self::IndexedTransfers => form == Form::IndexedTransfer,
            Self::MultiTokenAmounts => form == Form::MultiToken,
        }
    }
}

/// A leg or a total in 32 bytes.
#[derive(Clone, Copy)]
struct Change {
    /// With its sign. It is a place in [`Changes::wide`] if `count` is 0.
    amount: i128,
    block: Height,
    asset: u32,
    form: Form,
    count: i8,
}

#[derive(Default)]
pub struct Changes {
    all: Vec<Change>,
    assets: Vec<Asset>,
    tokens: HashMap<(u64, u64, u32), u32>,
    items: HashMap<(u32, U256), u32>,
    /// The amounts and counts of totals, and of legs that do not fit.
    wide: Vec<(Amount, i64)>,
    has_totals: bool,
}

/// One asset's changes.
#[derive(Clone, Copy)]
pub struct OfAsset<'a> {
    all: &'a [Change],
    wide: &'a [(Amount, i64)],
}

impl Changes {
    /// Takes the legs that `visit` gives in place of the last wallet's. Totals have no blocks, so if there are any, or if no blocks
    /// `are_wanted`, all stand at block `first`. Tells whether they have their own.
    pub fn read<E>(
        &mut self,
        (first, are_wanted): (Height, bool),
        visit: impl FnOnce(&mut Self) -> Result<(), E>,
    ) -> Result<bool, E> {
        if self.assets.len() > KEPT_ASSETS {
            *self = Self::default();
        }
        let Self { all, assets, tokens, items, wide, has_totals } = self;
        let _ = (all.clear(), assets.clear(), tokens.clear(), items.clear(), wide.clear());
        *has_totals = false;
        visit(self)?;
        let has_blocks = are_wanted && !self.has_totals;
        if !has_blocks {
            self.all.iter_mut().for_each(|it| it.block = first);
        }
        self.all.sort_unstable_by_key(|it| u128::from(it.asset) << 64 | u128::from(it.block));
        Ok(has_blocks)
    }

    /// In no order.
    pub fn by_asset(&self) -> impl Iterator<Item = (&Asset, OfAsset<'_>)> {
        let same = self.all.chunk_by(|a, b| a.asset == b.asset);
        same.map(|all| (&self.assets[all[0].asset as usize], OfAsset { all, wide: &self.wide }))
    }

    #[inline(always)]
    fn number_of(&mut self, token: corvid::Address, item: Option<U256>) -> u32 {
        let mut add = |token_id| {
            self.assets.push(Asset { token, token_id });
            self.assets.len() as u32 - 1
        };
        let own = *self.tokens.entry(rank(&token)).or_insert_with(|| add(None));
        item.map_or(own, |id| *self.items.entry((own, id)).or_insert_with(|| add(Some(TokenId(id)))))
    }

    fn add_wide(&mut self, &Total { token, item, form, role, amount, count }: &Total, block: Height) {
        self.wide.push(match role {
            Role::Received => (amount, count),
            Role::Sent => (-amount, -count),
            Role::ToSelf | Role::Named => return,
        });
        let (asset, amount) = (self.number_of(token, item), self.wide.len() as i128 - 1);
        self.all.push(Change { amount, block, asset, form, count: 0 });
    }
}

impl Visitor for Changes {
    #[inline(always)]
    fn leg(&mut self, &Leg { position, token, item, form, role, amount }: &Leg) {
        let block = position.block;
        let (count, amount) = match (role, i128::try_from(amount)) {
            (Role::Received, Ok(amount)) => (1, amount),
            (Role::Sent, Ok(amount)) => (-1, -amount),
            _ => return self.add_wide(&Total { token, item, form, role, amount: amount.into(), count: 1 }, block),
        };
        let asset = self.number_of(token, item);
        self.all.push(Change { amount, block, asset, form, count });
    }

    fn total(&mut self, total: &Total) {
        self.has_totals = true;
        self.add_wide(total, 0);
    }
}

impl OfAsset<'_> {
    /// Whether any change may lower the tally.
    #[inline]
    pub fn may_lower(self, tally: Tally) -> bool {
        self.all.iter().any(|it| it.count <= 0 && tally.has(it.form))
    }

    /// What each block adds to the sum of some tallies. Only a block's end counts, since contracts may emit a transaction's
    /// events in any order.
    #[inline]
    pub fn by_block(self, tallies: &[Tally]) -> impl DoubleEndedIterator<Item = (Height, Amount)> {
        let of = move |change: &Change, tally: Tally| {
            let is_count = matches!(tally, Tally::Transfers | Tally::IndexedTransfers);
            match (change.count, is_count) {
                (0, false) => self.wide[change.amount as usize].0,
                (0, true) => Amount::from_small(self.wide[change.amount as usize].1.into()),
                (count, _) => Amount::from_small(if is_count { count.into() } else { change.amount }),
            }
        };
        self.all.chunk_by(|a, b| a.block == b.block).map(move |same| {
            let mut sum = Amount::ZERO;
            for change in same {
                tallies.iter().filter(|it| it.has(change.form)).for_each(|&tally| sum += of(change, tally));
            }
            (same[0].block, sum)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::posting::{Kind, Posting};
    use corvid::Address;

    #[test]
    fn the_tallies_of_a_rule_add_up_to_its_balance() {
        use TokenRule::*;
        let rules = [Standard, Wrapped, NonFungible, IndexedAmount, Unread];
        for (rule, form, item) in itertools::iproduct!(rules, Form::ALL, [None, Some(U256::ONE)]) {
            let (amount, mut changes) = (Amount::from_small(7), Changes::default());
            let total = Total { token: Address::ZERO, item, form, role: Role::Sent, amount, count: 2 };
            changes.total(&total);
            let (asset, own) = changes.by_asset().next().unwrap();
            let posting = Posting { amount, count: 2, ..Posting::one_event(Kind::Out, form, 0, 0) };
            let due = match item {
                Some(_) if rule.counts_items(form) => posting.of_item().change().0,
                None if rule.counts(form) => posting.change_under(rule),
                _ => Amount::ZERO,
            };
            assert!(own.by_block(Tally::under(rule, asset)).eq([(0, due)]), "{rule:?} {form:?} {item:?}");
        }
    }
}
