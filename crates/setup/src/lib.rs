//! The commands that work on a cluster's files, with no cluster running.

pub mod archiving;
mod backup;
mod chain_key;
mod checksum;
mod claim;
mod config;
mod conflict;
mod credentials;
mod directory;
mod founding;
mod init;
mod layout;
mod lock;
mod moving;
mod owner;
mod papers;
mod pointer;
mod predecessor;
mod restore;
mod survey;
mod systemd;
pub mod wrapping;
pub mod zones;

pub use backup::{Backup, NamedArchive};
pub use claim::claim_data;
pub use config::{Config, NodeSpec, rpc_urls};
pub use directory::{ClusterFile, Directory};
pub use founding::found;
pub use init::{ChainConsent, Layout, Registries};
pub use lock::lock;
pub use pointer::{announce_demo, last_demo};

use anyhow::{Context, Result};
use corvid::{B256, Chain};
use std::io::Read;
use std::path::{Path, PathBuf};

#[derive(clap::Subcommand)]
pub enum Setup {
    /// Writes a new cluster's configuration and credentials
    Init {
        #[command(flatten)]
        layout: Layout,
        #[command(flatten)]
        archive: archiving::Choice,
        /// The chain's ID
        #[arg(long)]
        chain_id: u64,
        /// The public key that signs the chain's checkpoints. Get it from Corvid's operator or from your signer, not from an endpoint
        #[arg(long)]
        chain_key: B256,
        #[command(flatten)]
        consent: ChainConsent,
        #[command(flatten)]
        registries: Registries,
        #[command(flatten)]
        sizes: zones::Sizes,
    },
    /// Writes the configuration of a cluster that takes over from a lost one, with every change in its archive
    Restore(restore::Restore),
    /// Writes the configuration and credentials of one more node, which joins when it is started
    AddNode {
        /// The folder that `init` wrote
        #[arg(long)]
        dir: PathBuf,
        /// NAME=HOST:PORT[,zone=ZONE][,roles=ledger+worker+store+query][,workers=N]
        node: NodeSpec,
    },
    /// Gives an archive to a cluster that an earlier version wrote, names a moved one, or makes a lost one again
    SetArchive {
        /// The folder that `init` wrote
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        archive: archiving::Choice,
        #[command(flatten)]
        consent: archiving::Consent,
    },
    /// Gives a node credentials for the `host` that its NAME.toml has now, so that clients accept it there
    Reissue {
        /// The folder that `init` wrote
        #[arg(long)]
        dir: PathBuf,
        name: String,
    },
    /// Takes the next of three steps that replace every node's TLS credentials with no downtime
    RotateCredentials {
        /// The folder that `init` wrote
        #[arg(long)]
        dir: PathBuf,
    },
    /// Lets the ledger start without the voters that it waits for, when those are gone for good
    TrustDisk {
        /// The configuration of one waiting member
        #[arg(long)]
        config: PathBuf,
    },
    /// Chooses the ledger to go on from, when the archive's record is damaged or has gone back, and disks have too
    ///
    /// 1. Stop every node, members or not.
    /// 2. Run this without --keep for each member, and compare what their ledgers hold.
    /// 3. Run it with --keep for one member. The others give up their ledgers when they start.
    /// 4. Start every node. Make again the changes that only the other ledgers had, revocations first.
    #[command(verbatim_doc_comment)]
    ResolveConflict(conflict::ResolveConflict),
}

impl Setup {
    pub fn run(self) -> Result<()> {
        let _turn = match &self {
            Setup::AddNode { dir, .. }
            | Setup::SetArchive { dir, .. }
            | Setup::Reissue { dir, .. }
            | Setup::RotateCredentials { dir } => Some(Directory::new(dir)?.take_turn()?),
            _ => None,
        };
        match self {
            Setup::Init { layout, archive, chain_id, chain_key, consent, registries, sizes } => {
                if !layout.signers.is_empty() {
                    consent.admit(chain_id)?;
                }
                let chain = Chain { id: chain_id, key: chain_key };
                let backup = registries.into_backup(chain, runtime::block_on(1, layout.chain_kind(&chain))?)?;
                let cluster = runtime::block_on(1, found(&layout, &archive, backup, "admin"))?;
                let dir = Directory::new(&layout.dir)?;
                if let Some(warning) = sizes.warning(&Vec::from_iter(dir.configs(&cluster)?.iter().map(Config::info))) {
                    eprintln!("warning: {warning}");
                }
                finish(&layout, &cluster)
            }
            Setup::Restore(restore) => runtime::block_on(1, restore.run()),
            Setup::AddNode { dir, node } => {
                let name = node.name.clone();
                init::add_node(&Directory::new(&dir)?, node)?;
                println!("Copy {name}.toml and {name}.keys from {} to the node, and start it.", dir.display());
                Ok(())
            }
            Setup::SetArchive { dir, archive, consent } => {
                let (location, names) =
                    runtime::block_on(1, archiving::set(&Directory::new(&dir)?, &archive, consent))?;
                println!("The archive of {} is {location}.", names.join(", "));
                println!("Give each node its NAME.toml and NAME.keys, and start it anew.");
                Ok(())
            }
            Setup::Reissue { dir, name } => {
                credentials::reissue(&Directory::new(&dir)?, &name)?;
                println!("Copy {name}.toml and {name}.keys from {} to the node, and restart it.", dir.display());
                Ok(())
            }
            Setup::RotateCredentials { dir } => credentials::rotate(&Directory::new(&dir)?),
            Setup::TrustDisk { config } => {
                let config = Config::load(&config)?;
                owner::act_as_owner(&config)?;
                consensus::trust_disk(&config.ledger_dir())?;
                println!(
                    "If the member is waiting, it now goes on. If it has a leader, nothing changes. Otherwise this holds for its next start."
                );
                Ok(())
            }
            Setup::ResolveConflict(resolve) => runtime::block_on(1, resolve.run()),
        }
    }
}

/// The last step of `init` and `restore`.
fn finish(Layout { dir, emit, .. }: &Layout, cluster: &ClusterFile) -> Result<()> {
    Directory::new(dir)?.write_cluster(cluster)?;
    println!("Wrote {} nodes to {}. For each node NAME:", cluster.nodes.len(), dir.display());
    println!("  copy NAME.toml, NAME.keys and NAME to its machine, and run `ledgerproof node --config NAME.toml`.");
    if emit.is_some() {
        println!("  Or keep those paths and the program's, let the user `ledgerproof` own the files, put");
        println!(
            "  ledgerproof-NAME.service in /etc/systemd/system, and run `systemctl enable --now ledgerproof-NAME`."
        );
    }
    println!("cluster.json has the addresses and an admin's token. Keep it, authority.pem and both .key files secret.");
    Ok(())
}

/// Reads a file that the user named.
pub fn read(path: &Path) -> Result<Vec<u8>> {
    read_start(path, usize::MAX)
}

/// The first `bytes` of a file that the user named, or all of a shorter one.
pub fn read_start(path: &Path, bytes: usize) -> Result<Vec<u8>> {
    let mut start = Vec::new();
    let done = std::fs::File::open(path).and_then(|file| file.take(bytes as u64).read_to_end(&mut start));
    done.map(|_| start).with_context(|| format!("cannot read {}", path.display()))
}

/// A new secret for a user to present.
pub fn new_token() -> String {
    format!("lp_{:x}", B256::new(rand::random()))
}

/// Tells the user which lines of a file were taken for titles.
pub fn note_titles(file: impl std::fmt::Display, lines: Option<&str>) {
    if let Some(lines) = lines {
        eprintln!("note: these lines of {file} stand above its header, and were not read: {lines}");
    }
}
