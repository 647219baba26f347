//! The transactions file: a client's record of what each fund received and paid.

use super::amounts::{Amounts, Figure};
use super::lists::{FirstLines, FundNames, TokenNames};
use super::unit::{Difference, Small, is_telling};
use super::{
    DECIMALS, EachAmount, File, LeftOut, Lists, SYMBOL, TOKEN, TOKEN_ID, Unit, UnitCheck, WALLET, digits, is_total,
};
use crate::cell::{self, Cell};
use crate::dates::{DateOrder, Written};
use crate::header::{Column, Holds, same_words};
use crate::large::{Input, map_in_parallel};
use crate::{ImportError, Options};
use corvid::{Asset, B256};
use holdings::Amount;
use jiff::{civil::Date, tz::TimeZone};
use reconciliation::Class;
use reconciliation::transactions::{Entry, Kind, Netting, Reconciled, When};
use std::collections::BTreeMap;
use std::sync::OnceLock;

const COLUMNS: [Column; 12] = [
    crate::funds::FUND,
    Column::required(
        "date",
        &["date", "transaction date", "trade date", "posting date", "timestamp", "date time", "time"],
    ),
    TOKEN,
    TOKEN_ID,
    Column::optional("amount", &["amount", "quantity", "net amount"]).of(Holds::Amounts),
    Column::optional("debit", &["debit", "dr", "in", "received", "inflow"]).of(Holds::Amounts),
    Column::optional("credit", &["credit", "cr", "out", "sent", "paid", "outflow"]).of(Holds::Amounts),
    Column::optional("direction", &["direction", "in/out", "dr/cr", "debit/credit"]),
    Column::optional("tx_hash", &["tx_hash", "transaction hash", "txn hash", "hash", "txid"]),
    SYMBOL,
    DECIMALS,
    WALLET,
];

/// The words for a receipt, and those for a payment. An asset's account is debited with what comes in.
const DIRECTIONS: [&str; 2] =
    ["in debit dr d receive received receipt deposit", "out credit cr c send sent payment withdrawal"];

/// What the user says of a file's dates and amounts.
pub struct Conventions {
    pub unit: Option<Unit>,
    /// Of the dates that name none.
    pub zone: TimeZone,
    pub date_order: Option<DateOrder>,
    pub netting: Option<Netting>,
}

#[derive(Debug)]
pub struct TransactionsFile {
    /// In base units, under the funds' registered names. Each fund's are in the order of their [places](Entry::place).
    pub funds: BTreeMap<String, Vec<Entry>>,
    pub left_out: LeftOut,
    pub doubts: Doubts,
    pub has_wallet_column: bool,
}

/// What the file alone cannot show.
#[derive(Debug)]
pub struct Doubts {
    assumed_unit: Option<Unit>,
    /// How many of each fund's rows would not prove that unit by matching.
    silent_rows: BTreeMap<String, u64>,
    states_netting: bool,
    /// How many amounts have more digits than a spreadsheet keeps.
    long_amounts: usize,
}

impl Doubts {
    /// Refuses the file if its wrong amounts show that it is in the other unit, or that it has lost digits. Also if
    /// it would pass only in a unit that is neither stated nor shown, or by a netting that is not stated.
    pub fn judge(&self, result: &Reconciled, has_exact_digits: bool) -> Result<(), ImportError> {
        let wrong = result.rows.iter().filter(|row| row.kind == Kind::WrongAmount);
        let wrong = Vec::from_iter(wrong.filter_map(|row| {
            let (books, chain) = (row.books.to_string().parse().ok()?, row.chain.to_string().parse().ok()?);
            Some((
                *row.lines.first()?,
                Difference { fund: &row.fund, token: row.token, books, chain, decimals: row.decimals },
            ))
        }));
        if let Some(assumed) = self.assumed_unit {
            let booked = result.counts.matched as usize + wrong.len();
            UnitCheck { assumed, booked }.judge(wrong.iter().map(|it| it.1))?;
            let is_proved = |fund: &str| result.matched_by_fund.get(fund) > self.silent_rows.get(fund);
            assumed.judge_assumed(small_differences(result), is_proved)?;
        }
        if let Some(line) = result.first_net_row.filter(|_| !self.states_netting) {
            let cause = "this row matches only as the net amount of a day's receipts and payments, which could also hide a \
                         slip and an omission: state whether a row may net a day (--netting day) or only one transaction \
                         (--netting transaction)";
            return Err(ImportError::at(line.into(), cause));
        }
        let cut = wrong.into_iter().filter(|(_, it)| !has_exact_digits && digits::may_be_cut(it.books, it.chain));
        digits::refuse_cut(cut.map(|(line, it)| (line, it.books, it.chain)).collect(), self.long_amounts)
    }
}

fn small_differences(Reconciled { rows, bridges, .. }: &Reconciled) -> impl Iterator<Item = Small<'_>> {
    let rows = rows.iter().filter(|row| row.assessment.class.is_some_and(Class::is_small));
    let rows = rows.map(|it| (&it.fund, it.token, it.decimals, !it.books.is_zero()));
    let rounded = bridges.iter().filter(|it| !it.rounding.is_zero()).map(|it| (&it.fund, it.token, it.decimals, true));
    rows.chain(rounded).map(|(fund, token, decimals, is_booked)| Small { fund, token, decimals, is_booked })
}

pub fn transactions(
    input: Input,
    options: &Options,
    conventions: &Conventions,
    lists: Lists,
) -> Result<TransactionsFile, ImportError> {
    let file = File { input, options, lists, read_amounts };
    let shared = Shared { file, conventions, amounts: Amounts::new(file, conventions.unit), order: OnceLock::new() };
    let mut readers: Vec<_> = (0..input.threads()).map(|_| Reader::new(&shared, lists)).collect();
    let header = input.read(options, &COLUMNS, readers.iter_mut().map(Reader::taker).collect())?;
    let long_amounts = readers.iter().map(|reader| reader.long_amounts).sum();
    let (mut totals, mut funds) = (Vec::new(), BTreeMap::<String, Vec<Entry>>::new());
    let mut first_lines = FirstLines::new();
    for reader in readers {
        totals.extend(reader.totals);
        let read = reader.funds.into_funds(reader.entries, &mut first_lines).into_iter();
        read.for_each(|(fund, mut rows)| funds.entry(fund).or_default().append(&mut rows));
    }
    let left_out = LeftOut::check(file, &header, (totals, &shared.amounts), first_lines)?;
    map_in_parallel(input.threads(), funds.values_mut(), |rows| rows.sort_unstable_by_key(Entry::place));
    let tokens = TokenNames::new(lists);
    let is_silent = |row: &&Entry| !tokens.has_two_units(row.asset) || !is_telling(&row.amount);
    let in_doubt = funds.iter().filter(|_| shared.amounts.assumed_unit() == Some(Unit::Base));
    let silent_rows =
        in_doubt.map(|(fund, rows)| (fund.clone(), rows.iter().filter(is_silent).count() as u64)).collect();
    let [.., wallet] = header.places;
    Ok(TransactionsFile {
        has_wallet_column: wallet.is_some(),
        funds,
        left_out,
        doubts: Doubts {
            assumed_unit: shared.amounts.assumed_unit(),
            silent_rows,
            states_netting: conventions.netting.is_some(),
            long_amounts,
        },
    })
}

fn read_amounts(file: File, each: &mut EachAmount) -> Result<(), ImportError> {
    let mut figure = file.figures();
    file.read(&COLUMNS, |line, [fund, _, token, token_id, amount, debit, credit, ..]| {
        each(line, &[amount, debit, credit], figure(line, [fund, token, token_id]))
    })
}

/// What all readers of a file must agree on.
struct Shared<'a> {
    file: File<'a>,
    conventions: &'a Conventions,
    amounts: Amounts<'a>,
    order: OnceLock<Option<DateOrder>>,
}

impl Shared<'_> {
    /// The one that the user states, or else that the date of some compared row shows and none contradicts.
    fn date_order(&self) -> Option<DateOrder> {
        let survey = || {
            let (mut shown, mut figure) = ([None; 2], self.file.figures());
            // What is wrong with the file is reported by the pass that asked for this one.
            _ = self.file.read(&COLUMNS, |line, [fund, date, token, token_id, ..]| {
                if matches!(figure(line, [fund, token, token_id]), Figure::Amount | Figure::Count) {
                    Written::parse(date.text)
                        .iter()
                        .flat_map(Written::shows)
                        .for_each(|it| shown[it as usize] = Some(it));
                }
                Ok(())
            });
            shown[0].xor(shown[1])
        };
        self.conventions.date_order.or_else(|| *self.order.get_or_init(survey))
    }
}

/// One thread's rows.
struct Reader<'a> {
    shared: &'a Shared<'a>,
    funds: FundNames<'a>,
    tokens: TokenNames<'a>,
    /// For each of `funds`.
    entries: Vec<Vec<Entry>>,
    /// Their lines and labels.
    totals: Vec<(u64, String)>,
    long_amounts: usize,
}

impl<'a> Reader<'a> {
    fn new(shared: &'a Shared<'a>, lists: Lists<'a>) -> Self {
        let (entries, totals, long_amounts) = Default::default();
        Self { shared, funds: FundNames::new(lists), tokens: TokenNames::new(lists), entries, totals, long_amounts }
    }

    fn taker(&mut self) -> impl FnMut(u64, [Cell<'_>; 12]) -> Result<(), String> + Send {
        |line, cells| self.take(line, cells)
    }

    fn take(&mut self, line: u64, cells: [Cell<'_>; 12]) -> Result<(), String> {
        let [fund, date, token, token_id, amount, debit, credit, direction, tx_hash, symbol, decimals, wallet] = cells;
        let has_amount = [amount, debit, credit].iter().any(|cell| !cell.is_nil());
        if has_amount && [tx_hash, wallet].iter().all(|&it| is_total(fund, token, it, &self.funds, &self.tokens)) {
            let label = [fund, date, token, tx_hash, wallet, symbol].map(|cell| cell.text).join(" ");
            self.totals.push((line, label.trim().into()));
            return Ok(());
        }
        if self.funds.is_other(self.shared.file.options.fund.as_deref(), [fund, token], line) {
            return Ok(());
        }
        let (nth, token) = (self.funds.number(fund, line)?, self.tokens.identify(token, symbol, decimals)?);
        let asset = self.tokens.asset(token, token_id)?;
        let ((date, when), (amount, paid)) =
            (self.date(date)?, self.signed(asset, [amount, debit, credit, direction])?);
        let entry = Entry {
            line: u32::try_from(line).map_err(|_| "the file has too many lines")?,
            date,
            when,
            tx_hash: (!tx_hash.is_nil()).then(|| tx_hash.parse(hash)).transpose()?,
            asset,
            wallet: (!wallet.is_nil()).then(|| wallet.parse(cell::address)).transpose()?,
            amount: holdings::unbounded(amount),
        };
        self.entries.resize_with(self.entries.len().max(nth + 1), Vec::new);
        self.entries[nth].extend(paid.map(|paid| Entry { amount: holdings::unbounded(paid), ..entry }));
        self.entries[nth].push(entry);
        Ok(())
    }

    fn date(&self, cell: Cell) -> Result<(Date, When), String> {
        cell.parse(|text| {
            let written = Written::parse(text)?;
            let date = written.date(|| self.shared.date_order())?;
            Ok((date, written.when(date, &self.shared.conventions.zone)?))
        })
    }

    /// What a row adds to the balance. It may say so in several ways, if they agree.
    ///
    /// With both a debit and a credit it gives both, since their net amount would hide an invented pair.
    fn signed(
        &mut self,
        asset: Asset,
        [amount, debit, credit, direction]: [Cell; 4],
    ) -> Result<(Amount, Option<Amount>), String> {
        let [net, received, paid] = [amount, debit, credit].map(|cell| self.amount(asset, cell));
        let (net, received, paid) = (net?, received?, paid?);
        if let Some((cell, _)) =
            [(debit, received), (credit, paid)].iter().find(|it| it.1.is_some_and(|it| it.is_negative()))
        {
            return Err(cell.complaint(
                "could be a reversal, or only show its side: write it with no sign, in the column that is meant",
            ));
        }
        if let Some(refusal) =
            [debit, credit].iter().find_map(|cell| cell.split()).filter(|_| received.and(paid).is_some())
        {
            return Err(refusal);
        }
        let net = match net {
            Some(net) if direction.is_present && net.is_negative() => {
                let advice = "if all amounts have their signs, ignore that column (--ignore-columns)";
                return Err(amount.complaint(&format!("has a sign beside its direction: {advice}")));
            }
            Some(net) if direction.is_present && !net.is_zero() && direction.parse(is_payment)? => Some(-net),
            other => other,
        };
        let of_sides = received.or(paid).map(|_| received.unwrap_or_default() - paid.unwrap_or_default());
        if let Some(sum) = of_sides.filter(|_| !direction.is_nil())
            && direction.parse(is_payment)? != sum.is_negative()
            && !sum.is_zero()
        {
            return Err(direction.complaint("is not that of the row's debit less its credit"));
        }
        match (net, of_sides) {
            (Some(net), Some(other)) if net != other => Err(amount.complaint("is not the row's debit less its credit")),
            _ if let Some((received, paid)) = received.zip(paid).filter(|it| !it.0.is_zero() && !it.1.is_zero()) => {
                Ok((received, Some(-paid)))
            }
            (Some(net), _) | (_, Some(net)) => Ok((net, None)),
            (None, None) => Err("there is no amount, debit or credit".into()),
        }
    }

    fn amount(&mut self, asset: Asset, cell: Cell) -> Result<Option<Amount>, String> {
        if cell.is_nil() {
            return Ok(None);
        }
        let number = self.shared.amounts.as_written(cell)?;
        self.long_amounts += usize::from(number.significant_digits() > digits::KEPT);
        let amount = self.shared.amounts.in_base_units(cell, &number, asset, &self.tokens)?;
        // No sum of such rows is then too long for a certificate.
        let is_possible = amount.magnitude().1 <= size_of::<B256>() + 3;
        is_possible.then_some(Some(amount)).ok_or_else(|| cell.complaint("is more than any transaction can move"))
    }
}

fn is_payment(direction: &str) -> cell::Parsed<bool> {
    let side = DIRECTIONS.iter().position(|words| words.split(' ').any(|word| same_words(word, direction)));
    side.map(|side| side == 1).ok_or("is none of in, out, debit and credit")
}

fn hash(text: &str) -> cell::Parsed<B256> {
    let digits = Some(cell::hex_digits(text).unwrap_or(cell::as_text(text))).filter(|digits| digits.len() == 64);
    digits.and_then(|it| it.parse().ok()).ok_or("is not a hash of 64 hexadecimal digits: correct it, or leave it empty")
}
