//! The second judge: the Python checker in `checker/`, whose clients ask beside the harness's under the same faults.

use super::file::{Lane, Scenario};
use super::network::ROUTER;
use crate::chain::{Chain, Site};
use crate::process::{Process, run};
use crate::wait::{PATIENCE, require, until, within};
use anyhow::{Context, Result, bail, ensure};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

/// For its last questions, and again for its verdict.
const LAST_STEP_LIMIT: Duration = PATIENCE.saturating_mul(5);

const SUMMONS: &str = "checker.summons";
const PROVIDER_PEM: &str = "provider.pem";
const LINES_SHOWN: usize = 200;

pub struct Checker<'a> {
    site: &'a Site,
    record: PathBuf,
    recording: Process,
}

/// Adds events that take balances below zero and past 256 bits to a profile.
pub fn add_extreme_events(site: &Site, profile: &mut toml::Table, seed: u64) -> Result<()> {
    let blocks = corvid_sim::Profile::parse(&profile.to_string())?.history_blocks;
    let mut extremes = Command::new("python3");
    extremes.args(["-m", "checker", "extremes", &format!("--seed={seed}"), &format!("--history-blocks={blocks}")]);
    let events = run(&mut extremes).context("a scenario with `analysts` must be run from the repository's root")?;
    profile.insert("extra_events".into(), site.write("extra.jsonl", &events)?.display().to_string().into());
    Ok(())
}

/// Makes the certificate of the checker's identity provider, and gives what to put before a node's command to trust it.
pub fn certify_provider(site: &Site) -> Result<Vec<String>> {
    let made = rcgen::generate_simple_self_signed([ROUTER.to_owned()])?;
    let pem = site.write(PROVIDER_PEM, &(made.cert.pem() + &made.signing_key.serialize_pem()))?;
    Ok(vec!["env".into(), format!("SSL_CERT_FILE={}", pem.display())])
}

impl<'a> Checker<'a> {
    pub fn start(site: &'a Site, chain: &Chain, manifest: &Path, seed: u64, analysts: usize) -> Result<Self> {
        let record = site.dir.join("checker.jsonl");
        let (funds, out) = (chain.description.funds_csv.display(), record.display());
        let arguments = [
            manifest.display().to_string(),
            format!("--funds={funds}"),
            format!("--out={out}"),
            format!("--seed={seed}"),
            format!("--clients={analysts}"),
            format!("--summons={}", site.dir.join(SUMMONS).display()),
            format!("--provider={ROUTER}"),
            format!("--provider-pem={}", site.dir.join(PROVIDER_PEM).display()),
        ];
        let recording = start(site, "record", &arguments)?;
        Ok(Self { site, record, recording })
    }

    /// Has it put every promise to the test.
    pub fn summon(&self) -> Result<()> {
        self.site.write(SUMMONS, "").map(drop)
    }

    pub fn is_examining(&self) -> bool {
        self.site.dir.join(SUMMONS).exists()
    }

    /// Summons it, and waits until it has made every kind of change and asked every kind of question.
    pub async fn examine(&self) -> Result<()> {
        self.summon()?;
        within(3 * PATIENCE, "the checker's examination", || async {
            require(!self.is_examining(), self.recording.last_words(8))
        })
        .await
    }

    /// Has the clients stop, and ask each node what it has kept. Every fault must have ended.
    pub async fn finish(&self) -> Result<()> {
        self.recording.signal("TERM")?;
        outcome(&self.recording).await.map(drop)
    }

    /// Returns the report, which is the error if a promise was broken or never put to the test.
    pub async fn judge(&self, chain: &Chain, scenario: &Scenario) -> Result<String> {
        let mut arguments = vec![self.record.display().to_string(), format!("--corvid={}", chain.rpc().url())];
        arguments.extend(scenario.may_lose_log_entries().then(|| "--allow-named-losses".into()));
        let faults = scenario.lanes.iter().flat_map(Lane::with_inner).flat_map(|lane| &lane.faults);
        arguments.extend(faults.filter_map(|fault| Some(format!("--expect={}", fault.promise()?))));
        outcome(&start(self.site, "check", &arguments)?).await
    }
}

fn start(site: &Site, verb: &str, arguments: &[String]) -> Result<Process> {
    let command = ["python3", "-X", "faulthandler", "-m", "checker", verb].map(str::to_owned);
    let process = Process::new(&site.family, [&command, arguments].concat(), site.log(&format!("checker-{verb}")));
    process.start()?;
    Ok(process)
}

async fn outcome(process: &Process) -> Result<String> {
    let exit = || async { process.take_exit().context("it still runs") };
    let status = match within(LAST_STEP_LIMIT, "the checker to end", exit).await {
        Ok(status) => status,
        Err(overdue) => {
            // It then prints where each thread stands.
            process.signal("ABRT")?;
            until("the checker to abort", exit).await?;
            bail!("{overdue:#}\n{}", process.last_words(LINES_SHOWN));
        }
    };
    let output = process.last_words(LINES_SHOWN);
    ensure!(status.success(), "the checker ended with {status}\n{output}");
    Ok(output)
}
