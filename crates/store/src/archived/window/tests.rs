use super::*;
use futures::future::{join, join_all};
use std::cell::Cell;
use tokio::time::sleep_until;

const MINUTE: Duration = Duration::from_secs(60);

/// Machines that each send so many bytes a second, in the order asked.
struct Bucket {
    free_at: Vec<Cell<Instant>>,
    rate: f64,
    distance: Duration,
    sent: [Cell<u64>; Lane::ALL.len()],
    /// The same draws in every run.
    draws: Cell<u64>,
}

impl Bucket {
    fn new(machines: usize, rate: f64, distance_ms: u64) -> Self {
        let (free_at, distance) = (vec![Instant::now().into(); machines], Duration::from_millis(distance_ms));
        Self { free_at, rate, distance, sent: Default::default(), draws: 0.into() }
    }

    async fn read(&self, window: &Arc<Window>, lane: Lane, bytes: u64) {
        let slot = window.slot(lane, None, bytes).await;
        self.draws.update(|it| it + 1);
        let free_at = &self.free_at[jobs::scatter(self.draws.get()) as usize % self.free_at.len()];
        free_at.update(|it| it.max(Instant::now()) + Duration::from_secs_f64(bytes as f64 / self.rate));
        sleep_until(free_at.get() + self.distance).await;
        self.sent[lane as usize].update(|it| it + bytes);
        slot.note_reply();
    }

    /// Keeps so many reads waiting for a minute. Only a refill's are large.
    async fn flood(&self, window: &Arc<Window>, lane: Lane, count: usize) {
        let reads = async |_| loop {
            self.read(window, lane, if lane == Lane::Refill { window.request_bytes() } else { CHUNK }).await;
        };
        timeout(MINUTE, join_all((0..count).map(reads))).await.ok();
    }

    /// The longest time of a question that makes ten reads at once, five times in a row, and is asked for a minute.
    async fn slowest_question(&self, window: &Arc<Window>) -> Duration {
        let (start, mut slowest) = (Instant::now(), Duration::ZERO);
        while start.elapsed() < MINUTE {
            let began = Instant::now();
            for _ in 0..5 {
                join_all((0..10).map(|_| self.read(window, Lane::LookUp, CHUNK))).await;
            }
            slowest = slowest.max(began.elapsed());
            sleep(Duration::from_secs(1)).await;
        }
        slowest
    }

    /// Of all that it could have sent in a minute.
    fn share(&self, lane: Lane) -> f64 {
        self.sent[lane as usize].get() as f64 / (self.free_at.len() as f64 * self.rate * MINUTE.as_secs_f64())
    }
}

#[tokio::test(start_paused = true)]
async fn questions_pass_the_scans_and_the_refill_of_many_nodes_which_still_keep_the_bucket_busy() {
    let bucket = &Bucket::new(15, 40e6, 5);
    let node = async |_| {
        let window = &Arc::default();
        let floods = join(bucket.flood(window, Lane::Refill, 16), bucket.flood(window, Lane::Scan, 500));
        join(bucket.slowest_question(window), floods).await.0
    };
    let slowest = join_all((0..20).map(node)).await.into_iter().max().unwrap();
    let shares = Lane::ALL.map(|lane| bucket.share(lane));
    assert!(slowest < Duration::from_secs(5), "{slowest:?}");
    assert!(shares.iter().sum::<f64>() > 0.8 && bucket.share(Lane::Refill) > 0.55, "{shares:?}");
}

#[tokio::test(start_paused = true)]
async fn more_look_ups_than_the_link_carries_leave_the_refill_most_of_it() {
    let (bucket, window) = (Bucket::new(1, 5e6, 30), Arc::default());
    join(bucket.flood(&window, Lane::Refill, 16), bucket.flood(&window, Lane::LookUp, 500)).await;
    let shares = [Lane::Refill, Lane::LookUp].map(|lane| bucket.share(lane));
    assert!(shares[0] > 0.6 && shares[1] > 0.3, "{shares:?}");
}

#[tokio::test(start_paused = true)]
async fn look_ups_go_on_while_all_of_a_refills_requests_hang() {
    let (bucket, window) = (Bucket::new(1, 50e6, 5), Arc::<Window>::default());
    let _hung = window.slot(Lane::Refill, None, 1 << 30).await;
    join(bucket.flood(&window, Lane::Refill, 16), bucket.flood(&window, Lane::LookUp, 100)).await;
    assert!(bucket.share(Lane::LookUp) > 0.9, "{}", bucket.share(Lane::LookUp));
}

#[tokio::test(start_paused = true)]
async fn it_narrows_when_it_is_idle_and_widens_for_a_bucket_that_has_only_become_distant() {
    let window = Arc::default();
    // The narrowest window would use 3% of the distant one.
    for (distance_ms, least_share) in [(5, 0.9), (900, 0.06)] {
        let bucket = Bucket::new(1, 20e6, distance_ms);
        bucket.flood(&window, Lane::Refill, 16).await;
        assert!(bucket.share(Lane::Refill) > least_share, "{} at {distance_ms} ms", bucket.share(Lane::Refill));
        sleep(MINUTE).await;
        let slots = join_all((0..100).map(|_| timeout(STALLED, window.slot(Lane::LookUp, None, 1)))).await;
        assert_eq!(slots.iter().flatten().count(), 8);
    }
}

/// So many `nodes` refill for a minute, and each makes a look-up after every `pause`. It gives the median time of the
/// look-ups, and the refill's requests that were served.
async fn refill(nodes: usize, pause: Duration, request: impl AsyncFn(Lane)) -> (Duration, u32) {
    let (served, times) = (Cell::new(0), Mutex::new(Vec::new()));
    let node = async |_| {
        let window = Arc::<Window>::default();
        let read = async |lane, bytes| {
            let slot = window.slot(lane, None, bytes).await;
            request(lane).await;
            slot.note_reply();
        };
        let fetch = async |_| loop {
            read(Lane::Refill, *REQUEST_BYTES.end()).await;
            served.update(|it| it + 1);
        };
        let ask = async {
            loop {
                sleep(pause).await;
                let begun = Instant::now();
                read(Lane::LookUp, CHUNK).await;
                times.lock().push(begun.elapsed());
            }
        };
        timeout(MINUTE, join(join_all((0..16).map(fetch)), ask)).await.ok();
    };
    join_all((0..nodes).map(node)).await;
    let mut times = times.into_inner();
    times.sort();
    (times.get(times.len() / 2).copied().unwrap_or_default(), served.get())
}

#[tokio::test(start_paused = true)]
async fn a_refill_leaves_no_long_queue_for_questions_and_still_keeps_the_bucket_busy() {
    let bucket = tokio::sync::Semaphore::new(2);
    let request = async |lane| {
        let _turn = bucket.acquire().await;
        sleep(Duration::from_millis(if lane == Lane::Refill { 20 } else { 1 })).await;
    };
    let (_, alone) = refill(10, 2 * MINUTE, &request).await;
    let (median, beside) = refill(10, Duration::from_millis(100), &request).await;
    assert!(median < Duration::from_millis(250), "{median:?}");
    assert!(beside > alone * 3 / 4, "{beside} of {alone}");
}

#[tokio::test(start_paused = true)]
async fn a_distant_bucket_with_some_late_replies_has_no_queue() {
    let requests = Cell::new(0);
    let request = async |_| {
        requests.update(|it| it + 1);
        sleep(Duration::from_millis(if requests.get() % 20 == 0 { 600 } else { 150 })).await;
    };
    let (median, served) = refill(1, Duration::from_millis(100), request).await;
    // With no window, 16 requests of 172.5 ms on average would be served 5,565 times.
    assert!(median == Duration::from_millis(150) && served > 5_400, "{median:?}, {served}");
}
