//! A stream: some seconds of one node's lines, in order, and the spools that hold them.
//!
//! Its first line is its [`Header`]. Each holder has a prefix of its bytes, so a length says all about a copy.

use jiff::Timestamp;
use ledger::NodeName;
use serde::{Deserialize, Serialize};
use std::fmt;

/// The archive's folder of [`Mark`]s.
pub(crate) const MARKS: &str = "query-log/marks";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct StreamId {
    /// Drawn when the process starts.
    pub writer: u64,
    /// From 1.
    pub number: u64,
}

impl StreamId {
    pub fn parse(text: &str) -> Option<Self> {
        let (writer, number) = text.split_once('-')?;
        Some(Self { writer: u64::from_str_radix(writer, 16).ok()?, number: number.parse().ok()? })
    }

    pub fn mark_name(self) -> String {
        format!("{MARKS}/{self}")
    }
}

impl fmt::Display for StreamId {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:016x}-{}", self.writer, self.number)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Header {
    /// The node that writes it.
    pub node: NodeName,
    pub opened: Timestamp,
    pub holders: Vec<Holder>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Holder {
    pub node: NodeName,
    /// The same for holders that may be lost together. A line counts once holders of two groups have synced it.
    pub group: usize,
}

/// Whether a line would count on just those holders whose places `includes` picks.
pub(crate) fn suffice(holders: &[Holder], includes: impl Fn(usize) -> bool) -> bool {
    let mut groups = holders.iter().enumerate().filter(|(nth, _)| includes(*nth)).map(|(_, holder)| holder.group);
    groups.next().is_some_and(|first| groups.any(|other| other != first))
}

/// How far a stream has come, as its writer tells the archive and collectors.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub header: Header,
    /// The bytes that each holder has synced.
    pub synced: Vec<u64>,
    /// No further line will count.
    pub is_final: bool,
}

impl Mark {
    pub fn new(header: Header) -> Self {
        Self { synced: vec![0; header.holders.len()], header, is_final: false }
    }

    /// Adds what another mark of the same stream says.
    pub fn merge(&mut self, other: &Self) {
        self.synced.iter_mut().zip(&other.synced).for_each(|(known, &new)| *known = new.max(*known));
        self.is_final |= other.is_final;
    }

    /// Whether `node` has synced any of the stream, and so its header.
    pub fn is_on(&self, node: &NodeName) -> bool {
        self.header.holders.iter().zip(&self.synced).any(|(holder, &synced)| holder.node == *node && synced > 0)
    }

    /// The length up to which lines count.
    pub fn counted(&self) -> u64 {
        let counts = |length: &u64| suffice(&self.header.holders, |nth| self.synced[nth] >= *length);
        self.synced.iter().copied().filter(counts).max().unwrap_or(0)
    }
}
