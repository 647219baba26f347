//! The pieces that 0.4.0 and earlier kept in the stores: zstd frames of JSON lines, and from 0.3.0 on an index after them.

use super::{Import, lapses, waiting};
use crate::round::{self, Books};
use crate::spool::unless_absent;
use crate::{Loss, QueryLog};
use anyhow::Result;
use bytes::{Buf, Bytes};
use futures::{Stream, stream};
use jiff::Timestamp;
use ledger::query_log::{Change, Spools};
use ledger::{File, Grant, State, Task, Work};
use std::io::Read;
use std::path::Path;
use store::{Store, blocking};
use zstd::stream::raw::{Decoder, Operation};

/// One round takes no further piece after so many, or after so many bytes.
const BATCH: (usize, u64) = (128, 64 << 20);

const PART_BYTES: usize = 1 << 20;

/// The period of the pieces that the ledger still lists: one loss for those that can be read, and one for each other.
pub(super) fn losses(view: &State, began: Timestamp) -> Vec<Loss> {
    let (mut losses, mut readable) = (Vec::new(), None::<Loss>);
    for (&id, piece) in &view.query_log.pieces {
        let (since, until) = (piece.map(|it| it.first), piece.map_or(began, |it| it.last));
        let loss = |since, until, error: String| Loss { since, until, node: None, error };
        if view.files.get(id).is_some_and(|file| !file.copies.is_empty()) {
            let (since, until) = readable.map_or((since, until), |all| (all.since.min(since), all.until.max(until)));
            readable = Some(loss(since, until, "they have not been moved from the stores to the archive yet".into()));
        } else {
            losses.push(loss(since, until, format!("piece {id} of the query log: it has lost every copy")));
        }
    }
    losses.into_iter().chain(readable).collect()
}

/// Moves some pieces, and closes the old spools' accounts once no node can change them. Returns whether it did either.
pub(super) async fn move_some(log: &QueryLog, store: &dyn Store) -> Result<bool> {
    let links = &log.links;
    // A clone, because a view would keep every node from deleting files meanwhile.
    let mut state = State::clone(&*links.ledger.confirmed_view().await?);
    let (mut import, mut moved, mut bytes) = (Import::new(&links.archive), Vec::new(), 0);
    for (&id, piece) in &state.query_log.pieces {
        let Some(file) = state.files.get(id).filter(|file| file.copies_up(&state.nodes) > 0) else { continue };
        let text = decompress(store, file, piece.map_or(file.bytes, |piece| piece.index_at))?;
        match import.add_lines(text).await? {
            Ok(_) => moved.push(id),
            Err(error) => tracing::warn!(%id, error = format!("{error:#}"), "could not read a piece of the query log"),
        }
        bytes += file.bytes;
        if moved.len() >= BATCH.0 || bytes >= BATCH.1 {
            break;
        }
    }
    moved.iter().for_each(|id| _ = state.query_log.pieces.remove(id));
    let pieces = if moved.is_empty() { Vec::new() } else { import.packer.finish().await? };
    let now = || links.clock.now();
    let books = round::move_in(log, pieces, |books| {
        books.losses.extend(import.losses.iter().cloned());
        let (began, mut state) = (*books.migration.began.get_or_insert_with(now), state.clone());
        if let Some(losses) = lasting_losses(&state, books, began) {
            books.losses.extend(losses);
            state.query_log.spools = Default::default();
        }
        books.migration.waiting = waiting(&state, &books.migration, began);
    })
    .await?;

    let is_closed = lasting_losses(&state, &books, books.migration.began.expect("it was just set")).is_some();
    let spools = is_closed.then(|| Spools { round: state.query_log.spools.round + 1, ..Spools::default() });
    if moved.is_empty() && !is_closed {
        return Ok(false);
    }
    let change = Change { replaces: moved, spools, ..Change::default() };
    Grant::acquire(&links.ledger, Some(Task::Archive)).await?.commit(Vec::new(), Work::QueryLog(change.into())).await?;
    Ok(true)
}

/// The old spools' losses, if those that are yet to be moved cannot change them.
fn lasting_losses(state: &State, books: &Books, began: Timestamp) -> Option<Vec<Loss>> {
    let (moved, awaited) = (&books.migration.spools, &state.query_log.spools.by_node);
    let losses = |will_come: bool| {
        let is_intact = |node: &_| moved.get(node).copied().unwrap_or(will_come && state.nodes.get(node).is_some());
        lapses::losses(state, began, is_intact)
    };
    let is_coming = |node| state.nodes.is_up(node) && !moved.contains_key(node);
    let mut lasting = Some(losses(true))
        .filter(|it| *it == losses(false) && !awaited.is_empty() && !awaited.keys().any(is_coming))?;
    // A log that 0.4.0 restored and never collected has come with the spools.
    lasting.retain(|loss| {
        !books.losses.iter().any(|gap| gap.is_restore_gap() && loss.is_uncollected() && gap.until <= loss.until)
    });
    Some(lasting)
}

/// The text of a piece whose frames take `length` bytes, a part at a time. One piece may hold a whole restored log.
fn decompress<'a>(
    store: &'a dyn Store,
    file: &'a File,
    length: u64,
) -> Result<impl Stream<Item = Result<Bytes>> + Send + 'a> {
    Ok(stream::try_unfold((Decoder::new()?, Bytes::new(), 0), move |(mut decoder, mut input, mut read)| async move {
        let mut text = vec![0; PART_BYTES];
        if input.is_empty() && read < length {
            input = store.read(file, read..length.min(read + PART_BYTES as u64)).await?;
            read += input.len() as u64;
        }
        let status = decoder.run_on_buffers(&input, &mut text)?;
        input.advance(status.bytes_read);
        text.truncate(status.bytes_written);
        Ok((status.bytes_read + status.bytes_written > 0).then(|| (text.into(), (decoder, input, read))))
    }))
}

/// Moves the pieces that only a ledger which was given up listed. Each node does so for its own store.
pub(super) async fn move_strays(log: &QueryLog, store: &dyn Store) -> Result<()> {
    let Some(strays) = store.strays() else { return Ok(()) };
    for (name, path) in strays.held() {
        let (mut rest, mut import) =
            (blocking(move || read_if_like_piece(&path)).await?, Import::new(&log.links.archive));
        // No hash is known for the file, so only whole frames that pass their checksums count.
        while let Ok(length) = zstd::zstd_safe::find_frame_compressed_size(&rest) {
            let text = zstd::decode_all(&*rest.split_to(length)).unwrap_or_default();
            import.add_lines(stream::iter([Ok(text.into())])).await??;
        }
        let pieces = import.packer.finish().await?;
        if !pieces.is_empty() {
            round::move_in(log, pieces, |_| {}).await?;
        }
        strays.release(name);
    }
    Ok(())
}

/// Nothing if it is absent, or does not begin as a piece does.
fn read_if_like_piece(path: &Path) -> std::io::Result<Bytes> {
    let (magic, mut bytes) = (zstd::zstd_safe::MAGICNUMBER.to_le_bytes(), Vec::new());
    let Some(mut file) = unless_absent(std::fs::File::open(path))? else { return Ok(Bytes::new()) };
    file.by_ref().take(magic.len() as u64).read_to_end(&mut bytes)?;
    if bytes != magic {
        return Ok(Bytes::new());
    }
    file.read_to_end(&mut bytes).map(|_| bytes.into())
}
