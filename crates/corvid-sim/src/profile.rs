//! The TOML file that decides a chain. `docs/internals/corvid.md` describes each key.

use crate::{
    fault::Fault,
    fork::{MAX_FORK_DEPTH, ScheduledFork},
};
use alloy_primitives::Bytes;
use anyhow::{Context, Result, ensure};
use corvid::{Address, B256, CHECKPOINT_INTERVAL, Height, body::MAX_TOPICS};
use serde::{Deserialize, Serialize};
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};

/// The most events that each of density, `tip_events`, bursts and `outsized_blocks` may put in a block, so that
/// together they fit one chunk of the wire format.
pub(crate) const MAX_BLOCK_EVENTS: u64 = 400_000;
/// A hundred times the full chain. The checkpoint table, which is held in memory, then takes 2 GB.
const MAX_HISTORY_BLOCKS: u64 = 1 << 32;
/// Ranks are sampled in 64-bit fixed point.
const MAX_POPULATION: u64 = 1 << 36;
/// Bounds the funds file, which is built in memory.
const MAX_FUNDS: u64 = 1_000_000;
/// A day, so that timestamps stay within the calendar.
const MAX_BLOCK_TIME_MS: u64 = 86_400_000;

/// Everything that decides a chain and how its replicas behave.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Profile {
    pub seed: u64,
    pub chain_id: u64,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub ethereum: bool,
    pub history_blocks: u64,
    pub history_events: u64,
    pub history_days: Option<u32>,
    pub history_end: String,
    pub density: Vec<(f64, f64)>,
    pub empty_spans: Vec<(Height, Height)>,
    pub outsized_blocks: Vec<Outsized>,
    pub block_time_ms: u64,
    pub tip_events: (u64, u64),
    pub bursts: Option<Bursts>,
    pub mix: Mix,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub item_flows: bool,
    pub silent_share: f64,
    pub contracts: Option<u64>,
    pub contract_skew: f64,
    pub accounts: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub events_per_account: Option<NonZeroU64>,
    pub account_skew: f64,
    pub hot_accounts: u64,
    pub hot_share: f64,
    pub one_off_share: f64,
    pub extra_events: Option<PathBuf>,
    pub funds: u64,
    pub largest_fund: Option<u64>,
    pub fund_skew: f64,
    pub fund_share: f64,
    pub fork_rate: f64,
    pub fork_depths: (u64, u64),
    pub forks: Vec<ScheduledFork>,
    pub faults: Vec<Fault>,
}

/// Events that one block has on top of its share.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outsized {
    pub block: Height,
    pub events: u64,
}

/// The last `blocks` of each `every` tip blocks have `events` more events.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bursts {
    pub every: u64,
    pub blocks: u64,
    pub events: u64,
}

/// Relative weights of the kinds of event.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Mix {
    pub transfers: f64,
    pub nft_transfers: f64,
    pub approvals: f64,
    pub swaps: f64,
    pub dynamic: f64,
    pub unknown: f64,
    pub malformed: f64,
    /// Valid events that trip careless decoders.
    pub awkward: f64,
}

/// A line of the `extra_events` file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ExtraEvent {
    pub block: Height,
    pub address: Address,
    #[serde(default)]
    pub topics: Vec<B256>,
    #[serde(default)]
    pub data: Bytes,
}

impl Default for Mix {
    fn default() -> Self {
        Self {
            transfers: 45.0,
            nft_transfers: 4.0,
            approvals: 14.0,
            swaps: 28.0,
            dynamic: 4.9,
            unknown: 4.0,
            malformed: 0.05,
            awkward: 0.05,
        }
    }
}

impl Mix {
    /// The weights of all but ERC-20 transfers.
    pub(crate) fn others(&self) -> [f64; 7] {
        [self.nft_transfers, self.approvals, self.swaps, self.dynamic, self.unknown, self.malformed, self.awkward]
    }

    pub(crate) fn total(&self) -> f64 {
        self.transfers + self.others().iter().sum::<f64>()
    }
}

impl Default for Profile {
    fn default() -> Self {
        Self {
            seed: 7,
            chain_id: 7447,
            ethereum: false,
            history_blocks: 64_000,
            history_events: 15_000_000,
            history_days: None,
            history_end: "2026-01-01T00:00:00Z".into(),
            density: vec![(0., 1.), (0.2, 10.), (0.5, 60.), (0.75, 200.), (0.9, 550.), (0.97, 1400.), (1., 3600.)],
            empty_spans: Vec::new(),
            outsized_blocks: Vec::new(),
            block_time_ms: 2000,
            tip_events: (2000, 6000),
            bursts: None,
            mix: Mix::default(),
            item_flows: false,
            silent_share: 0.3,
            contracts: None,
            contract_skew: 1.0,
            accounts: None,
            events_per_account: None,
            account_skew: 0.7,
            hot_accounts: 8,
            hot_share: 0.1,
            one_off_share: 0.1,
            extra_events: None,
            funds: 1200,
            largest_fund: None,
            fund_skew: 1.0,
            fund_share: 0.1,
            fork_rate: 0.02,
            fork_depths: (1, MAX_FORK_DEPTH),
            forks: Vec::new(),
            faults: Vec::new(),
        }
    }
}

pub(crate) fn built_in(name: &Path) -> Option<&'static str> {
    match name.to_str()? {
        "demo" => Some(include_str!("../profiles/demo.toml")),
        "brightmarsh" => Some(include_str!("../profiles/brightmarsh.toml")),
        _ => None,
    }
}

impl Profile {
    /// Loads `demo`, `brightmarsh` or a file, whose `extra_events` is relative to its own folder.
    pub fn load(name_or_path: impl AsRef<Path>) -> Result<Self> {
        let path = name_or_path.as_ref();
        if let Some(text) = built_in(path) {
            return Self::parse(text);
        }
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("profile {} is not demo, brightmarsh or a readable file", path.display()))?;
        let mut profile = Self::parse(&text).with_context(|| format!("profile {} is invalid", path.display()))?;
        profile.extra_events = profile.extra_events.map(|extra| path.with_file_name("").join(extra));
        Ok(profile)
    }

    pub fn parse(text: &str) -> Result<Self> {
        toml::from_str::<Self>(text)?.checked()
    }

    /// Checks every limit, and rounds history up to a checkpoint.
    pub(crate) fn checked(mut self) -> Result<Self> {
        ensure!(
            (1..=MAX_HISTORY_BLOCKS).contains(&self.history_blocks),
            "history_blocks must be from 1 to {MAX_HISTORY_BLOCKS}"
        );
        self.history_blocks = self.history_blocks.next_multiple_of(CHECKPOINT_INTERVAL);
        self.check_shape()?;
        self.check_population()?;
        let (shallowest, deepest) = self.fork_depths;
        ensure!(
            1 <= shallowest && shallowest <= deepest && deepest <= MAX_FORK_DEPTH,
            "fork_depths must be [least, most], from 1 to {MAX_FORK_DEPTH}"
        );
        self.forks.iter().try_for_each(|fork| fork.check(self.history_blocks))?;
        self.faults.iter().try_for_each(Fault::check)?;
        Ok(self)
    }

    fn check_shape(&self) -> Result<()> {
        let is_weight = |weight: &f64| (0.0..1e15).contains(weight);
        ensure!(
            (2..=MAX_BLOCK_TIME_MS).contains(&self.block_time_ms),
            "block_time_ms must be from 2 to {MAX_BLOCK_TIME_MS}"
        );
        ensure!(
            !self.density.is_empty()
                && self.density.is_sorted_by(|a, b| a.0 <= b.0)
                && self.density.iter().all(|(at, weight)| (0.0..=1.0).contains(at) && is_weight(weight)),
            "density must be [position, weight] points, with positions rising from 0 to 1 and no negative weight"
        );
        ensure!(self.empty_spans.iter().all(|(start, end)| start <= end), "empty_spans must be [start, end] pairs");
        ensure!(self.tip_events.0 <= self.tip_events.1, "tip_events must be [least, most]");
        let burst = self.bursts.map_or(0, |bursts| bursts.events);
        ensure!(
            self.tip_events.1.saturating_add(burst) <= MAX_BLOCK_EVENTS
                && self.outsized_blocks.iter().all(|block| block.events <= MAX_BLOCK_EVENTS),
            "tip_events, bursts and outsized_blocks may put at most {MAX_BLOCK_EVENTS} events in a block"
        );
        ensure!(
            self.bursts.is_none_or(|bursts| (1..=bursts.every).contains(&bursts.blocks)),
            "bursts.blocks must be from 1 to bursts.every"
        );
        ensure!(
            self.mix.others().iter().all(is_weight) && is_weight(&self.mix.transfers) && self.mix.total() > 0.0,
            "mix needs a positive weight, and no negative one"
        );
        Ok(())
    }

    fn check_population(&self) -> Result<()> {
        for (key, value, most) in [
            ("silent_share", self.silent_share, 0.95),
            ("hot_share", self.hot_share, 1.0),
            ("one_off_share", self.one_off_share, 1.0),
            ("hot_share plus one_off_share", self.hot_share + self.one_off_share, 1.0),
            ("fund_share", self.fund_share, 1.0),
            ("fork_rate", self.fork_rate, 1.0),
            ("contract_skew", self.contract_skew, 4.0),
            ("account_skew", self.account_skew, 4.0),
            ("fund_skew", self.fund_skew, 4.0),
        ] {
            ensure!((0.0..=most).contains(&value), "{key} must be from 0 to {most}");
        }
        ensure!(
            self.accounts.is_none() || self.events_per_account.is_none(),
            "give accounts or events_per_account, and not both"
        );
        ensure!(self.funds <= MAX_FUNDS, "funds must be at most {MAX_FUNDS}");
        for (key, value, most) in [
            ("contracts", self.contract_count(), MAX_POPULATION),
            ("accounts", self.account_count(), MAX_POPULATION),
            ("hot_accounts", self.hot_accounts, self.account_count()),
            ("largest_fund", self.largest_fund_wallets(), MAX_FUNDS),
        ] {
            ensure!((1..=most).contains(&value), "{key} must be from 1 to {most}");
        }
        Ok(())
    }

    /// Without the keys that change no canonical block, so that a state folder outlives a change to them.
    pub(crate) fn canonical_keys(&self) -> Self {
        Self {
            ethereum: false,
            extra_events: None,
            funds: 0,
            largest_fund: None,
            fund_skew: 0.0,
            fund_share: 0.0,
            fork_rate: 0.0,
            fork_depths: (0, 0),
            forks: Vec::new(),
            faults: Vec::new(),
            ..self.clone()
        }
    }

    pub(crate) fn contract_count(&self) -> u64 {
        self.contracts.unwrap_or((self.history_events / 5000).clamp(200, 1_000_000))
    }

    pub(crate) fn account_count(&self) -> u64 {
        let by_density = self.events_per_account.map(|events| self.history_events / events);
        self.accounts.or(by_density).unwrap_or((self.history_events / 30).clamp(20_000, 200_000_000))
    }

    pub(crate) fn largest_fund_wallets(&self) -> u64 {
        self.largest_fund.unwrap_or((self.account_count() / 100).clamp(1, 40_000))
    }

    /// The `extra_events` file's lines, by block and then as they stand.
    pub(crate) fn read_extra_events(&self) -> Result<Vec<ExtraEvent>> {
        let Some(path) = &self.extra_events else { return Ok(Vec::new()) };
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut events = Vec::new();
        for (index, line) in text.lines().enumerate().filter(|(_, line)| !line.trim().is_empty()) {
            let place = || format!("{} line {}", path.display(), index + 1);
            let event: ExtraEvent = serde_json::from_str(line).with_context(place)?;
            ensure!(event.topics.len() <= MAX_TOPICS, "{}: an event has at most {MAX_TOPICS} topics", place());
            events.push(event);
        }
        events.sort_by_key(|event| event.block);
        Ok(events)
    }
}
