//! A link that is steady, and far narrower than the usual.

use archive::{Appended, Fault, Memory, Packs, Part, Position};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use std::time::Duration;
use tokio::time::Instant;

const MIB: usize = 1 << 20;

fn behind(bytes_a_second: u32) -> Memory {
    let memory = Memory::new();
    memory.set(Fault::Narrow(bytes_a_second));
    memory
}

/// Begins twelve uploads of 8 MiB at once, and gives whether each succeeded, and after how many seconds it ended.
async fn upload_twelve(packs: &Packs, folder: &str) -> Vec<(bool, u64)> {
    let (began, bytes) = (Instant::now(), Bytes::from(vec![1; 8 * MIB]));
    let upload = async |nth| {
        let created =
            packs.create(&format!("{folder}/{nth}"), vec![([0; 32], bytes.clone())], Default::default()).await;
        (created.is_ok(), began.elapsed().as_secs())
    };
    join_all((0..12).map(upload)).await
}

#[tokio::test(start_paused = true)]
async fn packs_that_share_a_narrow_link_are_written_and_read_at_the_first_try() {
    let packs = behind(1 << 20).archive().packs().unwrap();
    assert!(upload_twelve(&packs, "a").await.iter().all(|(is_done, _)| *is_done));
    let part = Part { id: [0; 32], offset: 0, bytes: 8 * MIB as u64 };
    let reads = try_join_all((0..12).map(|_| packs.read("a/0", part, 0..4 * MIB as u64))).await.unwrap();
    assert!(reads.iter().all(|read| *read == vec![1; 4 * MIB]));
}

#[tokio::test(start_paused = true)]
async fn packs_that_have_crowded_each_other_take_turns_until_the_link_is_wide_again() {
    let memory = behind(1 << 20);
    let packs = memory.archive().packs().unwrap();
    upload_twelve(&packs, "a").await;
    assert_eq!(upload_twelve(&packs, "b").await[0], (true, 8));
    memory.set(Fault::Slow(Duration::from_secs(1)));
    upload_twelve(&packs, "c").await;
    assert_eq!(upload_twelve(&packs, "d").await, [(true, 2); 12]);
}

#[tokio::test(start_paused = true)]
async fn packs_that_stand_still_are_given_up_and_so_are_those_that_wait_behind_them() {
    let packs = behind(1).archive().packs().unwrap();
    assert_eq!(upload_twelve(&packs, "a").await, [(false, 18); 12]);
    assert_eq!(upload_twelve(&packs, "b").await, [(false, 42); 12]);
}

#[tokio::test(start_paused = true)]
async fn a_large_entry_crosses_a_narrow_link_both_ways_and_is_no_problem() {
    let (log, content) = (behind(200_000).archive().log("record"), Bytes::from(vec![1; 20 * MIB]));
    assert!(matches!(log.append(Position::START, content.clone()).await, Ok(Appended::Done(_))));
    assert_eq!(log.archive().problem(), None);
    assert!(log.get(1).await.unwrap().unwrap().content == content);
}

#[tokio::test(start_paused = true)]
async fn an_entry_whose_progress_a_buffer_hides_gets_more_time_at_each_try() {
    let log = behind(100_000).archive().log("record");
    let append = async || log.append(Position::START, vec![1; 3 * MIB].into()).await.is_ok();
    assert_eq!([append().await, append().await, append().await], [false, false, true]);
}
