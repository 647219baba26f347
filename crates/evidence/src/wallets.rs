//! Checks the wallets that a reconciliation names against its funds' holds, and against what it says that it compared.

use crate::rejection::{Rejection, require};
use crate::{BookEntry, Break, BreakKind, Fund, Transactions, Wallet};
use corvid::{Address, Height};
use foldhash::HashSet;
use reconciliation::transactions::is_impossible;
use reconciliation::{NamedWallets, Version};

/// Each fund's name with each wallet that it has such a hold on.
fn owned(funds: &[Fund], counts: impl Fn(&Wallet) -> bool) -> HashSet<(&str, Address)> {
    let holds = funds.iter().flat_map(|fund| fund.wallets.iter().map(|hold| (fund.name.as_deref(), hold)));
    holds.filter(|it| counts(it.1)).filter_map(|(name, hold)| Some((name?, hold.wallet))).collect()
}

fn check_named(named: &NamedWallets, funds: &[Fund], without_wallet: usize) -> Result<(), Rejection> {
    let is_certified = |name: &String| funds.binary_search_by_key(&Some(name), |it| it.name.as_ref()).is_ok();
    require!(
        (1..=funds.len() as u64).contains(&(named.funds.len() as u64 + named.other_funds))
            && named.funds.is_sorted_by(|a, b| a < b)
            && named.funds.iter().all(is_certified)
            && named.without_wallet == without_wallet as u64,
        "named_wallets does not fit the funds or the books"
    );
    Ok(())
}

pub fn check_balances(
    (rows, books): (&[Break], &[BookEntry]),
    named: Option<&NamedWallets>,
    funds: &[Fund],
    block: Height,
) -> Result<(), Rejection> {
    let owned = owned(funds, |hold| hold.covers(block));
    let is_by_wallet = |fund: &str| named.is_some_and(|it| it.is_by_wallet(fund));
    let is_compared = |fund: &str, wallet: Address| is_by_wallet(fund) && owned.contains(&(fund, wallet));
    let claimed = rows.iter().filter(|row| row.kind == BreakKind::WalletNotOwned);
    if let Some((_, wallet)) = claimed.filter_map(|row| Some((&*row.fund, row.wallet?))).find(|it| owned.contains(it)) {
        return Err(Rejection(format!("a break says that a fund does not own {wallet:#x}, and it does")));
    }
    let is_sound = |row: &Break| match row.kind {
        BreakKind::WalletNotOwned => row.wallet.is_some() && row.chain.is_zero(),
        _ => row.wallet.is_none_or(|wallet| is_compared(&row.fund, wallet)),
    };
    require!(rows.iter().all(is_sound), "a break's wallet or amount on the chain does not fit its kind");
    let is_sound = |entry: &BookEntry| entry.wallet.is_none_or(|wallet| is_compared(&entry.fund, wallet));
    require!(books.iter().all(is_sound), "an entry names a wallet that was not compared");
    let without_wallet = books.iter().filter(|entry| entry.wallet.is_none() && is_by_wallet(&entry.fund)).count();
    named.map_or(Ok(()), |named| check_named(named, funds, without_wallet))
}

/// Also checks the marks of its rows, which came with the third `version`. From the fourth on, a fund's may be due to one wallet.
pub fn check_transactions(said: &Transactions, funds: &[Fund], version: Version) -> Result<(), Rejection> {
    let (owned, named) = (owned(funds, |it| said.terms.meets(it.from_block, it.to_block)), said.named_wallets.as_ref());
    // Among sums, only the rows of a wallet that the fund does not own keep its name.
    let is_sound = |fund: &str, wallet: Option<Address>| match wallet {
        _ if named.is_some_and(|it| it.is_by_wallet(fund)) => wallet.is_some(),
        Some(wallet) => named.is_some() && !owned.contains(&(fund, wallet)),
        None => true,
    };
    for (fund, entries) in funds.iter().filter_map(|it| it.name.as_deref()).zip(&said.entries) {
        require!(entries.iter().all(|it| is_sound(fund, it.wallet)), "an entry's wallet does not fit named_wallets");
    }
    for (bridge, rows) in said.by_bridge() {
        require!(is_sound(&bridge.fund, bridge.wallet), "a bridge's wallet does not fit named_wallets");
        let owns = |wallet| owned.contains(&(&*bridge.fund, wallet));
        let is_attested = version >= Version::V4 && bridge.wallet != Some(Address::ZERO) && bridge.negative;
        let is_shown = version >= Version::V3 && is_impossible([&bridge.opening, &bridge.chain], bridge.wallet, &owns);
        let negative = is_shown || is_attested;
        let marks = (negative, bridge.wallet.is_some_and(|it| !owns(it)));
        require!(
            bridge.negative == negative && rows.iter().all(|row| (row.negative, row.wallet_not_owned) == marks),
            "the marks of {:?} and {} do not fit its balances or its wallets",
            bridge.fund,
            bridge.asset()
        );
    }
    named.map_or(Ok(()), |named| check_named(named, funds, 0))
}
