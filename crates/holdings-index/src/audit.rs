//! Checks folds and patches against what they stand for, from the stored bytes and with no cache.
//!
//! A patch's legs are held against the events, and every sum against the files below it. Those are checked in turn, so a
//! wrong file is found even if it has been replaced since it was summed.

use crate::definition::{Definition, Key, Name, whole_registry};
use crate::file::Head;
use crate::plan::{Detail, Source, Step, plan};
use crate::posting::{Kind, Share};
use crate::roster::{Roster, Touches};
use crate::section::{self, Malformed, Piece};
use crate::{Amount, IndexMismatch};
use bytes::Bytes;
use corvid::{Height, Span};
use foldhash::quality::FixedState;
use ledger::index::{Cohort, Fold};
use ledger::patch::{Patch, Tile};
use ledger::{DecoderVersion, File, FileId, State};
use segment::Transfers;
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;
use store::{Store, StoreError, blocking};

/// Checks the patches of one sound segment, and the sums that start in it. Whatever has a lost file is passed over.
///
/// `transfers` are all of the segment's, and come from `decoder`.
pub async fn audit_above(
    store: &dyn Store,
    view: &State,
    span: Span,
    (decoder, transfers): (DecoderVersion, Arc<Transfers>),
) -> Result<Result<(), IndexMismatch>, StoreError> {
    let (auditor, mut sums) = (Auditor { store, view }, Vec::new());
    for (level, folds) in view.index.levels.iter().enumerate() {
        let inputs = |fold: &Fold| auditor.below(level, fold.span);
        sums.extend(
            folds.range(span.heights()).filter_map(|(_, it)| Some((Stored::of_fold(it), inputs(it)?, Some(level)))),
        );
    }
    for patch in view.index.patches.iter().filter(|patch| patch.span().overlaps(span)) {
        let is_whole = patch.span().covers(span);
        if is_whole && !verdict(auditor.legs_agree(patch, span, decoder, transfers.clone()).await)? {
            return Ok(Err(IndexMismatch(span)));
        }
        let stored = |tile: &Tile| Stored::of_tile(patch, tile);
        let tiles = patch.sums.iter().filter(|tile| span.contains(tile.span.start));
        sums.extend(tiles.map(|tile| (stored(tile), patch.legs_in(tile.span).iter().map(stored).collect(), None)));
    }
    for (sum, inputs, level) in sums {
        if !verdict(auditor.sum_agrees(&sum, &inputs, level).await)? {
            return Ok(Err(IndexMismatch(sum.span)));
        }
    }
    Ok(Ok(()))
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum Unchecked {
    #[error("a file is lost")]
    Lost,
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error(transparent)]
    Unreadable(#[from] StoreError),
}

pub(crate) fn verdict(result: Result<bool, Unchecked>) -> Result<bool, StoreError> {
    match result {
        Ok(agrees) => Ok(agrees),
        Err(Unchecked::Lost) => Ok(true),
        Err(Unchecked::Malformed(_)) => Ok(false),
        Err(Unchecked::Unreadable(error)) => Err(error),
    }
}

/// A segment's file, a fold or a tile.
struct Stored {
    span: Span,
    cohort: Cohort,
    decoder: Option<DecoderVersion>,
    files: Vec<FileId>,
}

impl Stored {
    fn of_fold(Fold { span, part }: &Fold) -> Self {
        Self { span: *span, cohort: part.cohort.clone(), decoder: part.decoder, files: part.file_ids().collect() }
    }

    fn of_tile(patch: &Patch, tile: &Tile) -> Self {
        Self { span: tile.span, cohort: patch.cohort(), decoder: Some(patch.decoder), files: vec![tile.file] }
    }
}

pub(crate) struct Auditor<'a> {
    pub store: &'a dyn Store,
    pub view: &'a State,
}

impl Auditor<'_> {
    /// What a fold would be made of now, if all of that is there.
    fn below(&self, level: usize, span: Span) -> Option<Vec<Stored>> {
        let of_segment = |block| {
            let segment = self.view.log.segment_at(block)?;
            let (index, span) = (segment.index.as_ref()?, Span::new(block, segment.span().end.min(span.end)));
            Some(Stored {
                span,
                cohort: whole_registry(index.funds),
                decoder: Some(index.decoder),
                files: vec![index.file],
            })
        };
        let input = |block: Height| match level.checked_sub(1) {
            _ if block >= span.end => None,
            Some(below) => self.view.index.levels[below].get(&block).map(|fold| Stored::of_fold(fold)),
            None => of_segment(block),
        };
        let inputs: Vec<Stored> = std::iter::successors(input(span.start), |last| input(last.span.end)).collect();
        (inputs.last()?.span.end == span.end).then_some(inputs)
    }

    fn file(&self, id: FileId) -> Result<&File, Unchecked> {
        self.view.files.get(id).filter(|_| self.view.file_loss(id).is_none()).ok_or(Unchecked::Lost)
    }

    async fn read(&self, id: FileId) -> Result<Head, Unchecked> {
        Ok(Head::new(self.store.read_all(self.file(id)?).await?)?)
    }

    async fn define(&self, names: Vec<Name>) -> Vec<Arc<Definition>> {
        let funds = self.view.funds.clone();
        blocking(move || names.into_iter().filter_map(|name| Definition::new(name, &funds).map(Arc::new)).collect())
            .await
    }

    async fn legs_agree(
        &self,
        patch: &Patch,
        span: Span,
        decoder: DecoderVersion,
        transfers: Arc<Transfers>,
    ) -> Result<bool, Unchecked> {
        let (cohort, mut heads) = (patch.cohort(), Vec::new());
        let names = Name::members(&cohort, &self.view.funds).filter(|name| !name.lists_emitters());
        let funds = self.define(names.collect()).await;
        for tile in patch.legs_in(span) {
            heads.push(self.read(tile.file).await?);
        }
        let (has_balances, has_counts) = (patch.series.recount.is_none(), patch.decoder == decoder);
        blocking(move || {
            let joined = |fund: &Arc<Definition>| {
                let pieces = heads.iter().map(|head| piece(head, fund.key, span)).collect::<Result<Vec<_>, _>>()?;
                Ok(Piece { section: section::join(&pieces, span)?, sources: span })
            };
            let sections = funds.iter().map(joined).collect::<Result<Vec<_>, Malformed>>()?;
            let roster = Roster::new(funds);
            let touches = if has_balances { roster.touches(&transfers) } else { Touches::default() };
            let is_checked = |kind| if kind == Kind::Undecoded { has_counts } else { has_balances };
            Ok(roster.agrees(&sections, &touches)? && roster.marks_agree(&sections, &transfers, is_checked)?)
        })
        .await
    }

    /// It compares the definitions, and the counts, that the sum and all of its inputs still have in common.
    ///
    /// `level` is a fold's. Its lists of emitters come from the highest files below it that have them.
    async fn sum_agrees(&self, sum: &Stored, inputs: &[Stored], level: Option<usize>) -> Result<bool, Unchecked> {
        let (funds, span) = (&self.view.funds, sum.span);
        let decoder = sum.decoder.filter(|_| inputs.iter().all(|input| input.decoder == sum.decoder));
        let is_common = |name: &Name| {
            (name.lists_emitters() || inputs.iter().all(|input| name.is_in(&input.cohort, funds)))
                && (decoder.is_some() || name.share() != Share::Counts)
        };
        let definitions = self.define(Name::members(&sum.cohort, funds).filter(is_common).collect()).await;
        let (lists, funds): (Vec<_>, Vec<_>) = definitions.into_iter().partition(|it| it.name.lists_emitters());
        let keys: Arc<[Key]> = funds.iter().map(|fund| fund.key).collect();

        let (mut totals, mut listed) = ([Amount::ZERO; 2], vec![[Vec::new(), Vec::new()]; lists.len()]);
        for (side, stored) in [(0, sum)].into_iter().chain(inputs.iter().map(|input| (1, input))) {
            for &file in &stored.files {
                let (head, keys, sources) = (self.read(file).await?, keys.clone(), stored.span);
                for (list, pieces) in lists.iter().zip(&mut listed).filter(|_| side == 0 || level.is_none()) {
                    let section = Bytes::copy_from_slice(&piece(&head, list.key, sources)?.section);
                    pieces[side].push(Piece { section, sources });
                }
                let total = blocking(move || total(&head, &keys, sources, span.end, decoder.is_some())).await?;
                totals[side] = totals[side].plus_product(total, 1);
            }
        }
        let mut agrees = totals[0] == totals[1];
        let mut below = BTreeMap::<FileId, Vec<(usize, Span)>>::new();
        for (nth, list) in lists.iter().enumerate() {
            let Some(level) = level.filter(|_| agrees) else { break };
            for (file, sources) in self.files_of(list, decoder.unwrap_or_default(), span, Detail::SumsBelow(level))? {
                below.entry(file.id).or_default().push((nth, sources));
            }
        }
        for (file, wanted) in below {
            let head = self.read(file).await?;
            for (nth, sources) in wanted {
                let section = Bytes::copy_from_slice(&piece(&head, lists[nth].key, sources)?.section);
                listed[nth][1].push(Piece { section, sources });
            }
        }
        for (list, sides) in lists.iter().zip(listed) {
            agrees = agrees && self.lists_agree(list, decoder.unwrap_or_default(), span, sides).await?;
        }
        Ok(agrees)
    }

    /// Either side may leave out what earlier blocks list.
    async fn lists_agree(
        &self,
        list: &Definition,
        decoder: DecoderVersion,
        span: Span,
        sides: [Vec<Piece>; 2],
    ) -> Result<bool, Unchecked> {
        let agree = |earlier: Vec<Piece>| {
            let [a, b] = sides.clone().map(|side| [side, earlier.clone()].concat());
            blocking(move || Ok::<_, Malformed>(firsts(&a, span.start)? == firsts(&b, span.start)?))
        };
        if agree(Vec::new()).await? {
            return Ok(true);
        }
        let mut earlier = Vec::new();
        for (file, sources) in self.files_of(list, decoder, Span::new(0, span.start), Detail::SUMS)? {
            earlier.push(Piece { section: self.section(file, list.key).await?, sources });
        }
        Ok(agree(earlier).await?)
    }

    /// Those that a question would read a list from.
    pub fn files_of(
        &self,
        list: &Definition,
        decoder: DecoderVersion,
        span: Span,
        detail: Detail,
    ) -> Result<Vec<(&File, Span)>, Unchecked> {
        let file = |step| match step {
            Ok(Step { source: Source::File(file), span, .. }) => Ok((self.file(file)?, span)),
            _ => Err(Unchecked::Lost),
        };
        plan(self.view, list, (Share::All, decoder), span, detail).map(file).collect()
    }

    pub async fn section(&self, file: &File, key: Key) -> Result<Bytes, Unchecked> {
        let directory_end = Head::directory_end(&self.store.read(file, 0..file.bytes.min(8)).await?)?;
        let range = Head::new(self.store.read(file, 0..directory_end as u64).await?)?.find(key)?;
        Ok(if range.is_empty() {
            Bytes::new()
        } else {
            self.store.read(file, range.start as u64..range.end as u64).await?
        })
    }
}

fn piece(head: &Head, key: Key, sources: Span) -> Result<Piece, Malformed> {
    Ok(Piece { section: head.slice(&head.find(key)?).ok_or(Malformed)?, sources })
}

/// Adds up every amount and count, times a hash of what it is of. Summing the postings of blocks below `end` leaves it as it is.
fn total(head: &Head, keys: &[Key], sources: Span, end: Height, has_counts: bool) -> Result<Amount, Malformed> {
    let (hasher, mut total) = (FixedState::default(), Amount::ZERO);
    for &key in keys {
        section::merge(&[piece(head, key, sources)?], |token, postings| {
            for it in postings.iter().filter(|it| has_counts || it.kind != Kind::Undecoded) {
                let hash =
                    |measure: u8| hasher.hash_one((key, token, it.kind, it.form, it.effective.max(end - 1), measure));
                total = total.plus_product(it.amount, hash(0) | 1);
                total = total.plus_product(Amount::from_small(it.count.into()), hash(1) | 1);
            }
        })?;
    }
    Ok(total)
}

/// Adds up a hash of every fact whose first block is `start` or later.
fn firsts(pieces: &[Piece], start: Height) -> Result<u64, Malformed> {
    let (hasher, mut total) = (FixedState::default(), 0u64);
    section::merge(pieces, |contract, postings| {
        postings.sort_unstable();
        postings.dedup_by_key(|posting| (posting.kind, posting.form));
        for it in postings.iter().filter(|it| it.source >= start) {
            total = total.wrapping_add(hasher.hash_one((contract, it.kind, it.form, it.source)));
        }
    })?;
    Ok(total)
}
