//! Particular cases, with answers worked out by hand.

use crate::world::{Layout, World};
use crate::{holdings_of, memory, ready};
use alloy_primitives::{Address, U256, keccak256};
use corvid::{Height, Span};
use holdings::{AsOf, Books, Cursor, FundBooks, HoldingsError, Subject};
use ledger::{Command, FundsVersion, Ownership, Token};
use serde_json::json;

pub const TOKEN: Address = Address::repeat_byte(0xaa);
pub const OTHER_TOKEN: Address = Address::repeat_byte(0xbb);
pub const ONE: Address = Address::repeat_byte(1);
pub const TWO: Address = Address::repeat_byte(2);
pub const STRANGER: Address = Address::repeat_byte(3);
pub const TWICE_THE_LARGEST: &str = "231584178474632390847141970017375815706539969331281128078915168015826259279870";

pub fn event(block: Height, token: Address, sender: Address, recipient: Address, data: String) -> String {
    let topics = [keccak256("Transfer(address,address,uint256)"), sender.into_word(), recipient.into_word()];
    format!("{}\n", json!({"block": block, "address": token, "topics": topics, "data": data}))
}

pub fn transfer(block: Height, token: Address, sender: Address, recipient: Address, amount: U256) -> String {
    event(block, token, sender, recipient, format!("{amount:#066x}"))
}

pub fn owns(wallet: Address, from_block: Height, to_block: Option<Height>) -> Ownership {
    Ownership { wallet, from_block, to_block }
}

/// Fund `oak` owns `ONE` until block 40, and `TWO` from block 20.
pub async fn oak() -> World {
    let events = [
        transfer(5, TOKEN, Address::ZERO, ONE, U256::from(100)),
        transfer(10, TOKEN, ONE, TWO, U256::from(30)),
        transfer(25, TOKEN, ONE, TWO, U256::from(5)),
        transfer(25, TOKEN, TWO, TWO, U256::from(1)),
        transfer(30, TOKEN, TWO, Address::ZERO, U256::from(2)),
        event(50, TOKEN, STRANGER, TWO, "0x01".into()),
        transfer(60, OTHER_TOKEN, STRANGER, TWO, U256::MAX),
        transfer(60, OTHER_TOKEN, STRANGER, TWO, U256::MAX),
    ];
    let mut world = World::new(1, &events.concat(), true).await;
    let funds =
        [("oak".into(), vec![owns(ONE, 0, Some(40)), owns(TWO, 20, None)]), ("yew".into(), vec![owns(ONE, 40, None)])];
    world.ledger.apply(Command::ImportFunds(funds.into())).unwrap();
    world
        .ledger
        .apply(Command::ImportTokens(vec![(
            TOKEN,
            Token { symbol: "OAK".into(), decimals: 2, rule: Default::default() },
        )]))
        .unwrap();
    world.backfill(10).await;
    world.until_indexed().await;
    world
}

pub fn at(world: &World, block: Height) -> AsOf {
    world.as_of(block, FundsVersion(1))
}

fn fund(name: &str) -> Subject {
    Subject::Fund(name.into())
}

#[tokio::test]
async fn a_statement_shows_joining_leaving_and_internal_moves_apart() {
    let world = oak().await;
    let statement = ready(async || world.nodes[0].statement(&at(&world, 45), &fund("oak"), 8).await).await;
    let line = json!({
        "token": TOKEN, "symbol": "OAK", "decimals": 2,
        "opening": "100", "in": "0", "out": "32", "joined": "30", "left": "65", "closing": "33", "internal": "6",
    });
    let undecoded = json!({"wallet_events": 0, "tokens": 0});
    let unexplained = json!({"wallet_events": 0, "tokens": 0, "harmless_version": 2});
    assert_eq!(
        json!(statement),
        json!({"from_block": 8, "lines": [line], "undecoded": undecoded, "unexplained": unexplained, "negative_balances": 0})
    );
}

/// A busy machine can make any one question late, so the world is made anew, and no question is repeated.
#[tokio::test]
async fn small_questions_are_answered_at_the_first_try() {
    for _ in 0..16 {
        let world = oak().await;
        let (node, as_of) = (&world.nodes[0], at(&world, 600));
        let answers = [
            node.holdings(&as_of, &fund("oak")).await.map(drop),
            node.holdings(&as_of, &Subject::Wallet(STRANGER)).await.map(drop),
            node.statement(&as_of, &fund("oak"), 8).await.map(drop),
            node.movements(&as_of, &Cursor::first(&as_of, Some(fund("oak")), 0, None), 1, &memory()).await.map(drop),
            node.reconcile(&as_of, Books { funds: [("yew".into(), FundBooks::default())].into() }, &memory())
                .await
                .map(drop),
        ];
        if !answers.iter().any(|answer| matches!(answer, Err(HoldingsError::NotReady(_)))) {
            return answers.into_iter().for_each(Result::unwrap);
        }
    }
    panic!("some answer was never ready at once");
}

#[tokio::test]
async fn balances_may_be_negative_or_wider_than_256_bits() {
    let world = oak().await;
    let balance = async |subject, token: Address| {
        holdings_of(&world.nodes[0], &at(&world, 600), &subject).await[&token.into()].to_string()
    };
    assert_eq!(balance(fund("oak"), OTHER_TOKEN).await, TWICE_THE_LARGEST);
    assert_eq!(balance(Subject::Wallet(STRANGER), OTHER_TOKEN).await, format!("-{TWICE_THE_LARGEST}"));
    assert_eq!(balance(Subject::Wallet(Address::ZERO), TOKEN).await, "-98");
}

#[tokio::test]
async fn an_answer_is_qualified_from_the_block_of_an_undecoded_event() {
    let world = oak().await;
    for (subject, block, wallet_events, tokens) in [
        (fund("oak"), 600, 1, 1),
        (fund("oak"), 49, 0, 0),
        (fund("oak"), 50, 1, 1),
        (fund("yew"), 600, 0, 1),
        (Subject::Wallet(STRANGER), 600, 1, 0),
    ] {
        let answer = ready(async || world.nodes[0].holdings(&at(&world, block), &subject).await).await;
        assert_eq!(answer.warnings.undecoded, holdings::Undecoded { wallet_events, tokens }, "{subject:?} at {block}");
        assert!(answer.holdings.iter().all(|row| row.label.marks.undecoded == (row.token == TOKEN && block >= 50)));
    }
}

#[tokio::test]
async fn a_page_of_movements_is_charged_for_the_rows_that_it_has() {
    let world = oak().await;
    let (node, as_of) = (&world.nodes[0], at(&world, 45));
    let cursor = Cursor::first(&as_of, Some(fund("oak")), 0, None);
    let page = ready(async || node.movements(&as_of, &cursor, 10_000, &memory()).await).await;
    let bytes = page.movements.len() * holdings::MOVEMENT_BYTES;
    let ann = admission::Budget::new("memory", 2 * bytes).account("ann");
    assert_eq!(node.movements(&as_of, &cursor, 10_000, &ann).await.unwrap(), page);
    let _rest = ann.hold(bytes + 1);
    assert!(matches!(node.movements(&as_of, &cursor, 10_000, &ann).await, Err(HoldingsError::Busy(_))));
}

#[tokio::test]
async fn many_pages_of_movements_read_only_so_many_segments_at_once() {
    let world = oak().await;
    let (node, as_of) = (&world.nodes[0], at(&world, 45));
    let cursor = Cursor::first(&as_of, Some(fund("oak")), 0, None);
    let page = ready(async || node.movements(&as_of, &cursor, 100, &memory()).await).await;
    let closed = world.store.gate.write().await;
    let pages = futures::future::join_all(
        (0..600).map(|_| ready(async || node.movements(&as_of, &cursor, 100, &memory()).await)),
    );
    let watch = async {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        let waiting = world.store.waiting.load(std::sync::atomic::Ordering::Relaxed);
        drop(closed);
        waiting
    };
    let (pages, waiting) = tokio::join!(pages, watch);
    assert!(pages.iter().all(|it| *it == page));
    // A segment's events and times are read together, and each page reads the times of its joinings.
    assert!(waiting <= 2 * 64 + 600, "{waiting} reads were under way");
}

#[tokio::test]
async fn pages_of_one_row_join_up_within_a_block() {
    let world = oak().await;
    let (node, as_of) = (&world.nodes[0], at(&world, 45));
    let (mut next, mut balances) = (Some(Cursor::first(&as_of, Some(fund("oak")), 0, None)), Vec::new());
    while let Some(cursor) = next {
        let page = ready(async || node.movements(&as_of, &cursor, 1, &memory()).await).await;
        balances.extend(page.movements.iter().map(|row| row.balance.to_string()));
        next = page.next.map(|text| text.parse().unwrap());
    }
    assert_eq!(balances, ["100", "70", "100", "100", "100", "98", "33"]);
}

/// Rows are fetched by block and amount, and an amount that looks like an address is stored as one.
#[tokio::test]
async fn movements_are_told_from_other_events_with_the_same_amount() {
    let amounts = [U256::ZERO, U256::from(7), U256::ONE << 128, U256::ONE << 159, U256::ONE << 160, U256::MAX];
    let approval = format!("{:#x}", keccak256("Approval(address,address,uint256)"));
    let mut events = String::new();
    for (block, amount) in (10..).zip(amounts) {
        let own = transfer(block, TOKEN, STRANGER, ONE, amount);
        events += &own.replace(&format!("{:#x}", keccak256("Transfer(address,address,uint256)")), &approval);
        events += &transfer(block, TOKEN, STRANGER, TWO, amount);
        events += &(own.repeat(2) + &transfer(block, OTHER_TOKEN, STRANGER, ONE, amount));
    }
    let mut world = World::new(1, &events, false).await;
    world.backfill(2).await;
    let as_of = world.as_of(100, FundsVersion(0));
    let cursor = Cursor::first(&as_of, Some(Subject::Wallet(ONE)), 0, Some(TOKEN.into()));
    let page = ready(async || world.nodes[0].movements(&as_of, &cursor, 100, &memory()).await).await;
    let expected = amounts.iter().flat_map(|&amount| [(TOKEN, Some(ONE), amount.into()); 2]);
    assert!(page.movements.iter().map(|row| (row.token, row.recipient, row.amount)).eq(expected), "{page:?}");
}

#[tokio::test]
async fn bad_questions_are_refused() {
    let world = oak().await;
    let (node, as_of) = (&world.nodes[0], at(&world, 45));
    let cursor = Cursor::first(&as_of, Some(fund("oak")), 0, None);
    let refusals = [
        node.movements(&at(&world, 46), &cursor, 10, &memory()).await.unwrap_err(),
        node.movements(&as_of, &cursor, 0, &memory()).await.unwrap_err(),
        node.statement(&as_of, &fund("oak"), 47).await.unwrap_err(),
        node.holdings(&world.as_of(45, FundsVersion(2)), &fund("oak")).await.unwrap_err(),
        cursor.to_string().replacen("01", "02", 2).parse::<Cursor>().unwrap_err(),
    ];
    assert!(refusals.iter().all(|error| matches!(error, HoldingsError::Invalid(_))), "{refusals:?}");
    let before_it_existed = node.holdings(&world.as_of(45, FundsVersion(0)), &fund("oak")).await;
    assert!(matches!(before_it_existed, Err(HoldingsError::UnknownFund { .. })));
}

#[tokio::test]
async fn a_cursor_is_refused_by_another_list_and_where_its_version_has_other_content() {
    let world = oak().await;
    let (node, as_of) = (&world.nodes[0], at(&world, 45));
    let first = Cursor::first(&as_of, Some(fund("oak")), 0, None);
    let page = ready(async || node.movements(&as_of, &first, 1, &memory()).await).await;
    let next: Cursor = page.next.unwrap().parse().unwrap();
    assert!(node.movements(&as_of, &next, 1, &memory()).await.is_ok());
    assert!(node.unexplained(&as_of, &next, 1).await.unwrap_err().to_string().contains("another kind of list"));

    // As after a restore from an earlier backup, and another import.
    let mut restored = ledger::State::clone(&as_of.view);
    restored.funds = Default::default();
    restored.funds.import([("oak".into(), vec![owns(STRANGER, 0, None)])].into());
    let restored = holdings::AsOf { view: restored.into(), ..as_of };
    assert!(node.movements(&restored, &next, 1, &memory()).await.unwrap_err().to_string().contains("other versions"));
}

#[tokio::test]
async fn lost_events_fail_an_answer_that_needs_them_and_never_shorten_it() {
    let (world, wallet) = (oak().await, Subject::Wallet(TWO));
    world.lose(world.view().log.segments[&0].events);
    let as_of = at(&world, 600);
    assert_eq!(holdings_of(&world.nodes[0], &as_of, &wallet).await[&TOKEN.into()], U256::from(33).into());
    let page = world.nodes[0].movements(&as_of, &Cursor::first(&as_of, Some(wallet), 0, None), 9, &memory()).await;
    assert!(matches!(page, Err(HoldingsError::Unavailable(_))));

    world.drop_runs();
    let answer = world.nodes[0].holdings(&at(&world, 600), &Subject::Wallet(ONE)).await;
    assert!(matches!(answer, Err(HoldingsError::Unavailable(_))));
}

#[tokio::test]
async fn blocks_that_cannot_be_read_fail_only_the_questions_that_reach_them() {
    let events = [transfer(5, TOKEN, STRANGER, ONE, U256::from(9)), event(70, TOKEN, STRANGER, TWO, "0x01".into())];
    let mut world = World::new(1, &events.concat(), false).await;
    world.ledger.apply(Command::ImportFunds([("oak".into(), vec![owns(ONE, 0, None)])].into())).unwrap();
    // Reads are held back, so that no node learns of the undecoded events there before they are lost.
    let store = world.store.clone();
    let stalled = store.gate.write().await;
    world.backfill(4).await;
    world.view().log.segments[&128].files().for_each(|file| world.lose(file));
    drop(stalled);
    for node in &world.nodes {
        for (block, undecoded) in [(69, false), (127, true)] {
            let answer = ready(async || node.holdings(&at(&world, block), &fund("oak")).await).await;
            assert_eq!(
                (answer.holdings[0].amount, answer.holdings[0].label.marks.undecoded),
                (U256::from(9).into(), undecoded)
            );
        }
        assert!(matches!(node.holdings(&at(&world, 128), &fund("oak")).await, Err(HoldingsError::Unavailable(_))));
    }
}

/// The node has learnt of the event since the question began, but it is on another branch than the question's block.
#[tokio::test]
async fn a_provisional_answer_has_no_mark_from_the_branch_that_replaced_its_own() {
    let events = [transfer(5, TOKEN, STRANGER, ONE, U256::from(9)), event(130, TOKEN, STRANGER, TWO, "0x01".into())];
    let mut world = World::new(1, &events.concat(), false).await;
    world.backfill(2).await;
    world.follow(world.doomed(Span::new(128, 132))).await;
    let orphaned = world.as_of(131, FundsVersion(0));
    world.follow(world.sim.blocks(Span::new(128, 192)).collect()).await;
    world.settle();
    for (as_of, undecoded) in [(world.as_of(131, FundsVersion(0)), true), (orphaned, false)] {
        let answer = ready(async || world.nodes[0].holdings(&as_of, &Subject::Wallet(ONE)).await).await;
        assert_eq!(answer.holdings[0].label.marks.undecoded, undecoded);
    }
}

/// The nodes remember sheets and shared sums, and store sums if they build. Some hear of the discard late.
#[tokio::test]
async fn nothing_that_came_from_a_discarded_run_is_answered_again() {
    let events = [transfer(70, TOKEN, STRANGER, ONE, U256::from(9)), event(80, TOKEN, STRANGER, ONE, "0x01".into())];
    for (builds, layout) in [(true, Layout::Even), (true, Layout::Uneven), (false, Layout::Even)] {
        let mut world = World::of_layout(1, &events.concat(), builds, layout).await;
        let others = (4..40).map(|byte| owns(Address::repeat_byte(byte), 0, None));
        let funds = [("oak".into(), others.chain([owns(ONE, 0, None)]).collect())].into();
        world.ledger.apply(Command::ImportFunds(funds)).unwrap();
        let (span, ranges) = (Span::new(64, 128), world.open_ranges(66));
        // Reads are held back, so that no worker builds the right run first.
        let stalled = world.store.gate.write().await;
        world.store_range(span).await;
        let misread = |transfers: &mut segment::Transfers| {
            transfers.undecoded.clear();
            transfers.rows.iter_mut().for_each(|row| row.amount = U256::from(7));
        };
        world.index(&[span], misread).await;
        drop(stalled);
        for other in ranges.into_iter().filter(|&other| other != span) {
            world.store_range(other).await;
        }
        if builds {
            world.until_indexed().await;
        }
        let all_answer = async |amount: u64, undecoded: u64| {
            let as_of = at(&world, world.end() - 1);
            let expected =
                (U256::from(amount).into(), holdings::Undecoded { wallet_events: undecoded, tokens: undecoded });
            for node in &world.nodes {
                let answer = ready(async || node.holdings(&as_of, &fund("oak")).await).await;
                assert_eq!((answer.holdings[0].amount, answer.warnings.undecoded), expected);
                let statement = ready(async || node.statement(&as_of, &fund("oak"), 0).await).await;
                assert_eq!((statement.lines[0].closing, statement.warnings.undecoded), expected);
            }
        };
        all_answer(7, 0).await;
        let file = Some(world.view().log.segments[&span.start].events);
        world.ledger.apply(Command::DiscardIndex { span, file }).unwrap();
        all_answer(9, 1).await;
        if builds {
            world.until_indexed().await;
            // A generation with nothing dropped, so that the new runs answer and not the nodes' memories.
            world.ledger.apply(Command::DiscardIndex { span: Span::single(world.end()), file: None }).unwrap();
            all_answer(9, 1).await;
        }
    }
}

/// A scan would read each of the 150 segments at least once, for each question.
#[tokio::test(flavor = "multi_thread")]
async fn a_quiet_wallet_costs_a_few_reads() {
    let events = [(70, ONE), (9000, ONE), (5000, TWO)].map(|(at, to)| transfer(at, TOKEN, STRANGER, to, U256::from(9)));
    let mut world = World::of_layout(1, &events.concat(), true, Layout::Patient).await;
    world.ledger.apply(Command::ImportFunds([("oak".into(), vec![owns(STRANGER, 0, None)])].into())).unwrap();
    world.backfill(150).await;
    world.until_indexed().await;
    let (node, as_of) = (&world.nodes[0], at(&world, world.end() - 1));
    holdings_of(node, &as_of, &fund("oak")).await;
    let reads = || world.store.reads.swap(0, std::sync::atomic::Ordering::Relaxed);
    reads();
    assert_eq!(holdings_of(node, &as_of, &Subject::Wallet(TWO)).await[&TOKEN.into()], U256::from(9).into());
    let of_holdings = reads();
    let page = node
        .movements(&as_of, &Cursor::first(&as_of, Some(Subject::Wallet(ONE)), 0, None), 10, &memory())
        .await
        .unwrap();
    assert_eq!((page.movements.iter().map(|row| row.block).collect(), page.next), (vec![70, 9000], None));
    let of_movements = reads();
    assert!(of_holdings < 75 && of_movements < 100, "{of_holdings} and {of_movements} reads");
}

#[tokio::test]
async fn an_undecoded_event_counts_for_the_wallet_in_its_first_topic() {
    let anonymous = json!({"block": 70, "address": STRANGER, "topics": [ONE.into_word()], "data": "0x"});
    let mut world = World::new(1, &format!("{anonymous}\n"), true).await;
    let import = |world: &World, name: &str| {
        world.ledger.apply(Command::ImportFunds([(name.into(), vec![owns(ONE, 0, None)])].into())).unwrap()
    };
    import(&world, "early");
    world.backfill(10).await;
    import(&world, "late");
    world.until_indexed().await;
    for subject in [fund("early"), fund("late"), Subject::Wallet(ONE)] {
        let answer = ready(async || world.nodes[0].holdings(&world.as_of(600, FundsVersion(2)), &subject).await).await;
        assert_eq!(answer.warnings.undecoded.wallet_events, 1, "{subject:?}");
    }
}

/// The wallets' balances of `OTHER_TOKEN` cancel out, and so do the rows in which they join.
#[tokio::test]
async fn the_warnings_of_pages_of_movements_and_of_wallets_add_up() {
    let five = U256::from(5);
    let events = [
        transfer(2, OTHER_TOKEN, ONE, TWO, five),
        transfer(40, TOKEN, STRANGER, ONE, five),
        transfer(40, TOKEN, STRANGER, TWO, five),
        transfer(90, TOKEN, STRANGER, TWO, five),
        transfer(200, OTHER_TOKEN, ONE, TWO, five),
        event(300, TOKEN, STRANGER, TWO, "0x01".into()),
        event(300, OTHER_TOKEN, STRANGER, ONE, "0x01".into()),
    ];
    let mut world = World::new(1, &events.concat(), true).await;
    let funds = [("oak".into(), vec![owns(ONE, 10, None), owns(TWO, 20, None)])];
    world.ledger.apply(Command::ImportFunds(funds.into())).unwrap();
    world.backfill(10).await;
    world.until_indexed().await;
    let (node, as_of) = (&world.nodes[0], at(&world, 600));
    for (token, limit, start) in itertools::iproduct!([None, Some(TOKEN), Some(OTHER_TOKEN)], [1, 2, 3, 100], [0, 15]) {
        let firsts = [
            Cursor::first(&as_of, Some(fund("oak")), start, token.map(Into::into)),
            Cursor::first_by_wallet(&as_of, "oak".into(), token.map(Into::into)),
        ];
        for (is_by_wallet, first) in [false, true].into_iter().zip(firsts) {
            let (mut next, mut sum) = (Some(first), holdings::Warnings::default());
            while let Some(cursor) = next {
                let page = async || match is_by_wallet {
                    true => node.holdings_by_wallet(&as_of, &cursor, limit).await.map(|it| (it.warnings, it.next)),
                    false => node.movements(&as_of, &cursor, limit, &memory()).await.map(|it| (it.warnings, it.next)),
                };
                let (warnings, text) = ready(page).await;
                sum.add(&warnings);
                next = text.map(|text| text.parse().unwrap());
            }
            let (holdings::Warnings { undecoded, unexplained, .. }, tokens) =
                (sum, if token.is_some() { 1 } else { 2 });
            assert_eq!(
                [undecoded.wallet_events, unexplained.wallet_events, undecoded.tokens, unexplained.tokens],
                [2, tokens, tokens, tokens],
                "{token:?} from {start} in pages of {limit}, by wallet: {is_by_wallet}"
            );
        }
    }
}
