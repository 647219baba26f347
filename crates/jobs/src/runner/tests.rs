use super::*;
use ledger::{LocalLedger, NodeInfo, Roles};

fn node(name: &str) -> NodeInfo {
    NodeInfo { name: name.into(), address: String::new(), zone: None, roles: Roles::ALL }
}

/// Does two jobs at once, in 10 s each, and notes the second at which each began. Job 0 always fails. All count as done by
/// another once there are three nodes.
struct Timed(Instant, Mutex<Vec<(u8, u64)>>);

impl Worker for Timed {
    type Job = u8;
    type Error = &'static str;

    const LONGEST_PAUSE: Duration = Duration::from_secs(100);

    fn has_room(&self, _: &u8, running: &[u8]) -> bool {
        running.len() < 2
    }

    async fn perform(&self, job: u8, _: &Leases) -> Result<(), Self::Error> {
        self.1.lock().push((job, self.0.elapsed().as_secs()));
        sleep(Duration::from_secs(10)).await;
        if job == 0 { Err("no luck") } else { Ok(()) }
    }

    fn is_done(&self, view: &State, _: &u8) -> bool {
        view.nodes.iter().count() > 2
    }
}

async fn starts(planner: impl AsyncFnOnce(&Runner<'_, Timed>, &LocalLedger)) -> Vec<(u8, u64)> {
    let worker = Timed(Instant::now(), Mutex::default());
    let ledger = LocalLedger::new(node("b")).join(node("a"));
    let runner = Runner::new(&worker, ledger.clone(), "tests");
    runner.run(planner(&runner, &ledger)).await;
    worker.1.lock().clone()
}

#[tokio::test(start_paused = true)]
async fn a_new_plan_replaces_the_waiting_jobs_and_repeats_no_running_one() {
    let starts = starts(async |runner, _| {
        runner.offer(vec![1]);
        sleep(Duration::from_secs(1)).await;
        runner.offer(vec![1, 2, 3]);
        sleep(Duration::from_secs(1)).await;
        runner.offer(vec![4, 5, 6]);
        runner.drain(Duration::from_secs(15)).await;
    });
    assert_eq!(starts.await, [(1, 0), (2, 1), (4, 10), (5, 11)]);
}

#[tokio::test(start_paused = true)]
async fn a_failing_job_pauses_ever_longer_and_is_named_until_it_is_no_longer_due() {
    let starts = starts(async |runner, ledger| {
        for _ in 0..50 {
            runner.offer(vec![0]);
            sleep(Duration::from_secs(8)).await;
        }
        assert_eq!(ledger.vitals().problem("tests").unwrap(), "one of its jobs of tests keeps failing: no luck");
        runner.offer_share(Vec::new(), |_| false);
        runner.offer(vec![0]);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(ledger.vitals().problem("tests"), None);
        assert_eq!(ledger.view().leases.iter().count(), 0);
    });
    let seconds = Vec::from_iter(starts.await.into_iter().map(|(_, second)| second));
    assert_eq!(seconds, [0, 16, 32, 48, 64, 80, 104, 136, 184, 264, 376, 400]);
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_job_another_has_done_drops_it_and_comes_last_for_a_while() {
    starts(async |runner, ledger| {
        let first = || crate::Workers::of(&ledger.view()).fit()[0].to_string();
        runner.offer(vec![1]);
        sleep(Duration::from_secs(6)).await;
        ledger.join(node("c"));
        assert_eq!(first(), "a");
        sleep(Duration::from_secs(2)).await;
        assert!(runner.queue.lock().is_idle() && ledger.vitals().problem("rest from tests").is_some());
        assert_eq!(first(), "b");
        sleep(Duration::from_secs(11)).await;
        assert_eq!((first(), ledger.vitals().problem("rest from tests")), ("a".into(), None));
    })
    .await;
}
