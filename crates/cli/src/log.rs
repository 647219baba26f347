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
use std::path::Path;

const COLUMNS: &str = "time user node block certified request error";

/// A table is held whole, so a longer log is shown as several.
const TABLE_ROWS: usize = 1000;

/// Every row of a table is as wide as its widest. JSON and CSV have the whole text.
const CELL_BYTES: usize = 2000;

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
/// If it lacks files of the registers that the one at `out` may have, it is saved beside that.
pub async fn back_up(client: &Client, call: &Call, out: &Path, known_until: Option<Timestamp>) -> Result<()> {
    let cannot_write = || format!("cannot write {}", out.display());
    let mut file = Partial::create(out).with_context(cannot_write)?;
    save(client, call, &mut file).await?;
    let backup = Backup::read(file.path()).context("the reply is incomplete or damaged")?;
    let lacking_papers = backup.lacking_papers();
    if !lacking_papers.is_empty() && out.exists() && may_have_more(out, &backup) {
        let beside = out.with_added_extension("incomplete");
        let save_beside = || {
            let mut copy = Partial::create(&beside)?;
            std::io::copy(&mut File::open(file.path())?, &mut copy)?;
            copy.persist()
        };
        save_beside().with_context(|| format!("cannot write {}", beside.display()))?;
        bail!(
            "{} files of the registers of breaks could not be read. {} may have their last copies, so it is left as it \
             was, and the new backup is {}. Start the nodes that are down and try again. If the files are lost, keep the \
             old backup under another name.",
            lacking_papers.len(),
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

/// A file that cannot be read as a backup may have anything.
fn may_have_more(file: &Path, later: &Backup) -> bool {
    Backup::read(file).map_or(true, |backup| backup.has_any_lacking_from(later))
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
