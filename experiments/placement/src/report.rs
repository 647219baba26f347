//! What a finished model shows, as a row of a table.

use crate::{DISK_MB, LINK_MB_S, Model, SEGMENT_MB};
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};

/// The most that a node sends for repair.
const REPAIR_MB_S: f64 = 80.0;

pub const HEADER: &str = "\
| Placement | Time, s | Put p99, s | Emptiest, % | Fullest, % | Partners | Three losses hit, % | Repair, s |
|---|---|---|---|---|---|---|---|";

/// Prints the means of the runs.
pub fn print(name: &str, mut runs: Vec<Model>) {
    let rows: Vec<[f64; 7]> = runs.iter_mut().map(row).collect();
    let mean = |column: usize| rows.iter().map(|row| row[column]).sum::<f64>() / rows.len() as f64;
    let cells = [0, 1, 0, 0, 0, 2, 1].into_iter().enumerate().map(|(nth, digits)| format!(" {:.digits$} |", mean(nth)));
    println!("| {name} |{}", cells.collect::<String>());
}

fn row(model: &mut Model) -> [f64; 7] {
    model.waits.sort_by(f64::total_cmp);
    let size = model.nodes.len() as f64;
    let fills = || model.nodes.iter().map(|node| 100.0 * node.used_mb / DISK_MB);
    let (emptiest, fullest) = (fills().fold(100.0, f64::min), fills().fold(0.0, f64::max));
    let links = model.done.iter().flat_map(|put| put.holders.iter().map(|&holder| (put.writer, holder)));
    let partners = links.filter(|(from, to)| from != to).collect::<BTreeSet<_>>().len() as f64 / (size - 5.0);
    let sets: BTreeSet<BTreeSet<_>> = model.done.iter().map(|put| put.holders.iter().collect()).collect();
    let hit = 100.0 * sets.len() as f64 / (size * (size - 1.0) * (size - 2.0) / 6.0);
    let repair = (20..40).map(|lost| repair_seconds(model, lost)).sum::<f64>() / 20.0;
    [model.now, model.waits[model.waits.len() * 99 / 100], emptiest, fullest, partners, hit, repair]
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
