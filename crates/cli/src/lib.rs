//! The commands that talk to a running cluster.

mod administer;
mod ask;
mod breaks;
mod client;
mod download;
mod evidence;
mod files;
mod funds;
mod log;
mod login;
mod package;
mod pages;
mod period;
mod print;
mod reconcile;
mod sign_in;
mod sql_input;
mod status;
mod verify;
mod wait;

pub use administer::Administer;
pub use ask::Ask;
pub use breaks::Breaks;
pub use client::{Call, Client};
pub use evidence::Evidence;
pub use period::Period;
pub use print::{found, is_closed_pipe};
pub use sign_in::Account;
pub use status::follow;

use anyhow::{Context, Result};
use print::Format;
use setup::{ClusterFile, last_demo};
use std::path::PathBuf;

#[derive(clap::Args)]
#[command(next_help_heading = "Options of the commands that talk to a cluster")]
pub struct Options {
    /// A query node. Several, repeated or with commas between, are tried in turn [default: the running demo's]
    #[arg(long = "url", value_name = "URL", global = true, env = "LEDGERPROOF_URL", value_delimiter = ',')]
    urls: Vec<String>,
    /// A user's token. The first admin's is in cluster.json [default: that of `login`, or the running demo's]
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
        let urls = self.urls()?;
        self.connect_as(self.token.clone().or_else(|| login::saved_token(&urls)))
    }

    fn urls(&self) -> Result<Vec<String>> {
        if self.urls.is_empty() {
            let demo =
                last_demo().context("no demo is running: start `ledgerproof demo`, or give --url and --token")?;
            return Ok(demo.1.nodes.into_iter().map(|node| node.http).collect());
        }
        Ok(self.urls.iter().map(|url| url.trim().trim_end_matches('/').to_owned()).collect())
    }

    /// With no `token`, as the demo's admin.
    fn connect_as(&self, token: Option<String>) -> Result<Client> {
        let (urls, demo) = (self.urls()?, if self.urls.is_empty() || token.is_none() { last_demo() } else { None });
        // The demo's token goes only to the demo.
        let is_of = |demo: &ClusterFile| urls.iter().all(|url| demo.nodes.iter().any(|node| node.http == *url));
        let (dir, cluster) = demo.filter(|(_, cluster)| is_of(cluster)).unzip();
        let token = token.or(cluster.map(|cluster| cluster.token));
        let token = token.context("give --token, or set LEDGERPROOF_TOKEN, or run `ledgerproof login`")?;
        let client = Client::new(urls, token, self.ca.as_deref())?;
        Ok(client.advising(match dir {
            Some(dir) => format!("If the demo has stopped, `ledgerproof demo --dir {}` resumes it.", dir.display()),
            None => "Check that they run, and the URLs: a node on loopback has http://, and any other https://.\n\
                For https, --ca must be the cluster's current ca.pem."
                .into(),
        }))
    }
}
