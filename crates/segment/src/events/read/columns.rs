//! Reads one part of many events, without putting the events together.

use super::{Index, Layout, Unpacker};
use crate::Damage;
use crate::decode::types::{WORD, Word};
use crate::error::bad;
use crate::events::ADDRESS_SLOTS;
use corvid::word;

/// A part of an event that has one size.
#[derive(Clone, Copy)]
pub enum Part {
    TxHash,
    Contract,
    Topic(usize),
    /// The nth word of the data.
    Data(usize),
}

/// One part of some events, as the last `N` bytes of its word.
pub struct Cells<const N: usize> {
    pub values: Vec<[u8; N]>,
    /// The places in `values` of the events that lack the part.
    pub absent: Vec<u32>,
}

/// Where the events of one shape keep a word.
#[derive(Clone, Copy)]
enum Place<'a> {
    Absent,
    Shape(&'a Word),
    /// Counted from the event's first address, or its first form.
    Address(u32),
    Form(u32),
}

impl Layout {
    fn place(&self, part: Part) -> Place<'_> {
        let shape = &self.shape;
        let slot = match part {
            Part::Topic(0) if shape.topics > 0 => return Place::Shape(&shape.topic0),
            Part::Topic(nth) if nth < shape.topics.into() => nth - 1,
            Part::Data(nth) if nth < shape.data_len as usize / WORD => shape.topic_words() + nth,
            _ => return Place::Absent,
        };
        let (flags, bit) = (u64::from(shape.addresses), 1 << slot.min(ADDRESS_SLOTS));
        let before = (flags & (bit - 1)).count_ones();
        if flags & bit != 0 { Place::Address(before) } else { Place::Form(slot as u32 - before) }
    }
}

impl<'a> Unpacker<'a> {
    pub fn index(&self) -> &'a Index {
        self.index
    }

    /// `N` is 20 or 32. The part must be among the index's needs.
    pub fn cells<const N: usize>(&self, part: Part, events: &[u32]) -> Result<Cells<N>, Damage> {
        let mut cells = Cells { values: vec![[0; N]; events.len()], absent: Vec::new() };
        let (index, mut rows) = (self.index, cells.values.iter_mut().zip(events));
        let filled = match part {
            Part::TxHash => rows.try_for_each(|(cell, &event)| {
                self.tx_hashes.get(index.tx_of[event as usize] as usize).map(|hash| put(cell, hash))
            }),
            Part::Contract => rows.try_for_each(|(cell, &event)| {
                self.contracts.get(index.contracts[event as usize]).map(|contract| put(cell, contract))
            }),
            _ => self.words(part, events, &mut cells),
        };
        filled.map(|()| cells).ok_or_else(|| bad("events"))
    }

    fn words<const N: usize>(&self, part: Part, events: &[u32], cells: &mut Cells<N>) -> Option<()> {
        let (index, mut last) = (self.index, (u32::MAX, Place::Absent));
        for ((row, cell), &event) in (0..).zip(&mut cells.values).zip(events) {
            let (shape, (address, form)) = (index.shapes[event as usize], index.starts[event as usize]);
            if shape != last.0 {
                last = (shape, self.shapes.0[shape as usize].place(part));
            }
            match last.1 {
                Place::Absent => cells.absent.push(row),
                Place::Shape(topic0) => put(cell, topic0),
                Place::Address(nth) => put(cell, self.addresses.get(*index.addresses.get((address + nth) as usize)?)?),
                Place::Form(nth) => {
                    let &(form, start) = self.forms.get((form + nth) as usize)?;
                    put(cell, &word::restore(form as u8, &self.bytes[start as usize..]));
                }
            }
        }
        Some(())
    }
}

/// Copies the end of `value` to the end of `cell`.
#[inline(always)]
fn put<const N: usize, const M: usize>(cell: &mut [u8; N], value: &[u8; M]) {
    let len = N.min(M);
    cell[N - len..].copy_from_slice(&value[M - len..]);
}
