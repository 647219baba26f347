//! Several servers that can answer the same question, of which a silent one must not hold up the rest.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::{Instant, timeout};

/// How long one is waited for before the next is asked as well.
const HEAD_START: Duration = Duration::from_secs(2);

/// How long one that has kept a question waiting counts as slow.
const SLOWNESS_STANDS: Duration = Duration::from_secs(30);

pub struct Choice<T> {
    all: Vec<T>,
    found_slow: Mutex<Vec<Option<Instant>>>,
}

impl<T> FromIterator<T> for Choice<T> {
    fn from_iter<I: IntoIterator<Item = T>>(all: I) -> Self {
        let all = Vec::from_iter(all);
        Self { found_slow: Mutex::new(vec![None; all.len()]), all }
    }
}

impl<T> Choice<T> {
    pub(crate) fn all(&self) -> &[T] {
        &self.all
    }

    /// The first answer and who gave it, or else each one's problem. They are asked in their order, but slow ones last.
    pub async fn first<'a, A, E, F>(&'a self, ask: impl Fn(&'a T) -> F) -> Result<(&'a T, A), Vec<(&'a T, E)>>
    where
        F: Future<Output = Result<A, E>>,
    {
        let mut open = Vec::from_iter(0..self.all.len());
        open.sort_by_cached_key(|&nth| self.is_slow(nth));
        let (mut unasked, mut replies, mut problems) = (open.clone().into_iter(), FuturesUnordered::new(), Vec::new());
        loop {
            replies.extend(unasked.next().map(|nth| numbered(nth, ask(&self.all[nth]))));
            match timeout(HEAD_START, replies.next()).await {
                Err(_) => {}
                Ok(None) => return Err(problems),
                Ok(Some((nth, Err(problem)))) => {
                    open.retain(|&other| other != nth);
                    problems.push((&self.all[nth], problem));
                }
                Ok(Some((nth, Ok(answer)))) => {
                    open.into_iter().take_while(|&other| other != nth).for_each(|overtaken| self.note_slow(overtaken));
                    return Ok((&self.all[nth], answer));
                }
            }
        }
    }

    fn is_slow(&self, nth: usize) -> bool {
        self.found_slow.lock()[nth].is_some_and(|found| found.elapsed() < SLOWNESS_STANDS)
    }

    fn note_slow(&self, nth: usize) {
        self.found_slow.lock()[nth] = Some(Instant::now());
    }
}

async fn numbered<F: Future>(nth: usize, reply: F) -> (usize, F::Output) {
    (nth, reply.await)
}
