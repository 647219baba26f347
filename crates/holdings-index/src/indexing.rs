//! The file of the index that is written with each segment.

use crate::SeenEmitters;
use crate::changes::Changes;
use crate::crowding::{Crowds, MOST_EXCESS};
use crate::definition::{Definition, Name, whole_registry};
use crate::file::{self, Head};
use crate::posting::Kind;
use crate::roster::Roster;
use crate::section::{Drafts, Excerpt, Malformed};
use bytes::Bytes;
use corvid::{Height, Span};
use foldhash::HashMap;
use itertools::Itertools;
use ledger::index::{LeftOut, SegmentIndex};
use ledger::{Contracts, ContractsVersion, DecoderVersion, FileId, Funds, FundsVersion, Segment, State};
use parking_lot::Mutex;
use segment::{Transfers, Watch};
use std::sync::Arc;

/// A segment's file of the index, read back and checked against the transfers.
#[derive(Clone, Debug)]
pub struct Indexed {
    pub bytes: Bytes,
    /// The dictionary whose IDs it uses. The segment's may be another.
    pub contracts: ContractsVersion,
    funds: FundsVersion,
    decoder: DecoderVersion,
}

impl Indexed {
    /// The ledger's entry, once the bytes are stored as `file`.
    pub fn entry(&self, file: FileId) -> SegmentIndex {
        SegmentIndex { file, funds: self.funds, decoder: self.decoder }
    }
}

/// The file must not be committed, or trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the holdings index of blocks {0} does not agree with their transfers")]
pub struct IndexMismatch(pub Span);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotIndexed {
    #[error(transparent)]
    Mismatch(#[from] IndexMismatch),
    /// It can be indexed once these funds are [left out](LeftOut).
    #[error("{} funds share wallets that are too busy to index for each", .0.len())]
    Crowded(Vec<(String, FundsVersion)>),
}

/// Indexes one segment for the funds of one version of the registry.
pub struct Indexer {
    roster: Arc<Roster>,
    funds: FundsVersion,
    contracts: Contracts,
    /// Of the transfers so far, as is the rest.
    drafts: Drafts,
    crowds: Crowds,
    changes: Changes,
}

impl Indexer {
    /// For every fund that `view` has, and has not left out. Pure CPU.
    pub fn new(view: &State) -> Self {
        Self {
            roster: roster_of(view, view.funds.version),
            funds: view.funds.version,
            contracts: view.contracts.clone(),
            drafts: Drafts::default(),
            crowds: Crowds::default(),
            changes: Changes::default(),
        }
    }

    /// It passes all the events that [`Indexer::index`] needs whole.
    pub fn watch(&self) -> Arc<Watch> {
        self.roster.claims.watch.clone()
    }

    /// Takes transfers as [`segment::Sealer::drain_transfers`] gives them, of a segment that begins at `start`. Pure CPU.
    pub fn add(&mut self, start: Height, transfers: &Transfers) {
        self.crowds.add(&self.roster.claims, start, transfers);
        if self.crowds.excess() <= MOST_EXCESS {
            let touches = self.roster.touches(transfers);
            self.roster.draft(transfers, &touches, &mut self.drafts);
            touches.add_to(&mut self.changes);
        }
    }

    /// Takes the remaining transfers, and writes the file. Pure CPU. `decoder` is the version that they all come from.
    ///
    /// Only signed blocks may come with `earlier`, which remembers their contracts so that later files need not list them again.
    pub fn index(
        mut self,
        span: Span,
        decoder: DecoderVersion,
        transfers: &Transfers,
        earlier: Option<&SeenEmitters>,
    ) -> Result<Indexed, NotIndexed> {
        self.add(span.start, transfers);
        let Self { ref roster, funds, ref contracts, drafts, crowds, changes } = self;
        // The dictionary has grown while the segment was sealed.
        let newer = transfers.emissions.as_ref().map(|it| &it.contracts).filter(|it| it.len() > contracts.len());
        let contracts = newer.unwrap_or(contracts);
        if crowds.excess() > MOST_EXCESS {
            return Err(NotIndexed::Crowded(crowds.funds_to_leave_out(roster)));
        }
        let keys = roster.definitions.iter().map(|definition| definition.key);
        let earlier = earlier.map(|earlier| (earlier, decoder));
        let sections = keys.zip(roster.finish(drafts, (span, contracts), transfers, earlier)).collect_vec();
        let bytes = file::write(&sections, contracts).or(Err(IndexMismatch(span)))?;
        check(roster, span, (&bytes, contracts), |sections| Ok(Changes::of(sections)? == changes))?;
        Ok(Indexed { bytes, contracts: contracts.version(), funds, decoder })
    }
}

/// Checks the stored bytes of `segment.index` against all of the segment's transfers. Pure CPU.
///
/// Its counts of undecoded events are checked too if `decoder`, which `transfers` come from, is the file's own version.
pub fn audit_segment(
    view: &State,
    segment: &Segment,
    bytes: &Bytes,
    decoder: DecoderVersion,
    transfers: &Transfers,
) -> Result<(), IndexMismatch> {
    let Some(index) = &segment.index else { return Ok(()) };
    let roster = roster_of(view, index.funds);
    check(&roster, segment.span(), (bytes, &view.contracts), |sections| {
        let is_checked = |kind| kind != Kind::Undecoded || decoder == index.decoder;
        let touches = roster.touches(transfers);
        Ok(roster.agrees(sections, &touches)? && roster.postings_agree(sections, (transfers, &touches), is_checked)?)
    })
}

/// Reads a file back, and gives `agrees` the section of each of the roster's definitions.
fn check(
    roster: &Roster,
    span: Span,
    (bytes, contracts): (&Bytes, &Contracts),
    agrees: impl FnOnce(&[Excerpt]) -> Result<bool, Malformed>,
) -> Result<(), IndexMismatch> {
    let verdict = Head::new(bytes.clone()).and_then(|head| {
        let sections = head.sections(roster.definitions.iter().map(|it| it.key), contracts)?;
        agrees(&sections.into_iter().map(|section| Excerpt { section, sources: span }).collect_vec())
    });
    if verdict == Ok(true) { Ok(()) } else { Err(IndexMismatch(span)) }
}

/// Every fund of a version, in the order of their keys.
fn roster_of(view: &State, version: FundsVersion) -> Arc<Roster> {
    /// Nearly every call wants the newest, and any other is made from it.
    static NEWEST: Mutex<Option<(Funds, LeftOut, Arc<Roster>)>> = Mutex::new(None);
    let State { funds, left_out, .. } = view;
    let make_from = |last: &Roster| {
        let known: HashMap<&Name, _> = last.definitions.iter().map(|it| (&it.name, it)).collect();
        let define = |name: Name| match known.get(&name) {
            Some(&known) if known.shares_rows_with(funds) => Some(known.clone()),
            _ => Definition::new(name, funds).map(Arc::new),
        };
        let mut definitions = Name::members(&whole_registry(version), view).filter_map(define).collect_vec();
        definitions.sort_by_cached_key(|definition| definition.key);
        Arc::new(last.successor(definitions))
    };
    let mut newest = NEWEST.lock();
    let last = newest.as_ref().map(|known| known.2.clone()).unwrap_or_default();
    if version != funds.version {
        drop(newest);
        return make_from(&last);
    }
    newest.take_if(|known| known.0.version != version || (&known.0, &known.1) != (funds, left_out));
    newest.get_or_insert_with(|| (funds.clone(), left_out.clone(), make_from(&last))).2.clone()
}
