//! Faults that only some places can be given.

use crate::places::{KEY, Place, settings};
use crate::suite::extend;
use anyhow::Result;
use archive::{Appended, Archive, Error, Fault, Location, Memory, Part, Position};
use futures::FutureExt;
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::time::Duration;

#[tokio::test]
async fn an_append_whose_reply_was_lost_is_done_when_it_is_repeated() -> Result<()> {
    let memory = Memory::new();
    let log = memory.archive().log("record");
    let at = extend(&log, Position::START, &["one"]).await?[1];
    memory.set(Fault::LosesReplies);
    assert!(matches!(log.append(at, "two".into()).await, Err(Error::Unreachable(_))));
    memory.set(Fault::None);
    let landed = log.next(at).await?.unwrap();
    assert_eq!(log.append(at, "two".into()).await?, Appended::Done(landed.position));
    assert_eq!(log.archive().problem(), None);
    Ok(())
}

#[tokio::test]
async fn a_store_that_ignores_conditional_writes_gets_no_entry_and_becomes_no_archive() -> Result<()> {
    let memory = Memory::new();
    memory.set(Fault::IgnoresConditions);
    let log = memory.archive().log("record");
    let refusal = log.append(Position::START, "one".into()).await.unwrap_err();
    assert!(matches!(&refusal, Error::Refused(why) if why.contains("conditional writes")), "{refusal}");
    assert_eq!(log.archive().create("a", "one".into()).await, Err(refusal.clone()));
    assert_eq!((log.last_number().await?, log.archive().problem()), (0, Some(refusal.to_string())));
    memory.remove("ledgerproof-archive");
    assert_eq!(log.archive().establish().await, Err(refusal));
    assert!(!log.archive().is_established().await?);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_slow_archive_is_named_and_one_that_hangs_is_given_up() -> Result<()> {
    let memory = Memory::new();
    let archive = memory.archive();
    memory.set(Fault::Slow(Duration::from_secs(5)));
    archive.put("a", "one".into()).await?;
    assert!(archive.problem().unwrap().contains("is slow"));
    memory.set(Fault::Slow(Duration::from_secs(3600)));
    assert!(archive.get("a").await.unwrap_err().to_string().contains("does not answer"));
    memory.set(Fault::None);
    archive.check().await?;
    assert_eq!(archive.problem(), None);
    Ok(())
}

#[tokio::test]
async fn a_folder_that_is_absent_is_made_only_by_establishing_it() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let archive = Archive::open(&Location::Folder(dir.path().join("absent")), KEY)?;
    assert!(matches!(archive.put("a", "one".into()).await, Err(Error::Unreachable(_))));
    assert!(!archive.is_established().await? && !dir.path().join("absent").exists());
    Ok(archive.establish().await?)
}

#[tokio::test]
async fn what_is_written_in_a_folder_is_as_open_as_the_folder() -> Result<()> {
    let dir = tempfile::tempdir()?;
    std::fs::set_permissions(&dir, PermissionsExt::from_mode(0o770))?;
    let archive = Archive::open(&Location::Folder(dir.path().into()), KEY)?;
    archive.establish().await?;
    archive.create("a/b", "one".into()).await?;
    let modes = ["a", "a/b"].map(|name| dir.path().join(name).metadata().unwrap().mode() & 0o777);
    assert_eq!((modes, std::fs::read_dir(dir.path().join("a"))?.count()), ([0o770, 0o660], 1));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs minio"]
async fn a_bucket_says_what_is_wrong_with_its_name_or_keys() -> Result<()> {
    let place = Place::bucket().await?;
    let Place::Bucket { proxy, .. } = &place else { unreachable!() };
    let right = || settings(proxy.address);
    for (location, settings, expected) in [
        ("s3://absent/a/b", right(), "NoSuchBucket"),
        ("s3://books/a/b", right().with_secret_access_key("mistyped"), "SignatureDoesNotMatch"),
    ] {
        let archive = Archive::open_with(&location.parse().unwrap(), KEY, settings)?;
        let error = archive.is_established().await.unwrap_err().to_string();
        assert!(error.contains(location) && error.contains(expected) && !error.contains('<'), "{error}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_listing_has_time_for_each_of_its_pages() {
    let memory = Memory::new();
    (0..12_000).for_each(|nth| memory.replace(&format!("many/{nth}"), "x".into()));
    memory.set(Fault::Slow(Duration::from_secs(1)));
    assert_eq!(memory.archive().list("many").await.map(|names| names.len()), Ok(12_000));
}

async fn answer(archive: &archive::Archive) -> archive::Result<()> {
    archive.answer_roll_call(&archive.hear_roll_call().await?.expect("a call"), "n2").await
}

/// The leader's next request may begin after 1 s and counts as slow after 2 more. Then the others must hear of it.
#[tokio::test(start_paused = true)]
async fn a_roll_call_lasts_until_a_member_with_the_slowest_requests_stands_in_for_the_leader() {
    let memory = Memory::new();
    let (archive, slow) = (memory.archive(), memory.view());
    slow.set(Fault::Slow(Duration::from_millis(9900)));
    let stand_in = async {
        tokio::time::sleep(Duration::from_secs(5)).await;
        answer(&slow.archive()).await
    };
    assert_eq!(tokio::join!(archive.call_roll(), stand_in), (Ok(Some("n2".into())), Ok(())));
}

#[tokio::test(start_paused = true)]
async fn two_roll_calls_at_once_both_find_the_node_that_answers_the_later() {
    let archive = Memory::new().archive();
    let node = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        answer(&archive).await
    };
    let found = Ok(Some("n2".into()));
    assert_eq!(tokio::join!(archive.call_roll(), archive.call_roll(), node), (found.clone(), found, Ok(())));
}

#[tokio::test(start_paused = true)]
async fn an_object_that_keeps_failing_while_others_are_read_is_neither_damaged_nor_absent() -> Result<()> {
    let memory = Memory::new();
    let (archive, log) = (memory.archive(), memory.archive().log("record"));
    let at = extend(&log, Position::START, &["one"]).await?[1];
    let (packs, part) = (archive.packs()?, Part { id: [1; 32], offset: 0, bytes: 3 });
    packs.create("a/1", vec![(part.id, "one".into())], Default::default()).await?;
    archive.reserve_packs("trial", ["a/1".into()].into()).await?;
    let stored = memory.raw(&log.name(1));
    for name in [&log.name(1), "files/a/1", "rehearsals/trial/reserved", "moved-to"] {
        memory.withhold(name, ErrorKind::Other);
    }
    for error in [
        log.confirm(at).await.err(),
        log.get(1).await.err(),
        log.mend(Position::START, "other".into()).await.err(),
        packs.read("a/1", part, 0..3).await.err(),
        packs.exists("a/1").await.err(),
        packs.reserved().await.err(),
        archive.moved_to().await.err(),
    ] {
        assert!(matches!(&error, Some(error @ Error::Unreadable { .. }) if error.may_pass()), "{error:?}");
    }
    assert_eq!((log.archive().problem(), memory.raw(&log.name(1))), (None, stored));

    // The operator gives it up.
    memory.replace(&log.name(1), Default::default());
    assert_eq!(log.confirm(at).await, Err(Error::Damaged { name: log.name(1) }));
    log.mend(Position::START, "one".into()).await?;
    Ok(log.confirm(at).await?)
}

#[tokio::test(start_paused = true)]
async fn a_marker_or_probe_that_keeps_failing_is_written_again() -> Result<()> {
    let memory = Memory::new();
    memory.archive().check().await?;
    memory.withhold("ledgerproof-archive", ErrorKind::Other);
    memory.archive().check().await?;
    memory.withhold("probe", ErrorKind::Other);
    assert!(memory.archive().check().await.is_err_and(|error| error.may_pass()));
    Ok(memory.archive().check().await?)
}

#[tokio::test(start_paused = true)]
async fn an_answer_to_a_roll_call_that_cannot_be_read_does_not_pass_for_silence() {
    let memory = Memory::new();
    let archive = memory.archive();
    let node = async {
        tokio::time::sleep(Duration::from_millis(1100)).await;
        answer(&archive).await.unwrap();
        memory.withhold("roll-call-answer", ErrorKind::Other);
    };
    assert!(matches!(tokio::join!(archive.call_roll(), node).0, Err(Error::Unreadable { .. })));
    // It does not stand in the way of the next.
    assert_eq!(archive.call_roll().await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn an_object_that_fails_briefly_or_is_forbidden_throttled_or_slow_is_not_damaged() -> Result<()> {
    let memory = Memory::new();
    let archive = memory.archive();
    archive.put("a", "one".into()).await?;
    for error in [ErrorKind::PermissionDenied, ErrorKind::ResourceBusy, ErrorKind::TimedOut] {
        memory.withhold("a", error);
        assert!(matches!(archive.get("a").await, Err(Error::Unreachable(_))), "{error}");
    }
    let read_until = async |change: &dyn Fn()| {
        memory.withhold("a", ErrorKind::Other);
        tokio::join!(archive.get("a"), tokio::time::sleep(Duration::from_secs(3)).map(|()| change())).0
    };
    assert_eq!(read_until(&|| memory.replace("a", memory.raw("a"))).await, Ok(Some("one".into())));
    assert!(matches!(read_until(&|| memory.set(Fault::Gone)).await, Err(Error::Unreachable(_))));
    Ok(())
}

#[tokio::test]
async fn a_pack_that_meets_itself_is_stored_and_one_that_meets_another_is_not() -> Result<()> {
    let memory = Memory::new();
    let packs = memory.archive().packs()?;
    memory.set(Fault::LosesReplies);
    packs.create("a", vec![([1; 32], "one".into())], Default::default()).await.unwrap_err();
    memory.set(Fault::None);
    packs.create("a", vec![([1; 32], "one".into())], Default::default()).await?;
    assert_eq!(packs.problem(), None);
    packs.create("a", vec![([2; 32], "two".into())], Default::default()).await.unwrap_err();
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_write_that_was_only_slow_costs_the_next_no_probe() -> Result<()> {
    let memory = Memory::new();
    let archive = memory.archive();
    memory.set(Fault::Slow(Duration::from_millis(3500)));
    archive.put("a", "one".into()).await?;
    let before = memory.requests();
    archive.put("a", "two".into()).await?;
    assert_eq!(memory.requests() - before, 2);
    Ok(())
}
