//! The commands that talk to a running cluster.

mod administer;
mod ask;
mod client;
mod download;
mod evidence;
mod files;
mod log;
mod package;
mod pages;
mod period;
mod print;
mod reconcile;
mod status;
mod verify;

pub use administer::Administer;
pub use ask::Ask;
pub use client::{Call, Client};
pub use evidence::Evidence;
pub use period::Period;
pub use status::follow;

use anyhow::{Context, Result};
use print::Format;
use setup::last_demo;
use std::path::PathBuf;

#[derive(clap::Args)]
#[command(next_help_heading = "Options of the commands that talk to a cluster")]
pub struct Options {
    /// A query node. Several, repeated or with commas between, are tried in turn [default: the running demo's]
    #[arg(long = "url", value_name = "URL", global = true, env = "LEDGERPROOF_URL", value_delimiter = ',')]
    urls: Vec<String>,
    /// A user's token. The first admin's is in cluster.json [default: the running demo's]
    #[arg(long, global = true, env = "LEDGERPROOF_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// The certificates to trust for https, such as the ca.pem that `init` wrote
    #[arg(long, value_name = "PEM", global = true, env = "LEDGERPROOF_CA")]
    ca: Option<PathBuf>,
    #[arg(long, global = true, default_value = "table")]
    format: Format,
}

impl Options {
    pub fn connect(&self) -> Result<Client> {
        let demo = if self.urls.is_empty() || self.token.is_none() { last_demo() } else { None };
        let nodes = demo.iter().flat_map(|(_, cluster)| &cluster.nodes);
        let demo_urls: Vec<String> = nodes.map(|node| node.http.clone()).collect();
        let given: Vec<String> = self.urls.iter().map(|url| url.trim().trim_end_matches('/').to_owned()).collect();
        let urls = if given.is_empty() { demo_urls.clone() } else { given };
        anyhow::ensure!(!urls.is_empty(), "no demo is running: start `ledgerproof demo`, or give --url and --token");
        // The demo's token goes only to the demo.
        let (dir, cluster) = demo.filter(|_| urls.iter().all(|url| demo_urls.contains(url))).unzip();
        let token = self.token.clone().or(cluster.map(|cluster| cluster.token));
        let client = Client::new(urls, token.context("give --token, or set LEDGERPROOF_TOKEN")?, self.ca.as_deref())?;
        Ok(client.advising(match dir {
            Some(dir) => format!("If the demo has stopped, `ledgerproof demo --dir {}` resumes it.", dir.display()),
            None => "Check that they run, and the URLs: a node on loopback has http://, and any other https://.\n\
                For https, --ca must be the cluster's current ca.pem."
                .into(),
        }))
    }
}
