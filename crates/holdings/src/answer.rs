//! The answers, as they are sent to clients. The caller adds the bound.

use crate::Amount;
use corvid::{Address, Asset, B256, Height, TokenId};
use jiff::Timestamp;
use ledger::{TokenRule, warning::Warning};
use reconciliation::{Assessment, Materiality};
use serde::{Deserialize, Serialize};
use std::ops::Not;

/// What the token list says of a row's token, and the marks of both.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub symbol: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub decimals: Option<u8>,
    /// Unless it is the standard one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rule: Option<TokenRule>,
    #[serde(flatten)]
    pub marks: Marks,
    /// The row has a balance below zero, or one of its wallets has, and not the zero address. So events are missing or misread.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub negative: bool,
}

/// Which of the events in [`Warnings`] a token has emitted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    #[serde(default, skip_serializing_if = "Not::not")]
    pub undecoded: bool,
    #[serde(default, skip_serializing_if = "Not::not")]
    pub unexplained: bool,
}

impl Marks {
    pub fn any(self) -> bool {
        self.undecoded || self.unexplained
    }
}

/// The events through the bound that may have moved a balance and are in none, and the balances that are impossible.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warnings {
    pub undecoded: Undecoded,
    pub unexplained: Unexplained,
    /// How many rows are marked `negative`, and how many would be if they were shown: a sum of zero, or one with no break.
    pub negative_balances: u64,
}

impl Warnings {
    /// Takes in those of other tokens, or of other wallets.
    pub fn add(&mut self, other: &Warnings) {
        self.add_wallets(other);
        self.undecoded.tokens += other.undecoded.tokens;
        self.unexplained.tokens += other.unexplained.tokens;
        self.negative_balances += other.negative_balances;
    }

    /// The same without the counts of tokens and of balances.
    pub fn add_wallets(&mut self, other: &Warnings) {
        self.undecoded.wallet_events += other.undecoded.wallet_events;
        self.unexplained.wallet_events += other.unexplained.wallet_events;
    }

    /// Each of an answer's tokens is counted once.
    pub fn count_token(&mut self, marks: Marks) {
        self.undecoded.tokens += u64::from(marks.undecoded);
        self.unexplained.tokens += u64::from(marks.unexplained);
    }

    pub fn count_negative<'a>(&mut self, rows: impl Iterator<Item = &'a Label>) {
        self.negative_balances += rows.filter(|row| row.negative).count() as u64;
    }

    pub fn list(&self) -> [Warning; 5] {
        [
            Warning::NegativeBalances(self.negative_balances),
            Warning::UnexplainedEvents(self.unexplained.wallet_events),
            Warning::UnexplainedTokens(self.unexplained.tokens),
            Warning::UndecodedEvents(self.undecoded.wallet_events),
            Warning::UndecodedTokens(self.undecoded.tokens),
        ]
    }
}

/// Tokens' events that are not on the list of harmless ones, and that the token's rule puts in no balance or counts by a guess.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unexplained {
    /// How many name one of the answer's wallets.
    pub wallet_events: u64,
    /// How many of the answer's tokens have emitted any. Their rows are marked `unexplained`.
    pub tokens: u64,
    /// The version of the lists of standard and of harmless events.
    pub harmless_version: u64,
}

impl Default for Unexplained {
    fn default() -> Self {
        Self { wallet_events: 0, tokens: 0, harmless_version: corvid::token::HARMLESS_VERSION }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnexplainedEvents {
    /// In chain order.
    pub events: Vec<UnexplainedEvent>,
    /// The cursor of the next page, or `None` after the last.
    pub next: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnexplainedEvent {
    pub block: Height,
    pub tx_index: u32,
    pub event_index: u32,
    pub tx_hash: B256,
    pub token: Address,
    pub topics: Vec<B256>,
    pub data: alloy_primitives::Bytes,
}

/// Events that no ABI decodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Undecoded {
    /// How many name one of the answer's wallets in a topic.
    pub wallet_events: u64,
    /// How many of the answer's tokens have emitted any. Their rows are marked `undecoded`.
    pub tokens: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Balances {
    /// By asset, without zero balances.
    pub holdings: Vec<Holding>,
    #[serde(flatten)]
    pub warnings: Warnings,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BalancesPage {
    pub holdings: Vec<Holding>,
    /// The cursor of the next page, or `None` after the last.
    pub next: Option<String>,
    #[serde(flatten)]
    pub warnings: Warnings,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub token: Address,
    /// Of an ERC-721 or ERC-1155 item.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token_id: Option<TokenId>,
    pub amount: Amount,
    #[serde(flatten)]
    pub label: Label,
}

impl Holding {
    pub fn asset(&self) -> Asset {
        Asset { token: self.token, token_id: self.token_id }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WalletsPage {
    /// By wallet and then asset, without zero balances.
    pub holdings: Vec<WalletHolding>,
    /// The cursor of the next page, or `None` after the last.
    pub next: Option<String>,
    #[serde(flatten)]
    pub warnings: Warnings,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WalletHolding {
    pub wallet: Address,
    #[serde(flatten)]
    pub holding: Holding,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementPage {
    #[serde(flatten)]
    pub statement: Statement,
    /// The cursor of the next page, or `None` after the last.
    pub next: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// The period's first block. Its last is the bound.
    pub from_block: Height,
    /// By asset: those with a balance or a movement.
    pub lines: Vec<StatementLine>,
    #[serde(flatten)]
    pub warnings: Warnings,
}

/// `opening + in - out + joined - left = closing`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementLine {
    pub token: Address,
    /// Of an ERC-721 or ERC-1155 item.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token_id: Option<TokenId>,
    pub opening: Amount,
    #[serde(rename = "in")]
    pub inflow: Amount,
    #[serde(rename = "out")]
    pub outflow: Amount,
    /// The balances that wallets brought with them.
    pub joined: Amount,
    /// The balances that wallets took with them.
    pub left: Amount,
    pub closing: Amount,
    /// Moved between the subject's own wallets, which changes no balance.
    pub internal: Amount,
    #[serde(flatten)]
    pub label: Label,
}

impl StatementLine {
    pub fn asset(&self) -> Asset {
        Asset { token: self.token, token_id: self.token_id }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Movements {
    /// In chain order. A block's `joined` and `left` rows come before its transfers.
    pub movements: Vec<Movement>,
    /// The cursor of the next page, or `None` after the last.
    pub next: Option<String>,
    #[serde(flatten)]
    pub warnings: Warnings,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MovementKind {
    In,
    Out,
    Internal,
    Joined,
    Left,
}

/// A transfer, or the balance of the wallets that joined or left at a block. The latter has no transaction or parties.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Movement {
    /// No other row of its subject has it, and it is the same in every list that has this row.
    pub movement_id: String,
    pub block: Height,
    /// The block's.
    pub time: Timestamp,
    pub tx_index: Option<u32>,
    pub event_index: Option<u32>,
    pub tx_hash: Option<B256>,
    pub kind: MovementKind,
    pub token: Address,
    pub sender: Option<Address>,
    pub recipient: Option<Address>,
    pub amount: Amount,
    /// Of an ERC-721 or ERC-1155 item that has a balance of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token_id: Option<TokenId>,
    /// Which item moved, of a token whose rule `non_fungible` keeps one balance for all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moved_id: Option<TokenId>,
    /// The subject's balance of its [asset](Self::asset) after this row.
    pub balance: Amount,
    #[serde(flatten)]
    pub label: Label,
    #[serde(flatten)]
    pub carriers: Option<Box<Carriers>>,
}

/// The wallets that join at one block, or that leave at it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Carriers {
    /// The first few, by address.
    pub wallets: Vec<Address>,
    pub wallet_count: u64,
}

impl Movement {
    /// The balance that it enters.
    pub fn asset(&self) -> Asset {
        Asset { token: self.token, token_id: self.token_id }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reconciliation {
    /// How many funds were compared.
    pub funds: u64,
    /// How many balances agree.
    pub matched: u64,
    /// Every difference, whatever its class, by fund, asset and wallet.
    pub breaks: Vec<Break>,
    /// Unless the comparison is exact.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub materiality: Option<Materiality>,
    /// Registered funds that were not compared, because the books do not mention them.
    pub not_in_books: Vec<String>,
    #[serde(flatten)]
    pub warnings: Warnings,
    /// The same for each part of a fund that has any. A token counts in each part that has it.
    #[serde(skip)]
    pub warnings_by_fund: Vec<(String, Warnings)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BreakKind {
    Differs,
    OnlyInBooks,
    OnlyOnChain,
    /// The books put an amount in a wallet that the fund does not own at the bound. It is in no other comparison.
    WalletNotOwned,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Break {
    pub fund: Box<str>,
    pub token: Address,
    /// Boxed, since there may be millions of breaks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token_id: Option<Box<TokenId>>,
    pub kind: BreakKind,
    /// Of [`BreakKind::WalletNotOwned`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wallet: Option<Box<Address>>,
    pub books: Amount,
    pub chain: Amount,
    /// `books - chain`.
    pub difference: Amount,
    #[serde(flatten)]
    pub label: Label,
    #[serde(flatten)]
    pub assessment: Assessment,
}

impl Break {
    /// One that no policy has been applied to.
    pub fn new(fund: String, kind: BreakKind, wallet: Option<Address>, books: Amount, held: Holding) -> Self {
        let Holding { token, token_id, amount: chain, label } = held;
        let (difference, assessment) = (books - chain, Assessment::default());
        Self {
            fund: fund.into(),
            token,
            token_id: token_id.map(Box::new),
            kind,
            wallet: wallet.map(Box::new),
            books,
            chain,
            difference,
            label,
            assessment,
        }
    }

    pub fn asset(&self) -> Asset {
        Asset { token: self.token, token_id: self.token_id.as_deref().copied() }
    }
}
