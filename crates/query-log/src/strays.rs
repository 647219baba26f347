//! Takes back the pieces that only a ledger which was given up listed. Each node does so for its own store.

use crate::piece::{Builder, Index, MAGIC, Source};
use crate::{COLLECTION_INTERVAL, QueryLog, RETRY_INTERVAL};
use anyhow::Result;
use bytes::Bytes;
use ledger::query_log::{Change, Piece};
use ledger::{FileId, State};
use std::io::{self, ErrorKind, Read};
use std::{fs, path::Path};
use store::{blocking, file_hash};
use tokio::task::block_in_place;

impl QueryLog {
    pub(crate) async fn watch_strays(&self) {
        loop {
            tokio::time::sleep(RETRY_INTERVAL).await;
            if let Err(error) = self.take_back_strays().await {
                tracing::warn!(error = format!("{error:#}"), "could not take back a lost ledger's query log yet");
                tokio::time::sleep(COLLECTION_INTERVAL).await;
            }
        }
    }

    /// One that fails stays held. The others go on, since they may take up the room that it needs.
    pub async fn take_back_strays(&self) -> Result<()> {
        let Some(strays) = self.store.strays() else { return Ok(()) };
        let mut result = Ok(());
        for (name, path) in strays.held() {
            let taken = async { self.take_back(blocking(move || read_if_like_piece(&path)).await?).await };
            match taken.await {
                Ok(()) => strays.release(name),
                Err(error) => result = Err(error.context(format!("file {name}"))),
            }
        }
        result
    }

    /// Lists the entries of `bytes` anew, if those are a piece.
    ///
    /// The lost ledger may have merged listed pieces into it, and had them deleted. One is replaced if the entries of its
    /// period make a file with its very hash.
    async fn take_back(&self, bytes: Bytes) -> Result<()> {
        let Some(Index { frames, .. }) = Index::find(&bytes) else { return Ok(()) };
        // A clone, because a view would keep every node from deleting files meanwhile.
        let state = State::clone(&self.ledger.view());
        let is_older = |id: FileId| id.epoch <= state.accepted_losses.last_epoch;
        let is_within = |piece: &Piece| {
            frames.iter().any(|frame| frame.first <= piece.first) && frames.iter().any(|frame| piece.last <= frame.last)
        };
        let listed = || state.query_log.pieces.iter().filter_map(|(&id, &piece)| Some((state.files.get(id)?, piece?)));
        let parts = listed().filter(|(file, piece)| is_older(file.id) && is_within(piece));
        let mut parts = Vec::from_iter(parts.map(|(file, piece)| (file, piece, Builder::default())));
        let mut whole = Builder::default();
        for frame in &frames {
            let Ok(entries) = frame.read(Source::Held(&bytes)).await else {
                tracing::warn!(first = %frame.first, last = %frame.last, "a lost ledger's piece is damaged on this node");
                continue;
            };
            block_in_place(|| {
                for (_, piece, builder) in &mut parts {
                    let own = entries.iter().filter(|entry| (piece.first..=piece.last).contains(&entry.time));
                    builder.add(own.cloned().collect())?;
                }
                whole.add(entries)
            })?;
        }
        let mut replaces = Vec::new();
        for (file, _, builder) in parts {
            let rebuilt = block_in_place(|| builder.finish())?;
            replaces.extend(rebuilt.filter(|(_, bytes)| file_hash(bytes) == file.hash).map(|_| file.id));
        }
        // Another of its holders may have come first.
        let hash = block_in_place(|| file_hash(&bytes));
        let is_back = listed().any(|(file, _)| file.hash == hash && !is_older(file.id) && !file.copies.is_empty());
        if is_back && replaces.is_empty() {
            return Ok(());
        }
        self.commit(whole, Change { replaces, ..Change::default() }).await
    }
}

/// Nothing if it is absent, or does not begin as a piece does.
fn read_if_like_piece(path: &Path) -> io::Result<Bytes> {
    let (mut bytes, mut file) = match fs::File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Bytes::new()),
        file => (Vec::new(), file?),
    };
    file.by_ref().take(MAGIC.len() as u64).read_to_end(&mut bytes)?;
    if bytes != MAGIC {
        return Ok(Bytes::new());
    }
    file.read_to_end(&mut bytes)?;
    Ok(bytes.into())
}
