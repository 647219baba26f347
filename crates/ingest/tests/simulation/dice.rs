//! The one source of chance in a run.

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

#[derive(Clone)]
pub struct Dice(Arc<Mutex<SmallRng>>);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(SmallRng::seed_from_u64(seed))))
    }

    pub fn roll(&self, range: Range<u64>) -> u64 {
        self.0.lock().random_range(range)
    }

    pub fn index(&self, len: usize) -> usize {
        self.roll(0..len as u64) as usize
    }

    pub fn percent(&self, chance: u64) -> bool {
        self.roll(0..100) < chance
    }

    pub fn millis(&self, range: Range<u64>) -> Duration {
        Duration::from_millis(self.roll(range))
    }

    pub async fn delay(&self, millis: Range<u64>) {
        tokio::time::sleep(self.millis(millis)).await;
    }
}
