//! A place in a list of balances, movements or unexplained events. It holds the whole question, so any node can serve the next page.

use crate::{AsOf, HoldingsError, Subject};
use alloy_primitives::hex;
use corvid::{Address, Asset, B256, Height};
use ledger::{DecoderVersion, FundsVersion, TokensVersion};
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

const FORMAT_VERSION: u8 = 5;

/// The most rows in a page.
pub const MAX_PAGE_ROWS: usize = 10_000;

/// The most segments whose events one page reads. A page of a quiet fund is cut short there, to bound its time.
pub const MAX_PAGE_SEGMENTS: usize = 1024;

/// Bytes of a hash after the fields, so that a cursor that was cut or mistyped is refused.
const CHECK_BYTES: usize = 4;

/// To go on, resolve the bound and versions named here, check that the user may see `subject`, and pass it back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// Only a token's unexplained events can do without one.
    pub subject: Option<Subject>,
    pub block: Height,
    pub block_hash: B256,
    /// The first page was not final, and so neither are the others.
    pub so_far: bool,
    pub funds: FundsVersion,
    pub tokens: TokensVersion,
    pub decoder: DecoderVersion,
    /// Of the digests of its own fund, the tokens and the decoder, since another cluster may have the same numbers for other content.
    content: [u8; 8],
    /// One token with all its items, or one item.
    pub only: Option<Asset>,
    /// The block that the first page started in.
    pub period_start: Height,
    /// The block that the page starts in.
    pub from_block: Height,
    /// The rows of that block that earlier pages gave.
    pub(crate) skip: u64,
    /// The asset that a page of balances or of a statement starts at.
    pub(crate) from_asset: Asset,
    /// The wallet that a page of balances by wallet starts at.
    from_wallet: Address,
    /// `None` at the start of a list in chain order, which is the same for both.
    list: Option<List>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum List {
    Holdings,
    ByWallet,
    Statement,
    Movements,
    Unexplained,
    HoldingsWithoutItems,
}

/// `None` if the view lacks one of the versions.
fn content(AsOf { view, funds, tokens, decoder, .. }: &AsOf, subject: &Option<Subject>) -> Option<[u8; 8]> {
    let is_known = view.funds.has(*funds) && view.tokens.has(*tokens) && view.decoders.has(*decoder);
    let fund = if let Some(Subject::Fund(fund)) = subject { Some(fund) } else { None };
    let digests = is_known
        .then(|| [view.funds.digest_of(fund, *funds), view.tokens.digest(*tokens), view.decoders.digest(*decoder)])?;
    blake3::hash(&digests.concat()).as_bytes().first_chunk().copied()
}

impl Cursor {
    /// The start of the rows from `from_block` through the bound, of one token or all.
    pub fn first(as_of: &AsOf, subject: Option<Subject>, from_block: Height, only: Option<Asset>) -> Self {
        let AsOf { block, block_hash, funds, tokens, decoder, .. } = *as_of;
        Self {
            content: content(as_of, &subject).unwrap_or_default(),
            subject,
            block,
            block_hash,
            so_far: false,
            funds,
            tokens,
            decoder,
            only,
            period_start: from_block,
            from_block,
            skip: 0,
            from_asset: Asset::default(),
            from_wallet: Address::ZERO,
            list: None,
        }
    }

    /// The start of a subject's balances.
    pub fn first_of_holdings(as_of: &AsOf, subject: Subject) -> Self {
        Self::first(as_of, Some(subject), 0, None).of(List::Holdings)
    }

    /// The same place in the balances that are not of items.
    pub fn without_items(self) -> Self {
        self.of(List::HoldingsWithoutItems)
    }

    pub fn so_far_unless(self, is_final: bool) -> Self {
        Self { so_far: !is_final, ..self }
    }

    pub fn omits_items(&self) -> bool {
        self.list == Some(List::HoldingsWithoutItems)
    }

    /// The start of a fund's balances by wallet, of one token or all.
    pub fn first_by_wallet(as_of: &AsOf, fund: String, only: Option<Asset>) -> Self {
        Self::first(as_of, Some(Subject::Fund(fund)), 0, only).of(List::ByWallet)
    }

    /// The start of a subject's statement.
    pub fn first_of_statement(as_of: &AsOf, subject: Subject, from_block: Height) -> Self {
        Self::first(as_of, Some(subject), from_block, None).of(List::Statement)
    }

    fn of(self, list: List) -> Self {
        Self { list: Some(list), ..self }
    }

    pub(crate) fn is_first(&self) -> bool {
        (self.from_block, self.skip, self.from_wallet, self.from_asset)
            == (self.period_start, 0, Address::ZERO, Asset::default())
    }

    /// Whose wallets it lists, and from which wallet and asset on.
    pub(crate) fn place_by_wallet(
        &self,
        as_of: &AsOf,
        limit: usize,
    ) -> Result<(&String, (Address, Asset)), HoldingsError> {
        self.check(List::ByWallet, as_of, limit)?;
        let Some(Subject::Fund(fund)) = &self.subject else { return Err(not_a_cursor()) };
        Ok((fund, (self.from_wallet, self.from_asset)))
    }

    /// Whose statement it lists, and from which asset on.
    pub(crate) fn place_in_statement(&self, as_of: &AsOf, limit: usize) -> Result<(&Subject, Asset), HoldingsError> {
        self.check(List::Statement, as_of, limit)?;
        Ok((self.subject.as_ref().ok_or_else(not_a_cursor)?, self.from_asset))
    }

    /// Whose balances it lists, and from which asset on.
    pub(crate) fn place_in_holdings(&self, as_of: &AsOf, limit: usize) -> Result<(&Subject, Asset), HoldingsError> {
        self.check(if self.omits_items() { List::HoldingsWithoutItems } else { List::Holdings }, as_of, limit)?;
        Ok((self.subject.as_ref().ok_or_else(not_a_cursor)?, self.from_asset))
    }

    /// Itself as a place in `list`, and how many rows from `from_block` on make a page of `limit`: those given before,
    /// its own, and one that shows whether there is another page.
    pub(crate) fn rows_wanted(&self, list: List, as_of: &AsOf, limit: usize) -> Result<(Self, usize), HoldingsError> {
        let cursor = self.clone().of(self.list.unwrap_or(list));
        cursor.check(list, as_of, limit)?;
        Ok((cursor, (self.skip as usize).saturating_add(limit + 1)))
    }

    /// The page and its `next`, from the first `wanted` rows or more, or from all rows before block `end`.
    pub(crate) fn page<T>(
        &self,
        mut rows: Vec<T>,
        wanted: usize,
        end: Height,
        block_of: impl Fn(&T) -> Height,
    ) -> (Vec<T>, Option<String>) {
        let next = match rows.get(wanted - 1).map(&block_of) {
            Some(block) => Some((block, wanted - 1 - rows.partition_point(|row| block_of(row) < block))),
            None => (end <= self.block).then_some((end, 0)),
        };
        rows.truncate(wanted - 1);
        let next = next.map(|(from_block, skip)| Self { from_block, skip: skip as u64, ..self.clone() }.to_string());
        (rows.split_off(rows.len().min(self.skip as usize)), next)
    }

    /// The `next` of a page of rows by asset, whose range ends at this one.
    pub(crate) fn going_on_at(&self, asset: Option<Asset>) -> Option<String> {
        asset.map(|asset| self.at(self.from_wallet, asset).to_string())
    }

    pub(crate) fn at(&self, from_wallet: Address, from_asset: Asset) -> Self {
        Self { from_wallet, from_asset, ..self.clone() }
    }

    /// Refuses a list or a bound other than the one that the earlier pages had.
    fn check(&self, list: List, as_of: &AsOf, limit: usize) -> Result<(), HoldingsError> {
        if !(1..=MAX_PAGE_ROWS).contains(&limit) {
            return Err(HoldingsError::Invalid(format!("a page has from 1 to {MAX_PAGE_ROWS} rows")));
        }
        if self.list != Some(list) {
            return Err(HoldingsError::Invalid("the cursor belongs to another kind of list".into()));
        }
        if (self.block, self.block_hash, self.funds, self.tokens, self.decoder, Some(self.content))
            != (as_of.block, as_of.block_hash, as_of.funds, as_of.tokens, as_of.decoder, content(as_of, &self.subject))
        {
            let complaint = format!(
                "the cursor is for block {} with hash {}, which a fork has replaced, or for other versions: \
                 start again from the first page",
                self.block, self.block_hash
            );
            return Err(HoldingsError::Invalid(complaint));
        }
        as_of.check_start(self.from_block)
    }
}

pub(crate) fn not_a_cursor() -> HoldingsError {
    HoldingsError::Invalid("that is not a cursor: pass a page's `next` unchanged".into())
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let fields = postcard::to_stdvec(&(FORMAT_VERSION, self)).map_err(|_| fmt::Error)?;
        write!(f, "{}{}", hex::encode(&fields), hex::encode(&blake3::hash(&fields).as_bytes()[..CHECK_BYTES]))
    }
}

impl FromStr for Cursor {
    type Err = HoldingsError;

    fn from_str(text: &str) -> Result<Self, HoldingsError> {
        let parse = || {
            let bytes = hex::decode(text).ok()?;
            let (fields, check) = bytes.split_last_chunk::<CHECK_BYTES>()?;
            let (version, cursor): (u8, Self) = postcard::from_bytes(fields).ok()?;
            (version == FORMAT_VERSION && blake3::hash(fields).as_bytes().starts_with(check)).then_some(cursor)
        };
        parse().ok_or_else(not_a_cursor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, prelude::*};

    fn sound() -> Cursor {
        Cursor {
            subject: Some(Subject::Fund("oak".into())),
            block: 9000,
            block_hash: B256::repeat_byte(1),
            so_far: true,
            funds: FundsVersion(2),
            tokens: TokensVersion(7),
            decoder: DecoderVersion(3),
            only: Some(Asset::item(Address::repeat_byte(4), corvid::U256::ONE)),
            from_block: 500,
            skip: 6,
            content: [5; 8],
            period_start: 400,
            from_asset: Asset::default(),
            from_wallet: Address::ZERO,
            list: Some(List::Movements),
        }
    }

    fn with_check(fields: &[u8]) -> String {
        hex::encode([fields, &blake3::hash(fields).as_bytes()[..CHECK_BYTES]].concat())
    }

    #[test]
    fn a_cursor_that_is_cut_or_mistyped_is_refused() {
        let text = sound().to_string();
        assert_eq!(text.parse(), Ok(sound()));
        for at in 0..text.len() {
            assert!(text[..at].parse::<Cursor>().is_err());
            for typo in "0123456789abcdefé".chars() {
                let typed = format!("{}{typo}{}", &text[..at], &text[at + 1..]);
                assert_eq!(typed.parse::<Cursor>().is_ok(), typed == text);
            }
        }
    }

    #[test]
    fn an_oversized_cursor_gets_a_short_refusal() {
        let endless_name = with_check(&[&[FORMAT_VERSION, 1, 0][..], &[0xff; 9], &[1]].concat());
        for text in [endless_name, "01".repeat(1_000_000)] {
            assert!(text.parse::<Cursor>().unwrap_err().to_string().len() < 100);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn random_fields_are_refused_or_read_back(fields in vec(prop_oneof![3 => 0..34u8, 1 => any::<u8>()], 0..120)) {
            if let Ok(cursor) = with_check(&[&[FORMAT_VERSION][..], &fields].concat()).parse::<Cursor>() {
                prop_assert_eq!(cursor.to_string().parse(), Ok(cursor));
            }
        }
    }
}
