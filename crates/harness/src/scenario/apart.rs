//! A scenario's own process, which has a time limit and says where it stood if it does not pass.

use crate::process::last_lines;
use anyhow::{Context, Result};
use std::fs::{self, File};
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;
use tokio::process::Command;

/// It ends every wait that has no deadline of its own. The longest scenario takes a tenth of it on a busy machine.
const LIMIT: Duration = Duration::from_hours(2);

/// A file and not a pipe, which a process that was left behind could hold open.
const OUTPUT_FILE: &str = "output.txt";

const LINES_OF_EACH_LOG: usize = 4;

/// Runs `program` in namespaces of its own, where it may build networks and mount disks, root or not. Tells whether it
/// passed, and what it printed. `dir` is the folder of its logs.
pub async fn run_apart(program: &Path, arguments: &[&Path], dir: &Path) -> Result<(bool, String)> {
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--net", "--mount"]).arg(program).args(arguments);
    run_within(LIMIT, command, dir).await.context("cannot run unshare")
}

async fn run_within(limit: Duration, mut command: Command, dir: &Path) -> Result<(bool, String)> {
    let output = File::create(dir.join(OUTPUT_FILE))?;
    let mut child =
        command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output).kill_on_drop(true).spawn()?;
    let unfinished = Unfinished(dir);
    let status = tokio::time::timeout(limit, child.wait()).await;
    std::mem::forget(unfinished);
    let printed = String::from_utf8_lossy(&fs::read(dir.join(OUTPUT_FILE))?).into_owned();
    Ok(match status.ok().transpose()? {
        Some(status) if status.success() => (true, printed),
        Some(_) => (false, printed + &ends_of_logs(dir)),
        None => (false, format!("it did not end within {limit:?}\n{printed}{}", ends_of_logs(dir))),
    })
}

/// Speaks for a run that is interrupted, before its folder is deleted.
struct Unfinished<'a>(&'a Path);

impl Drop for Unfinished<'_> {
    fn drop(&mut self) {
        print!("== {}: interrupted\n{}", self.0.display(), ends_of_logs(self.0));
    }
}

fn ends_of_logs(dir: &Path) -> String {
    let files = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut logs = Vec::from_iter(files.filter(|path| path.extension().is_some_and(|it| it == "log")));
    logs.sort();
    let end = |log: &Path| {
        format!("--- {}\n{}\n", log.file_name().unwrap_or_default().display(), last_lines(log, LINES_OF_EACH_LOG))
    };
    logs.iter().map(|log| end(log)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_run_that_never_ends_fails_with_the_ends_of_its_logs() -> Result<()> {
        let dir = tempfile::tempdir()?;
        fs::write(dir.path().join("steps.log"), "1\n2\n3\n4\n5\n")?;
        let mut command = Command::new("sleep");
        command.arg("1000");
        let ended = run_within(Duration::from_millis(50), command, dir.path()).await?;
        assert_eq!(ended, (false, "it did not end within 50ms\n--- steps.log\n2\n3\n4\n5\n".into()));
        Ok(())
    }
}
