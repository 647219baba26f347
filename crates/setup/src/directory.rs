//! The folder that `init` writes, from which an operator hands each node its files.

use super::config::Role;
use super::founding::UNFINISHED;
use super::wrapping::WrappingKey;
use super::{Config, archiving};
use anyhow::{Context, Result};
use corvid::B256;
use net::{Authority, durable};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};

pub struct Directory(PathBuf);

/// `cluster.json`: how to reach a cluster and start its nodes.
#[derive(Clone, Serialize, Deserialize)]
pub struct ClusterFile {
    pub corvid: String,
    pub user: String,
    pub token: String,
    pub chain_key: B256,
    pub cluster_key: B256,
    /// The certificates that clients should trust.
    pub ca: PathBuf,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub funds_csv: Option<PathBuf>,
    pub nodes: Vec<NodeEntry>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct NodeEntry {
    pub name: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pid: Option<u32>,
    pub dir: PathBuf,
    pub roles: Vec<Role>,
    pub http: String,
    pub pg: String,
    pub command: Vec<String>,
}

impl Directory {
    pub fn new(path: &Path) -> Result<Self> {
        Ok(Self(std::path::absolute(path)?))
    }

    pub fn join(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.join(name)
    }

    /// Waits until no other command is changing the folder, and keeps others out until the result is dropped.
    pub fn take_turn(&self) -> Result<std::fs::File> {
        let file = std::fs::File::create(self.join(".lock"));
        file.and_then(|file| file.lock().map(|()| file)).with_context(|| format!("cannot use {}", self.0.display()))
    }

    pub fn config_file(&self, node: &str) -> PathBuf {
        self.join(format!("{node}.toml"))
    }

    pub fn configs(&self, cluster: &ClusterFile) -> Result<Vec<Config>> {
        cluster.nodes.iter().map(|node| Config::load(&self.config_file(&node.name))).collect()
    }

    pub fn write(&self, name: &str, bytes: impl AsRef<[u8]>) -> Result<()> {
        let path = self.join(name);
        durable::write(&path, bytes.as_ref()).with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn read_text(&self, name: &str) -> Result<String> {
        Ok(String::from_utf8(super::read(&self.join(name))?)?)
    }

    pub fn authority(&self, name: &str) -> Result<Authority> {
        Ok(Authority::from_pem(&self.read_text(name)?)?)
    }

    /// Gives a node new credentials from `authority`, trusting whatever `ca.pem` holds.
    pub fn issue(&self, authority: &Authority, config: &Config) -> Result<()> {
        self.issue_trusting(self.read_text("ca.pem")?, authority, config)
    }

    pub fn issue_trusting(&self, trusted: String, authority: &Authority, config: &Config) -> Result<()> {
        let mut credentials = authority.issue(&config.name, &[config.host.trim_matches(['[', ']']).to_owned()])?;
        credentials.authorities = trusted;
        credentials.save(&self.join(&config.keys))?;
        self.give_secrets(config)
    }

    /// Only a query node gets the wrapping key. A folder of an earlier version may lack either key, until `set-archive`.
    pub fn give_secrets(&self, config: &Config) -> Result<()> {
        let (keys, archive_key) = (self.join(&config.keys), self.join(archiving::KEY_FILE));
        if config.has(Role::Query) && WrappingKey::is_in(&self.0) {
            WrappingKey::load(&self.0)?.save(&keys)?;
        }
        if archive_key.exists() {
            archiving::save_key(&archiving::read_key(&archive_key)?, &keys)?;
        }
        Ok(())
    }

    pub fn read_cluster(&self, name: &str) -> Result<ClusterFile> {
        Ok(serde_json::from_str(&self.read_text(name)?)?)
    }

    /// Gives every node these endpoints.
    pub fn set_sources(&self, cluster: &ClusterFile, sources: &[String]) -> Result<()> {
        for name in cluster.nodes.iter().map(|node| format!("{}.toml", node.name)) {
            let config = Config { sources: sources.to_vec(), ..Config::parse(self.read_text(&name)?.as_bytes())? };
            config.check()?;
            self.write(&name, toml::to_string(&config)?)?;
        }
        Ok(())
    }

    /// It is the last step of a founding.
    pub fn write_cluster(&self, cluster: &ClusterFile) -> Result<()> {
        self.write("cluster.json", serde_json::to_vec_pretty(cluster)?)?;
        if self.join(UNFINISHED).try_exists()? {
            std::fs::remove_dir_all(self.join(UNFINISHED))?;
        }
        Ok(())
    }

    pub fn entry(&self, config: &Config, user: &str, token: &str) -> Result<NodeEntry> {
        let [program, file] =
            [std::env::current_exe()?, self.config_file(&config.name)].map(|p| p.display().to_string());
        Ok(NodeEntry {
            name: config.name.clone(),
            pid: None,
            dir: self.join(&config.data),
            roles: config.roles.clone(),
            http: config.http_url(),
            pg: format!("postgresql://{user}:{token}@{}:{}/ledgerproof", config.host, config.postgres_port()),
            command: vec![program, "node".into(), "--config".into(), file],
        })
    }
}
