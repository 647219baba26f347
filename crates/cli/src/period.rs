//! Closes periods, lists them, and shows what has been restated since.

use super::Options;
use super::ask::VersionOptions;
use super::client::Call;
use super::print::{Format, table, verdict};
use anyhow::Result;
use api::rows::Rows;
use serde_json::{Value, json};
use std::process::ExitCode;

const COLUMNS: &str = "name after at from_block block funds_version tokens_version decoder_version closed_by closed_at";

#[derive(clap::Subcommand)]
pub enum Period {
    /// Gives a block and the versions of all lists a name, for good. Any question then takes it as --period
    Close {
        /// Up to 40 letters, digits, spaces, dots, dashes and underscores
        name: String,
        /// Its end: a certified block, or a date or time with its zone
        #[arg(long)]
        at: String,
        /// Where its opening balances stand, in the form of --at [default: before block 0]
        #[arg(long)]
        after: Option<String>,
        #[command(flatten)]
        versions: VersionOptions,
    },
    /// Lists the closed periods
    List,
    /// Shows the figures that corrections since the close would change, and exits 1 if there are any
    Diff {
        name: String,
        /// [default: every fund that you may see]
        fund: Option<String>,
        /// Any address, in place of a fund
        #[arg(long, value_name = "ADDRESS", conflicts_with = "fund")]
        wallet: Option<String>,
        /// Compares every figure of the period's statement, and not only the closing balances
        #[arg(long)]
        statement: bool,
        #[command(flatten)]
        versions: VersionOptions,
    },
}

impl Period {
    pub async fn run(self, options: Options) -> Result<ExitCode> {
        let (client, format) = (options.connect()?, options.format);
        format.check_printable()?;
        match self {
            Self::Close { name, at, after, versions } => {
                let mut order = json!(versions);
                (order["name"], order["at"], order["after"]) = (name.into(), at.into(), after.into());
                let reply = client.json(&Call::post("periods", order.to_string()).fenced()).await?;
                format.print(&reply, &Rows::pick(&reply, COLUMNS))?;
            }
            Self::List => {
                let reply: Value = client.json(&Call::get("periods")).await?;
                format.print(&reply, &Rows::pick(&reply["periods"], COLUMNS))?;
            }
            Self::Diff { name, fund, wallet, statement, versions } => {
                let call =
                    Call::get("restatements").with("period", Some(name)).with("fund", fund).with("wallet", wallet);
                let call = versions.add_to(call).with("statement", statement.then_some(true));
                return print_restatements(format, &client.json(&call).await?);
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

fn print_restatements(format: Format, reply: &Value) -> Result<ExitCode> {
    let count = |list: &str| reply[list].as_array().map_or(0, Vec::len);
    let whose = if reply["restatements"][0]["wallet"].is_null() { "fund" } else { "wallet" };
    let columns = format!(
        "{whose} token token_id symbol figure closed restated difference whole_difference whole_closed whole_restated negative"
    );
    let mut remark =
        format!("Restated figures: {}. Corrections since the close: {}.", count("restatements"), count("corrections"));
    if count("corrections") > 0 {
        remark += &format!("\n{}", table(&Rows::pick(&reply["corrections"], "fund wallet token was now")));
    }
    if count("new_funds") > 0 {
        let names = Vec::from_iter(reply["new_funds"].as_array().into_iter().flatten().filter_map(Value::as_str));
        remark += &format!("\nFunds that were registered after the close, and are not in the period: {names:?}");
    }
    let printed = format.print(reply, &Rows::pick(&reply["restatements"], &columns));
    let printed = printed.and_then(|()| if format == Format::Json { Ok(()) } else { format.remark(&remark) });
    verdict(count("restatements") > 0, printed)
}
