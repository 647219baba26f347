//! A small network: each node in its own namespace, joined to a router that can drop packets silently.
//!
//! The router is the namespace of the harness itself, where the sources and clients also live. [`super::run_apart`]
//! makes it a fresh one, so nothing here touches the machine's own network.

use crate::process::run;
use anyhow::{Result, ensure};
use std::process::Command;

/// Node addresses share one /24.
pub const MAX_NODES: usize = 200;

pub const ROUTER: &str = "10.77.0.1";

pub fn address(node: usize) -> String {
    format!("10.77.0.{}", node + 11)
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

impl Flow {
    pub fn drop_packets(self) -> Result<()> {
        self.rule("add")
    }

    pub fn restore(self) -> Result<()> {
        self.rule("del")
    }

    /// `ip rule del` without a port also matches a rule with one, so each kind of rule has its own priority.
    fn rule(self, verb: &str) -> Result<()> {
        let port = self.port.map_or("priority 1".into(), |port| format!("priority 2 ipproto tcp dport {port}"));
        ip(&format!("rule {verb} iif to{} to {} {port} blackhole", self.from, address(self.to))).map(drop)
    }
}

fn ip(arguments: &str) -> Result<String> {
    run(Command::new("ip").args(arguments.split_whitespace()))
}
