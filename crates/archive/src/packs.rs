//! Packs: large objects of many parts, any range of which can be read by itself.
//!
//! A pack is its parts end to end, and has no directory: the ledger knows where each begins. A part is cut into blocks, and
//! each block is followed by its tag.

use crate::handle::is_plain;
use crate::key::{PartCipher, TAG_BYTES};
use crate::storage::Blocks;
use crate::{Archive, Error, Key, Result};
use bytes::Bytes;
use net::Progress;
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;
use tokio::sync::OnceCell;

const FOLDER: &str = "files";

/// In a rehearsal's archive, the key to the packs of the archive that it lies in.
const LENT_KEY: &str = "lent-key";

/// In a rehearsal's archive, the names of the packs that it needs, one a line. It is under the key of their own archive.
const RESERVED: &str = "reserved";

/// A rehearsal's archive is `rehearsals/NAME`.
pub const REHEARSALS: &str = "rehearsals";
const REHEARSAL_DEPTH: usize = 2;

const BLOCK_BYTES: u64 = 64 << 10;
const SEALED_BLOCK_BYTES: usize = BLOCK_BYTES as usize + TAG_BYTES;

#[derive(Clone, Copy, Debug)]
pub struct Part {
    /// A cryptographic hash that fixes the part's bytes. Its key is made from this, so no other bytes may have it.
    pub id: [u8; 32],
    /// Where it begins in its pack.
    pub offset: u64,
    pub bytes: u64,
}

impl Part {
    /// Where the next part begins.
    pub fn end(&self) -> u64 {
        self.offset + sealed_bytes(self.bytes)
    }
}

fn sealed_bytes(plain: u64) -> u64 {
    plain + plain.div_ceil(BLOCK_BYTES) * TAG_BYTES as u64
}

/// An archive's packs. It has connections and threads of its own, so that a transfer never holds up the record.
pub struct Packs {
    archive: Archive,
    key: Key,
    lent: OnceCell<Box<Packs>>,
}

impl Archive {
    /// Their connections run on the present runtime.
    pub fn packs(&self) -> Result<Packs> {
        Ok(Packs { archive: self.reopen(0)?, key: self.key().of_packs(), lent: OnceCell::new() })
    }

    pub async fn has_pack(&self, name: &str) -> Result<bool> {
        self.has(&path(name)).await
    }

    /// Lets a rehearsal, whose archive lies in this one, read this one's packs and nothing else.
    pub async fn lend_packs(&self, rehearsal: &Archive) -> Result<()> {
        rehearsal.put(LENT_KEY, self.key().of_packs().0.to_vec().into()).await
    }

    /// Asks this archive's cluster to keep `packs` until the archive of the rehearsal with this name is deleted. It writes only there.
    pub async fn reserve_packs(&self, rehearsal: &str, packs: BTreeSet<String>) -> Result<()> {
        let name = reservation(rehearsal);
        self.put_sealed(&name, self.seal(&name, Vec::from_iter(packs).join("\n").into()).await).await
    }
}

impl Packs {
    /// Why the latest calls failed or are slow.
    pub fn problem(&self) -> Option<String> {
        self.archive.problem()
    }

    /// See [`Archive::check`].
    pub async fn check(&self) -> Result<()> {
        self.archive.check().await
    }

    /// Whether a transfer has lately been getting further, but slowly. More requests would then only slow it down.
    pub fn has_crawled_within(&self, time: Duration) -> bool {
        self.archive.link().has_crawled_within(time) || self.lent.get().is_some_and(|it| it.has_crawled_within(time))
    }

    /// Writes a pack of `parts`, each with its [`Part::id`], under a name that is never tried again.
    ///
    /// It is durable when this returns. After a failure some of it may be there.
    pub async fn create(&self, name: &str, parts: Vec<([u8; 32], Bytes)>, progress: Progress) -> Result<()> {
        let size = parts.iter().map(|(_, bytes)| sealed_bytes(bytes.len() as u64)).sum();
        let parts = parts.into_iter().filter(|(_, bytes)| !bytes.is_empty());
        let parts = parts.map(|(id, bytes)| (self.key.of_part(&id), bytes)).collect();
        self.archive.create_large(&path(name), size, Box::new(Sealing { parts, block: 0 }), progress).await
    }

    /// Reads the whole blocks that hold `range` of `part`, which must begin a block. A pack that is absent counts as damaged.
    pub async fn read(&self, name: &str, part: Part, range: Range<u64>) -> Result<Bytes> {
        self.archive.or_damaged(&path(name), self.try_read(name, part, range).await?).await
    }

    /// The same from the archive that has lent its packs to this one.
    pub async fn read_lent(&self, name: &str, part: Part, range: Range<u64>) -> Result<Bytes> {
        let open = async || {
            let key = self.archive.get(LENT_KEY).await?.and_then(|key| key[..].try_into().ok());
            let key = key.ok_or_else(|| Error::Refused(format!("{}has lost its {LENT_KEY}", Error::PREFIX)))?;
            Ok(Box::new(Packs { archive: self.archive.reopen(REHEARSAL_DEPTH)?, key: Key(key), lent: OnceCell::new() }))
        };
        let read = self.lent.get_or_try_init(open).await?.try_read(name, part, range).await?;
        self.archive.or_damaged(&path(name), read).await
    }

    async fn try_read(&self, name: &str, part: Part, range: Range<u64>) -> Result<Option<Bytes>> {
        assert!(range.start.is_multiple_of(BLOCK_BYTES) && range.end <= part.bytes, "{range:?} is not of {part:?}");
        if range.is_empty() {
            return Ok(Some(Bytes::new()));
        }
        let end = range.end.next_multiple_of(BLOCK_BYTES).min(part.bytes);
        let (name, wanted) = (path(name), part.offset + sealed_bytes(range.start)..part.offset + sealed_bytes(end));
        let sealed = self.archive.download(&name, Some(wanted.clone())).await?;
        let Some(sealed) = sealed.filter(|it| it.len() as u64 == wanted.end - wanted.start) else { return Ok(None) };
        let cipher = self.key.of_part(&part.id);
        let open = move |_: &Key, _: &str, sealed: Bytes| {
            let mut plain = vec![0; (end - range.start) as usize];
            let blocks = sealed.chunks(SEALED_BLOCK_BYTES).zip(plain.chunks_mut(BLOCK_BYTES as usize));
            let mut numbered = (range.start / BLOCK_BYTES..).zip(blocks);
            numbered.all(|(nth, (sealed, plain))| cipher.open(nth, sealed, plain)).then(|| plain.into())
        };
        Ok(self.archive.crypt(&name, sealed, open).await)
    }

    pub async fn exists(&self, name: &str) -> Result<bool> {
        self.archive.has_pack(name).await
    }

    pub async fn list(&self, folder: &str) -> Result<Vec<String>> {
        self.archive.list(&path(folder)).await
    }

    /// The packs that rehearsals need. A list that is damaged reserves none.
    pub async fn reserved(&self) -> Result<BTreeSet<String>> {
        // A handle of its own, since trouble with a rehearsal's objects is no problem of the archive's.
        let (archive, mut packs) = (self.archive.reopen(0)?, BTreeSet::new());
        for rehearsal in archive.list(REHEARSALS).await?.into_iter().filter(|name| is_plain(name)) {
            let list = match archive.get(&reservation(&rehearsal)).await {
                Err(Error::Damaged { .. }) => continue,
                list => list?.unwrap_or_default(),
            };
            packs.extend(String::from_utf8_lossy(&list).lines().map(String::from));
        }
        Ok(packs)
    }

    pub async fn delete(&self, name: &str) -> Result<()> {
        self.archive.delete(&path(name)).await
    }
}

impl Error {
    pub fn damaged_pack(name: &str) -> Self {
        Self::Damaged { name: path(name) }
    }

    /// Whether a pack is absent or altered, in an archive that is otherwise known to be there.
    pub fn is_damaged_pack(&self) -> bool {
        matches!(self, Self::Damaged { name } if name.starts_with(&path("")))
    }
}

fn reservation(rehearsal: &str) -> String {
    format!("{REHEARSALS}/{rehearsal}/{RESERVED}")
}

fn path(name: &str) -> String {
    format!("{FOLDER}/{name}")
}

/// What is still to be encrypted. No part is empty.
struct Sealing {
    parts: VecDeque<(PartCipher, Bytes)>,
    /// The number of the first part's next block.
    block: u64,
}

impl Blocks for Sealing {
    fn next_into(&mut self, buffer: &mut [u8]) -> Option<usize> {
        let (cipher, rest) = self.parts.front_mut()?;
        let length = rest.len().min(BLOCK_BYTES as usize);
        let sealed = buffer.get_mut(..length + TAG_BYTES)?;
        cipher.seal(self.block, &rest.split_to(length), sealed);
        self.block += 1;
        if rest.is_empty() {
            self.parts.pop_front();
            self.block = 0;
        }
        Some(sealed.len())
    }
}
