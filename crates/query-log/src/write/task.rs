//! A writer's task: it keeps each line until that counts in some stream, and decides when to open and end streams.

use super::holders::{self, HOLDERS, SHUNNED, Troubles};
use super::marks::Marks;
use super::outgoing::Outgoing;
use super::patience::Patience;
use super::{Message, Sealed, Waiter};
use crate::WRITE_TIMEOUT;
use crate::links::Links;
use crate::spool::{Append, Refusal};
use crate::stream::{Header, Holder, StreamId};
use anyhow::anyhow;
use bytes::Bytes;
use futures::future::{BoxFuture, OptionFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior, sleep_until, timeout};

/// How soon all holders sync a line, even if nobody waits for it, and how often the longer times below are looked at.
const TICK: Duration = Duration::from_millis(50);

/// How long a line waits for two holders, before the spare one is given it too.
const SPARE_AFTER: Duration = Duration::from_millis(4);

/// While so many requests are open, the holders are called only at this interval, so that more lines share a call and a sync.
const GROUPED_REQUESTS: usize = 3;
const GROUP_INTERVAL: Duration = Duration::from_millis(3);

/// How soon holders that have failed are tried again, if no others will do.
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// A stream ends at this length, so that a backlog can be archived and removed in parts.
const STREAM_BYTES: u64 = 64 << 20;

struct Line {
    serial: u64,
    bytes: Bytes,
    waiter: Option<Waiter>,
    since: Instant,
    /// Whether holders that had failed have been tried again for it.
    was_retried: bool,
}

struct Sealing {
    /// The serial number of the first line that it need not wait for.
    before: u64,
    since: Instant,
    reply: oneshot::Sender<Sealed>,
}

/// A stream, the place of one of its holders, and that one's reply, or why there is none.
type Reply = (StreamId, usize, Result<Result<(), Refusal>, String>);

pub(super) struct Task {
    links: Arc<Links>,
    marks: Arc<Marks>,
    has_long_lines: bool,
    next_stream: StreamId,
    next_serial: u64,
    last_line: Option<Instant>,
    /// The lines that do not count yet. `current` has them all.
    pending: VecDeque<Line>,
    current: Option<Outgoing>,
    /// Streams that were left for being slow, and may still be the first to make a line count.
    earlier: Vec<Outgoing>,
    calls: FuturesUnordered<BoxFuture<'static, Reply>>,
    sealings: VecDeque<Sealing>,
    troubles: Troubles,
    patience: Patience,
}

impl Task {
    pub fn new(links: Arc<Links>, marks: Arc<Marks>, has_long_lines: bool) -> Self {
        let (last_line, pending, current, earlier, calls, sealings, troubles) = Default::default();
        Self {
            patience: Patience::new(links.timeouts),
            links,
            marks,
            has_long_lines,
            next_stream: StreamId { writer: rand::random(), number: 1 },
            next_serial: 0,
            last_line,
            pending,
            current,
            earlier,
            calls,
            sealings,
            troubles,
        }
    }

    pub async fn run(mut self, mut queue: mpsc::UnboundedReceiver<Message>) {
        let (mut ticks, mut messages) = (tokio::time::interval(TICK), Vec::new());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut spare_at, mut held_until) = (None, None);
        loop {
            tokio::select! {
                biased;
                Some(reply) = self.calls.next() => self.note_reply(reply),
                _ = ticks.tick(), if self.current.is_some() => self.tick(),
                Some(()) = OptionFuture::from(spare_at.map(sleep_until)) => self.current.iter_mut().for_each(Outgoing::catch_up),
                Some(()) = OptionFuture::from(held_until.map(sleep_until)) => held_until = None,
                received = queue.recv_many(&mut messages, 1024), if held_until.is_none() => match received {
                    0 => return,
                    _ => {
                        // A zone may have come back since the last tick.
                        self.review_holders();
                        messages.drain(..).for_each(|message| self.accept(message));
                        let is_busy = Arc::strong_count(&self.links.open_requests) > GROUPED_REQUESTS;
                        held_until = is_busy.then(|| Instant::now() + GROUP_INTERVAL);
                    }
                },
            }
            self.finish_sealings();
            self.end_spent_streams();
            let streams = self.earlier.iter_mut().chain(&mut self.current);
            self.calls.extend(streams.flat_map(|stream| due_calls(&self.links, stream, self.has_long_lines)));
            let could_help = self.current.as_ref().is_some_and(Outgoing::spare_could_help);
            let waiting = self.pending.iter().filter(|_| could_help).find(|line| line.waiter.is_some());
            spare_at = waiting.map(|line| line.since + SPARE_AFTER);
        }
    }

    fn accept(&mut self, message: Message) {
        let (serial, since) = (self.next_serial, Instant::now());
        let must_sync = !matches!(message, Message::Line(_, None));
        match message {
            Message::Seal(reply) => self.sealings.push_back(Sealing { before: serial, since, reply }),
            Message::Line(bytes, waiter) => {
                self.current.iter_mut().for_each(|stream| stream.push(serial, bytes.clone()));
                self.pending.push_back(Line { serial, bytes, waiter, since, was_retried: false });
                if self.current.is_none() {
                    self.open(self.choose());
                }
                (self.next_serial, self.last_line) = (serial + 1, Some(since));
            }
        }
        self.current.iter_mut().filter(|_| must_sync).for_each(Outgoing::sync);
    }

    fn choose(&self) -> Vec<Holder> {
        holders::choose(&self.links.ledger.view(), self.links.name(), &self.troubles)
    }

    fn is_quiet(&self) -> bool {
        self.last_line.is_none_or(|last| last.elapsed() >= self.links.timeouts.quiet)
    }

    /// Starts a stream with the pending lines.
    fn open(&mut self, holders: Vec<Holder>) {
        // If the stream is lost, the time that is named begins `WRITE_TIMEOUT` before its opening. That must cover each line.
        let waited = self.pending.front().map_or(Duration::ZERO, |line| line.since.elapsed());
        let opened = self.links.clock.now() - waited.saturating_sub(WRITE_TIMEOUT);
        let header = Header { node: self.links.name().clone(), opened, holders };
        let mut stream = Outgoing::new(self.next_stream, header);
        self.next_stream.number += 1;
        self.pending.iter().for_each(|line| stream.push(line.serial, line.bytes.clone()));
        stream.sync();
        self.earlier.extend(self.current.replace(stream));
    }

    fn end(&mut self, mut stream: Outgoing, tells_archive: bool) {
        stream.catch_up();
        self.calls.extend(due_calls(&self.links, &mut stream, self.has_long_lines));
        stream.mark.is_final = true;
        self.marks.update(stream.id, &stream.mark, tells_archive);
    }

    fn first_pending(&self) -> u64 {
        self.pending.front().map_or(self.next_serial, |line| line.serial)
    }

    fn note_reply(&mut self, (id, nth, reply): Reply) {
        let is_current = self.current.as_ref().is_some_and(|stream| stream.id == id);
        let Some(stream) = self.earlier.iter_mut().chain(&mut self.current).find(|it| it.id == id) else { return };
        // A holder that seals every new copy at once is at fault, and must not be asked without a pause.
        let is_sealed = matches!(reply, Ok(Err(Refusal::Sealed))) && stream.opened.elapsed() >= TICK;
        let node = stream.holder(nth).clone();
        let failure = match reply {
            Ok(Ok(())) => None,
            Ok(Err(Refusal::Sealed)) => {
                (!is_sealed).then(|| self.troubles.note(&node, false));
                Some("its copy was sealed".into())
            }
            Ok(Err(Refusal::Unable(why))) => Some(why).inspect(|_| self.troubles.note(&node, true)),
            Err(why) => Some(why).inspect(|_| self.troubles.note(&node, false)),
        };
        let has_failed = failure.is_some();
        let took = stream.links[nth].call.as_ref().expect("a reply follows a call").time.elapsed();
        let last = stream.note_reply(nth, failure.map(|why| format!("{node}: {why}")));
        self.marks.update(id, &stream.mark, !has_failed);
        while let Some(line) = self.pending.pop_front_if(|line| Some(line.serial) <= last) {
            self.patience.note_count(took);
            line.waiter.map(|waiter| waiter.send(Ok(id)));
        }
        if is_current && is_sealed {
            self.replace_current(self.choose());
        } else if is_current && has_failed {
            self.review_holders();
        }
    }

    fn tick(&mut self) {
        while let Some(line) = self.pending.pop_front_if(|line| self.patience.has_ended_for(line.since)) {
            line.waiter.map(|waiter| waiter.send(Err(anyhow!("fewer than two nodes wrote the query log in time"))));
        }
        self.current.iter_mut().for_each(Outgoing::catch_up);
        self.review_holders();
        // Without the archive nothing is gained by an end, and each stream is a file on every node.
        let is_idle = self.is_quiet() && self.pending.is_empty() && !self.marks.is_late();
        // A slow third holder still gets its whole copy.
        if let Some(stream) = self.current.take_if(|it| is_idle && it.is_settled()) {
            self.end(stream, true);
        } else if self.current.as_ref().is_some_and(|stream| stream.length >= STREAM_BYTES && stream.mark.counted() > 0)
        {
            self.replace_current(self.choose());
        }
    }

    /// Opens another stream if that would have better holders.
    fn review_holders(&mut self) {
        let Some(stream) = &self.current else { return };
        let calls = || stream.links.iter().enumerate().filter_map(|(nth, link)| Some((nth, link.call.as_ref()?.time)));
        // However slow the last calls were, so the stream that follows a round tries other holders.
        for (nth, _) in calls().filter(|(_, sent)| sent.elapsed() >= self.links.timeouts.slow_holder) {
            self.troubles.note(stream.holder(nth), false);
        }
        let has_slow_holder = calls().any(|(_, sent)| self.patience.is_slow(sent));
        let old = &stream.mark.header.holders;
        let is_fresh = |holder: &Holder| self.troubles.has_none(&holder.node, SHUNNED);
        let is_kept = |holder: &Holder| {
            old.iter().zip(&stream.links).any(|(it, link)| it.node == holder.node && link.failure.is_none())
        };
        let is_outdated = holders::are_outdated(&self.links.ledger.view(), old, &self.troubles);
        if !is_outdated && !has_slow_holder && old.len() == HOLDERS && old.iter().all(is_kept) {
            return;
        }
        let new = self.choose();
        let may_retry = |holder: &Holder| !is_kept(holder) && self.troubles.has_none(&holder.node, RETRY_PAUSE);
        if is_outdated || new.iter().any(|holder| is_fresh(holder) && !is_kept(holder)) {
            if has_slow_holder {
                self.patience.note_replacement();
            }
            self.replace_current(new);
        } else if !stream.is_viable() && new.iter().any(may_retry) {
            let failures = Vec::from_iter(stream.links.iter().filter_map(|link| link.failure.clone())).join("; ");
            while let Some(line) = self.pending.pop_front_if(|line| line.was_retried) {
                let error = anyhow!("fewer than two nodes can write the query log: {failures}");
                line.waiter.map(|waiter| waiter.send(Err(error)));
            }
            self.pending.iter_mut().for_each(|line| line.was_retried = true);
            self.replace_current(new);
        }
    }

    /// If no line is pending, the next one opens a stream.
    fn replace_current(&mut self, holders: Vec<Holder>) {
        if self.pending.is_empty() { self.earlier.extend(self.current.take()) } else { self.open(holders) }
    }

    fn finish_sealings(&mut self) {
        let (first, patience) = (self.first_pending(), self.links.timeouts.seal);
        let is_due = |sealing: &mut Sealing| sealing.before <= first || sealing.since.elapsed() >= patience;
        while let Some(sealing) = self.sealings.pop_front_if(is_due) {
            let streams = std::mem::take(&mut self.earlier).into_iter().chain(self.current.take());
            streams.for_each(|stream| self.end(stream, false));
            self.patience.note_cut();
            sealing.reply.send((self.next_stream, self.marks.all())).ok();
        }
        if self.current.is_none() && !self.pending.is_empty() {
            self.open(self.choose());
        }
    }

    fn end_spent_streams(&mut self) {
        let first = self.first_pending();
        let spent = Vec::from_iter(self.earlier.extract_if(.., |stream| !stream.may_count(first)));
        spent.into_iter().for_each(|stream| self.end(stream, true));
    }
}

fn due_calls(links: &Arc<Links>, stream: &mut Outgoing, has_long_lines: bool) -> Vec<BoxFuture<'static, Reply>> {
    let (id, holders) = (stream.id, 0..stream.links.len());
    let call = |nth| {
        let (append, links, node) = (stream.next_call(nth, has_long_lines)?, links.clone(), stream.holder(nth).clone());
        Some(async move { (id, nth, append_to(&links, &node, append).await) }.boxed())
    };
    holders.filter_map(call).collect()
}

async fn append_to(links: &Links, node: &ledger::NodeName, append: Append) -> Result<Result<(), Refusal>, String> {
    if node != links.name() {
        return links.call(node, &append, links.timeouts.write).await;
    }
    let appended = links.spool.clone().run(move |spool| spool.append(&append));
    timeout(links.timeouts.write, appended).await.map_err(|_| "its disk hangs".into())
}
