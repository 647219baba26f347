//! `restore`: the files of a cluster that takes over from a backup.

use super::{Backup, Layout};
use anyhow::Result;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Restore {
    /// A file that `backup` wrote
    backup: PathBuf,
    #[command(flatten)]
    layout: Layout,
    #[command(flatten)]
    archive: super::archiving::Choice,
    /// The chain's operator has settled the backup's dispute of checkpoints, and every source serves the branch that stands
    #[arg(long)]
    dispute_resolved: bool,
    /// Answers once W is back at the backup's, as when a gap keeps it from the chain's newest checkpoint. The old cluster may have shown a higher W
    #[arg(long)]
    allow_lower_watermark: bool,
}

impl Restore {
    pub async fn run(self) -> Result<()> {
        let mut backup = Backup::read(&self.backup)?;
        backup.genesis.conflict.take_if(|_| self.dispute_resolved);
        backup.genesis.awaits_settled_tip = !self.allow_lower_watermark;
        backup.genesis.restored = Some(jiff::Timestamp::now());
        super::finish(&self.layout.dir, &super::found(&self.layout, &self.archive, backup, "recovery").await?)
    }
}
