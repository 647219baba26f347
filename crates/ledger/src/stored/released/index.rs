//! The holdings index. It is dropped in the end, but decides which leases were granted until then.

use super::*;

pub const LEVELS: usize = 6;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentIndex {
    pub file: FileId,
    pub funds: FundsVersion,
    pub decoder: DecoderVersion,
}

impl SegmentIndex {
    pub fn files(&self) -> impl Iterator<Item = FileId> {
        [self.file].into_iter()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cohort {
    pub at: FundsVersion,
    pub since: Range<FundsVersion>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub cohort: Cohort,
    pub decoder: DecoderVersion,
    pub files: Vec<(u128, FileId)>,
}

impl Part {
    pub fn file_ids(&self) -> impl Iterator<Item = FileId> + '_ {
        self.files.iter().map(|&(_, file)| file)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fold {
    pub span: Span,
    pub base: Part,
    pub patch: Option<Part>,
}

impl Fold {
    fn file_ids(&self) -> Vec<FileId> {
        self.base.file_ids().chain(self.patch.iter().flat_map(Part::file_ids)).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexTask {
    Segment(Span),
    Fold { level: usize, span: Span },
}

impl IndexTask {
    pub fn span(&self) -> Span {
        let (IndexTask::Segment(span) | IndexTask::Fold { span, .. }) = self;
        *span
    }

    pub fn excludes(&self, other: &IndexTask) -> bool {
        let level = |task: &IndexTask| match task {
            IndexTask::Segment(_) => None,
            IndexTask::Fold { level, .. } => Some(*level),
        };
        level(self) == level(other) && self.span().overlaps(other.span())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexWork {
    Segment(SegmentIndex),
    Base(Part),
    Patch(Part),
}

impl IndexWork {
    pub fn files(&self) -> Vec<FileId> {
        match self {
            IndexWork::Segment(index) => index.files().collect(),
            IndexWork::Base(part) | IndexWork::Patch(part) => part.file_ids().collect(),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Index {
    pub levels: [OrdMap<Height, Arc<Fold>>; LEVELS],
}

impl Index {
    pub fn commit(&mut self, task: &IndexTask, work: IndexWork, log: &mut IngestLog) -> Result<Vec<FileId>, Refusal> {
        let span = task.span();
        require!(is_settled(log, span), "{span} is not settled");
        match (*task, work) {
            (IndexTask::Segment(_), IndexWork::Segment(index)) => {
                let segment = log.segments.get_mut(&span.start).filter(|segment| segment.span() == span);
                let old = Arc::make_mut(segment.ok_or(Refusal::Taken)?).index.replace(index);
                Ok(old.iter().flat_map(SegmentIndex::files).collect())
            }
            (IndexTask::Fold { level: level @ 0..LEVELS, .. }, IndexWork::Base(base)) => {
                check_shards(&base)?;
                let folds = &mut self.levels[level];
                let neighbour = folds.get_prev(&span.last()).map(|(_, fold)| fold.span);
                if neighbour.is_some_and(|other| other != span && other.overlaps(span)) {
                    return Err(Refusal::Taken);
                }
                let old = folds.insert(span.start, Arc::new(Fold { span, base, patch: None }));
                Ok(old.map_or(Vec::new(), |old| old.file_ids()))
            }
            (IndexTask::Fold { level: level @ 0..LEVELS, .. }, IndexWork::Patch(patch)) => {
                check_shards(&patch)?;
                let fits = |fold: &Fold| fold.span == span && fold.base.cohort.since.end == patch.cohort.since.start;
                let fold = self.levels[level].get_mut(&span.start).filter(|fold| fits(fold)).ok_or(Refusal::Taken)?;
                let old = Arc::make_mut(fold).patch.replace(patch);
                Ok(old.iter().flat_map(Part::file_ids).collect())
            }
            _ => Err(Refusal::Invalid(format!("that work does not belong to {task:?}"))),
        }
    }

    pub fn discard(&mut self, span: Span, is_doubted: impl Fn(FileId) -> bool, log: &mut IngestLog) -> Vec<FileId> {
        let mut dropped = Vec::new();
        for folds in &mut self.levels {
            for fold in folds.clone().values().filter(|fold| fold.span.overlaps(span)) {
                folds.remove(&fold.span.start);
                dropped.extend(fold.file_ids());
            }
        }
        let owners = log.segments_in(span).filter(|it| it.index.as_ref().is_some_and(|index| is_doubted(index.file)));
        for start in owners.map(|segment| segment.span().start).collect::<Vec<_>>() {
            dropped.extend(Arc::make_mut(&mut log.segments[&start]).index.take().map(|index| index.file));
        }
        dropped
    }
}

fn is_settled(log: &IngestLog, span: Span) -> bool {
    let (Some(first), Some(last)) = (log.segments_in(span).next(), log.segments_in(span).next_back()) else {
        return false;
    };
    let run = Span::new(first.span().start, last.span().end);
    span.end <= log.watermark_end() || (run.covers(span) && log.is_settled_run(run))
}

fn check_shards(part: &Part) -> Result<(), Refusal> {
    let starts_at_zero = part.files.first().is_some_and(|&(key, _)| key == 0);
    require!(starts_at_zero && part.files.is_sorted_by(|a, b| a.0 < b.0), "a fold's files must share out every key");
    Ok(())
}
