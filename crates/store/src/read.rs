//! Reading from whichever copy answers. Its holder checks the bytes, and TLS guards them from there.

use crate::archived::Archived;
use crate::calls::{READ_BYTES, Read};
use crate::disk::{Stored, is_short};
use crate::hedging::{Hedges, Winner};
use crate::node::Local;
use crate::threads::{is_background, is_upkeep};
use crate::{CHUNK_BYTES, StoreError, chunks, interface::check_range};
use bytes::Bytes;
use futures::stream::{self, StreamExt, TryStreamExt};
use ledger::{ArchiveCopy, File, NodeName};
use net::Transfer;
use std::{ops::Range, sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

/// The wait before another copy is tried beside one that has not answered, plus a microsecond for every
/// [`HEDGE_BYTES_PER_MICROSECOND`].
const HEDGE_AFTER: Duration = Duration::from_millis(100);
const HEDGE_BYTES_PER_MICROSECOND: u64 = 40;

/// How much longer upkeep waits for a file's only store. In a large merge all are busy, and the archive would send it all again.
const UPKEEP_GRACE: Duration = Duration::from_secs(1);

/// How long a short read waits for this node's own disk, before it is begun again with other copies at hand.
const LOCAL_PATIENCE: Duration = Duration::from_millis(80);

/// How long a copy may send nothing, beyond a few times that, before it is given up as soon as the retry budget allows.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// The same for a call, whatever the budget.
const CALL_TIMEOUT: Duration = Duration::from_secs(60);

/// Pieces of a long read that are asked for at once, to cover the round trip.
const PIECES_IN_FLIGHT: usize = 4;

enum Source<'a> {
    Store(Holder),
    Archive(&'a Arc<Archived>, ArchiveCopy),
}

struct Holder {
    node: NodeName,
    address: String,
    copy: Stored,
}

impl Source<'_> {
    fn node(&self) -> Option<&NodeName> {
        if let Self::Store(holder) = self { Some(&holder.node) } else { None }
    }
}

impl Local {
    /// See [`crate::Store::read_local`].
    pub async fn read_local(&self, file: &File, range: Range<u64>) -> Option<Bytes> {
        check_range(file, &range).ok().filter(|()| is_short(&range) && !range.is_empty())?;
        let (copy, disk) = (Stored::on(self.name(), file)?, self.disk.get()?);
        let bytes = match disk.health.is_slow() {
            true => disk.read_cached(&copy, range),
            false => timeout(LOCAL_PATIENCE, disk.read(copy, range)).await.ok()?.ok(),
        };
        bytes.inspect(|_| self.note_read(file))
    }

    pub async fn read(&self, file: &File, range: Range<u64>) -> Result<Bytes, StoreError> {
        check_range(file, &range)?;
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let transfer = Duration::from_micros((range.end - range.start) / HEDGE_BYTES_PER_MICROSECOND);
        let (sources, limit) = (self.sources(file), LONGEST_WAIT + (HEDGE_AFTER + transfer) * 8);
        let (budget, pages) = (&self.ledger.vitals().retries, (range.end - range.start).div_ceil(CHUNK_BYTES as u64));
        let hedges = Hedges { budget, pages, patience: HEDGE_AFTER, usual_time: HEDGE_AFTER + transfer };
        let attempt = |nth: usize| {
            let (source, range) = (&sources[nth], range.clone());
            async move {
                let read = match source {
                    Source::Store(holder) => {
                        let transfer = Transfer::default();
                        // A disk that is only overloaded must not pass for one that has lost the file.
                        let stalls = async {
                            transfer.progress.unless_stalled(limit, std::future::pending::<()>()).await;
                            hedges.pay_for_giving_up(|| self.is_gone(&holder.node)).await;
                        };
                        tokio::select! {
                            biased;
                            () = self.until_given_up(&holder.node), if file.is_lone => Some(Err("it is down".into())),
                            read = self.read_from(holder, range, &transfer) => Some(read),
                            () = stalls => None,
                        }
                    }
                    // Boxed, since most reads never need its large future.
                    Source::Archive(archived, copy) => {
                        Box::pin(read_archived(archived, file, *copy, range, limit)).await
                    }
                };
                let read = read.unwrap_or_else(|| Err("no answer".into()));
                let name = source.node().map_or("archive", NodeName::as_str);
                read.map_err(|cause| format!("{name}: {cause}"))
            }
        };
        let attempts = (0..sources.len()).map(attempt).collect();
        let grace = match &sources[..] {
            [Source::Store(only), Source::Archive(..), ..] if is_upkeep() && !self.is_suspect(&only.node) => {
                UPKEEP_GRACE
            }
            _ => Duration::ZERO,
        };
        let is_free = |begun: usize| sources[begun - 1].node().is_some_and(|last| self.is_gone(last));
        let mut causes = match hedges.race(attempts, |time| time.saturating_sub(transfer + grace), is_free).await {
            Ok(Winner { result, nth, is_prompt, paid, lacked_tokens }) => {
                let is_archive = sources[nth].node().is_none();
                if !is_prompt && is_archive {
                    // It is slow at best, and takes nothing from the disks.
                    budget.earn(pages, paid);
                } else if !is_prompt && lacked_tokens && !is_background() {
                    budget.note_unpaid_read();
                }
                for earlier in sources[..nth].iter().filter_map(Source::node).filter(|it| *it != self.name()) {
                    // One that a slow copy overtakes may be no slower than the rest.
                    if is_prompt || is_archive {
                        self.suspect(earlier)
                    } else {
                        self.ledger.vitals().slow_peers.doubt(earlier)
                    }
                }
                return Ok(result);
            }
            Err(causes) => causes,
        };
        causes.extend(sources.is_empty().then(|| "every copy is lost".to_owned()));
        Err(StoreError::Unreadable { file: file.id, cause: causes.join("; ") })
    }

    /// Whether it is free to leave another node.
    fn is_gone(&self, node: &NodeName) -> bool {
        node != self.name() && crate::remote::is_gone(&*self.ledger, node)
    }

    /// Ends once the ledger lists another node as down, and so has given up its lone files. To wait for one would only keep
    /// the caller from the events, or from the run that has taken its place.
    async fn until_given_up(&self, holder: &NodeName) {
        while holder == self.name() || self.ledger.view().nodes.is_up(holder) {
            sleep(HEDGE_AFTER).await;
        }
    }

    /// Best first. Repair may have added copies since the caller's view, and a node listed as down may be back.
    fn sources(&self, file: &File) -> Vec<Source<'_>> {
        let view = self.ledger.view();
        let newest = view.files.get(file.id).filter(|newest| newest.hash == file.hash).unwrap_or(file);
        let former = file.copies.iter().filter(|copy| newest.copy_on(&copy.node).is_none());
        let replicas = newest.copies.iter().map(|copy| (false, copy)).chain(former.map(|copy| (true, copy)));
        let mut sources: Vec<_> = replicas
            .filter_map(|(is_former, replica)| {
                let (node, is_here) = (view.nodes.get(&replica.node)?, replica.node == *self.name());
                // A node that is starting is asked before it has opened its disk.
                let is_slow = self.is_suspect(&replica.node) || (is_here && self.disk.get().is_none());
                let rank = (!node.health.up && !is_here, is_former, is_slow, !is_here);
                let copy = Stored::named(replica.name, file);
                Some((rank, Source::Store(Holder { node: replica.node.clone(), address: node.info.callee(), copy })))
            })
            .collect();
        // After the stores that are up. A damaged copy is the last hope, since it may be whole in this range.
        let archived = self.archived.as_ref().zip(newest.archived);
        sources.extend(archived.map(|(it, copy)| ((copy.is_damaged, true, true, true), Source::Archive(it, copy))));
        sources.sort_by_key(|(rank, _)| *rank);
        sources.into_iter().map(|(_, source)| source).collect()
    }

    async fn read_from(&self, source: &Holder, range: Range<u64>, transfer: &Transfer) -> Result<Bytes, String> {
        if source.node == *self.name() {
            return self.read_here(source.copy, range).await;
        }
        let _waiting = runtime::Activity::Peer.begin();
        let fetch = |range| async move {
            let read = Read { copy: source.copy, range };
            let reply = self.peers.transfer(&source.address, &read, &[], transfer, CALL_TIMEOUT).await;
            reply.map_err(|error| error.to_string())?
        };
        let length = range.end - range.start;
        if length <= READ_BYTES {
            return fetch(range).await;
        }
        let mut pieces = stream::iter(chunks::pieces(range, READ_BYTES)).map(fetch).buffered(PIECES_IN_FLIGHT);
        let mut bytes = Vec::with_capacity(length as usize);
        while let Some(piece) = pieces.try_next().await? {
            bytes.extend_from_slice(&piece);
        }
        Ok(bytes.into())
    }
}

/// It waits past `limit` for as long as the archive replies. Each request ends by itself.
async fn read_archived(
    archived: &Arc<Archived>,
    file: &File,
    copy: ArchiveCopy,
    range: Range<u64>,
    limit: Duration,
) -> Option<Result<Bytes, String>> {
    let mut read = std::pin::pin!(archived.read(file, copy, range));
    loop {
        match timeout(limit, &mut read).await {
            Err(_) if archived.is_replying() => {}
            read => return Some(read.ok()?.map_err(|error| error.to_string())),
        }
    }
}
