//! Columns of references into a page's dictionary, whose entries are numbered in order of first use.
//!
//! Each is a 4-bit code and up to three bytes. A first use says where the entry is stored, and any other points back.
//! Codes follow one another at random, so neither direction branches on them.

use crate::pages::nibbles;
use fearless_simd::{Level, dispatch};
use std::hint::select_unpredictable;

/// First uses: of the page's next cell; of an earlier page's, by two or three bytes; of a listed contract, by one to three.
const NEW: u32 = 0;
const EARLIER: u32 = 1;
const LISTED: u32 = 3;
/// Later uses: of one of the first 256 entries; of the entry that is one or two bytes' worth before the next.
const FIRST: u32 = 6;
const BACK: u32 = 7;
/// From this code on, the same as one of the last seven references.
const RECENT: u32 = 9;

/// The bytes that go with each code.
const LENGTHS: [u8; 16] = [0, 2, 3, 1, 2, 3, 1, 1, 2, 0, 0, 0, 0, 0, 0, 0];
const VALUE_BITS: u32 = 24;

/// Where an entry is stored: the code of its first use, above that code's value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Source(u32);

impl Source {
    pub const NEW: Self = Self(NEW << VALUE_BITS);

    /// In a cell before the page's start. The last whole one is 1.
    #[inline(always)]
    pub fn earlier(cells: u32) -> Self {
        Self((EARLIER + u32::from(cells > 0xffff)) << VALUE_BITS | cells)
    }

    #[inline(always)]
    pub fn listed(id: u32) -> Self {
        Self((LISTED + u32::from(id > 0xff) + u32::from(id > 0xffff)) << VALUE_BITS | id)
    }

    #[inline(always)]
    pub fn is_listed(self) -> bool {
        self.0 >= LISTED << VALUE_BITS
    }

    #[inline(always)]
    pub fn value(self) -> u32 {
        self.0 % (1 << VALUE_BITS)
    }
}

/// Appends a column of `ids`, none of which is more than 65,535 behind the next new one.
///
/// `used` counts the entries of the page's columns so far. `sources` has one for each entry, and one more.
pub fn put(ids: &[u32], sources: &[Source], used: &mut u32, out: &mut Vec<u8>) {
    dispatch!(Level::new(), _ => {
        let (mut codes, mut bytes) = (vec![0u8; ids.len()], vec![0; 3 * ids.len() + 4]);
        for distance in 1..ids.len().min(17 - RECENT as usize) {
            for ((code, id), before) in codes[distance..].iter_mut().zip(&ids[distance..]).zip(ids) {
                *code = if id == before { RECENT as u8 - 1 + distance as u8 } else { *code };
            }
        }
        let (mut next, mut len) = (*used, 0usize);
        for (code, &id) in codes.iter_mut().zip(ids) {
            let back = next.wrapping_sub(id);
            let far = (BACK + u32::from(back > 0xff)) << VALUE_BITS | back;
            let known = select_unpredictable(id <= 0xff, FIRST << VALUE_BITS | id, far);
            let known = select_unpredictable(*code == 0, known, u32::from(*code) << VALUE_BITS);
            let reference = select_unpredictable(back == 0, sources[next as usize].0, known);
            *code = (reference >> VALUE_BITS) as u8;
            bytes[len..len.wrapping_add(4)].copy_from_slice(&reference.to_le_bytes());
            len = len.wrapping_add(LENGTHS[usize::from(*code % 16)].into());
            next = next.wrapping_add((back == 0).into());
        }
        *used = next;
        nibbles::put(&codes, out);
        out.extend_from_slice(&bytes[..len]);
    })
}

/// How a code gives its ID: as the sum of an earlier reference, the next new ID and its value, each where a mask lets it.
#[derive(Clone, Copy)]
#[repr(align(32))]
struct Rule {
    length: u32,
    distance: u32,
    next: u32,
    plus: u32,
    minus: u32,
    value: u32,
    /// The [`Source`] without its value.
    source: u32,
    is_first_use: u32,
}

static RULES: [Rule; 16] = {
    let mut rules =
        [Rule { length: 0, distance: 0, next: 0, plus: 0, minus: 0, value: 0, source: 0, is_first_use: 0 }; _];
    let mut code = 0;
    while code < 16 {
        let rule = &mut rules[code as usize];
        rule.length = LENGTHS[code as usize] as u32;
        (rule.value, rule.source) = ((1 << (8 * rule.length)) - 1, code << VALUE_BITS);
        match code {
            ..FIRST => (rule.next, rule.is_first_use) = (u32::MAX, 1),
            FIRST => rule.plus = rule.value,
            BACK..RECENT => (rule.next, rule.minus) = (u32::MAX, rule.value),
            RECENT.. => rule.distance = code - RECENT + 1,
        }
        code += 1;
    }
    rules
};

/// Takes a column of `count` references. It appends their IDs, each of which has a source, and the sources of new entries.
pub fn take(bytes: &mut &[u8], count: usize, ids: &mut Vec<u32>, sources: &mut Vec<Source>) -> Option<()> {
    dispatch!(Level::new(), _ => {
        let codes = nibbles::take(bytes).filter(|codes| codes.len() == count)?;
        let (values, start, mut next, mut at) = ([*bytes, &[0; 4]].concat(), ids.len(), sources.len() as u32, 0u32);
        ids.resize(start + count, 0);
        sources.resize(sources.len() + count, Source::NEW);
        let (ids, room) = (&mut ids[start..][..codes.len()], &mut sources[..]);
        for (nth, &code) in codes.iter().enumerate() {
            let rule = &RULES[usize::from(code % 16)];
            let value = u32::from_le_bytes(values.get(at as usize..at as usize + 4)?.try_into().ok()?);
            let own = (next & rule.next).wrapping_add(value & rule.plus).wrapping_sub(value & rule.minus);
            ids[nth] = ids.get(nth.wrapping_sub(rule.distance as usize))? | own;
            room[next as usize] = Source(rule.source | value & rule.value);
            (next, at) = (next.wrapping_add(rule.is_first_use), at.wrapping_add(rule.length));
        }
        sources.truncate(next as usize);
        bytes.split_off(..at as usize)?;
        ids.iter().fold(true, |all, &id| all & (id < next)).then_some(())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn references_of_every_kind_come_back() {
        let noise = |nth: u32| nth.wrapping_mul(0x9e37_79b9).rotate_left(13).wrapping_mul(0x85eb_ca6b) >> 8;
        let (mut ids, mut entries) = (vec![0], 1);
        for nth in 1..5000 {
            let (kind, value) = (noise(nth) % 5, noise(!nth));
            let recent = ids[ids.len().saturating_sub(1 + value as usize % 9)];
            ids.push([entries, entries, value % entries, entries - 1 - value % 300 % entries, recent][kind as usize]);
            entries += u32::from(kind < 2);
        }
        let source =
            |nth| [|_| Source::NEW, Source::earlier, Source::listed][nth as usize % 3](noise(nth) >> (nth % 23));
        let sources = Vec::from_iter((0..=entries).map(source));
        let (mut used, mut read, mut codes) = (0, (Vec::new(), Vec::new()), std::collections::BTreeSet::new());
        for column in [&ids[..0], &ids[..3], &ids[3..1000], &ids[1000..]] {
            let mut bytes = Vec::new();
            put(column, &sources, &mut used, &mut bytes);
            codes.extend(nibbles::take(&mut &bytes[..]).unwrap());
            let mut rest = &bytes[..];
            assert!(take(&mut rest, column.len(), &mut read.0, &mut read.1).is_some() && rest.is_empty());
        }
        assert_eq!((codes.len(), read.0, &read.1[..]), (16, ids, &sources[..entries as usize]));
    }
}
