//! An execution header, kept as the RLP that its hash covers.

use alloy_primitives::keccak256;
use alloy_rlp::{PayloadView, decode_exact};
use bytes::Bytes;
use corvid::{B256, Height, Millis};

/// The fields of a header, by their names in JSON-RPC and in the order of its RLP. Each fork has added at the end.
pub const HEADER_FIELDS: [&str; 23] = [
    "parentHash",
    "sha3Uncles",
    "miner",
    "stateRoot",
    "transactionsRoot",
    "receiptsRoot",
    "logsBloom",
    "difficulty",
    "number",
    "gasLimit",
    "gasUsed",
    "timestamp",
    "extraData",
    "mixHash",
    "nonce",
    "baseFeePerGas",
    "withdrawalsRoot",
    "blobGasUsed",
    "excessBlobGas",
    "parentBeaconBlockRoot",
    "requestsHash",
    "blockAccessListHash",
    "slotNumber",
];

/// Those before London.
pub const LEAST_HEADER_FIELDS: usize = 15;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the bytes are not an Ethereum header")]
pub struct MalformedHeader;

/// Every field is read or computed from `rlp`.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Header {
    pub rlp: Bytes,
    pub hash: B256,
    pub parent: B256,
    pub number: Height,
    pub time: Millis,
    pub gas_used: u64,
    pub state_root: B256,
    pub transactions_root: B256,
    pub receipts_root: B256,
}

impl Header {
    pub fn decode(mut rlp: &[u8]) -> Result<Self, MalformedHeader> {
        Self::read(&mut rlp).filter(|_| rlp.is_empty()).ok_or(MalformedHeader)
    }

    /// Decodes the header at the start of `bytes`, and leaves the rest.
    pub fn take(bytes: &mut &[u8]) -> Result<Self, MalformedHeader> {
        Self::read(bytes).ok_or(MalformedHeader)
    }

    /// Whether it has one of [`HEADER_FIELDS`], which tells its fork.
    pub fn has(&self, field: &str) -> bool {
        let fields = alloy_rlp::Header::decode_raw(&mut &self.rlp[..]);
        matches!(fields, Ok(PayloadView::List(fields)) if HEADER_FIELDS[..fields.len()].contains(&field))
    }

    fn read(rest: &mut &[u8]) -> Option<Self> {
        let all = *rest;
        let PayloadView::List(fields) = alloy_rlp::Header::decode_raw(rest).ok()? else { return None };
        let rlp = &all[..all.len() - rest.len()];
        if !(LEAST_HEADER_FIELDS..=HEADER_FIELDS.len()).contains(&fields.len()) {
            return None;
        }
        Some(Self {
            parent: decode_exact(fields[0]).ok()?,
            state_root: decode_exact(fields[3]).ok()?,
            transactions_root: decode_exact(fields[4]).ok()?,
            receipts_root: decode_exact(fields[5]).ok()?,
            number: decode_exact(fields[8]).ok()?,
            gas_used: decode_exact(fields[10]).ok()?,
            time: decode_exact::<u64>(fields[11]).ok()?.checked_mul(1000)?,
            hash: keccak256(rlp),
            rlp: Bytes::copy_from_slice(rlp),
        })
    }
}
