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
    let (configs, trusted) = (dir.configs(&dir.read_cluster("cluster.json")?)?, dir.read_text("ca.pem")?);
    let (current, next) = (dir.authority(CURRENT)?, dir.join(NEXT).exists().then(|| dir.authority(NEXT)).transpose()?);
    let issue_all = |authority, trusted: &str| {
        configs.iter().try_for_each(|config| dir.issue_trusting(trusted.into(), authority, config))
    };
    // The write that makes the next step due is each step's last, so one that fails is taken again.
    let (step, effect) = if let Some(next) = next.as_ref().filter(|next| trusted.contains(next.certificate())) {
        issue_all(next, &trusted)?;
        fs::rename(dir.join(NEXT), dir.join(CURRENT))?;
        net::durable::sync_dir(&dir.join(""))?;
        (2, "nodes show certificates from the new authority")
    } else if trusted != current.certificate() {
        issue_all(&current, current.certificate())?;
        dir.write("ca.pem", current.certificate())?;
        (3, "the old authority is no longer trusted")
    } else {
        let next = Authority::generate()?;
        let both = [current.certificate(), next.certificate()].concat();
        dir.write(NEXT, next.to_pem())?;
        issue_all(&current, &both)?;
        dir.write("ca.pem", both)?;
        (1, "a new authority is trusted beside the old one")
    };
    let again = if step < 3 { " Then run this again." } else { "" };
    Ok(format!(
        "Step {step} of 3: {effect}.\nGive clients ca.pem, give each node its NAME.keys, and restart them one at a time.{again}"
    ))
}
