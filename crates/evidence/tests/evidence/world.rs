//! A simulated chain with a few known transfers, and true files about them, worked out by hand.

use crate::log::Log;
use alloy_primitives::keccak256;
use corvid::{Address, B256, Height, Span, U256};
use corvid_sim::{Profile, Simulator};
use ed25519_dalek::SigningKey;
use evidence::package::{Entry, Manifest};
use evidence::{
    Amount, Answer, BookEntry, Bound, Break, BreakKind, Dispute, Draft, Event, Fund, Head, Holding, Keys, Line, Report,
    RuledToken, SharedWallet, Undecoded, Unexplained, Wallet,
};
use ledger::TokenRule;
use serde_json::json;
use sha2::{Digest, Sha256};
use std::sync::LazyLock;
use tempfile::TempDir;

pub const SECRET: B256 = B256::repeat_byte(9);
pub const BLOCKS: u64 = 320;
pub const BOUND: Height = 250;
pub const FUND: &str = "<b>Ünï\"\\\u{7}\u{7f} 🦉</b>";
pub const GOLD: Address = Address::repeat_byte(0xa1);
pub const LEAD: Address = Address::repeat_byte(0xa2);
const TIN: Address = Address::repeat_byte(0xa3);
pub const ITEMS: Address = Address::repeat_byte(0xa5);
const TRANSFER: &str = "0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef";

/// The transfers of `ITEMS` that name the fund, and one of `GOLD` that is badly padded.
pub const UNEXPLAINED: u64 = 4;

/// Twice the largest transfer, below zero.
pub const OVERDRAWN: &str = "-231584178474632390847141970017375815706539969331281128078915168015826259279870";

pub static WORLD: LazyLock<World> = LazyLock::new(World::new);

pub struct World {
    pub chain: Simulator,
    pub log: Log,
    _dir: TempDir,
}

/// Wallet 1 is always the fund's, 2 from block 120, 3 until block 200, and 4 never.
pub fn wallet(nth: u8) -> Address {
    Address::repeat_byte(0xb0 + nth)
}

fn extra_events() -> String {
    let event = |block: Height, token: Address, from: B256, to: u8, amount: U256| {
        let topics = json!([TRANSFER, from, wallet(to).into_word()]);
        json!({"block": block, "address": token, "topics": topics, "data": B256::from(amount)})
    };
    let gold = [(10, 4, 1, 1000), (20, 4, 2, 200), (99, 4, 3, 30), (100, 1, 4, 4), (119, 1, 2, 50), (120, 2, 1, 6)];
    let gold = gold.into_iter().chain([(200, 3, 1, 7), (BOUND, 4, 2, 80_000), (BOUND + 1, 4, 1, 900_000)]);
    let gold =
        gold.map(|(block, from, to, amount)| event(block, GOLD, wallet(from).into_word(), to, U256::from(amount)));
    let lead = [150, 151].map(|block| event(block, LEAD, wallet(1).into_word(), 4, U256::MAX));
    let badly_padded = event(160, GOLD, B256::repeat_byte(1), 1, U256::from(5));
    // Three count: one names two of the fund's wallets, and one a wallet that joins later. Wallet 3 has left by block 200.
    let single = keccak256("TransferSingle(address,address,address,uint256,uint256)");
    let items =
        [(30, 1, 2), (40, 4, 2), (199, 4, 3), (200, 4, 3), (60, 4, 4), (BOUND + 1, 4, 1)].map(|(block, from, to)| {
            let topics = json!([single, wallet(4).into_word(), wallet(from).into_word(), wallet(to).into_word()]);
            json!({"block": block, "address": ITEMS, "topics": topics, "data": format!("0x{:064x}{:064x}", 7, 530)})
        });
    gold.chain(lead).chain([badly_padded]).chain(items).map(|event| format!("{event}\n")).collect()
}

pub fn amount(text: &str) -> Amount {
    text.parse().unwrap()
}

/// Under the rules of 0.6.0.
fn report(answer: Answer) -> Report {
    let holds = [(1, 0, Some(150)), (1, 140, None), (2, 120, None), (3, 0, Some(200))];
    let wallets = holds.map(|(nth, from_block, to_block)| Wallet { wallet: wallet(nth), from_block, to_block });
    let funds = vec![Fund { name: Some(FUND.into()), wallets: wallets.into() }];
    let shared = |nth, other_funds| SharedWallet { wallet: wallet(nth), funds: vec![FUND.into()], other_funds };
    let rules = [(LEAD, TokenRule::Wrapped), (TIN, TokenRule::NonFungible)];
    let report = Report::new(answer, funds, Undecoded { wallet_events: 1, tokens: 1 }, 1, 2);
    Report {
        comparison_version: report.comparison_version.and(Some(2)),
        tokens_version: Some(3),
        funds_digest: Some(B256::repeat_byte(0xd1)),
        tokens_digest: Some(B256::repeat_byte(0xd2)),
        decoder_digest: Some(B256::repeat_byte(0xd3)),
        token_rules: Some(rules.map(|(token, rule)| RuledToken { token, rule }).into()),
        unexplained: Some(Unexplained { wallet_events: UNEXPLAINED, tokens: 1, harmless_version: 2 }),
        shared_wallets: Some(vec![shared(1, 1), shared(2, 7001)]),
        ..report
    }
}

pub fn holdings() -> Answer {
    let symbol = Some("<script>alert(1)</script>".into());
    let gold = Holding {
        token: GOLD,
        token_id: None,
        amount: amount("81203"),
        symbol,
        decimals: Some(18),
        undecoded: true,
        unexplained: true,
        negative: false,
    };
    Answer::Holdings { rows: vec![gold, Holding { token: LEAD, amount: amount(OVERDRAWN), ..Holding::default() }] }
}

pub fn statement() -> Answer {
    let line = |token, figures: [&str; 7]| {
        let [opening, inflow, outflow, joined, left, closing, internal] = figures.map(amount);
        Line { token, opening, inflow, outflow, joined, left, closing, internal, ..Line::default() }
    };
    let gold = line(GOLD, ["1030", "80007", "54", "250", "30", "81203", "6"]);
    Answer::Statement {
        from_block: 100,
        rows: vec![gold, line(LEAD, ["0", "0", &OVERDRAWN[1..], "0", "0", OVERDRAWN, "0"])],
    }
}

pub fn reconciliation() -> Answer {
    let entry =
        |token, booked| BookEntry { fund: FUND.into(), token, token_id: None, wallet: None, amount: amount(booked) };
    let row = |token, kind, figures: [&str; 3]| {
        let [books, chain, difference] = figures.map(amount);
        Break { fund: FUND.into(), token, kind, books, chain, difference, ..Break::default() }
    };
    Answer::Reconciliation {
        books_sha256: B256::repeat_byte(0xbc),
        matched: 1,
        rows: vec![
            Break { wallet: Some(wallet(4)), ..row(GOLD, BreakKind::WalletNotOwned, ["90", "0", "90"]) },
            row(LEAD, BreakKind::OnlyOnChain, ["0", OVERDRAWN, &OVERDRAWN[1..]]),
            row(TIN, BreakKind::OnlyInBooks, ["1", "0", "1"]),
            Break { wallet: Some(wallet(3)), ..row(TIN, BreakKind::WalletNotOwned, ["0", "0", "0"]) },
        ],
        omitted_funds: Some(1),
        not_in_books: None,
        books_hash: None,
        materiality: None,
        named_wallets: None,
        books: vec![entry(GOLD, "81203"), entry(TIN, "1")],
    }
}

/// As 0.4.0 and earlier made it.
pub fn reconciliation_with_other_names() -> Answer {
    let mut answer = reconciliation();
    let Answer::Reconciliation { omitted_funds, not_in_books, .. } = &mut answer else { unreachable!() };
    (*omitted_funds, *not_in_books) = (None, Some(vec!["Another Client".into()]));
    answer
}

/// The same with two entries of zero more, one of which is a break, and with the books named by their digest.
pub fn reconciliation_by_digest() -> Answer {
    let mut answer = reconciliation();
    let Answer::Reconciliation { books, books_hash, matched, rows, .. } = &mut answer else { unreachable!() };
    let zero = |token| BookEntry { fund: FUND.into(), token, token_id: None, wallet: None, amount: amount("0") };
    books.insert(1, zero(LEAD));
    books.push(zero(Address::repeat_byte(0xa4)));
    (*matched, rows[1].kind) = (2, BreakKind::Differs);
    let mut whole = json!(books);
    whole.sort_all_objects();
    *books_hash = Some(B256::new(Sha256::digest(whole.to_string()).into()));
    books.retain(|entry| entry.amount.is_zero());
    answer
}

impl World {
    fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join("extra.jsonl"), extra_events()).unwrap();
        let profile =
            format!("history_blocks = {BLOCKS}\nhistory_events = 3000\nfunds = 5\nextra_events = 'extra.jsonl'");
        let path = dir.path().join("profile.toml");
        std::fs::write(&path, profile).unwrap();
        let chain = Simulator::open(Profile::load(path.to_str().unwrap()).unwrap(), dir.path().join("chain")).unwrap();
        let log = Log::new(chain.blocks(Span::new(0, BLOCKS)).map(|block| block.header).collect(), &[64, 128]);
        Self { chain, log, _dir: dir }
    }

    pub fn keys(&self) -> Keys {
        let cluster = SigningKey::from_bytes(&SECRET.0).verifying_key().to_bytes().into();
        Keys { chain: self.chain.chain().key, cluster: vec![cluster] }
    }

    pub fn link(&self, since: u64, size: u64) -> Draft {
        let (log, _, since) = self.log.prove(since - 1, size);
        Draft { since: Some(since), ..Draft::new(self.chain.chain(), log) }
    }

    /// The cluster's word that two checkpoints conflict, though these do not.
    fn dispute(&self) -> Draft {
        let dispute = Dispute { lower: self.chain.checkpoint(191), other: self.chain.checkpoint(255) };
        Draft { dispute: Some(dispute), ..Draft::new(self.chain.chain(), Head::empty()) }
    }

    fn at(&self, block: Height, size: u64) -> Draft {
        let headers = &self.log.headers[block as usize..=(block | 63) as usize];
        let bound = Bound::new(headers, self.chain.checkpoint(block | 63), self.log.prove(block, size).1);
        Draft { bound: Some(bound), since: None, ..self.link(size, size) }
    }

    pub fn time(&self, block: Height) -> u64 {
        self.log.headers[block as usize].time
    }

    /// The bound at `block` with a cut-off, true or not, and the headers through `checkpoint`.
    pub fn dated(&self, block: Height, cut_off: u64, checkpoint: Height) -> Option<Bound> {
        let (headers, inclusion) =
            (&self.log.headers[block as usize..=checkpoint as usize], self.log.prove(block, BLOCKS).1);
        Some(Bound { cut_off_ms: Some(cut_off), ..Bound::new(headers, self.chain.checkpoint(checkpoint), inclusion) })
    }

    pub fn certificate(&self, answer: Answer) -> Draft {
        Draft { report: Some(report(answer)), ..self.at(BOUND, BLOCKS) }
    }

    /// A certificate that counts items. `ITEMS` sent 530 of item 7 to wallet 2, and as many to wallet 3 before it left.
    pub fn with_items(&self, mut answer: Answer) -> Draft {
        let (token, token_id) = (ITEMS, Some(corvid::TokenId(U256::from(7))));
        match &mut answer {
            Answer::Holdings { rows } => {
                rows.push(Holding { token, token_id, amount: amount("530"), ..Holding::default() })
            }
            Answer::Statement { rows, .. } => {
                let [opening, inflow, joined, left, closing] = ["-530", "530", "1060", "530", "530"].map(amount);
                rows.push(Line { token, token_id, opening, inflow, joined, left, closing, ..Line::default() });
            }
            Answer::Reconciliation { books, matched, .. } => {
                books.push(BookEntry { fund: FUND.into(), token, token_id, wallet: None, amount: amount("530") });
                *matched += 1;
            }
            Answer::Transactions(_) => unreachable!(),
        }
        Draft { report: Some(Report { counts_items: true, ..report(answer) }), ..self.at(BOUND, BLOCKS) }
    }

    /// The manifest of a package with these files.
    pub fn manifest(&self, files: Vec<Entry>) -> Draft {
        let (period, prepared_by) = ("FY25".into(), Some("Ann".into()));
        let versions = Manifest { funds_version: 1, tokens_version: 3, decoder_version: 2, ..Manifest::default() };
        Draft { package: Some(Manifest { period, prepared_by, files, ..versions }), ..self.at(BOUND, BLOCKS) }
    }

    /// Holdings of a wallet that is named by its address alone, and whether each file has the one form that means so.
    pub fn lone_wallets(&self) -> Vec<(Vec<u8>, bool)> {
        let hold = |from_block, to_block| Wallet { wallet: wallet(1), from_block, to_block };
        let whole = hold(0, None);
        [vec![whole], vec![hold(BOUND + 1, None)], vec![hold(0, Some(1))], vec![], vec![whole, whole]]
            .map(|wallets| {
                let is_sound = wallets == [whole];
                let report = Some(Report { funds: vec![Fund { name: None, wallets }], ..report(holdings()) });
                (file(Draft { report, ..self.at(BOUND, BLOCKS) }), is_sound)
            })
            .into()
    }

    pub fn event(&self, block: Height, size: u64) -> Draft {
        let found = self.chain.blocks(Span::single(block)).next().unwrap();
        let event = Event::find(found.body.into(), found.header.tx_count - 1, 0);
        Draft { event: Some(event.unwrap()), ..self.at(block, size) }
    }

    /// One true file of each kind.
    pub fn files(&self) -> [Vec<u8>; 14] {
        let holdings = Draft { since: self.link(192, BLOCKS).since, ..self.certificate(holdings()) };
        let (opening, bound) = (self.dated(99, self.time(99), 127), self.dated(BOUND, self.time(BOUND + 1) - 1, 255));
        let statement = Draft { opening, bound, ..self.certificate(statement()) };
        let [listed, by_digest] = [reconciliation(), reconciliation_by_digest()].map(|answer| self.certificate(answer));
        let earlier = self.certificate(reconciliation_with_other_names());
        let entries =
            vec![Entry::new("a.json".into(), b"", Some(FUND.into())), Entry::new("index.csv".into(), b"", None)];
        let (items, manifest) = (self.with_items(reconciliation()), self.manifest(entries));
        let (event, link) = (self.event(120, 256), self.link(128, 256));
        let (matched, classed) = (crate::matched::transactions(), crate::matched::under_a_policy());
        let [matched_today, classed_today] = crate::matched::of_today();
        [
            holdings,
            statement,
            listed,
            by_digest,
            earlier,
            event,
            link,
            self.dispute(),
            items,
            manifest,
            matched,
            classed,
            matched_today,
            classed_today,
        ]
        .map(file)
    }

    /// Certificates with a cut-off around a checkpoint's block, and whether each proves it.
    pub fn cut_offs(&self) -> Vec<(Vec<u8>, bool)> {
        let (own, next) = (self.time(191), self.time(192));
        let cases =
            [(own - 1, 255, false), (own, 191, true), (own + 1, 191, false), (next - 1, 255, true), (next, 255, false)];
        let dated = |cut_off, checkpoint| {
            file(Draft { bound: self.dated(191, cut_off, checkpoint), ..self.certificate(holdings()) })
        };
        let opened = |block, answer| {
            file(Draft { opening: self.dated(block, self.time(block), 127), ..self.certificate(answer) })
        };
        let openings =
            [(opened(99, statement()), true), (opened(98, statement()), false), (opened(99, holdings()), false)];
        cases
            .into_iter()
            .map(|(cut_off, checkpoint, is_proved)| (dated(cut_off, checkpoint), is_proved))
            .chain(openings)
            .collect()
    }
}

/// Signs even a false draft.
pub fn file(draft: Draft) -> Vec<u8> {
    serde_json::to_vec_pretty(&draft.sign(&SECRET).unwrap()).unwrap()
}
