//! Contracts that report one move in both ERC-721 and ERC-1155.

use crate::cases::owns;
use crate::naive::{self, Naive};
use crate::{Trial, ready, world::World};
use alloy_primitives::{Address, U256};
use corvid::token::{TRANSFER, TRANSFER_BATCH, TRANSFER_SINGLE};
use corvid::{Block, Header, Span, body, echo};
use holdings::{Cursor, Subject};
use ledger::{Command, FundsVersion, Token, TokenRule};

const TOKEN: Address = Address::repeat_byte(0xb0);
const A: Address = Address::repeat_byte(0xa1);
const B: Address = Address::repeat_byte(0xa2);
const C: Address = Address::repeat_byte(0xa3);

/// Its topics and its data.
pub type Log = ([[u8; 32]; 4], Vec<u64>);

/// The transaction and the event of each echo in [`transactions`].
const ECHOES: [(u32, u32); 6] = [(0, 0), (1, 1), (2, 0), (2, 1), (5, 0), (5, 1)];

fn word(address: Address) -> [u8; 32] {
    address.into_word().0
}

/// In ERC-721.
fn old(from: Address, to: Address, id: u64) -> Log {
    ([TRANSFER, word(from), word(to), U256::from(id).to_be_bytes()], Vec::new())
}

/// In ERC-1155.
fn new(from: Address, to: Address, id: u64) -> Log {
    ([TRANSFER_SINGLE, word(C), word(from), word(to)], vec![id, 1])
}

fn transactions() -> [Vec<Log>; 7] {
    let batch = ([TRANSFER_BATCH, word(C), [0; 32], word(A)], vec![64, 192, 3, 2, 3, 4, 3, 1, 1, 50]);
    [
        vec![old(Address::ZERO, A, 1), new(Address::ZERO, A, 1)],
        vec![new(A, B, 1), old(A, B, 1)],
        vec![old(Address::ZERO, A, 2), old(Address::ZERO, A, 3), old(Address::ZERO, A, 5), batch],
        // Two transactions are two moves.
        vec![old(A, B, 4)],
        vec![new(A, B, 4)],
        vec![old(A, B, 2), old(B, C, 2), new(A, B, 2), new(B, C, 2)],
        vec![old(A, B, 3), old(B, A, 3), new(A, B, 3)],
    ]
}

pub fn planted(Block { header, .. }: Block, transactions: impl IntoIterator<Item = Vec<Log>>) -> Block {
    let (mut body, mut counts) = (Vec::new(), Vec::new());
    for (tx_index, logs) in (0..).zip(transactions) {
        body::put_transaction(&mut body, tx_index, logs.len() as u32, &[tx_index as u8; 32]);
        counts.push(logs.len() as u32);
        for (nth, (topics, data)) in (0..).zip(logs) {
            let data = Vec::from_iter(data.into_iter().flat_map(|it| U256::from(it).to_be_bytes::<32>()));
            body::put_event(&mut body, nth, &TOKEN.0, &topics, &data);
        }
    }
    let header = Header {
        tx_count: counts.len() as u32,
        event_count: counts.iter().sum(),
        counts_hash: Header::hash_counts(&counts),
        content_hash: Header::hash_content(&body),
        ..header
    };
    Block { header, counts, body: body.into() }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_that_is_reported_in_two_standards_counts_once() {
    let mut trial = Trial::of_world(World::new(2, "", true).await, 2);
    let stakes = vec![owns(A, 0, None), owns(B, 192, None), owns(C, 0, Some(193))];
    let import = |name: &str| Command::ImportFunds([(name.into(), stakes.clone())].into());
    trial.world.ledger.apply(import("indexed")).unwrap();
    trial.world.backfill(2).await;
    // Of the two, only the first is sealed as backfill does it.
    let plant =
        |block: Block| if [191, 192].contains(&block.header.height) { planted(block, transactions()) } else { block };
    trial.world.follow(trial.world.sim.blocks(Span::new(128, 194)).map(plant).collect()).await;
    trial.world.ledger.apply(import("scanned")).unwrap();

    for rule in [TokenRule::Standard, TokenRule::NonFungible] {
        let token = Token { symbol: "T".into(), decimals: 0, rule };
        trial.world.ledger.apply(Command::ImportTokens([(TOKEN, token)].into())).unwrap();
        let mut transfers = naive::transfers(&trial.world.blocks);
        transfers.retain_mut(|it| match (it.asset.token, rule, it.position.tx_index, it.position.event_index) {
            (TOKEN, TokenRule::Standard, tx, event) => !ECHOES.contains(&(tx, event)),
            // This rule reads only ERC-721, so it needs the echoes.
            (TOKEN, _, tx, event) => {
                it.asset.token_id = None;
                transactions()[tx as usize][event as usize].0[0] == TRANSFER
            }
            _ => true,
        });
        let funds = ["indexed", "scanned"].map(|name| (Subject::Fund(name.into()), stakes.clone()));
        let wallets = [A, B, C].map(|wallet| (Subject::Wallet(wallet), vec![owns(wallet, 0, None)]));
        let (as_of, node) = (trial.world.as_of(193, FundsVersion(2)), trial.world.nodes[0].clone());
        for (subject, stakes) in funds.into_iter().chain(wallets) {
            trial.check_period(&node, &as_of, &subject, &Naive::new(&stakes, &transfers), 150).await;
        }
        trial.check_reconciliation(&as_of, &transfers).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_count_that_is_a_guess_between_two_standards_is_unexplained() {
    let mut trial = Trial::of_world(World::new(2, "", true).await, 2);
    trial.world.ledger.apply(Command::ImportFunds([("B".into(), vec![owns(B, 0, None)])].into())).unwrap();
    trial.world.backfill(2).await;
    let plant = |block: Block| match block.header.height {
        // A mint through the creator, whose second report goes straight to the buyer.
        150 => planted(block, [vec![old(Address::ZERO, A, 1), old(A, B, 1)]]),
        151 => planted(block, [vec![new(Address::ZERO, B, 1)]]),
        // The first move of the round looks like an echo.
        192 => planted(block, [vec![old(A, B, 2), old(B, C, 2), old(C, A, 2), new(A, B, 2)]]),
        _ => block,
    };
    trial.world.follow(trial.world.sim.blocks(Span::new(128, 194)).map(plant).collect()).await;
    let node = &trial.world.nodes[0];
    for subject in [Subject::Fund("B".into()), Subject::Wallet(B)] {
        for (block, guesses) in [(150, 0), (151, 1), (193, 3)] {
            let as_of = trial.world.as_of(block, FundsVersion(1));
            let held = ready(async || node.holdings(&as_of, &subject).await).await;
            let stated = ready(async || node.statement(&as_of, &subject, 140).await).await;
            let first = Cursor::first(&as_of, Some(subject.clone()), 0, None);
            let listed = ready(async || node.unexplained(&as_of, &first, 10).await).await.events.len() as u64;
            let counts = [held.warnings.unexplained.wallet_events, stated.warnings.unexplained.wallet_events, listed];
            assert_eq!(counts, [guesses; 3], "{subject:?} at {block}");
            assert_eq!(held.holdings[0].label.marks.unexplained, guesses > 0, "{subject:?} at {block}");
        }
    }
}

/// Each has its sender, its recipient, and whether it is of ERC-1155.
fn echoes_among<const N: usize>(moves: [(Address, Address, bool); N]) -> Vec<usize> {
    echo::echoes(&moves.map(|(sender, recipient, has_amount)| echo::ItemMove {
        token: TOKEN,
        id: U256::ONE,
        sender,
        recipient,
        amount: has_amount.then_some(U256::ONE),
    }))
}

#[test]
fn known_issue_a_move_whose_two_reports_name_other_parties_counts_twice() {
    let mint = [(Address::ZERO, A, false), (A, B, false), (Address::ZERO, B, true)];
    assert!(echoes_among(mint).is_empty());
}

#[test]
fn known_issue_a_round_in_one_standard_and_a_move_in_the_other_look_like_an_echo() {
    assert_eq!(echoes_among([(A, B, false), (B, C, false), (C, A, false), (A, B, true)]).len(), 1);
}
