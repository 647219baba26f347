//! Analysts' commands.

use super::client::{Call, Client};
use super::download::download;
use super::files::BooksOptions;
use super::print::{Format, PROVISIONAL, READS_PRESENT, bound_note, table, verdict};
use super::sql_input::SqlInput;
use super::{Options, pages};
use anyhow::Result;
use api::rows::Rows;
use serde_json::{Value, json, value::RawValue};
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

const INTERVALS: [&str; 4] = ["day", "month", "quarter", "year"];

#[derive(clap::Subcommand)]
pub enum Ask {
    /// Shows W, the lag, progress and nodes, and why W is stalled if it is
    Status {
        /// Keeps showing the rate, W and the time left
        #[arg(long)]
        follow: bool,
        /// Exits 1 if W is stalled, a gap is open, a restore is unfinished or the query log lacks copies
        #[arg(long, conflicts_with = "follow")]
        check: bool,
    },
    /// Lists every open gap
    Gaps {
        /// Exits 1 if there is one
        #[arg(long)]
        check: bool,
    },
    /// Waits until a block or a date is certified, and exits 1 if a gap is in the way
    Wait(super::wait::Wait),
    /// Runs a read-only SQL query
    Sql {
        #[command(flatten)]
        query: SqlInput,
        /// A books file, which the query can read as the table `books`
        #[arg(long, value_name = "FILE")]
        books: Option<PathBuf>,
        #[command(flatten)]
        books_options: BooksOptions,
        #[command(flatten)]
        bound: BoundOptions,
    },
    /// Shows the balances of a fund or a wallet
    Holdings {
        #[command(flatten)]
        subject: SubjectOptions,
        /// Lists the balances of each wallet that the fund owns
        #[arg(long, conflicts_with = "wallet")]
        by_wallet: bool,
        /// Leaves out ERC-721 and ERC-1155 items
        #[arg(long, conflicts_with_all = ["by_wallet", "every", "of_token"])]
        no_items: bool,
        /// Shows the balances at the end of each such interval, in the zone of --at
        #[arg(long, value_parser = INTERVALS, conflicts_with = "by_wallet")]
        every: Option<String>,
        /// Where the intervals start, in the form of --at [default: before block 0]
        #[arg(long, requires = "every")]
        after: Option<String>,
        #[command(flatten)]
        only: AssetOptions,
        #[command(flatten)]
        bound: BoundOptions,
    },
    /// On Ethereum, shows each wallet's native coin, proved against the chain's state
    Balances {
        #[command(flatten)]
        subject: SubjectOptions,
        /// Compares each token's events with an endpoint's `balanceOf` instead, and exits 1 if one differs or cannot be compared
        #[arg(long)]
        tokens: bool,
        /// Compares only this token
        #[arg(long, value_name = "ADDRESS|SYMBOL", requires = "tokens")]
        of_token: Option<String>,
        #[command(flatten)]
        bound: BoundOptions,
    },
    /// Shows a roll-forward of each token, or the movements behind it
    Statement {
        #[command(flatten)]
        subject: SubjectOptions,
        /// Where the opening balances stand, in the form of --at [default: before block 0]
        #[arg(long)]
        after: Option<String>,
        /// Lists each movement, with its time and a running balance. For a long list use --format csv, which streams
        #[arg(long)]
        movements: bool,
        /// Shows a roll-forward for each such interval, in the zone of --at
        #[arg(long, value_parser = INTERVALS, conflicts_with = "movements")]
        every: Option<String>,
        #[command(flatten)]
        only: AssetOptions,
        #[command(flatten)]
        bound: BoundOptions,
    },
    /// Lists the tokens' events that are in no balance: those that name a fund or wallet, those of a token, or both
    Unexplained {
        #[arg(required_unless_present_any = ["wallet", "of_token", "summary"], conflicts_with = "wallet")]
        fund: Option<String>,
        /// Any address, in place of a fund
        #[arg(long, value_name = "ADDRESS")]
        wallet: Option<String>,
        /// Lists only this token's events
        #[arg(long, value_name = "ADDRESS|SYMBOL")]
        of_token: Option<String>,
        /// Counts them by contract and event, with the rule that would explain each. With no FUND, it covers all funds
        #[arg(long)]
        summary: bool,
        /// Lists only the events after this block, date or time
        #[arg(long)]
        after: Option<String>,
        #[command(flatten)]
        bound: BoundOptions,
    },
    /// Compares booked balances or transactions with the chain, and exits 1 if there is a break
    Reconcile(Box<super::reconcile::Reconcile>),
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct SubjectOptions {
    fund: Option<String>,
    /// Any address, in place of a fund
    #[arg(long, value_name = "ADDRESS")]
    wallet: Option<String>,
}

#[derive(clap::Args)]
pub struct AssetOptions {
    /// Shows only this token, with all its items
    #[arg(long, value_name = "ADDRESS|SYMBOL")]
    of_token: Option<String>,
    /// Shows only this ERC-721 or ERC-1155 item of that token
    #[arg(long, value_name = "ID", requires = "of_token")]
    token_id: Option<String>,
}

impl AssetOptions {
    fn add_to(self, call: Call) -> Call {
        call.with("token", self.of_token).with("token_id", self.token_id)
    }
}

#[derive(clap::Args, serde::Serialize)]
pub struct BoundOptions {
    /// A block, or a date or time with its zone, such as 2026-12-31Z or 2026-12-31[Europe/London] [default: W]
    #[arg(long)]
    at: Option<String>,
    /// A closed period. It gives the versions, and is the default of --at and --after
    #[arg(long, value_name = "NAME")]
    period: Option<String>,
    /// Allows blocks past W. Such an answer is marked as not certified
    #[arg(long)]
    provisional: bool,
    /// Asks for the figures so far: SQL may use a block or a time in any way, in a table with no upper limit
    #[arg(long)]
    so_far: bool,
    #[command(flatten)]
    #[serde(flatten)]
    versions: VersionOptions,
}

#[derive(clap::Args, serde::Serialize)]
pub struct VersionOptions {
    /// Uses an earlier version of the fund list. With a digest, it is refused if its content is another
    #[arg(long, value_name = "N[:DIGEST]")]
    funds_version: Option<String>,
    /// Uses an earlier version of the token list
    #[arg(long, value_name = "N[:DIGEST]")]
    tokens_version: Option<String>,
    /// Uses an earlier decoder version
    #[arg(long, value_name = "N[:DIGEST]")]
    decoder_version: Option<String>,
}

impl SubjectOptions {
    pub fn add_to(&self, call: Call) -> Call {
        call.with("fund", self.fund.as_ref()).with("wallet", self.wallet.as_ref())
    }
}

impl BoundOptions {
    pub fn add_to(&self, call: Call) -> Call {
        let call = call.with("at", self.at.as_ref()).with("provisional", self.provisional.then_some(true));
        self.versions.add_to(call.with("so_far", self.so_far.then_some(true))).with("period", self.period.as_ref())
    }
}

impl VersionOptions {
    pub fn are_given(&self) -> bool {
        self.funds_version.is_some() || self.tokens_version.is_some() || self.decoder_version.is_some()
    }

    pub fn add_to(&self, call: Call) -> Call {
        let call = call.with("funds_version", self.funds_version.as_ref());
        call.with("tokens_version", self.tokens_version.as_ref()).with("decoder_version", self.decoder_version.as_ref())
    }
}

impl Ask {
    pub async fn run(self, options: Options) -> Result<ExitCode> {
        let (client, format) = (&options.connect()?, options.format);
        match self {
            Ask::Status { follow: true, .. } => super::status::follow(client).await?,
            Ask::Status { check, .. } => {
                return Ok(u8::from(super::status::show(client, format).await? && check).into());
            }
            Ask::Gaps { check } => return Ok(u8::from(pages::gaps(client, format).await? && check).into()),
            Ask::Wait(wait) => return wait.run(client, format).await,
            Ask::Sql { query, books, books_options, bound } => {
                sql(client, format, query, (books, books_options), bound).await?
            }
            Ask::Holdings { subject, by_wallet: true, only, bound, .. } => {
                pages::by_wallet(client, format, |call| only.add_to(bound.add_to(subject.add_to(call)))).await?;
            }
            Ask::Holdings { subject, by_wallet: false, no_items, every, after, only, bound } => {
                let call = only.add_to(bound.add_to(subject.add_to(Call::get("holdings"))));
                let call = call.with("items", no_items.then_some(false));
                let reply = client.json(&call.with("every", every).with("after", after)).await?;
                print_answer(
                    format,
                    &reply,
                    "holdings",
                    "token amount symbol decimals undecoded unexplained token_id negative",
                )?;
            }
            Ask::Statement { subject, after, movements: false, every, only, bound } => {
                let call = only.add_to(bound.add_to(subject.add_to(Call::get("statement")))).with("after", after);
                let columns = "token opening in out joined left closing internal symbol decimals undecoded unexplained token_id negative";
                print_answer(format, &client.json(&call.with("every", every)).await?, "lines", columns)?;
            }
            Ask::Statement { subject, after, movements: true, only, bound, .. } => {
                let question = |call| only.add_to(bound.add_to(subject.add_to(call))).with("after", after);
                pages::movements(client, format, question).await?;
            }
            Ask::Balances { subject, tokens, of_token, bound } => {
                let call = Call::new(reqwest::Method::GET, &["balances", if tokens { "tokens" } else { "native" }]);
                let reply = client.json(&bound.add_to(subject.add_to(call)).with("token", of_token)).await?;
                return balances(format, &reply);
            }
            Ask::Unexplained { fund, wallet, of_token, summary, after, bound } => {
                let subject = SubjectOptions { fund, wallet };
                let question = |call| bound.add_to(subject.add_to(call)).with("after", after).with("token", of_token);
                match summary {
                    true => pages::summary(client, format, question).await?,
                    false => pages::unexplained(client, format, question).await?,
                }
            }
            Ask::Reconcile(reconcile) => return reconcile.run(client, format).await,
        }
        Ok(ExitCode::SUCCESS)
    }
}

async fn sql(
    client: &Client,
    format: Format,
    query: SqlInput,
    (books, options): (Option<PathBuf>, BooksOptions),
    bound: BoundOptions,
) -> Result<()> {
    let mut request = json!(bound);
    query.embed(&mut request, options.sheet().filter(|_| books.is_none()), options.ignore_text())?;
    if let Some(books) = books {
        options.embed(&books, &mut request)?;
    }
    request["format"] = match format {
        Format::Table | Format::Json => "json".into(),
        Format::Csv => "csv".into(),
        Format::Parquet => "parquet".into(),
    };
    let call = Call::post("sql", request.to_string());
    if format == Format::Table {
        let uncertified = if bound.provisional { PROVISIONAL } else { READS_PRESENT };
        return print_table(&client.bytes(&call).await?, uncertified);
    }
    let mut out = std::io::stdout().lock();
    download(client.stream(&call).await?, &mut out).await?;
    out.write_all(if format == Format::Json { b"\n" } else { b"" })?;
    Ok(out.flush()?)
}

fn print_table(answer: &[u8], uncertified: &str) -> Result<()> {
    #[derive(serde::Deserialize)]
    struct Written<'a> {
        columns: Vec<String>,
        #[serde(borrow)]
        rows: Vec<Vec<&'a RawValue>>,
        #[serde(default)]
        tables: Vec<api::export::own_tables::Summary>,
    }
    // Numbers stay as they were written, since parsing can change a float's last digit.
    let cell = |cell: &RawValue| match cell.get() {
        numbers if numbers != "null" && !numbers.contains('"') => Ok(numbers.into()),
        other => serde_json::from_str(other),
    };
    let Written { columns, rows, tables } = serde_json::from_slice(answer)?;
    let rows = rows.into_iter().map(|row| row.into_iter().map(cell).collect()).collect::<Result<_, _>>()?;
    let reply = serde_json::from_slice(answer)?;
    writeln!(std::io::stdout(), "{}{}", table(&Rows { columns, rows }), bound_note(&reply, uncertified))?;
    tables.iter().try_for_each(|table| writeln!(std::io::stdout(), "{table}"))?;
    Format::Table.warn(&reply)
}

fn print_answer(format: Format, reply: &Value, list: &str, columns: &str) -> Result<()> {
    let dates = if reply["intervals"].is_array() { "as_of block " } else { "" };
    format.print(reply, &Rows::pick(&reply[list], &format!("{dates}{columns}")))
}

/// Anyone can send a wallet a token that gives no balance, so that fails the command only if the token `is_named`.
fn balances(format: Format, reply: &Value) -> Result<ExitCode> {
    let field = |name| api::rows::text(&reply[name]);
    let rows = || reply["balances"].as_array().into_iter().flatten();
    let (columns, mut remark) = match reply["on_the_word_of"].as_str() {
        Some(endpoint) => (
            match rows().any(|row| row.get("token_id").is_some()) {
                true => "token symbol by_events balance_of agrees token_id",
                false => "token symbol by_events balance_of agrees",
            },
            format!("balance_of is only the word of {endpoint}."),
        ),
        None => (
            "wallet amount",
            format!("Total: {} wei, proved against the state root {}.", field("total"), field("state_root")),
        ),
    };
    let verdicts = || rows().filter_map(|row| row.get("agrees"));
    let unanswered = verdicts().filter(|agrees| agrees.is_null()).count();
    if unanswered > 0 {
        remark += &format!(" Tokens that gave no number, and were not compared: {unanswered}.");
    }
    let printed = format.print(reply, &Rows::pick(&reply["balances"], columns)).and_then(|()| format.remark(&remark));
    verdict(verdicts().any(|agrees| agrees != true), printed)
}
