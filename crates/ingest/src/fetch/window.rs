//! The 64 blocks under one checkpoint, which prove themselves.

use super::block::TRIES;
use crate::reports::Named;
use crate::source::{Source, SourceError};
use chain::{Flaw, Frame, Header, Unreadable, VerifiedBlock};
use corvid::wire::Request;
use corvid::{B256, CHECKPOINT_INTERVAL, Checkpoint, Height, Span};
use ledger::GapReason;
use std::collections::BTreeMap;
use store::Priority;

/// The blocks that share a checkpoint with `block`.
pub(crate) fn window_of(block: Height) -> Span {
    let start = block - block % CHECKPOINT_INTERVAL;
    Span::new(start, start + CHECKPOINT_INTERVAL)
}

/// Whatever any endpoint has served for one window. Only [`Window::signed`] says what of it is the chain's.
pub(crate) struct Window {
    pub span: Span,
    /// Validly signed, and with different hashes.
    pub checkpoints: Vec<Checkpoint>,
    /// Each block's parent, by the block's height and hash.
    parents: BTreeMap<(Height, B256), B256>,
    blocks: BTreeMap<Height, VerifiedBlock>,
    /// Why headers could not be read, by the height and hash that they were served with.
    flaws: BTreeMap<(Height, B256), Flaw>,
}

impl Window {
    /// `known` is the ledger's checkpoint for it, if it has one.
    pub fn new(span: Span, known: Option<Checkpoint>) -> Self {
        let (parents, blocks, flaws) = Default::default();
        Self { span, checkpoints: known.into_iter().collect(), parents, blocks, flaws }
    }

    /// Takes in a frame, unless it does not belong to this window.
    pub fn add(&mut self, source: &Source, endpoint: usize, frame: Frame) -> bool {
        match frame {
            Frame::Block(block) if self.span.contains(block.header.height) => {
                self.add_header(&block.header);
                match source.verify(endpoint, block) {
                    Ok(block) => drop(self.blocks.insert(block.header.height, block)),
                    Err(_) => source.caught_lying(endpoint, SourceError::BadEvents),
                }
            }
            Frame::Header(header) if self.span.contains(header.height) => self.add_header(&header),
            Frame::Unreadable(Unreadable { height, hash, parent, flaw }) if self.span.contains(height) => {
                source.note_flaw(endpoint, &flaw);
                self.parents.extend(parent.map(|parent| ((height, hash), parent)));
                self.flaws
                    .entry((height, hash))
                    .and_modify(|known| *known = flaw.clone().min(known.clone()))
                    .or_insert(flaw);
            }
            Frame::Checkpoint(checkpoint) if checkpoint.height == self.span.last() => {
                let is_known = self.checkpoints.contains(&checkpoint);
                if !is_known
                    && source.is_signed(endpoint, &checkpoint)
                    && self.checkpoints.iter().all(|other| other.hash != checkpoint.hash)
                {
                    self.checkpoints.push(checkpoint);
                }
            }
            _ => return false,
        }
        true
    }

    pub fn add_header(&mut self, header: &Header) {
        self.parents.insert((header.height, header.hash()), header.parent);
    }

    /// The blocks whose headers link to the checkpoint, in order. They are the window's last, or all of it.
    pub fn signed(&self) -> Vec<Named> {
        let [checkpoint] = self.checkpoints[..] else { return Vec::new() };
        let mut hash = checkpoint.hash;
        let downwards = self.span.heights().rev().map_while(|height| {
            let parent = *self.parents.get(&(height, hash))?;
            Some(Named { height, hash: std::mem::replace(&mut hash, parent) })
        });
        let mut signed: Vec<Named> = downwards.collect();
        signed.reverse();
        signed
    }

    /// Why the blocks below those are not signed.
    pub fn why_unsigned(&self) -> GapReason {
        let lacking = match self.signed().first() {
            Some(&lowest) => lowest.height.checked_sub(1).zip(self.parent_of(lowest)),
            None => self.checkpoints.first().map(|checkpoint| (checkpoint.height, checkpoint.hash)),
        };
        let flaw = lacking.and_then(|block| self.flaws.get(&block));
        flaw.map_or(GapReason::NoSignedHeader, |flaw| GapReason::Unreadable(flaw.to_string()))
    }

    pub fn parent_of(&self, block: Named) -> Option<B256> {
        self.parents.get(&(block.height, block.hash)).copied()
    }

    /// Holds what `endpoint` served against the checkpoint, and tells whether more headers are needed.
    pub fn lacks_headers_after(&self, source: &Source, endpoint: usize, served: u64) -> bool {
        let lacks_headers = self.lacks_headers();
        if lacks_headers && served < self.span.len() {
            source.complain(endpoint, SourceError::Behind);
        } else if lacks_headers && !self.checkpoints.is_empty() && self.why_unsigned() == GapReason::NoSignedHeader {
            source.caught_lying(endpoint, SourceError::Unlinked);
        }
        lacks_headers
    }

    pub fn lacks_headers(&self) -> bool {
        self.checkpoints.len() < 2 && self.signed().len() < self.span.len() as usize
    }

    /// Asks every endpoint for headers until all are signed. Tells whether any endpoint answered.
    pub async fn find_headers(&mut self, source: &Source) -> bool {
        let mut round = source.round(TRIES);
        while let Some((endpoint, frames)) = round.ask(Request::Headers { span: self.span }, Priority::Bulk).await {
            let served = frames.len() as u64;
            for frame in frames {
                self.add(source, endpoint, frame);
            }
            if !self.lacks_headers_after(source, endpoint, served) {
                break;
            }
        }
        self.piece_headers_together(source, round.answered).await;
        round.answered || !self.lacks_headers()
    }

    /// Asks for the missing headers one by one, from the top. An endpoint that lacks one or fails for it may give none
    /// of the window, while another has just that one.
    async fn piece_headers_together(&mut self, source: &Source, mut has_answered: bool) {
        while self.lacks_headers() {
            let signed = self.signed().len();
            let request = Request::Headers { span: Span::single(self.span.last() - signed as u64) };
            // A round would wait out an outage for a second time.
            if !std::mem::replace(&mut has_answered, true) && !source.answers(request).await {
                return;
            }
            let mut round = source.round(1);
            while self.lacks_headers() && self.signed().len() == signed {
                let Some((endpoint, frames)) = round.ask(request, Priority::Bulk).await else { return };
                frames.into_iter().for_each(|frame| _ = self.add(source, endpoint, frame));
            }
        }
    }

    /// Hands over a block, if it has been served whole.
    pub fn take(&mut self, wanted: Named) -> Option<VerifiedBlock> {
        self.blocks.remove(&wanted.height).filter(|block| block.hash() == wanted.hash)
    }
}
