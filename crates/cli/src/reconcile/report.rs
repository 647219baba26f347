//! Prints a reconciliation.

use crate::print::{Format, table};
use anyhow::Result;
use api::rows::{Rows, text};
use reconciliation::{Materiality, Money, NamedWallets};
use serde::Deserialize;
use serde_json::Value;
use std::collections::HashSet;

const BALANCE_COLUMNS: &str = "fund token kind books chain difference symbol undecoded unexplained wallet token_id";

/// For a file, and for the screen.
const TRANSACTION_COLUMNS: [&str; 2] = [
    "fund token token_id symbol decimals kind lines date tx_hash block tx_index event_index time books chain difference \
     whole_difference note",
    "fund asset kind lines date block whole_books whole_chain whole_difference tx_hash note",
];
const BRIDGE_COLUMNS: [&str; 2] = [
    "fund token token_id symbol decimals first_divergent_block opening chain unrecorded not_on_chain duplicate wrong_amount \
     wrong_period rounding books difference",
    "fund asset first_divergent_block whole_chain whole_unrecorded whole_not_on_chain whole_duplicate whole_wrong_amount \
     whole_wrong_period whole_rounding whole_books",
];

/// The most omitted funds that are named without `--all`.
const FEW_FUNDS: usize = 20;

#[derive(clap::Args)]
pub struct Shown {
    /// Also lists the differences that are no breaks, and every fund that the books omit
    #[arg(long)]
    all: bool,
    /// Lists only each token's bridge, from the chain's closing balance to that of the books
    #[arg(long, conflicts_with = "balances")]
    bridges: bool,
}

impl Shown {
    pub fn print(&self, format: Format, mut reply: Value, warnings: &[String]) -> Result<()> {
        let warnings = String::from_iter(warnings.iter().map(|warning| format!("WARNING: {warning}\n")));
        let materiality = Option::<Materiality>::deserialize(&reply["materiality"])?;
        let wallets = Option::<NamedWallets>::deserialize(&reply["named_wallets"])?.filter(|it| !it.summed);
        // A warning says so if the wallets were added up, or the threshold is out of proportion.
        let scale = materiality.as_ref().filter(|it| !it.is_out_of_proportion()).and_then(Materiality::scale);
        let terms = String::from_iter(wallets.map(|it| it.words()).into_iter().chain(scale).map(|line| line + "\n"));
        let (summary, is_table) =
            (warnings + &terms + &self.summary(&reply) + &saved(&reply["saved"]), format == Format::Table);
        if format == Format::Json {
            format.print(&reply, &Rows::pick(&Value::Null, ""))?;
            return format.remark(&summary);
        }
        let is_of_transactions = reply["bridges"].is_array();
        let mut take = |list: &str| if let Value::Array(rows) = reply[list].take() { rows } else { Vec::new() };
        let (mut rows, mut bridges) = (take("breaks"), take("bridges"));
        rows.extend(take("set_aside").into_iter().filter(|_| self.all));
        let key = |row: &Value| ["fund", "token", "token_id", "wallet"].map(|field| text(&row[field]));
        let listed: HashSet<_> = rows.iter().map(key).collect();
        bridges.retain(|bridge| self.all || listed.contains(&key(bridge)));

        let columns = if is_of_transactions { TRANSACTION_COLUMNS[usize::from(is_table)] } else { BALANCE_COLUMNS };
        // A file keeps its columns' places, and the screen has no room for those that say nothing.
        let last = |names: &[&str]| {
            let is_shown = |name: &&&str| !is_table || rows.iter().chain(&bridges).any(|row| !row[**name].is_null());
            String::from_iter(names.iter().filter(is_shown).map(|name| format!(" {name}")))
        };
        let marks = last(if is_of_transactions { &["wallet", "negative"] } else { &["negative"] });
        let columns = [columns, if materiality.is_some() { " class value" } else { "" }, &marks].concat();
        let bridges = pick(bridges, &[BRIDGE_COLUMNS[usize::from(is_table)], &marks].concat(), is_table);
        if self.bridges {
            format.print_unwarned(&reply, &bridges)?;
        } else {
            format.print_unwarned(&reply, &pick(rows, &columns, is_table))?;
            if is_table && !bridges.rows.is_empty() {
                format.remark(&format!("From the chain's closing balances to the books':\n{}", table(&bridges)))?;
            }
        }
        format.remark_on_shared_wallets(&reply)?;
        materiality.iter().filter(|it| !it.totals.is_empty()).try_for_each(|it| format.remark(&self.totals(it)))?;
        format.remark(&summary)
    }

    fn summary(&self, reply: &Value) -> String {
        let list = |name: &str| reply[name].as_array().map_or(&[][..], Vec::as_slice);
        let [funds, matched, outside, idle, first, zone, window, until] =
            ["funds", "matched", "outside_period", "need_no_row", "from_block", "zone", "window_days", "until_block"]
                .map(|field| text(&reply[field]));
        let mut summary = format!("Funds: {funds}. Matched: {matched}. Breaks: {}.", list("breaks").len());
        if reply["set_aside"].is_array() {
            let rounded = list("bridges").iter().filter(|bridge| bridge["rounding"] != "0").count();
            summary += &format!(" Set aside: {}.", list("set_aside").len() + rounded);
        }
        // An empty list does not mean that the books are whole: one fund may have been asked about.
        if let absent @ [_, ..] = list("not_in_books") {
            let named = if self.all { absent } else { &absent[..absent.len().min(FEW_FUNDS)] };
            let names = Vec::from_iter(named.iter().map(|name| format!("{:?}", text(name)))).join(", ");
            let rest = if named.len() < absent.len() { ", and more that --all names" } else { "" };
            summary += &format!(" Registered funds not in the books: {}.\nThose are {names}{rest}.", absent.len());
        }
        if !reply["bridges"].is_array() {
            return summary + &behind_first_break(reply).unwrap_or_default();
        }
        format!(
            "The period starts with block {first}. Dates are in {zone}, and the window is {window} days. To get this answer \
             again later, add --until {until}.\nRows dated outside the period: {outside}. Movements that need no row: {idle}.\n\
             {summary}"
        )
    }

    fn totals(&self, materiality: &Materiality) -> String {
        let totals = materiality.totals.iter().map(|total| serde_json::json!(total)).collect();
        let totals = table(&pick(totals, "class count without_price net_value gross_value", true));
        let hint = if self.all { "" } else { " --all lists the others." };
        format!("All differences. Only the material and the unpriced are breaks.{hint}\n{totals}")
    }
}

fn saved(run: &Value) -> String {
    let [register, added, reopened, cleared] = ["register", "added", "reopened", "cleared"].map(|it| text(&run[it]));
    let place = match &Vec::from_iter(run["periods"].as_array().into_iter().flatten().map(text))[..] {
        [] => "as a run of no closed period".into(),
        [period] => format!("for the package of {period}"),
        periods => format!("for the packages of {}", periods.join(" and ")),
    };
    let words = format!(
        "\nSaved in the register {register}, {place}. Added: {added}. Reopened: {reopened}. Cleared: {cleared}."
    );
    let hidden = run["set_aside"].as_u64().filter(|&count| count > 0).map(|count| format!(" Set aside: {count}."));
    let small = (run["material_in_aggregate"] == true).then_some(" The small differences were saved as breaks.");
    let warnings = run["warnings"].as_array().into_iter().flatten().map(|line| format!("\nWARNING: {}", text(line)));
    let said = words + &hidden.unwrap_or_default() + small.unwrap_or_default() + &String::from_iter(warnings);
    if run.is_null() { String::new() } else { said }
}

/// On the screen, values have two places, and whole tokens stand under the plain names of their amounts.
fn pick(mut rows: Vec<Value>, columns: &str, is_table: bool) -> Rows {
    for row in &mut rows {
        (row["asset"], row["note"]) = (asset(row).into(), note(row).into());
        if is_table && row["decimals"].is_null() {
            // Its asset has been marked as being in base units.
            row["decimals"] = 0.into();
        }
        let is_priced = row["count"].is_null() || row["count"] != row["without_price"];
        for field in ["value", "net_value", "gross_value"].into_iter().filter(|_| is_table) {
            row[field] =
                Money::deserialize(&row[field]).ok().filter(|_| is_priced).map(|value| value.in_cents()).into();
        }
        row["lines"] = spaced(&row["lines"]).into();
    }
    let mut picked = Rows::pick(&rows.into(), columns);
    picked.columns.iter_mut().filter(|_| is_table).for_each(|name| *name = name.replace("whole_", ""));
    picked
}

fn spaced(list: &Value) -> String {
    Vec::from_iter(list.as_array().into_iter().flatten().map(text)).join(" ")
}

/// Symbols are not unique, so the start of the address goes with one.
fn asset(row: &Value) -> String {
    let token = row["token"].as_str().unwrap_or_default();
    let name =
        row["symbol"].as_str().zip(token.get(..10)).map_or(token.into(), |(symbol, start)| format!("{symbol} {start}"));
    match row["token_id"].as_str() {
        Some(id) => format!("{name} item {id}"),
        None if row["decimals"].is_null() => format!("{name} (base units)"),
        None => name,
    }
}

fn note(row: &Value) -> String {
    let candidates = &row["candidates"];
    let (lines, hashes) = (spaced(&candidates["lines"]), spaced(&candidates["tx_hashes"]));
    match (row["duplicate_of"].as_u64(), row["movement"].as_str()) {
        _ if !candidates.is_null() => {
            let lines = if lines.is_empty() { lines } else { format!(" lines {lines}") };
            format!("one of {}:{lines} {hashes}", candidates["count"]).trim_end().into()
        }
        _ if row["wallet_not_owned"] == true => "the fund does not own the wallet".into(),
        (Some(line), _) => format!("repeats line {line}"),
        (_, Some(carried @ ("joined" | "left"))) => format!("a wallet {carried}"),
        (_, Some("internal")) => "an internal transfer".into(),
        _ if row["without_hash"] == true => "paired with no hash".into(),
        _ if row["kind"] == "wrong_period" => format!("moved {}", text(&row["time"])),
        _ => String::new(),
    }
}

/// The commands that list the events and the wallets behind a break, at the same block and versions.
fn behind_first_break(reply: &Value) -> Option<String> {
    let [fund, token] = ["fund", "token"].map(|field| reply["breaks"][0][field].as_str());
    // Users' text must not drive the terminal.
    let fund = shlex::try_quote(fund.filter(|fund| !fund.contains(char::is_control))?).ok()?;
    let [block, funds, tokens, decoder] =
        ["block", "funds_version", "tokens_version", "decoder_version"].map(|field| &reply[field]);
    let provisional = if reply["certified"] == true { "" } else { " --provisional" };
    let end_of_options = if fund.trim_start_matches(['\'', '"']).starts_with('-') { "-- " } else { "" };
    let item = reply["breaks"][0]["token_id"].as_str().map(|id| format!(" --token-id {id}")).unwrap_or_default();
    let question = format!(
        "--of-token {}{item} --at {block}{provisional} --funds-version {funds} --tokens-version {tokens} \
         --decoder-version {decoder} {end_of_options}{fund}",
        token?
    );
    Some(format!(
        "\nThe events and the wallets behind the first break:\n  ledgerproof statement --movements {question}\n  \
         ledgerproof holdings --by-wallet {question}"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[test]
    fn a_table_has_the_amounts_of_a_token_that_is_not_listed() {
        let rows =
            vec![json!({"token": "0x01", "chain": "1500"}), json!({"token": "0x02", "chain": "1500", "decimals": 3})];
        assert_eq!(pick(rows, "asset whole_chain", true).rows, [["0x01 (base units)", "1500"], ["0x02", "1.5"]]);
    }
}
