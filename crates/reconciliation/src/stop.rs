//! Stops a long computation from another thread.
//!
//! The work unwinds from its next [`checkpoint`], so that code which has no use for an error, such as a serializer, can be stopped too.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, Weak};

thread_local! {
    static WANTED: RefCell<Option<Weak<()>>> = const { RefCell::new(None) };
}

/// Work goes on for as long as this is kept.
#[derive(Default)]
pub struct Wanted(Arc<()>);

struct Stopped;

impl Wanted {
    /// The same work, which gives `None` if it was stopped. It must share nothing that it could leave half changed.
    pub fn guard<T, F: FnOnce() -> T>(&self, work: F) -> impl FnOnce() -> Option<T> + use<T, F> {
        let wanted = Arc::downgrade(&self.0);
        move || {
            let outer = WANTED.replace(Some(wanted));
            let outcome = catch_unwind(AssertUnwindSafe(|| {
                checkpoint();
                work()
            }));
            WANTED.set(outer);
            match outcome {
                Err(panic) if !panic.is::<Stopped>() => resume_unwind(panic),
                outcome => outcome.ok(),
            }
        }
    }
}

/// It does nothing outside [guarded](Wanted::guard) work.
#[inline]
pub fn checkpoint() {
    if WANTED.with_borrow(|wanted| wanted.as_ref().is_some_and(|it| it.strong_count() == 0)) {
        WANTED.set(None);
        resume_unwind(Box::new(Stopped));
    }
}
