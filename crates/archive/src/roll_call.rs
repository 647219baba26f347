//! Finding out through the archive alone whether a cluster is running.
//!
//! The caller writes a random number, and a node that reads it writes it back. So a running cluster only reads, and no
//! clocks are compared. It protects against an operator's slip, and fences nothing.
//!
//! It is all that an idle cluster reads every second, so a take-over also uses it to get that cluster's attention.

use crate::link::{PATIENCE, SLOW};
use crate::{Archive, Error, Result};
use bytes::Bytes;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const CALL: &str = "roll-call";
const ANSWER: &str = "roll-call-answer";
const NUMBER_BYTES: usize = 16;

/// With a bucket only the leader listens, and the others stand in once they have learnt that its requests hang.
const STANDING_IN: Duration = Duration::from_secs(5);

impl Archive {
    /// A node begins a call of [`Self::hear_roll_call`] this often, whether or not the last has ended.
    pub const ROLL_CALL_INTERVAL: Duration = Duration::from_secs(1);

    /// By then, a cluster that reaches the archive at all has heard a roll call, and has made one more request.
    pub const ROLL_CALL_TIME: Duration = STANDING_IN.saturating_add(SLOW.saturating_add(PATIENCE).saturating_mul(2));

    /// The name of a node that is running on this archive.
    pub async fn call_roll(&self) -> Result<Option<String>> {
        let earlier = match self.answer().await {
            // It answers an earlier call, and nobody else would replace it.
            Err(Error::Unreadable { name, .. }) if name == ANSWER => {
                self.delete(ANSWER).await.map(|()| Bytes::new())?
            }
            earlier => earlier?,
        };
        self.begin_roll_call().await?;
        let deadline = Instant::now() + Self::ROLL_CALL_TIME;
        loop {
            let (is_last_look, answer) = (Instant::now() >= deadline, self.answer().await?);
            // Another call may have replaced this one, so any new answer counts.
            if let Some(name) = answer.get(NUMBER_BYTES..).filter(|_| answer != earlier) {
                return Ok(Some(String::from_utf8_lossy(name).into()));
            } else if is_last_look {
                return Ok(None);
            }
            sleep(Self::ROLL_CALL_INTERVAL / 2).await;
        }
    }

    /// Waits for no answer.
    pub async fn begin_roll_call(&self) -> Result<()> {
        self.put(CALL, rand::random::<[u8; NUMBER_BYTES]>().to_vec().into()).await
    }

    /// The number of the latest roll call. It takes one request, since the marker would add nothing to an absent call.
    pub async fn hear_roll_call(&self) -> Result<Option<Bytes>> {
        Ok(self.download(CALL, None).await?.and_then(|sealed| self.key().open(CALL, &sealed)).map(Bytes::from))
    }

    /// It takes one request too, since the call has shown whose archive this is.
    pub async fn answer_roll_call(&self, number: &[u8], node: &str) -> Result<()> {
        self.put_sealed(ANSWER, self.key().seal(ANSWER, &[number, node.as_bytes()].concat()).into()).await
    }

    /// Empty if it is absent or damaged. The next one replaces it.
    async fn answer(&self) -> Result<Bytes> {
        match self.get(ANSWER).await {
            Err(Error::Damaged { name }) if name == ANSWER => Ok(Bytes::new()),
            found => found.map(Option::unwrap_or_default),
        }
    }
}
