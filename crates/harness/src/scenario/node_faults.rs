//! What can be done to some nodes at once.

use super::archive::Archive;
use super::file::Action;
use super::network::{self, Cut, Flow};
use super::{clock_file, hung_disk, machine};
use crate::cluster::{Cluster, Node, kill_together, slow_down};
use anyhow::{Result, ensure};
use rand::prelude::*;
use std::time::Duration;
use tokio::task::block_in_place;
use tokio::time::sleep;

/// How often a full disk is filled again.
const TOP_UP_INTERVAL: Duration = Duration::from_millis(100);

/// Undoes the fault once `hold` has ended, and returns details worth recording.
pub async fn strike(
    action: &Action,
    cluster: &Cluster,
    archive: &Archive,
    victims: &[usize],
    hold: impl Future<Output = Result<()>>,
    mut rng: StdRng,
) -> Result<String> {
    let nodes = || victims.iter().map(|&victim| &cluster.nodes[victim]);
    let each = |act: &dyn Fn(&Node) -> Result<()>| block_in_place(|| nodes().try_for_each(act));
    let (kill, start) = (|| kill_together(nodes()), || each(&|node| node.process.start()));
    let narrow = |kilobits| victims.iter().try_for_each(|&victim| network::set_width(victim, kilobits));
    let forget = || kill().and_then(|()| each(&|node| machine::forget_mirror(&node.dir)));
    match *action {
        Action::Narrow(kilobits) | Action::NarrowStart(kilobits) => {
            narrow(Some(kilobits))?;
            if matches!(action, Action::NarrowStart(_)) {
                forget().and_then(|()| start())?;
            }
            hold.await?;
            narrow(None)?;
        }
        Action::ColdStart => {
            forget()?;
            hold.await?;
            start()?;
        }
        Action::Kill | Action::Wipe => {
            kill()?;
            if *action == Action::Wipe {
                each(&|node| machine::wipe(&node.dir))?;
            }
            hold.await?;
            start()?;
        }
        Action::Pause => {
            each(&|node| node.process.signal("STOP"))?;
            hold.await?;
            each(&|node| node.process.signal("CONT"))?;
        }
        Action::Slow => {
            let slowed = Vec::from_iter(nodes());
            let held = tokio::select! {
                held = hold => held,
                failed = slow_down(&slowed) => failed,
            };
            each(&|node| node.process.signal("CONT")).and(held)?;
        }
        Action::HungDisk => {
            each(&|node| hung_disk::hang(&node.dir))?;
            hold.await?;
            let held = nodes().map(|node| hung_disk::held(&node.dir)).sum::<Result<u64>>()?;
            each(&|node| hung_disk::resume(&node.dir))?;
            return Ok(format!(", {held} calls held"));
        }
        Action::NoArchive => {
            let cuts = victims.iter().map(|&victim| archive.cut_off(victim)).collect::<Result<Vec<_>>>()?;
            hold.await?;
            cuts.into_iter().try_for_each(Cut::mend)?;
        }
        Action::OlderDisk => {
            each(&|Node { process, dir, .. }| {
                process.signal("STOP")?;
                machine::snapshot(dir)?;
                process.signal("CONT")
            })?;
            hold.await?;
            kill()?;
            each(&|node| machine::restore(&node.dir))?;
            start()?;
        }
        Action::Clock(offset) => {
            each(&|node| machine::set_clock(&clock_file(&node.dir), offset))?;
            hold.await?;
            each(&|node| machine::set_clock(&clock_file(&node.dir), 0))?;
        }
        Action::FlipBits(bits) => {
            let flipped = nodes().map(|node| machine::flip_bits(&node.dir, bits, &mut rng)).sum::<Result<usize>>()?;
            ensure!(flipped > 0, "no file was there to be damaged");
            hold.await?;
            kill()?;
            start()?;
            return Ok(format!(", {flipped} flipped"));
        }
        Action::FullDisk => {
            each(&|node| machine::fill(&node.dir))?;
            let keep_full = async {
                loop {
                    sleep(TOP_UP_INTERVAL).await;
                    each(&|node| machine::top_up(&node.dir))?;
                }
            };
            tokio::select! {
                held = hold => held?,
                failed = keep_full => return failed,
            }
            each(&|node| machine::make_room(&node.dir))?;
        }
        _ => {
            let flows = flows(action, cluster, victims, &mut rng);
            let cuts = block_in_place(|| flows.into_iter().map(Flow::cut).collect::<Result<Vec<_>>>())?;
            hold.await?;
            block_in_place(|| cuts.into_iter().try_for_each(Cut::mend))?;
        }
    }
    Ok(String::new())
}

/// The victims still reach one another, unless they are all the nodes.
fn flows(action: &Action, cluster: &Cluster, victims: &[usize], rng: &mut StdRng) -> Vec<Flow> {
    let is_everyone = victims.len() == cluster.nodes.len();
    let packets = |from, to| Flow { from, to, port: None };
    let calls = |from, to: usize| Flow { from, to, port: Some(cluster.nodes[to].peer_port) };
    let mut flows = Vec::new();
    for &victim in victims {
        let is_other = |node: &usize| *node != victim && (is_everyone || !victims.contains(node));
        let mut others: Vec<_> = (0..cluster.nodes.len()).filter(is_other).collect();
        if *action == Action::Split {
            others = others.choose_multiple(rng, 1).copied().collect();
        }
        flows.extend(others.into_iter().flat_map(|other| match action {
            Action::Mute => vec![packets(victim, other)],
            Action::Deaf => vec![calls(other, victim)],
            Action::Dumb => vec![calls(victim, other)],
            _ => vec![packets(victim, other), packets(other, victim)],
        }));
    }
    flows
}
