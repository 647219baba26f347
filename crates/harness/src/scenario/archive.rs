//! A scenario's archive, and what can be done to it.

use super::file::{Action, Scenario};
use super::machine;
use super::network::{self, Cut};
use crate::chain::Site;
use crate::minio::{self, Link, Minio, Proxy};
use anyhow::{Result, bail};
use std::path::{Path, PathBuf};
use std::{fs, process::Command, time::Duration};

pub enum Archive {
    Folder(PathBuf),
    /// Only a bucket can be made slow.
    Bucket(Box<Minio>, Proxy),
}

impl Archive {
    pub async fn start(scenario: &Scenario, site: &Site) -> Result<Self> {
        if scenario.cache_mib.is_none() && scenario.archive_distance.is_none() && !scenario.uses(Action::needs_a_bucket)
        {
            return Ok(Self::Folder(site.dir.join("archive")));
        }
        let minio = Minio::start(&site.family, &site.dir).await?;
        let proxy = Proxy::start_on(network::ROUTER, minio.address).await?;
        proxy.set_distance(Duration::try_from_secs_f64(scenario.archive_distance.unwrap_or(0.0))?);
        Ok(Self::Bucket(minio.into(), proxy))
    }

    pub fn name_in(&self, init: &mut Command) {
        match self {
            Self::Folder(dir) => _ = init.arg("--archive").arg(dir),
            Self::Bucket(_, proxy) => proxy.name_in(init),
        }
    }

    /// What to put before a node's command.
    pub fn wrapper(&self) -> Vec<String> {
        if let Self::Bucket(_, proxy) = self { minio::wrapper(proxy.address) } else { Vec::new() }
    }

    /// Drops all that it sends to one node.
    pub fn cut_off(&self, node: usize) -> Result<Cut> {
        let Self::Bucket(_, proxy) = self else { bail!("a folder cannot be cut off from one node") };
        network::cut_from_router(proxy.address.port(), node)
    }

    /// Undoes the fault once `hold` has ended. A rollback comes only then, and is the cluster's to mend.
    pub async fn strike(&self, action: &Action, hold: impl Future<Output = Result<()>>) -> Result<()> {
        match (self, action) {
            (_, Action::OlderArchive) => {
                self.while_stopped(machine::snapshot).await?;
                hold.await?;
                self.while_stopped(machine::restore).await
            }
            (Self::Folder(dir), Action::ArchiveGone) => while_away(dir, async |_| hold.await).await,
            (Self::Bucket(_, proxy), _) => {
                proxy.set(match *action {
                    Action::SlowArchive(seconds) => Link::Delayed(Duration::try_from_secs_f64(seconds)?),
                    Action::FailingArchive(share) => Link::Fails(share),
                    Action::ThrottledArchive(most) => Link::Throttles(most),
                    _ => Link::Cut,
                });
                hold.await.map(|()| proxy.set(Link::SOUND))
            }
            _ => bail!("a folder cannot suffer that"),
        }
    }

    /// Gives `work` the archive's files while nothing writes to them.
    async fn while_stopped(&self, work: fn(&Path) -> Result<()>) -> Result<()> {
        let work = |dir: &Path| tokio::task::block_in_place(|| work(dir));
        match self {
            Self::Folder(dir) => while_away(dir, async |away| work(away)).await,
            Self::Bucket(minio, _) => {
                minio.process.kill();
                work(&minio.data)?;
                minio.restart().await
            }
        }
    }
}

/// Takes a folder away, as if it were unmounted, and tells `work` where it is.
async fn while_away(dir: &Path, work: impl AsyncFnOnce(&Path) -> Result<()>) -> Result<()> {
    let away = dir.with_extension("away");
    fs::rename(dir, &away)?;
    work(&away).await?;
    Ok(fs::rename(&away, dir)?)
}
