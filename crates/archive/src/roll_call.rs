//! Finding out through the archive alone whether a cluster is running.
//!
//! The caller writes a random number, and a node that reads it writes it back. So a running cluster only reads, and no
//! clocks are compared. It protects against an operator's slip, and fences nothing.
//!
//! It is all that an idle cluster reads every second, so a take-over also uses it to get that cluster's attention.

use crate::{Archive, Error, Result};
use bytes::Bytes;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const CALL: &str = "roll-call";
const ANSWER: &str = "roll-call-answer";

/// A node's turn takes about this many times as long as the caller's own write.
const REQUESTS_TO_ANSWER: u32 = 4;

/// The intervals for which the caller listens. With a bucket only the leader answers, and the others stand in once they
/// have learnt that its requests hang.
const TURNS_IN_FOLDER: u32 = 3;
const TURNS_IN_BUCKET: u32 = 6;

impl Archive {
    /// How long a node may wait between two calls of [`Self::answer_roll_call`].
    pub const ROLL_CALL_INTERVAL: Duration = Duration::from_secs(1);

    /// The name of a node that is running on this archive.
    pub async fn call_roll(&self) -> Result<Option<String>> {
        let started = Instant::now();
        let number = self.begin_roll_call().await?;
        let turns = if self.is_bucket() { TURNS_IN_BUCKET } else { TURNS_IN_FOLDER };
        let deadline = Instant::now() + Self::ROLL_CALL_INTERVAL * turns + started.elapsed() * REQUESTS_TO_ANSWER;
        loop {
            let is_last_look = Instant::now() >= deadline;
            if let Some(name) = self.answer().await?.strip_prefix(&number) {
                return Ok(Some(String::from_utf8_lossy(name).into()));
            } else if is_last_look {
                return Ok(None);
            }
            sleep(Self::ROLL_CALL_INTERVAL / 10).await;
        }
    }

    /// Gives the call's number, and waits for no answer.
    pub async fn begin_roll_call(&self) -> Result<[u8; 16]> {
        let number = rand::random::<[u8; 16]>();
        self.put(CALL, number.to_vec().into()).await.map(|()| number)
    }

    /// Answers the latest roll call, unless it is the one that was `answered` last. Returns whether it did.
    pub async fn answer_roll_call(&self, node: &str, answered: &mut Bytes) -> Result<bool> {
        // One request, since the marker would add nothing to an absent call.
        let call = self.download(CALL, None).await?.and_then(|sealed| self.key().open(CALL, &sealed));
        let number = Bytes::from(call.unwrap_or_default());
        let is_new = number != *answered && !number.is_empty();
        if is_new {
            self.put(ANSWER, [&number, node.as_bytes()].concat().into()).await?;
            *answered = number;
        }
        Ok(is_new)
    }

    /// Empty if it is absent or damaged. The next one replaces it.
    async fn answer(&self) -> Result<Bytes> {
        match self.get(ANSWER).await {
            Err(Error::Damaged { name }) if name == ANSWER => Ok(Bytes::new()),
            found => found.map(Option::unwrap_or_default),
        }
    }
}
