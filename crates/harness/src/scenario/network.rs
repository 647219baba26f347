//! A small network: each node in its own namespace, joined to a router that can drop packets silently.
//!
//! The router is the namespace of the harness itself, where the sources and clients also live. [`super::run_apart`]
//! makes it a fresh one, so nothing here touches the machine's own network.

use crate::process::run;
use anyhow::{Result, ensure};
use std::process::Command;
use std::sync::atomic::{AtomicU16, Ordering};

pub const MAX_NODES: usize = 500;

/// Rule priorities from 1 up to this come before the routing table, which has 32,766.
const PRIORITIES: u16 = 32_765;

pub const ROUTER: &str = "10.42.0.1";

pub fn address(node: usize) -> String {
    format!("10.42.{}.{}", node / 200, node % 200 + 11)
}

/// The command that runs another on a node's host.
pub fn enter(node: usize) -> Vec<String> {
    vec!["nsenter".into(), format!("--net=/run/netns/host{node}")]
}

pub fn build(nodes: usize) -> Result<()> {
    ensure!(ip("-oneline link show up")?.is_empty(), "a scenario must run in a network namespace of its own");
    run(Command::new("mount").args(["-t", "tmpfs", "tmpfs", "/run"]))?;
    std::fs::write("/proc/sys/net/ipv4/ip_forward", "1")?;
    ip("link set lo up")?;
    for node in 0..nodes {
        let (host, link, address) = (format!("host{node}"), format!("to{node}"), address(node));
        for step in [
            format!("netns add {host}"),
            format!("link add {link} up type veth peer name eth0 netns {host}"),
            format!("address add {ROUTER} peer {address} dev {link}"),
            format!("-n {host} link set lo up"),
            format!("-n {host} link set eth0 up"),
            format!("-n {host} address add {address} peer {ROUTER} dev eth0"),
            format!("-n {host} route add default via {ROUTER}"),
        ] {
            ip(&step)?;
        }
    }
    Ok(())
}

/// Packets from one node to another, or only those to one port.
#[derive(Clone, Copy, Debug)]
pub struct Flow {
    pub from: usize,
    pub to: usize,
    pub port: Option<u16>,
}

/// A rule that drops a flow. Its priority is its own, so overlapping faults can cut one flow and end separately.
#[derive(Debug)]
pub struct Cut {
    priority: u16,
}

impl Flow {
    pub fn cut(self) -> Result<Cut> {
        let port = self.port.map(|port| format!("ipproto tcp dport {port}")).unwrap_or_default();
        Cut::of(&format!("iif to{} to {} {port}", self.from, address(self.to)))
    }
}

/// Drops all that a node sends to other nodes. If its process dies, they then get no reset and no refusal.
pub fn silence(node: usize) -> Result<Cut> {
    Cut::of(&format!("iif to{node}"))
}

/// Drops all that one port of the router sends to a node.
pub fn cut_from_router(port: u16, node: usize) -> Result<Cut> {
    Cut::of(&format!("iif lo to {} ipproto tcp sport {port}", address(node)))
}

/// Limits what a node receives to so many kilobits a second, or ends that.
pub fn set_width(node: usize, kilobits: Option<u32>) -> Result<()> {
    let change = match kilobits {
        Some(rate) => format!("add dev to{node} root tbf rate {rate}kbit burst 4000 latency 100ms"),
        None => format!("del dev to{node} root"),
    };
    run(Command::new("tc").arg("qdisc").args(change.split(' '))).map(drop)
}

impl Cut {
    fn of(packets: &str) -> Result<Self> {
        static CUTS: AtomicU16 = AtomicU16::new(0);
        let priority = 1 + CUTS.fetch_add(1, Ordering::Relaxed) % PRIORITIES;
        ip(&format!("rule add priority {priority} {packets} blackhole")).map(|_| Self { priority })
    }

    pub fn mend(self) -> Result<()> {
        ip(&format!("rule del priority {}", self.priority)).map(drop)
    }
}

fn ip(arguments: &str) -> Result<String> {
    run(Command::new("ip").args(arguments.split_whitespace()))
}
