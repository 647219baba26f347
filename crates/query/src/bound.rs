//! The last block that an answer covers, and the versions that it uses.

use crate::{At, Edge, QueryError};
use corvid::{B256, Height, Millis};
use jiff::Timestamp;
use ledger::{
    DecoderVersion, DigestPrefix, FundsVersion, Period, PeriodName, Pin, Segment, Stamp, State, TokensVersion, View,
};
use segment::Reader;
use serde::Deserialize;
use sql::error::invalid;
use sql::exact::time::timestamp;
use sql::watermark::End;
use store::Store;

/// What a client may say about the bound. The default is W and the current versions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(default)]
pub struct Ask {
    pub at: Option<At>,
    pub provisional: bool,
    /// The figures so far are wanted. SQL may then use a block or a time in any way, and `at` makes nothing final.
    pub so_far: bool,
    /// A closed period, which gives the versions, and the bound unless `at` is an earlier one.
    pub period: Option<PeriodName>,
    pub funds_version: Option<FundsVersion>,
    pub tokens_version: Option<TokensVersion>,
    pub decoder_version: Option<DecoderVersion>,
    #[serde(skip)]
    pub funds_digest: Option<DigestPrefix>,
    #[serde(skip)]
    pub tokens_digest: Option<DigestPrefix>,
    #[serde(skip)]
    pub decoder_digest: Option<DigestPrefix>,
    /// The hash of the token of the user who asks. The fund list's digest is then of the funds that this user may see.
    #[serde(skip)]
    pub reader: Option<B256>,
}

/// A block that can be answered for, in one view of the ledger.
#[derive(Clone)]
pub struct Bound {
    pub view: View,
    pub block: Height,
    pub block_hash: B256,
    pub time: Millis,
    pub certified: bool,
    /// Whether balances and movements at it are final.
    pub is_final: bool,
    pub funds_version: FundsVersion,
    pub tokens_version: TokensVersion,
    pub decoder_version: DecoderVersion,
    funds_digest: B256,
}

/// The fund list's digest for its reader, and the three versions.
type Versions = (B256, FundsVersion, TokensVersion, DecoderVersion);

impl Bound {
    /// `view` must come from [`ledger::Ledger::confirmed_view`].
    pub async fn resolve(view: View, store: &dyn Store, ask: Ask) -> Result<Self, QueryError> {
        let (funds_digest, funds_version, tokens_version, decoder_version) = ask.versions(&view)?;
        if view.is_restoring() {
            return Err(QueryError::Unavailable("the cluster is being restored, and is not back at W yet".into()));
        }
        let end = if ask.provisional { view.log.linked_end() } else { view.log.certified_end() };
        let period = ask.closed_period(&view)?;
        let at = match (ask.at, period) {
            (None, Some(period)) => Some(At::Block(period.terms.block)),
            (Some(At::Time(time)), Some(period)) => Some(within_period(&view, store, period, time).await?),
            (at, _) => at,
        };
        let block = match (at, end.checked_sub(1)) {
            (None, None) if view.is_frozen() => return Err(past_the_end(&view, At::Block(0), None, ask.provisional)),
            (None, None) => return Err(QueryError::Unavailable("no block is certified yet".into())),
            (None, Some(last)) => last,
            (Some(At::Block(block)), _) if block < end => block,
            (Some(At::Time(_)), _) if let Some(why) = why_no_time(&view) => return Err(QueryError::PastWatermark(why)),
            (Some(At::Time(time)), Some(last))
                if i128::from(time.as_millisecond())
                    <= view.chain_kind.closed_through(time_of(&view, store, last).await?).into() =>
            {
                last_block_by(&view, store, end, time).await?
            }
            (Some(at), _)
                if let Some(last) = period.map(|period| period.terms.block)
                    && at.block().map_or(end > last + 1, |block| block > last) =>
            {
                return past_the_period(at, last);
            }
            (Some(at), last) => return Err(past_the_end(&view, at, last, ask.provisional)),
        };
        let (block_hash, time) = hash_and_time(&view, store, block).await?;
        match period.map(|period| (period.terms.block, period.terms.block_hash)) {
            Some((last, _)) if block > last => return past_the_period(At::Block(block), last),
            Some((last, hash)) if block == last && hash != block_hash => {
                return invalid!("the period was closed on another history, in which block {last} has the hash {hash}");
            }
            _ => {}
        }
        Ok(Self {
            view,
            block,
            block_hash,
            time,
            certified: !ask.provisional,
            is_final: !ask.provisional && (ask.period.is_some() || ask.at.is_some() && !ask.so_far),
            funds_version,
            tokens_version,
            decoder_version,
            funds_digest,
        })
    }

    pub fn stamp(&self) -> Stamp {
        Stamp {
            certified: self.certified,
            block: Some(self.block),
            block_hash: Some(self.block_hash),
            is_final: self.is_final,
            time: timestamp(self.time),
            ..Stamp::unbounded(
                &self.view,
                (self.funds_digest, self.funds_version, self.tokens_version, self.decoder_version),
            )
        }
    }
}

impl Ask {
    /// Names the versions of the funds, the tokens and the decoder, in that order.
    pub fn pinned(self, [funds, tokens, decoder]: [Option<Pin>; 3]) -> Self {
        Self {
            funds_version: funds.map(|pin| FundsVersion(pin.version)),
            tokens_version: tokens.map(|pin| TokensVersion(pin.version)),
            decoder_version: decoder.map(|pin| DecoderVersion(pin.version)),
            funds_digest: funds.and_then(|pin| pin.digest),
            tokens_digest: tokens.and_then(|pin| pin.digest),
            decoder_digest: decoder.and_then(|pin| pin.digest),
            ..self
        }
    }

    pub(crate) fn closed_period<'a>(&self, view: &'a State) -> Result<Option<&'a Period>, QueryError> {
        self.period.map(|name| view.periods.get(name).map_err(QueryError::Invalid)).transpose()
    }

    pub(crate) fn versions(&self, view: &State) -> Result<Versions, QueryError> {
        let terms = self.closed_period(view)?.map(|period| &period.terms);
        let closed = terms.map(|it| (it.funds_version, it.tokens_version, it.decoder_version));
        let usual = closed.unwrap_or((view.funds.version, view.tokens.version, view.decoders.active));
        let funds = self.funds_version.unwrap_or(usual.0);
        let tokens = self.tokens_version.unwrap_or(usual.1);
        let decoder = self.decoder_version.unwrap_or(usual.2);
        if view.chain.is_none() {
            Err(QueryError::Unavailable("the cluster is not founded yet".into()))
        } else if closed.is_some_and(|closed| closed != (funds, tokens, decoder) || self.provisional) {
            invalid!("a closed period has its own versions, and no provisional blocks: leave those out")
        } else if !view.funds.has(funds) {
            no_version("funds", funds.0, view.funds.version.0)
        } else if !view.tokens.has(tokens) {
            no_version("tokens", tokens.0, view.tokens.version.0)
        } else if !view.decoders.has(decoder) {
            no_version("decoder", decoder.0, view.decoders.newest().0)
        } else if decoder > view.decoders.active {
            Err(QueryError::Unavailable(format!("decoder version {decoder} is still being built")))
        } else {
            let funds_digest = self.digest_for_reader(view, funds);
            check_digest("funds", funds.0, self.funds_digest, funds_digest)?;
            check_digest("tokens", tokens.0, self.tokens_digest, view.tokens.digest(tokens))?;
            check_digest("decoder", decoder.0, self.decoder_digest, view.decoders.digest(decoder))?;
            Ok((funds_digest, funds, tokens, decoder))
        }
    }

    /// A reader whose token has been revoked sees no fund.
    fn digest_for_reader(&self, view: &State, version: FundsVersion) -> B256 {
        let Some(hash) = self.reader else { return view.funds.digest(version) };
        match view.access.listed_holder(hash).as_ref().map(|user| &user.funds) {
            Some(None) => view.funds.digest(version),
            Some(Some(visible)) => view.funds.digest_of(visible, version),
            None => B256::ZERO,
        }
    }
}

fn no_version<T>(registry: &str, version: u64, newest: u64) -> Result<T, QueryError> {
    let why = if version < newest { ", since a restore or an accepted loss skipped that number" } else { "" };
    invalid!("there is no {registry} version {version}{why}: the newest is {newest}")
}

fn check_digest(registry: &str, version: u64, named: Option<DigestPrefix>, digest: B256) -> Result<(), QueryError> {
    match named.filter(|named| !named.is_of(digest)) {
        Some(named) => {
            invalid!("{registry} version {version} has other content here: its digest is {digest}, not {named}")
        }
        None => Ok(()),
    }
}

fn past_the_period<T>(at: At, last: Height) -> Result<T, QueryError> {
    match at {
        At::Block(block) => invalid!("block {block} is past the period's last, block {last}"),
        At::Time(time) => invalid!("{time} is past the period's last block, {last}"),
    }
}

fn past_the_end(view: &State, at: At, last: Option<Height>, provisional: bool) -> QueryError {
    let asked = match at {
        At::Block(block) => format!("block {block} is past"),
        At::Time(time) => format!("a block after {time} would be past"),
    };
    let (end, advice) = match (last, provisional) {
        (None, _) => ("the watermark: no block is certified yet".into(), ""),
        (Some(last), false) => (format!("the watermark, block {last}"), ": ask later, or for provisional data"),
        (Some(last), true) => (format!("block {last}, the last that links unbroken to the watermark"), ""),
    };
    with_outlook(QueryError::PastWatermark(format!("{asked} {end}")), view, at.block(), advice)
}

fn why_no_time(view: &State) -> Option<String> {
    let block = view.time_falls_at()?;
    Some(format!("block {block} has an earlier time than its parent, so no time is known to be over: ask by block"))
}

/// Adds to a refusal as past W why asking later may not help, or else `advice`.
pub(crate) fn with_outlook(error: QueryError, view: &State, block: Option<Height>, advice: &str) -> QueryError {
    let QueryError::PastWatermark(why) = error else { return error };
    QueryError::PastWatermark(if let Some(dispute) = view.describe_dispute() {
        format!("{why}. Nothing later is certified until an operator resolves a dispute, since {dispute}: see `gaps`")
    } else if let Some(fall) = why_no_time(view) {
        format!("{why}. On this chain, {fall}")
    } else if let Some(obstacle) = view.obstacle(block) {
        format!("{why}. W is held up, since {obstacle}: see `gaps`")
    } else {
        why + advice
    })
}

/// A moment through a period's end names one of its blocks, whatever becomes of later ones. Any other is left as it is.
async fn within_period(view: &State, store: &dyn Store, period: &Period, time: Timestamp) -> Result<At, QueryError> {
    let (terms, (_, closing)) = (&period.terms, Edge::of_period(period));
    if time > closing.at.time().unwrap_or(terms.time) {
        Ok(At::Time(time))
    } else if closing.at == At::Time(time) || terms.block >= view.log.certified_end() {
        Ok(At::Block(terms.block))
    } else {
        last_block_by(view, store, terms.block + 1, time).await.map(At::Block)
    }
}

/// Of those below `end`.
async fn last_block_by(view: &State, store: &dyn Store, end: Height, time: Timestamp) -> Result<Height, QueryError> {
    match blocks_through(view, store, end, time.as_millisecond()).await?.checked_sub(1) {
        Some(block) => Ok(block),
        None => invalid!("{time} is before the first block"),
    }
}

/// How many of the blocks through `last` a limit leaves.
pub(crate) async fn blocks_within(
    view: &State,
    store: &dyn Store,
    last: Height,
    End { block, time }: End,
) -> Result<Height, QueryError> {
    let blocks = Height::try_from(block).map_or(0, |block| block.min(last) + 1);
    if time == End::NONE.time { Ok(blocks) } else { blocks_through(view, store, blocks, time).await }
}

fn segment_at(view: &State, block: Height) -> Result<&Segment, QueryError> {
    let segment = view.log.segment_at(block).map(AsRef::as_ref);
    segment.ok_or_else(|| QueryError::Unavailable(format!("block {block} is not stored")))
}

pub(crate) async fn hash_and_time(
    view: &State,
    store: &dyn Store,
    block: Height,
) -> Result<(B256, Millis), QueryError> {
    let segment = segment_at(view, block)?;
    if block == segment.span().last() {
        return Ok((segment.summary.last_hash, segment.summary.last_time));
    }
    let record = Reader::new(store, view, segment).record(block).await.map_err(QueryError::unavailable)?;
    Ok((record.hash, record.header.time))
}

pub(crate) async fn time_of(view: &State, store: &dyn Store, block: Height) -> Result<Millis, QueryError> {
    Ok(hash_and_time(view, store, block).await?.1)
}

/// How many of the blocks below `end`, which must all be stored, have a time of at most `time`.
pub(crate) async fn blocks_through(
    view: &State,
    store: &dyn Store,
    end: Height,
    time: i64,
) -> Result<Height, QueryError> {
    let Ok(time) = Millis::try_from(time) else { return Ok(0) };
    let (mut low, mut high) = (0, end);
    while low < high {
        let segment = segment_at(view, low.midpoint(high))?;
        if time < segment.summary.first_time {
            high = segment.span().start;
        } else if time >= segment.summary.last_time {
            low = segment.span().end;
        } else {
            let record = Reader::new(store, view, segment).record_at(time).await.map_err(QueryError::unavailable)?;
            return Ok(record.map_or(segment.span().start, |record| record.header.height + 1).min(end));
        }
    }
    Ok(low.min(end))
}
