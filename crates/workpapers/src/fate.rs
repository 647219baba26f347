//! What has become of a break that a later run does not find. It is cleared only on a witness.

use crate::{Basis, Finding, State, Terms};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    /// The very thing that it was about now agrees exactly.
    Cleared,
    Differs,
    Unpaired,
    OtherWallets,
    OtherLists,
    OtherReading,
    OtherEdges,
    /// 0.7.0 kept no witness.
    Unproved,
    /// The run that had found it last is lost, so what this one has shown may be about another difference.
    LostRun,
    /// It is never stored: it follows from the other registers.
    Superseded,
}

impl Fate {
    pub(crate) fn state(self) -> State {
        match self {
            Self::Cleared => State::Cleared,
            Self::Superseded => State::Superseded,
            _ => State::SetAside,
        }
    }

    /// Why a break is set aside.
    pub(crate) fn reason(self) -> Option<&'static str> {
        Some(match self {
            Self::Cleared | Self::Superseded => return None,
            Self::Differs => "The books still differ from the chain in this asset.",
            Self::Unpaired => {
                "No hash pairs it with a row of the exact amount, and not all of its asset's rows and movements pair off so."
            }
            Self::OtherWallets => "The later run did not compare its wallet.",
            Self::OtherLists => "The later run had other wallets for the fund, or another token list or decoder.",
            Self::OtherReading => "The later run read the books with other options.",
            Self::OtherEdges => "The later run was of a period with other edges.",
            Self::LostRun => "The last run that found it is lost. Save the books again.",
            Self::Unproved => "The later run was saved by 0.7.0, which kept no proof. Save it again.",
        })
    }
}

/// What a run's exact comparison shows. No policy and no option of the matching has a part in it.
pub trait Witness {
    /// Whether a fund had the run's wallets in an earlier run too.
    fn had_same_wallets(&self, fund: &str, earlier: &Basis) -> bool;

    /// [`Fate::Cleared`] if the balance or the transaction agrees exactly, and else why that is not shown.
    fn testify(&self, finding: &Finding) -> Fate;
}

impl Terms {
    /// Whether a run under `other` had the same chain to show for a fund.
    pub(crate) fn has_lists_of(&self, other: &Self, fund: &str, witness: &impl Witness) -> bool {
        let versions = |it: &Self| (it.basis.tokens_version, it.basis.decoder_version);
        versions(self) == versions(other) && witness.had_same_wallets(fund, &other.basis)
    }

    /// Whether a row means the same to both. Another file may well have other titles and sheets.
    fn reads_as(&self, other: &Self) -> bool {
        let is_other_file = self.books_sha256 != other.books_sha256;
        let is_of_layout = |option: &String| ["ignore_text=", "sheet="].iter().any(|it| option.starts_with(it));
        let mut changed = self.method.reading.symmetric_difference(&other.method.reading);
        self.method.zone == other.method.zone && changed.all(|option| is_other_file && is_of_layout(option))
    }

    /// The only place that clears a break, for a register and a package alike. A run under `finder` had the `finding`.
    pub(crate) fn fate_of(&self, finding: &Finding, finder: &Self, witness: &impl Witness) -> Fate {
        let edges = |Self { basis, .. }: &Self| (basis.from_block, basis.block, basis.cut_offs_ms);
        if !self.has_lists_of(finder, &finding.fund, witness) {
            Fate::OtherLists
        } else if !self.reads_as(finder) {
            Fate::OtherReading
        } else if finding.is_of_edge() && edges(self) != edges(finder) {
            Fate::OtherEdges
        } else if !finding.has_movement() && !self.covers(finder) {
            // Nothing ties its row to a date, so the row may stand anywhere in the period in which it was found.
            Fate::OtherEdges
        } else {
            witness.testify(finding)
        }
    }
}
