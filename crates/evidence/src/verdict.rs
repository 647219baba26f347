//! What a verified file proves and what it only attests, in the words that both `verify` and the page use.

use crate::{Answer, Bound, Claim, Replayed, Report, Signed, Unexplained};
use corvid::{B256, Millis};
use serde::Serialize;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Verdict {
    pub title: String,
    /// True even if the cluster is faulty or lies.
    pub proved: Vec<String>,
    /// The cluster's signed word.
    pub attested: Vec<String>,
}

impl Signed {
    /// `replayed` is this file's replay, if one has agreed with it.
    pub fn verdict(&self, replayed: Option<&Replayed>) -> Verdict {
        let (log, key) = (self.document.log, self.document.cluster_key);
        let mut proved = vec![format!("The holder of the cluster key {key} signed exactly this content.")];
        let mut attested = Vec::new();
        if let Some(Bound { block, block_hash, checkpoint, .. }) = &self.document.bound {
            let (chain, height) = (&self.document.chain_id, checkpoint.height);
            proved.push(format!(
                "Block {block} of chain {chain} has the hash {block_hash}: it links to checkpoint {height}, \
                 which the chain key signed."
            ));
            proved.push(format!(
                "That block is in the cluster's log of {} blocks, whose root is {}.",
                log.size, log.root
            ));
        }
        for (bound, which) in [(&self.document.opening, "opening cut-off"), (&self.document.bound, "cut-off")] {
            if let Some(&Bound { block, cut_off_ms: Some(cut_off), .. }) = bound.as_ref() {
                proved.push(format!("Block {block} is the chain's last at or before the {which}, {}.", time(cut_off)));
            }
        }
        if let Some(since) = &self.document.since {
            proved.push(format!(
                "The log of {} blocks only appends to the log of {} blocks whose root is {}.",
                log.size, since.size, since.root
            ));
        }
        let title = match self.claim() {
            Claim::Certificate(bound, report) => {
                let ruled = if report.rules().is_empty() { "" } else { ", nor any event that the listed rules count" };
                let complete =
                    format!("The rows are right, and leave out no ERC-20 transfer of the listed wallets{ruled}");
                match replayed {
                    Some(Replayed { blocks, events }) => proved.push(format!(
                        "{complete}: they were recomputed from all {events} events of {blocks} blocks, each \
                         checked against the chain's commitments."
                    )),
                    None => attested.push(format!("{complete}. `ledgerproof verify --replay` proves or refutes this.")),
                }
                attested.extend(beyond_replay(report));
                let cut_off = |bound: &Bound| bound.cut_off_ms.map(time);
                let dates = match (self.document.opening.as_ref().and_then(cut_off), cut_off(bound)) {
                    (None, None) => String::new(),
                    (None, Some(end)) => format!(", for the cut-off {end}"),
                    (Some(start), None) => format!(", for the period after {start}"),
                    (Some(start), Some(end)) => format!(", for the period after {start} through the cut-off {end}"),
                };
                format!("{} block {} ({}){dates}", subject(report), bound.block, time(bound.time_ms))
            }
            Claim::Event(bound, event) => {
                let place =
                    format!("Event {} of transaction {} in block {}", event.event_index, event.tx_index, bound.block);
                proved.push(format!(
                    "{place} is as given: contract {:#x} emitted it in {}.",
                    event.contract, event.tx_hash
                ));
                place
            }
            Claim::Link(since) => format!("Link from the log of {} blocks to that of {}", since.size, log.size),
        };
        attested.push("The log's other blocks are the chain's, and the cluster has stored all their events.".into());
        Verdict { title, proved, attested }
    }
}

fn beyond_replay(report: &Report) -> Vec<String> {
    let Report { funds_version, decoder_version, undecoded, .. } = report;
    let mut attested = Vec::new();
    if report.funds.iter().any(|fund| fund.name.is_some()) {
        attested.push(format!(
            "The listed wallets are those in version {funds_version} of the fund list{}. No chain shows \
             who owns a wallet.",
            content(report.funds_digest)
        ));
    }
    if let Answer::Reconciliation { books_sha256, books_hash, not_in_books, .. } = &report.answer {
        let books = books_hash.map_or("listed books".into(), |hash| format!("books with the digest {hash}"));
        attested.push(format!(
            "The {books} come from the file whose SHA-256 is {books_sha256:x}. Only the listed funds were compared."
        ));
        // The list lacks the funds that its user could not see, and is empty if one fund was asked about.
        if !not_in_books.is_empty() {
            attested.push(format!("Registered funds that the file omits: at least {}.", not_in_books.len()));
        }
    }
    attested.push(format!(
        "The decoder version is {decoder_version}{}. Events that none of its ABIs decodes, and that name these \
         wallets: {}. Tokens here that have emitted any undecoded event: {}.",
        content(report.decoder_digest),
        undecoded.wallet_events,
        undecoded.tokens
    ));
    if let Some(Unexplained { wallet_events, tokens, harmless_version }) = report.unexplained {
        attested.push(format!(
            "A token's event that no rule counts is in no balance, though it may have moved one. Leaving out the harmless \
             kinds (list {harmless_version}), those that name these wallets: {wallet_events}. Tokens here that have \
             emitted any: {tokens}."
        ));
    }
    if let Some(version) = report.tokens_version {
        attested.push(format!(
            "Tokens that have a rule in version {version} of the token list{}: {}. No chain shows which rule is right.",
            content(report.tokens_digest),
            report.rules().len()
        ));
    }
    attested.push("Token symbols and decimals are from the cluster's list, and enter no sum.".into());
    attested
}

fn content(digest: Option<B256>) -> String {
    digest.map_or(String::new(), |digest| format!(" (digest {digest})"))
}

/// The title, up to its bound.
fn subject(report: &Report) -> String {
    let owner = match &report.funds[..] {
        [fund] => match (&fund.name, &fund.wallets[..]) {
            (Some(name), _) => format!("{name:?}"),
            (None, [only]) => format!("wallet {:#x}", only.wallet),
            (None, wallets) => format!("{} wallets", wallets.len()),
        },
        funds => format!("{} funds", funds.len()),
    };
    match &report.answer {
        Answer::Holdings { .. } => format!("Holdings of {owner} at"),
        Answer::Statement { from_block, .. } => format!("Statement of {owner} from block {from_block} through"),
        Answer::Reconciliation { rows, .. } => format!("Reconciliation of {owner} (breaks: {}) at", rows.len()),
    }
}

fn time(ms: Millis) -> String {
    let time = i64::try_from(ms).ok().and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
    time.map_or_else(|| format!("{ms} ms"), |time| time.to_string())
}
