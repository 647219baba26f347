//! Bounds the memory that a holder spends on replies, whatever is asked of it.
//!
//! A call takes room for each slice before reading it, and never waits for room. What gets none is *withheld*: the reply has only its
//! size. The caller may then ask for those slices again, in calls that wait for all their room before they begin. So no call waits
//! for room while it has some.

use super::turns::Class;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A call that has not reserved its room gets this much at most, or a quarter of all.
const CALL_BYTES: u64 = 32 << 20;

/// The same for a question, whose caller has reserved nothing yet either.
const QUESTION_CALL_BYTES: u64 = 8 << 20;

/// So much of that is not counted, or a 128th of all, so that a small call never waits behind large ones.
const FREE_BYTES: u64 = 1 << 20;

/// Which slices a call asks for.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Claim {
    /// Those for which there is room now.
    AsFree,
    /// All. They were withheld, and have so many bytes.
    Reserved(u64),
    /// None, but the size of each.
    Sizes,
    /// The same for just the accounts that have a page to themselves, as the directory shows.
    LargeSizes,
}

pub struct Replies {
    /// The free bytes of questions, and those of jobs.
    rooms: [Arc<Semaphore>; 2],
    bytes: u64,
}

impl Replies {
    pub fn new(bytes: u64) -> Self {
        let bytes = bytes.min(u32::MAX.into());
        Self { rooms: [(); 2].map(|()| Arc::new(Semaphore::new(bytes as usize))), bytes }
    }

    pub fn call_bytes(&self) -> u64 {
        CALL_BYTES.min(self.bytes / 4).max(1)
    }

    /// Another node's call. A slice that is larger than all the room waits until it is alone.
    pub async fn admit(&self, class: Class, claim: Claim) -> Allowance {
        let (room, most) = (self.rooms[usize::from(class == Class::Background)].clone(), self.most(class, claim));
        let (free, permit) = match claim {
            Claim::Reserved(bytes) => (most, room.clone().acquire_many_owned(bytes.min(self.bytes) as u32).await.ok()),
            _ => (FREE_BYTES.min(self.bytes / 128), None),
        };
        Allowance { room, free, most, taken: Mutex::new((0, Vec::from_iter(permit))) }
    }

    /// A read of this node's own takes none of the room, since its caller may leave it standing while waiting for another. That caller's quota bounds it.
    pub fn admit_own(&self, class: Class, claim: Claim) -> Allowance {
        Allowance {
            room: self.rooms[0].clone(),
            free: u64::MAX,
            most: self.most(class, claim),
            taken: Mutex::default(),
        }
    }

    fn most(&self, class: Class, claim: Claim) -> u64 {
        match claim {
            Claim::AsFree if class == Class::Background => self.call_bytes(),
            Claim::AsFree => self.call_bytes().min(QUESTION_CALL_BYTES),
            Claim::Reserved(_) => u64::MAX,
            Claim::Sizes | Claim::LargeSizes => 0,
        }
    }
}

/// One call's room. It is given back when this is dropped.
pub struct Allowance {
    room: Arc<Semaphore>,
    free: u64,
    most: u64,
    taken: Mutex<(u64, Vec<OwnedSemaphorePermit>)>,
}

impl Allowance {
    /// Whether the call may have so many more bytes.
    pub fn take(&self, bytes: u64) -> bool {
        let (taken, permits) = &mut *self.taken.lock();
        if *taken + bytes > self.most {
            return false;
        }
        if let counted @ 1.. = (*taken + bytes).saturating_sub(self.free.max(*taken)) {
            let Ok(permit) = self.room.clone().try_acquire_many_owned(counted as u32) else { return false };
            permits.push(permit);
        }
        *taken += bytes;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[test]
    fn calls_together_keep_to_the_room_and_small_ones_still_pass() {
        let replies = Replies::new(12_800);
        let admit = |class, claim| replies.admit(class, claim).now_or_never();
        let call = || admit(Class::Large, Claim::AsFree).unwrap();
        assert!(!call().take(3201));
        let calls = [(); 5].map(|()| call());
        assert_eq!(calls.each_ref().map(|it| it.take(3200)), [true, true, true, true, false]);
        assert!(calls[4].take(100) && !calls[0].take(1));
        assert!(admit(Class::Large, Claim::Reserved(1000)).is_none());
        assert!(admit(Class::Background, Claim::Reserved(1000)).is_some());
        drop(calls);
        let alone = admit(Class::Large, Claim::Reserved(1 << 40)).unwrap();
        assert!(alone.take(1 << 40) && !call().take(101));
        let own = || replies.admit_own(Class::Large, Claim::AsFree);
        assert!(own().take(3200) && !own().take(3201));
    }
}
