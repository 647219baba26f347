//! Compares a certificate's books with the balances that a replay has summed.

use crate::rejection::{Rejection, require};
use crate::{Amount, BookEntry, BooksHasher, Break, BreakKind};
use corvid::{Address, Asset, B256};
use foldhash::{HashMap, HashSet};
use std::collections::BTreeMap;

/// An asset in one wallet, or else in all of a fund's.
pub type Key = (Asset, Option<Address>);

type Balances<'a> = BTreeMap<Key, &'a Amount>;

/// How many balances are negative themselves, and how many others are sums with a wallet that is.
#[derive(Clone, Copy, Default)]
pub struct Impossible {
    pub shown: u64,
    pub hidden: u64,
}

/// What the chain has of a fund.
pub struct Held<'a> {
    pub fund: &'a str,
    /// Whether it owns the zero address, whose balances may be negative.
    pub may_be_negative: bool,
    pub sums: HashMap<Asset, Amount>,
    /// If it is compared by wallet.
    pub wallets: Option<HashMap<(Asset, Address), Amount>>,
    /// The assets in which one of its wallets is below zero, at the bound or before a period.
    pub overdrawn: HashSet<Asset>,
}

impl Held<'_> {
    /// Tells whether an asset is compared with the fund's sum, as that of an entry with no wallet is.
    fn summed(&self, listed: &[BookEntry]) -> impl Fn(&Asset) -> bool {
        let summed = HashSet::from_iter(listed.iter().filter(|it| it.wallet.is_none()).map(BookEntry::asset));
        move |asset| self.wallets.is_none() || summed.contains(asset)
    }

    /// Those that are compared, and are not zero.
    fn compared(&self, listed: &[BookEntry]) -> Balances<'_> {
        let is_summed = self.summed(listed);
        let sums = self.sums.iter().filter(|it| is_summed(it.0)).map(|(&asset, amount)| ((asset, None), amount));
        let of_wallets = self.wallets.iter().flatten().filter(|it| !is_summed(&it.0.0));
        let all = sums.chain(of_wallets.map(|(&(asset, wallet), amount)| ((asset, Some(wallet)), amount)));
        all.filter(|it| !it.1.is_zero()).collect()
    }
}

/// `funds`, `rows` and `books` are all in order of name. Counts the compared balances that are impossible.
pub fn check<'a>(
    funds: impl Iterator<Item = Held<'a>>,
    mut rows: &[Break],
    matched: u64,
    mut books: &[BookEntry],
    books_hash: Option<B256>,
) -> Result<Impossible, Rejection> {
    let (mut agreeing, mut negative, mut hasher) = (0, Impossible::default(), BooksHasher::default());
    for held in funds {
        let (own_rows, listed);
        (own_rows, rows) = rows.split_at(rows.iter().take_while(|row| row.fund == held.fund).count());
        (listed, books) = books.split_at(books.iter().take_while(|entry| entry.fund == held.fund).count());
        // The chain has no say in these, and the offline checks have compared them with the holds.
        let own_rows = Vec::from_iter(own_rows.iter().filter(|row| row.kind != BreakKind::WalletNotOwned));
        let (chain, mut booked) = (held.compared(listed), Balances::new());
        if books_hash.is_some() {
            booked.extend(&chain);
            booked.extend(own_rows.iter().map(|row| ((row.asset(), row.wallet), &row.books)));
            booked.retain(|_, amount| !amount.is_zero());
        }
        booked.extend(listed.iter().map(|entry| ((entry.asset(), entry.wallet), &entry.amount)));
        booked.iter().for_each(|(&key, amount)| hasher.add(held.fund, key, amount));
        let is_exempt = |(_, wallet): &Key| wallet.map_or(held.may_be_negative, |it| it.is_zero());
        let shown = HashSet::from_iter(chain.iter().filter(|it| it.1.0 < 0.into() && !is_exempt(it.0)).map(|it| *it.0));
        let is_summed = held.summed(listed);
        negative.shown += shown.len() as u64;
        negative.hidden +=
            held.overdrawn.iter().filter(|&it| is_summed(it) && !shown.contains(&(*it, None))).count() as u64;
        agreeing += check_fund(held.fund, &own_rows, booked, chain)?;
    }
    require!(rows.is_empty() && books.is_empty(), "the rows or the books have a fund with no list of wallets");
    require!(
        books_hash.is_none_or(|hash| hash == hasher.finish()),
        "the books with this digest differ from the chain in more than the listed breaks"
    );
    require!(matched == agreeing, "the certificate says that {matched} balances agree, and the chain gives {agreeing}");
    Ok(negative)
}

/// Gives the number of entries that agree.
fn check_fund(name: &str, rows: &[&Break], books: Balances<'_>, mut chain: Balances<'_>) -> Result<u64, Rejection> {
    let figures = |kind: BreakKind, books: &Amount, chain: &Amount| format!("{kind:?}, books {books}, chain {chain}");
    let (zero, mut breaks, mut agreeing) = (Amount::default(), BTreeMap::new(), 0);
    for (key, amount) in books {
        match chain.remove(&key).map_or((BreakKind::OnlyInBooks, &zero), |held| (BreakKind::Differs, held)) {
            (_, held) if held == amount => agreeing += 1,
            (kind, held) => _ = breaks.insert(key, figures(kind, amount, held)),
        }
    }
    breaks.extend(chain.into_iter().map(|(key, held)| (key, figures(BreakKind::OnlyOnChain, &zero, held))));
    let said = rows.iter().map(|row| ((row.asset(), row.wallet), figures(row.kind, &row.books, &row.chain)));
    crate::tally::compare(name, said.collect(), breaks)?;
    Ok(agreeing)
}
