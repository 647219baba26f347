//! `blocks.checkpoint_signature`. The tip's blocks are stored before their checkpoint is published, so until they are
//! merged only the ledger has its signature.

use crate::QueryError;
use corvid::{Height, ends_on_checkpoint};
use datafusion::arrow::array::{ArrayRef, AsArray, LargeBinaryArray};
use datafusion::arrow::{compute::cast, datatypes::DataType, datatypes::Int64Type};
use ledger::{IngestLog, Segment};
use std::sync::Arc;

/// The `stored` signatures of some `blocks` of `segment`, with that of its last block from `log`.
///
/// A certified answer must not change, so below `signed_end` a signature that is yet to come is an error, and not NULL.
pub(super) fn completed(
    stored: &ArrayRef,
    blocks: &ArrayRef,
    segment: &Segment,
    log: &IngestLog,
    signed_end: Height,
) -> Result<ArrayRef, QueryError> {
    let (last, signatures) = (segment.span().last(), cast(stored, &DataType::LargeBinary)?);
    let late = log.checkpoints.get(&last).filter(|checkpoint| checkpoint.hash == segment.summary.last_hash);
    let rows = signatures.as_binary::<i64>().iter().zip(blocks.as_primitive::<Int64Type>().values());
    let complete = rows.map(|(signature, &block)| match (signature, late) {
        (None, _) if block as Height != last => Ok(None),
        (None, Some(checkpoint)) => Ok(Some(checkpoint.signature.as_slice())),
        (None, None) if last < signed_end && ends_on_checkpoint(last + 1) => {
            Err(QueryError::Unavailable(format!("the checkpoint at block {last} has not been served yet")))
        }
        _ => Ok(signature),
    });
    let complete: ArrayRef = Arc::new(complete.collect::<Result<LargeBinaryArray, _>>()?);
    Ok(cast(&complete, stored.data_type())?)
}
