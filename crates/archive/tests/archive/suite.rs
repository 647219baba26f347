//! What holds wherever an archive is kept.

use crate::places::Place;
use anyhow::Result;
use archive::{Appended, Created, Entry, Error, Key, Log, Part, Position};
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};

const MARKER: &str = "ledgerproof-archive";

macro_rules! everywhere {
    ($($test:ident),* $(,)?) => {
        everywhere!(@in memory [] $($test)*);
        everywhere!(@in folder [] $($test)*);
        everywhere!(@in bucket [#[ignore = "needs minio"]] $($test)*);
    };
    (@in $place:ident $marks:tt $($test:ident)*) => {
        mod $place {
            $(everywhere!(@test $place $marks $test);)*
        }
    };
    (@test $place:ident [$(#[$mark:meta])?] $test:ident) => {
        #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
        $(#[$mark])?
        async fn $test() -> anyhow::Result<()> {
            super::$test(super::Place::$place().await?).await
        }
    };
}

everywhere!(
    objects_are_created_once_and_listed,
    one_of_many_writers_wins_each_entry,
    an_archive_that_is_gone_is_never_taken_for_empty,
    another_clusters_archive_is_refused_and_left_alone,
    damage_is_noticed_and_mended,
    a_log_that_went_back_or_took_another_course_is_noticed,
    the_last_entry_is_found_past_holes,
    a_damaged_marker_is_mended_only_by_its_own_cluster,
    a_roll_call_finds_only_a_node_that_still_runs,
    a_pack_gives_any_range_of_a_part_as_it_was_written_or_not_at_all,
);

/// Appends each of `contents`, and returns every position, `after` first.
pub async fn extend(log: &Log, after: Position, contents: &[&str]) -> Result<Vec<Position>> {
    let mut positions = vec![after];
    for content in contents {
        let appended = log.append(positions[positions.len() - 1], content.to_string().into()).await?;
        let Appended::Done(position) = appended else { panic!("{appended:?}") };
        positions.push(position);
    }
    Ok(positions)
}

async fn contents(log: &Log, after: Position) -> Vec<Result<Bytes, Error>> {
    log.read(after).map_ok(|entry| entry.content).collect().await
}

async fn objects_are_created_once_and_listed(place: Place) -> Result<()> {
    let (archive, large) = (place.open(), Bytes::from("a secret. ".repeat(300_000)));
    assert_eq!(archive.get("day/b/1").await?, None);
    assert_eq!(archive.list("day").await?, [""; 0]);
    for _ in ["first", "again"] {
        assert_eq!(archive.create("day/b/1", large.clone()).await?, Created::Yes);
    }
    assert!(place.open().create("day/b/1", "other".into()).await? == Created::Taken(large.clone()));
    assert!(!place.raw("day/b/1").await?.windows(6).any(|bytes| bytes == b"secret"));
    archive.create("day/a", Bytes::new()).await?;
    archive.create("days", Bytes::new()).await?;
    assert_eq!(archive.list("day").await?, ["a", "b"]);
    archive.put("day/a", "new".into()).await?;
    assert_eq!(archive.get("day/a").await?.unwrap(), "new");
    for _ in ["first", "again"] {
        archive.delete("day/a").await?;
    }
    assert_eq!(archive.list("day").await?, ["b"]);
    Ok(())
}

async fn one_of_many_writers_wins_each_entry(place: Place) -> Result<()> {
    let (logs, mut after) = ([(); 8].map(|()| place.open().log("record")), Position::START);
    for _ in 0..30 {
        let race = logs.iter().cloned().enumerate();
        let race = race.map(|(nth, log)| tokio::spawn(async move { log.append(after, nth.to_string().into()).await }));
        let outcomes = try_join_all(race).await?.into_iter().collect::<Result<Vec<_>, _>>()?;
        let entry = logs[0].next(after).await?.unwrap();
        for (nth, outcome) in outcomes.into_iter().enumerate() {
            let has_won = entry.content == nth.to_string();
            assert_eq!(outcome, if has_won { Appended::Done(entry.position) } else { Appended::Taken(entry.clone()) });
        }
        assert_eq!(logs[0].position_after(after, &entry.content), entry.position);
        after = entry.position;
    }
    assert_eq!(logs[0].next(after).await?, None);
    let all: Vec<Entry> = logs[1].read(Position::START).try_collect().await?;
    assert_eq!((all.len(), all[29].position), (30, after));
    Ok(())
}

/// The error of every kind of call.
async fn errors(log: &Log, at: Position) -> Vec<Error> {
    let archive = log.archive();
    vec![
        archive.check().await.unwrap_err(),
        archive.get("absent").await.unwrap_err(),
        archive.get(&log.name(1)).await.unwrap_err(),
        archive.list("record").await.unwrap_err(),
        archive.create("new", Bytes::new()).await.unwrap_err(),
        archive.put(&log.name(1), Bytes::new()).await.unwrap_err(),
        archive.delete(&log.name(1)).await.unwrap_err(),
        log.append(Position::START, "new".into()).await.unwrap_err(),
        log.append(at, "new".into()).await.unwrap_err(),
        log.next(Position::START).await.unwrap_err(),
        log.next(at).await.unwrap_err(),
        log.get(9).await.unwrap_err(),
        log.last_number().await.unwrap_err(),
        log.mend(Position::START, "new".into()).await.unwrap_err(),
        contents(log, Position::START).await.remove(0).unwrap_err(),
    ]
}

async fn an_archive_that_is_gone_is_never_taken_for_empty(place: Place) -> Result<()> {
    let log = place.open().log("record");
    let at = extend(&log, Position::START, &["one"]).await?[1];
    place.set_gone(true)?;
    let mut found = errors(&log, at).await;
    assert!(log.archive().problem().unwrap().contains("cannot be reached"));
    place.set_gone(false)?;
    log.archive().check().await?;
    assert_eq!((log.archive().problem(), contents(&log, Position::START).await), (None, vec![Ok("one".into())]));

    for name in [MARKER, &log.name(1)] {
        place.remove(name).await?;
    }
    found.extend(errors(&log, at).await);
    assert!(found.iter().all(|error| matches!(error, Error::Unreachable(_))), "{found:#?}");
    Ok(())
}

async fn another_clusters_archive_is_refused_and_left_alone(place: Place) -> Result<()> {
    let (own, other) = (place.open().log("record"), place.open_with(Key([8; 32])));
    let at = extend(&own, Position::START, &["one"]).await?[1];
    let mut found = errors(&other.log("record"), at).await;
    found.push(other.establish().await.unwrap_err());
    place.remove(MARKER).await?;
    found.push(other.establish().await.unwrap_err());
    assert!(found.iter().all(|it| matches!(it, Error::Refused(why) if why.contains("another cluster"))), "{found:#?}");
    own.archive().establish().await?;
    assert_eq!(contents(&own, Position::START).await, [Ok("one".into())]);
    Ok(())
}

async fn damage_is_noticed_and_mended(place: Place) -> Result<()> {
    let log = place.open().log("record");
    let at = extend(&log, Position::START, &["one", "two", "three"]).await?;
    let (name, sound) = (log.name(2), place.raw(&log.name(2)).await?);
    let flipped = (0..sound.len()).step_by(7).map(|at| [&sound[..at], &[!sound[at]], &sound[at + 1..]].concat());
    let others =
        [vec![], sound[..sound.len() - 1].to_vec(), [&sound[..], b"x"].concat(), place.raw(&log.name(3)).await?];
    let damaged = Error::Damaged { name: name.clone() };
    for bytes in flipped.chain(others) {
        place.replace(&name, bytes).await?;
        assert_eq!(contents(&log, Position::START).await, [Ok("one".into()), Err(damaged.clone())]);
        assert_eq!(log.next(at[1]).await, Err(damaged.clone()));
        assert_eq!(log.append(at[2], "four".into()).await, Err(damaged.clone()));
    }
    assert_eq!(log.mend(at[1], "two".into()).await?, at[2]);
    assert_eq!(log.mend(at[1], "other".into()).await, Err(Error::Lacks { number: 2 }));
    assert_eq!(contents(&log, at[1]).await, [Ok("two".into()), Ok("three".into())]);

    log.archive().create("a", "secret".into()).await?;
    log.archive().create("b", "other".into()).await?;
    place.replace("b", place.raw("a").await?).await?;
    assert_eq!(log.archive().get("b").await, Err(Error::Damaged { name: "b".into() }));
    Ok(())
}

async fn a_log_that_went_back_or_took_another_course_is_noticed(place: Place) -> Result<()> {
    let (log, long) = (place.open().log("record"), "long".repeat(10_000));
    let at = extend(&log, Position::START, &["one", &long]).await?;
    log.confirm(at[2]).await?;
    place.remove(&log.name(2)).await?;
    for other_course in [&[][..], &[&long[1..], "three"]] {
        extend(&log, at[1], other_course).await?;
        let lacks = Error::Lacks { number: 2 };
        assert_eq!(log.next(at[2]).await, Err(lacks.clone()));
        assert_eq!(log.append(at[2], "three".into()).await, Err(lacks.clone()));
        assert_eq!(contents(&log, at[2]).await, [Err(lacks)]);
        assert_eq!(log.last_number().await?, 1 + other_course.len() as u64);
    }
    Ok(())
}

async fn the_last_entry_is_found_past_holes(place: Place) -> Result<()> {
    let log = place.open().log("record");
    assert_eq!((log.last_number().await?, contents(&log, Position::START).await), (0, vec![]));
    extend(&log, Position::START, &["one", "two", "three"]).await?;
    place.remove(&log.name(2)).await?;
    assert_eq!(contents(&log, Position::START).await, [Ok("one".into()), Err(Error::Lacks { number: 2 })]);
    let numbers = [3, 999, 1000, 1001, 999_999, 1_000_000, 123_456_789_012];
    for number in &numbers[1..] {
        log.mend(Position { number: number - 1, hash: [1; 32] }, "later".into()).await?;
    }
    for number in numbers.into_iter().rev() {
        assert_eq!(log.last_number().await?, number);
        place.remove(&log.name(number)).await?;
    }
    Ok(())
}

async fn a_damaged_marker_is_mended_only_by_its_own_cluster(place: Place) -> Result<()> {
    let sound = place.raw(MARKER).await?;
    place.replace(MARKER, sound[1..].to_vec()).await?;
    assert_eq!(place.open_with(Key([8; 32])).check().await, Err(Error::Damaged { name: MARKER.into() }));
    place.open().check().await?;
    assert_eq!(place.raw(MARKER).await?, sound);
    Ok(())
}

async fn a_roll_call_finds_only_a_node_that_still_runs(place: Place) -> Result<()> {
    let (node, caller) = (place.open(), place.open());
    let answer = async {
        loop {
            match node.hear_roll_call().await? {
                Some(number) => return node.answer_roll_call(&number, "n2").await,
                None => tokio::time::sleep(std::time::Duration::from_millis(10)).await,
            }
        }
    };
    assert_eq!(tokio::try_join!(caller.call_roll(), answer)?.0.unwrap(), "n2");
    assert_eq!(caller.call_roll().await?, None);
    Ok(())
}

async fn a_pack_gives_any_range_of_a_part_as_it_was_written_or_not_at_all(place: Place) -> Result<()> {
    const BLOCK: u64 = 64 << 10;
    let (packs, mut parts, mut offset) = (place.open().packs()?, Vec::new(), 0);
    for (nth, bytes) in [1, 0, BLOCK, 5_000_000, BLOCK + 1].into_iter().enumerate() {
        let text = (0..).flat_map(|number: u32| format!("secret {number}").into_bytes());
        parts.push((Part { id: [nth as u8; 32], offset, bytes }, Bytes::from_iter(text.take(bytes as usize))));
        offset = parts[nth].0.end();
    }
    packs
        .create("a/1", parts.iter().map(|(part, bytes)| (part.id, bytes.clone())).collect(), Default::default())
        .await?;
    assert!(packs.create("a/1", vec![([9; 32], "other".into())], Default::default()).await.is_err());
    for (part, bytes) in &parts {
        for start in [0, part.bytes / BLOCK * BLOCK] {
            assert!(packs.read("a/1", *part, start..part.bytes).await? == bytes[start as usize..]);
        }
    }
    let raw = place.raw("files/a/1").await?;
    assert!(raw.len() as u64 == offset && !raw.windows(6).any(|bytes| bytes == b"secret"));

    let (large, sealed_block) = (parts[3].0, BLOCK as usize + 16);
    let is_damaged = async || packs.read("a/1", large, 0..1).await.is_err_and(|error| error.is_damaged_pack());
    let (start, mut flipped, mut swapped) = (large.offset as usize, raw.clone(), raw.clone());
    flipped[start + 9] ^= 1;
    swapped[start..start + 2 * sealed_block].rotate_left(sealed_block);
    for altered in [flipped, swapped, raw[..start + 9].into(), raw[..9].into()] {
        place.replace("files/a/1", altered).await?;
        assert!(is_damaged().await);
    }
    packs.delete("a/1").await?;
    assert!(is_damaged().await && !packs.exists("a/1").await?);
    place.set_gone(true)?;
    assert!(!is_damaged().await && packs.exists("a/1").await.is_err());
    Ok(())
}
