//! Entries as they are stored: a line of JSON each. They are kept for good, so a field is only ever added, with a default.

use crate::{ByFund, Fate, Funds, Result, require};
use api::MAX_ATTACHED_BYTES;
use corvid::{Address, Asset, B256, Height, Millis, TokenId};
use jiff::Timestamp;
use ledger::workpapers::Topics;
use ledger::{Access, Holder, PeriodName, User};
use reconciliation::{Amount, Money, Policy, transactions::Netting};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error as _};
use std::collections::{BTreeMap, BTreeSet};
use std::{fmt, ops::RangeInclusive, str::FromStr};

/// Of one explanation.
const MAX_NOTE_CHARS: usize = 10_000;
const MAX_EVENTS: usize = 32;
const MAX_FILES: usize = 16;
const MAX_FILE_NAME_BYTES: usize = 200;

#[derive(Serialize, Deserialize)]
pub(crate) struct Entry {
    /// What all attempts at it share.
    pub change: B256,
    /// A digest of what was asked.
    pub request: B256,
    pub by: String,
    /// Who `by` is, in a sign-off. 0.7.0 kept only the name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub holder: Option<Box<Holder>>,
    pub time: Timestamp,
    pub act: Act,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Act {
    /// A reconciliation, as what it changes in its register. It has found the other breaks of its funds as they last stood.
    Run {
        terms: Box<Terms>,
        outcomes: Vec<(BreakId, Outcome)>,
    },
    Explain(Target, Explanation),
    Approve(Target),
    /// An admin accepts these losses.
    GiveUp(Vec<Lost>),
}

/// A file that nobody has.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Lost {
    /// The one that follows this many entries.
    Part(u64),
    /// By its SHA-256.
    Attachment(B256),
}

impl Lost {
    /// The parts, and the attachments.
    pub(crate) fn split(files: &[Self]) -> (Vec<u64>, Vec<B256>) {
        let (mut parts, mut attachments) = (Vec::new(), Vec::new());
        for file in files {
            match *file {
                Self::Part(before) => parts.push(before),
                Self::Attachment(sha256) => attachments.push(sha256),
            }
        }
        (parts, attachments)
    }
}

/// What a run has made of a break.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Opened(Finding),
    /// It goes on as it stands in the run that is this entry.
    Kept(u64, Finding),
    /// The same under a new version, since a sign-off would now reach another package than before.
    Moved(u64, Finding),
    /// The run that is this entry had found it. A package's last such run need not be the register's, so there may be two.
    Gone(u64, Fate),
    /// What 0.7.0 stored, whether it had taken the break for cleared or not.
    #[serde(rename = "set_aside", alias = "cleared")]
    Unproved,
    /// It lies outside what was compared, and stays with the run before.
    Passed,
}

impl Outcome {
    pub(crate) fn finding(&self) -> Option<&Finding> {
        match self {
            Self::Opened(finding) | Self::Kept(_, finding) | Self::Moved(_, finding) => Some(finding),
            Self::Gone(..) | Self::Unproved | Self::Passed => None,
        }
    }
}

/// A break, in the run that is the entry `run`. The rest is what its author saw, in case earlier entries are lost.
#[derive(Serialize, Deserialize)]
pub struct Target {
    pub(crate) id: BreakId,
    pub(crate) run: u64,
    pub(crate) register: PeriodName,
    pub(crate) fund: String,
    pub(crate) block: Height,
    /// 0.7.0 kept neither this, nor the entry of the explanation that stood.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) difference: Option<Amount>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) explanation: Option<u64>,
}

impl Act {
    /// [`Entry::holder`], if `author` does this.
    pub(crate) fn holder(&self, author: &User, access: &Access) -> Option<Box<Holder>> {
        matches!(self, Self::Explain(..) | Self::Approve(_)).then(|| access.holder_of(author).into())
    }

    pub(crate) fn register(&self) -> Option<PeriodName> {
        match self {
            Self::Run { terms, .. } => Some(terms.register),
            Self::Explain(target, _) | Self::Approve(target) => Some(target.register),
            Self::GiveUp(_) => None,
        }
    }

    pub(crate) fn topics(&self) -> Topics {
        let (funds, block) = match self {
            Self::Run { terms, .. } => (Vec::from_iter(terms.funds.iter()), terms.basis.block),
            Self::Explain(target, _) | Self::Approve(target) => (vec![&*target.fund], target.block),
            Self::GiveUp(_) => return Topics::default(),
        };
        let mut topics = Topics { blocks: Some((block, block)), ..Topics::default() };
        self.register().inspect(|&name| topics.registers.add(&crate::registers::key(name)));
        funds.into_iter().for_each(|fund| topics.funds.add(fund));
        topics
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Compared {
    Balances,
    Transactions,
}

/// The side of the chain that a run has compared. What is said of a break belongs to one of these.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Basis {
    pub block: Height,
    pub block_hash: B256,
    pub compared: Compared,
    /// Of transactions.
    pub from_block: Option<Height>,
    /// Of transactions: the moments that were named as its edges. They decide which of the books' rows are compared.
    pub cut_offs_ms: [Option<Millis>; 2],
    pub funds_version: u64,
    pub tokens_version: u64,
    pub decoder_version: u64,
}

impl Basis {
    /// That of the balances at its end.
    pub fn of_balances(self) -> Self {
        Self { compared: Compared::Balances, from_block: None, cut_offs_ms: [None; 2], ..self }
    }
}

/// What a run compared, and how.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    /// It has the form of a period's name.
    pub register: PeriodName,
    pub basis: Basis,
    /// It says nothing of any other fund.
    pub funds: Funds,
    /// Of transactions: the moments whose rows it has compared.
    pub booked_ms: Option<RangeInclusive<Millis>>,
    /// Of transactions: the last block in which a movement was looked for.
    pub until_block: Option<Height>,
    /// Whether the user stated all its bounds.
    pub is_final: bool,
    pub books_sha256: B256,
    /// Unless the comparison was exact.
    pub policy: Option<Policy>,
    pub method: Method,
    /// The funds that it has compared wallet by wallet.
    pub by_wallet: Funds,
    /// How many differences of each fund the policy has set aside.
    pub set_aside: ByFund<u64>,
    /// Whether the small differences together reach the threshold. They are then saved as breaks.
    pub is_material_in_aggregate: bool,
    /// If so, each fund's part of their gross value. 0.7.0 did not keep that.
    #[serde(default, skip_serializing_if = "ByFund::is_empty")]
    pub small_values: ByFund<Money>,
    /// In how many of a fund's assets and wallets it has set aside rounding that adds up to nothing. `set_aside` lacks those.
    #[serde(default, skip_serializing_if = "ByFund::is_empty")]
    pub cancelled_rounding: ByFund<u64>,
    /// Its other warnings, each without its count, and with the funds that it is about. 0.7.0 did not keep them.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub warnings: BTreeMap<String, Funds>,
    /// How many disputes had been resolved when it was saved. 0.7.0 did not keep that.
    pub resolved_disputes: Option<usize>,
}

/// The choices that decide which differences can show at all.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Method {
    pub window_days: Option<u16>,
    pub zone: Option<String>,
    pub netting: Option<Netting>,
    /// The request's other parameters that say how to read the books, such as `date_order=dmy`.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub reading: BTreeSet<String>,
}

impl Method {
    /// Without what the user typed. A title, a heading or a sheet may name any client, even one that was not compared.
    pub(crate) fn without_texts(&self) -> Self {
        let shown = |option: &String| match option.split_once('=') {
            Some(("unit" | "date_order" | "exact_digits", _)) | None => option.clone(),
            Some((name, _)) => name.into(),
        };
        Self { reading: self.reading.iter().map(shown).collect(), ..self.clone() }
    }
}

impl Terms {
    /// Whether the small differences of just some funds reach the threshold, if that is known.
    pub(crate) fn is_material_for(&self, is_chosen: impl Fn(&str) -> bool) -> Option<bool> {
        if self.is_material_in_aggregate && self.is_of_0_7() {
            return self.funds.iter().all(is_chosen).then_some(true);
        }
        let value: Money = self.small_values.iter().filter(|it| is_chosen(it.0)).map(|it| it.1).sum();
        let reaches = self.policy.as_ref().is_some_and(|policy| policy.is_reached_by(&value));
        Some(reaches)
    }

    /// Whether it may have set rounding aside with no trace, as 0.7.0 did with that of transactions.
    pub(crate) fn may_hide_rounding(&self) -> bool {
        let is_rounded = self.policy.as_ref().is_some_and(|policy| policy.places.is_some());
        is_rounded && self.may_hide_warnings()
    }

    /// Whether it may have given warnings that it has not kept, and that the certificates of its balances do not have.
    pub(crate) fn may_hide_warnings(&self) -> bool {
        self.basis.compared == Compared::Transactions && self.is_of_0_7()
    }

    fn is_of_0_7(&self) -> bool {
        self.resolved_disputes.is_none()
    }

    /// Whether it has compared all the blocks and dates that an earlier run did.
    pub(crate) fn covers(&self, earlier: &Self) -> bool {
        let has_dates = |(own, other): (&RangeInclusive<_>, &RangeInclusive<_>)| {
            own.contains(other.start()) && own.contains(other.end())
        };
        self.basis.from_block <= earlier.basis.from_block
            && earlier.basis.block <= self.basis.block
            && self.booked_ms.as_ref().zip(earlier.booked_ms.as_ref()).is_none_or(has_dates)
    }
}

/// A break as one run found it. Its fields are those of the reconciliation's reply.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Finding {
    pub fund: Box<str>,
    pub token: Address,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token_id: Option<Box<TokenId>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wallet: Option<Address>,
    pub kind: Box<str>,
    pub books: Amount,
    pub chain: Amount,
    pub difference: Amount,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub symbol: Option<Box<str>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub decimals: Option<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value: Option<Box<Money>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lines: Vec<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub date: Option<Box<str>>,
    /// When the date of its row begins, even if another row could stand in its place.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub booked_ms: Option<Millis>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tx_hash: Option<Box<B256>>,
    /// Whether that hash is in the books, and not only the movement's.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub hash_is_booked: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub block: Option<Height>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub event_index: Option<u32>,
    /// The transactions that it may be about, if that cannot be told.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub candidates: Vec<B256>,
}

impl Finding {
    pub fn asset(&self) -> Asset {
        Asset { token: self.token, token_id: self.token_id.as_deref().copied() }
    }

    /// Whether it is about one movement. A duplicate only names that of the row which it repeats.
    pub fn has_movement(&self) -> bool {
        self.block.is_some() && &*self.kind != "duplicate"
    }

    /// Whether only the edge of a period, between its row and its movement, makes it a break.
    pub(crate) fn is_of_edge(&self) -> bool {
        &*self.kind == "wrong_period"
    }

    /// Whether what was said of it also holds for a later finding of the same subject.
    pub(crate) fn is_as(&self, later: &Self) -> bool {
        // The row's date is what is wrong with such a break. It is unknown if another row could stand in its place.
        let is_redated =
            self.is_of_edge() && self.date.is_some() && later.date.is_some() && self.booked_ms != later.booked_ms;
        self.difference == later.difference && !is_redated
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Explanation {
    pub note: String,
    pub events: Vec<EventId>,
    pub files: Vec<Attachment>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attachment {
    pub name: String,
    pub bytes: u64,
    pub sha256: B256,
}

impl Explanation {
    pub fn check_counts(events: usize, files: usize) -> Result<()> {
        require!(events <= MAX_EVENTS, Limit, "an explanation may name {MAX_EVENTS} events");
        require!(files <= MAX_FILES, Limit, "an explanation may have {MAX_FILES} files");
        Ok(())
    }

    /// Refuses what is empty or too large.
    pub fn check(note: &str, files: &[Attachment]) -> Result<()> {
        require!(!note.trim().is_empty(), Invalid, "an explanation needs a note");
        require!(!note.contains('\0'), Invalid, "a note is text, and cannot have a NUL character");
        require!(note.chars().count() <= MAX_NOTE_CHARS, Limit, "a note may have {MAX_NOTE_CHARS} characters");
        let (bytes, mib) = (files.iter().map(|file| file.bytes).sum::<u64>(), MAX_ATTACHED_BYTES >> 20);
        require!(bytes <= MAX_ATTACHED_BYTES as u64, Limit, "an explanation's files may have {mib} MiB together");
        for (nth, Attachment { name, bytes, .. }) in files.iter().enumerate() {
            let is_plain = !name.contains(|c: char| api::is_active(c) || "/\\".contains(c));
            require!(
                is_plain && !name.trim_matches(['.', ' ']).is_empty() && name.len() <= MAX_FILE_NAME_BYTES,
                Invalid,
                "a file's name has 1 to {MAX_FILE_NAME_BYTES} bytes, and no slash or control character"
            );
            require!(*bytes > 0, Invalid, "the file {name:?} is empty");
            require!(files[..nth].iter().all(|other| other.name != *name), Invalid, "two files are named {name:?}");
        }
        Ok(())
    }
}

/// Breaks are numbered from 1, in the order in which the cluster first found them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BreakId(pub(crate) usize);

impl fmt::Display for BreakId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "B-{}", self.0)
    }
}

impl FromStr for BreakId {
    type Err = &'static str;

    fn from_str(text: &str) -> std::result::Result<Self, Self::Err> {
        let number = text.strip_prefix("B-").or(text.strip_prefix("b-")).and_then(|digits| digits.parse().ok());
        number.filter(|&number| number > 0).map(Self).ok_or("the ID of a break has the form B-17")
    }
}

/// Where an event is in the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EventId {
    pub block: Height,
    pub tx_index: u32,
    pub event_index: u32,
}

impl fmt::Display for EventId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}/{}", self.block, self.tx_index, self.event_index)
    }
}

impl FromStr for EventId {
    type Err = &'static str;

    fn from_str(text: &str) -> std::result::Result<Self, Self::Err> {
        let parse = || {
            let (block, (tx, event)) = text.split_once('/').and_then(|(a, rest)| Some((a, rest.split_once('/')?)))?;
            Some(Self { block: block.parse().ok()?, tx_index: tx.parse().ok()?, event_index: event.parse().ok()? })
        };
        parse().ok_or("an event has the form BLOCK/TX_INDEX/EVENT_INDEX, such as 167/0/2")
    }
}

macro_rules! as_text {
    ($($name:ident),*) => {$(
        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, out: S) -> std::result::Result<S::Ok, S::Error> {
                out.collect_str(self)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(input: D) -> std::result::Result<Self, D::Error> {
                String::deserialize(input)?.parse().map_err(D::Error::custom)
            }
        }
    )*};
}
as_text!(BreakId, EventId);
