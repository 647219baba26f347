//! The spools, pieces and backups of earlier versions. Their real data folders are opened in the end-to-end tests.

use crate::rig::{Cluster, entry, eventually, name, of};
use anyhow::Result;
use archive::Memory;
use jiff::Timestamp;
use ledger::query_log::{Change, Lapse, Piece, Position, Spool, Spools};
use ledger::{FileId, Grant, Ledger, Task, Work};
use query_log::{Entry, Filter, Loss};
use serde_json::json;
use std::{fs, sync::Arc};
use store::{Priority, Store};

const SPOOL_FILE: &str = "entries-000000000009-0123456789abcdef.jsonl";

fn at(second: i64) -> Timestamp {
    Timestamp::from_second(second).unwrap()
}

fn lines(entries: &[Entry]) -> String {
    entries.iter().map(|entry| format!("\n{}", json!(entry))).collect()
}

/// Commits `change` with a piece of one entry.
async fn commit(cluster: &Cluster, entry: Entry, change: Change) -> Result<FileId> {
    let grant = Grant::acquire(&(cluster.ledger.clone() as Arc<dyn Ledger>), Some(Task::Archive)).await?;
    let (id, frames) = (grant.next_name(), zstd::encode_all(lines(std::slice::from_ref(&entry)).as_bytes(), 1)?);
    let piece = Piece { first: entry.time, last: entry.time, text_bytes: 0, index_at: frames.len() as u64 };
    let files = cluster.store.put(vec![(id, [&frames[..], b"an index"].concat().into())], Priority::Bulk).await?;
    let change = Change { piece: Some((id, piece)), ..change };
    grant.commit(files, Work::QueryLog(change.into())).await?;
    Ok(id)
}

/// Three nodes as 0.4.0 left them: an entry in a piece, and one in the spools of `n0` and `n1`.
async fn upgraded(lapses: Vec<Lapse>) -> Result<(Cluster, FileId)> {
    let (cluster, spooled) = (Cluster::on(Memory::new(), "   ").await?, lines(&[entry(200, "spooled".into())]));
    let position = Some(Position { file: SPOOL_FILE.into(), offset: 0 });
    let spool = Spool { position, round: 9, time: Some(at(150)), process: 0 };
    let spools = Spools {
        round: 1,
        by_node: (0..3).map(|nth| (name(nth), spool.clone())).collect(),
        lapses,
        ..Spools::default()
    };
    let change = Change { spools: Some(spools), ..Change::default() };
    let piece = commit(&cluster, entry(100, "stored".into()), change).await?;
    for (nth, text) in [&*spooled, &format!("{}{spooled}", &spooled[..40]), ""].into_iter().enumerate() {
        fs::write(cluster.spool(nth).join(SPOOL_FILE), text)?;
    }
    Ok((cluster, piece))
}

async fn await_the_end(cluster: &Cluster) {
    let is_over = async || {
        let log = &cluster.ledger.view().query_log;
        log.pieces.is_empty() && log.spools.by_node.is_empty()
    };
    eventually("the ledger to list nothing", is_over).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pieces_and_spools_arrive_whole_and_leave_nothing_though_a_node_is_late() -> Result<()> {
    let (mut cluster, _) = upgraded(Vec::new()).await?;
    cluster.stop(0).await;
    cluster.mark_down(0)?;
    (1..3).for_each(|nth| cluster.maintain(nth));
    await_the_end(&cluster).await;
    assert_eq!(cluster.summary().await?, of(&["stored", "spooled"], &[]));
    assert!(cluster.ledger.view().files.all().is_empty());

    cluster.start(0).await?;
    cluster.maintain(0);
    eventually("the late spool", async || (0..3).all(|nth| !cluster.spool(nth).join(SPOOL_FILE).exists())).await;
    assert_eq!(cluster.summary().await?, of(&["stored", "spooled"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn what_has_been_moved_outlives_an_archive_that_is_lost_at_once() -> Result<()> {
    let (mut cluster, _) = upgraded(Vec::new()).await?;
    cluster.log(0).collect().await?;
    cluster.maintain(0);
    eventually("the piece to go", async || cluster.ledger.view().query_log.pieces.is_empty()).await;
    cluster.stop(0).await;
    cluster.lose_archive().await?;
    // The reader would otherwise wait for the other spools.
    cluster.timeouts.read = std::time::Duration::from_secs(1);
    cluster.start(0).await?;
    cluster.restart([2], crate::rig::KEEP).await?;
    cluster.log(2).collect().await?;
    assert_eq!(cluster.summary().await?.0, ["stored", "spooled"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_archive_lacks_an_earlier_versions_log_until_that_has_been_moved() -> Result<()> {
    let (mut cluster, _) = upgraded(Vec::new()).await?;
    let lacks = |cluster: &Cluster| cluster.ledger.view().lack(ledger::keeping::Kind::QueryLog).unarchived;
    assert_eq!(lacks(&cluster), 1);
    (0..3).for_each(|nth| cluster.maintain(nth));
    await_the_end(&cluster).await;
    assert_eq!(lacks(&cluster), 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn what_has_not_been_moved_is_named_also_after_a_restore() -> Result<()> {
    let (mut cluster, piece) = upgraded(Vec::new()).await?;
    // That most voters are away is named too.
    let summary = async |reader: &Cluster| reader.summary_of(|loss| !loss.error.contains("most voters")).await.unwrap();
    // A reader waits so long for the piece.
    cluster.timeouts.read = std::time::Duration::from_secs(1);
    cluster.restart([2], crate::rig::KEEP).await?;
    cluster.store.lose(piece);
    for nth in 0..2 {
        cluster.stop(nth).await;
        cluster.mark_down(nth)?;
    }
    cluster.maintain(2);
    let restored = Cluster::on(cluster.archive.clone(), "  ").await?;
    for reader in [&restored, &cluster] {
        eventually("three losses", async || summary(reader).await == of(&[], &["any", "n0", "n1"])).await;
    }
    cluster.start(1).await?;
    cluster.maintain(1);
    eventually("the spooled entry", async || summary(&cluster).await == of(&["spooled"], &["any"])).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_round_names_the_pieces_that_wait_whoever_writes_it() -> Result<()> {
    for moves_a_spool in [false, true] {
        let (mut cluster, _) = upgraded(Vec::new()).await?;
        // The pieces are left to the first node, which does nothing.
        if moves_a_spool {
            cluster.maintain(2)
        } else {
            cluster.reader().collect().await?
        }
        eventually("a round", async || cluster.rounds().await > 0).await;
        cluster.stop(2).await;
        let losses = Cluster::on(cluster.archive.clone(), "  ").await?.losses().await?;
        assert!(losses.iter().any(|loss| loss.error.contains("not been moved from the stores")), "{losses:?}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn losses_on_record_stay_and_two_spools_that_were_lost_in_the_upgrade_are_added() -> Result<()> {
    let lapse = |nth, since, until| Lapse { node: name(nth), rounds: 3..4, since: Some(at(since)), until: at(until) };
    let (mut cluster, _) = upgraded(vec![lapse(1, 10, 30), lapse(2, 20, 40)]).await?;
    (0..2).try_for_each(|nth| fs::remove_file(cluster.spool(nth).join(SPOOL_FILE)))?;
    (0..3).for_each(|nth| cluster.maintain(nth));
    await_the_end(&cluster).await;
    let (entries, losses) = cluster.read(Filter::default(), None).await?;
    let periods = Vec::from_iter(
        losses.iter().map(|loss| (loss.node.clone().unwrap(), loss.since.unwrap(), loss.until.min(at(999)))),
    );
    let expected = [(1, 20, 30), (2, 20, 30), (0, 150, 999), (1, 150, 999)];
    assert_eq!(
        (entries.len(), periods),
        (1, expected.map(|(nth, since, until)| (name(nth), at(since), at(until))).into())
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backups_log_arrives_whole_or_not_at_all_and_once() -> Result<()> {
    let cluster = Cluster::on(Memory::new(), "  ").await?;
    let (file, archive) = (cluster.dir.path().join("old.json"), cluster.archive.archive());
    let known = Loss { since: None, until: at(5), node: Some(name(7)), error: "long ago".into() };
    let entries = [entry(10, "first".into()), entry(20, "second".into())];
    let text = json!({"query_log_until": at(25), "query_log": entries, "losses": [known]}).to_string();
    for cut in (0..text.len()).step_by(7) {
        fs::write(&file, &text[..cut])?;
        assert!(query_log::restore(&archive, Some(&file)).await.is_err());
    }
    assert_eq!(cluster.rounds().await, 0);

    fs::write(&file, text)?;
    for _ in 0..2 {
        query_log::restore(&archive, Some(&file)).await?;
        let (read, losses) = cluster.read(Filter::default(), None).await?;
        assert_eq!(read, entries);
        assert!(
            matches!(&losses[..], [old, gap] if *old == known && gap.is_restore_gap() && gap.since == Some(at(25)))
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stray_piece_gives_its_sound_frames_and_is_held_until_the_archive_has_them() -> Result<()> {
    let mut cluster = Cluster::of(2).await?;
    let frame = |second, request: &str| {
        let mut compressor = zstd::bulk::Compressor::new(1)?;
        compressor.include_checksum(true)?;
        compressor.compress(lines(&[entry(second, request.into())]).as_bytes())
    };
    let mut damaged = frame(2, "damaged")?;
    *damaged.last_mut().unwrap() ^= 1;
    let piece = [frame(1, "first")?, damaged, frame(3, "last")?, b"an index".into()].concat();
    let grant = Grant::acquire(&(cluster.ledger.clone() as Arc<dyn Ledger>), Some(Task::Archive)).await?;
    let store = cluster.store.clone();
    let strays = store.strays().unwrap();
    for (file, bytes) in [("piece", Some(&piece[..])), ("segment", Some(b"no piece")), ("absent", None)] {
        let path = cluster.dir.path().join(file);
        bytes.map(|bytes| fs::write(&path, bytes)).transpose()?;
        strays.hold(grant.next_name(), path);
    }

    cluster.archive.set(archive::Fault::Gone);
    cluster.maintain(0);
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert!(strays.held().values().any(|path| path.ends_with("piece")));
    cluster.archive.set(archive::Fault::None);
    eventually("the strays to be released", async || strays.held().is_empty()).await;
    assert_eq!(cluster.summary().await?, of(&["first", "last"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_whole_line_of_an_old_spool_that_is_no_entry_is_named() -> Result<()> {
    let (mut cluster, _) = upgraded(Vec::new()).await?;
    for nth in 0..3 {
        let text = lines(&[entry(200, "spoilt".into())]).replace("request", "???????");
        fs::write(cluster.spool(nth).join(SPOOL_FILE), text)?;
        cluster.maintain(nth);
    }
    await_the_end(&cluster).await;
    let (requests, losses) = cluster.summary().await?;
    assert!(requests == ["stored"] && !losses.is_empty(), "{requests:?}, {losses:?}");
    Ok(())
}
