//! Reads one part of many events, without putting the events together.

use super::shape::ADDRESS_SLOTS;
use super::{Page, Shape, numbers::Numbers};
use crate::decode::types::WORD;
use crate::{lanes, whole};

/// So many amounts are written to the stack, where no step asks for room, and then copied out together.
const ROWS_AT_ONCE: usize = 64;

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
struct Place {
    kind: Kind,
    /// Counted from the event's first address, or its first number.
    nth: usize,
}

#[derive(Clone, Copy)]
enum Kind {
    Absent,
    Shape,
    Address,
    Number,
}

fn place(shape: &Shape, part: Part) -> Place {
    let slot = match part {
        Part::Topic(0) if shape.topics > 0 => return Place { kind: Kind::Shape, nth: 0 },
        Part::Topic(nth) if nth < shape.topics.into() => nth - 1,
        Part::Data(nth) if nth < shape.data_len as usize / WORD => shape.topic_words() + nth,
        _ => return Place { kind: Kind::Absent, nth: 0 },
    };
    let (flags, bit) = (u64::from(shape.addresses), 1 << slot.min(ADDRESS_SLOTS));
    let before = (flags & (bit - 1)).count_ones() as usize;
    if flags & bit != 0 {
        Place { kind: Kind::Address, nth: before }
    } else {
        Place { kind: Kind::Number, nth: slot - before }
    }
}

impl Page {
    /// `N` is 20 or 32. Gives `None` if the part is a word of a kind that was not read.
    pub fn cells<const N: usize>(&self, part: Part, events: &[u32]) -> Option<Cells<N>> {
        let rows = events.iter().map(|&event| event as usize);
        let values = match part {
            Part::TxHash => rows.map(|event| cell(&self.tx_hashes[self.tx_of[event] as usize])).collect(),
            Part::Contract => rows.map(|event| cell(self.contracts.get(event))).collect(),
            _ => return self.words(part, events),
        };
        Some(Cells { values, absent: Vec::new() })
    }

    /// Appends each event's part as a number, and where that ends. Gives `None` if one lacks it, or it was not read.
    pub fn wholes(
        &self,
        part: Part,
        is_signed: bool,
        events: &[u32],
        out: &mut Vec<u8>,
        ends: &mut [i64],
    ) -> Option<()> {
        let places: Vec<_> = self.layouts.iter().map(|layout| place(&layout.shape, part)).collect();
        if let ([Place { kind: Kind::Number, nth: 0 }], true) = (&places[..], self.needs.numbers) {
            self.amounts(is_signed, events, out, ends);
            return Some(());
        }
        let (numbers, shapes, has_numbers) = (self.numbers.view(), &self.shapes[..], self.needs.numbers);
        for (&event, end) in events.iter().zip(ends) {
            match places[shapes[event as usize] as usize] {
                Place { kind: Kind::Number, nth } if has_numbers => {
                    numbers.write(self.start(event).1.wrapping_add(nth), is_signed, out)
                }
                Place { kind: Kind::Address, nth } if !self.addresses.ids.is_empty() => {
                    whole::write_word(&cell(self.addresses.get(self.start(event).0 + nth)), is_signed, out)
                }
                _ => return None,
            }
            *end = out.len() as i64;
        }
        Some(())
    }

    /// [`Page::wholes`] for a page that has only transfers, whose nth event has the nth number.
    fn amounts(&self, is_signed: bool, events: &[u32], out: &mut Vec<u8>, ends: &mut [i64]) {
        let (Numbers { forms, offsets, bytes, .. }, mut room) = (&self.numbers, [0; ROWS_AT_ONCE * (1 + WORD)]);
        let (forms, stored_ends, bytes, mut long) = (&forms[..], &offsets[1..][..forms.len()], &bytes[..], Vec::new());
        for (events, ends) in events.chunks(ROWS_AT_ONCE).zip(ends.chunks_mut(ROWS_AT_ONCE)) {
            let (start, mut at) = (out.len(), 0usize);
            for (&event, end) in events.iter().zip(ends) {
                let (form, room) = (forms[event as usize], &mut room[at..][..1 + WORD]);
                let stored = bytes.get(..stored_ends[event as usize] as usize).and_then(<[u8]>::last_chunk);
                let reversed = stored.map_or(0, |&bytes| u128::from_be_bytes(bytes));
                room[0] = whole::ZERO | form;
                room[1..17].copy_from_slice(&reversed.to_le_bytes());
                // The test of `word::short`, whose `Option` of bytes would be stored in six pieces.
                let is_short = (form <= 16) & ((form == 0) | (reversed as u8 != 0));
                let len =
                    if is_short { 1 + usize::from(form) } else { self.long_amount(event, is_signed, &mut long, room) };
                at = at.wrapping_add(len);
                *end = start.wrapping_add(at) as i64;
            }
            out.extend_from_slice(&room[..at]);
        }
    }

    /// Writes it at the start of `room`, by way of `scratch`, and gives its length.
    #[cold]
    fn long_amount(&self, event: u32, is_signed: bool, scratch: &mut Vec<u8>, room: &mut [u8]) -> usize {
        scratch.clear();
        whole::write_word(&self.number(event as usize), is_signed, scratch);
        room[..scratch.len()].copy_from_slice(scratch);
        scratch.len()
    }

    fn words<const N: usize>(&self, part: Part, events: &[u32]) -> Option<Cells<N>> {
        let places: Vec<_> = self.layouts.iter().map(|layout| place(&layout.shape, part)).collect();
        if let (&[Place { kind: Kind::Address, nth }], false) = (&places[..], self.addresses.ids.is_empty()) {
            let (parties, entries) = (self.addresses.ids.as_chunks::<2>().0, &self.addresses.entries[..]);
            let values = events.iter().map(|&event| cell(&entries[parties[event as usize][nth] as usize]));
            return Some(Cells { values: values.collect(), absent: Vec::new() });
        }
        // Shapes are mixed at random, so the rows of each kind of place get a loop of their own.
        let shapes = Vec::from_iter(events.iter().map(|&event| self.shapes[event as usize]));
        let kinds = lanes::look_up(&Vec::from_iter(places.iter().map(|place| place.kind as u32)), &shapes);
        let rows_in = |kind: Kind| lanes::places(kinds.iter().map(move |&own| own == kind as u32));
        let (nth, mut values) = (|row: usize| places[shapes[row] as usize].nth, vec![[0; N]; events.len()]);
        let [in_shapes, addresses, numbers] =
            [Kind::Shape, Kind::Address, Kind::Number].map(|kind| rows_in(kind).into_iter().map(|row| row as usize));
        if addresses.len() > 0 && self.addresses.ids.is_empty() || numbers.len() > 0 && !self.needs.numbers {
            return None;
        }
        in_shapes.for_each(|row| values[row] = cell(&self.layouts[shapes[row] as usize].shape.topic0));
        addresses
            .for_each(|row| values[row] = cell(self.addresses.get(self.start(events[row]).0.wrapping_add(nth(row)))));
        numbers.for_each(|row| values[row] = cell(&self.number(self.start(events[row]).1.wrapping_add(nth(row)))));
        Some(Cells { values, absent: rows_in(Kind::Absent) })
    }
}

/// The end of `value`, after zeros if it is too short.
#[inline(always)]
fn cell<const N: usize, const M: usize>(value: &[u8; M]) -> [u8; N] {
    let (mut cell, len) = ([0; N], N.min(M));
    cell[N - len..].copy_from_slice(&value[M - len..]);
    cell
}
