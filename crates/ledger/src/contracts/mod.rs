//! The contract dictionary: a list of addresses that only grows, so that files can name a contract by its place in it.
//!
//! It is part of the ledger's state. So whatever lists a segment also has every entry that the segment uses, be it a view,
//! a snapshot, the record in the archive, or a ledger that has gone back.

mod table;

use crate::State;
use corvid::{Address, B256, prefetch};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sha2::{Digest, Sha256};
use std::{borrow::Borrow, fmt, sync::Arc};
use table::Table;

/// Every node holds the dictionary in memory, at about 30 bytes an entry. It may have this many entries, and one more
/// for every so many certified events. That is a quarter of what the catalogue takes for the same events.
const FIRST_ROOM: u64 = 1 << 20;
const EVENTS_PER_ENTRY: u64 = 1 << 15;

/// Entries in one allocation. Appending copies only the last chunk.
const CHUNK: usize = 4096;

/// Entries in one link of the hash chain. The hash of any prefix costs at most one link.
const LINK: usize = 64;

/// Names the first `len` entries of a dictionary by their content.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ContractsVersion {
    pub len: u32,
    pub hash: B256,
}

/// Cloning is cheap, and a clone does not see what is appended to the original.
#[derive(Clone, Default)]
pub struct Contracts {
    version: ContractsVersion,
    chunks: Arc<Vec<Arc<Chunk>>>,
    table: Arc<Table>,
}

#[derive(Clone)]
struct Chunk {
    addresses: [Address; CHUNK],
    /// The hash of the dictionary through the end of each whole link.
    hashes: [B256; CHUNK / LINK],
}

impl Contracts {
    /// What [`Contracts::ids_of`] gives for a contract that has no ID.
    pub const UNLISTED: u32 = u32::MAX;

    /// An ID fits three bytes.
    pub const MAX_LEN: u32 = 1 << 24;

    #[inline]
    pub fn len(&self) -> u32 {
        self.version.len
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn version(&self) -> ContractsVersion {
        self.version
    }

    /// Whether the IDs of `version` mean the same here. After a ledger has gone back, it gives its last IDs out anew.
    pub fn includes(&self, version: ContractsVersion) -> bool {
        version == self.version || (version.len < self.len() && self.hash_of_first(version.len) == version.hash)
    }

    #[inline]
    pub fn get(&self, id: u32) -> Option<&Address> {
        (id < self.len()).then(|| &self.chunks[id as usize / CHUNK].addresses[id as usize % CHUNK])
    }

    /// In the order of their IDs.
    pub fn iter(&self) -> impl Iterator<Item = &Address> + Clone {
        self.chunks.iter().flat_map(|chunk| &chunk.addresses).take(self.len() as usize)
    }

    #[inline]
    pub fn id_of(&self, address: &Address) -> Option<u32> {
        self.table.candidates(self.table.hash(address)).find(|&id| self.get(id) == Some(address))
    }

    /// Appends the ID of each address to `ids`, or [`Contracts::UNLISTED`].
    pub fn ids_of(&self, addresses: &[Address], ids: &mut Vec<u32>) {
        self.ids_of_while(addresses, ids, || ());
    }

    /// The same, for a caller with other work. A look-up misses the processor's cache twice, so each batch takes three
    /// turns, and `meanwhile` is called after every turn while the memory for the next is on its way.
    pub fn ids_of_while(&self, addresses: &[impl Borrow<[u8; 20]>], ids: &mut Vec<u32>, mut meanwhile: impl FnMut()) {
        const BATCH: usize = corvid::PREFETCH_DISTANCE;
        let (table, start, mut hashes) = (&*self.table, ids.len(), [0; BATCH]);
        ids.resize(start + addresses.len(), Self::UNLISTED);
        let (ids, address) = (&mut ids[start..], |nth: usize| <&Address>::from(addresses[nth].borrow()));
        for turn in 0..addresses.len().div_ceil(BATCH) + 2 {
            let [end, hashed, guessed, checked] =
                [0, 1, 2, 3].map(|ago| ((turn + 1).saturating_sub(ago) * BATCH).min(addresses.len()));
            for (id, nth) in ids[checked..guessed].iter_mut().zip(checked..guessed) {
                if *id != Self::UNLISTED && self.get(*id) != Some(address(nth)) {
                    *id = self.id_of(address(nth)).unwrap_or(Self::UNLISTED);
                }
            }
            for (id, &hash) in ids[guessed..hashed].iter_mut().zip(&hashes) {
                *id = table.candidates(hash).next().unwrap_or(Self::UNLISTED);
                self.get(*id).into_iter().for_each(prefetch);
            }
            for (hash, nth) in hashes.iter_mut().zip(hashed..end) {
                *hash = table.hash(address(nth));
                table.prefetch(*hash);
            }
            meanwhile();
        }
    }

    /// Appends those of `addresses` that have no ID yet.
    pub fn extend(&mut self, addresses: impl IntoIterator<Item = Address>) {
        self.extend_to(Self::MAX_LEN, addresses);
    }

    fn extend_to(&mut self, limit: u32, addresses: impl IntoIterator<Item = Address>) {
        let (mut addresses, mut ids) = (Vec::from_iter(addresses), Vec::new());
        self.ids_of(&addresses, &mut ids);
        let mut ids = ids.into_iter();
        addresses.retain(|_| ids.next() == Some(Self::UNLISTED));
        let most_added = addresses.len().min(limit.saturating_sub(self.len()) as usize);
        if !self.table.reserve(most_added) {
            self.table = Arc::new(Table::of(self.iter(), self.len() as usize + most_added));
        }
        for address in addresses {
            if self.len() < limit && self.id_of(&address).is_none() {
                self.push(address);
            }
        }
        self.version.hash = self.hash_of_first(self.len());
    }

    fn push(&mut self, address: Address) {
        let id = self.len();
        let (nth, place) = (id as usize / CHUNK, id as usize % CHUNK);
        let chunks = Arc::make_mut(&mut self.chunks);
        if place == 0 {
            chunks.push(Arc::new(Chunk { addresses: [Address::ZERO; CHUNK], hashes: [B256::ZERO; CHUNK / LINK] }));
        }
        Arc::make_mut(&mut chunks[nth]).addresses[place] = address;
        self.table.insert(&address, id);
        self.version.len += 1;
        if place % LINK == LINK - 1 {
            let hash = self.hash_through(id as usize);
            Arc::make_mut(&mut Arc::make_mut(&mut self.chunks)[nth]).hashes[place / LINK] = hash;
        }
    }

    fn hash_of_first(&self, len: u32) -> B256 {
        match (len as usize).checked_sub(1) {
            None => B256::ZERO,
            Some(last) if last % LINK == LINK - 1 => self.chunks[last / CHUNK].hashes[last % CHUNK / LINK],
            Some(last) => self.hash_through(last),
        }
    }

    /// Chains the entries of `last`'s link, as far as `last`, to the links before.
    fn hash_through(&self, last: usize) -> B256 {
        let first = last - last % LINK;
        let mut hasher = Sha256::new_with_prefix(self.hash_of_first(first as u32));
        self.chunks[last / CHUNK].addresses[first % CHUNK..=last % CHUNK].iter().for_each(|it| hasher.update(it));
        B256::new(hasher.finalize().into())
    }
}

impl State {
    /// How many more contracts the dictionary takes now.
    pub fn room_for_contracts(&self) -> u32 {
        let certified = self.log.watermark.as_ref().map_or(0, |watermark| watermark.events);
        let limit = (FIRST_ROOM + certified / EVENTS_PER_ENTRY).min(Contracts::MAX_LEN.into()) as u32;
        limit.saturating_sub(self.contracts.len())
    }

    pub(crate) fn add_contracts(&mut self, addresses: Vec<Address>) {
        self.contracts.extend_to(self.contracts.len() + self.room_for_contracts(), addresses);
    }
}

impl PartialEq for Contracts {
    fn eq(&self, other: &Self) -> bool {
        self.version == other.version
    }
}

impl fmt::Debug for Contracts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.version.fmt(f)
    }
}

impl Serialize for Contracts {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        (self.version, Vec::from_iter(self.iter())).serialize(out)
    }
}

impl<'de> Deserialize<'de> for Contracts {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let (version, addresses) = <(ContractsVersion, Vec<Address>)>::deserialize(input)?;
        let mut contracts = Self::default();
        contracts.extend(addresses);
        (contracts.version == version)
            .then_some(contracts)
            .ok_or(D::Error::custom("the contract dictionary is damaged"))
    }
}
