//! Compares a client's balances or transactions with the chain.

mod report;

use super::ask::BoundOptions;
use super::client::{Call, Client, read_upload};
use super::files::BooksOptions;
use super::print::{Format, verdict};
use anyhow::Result;
use clap::ValueEnum;
use import::DateOrder;
use reconciliation::{Money, Verdict};
use serde::Deserialize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("books").required(true))]
pub struct Reconcile {
    /// Balances: a CSV or .xlsx file with the columns fund, token and amount
    #[arg(value_name = "BOOKS", group = "books")]
    balances: Option<PathBuf>,
    /// Compares only this fund
    #[arg(long)]
    fund: Option<String>,
    /// Where the period of the transactions starts, in the form of --at [default: before block 0]
    #[arg(long, conflicts_with = "balances")]
    after: Option<String>,
    /// Also keeps this run, and its breaks in the register NAME, for `breaks` to list, explain and approve
    #[arg(long, value_name = "NAME")]
    save: Option<String>,
    #[command(flatten)]
    bound: BoundOptions,
    #[command(flatten)]
    shown: report::Shown,
    #[command(flatten)]
    comparison: Comparison,
}

/// What `reconcile` and `certify` share. Each has its own argument `balances`, in the group `books`.
#[derive(clap::Args)]
pub struct Comparison {
    /// In place of balances: a file with the columns fund, date, token, a signed amount and, if known, tx_hash
    #[arg(long, value_name = "FILE", group = "books")]
    pub transactions: Option<PathBuf>,
    /// How many days may lie between a transaction with no hash and its movement [default: 3]
    #[arg(long, value_name = "DAYS", value_parser = days, requires = "books", conflicts_with = "balances")]
    window: Option<u16>,
    /// The zone of the transactions' dates, such as Europe/London [default: that of --at or --after, or else UTC]
    #[arg(long, allow_hyphen_values = true, requires = "books", conflicts_with = "balances")]
    zone: Option<String>,
    /// What comes first in a date such as 01/02/2026 [default: as the file's other dates show]
    #[arg(long, value_name = "ORDER", requires = "books", conflicts_with = "balances")]
    date_order: Option<DateOrder>,
    /// The most whose receipts and payments one row with no hash may net. A day's net amount needs `day`
    #[arg(long, value_name = "SPAN", value_parser = ["transaction", "day"], requires = "books", conflicts_with = "balances")]
    netting: Option<String>,
    /// The last block in which a booked transaction is looked for, in the form of --at [default: W]
    #[arg(long, requires = "books", conflicts_with = "balances")]
    until: Option<String>,
    /// The books are rounded to this many decimal places of a whole token [default: they are exact]
    #[arg(long, value_name = "N", requires = "books")]
    places: Option<u8>,
    /// The books drop the other places, and do not round to the nearest
    #[arg(long, requires = "places")]
    truncated: bool,
    /// A file with the columns token and price. Differences are then valued, and sorted by their value
    #[arg(long, value_name = "FILE", requires = "books")]
    prices: Option<PathBuf>,
    /// A difference that is worth less is immaterial: it is totalled, and is no break
    #[arg(long, value_name = "VALUE", requires = "prices")]
    threshold: Option<Money>,
    /// Allows a threshold that is above a tenth of the value of all that is compared
    #[arg(long, requires = "threshold")]
    accept_threshold: bool,
    /// Adds up the rows of each fund's wallets, and compares the sums [default: each wallet is compared]
    #[arg(long, requires = "books")]
    sum_wallets: bool,
    /// A file with the column token. Those tokens' differences are totalled, and are no breaks
    #[arg(long, value_name = "FILE", requires = "books")]
    exclude: Option<PathBuf>,
    #[command(flatten)]
    books_options: BooksOptions,
}

fn days(text: &str) -> Result<u16, &'static str> {
    text.strip_suffix('d').unwrap_or(text).parse().or(Err("it is a whole number of days, such as 3"))
}

impl Comparison {
    /// The call that sends the files to `path`, if there are any.
    pub fn upload(&self, path: &str, balances: Option<&Path>) -> Result<Option<Call>> {
        let Some(books) = balances.or(self.transactions.as_deref()) else { return Ok(None) };
        let mut call = self.books_options.upload(path, books, self.prices.as_deref())?;
        if self.transactions.is_some() {
            let order = self.date_order.and_then(|order| order.to_possible_value());
            call = call.below("transactions").with("date_order", order.as_ref().map(|it| it.get_name()));
            call = call.with("window", self.window).with("zone", self.zone.as_ref()).with("until", self.until.as_ref());
            call = call.with("netting", self.netting.as_ref());
        }
        let others = [("prices", &self.prices), ("exclude", &self.exclude)].into_iter();
        let others = others.filter_map(|(name, path)| Some(read_upload(path.as_ref()?).map(|file| (name, file))));
        let call = call.with_files("books", others.collect::<Result<_>>()?).with("places", self.places);
        let call = call.with("sum_wallets", self.sum_wallets.then_some(true));
        let call = call.with("accept_threshold", self.accept_threshold.then_some(true));
        Ok(Some(call.with("truncated", self.truncated.then_some(true)).with("threshold", self.threshold.as_ref())))
    }
}

impl Reconcile {
    pub async fn run(self, client: &Client, format: Format) -> Result<ExitCode> {
        format.check_printable()?;
        let call = self.comparison.upload("reconcile", self.balances.as_deref())?.expect("a file is required");
        let call = if self.save.is_some() { call.with("save", self.save).fenced() } else { call };
        let reply = client.bytes(&self.bound.add_to(call).with("fund", self.fund).with("after", self.after)).await?;
        let reply: serde_json::Value = serde_json::from_slice(&reply)?;
        let Verdict { agrees, warnings } = Verdict::deserialize(&reply)?;
        verdict(!agrees, self.shown.print(format, reply, &warnings))
    }
}
