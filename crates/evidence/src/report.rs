//! What a certificate reports, and the checks that need nothing but the report.

use crate::canonical::Canonical;
use crate::rejection::{Rejection, require};
use crate::{Amount, BookEntry, Transactions, canonical, wallets};
use corvid::{Address, Asset, B256, Height, TokenId};
use ledger::TokenRule;
use reconciliation::{Assessed, Assessment, Materiality, NamedWallets, Parts, Version};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Not;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Report {
    pub funds_version: u64,
    pub decoder_version: u64,
    /// This and the next five are absent from the certificates of 0.1.0 and 0.2.0.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tokens_version: Option<u64>,
    /// Only 0.3.0 and 0.4.0 gave it. It is of all funds.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub funds_digest: Option<B256>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tokens_digest: Option<B256>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub decoder_digest: Option<B256>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token_rules: Option<Vec<RuledToken>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unexplained: Option<Unexplained>,
    /// Whether ERC-721 and ERC-1155 items are in its balances. They are not under a token list of 0.4.0 or earlier.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub counts_items: bool,
    /// Whether Ethereum's own logs of ether are left out. 0.5.0 took them for a token's.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub omits_ether_logs: bool,
    /// The address that is left out in place of Ethereum's, on a chain whose native coin has another.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub coin_logs: Option<Address>,
    /// The [`Version`] of the rules by which differences were classed, or transactions matched. 0.5.0 gave none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub comparison_version: Option<u64>,
    pub undecoded: Undecoded,
    /// How many rows are marked `negative`, and in a reconciliation how many balances. Absent if none, and up to 0.6.0.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub negative_balances: Option<u64>,
    /// Whether that count and the marks also go by each wallet's balance, which a fund's sum may hide. Up to 0.7.0 they did not.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub judges_wallets: bool,
    /// In order of wallet. Absent for a lone wallet, and from the certificates of 0.4.0 and earlier.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shared_wallets: Option<Vec<SharedWallet>>,
    /// With `rows_hash`, it lets a verifier say what happened to the rows. The signature alone could not.
    pub row_count: u64,
    pub rows_hash: B256,
    pub answer: Answer,
    /// Whose balances are reported, in order of name.
    pub funds: Vec<Fund>,
}

/// Every token that has a rule is listed, in order, since a replay must also know of those that have no row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RuledToken {
    pub token: Address,
    pub rule: TokenRule,
}

/// Tokens' events through the bound that may have moved a balance, and that no rule puts in one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Unexplained {
    pub wallet_events: u64,
    pub tokens: u64,
    /// Of the lists of standard events, and of those that are taken to move none.
    pub harmless_version: u64,
}

/// Events through the bound that no ABI explains.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Undecoded {
    /// How many name one of the report's wallets.
    pub wallet_events: u64,
    /// How many of the report's tokens have emitted any.
    pub tokens: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fund {
    /// `None` for a wallet that was asked about by its address.
    pub name: Option<String>,
    pub wallets: Vec<Wallet>,
}

/// A wallet that a certified fund and another own at once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SharedWallet {
    pub wallet: Address,
    /// The certified funds among its owners, in order.
    pub funds: Vec<String>,
    pub other_funds: u64,
}

/// A fund's hold on a wallet. Those on one wallet may overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Wallet {
    pub wallet: Address,
    pub from_block: Height,
    /// Exclusive.
    pub to_block: Option<Height>,
}

impl Wallet {
    pub(crate) fn covers(&self, block: Height) -> bool {
        self.from_block <= block && self.to_block.is_none_or(|to| block < to)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum Answer {
    Holdings {
        rows: Vec<Holding>,
    },
    Statement {
        from_block: Height,
        rows: Vec<Line>,
    },
    Reconciliation {
        books_sha256: B256,
        matched: u64,
        rows: Vec<Break>,
        /// How many registered funds the books omit, of those that the user may see. Absent if one fund was asked about.
        #[serde(skip_serializing_if = "Option::is_none")]
        omitted_funds: Option<u64>,
        /// Their names, which 0.4.0 and earlier gave in its place.
        #[serde(skip_serializing_if = "Option::is_none")]
        not_in_books: Option<Vec<String>>,
        /// The digest of all the books, if `books` has only [some of their entries](crate::books).
        #[serde(skip_serializing_if = "Option::is_none")]
        books_hash: Option<B256>,
        #[serde(skip_serializing_if = "Option::is_none")]
        materiality: Option<Box<Materiality>>,
        #[serde(skip_serializing_if = "Option::is_none")]
        named_wallets: Option<NamedWallets>,
        books: Vec<BookEntry>,
    },
    Transactions(Box<Transactions>),
}

/// What any kind of row says of its asset.
#[derive(Clone, Copy)]
pub(crate) struct Label<'a> {
    pub asset: Asset,
    pub symbol: Option<&'a str>,
    pub decimals: Option<u8>,
    /// Whether it is marked `undecoded`, and whether `unexplained`.
    pub marks: [bool; 2],
}

/// Declares a kind of row, which ends with what the cluster's lists say of its token.
macro_rules! row {
    ($(#[$doc:meta])* $name:ident { $($fields:tt)* }) => {
        $(#[$doc])*
        #[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(deny_unknown_fields)]
        pub struct $name {
            $($fields)*
            #[serde(skip_serializing_if = "Option::is_none")]
            pub symbol: Option<String>,
            #[serde(skip_serializing_if = "Option::is_none")]
            pub decimals: Option<u8>,
            #[serde(default, skip_serializing_if = "Not::not")]
            pub undecoded: bool,
            #[serde(default, skip_serializing_if = "Not::not")]
            pub unexplained: bool,
            #[serde(default, skip_serializing_if = "Not::not")]
            pub negative: bool,
        }

        impl $name {
            pub fn asset(&self) -> Asset {
                Asset { token: self.token, token_id: self.token_id }
            }

            pub(crate) fn label(&self) -> Label<'_> {
                let Self { symbol, decimals, undecoded, unexplained, .. } = self;
                Label { asset: self.asset(), symbol: symbol.as_deref(), decimals: *decimals, marks: [*undecoded, *unexplained] }
            }
        }
    };
}

row!(Holding {
    pub token: Address,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token_id: Option<TokenId>,
    pub amount: Amount,
});

row!(
    /// `opening + in - out + joined - left = closing`.
    Line {
        pub token: Address,
        #[serde(skip_serializing_if = "Option::is_none")]
        pub token_id: Option<TokenId>,
        pub opening: Amount,
        #[serde(rename = "in")]
        pub inflow: Amount,
        #[serde(rename = "out")]
        pub outflow: Amount,
        pub joined: Amount,
        pub left: Amount,
        pub closing: Amount,
        pub internal: Amount,
    }
);

row!(Break {
    pub fund: String,
    pub token: Address,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token_id: Option<TokenId>,
    pub kind: BreakKind,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wallet: Option<Address>,
    pub books: Amount,
    pub chain: Amount,
    pub difference: Amount,
    #[serde(flatten)]
    pub assessment: Assessment,
});

impl Break {
    fn assessed(&self) -> (Assessed<'_>, &Assessment) {
        let is_qualitative = self.kind == BreakKind::WalletNotOwned || self.negative;
        let &Self { ref books, ref chain, decimals, ref assessment, .. } = self;
        let (count, negative) =
            (assessment.summed_rows.map_or(1, u32::from), assessment.negative_rows.map_or(0, u32::from));
        let rows = (!is_qualitative).then_some(Parts { count, negative });
        (Assessed { books, chain, decimals, rows, may_be_unrelated: false, is_qualitative }, assessment)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BreakKind {
    #[default]
    Differs,
    OnlyInBooks,
    OnlyOnChain,
    /// An entry of the books that is in no other comparison. Other kinds have a `wallet` only if their fund is compared by wallet.
    WalletNotOwned,
}

impl Line {
    /// In the order of their declaration.
    pub(crate) fn amounts(&self) -> [&Amount; 7] {
        [&self.opening, &self.inflow, &self.outflow, &self.joined, &self.left, &self.closing, &self.internal]
    }
}

impl Answer {
    pub(crate) fn materiality(&self) -> Option<&Materiality> {
        match self {
            Self::Holdings { .. } | Self::Statement { .. } => None,
            Self::Reconciliation { materiality, .. } => materiality.as_deref(),
            Self::Transactions(it) => it.materiality.as_ref(),
        }
    }

    pub(crate) fn named_wallets(&self) -> Option<&NamedWallets> {
        match self {
            Self::Holdings { .. } | Self::Statement { .. } => None,
            Self::Reconciliation { named_wallets, .. } => named_wallets.as_ref(),
            Self::Transactions(it) => it.named_wallets.as_ref(),
        }
    }

    /// Those of a reconciliation of either kind, whatever their class.
    pub(crate) fn differences(&self) -> impl Iterator<Item = (Assessed<'_>, &Assessment)> + Clone {
        let of_balances = if let Self::Reconciliation { rows, .. } = self { &rows[..] } else { &[] };
        let of_rows = if let Self::Transactions(it) = self { &it.rows[..] } else { &[] };
        of_balances.iter().map(Break::assessed).chain(of_rows.iter().map(|row| (row.assessed(), &row.assessment)))
    }

    /// Whether it depends on the [`Version`] of the rules.
    fn is_classed_or_matched(&self) -> bool {
        matches!(self, Self::Transactions(_)) || self.materiality().is_some()
    }

    fn row_count(&self) -> u64 {
        (if let Self::Transactions(it) = self { it.rows.len() } else { self.keys().len() }) as u64
    }

    /// What the rows are ordered by: the fund, where there can be several, the asset, and a break's wallet.
    /// The breaks of transactions have no key, and follow their bridges.
    pub(crate) fn keys(&self) -> Vec<(&str, Asset, Option<Address>)> {
        match self {
            Self::Holdings { rows } => rows.iter().map(|row| ("", row.asset(), None)).collect(),
            Self::Statement { rows, .. } => rows.iter().map(|row| ("", row.asset(), None)).collect(),
            Self::Reconciliation { rows, .. } => rows.iter().map(|row| (&*row.fund, row.asset(), row.wallet)).collect(),
            Self::Transactions(it) => it.bridges.iter().map(|row| (&*row.fund, row.asset(), row.wallet)).collect(),
        }
    }

    fn rows_hash(&self) -> B256 {
        let rows: Result<Canonical, _> = match self {
            Self::Holdings { rows } => canonical::of(rows),
            Self::Statement { rows, .. } => canonical::of(rows),
            Self::Reconciliation { rows, .. } => canonical::of(rows),
            Self::Transactions(it) => canonical::of(&it.rows),
        };
        rows.expect("rows have no large numbers").hash()
    }

    /// The first row that does not add up.
    fn wrong_sum(&self) -> Option<usize> {
        match self {
            Self::Holdings { .. } => None,
            Self::Statement { rows, .. } => rows.iter().position(|row| {
                &row.opening.0 + &row.inflow.0 - &row.outflow.0 + &row.joined.0 - &row.left.0 != row.closing.0
            }),
            Self::Reconciliation { rows, .. } => {
                rows.iter().position(|row| &row.books.0 - &row.chain.0 != row.difference.0)
            }
            Self::Transactions(it) => it.rows.iter().position(|row| &row.books.0 - &row.chain.0 != row.difference.0),
        }
    }
}

impl Report {
    pub fn new(
        answer: Answer,
        funds: Vec<Fund>,
        undecoded: Undecoded,
        funds_version: u64,
        decoder_version: u64,
    ) -> Self {
        let (row_count, rows_hash) = (answer.row_count(), answer.rows_hash());
        let (tokens_version, funds_digest, tokens_digest, decoder_digest, token_rules, unexplained, shared_wallets) =
            Default::default();
        Self {
            funds_version,
            decoder_version,
            tokens_version,
            funds_digest,
            tokens_digest,
            decoder_digest,
            token_rules,
            unexplained,
            counts_items: false,
            omits_ether_logs: false,
            coin_logs: None,
            comparison_version: answer.is_classed_or_matched().then_some(Version::default() as u64),
            undecoded,
            negative_balances: None,
            judges_wallets: false,
            shared_wallets,
            row_count,
            rows_hash,
            answer,
            funds,
        }
    }

    /// Whether it has a member that the first format lacks.
    pub(crate) fn needs_v2(&self) -> bool {
        let books = if let Answer::Reconciliation { books, .. } = &self.answer { &books[..] } else { &[] };
        self.counts_items
            || self.answer.is_classed_or_matched()
            || books.iter().any(|entry| entry.token_id.is_some())
            || self.answer.keys().iter().any(|key| key.1.token_id.is_some())
    }

    /// Whether it has a member that the second format lacks.
    pub(crate) fn needs_v3(&self) -> bool {
        self.comparison_version.is_some() || self.omits_ether_logs
    }

    /// Whether it has a member that the third format lacks.
    pub(crate) fn needs_v4(&self) -> bool {
        self.coin_logs.is_some()
            || self.negative_balances.is_some()
            || self.compared_under() >= Version::V3
            || self.answer.named_wallets().is_some()
    }

    /// Whether it has a member that the fourth format lacks.
    pub(crate) fn needs_v5(&self) -> bool {
        self.judges_wallets
            || self.compared_under() >= Version::V4
            || self.answer.named_wallets().is_some_and(|named| named.other_funds > 0)
    }

    /// The address whose logs it leaves out, as those of the native coin.
    pub(crate) fn omitted_logs(&self) -> Option<Address> {
        self.omits_ether_logs.then(|| self.coin_logs.unwrap_or(corvid::token::ETHER_LOGS))
    }

    pub(crate) fn compared_under(&self) -> Version {
        match self.comparison_version {
            None => Version::V1,
            Some(2) => Version::V2,
            Some(3) => Version::V3,
            Some(_) => Version::V4,
        }
    }

    pub(crate) fn is_by_wallet(&self, fund: &Fund) -> bool {
        self.answer.named_wallets().zip(fund.name.as_ref()).is_some_and(|(named, fund)| named.is_by_wallet(fund))
    }

    fn check_comparison_version(&self, block: Height) -> Result<(), Rejection> {
        let nets =
            matches!(&self.answer, Answer::Transactions(it) if it.terms.netting.is_some() || it.counts.netted > 0);
        let is_later = |(it, said): (Assessed, &Assessment)| it.may_be_unrelated || said.negative_rows.is_some();
        let fits = match self.comparison_version {
            Some(version) => version == self.compared_under() as u64 && self.answer.is_classed_or_matched(),
            None => !nets && !self.answer.differences().any(is_later),
        };
        let fits_third = match self.compared_under() {
            Version::V3 | Version::V4 => self.negative_balances.is_some() || !self.negative_rows(block).contains(&true),
            _ => !self.answer.is_classed_or_matched() || self.answer.named_wallets().is_none(),
        };
        require!(fits && fits_third, "the answer's members are not those of its comparison_version");
        Ok(())
    }

    /// Of a reconciliation that has been checked: its rows, less those that its policy sets aside.
    pub(crate) fn breaks(&self) -> u64 {
        let of_classes = |it: &Materiality| it.totals.iter().filter(|it| it.class.is_break()).map(|it| it.count).sum();
        self.answer.materiality().map_or(self.row_count, of_classes)
    }

    pub(crate) fn rules(&self) -> &[RuledToken] {
        self.token_rules.as_deref().unwrap_or_default()
    }

    /// The funds that it names anywhere, and does not certify.
    pub(crate) fn other_funds(&self) -> BTreeSet<&str> {
        let mut named = BTreeSet::from_iter(self.shared_wallets.iter().flatten().flat_map(|it| &it.funds));
        if let Answer::Reconciliation { rows, not_in_books, books, .. } = &self.answer {
            named.extend(not_in_books.iter().flatten());
            named.extend(rows.iter().map(|row| &row.fund).chain(books.iter().map(|entry| &entry.fund)));
        }
        if let Answer::Transactions(it) = &self.answer {
            named.extend(it.rows.iter().map(|row| &row.fund).chain(it.bridges.iter().map(|bridge| &bridge.fund)));
        }
        self.funds.iter().flat_map(|fund| &fund.name).for_each(|name| _ = named.remove(name));
        named.into_iter().map(String::as_str).collect()
    }

    pub(crate) fn check(&self, block: Height) -> Result<(), Rejection> {
        let (keys, signed) = (self.answer.keys(), self.row_count);
        for (nth, pair) in (2u64..).zip(keys.windows(2)) {
            require!(pair[0] != pair[1], "row {nth}, of {}, is repeated", pair[1].1);
            require!(pair[0] < pair[1], "row {nth}, of {}, is out of order: rows were moved or repeated", pair[1].1);
        }
        let found = self.answer.row_count();
        require!(found >= signed, "a row was removed: there are {found}, and row_count is {signed}");
        require!(found == signed, "a row was added: there are {found}, and row_count is {signed}");
        require!(self.answer.rows_hash() == self.rows_hash, "a row was altered: the rows do not match rows_hash");
        let is_listed_once = self.rules().is_sorted_by(|a, b| a.token < b.token);
        let is_plain = self.rules().iter().any(|listed| listed.rule == TokenRule::Standard);
        require!(is_listed_once && !is_plain, "a token's rule is repeated, out of order or the standard one");
        if let Some(nth) = self.answer.wrong_sum() {
            return Err(Rejection(format!("row {} does not add up", nth + 1)));
        }
        if let Answer::Statement { from_block, .. } = self.answer {
            require!(from_block <= block, "the statement starts after its bound");
        }
        let shared = self.shared_wallets.as_deref().unwrap_or_default();
        require!(shared.is_sorted_by(|a, b| a.wallet < b.wallet), "a shared wallet is repeated or out of order");
        self.check_comparison_version(block)?;
        let are_named =
            self.funds.is_sorted_by(|a, b| a.name < b.name) && self.funds.iter().all(|it| it.name.is_some());
        if let Answer::Transactions(transactions) = &self.answer {
            require!(are_named, "the funds are unnamed, repeated or out of order");
            transactions.check(&self.funds, self.compared_under())?;
        } else if let Answer::Reconciliation { rows, books, books_hash, materiality, .. } = &self.answer {
            Materiality::check(materiality.as_deref(), self.compared_under(), self.answer.differences(), [])
                .map_err(Rejection)?;
            let named = self.answer.named_wallets();
            wallets::check_balances((rows, books), named, &self.funds, block)?;
            let is_summed =
                |it: &BookEntry| it.wallet.is_none() && named.is_some_and(|named| named.is_by_wallet(&it.fund));
            let is_whole_or_zeros = books_hash.is_none() || books.iter().all(|it| it.amount.is_zero() || is_summed(it));
            require!(is_whole_or_zeros, "books that are named by their digest list an entry that is not zero");
            let is_in_order =
                are_named && books.is_sorted_by(|a, b| (&a.fund, a.asset(), a.wallet) < (&b.fund, b.asset(), b.wallet));
            require!(is_in_order, "the funds or the books are unnamed, repeated or out of order");
        } else {
            require!(self.funds.len() == 1, "holdings and statements are of exactly one fund");
            // Its title names only the address, and a replay counts only the blocks of the hold.
            let Fund { name, wallets } = &self.funds[0];
            let is_lone_wallet = matches!(wallets[..], [Wallet { from_block: 0, to_block: None, .. }]);
            require!(
                name.is_some() || is_lone_wallet,
                "a report with no fund's name is not of one wallet at every block"
            );
        }
        self.check_negative(block)
    }
}
