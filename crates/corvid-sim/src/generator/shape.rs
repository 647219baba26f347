//! How many events each block has, how many came before it, and its time: all in constant time.

use crate::{
    Profile,
    profile::{Bursts, MAX_BLOCK_EVENTS},
    random::{Rng, Stream},
};
use anyhow::{Context, Result, ensure};
use corvid::{CHECKPOINT_INTERVAL as GROUP, Height, Millis};
use std::ops::Range;

const DAY_MS: u64 = 86_400_000;
/// A history block's share of its group is drawn from this range, so neighbours differ up to sevenfold.
const JITTER: Range<u64> = 64..448;

pub struct Shape {
    rng: Rng,
    history_blocks: u64,
    /// The events before each group of 64 history blocks and after the last, leaving out `outsized`.
    before_group: Vec<u64>,
    empty_spans: Vec<(Height, Height)>,
    /// Each outsized block, with the extra events up to and including its own.
    outsized: Vec<(Height, u64)>,
    tip_events: (u64, u64),
    bursts: Option<Bursts>,
    history_time: Range<Millis>,
    block_time_ms: u64,
}

impl Shape {
    pub fn new(profile: &Profile) -> Result<Self> {
        let mut outsized: Vec<_> = profile.outsized_blocks.iter().map(|block| (block.block, block.events)).collect();
        outsized.sort_unstable();
        ensure!(outsized.is_sorted_by(|a, b| a.0 < b.0), "outsized_blocks names a block twice");
        for index in 1..outsized.len() {
            outsized[index].1 += outsized[index - 1].1;
        }
        let mut shape = Self {
            rng: Rng::new(profile.seed, Stream::Density),
            history_blocks: profile.history_blocks,
            before_group: Vec::new(),
            empty_spans: profile.empty_spans.clone(),
            outsized,
            tip_events: profile.tip_events,
            bursts: profile.bursts,
            history_time: history_time(profile)?,
            block_time_ms: profile.block_time_ms,
        };
        let events = profile.history_events.checked_sub(shape.outsized_before(profile.history_blocks));
        shape.before_group = shape.spread(profile, events.context("outsized_blocks exceed history_events")?)?;
        Ok(shape)
    }

    fn spread(&self, profile: &Profile, events: u64) -> Result<Vec<u64>> {
        let (mut sums, mut total, mut peak) = (vec![0.0], 0.0, 0.0f64);
        for start in (0..self.history_blocks).step_by(GROUP as usize) {
            let density = density_at(&profile.density, (start + GROUP / 2) as f64 / self.history_blocks as f64);
            total += density * (start..start + GROUP).filter(|&height| !self.is_empty(height)).count() as f64;
            peak = peak.max(density);
            sums.push(total);
        }
        if events == 0 {
            return Ok(vec![0; sums.len()]);
        }
        ensure!(total > 0.0, "density and empty_spans leave no block for history_events");
        ensure!(
            2.0 * peak / total * events as f64 <= MAX_BLOCK_EVENTS as f64,
            "the densest blocks would have over {MAX_BLOCK_EVENTS} events: add history_blocks or flatten density"
        );
        Ok(sums.iter().map(|sum| (sum / total * events as f64) as u64).collect())
    }

    fn is_empty(&self, height: Height) -> bool {
        self.empty_spans.iter().any(|&(start, end)| (start..end).contains(&height))
    }

    /// The numbers of a block's events, counted through the whole chain. Extra events have none.
    pub fn events(&self, height: Height) -> Range<u64> {
        self.events_before(height)..self.events_before(height + 1)
    }

    pub fn events_before(&self, height: Height) -> u64 {
        let tip_blocks = height.saturating_sub(self.history_blocks);
        self.history_before(height - tip_blocks) + self.tip_before(tip_blocks) + self.outsized_before(height)
    }

    fn history_before(&self, height: Height) -> u64 {
        let (group, start) = ((height / GROUP) as usize, height - height % GROUP);
        let before = self.before_group[group];
        if height == start {
            return before;
        }
        let weights = self.rng.at(start).bytes::<{ GROUP as usize }>();
        let weigh = |end: Height| -> u64 {
            let weight = |height| {
                JITTER.start + u64::from(weights[(height - start) as usize]) * (JITTER.end - JITTER.start) / 256
            };
            (start..end).filter(|&height| !self.is_empty(height)).map(weight).sum()
        };
        before + (self.before_group[group + 1] - before) * weigh(height) / weigh(start + GROUP).max(1)
    }

    /// Tip blocks come in pairs that mirror each other about the mean, so that their sum needs no table.
    fn tip_before(&self, blocks: u64) -> u64 {
        let (least, most) = self.tip_events;
        let unpaired = blocks % 2 * (least + self.rng.at(!blocks).below(most - least + 1));
        let burst = self.bursts.map_or(0, |Bursts { every, blocks: length, events }| {
            events * (blocks / every * length + (blocks % every).saturating_sub(every - length))
        });
        blocks / 2 * (least + most) + unpaired + burst
    }

    fn outsized_before(&self, height: Height) -> u64 {
        self.outsized[..self.outsized.partition_point(|&(block, _)| block < height)].last().map_or(0, |last| last.1)
    }

    pub fn time(&self, height: Height) -> Millis {
        let (Range { start, end }, last) = (self.history_time.clone(), self.history_blocks - 1);
        match height.checked_sub(last) {
            Some(tip_blocks) => end + tip_blocks * self.block_time_ms,
            None => start + (u128::from(end - start) * u128::from(height) / u128::from(last)) as u64,
        }
    }
}

/// The times of history's first and last blocks.
fn history_time(profile: &Profile) -> Result<Range<Millis>> {
    let end: jiff::Timestamp =
        profile.history_end.parse().context("history_end must be a time with its zone, as 2026-01-01T00:00:00Z")?;
    let gaps = profile.history_blocks - 1;
    let span = profile.history_days.map_or(gaps * profile.block_time_ms, |days| u64::from(days) * DAY_MS);
    ensure!(span >= 2 * gaps, "history_days leaves under 2 ms a block");
    let end = u64::try_from(end.as_millisecond()).ok().filter(|&end| end >= span);
    end.map(|end| end - span..end).context("history would start before 1970: shorten history_days")
}

fn density_at(points: &[(f64, f64)], position: f64) -> f64 {
    let next = points.partition_point(|point| point.0 <= position);
    match (points[..next].last(), points.get(next)) {
        (Some(a), Some(b)) => a.1 + (b.1 - a.1) * ((position - a.0) / (b.0 - a.0)),
        (a, b) => a.or(b).map_or(0.0, |point| point.1),
    }
}
