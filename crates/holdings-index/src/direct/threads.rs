//! Shares out one piece of computing.

use parking_lot::Mutex;

/// Runs `work` on so many threads, which have this one's priority. Each takes the next of the `items` until none is left.
pub fn share<I: Iterator + Send, T: Send>(
    threads: usize,
    items: I,
    work: impl Fn(&mut dyn Iterator<Item = I::Item>) -> T + Sync,
) -> Vec<T> {
    let items = Mutex::new(items);
    let work = || work(&mut std::iter::from_fn(|| items.lock().next()));
    if threads <= 1 {
        return vec![work()];
    }
    std::thread::scope(|scope| {
        let others = Vec::from_iter((1..threads).map(|_| scope.spawn(work)));
        let join = |other: std::thread::ScopedJoinHandle<'_, T>| {
            other.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        };
        [work()].into_iter().chain(others.into_iter().map(join)).collect()
    })
}
