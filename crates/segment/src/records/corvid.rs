//! The columns that hold Corvid's headers.
//!
//! What a reader can work out cheaply is not stored: a block's hash, and so the next one's parent, and the hash of a few
//! counts. The hashes that it works out must lead to the last one, which is stored.

use super::{OWN_FIELDS, Record, TIME, fixed};
use crate::Damage;
use crate::error::bad;
use crate::pages::{Chunks, Values, Writer};
use corvid::{B256, Hashes, Header};

/// Blocks in one page, which a look-up of one block reads: about 40 KiB.
const PAGE_BLOCKS: usize = 256;
/// The most counts whose hash is not stored. They take one round of BLAKE3.
const FEW_COUNTS: usize = 16;

pub const FIELDS: [&str; OWN_FIELDS] =
    ["chain_id", "parent_hash", "last_hash", "content_hash", "fingerprints_hash", "counts_hash"];

/// The `counts_hash` of each list.
pub fn hash_counts<'a>(lists: impl Iterator<Item = &'a [u32]>) -> Vec<B256> {
    let mut hashes = Hashes::default();
    lists.for_each(|counts| hashes.add_counts(counts));
    hashes.take()
}

pub fn write(writer: &mut Writer, records: &[Record]) {
    let chain_id = |record: &Record| record.header.corvid().map_or(0, |header| header.chain_id);
    let counts_hash = |it: &Record| (it.counts.len() > FEW_COUNTS).then_some(it.header.corvid()?.counts_hash.0);
    // A page has one chain ID, though no real chain changes it.
    for page in records.chunk_by(|a, b| chain_id(a) == chain_id(b)).flat_map(|same| same.chunks(PAGE_BLOCKS)) {
        let own = [
            Values::Bytes(&chain_id(&page[0]).to_le_bytes()),
            Values::Bytes(&page[0].header.parent.0),
            Values::Bytes(&page[page.len() - 1].hash.0),
            Values::Bytes(&fixed(page, |it| Some(it.header.corvid()?.content_hash.0))),
            Values::Bytes(&fixed(page, |it| Some(it.header.corvid()?.fingerprints_hash.0))),
            Values::Bytes(&fixed(page, counts_hash)),
        ];
        super::write_page(writer, page, own);
    }
}

/// Appends a record for each of a page's lists of `counts`, if they lead to its last hash.
pub fn read(page: &Chunks<'_>, counts: &[&[u32]], records: &mut Vec<Record>) -> Result<(), Damage> {
    let damage = || bad("records");
    let (&[chain_id], &[parent], &[last_hash]) = (page.fixed(0)?, page.fixed(1)?, page.fixed::<32>(2)?) else {
        return Err(damage());
    };
    let (times, content_hashes, fingerprints_hashes) = (page.fixed(TIME)?, page.fixed(4)?, page.fixed(5)?);
    let (mut hash, mut counts_hashes) = (B256::new(parent), page.fixed(6)?);
    let mut worked_out = hash_counts(counts.iter().copied().filter(|it| it.len() <= FEW_COUNTS)).into_iter();
    for (nth, (height, counts)) in page.cut.span.heights().zip(counts).enumerate() {
        let mut header = || {
            Some(Header {
                chain_id: u64::from_le_bytes(chain_id),
                height,
                parent: hash,
                time: u64::from_le_bytes(*times.get(nth)?),
                tx_count: counts.len() as u32,
                event_count: counts.iter().map(|&count| u64::from(count)).sum::<u64>().try_into().ok()?,
                counts_hash: match counts.len() > FEW_COUNTS {
                    true => B256::new(*counts_hashes.split_off_first()?),
                    false => worked_out.next()?,
                },
                content_hash: B256::new(*content_hashes.get(nth)?),
                fingerprints_hash: B256::new(*fingerprints_hashes.get(nth)?),
            })
        };
        let record = Record::of_corvid(header().ok_or_else(damage)?, counts.to_vec());
        hash = record.hash;
        records.push(record);
    }
    (hash == last_hash).then_some(()).ok_or_else(damage)
}
