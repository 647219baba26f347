//! The scenario file. `docs/internals/testing.md` describes each key.

use super::crowd::Crowd;
use crate::load::Plan;
use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use std::path::Path;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    #[serde(default)]
    pub seed: u64,
    /// Each node's options, as in `init --node`.
    pub nodes: Vec<String>,
    /// Further nodes, which [`Scenario::read`] adds to the end of `nodes`.
    pub crowd: Option<Crowd>,
    #[serde(default = "two")]
    pub sources: usize,
    /// Seconds of load with no fault, once history is certified and before any lane that has no `at_progress`.
    #[serde(default)]
    pub calm: f64,
    /// A Corvid profile.
    pub chain: toml::Table,
    #[serde(default)]
    pub load: Plan,
    /// How many of the Python checker's clients ask as well. With none it does not run.
    #[serde(default)]
    pub analysts: usize,
    /// Each node's `cache_mib`. With it, the archive is a bucket.
    pub cache_mib: Option<u64>,
    /// Each node's `segment_blocks`. Small segments keep the ledger busy.
    pub segment_blocks: Option<u64>,
    /// Seconds that are added to each reply of the archive throughout. With it, the archive is a bucket.
    pub archive_distance: Option<f64>,
    #[serde(default, rename = "lane")]
    pub lanes: Vec<Lane>,
}

/// Faults that follow one another. Those of different lanes overlap.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lane {
    /// Seconds to wait before the first fault.
    #[serde(default)]
    pub after: f64,
    /// Start during backfill, when this share of history's events is stored.
    pub at_progress: Option<f64>,
    /// Taken in turn.
    pub faults: Vec<Action>,
    /// One is drawn for each fault.
    #[serde(default = "anyone")]
    pub targets: Vec<Aim>,
    /// Each fault is aimed at every target in turn instead.
    #[serde(default)]
    pub each_target: bool,
    /// The least and most seconds that a fault lasts.
    pub lasts: (f64, f64),
    /// Seconds between the end of one fault and the start of the next.
    #[serde(default)]
    pub gap: f64,
    /// Strikes just before a checkpoint is published, which is the worst moment for lag.
    #[serde(default)]
    pub before_checkpoint: bool,
    /// Other nodes hear nothing of the victims while a fault lasts, as if their machines were gone.
    #[serde(default)]
    pub silent: bool,
    /// How many faults in all. By default each is used once, or once for each target.
    pub times: Option<usize>,
    /// Runs on the other nodes once `lasts` is up, and each fault goes on until it has ended.
    pub meanwhile: Option<Box<Lane>>,
    /// Each fault goes on until the other nodes have given this.
    pub serves: Option<Service>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Service {
    /// Questions at W are answered.
    Answers,
    /// W also advances, and an admin's change is acknowledged.
    Everything,
    /// A new fund and a new ABI are also taken in, a period is closed, a break is signed off, and no index is owed.
    Jobs,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Aim {
    Leader,
    /// A member of the ledger that does not lead.
    Follower,
    /// So many nodes of the crowd.
    Crowd(usize),
    TipOwner,
    /// The node of this number, from 1.
    Node(usize),
    Random,
    /// Every node of a random zone.
    Zone,
    LeadersZone,
    /// Just over half of the nodes.
    Most,
    All,
}

impl Aim {
    pub fn is_wide(self) -> bool {
        !matches!(self, Self::Leader | Self::Follower | Self::TipOwner | Self::Node(_) | Self::Random)
    }
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Kill,
    Pause,
    /// It runs a tenth of the time.
    Slow,
    /// No packet passes between the node and the other nodes. Clients and sources still reach it.
    Partition,
    /// The node's packets to the other nodes are lost.
    Mute,
    /// The node can call the others, but they cannot call it.
    Deaf,
    /// The others can call the node, but it cannot call them.
    Dumb,
    /// The node is cut off from one other node only.
    Split,
    /// It receives at most so many kilobits a second.
    Narrow(u32),
    /// Killed, and started again without its saved copy of the ledger's state.
    ColdStart,
    /// Both: the fault begins with that start.
    NarrowStart(u32),
    /// So many new wallets are imported. No node is struck.
    Import(usize),
    /// Its wall clock jumps by this many seconds, and back afterwards.
    Clock(i64),
    /// Killed, and started again on an empty disk.
    Wipe,
    /// Killed, and started again on the disk as it was when the fault began.
    OlderDisk,
    /// This many bits flip on its disk. At the end it restarts, so that it reads even the files that only a start reads.
    FlipBits(usize),
    FullDisk,
    /// No read or write of its disk ends.
    HungDisk,
    /// No packet of the archive reaches it.
    NoArchive,
    /// No node reaches the archive.
    ArchiveGone,
    /// Whatever is sent to the archive is held up for this many seconds.
    SlowArchive(f64),
    /// This share of the archive's replies are errors.
    FailingArchive(f64),
    /// The archive refuses requests past so many a second.
    ThrottledArchive(u32),
    /// Just after W has moved, every node's folder is lost and the sources prune history. At the end `restore` is run.
    TotalLoss,
    /// A node is added in place of the last, which is drained and removed.
    Replace,
    /// The last node is killed, another is added in its place, and it is removed.
    ReplaceDead,
    /// At the end the archive goes back to what it held when the fault began.
    OlderArchive,
    /// A doomed branch of this depth.
    Fork(u64),
    /// Every source holds back some events of a coming block.
    Withhold,
    KillSource,
    /// A Corvid misbehaviour: `kind`, its arguments, and `endpoint` to spare the other sources.
    Source(toml::Table),
}

impl Action {
    pub fn name(&self) -> String {
        match self {
            Self::Source(misbehaviour) => format!("Source {}", toml::Value::from(misbehaviour.clone())),
            _ => format!("{self:?}"),
        }
    }

    pub fn hits_the_sources(&self) -> bool {
        matches!(self, Self::Fork(_) | Self::Withhold | Self::KillSource | Self::Source(_))
    }

    pub fn hits_the_archive(&self) -> bool {
        matches!(self, Self::ArchiveGone | Self::OlderArchive) || (self.needs_a_bucket() && *self != Self::NoArchive)
    }

    pub fn changes_members(&self) -> bool {
        matches!(self, Self::Replace | Self::ReplaceDead)
    }

    /// The checker's promise that only this fault puts to the test.
    pub fn promise(&self) -> Option<&'static str> {
        if *self == Self::TotalLoss { Some("restores") } else { self.changes_members().then_some("members") }
    }

    pub fn needs_a_bucket(&self) -> bool {
        matches!(self, Self::NoArchive | Self::SlowArchive(_) | Self::FailingArchive(_) | Self::ThrottledArchive(_))
    }

    pub fn loses_data(&self) -> bool {
        matches!(self, Self::Wipe | Self::OlderDisk | Self::FlipBits(_) | Self::OlderArchive | Self::TotalLoss)
    }
}

fn two() -> usize {
    2
}

fn anyone() -> Vec<Aim> {
    vec![Aim::Random]
}

/// What follows `prefix` in a node's options.
fn option<'a>(options: &'a str, prefix: &str) -> Option<&'a str> {
    options.split(',').find_map(|option| option.strip_prefix(prefix))
}

impl Scenario {
    pub fn read(path: &Path) -> Result<Self> {
        let parse = || Self::parse(&std::fs::read_to_string(path)?);
        parse().with_context(|| format!("cannot use scenario {}", path.display()))
    }

    fn parse(text: &str) -> Result<Self> {
        let mut scenario: Self = toml::from_str(text)?;
        scenario.nodes.extend(scenario.crowd.iter().flat_map(|it| vec![it.options.clone(); it.count]));
        corvid_sim::Profile::parse(&scenario.chain.to_string())?;
        ensure!((2..=super::network::MAX_NODES).contains(&scenario.nodes.len()), "too few or too many nodes");
        ensure!(scenario.sources > 0 && scenario.calm >= 0.0, "it needs a source, and `calm` cannot be negative");
        let crowd_roles = scenario.crowd.as_ref().map(|crowd| option(&crowd.options, "roles=").unwrap_or_default());
        let is_light = |roles: &str| roles.contains("query") && !roles.contains("ledger");
        ensure!(crowd_roles.is_none_or(is_light), "a crowd needs `roles` with query and without ledger");
        let last_roles = scenario.nodes.last().and_then(|options| option(options, "roles="));
        ensure!(
            !scenario.uses(Action::changes_members)
                || last_roles.is_some_and(|roles| roles.contains("ledger") && !roles.contains("query")),
            "to be replaced, the last node needs `roles` with ledger and without query"
        );
        for lane in scenario.lanes.iter().flat_map(Lane::with_inner) {
            ensure!(!lane.faults.is_empty() && !lane.targets.is_empty(), "a lane needs faults and targets");
            ensure!(0.0 <= lane.lasts.0 && lane.lasts.0 <= lane.lasts.1, "`lasts` must be [least, most]");
            ensure!(lane.gap >= 0.0 && lane.after >= 0.0, "`gap` and `after` cannot be negative");
            let aims = |aims: [Aim; 2]| aims.iter().any(|aim| lane.targets.contains(aim));
            let exceeds_crowd = |aim: &Aim| matches!(*aim, Aim::Crowd(count) if count > scenario.crowd_size());
            ensure!(!lane.targets.iter().any(exceeds_crowd), "the crowd is too small for a lane's targets");
            let is_absent = |aim: &Aim| matches!(aim, Aim::Node(nth) if !(1..=scenario.nodes.len()).contains(nth));
            ensure!(!lane.targets.iter().any(is_absent), "a lane aims at a node that the scenario lacks");
            ensure!(
                lane.serves != Some(Service::Jobs) || scenario.analysts == 0,
                "the checker accounts for every change, so `serves = \"jobs\"` does not go with `analysts`"
            );
            let destroys = lane.faults.iter().any(|action| matches!(action, Action::Wipe | Action::FlipBits(_)));
            ensure!(!(destroys && aims([Aim::Most, Aim::All])), "losing most disks at once is outside the fault model");
            let can_restore = !scenario.uses(|it| *it == Action::FullDisk || it.changes_members());
            ensure!(
                !lane.faults.contains(&Action::TotalLoss) || (can_restore && lane.targets == [Aim::All]),
                "`total_loss` must aim at \"all\", and goes with neither `replace` nor `full_disk`"
            );
            let is_no_share = |it: &Action| matches!(it, Action::FailingArchive(share) if !(0.0..=1.0).contains(share));
            ensure!(!lane.faults.iter().any(is_no_share), "`failing_archive` takes a share from 0 to 1");
            let has_zones = scenario.zones().iter().all(Option::is_some);
            ensure!(has_zones || !aims([Aim::Zone, Aim::LeadersZone]), "to aim at a zone, give every node one");
            let is_plain = lane.meanwhile.is_none() && lane.serves.is_none();
            ensure!(
                is_plain || !lane.faults.iter().any(Action::hits_the_sources),
                "`meanwhile` and `serves` go with faults of nodes and of the archive"
            );
            ensure!(
                is_plain || !lane.targets.contains(&Aim::All),
                "`meanwhile` and `serves` need a node that is spared"
            );
        }
        Ok(scenario)
    }

    pub fn uses(&self, wanted: impl Fn(&Action) -> bool) -> bool {
        self.lanes.iter().any(|lane| lane.uses(&wanted))
    }

    pub fn demands_jobs(&self) -> bool {
        self.lanes.iter().flat_map(Lane::with_inner).any(|lane| lane.serves == Some(Service::Jobs))
    }

    /// Whether all copies of the query log's newest entries may go back together. The log must then name the loss.
    pub fn may_lose_log_entries(&self) -> bool {
        let takes_back_most = |lane: &Lane| {
            lane.faults.contains(&Action::OlderDisk) && lane.targets.iter().any(|it| matches!(it, Aim::Most | Aim::All))
        };
        self.lanes.iter().flat_map(Lane::with_inner).any(takes_back_most)
            || self.uses(|it| matches!(it, Action::TotalLoss))
    }

    /// What it adds to each node's configuration.
    pub fn settings(&self) -> String {
        let settings = [("cache_mib", self.cache_mib), ("segment_blocks", self.segment_blocks)];
        settings.iter().filter_map(|(key, value)| Some(format!("{key} = {}\n", (*value)?))).collect()
    }

    pub fn crowd_size(&self) -> usize {
        self.crowd.as_ref().map_or(0, |crowd| crowd.count)
    }

    /// Each node's.
    pub fn zones(&self) -> Vec<Option<&str>> {
        self.nodes.iter().map(|options| option(options, "zone=")).collect()
    }
}

impl Lane {
    /// Each fault, with its target unless that is to be drawn.
    pub fn turns(&self) -> Vec<(&Action, Option<Aim>)> {
        let aims = if self.each_target { self.targets.iter().copied().map(Some).collect() } else { vec![None] };
        let round = self.faults.iter().flat_map(|action| aims.iter().map(move |aim| (action, *aim)));
        round.cycle().take(self.times.unwrap_or(self.faults.len() * aims.len())).collect()
    }

    pub fn with_inner(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |lane| lane.meanwhile.as_deref())
    }

    pub fn uses(&self, wanted: &impl Fn(&Action) -> bool) -> bool {
        self.with_inner().flat_map(|lane| &lane.faults).any(wanted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shipped_scenarios_are_valid_and_the_long_set_has_200_faults() -> Result<()> {
        let faults_in = |set: &str| -> Result<usize> {
            let mut faults = 0;
            for file in Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").join(set).read_dir()? {
                let lanes = Scenario::read(&file?.path())?.lanes;
                faults += lanes.iter().map(|lane| lane.turns().len()).sum::<usize>();
            }
            Ok(faults)
        };
        assert!(
            faults_in("short")? > 0 && faults_in("sick")? > 0 && faults_in("large")? > 0 && faults_in("long")? >= 200
        );
        Ok(())
    }
}
