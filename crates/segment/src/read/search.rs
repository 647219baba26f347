//! Finds a segment's events by span, outcome and value, reading as little as it can.
//!
//! It narrows in steps: the dictionaries rule out the segment, the ID columns rule out pages, the outcomes and IDs
//! pick events, and only then are values read, for the pages and dictionary pieces that the picked events use.

mod paging;

pub use paging::Paging;

use super::fetch::Remote;
use super::sieve::{Sieve, Wanted};
use crate::decode::Code;
use crate::events::{Index, Needs, Shapes, TX_HASH, Unpacked, Unpacker, UsedPieces};
use crate::pages::{Content, File};
use crate::{Damage, Decoder, Outcome, ReadError, Reader, outcomes};
use corvid::{Span, body::Event};
use std::collections::VecDeque;
use std::sync::Arc;
use store::blocking;

/// Pages read in one step: about 3 MB, which bounds a search's memory and is worth a round trip.
pub const STEP_PAGES: usize = 8;
/// Events unpacked at once, so that they stay in the cache.
const PIECE_EVENTS: usize = 4096;

/// Which outcomes a search wants.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Keep {
    All,
    Table(u32),
    Skipped,
    /// All, and each with its outcome.
    Any,
}

impl Keep {
    #[inline]
    fn takes(self, code: Code) -> bool {
        match self {
            Keep::All | Keep::Any => true,
            Keep::Table(table) => code == Outcome::Decoded(table).code(),
            Keep::Skipped => code.is_skip(),
        }
    }
}

pub struct Query {
    pub decoder: Arc<Decoder>,
    pub span: Span,
    pub keep: Keep,
    pub needs: Needs,
    /// A hint only: events that are not wanted may still be found.
    pub wanted: Vec<Wanted>,
}

/// What each step of a search shares.
struct Plan {
    query: Query,
    shapes: Shapes,
    sieves: Vec<Arc<Sieve>>,
    /// Whether outcomes are wanted, and the segment has none to give them.
    must_decode: bool,
}

pub struct Search<'a> {
    events: Remote<'a>,
    outcomes: Option<Remote<'a>>,
    /// The pieces read so far.
    pub dictionaries: File,
    plan: Arc<Plan>,
    pages: VecDeque<usize>,
}

/// The events picked in one page.
struct Picked {
    index: Index,
    numbers: Vec<u32>,
    /// Of all the page's events, if they were read.
    outcomes: Vec<Code>,
}

/// One step's events, with all that it takes to unpack them.
pub struct Found {
    plan: Arc<Plan>,
    values: File,
    dictionaries: File,
    pages: Vec<Picked>,
}

/// Some events of one page.
pub struct Piece<'a> {
    pub index: &'a Index,
    pub numbers: Vec<u32>,
    pub events: Vec<Event<'a>>,
    /// Meaningless if the search keeps all.
    pub outcomes: Vec<Outcome>,
}

impl<'a> Search<'a> {
    pub async fn start(reader: Reader<'a>, mut query: Query) -> Result<Self, ReadError> {
        let events = Remote::open(reader, reader.segment.events, Content::Events).await?;
        let mut pages: Vec<_> = events.directory().pages_in(query.span).collect();
        let (shapes, mut dictionaries) = events.shapes().await?;
        let mut sieves = Vec::new();
        for wanted in std::mem::take(&mut query.wanted) {
            if wanted.is_by_tx_hash() {
                pages = narrow(&events, pages, &[TX_HASH], move |file, page| wanted.has_tx_hash_in(file, page)).await?;
            } else if let Some(sieve) = wanted.sieve(&events, &mut dictionaries, &shapes).await?.map(Arc::new) {
                sieve.add_to(&mut query.needs);
                sieves.push(sieve.clone());
                pages =
                    narrow(&events, pages, &sieve.columns(), move |file, page| sieve.passes_page(file, page)).await?;
            }
        }
        // A built-in table's rows are the same in every later version, so any of their outcomes will do for it.
        let version = query.decoder.version();
        let mut stored = reader.segment.decodings.range(version..).filter(|_| query.keep != Keep::All);
        let stored = stored
            .find(|(it, _)| **it == version || matches!(query.keep, Keep::Table(table) if Decoder::is_built_in(table)));
        let must_decode = stored.is_none() && query.keep != Keep::All;
        let mut outcomes = None;
        if let Some((_, decoding)) = stored.filter(|_| !pages.is_empty()) {
            let file = Remote::open(reader, decoding.outcomes, Content::Outcomes).await?;
            outcomes::check_cuts(&outcomes.insert(file).head, &events.head)?;
        }
        if must_decode {
            query.needs = Needs::ALL;
        }
        let plan = Arc::new(Plan { query, shapes, sieves, must_decode });
        Ok(Self { events, outcomes, dictionaries, plan, pages: pages.into() })
    }

    /// The next few pages' events, in chain order.
    pub async fn next(&mut self) -> Result<Option<Found>, ReadError> {
        let step: Vec<_> = self.pages.drain(..self.pages.len().min(STEP_PAGES)).collect();
        if step.is_empty() {
            return Ok(None);
        }
        let (plan, needs) = (self.plan.clone(), self.plan.query.needs);
        let outcomes = async {
            let Some(file) = &self.outcomes else { return Ok(None) };
            file.pages(step.iter().copied(), &[outcomes::OUTCOME]).await.map(Some)
        };
        let columns = needs.index_columns();
        let (ids, outcomes) = futures::try_join!(self.events.pages(step.iter().copied(), &columns), outcomes)?;
        let (pages, used) = blocking(move || plan.pick_all(&ids, outcomes.as_ref(), step)).await?;
        let dictionaries = self.events.used_pieces(&mut self.dictionaries, used);
        let (numbers, columns): (Vec<_>, _) = (pages.iter().map(|it| it.index.page).collect(), needs.value_columns());
        let (values, ()) = futures::try_join!(self.events.pages(numbers.into_iter(), &columns), dictionaries)?;
        Ok(Some(Found { plan: self.plan.clone(), values, dictionaries: self.dictionaries.clone(), pages }))
    }
}

/// Those of `pages` that pass a test of some of their columns.
async fn narrow(
    events: &Remote<'_>,
    pages: Vec<usize>,
    columns: &[usize],
    passes: impl Fn(&File, usize) -> Result<bool, Damage> + Send + 'static,
) -> Result<Vec<usize>, ReadError> {
    if pages.is_empty() || columns.is_empty() {
        return Ok(Vec::new());
    }
    let file = events.pages(pages.iter().copied(), columns).await?;
    let keep = move |page| passes(&file, page).map(|passes| passes.then_some(page)).transpose();
    Ok(blocking(move || pages.into_iter().filter_map(keep).collect::<Result<_, _>>()).await?)
}

impl Plan {
    /// The pages in which any event is picked.
    fn pick_all(
        &self,
        ids: &File,
        outcomes: Option<&File>,
        step: Vec<usize>,
    ) -> Result<(Vec<Picked>, UsedPieces), Damage> {
        let (mut pages, mut used) = (Vec::new(), UsedPieces::none(ids)?);
        for page in step {
            let picked = self.pick(ids, outcomes, page)?;
            used.add(&picked.index, &self.shapes, &picked.numbers);
            pages.extend((!picked.numbers.is_empty()).then_some(picked));
        }
        Ok((pages, used))
    }

    fn pick(&self, ids: &File, outcomes: Option<&File>, page: usize) -> Result<Picked, Damage> {
        let index = Index::read(ids, &self.shapes, page, self.query.needs)?;
        let outcomes = outcomes.map(|file| outcomes::read(file, page)).transpose()?.unwrap_or_default();
        let mut flags = vec![true; ids.directory.pages[page].cut.events as usize];
        flags.iter_mut().zip(&outcomes).for_each(|(flag, &outcome)| *flag = self.query.keep.takes(outcome));
        self.sieves.iter().for_each(|sieve| sieve.sift(&index, &mut flags));
        // Events of all kinds are mixed at random, so this loop has no branch.
        let (mut numbers, mut len) = (vec![0; flags.len()], 0);
        for number in index.events_in(self.query.span) {
            numbers[len] = number;
            len += usize::from(flags[number as usize]);
        }
        numbers.truncate(len);
        Ok(Picked { index, numbers, outcomes })
    }
}

impl Found {
    /// The number of events, if that is known without unpacking them.
    pub fn count(&self) -> Option<usize> {
        (!self.plan.must_decode).then(|| self.pages.iter().map(|picked| picked.numbers.len()).sum())
    }

    /// Gives each page's events to `visit`, still packed. Pure CPU.
    pub fn pages(&self, mut visit: impl FnMut(Packed<'_>) -> Result<(), Damage>) -> Result<(), Damage> {
        let Plan { query, shapes, must_decode, .. } = &*self.plan;
        for Picked { index, numbers, outcomes } in &self.pages {
            let unpacker = &Unpacker::new(&self.values, &self.dictionaries, shapes, index)?;
            if !must_decode {
                visit(Packed { unpacker, numbers, outcomes })?;
                continue;
            }
            let mut outcomes = vec![Outcome::NoAbi.code(); index.shapes.len()];
            for (&number, event) in
                numbers.iter().zip(unpacker.events(numbers.iter().copied(), &mut Unpacked::default())?)
            {
                outcomes[number as usize] = query.decoder.outcome(&event).code();
            }
            let kept = numbers.iter().copied().filter(|&number| query.keep.takes(outcomes[number as usize]));
            visit(Packed { unpacker, numbers: &kept.collect::<Vec<_>>(), outcomes: &outcomes })?;
        }
        Ok(())
    }

    /// Unpacks the events and gives them to `visit`, a few thousand at a time. Pure CPU.
    pub fn each(&self, mut visit: impl FnMut(Piece<'_>) -> Result<(), Damage>) -> Result<(), Damage> {
        let mut room = Unpacked::default();
        self.pages(|page| {
            page.numbers.chunks(PIECE_EVENTS).try_for_each(|numbers| {
                let events = page.unpacker.events(numbers.iter().copied(), &mut room)?;
                let outcomes = numbers.iter().map(|&number| page.outcome(number)).collect();
                visit(Piece { index: page.unpacker.index(), numbers: numbers.to_vec(), events, outcomes })
            })
        })
    }
}

/// Some events of one page, by their numbers in it.
#[derive(Clone, Copy)]
pub struct Packed<'a> {
    pub unpacker: &'a Unpacker<'a>,
    pub numbers: &'a [u32],
    /// Of all the page's events, unless the search keeps all.
    pub outcomes: &'a [Code],
}

impl Packed<'_> {
    /// Meaningless if the search keeps all.
    pub fn outcome(&self, number: u32) -> Outcome {
        self.outcomes.get(number as usize).and_then(|code| code.outcome()).unwrap_or(Outcome::NoAbi)
    }
}
