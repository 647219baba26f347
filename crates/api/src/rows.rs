//! The rows of a JSON reply, as the command line prints them and the console exports them.

use anyhow::Result;
use corvid::{Address, Asset, Height, TokenId};
use serde::{Deserialize, Serialize};
use serde_json::Value;

pub const MOVEMENT_COLUMNS: &str = "block tx_index event_index kind token amount balance symbol sender recipient \
    tx_hash token_id time whole_amount whole_balance wallet_count wallets negative movement_id";
pub const WALLET_COLUMNS: &str =
    "wallet token symbol whole_amount amount decimals undecoded unexplained token_id negative";
pub const BREAK_COLUMNS: &str = "id register compared run_block period fund token token_id symbol wallet kind state whole_books \
    whole_chain whole_difference books chain difference value date tx_hash block version opened_at note events \
    explained_by explained_at approved_by approved_at";

/// What a list in pages is narrowed to.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Narrowed {
    token: Option<Address>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    token_id: Option<TokenId>,
    from_block: Height,
}

impl Narrowed {
    /// `None` for the whole list.
    pub fn to(only: Option<Asset>, from_block: Height) -> Option<Self> {
        let (token, token_id) = (only.map(|it| it.token), only.and_then(|it| it.token_id));
        Some(Self { token, token_id, from_block }).filter(|it| *it != Self::default())
    }

    /// What it adds to the heading of a CSV file.
    pub fn in_heading(self) -> String {
        let token = self.token.map(|token| format!("; only {}", Asset { token, token_id: self.token_id }));
        token.into_iter().chain((self.from_block > 0).then(|| format!("; from block {}", self.from_block))).collect()
    }
}

pub struct Rows {
    pub columns: Vec<String>,
    pub rows: Vec<Vec<Value>>,
}

impl Rows {
    /// The fields named by `columns`, with spaces between, of each object in a list, or of a lone object.
    ///
    /// `whole_FIELD` is that amount in whole tokens, and is empty if the token's decimals are unknown. An object
    /// may give that itself, or give the field its own `FIELD_decimals`.
    pub fn pick(objects: &Value, columns: &str) -> Self {
        let cell = |object: &Value, column: &str| match column.strip_prefix("whole_") {
            Some(field) if object.get(column).is_none() => {
                let own = object
                    .as_object()
                    .into_iter()
                    .flatten()
                    .find(|(name, _)| name.strip_suffix("_decimals") == Some(field));
                let decimals = own.map_or(&object["decimals"], |(_, decimals)| decimals);
                object[field].as_str().zip(decimals.as_u64()).map(in_whole_tokens).into()
            }
            _ => object[column].clone(),
        };
        let row = |object: &Value| columns.split(' ').map(|column| cell(object, column)).collect();
        let objects = objects.as_array().map_or(std::slice::from_ref(objects), Vec::as_slice);
        Self { columns: columns.split(' ').map(String::from).collect(), rows: objects.iter().map(row).collect() }
    }

    /// The start of a CSV file with these columns, and the bound if `reply` names one.
    pub fn csv_heading(&self, reply: &Value) -> Result<crate::Csv> {
        let bound = names_bound(reply).then(|| ledger::Stamp::deserialize(reply)).transpose()?;
        let narrowed = Option::<Narrowed>::deserialize(&reply["narrowed"])?.unwrap_or_default();
        let items = if reply["omits_items"] == true { "; without items" } else { "" };
        Ok(crate::Csv::narrowed(&self.columns, bound, &(narrowed.in_heading() + items)))
    }

    /// Returns what the file has gained since it was last added to.
    pub fn add_to(&self, csv: &mut crate::Csv) -> bytes::Bytes {
        self.rows.iter().for_each(|row| csv.row(row.iter().map(text)));
        csv.take()
    }
}

/// With every digit, and no trailing zero.
pub fn in_whole_tokens((amount, decimals): (&str, u64)) -> String {
    let (sign, digits) = amount.split_at(usize::from(amount.starts_with('-')));
    let digits = format!("{digits:0>width$}", width = decimals as usize + 1);
    let (whole, fraction) = digits.split_at(digits.len() - decimals as usize);
    format!("{sign}{whole}{}", format!(".{fraction}").trim_end_matches(['0', '.']))
}

pub fn names_bound(reply: &Value) -> bool {
    reply["certified"].is_boolean() && !reply["block"].is_null()
}

pub fn text(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) => text.clone(),
        Value::Array(items) if items.iter().all(Value::is_string) => {
            items.iter().map(text).collect::<Vec<_>>().join(", ")
        }
        other => other.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whole_tokens_keep_every_digit() {
        for (amount, decimals, whole) in [
            ("2500000000", 6, "2500"),
            ("-1", 18, "-0.000000000000000001"),
            ("0", 6, "0"),
            ("100", 0, "100"),
            ("1050", 3, "1.05"),
        ] {
            assert_eq!(in_whole_tokens((amount, decimals)), whole);
        }
    }
}
