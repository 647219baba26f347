//! How the ledgers of 0.3.0 to 0.7.0 differ from this version's.
//!
//! Their types have only been extended, so their bytes are read as the live ones:
//! - An enum gets new variants at its end, and a struct gets a field only through [`added_since_0_7`]. The fields that
//!   [`State`] and [`Genesis`] got before then are listed here instead.
//! - No earlier request may change a new field, since members replay an old log from different snapshots.
//! - Where a command's effect has changed, [`Rules`] gets a method that names the change, and older rules keep the old effect.
//!
//! The holdings index of 0.4.0 or earlier is dropped at the first later request, since it counts events by another rule.
//! So is its locator, whose keys are shorter. Its segments are then marked for conversion. The holdings index of 0.5.0
//! and 0.6.0 is dropped likewise, and the index by account is built in its place. The funds' sums of 0.7.0 are dropped too, and made again.

use super::guarded;
use crate::runs::ALL_BLOCKS;
use crate::{Genesis, Outcome, Refusal, Request, State, Task};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use std::cell::Cell;
use std::panic::{catch_unwind, resume_unwind};

/// Which release's effects a command has. It is stored, so a new one goes at the end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Rules {
    V0_3,
    V0_4,
    V0_5,
    V0_6,
    V0_7,
    #[default]
    Current,
}

/// What each release changed in the effect of commands.
impl Rules {
    /// W does not pass a segment that cannot be read.
    pub(crate) fn stops_at_lost_files(self) -> bool {
        self >= Self::V0_4
    }

    /// A restored cluster's W can get back to exactly where its predecessor's was, even under a dispute.
    pub(crate) fn returns_to_issued(self) -> bool {
        self >= Self::V0_4
    }

    /// Periods in which the ledger may have gone back unnoticed are remembered.
    pub(crate) fn notes_outages(self) -> bool {
        self >= Self::V0_4
    }

    /// An accepted loss bears on the registers of breaks too.
    pub(crate) fn has_workpapers(self) -> bool {
        self > Self::V0_6
    }

    /// A node is not removed while the ledger, a role or a file's second copy needs it.
    pub(crate) fn guards_removals(self) -> bool {
        self >= Self::V0_4
    }

    /// The tip's segments outlive a handover to backfill.
    pub(crate) fn salvages_the_tip(self) -> bool {
        self >= Self::V0_4
    }

    /// The newest version of the token list counts items.
    pub(crate) fn counts_items(self) -> bool {
        self >= Self::V0_5
    }

    /// A file's copies must be in two zones.
    pub(crate) fn spreads_over_zones(self) -> bool {
        self >= Self::V0_5
    }

    /// Funds' stored sums name the wallets that may be below zero.
    fn sums_have_suspects(self) -> bool {
        self > Self::V0_7
    }

    /// The index by account has replaced the holdings index.
    pub(crate) fn indexes_by_account(self) -> bool {
        self > Self::V0_6
    }
}

thread_local! {
    /// The release whose bytes this thread is decoding. Serde has no other way to tell a field.
    static READS: Cell<Rules> = const { Cell::new(Rules::Current) };
}

/// Reads a field that 0.4.0 did not have. In its bytes and earlier ones it takes up nothing, and has its default.
pub(crate) fn added_since_0_4<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    input: D,
) -> Result<T, D::Error> {
    if READS.get() <= Rules::V0_4 { Ok(T::default()) } else { T::deserialize(input) }
}

/// The same for a field that 0.5.0 did not have.
pub fn added_since_0_5<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(input: D) -> Result<T, D::Error> {
    if READS.get() <= Rules::V0_5 { Ok(T::default()) } else { T::deserialize(input) }
}

/// The same for a field that 0.6.0 did not have.
pub fn added_since_0_6<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(input: D) -> Result<T, D::Error> {
    if READS.get() <= Rules::V0_6 { Ok(T::default()) } else { T::deserialize(input) }
}

/// The same for a field that 0.7.0 did not have.
///
/// The unit tests write earlier formats, so a field that they reach also needs `stored::tests::unless_released`.
pub fn added_since_0_7<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(input: D) -> Result<T, D::Error> {
    if READS.get() <= Rules::V0_7 { Ok(T::default()) } else { T::deserialize(input) }
}

impl Rules {
    /// Decodes a value whose last fields its writer did not have, and gives those the values in `added`.
    fn decode_with<T: DeserializeOwned>(self, bytes: &[u8], added: impl Serialize) -> postcard::Result<T> {
        let bytes = postcard::to_extend(&added, bytes.to_vec())?;
        READS.set(self);
        let decoded = catch_unwind(|| postcard::from_bytes(&bytes));
        READS.set(Self::Current);
        decoded.unwrap_or_else(|panic| resume_unwind(panic))
    }

    pub(super) fn decode_state(self, bytes: &[u8]) -> postcard::Result<State> {
        match self {
            Self::V0_3 => self.decode_with(bytes, added_to_state()),
            Self::V0_4 => self.decode_with(bytes, added_to_state_since_0_4()),
            Self::V0_5 => self.decode_with(bytes, added_to_state_since_0_5()),
            Self::V0_6 | Self::V0_7 => self.decode_with(bytes, ()),
            Self::Current => postcard::from_bytes(bytes),
        }
    }

    /// Decodes a [`Genesis`], or a request, which may end with one.
    pub(crate) fn decode<T: DeserializeOwned>(self, bytes: &[u8]) -> postcard::Result<T> {
        match self {
            Self::V0_3 => self.decode_with(bytes, added_to_genesis()),
            Self::V0_4 => self.decode_with(bytes, added_to_genesis_since_0_4()),
            Self::V0_5 => self.decode_with(bytes, added_to_genesis_since_0_5()),
            Self::V0_6 | Self::V0_7 => self.decode_with(bytes, ()),
            Self::Current => postcard::from_bytes(bytes),
        }
    }
}

/// The last fields of a [`State`], in their order, as they are after an upgrade from 0.5.0.
fn added_to_state_since_0_5() -> impl Serialize {
    let State { receipts, predecessors, resolved_disputes, .. } = State::default();
    (receipts, predecessors, resolved_disputes)
}

/// The same from 0.4.0.
fn added_to_state_since_0_4() -> impl Serialize {
    let State { record, contracts, staging, pack_folders, chain_kind, periods, .. } = State::default();
    // As 0.5.0 wrote it, since its later fields are not read.
    let [cuts, waiting] = [(); 2].map(|()| Vec::<()>::new());
    let record = (
        record.generation,
        record.head,
        record.voters,
        cuts,
        waiting,
        record.uploads,
        record.mended_at,
        record.uploaded_to,
    );
    (record, contracts, staging, pack_folders, chain_kind, periods, added_to_state_since_0_5())
}

/// The same from 0.3.0.
pub(super) fn added_to_state() -> impl Serialize {
    let State { last_changes, former_holders, restored, awaited, left_out, numberings, accepted_losses, .. } =
        State::default();
    // As 0.4.0 wrote it, since its later field is not read.
    let salvage = Vec::<()>::new();
    let of_0_4 =
        (last_changes, former_holders, salvage, restored, awaited, left_out, numberings, accepted_losses, Rules::V0_3);
    (of_0_4, added_to_state_since_0_4())
}

/// The same for a [`Genesis`], and so for the request that ends with one. Other requests leave them unread.
pub(super) fn added_to_genesis() -> impl Serialize {
    let Genesis { conflict, restored, awaits_settled_tip, numberings, .. } = Genesis::default();
    (conflict, restored, awaits_settled_tip, numberings, added_to_genesis_since_0_4())
}

fn added_to_genesis_since_0_4() -> impl Serialize {
    let Genesis { chain_kind, periods, .. } = Genesis::default();
    (chain_kind, periods, added_to_genesis_since_0_5())
}

fn added_to_genesis_since_0_5() -> impl Serialize {}

impl State {
    /// Whether this version has made it. Until then it lists what the upgrade drops, and nothing may be answered from it.
    pub fn is_upgraded(&self) -> bool {
        self.rules == Rules::Current
    }

    pub(super) fn apply_under(&mut self, rules: Rules, request: Request) -> Result<Outcome, Refusal> {
        let building = self.building_decoder();
        let last = std::mem::replace(&mut self.rules, rules);
        self.restart_decoding_unless(building);
        let reaches_0_5 = last < Rules::V0_5 && rules >= Rules::V0_5;
        if reaches_0_5 {
            self.log.released_until = Some(self.leases.last_epoch).filter(|epoch| epoch.0 > 0);
        }
        if rules.serialises_changes() && !last.serialises_changes() {
            self.upgrade_subjects();
        }
        if rules.counts_items() && !self.tokens.counts_items(self.tokens.version) {
            match self.chain {
                Some(_) => self.tokens.start_counting_items(),
                // A new cluster's members start from the oldest format too, and have no answers to keep.
                None => self.tokens = Default::default(),
            }
        }
        if rules.indexes_by_account() && !last.indexes_by_account() {
            self.drop_holdings_index();
        }
        if rules.sums_have_suspects() && !last.sums_have_suspects() {
            self.revoke_where(|lease| matches!(lease.task, Task::Sums(_)));
            let dropped = self.sums.discard(ALL_BLOCKS);
            self.files.unlist(dropped, self.revision);
        }
        if rules.knows_people() && !last.knows_people() {
            self.access.sessions.people.clone().values().for_each(|session| self.access.note_name(session));
        }
        let result = guarded(|| self.apply(request));
        if last < rules.min(Rules::V0_5) {
            self.discard_holdings_index(ALL_BLOCKS, |_| true);
        }
        if reaches_0_5 {
            let dropped = self.locator.discard_over(ALL_BLOCKS);
            self.files.unlist(dropped, self.revision);
        }
        result
    }
}
