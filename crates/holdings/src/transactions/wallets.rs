//! The wallets that rows of transactions name, and the movements and balances of each.

use super::{Entries, LEG_BYTES, TransactionsQuestion, charge};
use crate::parts::Asked;
use crate::sheet::Sheet;
use crate::tokens::Tokens;
use crate::{AsOf, Holdings, HoldingsError, times, unbounded};
use admission::Account;
use corvid::{Address, Height, Span};
use holdings_index::definition::end_of;
use itertools::Itertools;
use ledger::Ownership;
use reconciliation::transactions::{Direction, Entry, Leg, Terms};
use reconciliation::{Amount, NamedWallets};

/// Whether one of a fund's `holds`, which are in order, is on the wallet in the period.
pub(super) fn owns(holds: &[Ownership], terms: &Terms, wallet: Address) -> bool {
    let rest = holds[holds.partition_point(|it| it.wallet < wallet)..].iter();
    rest.take_while(|it| it.wallet == wallet).any(|it| terms.meets(it.from_block, it.to_block))
}

/// Has the funds whose rows name wallets compared wallet by wallet, unless those are to be `summed`. Even then, the rows of a
/// wallet that the fund does not own stay apart.
pub fn use_wallets(
    entries: &mut Entries,
    (as_of, terms): (&AsOf, &Terms),
    summed: bool,
) -> Result<Option<NamedWallets>, HoldingsError> {
    let mut named = NamedWallets { summed, ..NamedWallets::default() };
    for (fund, rows) in entries.iter_mut().filter(|(_, rows)| rows.iter().any(|row| row.wallet.is_some())) {
        named.funds.push(fund.clone());
        if summed {
            let holds = as_of.view.funds.get(fund, as_of.funds).map(|(_, holds)| holds).unwrap_or_default();
            rows.iter_mut().for_each(|row| _ = row.wallet.take_if(|wallet| owns(&holds, terms, *wallet)));
            rows.sort_unstable_by_key(Entry::place);
        } else if let Some(line) = rows.iter().filter(|row| row.wallet.is_none()).map(|row| row.line).min() {
            return Err(HoldingsError::Invalid(format!(
                "line {line}: this row names no wallet, and others of {fund:?} do: give each row its wallet, or add up \
                 each fund's wallets (--sum-wallets)"
            )));
        }
    }
    Ok(named.unless_empty())
}

/// What each of a fund's wallets holds at the end of the period.
pub(super) type Closing = Vec<(Address, Sheet)>;

/// A fund's movement, with its sender and recipient if it is a transfer.
pub(super) type Moved = (Leg, Option<[Address; 2]>);

/// A fund's transfers as those of its wallets. One between two of them is a payment and a receipt.
pub(super) fn split(moved: Vec<Moved>) -> Vec<Leg> {
    let mut legs = Vec::with_capacity(moved.len());
    for (leg, [sender, recipient]) in moved.into_iter().filter_map(|(leg, parties)| Some((leg, parties?))) {
        let wallet = Some(if leg.direction == Direction::Out { sender } else { recipient });
        if leg.direction == Direction::Internal && sender != recipient {
            legs.push(Leg { wallet: Some(sender), direction: Direction::Out, amount: Amount(-&leg.amount.0), ..leg });
            legs.push(Leg { wallet, direction: Direction::In, ..leg });
        } else {
            legs.push(Leg { wallet, ..leg });
        }
    }
    legs
}

impl Holdings {
    /// For each fund that is compared by wallet, gives its wallets' closing balances, and adds to its `legs` what they bring
    /// and take as they join and leave in the blocks `near`.
    pub(super) async fn wallets_balances(
        &self,
        (as_of, tokens): (&AsOf, &Tokens),
        (funds, question): (&[Asked], &TransactionsQuestion),
        (legs, near): (&mut [Vec<Leg>], Span),
        memory: &Account,
    ) -> Result<Vec<Closing>, HoldingsError> {
        let (mut owned, mut edges, last) = (Vec::new(), Vec::<(usize, Address, Height, Direction)>::new(), as_of.block);
        for (nth, _) in question.entries.keys().enumerate().filter(|(_, fund)| question.is_by_wallet(fund)) {
            for stake in funds[nth].definition.stakes.iter() {
                owned.extend(stake.covers(last).then_some((nth, stake.wallet)));
                let own = [(stake.from_block, Direction::Joined), (end_of(stake), Direction::Left)].into_iter();
                let own = own.filter(|&(block, _)| block > 0 && near.contains(block));
                edges.extend(own.map(|(block, direction)| (nth, stake.wallet, block, direction)));
            }
        }
        let wanted = owned.iter().map(|it| (last, it.1)).chain(edges.iter().map(|it| (it.2 - 1, it.1))).collect_vec();
        let sheets = self.wallet_sheets((as_of, tokens), wanted, memory).await?;
        let times = times::of(&*self.store, &as_of.view, edges.iter().map(|it| it.2).collect()).await?;
        for (nth, wallet, block, direction) in edges {
            let (rows, time) =
                (sheets[&(block - 1, wallet)].rows(tokens), times[&block].as_millisecond().unsigned_abs());
            charge(memory, rows.len() * LEG_BYTES, "movements")?;
            legs[nth].extend(rows.map(|row| {
                let amount = unbounded(if direction == Direction::Left { -row.amount } else { row.amount });
                Leg { asset: row.asset(), wallet: Some(wallet), block, time, event: None, direction, amount }
            }));
            tokio::task::consume_budget().await;
        }
        let mut closing = vec![Vec::new(); funds.len()];
        owned.into_iter().for_each(|(nth, wallet)| closing[nth].push((wallet, sheets[&(last, wallet)].clone())));
        Ok(closing)
    }
}
