//! The cluster's status in words, once or as a running progress line.

use super::client::{Call, Client};
use super::print::{Format, found};
use anyhow::Result;
use api::rows::Rows;
use api::status::{NodeStatus, Status, Watermark};
use indicatif::{HumanBytes, HumanCount, HumanDuration, ProgressBar, ProgressStyle};
use serde_json::Value;
use std::collections::VecDeque;
use std::io::Write;
use std::time::{Duration, Instant};

const REFRESH_INTERVAL: Duration = Duration::from_millis(500);

/// The time over which the rate is averaged.
const RATE_WINDOW: Duration = Duration::from_secs(8);

/// How often progress is printed where it cannot be redrawn.
const LOG_INTERVAL: Duration = Duration::from_secs(5);

/// How many of the nodes that have one problem are named.
const MOST_NAMES: usize = 12;

/// Returns whether W is stalled, a gap is open, a restore is unfinished, or the archive or the stores lack what must be kept.
pub async fn show(client: &Client, format: Format) -> Result<bool> {
    let reply: Value = client.json(&Call::get("status")).await?;
    let status: Status = serde_json::from_value(reply.clone())?;
    let print = || {
        if format == Format::Table {
            writeln!(std::io::stdout(), "{}\n", summary(&status).join("\n"))?;
        }
        let columns = "name address zone version roles up writable draining voter files bytes";
        format.print(&reply, &Rows::pick(&reply["nodes"], columns))
    };
    let lacks_copies = !status.archive.is_whole || !status.unstored.is_empty();
    found(status.stalled.is_some() || status.gaps > 0 || status.restoring.is_some() || lacks_copies, print())
}

fn summary(status: &Status) -> Vec<String> {
    let or_none = |name: &Option<String>| name.clone().unwrap_or_else(|| "none".into());
    let mut lines = vec![match &status.watermark {
        Some(Watermark { block: Some(block), disputed_from: Some(disputed), .. }) if disputed <= block => {
            format!("W is block {block}, but the blocks from {disputed} on are disputed, and no longer certified.")
        }
        Some(Watermark { block: Some(block), .. }) if status.lost_blocks > 0 => {
            let (lost, first) = (HumanCount(status.lost_blocks), status.first_lost_block.unwrap_or(0));
            format!("W is block {block}, but {lost} blocks up to it are MISSING, the first of them block {first}.")
        }
        Some(Watermark { block: Some(block), time, events, .. }) => {
            format!("Everything through block {block} is here: {} events, to {}.", HumanCount(*events), or_none(time))
        }
        Some(_) => "No block is certified yet.".into(),
        None => "The cluster is being restored, and has no W yet.".into(),
    }];
    lines.extend(status.restoring.iter().map(|goal| format!("Restore      {goal}")));
    lines.extend(status.stalled.iter().map(|reason| format!("STALLED      {reason}")));
    let lag = status.lag_blocks.map_or("unknown: the chain's tip cannot be confirmed".into(), |lag| {
        format!("{} blocks behind the endpoints' settled tip", HumanCount(lag))
    });
    // The settled tip is the endpoints' word, so only a clock can show that all of them are late.
    let age = status.watermark.as_ref().and_then(age).map(|age| format!(". W is {} old", HumanDuration(age)));
    let (ranges, stored) = (status.ranges_left, HumanCount(status.stored_events));
    let archive_wait = if status.archive.wait.is_some() { ": changes and W wait for it" } else { "" };
    let history = if status.archive.is_whole { "archived through W" } else { "not archived yet" };
    let name = status.chain_name.as_deref().unwrap_or("which LedgerProof does not know");
    lines.extend([
        format!("Chain        {}, {name}", status.chain_id),
        format!("Lag          {lag}, {ranges} ranges left to backfill{}", age.unwrap_or_default()),
        format!(
            "Stored       {stored} events in {} segments, {} a copy",
            status.segments,
            HumanBytes(status.stored_bytes)
        ),
        format!("Gaps         {}", status.gaps),
        format!("Copies       {} files under-replicated", status.under_replicated),
        format!("Archive      {}{archive_wait}", status.archive.location),
        format!("History      {history}, {} files on no store", status.archive.uncached_files),
        format!("Leader       {}, tip owner {}", or_none(&status.leader), or_none(&status.tip_owner)),
        format!("Versions     fund list {}, decoder {}", status.funds_version, status.decoder_version),
    ]);
    if status.index_backlog > 0 && status.unindexed_events > 0 {
        let done = 100 - (status.unindexed_events * 100).div_ceil(status.stored_events.max(status.unindexed_events));
        lines.push(format!(
            "Building     the index by account, {done}% done, {} events left",
            HumanCount(status.unindexed_events)
        ));
    }
    lines.extend(status.archive.flaws.iter().map(|flaw| format!("Unarchived   the archive is not whole: {flaw}")));
    lines.extend(status.unstored.iter().map(|pieces| format!("Unstored     the stores lack copies of {pieces}")));
    lines.extend(status.archive.lack_of_room.iter().map(|lack| format!("Room         {lack}")));
    let building = status.next_decoder.iter();
    lines.extend(building.map(|next| format!("Building     decoder {}, at block {}", next.version, next.decoded_to)));
    let problems = status.problems.iter().map(|problem| attributed(problem, &status.nodes, &status.node));
    lines.extend(problems.map(|problem| format!("Problem      {problem}")));
    lines
}

/// A node words its problem without saying who it is, and many may have the same one. The node that was
/// `asked` adds those of its own that the ledger does not list.
fn attributed(problem: &str, nodes: &[NodeStatus], asked: &str) -> String {
    let first_word = problem.split(' ').next();
    let has_it = nodes.iter().filter(|node| node.problems.iter().any(|own| own == problem));
    match &Vec::from_iter(has_it.map(|node| node.name.as_str()))[..] {
        [] if matches!(first_word, Some("it" | "its")) => format!("{asked}: {problem}"),
        [] => problem.into(),
        [name] if first_word == Some(name) => problem.into(),
        names if names.len() > MOST_NAMES => {
            format!("{} and {} more: {problem}", names[..MOST_NAMES].join(", "), names.len() - MOST_NAMES)
        }
        names => format!("{}: {problem}", names.join(", ")),
    }
}

/// By this machine's clock.
fn age(watermark: &Watermark) -> Option<Duration> {
    jiff::Timestamp::now().duration_since(watermark.time.as_ref()?.parse().ok()?).try_into().ok()
}

/// Shows the rate, W and the time left, until the future is dropped.
pub async fn follow(client: &Client) -> Result<()> {
    let bar =
        ProgressBar::new(1).with_style(ProgressStyle::with_template("[{bar:20}] {wide_msg}")?.progress_chars("=> "));
    let (mut samples, mut logged) = (VecDeque::new(), None::<(Instant, bool)>);
    loop {
        let (line, is_current) = match client.json::<Status>(&Call::get("status")).await {
            Ok(status) => {
                let done = status.watermark.as_ref().and_then(|watermark| watermark.block).map_or(0, |block| block + 1);
                let settled_tip = status.watermark.as_ref().and_then(|watermark| watermark.settled_tip);
                bar.set_length(settled_tip.unwrap_or(0) + 1);
                bar.set_position(done);
                samples.retain(|sample: &Sample| sample.at.elapsed() < RATE_WINDOW);
                samples.push_back(Sample {
                    at: Instant::now(),
                    events: status.stored_events,
                    ranges_left: status.ranges_left,
                });
                (progress(&status, &samples[0]), done > 0 && status.lag_blocks == Some(0))
            }
            Err(error) => (error.to_string().replace("\n ", ""), false),
        };
        if bar.is_hidden()
            && logged.is_none_or(|(at, was_current)| at.elapsed() > LOG_INTERVAL || (is_current && !was_current))
        {
            writeln!(std::io::stderr(), "{line}").ok();
            logged = Some((Instant::now(), is_current));
        }
        bar.set_message(line);
        tokio::time::sleep(REFRESH_INTERVAL).await;
    }
}

struct Sample {
    at: Instant,
    events: u64,
    ranges_left: usize,
}

fn progress(status: &Status, earlier: &Sample) -> String {
    let elapsed = earlier.at.elapsed().max(REFRESH_INTERVAL);
    let rate = status.stored_events.saturating_sub(earlier.events) as f64 / elapsed.as_secs_f64();
    let block = status.watermark.as_ref().and_then(|watermark| watermark.block);
    let outlook = match (&status.stalled, earlier.ranges_left.saturating_sub(status.ranges_left)) {
        (Some(reason), _) => format!("stalled: {reason}"),
        _ if status.lag_blocks.is_none() && status.ranges_left == 0 => "waiting for the source".into(),
        _ if block.is_some() && status.ranges_left == 0 => "following the tip".into(),
        (None, 0) => "backfilling".into(),
        // Ranges are cut to hold about equally many events.
        (None, done) => format!("{} left", HumanDuration(elapsed.mul_f64(status.ranges_left as f64 / done as f64))),
    };
    let (block, events) = (block.map_or("none".into(), |block| block.to_string()), HumanCount(status.stored_events));
    format!("W {block} | {events} events | {} events/s | {outlook}", HumanCount(rate as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_problem_is_printed_with_the_nodes_that_have_it() {
        let node = |nth: usize| {
            let problems =
                [(nth == 1, "its view is old"), (nth == 2, "n2 exits"), (nth < 2, "it waits"), (true, "all")];
            let problems = Vec::from_iter(problems.iter().filter(|(has, _)| *has).map(|(_, problem)| problem));
            let node = serde_json::json!({
                "name": format!("n{nth}"), "address": "", "roles": [], "up": true, "writable": true, "draining": false,
                "files": 0, "bytes": 0, "problems": problems,
            });
            serde_json::from_value(node).unwrap()
        };
        let nodes = Vec::from_iter((0..MOST_NAMES + 3).map(node));
        let printed =
            ["its view is old", "n2 exits", "it waits", "one zone", "its own"].map(|it| attributed(it, &nodes, "n5"));
        assert_eq!(printed, ["n1: its view is old", "n2 exits", "n0, n1: it waits", "one zone", "n5: its own"]);
        assert!(attributed("all", &nodes, "n5").ends_with("n10, n11 and 3 more: all"));
    }
}
