//! Tokens' rules and the mark `unexplained`, against a model that shares no code with the index.

use crate::naive::{Naive, Transfer, standard_transfers};
use crate::world::{HISTORY, Layout, World};
use crate::{Trial, ready};
use alloy_primitives::{Address, B256, U256, hex, keccak256};
use corvid::token::{ETHER_LOGS, HARMLESS, MOVING};
use corvid::{Block, ChainKind, FinalityRule, Height, Position};
use holdings::{Amount, AsOf, Cursor, Subject};
use ledger::{Command, FundsVersion, Ownership, Token, TokenRule};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::json;
use std::collections::BTreeSet;
use std::sync::Arc;

const RULES: [TokenRule; 4] =
    [TokenRule::Standard, TokenRule::Wrapped, TokenRule::NonFungible, TokenRule::IndexedAmount];

fn topic(declaration: &str) -> B256 {
    keccak256(declaration)
}

fn transfer() -> B256 {
    topic("Transfer(address,address,uint256)")
}

fn wallets() -> Vec<Address> {
    (0xa0..0xa8).map(Address::repeat_byte).collect()
}

/// The eighth emits only transfers and approvals, and the next two never show themselves to be tokens. The last two do
/// so only by events that no rule counts.
fn contracts() -> Vec<Address> {
    (0xb0..0xbc).map(Address::repeat_byte).collect()
}

fn random_events(rng: &mut StdRng) -> String {
    let mut lines = String::new();
    for _ in 0..600 {
        let [from, to] = [(); 2].map(|()| wallets().choose(rng).unwrap().into_word());
        let (value, nth) =
            (B256::from(U256::from(rng.random_range(0..4)) << rng.random_range(0..150)), rng.random_range(0..12));
        let (mut dirty, unknown) = (to, topic("Seized(address)"));
        dirty[3] = 1;
        let id = B256::with_last_byte(rng.random_range(0..3));
        let kind = match nth {
            7 => rng.random_range(0..2),
            8 | 9 => rng.random_range(7..12),
            10 | 11 => rng.random_range(7..14),
            _ => rng.random_range(0..17),
        };
        let (topics, data) = match kind {
            0 => (vec![transfer(), from, to], vec![value]),
            1 => (vec![topic("Approval(address,address,uint256)"), from, to], vec![value]),
            2 => (vec![transfer(), from, to, value], vec![]),
            3 => (vec![topic("Deposit(address,uint256)"), to], vec![value]),
            4 => (vec![topic("Withdrawal(address,uint256)"), from], vec![value]),
            5 => (vec![transfer(), B256::ZERO, dirty], vec![value]),
            6 => (vec![transfer()], vec![B256::ZERO, to, value]),
            7 => (vec![unknown, from], vec![to]),
            8 => (vec![unknown], [vec![value; 40], vec![to]].concat()),
            9 => (vec![unknown, dirty], vec![]),
            10 => (vec![from], vec![value]),
            11 => (vec![topic("Rebase(uint256)")], vec![value]),
            12 => (vec![topic(MOVING[3..].choose(rng).unwrap()), from, B256::ZERO, to], vec![value, value]),
            14 => (vec![topic(MOVING[7]), to, from, to], vec![id, value]),
            15 | 16 => {
                let [first, second, count] = [64, 192, 3].map(|number| U256::from(number).into());
                (vec![topic(MOVING[8]), to, from, to], vec![first, second, count, id, value, id, count, value, id, id])
            }
            _ => (vec![topic(MOVING[3..].choose(rng).unwrap())], vec![from, to, value]),
        };
        let (block, data) = (rng.random_range(0..HISTORY), hex::encode_prefixed(data.concat()));
        lines += &format!("{}\n", json!({"block": block, "address": contracts()[nth], "topics": topics, "data": data}));
    }
    lines
}

/// The blocks through a bound, as its version of the token list reads them.
#[derive(Default)]
struct Reading {
    transfers: Vec<Transfer>,
    /// Each event that is neither harmless nor surely in a balance, with its contract and the addresses that it names.
    unexplained: Vec<(Position, Address, Vec<Address>)>,
    tokens: BTreeSet<Address>,
}

impl Reading {
    fn new(blocks: &[Block], as_of: &AsOf) -> Self {
        let (harmless, moving) = (HARMLESS.map(topic), MOVING.map(topic));
        let [transfer, deposit, withdrawal] =
            [transfer(), topic("Deposit(address,uint256)"), topic("Withdrawal(address,uint256)")];
        let mut reading = Self::default();
        let events = blocks.iter().flat_map(|it| it.events().map(Result::unwrap));
        let of_erc_1155 = events.filter(|it| !standard_transfers(0, it).is_empty() && it.topics[0] != transfer);
        let use_erc_1155 = BTreeSet::from_iter(of_erc_1155.map(|it| Address::from(it.contract)));
        reading.tokens.extend(as_of.view.tokens.iter(as_of.tokens).map(|(token, _)| *token));
        for (block, event) in blocks.iter().flat_map(|it| it.events().map(|event| (it.header.height, event.unwrap()))) {
            let (position, token) = (
                Position { block, tx_index: event.tx_index, event_index: event.event_index },
                Address::from(event.contract),
            );
            let rule = as_of.view.tokens.get(&token, as_of.tokens).map_or(TokenRule::Standard, |it| it.rule);
            let (signature, indexed) = (event.topics.first().map(B256::from), event.topics.len().saturating_sub(1));
            let words: Vec<U256> = event
                .topics
                .iter()
                .skip(1)
                .chain(event.data.as_chunks().0)
                .map(|it| U256::from_be_bytes(*it))
                .collect();
            let (is_address, address) =
                (|word: &U256| word.bit_len() <= 160, |word: U256| Address::from_word(word.into()));
            let moved = match (signature, indexed, event.data.len()) {
                (Some(it), 2, 32) if it == transfer => Some((words[0], words[1], true)),
                (Some(it), 3, 0) if it == transfer => Some((words[0], words[1], RULES[2..].contains(&rule))),
                (Some(it), 1, 32) if it == deposit => Some((U256::ZERO, words[0], rule == TokenRule::Wrapped)),
                (Some(it), 1, 32) if it == withdrawal => Some((words[0], U256::ZERO, rule == TokenRule::Wrapped)),
                _ => None,
            };
            let moved = moved.filter(|(from, to, _)| is_address(from) && is_address(to));
            reading.tokens.extend(signature.is_some_and(|it| moving.contains(&it)).then_some(token));
            if let Some((from, to, true)) = moved {
                let amount = if rule == TokenRule::NonFungible { Amount::ONE } else { words[words.len() - 1].into() };
                let (tx_hash, sender, recipient) = (event.tx_hash.into(), address(from), address(to));
                reading.transfers.push(Transfer { position, tx_hash, asset: token.into(), sender, recipient, amount });
            } else if let items = standard_transfers(block, &event)
                && !items.is_empty()
                && as_of.view.tokens.counts_items(as_of.tokens)
                && rule != TokenRule::NonFungible
            {
                reading.transfers.extend(items);
                if signature == Some(transfer) && use_erc_1155.contains(&token) {
                    let names = words.into_iter().filter(is_address).map(address);
                    reading.unexplained.push((position, token, names.collect()));
                }
            } else if signature.is_none_or(|it| !harmless.contains(&it)) {
                let is_name = |&(nth, word): &(usize, U256)| {
                    (nth < 2 && signature == Some(transfer))
                        || (is_address(&word) && (nth < indexed || word.bit_len() > 96))
                };
                let names = words.into_iter().enumerate().filter(is_name).map(|(_, word)| address(word));
                let first = signature.map(|it| U256::from_be_bytes(it.0)).filter(is_address).map(address);
                reading.unexplained.push((position, token, names.chain(first).collect()));
            }
        }
        reading
    }

    fn listed(&self, stakes: Option<&[Ownership]>, only: Option<Address>, bound: Height) -> Vec<Position> {
        let is_listed = |(position, token, names): &&(Position, Address, Vec<Address>)| {
            let counts = |stake: &Ownership| {
                names.contains(&stake.wallet)
                    && stake.from_block <= bound
                    && stake.to_block.is_none_or(|to| position.block < to)
            };
            only.is_none_or(|only| only == *token)
                && stakes.is_none_or(|stakes| self.tokens.contains(token) && stakes.iter().any(counts))
        };
        self.unexplained.iter().filter(is_listed).map(|(position, ..)| *position).collect()
    }
}

impl Trial {
    /// Gives some tokens random rules: the special ones, and some of the chain's own.
    fn change_rules(&mut self, own: &[Address]) {
        let tokens: Vec<_> = contracts()[..9].iter().chain(own).copied().collect();
        let tokens = tokens.choose_multiple(&mut self.rng, 6).copied().collect::<Vec<_>>();
        let mut describe =
            |token| (token, Token { symbol: "T".into(), decimals: 0, rule: *RULES.choose(&mut self.rng).unwrap() });
        let command = Command::ImportTokens(tokens.into_iter().map(&mut describe).collect());
        self.world.ledger.apply(command).unwrap();
    }

    async fn list(
        &self,
        as_of: &AsOf,
        subject: Option<Subject>,
        token: Option<Address>,
        limit: usize,
    ) -> Vec<Position> {
        let (mut next, mut positions) = (Some(Cursor::first(as_of, subject, 0, token.map(Into::into))), Vec::new());
        let mut forged = serde_json::json!(next);
        forged["skip"] = u64::MAX.into();
        let page = self.world.nodes[0].unexplained(as_of, &serde_json::from_value(forged).unwrap(), limit).await;
        assert!(page.is_err_and(|error| error.to_string().contains("not a cursor")));
        while let Some(cursor) = next {
            let page = ready(async || self.world.nodes[0].unexplained(as_of, &cursor, limit).await).await;
            assert!(page.events.len() <= limit);
            let events = page.events.iter();
            positions.extend(events.map(|it| Position {
                block: it.block,
                tx_index: it.tx_index,
                event_index: it.event_index,
            }));
            next = page.next.map(|text| text.parse().unwrap());
        }
        positions
    }

    /// Gives the counts of the answer, so that the caller can tell that there were some.
    async fn check_rules(&mut self) -> (u64, u64) {
        let (view, block) = (self.world.view(), self.block_below(self.world.end()));
        let tokens = ledger::TokensVersion(self.rng.random_range(0..=view.tokens.version.0));
        let as_of = AsOf { tokens, ..self.world.as_of(block, view.funds.version) };
        let funds: Vec<_> = view.funds.iter(as_of.funds).collect();
        let ((name, stakes), wallet) =
            (funds.choose(&mut self.rng).unwrap(), *wallets().choose(&mut self.rng).unwrap());
        let (subject, stakes) = match self.rng.random_bool(0.7) {
            true => (Subject::Fund(name.to_string()), stakes.to_vec()),
            false => (Subject::Wallet(wallet), vec![Ownership { wallet, from_block: 0, to_block: None }]),
        };
        let reading = Reading::new(self.world.blocks_of(&as_of), &as_of);
        self.check_subject(&as_of, &subject, &Naive::new(&stakes, &reading.transfers)).await;
        self.check_reconciliation(&as_of, &reading.transfers).await;

        let answer = ready(async || self.world.nodes[1].holdings(&as_of, &subject).await).await;
        let (counts, naming) = (answer.warnings.unexplained, reading.listed(Some(&stakes), None, block));
        let emitters: BTreeSet<Address> = reading.unexplained.iter().map(|(_, token, _)| *token).collect();
        assert!(answer.holdings.iter().all(|row| row.label.marks.unexplained == emitters.contains(&row.token)));
        assert!(!emitters.contains(&contracts()[7]));
        let marked = (&BTreeSet::from_iter(answer.holdings.iter().map(|row| row.token)) & &emitters).len();
        assert_eq!((counts.wallet_events, counts.tokens), (naming.len() as u64, marked as u64));

        let (token, limit) =
            (contracts().choose(&mut self.rng).copied(), 1 + naming.len() / self.rng.random_range(1..6));
        assert_eq!(self.list(&as_of, Some(subject.clone()), None, limit).await, naming);
        assert_eq!(self.list(&as_of, Some(subject), token, 3).await, reading.listed(Some(&stakes), token, block));
        assert_eq!(self.list(&as_of, None, token, 9).await, reading.listed(None, token, block));
        (counts.wallet_events, counts.tokens)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn balances_marks_and_their_lists_equal_the_model_under_every_version_of_the_rules() {
    for seed in crate::seeds(200..202) {
        let mut rng = StdRng::seed_from_u64(seed);
        let world = World::of_layout(seed, &random_events(&mut rng), true, Layout::Even).await;
        let mut trial = Trial::of_world(world, seed);
        trial.wallets.truncate(8);
        trial.wallets.extend(wallets());
        trial.import(&crate::FUNDS[..2]);
        let mut seen = (0, 0);
        for _ in 0..3 {
            trial.world.backfill(50).await;
            let own = Reading::new(&trial.world.blocks, &trial.world.as_of(0, FundsVersion(1))).tokens;
            trial.change_rules(&own.into_iter().take(10).collect::<Vec<_>>());
            trial.disturb().await;
            for _ in 0..4 {
                seen = seen.max(trial.check_rules().await);
            }
        }
        assert!(seen.0 > 0 && seen.1 > 0);
    }
}

/// The index is the same on both chains, so what an earlier release stored is read rightly too.
#[tokio::test(flavor = "multi_thread")]
async fn on_ethereum_the_logs_of_ether_are_no_tokens() {
    let (wallet, token) = (wallets()[0], contracts()[0]);
    let log = |address: Address, topics: &[B256]| {
        format!("{}\n", json!({"block": 70, "address": address, "topics": topics, "data": B256::with_last_byte(3)}))
    };
    let (paid, burnt) =
        ([transfer(), wallet.into_word(), B256::ZERO], [topic("Burn(address,uint256)"), wallet.into_word()]);
    let polygon = corvid::Network::of(137).coin_logs;
    let ethereum = ChainKind::Ethereum(FinalityRule { quorum: 1, signature: Default::default() });
    for (chain_kind, id, coin, tokens, unexplained) in [
        (ChainKind::Corvid, 1, ETHER_LOGS, vec![token, ETHER_LOGS], 1),
        (ethereum, 1, ETHER_LOGS, vec![token], 0),
        (ethereum, 1, polygon, vec![token, polygon], 1),
        (ethereum, 137, polygon, vec![token], 0),
    ] {
        let mut sorted = tokens.clone();
        sorted.sort();
        let logs = [log(coin, &paid), log(coin, &burnt), log(token, &paid)].concat();
        let mut world = World::new(2, &logs, true).await;
        let stakes = vec![Ownership { wallet, from_block: 0, to_block: None }];
        world.ledger.apply(Command::ImportFunds([("Oak".into(), stakes)].into())).unwrap();
        world.backfill(2).await;
        let (mut as_of, node) = (world.as_of(100, FundsVersion(1)), &world.nodes[0]);
        let view = Arc::make_mut(&mut as_of.view);
        (view.chain_kind, view.chain) = (chain_kind, view.chain.map(|chain| corvid::Chain { id, ..chain }));
        for subject in [Subject::Fund("Oak".into()), Subject::Wallet(wallet)] {
            let first = Cursor::first(&as_of, Some(subject.clone()), 0, None);
            let held = ready(async || node.holdings(&as_of, &subject).await).await;
            let stated = ready(async || node.statement(&as_of, &subject, 0).await).await;
            let moved = ready(async || node.movements(&as_of, &first, 10, &crate::memory()).await).await;
            let listed = ready(async || node.unexplained(&as_of, &first, 10).await).await;
            assert_eq!(Vec::from_iter(held.holdings.iter().map(|it| it.token)), sorted);
            assert_eq!(Vec::from_iter(stated.lines.iter().map(|it| it.token)), sorted);
            assert_eq!(Vec::from_iter(moved.movements.iter().map(|it| it.token).rev()), tokens);
            let counts = [held.warnings, stated.warnings, moved.warnings].map(|it| it.unexplained.wallet_events);
            assert_eq!((counts, listed.events.len() as u64), ([unexplained; 3], unexplained));
        }
    }
}
