//! ABI files as people have them, and the form in which the ledger keeps one.

use super::OtherTable;
use corvid::Address;
use serde::Deserialize;
use serde_json::{Value, json, value::RawValue};
use std::collections::{BTreeMap, BTreeSet};

/// The member that marks the registered form. 0.1.0 and 0.2.0 stored each file as it came.
const BOUND_TO: &str = "ledgerproof_contracts";

/// The member of a registered form from which on bound ABIs contest the built-in tables. 0.3.0 let those read every contract.
const CONTESTS: &str = "ledgerproof_contests";

/// The member of a registered form that lists the built-in tables whose names its events would otherwise take.
const RESERVES: &str = "ledgerproof_reserves";

/// How deep in a file an ABI may stand. A compiler's standard output has it at depth 4.
const MAX_DEPTH: usize = 6;

/// An ABI as the ledger keeps it.
pub struct Registered {
    /// In the order that they stand.
    pub events: Vec<alloy_json_abi::Event>,
    /// Those that it is bound to, if any. `None` if an earlier version stored it.
    pub contracts: Option<BTreeSet<Address>>,
    pub contests: bool,
    pub reserved: Vec<String>,
}

impl Registered {
    /// Anonymous events are left out. Nothing in a raw event says that it is one of them, so decoding would be guessing.
    pub fn parse(json: &str) -> Result<Self, String> {
        let file: Value = serde_json::from_str(without_mark(json)).map_err(not_json)?;
        let items = file.get("abi").unwrap_or(&file).as_array().ok_or("it is not a JSON array of ABI items")?;
        let mut events = Vec::new();
        for item in items.iter().filter(|item| is_named_event(item)) {
            let mut item = item.clone();
            item["anonymous"] = false.into();
            events.push(Deserialize::deserialize(&item).map_err(|error| format!("event {}: {error}", item["name"]))?);
        }
        if events.is_empty() {
            return Err("it declares no event, or only anonymous ones, which have no signature to be known by".into());
        }
        let contracts = file.get(BOUND_TO).map(BTreeSet::deserialize).transpose().map_err(not_json)?;
        let reserved = file.get(RESERVES).map(Vec::deserialize).transpose().map_err(not_json)?.unwrap_or_default();
        Ok(Self { events, contracts, contests: file.get(CONTESTS).is_some(), reserved })
    }
}

/// The registered form of the one ABI in `file`: its events, and nothing else of what may be megabytes.
pub fn registered_form(file: &str, contracts: &BTreeSet<Address>) -> Result<String, String> {
    let mut found = Vec::new();
    collect(serde_json::from_str(without_mark(file)).map_err(not_json)?, true, MAX_DEPTH, &mut found);
    if found.is_empty() {
        return Err("it is not a JSON array of ABI items, and has none under `abi` or `result`".into());
    }
    found.iter_mut().for_each(|items| items.retain(is_named_event));
    found.retain(|events| !events.is_empty());
    found.dedup();
    if found.len() > 1 {
        return Err(format!("it holds the ABIs of {} contracts: give each in a file of its own", found.len()));
    }
    Ok(json!({"abi": found.pop().unwrap_or_default(), BOUND_TO: contracts}).to_string())
}

/// A registered form with [`CONTESTS`] added.
pub fn contesting(registered: &str) -> String {
    with_member(registered, CONTESTS, true.into())
}

/// A registered form whose events take the name of no [`OtherTable`].
pub fn reserving(registered: &str) -> String {
    with_member(registered, RESERVES, json!(OtherTable::ALL.map(OtherTable::name)))
}

fn with_member(registered: &str, name: &str, value: Value) -> String {
    let mut form: Value = serde_json::from_str(registered).expect("a registered form is JSON");
    form[name] = value;
    form.to_string()
}

/// Finds ABIs as compilers nest them and as explorers quote them. Syntax trees beside them are skipped, not built.
fn collect(json: &RawValue, may_be_abi: bool, depth: usize, found: &mut Vec<Vec<Value>>) {
    let (text, Some(depth)) = (json.get(), depth.checked_sub(1)) else { return };
    if may_be_abi
        && let Ok(items) = serde_json::from_str::<Vec<Value>>(text)
        && (items.is_empty() || items.iter().any(|item| item["type"].is_string()))
    {
        found.push(items);
    } else if let Ok(members) = serde_json::from_str::<BTreeMap<String, &RawValue>>(text) {
        match members.get("abi").or(members.get("ABI")) {
            Some(abi) => collect(abi, true, depth, found),
            None => members.iter().for_each(|(name, member)| collect(member, name == "result", depth, found)),
        }
    } else if let Ok(items) = serde_json::from_str::<Vec<&RawValue>>(text) {
        items.into_iter().for_each(|item| collect(item, false, depth, found));
    } else if may_be_abi
        && let Ok(quoted) = serde_json::from_str::<String>(text)
        && let Ok(json) = serde_json::from_str(&quoted)
    {
        collect(json, true, depth, found);
    }
}

fn is_named_event(item: &Value) -> bool {
    item["type"] == "event" && item["anonymous"] != true
}

fn without_mark(text: &str) -> &str {
    text.trim_start_matches('\u{feff}')
}

fn not_json(error: serde_json::Error) -> String {
    format!("it is not JSON: {error}")
}
