//! `log` and `backup`. A reply goes to a file and is read from there an entry at a time, so it may have any size.

use super::client::{Call, Client};
use super::print::Format;
use anyhow::{Context, Result, bail, ensure};
use api::rows::Rows;
use jiff::Timestamp;
use net::durable::Partial;
use query_log::{Loss, json};
use serde_json::{Value, json};
use setup::Backup;
use std::fs::File;
use std::io::{Seek, Write, stdout};
use std::path::{Path, PathBuf};

const COLUMNS: &str = "time user node block certified request error";

/// A table is held whole, so a longer log is shown as several.
const TABLE_ROWS: usize = 1000;

/// Every row of a table is as wide as its widest. JSON and CSV have the whole text.
const CELL_BYTES: usize = 2000;

/// A backup's keys alone are longer, however it is packed.
const LEAST_BACKUP_BYTES: u64 = 128;

pub async fn show(client: &Client, call: &Call, format: Format) -> Result<()> {
    format.check_printable()?;
    let mut reply = tempfile::tempfile().context("cannot make a temporary file")?;
    save(client, call, &reply).await?;
    reply.rewind()?;
    // Nothing is shown of a reply that is not whole.
    let losses = json::read(&reply, |_| Ok(())).context("the reply is incomplete")?;
    reply.rewind()?;
    match format {
        Format::Table => print_tables(&reply)?,
        Format::Csv => {
            let mut csv = Rows::pick(&json!([]), COLUMNS).csv_heading(&Value::Null)?;
            stdout().write_all(&csv.take())?;
            json::read(&reply, |entry| Ok(stdout().write_all(&Rows::pick(&json!(entry), COLUMNS).add_to(&mut csv))?))?;
        }
        _ => std::io::copy(&mut reply, &mut stdout()).and_then(|_| writeln!(stdout()))?,
    }
    losses.iter().try_for_each(|loss| format.remark(&describe(loss)))
}

fn print_tables(reply: &File) -> Result<()> {
    let print = |rows: Vec<Value>| Format::Table.print(&Value::Null, &Rows::pick(&rows.into(), COLUMNS));
    let mut rows = Vec::new();
    json::read(reply, |mut entry| {
        if rows.len() == TABLE_ROWS {
            print(std::mem::take(&mut rows))?;
        }
        for text in entry.error.iter_mut().chain([&mut entry.request]).filter(|text| text.len() > CELL_BYTES) {
            let kept = text.floor_char_boundary(CELL_BYTES);
            *text = format!("{} [and {} more bytes]", &text[..kept], text.len() - kept);
        }
        rows.push(json!(entry));
        Ok(())
    })?;
    print(rows)
}

/// Saves the file even if the query log may lack entries, and then fails unless they are all from before `known_until`.
/// Whoever restored or restarted the cluster has accepted the gap that this left.
///
/// It replaces no file that may have anything of the registers which it lacks. It is then saved beside that.
pub async fn back_up(client: &Client, call: &Call, out: &Path, known_until: Option<Timestamp>) -> Result<()> {
    let cannot_write = || format!("cannot write {}", out.display());
    let mut file = Partial::create(out).with_context(cannot_write)?;
    save(client, call, &mut file).await?;
    let backup = Backup::read(file.path()).context("the reply is incomplete or damaged")?;
    let lacking_papers = backup.lacking_papers();
    if let Err(why) = check_replaceable(out, &backup) {
        let beside = save_beside(out, &file, &backup)?;
        let unread = match lacking_papers.len() {
            0 => String::new(),
            count => format!(
                " {count} files of the registers of breaks could not be read for it: start the nodes that are down and try again."
            ),
        };
        bail!(
            "{} is left as it was, since {why:#}. The new backup is {}.{unread} To go on without what only the old file has, \
             keep that under another name.",
            out.display(),
            beside.display()
        );
    }
    file.persist().with_context(cannot_write)?;
    let Backup { losses, archive_flaws, .. } = backup;
    let is_new = |loss: &&Loss| !loss.is_routine() && known_until.is_none_or(|known| loss.until > known);
    let news = Vec::from_iter(losses.iter().filter(is_new).map(describe));
    ensure!(
        news.is_empty(),
        "the backup is saved, but the query log may be incomplete\n  {}\nStart the nodes that are down and try again. \
         Once a loss is on record, --known-losses-until TIME accepts it.",
        news.join("\n  ")
    );
    ensure!(
        archive_flaws.is_empty(),
        "the backup is saved, but the archive cannot give everything back\n  {}\nKeep the nodes and their disks, \
         and try again once the cluster has mended it.",
        archive_flaws.join("\n  ")
    );
    ensure!(
        lacking_papers.is_empty(),
        "the backup is saved, but {} files of the registers of breaks could not be read for it. Start the nodes that are down \
         and try again.",
        lacking_papers.len()
    );
    Ok(())
}

/// Passes only if `path` is shown to have nothing of the registers that `new` lacks.
fn check_replaceable(path: &Path, new: &Backup) -> Result<()> {
    if !path.try_exists()? || path.metadata()?.len() < LEAST_BACKUP_BYTES {
        return Ok(());
    }
    let old = Backup::read(path).and_then(|old| old.register_contents());
    let lacking = old.context("nothing shows what it has")?.difference(&new.register_contents()?).count();
    ensure!(
        lacking == 0,
        "it has {lacking} entries or attachments of the registers of breaks that the new backup lacks"
    );
    Ok(())
}

/// Copies `file` to the first name after `out` that it may replace, and gives that.
fn save_beside(out: &Path, file: &Partial, new: &Backup) -> Result<PathBuf> {
    let later = (2..).map(|nth| format!("incomplete-{nth}"));
    let mut names = std::iter::once("incomplete".into()).chain(later).map(|end: String| out.with_added_extension(end));
    let beside = names.find(|it| !it.exists() || check_replaceable(it, new).is_ok()).expect("the names have no end");
    let copied = Partial::create(&beside).and_then(|mut copy| {
        std::io::copy(&mut File::open(file.path())?, &mut copy)?;
        copy.persist()
    });
    copied.with_context(|| format!("cannot write {}", beside.display())).map(|()| beside)
}

async fn save(client: &Client, call: &Call, mut file: impl Write) -> Result<()> {
    let mut reply = client.stream(call).await?;
    while let Some(part) = reply.chunk().await.context("the reply is incomplete")? {
        file.write_all(&part).context("cannot save the reply")?;
    }
    file.flush().context("cannot save the reply")
}

fn describe(Loss { since, until, node, error }: &Loss) -> String {
    let node = node.as_ref().map_or("any node".into(), ToString::to_string);
    let since = since.map_or("the start".into(), |since| since.to_string());
    format!("Entries of {node} from {since} until {until} may be missing: {error}.")
}
