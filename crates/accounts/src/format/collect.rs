//! Encodes a segment's entries while it is sealed, and deals them out by their accounts' first bits.

use super::entry::{BLOCK_BITS, Draft, Entry, Token, WINDOW};
use super::key::{Key, array};
use super::kind::{ITEM, Kind, NAMED, TOKEN};
use super::{Malformed, fingerprint};
use crate::emitters::{Fact, FactCollector, SeenEmitters};
use crate::leg::each_distinct;
use crate::{Family, Fingerprint, Role, each_leg};
use corvid::{Address, Span, U256, prefetch, token::Form};
use fearless_simd::{Level, dispatch};
use ledger::{Contracts, ContractsVersion, DecoderVersion};
use segment::{Irregular, Item, Transfer, Transfers};

/// A batch has two to this power of *partitions*. One partition of a whole run is then sorted in the processor's cache.
pub const PARTITION_BITS: u8 = 8;

/// A *record* is a key, the length of a body in a byte, a block in five, and that body.
const RECORD_HEAD: usize = Key::BYTES + 6;

/// Most bodies are no longer, and are copied as this many bytes.
const SHORT_BODY: usize = 1 + 32;

/// The transfers that are encoded before any of them is copied.
const DRAFTS: usize = 16;

/// A partition's chunks double in size from the first to the second.
const CHUNK_BYTES: [usize; 2] = [1 << 10, 8 << 10];

/// Collects the legs and facts of one segment while it is sealed. Pure CPU.
pub struct Collector {
    contracts: Contracts,
    families: [Dealer; 2],
}

/// One family's legs and facts of some blocks, in memory.
pub struct Batch {
    pub family: Family,
    pub span: Span,
    /// Measured from the events, and not from the batch's bytes.
    pub fingerprint: Fingerprint,
    /// The dictionary whose IDs it uses.
    pub contracts: ContractsVersion,
    /// Each partition's are in the order in which they were written.
    pub(super) chunks: Vec<Chunk>,
    pub(super) facts: Vec<Fact>,
    bytes: u64,
}

/// Whole records of one partition, and a [`WINDOW`] after them.
pub(super) struct Chunk {
    pub partition: u32,
    pub bytes: Vec<u8>,
}

impl Batch {
    /// The memory that it takes.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }
}

/// The record that `bytes` start with, and its length. A [`WINDOW`] must follow it.
#[inline(always)]
pub(super) fn read_record(bytes: &[u8]) -> Result<(Key, Entry<'_>, usize), Malformed> {
    let record: &[u8; RECORD_HEAD + WINDOW] = bytes.first_chunk().ok_or(Malformed)?;
    let stamp = u64::from_le_bytes(array(&record[Key::BYTES..]));
    let (block, len) = (stamp >> 8 & !(u64::MAX << BLOCK_BITS), stamp as u8 as usize);
    let entry = Entry::new(block, len, record.last_chunk().ok_or(Malformed)?);
    Ok((Key::read(0, &array(record)), entry, RECORD_HEAD + len))
}

impl Collector {
    /// `decoder` is the version that the transfers' undecoded events come from.
    pub fn new(contracts: &Contracts, decoder: DecoderVersion) -> Self {
        Self { contracts: contracts.clone(), families: [Family::Balances, Family::Undecoded(decoder)].map(Dealer::new) }
    }

    /// Takes the next blocks' transfers.
    pub fn add(&mut self, transfers: &Transfers) {
        let [balances, undecoded] = &mut self.families;
        balances.add_balances(transfers, &self.contracts);
        undecoded.add_undecoded(transfers);
    }

    /// A batch of balances, and one of undecoded events. Only signed blocks may come with `seen`.
    pub fn finish(self, span: Span, seen: Option<&SeenEmitters>) -> [Batch; 2] {
        self.families.map(|dealer| dealer.finish(&self.contracts, span, seen))
    }

    /// The second of those alone, of transfers that are all at hand.
    pub fn undecoded(contracts: &Contracts, decoder: DecoderVersion, transfers: &Transfers, span: Span) -> Batch {
        let mut dealer = Dealer::new(Family::Undecoded(decoder));
        dealer.add_undecoded(transfers);
        dealer.finish(contracts, span, None)
    }
}

/// Each token's ID. The pages' `hints` spare a search, unless they are of another dictionary.
fn ids_of<'a>(contracts: &Contracts, tokens: impl ExactSizeIterator<Item = &'a Address>, hints: &[u32]) -> Vec<u32> {
    let mut ids = Vec::with_capacity(tokens.len());
    if hints.len() != tokens.len() {
        contracts.ids_of(&Vec::from_iter(tokens.copied()), &mut ids);
        return ids;
    }
    ids.extend(tokens.zip(hints).map(|(token, &id)| {
        match id == Contracts::UNLISTED || contracts.get(id) == Some(token) {
            true => id,
            false => contracts.id_of(token).unwrap_or(Contracts::UNLISTED),
        }
    }));
    ids
}

/// One family's part of a collector.
struct Dealer {
    family: Family,
    fingerprint: Fingerprint,
    /// Each partition's last chunk.
    open: Box<[Vec<u8>; 1 << PARTITION_BITS]>,
    full: Vec<Chunk>,
    facts: FactCollector,
}

impl Dealer {
    fn new(family: Family) -> Self {
        let (open, facts) = (Box::new([const { Vec::new() }; _]), FactCollector::new(family));
        Self { family, fingerprint: Fingerprint::default(), open, full: Vec::new(), facts }
    }

    fn add_balances(&mut self, transfers: &Transfers, contracts: &Contracts) {
        let row_ids = ids_of(contracts, transfers.contracts.iter(), &transfers.contract_ids);
        let other_ids = ids_of(contracts, transfers.irregular.iter().map(|it| &it.contract), &transfers.irregular_ids);
        let (mut rows, drafts) = (&transfers.rows[..], &mut std::array::from_fn(|_| Draft::new()));
        for (event, &id) in transfers.irregular.iter().zip(&other_ids) {
            if rows.first().is_some_and(|row| row.position.block < event.position.block) {
                let (earlier, later) =
                    rows.split_at(rows.partition_point(|row| row.position.block < event.position.block));
                self.add_rows(transfers, earlier, &row_ids, drafts);
                rows = later;
            }
            self.add_irregular(transfers, event, id, &mut drafts[0]);
        }
        self.add_rows(transfers, rows, &row_ids, drafts);
        self.measure(transfers, [&row_ids, &other_ids]);
    }

    fn add_undecoded(&mut self, transfers: &Transfers) {
        let draft = &mut Draft::new();
        each_leg(transfers, self.family, |account, leg| {
            draft.start(leg.position, None);
            self.add(draft, account, Kind::UNDECODED);
        });
        self.measure(transfers, [&[], &[]]);
    }

    #[inline(never)]
    fn measure(&mut self, transfers: &Transfers, ids: [&[u32]; 2]) {
        let mut sum = self.fingerprint;
        dispatch!(Level::new(), _ => each_leg(
            transfers,
            self.family,
            #[inline(always)]
            |account, leg| sum += fingerprint(account, leg),
        ));
        self.fingerprint = sum;
        self.facts.add(transfers, ids);
    }

    fn finish(self, contracts: &Contracts, span: Span, seen: Option<&SeenEmitters>) -> Batch {
        let Self { family, fingerprint, open, full: mut chunks, facts, .. } = self;
        let open = (0..).zip(&*open).filter(|(_, open)| !open.is_empty());
        chunks.extend(open.map(|(partition, open)| Chunk { partition, bytes: [open, &[0; WINDOW][..]].concat() }));
        let facts = facts.finish(contracts, seen);
        let bytes = chunks.iter().map(|chunk| size_of::<Chunk>() + chunk.bytes.capacity()).sum::<usize>();
        let bytes = (bytes + size_of_val(&facts[..])) as u64;
        Batch { family, span, fingerprint, contracts: contracts.version(), chunks, facts, bytes }
    }

    #[inline(never)]
    fn add_rows(&mut self, transfers: &Transfers, rows: &[Transfer], ids: &[u32], drafts: &mut [Draft; DRAFTS]) {
        let (accounts, tokens) = (&transfers.accounts[..], &transfers.contracts[..ids.len()]);
        let kind = |role| Kind::new(Form::Transfer, role, TOKEN);
        for rows in rows.chunks(DRAFTS) {
            for (row, draft) in rows.iter().zip(&mut *drafts) {
                draft.start(row.position, Some(Token::new(&tokens[row.token as usize], ids[row.token as usize])));
                draft.set_numbers(&U256::ZERO, &row.amount);
            }
            for (row, draft) in rows.iter().zip(&mut *drafts) {
                let (sender, recipient) = (&accounts[row.sender as usize], &accounts[row.recipient as usize]);
                if sender == recipient {
                    self.add(draft, sender, kind(Role::ToSelf));
                } else {
                    self.add(draft, sender, kind(Role::Sent));
                    self.add(draft, recipient, kind(Role::Received));
                }
            }
        }
    }

    #[inline(never)]
    fn add_irregular(&mut self, transfers: &Transfers, event: &Irregular, id: u32, draft: &mut Draft) {
        let (names, items) = (&transfers.names[event.names.clone()], &transfers.items[event.items.clone()]);
        let (form, zero) = (event.form, &U256::ZERO);
        draft.start(event.position, Some(Token::new(&event.contract, id)));
        let movement = event.movement.as_ref().filter(|_| form != Form::MultiToken || !items.is_empty());
        if let Some((sender, recipient, value)) = movement {
            // The first entry of each side also stands for the leg that names it.
            let mut named = [sender, recipient].map(|it| if names.contains(it) { NAMED } else { 0 });
            let mut add = |legs, id, amount| {
                draft.set_numbers(id, amount);
                let named = std::mem::take(&mut named);
                if sender == recipient {
                    return self.add(draft, sender, Kind::new(form, Role::ToSelf, legs | named[0]));
                }
                self.add(draft, sender, Kind::new(form, Role::Sent, legs | named[0]));
                self.add(draft, recipient, Kind::new(form, Role::Received, legs | named[1]));
            };
            if form != Form::MultiToken && items == [Item { id: *value, amount: U256::ZERO }] {
                add(TOKEN | ITEM, value, zero);
            } else {
                if form != Form::MultiToken {
                    add(TOKEN, zero, value);
                }
                items.iter().for_each(|item| add(ITEM, &item.id, &item.amount));
            }
        }
        draft.clear_numbers();
        each_distinct(names, |name| {
            if movement.is_none_or(|(sender, recipient, _)| name != sender && name != recipient) {
                self.add(draft, name, Kind::naming(form));
            }
        });
    }

    #[inline(always)]
    fn add(&mut self, draft: &mut Draft, account: &Address, kind: Kind) {
        let (key, (len, code)) = (Key::of(account), draft.finish(kind));
        let partition = key.prefix(PARTITION_BITS);
        let open = &mut self.open[partition as usize];
        if open.capacity() - open.len() < RECORD_HEAD + 2 * WINDOW {
            close(open, partition, &mut self.full);
        }
        prefetch(&open.spare_capacity_mut()[WINDOW]);
        let (start, mut head) = (open.len(), [code; RECORD_HEAD + 1]);
        head[..Key::BYTES].copy_from_slice(&key.to_bytes());
        // A block that is too high reads back as another, and the run is refused.
        head[Key::BYTES..RECORD_HEAD].copy_from_slice(&(draft.block << 8 | len as u64).to_le_bytes()[..6]);
        open.extend_from_slice(&head);
        open.extend_from_slice(&draft.window[1..SHORT_BODY]);
        if len > SHORT_BODY {
            std::hint::cold_path();
            open.extend_from_slice(&draft.window[SHORT_BODY..len]);
        }
        open.truncate(start.wrapping_add(RECORD_HEAD).wrapping_add(len));
    }
}

#[cold]
fn close(open: &mut Vec<u8>, partition: u32, full: &mut Vec<Chunk>) {
    let mut bytes =
        std::mem::replace(open, Vec::with_capacity((2 * open.capacity()).clamp(CHUNK_BYTES[0], CHUNK_BYTES[1])));
    open.spare_capacity_mut()[..WINDOW].iter().step_by(64).for_each(prefetch);
    if !bytes.is_empty() {
        bytes.extend([0; WINDOW]);
        full.push(Chunk { partition, bytes });
    }
}
