//! Which of the admins' changes were made lately, for a sender whose reply was lost.

use crate::{DecoderVersion, FundsVersion, Revision, State};
use corvid::B256;
use imbl::Vector;
use serde::{Deserialize, Serialize};

/// A command asks within about a minute. Of an older change it learns nothing, and says so.
const MOST_RECEIPTS: usize = 8192;

/// What all attempts at one change share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeId(pub u128);

/// The state that a change was committed to.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    id: ChangeId,
    pub(crate) before: Revision,
    /// The funds that it changes were as in this version.
    pub funds: FundsVersion,
    /// Likewise, if it changes the ABIs.
    pub decoder: DecoderVersion,
    /// See [`crate::Basis::request`].
    #[serde(deserialize_with = "crate::stored::added_since_0_6")]
    request: Option<B256>,
}

impl Receipt {
    /// Whether the request with this digest is an attempt at the receipt's change. One of 0.6.0 has only its ID to go by.
    pub fn is_of(&self, request: Option<B256>) -> bool {
        self.request.is_none() || self.request == request
    }
}

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Receipts(Vector<Receipt>);

impl State {
    /// `None` unless the change is committed.
    pub fn receipt(&self, id: ChangeId) -> Option<Receipt> {
        self.receipts.0.iter().rfind(|receipt| receipt.id == id).copied()
    }

    /// Whether the change is made, and no disk can take it back.
    pub fn is_recorded(&self, receipt: Receipt) -> bool {
        receipt.before < self.recorded_revision()
    }

    /// The change that was committed at `revision` will not be made.
    pub(crate) fn withdraw_receipt(&mut self, revision: Revision) {
        self.receipts.0.retain(|receipt| receipt.before.next() != revision);
    }

    /// Notes that the request being applied is the change `id`, and was given the state `found`.
    pub(crate) fn note_receipt(&mut self, (id, request): (ChangeId, Option<B256>), found: &State) {
        if self.receipt(id).is_none() {
            let (funds, decoder) = (found.funds.version, found.decoders.newest());
            self.receipts.0.push_back(Receipt { id, before: Revision(self.revision.0 - 1), funds, decoder, request });
        }
        if self.receipts.0.len() > MOST_RECEIPTS {
            self.receipts.0.pop_front();
        }
    }
}
