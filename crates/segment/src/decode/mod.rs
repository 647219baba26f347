//! Decoder versions: from ABIs to tables, and from raw events to outcomes.

mod admission;
mod cache;
mod file;
mod names;
mod outcome;
mod rule;
mod scope;
pub(crate) mod text;
pub(crate) mod types;

pub use names::OtherTable;
pub(crate) use outcome::Code;
pub use outcome::{Failure, Outcome, Row};
pub(crate) use rule::{Field, Rule};
pub(crate) use scope::Right;

use crate::table::Rows;
use crate::{AbiError, Shape, Table};
use corvid::{Address, Height, Position, body::Event};
use foldhash::HashMap;
use ledger::{Abi, DecoderVersion};
use names::Names;
use scope::{Claims, Scope};
use std::{collections::BTreeSet, sync::Arc, sync::LazyLock};
use types::{Padding, Word};

/// The event tables of version 0. Their order is part of the stored format.
const BUILT_IN: [(&str, &str); 5] = [
    ("transfers", "Transfer(address indexed sender, address indexed recipient, uint256 amount)"),
    ("approvals", "Approval(address indexed owner, address indexed spender, uint256 amount)"),
    ("nft_transfers", "Transfer(address indexed sender, address indexed recipient, uint256 indexed token_id)"),
    ("nft_approvals", "Approval(address indexed owner, address indexed spender, uint256 indexed token_id)"),
    ("operator_approvals", "ApprovalForAll(address indexed owner, address indexed operator, bool approved)"),
];

/// The other events that a token's rule may count, as it reads them.
static WRAPPING: LazyLock<[Rule; 2]> = LazyLock::new(|| {
    ["Deposit", "Withdrawal"].map(|name| built_in(&format!("{name}(address indexed holder, uint256 amount)")))
});

/// The names that no event has ever taken. To add one would rename a stored ABI's table, so a new ABI [names its own](file::reserving).
const RESERVED: [&str; 6] = ["books", "funds", "gaps", "query_log", "tokens", "users"];

/// The column that SQL adds to every table of events. No field may take its name.
const RESERVED_COLUMN: &str = "block_time";

/// The most memory that a new version's decoder may take. The text of its ABIs says little about that.
const MOST_DECODER_BYTES: usize = 128 << 20;

/// What a decoder takes for each table, for each of its columns, and for each contract that a rule has an exception for.
const TABLE_BYTES: usize = 1024;
const COLUMN_BYTES: usize = 320;
const BINDING_BYTES: usize = 96;

/// Whatever produces rows. The anti-join does not trust it.
pub trait Decode: Send + Sync {
    /// The rules that the rows are checked against.
    fn rules(&self) -> &Decoder;

    /// Appends a row for each of some events of a block, in order.
    fn decode(&self, block: Height, events: &[Event<'_>], rows: &mut Vec<Row>);

    /// Whether it need be given only a page's first event of a shape, where the rules give them all one outcome.
    fn goes_by_shape(&self) -> bool {
        false
    }
}

/// The rules of one decoder version.
///
/// ABIs only append rules, so a later version never changes a table's name or number. The built-in rules come first, and
/// read every contract but those whose bound ABIs contest them. Among the others, each rule's scope decides.
#[derive(Debug)]
pub struct Decoder {
    version: DecoderVersion,
    rules: Vec<Rule>,
    /// The rules whose `topic0` starts with each eight bytes.
    by_prefix: HashMap<u64, Vec<u32>>,
    tables: Vec<Arc<Table>>,
    /// One for each rule.
    claims: Vec<Claims>,
    /// In the order that they arose. One is refused at registration, but two admins may race, so it is no error here.
    clashes: Vec<Clash>,
    /// False if every ABI was stored by 0.1.0 or 0.2.0, where the first rule that fits takes an event.
    has_scopes: bool,
    contests: Vec<Contest>,
    /// The contracts whose bound ABIs declare each built-in event as it is.
    affirmed: [BTreeSet<Address>; BUILT_IN.len()],
    /// False if every ABI that has one was stored by 0.3.0, where the built-in rule takes the event all the same.
    heeds_contests: bool,
    bytes: usize,
}

/// The nth ABI says that its contracts index other fields of a built-in rule's event, in as many topics.
#[derive(Debug)]
struct Contest {
    abi: usize,
    rule: usize,
    contracts: BTreeSet<Address>,
}

/// An event of the nth ABI that cannot be told from those of a table.
#[derive(Debug)]
struct Clash {
    abi: usize,
    event: String,
    table: String,
}

impl Decoder {
    /// Validates `abis`, which come after the built-in ERC-20 and ERC-721 events.
    pub fn new<'a>(version: DecoderVersion, abis: impl IntoIterator<Item = &'a Abi>) -> Result<Self, AbiError> {
        Self::within(usize::MAX, version, abis)
    }

    /// It fails before it takes much more than `most_bytes`.
    fn within<'a>(
        most_bytes: usize,
        version: DecoderVersion,
        abis: impl IntoIterator<Item = &'a Abi>,
    ) -> Result<Self, AbiError> {
        let tables: Vec<_> = Table::raw().into_iter().map(Arc::new).collect();
        let mut names = Names::default();
        for name in tables.iter().map(|table| table.name.as_str()).chain(RESERVED) {
            names.take(&[name]);
        }
        let (rules, by_prefix, claims, clashes, has_scopes, contests, affirmed, heeds_contests) = Default::default();
        let mut decoder = Self {
            version,
            rules,
            by_prefix,
            tables,
            claims,
            clashes,
            has_scopes,
            contests,
            affirmed,
            heeds_contests,
            bytes: 0,
        };
        for (name, declaration) in BUILT_IN {
            decoder.add(built_in(declaration), names.take(&[name]), "token");
        }
        let mut last = "";
        for (nth, abi) in abis.into_iter().enumerate() {
            decoder.add_abi(nth, abi, &mut names, most_bytes).map_err(|cause| AbiError::invalid(&abi.name, cause))?;
            last = &abi.name;
        }
        if decoder.has_scopes {
            decoder.draw_scopes(most_bytes);
        }
        if decoder.bytes > most_bytes {
            return Err(AbiError::too_large(last, most_bytes));
        }
        if decoder.heeds_contests {
            decoder.contests.iter().for_each(|it| decoder.rules[it.rule].scope.contest(&it.contracts));
        }
        Ok(decoder)
    }

    /// It stops short once it has over `most_bytes`.
    fn add_abi(&mut self, nth: usize, abi: &Abi, names: &mut Names, most_bytes: usize) -> Result<(), String> {
        let file::Registered { events, contracts, contests, reserved } = file::Registered::parse(&abi.json)?;
        names.reserve(reserved);
        let (has_scope, claims) = (contracts.is_some(), Claims::of(contracts.unwrap_or_default()));
        self.has_scopes |= has_scope;
        self.heeds_contests |= contests;
        for event in events {
            self.bytes += claims.bound.len() * BINDING_BYTES;
            if self.bytes > most_bytes {
                break;
            }
            let rule = Rule::new(&event).map_err(|cause| format!("event {}: {cause}", event.name))?;
            let clash = |table: &str| Clash { abi: nth, event: event.name.clone(), table: table.into() };
            if let Some(same) = self.rules[..BUILT_IN.len()].iter().position(|known| known.is_same_as(&rule)) {
                let rival =
                    self.lookalikes(&rule).find(|(number, _)| !self.claims[*number].bound.is_disjoint(&claims.bound));
                self.clashes.extend(rival.map(|(number, _)| clash(&self.table_of(number).name)));
                self.affirmed[same].extend(&claims.bound);
                continue;
            }
            let looks_alike = |known: &Rule| known.topic0 == rule.topic0 && known.topic_count() == rule.topic_count();
            let contested = self.rules[..BUILT_IN.len()].iter().position(looks_alike).filter(|_| !claims.on_all);
            self.contests.extend(contested.map(|rule| Contest { abi: nth, rule, contracts: claims.bound.clone() }));
            let affirmed = contested.filter(|&rule| !self.affirmed[rule].is_disjoint(&claims.bound));
            self.clashes.extend(affirmed.map(|rule| clash(BUILT_IN[rule].0)));
            let is_twin = |known: &Rule| known.is_same_as(&rule) && known.names_fields_as(&rule);
            let is_rival =
                |&(number, known): &(usize, &Rule)| !is_twin(known) && self.claims[number].clash_with(&claims);
            let rival = self.lookalikes(&rule).find(is_rival).map(|(number, _)| self.table_of(number).name.clone());
            self.clashes.extend(rival.map(|table| clash(&table)));
            let shares_table = |known: &Rule| if has_scope { is_twin(known) } else { known.is_same_as(&rule) };
            let known = self.lookalikes(&rule).find(|(_, known)| shares_table(known));
            let (number, is_twin) = match known.map(|(number, known)| (number, is_twin(known))) {
                Some(known) => known,
                None => {
                    let name = names.take(&[&event.name, &format!("{}_{}", abi.name, event.name)]);
                    (self.add(rule, name, "contract"), true)
                }
            };
            self.claims[number].extend(&claims);
            self.claims[number].has_hidden_rival |= !is_twin;
        }
        Ok(())
    }

    fn add(&mut self, mut rule: Rule, name: String, emitter: &str) -> usize {
        rule.is_shadowed = self.candidates(&rule.topic0).any(|(_, known)| known.topic_count() == rule.topic_count());
        let number = self.rules.len() as u32;
        let mut names = Names::default();
        names.take(&[RESERVED_COLUMN]);
        let mut fields = Table::provenance(emitter);
        fields.extend(rule.fields.iter().cloned());
        fields.iter_mut().for_each(|field| field.name = names.take(&[&field.name]));
        self.bytes += TABLE_BYTES + fields.len() * COLUMN_BYTES;
        self.tables.push(Arc::new(Table::new(name, Rows::Decoded(number), fields)));
        self.by_prefix.entry(prefix(&rule.topic0)).or_default().push(number);
        self.rules.push(rule);
        self.claims.push(Claims::default());
        number as usize
    }

    /// The added rules that a raw event of `rule` could be taken for, by their numbers.
    fn lookalikes(&self, rule: &Rule) -> impl Iterator<Item = (usize, &Rule)> {
        let numbered = self.candidates(&rule.topic0).map(|(number, known)| (number as usize, known));
        numbered.filter(|(number, known)| *number >= BUILT_IN.len() && known.topic_count() == rule.topic_count())
    }

    /// The event table with this number, as [`Outcome::Decoded`] gives it.
    pub fn table_of(&self, rule: usize) -> &Table {
        &self.tables[self.tables.len() - self.rules.len() + rule]
    }

    /// It stops short once it has over `most_bytes`.
    fn draw_scopes(&mut self, most_bytes: usize) {
        for own in BUILT_IN.len()..self.rules.len() {
            if self.bytes > most_bytes {
                break;
            }
            let rivals = self.lookalikes(&self.rules[own]).filter(|(number, _)| *number != own);
            let rivals: Vec<&Claims> = rivals.map(|(number, _)| &self.claims[number]).collect();
            let ceded: usize = rivals.iter().map(|rival| rival.bound.len()).sum();
            self.rules[own].scope = Scope::new(&self.claims[own], &rivals);
            self.bytes += ceded * BINDING_BYTES / 2;
        }
    }

    pub fn version(&self) -> DecoderVersion {
        self.version
    }

    /// An estimate of its memory.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// `blocks`, `tx_counts`, `events`, `undecoded`, and then a table for each event.
    pub fn tables(&self) -> &[Arc<Table>] {
        &self.tables
    }

    pub fn table(&self, name: &str) -> Option<&Arc<Table>> {
        self.tables.iter().find(|table| table.name == name)
    }

    /// The contracts whose events look like ERC-20 transfers, and by their ABIs are not. Some may come twice.
    pub fn contested_tokens(&self) -> impl Iterator<Item = Address> {
        let contests = self.contests.iter().filter(|contest| self.heeds_contests && contest.rule == 0);
        contests.flat_map(|contest| contest.contracts.iter().copied())
    }

    /// The contracts whose events look like a wrapped token's deposits or withdrawals, and by their ABIs are not.
    pub fn contested_wrappers(&self) -> impl Iterator<Item = Address> {
        let rivals = WRAPPING.iter().flat_map(|usual| self.lookalikes(usual).filter(|(_, it)| !it.is_same_as(usual)));
        rivals.flat_map(|(number, _)| self.claims[number].bound.iter().copied())
    }

    /// Whether the nth event table takes just the shapes of which it [takes all](Self::takes_all). A boolean needs a look.
    pub(crate) fn is_told_by_shape(&self, table: u32) -> bool {
        BUILT_IN.get(table as usize).is_some_and(|(name, _)| *name != "operator_approvals")
            && self.rules[table as usize].scope.is_for_all()
    }

    /// Whether every event of a shape fits the nth table's rule.
    pub(crate) fn takes_all(&self, table: u32, shape: &Shape) -> bool {
        self.rules[table as usize].fits_all(shape)
    }

    /// The [paddings](Rule::paddings) with which all events of a shape have one outcome: no rule comes into question, or the
    /// first that does takes them all.
    pub(crate) fn paddings(&self, shape: &Shape) -> Option<Vec<(usize, &Padding)>> {
        self.first_rule(shape).map_or(Some(Vec::new()), |rule| rule.paddings(shape).filter(|_| rule.scope.is_for_all()))
    }

    /// Whether the first rule that comes into question takes all events of a shape, if there is one.
    pub(crate) fn decodes_all(&self, shape: &Shape) -> Option<bool> {
        self.first_rule(shape).map(|rule| rule.scope.is_for_all() && rule.fits_all(shape))
    }

    fn first_rule(&self, shape: &Shape) -> Option<&Rule> {
        let mut rules = self.candidates(&shape.topic0).map(|(_, rule)| rule);
        rules.find(|rule| rule.topic_count() == usize::from(shape.topics) || !rule.scope.is_for_all())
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

fn built_in(declaration: &str) -> Rule {
    let event = alloy_json_abi::Event::parse(declaration).expect("built-in events parse");
    Rule::new(&event).expect("built-in events are valid")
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
        let right = rule.scope.right_to(event.contract);
        if right == Right::None {
            continue;
        }
        match (rule.check(event), outcome) {
            (Ok(()), _) if right == Right::Contested => return Outcome::Failed(Failure::Ambiguous),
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

    fn goes_by_shape(&self) -> bool {
        true
    }

    fn decode(&self, block: Height, events: &[Event<'_>], rows: &mut Vec<Row>) {
        rows.extend(events.iter().map(|event| Row {
            position: Position { block, tx_index: event.tx_index, event_index: event.event_index },
            outcome: self.outcome(event),
        }));
    }
}
