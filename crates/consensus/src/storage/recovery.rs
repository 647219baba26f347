//! From whatever a member's folder holds, even nothing, to a log and a state that Raft can start from.

use crate::replica::Replica;
use crate::storage::disk::{Disk, Header, Stored, Write};
use crate::storage::folder::{Folder, damage};
use crate::storage::log::Log;
use crate::storage::machine::Machine;
use crate::types::{Entry, LogId, MAX_VOTERS, MemberId, MemberInfo, Membership, NOBODY, Vote};
use ledger::NodeName;
use openraft::EntryPayload;
use std::{collections::BTreeMap, io, sync::Arc};

/// What it writes is synced by the log's next [`Log::amend`]. Damage is an error of the kind `InvalidData`.
///
/// A `founded` machine has just written the folder's snapshot, which is then not read.
pub async fn open(
    folder: &Folder,
    name: &NodeName,
    founders: &[(NodeName, String)],
    replica: &Arc<Replica>,
    founded: Option<Machine>,
) -> io::Result<(Log, Machine)> {
    let (folder, name, founders, replica) = (folder.clone(), name.clone(), founders.to_vec(), replica.clone());
    // redb may panic on a damaged page.
    let read = tokio::task::spawn_blocking(move || read(&folder, &name, &founders, replica, founded)).await;
    read.unwrap_or_else(|error| Err(if error.is_panic() { damage(error) } else { error.into() }))
}

fn read(
    folder: &Folder,
    name: &NodeName,
    founders: &[(NodeName, String)],
    replica: Arc<Replica>,
    founded: Option<Machine>,
) -> io::Result<(Log, Machine)> {
    let (stored, machine) = std::thread::scope(|scope| {
        let decoding = scope.spawn(|| founded.map_or_else(|| Machine::open(folder, replica.clone()), Ok));
        (
            Disk::open(&folder.data(), folder.watchdog()),
            decoding.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
        )
    });
    let ((disk, Stored { header, mut entries }), machine) = (stored?, machine?);
    machine.publish();
    let mut header = header.unwrap_or_else(|| {
        let is_founder = folder.is_founder() && founders.iter().any(|(founder, _)| founder == name);
        let header = Header { id: NOBODY, name: name.clone(), vote: Vote::new(0, 0), purged: None };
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
    // Mirrors that start with this member may have saved their states before it took its snapshot.
    let behind_snapshot = entries.range(..saved.map_or(0, |last| last.index + 1)).rev();
    let requests = behind_snapshot.filter_map(|(_, entry)| match &entry.payload {
        EntryPayload::Normal(request) if leads_to_snapshot => Some(request.clone()),
        _ => None,
    });
    replica.recall(machine.shown.lock().revision, requests);
    Ok((Log::new(disk, header, entries), machine))
}

/// It says who may found the first generation. Raft never runs on it.
fn first_entry(founders: &[(NodeName, String)]) -> Entry {
    let info = |(name, address): &(NodeName, String)| MemberInfo { name: name.clone(), address: address.clone() };
    let nodes = BTreeMap::from_iter(founders.iter().map(|founder| (founder_id(&founder.0), info(founder))));
    let voters = nodes.keys().copied().take(MAX_VOTERS).collect();
    let membership = Membership::new(vec![voters], nodes).expect("every voter is listed");
    Entry { log_id: LogId::new(Vote::new(0, 0).leader_id, 0), payload: EntryPayload::Membership(membership) }
}

fn founder_id(name: &NodeName) -> MemberId {
    let hash = blake3::hash(name.as_str().as_bytes());
    MemberId::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer")).clamp(1, NOBODY - 1)
}

#[cfg(test)]
mod tests;
