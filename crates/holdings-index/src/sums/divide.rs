//! Cuts a job into smaller ones, or into files. Pure CPU.

use super::Config;
use super::legs::events_in;
use accounts::Family;
use corvid::Span;
use itertools::Itertools;
use ledger::State;
use ledger::sums::Piece;

/// To seek one wallet in a run costs about as much as a pass over so many of its legs.
const LEGS_PER_SEEK: u64 = 512;

pub fn rows_of(view: &State, pieces: &[Piece]) -> u64 {
    pieces.iter().map(|(member, _)| u64::from(view.sums.members[member].rows)).sum()
}

/// At least two parts of some members' pieces of the same blocks, which have `bytes` in all and are to have about `room` each. They are
/// cut so that they read least of the index. A member has the weight of what it stores.
///
/// Each part passes over the runs that have any of its blocks, or seeks its wallets there. So a backfill's first runs, which are
/// many, call for parts by block, and a few merged ones for parts by member. But those would each read the wallets that are apart.
pub fn by_cost(
    (view, config): (&State, &Config),
    family: Family,
    weights: &[(Piece, u64)],
    (bytes, room): (u64, u64),
    is_mostly_apart: bool,
) -> Vec<Vec<Piece>> {
    let (pieces, count) = (&weights.iter().map(|it| it.0).collect_vec(), bytes.div_ceil(room).max(2));
    let (span, rows, runs) = (pieces[0].1, rows_of(view, pieces), &view.accounts.of(family).by_id);
    let groups = |spans: &[Span]| count.div_ceil(spans.len() as u64);
    let cost = |spans: &Vec<Span>| {
        let read = spans.iter().flat_map(|&span| runs.values().filter(move |run| !run.cover_in(span).is_empty()));
        read.map(|run| (groups(spans) * run.checksum.count).min(rows * LEGS_PER_SEEK)).sum::<u64>()
    };
    let fewer = (0..count.ilog2()).map(|bits| 1 << bits).filter(|_| pieces.len() > 1 && !is_mostly_apart);
    let cuts = fewer.chain([count]).map(|count| if count == 1 { vec![span] } else { cut(view, span, count) });
    let spans = cuts.min_by_key(cost).expect("there is one at least");
    let parts_in = |&span: &Span| {
        let shares = weights.iter().map(|&((member, _), bytes)| ((member, span), bytes / spans.len() as u64));
        match groups(&spans) {
            1 => vec![shares.map(|it| it.0).collect()],
            _ => into_files(view, &shares.collect_vec(), room, |it| config.legs_bytes(rows_of(view, &[it])) as u64),
        }
    };
    let parts = spans.iter().flat_map(parts_in).collect_vec();
    if parts.len() > 1 { parts } else { by_member(view, pieces, count) }
}

/// At least two parts, if there are several members.
pub fn by_member(view: &State, pieces: &[Piece], count: u64) -> Vec<Vec<Piece>> {
    let weights = pieces.iter().map(|&piece| (piece, rows_of(view, &[piece]))).collect_vec();
    by_weight(&weights, rows_of(view, pieces).div_ceil(count.max(2)))
}

/// The files of some members' pieces, each with about `usual` bytes. A member that is much larger is cut by block, into files of
/// its own with what `room` gives for it.
pub fn into_files(view: &State, pieces: &[(Piece, u64)], usual: u64, room: impl Fn(Piece) -> u64) -> Vec<Vec<Piece>> {
    let (large, small): (Vec<_>, Vec<_>) = pieces.iter().partition(|&&(piece, bytes)| bytes > room(piece) / 2 * 3);
    let alone = |(piece @ (member, span), bytes): (Piece, u64)| {
        cut(view, span, bytes.div_ceil(room(piece))).into_iter().map(move |span| vec![(member, span)])
    };
    large.into_iter().flat_map(alone).chain(by_weight(&small, usual)).collect()
}

/// Cuts pieces, which are in order, into parts that weigh about `most`. A member's stay together, unless they weigh more.
pub fn by_weight(pieces: &[(Piece, u64)], most: u64) -> Vec<Vec<Piece>> {
    let (mut parts, mut room) = (Vec::<Vec<Piece>>::new(), None);
    for own in pieces.chunk_by(|a, b| a.0.0 == b.0.0) {
        let is_large = own.iter().map(|it| it.1).sum::<u64>() > most;
        room = room.filter(|_| !is_large);
        for some in own.chunks(if is_large { 1 } else { own.len() }) {
            let weight = some.iter().map(|it| it.1).sum();
            room = room.and_then(|room: u64| room.checked_sub(weight)).or_else(|| {
                parts.push(Vec::new());
                most.checked_sub(weight)
            });
            parts.last_mut().expect("one was begun").extend(some.iter().map(|it| it.0));
        }
        room = room.filter(|_| !is_large);
    }
    parts
}

/// Cuts a span into up to `count`, with about as many events in each.
pub fn cut(view: &State, span: Span, count: u64) -> Vec<Span> {
    let (step, mut events, mut borders) = (events_in(view, span, u64::MAX) / count + 1, 0, vec![span.start]);
    for segment in view.log.segments_in(span) {
        let own = locator::overlap(span, segment.span());
        let more = events_in(view, own, u64::MAX);
        let marks = (events / step + 1..=(events + more) / step).map(|nth| nth * step - events);
        borders.extend(marks.map(|mark| own.start + mark * own.len() / more));
        events += more;
    }
    borders.push(span.end);
    borders.dedup();
    if borders.len() == 2 && span.len() > 1 {
        borders.insert(1, span.start + span.len() / 2);
    }
    borders.array_windows().map(|&[start, end]| Span::new(start, end)).collect()
}
