//! One piece in a file: leaves with a posting for each leg, cut by block, and levels of sums above them.
//!
//! Each node has two sections: its tokens' own postings, and their items'. Nodes are numbered from the root down. Two last
//! sections have the piece's [`suspects`].

use super::measure::{Measure, Term};
use crate::order::Detail;
use crate::overdrafts::suspects;
use crate::posting::{ItemPosting, Posting};
use crate::section::{self, Adder, Malformed, SectionWriter};
use bytes::Bytes;
use corvid::{Address, Height, Span};
use ledger::Contracts;
use std::ops::Range;

/// The most nodes that one sum is made of.
const MOST_FAN_IN: usize = 16;

/// The measure, and the number of leaves.
pub const FIXED_BYTES: usize = 8 + 4;

/// Which blocks each node has.
#[derive(Clone, Debug)]
pub struct Shape {
    /// Where each leaf starts, and where the last ends.
    borders: Vec<Height>,
    fan_in: usize,
    /// The nodes of each level, from the leaves up.
    levels: Vec<Range<usize>>,
}

impl Shape {
    fn new(borders: Vec<Height>) -> Self {
        let leaves = borders.len() - 1;
        let height = (0..).find(|&height| MOST_FAN_IN.pow(height) >= leaves).expect("the powers grow");
        let fan_in = (2..=MOST_FAN_IN).find(|fan_in| fan_in.pow(height) >= leaves).expect("the last will do");
        let (mut levels, mut start) = (Vec::new(), 0);
        for level in (0..=height).rev() {
            levels.push(start..start + leaves.div_ceil(fan_in.pow(level)));
            start = levels[levels.len() - 1].end;
        }
        levels.reverse();
        Self { borders, fan_in, levels }
    }

    /// Ends a leaf after every `step` of `blocks`, which are a sample of the postings'.
    pub fn cut(span: Span, mut blocks: Vec<Height>, step: usize) -> Self {
        let leaves = (blocks.len() + step / 2) / step;
        if leaves > 1 {
            blocks.sort_unstable();
        }
        let inner = (1..leaves).map(|nth| blocks[nth * blocks.len() / leaves]);
        let mut borders = Vec::from_iter([span.start].into_iter().chain(inner).chain([span.end]));
        borders.dedup();
        Self::new(borders)
    }

    pub fn span(&self) -> Span {
        self.span_of(self.levels.len() - 1, 0)
    }

    fn nodes(&self) -> usize {
        self.levels[0].end
    }

    #[inline]
    fn span_of(&self, level: usize, nth: usize) -> Span {
        let width = self.fan_in.pow(level as u32);
        Span::new(self.borders[nth * width], self.borders[((nth + 1) * width).min(self.borders.len() - 1)])
    }

    /// The fewest nodes that have `span` in this detail, each with its share of it. Only a leaf is ever needed in part.
    pub fn cover(&self, span: Span, detail: Detail) -> Vec<(usize, Span)> {
        let (mut nodes, mut open) = (Vec::new(), vec![(self.levels.len() - 1, 0)]);
        while let Some((level, nth)) = open.pop() {
            let own = self.span_of(level, nth);
            if !own.overlaps(span) {
                continue;
            }
            if level == 0 || (span.covers(own) && detail != Detail::Legs) {
                nodes.push((self.levels[level].start + nth, locator::overlap(own, span)));
            } else {
                let children = nth * self.fan_in..((nth + 1) * self.fan_in).min(self.levels[level - 1].len());
                open.extend(children.rev().map(|child| (level - 1, child)));
            }
        }
        nodes
    }
}

/// What comes before a tree's sections.
#[derive(Clone, Debug)]
pub struct Header {
    /// Of its leaves.
    pub measure: Measure,
    pub shape: Shape,
    /// Where each section starts, and where the last ends, from the start of the tree.
    offsets: Vec<u32>,
}

impl Header {
    /// At least its length, given the tree's first [`FIXED_BYTES`].
    pub fn most_bytes(start: &[u8]) -> Result<usize, Malformed> {
        let leaves = Self::fixed(start)?.1;
        Ok(FIXED_BYTES + 8 * (leaves + 1) + 8 * (2 * leaves + MOST_FAN_IN + 1))
    }

    fn fixed(start: &[u8]) -> Result<(Measure, usize), Malformed> {
        let (&measure, rest) = start.split_first_chunk().ok_or(Malformed)?;
        let leaves = u32::from_le_bytes(*rest.first_chunk().ok_or(Malformed)?);
        if leaves == 0 { Err(Malformed) } else { Ok((u64::from_le_bytes(measure).into(), leaves as usize)) }
    }

    /// `len` is that of the whole tree.
    pub fn read(start: &[u8], len: usize) -> Result<Self, Malformed> {
        let (measure, leaves) = Self::fixed(start)?;
        let (borders, rest) = start[FIXED_BYTES..].split_at_checked(8 * (leaves + 1)).ok_or(Malformed)?;
        let shape = Shape::new(borders.as_chunks().0.iter().map(|&it| u64::from_le_bytes(it)).collect());
        let ends = rest.get(..8 * (shape.nodes() + 1)).ok_or(Malformed)?;
        let first = (FIXED_BYTES + borders.len() + ends.len()) as u32;
        let offsets =
            Vec::from_iter([first].into_iter().chain(ends.as_chunks().0.iter().map(|&it| u32::from_le_bytes(it))));
        let is_sound = shape.borders.is_sorted_by(|a, b| a < b) && offsets.is_sorted();
        if is_sound && offsets[offsets.len() - 1] as usize == len {
            Ok(Self { measure, shape, offsets })
        } else {
            Err(Malformed)
        }
    }

    /// Where in the tree a node's own postings are, and then its items' if they are wanted.
    pub fn sections(&self, node: usize, has_items: bool) -> impl Iterator<Item = Range<usize>> {
        let offsets = &self.offsets[2 * node..2 * node + 2 + usize::from(has_items)];
        offsets.array_windows().map(|&[start, end]| start as usize..end as usize)
    }

    /// Where in the tree its suspects are.
    pub fn suspects(&self) -> [Range<usize>; 2] {
        let &[first, second, end] = self.offsets.last_chunk().expect("it has their sections");
        [first as usize..second as usize, second as usize..end as usize]
    }

    pub fn bytes_of(&self, node: usize, has_items: bool) -> usize {
        self.sections(node, has_items).map(|range| range.len()).sum()
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of_val(&*self.offsets) + size_of_val(&*self.shape.borders)
    }
}

/// Takes a definition's postings token by token, and writes every level at once.
pub struct TreeWriter {
    shape: Shape,
    /// Two for each node.
    sections: Vec<SectionWriter>,
    adder: Adder,
    /// The sums that the last level has of the present token, and those of the next.
    own: [Vec<Posting>; 2],
    items: [Vec<ItemPosting>; 2],
    /// The place in its level of each node that has any of those, with how many it has.
    runs: Vec<(usize, usize)>,
}

impl TreeWriter {
    pub fn new(shape: Shape) -> Self {
        let levels = shape.levels.iter().enumerate().rev();
        let spans = levels.flat_map(|(level, nodes)| (0..nodes.len()).map(move |nth| (level, nth)));
        let sections =
            spans.flat_map(|(level, nth)| [shape.span_of(level, nth).start; 2].map(SectionWriter::new)).collect();
        let (adder, own, items, runs) = Default::default();
        Self { shape, sections, adder, own, items, runs }
    }

    /// Tokens must come in rising order, and postings must be of the tree's blocks. `id` is that in the contract dictionary.
    pub fn push(&mut self, token: &Address, id: u32, own: &mut [Posting], items: &mut [ItemPosting]) {
        let id = (id != Contracts::UNLISTED).then_some(id);
        let Self { shape, sections, adder, runs, .. } = self;
        Levels { shape, runs }.climb(
            own,
            &mut self.own,
            |posting| posting.source,
            |postings, end, sums| match postings {
                [only] if only.effective == only.source => sums.push(*only),
                _ => sums.extend_from_slice(adder.sums_until(end, postings.iter().copied())),
            },
            |node, postings| sections[2 * node].push_own(token, id, postings),
        );
        Levels { shape, runs }.climb(
            items,
            &mut self.items,
            |(_, posting)| posting.source,
            |items, end, sums| {
                items.sort_unstable_by(|a, b| a.0.as_limbs().cmp(b.0.as_limbs()));
                for same in items.chunk_by(|a, b| a.0 == b.0) {
                    if same.len() == 1 && same[0].1.effective == same[0].1.source {
                        sums.push(same[0]);
                        continue;
                    }
                    sums.extend(adder.sums_until(end, same.iter().map(|it| it.1)).iter().map(|&sum| (same[0].0, sum)));
                }
            },
            |node, items| sections[2 * node + 1].push_only_items(token, id, items),
        );
    }

    /// Appends the tree, unless it has no posting. `measure` is what its leaves are due to add up to.
    pub fn finish(self, measure: Measure, suspects: suspects::Sections, file: &mut Vec<u8>) {
        let sections = Vec::from_iter(self.sections.into_iter().map(SectionWriter::finish).chain(suspects));
        if sections.iter().all(Bytes::is_empty) {
            return;
        }
        let borders = &self.shape.borders;
        file.extend(measure.reduced().to_le_bytes());
        file.extend((borders.len() as u32 - 1).to_le_bytes());
        file.extend(borders.iter().flat_map(|border| border.to_le_bytes()));
        let mut end = FIXED_BYTES + 8 * borders.len() + 4 * sections.len();
        for section in &sections {
            end += section.len();
            file.extend(u32::try_from(end).expect("jobs are cut long before 4 GiB").to_le_bytes());
        }
        sections.iter().for_each(|section| file.extend_from_slice(section));
    }
}

struct Levels<'a> {
    shape: &'a Shape,
    runs: &'a mut Vec<(usize, usize)>,
}

impl Levels<'_> {
    /// Gives `write` what each node has of one token. `sum` appends the sums of some that end at a block.
    #[inline(always)]
    fn climb<T: Copy>(
        self,
        single: &mut [T],
        [below, above]: &mut [Vec<T>; 2],
        block: impl Fn(&T) -> Height,
        mut sum: impl FnMut(&mut [T], Height, &mut Vec<T>),
        mut write: impl FnMut(usize, &[T]),
    ) {
        let Self { shape, runs } = self;
        if single.is_empty() {
            return;
        }
        if shape.levels.len() == 1 {
            return write(0, single);
        }
        if !single.is_sorted_by_key(&block) {
            single.sort_unstable_by_key(&block);
        }
        runs.clear();
        let mut rest = &*single;
        while let Some(first) = rest.first() {
            let leaf = shape.borders.partition_point(|&border| border <= block(first)) - 1;
            let len = rest.iter().take_while(|it| block(it) < shape.borders[leaf + 1]).count();
            write(shape.levels[0].start + leaf, rest.split_off(..len).expect("they were counted"));
            runs.push((leaf, len));
        }
        for level in 1..shape.levels.len() {
            above.clear();
            let (mut rest, mut next, mut kept) = (if level == 1 { &mut *single } else { &mut below[..] }, 0, 0);
            while next < runs.len() {
                let (parent, start) = (runs[next].0 / shape.fan_in, above.len());
                let mut len = 0;
                while next < runs.len() && runs[next].0 < (parent + 1) * shape.fan_in {
                    (len, next) = (len + runs[next].1, next + 1);
                }
                sum(rest.split_off_mut(..len).expect("they were counted"), shape.span_of(level, parent).end, above);
                write(shape.levels[level].start + parent, &above[start..]);
                (runs[kept], kept) = ((parent, above.len() - start), kept + 1);
            }
            runs.truncate(kept);
            std::mem::swap(below, above);
        }
    }
}

/// Reads a whole tree back. Its leaves must add up to the measure that it states, and each sum to the nodes below it.
pub fn verify(tree: &[u8], contracts: &Contracts) -> Result<Header, Malformed> {
    let header = Header::read(tree, tree.len())?;
    let shape = &header.shape;
    let (mut leaves, mut due) = (Measure::default(), vec![Measure::default(); shape.levels[0].start]);
    for (level, nodes) in shape.levels.iter().enumerate() {
        for (nth, node) in nodes.clone().enumerate() {
            let (span, parent) = (shape.span_of(level, nth), nth / shape.fan_in);
            let parent =
                shape.levels.get(level + 1).map(|it| (it.start + parent, shape.span_of(level + 1, parent).end));
            let (mut own, mut for_parent, mut is_in_place) = (Measure::default(), Measure::default(), true);
            for (range, are_items) in header.sections(node, true).zip([false, true]) {
                section::each_stored_posting(
                    &tree[range],
                    contracts,
                    #[inline(always)]
                    |token, item, posting| {
                        is_in_place &= span.contains(posting.source) & (item.is_some() == are_items);
                        let term = Term::new(token, item, posting.form, &posting.amount, posting.count);
                        let in_sum = term.in_sum(posting, span.end);
                        own += if level == 0 { term.of_single(posting) } else { in_sum };
                        for_parent += match parent {
                            Some((_, end)) if posting.effective >= span.end => term.in_sum(posting, end),
                            _ => in_sum,
                        };
                    },
                )?;
            }
            if !is_in_place || (level > 0 && own != due[node]) {
                return Err(Malformed);
            }
            parent.into_iter().for_each(|(parent, _)| due[parent] += for_parent);
            leaves += if level == 0 { own } else { Measure::default() };
        }
    }
    let mut are_in_place = true;
    for range in header.suspects() {
        let is_in_place = |_: &_, _: Option<&_>, it: &Posting| are_in_place &= shape.span().contains(it.source);
        section::each_stored_posting(&tree[range], contracts, is_in_place)?;
    }
    if are_in_place && leaves == header.measure { Ok(header) } else { Err(Malformed) }
}
