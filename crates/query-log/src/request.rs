//! One request, from its arrival until the log has its end.

use crate::allowance::{Charge, ENTRY_BYTES, SHORT_BYTES};
use crate::entry::{Entry, abridged};
use crate::room::SHORT_LINE_BYTES;
use crate::write::Writer;
use crate::{QueryLog, allowance, line};
use anyhow::{Result, ensure};
use bytes::Bytes;
use ledger::Stamp;
use std::sync::Arc;
use std::time::{Duration, Instant};

const TALLY_PERIOD: Duration = Duration::from_secs(1);
const ABANDONED: &str = "the client left before the end of the answer";
const UNFINISHED: &str = "no end is recorded: it is still being answered, or its node stopped";

/// A request's bound, if it has one, or why it failed.
pub type Outcome = Result<Option<Stamp>, String>;

/// However it ends, it leaves one entry, or is counted in [a shared one](QueryLog::turn_away). If it is dropped, its entry says that
/// the client left.
#[must_use]
pub struct Request {
    log: Arc<QueryLog>,
    /// `None` once its end is written.
    entry: Option<Entry>,
    /// It came after a restored cluster had taken over the log, which would take its entry for a lost one.
    is_too_late: bool,
    standing: Standing,
    /// The bytes of its text that its user's allowance has been charged, and whether the text has changed since.
    charged: (usize, bool),
    /// Set if it is past that allowance. The text is then cut, and the request must not be answered.
    refusal: Option<String>,
    /// It counts among the open ones from its first line on.
    counted: Option<Arc<()>>,
    /// Set once a spool may have it as answered, to whether that line was a long one.
    claimed: Option<bool>,
}

/// Whether its user's allowance has room for its entry.
#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Unknown,
    Admitted,
    /// Nothing of it is written.
    TurnedAway,
}

impl QueryLog {
    /// Nothing is written yet.
    pub fn request(self: &Arc<Self>, user: &str, request: String) -> Request {
        Request {
            log: self.clone(),
            entry: Some(self.entry(user, request)),
            is_too_late: self.links.ledger.is_replaced(),
            standing: Standing::Unknown,
            charged: (0, true),
            refusal: None,
            counted: None,
            claimed: None,
        }
    }

    pub(crate) fn entry(&self, user: &str, request: String) -> Entry {
        let (node, user, request) = (self.links.name().to_string(), user.to_owned(), abridged(request));
        Entry { time: self.links.clock.now(), nonce: rand::random(), node, user, request, ..Entry::default() }
    }

    /// Counts a request that is refused on arrival. In a flood, an entry for each would cost more than the answers.
    ///
    /// A second after a user's first, its entry is written with their number.
    pub fn turn_away(self: &Arc<Self>, user: &str, request: String, reason: String) {
        let mut counts = self.turned_away.lock();
        if let Some(count) = counts.get_mut(user) {
            return *count += 1;
        }
        counts.insert(user.into(), 1);
        drop(counts);
        let (log, user, mut request) = (self.clone(), user.to_owned(), self.request(user, request));
        self.charge(&user, Charge::Debt, ENTRY_BYTES).ok();
        request.standing = Standing::Admitted;
        self.links.home.spawn(async move {
            tokio::time::sleep(TALLY_PERIOD).await;
            let count = log.turned_away.lock().remove(&user).expect("only this task removes it");
            request.end(Err(format!("{reason} (requests refused on arrival in the last second: {count})")));
        });
    }

    /// Fails with the reason if `user` may add no such `bytes` now.
    fn charge(&self, user: &str, charge: Charge, bytes: usize) -> Result<(), String> {
        let limits = (bytes > 0).then(|| self.allowances.limits(&self.links.ledger.view())).flatten();
        let Some(limits) = limits else { return Ok(()) };
        self.allowances.take(user, charge, bytes, limits, Instant::now()).map_err(|refusal| refusal.to_string())
    }

    /// Charges a text of `cost` bytes, of which `paid` were charged before it changed. Fails with the reason if it must be cut.
    fn charge_text(&self, user: &str, cost: usize, paid: usize) -> Result<(), String> {
        // A text that has passed is not refused for the note of its files.
        let has_passed = paid > SHORT_BYTES && cost <= paid + SHORT_LINE_BYTES;
        let long = if has_passed { 0 } else { cost.saturating_sub(SHORT_BYTES) };
        self.charge(user, Charge::Debt, (cost - long).saturating_sub(paid))?;
        self.charge(user, Charge::Long, long)
    }

    /// Long lines have a writer of their own, so that short ones neither wait for them nor are refused with them.
    pub(crate) fn line(&self, entry: &Entry) -> (&Writer, Bytes) {
        let line = line::encode(entry);
        (&self.writers[usize::from(is_long(&line))], line.into())
    }
}

fn is_long(line: &[u8]) -> bool {
    line.len() > SHORT_LINE_BYTES
}

impl Request {
    /// Sends the entry to its holders as `unfinished`, and waits for nothing. It then outlives this node.
    pub fn open(&mut self) {
        if let Some(record) = self.unfinished() {
            self.counted = Some(self.log.links.open_requests.clone());
            self.send(&record);
        }
    }

    /// Gives it another text.
    pub fn rename(&mut self, request: String) {
        let (entry, request) = (self.entry.as_mut().expect("it has not ended"), abridged(request));
        if entry.request != request && self.refusal.is_none() {
            (entry.request, self.charged.1) = (request, true);
            if entry.step > 0 {
                self.open();
            }
        }
    }

    /// Fails if it must not be answered, since the log will not have its whole text. Asking first saves the work.
    pub fn check(&mut self) -> Result<()> {
        if let Some(entry) = self.entry.as_mut().filter(|_| std::mem::take(&mut self.charged.1)) {
            let cost = allowance::cost(&entry.request);
            if self.standing == Standing::Unknown {
                self.charged.0 = cost.min(SHORT_BYTES);
                self.refusal = self.log.charge(&entry.user, Charge::Entry, ENTRY_BYTES + self.charged.0).err();
                self.standing = if self.refusal.is_some() { Standing::TurnedAway } else { Standing::Admitted };
            }
            if self.standing == Standing::Admitted {
                self.refusal = self.log.charge_text(&entry.user, cost, self.charged.0).err();
                self.charged.0 = self.charged.0.max(cost);
            }
            if let Some(refusal) = &self.refusal {
                allowance::cut(&mut entry.request);
                if self.standing == Standing::TurnedAway {
                    self.log.turn_away(&entry.user, entry.request.clone(), refusal.clone());
                }
            }
        }
        self.refusal.clone().map_or(Ok(()), |refusal| Err(anyhow::Error::msg(refusal)))
    }

    /// Leaves no entry, if nothing is written yet.
    pub fn discard(mut self) {
        self.entry = None;
    }

    /// Records an error, or an answer that is complete and not yet sent. If this fails, the answer must not be sent.
    pub async fn record(mut self, outcome: Outcome) -> Result<()> {
        let allowed = self.check();
        let outcome = self.refusal.clone().map_or(outcome, Err);
        let Some(entry) = &mut self.entry else { return Ok(()) };
        match outcome {
            Ok(bound) => {
                entry.set_bound(bound);
                if self.log.writers.iter().any(|writer| writer.retractions.are_many()) {
                    self.begin(bound).await?;
                }
                self.claim().await.inspect_err(|error| self.write_end(Err(error.to_string())))
            }
            Err(error) => {
                let record = self.finished(Err(error)).expect("it has not ended");
                self.write(&record).await.and(allowed)
            }
        }
    }

    /// Writes it as answered. It has not ended until that line counts, so any other end retracts the line.
    async fn claim(&mut self) -> Result<()> {
        self.check_not_too_late()?;
        let record = self.finished(Ok(())).expect("it has not ended");
        let (writer, line) = self.log.line(&record);
        (self.entry, self.claimed) = (Some(record), Some(is_long(&line)));
        writer.write(line).await?;
        self.entry = None;
        Ok(())
    }

    /// Records that an answer is about to be sent, and may yet fail. If this fails, none of it must be sent.
    ///
    /// The entry is `unfinished` until [`Request::end`].
    pub async fn begin(&mut self, bound: Option<Stamp>) -> Result<()> {
        self.check().inspect_err(|error| self.write_end(Err(error.to_string())))?;
        self.entry.iter_mut().for_each(|entry| entry.set_bound(bound));
        let Some(record) = self.unfinished() else { return Ok(()) };
        let written = self.write(&record).await;
        written.inspect_err(|error| self.write_end(Err(error.to_string())))
    }

    /// Records how it ended. A later reading of the log shows that.
    pub fn end(mut self, result: Result<(), String>) {
        self.write_end(result);
    }

    /// The first record fixes the time, so that entries follow each other in their stream as they do in the log.
    fn next_record(&mut self) -> Option<&mut Entry> {
        self.check().ok();
        let entry = self.entry.as_mut()?;
        if entry.step == 0 {
            entry.time = self.log.links.clock.now();
        }
        entry.step = entry.step.saturating_add(1);
        Some(entry)
    }

    fn unfinished(&mut self) -> Option<Entry> {
        let entry = self.next_record()?.clone();
        Some(Entry { unfinished: true, certified: None, error: Some(UNFINISHED.into()), ..entry })
    }

    fn finished(&mut self, result: Result<(), String>) -> Option<Entry> {
        self.next_record()?.set_end(result);
        let mut entry = self.entry.take()?;
        // An error can repeat as much of a user's text as a request.
        if let Some(error) = &mut entry.error
            && self.standing == Standing::Admitted
            && self.log.charge_text(&entry.user, allowance::cost(error), 0).is_err()
        {
            allowance::cut(error);
        }
        Some(entry)
    }

    fn write_end(&mut self, result: Result<(), String>) {
        match (self.finished(result), self.claimed) {
            (Some(record), Some(is_long)) => {
                self.log.writers[usize::from(is_long)].retract(line::encode(&record).into())
            }
            (Some(record), None) => self.send(&record),
            (None, _) => {}
        }
    }

    fn send(&self, record: &Entry) {
        if !self.is_too_late && self.standing == Standing::Admitted {
            let (writer, line) = self.log.line(record);
            writer.send(line);
        }
    }

    fn check_not_too_late(&self) -> Result<()> {
        ensure!(!self.is_too_late, "another cluster has been restored from this one's archive, and has taken it over");
        Ok(())
    }

    async fn write(&self, record: &Entry) -> Result<()> {
        self.check_not_too_late()?;
        if self.standing == Standing::TurnedAway {
            return Ok(());
        }
        let (writer, line) = self.log.line(record);
        writer.write(line).await
    }
}

impl Drop for Request {
    fn drop(&mut self) {
        self.write_end(Err(ABANDONED.into()));
    }
}
