//! Puts events together again, for sealing and scrubbing. Queries read `columns` from the same index and values.

mod columns;
mod rows;
mod used;

pub use columns::{Cells, Part};
pub use rows::Unpacked;
pub use used::UsedPieces;

use super::{ADDRESS, ADDRESS_SLOTS, BYTES, CONTRACT, FORM, SHAPE, Shape, TX_EVENTS, TX_HASH, TX_INDEX};
use crate::Damage;
use crate::decode::types::{WORD, Word};
use crate::error::bad;
use crate::pages::{Cut, Entries, File, List};
use corvid::{Height, Position, Span, word};
use std::ops::Range;

/// Words placed at once. Few events have more of one kind, so the loop that places them is predictable.
const LANES: usize = 4;

/// The parts of events that are wanted. The others are not read, and come out as zeros.
#[derive(Clone, Copy, Debug, Default)]
pub struct Needs {
    /// Without them, and without `tx_hash`, events can be read only as [`Cells`].
    pub positions: bool,
    pub tx_hash: bool,
    pub contract: bool,
    /// `topic0`, and the number of topics and of data bytes.
    pub shape: bool,
    /// The words that are stored as addresses: those in topics, and those in data.
    pub topic_addresses: bool,
    pub data_addresses: bool,
    /// The other words.
    pub numbers: bool,
}

impl Needs {
    pub const ALL: Self = Self {
        positions: true,
        tx_hash: true,
        contract: true,
        shape: true,
        topic_addresses: true,
        data_addresses: true,
        numbers: true,
    };

    fn has_positions(self) -> bool {
        self.positions || self.tx_hash
    }

    fn has_addresses(self) -> bool {
        self.topic_addresses || self.data_addresses
    }

    fn has_shapes(self) -> bool {
        self.shape || self.numbers || self.has_addresses()
    }

    /// The columns that an [`Index`] is made from.
    pub fn index_columns(self) -> Vec<usize> {
        let wanted = [(CONTRACT, self.contract), (SHAPE, self.has_shapes()), (ADDRESS, self.has_addresses())];
        let wanted = [(TX_INDEX, self.has_positions()), (TX_EVENTS, true)].into_iter().chain(wanted);
        wanted.filter(|it| it.1).map(|it| it.0).collect()
    }

    /// The further columns that an [`Unpacker`] reads.
    pub fn value_columns(self) -> Vec<usize> {
        [(TX_HASH, self.tx_hash), (FORM, self.numbers), (BYTES, self.numbers)]
            .into_iter()
            .filter(|it| it.1)
            .map(|it| it.0)
            .collect()
    }

    pub fn columns(self) -> Vec<usize> {
        [self.index_columns(), self.value_columns()].concat()
    }
}

/// A shape, with how many of each kind of word it has.
#[derive(Clone, Copy)]
struct Layout {
    shape: Shape,
    addresses: u32,
    topic_addresses: u32,
    forms: u32,
    /// The slots of the addresses, and then those of the other words below [`ADDRESS_SLOTS`].
    slots: [u8; ADDRESS_SLOTS + LANES],
}

impl Layout {
    /// What an event has when its shape is not wanted.
    const BARE: Self = Self {
        shape: Shape { topic0: [0; WORD], topics: 0, data_len: 0, addresses: 0 },
        addresses: 0,
        topic_addresses: 0,
        forms: 0,
        slots: [0; _],
    };
}

/// The shapes of one file.
#[derive(Default)]
pub struct Shapes(Vec<Layout>);

impl Shapes {
    /// The file's whole dictionary of shapes must be at hand.
    pub fn read(file: &File) -> Result<Self, Damage> {
        let entries = file.entries(SHAPE)?;
        let layout = |id| {
            let shape = Shape::from_bytes(entries.get(id)?)?;
            let addresses = shape.addresses.count_ones();
            let topic_addresses = (shape.addresses % (1 << shape.topic_words())).count_ones();
            let mut slots = [0; ADDRESS_SLOTS + LANES];
            let (mut address, mut form) = (0, addresses as usize);
            for slot in 0..shape.words().min(ADDRESS_SLOTS) {
                let next = if shape.addresses >> slot & 1 == 1 { &mut address } else { &mut form };
                slots[*next] = slot as u8;
                *next += 1;
            }
            Some(Layout { shape, addresses, topic_addresses, forms: shape.words() as u32 - addresses, slots })
        };
        (0..entries.len as u32).map(layout).collect::<Option<_>>().map(Self).ok_or_else(|| bad("shapes"))
    }

    pub fn iter(&self) -> impl Iterator<Item = &Shape> {
        self.0.iter().map(|layout| &layout.shape)
    }
}

/// An emitting transaction.
#[derive(Clone, Copy)]
struct Transaction {
    block: Height,
    index: u32,
    first_event: u32,
}

/// The narrow columns of one page, from which any of its events can be found by its number in the page.
pub struct Index {
    pub page: usize,
    span: Span,
    needs: Needs,
    /// Where each block's events start, and then where the last one's end.
    borders: Vec<u32>,
    transactions: Vec<Transaction>,
    /// For each event, its place in `transactions`.
    tx_of: Vec<u32>,
    pub contracts: Vec<u32>,
    pub shapes: Vec<u32>,
    addresses: Vec<u32>,
    /// For each event and then the end, the number of addresses and of forms before it.
    starts: Vec<(u32, u32)>,
}

impl Index {
    pub fn read(file: &File, shapes: &Shapes, page: usize, needs: Needs) -> Result<Self, Damage> {
        let cut = file.directory.pages[page].cut;
        let tx_events = file.number_list(page, TX_EVENTS)?;
        let events: u64 = tx_events.values.iter().map(|&count| u64::from(count)).sum();
        // Every event has at least a bit in the shape column, which bounds what a damaged count can allocate.
        let room = file.directory.ranges(page, &[SHAPE]).map(|range| 8 * (range.end - range.start)).sum();
        if events != u64::from(cut.events) || events > room || tx_events.values.contains(&0) {
            return Err(bad("positions"));
        }
        let mut borders = vec![0];
        for nth in 0..cut.span.len() as usize {
            borders.push(borders[nth] + tx_events.values[tx_events.row(nth)].iter().sum::<u32>());
        }
        let (transactions, tx_of) = match needs.has_positions() {
            true => {
                transactions(cut, &file.number_list(page, TX_INDEX)?, &tx_events).ok_or_else(|| bad("positions"))?
            }
            false => Default::default(),
        };
        let ids = |column, is_needed| {
            if is_needed { file.number_list(page, column).map(|list| list.values) } else { Ok(Vec::new()) }
        };
        let (contracts, shape_ids) = (ids(CONTRACT, needs.contract)?, ids(SHAPE, needs.has_shapes())?);
        let (addresses, starts) =
            (ids(ADDRESS, needs.has_addresses())?, starts(shapes, &shape_ids).ok_or_else(|| bad("shapes"))?);
        if (needs.contract && contracts.len() != events as usize)
            || (needs.has_shapes() && shape_ids.len() != events as usize)
            || (needs.has_addresses() && addresses.len() != starts[shape_ids.len()].0 as usize)
        {
            return Err(bad("events"));
        }
        Ok(Self {
            page,
            span: cut.span,
            needs,
            borders,
            transactions,
            tx_of,
            contracts,
            shapes: shape_ids,
            addresses,
            starts,
        })
    }

    /// The numbers of the page's events in `span`.
    pub fn events_in(&self, span: Span) -> Range<u32> {
        let border =
            |block: Height| self.borders[(block.clamp(self.span.start, self.span.end) - self.span.start) as usize];
        border(span.start)..border(span.end.max(span.start))
    }

    #[inline]
    pub fn position(&self, event: u32) -> Position {
        let tx = self.transactions[self.tx_of[event as usize] as usize];
        Position { block: tx.block, tx_index: tx.index, event_index: event - tx.first_event }
    }

    /// The IDs of an event's addresses, in the order of its words.
    #[inline]
    pub fn addresses(&self, event: u32) -> &[u32] {
        &self.addresses[self.starts[event as usize].0 as usize..self.starts[event as usize + 1].0 as usize]
    }

    /// For each event, whether it has an address whose ID is wanted.
    pub fn have_address(&self, is_wanted: impl Fn(u32) -> bool) -> impl Iterator<Item = bool> {
        let mut count = 0u32;
        let counted = self.addresses.iter().map(|&id| {
            count = count.wrapping_add(is_wanted(id).into());
            count
        });
        let before: Vec<_> = std::iter::once(0).chain(counted).collect();
        self.starts.array_windows().map(move |[start, end]| before[start.0 as usize] != before[end.0 as usize])
    }
}

/// A page's transactions, and for each event the place of its own among them.
fn transactions(
    cut: Cut,
    tx_index: &List<Vec<u32>>,
    tx_events: &List<Vec<u32>>,
) -> Option<(Vec<Transaction>, Vec<u32>)> {
    if tx_index.borders != tx_events.borders {
        return None;
    }
    let mut transactions = Vec::with_capacity(tx_index.values.len());
    let (mut tx_of, mut first_event) = (vec![0; cut.events as usize], 0);
    for (nth, block) in cut.span.heights().enumerate() {
        for tx in tx_index.row(nth) {
            transactions.push(Transaction { block, index: tx_index.values[tx], first_event });
            tx_of[first_event as usize] = tx as u32;
            first_event += tx_events.values[tx];
        }
    }
    tx_of.iter_mut().fold(0, |before, tx| {
        *tx = before.max(*tx);
        *tx
    });
    Some((transactions, tx_of))
}

fn starts(shapes: &Shapes, ids: &[u32]) -> Option<Vec<(u32, u32)>> {
    let mut starts = vec![(0u32, 0u32); ids.len() + 1];
    let (mut addresses, mut forms) = (0u64, 0u64);
    for (&id, end) in ids.iter().zip(&mut starts[1..]) {
        let layout = shapes.0.get(id as usize)?;
        (addresses, forms) = (addresses + u64::from(layout.addresses), forms + u64::from(layout.forms));
        *end = (addresses as u32, forms as u32);
    }
    u32::try_from(addresses + forms + ids.len() as u64).ok().map(|_| starts)
}

/// One page, ready to give any of its events.
pub struct Unpacker<'a> {
    index: &'a Index,
    shapes: &'a Shapes,
    tx_hashes: &'a [Word],
    contracts: Entries<'a, 20>,
    addresses: Entries<'a, 20>,
    /// For each word that is no address, its form and where its bytes start.
    forms: Vec<(u32, u32)>,
    bytes: &'a [u8],
}

impl<'a> Unpacker<'a> {
    /// `file` has the page's value columns at hand, and `dictionaries` the pieces that its events need.
    pub fn new(file: &'a File, dictionaries: &'a File, shapes: &'a Shapes, index: &'a Index) -> Result<Self, Damage> {
        let (page, needs) = (index.page, index.needs);
        let tx_hashes = if needs.tx_hash { file.fixed_list(page, TX_HASH)?.values } else { &[] };
        let (mut forms, mut bytes) = (Vec::new(), &[][..]);
        if needs.numbers {
            bytes = file.blobs(page, BYTES)?;
            forms = locate(&file.number_list(page, FORM)?, bytes).ok_or_else(|| bad("words"))?;
        }
        let words = index.starts[index.shapes.len()].1 as usize;
        if (needs.tx_hash && tx_hashes.len() != index.transactions.len()) || (needs.numbers && forms.len() != words) {
            return Err(bad("events"));
        }
        // Without the forms to vouch for them, shapes could claim any amount of data.
        if words as u64 > file.directory.ranges(page, &[FORM]).map(|range| 8 * (range.end - range.start)).sum() {
            return Err(bad("shapes"));
        }
        let (contracts, addresses) = (dictionaries.entries(CONTRACT)?, dictionaries.entries(ADDRESS)?);
        Ok(Self { index, shapes, tx_hashes, contracts, addresses, forms, bytes })
    }
}

/// Each form with the start of its bytes in a page of blobs, if the forms account for exactly those blobs.
fn locate(forms: &List<Vec<u32>>, blobs: &[u8]) -> Option<Vec<(u32, u32)>> {
    let (mut located, mut at) = (Vec::with_capacity(forms.values.len()), 0);
    for &[first, end] in forms.borders.array_windows() {
        let len = u32::from_le_bytes(*blobs.get(at..)?.first_chunk()?) as usize;
        at += size_of::<u32>();
        let blob_end = at + len;
        located.extend(forms.values[first..end].iter().map(|&form| {
            let start = at;
            at = start.wrapping_add(word::length(form as u8));
            (form, start as u32)
        }));
        if at != blob_end {
            return None;
        }
    }
    (at == blobs.len()).then_some(located)
}
