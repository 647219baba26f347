//! Replacing credentials: one node's when its host changes, or the cluster's certificate authority.

use super::{Config, Directory};
use anyhow::{Context, Result};
use net::Authority;
use std::fs;
use std::io::{self, Write};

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
    dir.write_cluster(&cluster)
}

/// Takes the step that is due, and prints what the operator does next. After each, nodes that took it and nodes that have
/// not yet still trust each other, so they can be restarted one at a time.
pub fn rotate(dir: &Directory) -> Result<()> {
    let due = Step::due(dir)?;
    let untold = Step::ALL.into_iter().find(|step| dir.join(step.mark()).exists());
    let step = untold.unwrap_or(due);
    if step == due {
        dir.write(&step.mark(), "")?;
        step.take(dir)?;
    }
    net::durable::sync_dir(&dir.join(""))?;
    let effect = match step {
        Step::Trust => "a new authority is trusted beside the old one",
        Step::Switch => "nodes show certificates from the new authority",
        Step::Distrust => "the old authority is no longer trusted",
    };
    let again = if step == Step::Distrust { "" } else { " Then run this again." };
    writeln!(
        io::stdout(),
        "Step {} of 3: {effect}.\nGive clients ca.pem, give each node its NAME.keys, and restart them one at a time.{again}",
        step as u8
    )?;
    Ok(fs::remove_file(dir.join(step.mark()))?)
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Trust = 1,
    Switch,
    Distrust,
}

impl Step {
    const ALL: [Self; 3] = [Self::Trust, Self::Switch, Self::Distrust];

    fn due(dir: &Directory) -> Result<Self> {
        let trusted = dir.read_text("ca.pem")?;
        Ok(if dir.join(NEXT).exists() && trusted.contains(dir.authority(NEXT)?.certificate()) {
            Self::Switch
        } else if trusted != dir.authority(CURRENT)?.certificate() {
            Self::Distrust
        } else {
            Self::Trust
        })
    }

    /// A file that stands from the step's start until the operator has been told to hand out its files.
    fn mark(self) -> String {
        format!("rotation-step-{}", self as u8)
    }

    /// The write that makes the next step due is the last, so a step that fails before it is taken again.
    fn take(self, dir: &Directory) -> Result<()> {
        let (configs, current) = (dir.configs(&dir.read_cluster("cluster.json")?)?, dir.authority(CURRENT)?);
        let issue_all = |authority: &Authority, trusted: &str| {
            configs.iter().try_for_each(|config| dir.issue_trusting(trusted.into(), authority, config))
        };
        match self {
            Self::Trust => {
                let next = Authority::generate()?;
                let both = [current.certificate(), next.certificate()].concat();
                dir.write(NEXT, next.to_pem())?;
                issue_all(&current, &both)?;
                dir.write("ca.pem", both)
            }
            Self::Switch => {
                issue_all(&dir.authority(NEXT)?, &dir.read_text("ca.pem")?)?;
                Ok(fs::rename(dir.join(NEXT), dir.join(CURRENT))?)
            }
            Self::Distrust => {
                issue_all(&current, current.certificate())?;
                dir.write("ca.pem", current.certificate())
            }
        }
    }
}
