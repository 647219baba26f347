//! The unexplained events in groups, each with what would explain it.

use crate::{AsOf, Cursor, Holdings, HoldingsError, MAX_PAGE_ROWS, Rules, Subject, UnexplainedEvent};
use admission::Account;
use corvid::token::{Form, MOVING, MOVING_TOPICS, TRANSFER, TRANSFER_BATCH, TRANSFER_SINGLE};
use corvid::{Address, B256, Height, body::Event};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use ledger::TokenRule;
use parking_lot::Mutex;
use segment::{Decoder, Outcome};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const SUBJECTS_AT_ONCE: usize = 8;

/// What a group takes as it is gathered, sorted and written out.
const GROUP_BYTES: usize = 1 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// An event counts once for each fund that it names.
    pub events: u64,
    /// Both lists have what a rule would explain first, and then the most events.
    pub by_event: Vec<EventGroup>,
    pub by_contract: Vec<ContractGroup>,
}

/// A kind of event, and why it is in no balance.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Diagnosis {
    /// A standard's signature, or else the SQL table that an ABI gives it.
    pub event: Option<String>,
    /// `None` for an event with no topics.
    pub topic0: Option<B256>,
    pub cause: Cause,
    /// The rule in the tokens file that would put these events in a balance.
    pub rule: Option<TokenRule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    NeedsRule,
    /// The version of the token list is one of 0.4.0 or earlier, which counts no items.
    EarlierVersion,
    /// The contract's bound ABI gives the event another layout, or the rule that it needs would undo its present one.
    ConflictingRule,
    /// It has the signature of a transfer that is counted, and not its layout.
    Malformed,
    /// It is of a standard that no rule reads.
    OtherStandard,
    /// It is of no standard.
    OwnEvent,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventGroup {
    #[serde(flatten)]
    pub diagnosis: Diagnosis,
    pub events: u64,
    pub contracts: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContractGroup {
    pub token: Address,
    pub symbol: Option<String>,
    #[serde(flatten)]
    pub diagnosis: Diagnosis,
    #[serde(flatten)]
    pub count: Count,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Count {
    pub events: u64,
    /// How many of the funds that were asked about they name.
    pub funds: u64,
    pub first_block: Height,
    pub last_block: Height,
}

impl Holdings {
    /// Sums up the lists of [`Self::unexplained`] that start at these cursors. The groups stay charged to `memory`.
    pub async fn summarise(
        self: &Arc<Self>,
        as_of: &AsOf,
        lists: Vec<Cursor>,
        memory: &Account,
    ) -> Result<Summary, HoldingsError> {
        let (rules, groups) = (Rules::new(&as_of.view, as_of.tokens, as_of.decoder)?, Mutex::new(BTreeMap::new()));
        let decoder = holdings_index::scan::decoder(&as_of.view, as_of.decoder)?;
        let read = async |first: Cursor| {
            let (is_fund, mut named) = (matches!(first.subject, Some(Subject::Fund(_))), BTreeSet::new());
            let mut next = Some(first);
            while let Some(cursor) = next {
                let page = self.unexplained(as_of, &cursor, MAX_PAGE_ROWS).await?;
                let groups = &mut *groups.lock();
                let known = groups.len();
                for event @ &UnexplainedEvent { token, block, .. } in &page.events {
                    let key = (token, diagnose(event, &rules, &decoder));
                    let none = Count { events: 0, funds: 0, first_block: block, last_block: block };
                    let count: &mut Count = groups.entry(key.clone()).or_insert(none);
                    count.events += 1;
                    count.funds += u64::from(is_fund && named.insert(key));
                    (count.first_block, count.last_block) = (block.min(count.first_block), block.max(count.last_block));
                }
                let more = (groups.len() - known) * GROUP_BYTES;
                memory.try_take(more).map_err(|busy| HoldingsError::Busy(busy.to_string()))?;
                next = page.next.as_deref().map(str::parse).transpose()?;
            }
            Ok::<_, HoldingsError>(())
        };
        let reads = lists.into_iter().map(|first| read(first).boxed()).collect_vec();
        stream::iter(reads).buffer_unordered(SUBJECTS_AT_ONCE).try_collect::<()>().await?;
        Ok(Summary::of(as_of, groups.into_inner()))
    }
}

impl Summary {
    fn of(as_of: &AsOf, groups: BTreeMap<(Address, Diagnosis), Count>) -> Self {
        let (mut by_contract, mut kinds) = (Vec::new(), BTreeMap::<Diagnosis, (u64, u64)>::new());
        for ((token, diagnosis), count) in groups {
            let (events, contracts) = kinds.entry(diagnosis.clone()).or_default();
            (*events, *contracts) = (*events + count.events, *contracts + 1);
            let symbol = as_of.view.tokens.get(&token, as_of.tokens).map(|listed| listed.symbol.clone());
            by_contract.push(ContractGroup { token, symbol, diagnosis, count });
        }
        let by_event =
            kinds.into_iter().map(|(diagnosis, (events, contracts))| EventGroup { diagnosis, events, contracts });
        let by_event = by_event.sorted_by_key(|it| (it.diagnosis.rule.is_none(), Reverse(it.events))).collect_vec();
        by_contract.sort_by_key(|it| (it.diagnosis.rule.is_none(), Reverse(it.count.events)));
        Self { events: by_event.iter().map(|it| it.events).sum(), by_event, by_contract }
    }
}

fn diagnose(
    UnexplainedEvent { token, topics, data, tx_hash, .. }: &UnexplainedEvent,
    rules: &Rules,
    decoder: &Decoder,
) -> Diagnosis {
    let (topic0, topics) = (topics.first().copied(), topics.iter().map(|topic| topic.0).collect_vec());
    let event = Event { tx_index: 0, event_index: 0, tx_hash: &tx_hash.0, contract: &token.0.0, topics: &topics, data };
    let standard = MOVING_TOPICS.iter().position(|topic| Some(topic) == topics.first()).map(|nth| MOVING[nth]);
    let is_counted_kind = matches!(topics.first(), Some(&(TRANSFER | TRANSFER_SINGLE | TRANSFER_BATCH)));
    let is_contested = || decoder.contested_wrappers().contains(token);
    let (cause, rule) = match (event.form().unwrap_or(Form::Other), rules.of(token).listed) {
        (Form::Other, _) if is_counted_kind => (Cause::Malformed, None),
        (Form::Other, _) => (standard.map_or(Cause::OwnEvent, |_| Cause::OtherStandard), None),
        (Form::Wrapping, TokenRule::Standard) if !is_contested() => (Cause::NeedsRule, Some(TokenRule::Wrapped)),
        (Form::Wrapping, _) | (_, TokenRule::Unread) => (Cause::ConflictingRule, None),
        _ if !rules.counts_items() => (Cause::EarlierVersion, None),
        _ => (Cause::NeedsRule, Some(TokenRule::Standard)),
    };
    let by_abi = || match decoder.outcome(&event) {
        Outcome::Decoded(table) => Some(decoder.tables()[table as usize].name.clone()),
        _ => None,
    };
    Diagnosis { event: standard.map(String::from).or_else(by_abi), topic0, cause, rule }
}
