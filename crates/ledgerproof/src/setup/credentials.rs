//! Replacing credentials: one node's when its host changes, or the cluster's certificate authority.

use super::{Config, Directory};
use anyhow::{Context, Result};
use net::Authority;
use std::fs;

const CURRENT: &str = "authority.pem";
const NEXT: &str = "next-authority.pem";

/// Brings a node's credentials and its entry in `cluster.json` into line with its configuration.
pub fn reissue(dir: &Directory, name: &str) -> Result<()> {
    let mut cluster = dir.read_cluster("cluster.json")?;
    let entry = cluster.nodes.iter_mut().find(|node| node.name == name);
    let entry = entry.with_context(|| format!("cluster.json has no node named {name}"))?;
    let config = Config::load(&dir.config_file(name))?;
    dir.issue(&dir.authority(CURRENT)?, &config)?;
    *entry = dir.entry(&config, &cluster.user, &cluster.token)?;
    dir.write_cluster("cluster.json", &cluster)
}

/// Takes the step that is due, and says what the operator does next. After each, nodes that took it and nodes that have
/// not yet still trust each other, so they can be restarted one at a time.
pub fn rotate(dir: &Directory) -> Result<String> {
    // A step that was taken and gave the nodes nothing would be passed over by the next run.
    let configs = dir.configs(&dir.read_cluster("cluster.json")?)?;
    let (step, effect) = if dir.join(NEXT).exists() {
        fs::rename(dir.join(NEXT), dir.join(CURRENT))?;
        (2, "nodes show certificates from the new authority")
    } else if dir.read_text("ca.pem")? != dir.authority(CURRENT)?.certificate() {
        dir.write("ca.pem", dir.authority(CURRENT)?.certificate())?;
        (3, "the old authority is no longer trusted")
    } else {
        let next = Authority::generate()?;
        dir.write("ca.pem", [dir.authority(CURRENT)?.certificate(), next.certificate()].concat())?;
        dir.write(NEXT, next.to_pem())?;
        (1, "a new authority is trusted beside the old one")
    };
    let authority = dir.authority(CURRENT)?;
    for config in configs {
        dir.issue(&authority, &config)?;
    }
    let again = if step < 3 { " Then run this again." } else { "" };
    Ok(format!(
        "Step {step} of 3: {effect}.\nGive clients ca.pem, give each node its NAME.keys, and restart them one at a time.{again}"
    ))
}
