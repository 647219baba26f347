//! The one way in which data comes to exist: a commit under a live lease.

use crate::accounts::{Family, carry_fingerprints};
use crate::command::require;
use crate::merkle::CompactRange;
use crate::segment::files_of;
use crate::{
    DecoderVersion, Decoding, Epoch, File, FileCopy, FileId, Gap, Lease, NodeName, Refusal, Segment, State, Task, Work,
};
use corvid::{CHECKPOINT_INTERVAL, Checkpoint, Height, Span, ends_on_checkpoint};
use std::sync::Arc;

impl Work {
    /// The new files that it refers to.
    fn files(&self) -> Vec<FileId> {
        match self {
            Work::Range { segments, .. } | Work::Tip { segments, .. } | Work::Rewrite(segments) => {
                segments.iter().flat_map(Segment::listed_files).collect()
            }
            Work::Decode(decodings) => decodings.iter().map(|(_, decoding)| decoding.outcomes).collect(),
            Work::Index(work) => work.files(),
            Work::Locate(work) => work.files(),
            Work::Accounts(work) => work.runs.files(),
            Work::Sums(files) => files.iter().map(|(file, _)| *file).collect(),
            Work::Emitters(table) => table.files.clone(),
            Work::Workpapers(change) => change.files(),
            Work::Copy { .. } | Work::Upload(_) | Work::Gaps(_) => Vec::new(),
            Work::QueryLog(change) => change.piece.iter().map(|(id, _)| *id).collect(),
        }
    }
}

impl State {
    /// The caller discards this state on a refusal, so the steps here need not undo one another.
    pub(crate) fn commit(&mut self, epoch: Epoch, files: Vec<File>, work: Work) -> Result<(), Refusal> {
        let mut lease = self.leases.take(epoch).ok_or(Refusal::Fenced(epoch))?;
        self.list_files(&mut lease, files, work.files())?;
        let task = lease.task.clone();
        let replaced = match (task.clone(), work) {
            (Task::Range(span), Work::Range { through, segments, checkpoints, gaps }) => {
                let done = Span::new(span.start, through);
                require!(span.covers(done) && !done.is_empty() && ends_on_checkpoint(through), "{done} is not leased");
                self.commit_range(done, segments, &checkpoints, gaps)?;
                if through < span.end {
                    self.leases.keep(Lease { task: Task::Range(Span::new(through, span.end)), ..lease });
                }
                Vec::new()
            }
            (Task::Range(span), Work::Gaps(gaps)) => {
                self.leases.keep(lease);
                self.log.report_gaps(gaps, span)?;
                Vec::new()
            }
            (Task::Tip, Work::Tip { rollback_from, segments, gaps }) => {
                self.leases.keep(lease);
                self.commit_tip(rollback_from, segments, gaps)?;
                Vec::new()
            }
            (Task::Tip, Work::Rewrite(segments)) => {
                self.leases.keep(lease);
                self.commit_tip_rewrite(segments)?
            }
            (Task::Rewrite(span), Work::Rewrite(segments)) => self.commit_rewrite(span, segments)?,
            (Task::Decode(version, span), Work::Decode(decodings)) => {
                self.commit_decodings(version, span, decodings)?
            }
            (Task::Index(task), Work::Index(work)) => {
                self.index.commit(&task, work, &mut self.log, &mut self.left_out)?
            }
            (Task::Locate(task), Work::Locate(work)) => self.locator.commit(task, work, &self.log)?,
            (Task::Accounts(family, task), Work::Accounts(work)) => self.commit_accounts(family, task, *work)?,
            (Task::Sums(job), Work::Sums(files)) => self.sums.commit(job, files)?,
            (Task::Emitters(family), Work::Emitters(table)) => self.commit_emitters(family, table)?,
            (Task::Workpapers, Work::Workpapers(change)) => self.change_workpapers(change)?,
            (Task::Copy, Work::Copy { added, dropped }) => {
                self.commit_copies(&lease, added, dropped)?;
                Vec::new()
            }
            (Task::Copy, Work::Upload(uploads)) => {
                self.commit_uploads(&lease, uploads)?;
                Vec::new()
            }
            (Task::Archive, Work::QueryLog(change)) => {
                self.note_round(change.spools.as_ref());
                self.query_log.commit(*change)?
            }
            (task, _) => return Err(Refusal::Invalid(format!("that work does not belong to {task:?}"))),
        };
        self.files.unlist(replaced, self.revision);
        self.leases.end_rivals(&task, None);
        Ok(())
    }

    fn list_files(&mut self, lease: &mut Lease, files: Vec<File>, mut expected: Vec<FileId>) -> Result<(), Refusal> {
        let mut given: Vec<FileId> = files.iter().map(|file| file.id).collect();
        given.sort_unstable();
        expected.sort_unstable();
        require!(given == expected, "a commit must list exactly the files that its work refers to");
        self.check_archived(lease, &files)?;
        for mut file in files {
            file.is_original = lease.task == Task::Workpapers;
            require!(!file.is_lone || lease.task.allows_lone_files(), "{} is of no first run", file.id);
            let required = self.nodes.copies_required().min(file.copies_wanted());
            for (nth, copy) in file.copies.iter().enumerate() {
                self.check_receipt(lease, copy)?;
                let is_first_there = file.copies[..nth].iter().all(|other| other.node != copy.node);
                require!(copy.name == file.id && is_first_there, "the copies of {} are not distinct", file.id);
            }
            if file.copies.len() < required {
                return Err(Refusal::TooFewCopies { file: file.id, copies: file.copies.len(), required });
            }
            if !self.are_apart_enough(&file, &file.copies) {
                return Err(Refusal::InOneZone(file.id));
            }
            self.files.list(file)?;
        }
        if let Task::Rewrite(span) | Task::Decode(_, span) = lease.task {
            given.iter().for_each(|&id| self.may_owe(id, span.start));
            self.note_replacement(span, &given);
        }
        lease.next_seq = given.last().map_or(lease.next_seq, |id| id.seq + 1);
        Ok(())
    }

    fn check_receipt(&self, lease: &Lease, copy: &FileCopy) -> Result<(), Refusal> {
        lease.check_name(copy.name)?;
        self.nodes.check_current(&copy.node, copy.incarnation)
    }

    fn commit_range(
        &mut self,
        done: Span,
        segments: Vec<Segment>,
        checkpoints: &[Checkpoint],
        gaps: Vec<Gap>,
    ) -> Result<(), Refusal> {
        let chain = self.founded_chain()?;
        let disputed_before = self.log.conflict;
        for &checkpoint in checkpoints {
            self.log.note_checkpoint(&chain, checkpoint)?;
        }
        self.log.clear_gaps(done);
        if self.log.conflict != disputed_before {
            // The evidence is kept, and neither side's blocks are chosen.
            self.log.make_pending(done, true);
            return Ok(());
        }
        let mut next = done.start;
        for run in segments.chunk_by(|a, b| a.span().end == b.span().start) {
            let span = linked_span(run)?;
            require!(next <= span.start && span.end <= done.end, "{span} is not leased");
            let is_signed = self.log.signer_of(&run[run.len() - 1]).is_some();
            require!(is_signed && ends_on_checkpoint(span.start), "no checkpoint signs {span}");
            self.log.make_pending(Span::new(next, span.start), true);
            next = span.end;
        }
        self.log.make_pending(Span::new(next, done.end), true);
        let borders: Vec<Height> =
            segments.iter().flat_map(|segment| [segment.span().start, segment.span().end]).collect();
        segments.into_iter().try_for_each(|segment| self.log.insert_segment(segment))?;
        borders.into_iter().for_each(|border| self.check_seam(border));
        self.log.report_gaps(gaps, done)
    }

    /// Both sides of a settled seam are signed, so if they do not link, the chain has signed two histories.
    fn check_seam(&mut self, border: Height) {
        let below = border.checked_sub(1).and_then(|height| self.log.checkpoints.get(&height));
        let above = self.log.segments.get(&border).filter(|_| border < self.log.frontier);
        if let (Some(&below), Some(above)) = (below, above)
            && above.summary.parent != below.hash
        {
            self.log.dispute(below, above.span().last());
        }
    }

    fn commit_tip(
        &mut self,
        rollback_from: Option<Height>,
        segments: Vec<Segment>,
        gaps: Vec<Gap>,
    ) -> Result<(), Refusal> {
        let unsettled = Span::new(self.log.frontier, Height::MAX);
        let mut orphans = Vec::new();
        if let Some(from) = rollback_from {
            require!(unsettled.contains(from), "block {from} is settled and cannot be rolled back");
            orphans = self.log.roll_back(from);
        }
        for segment in segments {
            let (span, summary) = (segment.span(), &segment.summary);
            require!(unsettled.covers(span) && !span.is_empty(), "{span} is not the tip's to store");
            check_within_window(span)?;
            let links_down = self.log.hash_before(span.start).is_none_or(|hash| hash == summary.parent);
            let links_up = self.log.segments.get(&span.end).is_none_or(|next| next.summary.parent == summary.last_hash);
            require!(links_down && links_up, "{span} does not link to the blocks beside it");
            self.log.insert_segment(segment)?;
        }
        self.log.report_gaps(gaps, unsettled)?;
        self.forks.note(rollback_from.unwrap_or_default(), &orphans, &self.log);
        self.keep_rolled_back(orphans);
        Ok(())
    }

    /// Where segments must not be merged, since W only stands between two: at W, and where it is about to go.
    pub fn watermark_borders(&self) -> impl Iterator<Item = Height> {
        let reached = self.log.watermark_end();
        let ahead = self.ends_to_return_to().filter(move |&end| end > reached);
        ahead.chain([reached]).chain(self.record.coming_watermark_ends())
    }

    /// Segments may be merged, but not across a checkpoint, since the frontier moves only to their ends.
    fn commit_tip_rewrite(&mut self, segments: Vec<Segment>) -> Result<Vec<FileId>, Refusal> {
        let span = linked_span(&segments)?;
        if span.start < self.log.frontier || !segments.iter().all(|it| self.log.is_run(it.span())) {
            return Err(Refusal::Taken);
        }
        segments.iter().try_for_each(|it| check_within_window(it.span()))?;
        self.commit_rewrite(span, segments)
    }

    fn commit_rewrite(&mut self, span: Span, mut segments: Vec<Segment>) -> Result<Vec<FileId>, Refusal> {
        require!(linked_span(&segments)? == span, "the rewrite does not cover {span}");
        let is_same = leaves(span, self.log.segments_in(span).map(Arc::as_ref)) == leaves(span, &segments);
        require!(is_same, "the rewrite of {span} holds other blocks");
        // A decoder that took over or made progress meanwhile must not lose ground.
        let decoders = &self.decoders;
        let has = |version| segments.iter().all(|segment| segment.decodings.contains_key(&version));
        if !has(decoders.active) || (span.start < decoders.newest_decoded_to && !has(self.building_decoder())) {
            return Err(Refusal::Taken);
        }
        let crosses =
            |border| span.start < border && border < span.end && segments.iter().all(|s| s.span().end != border);
        require!(!self.watermark_borders().any(crosses), "the rewrite of {span} crosses W");
        let replaced = self.log.remove_segments(span);
        carry_fingerprints(span, &replaced, &mut segments)?;
        segments.into_iter().try_for_each(|segment| self.log.insert_segment(segment))?;
        self.collect_outcomes_again(span);
        Ok(files_of(&replaced))
    }

    fn commit_decodings(
        &mut self,
        version: DecoderVersion,
        span: Span,
        decodings: Vec<(Height, Decoding)>,
    ) -> Result<Vec<FileId>, Refusal> {
        let mut replaced = Vec::new();
        for (start, mut decoding) in decodings {
            let segment = self.log.segments.get_mut(&start).filter(|_| span.contains(start)).ok_or(Refusal::Taken)?;
            require!(decoding.events() == segment.summary.stored_events, "the outcomes at {start} miss some events");
            let before = segment.fingerprint(Family::Undecoded(version));
            if before.zip(decoding.legs).is_some_and(|(before, after)| before != after) {
                return Err(Refusal::Unbalanced(segment.span()));
            }
            decoding.legs = decoding.legs.or(before);
            let old = Arc::make_mut(segment).decodings.insert(version, decoding);
            replaced.extend(old.and_then(|old| segment.own_file_of(&old)));
        }
        self.collect_outcomes_again(span);
        Ok(replaced)
    }

    fn commit_copies(
        &mut self,
        lease: &Lease,
        added: Vec<(FileId, FileCopy)>,
        dropped: Vec<(FileId, NodeName)>,
    ) -> Result<(), Refusal> {
        for (id, copy) in added {
            self.check_receipt(lease, &copy)?;
            self.files.add_copy(id, copy);
        }
        for (id, node) in dropped {
            let Some(file) = self.files.get(id) else { continue };
            let others = file.copies.iter().filter(|copy| copy.node != node);
            let up = Vec::from_iter(others.filter(|copy| self.nodes.is_up(&copy.node)));
            if up.len() >= file.copies_wanted() && self.are_apart_enough(file, up) {
                self.files.drop_copies(id, |copy| copy.node == node, self.revision);
            }
        }
        Ok(())
    }
}

fn check_within_window(span: Span) -> Result<(), Refusal> {
    require!(span.start / CHECKPOINT_INTERVAL == span.last() / CHECKPOINT_INTERVAL, "{span} crosses a checkpoint");
    Ok(())
}

/// The span of segments that follow one another and link by hash.
fn linked_span(run: &[Segment]) -> Result<Span, Refusal> {
    let is_whole = |segment: &Segment| !segment.span().is_empty() && segment.summary.leaves.is_well_formed();
    require!(!run.is_empty() && run.iter().all(is_whole), "a segment is absent or malformed");
    for [below, above] in run.array_windows() {
        let links = below.span().end == above.span().start && below.summary.last_hash == above.summary.parent;
        require!(links, "{} does not link to {}", above.span(), below.span());
    }
    Ok(Span::new(run[0].span().start, run[run.len() - 1].span().end))
}

fn leaves<'a>(span: Span, run: impl IntoIterator<Item = &'a Segment>) -> CompactRange {
    let mut leaves = CompactRange::empty_at(span.start);
    run.into_iter().for_each(|segment| leaves.append(&segment.summary.leaves));
    leaves
}
