//! From whatever a member's folder holds, even nothing, to a log and a state that Raft can start from.

use crate::disk::{Disk, Header, Write};
use crate::folder::{Folder, damage};
use crate::types::{Entry, LogId, Membership, NOBODY, Seat, SeatId, Vote};
use crate::{log::Log, machine::Machine, replica::Replica, seating};
use ledger::NodeName;
use openraft::EntryPayload;
use std::{collections::BTreeMap, io, sync::Arc};

/// Blocks on the disk. What it writes is synced by the log's next [`Log::amend`].
pub fn read(
    folder: &Folder,
    name: &NodeName,
    founders: &[(NodeName, String)],
    replica: Arc<Replica>,
) -> io::Result<(Log, Machine)> {
    let (disk, header, mut entries) = Disk::open(&folder.data())?;
    let machine = Machine::open(&folder.data(), replica)?;
    let mut header = header.unwrap_or_else(|| {
        let is_founder = folder.is_founder() && founders.iter().any(|(founder, _)| founder == name);
        let id = if is_founder { founder_id(name) } else { rand::random_range(1..NOBODY) };
        let header = Header { id, name: name.clone(), vote: Vote::new(0, 0), purged: None, starts: Default::default() };
        entries.extend(is_founder.then(|| (0, first_entry(founders))));
        disk.write(vec![Write::Header(header.clone()), Write::Append(entries.values().cloned().collect())], drop);
        header
    });
    if header.name != *name {
        return Err(io::Error::other(format!("the ledger folder belongs to {}", header.name)));
    }
    let saved = machine.snapshot.meta().last_log_id;
    if header.purged > saved {
        return Err(damage("the snapshot is older than the log's first entry"));
    }
    // A snapshot can reach the disk before the removal of the entries that it overrules. Raft would refuse to start
    // from those, or take them for committed ones and pass them on.
    let leads_to_snapshot = saved.and_then(|last| entries.get(&last.index)).map(|entry| entry.log_id) == saved;
    if header.purged != saved && !leads_to_snapshot {
        (header.purged, entries) = (saved, BTreeMap::new());
        disk.write(vec![Write::Header(header.clone()), Write::Remove(0..u64::MAX)], drop);
    }
    Ok((Log::new(disk, header, entries), machine))
}

/// Every founder writes the same first entry, so they may start in any order.
fn first_entry(founders: &[(NodeName, String)]) -> Entry {
    let seat = |(name, address): &(NodeName, String)| {
        (founder_id(name), Seat { name: name.clone(), address: address.clone() })
    };
    let seats: BTreeMap<SeatId, Seat> = founders.iter().map(seat).collect();
    let voters = seats.keys().copied().take(seating::MAX_VOTERS).collect();
    let membership = Membership::new(vec![voters], seats).expect("every voter has a seat");
    Entry { log_id: LogId::new(Vote::new(0, 0).leader_id, 0), payload: EntryPayload::Membership(membership) }
}

fn founder_id(name: &NodeName) -> SeatId {
    let hash = blake3::hash(name.as_str().as_bytes());
    SeatId::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer")).clamp(1, NOBODY - 1)
}

#[cfg(test)]
mod tests;
