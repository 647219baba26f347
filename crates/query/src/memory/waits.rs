//! Tells a disk that hangs from a node that is merely busy.

use parking_lot::Mutex;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A step may take a second longer for each so many bytes that it writes, reads or deletes.
const BYTES_PER_SECOND: u64 = 50 << 20;

thread_local! {
    /// Where Linux tells this thread's state.
    static STAT: Option<Arc<Path>> = {
        let of_thread = |thread: PathBuf| Path::new("/proc").join(thread).join("stat").into();
        std::fs::read_link("/proc/thread-self").ok().map(of_thread)
    };
}

/// The steps that are under way on one disk.
#[derive(Clone)]
pub struct DiskWaits {
    patience: Duration,
    steps: Arc<Mutex<Vec<Step>>>,
}

#[derive(Clone, PartialEq)]
struct Step {
    deadline: Instant,
    thread: Option<Arc<Path>>,
}

/// A step is under way until this is dropped.
pub struct DiskWait(DiskWaits, Step);

impl DiskWaits {
    /// A short step is overdue after `patience`.
    pub fn new(patience: Duration) -> Self {
        Self { patience, steps: Arc::default() }
    }

    /// Notes that the calling thread begins a step.
    pub fn begin(&self, bytes: u64) -> DiskWait {
        let deadline = Instant::now() + self.patience + Duration::from_secs(bytes / BYTES_PER_SECOND);
        let step = Step { deadline, thread: STAT.try_with(Clone::clone).ok().flatten() };
        self.steps.lock().push(step.clone());
        DiskWait(self.clone(), step)
    }

    /// Whether steps are overdue, and not for want of a core. Wide queries have a low priority, so on a busy machine
    /// one of their threads may wait long for a core, and others for a lock that it holds.
    pub fn is_hung(&self) -> bool {
        let now = Instant::now();
        let overdue: Vec<_> = self.steps.lock().iter().filter(|step| step.deadline <= now).cloned().collect();
        !overdue.is_empty() && !overdue.iter().any(Step::is_runnable)
    }
}

impl Step {
    fn is_runnable(&self) -> bool {
        let stat = self.thread.as_ref().and_then(|stat| std::fs::read_to_string(stat).ok());
        // The state follows the thread's name, which is in brackets.
        stat.is_some_and(|stat| stat.rsplit_once(") ").is_some_and(|(_, state)| state.starts_with('R')))
    }
}

impl Drop for DiskWait {
    fn drop(&mut self) {
        let mut steps = self.0.steps.lock();
        let nth = steps.iter().position(|step| *step == self.1).expect("it was added when it began");
        steps.swap_remove(nth);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the disk counts as hung, as soon as `is_awaited` holds of that, while a thread sleeps in a step.
    fn beside_a_sleeper(waits: &DiskWaits, bytes: u64, is_awaited: impl Fn(bool) -> bool) -> bool {
        let (wake, woken) = std::sync::mpsc::channel::<()>();
        std::thread::scope(|threads| {
            threads.spawn(move || (waits.begin(bytes), woken.recv()).1);
            let _wake = wake;
            while waits.steps.lock().is_empty() {
                std::thread::yield_now();
            }
            std::iter::repeat_with(|| waits.is_hung()).find(|&is_hung| is_awaited(is_hung)).unwrap()
        })
    }

    #[test]
    fn a_disk_hangs_only_while_a_step_sleeps_past_its_deadline() {
        let (hasty, patient) = (DiskWaits::new(Duration::ZERO), DiskWaits::new(Duration::from_secs(1 << 20)));
        assert!(beside_a_sleeper(&hasty, 0, |is_hung| is_hung) && !hasty.is_hung());
        assert!(!beside_a_sleeper(&patient, 0, |_| true));
        assert!(!beside_a_sleeper(&hasty, BYTES_PER_SECOND << 20, |_| true));
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_thread_that_could_run_is_not_stuck_in_the_disk() {
        let waits = DiskWaits::new(Duration::ZERO);
        let _overdue = waits.begin(0);
        assert!(!waits.is_hung());
    }
}
