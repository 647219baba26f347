//! Pairs dates with times, when all stand for the same amount. It takes `n log n` steps however many share a window.

use super::{DAY_MS, When};
use corvid::Millis;

/// As many pairs of places as there can be, and if that allows it, the nearest. `dates` rise by their ends, and `times` rise.
pub fn pairs(dates: &[When], times: &[Millis], window: Millis) -> Vec<(usize, usize)> {
    let widening = std::iter::successors(Some(0), |&last| (last < window).then(|| window.min(DAY_MS.max(2 * last))));
    let nearest = within(dates, times, widening);
    if nearest.len() == dates.len().min(times.len()) {
        return nearest;
    }
    // If daily payments are each booked a day late, the nearest pairs leave the first payment and the last row over.
    Some(within(dates, times, [window])).filter(|most| most.len() > nearest.len()).unwrap_or(nearest)
}

/// For each window in turn, gives each date that is left the earliest free time within it. With one window, no way gives more.
fn within(dates: &[When], times: &[Millis], windows: impl IntoIterator<Item = Millis>) -> Vec<(usize, usize)> {
    // Each taken time points to a later one, so a run of them is crossed in few steps.
    let (mut onward, mut left, mut pairs) = (Vec::from_iter(0..=times.len()), Vec::from_iter(0..dates.len()), vec![]);
    for window in windows {
        left.retain(|&date| {
            let span = dates[date].widened(window);
            let mut free = times.partition_point(|time| time < span.start());
            while onward[free] != free {
                onward[free] = onward[onward[free]];
                free = onward[free];
            }
            let is_found = times.get(free).is_some_and(|time| span.contains(time));
            if is_found {
                onward[free] += 1;
                pairs.push((date, free));
            }
            !is_found
        });
    }
    pairs
}
