//! What a question or a job wants of some definitions' postings.

use crate::definition::Definition;
use crate::overdrafts::Watch;
use crate::posting::{Kind, Posting};
use crate::section::{self, Excerpt, Malformed};
use bytes::Bytes;
use corvid::{Address, Height, Span};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// How much a caller needs to know of the blocks within a span.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Detail {
    /// What the span adds to each balance will do.
    Net,
    /// Sums of each kind will do.
    Sums,
    /// A posting for every leg. What wallets bring or take may be summed by the block at which they do.
    Legs,
}

impl Detail {
    /// Whether a sum says anything. Even one of zero shows that wallets may have brought or taken something at some block.
    #[inline]
    pub fn keeps(self, sum: &Posting) -> bool {
        sum.count != 0
            || !sum.amount.is_zero()
            || (self == Detail::Sums && matches!(sum.kind, Kind::Joined | Kind::Left))
    }

    /// Makes one section of excerpts of `span`, with no more than this detail.
    pub fn combine(self, excerpts: &[Excerpt], span: Span) -> Result<Bytes, Malformed> {
        match self {
            Detail::Net => section::net(excerpts, span, Height::MAX),
            Detail::Sums => section::sum(excerpts, span),
            Detail::Legs => section::join(excerpts, span),
        }
    }
}

/// The postings of one family whose events are in `span`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Extent {
    pub family: accounts::Family,
    pub span: Span,
    pub detail: Detail,
    pub tokens: accounts::TokenRange,
}

/// Which of an extent's postings a question needs. It may always be given the others too.
#[derive(Clone)]
pub struct Focus {
    /// None that takes effect later. It is not below the span's last block.
    pub until: Height,
    /// If set, what wallets bring may be summed over the blocks before this one, and over those from it through `until`. So may
    /// what they take. It is not below the span's end. Otherwise each block after the span has postings of its own.
    pub period_start: Option<Height>,
    /// Only those of these tokens, which are in rising order.
    pub only: Option<Vec<Address>>,
    /// Only those of the tokens from the first of these through the second.
    pub between: [Address; 2],
    pub kinds: Kinds,
    /// A direct sum of more bytes of legs may fail with [`Limit`](crate::HoldingsError::Limit), for a caller that can ask for fewer tokens.
    pub most_bytes: u64,
    /// It is told what the same reads show of wallets below zero.
    pub watch: Option<Arc<Watch>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Kinds {
    /// Under [`Detail::Net`], all that changes a balance by [`Focus::until`], whatever the span.
    pub transfers: bool,
    /// What wallets bring and take.
    pub carried: bool,
    /// Those of events that name the wallets.
    pub counts: bool,
}

impl Kinds {
    const NONE: Self = Self { transfers: false, carried: false, counts: false };
    pub const ALL: Self = Self { transfers: true, carried: true, counts: true };
    pub const AMOUNTS: Self = Self { counts: false, ..Self::ALL };
    pub const TRANSFERS: Self = Self { transfers: true, ..Self::NONE };
    pub const CARRIED: Self = Self { carried: true, ..Self::NONE };
    pub const COUNTS: Self = Self { counts: true, ..Self::NONE };
}

impl Focus {
    pub const ALL: Self = Self::until(Height::MAX);

    pub const fn until(until: Height) -> Self {
        Self {
            until,
            period_start: None,
            only: None,
            between: [Address::ZERO, Address::repeat_byte(0xff)],
            kinds: Kinds::ALL,
            most_bytes: u64::MAX,
            watch: None,
        }
    }

    /// Its watch, if that concerns these postings.
    pub(crate) fn watch_of(&self, definition: &Definition, family: accounts::Family) -> Option<&Arc<Watch>> {
        self.watch.as_ref().filter(|it| family == accounts::Family::Balances && it.has(definition))
    }
}
