//! What a direct sum reserves: a permit for the legs of its window, and its user's memory for the postings that it makes.

use crate::HoldingsError;
use admission::{Account, FairSemaphore, Held, Permit};
use parking_lot::Mutex;
use std::sync::{Arc, LazyLock, Weak};

/// A window with more bytes than the first of these needs a permit. Those past the second have permits of their own, so that
/// an ordinary fund never waits for a giant.
const LARGE_WINDOW_BYTES: [usize; 2] = [16 << 20, 48 << 20];
static LARGE_WINDOWS: LazyLock<[FairSemaphore; 2]> =
    LazyLock::new(|| [4, 2].map(|count| FairSemaphore::new(count, count)));

/// Postings with fewer bytes are charged to nobody, so that a small question is answered whatever else its user holds.
const FREE_BYTES: usize = 1 << 20;

/// The permit of one window, if it needs any.
#[derive(Default)]
pub struct WindowPermit {
    /// With its place in [`LARGE_WINDOWS`].
    held: Option<(usize, Permit)>,
    /// The place of the one that was not free.
    lacking: Option<usize>,
}

impl WindowPermit {
    /// Whether the window may have so many bytes now.
    pub fn try_cover(&mut self, bytes: usize) -> bool {
        let size = LARGE_WINDOW_BYTES.iter().rposition(|&least| bytes > least);
        let Some(size) = size.filter(|&size| self.held.as_ref().is_none_or(|(held, _)| *held < size)) else {
            return true;
        };
        match LARGE_WINDOWS[size].try_acquire(&admission::current_user(), 1) {
            Some(permit) => self.held = Some((size, permit)),
            None => self.lacking = self.lacking.max(Some(size)),
        }
        self.lacking.is_none()
    }

    pub fn is_lacking(&self) -> bool {
        self.lacking.is_some()
    }

    /// Waits for the one that was not free. The window's reads must have been dropped: left standing, they could hold up others'.
    pub async fn wait(&mut self) {
        if let Some(size) = self.lacking.take() {
            self.held = None;
            self.held = Some((size, LARGE_WINDOWS[size].acquire(&admission::current_user(), 1).await));
        }
    }
}

/// Charges the postings of one window as they are written, and tells its threads when to stop.
pub struct Charge {
    is_awaited: Weak<()>,
    state: Mutex<State>,
}

struct State {
    bytes: usize,
    /// With the most that its user may hold. `None` in the node's own work.
    held: Option<(Held, usize)>,
    refusal: Option<HoldingsError>,
}

impl Charge {
    /// To the current account, beginning with so many `bytes`. The work is stopped once `awaited` has been dropped.
    pub fn new(awaited: &Arc<()>, bytes: usize) -> Self {
        let held = Account::current().map(|account| (account.hold(0), account.limit()));
        Self { is_awaited: Arc::downgrade(awaited), state: Mutex::new(State { bytes, held, refusal: None }) }
    }

    /// Whether the work may go on.
    pub fn add(&self, more: usize) -> bool {
        let State { bytes, held, refusal } = &mut *self.state.lock();
        *bytes += more;
        let outcome = match held {
            _ if self.is_awaited.strong_count() == 0 => {
                Err(HoldingsError::Busy(admission::Halt::Abandoned.to_string()))
            }
            Some((_, limit)) if *bytes > *limit => {
                let halt = admission::Halt::TooLarge(*limit);
                Err(HoldingsError::Limit(format!("{halt}: ask for one token or fewer blocks, or ask a larger node")))
            }
            Some((held, _)) if *bytes > FREE_BYTES => {
                held.try_grow_to(*bytes).map_err(|busy| HoldingsError::Busy(busy.to_string()))
            }
            _ => Ok(()),
        };
        *refusal = refusal.take().or(outcome.err());
        refusal.is_none()
    }

    /// Fails if any thread was told to stop, and so has left postings out.
    pub fn check(&self) -> Result<(), HoldingsError> {
        self.state.lock().refusal.clone().map_or(Ok(()), Err)
    }
}
