//! Recomputes a report from raw events, straight from the definitions in `docs/certificates.md`.

use crate::rejection::{Rejection, require};
use crate::{Amount, Answer, BookEntry, Break, BreakKind, Line, Report, Wallet};
use corvid::{Address, Height, body::Event};
use foldhash::HashMap;
use ledger::TokenRule;
use num_bigint::{BigInt, Sign};
use std::collections::BTreeMap;

/// One fund's holds on one wallet.
struct Holds {
    fund: usize,
    holds: Vec<Wallet>,
    /// The blocks of the period at which the wallet joins or leaves the fund.
    changes: Vec<Height>,
}

impl Holds {
    fn owns(&self, block: Height) -> bool {
        self.holds.iter().any(|hold| hold.from_block <= block && hold.to_block.is_none_or(|to| block < to))
    }
}

/// What is asked: every report is derived from its funds' statements over the blocks `first` through `last`.
pub struct Rules {
    wallets: HashMap<Address, Vec<Holds>>,
    tokens: HashMap<Address, TokenRule>,
    first: Height,
    last: Height,
}

/// Statement lines by fund and token, over some of the blocks. They add up in any order.
#[derive(Default)]
pub struct Tally(HashMap<(usize, Address), Line>);

impl Rules {
    pub fn of(report: &Report, last: Height) -> Self {
        let first = if let Answer::Statement { from_block, .. } = report.answer { from_block } else { 0 };
        let mut wallets = HashMap::<Address, Vec<Holds>>::default();
        for (fund, listed) in report.funds.iter().enumerate() {
            let mut by_wallet = HashMap::<Address, Vec<Wallet>>::default();
            listed.wallets.iter().for_each(|&hold| by_wallet.entry(hold.wallet).or_default().push(hold));
            for (wallet, holds) in by_wallet {
                let mut changes: Vec<_> =
                    holds.iter().flat_map(|it| [Some(it.from_block), it.to_block]).flatten().collect();
                let holds = Holds { fund, holds, changes: Vec::new() };
                changes.sort_unstable();
                changes.dedup();
                changes.retain(|&at| (first.max(1)..=last).contains(&at) && holds.owns(at) != holds.owns(at - 1));
                wallets.entry(wallet).or_default().push(Holds { changes, ..holds });
            }
        }
        let tokens = report.rules().iter().map(|listed| (listed.token, listed.rule)).collect();
        Self { wallets, tokens, first, last }
    }

    pub fn count(&self, block: Height, event: &Event<'_>, tally: &mut Tally) {
        let Some(movement) = event.movement() else { return };
        let rule = self.tokens.get(&Address::from(event.contract)).copied().unwrap_or_default();
        if !rule.counts(movement.form) {
            return;
        }
        let amount: &[u8] = if rule == TokenRule::NonFungible { &[1] } else { movement.value };
        let (sender, recipient) = (Address::from(movement.sender), Address::from(movement.recipient));
        let [senders, recipients] = [sender, recipient].map(|it| self.wallets.get(&it).map_or(&[][..], Vec::as_slice));
        for (sign, side, other_side) in [(Sign::Minus, senders, recipients), (Sign::Plus, recipients, senders)] {
            for holds in side {
                let change = BigInt::from_bytes_be(sign, amount);
                let line = tally.0.entry((holds.fund, event.contract.into())).or_default();
                if holds.owns(self.last) {
                    line.closing.0 += &change;
                }
                if block < self.first && holds.owns(self.first - 1) {
                    line.opening.0 += &change;
                }
                for &at in holds.changes.iter().filter(|&&at| block < at) {
                    (if holds.owns(at) { &mut line.joined } else { &mut line.left }).0 += &change;
                }
                if block >= self.first && holds.owns(block) {
                    match (sign, other_side.iter().any(|other| other.fund == holds.fund && other.owns(block))) {
                        (Sign::Plus, true) => line.internal.0 += change,
                        (Sign::Plus, false) => line.inflow.0 += change,
                        (_, true) => {}
                        (_, false) => line.outflow.0 -= change,
                    }
                }
            }
        }
    }
}

/// Rows by fund and token, each as the text of its figures.
type Figures<'a> = BTreeMap<(&'a str, Address), String>;

impl Tally {
    pub fn add(&mut self, other: Tally) {
        for (key, more) in other.0 {
            let Line { opening, inflow, outflow, joined, left, closing, internal, .. } = self.0.entry(key).or_default();
            for (sum, more) in
                [opening, inflow, outflow, joined, left, closing, internal].into_iter().zip(more.amounts())
            {
                sum.0 += &more.0;
            }
        }
    }

    /// Compares `report` with this tally of all blocks through its bound.
    pub fn check(&self, report: &Report) -> Result<(), Rejection> {
        let name = |fund: usize| report.funds[fund].name.as_deref().unwrap_or("the wallet");
        let lines = self.0.iter().map(|(&(fund, token), line)| ((name(fund), token), line));
        let balances = lines.clone().map(|(key, line)| (key, &line.closing)).filter(|(_, amount)| !amount.is_zero());
        match &report.answer {
            Answer::Holdings { rows } => compare(
                rows.iter().map(|row| ((name(0), row.token), row.amount.to_string())).collect(),
                balances.map(|(key, amount)| (key, amount.to_string())).collect(),
            ),
            Answer::Statement { rows, .. } => {
                let figures = |line: &Line| format!("{:?}", line.amounts().map(|amount| &amount.0));
                let lines = lines.filter(|(_, line)| !line.amounts().into_iter().all(Amount::is_zero));
                compare(
                    rows.iter().map(|row| ((name(0), row.token), figures(row))).collect(),
                    lines.map(|(key, line)| (key, figures(line))).collect(),
                )
            }
            Answer::Reconciliation { rows, books, matched, .. } => {
                let is_listed =
                    |fund: &str| report.funds.binary_search_by_key(&Some(fund), |it| it.name.as_deref()).is_ok();
                require!(
                    books.iter().all(|entry| is_listed(&entry.fund)),
                    "the books have a fund with no list of wallets"
                );
                reconcile(rows, *matched, books, balances.collect())
            }
        }
    }
}

fn reconcile<'a>(
    rows: &'a [Break],
    matched: u64,
    books: &'a [BookEntry],
    mut chain: BTreeMap<(&'a str, Address), &Amount>,
) -> Result<(), Rejection> {
    let figures = |kind: BreakKind, books: &Amount, chain: &Amount| format!("{kind:?}, books {books}, chain {chain}");
    let (zero, mut breaks, mut agreeing) = (Amount::default(), Figures::new(), 0);
    for BookEntry { fund, token, amount } in books {
        let key = (fund.as_str(), *token);
        match chain.remove(&key).map_or((BreakKind::OnlyInBooks, &zero), |held| (BreakKind::Differs, held)) {
            (_, held) if held == amount => agreeing += 1,
            (kind, held) => _ = breaks.insert(key, figures(kind, amount, held)),
        }
    }
    breaks.extend(chain.into_iter().map(|(key, held)| (key, figures(BreakKind::OnlyOnChain, &zero, held))));
    compare(
        rows.iter().map(|row| ((&*row.fund, row.token), figures(row.kind, &row.books, &row.chain))).collect(),
        breaks,
    )?;
    require!(matched == agreeing, "the certificate says that {matched} balances agree, and the chain gives {agreeing}");
    Ok(())
}

fn compare(certified: Figures<'_>, replayed: Figures<'_>) -> Result<(), Rejection> {
    for key @ (fund, token) in certified.keys().chain(replayed.keys()) {
        let [said, found] = [&certified, &replayed].map(|rows| rows.get(key).map_or("no row", String::as_str));
        require!(
            said == found,
            "for {fund:?} and token {token:#x} the certificate has {said}, and the chain gives {found}"
        );
    }
    Ok(())
}
