//! The oracle's own reading of ERC-721 and ERC-1155 transfers.

use super::funds::Address;
use super::tally::{Event, TRANSFER, address, topic};
use dashu_int::UBig;
use serde::{Deserialize, Serialize};
use std::fmt;

const TRANSFER_SINGLE: [u8; 32] = topic("c3d58168c5ae7397731d063d5bbf3d657854427343f4c083240f7aacaa2d0f62");
pub(super) const TRANSFER_BATCH: [u8; 32] = topic("4a39dc06d4c0dbc64b70af90fd698a233a518aa5d07e595d983b8c0526c8f7fb");

/// A token, or one of its items. They order as an answer's rows do.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Asset {
    pub token: Address,
    pub id: Option<UBig>,
}

impl Asset {
    /// How an answer's row names it, in the form of [`fmt::Display`].
    pub fn cells_of(row: &serde_json::Value) -> String {
        ["token", "token_id"].map(|name| row[name].as_str().unwrap_or_default()).join(",")
    }
}

/// The cells `token` and `token_id` of a CSV file.
impl fmt::Display for Asset {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{},", const_hex::encode_prefixed(self.token))?;
        self.id.iter().try_for_each(|id| write!(f, "{id}"))
    }
}

pub(super) struct ItemTransfer<'a> {
    pub sender: &'a Address,
    pub recipient: &'a Address,
    /// Each with its amount.
    pub items: Vec<(Asset, UBig)>,
}

impl Event<'_> {
    pub(super) fn item_transfer(&self) -> Option<ItemTransfer<'_>> {
        let words =
            || self.data.len().is_multiple_of(32).then(|| self.data.chunks(32).map(UBig::from_be_bytes).collect());
        let (sender, recipient, ids, amounts): (_, _, Vec<UBig>, Vec<UBig>) = match self.topics {
            [TRANSFER, sender, recipient, id] if self.data.is_empty() => {
                (sender, recipient, vec![UBig::from_be_bytes(id)], vec![UBig::ONE])
            }
            [TRANSFER_SINGLE, operator, sender, recipient] if self.data.len() == 64 => {
                let mut words: Vec<_> = address(operator).and(words())?;
                let amounts = words.split_off(1);
                (sender, recipient, words, amounts)
            }
            [TRANSFER_BATCH, operator, sender, recipient] => {
                let words: Vec<_> = address(operator).and(words())?;
                let count = words.len().checked_sub(4)? / 2;
                let (ids, amounts) = (&words[3..][..count], &words[4 + count..][..count]);
                // It counts only if it is just what a compiler makes of those two arrays.
                let (head, length) = ([64, 96 + 32 * count, count].map(UBig::from), [count.into()]);
                (words == [&head, ids, &length, amounts].concat())
                    .then(|| (sender, recipient, ids.into(), amounts.into()))?
            }
            _ => return None,
        };
        let items = ids.into_iter().map(|id| Asset { token: *self.contract, id: Some(id) }).zip(amounts).collect();
        Some(ItemTransfer { sender: address(sender)?, recipient: address(recipient)?, items })
    }
}
