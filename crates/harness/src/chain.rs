//! Running replicas of the simulated chain.

use crate::oracle::Funds;
use crate::process::{Family, Process, free_ports, run};
use crate::rpc::{Position, Rpc};
use crate::wait::{PATIENCE, POLL_INTERVAL, until};
use anyhow::{Context, Result};
use serde::Deserialize;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

/// Where things run: the product's binary, a scratch folder, and the group that every child joins.
#[derive(Clone, Debug)]
pub struct Site {
    pub binary: PathBuf,
    /// The program that serves Corvid. It is `binary`, unless another version of that is to index the same chain.
    pub simulator: PathBuf,
    pub dir: PathBuf,
    pub family: Arc<Family>,
}

impl Site {
    pub fn new(binary: &Path, dir: &Path) -> Result<Self> {
        let found = binary.canonicalize().with_context(|| format!("no ledgerproof binary at {}", binary.display()))?;
        Ok(Self { simulator: found.clone(), binary: found, dir: dir.canonicalize()?, family: Family::new()? })
    }

    /// Tests run side by side, so their processes behave as on two cores, unless the environment names another number.
    pub fn for_tests(binary: &Path, dir: &Path) -> Result<Self> {
        let two = |name| (name, std::env::var(name).unwrap_or("2".into()));
        let family = Family::with_variables(["LEDGERPROOF_CORES", "RAYON_NUM_THREADS"].map(two).into())?;
        Ok(Self { family, ..Self::new(binary, dir)? })
    }

    /// The product with these arguments, logging to `NAME.log`.
    pub fn process(&self, name: &str, arguments: &[&str]) -> Process {
        self.process_of(&self.binary, name, arguments)
    }

    fn process_of(&self, program: &Path, name: &str, arguments: &[&str]) -> Process {
        let command = [program.display().to_string()].into_iter().chain(arguments.iter().map(|&word| word.into()));
        Process::new(&self.family, command.collect(), self.log(name))
    }

    pub fn write(&self, name: &str, text: &str) -> Result<PathBuf> {
        let path = self.dir.join(name);
        std::fs::write(&path, text)?;
        Ok(path)
    }

    pub fn log(&self, name: &str) -> PathBuf {
        self.dir.join(format!("{name}.log"))
    }
}

/// What `ledgerproof corvid describe` prints.
#[derive(Clone, Debug, Deserialize)]
pub struct Description {
    pub chain_id: u64,
    pub chain_key: String,
    pub history_blocks: u64,
    pub funds_csv: PathBuf,
    pub abis: Vec<PathBuf>,
}

#[derive(Debug)]
pub struct Replica {
    pub rpc: Rpc,
    pub process: Process,
}

#[derive(Debug)]
pub struct Chain {
    pub description: Description,
    pub profile: PathBuf,
    pub state_dir: PathBuf,
    pub replicas: Vec<Replica>,
    /// Only a chain in Ethereum's format has one.
    pub signer: Option<Signer>,
}

#[derive(Debug)]
pub struct Signer {
    pub url: String,
    pub process: Process,
}

impl Signer {
    /// Starts one, and makes its key the chain's. It asks the replicas where no fault applies, as it would its own nodes.
    fn start(site: &Site, host: &str, replicas: &[Replica], description: &mut Description) -> Result<Self> {
        let key = ethereum_rpc::signer::Key {
            chain_id: description.chain_id,
            quorum: 1,
            secret: rand::random::<[u8; 32]>().into(),
        };
        description.chain_key = key.chain().key.to_string();
        let key = site.write("signer.key", &serde_json::to_string(&key)?)?.display().to_string();
        let listen = format!("{host}:{}", free_ports(1));
        let urls = Vec::from_iter(replicas.iter().map(|replica| format!("{}/rpc", replica.rpc.url()))).join(" ");
        let process = site.process("signer", &["signer", "--key", &key, "--listen", &listen, "--rpc", &urls]);
        process.start()?;
        let started = std::time::Instant::now();
        while std::net::TcpStream::connect(&listen).is_err() {
            anyhow::ensure!(process.take_exit().is_none(), "the signer ended: {}", process.last_words(5));
            anyhow::ensure!(started.elapsed() < PATIENCE, "the signer does not listen: {}", process.last_words(5));
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(Self { url: format!("http://{listen}"), process })
    }
}

impl Chain {
    /// Prepares a chain from a profile's name or file. Its tip stands still until [`Chain::start`].
    pub fn prepare(site: &Site, profile: PathBuf, host: &str, replicas: usize) -> Result<Self> {
        let state_dir = site.dir.join("corvid");
        let shared =
            ["--profile", &profile.to_string_lossy(), "--dir", &state_dir.to_string_lossy()].map(str::to_owned);
        let description = run(Command::new(&site.simulator).args(["corvid", "describe"]).args(&shared))?;
        let replica = |number: usize| {
            let (listen, endpoint) = (format!("{host}:{}", free_ports(1)), number.to_string());
            let mut arguments = vec!["corvid", "serve", "--listen", &listen, "--endpoint", &endpoint];
            arguments.extend(shared.iter().map(String::as_str));
            let process = site.process_of(&site.simulator, &format!("corvid{number}"), &arguments);
            Ok(Replica { rpc: Rpc::new(&format!("http://{listen}"))?, process })
        };
        let replicas = (0..replicas).map(replica).collect::<Result<Vec<_>>>()?;
        let (mut description, is_ethereum) =
            (serde_json::from_str(&description)?, corvid_sim::Profile::load(&profile)?.ethereum);
        let signer = is_ethereum.then(|| Signer::start(site, host, &replicas, &mut description)).transpose()?;
        Ok(Self { description, profile, state_dir, replicas, signer })
    }

    /// The options that give `init` its endpoints.
    pub fn endpoint_options(&self) -> Vec<String> {
        let urls = self.replicas.iter().map(|replica| replica.rpc.url());
        match &self.signer {
            Some(signer) => {
                urls.map(|url| format!("--rpc={url}/ethereum")).chain([format!("--signer={}", signer.url)]).collect()
            }
            None => urls.map(|url| format!("--source={url}")).collect(),
        }
    }

    /// Starts the replicas that are not running, and waits until they answer.
    pub async fn start(&self) -> Result<()> {
        for replica in &self.replicas {
            replica.process.start()?;
            until("Corvid to listen", || replica.rpc.settled()).await.with_context(|| replica.process.last_words(5))?;
        }
        Ok(())
    }

    pub fn rpc(&self) -> &Rpc {
        &self.replicas[0].rpc
    }

    /// The last block of history.
    pub fn history_end(&self) -> u64 {
        self.description.history_blocks - 1
    }

    pub fn funds(&self) -> Result<Funds> {
        Funds::read(&self.description.funds_csv)
    }

    /// Makes every replica hold back these events. Those that do not exist are ignored.
    pub async fn withhold(&self, events: &[Position]) -> Result<()> {
        futures::future::try_join_all(events.iter().map(|event| self.control("withhold", event))).await.map(drop)
    }

    /// Sends a control call to every replica.
    pub async fn control(&self, name: &str, body: &impl serde::Serialize) -> Result<()> {
        futures::future::try_join_all(self.replicas.iter().map(|replica| replica.rpc.control(name, body))).await?;
        Ok(())
    }
}
