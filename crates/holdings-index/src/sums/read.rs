//! Gives a question what the stored sums have of it. The holders of the files sum their parts.

use super::Sums;
use super::files::Content;
use super::legs::LEG_BYTES;
use crate::HoldingsError;
use crate::definition::{Definition, Key, Name};
use crate::direct::{Direct, Room};
use crate::order::{Detail, Extent, Focus, Kinds};
use crate::posting::{Kind, Posting};
use crate::section::{self, Excerpt, Malformed, SectionWriter};
use accounts::{Family, TokenRange, Want};
use bytes::Bytes;
use corvid::{Address, Span};
use futures::future::{BoxFuture, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use ledger::sums::{Member, Number, Piece};
use ledger::{COPIES, File, State, View};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use store::{Patience, RemoteTask};

/// Pieces that are read at once for one caller.
const READS_AT_ONCE: usize = 32;

/// The most pieces whose headers are read for one window.
const WINDOW_PIECES: usize = 8;

/// What the stored sums have of one definition's extent.
#[derive(Default)]
pub struct Stored {
    pub excerpts: Vec<Excerpt>,
    /// The rest of its span, in order. That is to be summed directly.
    pub lacking: Vec<Span>,
}

/// How large a definition is in the stored sums, so that an answer can be cut up.
#[derive(Clone, Copy, Default)]
pub struct Size {
    /// About those of its trees' top sums together, with items or without.
    pub bytes: usize,
}

/// A file, and pieces of it, each with the place of its definition in the question.
type Item = (File, Vec<(usize, Piece)>);

/// The place of a definition, and whether its suspects are meant in place of its postings.
type Subject = (usize, bool);

/// Each with the blocks that are wanted of it.
type Sections = Vec<(Subject, Span, Bytes)>;

#[derive(Serialize, Deserialize)]
pub struct Read {
    items: Vec<Item>,
    extent: Extent,
    only: Option<Vec<Address>>,
    between: [Address; 2],
    /// If suspects are wanted: the tokens whose balance is a number of transfers, in order.
    counted: Option<Vec<Address>>,
}

impl net::Call for Read {
    const NAME: &'static str = "holdings.sums";
    type Reply = Result<Sections, HoldingsError>;
}

struct Reading<'a> {
    sums: &'a Sums,
    extent: Extent,
    focus: &'a Focus,
    /// The places of the definitions that have a piece which no copy gave.
    unread: Mutex<BTreeSet<usize>>,
}

impl RemoteTask for Reading<'_> {
    type Item = Item;
    type Result = (Subject, Span, Bytes);
    type Error = HoldingsError;
    type Call = Read;

    /// One member's range of tokens always goes to the same holder, whose caches then serve it.
    fn file<'a>(&'a self, (file, pieces): &'a Item) -> Option<(&'a File, usize)> {
        let first = (pieces[0].1.0 as usize + usize::from(self.extent.tokens.first)) % COPIES;
        file.copy_on(self.sums.remote.here()).is_none().then_some((file, first))
    }

    fn patience(&self) -> Patience {
        Patience::LookUp
    }

    fn call(&self, items: Vec<Item>) -> Read {
        let (Focus { only, between, watch, .. }, extent) = (self.focus, self.extent);
        let watch = watch.as_ref().filter(|_| extent.family == Family::Balances);
        let counted = watch.map(|it| it.counted().filter(|it| extent.tokens.has(it)).sorted_unstable().collect());
        Read { items, extent, only: only.clone(), between: *between, counted }
    }

    /// It has tried every copy, so what fails is left out, and the other definitions are not given up with it.
    fn here(&self, items: Vec<Item>) -> BoxFuture<'_, Result<Sections, HoldingsError>> {
        let leave_out = |nth, error| {
            tracing::debug!(%error, "stored sums could not be read, so their fund is summed directly");
            self.unread.lock().insert(nth);
            Ok(Vec::new())
        };
        async move { self.sums.read_here(&self.call(items), leave_out).await }.boxed()
    }
}

/// A member's pieces that reach `span`, in order. Those of lost files are left out.
fn pieces(view: &State, member: Number, family: Family, span: Span) -> Vec<(Span, &File)> {
    let mut pieces = Vec::new();
    for (&id, listed) in view.sums.files.iter().filter(|(_, it)| it.region.family == family) {
        let file = || view.files.get(id).filter(|file| file.loss(&view.nodes).is_none());
        pieces
            .extend(listed.region.spans_of(member).filter(|it| it.overlaps(span)).filter_map(|it| Some((it, file()?))));
    }
    pieces.sort_by_key(|(span, _)| span.start);
    pieces
}

fn member<'a>(view: &'a State, definition: &Definition) -> Option<(Number, &'a Member)> {
    let number = view.sums.number_of(definition.key)?;
    Some((number, &view.sums.members[&number]))
}

/// The parts of `span` between some, which are in order.
fn between(span: Span, some: impl Iterator<Item = Span>) -> Vec<Span> {
    let mut start = span.start;
    let before = |it: Span| Span::new(std::mem::replace(&mut start, it.end), it.start.min(span.end));
    some.chain([Span::new(span.end, span.end)]).map(before).filter(|it| it.start < it.end).collect()
}

/// The parts of `span` that a fund's stored sums lack.
pub fn lacking(view: &State, key: Key, family: Family, span: Span) -> Vec<Span> {
    let had = view.sums.number_of(key).map(|member| pieces(view, member, family, span));
    between(span, had.into_iter().flatten().map(|(span, _)| span))
}

impl Sums {
    /// For each definition. A wallet or a small fund lacks all of the span, at no cost.
    pub async fn read(
        &self,
        view: &View,
        definitions: &[Arc<Definition>],
        extent: Extent,
        focus: &Focus,
    ) -> Result<Vec<Stored>, HoldingsError> {
        let (mut all, mut wanted) = (Vec::with_capacity(definitions.len()), Vec::new());
        for (nth, definition) in definitions.iter().enumerate() {
            let mut had = Vec::new();
            if let Some((number, _)) = member(view, definition) {
                had = pieces(view, number, extent.family, extent.span);
                wanted.extend(had.iter().map(|&(span, file)| (file, (nth, (number, span)))));
            }
            all.push(Stored { excerpts: Vec::new(), lacking: between(extent.span, had.into_iter().map(|it| it.0)) });
        }
        if wanted.is_empty() {
            return Ok(all);
        }
        wanted.sort_by_key(|(file, _)| file.id);
        let items =
            wanted.chunk_by(|a, b| a.0.id == b.0.id).map(|it| (it[0].0.clone(), it.iter().map(|it| it.1).collect()));
        let reading = Reading { sums: self, extent, focus, unread: Mutex::default() };
        let sections = store::on_holders(&self.remote, view, &reading, items.collect()).try_concat().boxed().await?;
        let (unread, mut suspects) = (reading.unread.into_inner(), vec![Vec::new(); definitions.len()]);
        for ((nth, are_suspects), sources, section) in sections {
            if are_suspects { &mut suspects[nth] } else { &mut all[nth].excerpts }.push(Excerpt { section, sources });
        }
        for (nth, ((definition, stored), suspects)) in definitions.iter().zip(&mut all).zip(suspects).enumerate() {
            if unread.contains(&nth) {
                *stored = Stored { lacking: vec![extent.span], ..Stored::default() };
                continue;
            }
            let last = between(extent.span, stored.lacking.iter().copied()).pop();
            if let Some((watch, last)) = focus.watch_of(definition, extent.family).zip(last) {
                watch.note_stored(definition, suspects, last.end);
            }
            if let Some((_, member)) = member(view, definition).filter(|(_, it)| !it.apart.is_empty()) {
                self.add_apart(view, (definition, &member.apart), (extent, focus), stored).boxed().await?;
            }
        }
        Ok(all)
    }

    /// Adds what each wallet that is apart has by itself in the stored blocks.
    async fn add_apart(
        &self,
        view: &View,
        (definition, apart): (&Definition, &[Address]),
        (extent, focus): (Extent, &Focus),
        stored: &mut Stored,
    ) -> Result<(), HoldingsError> {
        let alone = |&wallet: &Address| {
            Arc::new(Definition {
                name: Name::Part(Box::new(definition.name.clone())),
                key: 0,
                stakes: definition.stakes_on(wallet).copied().collect(),
            })
        };
        let (wallets, spans) =
            (apart.iter().map(alone).collect_vec(), between(extent.span, stored.lacking.iter().copied()));
        // Each by itself, since one that is owned throughout can be read from its saved sums.
        let reads = wallets.chunks(1).cartesian_product(spans);
        // Whatever the stored sums take back must be there. That is never what a wallet brings or takes.
        let focus = &Focus { kinds: Kinds { carried: focus.kinds.carried, ..Kinds::ALL }, ..focus.clone() };
        let read = async |definitions, span| {
            let (accounts, extent) = (&*self.accounts, Extent { span, ..extent });
            Direct { accounts, view, definitions, extent, focus, room: Room::default() }.excerpts().await
        };
        let reads = reads.map(|(one, span)| read(one, span).boxed());
        let mut excerpts = try_join_all(reads.collect_vec()).await?.concat().concat();
        excerpts.append(&mut stored.excerpts);
        let combine = move |excerpts: &[Excerpt]| cancelled(&extent.detail.combine(excerpts, extent.span)?, extent);
        let section = section::combine_each(vec![excerpts], extent.tokens, combine).await?.remove(0);
        stored.excerpts.push(Excerpt { section, sources: extent.span });
        Ok(())
    }

    /// From any copy. A piece that none gives is left to `on_error`, with the place of its definition.
    async fn read_here(
        &self,
        Read { items, extent, only, between, counted }: &Read,
        on_error: impl Fn(usize, HoldingsError) -> Result<Sections, HoldingsError> + Sync,
    ) -> Result<Sections, HoldingsError> {
        let mut contents = vec![(Content::Postings, only)];
        contents.extend(counted.as_ref().map(|_| (Content::Suspects(0), only)));
        contents.extend(counted.as_ref().filter(|it| !it.is_empty()).map(|_| (Content::Suspects(1), counted)));
        let read = async |file: &File, &(nth, piece): &(usize, Piece)| {
            let mut sections = Vec::new();
            for &(content, only) in &contents {
                let excerpts = self.files.excerpts(file, piece, *extent, (only.clone(), *between), content).await?;
                let subject = (nth, matches!(content, Content::Suspects(_)));
                let filled = excerpts.into_iter().filter(|it| !it.section.is_empty());
                sections.extend(filled.map(|it| (subject, it.sources, it.section)));
            }
            Ok(sections)
        };
        let reads = items.iter().flat_map(|(file, pieces)| pieces.iter().map(move |piece| (file, piece)));
        let reads = reads
            .map(|(file, piece)| read(file, piece).map(|read| read.or_else(|error| on_error(piece.0, error))).boxed())
            .collect_vec();
        stream::iter(reads).buffer_unordered(READS_AT_ONCE).try_concat().boxed().await
    }

    /// One section of postings for each definition, so that the reply is no larger than it must be.
    pub(super) async fn serve(&self, read: Read) -> Result<Sections, HoldingsError> {
        let (sections, Read { items, extent, .. }) = (self.read_here(&read, |_, error| Err(error)).await?, read);
        let (suspects, sections): (Sections, Sections) = sections.into_iter().partition(|it| it.0.1);
        let is_summed =
            |(_, span, _): &(Subject, Span, Bytes)| items.iter().flat_map(|it| &it.1).any(|(_, it)| it.1 == *span);
        if sections.len() <= 2 && sections.iter().all(is_summed) {
            return Ok([sections, suspects].concat());
        }
        let excerpts = sections.into_iter().map(|(nth, sources, section)| (nth, Excerpt { section, sources }));
        let (places, excerpts): (Vec<Subject>, _) = excerpts.into_group_map().into_iter().unzip();
        let combine = move |excerpts: &[Excerpt]| extent.detail.combine(excerpts, extent.span);
        let sections = section::combine_each(excerpts, extent.tokens, combine).await?;
        Ok(places.into_iter().zip(sections).map(|(nth, section)| (nth, extent.span, section)).chain(suspects).collect())
    }

    /// The first blocks of `span` in which the definition has a few thousand postings, if the stored sums have its start.
    pub async fn window(
        &self,
        view: &View,
        definition: &Definition,
        span: Span,
    ) -> Result<Option<Span>, HoldingsError> {
        let Some((number, member)) = member(view, definition) else { return Ok(None) };
        let (mut end, mut room) = (span.start, self.config.leaf_legs * LEG_BYTES / 2);
        'pieces: for (piece, file) in pieces(view, number, Family::Balances, span).into_iter().take(WINDOW_PIECES) {
            let (true, Ok(header)) = (piece.start <= end, self.files.header(file, (number, piece)).await) else {
                break;
            };
            for (_, header) in header.iter() {
                for (leaf, sources) in header.shape.cover(span, Detail::Legs) {
                    (end, room) = (sources.end, room.saturating_sub(header.bytes_of(leaf, true)));
                    if room == 0 {
                        break 'pieces;
                    }
                }
            }
            end = piece.end.min(span.end);
        }
        let span = Span::new(span.start, end);
        if span.is_empty() || member.apart.is_empty() {
            return Ok((!span.is_empty()).then_some(span));
        }
        let detail = accounts::Detail::Legs { at_least: self.config.leaf_legs as u64 };
        let want = Want { span, detail, tokens: TokenRange::ALL, only: None, only_names: false };
        Ok(Some(self.accounts.read(view, Family::Balances, &member.apart, want).await?.want.span))
    }

    /// `None` if it has no stored sums.
    pub async fn size(&self, view: &View, definition: &Definition, has_items: bool) -> Option<Size> {
        let (number, _) = member(view, definition)?;
        let pieces = pieces(view, number, Family::Balances, Span::new(0, u64::MAX));
        // A giant was cut into pieces of like size, each in a file of its own. Otherwise the longest has the most.
        let is_own = |file: &File| view.sums.files[&file.id].region.is_of_one();
        let own: u64 = pieces.iter().filter(|(_, file)| is_own(file)).map(|(_, file)| file.bytes).sum();
        let &(span, file) = pieces.iter().max_by_key(|(span, file)| (span.len(), file.id))?;
        let header = self.files.header(file, (number, span)).await.ok()?;
        let top = header.map_or(0, |(_, it)| it.bytes_of(0, has_items)) as u64;
        let blocks: u64 = pieces.iter().filter(|(_, file)| !is_own(file)).map(|(span, _)| span.len()).sum();
        Some(Size {
            bytes: (top * blocks / span.len() + if is_own(file) { top * own / file.bytes } else { 0 }) as usize,
        })
    }
}

/// A section without what was stored to take back postings of wallets that are apart, and without those postings.
fn cancelled(section: &Bytes, extent: Extent) -> Result<Bytes, Malformed> {
    let mut writer = SectionWriter::new(extent.span.start);
    section::merge_with_items(&[Excerpt { section: section.clone(), sources: extent.span }], |token, own, items| {
        cancel(own, extent.detail, |&it| ((), it));
        cancel(items, extent.detail, |&it| it);
        writer.push(&token, own, items);
    })?;
    Ok(writer.finish())
}

fn cancel<T: Copy, K: Ord>(all: &mut Vec<T>, detail: Detail, parts: impl Fn(&T) -> (K, Posting)) {
    if detail != Detail::Legs {
        return all.retain(|it| detail.keeps(&parts(it).1));
    }
    let is_taken_back = |it: &T| parts(it).1.count < 0 && !matches!(parts(it).1.kind, Kind::Joined | Kind::Left);
    let opposite = |(asset, it): (K, Posting)| (asset, Posting { amount: -it.amount, count: -it.count, ..it });
    let mut gone = std::collections::BTreeMap::<_, usize>::new();
    all.extract_if(.., |it| is_taken_back(it)).for_each(|it| *gone.entry(opposite(parts(&it))).or_default() += 1);
    all.retain(|it| gone.get_mut(&parts(it)).filter(|left| **left > 0).map(|left| *left -= 1).is_none());
}
