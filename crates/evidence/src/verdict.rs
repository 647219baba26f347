//! What a verified file proves and what it only attests, in the words that both `verify` and the page use.

use crate::package::{BREAKS_TABLE, Manifest, OPENINGS_TABLE};
use crate::transactions::words;
use crate::{Answer, Bound, Claim, Dispute, Extension, Replayed, Report, RuledToken, Signed, Unexplained, superseded};
use corvid::{B256, ChainKind, Height, Millis};
use ledger::TokenRule;
use ledger::warning::{self, Warning};
use reconciliation::{Materiality, NamedWallets};
use serde::Serialize;
use std::collections::BTreeMap;

/// Tokens whose rules a verdict spells out. The page and the file have them all.
const NAMED_RULES: usize = 20;

const UNCHECKED: &str = "The files that this manifest lists were not checked against it: verify the package's folder.";

const RESTATED: &str = "Some opening balances differ from the closing ones of the period before";

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Verdict {
    pub title: String,
    /// What a reader must not miss, though the file is valid.
    pub warnings: Vec<String>,
    /// True even if the cluster is faulty or lies.
    pub proved: Vec<String>,
    /// The cluster's signed word.
    pub attested: Vec<String>,
    /// What ties the file's blocks to Ethereum. Empty for Corvid, which signs its own.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub trusted: Vec<String>,
}

impl Verdict {
    /// That of a whole package, from its manifest's and those of all its certificates.
    pub fn of_package(mut self, certificates: &[Verdict], is_replayed: bool) -> Self {
        let mut counts = BTreeMap::<&str, usize>::new();
        for line in certificates.iter().flat_map(|it| &it.warnings) {
            let first_sentence = line.split(". ").next().unwrap_or_default();
            *counts.entry(first_sentence.split(':').next().unwrap_or_default().trim_end_matches('.')).or_default() += 1;
        }
        let all = certificates.len();
        self.warnings.retain(|line| line.starts_with(RESTATED));
        self.warnings.extend(counts.iter().map(|(what, count)| format!("{what}: in {count} of {all} certificates.")));
        self.proved.push(format!(
            "The folder has every file that the manifest lists, unchanged, and no other. Its certificates ({all}) are \
             valid, and all have this block, these versions and this log."
        ));
        let rows = "For its listed wallets and under its rules, each certificate's rows are right and complete";
        match is_replayed {
            true => self.proved.push(format!("{rows}: they were recomputed from all the chain's events.")),
            false => self.attested.insert(0, format!("{rows}. `ledgerproof verify --replay` proves or refutes this.")),
        }
        self.attested
            .push("Each certificate's wallets, rules and counts of other events. Verify it alone to read them.".into());
        self
    }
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
            proved.push(format!("That block is in the cluster's log whose root is {}.", log.root));
        }
        for (bound, which) in [(&self.document.opening, "opening cut-off"), (&self.document.bound, "cut-off")] {
            if let Some(&Bound { block, cut_off_ms: Some(cut_off), .. }) = bound.as_ref() {
                proved.push(format!("Block {block} is the chain's last at or before the {which}, {}.", time(cut_off)));
            }
        }
        if let Some(since) = &self.document.since {
            proved
                .push(format!("The log whose root is {} only appends to that whose root is {}.", log.root, since.root));
        }
        if let Some(Extension { log, beginnings, blocks }) = &self.document.extension {
            let begins = beginnings.iter().map(|it| format!("begins with that whose root is {}", it.root));
            let facts = Vec::from_iter(begins.chain(blocks.iter().map(|it| format!("has block {}", it.block))));
            proved.push(format!("The log whose root is {} {}.", log.root, facts.join(", and ")));
        }
        let title = match self.claim() {
            Claim::Certificate(bound, report) => {
                let complete = claim_of_rows(report);
                match replayed {
                    Some(Replayed { blocks, events, unexplained, .. }) => proved.extend([
                        format!(
                            "{complete}: they were recomputed from all {events} events of {blocks} blocks, each \
                             checked against the chain's commitments."
                        ),
                        format!(
                            "Standard token events that name these wallets and that no rule counts: {unexplained}."
                        ),
                    ]),
                    None => attested.push(format!("{complete}. `ledgerproof verify --replay` proves or refutes this.")),
                }
                if matches!(report.answer, Answer::Transactions(_)) {
                    proved.push("Each bridge adds up, and its steps are the sums of its breaks.".into());
                }
                if report.answer.materiality().is_some() {
                    proved.push("Each difference's class and value, and the totals, follow from the policy and the listed prices.".into());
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
                let (emitted, tx_hash) =
                    (format!("{place} is as given: contract {:#x} emitted it", event.contract), event.tx_hash);
                if self.document.finality.is_corvid() {
                    proved.push(format!("{emitted} in {tx_hash}."));
                } else {
                    proved.push(emitted + ".");
                    attested.push(format!("That transaction's hash is {tx_hash}. No receipt holds it."));
                }
                place
            }
            Claim::Package(bound, manifest) => {
                let Manifest { period, prepared_by, files, .. } = manifest;
                let by = prepared_by.as_ref().map_or(String::new(), |name| format!(", with {name:?} as its preparer"));
                attested.push(format!(
                    "The period was closed at {}, and the package was made at {}{by}.",
                    time(manifest.closed_ms),
                    time(manifest.issued_ms)
                ));
                attested.extend(manifest.from_block.map(|first| format!("The period starts at block {first}.")));
                attested.push("The index shows what the certificates say. Only they are evidence.".into());
                if files.iter().any(|it| it.name == BREAKS_TABLE) {
                    attested.push(format!("The breaks in {BREAKS_TABLE}, and who explained and approved each."));
                }
                let count = files.iter().filter(|entry| entry.is_certificate()).count();
                format!(
                    "Package of the period {period:?} (certificates: {count}) at block {} ({})",
                    bound.block,
                    time(bound.time_ms)
                )
            }
            Claim::Link(since) => format!("Link from the log of {} blocks to that of {}", since.size, log.size),
            Claim::Dispute(dispute @ Dispute { lower, other }) => {
                proved.push(format!(
                    "The chain key signed that block {} of chain {} has the hash {}, and that block {} has the hash {}.",
                    lower.height, self.document.chain_id, lower.hash, other.height, other.hash
                ));
                let lines = if lower.height == other.height { &mut proved } else { &mut attested };
                lines.push("No one history has both.".into());
                let title = format!("Dispute of the blocks from {} on", dispute.first_block());
                attested.push("The cluster had stopped certifying those blocks.".into());
                return Verdict { title, warnings: Vec::new(), proved, attested, trusted: Vec::new() };
            }
        };
        // A proof leads to the same root for several sizes.
        attested
            .extend(self.document.since.as_ref().map(|since| format!("The earlier log has {} blocks.", since.size)));
        attested.push(format!(
            "The log has {} blocks. All are those of chain {}, and the cluster has stored all their events.",
            log.size, self.document.chain_id
        ));
        attested.push(
            "The cluster knew of no second history of these blocks. No file can show that the chain key will not sign one."
                .into(),
        );
        let (chain, chain_id) = (self.document.finality, self.document.chain_id.parse().unwrap_or_default());
        let of_chain = warning::lines(chain.warning(chain_id).map(Warning::Chain));
        let of_report = match self.claim() {
            Claim::Certificate(bound, report) => warnings(report, (chain, chain_id, bound.block), replayed),
            Claim::Package(_, manifest) if manifest.files.iter().any(|it| it.name == OPENINGS_TABLE) => {
                vec![format!("{RESTATED}: {OPENINGS_TABLE} lists them, and the index says why.")]
            }
            _ => Vec::new(),
        };
        Verdict {
            title,
            warnings: of_chain
                .into_iter()
                .chain(of_report)
                .chain(self.document.package.iter().map(|_| UNCHECKED.into()))
                .collect(),
            proved,
            attested,
            trusted: self.trusted(replayed),
        }
    }

    fn trusted(&self, replayed: Option<&Replayed>) -> Vec<String> {
        let (ChainKind::Ethereum(rule), Some(bound)) = (self.document.finality, &self.document.bound) else {
            return Vec::new();
        };
        let (chain, height, hash) = (&self.document.chain_id, bound.checkpoint.height, bound.checkpoint.hash);
        vec![
            format!(
                "The chain key is that of a finality signer, not Ethereum's. Its holder vouches that block {height} of \
                 chain {chain} is finalized with the hash {hash}. No validator's signature was checked."
            ),
            format!(
                "The signer takes the word of its JSON-RPC endpoints. By its signed rule, at least {} and more than half \
                 of them must agree.",
                rule.quorum
            ),
            match replayed {
                Some(replayed) if replayed.is_finalized => format!(
                    "The replay's endpoint has the same block {} finalized. If you trust that endpoint, you need not \
                     trust the signer.",
                    bound.block
                ),
                _ => "To do without the signer, look that hash up on a node that you trust.".into(),
            },
        ]
    }
}

fn warnings(report: &Report, (chain, id, block): (ChainKind, u64, Height), replayed: Option<&Replayed>) -> Vec<String> {
    let Unexplained { wallet_events: attested, tokens, .. } = report.unexplained.unwrap_or_default();
    let matches = if let Answer::Transactions(it) = &report.answer { it.counts } else { Default::default() };
    let of_answer = [
        Warning::NegativeBalances(report.count_negative(block).max(replayed.map_or(0, |it| it.negative_balances))),
        Warning::MatchedWithoutHash(matches.without_hash),
        Warning::MatchedAsNetAmount(matches.netted),
        Warning::SharedWallets(report.shared_wallets.iter().flatten().count() as u64),
        Warning::UnexplainedEvents(replayed.map_or(0, |it| it.unexplained).max(attested)),
        Warning::UnexplainedTokens(tokens),
    ];
    let coin = (!chain.is_corvid()).then_some(Warning::LacksNativeCoin);
    // A replay counts those transfers. The file has them only among all undecoded events.
    let may_hide_transfers = replayed.is_none() && !unread_and_listed(report).0.is_empty();
    let has_books = matches!(report.answer, Answer::Reconciliation { .. } | Answer::Transactions(_));
    let breaks =
        warning::counted(if has_books { report.breaks() } else { 0 }, "Breaks", "The books differ from the chain");
    let of_file = [
        (report.other_funds().len() as u64, "Funds that the file names and does not certify", "Its page lists them"),
        (
            if may_hide_transfers { report.undecoded.wallet_events } else { 0 },
            "Undecoded events that name these wallets and may be transfers of an unread token",
            "Such a token is in no balance",
        ),
    ];
    let false_tokens = [superseded::false_ether(report, chain), superseded::false_coin(report, chain, id)];
    let of_file = of_file.into_iter().chain(superseded::doubts(report)).chain(false_tokens);
    let of_policy = report.answer.materiality().into_iter().flat_map(Materiality::warnings);
    let of_wallets = report.answer.named_wallets().and_then(NamedWallets::warning);
    let lines = of_policy.chain(breaks).chain(of_wallets).chain(warning::lines(of_answer.into_iter().chain(coin)));
    lines.chain(of_file.filter_map(|(count, what, more)| warning::counted(count, what, more))).collect()
}

/// What a replay proves.
fn claim_of_rows(report: &Report) -> String {
    let figures = match &report.answer {
        Answer::Reconciliation { matched, .. } => format!("breaks and the count of {matched} balances that agree"),
        Answer::Transactions(it) => {
            format!("breaks, the bridges and the count of {} rows that match", it.counts.matched)
        }
        Answer::Holdings { .. } | Answer::Statement { .. } => "rows' tokens and amounts".into(),
    };
    let (unread, listed) = unread_and_listed(report);
    let standards = if report.counts_items { "ERC-20, ERC-721 or ERC-1155" } else { "ERC-20" };
    let ruled = if listed.is_empty() { "" } else { ", nor any event that the listed rules count" };
    let is_one_count = |it: &&RuledToken| report.counts_items && it.rule == TokenRule::NonFungible;
    let counted = if listed.iter().any(is_one_count) {
        ", but for the ERC-1155 transfers of a token listed as not fungible"
    } else {
        ""
    };
    let excepted = match &unread[..] {
        [] => String::new(),
        _ => {
            let named = Vec::from_iter(unread.iter().take(NAMED_RULES).map(|it| format!("{:#x}", it.token))).join(", ");
            let rest = if unread.len() > NAMED_RULES { " and more" } else { "" };
            format!(
                ", but for all those of the tokens whose ABIs are said to give them another meaning ({named}{rest})"
            )
        }
    };
    let ether = match report.coin_logs {
        Some(_) => ", other than the logs of the chain's native coin",
        None if report.omits_ether_logs => ", other than the chain's own logs of ether",
        None => "",
    };
    format!(
        "For the listed wallets and under the rules below, the {figures} are right, and leave out no {standards} transfer{ether}{ruled}{counted}{excepted}"
    )
}

/// The rules that the decoder gives, and those of the token list.
fn unread_and_listed(report: &Report) -> (Vec<&RuledToken>, Vec<&RuledToken>) {
    report.rules().iter().partition(|it| it.rule == TokenRule::Unread)
}

/// Everything else that a report says, or says by leaving it out. A replay takes the wallets and the rules as given.
fn beyond_replay(report: &Report) -> Vec<String> {
    let Report { funds_version, decoder_version, undecoded, .. } = report;
    let list = format!("version {funds_version} of the fund list{}", content(report.funds_digest));
    let mut attested = vec![match report.funds.iter().any(|fund| fund.name.is_some()) {
        true => format!(
            "The listed wallets, and the blocks over which a fund owns each, are those in {list}. No chain shows who owns \
             a wallet."
        ),
        false => format!("The question named {list}, which has no bearing on one wallet's rows."),
    }];
    attested.extend(report.shared_wallets.as_ref().map(|shared| {
        format!("Wallets that a listed fund and any other fund of that list own at once: {}.", shared.len())
    }));
    let of_file = |books: &str, sha256: &B256, omitted: Option<u64>| {
        let source =
            format!("The {books} come from the file whose SHA-256 is {sha256:x}. Only the listed funds were compared.");
        // The count lacks the funds that the user could not see.
        let omitted = omitted.filter(|&count| count > 0);
        [source]
            .into_iter()
            .chain(omitted.map(|count| format!("Registered funds that the file omits: at least {count}.")))
    };
    if let Answer::Reconciliation { books_sha256, books_hash, omitted_funds, not_in_books, .. } = &report.answer {
        let books = books_hash.map_or("listed books".into(), |hash| format!("books with the digest {hash}"));
        attested.extend(of_file(
            &books,
            books_sha256,
            omitted_funds.or(not_in_books.as_ref().map(|it| it.len() as u64)),
        ));
    }
    if let Answer::Transactions(it) = &report.answer {
        attested.extend(of_file("listed entries", &it.books_sha256, it.omitted_funds).chain(it.attested()));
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
    attested.push(rules(report));
    attested.push(
        "The tokens' real balances follow these events. One that moves balances with no event is reported by its events.".into(),
    );
    attested.push("The rows' symbols, decimals and marks are the cluster's, and enter no balance.".into());
    attested.extend(report.answer.named_wallets().map(NamedWallets::words));
    attested.extend(report.answer.materiality().map(|it| words::attested(&it.policy)));
    attested.extend(report.answer.materiality().and_then(Materiality::scale));
    attested
}

fn rules(report: &Report) -> String {
    let version = report.tokens_version.map_or(String::new(), |version| format!("version {version} of "));
    let (unread, listed) = unread_and_listed(report);
    let named = listed.iter().take(NAMED_RULES);
    let mut named: String = named.map(|it| format!(" {:#x} is {}.", it.token, rule_in_words(it.rule))).collect();
    if listed.len() > NAMED_RULES {
        named += " The file and its page list the rest.";
    }
    if !unread.is_empty() {
        named += &format!(" Tokens that are in no balance, by the decoder version's ABIs: {}.", unread.len());
    }
    let items = if report.counts_items { ", and its items by those of ERC-721 and ERC-1155" } else { "" };
    format!(
        "Tokens that have a rule in {version}the token list{}: {}.{named} Every other token counts by its ERC-20 transfers{items}. \
         No chain shows which rule is right.",
        content(report.tokens_digest),
        listed.len()
    )
}

pub(crate) fn rule_in_words(rule: TokenRule) -> &'static str {
    match rule {
        TokenRule::Standard => "standard",
        TokenRule::Wrapped => "wrapped: deposits and withdrawals count too",
        TokenRule::NonFungible => "not fungible: each item counts as 1",
        TokenRule::IndexedAmount => "fungible, with its amount in a topic",
        TokenRule::Unread => "left out: its ABI says that its transfers are not ERC-20's",
    }
}

fn content(digest: Option<B256>) -> String {
    digest.map_or(String::new(), |digest| format!(" (digest {digest})"))
}

/// The title, up to its bound.
fn subject(report: &Report) -> String {
    let owner = match &report.funds[..] {
        [fund] => match &fund.name {
            Some(name) => format!("{name:?}"),
            None => format!("wallet {:#x}", fund.wallets[0].wallet),
        },
        funds => format!("{} funds", funds.len()),
    };
    let breaks = match report.answer.materiality().and_then(|it| it.material_in_aggregate()) {
        Some(_) => format!("breaks: {}, and smaller differences that together reach the threshold", report.breaks()),
        None => format!("breaks: {}", report.breaks()),
    };
    match &report.answer {
        Answer::Holdings { .. } => format!("Holdings of {owner} at"),
        Answer::Statement { from_block, .. } => format!("Statement of {owner} from block {from_block} through"),
        Answer::Reconciliation { .. } => format!("Reconciliation of {owner} ({breaks}) at"),
        Answer::Transactions(it) => {
            format!(
                "Reconciliation of the transactions of {owner} ({breaks}) from block {} through",
                it.terms.from_block
            )
        }
    }
}

pub(crate) fn time(ms: Millis) -> String {
    let time = i64::try_from(ms).ok().and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
    time.map_or_else(|| format!("{ms} ms"), |time| time.to_string())
}
