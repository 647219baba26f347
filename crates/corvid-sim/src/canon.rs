//! The canonical chain: the generator's blocks, linked from the nearest checkpoint hash.

use crate::{ForkKind, Profile, generator::Generator, profile::ExtraEvent, state::StateFolder};
use anyhow::Result;
use corvid::{B256, Block, CHECKPOINT_INTERVAL as GROUP, Chain, Checkpoint, Header, Height, Span};
use ed25519_dalek::SigningKey;
use parking_lot::{Mutex, RwLock};
use quick_cache::sync::Cache;
use rayon::prelude::*;
use std::{convert::Infallible, path::Path, sync::Arc};

/// Groups of 64 blocks generated in parallel before they are linked. Their headers take 20 MB.
const GROUPS_PER_BATCH: u64 = 2048;
/// Blocks differ a thousandfold in size, so a thread takes few at a time.
pub const BLOCKS_PER_TASK: usize = 256;
/// Groups whose headers are kept for requests that start between checkpoints. They take 40 MB.
const CACHED_GROUPS: usize = 4096;
/// A history of up to this many blocks has its headers saved, in 670 MB at most, and is then served without hashing.
const MOST_SAVED_HEADERS: u64 = 1 << 22;

pub struct Canon {
    pub profile: Profile,
    pub generator: Generator,
    pub folder: StateFolder,
    key: SigningKey,
    /// The hash of block 63, of block 127 and so on, published or not.
    table: RwLock<Vec<B256>>,
    extending: Mutex<()>,
    headers: Cache<u64, Arc<[Header]>>,
}

impl Canon {
    pub fn open(profile: Profile, dir: &Path) -> Result<Self> {
        let generator = Generator::new(&profile)?;
        let folder = StateFolder::new(dir, identity(&profile, &generator.extra_events)?)?;
        let secret = [profile.seed, profile.chain_id].map(u64::to_le_bytes);
        // The built-in profiles once lacked `item_flows`. With one key, a cluster of theirs would see two signed histories.
        let context = if profile.item_flows { "corvid checkpoint key v2" } else { "corvid checkpoint key v1" };
        Ok(Self {
            key: SigningKey::from_bytes(&blake3::derive_key(context, secret.as_flattened())),
            table: RwLock::new(folder.read_table()?),
            extending: Mutex::default(),
            headers: Cache::new(CACHED_GROUPS),
            profile,
            generator,
            folder,
        })
    }

    /// Makes and saves history's checkpoints, unless the folder has them. Any block that is made for that is `seen`.
    ///
    /// Gives the end of the blocks that were not made.
    pub fn prepare(&self, seen: impl Fn(&Block) + Sync) -> Result<Height> {
        let _lock = self.folder.lock()?;
        // Another replica may have made them meanwhile.
        if self.known_end() < self.profile.history_blocks {
            *self.table.write() = self.folder.read_table()?;
        }
        let known_end = self.known_end().min(self.profile.history_blocks);
        if known_end < self.profile.history_blocks {
            self.extend_to(self.profile.history_blocks, &seen);
            self.folder.write_table(&self.table.read())?;
        }
        Ok(known_end)
    }

    pub fn chain(&self) -> Chain {
        Chain { id: self.profile.chain_id, key: self.key.verifying_key().to_bytes().into() }
    }

    /// The exclusive end of the blocks that the table covers.
    pub fn known_end(&self) -> Height {
        self.table.read().len() as u64 * GROUP
    }

    /// Makes the table cover the blocks below `end`, which follows a checkpoint.
    fn extend_to(&self, end: Height, seen: &(dyn Fn(&Block) + Sync)) {
        if self.known_end() >= end {
            return;
        }
        let _only_writer = self.extending.lock();
        while let start = self.known_end()
            && start < end
        {
            let batch = start..end.min(start + GROUPS_PER_BATCH * GROUP);
            let heights = (start as usize..batch.end as usize).into_par_iter().with_max_len(BLOCKS_PER_TASK);
            let blocks = heights.map(|height| self.generator.canonical(height as u64));
            let mut headers: Vec<_> = blocks.inspect(seen).map(|block| block.header).collect();
            link(&mut headers, self.parent_of(start));
            if self.saves_header(start)
                && let Err(error) = self.folder.write_headers(&headers)
            {
                tracing::warn!("cannot save headers, so serving will compute them again: {error}");
            }
            for last in headers.iter().skip(GROUP as usize - 1).step_by(GROUP as usize) {
                self.learn(last);
            }
            if batch.end < end && (batch.end / GROUP).is_multiple_of(16 * GROUPS_PER_BATCH) {
                tracing::info!("hashed {} of {end} blocks", batch.end);
            }
        }
    }

    /// Adds a canonical header to the table if it is the next checkpoint's.
    pub fn learn(&self, header: &Header) {
        let mut table = self.table.write();
        if header.height + 1 == (table.len() as u64 + 1) * GROUP {
            table.push(header.hash());
        }
    }

    /// Saves the hashes of the checkpoints in `span`, so that a restart need not compute them.
    pub fn save(&self, span: Span) -> std::io::Result<()> {
        let groups = (span.start / GROUP) as usize..(span.end / GROUP) as usize;
        let hashes = self.table.read()[groups.clone()].to_vec();
        self.folder.extend_table(groups.start, &hashes)
    }

    /// The hash of the block below `height`.
    pub fn parent_of(&self, height: Height) -> B256 {
        if height == 0 {
            B256::ZERO
        } else if corvid::ends_on_checkpoint(height) {
            self.extend_to(height, &|_| ());
            self.table.read()[(height / GROUP - 1) as usize]
        } else {
            self.header(height).parent
        }
    }

    fn saves_header(&self, height: Height) -> bool {
        height < self.profile.history_blocks && self.profile.history_blocks <= MOST_SAVED_HEADERS
    }

    /// The saved headers of a group, if they are there and link to its checkpoint's hash.
    fn saved_headers(&self, group: Span) -> Option<Vec<Header>> {
        let headers = self.saves_header(group.start).then(|| self.folder.read_headers(group))?.ok()?;
        let step_down = |hash, header: &Header| (header.hash() == hash).then_some(header.parent);
        headers.iter().rev().try_fold(self.parent_of(group.end), step_down).map(|_| headers)
    }

    pub fn header(&self, height: Height) -> Header {
        let group = group_of(height);
        let parent = self.parent_of(group.start);
        let Ok(headers) = self.headers.get_or_insert_with(&group.start, || {
            let headers = self.saved_headers(group).unwrap_or_else(|| {
                let mut headers: Vec<_> = group.heights().map(|at| self.generator.canonical(at).header).collect();
                link(&mut headers, parent);
                headers
            });
            Ok::<_, Infallible>(headers.into())
        });
        headers[(height - group.start) as usize]
    }

    /// The header at `height`, if it can be had without generating a block.
    pub fn known_header(&self, height: Height) -> Option<Header> {
        let group = group_of(height);
        let headers = self.headers.get(&group.start).or_else(|| {
            let saved: Arc<[Header]> = self.saved_headers(group)?.into();
            self.headers.insert(group.start, saved.clone());
            Some(saved)
        })?;
        Some(headers[(height - group.start) as usize])
    }

    /// The block at `height`, given its parent's hash if the caller has it at hand.
    pub fn block(&self, height: Height, parent: Option<B256>) -> Block {
        let parent = parent.unwrap_or_else(|| self.parent_of(height));
        if let Some(header) = self.known_header(height) {
            return self.generator.under(header);
        }
        let mut block = self.generator.canonical(height);
        block.header.parent = parent;
        block
    }

    pub fn doomed(&self, height: Height, kind: ForkKind, parent: B256) -> Block {
        let mut block = self.generator.doomed(height, kind);
        block.header.parent = parent;
        block
    }

    pub fn sign(&self, height: Height, hash: B256) -> Checkpoint {
        Checkpoint::sign(&self.key, self.profile.chain_id, height, hash)
    }

    pub fn checkpoint(&self, height: Height) -> Checkpoint {
        self.sign(height, self.parent_of(height + 1))
    }
}

/// A hash of all that decides the canonical blocks.
pub fn identity(profile: &Profile, extra_events: &[ExtraEvent]) -> Result<B256> {
    Ok(Header::hash_content(&serde_json::to_vec(&(profile.canonical_keys(), extra_events))?))
}

/// The 64 blocks that end on the checkpoint at or above `height`.
fn group_of(height: Height) -> Span {
    let start = height - height % GROUP;
    Span::new(start, start + GROUP)
}

fn link(headers: &mut [Header], mut parent: B256) {
    for header in headers {
        header.parent = parent;
        parent = header.hash();
    }
}
