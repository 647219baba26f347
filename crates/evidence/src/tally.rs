//! Recomputes reports from raw events, straight from the definitions in `docs/internals/certificate-format.md`.

use crate::books::{self, replay::Held, replay::Impossible, replay::Key};
use crate::rejection::{Rejection, require};
use crate::transactions::replay::{self, Calendar, Dated, Movements, Wanted};
use crate::{Amount, Answer, Fund, Line, Report, Wallet};
use corvid::echo::{ItemMove, echoes};
use corvid::token::Form;
use corvid::{Address, Asset, B256, Height, Millis, U256, body::Event, word::Word};
use foldhash::{HashMap, HashSet};
use ledger::TokenRule;
use num_bigint::{BigInt, Sign};
use reconciliation::Version;
use reconciliation::transactions::{Direction, Leg};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;

/// The first version of the lists under which a cluster counts every standard token event.
const COUNTS_STANDARD_EVENTS: u64 = 2;

/// A report's place among those replayed, and a fund's in the report.
type FundId = (usize, usize);

/// One fund's holds on one wallet.
struct Holds {
    fund: FundId,
    wallet: Address,
    holds: Vec<Wallet>,
    /// The wallet, if the fund's are compared one by one.
    apart: Option<Address>,
    /// The blocks of the period at which the wallet joins or leaves the fund.
    changes: Vec<Height>,
}

impl Holds {
    fn owns(&self, block: Height) -> bool {
        self.holds.iter().any(|hold| hold.covers(block))
    }

    /// Whether the wallet has joined by `last`, and had not left by `block`.
    fn answers_for(&self, block: Height, last: Height) -> bool {
        self.holds.iter().any(|hold| hold.from_block <= last && hold.covers(block.max(hold.from_block)))
    }
}

/// What one report asks: balances at `last`, or a statement over the blocks `first` through `last`.
struct Asked {
    tokens: HashMap<Address, TokenRule>,
    counts_items: bool,
    omitted_logs: Option<Address>,
    first: Option<Height>,
    last: Height,
    /// The block of the opening balances, for a statement or for transactions.
    before: Option<Height>,
    /// For transactions: the movements that they are matched with, and the last block of those.
    matched: Option<(Wanted, Height)>,
}

impl Asked {
    /// Only a statement and transactions have a period.
    fn period_has(&self, block: Height) -> bool {
        (self.first.is_some() || self.matched.is_some()) && self.before < Some(block) && block <= self.last
    }

    fn rule(&self, token: &Address) -> TokenRule {
        self.tokens.get(token).copied().unwrap_or_default()
    }

    fn omits(&self, contract: &Address) -> bool {
        self.omitted_logs == Some(*contract)
    }

    fn counts_items_of(&self, token: &Address, form: Form) -> bool {
        self.counts_items && self.rule(token).counts_items(form)
    }

    /// The balance that a transfer enters, if any, and its big-endian amount there.
    fn read<'a>(&self, &Transfer { token, form, id, value, is_echo, .. }: &Transfer<'a>) -> Option<(Asset, &'a [u8])> {
        if self.omits(&token) {
            return None;
        }
        if self.counts_items_of(&token, form) {
            let amount: &[u8] = if form == Form::MultiToken { value } else { &[1] };
            return (!is_echo).then(|| (Asset::item(token, U256::from_be_bytes(*id)), amount));
        }
        let rule = Some(self.rule(&token)).filter(|rule| rule.counts(form))?;
        Some((token.into(), if rule == TokenRule::NonFungible { &[1] } else { value }))
    }
}

/// What an event moves, or one item of a batch.
struct Transfer<'a> {
    token: Address,
    form: Form,
    /// The sender and the recipient.
    parties: [&'a [u8; 20]; 2],
    /// Only ERC-1155 has an ID apart from the value.
    id: &'a Word,
    value: &'a Word,
    event: &'a Event<'a>,
    is_echo: bool,
}

impl<'a> Transfer<'a> {
    fn each(events: &'a [Event<'a>], mut take: impl FnMut(Self)) {
        for event in events {
            let (token, is_echo) = (event.contract.into(), false);
            if let Some(moved) = event.movement() {
                let (form, parties, value) = (moved.form, [moved.sender, moved.recipient], moved.value);
                take(Self { token, form, parties, id: value, value, event, is_echo });
            } else if let Some(moved) = event.multi_transfer() {
                let (form, parties) = (Form::MultiToken, [moved.sender, moved.recipient]);
                for (id, value) in moved.ids.iter().zip(moved.amounts) {
                    take(Self { token, form, parties, id, value, event, is_echo });
                }
            }
        }
    }

    fn item_move(&self) -> Option<ItemMove> {
        matches!(self.form, Form::IndexedTransfer | Form::MultiToken).then(|| ItemMove {
            token: self.token,
            id: U256::from_be_bytes(*self.id),
            sender: self.parties[0].into(),
            recipient: self.parties[1].into(),
            amount: (self.form == Form::MultiToken).then(|| U256::from_be_bytes(*self.value)),
        })
    }
}

/// What all the reports ask. A transfer costs two look-ups, however many they are.
#[derive(Default)]
pub struct Rules {
    wallets: HashMap<Address, Vec<Holds>>,
    reports: Vec<Asked>,
    /// The tokens whose ERC-20 transfers some report leaves out.
    unread: HashSet<Address>,
    calendar: Calendar,
}

/// Each fund's sums over some of the blocks, those blocks' dates, and each contract's first ERC-1155 transfer in them.
#[derive(Default)]
pub struct Tally(HashMap<FundId, Sums>, Dated, HashMap<Address, Height>);

/// By asset. A statement has lines, and any other report only balances, which take a quarter of the memory.
#[derive(Default)]
struct Sums {
    balances: HashMap<Asset, Amount>,
    /// The opening and the closing balances of the wallets that are owned then.
    of_wallets: [HashMap<(Asset, Address), Amount>; 2],
    /// The balances with which wallets join or leave in the period, by the block of that.
    of_carriers: HashMap<(Asset, Address, Height), Amount>,
    lines: HashMap<Asset, Line>,
    movements: Movements,
    /// Standard token events that name the fund's wallets, and that no rule counts.
    unexplained: u64,
    /// Those of them that are an unread token's transfers, which a cluster counts as undecoded.
    unread: u64,
    /// By contract, the ERC-721 transfers of items that name the wallets. Their count is a guess if it also uses ERC-1155.
    erc_721: HashMap<Address, u64>,
}

impl Rules {
    pub fn add(&mut self, report: &Report, last: Height) {
        let first = if let Answer::Statement { from_block, .. } = report.answer { Some(from_block) } else { None };
        let transactions = if let Answer::Transactions(it) = &report.answer { Some(&**it) } else { None };
        let (period, mut all_changes) =
            (first.unwrap_or(0).max(1)..=transactions.map_or(last, |it| it.until_block), Vec::new());
        for (fund, listed) in report.funds.iter().enumerate() {
            let mut by_wallet = HashMap::<Address, Vec<Wallet>>::default();
            listed.wallets.iter().for_each(|&hold| by_wallet.entry(hold.wallet).or_default().push(hold));
            for (wallet, holds) in by_wallet {
                let mut changes: Vec<_> =
                    holds.iter().flat_map(|it| [Some(it.from_block), it.to_block]).flatten().collect();
                let apart = report.is_by_wallet(listed).then_some(wallet);
                let holds = Holds { fund: (self.reports.len(), fund), wallet, holds, apart, changes: Vec::new() };
                changes.sort_unstable();
                changes.dedup();
                changes.retain(|&at| period.contains(&at) && holds.owns(at) != holds.owns(at - 1));
                all_changes.extend(&changes);
                self.wallets.entry(wallet).or_default().push(Holds { changes, ..holds });
            }
        }
        let tokens = report.rules().iter().map(|listed| (listed.token, listed.rule)).collect();
        self.unread.extend(report.rules().iter().filter(|it| !it.rule.counts(Form::Transfer)).map(|it| it.token));
        let matched = transactions.map(|it| {
            self.calendar.add(it, all_changes.into_iter());
            (Wanted::by(it), it.until_block)
        });
        let (counts_items, omitted_logs) = (report.counts_items, report.omitted_logs());
        let before = first.or(transactions.map(|it| it.terms.from_block)).and_then(|first| first.checked_sub(1));
        self.reports.push(Asked { tokens, counts_items, omitted_logs, first, last, before, matched });
    }

    pub fn note_block(&self, block: Height, time: Millis, tally: &mut Tally) {
        self.calendar.note(block, time, &mut tally.1);
    }

    /// Takes all of one transaction's events.
    pub fn count(&self, (block, time): (Height, Millis), events: &[Event<'_>], tally: &mut Tally) {
        events.iter().for_each(|event| self.count_unexplained(block, event, tally));
        let mut moves = Vec::new();
        if events.iter().any(|event| event.multi_transfer().is_some()) {
            Transfer::each(events, |transfer| moves.extend(transfer.item_move()));
        }
        let (echoes, mut places) = (echoes(&moves), 0..moves.len());
        Transfer::each(events, |transfer| {
            let place = transfer.item_move().and_then(|_| places.next());
            let is_echo = place.is_some_and(|place| echoes.binary_search(&place).is_ok());
            self.count_transfer((block, time), &Transfer { is_echo, ..transfer }, tally);
        });
    }

    /// A token's other events are unexplained too, but a replay does not have the token list, which says what is a token.
    fn count_unexplained(&self, block: Height, event: &Event<'_>, tally: &mut Tally) {
        let may_be_left_out = |&form: &Form| match form {
            Form::Transfer => self.unread.contains::<Address>(event.contract.into()),
            _ => event.is_of_token(),
        };
        let Some(form) = event.form().filter(may_be_left_out) else { return };
        let named = event.names().filter_map(|name| self.wallets.get(&Address::from(name))).flatten();
        let token = Address::from(event.contract);
        if form == Form::MultiToken {
            tally.2.entry(token).or_insert(block);
        }
        let may_be_unexplained = |holds: &&Holds| {
            let asked = &self.reports[holds.fund.0];
            block <= asked.last
                && holds.answers_for(block, asked.last)
                && !asked.omits(&token)
                && !asked.rule(&token).counts(form)
        };
        for fund in BTreeSet::from_iter(named.filter(may_be_unexplained).map(|holds| holds.fund)) {
            let sums = tally.0.entry(fund).or_default();
            if !self.reports[fund.0].counts_items_of(&token, form) {
                sums.unexplained += 1;
                sums.unread += u64::from(form == Form::Transfer);
            } else if form == Form::IndexedTransfer {
                *sums.erc_721.entry(token).or_default() += 1;
            }
        }
    }

    fn count_transfer(&self, (block, time): (Height, Millis), transfer: &Transfer<'_>, tally: &mut Tally) {
        let holds_on = |wallet| self.wallets.get(&Address::from(wallet)).map_or(&[][..], Vec::as_slice);
        let [senders, recipients] = transfer.parties.map(holds_on);
        for (sign, side, other_side) in [(Sign::Minus, senders, recipients), (Sign::Plus, recipients, senders)] {
            for holds in side {
                let asked @ &Asked { first, last, .. } = &self.reports[holds.fund.0];
                let until = asked.matched.as_ref().map_or(last, |it| it.1);
                let Some((asset, amount)) = asked.read(transfer).filter(|_| block <= until) else { continue };
                let change = BigInt::from_bytes_be(sign, amount);
                let sums = tally.0.entry(holds.fund).or_default();
                for (end, balances) in [asked.before, Some(last)].into_iter().zip(&mut sums.of_wallets) {
                    if end.is_some_and(|end| block <= end && holds.owns(end)) {
                        add_to(balances, (asset, holds.wallet), &change);
                    }
                }
                for &at in holds.changes.iter().filter(|&&at| block < at && asked.period_has(at)) {
                    add_to(&mut sums.of_carriers, (asset, holds.wallet, at), &change);
                }
                let is_internal =
                    || other_side.iter().any(|it| (it.fund, it.apart) == (holds.fund, holds.apart) && it.owns(block));
                if let Some((wanted, _)) = &asked.matched {
                    for &at in holds.changes.iter().filter(|&&at| block < at) {
                        let carried =
                            &mut sums.movements.carried.entry((at, holds.owns(at), asset, holds.apart)).or_default().0;
                        *carried += if holds.owns(at) { change.clone() } else { -&change };
                    }
                    let (tx_hash, &Event { tx_index, event_index, .. }) =
                        (B256::from(transfer.event.tx_hash), transfer.event);
                    let direction = match (sign, is_internal()) {
                        _ if !holds.owns(block) || !wanted.has(holds.fund.1, time, &tx_hash) => None,
                        (Sign::Plus, true) => Some(Direction::Internal),
                        (Sign::Plus, false) => Some(Direction::In),
                        (_, is_internal) => (!is_internal).then_some(Direction::Out),
                    };
                    let event = Some((tx_index, tx_hash, event_index));
                    let leg = |direction| Leg {
                        asset,
                        wallet: holds.apart,
                        block,
                        time,
                        event,
                        direction,
                        amount: Amount(change.clone()),
                    };
                    sums.movements.transfers.extend(direction.map(leg));
                }
                let Some(first) = first else {
                    if block <= last && holds.owns(last) {
                        sums.balances.entry(asset).or_default().0 += change;
                    }
                    continue;
                };
                let line = sums.lines.entry(asset).or_default();
                if holds.owns(last) {
                    line.closing.0 += &change;
                }
                if block < first && holds.owns(first - 1) {
                    line.opening.0 += &change;
                }
                for &at in holds.changes.iter().filter(|&&at| block < at) {
                    (if holds.owns(at) { &mut line.joined } else { &mut line.left }).0 += &change;
                }
                if block >= first && holds.owns(block) {
                    match (sign, is_internal()) {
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

/// Most of a wallet's balances come back to zero, and then take no room.
fn add_to<K: Copy + Eq + Hash>(balances: &mut HashMap<K, Amount>, key: K, change: &BigInt) {
    let balance = balances.entry(key).or_default();
    balance.0 += change;
    if balance.is_zero() {
        balances.remove(&key);
    }
}

/// One fund's rows by token, each as the text of its figures.
type Figures = BTreeMap<Key, String>;

impl Sums {
    fn add(&mut self, other: Sums) {
        self.unexplained += other.unexplained;
        self.unread += other.unread;
        other.erc_721.into_iter().for_each(|(token, more)| *self.erc_721.entry(token).or_default() += more);
        self.movements.add(other.movements);
        other.balances.into_iter().for_each(|(asset, more)| self.balances.entry(asset).or_default().0 += more.0);
        for (balances, others) in self.of_wallets.iter_mut().zip(other.of_wallets) {
            others.into_iter().for_each(|(key, more)| add_to(balances, key, &more.0));
        }
        other.of_carriers.into_iter().for_each(|(key, more)| add_to(&mut self.of_carriers, key, &more.0));
        for (asset, more) in other.lines {
            let Line { opening, inflow, outflow, joined, left, closing, internal, .. } =
                self.lines.entry(asset).or_default();
            for (sum, more) in
                [opening, inflow, outflow, joined, left, closing, internal].into_iter().zip(more.amounts())
            {
                sum.0 += &more.0;
            }
        }
    }

    /// The assets in which a wallet other than the zero address opens, closes, joins or leaves below zero.
    fn overdrawn(&self) -> HashSet<Asset> {
        let carried = self.of_carriers.iter().map(|(&(asset, wallet, _), it)| ((asset, wallet), it));
        let all = self.of_wallets.iter().flatten().map(|(&key, it)| (key, it)).chain(carried);
        let negative = all.filter(|(key, it)| it.0.sign() == Sign::Minus && !key.1.is_zero());
        negative.map(|(key, _)| key.0).collect()
    }

    fn into_held<'a>(self, report: &Report, fund: &'a Fund, last: Height) -> (&'a Fund, Held<'a>, Movements) {
        let (overdrawn, [_, closing]) = (self.overdrawn(), self.of_wallets);
        let held = Held {
            fund: name_of(fund),
            may_be_negative: fund.wallets.iter().any(|hold| hold.wallet.is_zero() && hold.covers(last)),
            sums: self.balances,
            wallets: report.is_by_wallet(fund).then_some(closing),
            overdrawn,
        };
        (fund, held, self.movements)
    }
}

impl Tally {
    /// How many sums and movements it holds.
    pub fn size(&self) -> usize {
        let of_fund = |it: &Sums| {
            it.balances.len()
                + it.of_wallets.iter().map(HashMap::len).sum::<usize>()
                + it.of_carriers.len()
                + it.lines.len()
                + it.erc_721.len()
                + it.movements.transfers.len()
                + it.movements.carried.len()
        };
        self.2.len() + self.0.values().map(of_fund).sum::<usize>()
    }

    /// `other` is of the blocks that follow.
    pub fn add(&mut self, other: Tally) {
        self.1.add(other.1);
        other.2.into_iter().for_each(|(token, block)| _ = self.2.entry(token).or_insert(block));
        other.0.into_iter().for_each(|(fund, sums)| self.0.entry(fund).or_default().add(sums));
    }

    /// Compares the `nth` report with its sums, which must be of all blocks through its bound, and forgets them.
    ///
    /// Gives the number of standard token events that name its wallets, and are in no balance or counted by a guess. 0.5.0
    /// did not count the latter, so a report need not. Also gives the number of its negative balances.
    pub fn check(&mut self, rules: &Rules, nth: usize, report: &Report) -> Result<(u64, u64), Rejection> {
        let sums = (0..report.funds.len()).filter_map(|fund| self.0.get(&(nth, fund)));
        let uses_both = |token| self.2.get(token).is_some_and(|&first| first <= rules.reports[nth].last);
        let guesses: u64 = sums.clone().flat_map(|it| &it.erc_721).filter(|it| uses_both(it.0)).map(|it| it.1).sum();
        let (all, unread) = sums.fold((0, 0), |(all, unread), it| (all + it.unexplained, unread + it.unread));
        let negative = self.check_rows(rules, nth, report)?;
        if let Some(said) = report.unexplained.filter(|it| it.harmless_version >= COUNTS_STANDARD_EVENTS) {
            let (said, found) = (said.wallet_events, all - unread);
            require!(
                found <= said,
                "the certificate counts {said} unexplained events, and the chain has at least {found}"
            );
        }
        Ok((all + guesses, negative))
    }

    fn check_rows(&mut self, rules: &Rules, nth: usize, report: &Report) -> Result<u64, Rejection> {
        let last = rules.reports[nth].last;
        let sums = Vec::from_iter((0..report.funds.len()).map(|fund| self.0.remove(&(nth, fund)).unwrap_or_default()));
        let overdrawn = Vec::from_iter(sums.iter().map(Sums::overdrawn));
        let mut funds = report.funds.iter().zip(sums);
        let held = |(fund, sums)| Sums::into_held(sums, report, fund, last);
        let in_rows = || {
            let hidden = report.check_overdrawn(last, &overdrawn)?;
            Ok::<_, Rejection>(Impossible { shown: report.count_shown_negative(last), hidden })
        };
        let Impossible { shown, hidden } = match &report.answer {
            Answer::Holdings { rows } => {
                funds.try_for_each(|(fund, sums)| {
                    let held = sums.balances.iter().filter(|it| !it.1.is_zero());
                    let held = held.map(|(&asset, amount)| ((asset, None), amount.to_string()));
                    let said = rows.iter().map(|row| ((row.asset(), None), row.amount.to_string()));
                    compare(name_of(fund), said.collect(), held.collect())
                })?;
                in_rows()?
            }
            Answer::Statement { rows, .. } => {
                funds.try_for_each(|(fund, sums)| {
                    let figures = |line: &Line| format!("{:?}", line.amounts().map(|amount| &amount.0));
                    let lines = sums.lines.iter().filter(|(_, line)| !line.amounts().into_iter().all(Amount::is_zero));
                    let lines = lines.map(|(&asset, line)| ((asset, None), figures(line)));
                    let said = rows.iter().map(|row| ((row.asset(), None), figures(row)));
                    compare(name_of(fund), said.collect(), lines.collect())
                })?;
                in_rows()?
            }
            Answer::Reconciliation { rows, books, books_hash, matched, .. } => {
                let found = books::replay::check(funds.map(|it| held(it).1), rows, *matched, books, *books_hash)?;
                report.check_overdrawn(last, &overdrawn).map(|_| found)?
            }
            Answer::Transactions(said) => {
                replay::check((said, report.compared_under()), funds.map(held), (&rules.calendar, &self.1))?
            }
        };
        let is_counted = report.compared_under() >= Version::V3 || report.answer.named_wallets().is_some();
        let negative = shown + if report.goes_by_wallets() { hidden } else { 0 };
        let said = report.negative_balances.unwrap_or(if is_counted { 0 } else { negative });
        require!(said == negative, "the certificate counts {said} negative balances, and the chain gives {negative}");
        Ok(shown + hidden)
    }
}

fn name_of(fund: &Fund) -> &str {
    fund.name.as_deref().unwrap_or("the wallet")
}

pub fn compare(fund: &str, certified: Figures, replayed: Figures) -> Result<(), Rejection> {
    for key @ (asset, wallet) in certified.keys().chain(replayed.keys()) {
        let [said, found] = [&certified, &replayed].map(|rows| rows.get(key).map_or("no row", String::as_str));
        let within = || wallet.map(|it| format!(" in {it:#x}")).unwrap_or_default();
        require!(
            said == found,
            "for {fund:?} and {asset}{} the certificate has {said}, and the chain gives {found}",
            within()
        );
    }
    Ok(())
}
