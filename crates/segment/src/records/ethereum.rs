//! The columns that hold Ethereum's headers, and all of its receipts but their logs and blooms. With the events file,
//! they give each block's receipts root.

use super::{OWN_FIELDS, Record, fixed};
use crate::Damage;
use crate::error::bad;
use crate::pages::{Chunks, Values, Writer};
use corvid::B256;
use ethereum::{Header, Outcome, Receipt};

/// Blocks in one page, which a look-up of one block reads: about 40 KiB on mainnet.
const PAGE_BLOCKS: usize = 16;

/// Stands in `status` for a state root, which is next in `outcome`.
const HAS_STATE_ROOT: u32 = 2;
/// Stand in `status` for a deposit whose nonce and version are next in `outcome`.
const FAILED_DEPOSIT: u32 = 3;
const DEPOSIT: u32 = 4;

pub const FIELDS: [&str; OWN_FIELDS] = ["headers", "tx_type", "status", "body_hash", "cumulative_gas", "outcome"];

pub fn write(writer: &mut Writer, records: &[Record]) {
    for page in records.chunks(PAGE_BLOCKS) {
        let headers = Vec::from_iter(page.iter().filter_map(|it| Some(&it.header.ethereum()?.rlp[..]))).concat();
        let (mut kinds, mut statuses, mut gas, mut outcomes) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for receipt in page.iter().flat_map(|record| &record.receipts) {
            kinds.push(receipt.kind.into());
            gas.extend(receipt.cumulative_gas.to_le_bytes());
            statuses.push(match receipt.outcome {
                Outcome::Status(succeeded) => succeeded.into(),
                Outcome::StateRoot(root) => {
                    outcomes.extend(root);
                    HAS_STATE_ROOT
                }
                Outcome::Deposit { succeeded, nonce, version } => {
                    outcomes.extend([nonce, version].map(u64::to_le_bytes).as_flattened());
                    if succeeded { DEPOSIT } else { FAILED_DEPOSIT }
                }
            });
        }
        let own = [
            Values::Bytes(&headers),
            Values::Small(&kinds),
            Values::Small(&statuses),
            Values::Bytes(&fixed(page, |it| Some(it.body_hash.0))),
            Values::Bytes(&gas),
            Values::Bytes(&outcomes),
        ];
        super::write_page(writer, page, own);
    }
}

/// Appends a record for each of a page's lists of `counts`.
pub fn read(page: &Chunks<'_>, counts: &[&[u32]], records: &mut Vec<Record>) -> Result<(), Damage> {
    let (mut headers, mut outcomes) = (page.blob(0)?, page.fixed::<8>(6)?);
    let columns = page.numbers(1)?.into_iter().zip(page.numbers(2)?).zip(page.fixed(5)?);
    let mut receipts = columns.map_while(|((kind, status), &gas)| {
        let outcome = match status {
            HAS_STATE_ROOT => Outcome::StateRoot(B256::from_slice(outcomes.split_off(..4)?.as_flattened())),
            FAILED_DEPOSIT | DEPOSIT => {
                let mut next = || outcomes.split_off_first().copied().map(u64::from_le_bytes);
                Outcome::Deposit { succeeded: status == DEPOSIT, nonce: next()?, version: next()? }
            }
            _ => Outcome::Status(status == 1),
        };
        Some(Receipt { kind: kind.try_into().ok()?, outcome, cumulative_gas: u64::from_le_bytes(gas) })
    });
    for (counts, body_hash) in counts.iter().zip(page.fixed::<32>(4)?) {
        let header = Header::take(&mut headers).map_err(|_| bad("headers"))?;
        let own: Option<_> = counts.iter().map(|_| receipts.next()).collect();
        let own = own.ok_or_else(|| bad("receipts"))?;
        records.push(Record::new(header.into(), counts.to_vec(), own, body_hash.into()));
    }
    Ok(())
}
