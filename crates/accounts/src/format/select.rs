//! Chooses the bytes of an account that a question needs.

use super::Malformed;
use super::entry::List;
use super::lanes::{Lane, Mark};
use super::slice::Piece;
use super::sums::{ITEMS, TOKENS};
use crate::token_range::finest_of;
use crate::{Detail, Want};
use corvid::{Height, Span};
use std::ops::Range;

/// The marks do not tell how many entries are of some given tokens. It is taken to be one in so many.
const SHARE_OF_ONLY: u64 = 16;

/// The part of a list that is in `span`.
pub fn of_list(mut list: List<'_>, span: Span) -> Result<(Piece, &[u8]), Malformed> {
    let (mut first, mut last) = (list, list);
    while list.next()?.is_some() && list.block < span.end {
        last = list;
        if list.block < span.start {
            first = list;
        }
    }
    Ok((Piece::List(first.block), &first.bytes()[..first.bytes().len() - last.bytes().len()]))
}

/// Whether a lane may have wanted tokens.
pub fn is_wanted(lane: &Lane, want: &Want) -> bool {
    let (first, last) = (lane.tokens.first.max(want.tokens.first), lane.tokens.last.min(want.tokens.last));
    let has_some = |only: &Vec<_>| {
        only.get(only.partition_point(|it| finest_of(it) < first)).is_some_and(|it| finest_of(it) <= last)
    };
    let is_needless = if lane.stream == 0 {
        want.only_names
    } else {
        matches!(want.detail, Detail::NetOfPlain | Detail::Blocks { .. })
    };
    first <= last && !is_needless && want.only.as_ref().is_none_or(has_some)
}

/// The pieces of an account's wanted lanes that have every wanted leg below block `end`.
pub fn of_lanes(lanes: &[(&Lane, Vec<Mark>)], want: &Want, end: Height) -> Vec<(Piece, Range<u64>)> {
    let (span, mut pieces) = (Span { end: end.min(want.span.end), ..want.span }, Vec::new());
    for (lane, marks) in lanes {
        let (is_plain, has_items) = (lane.stream == 0, want.tokens.has_items && lane.stream != 0);
        let levels: &[usize] = match want.detail {
            Detail::Legs { .. } | Detail::Blocks { .. } => &[],
            Detail::NetAndNames if !is_plain => &[],
            Detail::Totals if has_items => &[],
            _ if has_items => &[TOKENS, ITEMS],
            _ => &[TOKENS],
        };
        pieces.extend(of_lane(marks, span, levels).into_iter().filter(|(_, range)| !range.is_empty()));
    }
    pieces
}

/// From the lanes' first block to their last, if they have more entries than `most`.
pub fn crowded(lanes: &[(&Lane, Vec<Mark>)], most: u64) -> Option<Span> {
    let ends = || lanes.iter().filter_map(|(_, marks)| marks.first().zip(marks.last()));
    let span = Span::new(ends().map(|it| it.0.block).min()?, ends().map(|it| it.1.block).max()? + 1);
    (ends().map(|it| it.1.entries).sum::<u64>() > most).then_some(span)
}

/// The first and last mark of the stretches that have only blocks of `span`. The first may come after the last.
fn inner(marks: &[Mark], span: Span) -> (usize, Option<usize>) {
    let before = |block| marks.partition_point(|mark| mark.block < block);
    (before(span.start), before(span.end).checked_sub(1))
}

/// Takes the difference of two saved sums for the entries between them, if `levels` are given and that is shorter.
fn of_lane(marks: &[Mark], span: Span, levels: &[usize]) -> Vec<(Piece, Range<u64>)> {
    let (first, Some(last)) = inner(marks, span) else { return Vec::new() };
    let (from, to) = (&marks[first.saturating_sub(1)], &marks[(last + 1).min(marks.len() - 1)]);
    let list = |from: &Mark, to: &Mark| (Piece::List(from.block), from.at..to.at);
    let sums = |mark: &Mark| levels.iter().map(|&level| mark.sums[level].clone()).collect::<Option<Vec<_>>>();
    let within = marks.get(first..=last).filter(|_| !levels.is_empty()).unwrap_or_default();
    let mut saved = within.iter().filter_map(|mark| Some((mark, sums(mark)?)));
    if let (Some((early, subtracted)), Some((late, added))) = (saved.next(), saved.next_back())
        && subtracted.iter().chain(&added).map(|range| range.end - range.start).sum::<u64>() < late.at - early.at
    {
        let mut pieces = vec![list(from, early), list(late, to)];
        pieces.extend(subtracted.into_iter().map(|range| (Piece::Subtracted, range)));
        pieces.extend(added.into_iter().map(|range| (Piece::Added, range)));
        return pieces;
    }
    vec![list(from, to)]
}

/// The block by which whole stretches within the span have about `at_least` wanted entries.
pub fn end_of_legs(lanes: &[(&Lane, Vec<Mark>)], want: &Want, at_least: u64) -> Height {
    let mut stretches = Vec::new();
    for (lane, marks) in lanes {
        let (first, Some(last)) = inner(marks, want.span) else { continue };
        let (tokens, wanted) = (lane.tokens, want.tokens);
        let share = u64::from(
            (tokens.last - tokens.first + 1) / (tokens.last.min(wanted.last) - tokens.first.max(wanted.first) + 1),
        );
        let share = share * if want.only.is_some() { SHARE_OF_ONLY } else { 1 };
        let within = marks.get(first..=last).unwrap_or_default().array_windows();
        stretches.extend(within.map(|[from, to]| (to.block, (to.entries - from.entries) / share)));
    }
    stretches.sort_unstable();
    let mut count = 0u64;
    let last = stretches.into_iter().find(|&(_, entries)| {
        count = count.saturating_add(entries);
        count >= at_least
    });
    last.map_or(Height::MAX, |(block, _)| block + 1)
}
