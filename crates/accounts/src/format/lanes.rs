//! A busy account's entries, in one *lane* for each stream and range of tokens.
//!
//! A lane is a list, followed by its saved sums. It is cut into *stretches*, each with a *mark* that says where it ends.

use super::entry::{Buffer, Entry, List, Resolved, WINDOW, each_resolved, prefetching};
use super::kind::STREAMS;
use super::sums::{LEVELS, Sums};
use super::{Malformed, require, take, take_array, take_number};
use crate::token_range::{FINEST, TokenRange, finest_of};
use corvid::{Height, varint};
use fearless_simd::{Level, dispatch};
use itertools::Itertools;
use ledger::Contracts;
use rayon::prelude::*;
use std::cell::Cell;
use std::ops::Range;

const MOST_BITS: u8 = FINEST.ilog2() as u8;

/// A stream is cut into as many lanes as leaves each this many bytes on average.
const LANE_BYTES: u64 = 48 << 10;

/// The entries of a lane's first stretches. Later ones grow with the root of its length, and so does their number.
const STRETCH_ENTRIES: u64 = 128;

/// The lanes of an account with so many bytes are shared among the threads.
pub const PARALLEL_BYTES: usize = 2 << 20;

/// They are written in about so many rounds, since a round's take their memory twice.
const ROUNDS: usize = 4;

/// The most that a table takes: three numbers of up to seven bytes for each lane.
pub const TABLE_BYTES: usize = STREAMS * (1 + FINEST * 3 * 7);

/// Where a lane's parts are, counted from the start of the table.
pub struct Lane {
    pub stream: usize,
    /// It is one of two to this power.
    bits: u8,
    pub tokens: TokenRange,
    pub marks: Range<u64>,
    pub list: Range<u64>,
    pub sums: Range<u64>,
}

/// The lanes that have entries.
pub struct Table {
    pub lanes: Vec<Lane>,
    /// Of the table, all marks and all lanes.
    pub len: u64,
}

impl Table {
    pub fn read(bytes: &[u8]) -> Result<Self, Malformed> {
        let (rest, mut lanes, mut ends) = (&mut &bytes[..], Vec::new(), [0; 2]);
        for stream in 0..STREAMS {
            let [bits] = take_array(rest)?;
            require(bits <= MOST_BITS)?;
            for tokens in TokenRange::split(1 << bits) {
                let mut next = |end: usize| {
                    let start = ends[end];
                    take_number(rest).inspect(|len| ends[end] += len).map(|len| start..start + len)
                };
                let marks = next(0)?;
                if !marks.is_empty() {
                    lanes.push(Lane { stream, bits, tokens, marks, list: next(1)?, sums: next(1)? });
                }
            }
        }
        let marks_start = (bytes.len() - rest.len()) as u64;
        for Lane { marks, list, sums, .. } in &mut lanes {
            for (range, start) in [(marks, marks_start), (list, marks_start + ends[0]), (sums, marks_start + ends[0])] {
                *range = start + range.start..start + range.end;
            }
        }
        Ok(Self { lanes, len: marks_start + ends[0] + ends[1] })
    }
}

/// The end of a stretch. The first mark is the lane's start.
#[derive(Clone)]
pub struct Mark {
    /// That of the entry before it, or else of the first.
    pub block: Height,
    /// Counted from the start of the table, as the sums are.
    pub at: u64,
    /// The entries before it.
    pub entries: u64,
    /// For each level, the saved sums of those entries.
    pub sums: [Option<Range<u64>>; LEVELS],
}

impl Lane {
    /// There are at least two.
    pub fn read_marks(&self, mut bytes: &[u8]) -> Result<Vec<Mark>, Malformed> {
        let (bytes, mut sums_end) = (&mut bytes, self.sums.start);
        let sums = [const { Some(0..0) }; LEVELS];
        let mut mark = Mark { block: take_number(bytes)?, at: self.list.start, entries: 0, sums };
        let mut marks = vec![mark.clone()];
        while !bytes.is_empty() {
            mark.block += take_number(bytes)?;
            mark.at += take_number(bytes)?;
            let entries = take_number(bytes)?;
            mark.entries += entries >> LEVELS;
            for (level, sums) in mark.sums.iter_mut().enumerate() {
                let len = (entries >> level & 1 == 1).then(|| take_number(bytes)).transpose()?;
                *sums = len.map(|len| sums_end..sums_end + len);
                sums_end += len.unwrap_or(0);
            }
            require(mark.at <= self.list.end && sums_end <= self.sums.end && (mark.block | mark.entries) >> 48 == 0)?;
            marks.push(mark.clone());
        }
        require(marks.len() > 1 && (mark.at, sums_end) == (self.list.end, self.sums.end)).map(|()| marks)
    }
}

/// A busy account that is all in memory.
pub struct Busy<'a> {
    pub table: Table,
    /// From the table's start to a [`WINDOW`] after the last lane.
    bytes: &'a [u8],
}

impl<'a> Busy<'a> {
    pub fn new(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let table = Table::read(bytes)?;
        Ok(Self { bytes: take(&mut &bytes[..], table.len as usize + WINDOW)?, table })
    }

    /// The range is one of its table's or marks'.
    pub fn bytes(&self, range: &Range<u64>) -> &'a [u8] {
        &self.bytes[range.start as usize..range.end as usize]
    }

    pub fn between(&self, from: &Mark, to: &Mark) -> Result<List<'a>, Malformed> {
        List::new(&self.bytes[from.at as usize..], to.at - from.at, from.block)
    }

    pub fn list(&self, lane: &Lane) -> Result<List<'a>, Malformed> {
        let first_block = take_number(&mut self.bytes(&lane.marks))?;
        List::new(&self.bytes[lane.list.start as usize..], lane.list.end - lane.list.start, first_block)
    }
}

/// Writes the table, marks and lanes of the `loose` entries, which are in order, and of `stored` lanes.
/// Gives the block after the last.
pub fn write<'a>(
    out: &mut Buffer,
    loose: &[Entry<'a>],
    stored: &[&Busy<'a>],
    contracts: &'a Contracts,
) -> Result<Height, Malformed> {
    let lanes = |stream| {
        stored
            .iter()
            .flat_map(|it| it.table.lanes.iter().map(move |lane| (it, lane)))
            .filter(move |it| it.1.stream == stream)
    };
    let place = |it: &Resolved<'_>| (it.fields.kind().stream() as u8, finest_of(it.token));
    let (mut bytes, mut places, mut rest) = ([0; STREAMS], Vec::with_capacity(loose.len()), prefetching(loose));
    let next = || rest.next().map(|entry| Ok((entry, entry.fields()?))).transpose();
    each_resolved(contracts, next, |resolved| {
        bytes[resolved.fields.kind().stream()] += resolved.entry().len() as u64;
        places.push(place(resolved));
        Ok(())
    })?;
    let bits: [u8; STREAMS] = std::array::from_fn(|stream| {
        let bytes = bytes[stream] + lanes(stream).map(|(_, lane)| lane.list.end - lane.list.start).sum::<u64>();
        let bits = ((bytes / LANE_BYTES).max(1).ilog2() as u8).min(MOST_BITS);
        lanes(stream).map(|(_, lane)| lane.bits).fold(bits, u8::max)
    });

    // Only small lanes are cut further. A large one is copied as it is read.
    let mut dealt = bits.map(|bits| vec![Vec::new(); 1 << bits]);
    let mut copied = bits.map(|bits| vec![Vec::new(); 1 << bits]);
    let mut deal = |entry, (stream, finest): (u8, u8)| {
        dealt[usize::from(stream)][usize::from(finest >> (MOST_BITS - bits[usize::from(stream)]))].push(entry);
        Ok(())
    };
    loose.iter().zip(places).try_for_each(|(&entry, place)| deal(entry, place))?;
    for (busy, lane) in (0..STREAMS).flat_map(lanes) {
        let mut list = busy.list(lane)?;
        match lane.bits == bits[lane.stream] {
            true => copied[lane.stream][usize::from(lane.tokens.first >> (MOST_BITS - lane.bits))].push(list),
            false => each_resolved(contracts, || list.next(), |it| deal(it.entry(), place(it)))?,
        }
    }

    let unwritten = dealt.into_iter().flatten().zip(copied.into_iter().flatten());
    let mut unwritten = Vec::from_iter(unwritten.map(|(entries, lists)| Unwritten::new(entries, lists)));
    let (start, is_sorted) = (out.len(), stored.is_empty());
    let Written { lens, marks, end } = match unwritten.iter().map(|it| it.bytes).sum() {
        bytes @ PARALLEL_BYTES.. => write_in_parallel(out, &mut unwritten, is_sorted, bytes / ROUNDS)?,
        _ => write_in_turn(out, &mut unwritten, is_sorted)?,
    };
    let (mut table, mut lens) = (Vec::new(), lens.into_iter());
    for bits in bits {
        table.push(bits);
        for lens in lens.by_ref().take(1 << bits) {
            lens[..if lens[0] == 0 { 1 } else { lens.len() }]
                .iter()
                .for_each(|&len| varint::put(len as u64, &mut table));
        }
    }
    table.extend(marks);
    out.insert(start, &table);
    Ok(end)
}

/// What goes into one lane.
struct Unwritten<'a> {
    entries: Vec<Entry<'a>>,
    lists: Vec<List<'a>>,
    bytes: usize,
}

impl<'a> Unwritten<'a> {
    fn new(entries: Vec<Entry<'a>>, lists: Vec<List<'a>>) -> Self {
        let bytes = entries.iter().map(|it| it.len()).chain(lists.iter().map(|it| it.bytes().len())).sum();
        Self { entries, lists, bytes }
    }
}

/// What the table and the marks say of some lanes.
#[derive(Default)]
struct Written {
    /// The bytes of each lane's marks, list and saved sums.
    lens: Vec<[usize; 3]>,
    marks: Vec<u8>,
    /// The block after the last entry.
    end: Height,
}

/// Each thread writes a lane apart, and those of about `round_bytes` are then copied to `out`.
fn write_in_parallel(
    out: &mut Buffer,
    mut lanes: &mut [Unwritten<'_>],
    is_sorted: bool,
    round_bytes: usize,
) -> Result<Written, Malformed> {
    let write_apart = |lane: &mut Unwritten<'_>| {
        let mut own = Buffer::with_capacity(lane.bytes + lane.bytes / 8);
        write_in_turn(&mut own, std::slice::from_mut(lane), is_sorted).map(|written| (own, written))
    };
    let mut all = Written::default();
    while !lanes.is_empty() {
        let starts = lanes.iter().scan(0, |end, it| Some(std::mem::replace(end, *end + it.bytes)));
        let count = starts.take_while(|&start| start < round_bytes).count();
        let round = lanes.split_off_mut(..count).expect("they were counted");
        for (own, written) in round.par_iter_mut().with_max_len(1).map(write_apart).collect::<Result<Vec<_>, _>>()? {
            out.extend(own.as_slice());
            all.lens.extend(written.lens);
            all.marks.extend(written.marks);
            all.end = all.end.max(written.end);
        }
    }
    Ok(all)
}

fn write_in_turn<'a>(out: &mut Buffer, lanes: &mut [Unwritten<'a>], is_sorted: bool) -> Result<Written, Malformed> {
    let mut writer = Writer { out, written: Written::default(), sums: Sums::default(), saved: Buffer::default() };
    for Unwritten { entries, lists, bytes } in lanes {
        if !is_sorted {
            entries.sort_by_key(|entry| entry.block());
        }
        let failure = Cell::new(Ok(()));
        let of_list = |mut list: List<'a>| {
            let failure = &failure;
            std::iter::from_fn(move || list.next().inspect_err(|&it| failure.set(Err(it))).ok()?.map(|it| it.0))
        };
        match lists.is_empty() {
            true => writer.put_lane(prefetching(entries), *bytes)?,
            false => {
                let is_before = |a: &Entry<'_>, b: &Entry<'_>| a.block() < b.block();
                let all = lists.drain(..).map(of_list).kmerge_by(is_before).merge_by(prefetching(entries), is_before);
                writer.put_lane(all, *bytes)?;
            }
        }
        failure.get()?;
    }
    Ok(writer.written)
}

struct Writer<'a, 'e> {
    out: &'a mut Buffer,
    written: Written,
    sums: Sums<'e>,
    /// The open lane's saved sums.
    saved: Buffer,
}

impl<'e> Writer<'_, 'e> {
    /// The entries are in order, and take about so many `bytes`.
    fn put_lane(&mut self, entries: impl Iterator<Item = Entry<'e>>, bytes: usize) -> Result<(), Malformed> {
        let Written { lens, marks, end } = &mut self.written;
        let (starts, mut entries, saved) = ([marks.len(), self.out.len()], entries.peekable(), &mut self.saved);
        saved.clear();
        let Some(mut block) = entries.peek().map(|entry| entry.block()) else {
            lens.push([0; 3]);
            return Ok(());
        };
        varint::put(block, marks);
        self.sums.start(bytes);
        let mut count = 0u64;
        while entries.peek().is_some() {
            let before = (block, self.out.len(), count);
            let stretch = entries.by_ref().take(STRETCH_ENTRIES.max(2 * count.isqrt()) as usize);
            dispatch!(Level::new(), _ => {
                for entry in stretch {
                    self.out.put(|out| entry.put(block, out));
                    self.sums.add(entry)?;
                    (block, count) = (entry.block(), count + 1);
                }
                Ok(())
            })?;
            let lens = self.sums.save(count, entries.peek().is_none(), saved);
            let flags = lens.iter().rev().fold(0, |flags, len| flags << 1 | u64::from(len.is_some()));
            let numbers = [block - before.0, (self.out.len() - before.1) as u64, (count - before.2) << LEVELS | flags];
            numbers.into_iter().chain(lens.into_iter().flatten()).for_each(|it| varint::put(it, marks));
        }
        lens.push([marks.len() - starts[0], self.out.len() - starts[1], saved.len()]);
        self.out.extend(saved.as_slice());
        *end = (*end).max(block + 1);
        Ok(())
    }
}
