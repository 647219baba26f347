//! Reads the chain once from an untrusted endpoint, and recomputes the reports of any number of certificates.
//!
//! Each block is checked against its header, and the headers must link from block 0 to each certified hash. So the
//! endpoint can make a replay fail, but cannot change its result.

use crate::tally::{Rules, Tally};
use crate::{Answer, Bound, Rejection, Report};
use chain::Block;
use corvid::wire::{Compression, Decoder, Frame, Request};
use corvid::{B256, ChainKind, Height, Network, Span};
use ethereum_rpc::signer::Witness;
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeSet;
use std::error::Error;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::OnceCell;
use tokio::time::sleep;

/// The most blocks in one request. A failed request is repeated whole, so it should take seconds at the most.
const MAX_RANGE_BLOCKS: u64 = 1024;

/// Requests for each stream on a short chain. Density varies, so the streams need many to finish together.
const RANGES_PER_STREAM: u64 = 16;

const ATTEMPTS: u32 = 6;

/// Doubles after each failed attempt.
const FIRST_PAUSE: Duration = Duration::from_millis(100);

/// An endpoint that is silent for this long has failed.
const SILENCE: Duration = Duration::from_secs(30);

/// How long an Ethereum endpoint may refuse every call for their rate.
const PATIENCE: Duration = Duration::from_secs(300);

/// Sums and movements that are kept of blocks which may yet turn out to be invented.
const MOST_UNPROVED: usize = 1 << 20;

type Trouble = Box<dyn Error + Send + Sync>;

#[derive(Debug, thiserror::Error)]
pub enum ReplayError {
    /// The chain contradicts the certificate with this index.
    #[error("{1}")]
    Rejected(usize, Rejection),
    /// This says nothing of the certificate. Try another endpoint.
    #[error("the endpoint did not serve the certified chain's blocks {0}")]
    Source(Span, #[source] Trouble),
}

/// What a replay that agreed with its certificate has read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Replayed {
    pub blocks: u64,
    pub events: u64,
    /// Standard token events that name the report's wallets and are in no balance or counted by a guess, once for each fund.
    pub unexplained: u64,
    /// Among those that it has or compared. A certificate up to 0.6.0 does not count them, nor one of 0.7.0 those that a sum hides.
    pub negative_balances: u64,
    /// Whether the endpoint is Ethereum's, and parent hashes lead from its finalized block to the certified one.
    pub is_finalized: bool,
}

/// Consecutive, linked blocks.
#[derive(Default)]
struct Run {
    /// The first block's parent and the last block's hash.
    ends: Option<(B256, B256)>,
    read: Replayed,
    tally: Tally,
}

impl Run {
    fn link(&mut self, parent: B256, hash: B256, read: Replayed) -> Result<(), Trouble> {
        let (first, last) = self.ends.unwrap_or((parent, parent));
        if last != parent {
            return Err("a block does not link to its parent".into());
        }
        self.ends = Some((first, hash));
        self.read.blocks += read.blocks;
        self.read.events += read.events;
        Ok(())
    }

    fn push(&mut self, block: Block, span: Span, rules: &Rules) -> Result<(), Trouble> {
        let height = span.start + self.read.blocks;
        if block.header.height != height || !span.contains(height) {
            return Err(format!("block {} came out of turn", block.header.height).into());
        }
        let block = block.verify().map_err(|(error, _)| format!("in block {height}, {error}"))?;
        rules.note_block(height, block.header.time, &mut self.tally);
        let events: Vec<_> = block.events().collect::<Result<_, _>>()?;
        for transaction in events.chunk_by(|a, b| a.tx_index == b.tx_index) {
            rules.count((height, block.header.time), transaction, &mut self.tally);
        }
        let read = Replayed { blocks: 1, events: block.event_count(), ..Replayed::default() };
        self.link(block.header.parent, block.hash(), read)
    }
}

enum Endpoint {
    Corvid { http: reqwest::Client, url: String },
    Ethereum(Box<Witness>, &'static Network),
}

impl Endpoint {
    fn new(kind: ChainKind, chain_id: u64, url: &str) -> Result<Self, Trouble> {
        if !kind.is_corvid() {
            let client = ethereum_rpc::Client::new(reqwest::Url::parse(url)?).with_patience(PATIENCE);
            return Ok(Self::Ethereum(Witness::new(client).into(), Network::of(chain_id)));
        }
        let http = reqwest::Client::builder().no_proxy().connect_timeout(SILENCE).read_timeout(SILENCE).build()?;
        Ok(Self::Corvid { http, url: url.trim_end_matches('/').into() })
    }

    /// The highest of these blocks of one chain that an Ethereum endpoint has finalized.
    async fn finalized(&self, blocks: BTreeSet<(Height, B256)>) -> Option<Height> {
        let Self::Ethereum(witness, _) = self else { return None };
        let last = witness.client.head("finalized").await.ok()?.number.to::<Height>();
        let &(height, hash) = blocks.iter().rfind(|block| block.0 <= last)?;
        (witness.vote(None, height).await.ok()? == hash).then_some(height)
    }

    async fn blocks(&self, span: Span, mut take: impl FnMut(Block) -> Result<(), Trouble>) -> Result<(), Trouble> {
        let (client, network) = match self {
            Self::Ethereum(witness, network) => (&witness.client, network),
            Self::Corvid { http, url } => {
                let request = Request::Blocks { span, compression: Compression::Packed };
                let take = |frame| if let Frame::Block(block) = frame { take(block.into()).map(|()| 1) } else { Ok(0) };
                return read_corvid(http.get(format!("{url}{}", request.path())), span.len(), take).await;
            }
        };
        let mut start = span.start;
        while start < span.end {
            let blocks = client.blocks(Span::new(start, span.end.min(start + client.batch_blocks())), network).await;
            let blocks = blocks.map_err(|error| format!("{} {error}", client.name()))?;
            if blocks.is_empty() {
                return Err(format!("it lacks block {start} or its receipts").into());
            }
            start += blocks.len() as u64;
            for block in blocks {
                take(block.map_err(|it| format!("in block {}, {}", it.height, it.flaw))?)?;
            }
        }
        Ok(())
    }

    /// The parent and the hash of each block.
    async fn links(&self, span: Span) -> Result<Vec<(B256, B256)>, Trouble> {
        let mut links = Vec::new();
        match self {
            Self::Ethereum(witness, _) => {
                let headers = witness.client.headers(&Vec::from_iter(span.heights())).await;
                let headers = headers.map_err(|error| format!("{} {error}", witness.client.name()))?;
                links.extend(headers.iter().flatten().map(|header| (header.parent, header.hash)));
            }
            Self::Corvid { http, url } => {
                let take = |frame| {
                    let Frame::Header(header) = frame else { return Ok(0) };
                    links.push((header.parent, header.hash()));
                    Ok(1)
                };
                read_corvid(http.get(format!("{url}{}", Request::Headers { span }.path())), span.len(), take).await?;
            }
        }
        if links.len() as u64 == span.len() { Ok(links) } else { Err(format!("it lacks headers of {span}").into()) }
    }
}

/// Passes on a reply's frames, until `take` has counted those that are `wanted`.
async fn read_corvid(
    request: reqwest::RequestBuilder,
    wanted: u64,
    mut take: impl FnMut(Frame) -> Result<u64, Trouble>,
) -> Result<(), Trouble> {
    let reply = request.send().await?;
    if let Some(pause) = ethereum_rpc::retry_after(&reply).filter(|_| !reply.status().is_success()) {
        sleep(pause).await;
    }
    let (mut reply, mut decoder, mut taken) = (reply.error_for_status()?, Decoder::default(), 0);
    while taken < wanted {
        let mut bytes = reply.chunk().await?.ok_or("the reply stopped early")?;
        while let Some(frame) = decoder.read(&mut bytes)? {
            taken += take(frame)?;
        }
    }
    Ok(())
}

async fn repeated<T, F: Future<Output = Result<T, Trouble>>>(attempt: impl Fn() -> F) -> Result<T, Trouble> {
    for nth in 0..ATTEMPTS - 1 {
        match attempt().await {
            // The client has waited out a rate limit for long enough.
            Err(error) if error.downcast_ref() != Some(&ethereum_rpc::Error::RateLimited) => {
                sleep(FIRST_PAUSE * (1 << nth)).await
            }
            result => return result,
        }
    }
    attempt().await
}

/// A byte of each true block's hash, under a secret key. An endpoint cannot go on inventing blocks that have them.
#[derive(Default)]
struct Marks(RandomState, Vec<u8>);

impl Marks {
    /// Reads all the headers through `last`, which has `hash`.
    async fn read(endpoint: &Endpoint, (last, hash): (Height, B256), streams: usize) -> Result<Self, Trouble> {
        let (mut marks, mut run) = (Self::default(), Run::default());
        let read = |start| repeated(move || endpoint.links(Span::new(start, (last + 1).min(start + MAX_RANGE_BLOCKS))));
        let mut ranges = stream::iter((0..=last).step_by(MAX_RANGE_BLOCKS as usize)).map(read).buffered(streams);
        while let Some(links) = ranges.try_next().await? {
            for (parent, hash) in links {
                run.link(parent, hash, Replayed::default())?;
                marks.1.push(marks.0.hash_one(hash) as u8);
            }
        }
        if run.ends == Some((B256::ZERO, hash)) {
            Ok(marks)
        } else {
            Err("its headers do not lead to the certified block".into())
        }
    }

    fn fit(&self, block: &Block) -> bool {
        self.1.get(block.header.height as usize) == Some(&(self.0.hash_one(block.header.hash()) as u8))
    }
}

struct Source {
    endpoint: Endpoint,
    rules: Rules,
    last: (Height, B256),
    streams: usize,
    /// Read once the sums grow large, since only the last block shows that those before it are the chain's.
    marks: OnceCell<Result<Marks, String>>,
}

impl Source {
    async fn read(self: Arc<Self>, span: Span) -> Result<Run, Trouble> {
        repeated(|| self.attempt(span)).await
    }

    async fn attempt(&self, span: Span) -> Result<Run, Trouble> {
        loop {
            let marks = self.marks.get().map(|marks| marks.as_ref().map_err(String::as_str)).transpose()?;
            let (mut run, mut uncounted, mut is_too_large) = (Run::default(), 0, false);
            let (most, rules) = (MOST_UNPROVED / self.streams, &self.rules);
            let take = |block: Block| {
                let (height, fits) = (block.header.height, marks.is_none_or(|marks| marks.fit(&block)));
                uncounted += block.body.len() / size_of::<B256>();
                run.push(block, span, rules)?;
                // Counting takes time for each fund.
                if marks.is_none() && uncounted > most {
                    (uncounted, is_too_large) = (0, run.tally.size() > most);
                }
                if fits && !is_too_large { Ok(()) } else { Err(format!("block {height} is not the chain's").into()) }
            };
            match self.endpoint.blocks(span, take).await {
                Err(_) if is_too_large => self.read_marks().await?,
                read => return read.map(|()| run),
            }
        }
    }

    async fn read_marks(&self) -> Result<(), Trouble> {
        let read = || async { Marks::read(&self.endpoint, self.last, self.streams).await.map_err(|it| it.to_string()) };
        Ok(self.marks.get_or_init(read).await.as_ref().map(drop).map_err(String::as_str)?)
    }
}

/// The last block that a replay reads for a certificate, and its hash. Transactions are looked for past their bound.
pub fn last_block((bound, report): (&Bound, &Report)) -> (Height, B256) {
    match &report.answer {
        Answer::Transactions(it) => (it.until_block, it.until_hash),
        _ => (bound.block, bound.block_hash),
    }
}

/// Replays verified certificates over `streams` connections, and calls `progress` as blocks are done. Gives what was
/// read for each.
///
/// Memory holds the reports' sums, and one chunk and one tally for each stream. Hashing runs on the runtime's threads,
/// so give it its own.
pub async fn replay(
    certificates: &[(&Bound, &Report)],
    (kind, chain_id, url): (ChainKind, u64, &str),
    streams: usize,
    mut progress: impl FnMut(Replayed),
) -> Result<Vec<Replayed>, ReplayError> {
    let mut ends: BTreeSet<_> = certificates.iter().flat_map(|&it| [it.0.block + 1, last_block(it).0 + 1]).collect();
    let (all, streams) = (Span::new(0, ends.last().copied().unwrap_or(0)), streams.max(1));
    let endpoint = Endpoint::new(kind, chain_id, url).map_err(|trouble| ReplayError::Source(all, trouble))?;
    let (last, mut rules) = (certificates.iter().map(|&it| last_block(it)).max().unwrap_or_default(), Rules::default());
    certificates.iter().for_each(|(bound, report)| rules.add(report, bound.block));
    let source = Arc::new(Source { endpoint, rules, last, streams, marks: OnceCell::new() });
    let step = (all.len() / (streams as u64 * RANGES_PER_STREAM)).clamp(1, MAX_RANGE_BLOCKS);
    ends.extend(all.heights().step_by(step as usize));
    let spans = ends.iter().zip(ends.iter().skip(1)).map(|(&start, &end)| Span::new(start, end));
    let read = |span| {
        let task = tokio::spawn(source.clone().read(span));
        async move { (span, task.await.map_err(Trouble::from).flatten()) }
    };
    let (mut runs, mut whole) = (stream::iter(spans).map(read).buffered(streams), Run::default());
    let mut replayed = vec![Replayed::default(); certificates.len()];
    while let Some((span, run)) = runs.next().await {
        let joined = run.and_then(|Run { ends, read, tally }| {
            let (parent, hash) = ends.expect("a range has a block");
            whole.tally.add(tally);
            whole.link(parent, hash, read)
        });
        joined.map_err(|trouble| ReplayError::Source(span, trouble))?;
        if whole.tally.size() > MOST_UNPROVED && span.end < all.end {
            source.read_marks().await.map_err(|trouble| ReplayError::Source(all, trouble))?;
        }
        progress(whole.read);
        for (nth, &(bound, report)) in certificates.iter().enumerate() {
            let known = [(bound.block, bound.block_hash), last_block((bound, report))];
            if known.iter().any(|&(block, hash)| block == span.last() && whole.ends != Some((B256::ZERO, hash))) {
                return Err(ReplayError::Source(
                    Span::new(0, span.end),
                    "they do not lead to the certified block".into(),
                ));
            }
            if known[1].0 != span.last() {
                continue;
            }
            let (unexplained, negative_balances) =
                whole.tally.check(&source.rules, nth, report).map_err(|reason| ReplayError::Rejected(nth, reason))?;
            replayed[nth] = Replayed { unexplained, negative_balances, ..whole.read };
        }
    }
    let finalized =
        source.endpoint.finalized(certificates.iter().map(|it| (it.0.block, it.0.block_hash)).collect()).await;
    for (replayed, (bound, _)) in replayed.iter_mut().zip(certificates) {
        replayed.is_finalized = Some(bound.block) <= finalized;
    }
    Ok(replayed)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Answer, Fund, Holding, Undecoded, Wallet};
    use corvid::token::{ETHER_LOGS, TRANSFER, TRANSFER_SINGLE};
    use corvid::{Address, Header, TokenId, U256, body};

    const WALLET: Address = Address::repeat_byte(2);

    fn holding(rows: Vec<Holding>) -> Report {
        let funds = vec![Fund { name: None, wallets: vec![Wallet { wallet: WALLET, from_block: 0, to_block: None }] }];
        Report { counts_items: true, ..Report::new(Answer::Holdings { rows }, funds, Undecoded::default(), 1, 1) }
    }

    /// Replays a chain of one block, and gives its unexplained events.
    fn check(report: &Report, counts: Vec<u32>, body: &[u8]) -> Result<u64, Rejection> {
        let header = Header {
            chain_id: 7,
            height: 0,
            parent: B256::ZERO,
            time: 0,
            tx_count: counts.len() as u32,
            event_count: counts.iter().sum(),
            counts_hash: Header::hash_counts(&counts),
            content_hash: Header::hash_content(body),
            fingerprints_hash: B256::ZERO,
        };
        let (mut rules, mut run) = (Rules::default(), Run::default());
        rules.add(report, 0);
        run.push(corvid::Block { header, counts, body: body.to_vec().into() }.into(), Span::single(0), &rules).unwrap();
        run.tally.check(&rules, 0, report).map(|counts| counts.0)
    }

    #[test]
    fn a_move_that_is_reported_in_two_standards_is_replayed_once() {
        let (token, one) = (Address::repeat_byte(1), U256::ONE.to_be_bytes());
        let (mut body, to) = (Vec::new(), WALLET.into_word().0);
        body::put_transaction(&mut body, 0, 2, &[0; 32]);
        body::put_event(&mut body, 0, &token.0, &[TRANSFER, [0; 32], to, one], &[]);
        body::put_event(&mut body, 1, &token.0, &[TRANSFER_SINGLE, to, [0; 32], to], [one, one].as_flattened());
        body::put_transaction(&mut body, 1, 1, &[1; 32]);
        body::put_event(&mut body, 0, &token.0, &[TRANSFER, [0; 32], to, one], &[]);
        let held =
            Holding { token, token_id: Some(TokenId(U256::ONE)), amount: "2".parse().unwrap(), ..Holding::default() };
        assert_eq!(check(&holding(vec![held]), vec![2, 1], &body).unwrap(), 2, "each ERC-721 transfer is a guess");
    }

    #[test]
    fn another_coins_logs_are_left_out_only_if_the_certificate_names_them() {
        let (mut body, topics) = (Vec::new(), [TRANSFER, WALLET.into_word().0, [0; 32]]);
        let coin = Network::of(137).coin_logs;
        body::put_transaction(&mut body, 0, 1, &[0; 32]);
        body::put_event(&mut body, 0, &coin.0, &topics, &U256::from(3).to_be_bytes::<32>());
        for coin_logs in [None, Some(coin)] {
            let report = Report { omits_ether_logs: true, coin_logs, ..holding(Vec::new()) };
            assert_eq!(check(&report, vec![1], &body).is_ok(), coin_logs.is_some());
        }
    }

    #[test]
    fn ethers_logs_are_a_token_only_in_a_certificate_of_the_earlier_rule() {
        let (mut body, topics) = (Vec::new(), [TRANSFER, WALLET.into_word().0, [0; 32]]);
        body::put_transaction(&mut body, 0, 1, &[0; 32]);
        body::put_event(&mut body, 0, &ETHER_LOGS.0, &topics, &U256::from(3).to_be_bytes::<32>());
        let paid = vec![Holding { token: ETHER_LOGS, amount: "-3".parse().unwrap(), ..Holding::default() }];
        for rows in [paid, Vec::new()] {
            for omits_ether_logs in [false, true] {
                let report = Report { omits_ether_logs, ..holding(rows.clone()) };
                assert_eq!(check(&report, vec![1], &body).ok(), (rows.is_empty() == omits_ether_logs).then_some(0));
            }
        }
    }

    #[tokio::test]
    async fn a_rate_limit_that_outlasted_the_patience_is_not_waited_for_again() {
        let attempts = std::cell::Cell::new(0);
        let limited = || async {
            attempts.set(attempts.get() + 1);
            Err::<(), Trouble>(ethereum_rpc::Error::RateLimited.into())
        };
        assert!(repeated(limited).await.is_err());
        assert_eq!(attempts.get(), 1);
    }
}
