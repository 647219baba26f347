//! Decoder versions: from ABIs to tables, and from raw events to outcomes.

mod names;
mod outcome;
mod rule;
pub(crate) mod text;
pub(crate) mod types;

pub(crate) use outcome::Code;
pub use outcome::{Failure, Outcome, Row};
pub(crate) use rule::{Field, Rule};

use crate::table::Rows;
use crate::{AbiError, Table};
use corvid::{Height, Position, body::Event};
use foldhash::HashMap;
use ledger::{Abi, DecoderVersion, Decoders};
use names::Names;
use parking_lot::Mutex;
use serde_json::Value;
use std::sync::Arc;
use types::Word;

/// The event tables of version 0. Their order is part of the stored format.
const BUILT_IN: [(&str, &str); 5] = [
    ("transfers", "Transfer(address indexed sender, address indexed recipient, uint256 amount)"),
    ("approvals", "Approval(address indexed owner, address indexed spender, uint256 amount)"),
    ("nft_transfers", "Transfer(address indexed sender, address indexed recipient, uint256 indexed token_id)"),
    ("nft_approvals", "Approval(address indexed owner, address indexed spender, uint256 indexed token_id)"),
    ("operator_approvals", "ApprovalForAll(address indexed owner, address indexed operator, bool approved)"),
];

/// Tables that do not come from segments. No event may take their names.
const RESERVED: [&str; 6] = ["books", "funds", "gaps", "query_log", "tokens", "users"];

/// The column that SQL adds to every table of events. No field may take its name.
const RESERVED_COLUMN: &str = "block_time";

/// Decoders kept ready: the active one, the newest, and a few older ones that queries name.
const CACHED_DECODERS: usize = 16;

/// Whatever produces rows. The anti-join does not trust it.
pub trait Decode: Send + Sync {
    /// The rules that the rows are checked against.
    fn rules(&self) -> &Decoder;

    /// Appends a row for each of a block's events, in order.
    fn decode(&self, block: Height, events: &[Event<'_>], rows: &mut Vec<Row>);
}

/// The rules of one decoder version.
///
/// An event goes to the first rule that takes it, and ABIs only append rules. So a later version never changes how an
/// event decodes, nor a table's name or number.
#[derive(Debug)]
pub struct Decoder {
    version: DecoderVersion,
    rules: Vec<Rule>,
    /// The rules whose `topic0` starts with each eight bytes.
    by_prefix: HashMap<u64, Vec<u32>>,
    tables: Vec<Arc<Table>>,
}

impl Decoder {
    /// Validates `abis`, which come after the built-in ERC-20 and ERC-721 events.
    pub fn new<'a>(version: DecoderVersion, abis: impl IntoIterator<Item = &'a Abi>) -> Result<Self, AbiError> {
        let tables: Vec<_> = Table::raw().into_iter().map(Arc::new).collect();
        let mut names = Names::default();
        for name in tables.iter().map(|table| table.name.as_str()).chain(RESERVED) {
            names.take(&[name]);
        }
        let mut decoder = Self { version, rules: Vec::new(), by_prefix: HashMap::default(), tables };
        for (name, declaration) in BUILT_IN {
            let event = alloy_json_abi::Event::parse(declaration).expect("built-in events parse");
            decoder.add(Rule::new(&event).expect("built-in events are valid"), names.take(&[name]), "token");
        }
        for abi in abis {
            let refuse = |cause| AbiError { abi: abi.name.clone(), cause };
            for event in named_events(&abi.json).map_err(refuse)? {
                let rule = Rule::new(&event).map_err(|cause| refuse(format!("event {}: {cause}", event.name)))?;
                if !decoder.candidates(&rule.topic0).any(|(_, known)| known.is_same_as(&rule)) {
                    let name = names.take(&[&event.name, &format!("{}_{}", abi.name, event.name)]);
                    decoder.add(rule, name, "contract");
                }
            }
        }
        Ok(decoder)
    }

    /// A registered version, from a cache.
    pub fn of(decoders: &Decoders, version: DecoderVersion) -> Result<Arc<Self>, AbiError> {
        static CACHE: Mutex<Vec<(Vec<Abi>, Arc<Decoder>)>> = Mutex::new(Vec::new());
        if version > decoders.newest() {
            return Err(AbiError { abi: format!("version {version}"), cause: "it is not registered".into() });
        }
        if let Some((_, decoder)) = CACHE.lock().iter().find(|(abis, _)| abis.iter().eq(decoders.abis(version))) {
            return Ok(decoder.clone());
        }
        let decoder = Arc::new(Self::new(version, decoders.abis(version))?);
        let mut cache = CACHE.lock();
        cache.truncate(CACHED_DECODERS - 1);
        cache.insert(0, (decoders.abis(version).cloned().collect(), decoder.clone()));
        Ok(decoder)
    }

    fn add(&mut self, mut rule: Rule, name: String, emitter: &str) {
        rule.is_shadowed = self.candidates(&rule.topic0).any(|(_, known)| known.topic_count() == rule.topic_count());
        let number = self.rules.len() as u32;
        let mut names = Names::default();
        names.take(&[RESERVED_COLUMN]);
        let mut fields = Table::provenance(emitter);
        fields.extend(rule.fields.iter().cloned());
        fields.iter_mut().for_each(|field| field.name = names.take(&[&field.name]));
        self.tables.push(Arc::new(Table::new(name, Rows::Decoded(number), fields)));
        self.by_prefix.entry(prefix(&rule.topic0)).or_default().push(number);
        self.rules.push(rule);
    }

    pub fn version(&self) -> DecoderVersion {
        self.version
    }

    /// `blocks`, `tx_counts`, `events`, `undecoded`, and then a table for each event.
    pub fn tables(&self) -> &[Arc<Table>] {
        &self.tables
    }

    pub fn table(&self, name: &str) -> Option<&Arc<Table>> {
        self.tables.iter().find(|table| table.name == name)
    }

    /// Each event table's rule, in the order of their numbers.
    pub(crate) fn all_rules(&self) -> &[Rule] {
        &self.rules
    }

    #[inline]
    fn candidates(&self, topic0: &Word) -> impl Iterator<Item = (u32, &Rule)> {
        let numbers = self.by_prefix.get(&prefix(topic0)).map_or(&[][..], Vec::as_slice);
        numbers.iter().map(|&number| (number, &self.rules[number as usize])).filter(|(_, rule)| rule.topic0 == *topic0)
    }

    #[inline]
    pub fn outcome(&self, event: &Event<'_>) -> Outcome {
        event.topics.first().map_or(Outcome::NoAbi, |topic0| first_fit(self.candidates(topic0), event))
    }
}

#[inline]
fn prefix(topic0: &Word) -> u64 {
    u64::from_le_bytes(topic0.as_chunks().0[0])
}

/// The outcome of an event among the rules with its signature. A failure is that of the first with as many topics.
#[inline]
pub(crate) fn first_fit<'a>(rules: impl Iterator<Item = (u32, &'a Rule)>, event: &Event<'_>) -> Outcome {
    let mut outcome = Outcome::NoAbi;
    for (number, rule) in rules {
        match (rule.check(event), outcome) {
            (Ok(()), _) => return Outcome::Decoded(number),
            (Err(failure), Outcome::NoAbi | Outcome::Failed(Failure::TopicCount)) => outcome = Outcome::Failed(failure),
            (Err(_), _) => {}
        }
    }
    outcome
}

impl Decode for Decoder {
    fn rules(&self) -> &Decoder {
        self
    }

    fn decode(&self, block: Height, events: &[Event<'_>], rows: &mut Vec<Row>) {
        rows.extend(events.iter().map(|event| Row {
            position: Position { block, tx_index: event.tx_index, event_index: event.event_index },
            outcome: self.outcome(event),
        }));
    }
}

/// The events of a JSON ABI, or of a compiler's artefact with one under `abi`, in the order that they stand.
///
/// Anonymous events are left out. Nothing in a raw event says that it is one of them, so decoding would be guessing.
fn named_events(json: &str) -> Result<Vec<alloy_json_abi::Event>, String> {
    let file: Value = serde_json::from_str(json.trim_start_matches('\u{feff}'))
        .map_err(|error| format!("it is not JSON: {error}"))?;
    let items = file.get("abi").unwrap_or(&file).as_array().ok_or("it is not a JSON array of ABI items")?;
    let mut events = Vec::new();
    for item in items.iter().filter(|item| item["type"] == "event" && item["anonymous"] != true) {
        let mut item = item.clone();
        item["anonymous"] = false.into();
        let event = serde::Deserialize::deserialize(&item);
        events.push(event.map_err(|error| format!("event {}: {error}", item["name"]))?);
    }
    if events.is_empty() {
        return Err("it declares no event, or only anonymous ones, which have no signature to be known by".into());
    }
    Ok(events)
}
