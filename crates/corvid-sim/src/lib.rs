//! A deterministic simulation of the Corvid chain. `docs/internals/corvid.md` describes its profiles and endpoints.

mod canon;
mod ethereum;
mod fault;
mod fork;
mod generator;
mod json;
mod profile;
mod random;
mod registry;
mod server;
mod state;
mod tip;

pub use fault::{Fault, FaultKind};
pub use fork::{ForkKind, MAX_FORK_DEPTH, ScheduledFork};
pub use profile::{Bursts, Mix, Outsized, Profile};

use anyhow::{Context, Result};
use canon::Canon;
use corvid::{B256, Block, Chain, Checkpoint, Height, Millis, Span};
use rayon::prelude::*;
use std::{path::Path, sync::Arc};

/// One replica of a profile's chain. Clones are cheap.
#[derive(Clone)]
pub struct Simulator {
    canon: Arc<Canon>,
    fund_sizes: Arc<[u64]>,
    endpoint: u32,
}

impl Simulator {
    /// Opens the chain, which on first use of `state_dir` takes one pass over history on every core.
    pub fn open(profile: Profile, state_dir: impl AsRef<Path>) -> Result<Self> {
        let simulator = Self::unprepared(profile, state_dir.as_ref())?;
        simulator.prepare().map(|()| simulator)
    }

    fn unprepared(profile: Profile, state_dir: impl AsRef<Path>) -> Result<Self> {
        let profile = profile.checked()?;
        let fund_sizes = registry::fund_sizes(&profile)?.into();
        Ok(Self { canon: Arc::new(Canon::open(profile, state_dir.as_ref())?), fund_sizes, endpoint: 0 })
    }

    /// Opens the chain of `demo`, `brightmarsh` or a file. A folder keeps the chain that it was made with, although a
    /// built-in profile has since gained `item_flows`.
    pub fn load(name_or_path: impl AsRef<Path>, state_dir: impl AsRef<Path>) -> Result<Self> {
        let simulator = Self::load_unprepared(name_or_path, state_dir.as_ref())?;
        simulator.prepare().map(|()| simulator)
    }

    /// The same without that pass, which is left to [`Simulator::prepare`] or [`Simulator::read_history`].
    pub fn load_unprepared(name_or_path: impl AsRef<Path>, state_dir: impl AsRef<Path>) -> Result<Self> {
        let (name, state_dir) = (name_or_path.as_ref(), state_dir.as_ref());
        let profile = Profile::load(name).with_context(|| format!("cannot load the profile {}", name.display()))?;
        let earlier = Profile { item_flows: false, ..profile.clone() };
        let is_earlier = profile::built_in(name).is_some()
            && state::StateFolder::new(state_dir, canon::identity(&earlier, &[])?)?
                .read_table()
                .is_ok_and(|table| !table.is_empty());
        Self::unprepared(if is_earlier { earlier } else { profile }, state_dir)
    }

    /// Makes history's checkpoints, unless the state folder has them.
    pub fn prepare(&self) -> Result<()> {
        self.canon.prepare(|_| ()).map(drop)
    }

    /// Does that too, and in the same pass gives `read` each block of history, in any order and on every core. Only the
    /// height in its header is sure to be set.
    pub fn read_history(&self, read: impl Fn(&Block) + Sync) -> Result<()> {
        let unread = 0..self.canon.prepare(&read)? as usize;
        unread
            .into_par_iter()
            .with_max_len(canon::BLOCKS_PER_TASK)
            .for_each(|height| read(&self.unhashed_block(height as u64)));
        Ok(())
    }

    /// The replica that a fault's `endpoint` knows by this number. It is 0 unless set.
    pub fn as_endpoint(&self, endpoint: u32) -> Self {
        Self { endpoint, ..self.clone() }
    }

    /// Pins the moment at which the tip starts to grow, which is otherwise that of the first [`Simulator::serve`].
    pub fn start_at(&self, unix_ms: Millis) -> Result<()> {
        self.canon.folder.write_clock(state::Clock::new(unix_ms, true))
    }

    /// Serves the native, JSON-RPC and control endpoints and grows the tip, until dropped or an error ends it.
    ///
    /// Each call is a replica of its own, which control calls to another do not affect.
    pub fn serve(&self, listener: tokio::net::TcpListener) -> impl Future<Output = std::io::Result<()>> + Send + use<> {
        server::serve(self.canon.clone(), self.endpoint, listener)
    }

    pub fn chain(&self) -> Chain {
        self.canon.chain()
    }

    pub fn profile(&self) -> &Profile {
        &self.canon.profile
    }

    /// The number of accounts, without those that are used once.
    pub fn accounts(&self) -> u64 {
        self.canon.profile.account_count()
    }

    /// The busiest account has rank 0.
    pub fn account(&self, rank: u64) -> [u8; 20] {
        self.canon.generator.population.address(generator::population::Role::Account, rank)
    }

    pub fn history_blocks(&self) -> u64 {
        self.canon.profile.history_blocks
    }

    /// The name and JSON of each ABI that the chain's contracts publish.
    pub fn abis(&self) -> Vec<(String, String)> {
        generator::abi::files()
    }

    /// The funds file: `fund,wallet,from_block,to_block`.
    pub fn funds_csv(&self) -> String {
        registry::funds_csv(&self.canon.profile, &self.canon.generator.population, &self.fund_sizes)
    }

    /// The token list: `token,symbol,decimals`.
    pub fn tokens_csv(&self) -> String {
        registry::tokens_csv(&self.canon.profile, &self.canon.generator.population)
    }

    /// Canonical blocks, whether or not the tip has reached them.
    pub fn blocks(&self, span: Span) -> impl Iterator<Item = Block> + Send + use<> {
        let canon = self.canon.clone();
        span.heights().scan(None, move |parent, height| {
            let block = canon.block(height, *parent);
            *parent = Some(block.header.hash());
            Some(block)
        })
    }

    /// A canonical block's events in Corvid's own format, under a header that has only its height.
    pub fn unhashed_block(&self, height: Height) -> Block {
        self.canon.generator.under(corvid::Header { height, ..Default::default() })
    }

    /// A function that gives a canonical block's hash and events as a cluster must find them: its own, or its Ethereum twin's.
    pub fn as_indexed(&self) -> impl Fn(Block) -> (B256, Block) + Sync {
        let twins = self.canon.profile.ethereum.then(|| ethereum::Twins::new(&self.canon));
        move |block| match &twins {
            Some(twins) => twins.of_canonical(&self.canon, block),
            None => (block.header.hash(), block),
        }
    }

    /// The canonical block at `height`, signed. It is a valid checkpoint only at 63, 127 and so on.
    pub fn checkpoint(&self, height: Height) -> Checkpoint {
        self.canon.checkpoint(height)
    }
}
