//! `ledgerproof signer`: signs the Ethereum blocks that its endpoints call finalized.

use anyhow::{Context, Result, ensure};
use corvid::{B256, Network};
use ethereum_rpc::signer::{Key, Quorum, Signer};
use setup::ChainConsent;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Run {
    /// The file with its secret key. It is made if it does not exist
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// A JSON-RPC endpoint whose word on finality counts: your own node, or each of several independent providers
    #[arg(long = "rpc", value_name = "URL", required = true, value_delimiter = ' ')]
    #[arg(env = ENDPOINTS_VARIABLE, hide_env_values = true)]
    endpoints: Vec<String>,
    /// How many endpoints must agree. It is fixed when the key is made [default, and least: more than half]
    #[arg(long)]
    quorum: Option<u8>,
    #[arg(long, default_value = "127.0.0.1:7400")]
    listen: SocketAddr,
    #[command(flatten)]
    consent: ChainConsent,
}

/// Keeps the keys in URLs out of the list of processes.
pub const ENDPOINTS_VARIABLE: &str = "LEDGERPROOF_SIGNER_RPC";

impl Run {
    pub fn run(self) -> Result<()> {
        runtime::become_server()?;
        runtime::block_on(1, async {
            let key = open_key(&self.key, &self.endpoints, self.quorum, self.consent).await?;
            if let Some(warning) = Network::warning(key.chain_id) {
                eprintln!("warning: {warning}");
            }
            let (chain, quorum) = (key.chain(), key.quorum);
            let signer = Signer::new(key, &setup::rpc_urls(&self.endpoints)?)?;
            let listener = runtime::listen(self.listen)?;
            let address = listener.local_addr()?;
            println!("Signing with a quorum of {quorum}. Give these to `ledgerproof init`:");
            println!("  --signer http://{address} --chain-id {} --chain-key {}", chain.id, chain.key);
            Ok(signer.serve(listener).await?)
        })
    }
}

/// Reads a key file, or else makes one for the chain that `endpoints` serve.
pub async fn open_key(path: &Path, endpoints: &[String], quorum: Option<u8>, consent: ChainConsent) -> Result<Key> {
    if !path.try_exists()? {
        let endpoints = Quorum::new(&setup::rpc_urls(endpoints)?, quorum.unwrap_or(1))?;
        let key = endpoints.new_key(B256::new(rand::random())).await.context("cannot find out the chain's ID")?;
        consent.admit(key.chain_id)?;
        ensure!(quorum.is_none_or(|it| it == key.quorum), "a quorum must be more than half of the endpoints");
        let written = net::durable::write(&std::path::absolute(path)?, &serde_json::to_vec_pretty(&key)?);
        written.with_context(|| format!("cannot write {}", path.display()))?;
    }
    let key = serde_json::from_slice::<Key>(&setup::read(path)?).ok();
    let key = key.with_context(|| format!("{} is not a signer's key", path.display()))?;
    ensure!(quorum.is_none_or(|it| it == key.quorum), "this key's quorum is {}, as its certificates say", key.quorum);
    Ok(key)
}
