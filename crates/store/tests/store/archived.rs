//! Stores beside an archive.

use crate::cluster::{Cluster, listing, nodes_of, noise, until, zones_of};
use archive::{Archive, Fault, Memory};
use bytes::Bytes;
use corvid::{Header, Height};
use ledger::{Command, CopyName, File, FileId, Grant, Loss, RecordStep, Segment, Summary, Task, Work};
use std::{fs, time::Duration};
use store::{Chore, Priority};

pub const STORES: [&str; 3] = ["n1", "n2", "n3"];
pub const BYTES: usize = 300_000;

impl Cluster {
    /// Its ledger has a record, and eight ranges to store.
    pub async fn beside(archive: Archive, cache_bytes: Option<u64>) -> Self {
        Self::of_beside(&STORES, archive, cache_bytes).await
    }

    async fn of_beside(names: &[&str], archive: Archive, cache_bytes: Option<u64>) -> Self {
        let cluster = Self::with(names, move |config| {
            (config.archive, config.cache_bytes) = (Some(archive.clone()), cache_bytes);
            (config.slack, config.pack_retention) = (crate::cluster::PATIENCE, Duration::ZERO);
        });
        let cluster = cluster.await;
        let (voters, above) = Default::default();
        cluster.ledger.apply(Command::Record(RecordStep::Begin { entry: 1, generation: 1, voters, above })).unwrap();
        let (checkpoints, cuts) = (vec![checkpoint(512)], (1..8).map(|nth| nth * 64).collect());
        cluster.ledger.apply(Command::Settle { checkpoints, cuts }).unwrap();
        cluster
    }

    /// Stores the next range, or what `task` names, as a segment whose events are `bytes`. Returns their file.
    pub async fn store_segment(&self, task: Option<Task>, bytes: &Bytes) -> FileId {
        let grant = Grant::acquire(self.ledger_of("n1"), task).await.unwrap();
        let (records, events) = (grant.next_name(), grant.next_name());
        let files = self.store("n1").put(vec![(records, noise(9)), (events, bytes.clone())], Priority::Bulk).await;
        let (Task::Range(span) | Task::Rewrite(span)) = grant.lease().task else { unreachable!() };
        let summary = Summary::of(headers(span.end)[span.start as usize..].iter().map(|it| (it, 0, it.content_hash)));
        let decoding = ledger::Decoding { outcomes: events, decoded: 0, no_abi: 0, failed: 0, legs: None };
        let decodings = [(Default::default(), decoding)].into();
        let segments = vec![Segment { summary: summary.unwrap(), records, events, decodings, index: None, legs: None }];
        let work = match grant.lease().task {
            Task::Rewrite(_) => Work::Rewrite(segments),
            _ => Work::Range { through: span.end, segments, checkpoints: vec![checkpoint(span.end)], gaps: Vec::new() },
        };
        grant.commit(files.unwrap(), work).await.unwrap();
        events
    }

    /// Any file that is not of a segment ranks as an index.
    async fn store_index(&self, writer: &str, bytes: Bytes) -> File {
        let grant = self.grant(writer).await;
        let index = self.store(writer).put(vec![(grant.next_name(), bytes)], Priority::Bulk).await.unwrap().remove(0);
        grant.commit(vec![index.clone()], listing(&index)).await.unwrap();
        index
    }

    /// Makes every disk seem all but full, with sparse files that stay for as long as the lease that this returns.
    async fn fill_disks(&mut self) -> Grant {
        self.start("w1").await;
        let grant = self.grant("w1").await;
        for store in STORES.iter().cycle().take(300) {
            fs::File::create(self.path(&(*store).into(), grant.next_name())).unwrap().set_len(1 << 40).unwrap();
        }
        self.restart_with_cache(None).await;
        let has_swept = |name: &&str| self.view().nodes.get(&(*name).into()).unwrap().capacity_bytes > Some(100 << 40);
        until("the stores have seen those files", || STORES.iter().all(has_swept)).await;
        grant
    }

    pub fn pack_of(&self, file: FileId) -> String {
        self.pack_named(self.file(file).archived.unwrap().pack)
    }

    fn pack_named(&self, pack: CopyName) -> String {
        format!("files/{}/{pack}", self.view().pack_folder(pack).unwrap().name())
    }

    pub fn record(&self) {
        self.ledger.apply(Command::Record(RecordStep::Cut(Default::default()))).unwrap();
        let cut = self.view().record.cuts().next_back().unwrap();
        self.ledger.apply(Command::Record(RecordStep::Recorded(cut))).unwrap();
    }

    pub async fn until_safe(&self) {
        until("every file is in the archive and has its copies", || {
            let inventory = self.view().inventory();
            inventory.unarchived.is_empty() && inventory.under_replicated == 0
        })
        .await;
    }

    async fn destroy_local_copies(&self, file: &File) {
        file.copies.iter().for_each(|copy| fs::remove_file(self.path(&copy.node, copy.name)).unwrap());
        self.check().await;
        let are_unlisted = || self.file(file.id).copies.iter().all(|copy| !file.copies.contains(copy));
        until("the copies are reported lost", are_unlisted).await;
    }

    pub async fn check(&self) -> store::CheckReport {
        store::check(&*self.ledger, &self.peers()).await.unwrap()
    }
}

fn headers(end: Height) -> Vec<Header> {
    let next = |last: &Header| Some(Header { height: last.height + 1, parent: last.hash(), ..Header::default() });
    std::iter::successors(Some(Header::default()), next).take(end as usize).collect()
}

fn checkpoint(end: Height) -> corvid::Checkpoint {
    corvid::Checkpoint::sign(&crate::cluster::chain_key(), 0, end - 1, headers(end)[end as usize - 1].hash())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bucket_stands_in_for_a_store_and_while_it_is_gone_a_store_stands_in_for_it() {
    let bucket = Memory::new();
    let cluster = Cluster::beside(bucket.archive(), None).await;
    let direct = cluster.file(cluster.store_segment(None, &noise(BYTES)).await);
    assert!(direct.copies.len() == 2 && direct.is_in_bucket());

    bucket.set(Fault::Gone);
    let local = cluster.file(cluster.store_segment(None, &noise(BYTES)).await);
    assert!(local.copies.len() == 3 && local.archived.is_none());
    bucket.set(Fault::None);
    cluster.until_safe().await;
    let report = cluster.check().await;
    assert!(report.is_clean() && report.archive.copies == report.files, "{report:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_archive_and_the_stores_mend_each_other_and_a_last_copy_that_comes_right_counts_again() {
    let (folder, bytes) = (Memory::like_a_folder(), noise(BYTES + 1));
    let cluster = Cluster::beside(folder.archive(), None).await;
    let id = cluster.store_segment(None, &noise(BYTES)).await;
    assert_eq!(cluster.file(id).copies.len(), 2);
    cluster.destroy_local_copies(&cluster.file(id)).await;
    cluster.until_safe().await;

    let first = cluster.pack_of(id);
    folder.damage(&first);
    cluster.check().await;
    cluster.until_safe().await;
    assert_ne!(cluster.pack_of(id), first);

    let id = cluster.store_segment(None, &bytes).await;
    let whole = folder.raw(&cluster.pack_of(id));
    // No store may hand on a copy while the others are destroyed.
    let drain = |draining| STORES.map(|it| cluster.ledger.apply(Command::SetDraining { node: it.into(), draining }));
    _ = drain(true);
    cluster.destroy_local_copies(&cluster.file(id)).await;
    folder.remove(&cluster.pack_of(id));
    assert!(cluster.store("n1").read_all(&cluster.file(id)).await.is_err());
    until("the file is lost", || cluster.view().file_loss(id) == Some(Loss::Destroyed)).await;
    folder.replace(&cluster.pack_of(id), whole);
    _ = drain(false);
    cluster.until_safe().await;
    assert_eq!(cluster.store("n1").read_all(&cluster.file(id)).await.unwrap(), bytes);
}

#[tokio::test(flavor = "multi_thread")]
async fn after_the_record_is_mended_history_counts_as_archived_only_once_its_packs_are_there() {
    let folder = Memory::like_a_folder();
    let cluster = Cluster::beside(folder.archive(), None).await;
    let id = cluster.store_segment(None, &noise(BYTES)).await;
    cluster.store_segment(None, &noise(BYTES + 1)).await;
    cluster.record();
    let lost = cluster.pack_of(id);
    folder.remove(&lost);
    cluster.ledger.apply(Command::Record(RecordStep::Mend)).unwrap();
    until("no block is missing", || {
        cluster.record();
        cluster.view().unarchived_blocks() == 0
    })
    .await;
    assert_ne!(cluster.pack_of(id), lost);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_is_short_of_room_evicts_only_what_it_has_read_back_and_every_range_still_reads() {
    let bucket = Memory::new();
    let cluster = Cluster::beside(bucket.archive(), Some(3 * BYTES as u64)).await;
    let mut files = Vec::new();
    for nth in 0..8 {
        files.push((cluster.store_segment(None, &noise(BYTES + nth)).await, noise(BYTES + nth)));
        if let [(coldest, _)] = files[..] {
            bucket.damage(&cluster.pack_of(coldest));
        }
    }
    let are_eased = || cluster.view().inventory().usage.values().all(|usage| usage.bytes < 3 * BYTES as u64);
    until("the stores have room again", are_eased).await;
    assert!(files.iter().any(|(id, _)| cluster.file(*id).copies.is_empty()));
    let view = cluster.view();
    assert!(view.log.segments.values().all(|it| !cluster.file(it.records).copies.is_empty()), "records go last");
    for (id, bytes) in files {
        assert!(!store::holders(&cluster.view().nodes, &cluster.file(id)).is_empty());
        for range in [0..1, 65_535..65_537, 70_000..BYTES - 1, BYTES - 1..bytes.len(), 0..bytes.len()] {
            let read = cluster.store("n2").read(&cluster.file(id), range.start as u64..range.end as u64).await;
            assert!(read.unwrap() == bytes[range]);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backfill_that_will_not_fit_twice_is_written_to_one_store_beside_the_bucket() {
    let bucket = Memory::new();
    let cluster = Cluster::beside(bucket.archive(), Some(5 * BYTES as u64)).await;
    cluster.store_segment(None, &noise(BYTES)).await;
    let file = cluster.file(cluster.store_segment(None, &noise(BYTES + 1)).await);
    assert!(nodes_of(&file) == ["n1"] && file.is_in_bucket(), "{file:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_interim_file_goes_only_to_the_bucket_and_its_writer_unless_the_bucket_is_gone() {
    let bucket = Memory::new();
    let cluster = Cluster::beside(bucket.archive(), None).await;
    let put = async || {
        let grant = cluster.grant("n2").await;
        let file = cluster.store("n2").put_interim(vec![(grant.next_name(), noise(BYTES))]).await.unwrap().remove(0);
        grant.commit(vec![file.clone()], listing(&file)).await.map(|()| file).unwrap()
    };
    let file = put().await;
    assert!(nodes_of(&file) == ["n2"] && file.is_in_bucket(), "{file:?}");
    bucket.set(Fault::Gone);
    assert_eq!(put().await.copies.len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_with_room_fetches_the_files_for_which_their_homes_have_none() {
    let bucket = Memory::new();
    let mut cluster = Cluster::beside(bucket.archive(), Some(0)).await;
    for nth in 0..8 {
        cluster.store_segment(None, &noise(BYTES + nth)).await;
    }
    until("all are evicted", || cluster.view().inventory().uncached.len() == 16).await;
    cluster.set_cache(None);
    cluster.start("n4").await;
    until("all are fetched", || cluster.view().inventory().uncached.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_whose_cache_is_small_leaves_both_copies_to_stores_that_can_keep_them() {
    let bucket = Memory::new();
    let mut cluster = Cluster::beside(bucket.archive(), None).await;
    cluster.kill("n1").await;
    cluster.set_cache(Some(1000));
    cluster.start("n1").await;
    until("it has told its cache", || cluster.view().nodes.iter().any(|node| node.cache_bytes.is_some())).await;
    let file = cluster.file(cluster.store_segment(None, &noise(BYTES)).await);
    assert!(["n2", "n3"].iter().all(|store| nodes_of(&file).contains(store)), "{file:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_last_copy_is_read_back_once_over_a_narrow_link_and_then_evicted() {
    let (bucket, bytes) = (Memory::new(), noise(4 * BYTES));
    let mut cluster = Cluster::beside(bucket.archive(), None).await;
    let id = cluster.store_segment(None, &bytes).await;
    for other in ["n2", "n3"] {
        cluster.kill(other).await;
    }
    bucket.set(Fault::Narrow(100_000));
    cluster.restart_with_cache(Some(0)).await;
    until("it is evicted", || !nodes_of(&cluster.file(id)).contains(&"n1")).await;
    assert!(bucket.bytes_read() < 3 * bytes.len(), "only the scrubber may read it too");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_eviction_frees_room_as_it_goes() {
    let bucket = Memory::new();
    let mut cluster = Cluster::beside(bucket.archive(), None).await;
    for nth in 0..100 {
        cluster.store_index("n1", noise(BYTES + nth)).await;
    }
    cluster.until_safe().await;
    for other in ["n2", "n3"] {
        cluster.kill(other).await;
    }
    bucket.set(Fault::Slow(Duration::from_secs(1)));
    cluster.restart_with_cache(Some(0)).await;
    let kept = || cluster.view().files.all().values().filter(|file| nodes_of(file).contains(&"n1")).count();
    until("some are evicted", || kept() < 100).await;
    assert!(kept() > 0, "all waited for the last");
}

#[tokio::test(flavor = "multi_thread")]
async fn backfill_waits_for_room_and_leaves_the_last_of_it_to_the_tip() {
    let bucket = Memory::new();
    let mut cluster = Cluster::beside(bucket.archive(), None).await;
    let ballast = cluster.fill_disks().await;
    let bytes = noise(BYTES);
    let mut backfill = std::pin::pin!(cluster.store_segment(None, &bytes));
    assert!(tokio::time::timeout(Duration::from_secs(1), &mut backfill).await.is_err());
    cluster.store("w1").put(vec![(ballast.next_name(), noise(BYTES))], Priority::Tip).await.unwrap();
    ballast.release().await;
    cluster.record();
    cluster.release_readers();
    backfill.await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_unlisted_copies_fill_evicts_and_waits_for_no_reader_who_can_turn_to_the_bucket() {
    let bucket = Memory::new();
    let mut cluster = Cluster::beside(bucket.archive(), None).await;
    let file = cluster.file(cluster.store_segment(None, &noise(BYTES)).await);
    let _ballast = cluster.fill_disks().await;
    until("its copies are deleted", || file.copies.iter().all(|it| !cluster.path(&it.node, it.name).exists())).await;
    assert!(cluster.view().files.reader_floor < cluster.view().files.last_unlisted);
    assert_eq!(cluster.store("n1").read_all(&file).await.unwrap(), noise(BYTES));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_copy_is_evicted_while_the_bucket_is_gone() {
    let bucket = Memory::new();
    let mut cluster = Cluster::beside(bucket.archive(), None).await;
    let id = cluster.store_segment(None, &noise(BYTES)).await;
    bucket.set(Fault::Gone);
    cluster.restart_with_cache(Some(0)).await;
    cluster.let_work(Duration::from_secs(5), &[Chore::Caching]).await;
    assert!(cluster.file(id).copies.len() >= 2);
    assert_eq!(cluster.store("n3").read_all(&cluster.file(id)).await.unwrap(), noise(BYTES));
    bucket.set(Fault::None);
    until("they are evicted", || cluster.file(id).copies.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_whose_holders_are_all_paused_is_read_from_the_archive() {
    let folder = Memory::like_a_folder();
    let mut cluster = Cluster::beside(folder.archive(), None).await;
    let file = cluster.file(cluster.store_segment(None, &noise(BYTES)).await);
    cluster.start("w1").await;
    let _paused = [cluster.pause("n1").await, cluster.pause("n2").await, cluster.pause("n3").await];
    assert!(cluster.store("w1").read_all(&file).await.unwrap() == noise(BYTES));
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_do_not_queue_behind_those_that_hang_in_the_bucket() {
    let bucket = Memory::new();
    let cluster = Cluster::beside(bucket.archive(), Some(0)).await;
    let id = cluster.store_segment(None, &noise(BYTES)).await;
    until("it is evicted", || cluster.file(id).copies.is_empty()).await;
    bucket.set(Fault::Slow(Duration::from_secs(3600)));
    let file = cluster.file(id);
    let (first, ..) = futures::future::select_all((0..200).map(|_| cluster.store("n1").read_all(&file))).await;
    assert!(first.as_ref().is_err_and(|error| error.to_string().ends_with("is slow")), "{first:?}");
}

/// It has one thread, so that no read goes on while those that have ended wait to be counted.
#[tokio::test]
async fn large_reads_take_turns_at_a_busy_bucket_for_as_long_as_that_takes() {
    let (bucket, bytes) = (Memory::new(), noise(2 * BYTES));
    let cluster = Cluster::beside(bucket.archive(), Some(0)).await;
    let id = cluster.store_segment(None, &bytes).await;
    until("it is evicted", || cluster.file(id).copies.is_empty()).await;
    bucket.set(Fault::Narrow(7 * bytes.len() as u32));
    let (file, began, read_before) = (cluster.file(id), std::time::Instant::now(), bucket.bytes_read());
    let finished = std::cell::Cell::new(0);
    let read = async |_| {
        let read = cluster.store("n1").read_all(&file).await;
        (read, bucket.bytes_read() - read_before - finished.replace(finished.get() + bytes.len()))
    };
    let (reads, under_way): (Vec<_>, Vec<_>) =
        futures::future::join_all((0..13 * 8).map(read)).await.into_iter().unzip();
    assert!(reads.into_iter().all(|read| read.unwrap() == bytes));
    assert!(began.elapsed() >= Duration::from_secs(13));
    assert!(under_way.iter().all(|&it| it <= 8 * bytes.len()), "only eight may be under way at once: {under_way:?}");
}

#[tokio::test]
async fn a_look_up_at_the_bucket_does_not_wait_for_the_small_reads_of_a_scan() {
    let (bucket, bytes) = (Memory::new(), noise(BYTES));
    let cluster = Cluster::beside(bucket.archive(), Some(0)).await;
    let id = cluster.store_segment(None, &bytes).await;
    until("it is evicted", || cluster.file(id).copies.is_empty()).await;
    bucket.set(Fault::Narrow(2_000_000));
    let (file, read_before) = (cluster.file(id), bucket.bytes_read());
    let mut scan = tokio::task::JoinSet::new();
    for _ in 0..200 {
        let (store, file) = (cluster.store("n1").clone(), file.clone());
        let read = async move { store.read(&file, 0..150_000).await };
        store::in_background(async { scan.spawn(store::with_callers_rank(read)) }).await;
    }
    scan.join_next().await;
    assert!(cluster.store("n1").read(&file, 200_000..200_100).await.unwrap() == bytes[200_000..200_100]);
    let begun = (bucket.bytes_read() - read_before) / 150_000;
    assert!(begun < 100, "it came after {begun} reads");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_refill_lists_its_copies_as_it_goes() {
    let bucket = Memory::new();
    let mut cluster = Cluster::of_beside(&["n1", "n2"], bucket.archive(), Some(0)).await;
    for nth in 0..60 {
        cluster.store_index("n1", noise(BYTES + nth)).await;
    }
    until("all are evicted", || cluster.view().inventory().uncached.len() == 60).await;
    bucket.set(Fault::Narrow(1_000_000));
    for name in ["n1", "n2"] {
        cluster.kill(name).await;
        cluster.unmount(name);
    }
    cluster.list_as_down("n2");
    cluster.set_cache(None);
    cluster.start("n1").await;
    let absent = || cluster.view().inventory().uncached.len();
    until("some are fetched", || absent() < 60).await;
    assert!(absent() > 0, "all waited for the last");
}

/// On one thread, a pause of the entry is one of the reads too, so it does not raise their count.
#[tokio::test]
async fn a_crowd_of_reads_on_a_narrow_link_leaves_room_for_the_record() {
    let (bucket, bytes) = (Memory::new(), noise(BYTES));
    let cluster = Cluster::beside(bucket.archive(), Some(0)).await;
    let id = cluster.store_segment(None, &bytes).await;
    until("it is evicted", || cluster.file(id).copies.is_empty()).await;
    bucket.set(Fault::Narrow(2_000_000));
    let (file, record, read_before) = (cluster.file(id), bucket.archive().log("record"), bucket.bytes_read());
    let reads = futures::future::try_join_all((0..200).map(|_| cluster.store("n1").read_all(&file)));
    tokio::select! {
        reads = reads => panic!("the reads ended first: {:?}", reads.map(drop)),
        appended = record.append(archive::Position::START, bytes) => assert!(appended.is_ok()),
    }
    let begun = (bucket.bytes_read() - read_before) / BYTES;
    assert!(begun < 64, "the entry shared the link with {begun} reads");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_index_that_no_store_has_takes_the_place_of_old_blocks() {
    let bucket = Memory::new();
    let mut cluster = Cluster::beside(bucket.archive(), Some(4 * BYTES as u64)).await;
    let drain = |draining| cluster.ledger.apply(Command::SetDraining { node: "n1".into(), draining }).unwrap();
    drain(true);
    let index = cluster.store_index("n2", noise(BYTES + 3)).await;
    drain(false);
    for nth in 0..3 {
        cluster.store_segment(None, &noise(BYTES + nth)).await;
    }
    for node in ["n2", "n3"] {
        cluster.kill(node).await;
        cluster.list_as_down(node);
    }
    for copy in &index.copies {
        let (node, incarnation) = (copy.node.clone(), copy.incarnation);
        cluster.ledger.apply(Command::Lose { node, incarnation, copies: vec![(index.id, copy.name)] }).unwrap();
    }
    until("the index is fetched", || nodes_of(&cluster.file(index.id)) == ["n1"]).await;
    let has_room = || cluster.view().inventory().usage[&ledger::NodeName::from("n1")].bytes < 7 * BYTES as u64 / 2;
    until("blocks are evicted", has_room).await;
    assert_eq!(nodes_of(&cluster.file(index.id)), ["n1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn indexes_and_records_take_the_room_for_two_zones_from_events_even_if_no_store_had_them() {
    // Each store has room for two segments' events, and there are eight.
    let bucket = Memory::new();
    let mut cluster = Cluster::of_beside(&["a1", "b1", "c1"], bucket.archive(), Some(3 * BYTES as u64)).await;
    cluster.start_with("n1", ledger::Roles { store: false, ..ledger::Roles::ALL }).await;
    for nth in 0..8 {
        cluster.store_segment(None, &noise(BYTES + nth)).await;
    }
    let is_spread = |file| zones_of(&cluster.file(file)).len() > 1;
    until("records are in two zones", || cluster.view().log.segments.values().all(|it| is_spread(it.records))).await;
    let index = cluster.store_index("n1", noise(BYTES + 9)).await;
    for copy in &index.copies {
        let (node, incarnation) = (copy.node.clone(), copy.incarnation);
        fs::remove_file(cluster.path(&node, copy.name)).unwrap();
        cluster.ledger.apply(Command::Lose { node, incarnation, copies: vec![(index.id, copy.name)] }).unwrap();
    }
    let usage = || cluster.view().inventory().usage.values().map(|usage| usage.bytes).max().unwrap();
    until("events have given way", || is_spread(index.id) && usage() < 5 * BYTES as u64 / 2).await;
    let shortfall = store::Shortfall::in_view(&cluster.view());
    assert!(shortfall.for_all > 16 * BYTES as u64 && shortfall.for_indexes == 0, "{shortfall:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pack_goes_only_once_no_commit_reader_or_record_can_list_it_and_never_if_it_is_a_strangers() {
    let bucket = Memory::new();
    let cluster = Cluster::beside(bucket.archive(), None).await;
    let replaced = cluster.pack_of(cluster.store_segment(None, &noise(BYTES)).await);
    let slow = cluster.grant("n1").await;
    let written = cluster.store("n1").put(vec![(slow.next_name(), noise(BYTES))], Priority::Bulk).await.unwrap();
    let uncommitted = cluster.pack_named(written[0].id);
    let strangers = format!("{}/1-0", replaced.rsplit_once('/').unwrap().0);
    bucket.replace(&strangers, "of no lease that this ledger gave".into());
    let id = cluster.store_segment(Some(Task::Rewrite(corvid::Span::new(0, 64))), &noise(BYTES)).await;

    // Each loss of the newest pack is found by a new round of collection.
    let let_rounds_pass = async || {
        for _ in 0..2 {
            cluster.release_readers();
            let pack = cluster.pack_of(id);
            bucket.remove(&pack);
            until("it is uploaded again", || cluster.pack_of(id) != pack).await;
        }
    };
    let_rounds_pass().await;
    assert!(bucket.contains(&replaced), "the record still lists it");
    cluster.record();
    let_rounds_pass().await;
    until("the replaced pack is deleted", || !bucket.contains(&replaced)).await;
    assert!(bucket.contains(&uncommitted) && bucket.contains(&strangers));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pack_with_an_earlier_file_of_entries_is_kept() {
    use ledger::workpapers::{Append, Change};
    let bucket = Memory::new();
    let cluster = Cluster::beside(bucket.archive(), None).await;
    let author =
        ledger::User { name: "ann".into(), role: ledger::Role::Admin, funds: None, token_hash: Default::default() };
    cluster.ledger.apply(Command::PutUser(author.clone())).unwrap();
    let mut packs = Vec::new();
    for extends_last in [false, true] {
        cluster.record();
        let grant = Grant::acquire(cluster.ledger_of("n1"), Some(Task::Workpapers)).await.unwrap();
        let (after, part, author) = (cluster.view().recorded_workpapers(), grant.next_name(), author.clone());
        let files = cluster.store("n1").put(vec![(part, noise(9))], Priority::Bulk).await.unwrap();
        let (digest, topics, last_break, attachments, gives_up, gives_up_attachments) = Default::default();
        let append = Append {
            after,
            digest,
            topics,
            last_break,
            part,
            extends_last,
            attachments,
            gives_up,
            author,
            gives_up_attachments,
        };
        let work = Work::Workpapers(Change::Append(append.into()));
        cluster.ledger.apply(Command::Commit { epoch: grant.lease().epoch, files, work }).unwrap();
        packs.push(cluster.pack_of(part));
    }
    let later = cluster.pack_of(cluster.store_segment(None, &noise(BYTES)).await);
    cluster.store_segment(Some(Task::Rewrite(corvid::Span::new(0, 64))), &noise(BYTES)).await;
    until("a pack that was replaced later is deleted", || {
        cluster.record();
        cluster.release_readers();
        !bucket.contains(&later)
    })
    .await;
    assert!(packs.iter().all(|pack| bucket.contains(pack)));
}

#[tokio::test(flavor = "multi_thread")]
async fn files_of_the_registers_pass_over_a_store_whose_cache_they_would_overrun() {
    let bucket = Memory::new();
    let mut cluster = Cluster::of_beside(&["a1", "b1"], bucket.archive(), None).await;
    cluster.set_cache(Some(100_000));
    cluster.start("c1").await;
    cluster.set_cache(None);
    cluster.start("a2").await;
    until("all have told their room", || cluster.view().nodes.iter().filter_map(|it| it.capacity_bytes).count() == 4)
        .await;
    for writer in ["a1", "b1", "c1"] {
        let grant = Grant::acquire(cluster.ledger_of(writer), Some(Task::Workpapers)).await.unwrap();
        let files = cluster.store(writer).put(vec![(grant.next_name(), noise(150_000))], Priority::Bulk).await.unwrap();
        assert!(files[0].copies.len() == 3 && !nodes_of(&files[0]).contains(&"c1"), "{:?}", nodes_of(&files[0]));
        grant.release().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_knows_beforehand_that_the_archive_takes_none_of_its_writes() {
    let bucket = Memory::new();
    let cluster = Cluster::beside(bucket.archive(), None).await;
    for fault in [Fault::Gone, Fault::Full] {
        bucket.set(fault);
        assert!(cluster.store("n1").check_archive().await.is_err(), "{fault:?}");
    }
    bucket.set(Fault::None);
    cluster.store("n1").check_archive().await.unwrap();
}

/// Nothing tells it from a pack that the record listed before its end was cut off, which may be the only copy of some blocks.
#[tokio::test(flavor = "multi_thread")]
async fn known_issue_a_pack_of_a_lease_that_was_never_recorded_stays() {
    let bucket = Memory::new();
    let cluster = Cluster::beside(bucket.archive(), None).await;
    let recorded = CopyName { epoch: cluster.grant("n1").await.lease().epoch, seq: 0 };
    let [recorded, unrecorded] = [recorded.epoch, ledger::Epoch(recorded.epoch.0 + 1000)]
        .map(|epoch| cluster.pack_named(CopyName { epoch, ..recorded }));
    let (voters, above) = Default::default();
    cluster.ledger.apply(Command::Record(RecordStep::Begin { entry: 2, generation: 2, voters, above })).unwrap();
    bucket.replace(&recorded, "uncommitted".into());
    bucket.replace(&unrecorded, "of a tail that was lost".into());
    cluster.ledger.apply(Command::Record(RecordStep::Mend)).unwrap();
    until("the first is deleted", || {
        cluster.release_readers();
        !bucket.contains(&recorded)
    })
    .await;
    cluster.release_readers();
    cluster.let_work(Duration::ZERO, &[Chore::ArchiveCollection]).await;
    assert!(bucket.contains(&unrecorded));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pack_that_only_a_rehearsal_lists_stays_until_that_is_deleted() {
    let bucket = Memory::new();
    let cluster = Cluster::beside(bucket.archive(), None).await;
    let reserved = cluster.pack_of(cluster.store_segment(None, &noise(BYTES)).await);
    cluster.record();
    store::reserve_packs(&bucket.archive(), "trial", &cluster.view()).await.unwrap();
    for stray in ["rehearsals/damaged/reserved", "rehearsals/of-0.5.0/lent-key", "rehearsals/my notes"] {
        bucket.replace(stray, "anything".into());
    }
    let rewrite = async || cluster.store_segment(Some(Task::Rewrite(corvid::Span::new(0, 64))), &noise(BYTES)).await;
    let is_deleted = |pack: &str| {
        cluster.record();
        cluster.release_readers();
        !bucket.contains(pack)
    };
    let later = cluster.pack_of(rewrite().await);
    rewrite().await;
    until("a pack that was replaced later is deleted", || is_deleted(&later)).await;
    assert!(bucket.contains(&reserved), "the rehearsal still lists it");
    bucket.remove("rehearsals/trial/reserved");
    until("it goes with the rehearsal", || is_deleted(&reserved)).await;
}
