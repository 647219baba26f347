//! The unexplained events in groups, each with what would explain it.

use crate::tokens::Tokens;
use crate::unexplained::{Place, SEGMENTS_AT_ONCE, is_named};
use crate::{AsOf, Cursor, Holdings, HoldingsError, MAX_PAGE_ROWS, Rules, Subject};
use admission::Account;
use corvid::token::{Form, MOVING, MOVING_TOPICS, TRANSFER, TRANSFER_BATCH, TRANSFER_SINGLE};
use corvid::{Address, B256, Height, Position, Span, body::Event};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use holdings_index::definition::Definition;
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

/// What it takes to note that a contract is sought in a segment.
const SOUGHT_BYTES: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// An event counts once for each fund that it names.
    pub events: u64,
    /// Both lists have what a rule would explain first, and then the most events.
    pub by_event: Vec<EventGroup>,
    pub by_contract: Vec<ContractGroup>,
}

/// A kind of event, and why it is unexplained.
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
    /// It is an ERC-721 transfer of a contract that also reports in ERC-1155, so whether it is a move of its own is a guess.
    TwoStandards,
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
        lists.iter().try_for_each(|list| as_of.check_start(list.from_block))?;
        let (tokens, bound) = (self.tokens(as_of).await?, as_of.block);
        let (definitions, places) = self.all_places(as_of, &tokens, &lists, memory).await?;
        let wallets =
            definitions.iter().enumerate().flat_map(|(nth, it)| it.stakes.iter().map(move |stake| (stake.wallet, nth)));
        let (rules, owners) = (Rules::new(&as_of.view, as_of.tokens, as_of.decoder)?, wallets.into_group_map());
        let shared = Arc::new((rules, crate::tokens::decoder(&as_of.view, as_of.decoder)?, definitions, owners));
        let pick = move |Position { block, .. }: Position, event: &Event<'_>| {
            let (rules, decoder, definitions, owners) = &*shared;
            let owners = event.names().filter_map(|name| owners.get(&Address::from(name))).flatten().copied();
            let named = BTreeSet::from_iter(owners.filter(|&nth| is_named(&definitions[nth], event, block, bound)));
            let key = || (Address::from(event.contract), diagnose(event, rules, decoder));
            (definitions.is_empty() || !named.is_empty()).then(|| (key(), block, named))
        };
        let read = |place| self.unexplained_at(as_of, tokens.clone(), place, usize::MAX, pick.clone()).boxed();
        let mut reads = stream::iter(places.into_iter().map(read).collect_vec()).buffer_unordered(SEGMENTS_AT_ONCE);
        let are_funds = lists.iter().all(|list| matches!(list.subject, Some(Subject::Fund(_))));
        let mut groups = BTreeMap::<_, (Count, BTreeSet<usize>)>::new();
        while let Some(events) = reads.try_next().await? {
            let known = groups.len();
            for (key, block, named) in events {
                let none = Count { events: 0, funds: 0, first_block: block, last_block: block };
                let (count, funds) = groups.entry(key).or_insert((none, BTreeSet::new()));
                count.events += named.len().max(1) as u64;
                funds.extend(named.into_iter().filter(|_| are_funds));
                count.funds = funds.len() as u64;
                (count.first_block, count.last_block) = (block.min(count.first_block), block.max(count.last_block));
            }
            charge(memory, (groups.len() - known) * GROUP_BYTES)?;
        }
        Ok(Summary::of(as_of, groups.into_iter().map(|(key, (count, _))| (key, count))))
    }

    /// The subjects' definitions, and one place in each segment for all the lists, so that no page is read twice.
    async fn all_places(
        self: &Arc<Self>,
        as_of: &AsOf,
        tokens: &Tokens,
        lists: &[Cursor],
        memory: &Account,
    ) -> Result<(Vec<Arc<Definition>>, Vec<Place>), HoldingsError> {
        let all = Mutex::new(BTreeMap::<Height, (Span, BTreeSet<Address>)>::new());
        let follow = async |mut cursor: Cursor| loop {
            let (definition, places, end) = self.places(as_of, tokens, &cursor, MAX_PAGE_ROWS).await?;
            let mut all = all.lock();
            for (span, contracts) in places {
                let segment = as_of.view.log.segment_at(span.start).map_or(span.start, |it| it.span().start);
                let (whole, sought) = all.entry(segment).or_insert((span, BTreeSet::new()));
                *whole = Span::new(whole.start.min(span.start), whole.end.max(span.end));
                let added = contracts.into_iter().filter(|&contract| sought.insert(contract)).count();
                charge(memory, added * SOUGHT_BYTES)?;
            }
            if end > as_of.block {
                return Ok::<_, HoldingsError>(definition);
            }
            cursor.from_block = end;
        };
        let walks = lists.iter().map(|first| follow(first.clone()).boxed()).collect_vec();
        let found: Vec<_> = stream::iter(walks).buffer_unordered(SUBJECTS_AT_ONCE).try_collect().await?;
        let places = all.into_inner().into_values().map(|(span, sought)| (span, Vec::from_iter(sought)));
        Ok((found.into_iter().flatten().collect(), places.collect()))
    }
}

fn charge(memory: &Account, bytes: usize) -> Result<(), HoldingsError> {
    memory.try_take(bytes).map_err(|busy| HoldingsError::Busy(busy.to_string()))
}

impl Summary {
    fn of(as_of: &AsOf, groups: impl Iterator<Item = ((Address, Diagnosis), Count)>) -> Self {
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

fn diagnose(event: &Event<'_>, rules: &Rules, decoder: &Decoder) -> Diagnosis {
    let (token, topics) = (&Address::from(event.contract), event.topics);
    let topic0 = topics.first().map(B256::from);
    let standard = MOVING_TOPICS.iter().position(|topic| Some(topic) == topics.first()).map(|nth| MOVING[nth]);
    let is_counted_kind = matches!(topics.first(), Some(&(TRANSFER | TRANSFER_SINGLE | TRANSFER_BATCH)));
    let is_contested = || decoder.contested_wrappers().contains(token);
    let (cause, rule) = match (event.form().unwrap_or(Form::Other), rules.of(token).listed) {
        (Form::Other, _) if is_counted_kind => (Cause::Malformed, None),
        (Form::Other, _) => (standard.map_or(Cause::OwnEvent, |_| Cause::OtherStandard), None),
        (Form::Wrapping, TokenRule::Standard) if !is_contested() => (Cause::NeedsRule, Some(TokenRule::Wrapped)),
        (Form::Wrapping, _) | (_, TokenRule::Unread) => (Cause::ConflictingRule, None),
        _ if !rules.counts_items() => (Cause::EarlierVersion, None),
        (form, _) if rules.of(token).may_guess(form) => (Cause::TwoStandards, None),
        _ => (Cause::NeedsRule, Some(TokenRule::Standard)),
    };
    let by_abi = || match decoder.outcome(event) {
        Outcome::Decoded(table) => Some(decoder.table_of(table as usize).name.clone()),
        _ => None,
    };
    Diagnosis { event: standard.map(String::from).or_else(by_abi), topic0, cause, rule }
}
