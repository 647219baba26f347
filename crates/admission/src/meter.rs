//! Charges blocking work for the memory that it really takes, and stops it when it is told to.
//!
//! The work passes a [`checkpoint`] now and then. Once one has failed, all later ones do, and [`Meter::run`] drops the
//! work's result. So the work may end in any way: with an error of its own, or by cutting a loop short.

use crate::allocator::{allocated, take_allocated};
use crate::{Account, Busy};
use parking_lot::Mutex;
use std::cell::RefCell;
use std::io::{self, Read, Seek, SeekFrom};
use std::sync::{Arc, OnceLock};

/// A checkpoint leaves a smaller change for later.
const STEP_BYTES: usize = 256 << 10;

thread_local!(static CURRENT: RefCell<Option<Meter>> = const { RefCell::new(None) });

/// Why metered work was stopped.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Halt {
    #[error(transparent)]
    Busy(#[from] Busy),
    #[error("this request needs more than the {} MiB of memory that one user may hold", .0 >> 20)]
    TooLarge(usize),
    #[error("nobody waits for this request any more")]
    Abandoned,
    #[error("the user's token or rights have changed")]
    Revoked,
}

/// What its work has kept stays charged until its last clone is dropped.
#[derive(Clone)]
pub struct Meter(Arc<Shared>);

struct Shared {
    account: Account,
    halt: OnceLock<Halt>,
    bytes: Mutex<Bytes>,
}

#[derive(Default)]
struct Bytes {
    measured: isize,
    reserved: usize,
    charged: usize,
}

impl Bytes {
    fn kept(&self) -> usize {
        self.measured.try_into().unwrap_or(0)
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.account.give_back(self.bytes.get_mut().charged);
    }
}

impl Meter {
    pub fn new(account: Account) -> Self {
        Self(Arc::new(Shared { account, halt: OnceLock::new(), bytes: Mutex::default() }))
    }

    /// The one that this thread runs under.
    pub fn current() -> Option<Self> {
        CURRENT.with_borrow(Clone::clone)
    }

    /// Gives the result of `work`, unless that may have been cut short.
    pub fn run<T>(&self, work: impl FnOnce() -> T) -> Result<T, Halt> {
        let result = self.check().map(|()| self.assist(work))?;
        self.check().map(|()| result)
    }

    /// For another thread that does a part of the work. Its result must be used only within [`Self::run`].
    pub fn assist<T>(&self, work: impl FnOnce() -> T) -> T {
        struct Outer(Option<Meter>);
        impl Drop for Outer {
            fn drop(&mut self) {
                switch_to(self.0.take());
            }
        }
        let _outer = Outer(switch_to(Some(self.clone())));
        work()
    }

    /// The first cause stands.
    pub fn halt(&self, cause: Halt) {
        self.0.halt.get_or_init(|| cause);
    }

    /// Charges an estimate ahead of the work. It covers twice as much of what is measured, which counts lists' unused room.
    pub fn reserve(&self, estimate: usize) -> Result<(), Halt> {
        self.charge(|bytes| bytes.reserved = bytes.reserved.max(estimate));
        self.check()
    }

    /// What its work has kept so far.
    pub fn measured(&self) -> usize {
        self.0.bytes.lock().kept()
    }

    fn check(&self) -> Result<(), Halt> {
        self.0.account.check_not_ended()?;
        self.0.halt.get().cloned().map_or(Ok(()), Err)
    }

    fn charge(&self, change: impl FnOnce(&mut Bytes)) {
        let (account, mut bytes) = (&self.0.account, self.0.bytes.lock());
        change(&mut bytes);
        let due = bytes.reserved.max(bytes.kept().saturating_sub(bytes.reserved));
        if due <= bytes.charged {
            account.give_back(bytes.charged - due);
        } else if account.used_by_request().saturating_sub(bytes.charged) + due > account.limit() {
            return self.halt(Halt::TooLarge(account.limit()));
        } else if let Err(busy) = account.try_grow(due - bytes.charged) {
            return self.halt(busy.into());
        }
        bytes.charged = due;
    }
}

/// Settles with this thread's meter, and returns it.
fn switch_to(next: Option<Meter>) -> Option<Meter> {
    let allocated = take_allocated();
    CURRENT.replace(next).inspect(|last| last.charge(|bytes| bytes.measured += allocated))
}

/// Whether this thread's work may go on. Work that runs under no meter always may.
pub fn checkpoint() -> Result<(), Halt> {
    CURRENT.with_borrow(|meter| {
        let Some(meter) = meter else { return Ok(()) };
        if allocated().unsigned_abs() >= STEP_BYTES {
            meter.charge(|bytes| bytes.measured += take_allocated());
        }
        meter.check()
    })
}

/// A reader or an iterator with a [`checkpoint`] at each step. There the reader fails, and the iterator ends.
#[derive(Clone)]
pub struct Metered<T>(pub T);

impl<I: Iterator> Iterator for Metered<I> {
    type Item = I::Item;

    fn next(&mut self) -> Option<I::Item> {
        checkpoint().ok().and_then(|()| self.0.next())
    }
}

impl<R: Read> Read for Metered<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        checkpoint().map_err(io::Error::other)?;
        self.0.read(buffer)
    }
}

impl<S: Seek> Seek for Metered<S> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.0.seek(to)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Budget, CountingAllocator};
    use futures::FutureExt;

    #[global_allocator]
    static ALLOCATOR: CountingAllocator<std::alloc::System> = CountingAllocator(std::alloc::System);

    const MIB: usize = 1 << 20;

    fn take(mib: usize) -> Vec<Vec<u8>> {
        std::hint::black_box(Metered(0..mib).map(|_| vec![0; MIB]).collect())
    }

    #[test]
    fn work_is_charged_for_what_it_keeps_on_any_thread_until_its_meter_is_dropped() {
        let ann = Budget::new("memory", 20 * MIB).account("ann");
        let meter = Meter::new(ann.for_request());
        let elsewhere = || std::thread::scope(|scope| scope.spawn(|| meter.assist(|| take(3))).join().unwrap());
        let _kept = meter.run(|| (take(9).len(), take(4), elsewhere())).unwrap();
        let _unmetered = take(30);
        assert_eq!((meter.run(|| ()), ann.used() / MIB), (Ok(()), 7));
        drop(meter);
        assert_eq!(ann.used_by_all(), 0);
    }

    #[test]
    fn work_that_does_not_fit_is_cut_short_and_gives_no_result() {
        let (ann, mut taken) = (Budget::new("memory", 20 * MIB).account("ann"), 0);
        assert_eq!(Meter::new(ann.for_request()).run(|| taken = take(99).len()), Err(Halt::TooLarge(20 * MIB)));
        assert_eq!(taken, 20);
        let _other = ann.hold(15 * MIB);
        assert!(matches!(Meter::new(ann.for_request()).run(|| take(9).len()), Err(Halt::Busy(_))));
    }

    #[test]
    fn work_stops_when_it_is_halted_or_the_node_ends_its_request() {
        let budget = Budget::new("memory", MIB);
        let request = budget.account("ann").for_request();
        let mut ended = request.ended().boxed();
        assert!((&mut ended).now_or_never().is_none());
        let stops: [&dyn Fn(&Meter); 2] = [&|meter| meter.halt(Halt::Revoked), &|_| drop(budget.end_largest(1))];
        for stop in stops {
            let (meter, mut steps) = (Meter::new(request.clone()), 0);
            let result = meter.run(|| steps = Metered(0..9).inspect(|_| stop(&meter)).count());
            assert!(result.is_err() && steps == 1);
        }
    }
}
