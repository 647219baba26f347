//! A stream that is being written: what each holder has of it, and what to send next. It does no I/O.

use crate::line;
use crate::spool::Append;
use crate::stream::{Header, Mark, StreamId, suffice};
use bytes::Bytes;
use ledger::NodeName;
use std::collections::VecDeque;
use tokio::time::Instant;

/// A call is larger only by its last line.
const BATCH_BYTES: usize = 1 << 20;

pub(super) struct Outgoing {
    pub id: StreamId,
    pub opened: Instant,
    pub mark: Mark,
    pub links: Vec<Link>,
    pub length: u64,
    /// The lines that some holder lacks, each with its offset.
    unsent: VecDeque<(u64, Bytes)>,
    /// The lines that do not count yet: the serial number and the end of each.
    uncounted: VecDeque<(u64, u64)>,
    /// Holders are to sync so many bytes.
    sync_to: u64,
    /// The holder without which the last lines came to count. It is called only to [catch up](Self::catch_up).
    spare: Option<usize>,
    /// That one is to sync so many bytes.
    spare_to: u64,
}

/// The way to one holder, on which one call at a time is under way. Lines that come meanwhile share the next sync.
#[derive(Clone, Default)]
pub(super) struct Link {
    written: u64,
    pub call: Option<Sent>,
    /// Why it is given nothing more.
    pub failure: Option<String>,
}

#[derive(Clone)]
pub(super) struct Sent {
    pub time: Instant,
    end: u64,
    syncs: bool,
}

impl Outgoing {
    pub fn new(id: StreamId, header: Header) -> Self {
        let (first, links) = (Bytes::from(line::encode(&header)), vec![Link::default(); header.holders.len()]);
        let (length, mark) = (first.len() as u64, Mark::new(header));
        Self {
            id,
            opened: Instant::now(),
            mark,
            links,
            length,
            unsent: [(0, first)].into(),
            uncounted: [].into(),
            sync_to: length,
            spare: None,
            spare_to: 0,
        }
    }

    pub fn holder(&self, nth: usize) -> &NodeName {
        &self.mark.header.holders[nth].node
    }

    pub fn push(&mut self, serial: u64, line: Bytes) {
        let offset = self.length;
        self.length += line.len() as u64;
        self.unsent.push_back((offset, line));
        self.uncounted.push_back((serial, self.length));
    }

    /// Has the holders sync every line so far.
    pub fn sync(&mut self) {
        self.sync_to = self.length;
    }

    /// Has the spare holder sync them too.
    pub fn catch_up(&mut self) {
        (self.sync_to, self.spare_to) = (self.length, self.length);
    }

    /// Whether the spare holder has not been asked for lines that the others are to sync.
    pub fn spare_could_help(&self) -> bool {
        self.spare.is_some() && self.spare_to.max(self.mark.counted()) < self.sync_to
    }

    /// The call that a holder is due. Its outcome must be given to [`Self::note_reply`].
    pub fn next_call(&mut self, nth: usize, has_long_lines: bool) -> Option<Append> {
        if self.spare == Some(nth) && self.mark.synced[nth] >= self.spare_to {
            return None;
        }
        let (link, syncs) = (&mut self.links[nth], self.mark.synced[nth] < self.sync_to);
        if link.call.is_some() || link.failure.is_some() || (link.written == self.length && !syncs) {
            return None;
        }
        let (offset, mut bytes) = (link.written, Vec::new());
        for (_, line) in self.unsent.range(self.unsent.partition_point(|(start, _)| *start < offset)..) {
            bytes.extend_from_slice(line);
            if bytes.len() >= BATCH_BYTES {
                break;
            }
        }
        link.call = Some(Sent { time: Instant::now(), end: offset + bytes.len() as u64, syncs });
        Some(Append { stream: self.id, offset, bytes: bytes.into(), syncs, has_long_lines })
    }

    /// Returns the serial number of the last line that this makes count.
    pub fn note_reply(&mut self, nth: usize, failure: Option<String>) -> Option<u64> {
        let link = &mut self.links[nth];
        let Sent { end, syncs, .. } = link.call.take().expect("a reply follows a call");
        link.failure = failure;
        if link.failure.is_none() {
            link.written = end;
            self.mark.synced[nth] = if syncs { end } else { self.mark.synced[nth] };
        }
        let sent = self.links.iter().filter(|link| link.failure.is_none()).map(|link| link.written).min();
        self.unsent.drain(..self.unsent.partition_point(|(start, _)| sent.is_none_or(|sent| *start < sent)));
        let counted = self.mark.counted();
        let lines = self.uncounted.partition_point(|(_, end)| *end <= counted);
        if self.links.iter().any(|link| link.failure.is_some()) {
            self.spare = None;
        } else if lines > 0 {
            self.spare = self.mark.synced.iter().position(|&synced| synced < counted);
        }
        self.uncounted.drain(..lines).next_back().map(|(serial, _)| serial)
    }

    /// Whether each holder has failed, or synced every line.
    pub fn is_settled(&self) -> bool {
        self.links.iter().zip(&self.mark.synced).all(|(link, &synced)| link.failure.is_some() || synced == self.length)
    }

    /// Whether enough holders are left for a line to count.
    pub fn is_viable(&self) -> bool {
        suffice(&self.mark.header.holders, |nth| self.links[nth].failure.is_none())
    }

    /// Whether it may yet make a line count whose serial number is `first` or higher.
    pub fn may_count(&self, first: u64) -> bool {
        self.is_viable() && self.uncounted.back().is_some_and(|(serial, _)| *serial >= first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::stream::Holder;

    /// Has the holders that are called reply in this `order`, and lists them.
    fn called(stream: &mut Outgoing, order: [usize; 3], failing: Option<usize>) -> Vec<usize> {
        let called = Vec::from_iter(order.into_iter().filter(|&nth| stream.next_call(nth, false).is_some()));
        called.iter().for_each(|&nth| _ = stream.note_reply(nth, (failing == Some(nth)).then(String::new)));
        called
    }

    #[test]
    fn the_slowest_holder_is_called_only_to_catch_up_or_when_another_fails() {
        let holders = Vec::from_iter((0..3).map(|group| Holder { node: "n".into(), group }));
        let header = Header { node: "n".into(), opened: Default::default(), holders };
        let mut stream = Outgoing::new(StreamId { writer: 1, number: 1 }, header);
        let write = |stream: &mut Outgoing, serial, failing| {
            stream.push(serial, Bytes::from_static(b"a line"));
            stream.sync();
            called(stream, [2, 0, 1], failing)
        };
        assert_eq!([write(&mut stream, 0, None), write(&mut stream, 1, None)], [&[2, 0, 1][..], &[2, 0]]);
        assert!(stream.mark.counted() == stream.length && !stream.is_settled() && !stream.spare_could_help());
        stream.catch_up();
        assert_eq!((called(&mut stream, [0, 1, 2], None), stream.is_settled()), (vec![1], true));
        write(&mut stream, 2, Some(0));
        assert!(stream.mark.counted() < stream.length);
        assert_eq!((called(&mut stream, [0, 1, 2], None), stream.mark.counted()), (vec![1], stream.length));
    }
}
