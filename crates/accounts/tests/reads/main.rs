//! Reads against `each_leg` over the stored events, while runs come, go and fail.

mod world;

use accounts::emitters::SeenEmitters;
use accounts::quota::{UNLIMITED, up_to};
use accounts::{Detail, Family, ReadConfig, ReadError, Role, Want};
use corvid::{Span, token::Form};
use ledger::{Command, DecoderVersion};
use std::time::Duration;
use world::{World, all_legs, legs_of, windows};

const FIRST: DecoderVersion = DecoderVersion(0);

/// Any scan is long.
fn impatient(patience: Duration) -> ReadConfig {
    ReadConfig { long_scan_pages: 0, patience, ..ReadConfig::default() }
}

const FOR_EVER: Duration = Duration::from_secs(3600);
const MOMENT: Duration = Duration::from_millis(200);
/// What has not ended by then never will.
const HUNG: Duration = Duration::from_secs(120);

#[tokio::test(flavor = "multi_thread")]
async fn every_leg_comes_once_as_runs_fill_the_holes() {
    let (world, seen) =
        (World::new(12, ReadConfig { patience: MOMENT, ..ReadConfig::default() }).await, SeenEmitters::default());
    let covers = [
        vec![windows(2, 3), windows(7, 9)],
        vec![Span::new(10, 50), Span::new(300, 400)],
        vec![Span::new(0, 10), Span::new(50, 128), Span::new(192, 300), Span::new(400, 448), windows(9, 12)],
    ];
    for (shard_bits, cover) in (0..).zip(covers) {
        for span in [Span::new(20, 310), windows(0, 12), Span::new(330, 700)] {
            world.check(&world.view(), FIRST, span).await;
        }
        world.index(&cover, shard_bits, Some(&seen)).await;
    }
    let view = world.view();
    world.take_scanned(&view);
    world.check(&view, FIRST, windows(0, 12)).await;
    assert_eq!(world.take_scanned(&view), [0; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_or_damaged_run_costs_a_scan_of_its_own_blocks_and_no_fact_that_later_runs_left_out() {
    let (world, seen) = (World::new(8, ReadConfig::default()).await, SeenEmitters::default());
    let mut runs = Vec::new();
    for nth in 0..4 {
        runs.push(world.index(&[windows(2 * nth, 2 * nth + 2)], 2, Some(&seen)).await);
    }
    let view = world.view();
    world.store.files.lose(view.accounts.of(Family::Balances).by_id[&runs[0]].shards[3]);
    world.store.damaged.lock().insert(runs[2]);
    world.take_scanned(&view);
    world.check(&view, FIRST, windows(0, 8)).await;
    assert_eq!(world.take_scanned(&view), [0, 64, 256, 320]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hole_whose_events_are_lost_or_not_stored_fails_the_read() {
    let world = World::new(4, ReadConfig::default()).await;
    let (view, family) = (world.view(), Family::Balances);
    let accounts = world.accounts(&view, family).await;
    world.store.files.lose(view.log.segments[&64].events);
    for (reader, span) in itertools::iproduct!(world.readers(), [windows(0, 4), windows(2, 5)]) {
        let found = reader.read(&view, family, &accounts[..1], all_legs(span)).await;
        assert!(matches!(found, Err(ReadError::Unavailable(_))), "{span}");
        assert!(matches!(reader.emitted(&view, FIRST, span.last()).await, Err(ReadError::Unavailable(_))), "{span}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_whose_runs_are_merged_and_deleted_under_it_takes_the_merge() {
    let world = World::new(6, ReadConfig::default()).await;
    world.index(&[windows(0, 1), windows(3, 6)], 1, None).await;
    world.index(&[windows(1, 3)], 0, None).await;
    let (view, family, span) = (world.view(), Family::Balances, Span::new(5, 350));
    // Having read only one input, the follower would take the other's few blocks from the events.
    world.follower.emitted(&view, FIRST, 383).await.unwrap();
    let (accounts, stalled) = (world.accounts(&view, family).await, world.store.gate.write().await);
    let merge = async {
        world.merge().await;
        drop(stalled);
    };
    world.take_scanned(&view);
    let (found, ()) = tokio::join!(biased; world.forgetful.read(&view, family, &accounts, all_legs(span)), merge);
    assert!(legs_of(&found.unwrap()) == world.expected(&view, family, &accounts, span).await);
    world.check(&view, FIRST, span).await;
    assert_eq!(world.take_scanned(&view), [0; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_holder_has_no_room_for_comes_once_in_a_second_round_or_is_only_measured() {
    let world = World::with_events(150_000, 16, ReadConfig { reply_bytes: 32 << 10, ..ReadConfig::default() }).await;
    world.index(&[windows(0, 2), windows(3, 14)], 1, None).await;
    world.index(&[windows(2, 3), windows(14, 16)], 2, None).await;
    let (view, family, span) = (world.view(), Family::Balances, Span::new(7, 1000));
    let accounts = world.accounts(&view, family).await;
    let expected = world.expected(&view, family, &accounts, span).await;
    for reader in world.readers() {
        let found = reader.read(&view, family, &accounts, all_legs(span)).await.unwrap();
        assert!(found.want.span == span && legs_of(&found) == expected);
        let refusal = reader.read_within(&view, family, &accounts[..1], all_legs(span), &up_to(1000)).await.err();
        let sizes = async |only_large| reader.sizes(&view, family, &accounts, &all_legs(span), only_large).await;
        let (all, large) = (sizes(false).await, sizes(true).await);
        let mut read = vec![0; accounts.len()];
        found.slices.iter().for_each(|(nth, slice)| read[*nth as usize] += slice.bytes() as u64);
        // A slice also has a few bytes for each of its pieces.
        assert!(all.iter().zip(&read).all(|(&size, &read)| size <= read && read <= size + size / 50 + 16));
        assert!(all.iter().zip(&large).all(|(all, large)| large <= all && all - large < 2 * 4096));
        assert!(large.iter().filter(|&&it| it > 0).count() < accounts.len() / 10);
        assert!(
            matches!(refusal, Some(ReadError::TooLarge(bytes)) if (all[0]..=read[0]).contains(&bytes)),
            "{refusal:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scan_that_finds_too_many_legs_is_given_up_once_and_fewer_blocks_are_read() {
    for long_scan_pages in [0, u64::MAX >> 8] {
        let world = World::new(
            16,
            ReadConfig { scan_bytes: 16 << 10, long_scan_pages, patience: FOR_EVER, ..ReadConfig::default() },
        )
        .await;
        world.stop_the_worker();
        let (view, family, span, reader) = (world.view(), Family::Balances, windows(0, 16), &world.forgetful);
        let accounts = world.accounts(&view, family).await;
        let refusal = reader.read_within(&view, family, &accounts, all_legs(span), UNLIMITED).await.err();
        assert!(matches!(refusal, Some(ReadError::TooLarge(bytes)) if bytes > 16 << 10), "{refusal:?}");
        // The holder may still be reading for that scan, so reads are held up and not counted.
        let stalled = world.store.gate.write().await;
        let again = tokio::time::timeout(HUNG, reader.read(&view, family, &accounts, all_legs(span))).await;
        assert_eq!(again.expect("it scans again").err(), Some(ReadError::NotReady(span)));
        drop(stalled);

        let first = Want { detail: Detail::Legs { at_least: 1 << 30 }, ..all_legs(span) };
        let found = reader.read(&view, family, &accounts, first).await.unwrap();
        assert!(found.want.span.start == 0 && (1..span.end).contains(&found.want.span.end));
        assert!(legs_of(&found) == world.expected(&view, family, &accounts, found.want.span).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scan_for_a_job_keeps_to_its_quota() {
    let world = World::new(16, ReadConfig { scan_bytes: 16 << 10, ..ReadConfig::default() }).await;
    world.stop_the_worker();
    let (view, family, span) = (world.view(), Family::Balances, windows(0, 16));
    let accounts = world.accounts(&view, family).await;
    let refusal =
        world.forgetful.read_in_background(&view, family, &accounts, all_legs(span), &up_to(1000)).await.err();
    assert!(matches!(refusal, Some(ReadError::TooLarge(_))), "{refusal:?}");
    let found = world.forgetful.read_in_background(&view, family, &accounts, all_legs(span), UNLIMITED).await;
    assert!(legs_of(&found.unwrap()) == world.expected(&view, family, &accounts, span).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_busy_account_ends_the_span_for_all_sources() {
    ends_the_span(ReadConfig::default()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_busy_account_that_was_withheld_ends_the_span_too() {
    ends_the_span(ReadConfig { reply_bytes: 4096, ..ReadConfig::default() }).await;
}

async fn ends_the_span(config: ReadConfig) {
    let world = World::with_events(150_000, 16, config).await;
    world.index(&[windows(0, 2), windows(3, 14)], 1, None).await;
    let (view, family) = (world.view(), Family::Balances);
    let accounts = &world.accounts(&view, family).await[..2];
    let (mut rest, mut legs) = (windows(0, 16), Vec::new());
    while !rest.is_empty() {
        let want = Want { detail: Detail::Legs { at_least: 10 }, ..all_legs(rest) };
        let found = world.holder.read(&view, family, accounts, want).await.unwrap();
        assert!(found.want.span.start == rest.start && !found.want.span.is_empty());
        assert!(!legs.is_empty() || found.want.span.end < rest.end);
        legs.extend(legs_of(&found));
        rest.start = found.want.span.end;
    }
    legs.sort_unstable();
    assert!(legs == world.expected(&view, family, accounts, windows(0, 16)).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn every_block_with_a_transfer_is_located_whatever_covers_it() {
    let mut world = World::with_events(150_000, 16, ReadConfig::default()).await;
    world.index(&[windows(0, 2), windows(3, 11)], 1, None).await;
    let lost = world.index(&[windows(11, 13)], 0, None).await;
    world.index(&[windows(13, 16)], 2, None).await;
    world.follow(Span::new(1024, 1040), 0).await;
    world.store.files.lose(lost);
    let (view, span) = (world.view(), Span::new(5, 1038));
    let all = world.accounts(&view, Family::Balances).await;
    let legs = world.expected(&view, Family::Balances, &all, span).await;
    let lists = [0..1, 1..2, 40..41, 2000..2001, 2000..2010, 1000..1400];
    for (some, sides) in itertools::iproduct!(lists, [[true, false], [false, true], [true, true]]) {
        let is_wanted = |&&(nth, leg): &&(u32, accounts::Leg)| {
            let by_side = [Role::Received, Role::Sent].map(|other| leg.role != other);
            some.contains(&(nth as usize))
                && leg.form == Form::Transfer
                && (0..2).any(|side| sides[side] && by_side[side])
        };
        for reader in world.readers() {
            let found = reader.locate(&view, &all[some.clone()], sides, span).await;
            let missed =
                legs.iter().filter(is_wanted).find(|it| found.within(Span::single(it.1.position.block)).count() == 0);
            assert_eq!(missed, None, "{some:?} {sides:?}");
            assert!(found.within(span).eq(found.0.iter().copied()));
            let named: u64 = found.within(windows(3, 11)).map(|it| it.len()).sum();
            assert!(some != (2000..2001) || named < 128, "{named} blocks");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_view_gets_its_own_branch() {
    let mut world = World::new(4, ReadConfig::default()).await;
    let run = world.index(&[windows(0, 4)], 0, None).await;
    world.follow(Span::new(256, 280), 700).await;
    let orphaned = world.view();
    world.check(&orphaned, FIRST, Span::new(0, 280)).await;
    world.follow(Span::new(256, 280), 0).await;
    world.check(&world.view(), FIRST, Span::new(0, 280)).await;
    world.follow(Span::new(280, 320), 0).await;
    world.settle();
    world.index(&[windows(4, 5)], 0, None).await;
    world.check(&world.view(), FIRST, Span::new(0, 320)).await;
    // A run that fails makes a read look for a newer view.
    world.store.files.lose(run);
    for end in [280, 270] {
        world.check(&orphaned, FIRST, Span::new(0, end)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_tip_is_read_once_for_all_questions_even_through_compaction() {
    let mut world = World::new(2, ReadConfig::default()).await;
    world.index(&[windows(0, 2)], 0, None).await;
    world.follow(windows(2, 3), 0).await;
    let (before, family) = (world.view(), Family::Balances);
    let accounts = world.accounts(&before, family).await;
    world.holder.read(&before, family, &accounts[..1], all_legs(windows(0, 3))).await.unwrap();
    world.follower.read(&before, family, &accounts[..1], all_legs(windows(0, 3))).await.unwrap();
    assert_eq!(world.take_scanned(&before).len(), 64);
    world.settle();
    world.compact(windows(2, 3)).await;
    for (view, span) in itertools::iproduct!([&before, &world.view()], [windows(0, 3), Span::new(140, 170)]) {
        let found = world.holder.read(view, family, &accounts[1..], all_legs(span)).await.unwrap();
        assert!(legs_of(&found) == world.expected(view, family, &accounts[1..], span).await);
        world.check_emitted(&world.holder, view, FIRST, span.last()).await.unwrap();
        assert_eq!(world.take_scanned(view), [0; 0]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_decoder_version_has_its_own_legs_and_facts() {
    let (world, seen) = (World::new(8, ReadConfig::default()).await, SeenEmitters::default());
    world.index(&[windows(0, 4)], 0, Some(&seen)).await;
    world.check(&world.view(), FIRST, windows(0, 8)).await;
    world.add_abi().await;
    world.index(&[windows(4, 8)], 0, Some(&seen)).await;
    let (view, mut counts) = (world.view(), Vec::new());
    for version in [view.decoders.active, FIRST] {
        world.check(&view, version, windows(0, 8)).await;
        let (family, span) = (Family::Undecoded(version), windows(0, 8));
        counts.push(world.expected(&view, family, &world.accounts(&view, family).await, span).await.len());
    }
    assert!(counts[0] < counts[1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_scan_is_left_to_runs_that_are_coming() {
    let world = World::new(8, impatient(FOR_EVER)).await;
    let (view, family, span) = (world.view(), Family::Balances, windows(0, 8));
    let accounts = world.accounts(&view, family).await;
    let build = async {
        for nth in 0..2 {
            tokio::time::sleep(MOMENT).await;
            world.index(&[windows(4 * nth, 4 * nth + 4)], 0, None).await;
        }
    };
    let read = world.forgetful.read(&view, family, &accounts, all_legs(span));
    let (found, emitted, ()) =
        tokio::join!(read, world.check_emitted(&world.forgetful, &view, FIRST, span.last()), build);
    assert!(emitted.is_ok() && legs_of(&found.unwrap()) == world.expected(&view, family, &accounts, span).await);
    assert_eq!(world.take_scanned(&view), [0; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_fails_for_a_moment_is_tried_again_in_place_of_a_long_scan() {
    let world = World::new(4, impatient(Duration::from_secs(16))).await;
    let run = world.index(&[windows(0, 4)], 2, None).await;
    let (view, family, span) = (world.view(), Family::Balances, windows(0, 4));
    let accounts = world.accounts(&view, family).await;
    world.store.damaged.lock().insert(run);
    let heal = async {
        tokio::time::sleep(MOMENT).await;
        world.store.damaged.lock().clear();
    };
    let read = world.forgetful.read(&view, family, &accounts, all_legs(span));
    let (found, emitted, ()) =
        tokio::join!(read, world.check_emitted(&world.forgetful, &view, FIRST, span.last()), heal);
    assert!(emitted.is_ok() && legs_of(&found.unwrap()) == world.expected(&view, family, &accounts, span).await);
    assert_eq!(world.take_scanned(&view), [0; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_waits_for_runs_that_nobody_builds() {
    let world = World::new(4, impatient(FOR_EVER)).await;
    world.add_abi().await;
    let (view, span) = (world.view(), windows(0, 4));
    let accounts = world.accounts(&view, Family::Balances).await;
    let reader = &world.forgetful;
    let reads = async {
        reader.read(&view, Family::Undecoded(FIRST), &accounts, all_legs(span)).await.unwrap();
        world.stop_the_worker();
        world.check(&view, FIRST, span).await;
    };
    tokio::time::timeout(HUNG, reads).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn if_no_run_comes_the_scan_outlives_its_question_and_serves_the_next_at_a_later_block() {
    let mut world = World::new(6, impatient(MOMENT)).await;
    let (view, family, span) = (world.view(), Family::Balances, windows(0, 6));
    let accounts = world.accounts(&view, family).await;
    let (not_ready, stalled) = (Some(ReadError::NotReady(span)), world.store.gate.write().await);
    assert_eq!(world.forgetful.read(&view, family, &accounts, all_legs(span)).await.err(), not_ready);
    assert_eq!(world.forgetful.emitted(&view, FIRST, span.last()).await.err(), not_ready);
    drop(stalled);
    world.backfill(2).await;
    let (view, mut scanned) = (world.view(), Vec::new());
    for span in [span, windows(0, 8)] {
        let found = loop {
            let emitted = world.check_emitted(&world.forgetful, &view, FIRST, span.last()).await;
            match emitted.and(world.forgetful.read(&view, family, &accounts, all_legs(span)).await) {
                Err(ReadError::NotReady(_)) => {}
                found => break found.unwrap(),
            }
        };
        assert!(legs_of(&found) == world.expected(&view, family, &accounts, span).await);
        scanned = world.take_scanned(&view);
    }
    assert_eq!(scanned, [384, 448]);
}

#[tokio::test(flavor = "multi_thread")]
async fn holes_that_one_question_waited_for_in_vain_hold_up_no_other() {
    let world = World::new(2, impatient(Duration::from_secs(2))).await;
    let (view, family, span) = (world.view(), Family::Balances, windows(0, 2));
    let accounts = world.accounts(&view, family).await;
    let ask = async |nth: usize| world.forgetful.read(&view, family, &accounts[nth..=nth], all_legs(span)).await.err();
    let stalled = world.store.gate.write().await;
    assert_eq!(ask(0).await, Some(ReadError::NotReady(span)));
    drop(stalled);
    // Each account is new, so a question that waited for runs would have no time left for its scan. One that did not may still be slow.
    let mut nth = 1;
    while let Some(error) = ask(nth).await {
        assert!(error == ReadError::NotReady(span) && nth < 60, "{error}");
        nth += 1;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn vast_holes_are_not_scanned_while_runs_are_coming() {
    for (vast_events, is_refused) in [(1000, true), (u64::MAX, false)] {
        let world = World::new(40, ReadConfig { vast_events, patience: MOMENT, ..ReadConfig::default() }).await;
        let (view, family, span) = (world.view(), Family::Balances, windows(0, 40));
        let accounts = world.accounts(&view, family).await;
        world.index(&[windows(0, 1)], 0, None).await;
        let found = world.forgetful.read(&view, family, &accounts[..1], all_legs(span)).await;
        assert_eq!(found.err(), is_refused.then_some(ReadError::NotReady(span)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_and_a_scan_that_is_not_long_are_never_refused() {
    let medium = ReadConfig { patience: MOMENT, ..ReadConfig::default() };
    for (config, is_job) in [(impatient(MOMENT), true), (medium, false)] {
        let world = World::new(40, config).await;
        let (view, family, span, reader) = (world.view(), Family::Balances, windows(0, 40), &world.forgetful);
        let (accounts, start) = (world.accounts(&view, family).await, std::time::Instant::now());
        let found = match is_job {
            true => reader.read_in_background(&view, family, &accounts[..1], all_legs(span), UNLIMITED).await,
            false => reader.read(&view, family, &accounts[..1], all_legs(span)).await,
        };
        assert!(start.elapsed() >= MOMENT, "it waits for runs first");
        assert!(legs_of(&found.unwrap()) == world.expected(&view, family, &accounts[..1], span).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scan_that_runs_overtake_is_given_up() {
    let world = World::new(4, ReadConfig::default()).await;
    let (view, family, span) = (world.view(), Family::Balances, windows(0, 4));
    let accounts = world.accounts(&view, family).await;
    world.store.stuck.lock().extend(view.log.segments.values().map(|segment| segment.events));
    let build = async {
        tokio::time::sleep(MOMENT).await;
        world.index(&[span], 0, None).await
    };
    let read = world.forgetful.read(&view, family, &accounts[..3], all_legs(span));
    let (found, _) = tokio::join!(tokio::time::timeout(HUNG, read), build);
    assert!(legs_of(&found.unwrap().unwrap()) == world.expected(&view, family, &accounts[..3], span).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn provisional_blocks_are_scanned_without_a_wait() {
    let mut world = World::new(2, impatient(FOR_EVER)).await;
    world.index(&[windows(0, 2)], 0, None).await;
    world.follow(Span::new(128, 140), 0).await;
    tokio::time::timeout(HUNG, world.check(&world.view(), FIRST, Span::new(0, 140))).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_tip_is_read_again_in_a_new_generation() {
    let mut world = World::new(2, ReadConfig::default()).await;
    world.index(&[windows(0, 2)], 0, None).await;
    world.follow(Span::new(128, 130), 0).await;
    for _ in 0..2 {
        let view = world.view();
        // Another node's reads do not count.
        world.follower.emitted(&view, FIRST, 129).await.unwrap();
        world.take_scanned(&view);
        world.check_emitted(&world.holder, &view, FIRST, 129).await.unwrap();
        assert_eq!(world.take_scanned(&view), [128, 129]);
        world.ledger.apply(Command::DiscardIndex { span: windows(9, 10), file: None }).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_follower_reads_each_blocks_facts_once_in_a_generation() {
    let world = World::new(6, ReadConfig::default()).await;
    let runs = [world.index(&[windows(0, 3)], 0, None).await, world.index(&[windows(3, 6)], 0, None).await];
    while !runs.iter().all(|run| world.store.read.lock().contains(run)) {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let ask = async || {
        world.check_emitted(&world.follower, &world.view(), FIRST, 383).await.unwrap();
        std::mem::take(&mut *world.store.read.lock())
    };
    ask().await;
    world.merge().await;
    assert_eq!(ask().await, [].into());
    world.ledger.apply(Command::DiscardIndex { span: windows(9, 10), file: None }).unwrap();
    let read = ask().await;
    assert!(world.view().accounts.of(Family::Balances).by_id.keys().all(|run| read.contains(run)));
}

/// Its history is in two runs of each family, and then in their tables of emitters.
async fn with_tables() -> World {
    let world = World::new(6, ReadConfig { least_table_cost: 0, ..ReadConfig::default() }).await;
    world.index(&[windows(0, 1), windows(3, 6)], 2, None).await;
    world.index(&[windows(1, 3)], 1, None).await;
    world.until_tables_cover(&[windows(0, 6)]).await;
    world
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_starts_takes_the_emitters_from_their_table_and_only_later_ones_from_runs() {
    let mut world = with_tables().await;
    let view = world.view();
    let runs = view.accounts.iter().flat_map(|(_, runs)| runs.by_id.values()).flat_map(|run| run.shards.clone());
    runs.chain(view.log.segments.values().map(|it| it.events)).for_each(|it| _ = world.store.stuck.lock().insert(it));
    for block in [100, 383] {
        let checked = world.check_emitted(&world.forgetful, &view, FIRST, block);
        tokio::time::timeout(Duration::from_secs(120), checked).await.expect("it read a run or a segment").unwrap();
    }
    world.backfill(2).await;
    world.index(&[windows(6, 8)], 2, None).await;
    world.until_tables_cover(&[windows(0, 8)]).await;
    for reader in world.readers() {
        world.check_emitted(reader, &world.view(), FIRST, 511).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_runs_stand_in_for_a_lost_table_of_emitters_and_it_is_written_again() {
    let world = with_tables().await;
    let (view, table) = (world.view(), |view: &ledger::State| view.accounts.emitters(Family::Balances).cloned());
    let file = view.files.get(table(&view).unwrap().files[0]).unwrap();
    world.store.files.lose(file.id);
    world.check_emitted(&world.forgetful, &view, FIRST, 383).await.unwrap();
    for ledger::FileCopy { node, incarnation, name } in file.copies.clone() {
        world.ledger.apply(Command::Lose { node, incarnation, copies: vec![(file.id, name)] }).unwrap();
    }
    while table(&world.view()) == table(&view) {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_question_leaves_many_runs_to_the_writer_of_the_table() {
    let world = World::new(6, ReadConfig { least_table_cost: 0, patience: MOMENT, ..ReadConfig::default() }).await;
    let stalled = world.store.gate.write().await;
    world.index(&[windows(0, 2)], 2, None).await;
    // It holds up the writer, and the question does not need it.
    let later = world.index(&[windows(3, 6)], 2, None).await;
    world.store.stuck.lock().insert(later);
    drop(stalled);
    for _ in 0..5 {
        let asked = world.forgetful.emitted(&world.view(), FIRST, 127).await;
        assert_eq!(asked.err(), Some(ReadError::NotReady(windows(0, 2))));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn another_worker_writes_the_table_of_emitters_if_its_writer_does_nothing() {
    let world = World::new(6, ReadConfig { least_table_cost: 0, ..ReadConfig::default() }).await;
    let rank = |name: &ledger::NodeName| jobs::rendezvous_hash(jobs::scatter(Family::Balances), name);
    let mut names = (0..).map(|nth| ledger::NodeName::from(format!("idle {nth}").as_str()));
    let (name, address) = (names.find(|name| rank(name) < rank(&"a".into())).unwrap(), String::new());
    let roles = ledger::Roles { ledger: false, worker: true, store: false, query: false };
    world.ledger.join(ledger::NodeInfo { name, address, zone: None, roles });
    world.index(&[windows(0, 6)], 2, None).await;
    world.until_tables_cover(&[windows(0, 6)]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_of_emitters_takes_the_runs_beyond_a_hole_too() {
    let mut world = World::new(2, ReadConfig { least_table_cost: 0, ..ReadConfig::default() }).await;
    world.backfill(4).await;
    world.index(&[windows(0, 2), windows(3, 6)], 2, None).await;
    world.until_tables_cover(&[windows(0, 2), windows(3, 6)]).await;
    world.check(&world.view(), FIRST, windows(0, 6)).await;
}
