//! What a finished model shows, as a row of a table.

use crate::{DISK_MB, LINK_MB_S, Model, SEGMENT_MB};
use rand::{Rng, seq::IndexedRandom};
use std::collections::{BTreeMap, BTreeSet};

/// The most that a node sends for repair.
const REPAIR_MB_S: f64 = 80.0;

const DRAWS: u32 = 20_000;

/// The segments that a question reads, at random: those of a wallet with a few hundred transfers.
const QUESTION_SEGMENTS: i32 = 300;

pub const HEADER: &str = "\
| Placement | Time, s | Put p99, s | Emptiest, % | Fullest, % | Uploads | Sets | Ten pauses hit, % | Segments then | Refused, % | Repair, s |
|---|---|---|---|---|---|---|---|---|---|---|";

/// The means of the runs.
pub fn line(name: &str, mut runs: Vec<Model>) -> String {
    let rows: Vec<[f64; 10]> = runs.iter_mut().map(row).collect();
    let mean = |column: usize| rows.iter().map(|row| row[column]).sum::<f64>() / rows.len() as f64;
    let digits = [0, 1, 0, 0, 2, 0, 1, 0, 1, 0];
    let cells = digits.into_iter().enumerate().map(|(nth, digits)| format!(" {:.digits$} |", mean(nth)));
    format!("| {name} |{}", cells.collect::<String>())
}

fn row(model: &mut Model) -> [f64; 10] {
    model.waits.sort_by(f64::total_cmp);
    let fills = || model.nodes.iter().map(|node| 100.0 * node.used_mb / DISK_MB);
    let (emptiest, fullest) = (fills().fold(100.0, f64::min), fills().fold(0.0, f64::max));
    let links = model.done.iter().flat_map(|put| put.holders.iter().map(|&holder| (put.writer, holder)));
    let uploads = links.filter(|(from, to)| from != to).count() as f64 / model.done.len() as f64;
    let mut sets = BTreeMap::<Vec<usize>, usize>::new();
    for put in &model.done {
        *sets.entry(BTreeSet::from_iter(put.holders.iter().copied()).into_iter().collect()).or_default() += 1;
    }
    let [hit, segments, refused] = pauses(model, &sets);
    let repair = (20..40).map(|lost| repair_seconds(model, lost)).sum::<f64>() / 20.0;
    [
        model.now,
        model.waits[model.waits.len() * 99 / 100],
        emptiest,
        fullest,
        uploads,
        sets.len() as f64,
        hit,
        segments,
        refused,
        repair,
    ]
}

/// Pauses ten workers many times. Gives the % of draws that leave a segment with no holder, how many segments that is
/// when it happens, and the % of questions that are refused over all draws.
fn pauses(model: &mut Model, sets: &BTreeMap<Vec<usize>, usize>) -> [f64; 3] {
    let workers: Vec<usize> = (0..model.nodes.len()).filter(|&node| model.nodes[node].is_worker).collect();
    let (mut hits, mut segments, mut refused) = (0.0, 0.0, 0.0);
    for _ in 0..DRAWS {
        let mut paused: Vec<usize> = workers.choose_multiple(&mut model.rng, 10).copied().collect();
        paused.sort_unstable();
        let triples = (0..10).flat_map(|a| (a + 1..10).flat_map(move |b| (b + 1..10).map(move |c| [a, b, c])));
        let out: usize = triples.filter_map(|triple| sets.get(&triple.map(|nth| paused[nth])[..])).sum();
        hits += f64::from(out > 0);
        segments += out as f64;
        refused += 1.0 - (1.0 - out as f64 / model.done.len() as f64).powi(QUESTION_SEGMENTS);
    }
    [100.0 * hits / f64::from(DRAWS), segments / hits, 100.0 * refused / f64::from(DRAWS)]
}

/// The time of the busiest node, if either survivor sends a file, to a store that it draws once for each other one.
fn repair_seconds(model: &mut Model, lost: usize) -> f64 {
    let size = model.nodes.len();
    let (mut sent, mut received, mut targets) = (vec![0.0; size], vec![0.0; size], BTreeMap::new());
    for put in model.done.iter().filter(|put| put.holders.contains(&lost)) {
        let mut survivors: Vec<usize> = put.holders.iter().copied().filter(|holder| *holder != lost).collect();
        survivors.rotate_left(model.rng.random_range(0..2));
        sent[survivors[0]] += SEGMENT_MB;
        received[*targets.entry(survivors).or_insert_with(|| model.rng.random_range(0..size))] += SEGMENT_MB;
    }
    let seconds = |node: usize| f64::max(sent[node] / REPAIR_MB_S, (sent[node] + received[node]) / LINK_MB_S);
    (0..size).map(seconds).fold(0.0, f64::max)
}
