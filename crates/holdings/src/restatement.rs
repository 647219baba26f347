//! What later versions of the lists change in the figures at a closed period's block, and by which corrections.

use crate::overdrafts::Overdrafts;
use crate::{Amount, AsOf, Holdings, HoldingsError, Rules, StatementLine, Subject};
use admission::Account;
use bigdecimal::BigDecimal;
use corvid::{Address, Asset, Height, Span, TokenId};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use holdings_index::definition::{end_of, united};
use itertools::{EitherOrBoth, Itertools};
use ledger::TokenRule;
use serde::Serialize;
use std::collections::BTreeMap;
use std::sync::Arc;
use store::blocking;

const SUBJECTS_AT_ONCE: usize = 8;

/// What a row takes, as it is and as JSON.
const ROW_BYTES: usize = 640;

type Figure = (&'static str, fn(&StatementLine) -> Amount);

const FIGURES: [Figure; 7] = [
    ("opening", |line| line.opening),
    ("in", |line| line.inflow),
    ("out", |line| line.outflow),
    ("joined", |line| line.joined),
    ("left", |line| line.left),
    ("internal", |line| line.internal),
    ("closing", |line| line.closing),
];

/// The figures that add up wallets' balances, and not their transfers.
const BALANCES: [&str; 4] = ["opening", "joined", "left", "closing"];

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Restatements {
    /// By fund, and then by asset.
    pub restatements: Vec<Restatement>,
    pub corrections: Vec<Correction>,
    /// Registered since the close. The period has no figures of them to restate.
    pub new_funds: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Restatement {
    #[serde(flatten)]
    pub subject: Subject,
    pub token: Address,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token_id: Option<TokenId>,
    /// A column of a statement.
    pub figure: &'static str,
    pub closed: Amount,
    pub restated: Amount,
    /// `restated - closed`.
    pub difference: Amount,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub symbol: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub decimals: Option<u8>,
    #[serde(flatten)]
    pub rescaled: Option<Rescaled>,
    /// Either side is a negative balance, or a balance that may hide a wallet's.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub negative: bool,
}

/// What a row also has if its token's decimals have been corrected.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Rescaled {
    /// Those of `closed`. The row's `decimals` are those of `restated`.
    pub closed_decimals: u8,
    /// `restated - closed` in whole tokens, each by its own decimals.
    pub whole_difference: String,
}

impl Rescaled {
    fn of(amounts: [Amount; 2], decimals: [u8; 2]) -> Self {
        let [closed, restated] = [0, 1].map(|side| {
            BigDecimal::new(amounts[side].to_string().parse().expect("it is a whole number"), decimals[side].into())
        });
        Self { closed_decimals: decimals[0], whole_difference: (restated - closed).normalized().to_plain_string() }
    }
}

/// A change to a fund's hold on a wallet within the period's blocks, or to how a token is counted or shown.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Correction {
    pub fund: Option<String>,
    pub wallet: Option<Address>,
    pub token: Option<Address>,
    pub was: String,
    pub now: String,
}

impl Holdings {
    /// Compares the subjects' closing balances under two sets of versions at one block, or with `from_block` their whole
    /// statements. Only a subject that some correction concerns is read. The rows stay charged to `memory`.
    pub async fn restatements(
        self: &Arc<Self>,
        [mut closed, now]: [AsOf; 2],
        subjects: Vec<Subject>,
        from_block: Option<Height>,
        memory: &Account,
    ) -> Result<Restatements, HoldingsError> {
        let rules = |it: &AsOf, decoder| Rules::new(&it.view, it.tokens, decoder);
        let both = [rules(&closed, closed.decoder)?, rules(&now, now.decoder)?];
        // A decoder changes amounts only by its rules, and an earlier one would have history read again.
        if rules(&closed, now.decoder)? == both[0] {
            closed.decoder = now.decoder;
        }
        let (sides, account) = ([closed.clone(), now.clone()], memory.clone());
        let (mut result, concerned) = blocking(move || corrections(&sides, &both, subjects, &account)).await?;
        let figures = &FIGURES[if from_block.is_some() { 0 } else { FIGURES.len() - 1 }..];
        let read = async |as_of: &AsOf, subject: &Subject| {
            let lines = match self.statement(as_of, subject, from_block.unwrap_or(as_of.block + 1)).await {
                // It has been removed since, and so holds nothing.
                Err(HoldingsError::UnknownFund { .. }) => return Ok((Vec::new(), None)),
                statement => statement?.lines,
            };
            let overdrafts = self.asked(as_of, subject).await?.overdrafts(from_block).await?;
            Ok::<_, HoldingsError>((lines, Some(overdrafts)))
        };
        let compare = async |subject: Subject| {
            let (before, after) = futures::try_join!(read(&closed, &subject), read(&now, &subject))?;
            let pairs = before.0.into_iter().merge_join_by(after.0, |a, b| a.asset().cmp(&b.asset()));
            let overdrafts = Vec::from_iter(before.1.into_iter().chain(after.1));
            let of_pair = move |pair| restated(&subject, pair, figures, &overdrafts);
            let rows = blocking(move || pairs.flat_map(of_pair).collect_vec()).await;
            memory.try_take(rows.len() * ROW_BYTES).map_err(|busy| HoldingsError::Busy(busy.to_string()))?;
            Ok::<_, HoldingsError>(rows)
        };
        let comparisons = concerned.into_iter().map(|subject| compare(subject).boxed()).collect_vec();
        result.restatements = stream::iter(comparisons).buffered(SUBJECTS_AT_ONCE).try_concat().await?;
        Ok(result)
    }
}

fn restated(
    subject: &Subject,
    lines: EitherOrBoth<StatementLine>,
    figures: &[Figure],
    overdrafts: &[Overdrafts],
) -> Vec<Restatement> {
    let (before, after) = lines.as_ref().left_and_right();
    let &StatementLine { token, token_id, ref label, .. } = lines.as_ref().reduce(|_, after| after);
    let [was, now] = [before, after].map(|line| line?.label.decimals);
    let corrected = was.zip(now).filter(|(was, now)| was != now);
    let row = |&(figure, of): &Figure| {
        let [closed, restated] = [before, after].map(|line| line.map_or(Amount::ZERO, of));
        let is_hidden =
            || BALANCES.contains(&figure) && overdrafts.iter().any(|it| it.contains(&Asset { token, token_id }));
        let is_shown = [before, after].into_iter().flatten().any(|line| line.label.negative && of(line).is_negative());
        (closed != restated || (corrected.is_some() && closed != Amount::ZERO)).then(|| {
            let (subject, symbol, decimals) = (subject.clone(), label.symbol.clone(), label.decimals);
            Restatement {
                subject,
                token,
                token_id,
                figure,
                closed,
                restated,
                difference: restated - closed,
                symbol,
                decimals,
                rescaled: corrected.map(|decimals| Rescaled::of([closed, restated], decimals.into())),
                negative: is_shown || is_hidden(),
            }
        })
    };
    figures.iter().filter_map(row).collect()
}

/// All but the restatements themselves, and the subjects that may have any. Pure CPU.
fn corrections(
    sides @ [closed, now]: &[AsOf; 2],
    rules: &[Rules; 2],
    subjects: Vec<Subject>,
    memory: &Account,
) -> Result<(Restatements, Vec<Subject>), HoldingsError> {
    let changed = changed_tokens(sides, memory)?;
    let (mut corrections, mut new_funds, mut concerned) = (of_tokens(sides, rules, &changed), Vec::new(), Vec::new());
    let has_new_decimals = changed.iter().any(|token| {
        let [was, now] = sides.each_ref().map(|it| it.view.tokens.get(token, it.tokens));
        was.zip(now).is_some_and(|(was, now)| was.decimals != now.decimals)
    });
    let concerns_all = has_new_decimals || rules[0] != rules[1];
    for subject in subjects {
        let known = corrections.len();
        if let Subject::Fund(name) = &subject {
            match [closed, now].map(|it| it.view.funds.since(name, it.funds)) {
                [None, None] => return Err(HoldingsError::UnknownFund { name: name.clone(), version: now.funds }),
                [None, Some(_)] => {
                    new_funds.push(name.clone());
                    continue;
                }
                [then, since] if then == since => {}
                _ => corrections.extend(of_fund(sides, name)),
            }
        }
        concerned.extend((concerns_all || corrections.len() > known).then_some(subject));
    }
    Ok((Restatements { restatements: Vec::new(), corrections, new_funds }, concerned))
}

/// The keys whose words differ, with those on each side. `absent` stands for a key that a side lacks.
fn differences([was, now]: [BTreeMap<Address, String>; 2], absent: &str) -> Vec<(Address, Correction)> {
    let pairs = was.keys().merge(now.keys()).dedup().map(|key| {
        let [was, now] = [&was, &now].map(|side| side.get(key).map_or(absent, String::as_str).to_owned());
        (*key, Correction { was, now, ..Correction::default() })
    });
    pairs.filter(|(_, correction)| correction.was != correction.now).collect()
}

fn of_fund(sides: &[AsOf; 2], fund: &str) -> impl Iterator<Item = Correction> {
    let owned = |as_of: &AsOf| {
        let holds = united(&as_of.view.funds.get(fund, as_of.funds).map(|(_, holds)| holds).unwrap_or_default());
        let holds = holds.into_iter().filter(|hold| hold.from_block <= as_of.block);
        let spans = holds.map(|hold| (hold.wallet, Span::new(hold.from_block, end_of(&hold).min(as_of.block + 1))));
        let words = |spans: Vec<Span>| spans.iter().map(|it| format!("{} to {}", it.start, it.last())).join(", ");
        spans
            .into_group_map()
            .into_iter()
            .map(|(wallet, all)| (wallet, format!("owned in blocks {}", words(all))))
            .collect()
    };
    let all = differences(sides.each_ref().map(owned), "not owned").into_iter();
    all.map(|(wallet, correction)| Correction { fund: Some(fund.into()), wallet: Some(wallet), ..correction })
}

/// Those that the two versions of the list do not describe alike. Each is charged as a row.
fn changed_tokens(sides: &[AsOf; 2], memory: &Account) -> Result<Vec<Address>, HoldingsError> {
    if sides[0].tokens == sides[1].tokens {
        return Ok(Vec::new());
    }
    let [was, now] = sides.each_ref().map(|it| it.view.tokens.iter(it.tokens));
    let pairs = was.merge_join_by(now, |a, b| a.0.cmp(b.0));
    let changed = pairs.filter(|pair| !matches!(pair, EitherOrBoth::Both(a, b) if a == b));
    let charged = changed.map(|pair| memory.try_take(ROW_BYTES).map(|()| *pair.reduce(|a, _| a).0));
    charged.collect::<Result<_, _>>().map_err(|busy| HoldingsError::Busy(busy.to_string()))
}

fn of_tokens(sides: &[AsOf; 2], rules: &[Rules; 2], changed: &[Address]) -> Vec<Correction> {
    if changed.is_empty() && rules[0] == rules[1] {
        return Vec::new();
    }
    let described = |side: usize| {
        let ruled = rules.iter().flat_map(|it| it.list()).map(|(token, _)| token);
        let describe = |token| Some((token, sides[side].view.tokens.get(&token, sides[side].tokens)?));
        let listed = changed.iter().copied().chain(ruled).filter_map(describe);
        let mut words =
            BTreeMap::from_iter(listed.map(|(token, it)| (token, format!("{}, {} decimals", it.symbol, it.decimals))));
        for (token, rule) in rules[side].list() {
            *words.entry(token).or_insert_with(|| "not listed".into()) += match rule {
                TokenRule::Standard => "",
                TokenRule::Wrapped => ", wrapped",
                TokenRule::NonFungible => ", non_fungible",
                TokenRule::IndexedAmount => ", indexed_amount",
                TokenRule::Unread => ", unread",
            };
        }
        words
    };
    let [was, now] =
        rules.each_ref().map(|it| if it.counts_items() { "items are counted" } else { "items are not counted" });
    let of_items = (was != now).then(|| Correction { was: was.into(), now: now.into(), ..Correction::default() });
    let all = differences([0, 1].map(described), "not listed").into_iter();
    of_items.into_iter().chain(all.map(|(token, correction)| Correction { token: Some(token), ..correction })).collect()
}
