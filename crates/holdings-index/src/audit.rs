//! Checks rollups and patches against what they stand for, from the stored bytes and with no cache.
//!
//! A patch's legs are held against the events, and every sum against the files below it, or against the events where those
//! lack a definition or a count. The files are checked in turn, so a wrong one is found even if it has been replaced since it
//! was summed.

use crate::auditor::{Auditor, Depth, Unchecked, verdict};
use crate::definition::{Definition, Key, Name};
use crate::first_blocks::Emitter;
use crate::plan::Detail;
use crate::posting::{Kind, Posting, Share};
use crate::roster::{Roster, Touches};
use crate::section::{self, Excerpt, Malformed};
use crate::{Amount, HoldingsError, IndexMismatch, audit_segment};
use corvid::{Address, Height, Span, U256};
use foldhash::{HashSet, quality::FixedState};
use itertools::Itertools;
use ledger::index::{Cohort, Rollup};
use ledger::patch::{Patch, Tile};
use ledger::{DecoderVersion, FileId, Segment, View};
use segment::Transfers;
use std::hash::BuildHasher;
use std::sync::Arc;
use store::{Store, blocking};

/// Checks the patches of one sound segment, and the sums that start in it. It goes on past a lost file, which then fails a full audit.
///
/// `transfers` are all of the segment's, and come from `decoder`. If its own file counts under another version, which
/// [`audit_segment`] could not check from those, that is checked here.
pub async fn audit_above(
    store: &dyn Store,
    view: &View,
    span: Span,
    (decoder, transfers): (DecoderVersion, Arc<Transfers>),
    depth: Depth,
) -> Result<Result<(), IndexMismatch>, HoldingsError> {
    let (auditor, mut sums) = (Auditor::new(store, view, depth), Vec::new());
    let segment = view.log.segment_at(span.start).expect("the view has the segment");
    let own_counts_agree = async {
        let Some(index) = segment.index.clone().filter(|index| index.decoder != decoder) else { return Ok(true) };
        let (head, transfers) =
            (auditor.read(index.file).await?, auditor.transfers(segment, index.decoder, span).await?);
        let (view, segment) = (view.clone(), segment.clone());
        Ok(blocking(move || audit_segment(&view, &segment, &head.bytes, index.decoder, &transfers).is_ok()).await)
    };
    if !verdict(own_counts_agree.await)? {
        return Ok(Err(IndexMismatch(span)));
    }
    for (level, rollups) in view.index.levels.iter().enumerate() {
        sums.extend(rollups.range(span.heights()).map(|(_, rollup)| Sum::of_rollup(level, rollup)));
    }
    for patch in view.index.patches.iter().filter(|patch| patch.span().overlaps(span)) {
        if !verdict(auditor.legs_agree(patch, segment, (decoder, &transfers)).await)? {
            return Ok(Err(IndexMismatch(span)));
        }
        let tiles = patch.sums.iter().filter(|tile| span.contains(tile.span.start));
        sums.extend(tiles.map(|tile| Sum::of_tile(patch, tile)));
    }
    for sum in sums {
        if !verdict(auditor.sum_agrees(&sum).await)? {
            return Ok(Err(IndexMismatch(sum.span)));
        }
    }
    auditor.finish().map(Ok)
}

/// A rollup, or a sum of a patch's tiles.
struct Sum<'a> {
    span: Span,
    cohort: Cohort,
    decoder: Option<DecoderVersion>,
    /// Each under the lowest key that belongs in it.
    files: Vec<(Key, FileId)>,
    inputs: Inputs<'a>,
}

enum Inputs<'a> {
    BelowLevel(usize),
    Tiles(&'a [Tile]),
}

impl<'a> Sum<'a> {
    fn of_rollup(level: usize, Rollup { span, part }: &Rollup) -> Self {
        let (cohort, files) = (part.cohort.clone(), part.files.clone());
        Self { span: *span, cohort, decoder: part.decoder, files, inputs: Inputs::BelowLevel(level) }
    }

    fn of_tile(patch: &'a Patch, &Tile { span, file }: &Tile) -> Self {
        let (files, inputs) = (vec![(0, file)], Inputs::Tiles(patch.legs_in(span)));
        Self { span, cohort: patch.cohort(), decoder: Some(patch.decoder), files, inputs }
    }
}

impl Auditor<'_> {
    async fn define(&self, cohort: Cohort) -> Vec<Arc<Definition>> {
        let view = self.view.clone();
        let define =
            move || Name::members(&cohort, &view).filter_map(|it| Definition::new(it, &view.funds)).collect_vec();
        blocking(define).await.into_iter().map(Arc::new).collect()
    }

    /// Checks the blocks that a patch shares with a segment.
    async fn legs_agree(
        &self,
        patch: &Patch,
        segment: &Segment,
        (decoder, transfers): (DecoderVersion, &Arc<Transfers>),
    ) -> Result<bool, Unchecked> {
        let (span, mut heads) = (locator::overlap(patch.span(), segment.span()), Vec::new());
        for tile in patch.legs_in(span) {
            heads.push((self.read(tile.file).await?, locator::overlap(tile.span, span)));
        }
        let transfers = match (span, patch.decoder) == (segment.span(), decoder) {
            true => transfers.clone(),
            false => Arc::new(self.transfers(segment, patch.decoder, span).await?),
        };
        let (definitions, has_balances) = (self.define(patch.cohort()).await, patch.series.recount.is_none());
        let contracts = self.view.contracts.clone();
        blocking(move || {
            let joined = |definition: &Arc<Definition>| {
                let excerpts = heads.iter().map(|(head, sources)| {
                    Ok(Excerpt { section: head.sections([definition.key], &contracts)?.remove(0), sources: *sources })
                });
                Ok(Excerpt { section: section::join(&excerpts.collect::<Result<Vec<_>, _>>()?, span)?, sources: span })
            };
            let (lists, funds): (Vec<_>, Vec<_>) = definitions.into_iter().partition(|it| it.name.lists_emitters());
            let lists = lists.iter().filter(|list| list.name.share() == Share::Counts);
            let lists = lists.map(joined).collect::<Result<Vec<_>, Malformed>>()?;
            let sections = funds.iter().map(joined).collect::<Result<Vec<_>, Malformed>>()?;
            let roster = Roster::new(funds);
            let touches = if has_balances { roster.touches(&transfers) } else { Touches::default() };
            let is_checked = |kind| kind == Kind::Undecoded || has_balances;
            Ok(roster.agrees(&sections, &touches)?
                && roster.postings_agree(&sections, (&transfers, &touches), is_checked)?
                && are_undecoded(&lists, &transfers)?)
        })
        .await
    }

    /// It goes file by file, which bounds its memory.
    async fn sum_agrees(&self, sum: &Sum<'_>) -> Result<bool, Unchecked> {
        let Sum { span, decoder, ref files, .. } = *sum;
        let share = if decoder.is_some() { Share::All } else { Share::Balances };
        let definitions = self.define(sum.cohort.clone()).await.into_iter();
        let definitions = definitions.filter(|it| share.within(it.name.share()).is_some());
        let file_of = |key| files[files.partition_point(|&(lowest, _)| lowest <= key) - 1].1;
        for ((file, are_lists), definitions) in
            definitions.into_group_map_by(|it| (file_of(it.key), it.name.lists_emitters()))
        {
            let of_tiles = async |tiles: &[Tile]| {
                let mut excerpts = vec![Vec::new(); definitions.len()];
                for tile in tiles {
                    let wanted = (0..definitions.len()).map(|nth| (nth, share, tile.span)).collect();
                    self.add_from_file(tile.file, &definitions, wanted, &mut excerpts).await?;
                }
                Ok::<_, Unchecked>(excerpts)
            };
            let stored = of_tiles(&[Tile { span, file }]).await?;
            let inputs = match sum.inputs {
                Inputs::BelowLevel(level) => {
                    self.excerpts(&definitions, decoder, span, Detail::SumsBelow(level)).await?
                }
                Inputs::Tiles(tiles) => of_tiles(tiles).await?,
            };
            let agrees = match are_lists {
                true => self.lists_agree(&definitions, decoder, span, [stored, inputs]).await?,
                false => blocking(move || Ok::<_, Malformed>(totals(&stored, span)? == totals(&inputs, span)?)).await?,
            };
            if !agrees {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Either side may leave out what earlier blocks list.
    async fn lists_agree(
        &self,
        lists: &[Arc<Definition>],
        decoder: Option<DecoderVersion>,
        span: Span,
        [stored, inputs]: [Vec<Vec<Excerpt>>; 2],
    ) -> Result<bool, Unchecked> {
        for (list, sides) in lists.iter().zip(stored.into_iter().zip(inputs).map(<[_; 2]>::from)) {
            let agree = |earlier: Vec<Excerpt>| {
                let [a, b] = sides.clone().map(|side| [side, earlier.clone()].concat());
                blocking(move || Ok::<_, Malformed>(firsts(&a, span.start)? == firsts(&b, span.start)?))
            };
            if agree(Vec::new()).await? {
                continue;
            }
            let earlier = self.excerpts(std::slice::from_ref(list), decoder, Span::new(0, span.start), Detail::SUMS);
            if !agree(earlier.await?.remove(0)).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Whether each contract in some lists has an undecoded event in the block that it is listed with.
fn are_undecoded(lists: &[Excerpt], transfers: &Transfers) -> Result<bool, Malformed> {
    let events = transfers.undecoded.iter().filter(|_| !lists.is_empty());
    let emitted: HashSet<_> = events.map(|it| (Emitter::new(&it.contract).token(), it.position.block)).collect();
    let mut are_true = true;
    section::merge(lists, |contract, postings| {
        are_true &= postings.iter().all(|it| it.kind == Kind::Undecoded && emitted.contains(&(contract, it.source)));
    })?;
    Ok(are_true)
}

/// For each definition, a hash of the amount, count and first block of all its sums. Summing the postings of `span`
/// leaves it as it is.
fn totals(definitions: &[Vec<Excerpt>], span: Span) -> Result<Vec<u64>, Malformed> {
    let (hasher, group) = (FixedState::default(), |it: &Posting| (it.kind, it.form, it.effective.max(span.last())));
    let total = |excerpts: &Vec<Excerpt>| {
        let mut total = 0u64;
        let mut add = |asset: (Address, Option<U256>), postings: &mut [Posting]| {
            postings.sort_unstable_by_key(group);
            for same in postings.chunk_by(|a, b| group(a) == group(b)) {
                let amount = same.iter().fold(Amount::ZERO, |sum, it| sum.wrapping_add(it.amount));
                let count = same.iter().fold(0i64, |sum, it| sum.wrapping_add(it.count));
                let first = same.iter().map(|it| it.source).min();
                total = total.wrapping_add(hasher.hash_one((asset, group(&same[0]), amount, count, first)));
            }
        };
        section::merge_with_items(excerpts, |token, postings, items| {
            add((token, None), postings);
            items.drain(..).into_group_map().into_iter().for_each(|(id, mut same)| add((token, Some(id)), &mut same));
        })?;
        Ok(total)
    };
    definitions.iter().map(total).collect()
}

/// Adds up a hash of every fact whose first block is `start` or later.
fn firsts(excerpts: &[Excerpt], start: Height) -> Result<u64, Malformed> {
    let (hasher, mut total) = (FixedState::default(), 0u64);
    section::merge(excerpts, |contract, postings| {
        postings.sort_unstable();
        postings.dedup_by_key(|posting| (posting.kind, posting.form));
        for it in postings.iter().filter(|it| it.source >= start) {
            total = total.wrapping_add(hasher.hash_one((contract, it.kind, it.form, it.source)));
        }
    })?;
    Ok(total)
}
