//! Encodes a segment's entries while it is sealed, and deals them out by their accounts' first bits.

use super::entry::{BLOCK_BITS, Body, Entry, Measured, Token, WINDOW, Window};
use super::key::{Key, array};
use super::kind::{ITEM, Kind, NAMED, TOKEN};
use super::{Malformed, fingerprint};
use crate::emitters::{Fact, FactCollector, SeenEmitters};
use crate::leg::each_distinct;
use crate::{Family, Fingerprint, Role, each_leg};
use corvid::{Address, Span, U256, prefetch, token::Form};
use ledger::{Contracts, ContractsVersion, DecoderVersion};
use segment::{Irregular, Item, Transfer, Transfers};

/// A batch has two to this power of *partitions*. One partition of a whole run is then sorted in the processor's cache.
pub const PARTITION_BITS: u8 = 8;

/// A *record* is a key, a block in five bytes, the length of a body in one, and that body.
const RECORD_HEAD: usize = Key::BYTES + 6;

/// A partition's chunks double in size from the first to the second.
const CHUNK_BYTES: [usize; 2] = [512, 8 << 10];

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
    /// In order of their partitions, and then as they were written.
    pub(super) chunks: Vec<Chunk>,
    pub(super) facts: Vec<Fact>,
}

/// Whole records of one partition.
pub(super) struct Chunk {
    pub partition: u32,
    pub bytes: Vec<u8>,
}

impl Batch {
    /// The memory that it takes.
    pub fn bytes(&self) -> u64 {
        let chunks = self.chunks.iter().map(|chunk| size_of::<Chunk>() + chunk.bytes.capacity());
        (chunks.sum::<usize>() + size_of_val(&self.facts[..])) as u64
    }
}

/// The record that `bytes` start with, and its length. A [`WINDOW`] must follow it.
#[inline(always)]
pub(super) fn read_record(bytes: &[u8]) -> Result<(Key, Entry<'_>, usize), Malformed> {
    let record: &[u8; RECORD_HEAD + WINDOW] = bytes.first_chunk().ok_or(Malformed)?;
    let (block, len) = (u64::from_le_bytes(array(&record[Key::BYTES..])), usize::from(record[RECORD_HEAD - 1]));
    let entry = Entry::new(block & !(u64::MAX << BLOCK_BITS), len, record.last_chunk().ok_or(Malformed)?);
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
        let row_ids = ids_of(&self.contracts, transfers.contracts.iter(), &transfers.contract_ids);
        let others = transfers.irregular.iter();
        let other_ids = ids_of(&self.contracts, others.clone().map(|it| &it.contract), &transfers.irregular_ids);
        let mut others = others.zip(&other_ids).peekable();
        for row in &transfers.rows {
            while let Some((event, &id)) = others.next_if(|(it, _)| it.position.block < row.position.block) {
                balances.add_irregular(transfers, event, id);
            }
            balances.add_transfer(transfers, row, row_ids[row.token as usize]);
        }
        others.for_each(|(event, &id)| balances.add_irregular(transfers, event, id));
        each_leg(transfers, undecoded.family, |account, leg| {
            let (token, zero) = (Token::Unlisted(leg.token), &U256::ZERO);
            undecoded.add_seldom(
                account,
                &Body { kind: Kind::UNDECODED, position: leg.position, token, id: zero, amount: zero },
            );
        });
        self.families.iter_mut().for_each(|family| family.measure(transfers, [&row_ids, &other_ids]));
    }

    /// A batch of balances, and one of undecoded events. Only signed blocks may come with `seen`.
    pub fn finish(self, span: Span, seen: Option<&SeenEmitters>) -> [Batch; 2] {
        self.families.map(|Dealer { family, fingerprint, open, full: mut chunks, facts }| {
            let open = (0..).zip(*open).filter(|(_, open)| open.len > 0);
            chunks.extend(open.map(|(partition, open)| Chunk { partition, bytes: open.bytes[..open.len].to_vec() }));
            chunks.sort_by_key(|chunk| chunk.partition);
            let facts = facts.finish(&self.contracts, seen);
            Batch { family, span, fingerprint, contracts: self.contracts.version(), chunks, facts }
        })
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
    open: Box<[Open; 1 << PARTITION_BITS]>,
    full: Vec<Chunk>,
    facts: FactCollector,
}

/// A chunk whose first `len` bytes are written.
#[derive(Default)]
struct Open {
    bytes: Vec<u8>,
    len: usize,
}

impl Dealer {
    fn new(family: Family) -> Self {
        let open = Box::new(std::array::from_fn(|_| Open::default()));
        Self { family, fingerprint: Fingerprint::default(), open, full: Vec::new(), facts: FactCollector::new(family) }
    }

    fn measure(&mut self, transfers: &Transfers, ids: [&[u32]; 2]) {
        let mut sum = self.fingerprint;
        each_leg(
            transfers,
            self.family,
            #[inline(always)]
            |account, leg| sum += fingerprint(account, leg),
        );
        self.fingerprint = sum;
        self.facts.add(transfers, ids);
    }

    #[inline(always)]
    fn add_transfer(&mut self, transfers: &Transfers, row: &Transfer, id: u32) {
        let (sender, recipient) =
            (&transfers.accounts[row.sender as usize], &transfers.accounts[row.recipient as usize]);
        let token = Token::new(&transfers.contracts[row.token as usize], id);
        let kind = |role| Kind::new(Form::Transfer, role, TOKEN);
        let role = if sender == recipient { Role::ToSelf } else { Role::Sent };
        let mut body =
            Body { kind: kind(role), position: row.position, token, id: &U256::ZERO, amount: &row.amount }.measure();
        self.add(sender, &body);
        if role == Role::Sent {
            body.layout.kind = kind(Role::Received);
            self.add(recipient, &body);
        }
    }

    fn add_irregular(&mut self, transfers: &Transfers, event: &Irregular, id: u32) {
        let (names, items) = (&transfers.names[event.names.clone()], &transfers.items[event.items.clone()]);
        let (form, token, zero) = (event.form, Token::new(&event.contract, id), &U256::ZERO);
        let body = |kind, id, amount| Body { kind, position: event.position, token, id, amount };
        // The first entry of each side also stands for the leg that names it.
        let movement = event.movement.as_ref().filter(|_| form != Form::MultiToken || !items.is_empty());
        if let Some((sender, recipient, value)) = movement {
            let sides = [(sender, Role::Sent), (recipient, Role::Received), (sender, Role::ToSelf)];
            for &(account, role) in if sender == recipient { &sides[2..] } else { &sides[..2] } {
                let mut named = if names.contains(account) { NAMED } else { 0 };
                let mut add = |legs, id, amount| {
                    self.add_seldom(
                        account,
                        &body(Kind::new(form, role, legs | std::mem::take(&mut named)), id, amount),
                    );
                };
                if form != Form::MultiToken {
                    if items == [Item { id: *value, amount: U256::ZERO }] {
                        add(TOKEN | ITEM, value, zero);
                        continue;
                    }
                    add(TOKEN, zero, value);
                }
                items.iter().for_each(|item| add(ITEM, &item.id, &item.amount));
            }
        }
        each_distinct(names, |name| {
            if movement.is_none_or(|(sender, recipient, _)| name != sender && name != recipient) {
                self.add_seldom(name, &body(Kind::naming(form), zero, zero));
            }
        });
    }

    #[inline(never)]
    fn add_seldom(&mut self, account: &Address, body: &Body<'_>) {
        self.add(account, &body.measure());
    }

    #[inline(always)]
    fn add(&mut self, account: &Address, measured: &Measured<'_>) {
        let key = Key::of(account);
        let partition = key.prefix(PARTITION_BITS);
        let open = &mut self.open[partition as usize];
        if open.bytes.len() < open.len.wrapping_add(RECORD_HEAD + WINDOW) {
            open.close(partition, &mut self.full);
        }
        let record: &mut [u8; RECORD_HEAD + WINDOW] = open.bytes[open.len..].first_chunk_mut().expect("it has room");
        prefetch(&record[WINDOW]);
        key.put(0, record.first_chunk_mut().expect("it starts with a key"));
        // A block that is too high reads back as another, and the run is refused.
        record[Key::BYTES..Key::BYTES + 8].copy_from_slice(&measured.body.position.block.to_le_bytes());
        let window: &mut Window = record.last_chunk_mut().expect("it ends with a window");
        let len = measured.put(window);
        record[RECORD_HEAD - 1] = len as u8;
        open.len = open.len.wrapping_add(RECORD_HEAD).wrapping_add(len);
    }
}

impl Open {
    #[cold]
    fn close(&mut self, partition: u32, full: &mut Vec<Chunk>) {
        let next = Open { bytes: vec![0; (2 * self.bytes.len()).clamp(CHUNK_BYTES[0], CHUNK_BYTES[1])], len: 0 };
        let Open { mut bytes, len } = std::mem::replace(self, next);
        bytes.truncate(len);
        full.extend((len > 0).then_some(Chunk { partition, bytes }));
    }
}
