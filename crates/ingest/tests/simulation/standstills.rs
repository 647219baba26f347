//! Faults of the source under which W must go on or name its block, and lost blocks must come back.

use crate::chain::{Canon, Fork, Lie, Replica};
use crate::dice::Dice;
use crate::node::Node;
use crate::on_virtual_time;
use crate::world::World;
use chain::{Frame, Tip};
use corvid::wire::Request;
use corvid::{Height, Span};
use futures::future::{BoxFuture, ready};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt};
use ingest::{Endpoint, SourceError};
use ledger::{Command, State};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use store::Priority;
use tokio::time::{Instant, sleep, timeout};

const SEED: u64 = 1;
pub const HISTORY: Height = 1024;
pub const NODES: [&str; 3] = ["n0", "n1", "n2"];

/// Virtual time, and many times what any fault may cost.
pub const PATIENCE: Duration = Duration::from_secs(120);

pub type Reply = BoxStream<'static, Result<Frame, SourceError>>;

/// An endpoint whose replies pass through a function. It estimates no events, so that ranges span many checkpoints.
#[derive(Clone)]
pub struct Proxy(Replica, Arc<dyn Fn(Request, Reply) -> Reply + Send + Sync>);

impl Proxy {
    pub fn new(replica: Replica, edit: impl Fn(Request, Reply) -> Reply + Send + Sync + 'static) -> Self {
        Self(replica, Arc::new(edit))
    }
}

impl Endpoint for Proxy {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn request(&self, request: Request, priority: Priority) -> Reply {
        let sparse = |frame| match frame {
            Frame::Density(samples) => Frame::Density(vec![0; samples.len()]),
            other => other,
        };
        self.1(request, self.0.request(request, priority).map_ok(sparse).boxed())
    }
}

fn failure(error: SourceError, after: Duration) -> Reply {
    sleep(after).map(move |()| Err(error)).into_stream().boxed()
}

/// A chain whose history is settled, and which stops after `growth` more blocks.
pub fn world(growth: u64) -> Arc<World> {
    let dice = Dice::new(SEED);
    World::start(dice.clone(), Canon::new(&dice, HISTORY + 30, growth))
}

pub fn honest(world: &World) -> Replica {
    world.replicas(1).remove(0)
}

pub fn start(world: &Arc<World>, endpoints: &[impl Endpoint + Clone + 'static]) -> [Arc<Node>; 3] {
    NODES.map(|name| Node::start(world, name, endpoints, true))
}

/// Unlike [`World::until`], it leaves the verdict to the test.
async fn comes_true(world: &World, holds: impl Fn(&State) -> bool) -> bool {
    let watching = async {
        while !holds(&world.state()) {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(PATIENCE, watching).await.is_ok()
}

async fn certified(world: &World, end: Height) {
    world.until("certified", PATIENCE, |state| state.log.watermark_end() >= end).await;
}

fn is_listed(state: &State, block: Height) -> bool {
    state.log.gaps.values().flatten().any(|gap| gap.blocks.contains(block))
}

/// Destroys every copy of the events that start in `span`, and tells whether they are all stored again.
async fn recovers_from_loss(world: &World, span: Span) -> bool {
    let state = world.state();
    let lost: Vec<_> = state.log.segments.range(span.heights()).map(|(_, segment)| segment.events).collect();
    assert!(!lost.is_empty());
    for id in lost {
        for copy in &state.files.get(id).unwrap().copies {
            let (node, incarnation) = (copy.node.clone(), copy.incarnation);
            world.command(Command::Lose { node, incarnation, copies: vec![(id, copy.name)] }).unwrap();
        }
        world.files.lock().remove(&id);
    }
    let is_whole = |state: &State| state.losses_in(span).next().is_none();
    assert!(!is_whole(&world.state()));
    comes_true(world, is_whole).await
}

/// Checks how soon the ledger meets `goal`, with an endpoint that gives an HTTP error for the requests for blocks that
/// it `refuses`, and leaves the block `skipped` out of its replies.
///
/// It takes `usual_millis` if each batch is sealed in the mean time. A range has about nine batches in a row, so with
/// random times their luck alone makes some runs late.
fn check_backfill(
    refuses: fn(Span) -> Option<u16>,
    skipped: Option<Height>,
    goal: fn(&State) -> bool,
    usual_millis: u64,
) {
    /// Twice the lag that W may have.
    const LIMIT: Duration = Duration::from_secs(20);
    let run = async |seed, sealing| {
        let world = World::start(Dice::new(seed), Canon::new(&Dice::new(SEED), HISTORY + 30, 0));
        *world.sealing.lock() = sealing;
        let proxy = Proxy::new(honest(&world), move |request, reply| match request {
            Request::Blocks { span, .. } => match refuses(span) {
                Some(status) => failure(SourceError::Status(status), Duration::from_millis(9)),
                None => {
                    let is_skipped =
                        move |frame: &Frame| matches!(frame, Frame::Block(it) if Some(it.header.height) == skipped);
                    reply.try_filter(move |frame| ready(!is_skipped(frame))).boxed()
                }
            },
            _ => reply,
        });
        let began = Instant::now();
        start(&world, &[proxy]);
        assert!(comes_true(&world, goal).await, "seed {seed}: {:?}", world.state().log.gaps);
        let took = began.elapsed();
        sleep(LIMIT.saturating_sub(took)).await;
        assert!(goal(&world.state()), "seed {seed}: it did not last");
        took
    };
    let even = Vec::from_iter((0..8).map(|seed| on_virtual_time(run(seed, 1500..1501))));
    assert!(even.iter().sum::<Duration>() / 8 < Duration::from_millis(usual_millis + 1000), "{even:?}");
    let mut random = Vec::from_iter((0..25).map(|seed| on_virtual_time(run(seed, 0..3000))));
    random.sort();
    assert!(random[random.len() / 2] < LIMIT, "{random:?}");
}

#[test]
fn a_block_for_which_the_endpoint_gives_an_error_is_listed_and_w_comes_up_to_it() {
    let is_named = |state: &State| is_listed(state, 1000) && state.log.watermark_end() == 960;
    check_backfill(|_| None, Some(1000), is_named, 15_800);
    check_backfill(|span| span.contains(1000).then_some(500), None, is_named, 17_600);
}

#[test]
fn blocks_whose_headers_are_refused_too_keep_no_later_ones_from_being_fetched() {
    on_virtual_time(async {
        let (world, refused) = (world(0), Span::new(70, 200));
        let proxy = Proxy::new(honest(&world), move |request, reply| match request {
            Request::Blocks { span, .. } | Request::Headers { span } if span.overlaps(refused) => {
                failure(SourceError::Status(404), Duration::from_millis(9))
            }
            _ => reply,
        });
        start(&world, &[proxy]);
        let is_exact = |state: &State| {
            let is_refused = |block| (64..256).contains(&block);
            (0..HISTORY)
                .all(|it| if is_refused(it) { is_listed(state, it) } else { state.log.segment_at(it).is_some() })
        };
        assert!(comes_true(&world, is_exact).await, "{:?}", world.state().log.gaps);
    });
}

#[test]
fn an_endpoint_that_refuses_long_replies_is_asked_for_short_ones() {
    let is_done = |state: &State| state.log.watermark_end() == HISTORY;
    check_backfill(|_| None, None, is_done, 15_800);
    check_backfill(|span| (span.len() > 32).then_some(413), None, is_done, 16_200);
}

#[test]
fn a_spent_endpoint_holds_up_the_tip_only_once_and_is_used_again_when_its_quota_is_back() {
    on_virtual_time(async {
        let (world, is_spent, served) = (world(2000), Arc::new(AtomicBool::new(true)), Arc::new(Mutex::new(0)));
        let (replicas, refuses, count) = (world.replicas(2), is_spent.clone(), served.clone());
        let spent = Proxy::new(replicas[0].clone(), move |request, reply| match request {
            Request::Blocks { .. } if refuses.load(Ordering::Relaxed) => {
                failure(SourceError::RateLimited, Duration::from_secs(10))
            }
            Request::Blocks { .. } => {
                *count.lock() += 1;
                reply
            }
            _ => reply,
        });
        start(&world, &[spent, Proxy::new(replicas[1].clone(), |_, reply| reply)]);
        certified(&world, HISTORY + 64).await;
        // Each node finds it out for itself.
        sleep(PATIENCE / 4).await;
        for _ in 0..60 {
            let end = world.state().log.linked_end();
            world.until("stored a block", Duration::from_secs(5), |state| state.log.linked_end() > end).await;
            sleep(Duration::from_secs(1)).await;
        }
        is_spent.store(false, Ordering::Relaxed);
        assert!(comes_true(&world, |_| *served.lock() > 10).await, "it is passed over for good");
    });
}

/// An endpoint that refuses every request for more than `most` blocks.
fn limiting_spans(replica: Replica, most: u64) -> Proxy {
    Proxy::new(replica, move |request, reply| match request {
        Request::Blocks { span, .. } | Request::Headers { span } | Request::Checkpoints { span }
            if span.len() > most =>
        {
            failure(SourceError::Status(413), Duration::from_millis(9))
        }
        _ => reply,
    })
}

#[test]
fn the_tip_is_followed_although_the_endpoint_limits_spans() {
    for most in [100, 50, 5] {
        on_virtual_time(async {
            let world = world(80);
            start(&world, &[limiting_spans(honest(&world), most)]);
            world.until("followed the tip", PATIENCE / 4, |state| state.log.linked_end() == HISTORY + 110).await;
        });
    }
}

#[test]
fn a_block_that_is_left_out_is_named_although_the_endpoint_limits_spans() {
    on_virtual_time(async {
        let (world, block) = (world(80), HISTORY + 50);
        let replica = honest(&world);
        replica.mood.lock().lies.insert(block, Lie::Skip);
        start(&world, &[limiting_spans(replica, 50)]);
        let is_named = |state: &State| state.log.gaps.values().flatten().map(|it| it.blocks).eq([Span::single(block)]);
        world.until("named it", PATIENCE, is_named).await;
    });
}

#[test]
fn a_signed_block_at_the_tip_with_no_header_is_listed_and_those_above_it_are_stored() {
    on_virtual_time(async {
        let (world, block) = (world(80), HISTORY + 50);
        let replica = honest(&world);
        replica.mood.lock().lies.insert(block, Lie::Skip);
        start(&world, std::slice::from_ref(&replica));
        certified(&world, HISTORY).await;
        let is_signed = |state: &State| state.log.settled_tip().is_some_and(|tip| tip.height > block);
        world.until("knew the checkpoint", PATIENCE, is_signed).await;
        assert!(comes_true(&world, |state| is_listed(state, block)).await, "no gap names the block");
        let state = world.state();
        assert_eq!(Vec::from_iter(state.log.gaps.values().flatten().map(|gap| gap.blocks)), [Span::single(block)]);
        assert!((block + 1..HISTORY + 64).all(|above| state.log.segment_at(above).is_some()));
        replica.mood.lock().lies.clear();
        certified(&world, HISTORY + 64).await;
    });
}

#[test]
fn a_signed_block_at_the_tip_of_which_only_the_header_is_served_is_listed() {
    on_virtual_time(async {
        let (world, block) = (world(80), HISTORY + 63);
        let proxy = Proxy::new(honest(&world), move |_, reply| {
            reply.try_filter(move |it| ready(!matches!(it, Frame::Block(it) if it.header.height >= block))).boxed()
        });
        start(&world, &[proxy]);
        assert!(comes_true(&world, |state| is_listed(state, block)).await, "no gap names the block");
    });
}

/// The chain stops before a second checkpoint could hand the blocks to backfill, as in the next test.
#[test]
fn the_tip_is_followed_although_the_only_endpoint_takes_seconds_over_each_reply() {
    for latency in [1200, 5000].map(Duration::from_millis) {
        on_virtual_time(async {
            let world = world(80);
            let late = move |_, reply: Reply| sleep(latency).map(|()| reply).flatten_stream().boxed();
            start(&world, &[Proxy::new(honest(&world), late)]);
            world.until("certified", 5 * PATIENCE, |state| state.log.watermark_end() == HISTORY + 64).await;
        });
    }
}

/// An endpoint that is known to take 5 s over each reply.
#[derive(Clone)]
struct Tardy(Replica);

impl Endpoint for Tardy {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn is_tardy(&self) -> bool {
        true
    }

    fn request(&self, request: Request, priority: Priority) -> Reply {
        let reply = self.0.request(request, priority);
        sleep(Duration::from_secs(5)).map(|()| reply).flatten_stream().boxed()
    }
}

#[test]
fn many_workers_do_not_pass_the_tip_round_for_ever_if_their_endpoint_is_slow() {
    on_virtual_time(async {
        let world = world(80);
        (0..9).for_each(|nth| _ = Node::start(&world, &format!("n{nth}"), &[Tardy(honest(&world))], nth == 0));
        world.until("certified", 5 * PATIENCE, |state| state.log.watermark_end() == HISTORY + 64).await;
    });
}

#[test]
fn the_tip_goes_to_the_one_worker_whose_endpoint_serves_its_blocks() {
    let refusals: [fn() -> Reply; 3] = [
        || futures::stream::empty().boxed(),
        || failure(SourceError::Status(500), Duration::from_millis(9)),
        || failure(SourceError::Silent, Duration::from_secs(2)),
    ];
    // Whichever worker the tip falls to, it is the able one in only one of the runs.
    for (refusal, able) in refusals.into_iter().flat_map(|refusal| NODES.map(|able| (refusal, able))) {
        on_virtual_time(async {
            let world = world(80);
            for name in NODES {
                let proxy = Proxy::new(honest(&world), move |request, reply| match request {
                    Request::Blocks { span, .. } if span.start >= HISTORY && name != able => refusal(),
                    _ => reply,
                });
                Node::start(&world, name, &[proxy], true);
            }
            certified(&world, HISTORY + 64).await;
        });
    }
}

#[test]
fn true_blocks_are_stored_while_a_liar_spins_out_those_that_it_has_made_up_above_them() {
    on_virtual_time(async {
        let (world, head) = (world(0), HISTORY + 30);
        // The same chain, but longer.
        let liar = Replica { name: "liar".into(), canon: Canon::new(&Dice::new(SEED), head + 30, 0), ..honest(&world) };
        let liar = Proxy::new(liar, move |request, reply| match request {
            Request::Blocks { span, .. } if span.start >= head => futures::stream::pending().boxed(),
            _ => reply,
        });
        let late = |_, reply: Reply| sleep(Duration::from_millis(300)).map(|()| reply).flatten_stream().boxed();
        start(&world, &[Proxy::new(honest(&world), late), liar]);
        world.until("stored them", PATIENCE / 6, |state| state.log.segment_at(head - 1).is_some()).await;
    });
}

#[test]
fn the_middle_of_a_wide_gap_clears_once_it_is_served() {
    on_virtual_time(async {
        let (world, served) = (world(0), Arc::new(Mutex::new(Span::new(0, 0))));
        let again = served.clone();
        let proxy = Proxy::new(honest(&world), move |_, reply| {
            let again = *again.lock();
            let has = move |height| !(128..896).contains(&height) || again.contains(height);
            let passes = move |frame: &Frame| match frame {
                Frame::Block(block) => has(block.header.height),
                Frame::Header(header) => has(header.height),
                Frame::Checkpoint(checkpoint) => has(checkpoint.height),
                _ => true,
            };
            reply.try_filter(move |frame| ready(passes(frame))).boxed()
        });
        start(&world, &[proxy]);
        world.until("listed them", PATIENCE, |state| (128..896).all(|block| is_listed(state, block))).await;
        let state = world.state();
        let widest = state.log.gaps.values().flatten().map(|gap| gap.blocks).max_by_key(|span| span.len()).unwrap();
        assert!(widest.len() >= 3 * 64, "no gap has a middle: {widest}");

        let middle = Span::new(widest.start + 64, widest.end - 64);
        *served.lock() = middle;
        let is_cleared = |state: &State| !middle.heights().any(|block| is_listed(state, block));
        assert!(comes_true(&world, is_cleared).await, "blocks that are served stay listed");
    });
}

/// Like an endpoint over HTTP, one that is slow to begin its replies counts as silent until it is allowed more time.
#[derive(Clone)]
struct Distant {
    replica: Replica,
    is_slow: bool,
    is_allowed: Arc<AtomicBool>,
}

impl Endpoint for Distant {
    fn name(&self) -> &str {
        self.replica.name()
    }

    fn allow_for_latency(&self) -> BoxFuture<'_, ()> {
        self.is_allowed.store(true, Ordering::Relaxed);
        ready(()).boxed()
    }

    fn is_tardy(&self) -> bool {
        self.is_slow && self.is_allowed.load(Ordering::Relaxed)
    }

    fn request(&self, request: Request, priority: Priority) -> Reply {
        let reply = self.replica.request(request, priority);
        match (self.is_slow, self.is_tardy()) {
            (false, _) => reply,
            (true, false) => failure(SourceError::Silent, Duration::from_secs(2)),
            (true, true) => sleep(Duration::from_millis(2500)).map(|()| reply).flatten_stream().boxed(),
        }
    }
}

#[test]
fn a_slow_honest_endpoint_is_used_although_a_liar_keeps_the_tip_moving() {
    on_virtual_time(async {
        let world = world(128);
        // The same chain, but with no checkpoint after the history.
        let canon = Canon::new(&Dice::new(SEED), HISTORY + 60, 0);
        let liar = Replica { name: "liar".into(), canon, ..honest(&world) };
        let endpoints = [(liar.clone(), false), (honest(&world), true)];
        tokio::spawn(async move {
            loop {
                let branch = Fork::over(Span::new(HISTORY + 30, HISTORY + 60), &liar.dice, &liar.canon);
                liar.mood.lock().fork = Some(branch);
                for behind in (0..29).rev() {
                    liar.mood.lock().behind = behind;
                    sleep(Duration::from_secs(1)).await;
                }
            }
        });
        start(&world, &endpoints.map(|(replica, is_slow)| Distant { replica, is_slow, is_allowed: Arc::default() }));
        certified(&world, HISTORY).await;
        let has_moved = |state: &State| state.log.watermark_end() > HISTORY;
        assert!(comes_true(&world, has_moved).await, "the honest endpoint is never used");
    });
}

/// An endpoint that needs `time` to send one large block.
fn slow_over(replica: Replica, height: Height, time: Duration) -> Proxy {
    let slowly = move |frame| async move {
        if matches!(&frame, Ok(Frame::Block(block)) if block.header.height == height) {
            sleep(time).await;
        }
        frame
    };
    Proxy::new(replica, move |_, reply| reply.then(slowly).boxed())
}

#[test]
fn a_block_that_takes_the_honest_endpoint_minutes_is_delivered_beside_a_quick_one_that_lacks_it() {
    on_virtual_time(async {
        let (world, block) = (world(0), 700);
        let liar = honest(&world);
        liar.mood.lock().lies.insert(block, Lie::Skip);
        start(
            &world,
            &[slow_over(honest(&world), block, Duration::from_secs(100)), Proxy::new(liar, |_, reply| reply)],
        );
        world.until("certified", 30 * PATIENCE, |state| state.log.watermark_end() == HISTORY).await;
    });
}

#[test]
fn a_block_that_takes_two_endpoints_40_seconds_each_is_delivered() {
    on_virtual_time(async {
        let world = world(0);
        let proxy = |replica| slow_over(replica, 700, Duration::from_secs(40));
        start(&world, &Vec::from_iter(world.replicas(2).into_iter().map(proxy)));
        world.until("stored a range", PATIENCE, |state| !state.log.segments.is_empty()).await;
        sleep(5 * PATIENCE).await;
        assert!(world.state().log.watermark_end() == HISTORY, "the block is never delivered");
    });
}

#[test]
fn a_liar_makes_no_gap_at_the_tip_although_the_honest_endpoint_is_a_block_behind() {
    on_virtual_time(async {
        let world = world(128);
        let replicas = world.replicas(2);
        replicas[0].mood.lock().lies = (HISTORY + 64..HISTORY + 128).map(|block| (block, Lie::Alter)).collect();
        replicas[1].mood.lock().behind = 1;
        start(&world, &replicas);
        let has_gap = comes_true(&world, |state| !state.log.gaps.is_empty()).await;
        certified(&world, HISTORY + 64).await;
        assert!(!has_gap, "a gap is listed for a block that an endpoint was about to have");
    });
}

#[test]
fn lost_blocks_are_fetched_again_whichever_worker_cannot_reach_the_chain() {
    // Whichever worker the blocks fall to, it is cut off in one of the runs.
    for cut_off in 0..NODES.len() {
        on_virtual_time(async {
            let world = world(0);
            let replicas = world.replicas(3);
            NODES.iter().zip(replicas.chunks(1)).for_each(|(name, own)| _ = Node::start(&world, name, own, true));
            certified(&world, HISTORY).await;
            replicas[cut_off].mood.lock().failure = Some((SourceError::Unreachable, 100));
            assert!(recovers_from_loss(&world, Span::new(0, HISTORY)).await, "the blocks stay lost");
        });
    }
}

#[test]
fn lost_blocks_that_settled_under_a_later_checkpoint_are_fetched_again() {
    on_virtual_time(async {
        let (world, unsigned) = (world(128), Span::new(HISTORY, HISTORY + 64));
        let spoil = move |mut frame| {
            if let Frame::Checkpoint(checkpoint) | Frame::Tip(Tip { checkpoint: Some(checkpoint), .. }) = &mut frame {
                checkpoint.signature[0] ^= u8::from(checkpoint.height == unsigned.last());
            }
            frame
        };
        start(&world, &[Proxy::new(honest(&world), move |_, reply| reply.map_ok(spoil).boxed())]);
        certified(&world, HISTORY + 128).await;
        // A merge that has read them already would store them again.
        sleep(PATIENCE).await;
        assert!(recovers_from_loss(&world, unsigned).await, "the blocks stay lost");
    });
}

#[test]
fn a_gap_clears_whichever_workers_can_fill_it() {
    // Whichever worker the gap falls to, it lacks the second endpoint in one of the runs.
    for left_out in 0..NODES.len() {
        on_virtual_time(async {
            let world = world(0);
            let replicas = world.replicas(2);
            let block = (100..).find(|&block| world.canon.blocks[block as usize].header.event_count > 0).unwrap();
            replicas[0].mood.lock().lies.insert(block, Lie::WithholdFirst);
            let nodes = start(&world, &replicas[..1]);
            world.until("listed it", PATIENCE, |state| is_listed(state, block)).await;
            sleep(PATIENCE / 4).await;
            for nth in (0..NODES.len()).filter(|&nth| nth != left_out) {
                nodes[nth].kill();
                Node::start(&world, NODES[nth], &replicas, true);
            }
            assert!(comes_true(&world, |state| state.log.watermark_end() == HISTORY).await, "the gap stays");
        });
    }
}

/// Gives each worker an endpoint of its own, and waits until the tip has an owner, whose endpoint then stops below the
/// next checkpoint. All of them leave out the block `skipped`.
async fn stop_the_owners_endpoint(world: &Arc<World>, skipped: Option<Height>) {
    let replicas = world.replicas(3);
    for (name, own) in NODES.iter().zip(replicas.chunks(1)) {
        own[0].mood.lock().lies.extend(skipped.map(|block| (block, Lie::Skip)));
        Node::start(world, name, own, true);
    }
    world.until("followed the tip", PATIENCE, |state| state.log.segment_at(HISTORY + 45).is_some()).await;
    let owner = world.state().leases.tip().unwrap().holder.clone();
    let stopped = replicas[NODES.iter().position(|&name| owner == name.into()).unwrap()].clone();
    let end = world.canon.end();
    tokio::spawn(async move {
        loop {
            stopped.mood.lock().behind = stopped.canon.end() - end;
            sleep(Duration::from_millis(10)).await;
        }
    });
}

#[test]
fn an_owner_whose_endpoint_has_stopped_lists_no_block_that_other_workers_can_fetch() {
    on_virtual_time(async {
        let world = world(80);
        stop_the_owners_endpoint(&world, None).await;
        assert!(!comes_true(&world, |state| !state.log.gaps.is_empty()).await, "{:?}", world.state().log.gaps);
        assert_eq!(world.state().log.watermark_end(), HISTORY + 64);
    });
}

#[test]
fn a_block_that_nobody_serves_is_listed_alone_and_within_5_s_although_the_owners_endpoint_has_stopped() {
    on_virtual_time(async {
        let (world, block) = (world(80), HISTORY + 58);
        stop_the_owners_endpoint(&world, Some(block)).await;
        assert!(comes_true(&world, |state| state.log.settled_tip().is_some_and(|tip| tip.height > block)).await);
        world.until("listed it", Duration::from_secs(5), |state| is_listed(state, block)).await;
        let state = world.state();
        assert_eq!(Vec::from_iter(state.log.gaps.values().flatten().map(|gap| gap.blocks)), [Span::single(block)]);
    });
}

#[test]
fn signed_blocks_are_listed_if_every_workers_endpoint_has_fallen_behind_them() {
    on_virtual_time(async {
        let world = world(80);
        let replicas = world.replicas(2);
        replicas[0].mood.lock().behind = 60;
        start(&world, &replicas[..1]);
        // It hears of the checkpoint, gets no block, and dies.
        let only_tips = |request, reply: Reply| match request {
            Request::Blocks { .. } | Request::Headers { .. } => futures::stream::empty().boxed(),
            _ => reply,
        };
        let witness = Node::start(&world, "n3", &[Proxy::new(replicas[1].clone(), only_tips)], true);
        assert!(comes_true(&world, |state| state.log.settled_tip().is_some_and(|tip| tip.height > HISTORY)).await);
        witness.kill();
        assert!(comes_true(&world, |state| is_listed(state, HISTORY + 63)).await, "no gap names the block");
    });
}

#[test]
fn a_report_comes_to_rest_although_workers_find_different_faults_and_clears_once_either_is_mended() {
    // The second fault is in the same block, or in another under the same checkpoint.
    for (nth, mended) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        on_virtual_time(async {
            let world = world(0);
            let has_events = |&block: &Height| world.canon.blocks[block as usize].header.event_count > 0;
            let mut windows = (64..HISTORY).step_by(64).map(|at| Vec::from_iter((at..at + 64).filter(has_events)));
            let blocks = windows.find(|blocks| blocks.len() > 1).unwrap();
            let replicas = world.replicas(2);
            replicas[0].mood.lock().lies.insert(blocks[0], Lie::WithholdFirst);
            replicas[1].mood.lock().lies.insert(blocks[nth], Lie::Alter);
            NODES
                .iter()
                .zip([0, 1, 1])
                .for_each(|(name, own)| _ = Node::start(&world, name, &replicas[own..=own], true));
            sleep(PATIENCE / 4).await;
            let listed = world.state().log.gaps.clone();
            assert!(!listed.is_empty());
            assert!(!comes_true(&world, |state| state.log.gaps != listed).await, "the report goes on changing");
            replicas[mended].mood.lock().lies.clear();
            certified(&world, HISTORY).await;
        });
    }
}

#[test]
fn known_issue_a_block_that_only_another_worker_can_fetch_is_listed_for_a_while() {
    // Whichever worker the block falls to, it lacks the block in one of the runs.
    let mut was_listed = false;
    for able in NODES {
        on_virtual_time(async {
            let world = world(0);
            let (replicas, block) = (world.replicas(2), 100);
            replicas[0].mood.lock().lies.insert(block, Lie::Skip);
            for name in NODES {
                Node::start(&world, name, &replicas[..=usize::from(name == able)], true);
            }
            was_listed |= comes_true(&world, |state| is_listed(state, block)).await;
            certified(&world, HISTORY).await;
        });
    }
    assert!(was_listed);
}

#[test]
fn a_restore_with_no_record_does_not_end_while_only_an_outdated_endpoint_answers() {
    on_virtual_time(async {
        let world = world(0);
        world.command(Command::AwaitSettledTip(true)).unwrap();
        let replicas = world.replicas(2);
        replicas[0].mood.lock().behind = 256;
        replicas[1].mood.lock().failure = Some((SourceError::Silent, 100));
        start(&world, &replicas);
        let is_too_low = |state: &State| !state.is_restoring() && state.log.watermark_end() == HISTORY - 256;
        assert!(!comes_true(&world, is_too_low).await, "it ended at the outdated endpoint's checkpoint");
        replicas[1].mood.lock().failure = None;
        world.until("restored", PATIENCE, |state| !state.is_restoring()).await;
        assert_eq!(world.state().log.watermark_end(), HISTORY);
    });
}

#[test]
fn a_head_that_is_slightly_behind_costs_only_a_few_headers() {
    on_virtual_time(async {
        let (world, starts) = (world(1000), Arc::new(Mutex::new(Vec::new())));
        let noted = starts.clone();
        // One request for the newest headers reaches a node that does not have them yet.
        let proxy = Proxy::new(honest(&world), move |request, reply| {
            let (Request::Headers { span }, mut starts) = (request, noted.lock()) else { return reply };
            if span.start > HISTORY + 40 || !starts.is_empty() {
                starts.push(span.start);
                if starts.len() == 1 {
                    return futures::stream::empty().boxed();
                }
            }
            reply
        });
        start(&world, &[proxy]);
        assert!(comes_true(&world, |_| starts.lock().len() > 1).await);
        let starts = starts.lock();
        assert!(starts[1] + 10 >= starts[0], "{starts:?}");
    });
}

#[test]
fn known_issue_a_new_block_that_takes_each_of_two_endpoints_a_minute_is_listed_as_a_gap() {
    on_virtual_time(async {
        let (world, block) = (world(80), HISTORY + 50);
        let delay = move |request, reply: Reply| match request {
            Request::Blocks { span, .. } if span.contains(block) => {
                sleep(Duration::from_secs(60)).map(|()| reply).flatten_stream().boxed()
            }
            _ => reply,
        };
        start(&world, &Vec::from_iter(world.replicas(2).into_iter().map(|it| Proxy::new(it, delay))));
        world.until("listed it", 5 * PATIENCE, |state| is_listed(state, block)).await;
    });
}
