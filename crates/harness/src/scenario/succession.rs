//! A member that is replaced again and again, by the commands that an operator would run.

use super::network;
use crate::chain::Site;
use crate::client::NodeStatus;
use crate::cluster::{Cluster, Manifest, Node};
use crate::process::{Process, free_ports, run};
use crate::wait::{require, until};
use anyhow::{Context, Result, ensure};
use std::process::Command;
use tokio::sync::Mutex;

/// The members that follow one another on the last host. No client asks them, and no other fault strikes them.
pub struct Succession<'a> {
    site: &'a Site,
    /// As in `init --node`.
    options: &'a str,
    /// What to put before a node's command.
    wrapper: Vec<String>,
    /// The present one is the last.
    members: Mutex<Vec<(String, Process)>>,
}

impl<'a> Succession<'a> {
    pub fn start(site: &'a Site, founder: Node, options: &'a str, wrapper: Vec<String>) -> Result<Self> {
        founder.process.start()?;
        Ok(Self { site, options, wrapper, members: vec![(founder.name, founder.process)].into() })
    }

    /// Kills the present member, and gives the names of all.
    pub fn end(self) -> Result<Vec<String>> {
        let members = self.members.into_inner();
        running(&members)?.1.kill();
        Ok(members.into_iter().map(|(name, _)| name).collect())
    }

    /// Adds a member and removes the present one, which is either killed first or drained.
    pub async fn replace(&self, cluster: &Cluster, is_dead: bool) -> Result<()> {
        let mut members = self.members.lock().await;
        let new = format!("n{}", cluster.nodes.len() + members.len() + 1);
        let (old, process) = running(&members)?;
        if is_dead {
            process.kill();
        }
        let successor = self.add(cluster, &new).await?;
        await_node(cluster, &new, "to be up", |node| node.up).await?;
        if !is_dead {
            until("the drain to begin", || self.command(cluster, ["nodes", "drain", old])).await?;
            await_node(cluster, old, "to be empty", |node| node.files == 0).await?;
        }
        until("the removal", || self.command(cluster, ["nodes", "remove", old])).await?;
        process.kill();
        for client in &cluster.clients {
            let listed = until("a status", || client.status()).await?.nodes;
            ensure!(listed.iter().all(|node| node.name != old), "{} lists {old} after its removal", client.url());
        }
        await_node(cluster, &new, "to vote", |node| node.voter == Some(true)).await?;
        members.push((new, successor));
        Ok(())
    }

    async fn add(&self, cluster: &Cluster, name: &str) -> Result<Process> {
        let (dir, host) = (self.site.dir.join("cluster"), network::address(cluster.nodes.len()));
        let spec = format!("{name}={host}:{},{}", free_ports(3), self.options);
        self.command(cluster, ["add-node", &format!("--dir={}", dir.display()), &spec]).await?;
        let added = Manifest::read(&dir)?.nodes.pop().context("cluster.json lists no node")?;
        let mut process = Process::new(&self.site.family, added.command, self.site.log(name));
        process.wrap(self.wrapper.clone());
        process.start().map(|()| process)
    }

    async fn command(&self, cluster: &Cluster, arguments: [&str; 3]) -> Result<()> {
        let mut command = Command::new(&self.site.binary);
        command.args(arguments).args(cluster.clients.iter().map(|client| format!("--url={}", client.url())));
        command.env("LEDGERPROOF_TOKEN", &cluster.manifest.token);
        command.envs(cluster.manifest.ca.iter().map(|ca| ("LEDGERPROOF_CA", ca)));
        tokio::task::spawn_blocking(move || run(&mut command)).await?.map(drop)
    }
}

/// The present member, which must not have ended by itself.
fn running(members: &[(String, Process)]) -> Result<(&str, &Process)> {
    let (name, process) = members.last().expect("there is a founder");
    ensure!(process.take_exit().is_none(), "{name} ended by itself\n{}", process.last_words(8));
    Ok((name, process))
}

async fn await_node(cluster: &Cluster, name: &str, what: &str, is_so: fn(&NodeStatus) -> bool) -> Result<()> {
    let attempt = || async {
        let node = cluster.status().await?.nodes.into_iter().find(|node| node.name == name);
        require(node.as_ref().is_some_and(is_so), format!("it is {node:?}"))
    };
    until(&format!("{name} {what}"), attempt).await
}
