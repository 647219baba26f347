//! Closed periods. A period's name stands for a bound and its versions, for good.

use crate::command::require;
use crate::{DecoderVersion, FundsVersion, Refusal, TokensVersion};
use corvid::{B256, Height, Millis};
use imbl::OrdMap;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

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
    pub time: Millis,
    pub funds_version: FundsVersion,
    pub tokens_version: TokensVersion,
    pub decoder_version: DecoderVersion,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Period {
    pub name: String,
    pub terms: PeriodTerms,
    /// Its certificates all sign the log of this size, so they need no links.
    pub log_size: u64,
    pub closed_by: String,
    pub closed_at: Timestamp,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Periods(OrdMap<String, Period>);

impl Periods {
    /// Letter case does not matter.
    pub fn get(&self, name: &str) -> Option<&Period> {
        self.0.get(&name.to_ascii_lowercase())
    }

    /// By name.
    pub fn iter(&self) -> impl Iterator<Item = &Period> {
        self.0.values()
    }

    /// Closing a period again on the same terms changes nothing.
    pub(crate) fn close(&mut self, period: Period) -> Result<(), Refusal> {
        let closed = self.0.entry(period.name.to_ascii_lowercase()).or_insert(period.clone());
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
