//! The `corvid` commands. Only they and `demo` ever see a profile.

use anyhow::{Context, Result};
use corvid::B256;
use corvid_sim::Simulator;
use serde::Serialize;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

#[derive(clap::Subcommand)]
pub enum Corvid {
    /// Runs a replica of the simulated chain
    Serve {
        #[command(flatten)]
        chain: Location,
        #[arg(long, default_value = "127.0.0.1:7400")]
        listen: SocketAddr,
        /// This replica's number, which a profile's faults can name
        #[arg(long, default_value_t = 0)]
        endpoint: u32,
        /// When the tip starts to grow, in Unix milliseconds. Give replicas that share no folder the same [default: the
        /// first time that the folder is served]
        #[arg(long)]
        start_time_ms: Option<u64>,
    },
    /// Computes the chain's checkpoints, writes its funds, tokens and ABIs, and prints what `init` needs
    Describe(Location),
}

#[derive(clap::Args)]
pub struct Location {
    /// `demo`, `brightmarsh`, or a TOML file
    #[arg(long, default_value = "demo")]
    profile: String,
    /// Where the checkpoints and the start time are kept. Replicas may share it
    #[arg(long, default_value = "corvid-state")]
    dir: PathBuf,
}

#[derive(Serialize)]
pub struct Description {
    pub chain_id: u64,
    pub chain_key: B256,
    pub history_blocks: u64,
    pub funds_csv: PathBuf,
    pub tokens_csv: PathBuf,
    pub abis: Vec<PathBuf>,
}

impl Corvid {
    pub fn run(self) -> Result<()> {
        match self {
            Corvid::Describe(Location { profile, dir }) => {
                let description = describe(&Simulator::load(&profile, &dir)?, &dir)?;
                println!("{}", serde_json::to_string_pretty(&description)?);
                Ok(())
            }
            Corvid::Serve { chain, listen, endpoint, start_time_ms } => {
                runtime::become_server()?;
                let simulator = Simulator::load(&chain.profile, &chain.dir)?.as_endpoint(endpoint);
                start_time_ms.map_or(Ok(()), |time| simulator.start_at(time))?;
                runtime::block_on(runtime::cores(), async {
                    let listener = runtime::listen(listen)?;
                    let chain = simulator.chain();
                    tracing::info!(address = %listener.local_addr()?, chain_id = chain.id, chain_key = %chain.key, "serving");
                    Ok(simulator.serve(listener).await?)
                })
            }
        }
    }
}

/// Writes the chain's registries into `dir`.
pub fn describe(simulator: &Simulator, dir: &Path) -> Result<Description> {
    fs::create_dir_all(dir.join("abis"))?;
    let write = |name: &str, text: String| -> Result<PathBuf> {
        let path = std::path::absolute(dir.join(name))?;
        fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(path)
    };
    let abis = simulator.abis().into_iter().map(|(name, json)| write(&format!("abis/{name}.json"), json));
    Ok(Description {
        chain_id: simulator.chain().id,
        chain_key: simulator.chain().key,
        history_blocks: simulator.history_blocks(),
        funds_csv: write("funds.csv", simulator.funds_csv())?,
        tokens_csv: write("tokens.csv", simulator.tokens_csv())?,
        abis: abis.collect::<Result<_>>()?,
    })
}
