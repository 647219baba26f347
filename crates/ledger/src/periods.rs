//! Closed periods. A period's name stands for a bound and its versions, for good.

use crate::command::require;
use crate::{DecoderVersion, FundsVersion, Refusal, TokensVersion};
use corvid::{B256, Height};
use imbl::OrdMap;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

const MAX_NAME_CHARS: usize = 40;

/// ASCII text that is safe wherever it is written, padded with zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct PeriodName([u8; MAX_NAME_CHARS]);

impl FromStr for PeriodName {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_plain = |c: char| c.is_ascii_alphanumeric();
        let is_sound = text.starts_with(is_plain)
            && text.ends_with(is_plain)
            && text.chars().all(|c| is_plain(c) || " .-_".contains(c));
        if !is_sound || text.len() > MAX_NAME_CHARS {
            return Err(format!(
                "a period's name has up to {MAX_NAME_CHARS} ASCII letters and digits, with spaces, dots, dashes or \
                 underscores between them"
            ));
        }
        Ok(Self(std::array::from_fn(|nth| text.as_bytes().get(nth).copied().unwrap_or(0))))
    }
}

impl fmt::Display for PeriodName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(String::from_utf8_lossy(&self.0).trim_end_matches('\0'))
    }
}

impl TryFrom<String> for PeriodName {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<PeriodName> for String {
    fn from(name: PeriodName) -> Self {
        name.to_string()
    }
}

/// What a period pins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeriodTerms {
    /// Where the opening balances stand, as it was written, so that a date keeps its zone. `None` is before block 0.
    pub after: Option<String>,
    /// The bound, likewise.
    pub at: String,
    pub from_block: Height,
    pub block: Height,
    pub block_hash: B256,
    pub time: Timestamp,
    pub funds_version: FundsVersion,
    pub tokens_version: TokensVersion,
    pub decoder_version: DecoderVersion,
}

/// What else a period's answers rest on, as it was at the close.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeriodPins {
    /// The moment that the terms' `after` stood for, unless it is a block. A zone's rules may be corrected later.
    pub after: Option<Timestamp>,
    /// The same for `at`.
    pub at: Option<Timestamp>,
    /// W.
    pub horizon: Height,
    pub horizon_hash: B256,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Period {
    pub name: PeriodName,
    pub terms: PeriodTerms,
    /// Its certificates all sign the log of this size, so they need no links.
    pub log_size: u64,
    pub closed_by: String,
    pub closed_at: Timestamp,
    /// `None` if 0.5.0 closed it.
    #[serde(default, deserialize_with = "crate::stored::added_since_0_5")]
    pub pins: Option<PeriodPins>,
}

impl Period {
    /// W at the close. The log of a period that 0.5.0 closed ends there.
    pub fn horizon(&self) -> Height {
        self.pins.map_or(self.log_size - 1, |pins| pins.horizon)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Periods(OrdMap<String, Period>);

impl Periods {
    /// Letter case does not matter.
    pub fn get(&self, name: PeriodName) -> Result<&Period, String> {
        self.0
            .get(&name.to_string().to_ascii_lowercase())
            .ok_or_else(|| format!("no period named {name} has been closed"))
    }

    /// By name.
    pub fn iter(&self) -> impl Iterator<Item = &Period> {
        self.0.values()
    }

    /// Closing a period again on the same terms changes nothing.
    pub fn close(&mut self, period: Period) -> Result<(), Refusal> {
        let closed = self.0.entry(period.name.to_string().to_ascii_lowercase()).or_insert(period.clone());
        let PeriodTerms { block, funds_version, tokens_version, decoder_version, .. } = closed.terms;
        require!(
            closed.terms == period.terms,
            "the period {} is already closed, at block {block} with fund list {funds_version}, token list \
             {tokens_version} and decoder {decoder_version}, and never changes: use another name",
            closed.name
        );
        Ok(())
    }
}
