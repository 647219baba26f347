//! The commands of the README and the tutorial, run from their own text on the demo.
//!
//! Each `sh` block is a step. If a `text` block follows it, the step must print those lines in that order.

use crate::operations::is_early;
use crate::world::Turn;
use anyhow::{Context, Result, ensure};
use harness::cluster::Manifest;
use harness::process::free_ports;
use harness::wait::{PATIENCE, require, until, within};
use tokio::process::Command;

const PAGES: [&str; 2] = [include_str!("../../../../README.md"), include_str!("../../../../docs/tutorial.md")];
const READERS_CORVID: &str = "http://127.0.0.1:7400";
const HISTORY_END: u64 = 12_799;

struct Step<'a> {
    script: &'a str,
    output: Option<&'a str>,
}

/// Leaves out the step that builds and starts the demo.
fn steps(page: &str) -> Vec<Step<'_>> {
    let blocks = Vec::from_iter(page.split("```").skip(1).step_by(2));
    let step = |index: usize| {
        let output = blocks.get(index + 1).and_then(|next| next.strip_prefix("text\n"));
        Some(Step { script: blocks[index].strip_prefix("sh\n")?, output })
    };
    (0..blocks.len()).filter_map(step).filter(|step| !step.script.starts_with("cargo ")).collect()
}

/// Compares two lines apart from their spaces. A `…` stands for any text.
fn fits(shown: &str, printed: &str) -> bool {
    let [shown, printed] = [shown, printed].map(|line| line.replace(' ', ""));
    let Some((start, rest)) = shown.split_once('…') else { return shown == printed };
    let (middle, end) = rest.rsplit_once('…').unwrap_or(("", rest));
    let between = printed.strip_prefix(start).and_then(|rest| rest.strip_suffix(end));
    between.and_then(|text| middle.split('…').try_fold(text, |text, part| Some(text.split_once(part)?.1))).is_some()
}

#[tokio::test(flavor = "multi_thread")]
async fn the_readme_and_the_tutorial_print_what_they_show() -> Result<()> {
    let turn = Turn::take().await?;
    let (home, port) = (&turn.site.dir, free_ports(10).to_string());
    let dir = home.join("ledgerproof-demo");
    let mut demo = turn.site.process("demo", &["demo", "--dir", &dir.to_string_lossy(), "--nodes=3", "--port", &port]);
    demo.wrap(vec!["env".into(), format!("HOME={}", home.display())]);
    demo.start()?;
    let backfilled = || async {
        let manifest = Manifest::read(&dir)?;
        let watermark = manifest.clients()?[0].watermark().await?;
        require(watermark >= Some(HISTORY_END), format!("W is {watermark:?}")).map(|()| manifest)
    };
    // The demo's history is fifty times as large as that of most tests.
    let manifest = within(5 * PATIENCE, "the backfill", backfilled).await.with_context(|| demo.last_words(20))?;
    let corvid = manifest.corvid.as_ref().context("no corvid")?;

    std::fs::create_dir_all(home.join("target/release"))?;
    std::os::unix::fs::symlink(&turn.site.binary, home.join("target/release/ledgerproof"))?;
    for page in PAGES {
        // Carries the reader's folder and variables from one step to the next.
        turn.site.write("terminal", "")?;
        let steps = steps(page);
        ensure!(steps.iter().any(|step| step.output.is_some()), "a page shows no output");
        for Step { script, output } in steps {
            let script = script.replace(READERS_CORVID, corvid);
            let script = format!("exec 2>&1; set -e; . ~/terminal; cd \"$PWD\"\n{script}export -p > ~/terminal");
            let attempt = || async {
                let mut shell = Command::new("bash");
                shell.env_clear().env("HOME", home).env("PATH", std::env::var("PATH")?).current_dir(home);
                let ran = shell.args(["-c", &script]).output().await?;
                let printed = String::from_utf8(ran.stdout)?;
                let is_passing = is_early(&printed) || printed.contains("no node could answer");
                require(!is_passing, &printed).map(|()| (ran.status, printed))
            };
            let (status, printed) = until(&script, attempt).await?;
            ensure!(status.success() || output.is_some(), "{script}\nfailed:\n{printed}");
            let mut lines = printed.lines();
            for shown in output.unwrap_or_default().lines().filter(|line| *line != "…" && !line.starts_with("|-")) {
                ensure!(lines.any(|line| fits(shown, line)), "{script}\ndid not print\n{shown}\nbut\n{printed}");
            }
        }
    }
    Ok(())
}
