//! What questions about a busy account read, and that its saved sums are checked.

use super::chain::Segment;
use super::*;
use segment::{Irregular, Item, Transfer, Transfers};

const BLOCKS: u64 = 200_000;

/// In each block the first account passes an amount of one of 100 tokens. It also gets an item, or gives the last one away.
fn chain() -> Chain {
    let dice = &mut Dice(1);
    let [accounts, tokens] = [2, 100].map(|len| Vec::from_iter((0..len).map(|_| dice.address())));
    let mut page = Transfers { contracts: tokens.clone(), accounts: accounts.clone(), ..Transfers::default() };
    for block in 0..BLOCKS {
        let (position, side) = (Position { block, tx_index: 0, event_index: 0 }, block as u32 % 2);
        let (token, amount, id) = (dice.below(100) as u32, U256::from(dice.below(1 << 60)), U256::from(block / 2));
        page.rows.push(Transfer { position, token, sender: side, recipient: 1 - side, amount });
        page.irregular.push(Irregular {
            position: Position { event_index: 1, ..position },
            contract: tokens[0],
            form: Form::IndexedTransfer,
            is_of_token: true,
            movement: Some((accounts[1 - side as usize], accounts[side as usize], id)),
            names: 0..0,
            items: page.items.len()..page.items.len() + 1,
        });
        page.items.push(Item { id, amount: U256::ZERO });
    }
    let (mut contracts, span) = (Contracts::default(), Span::new(0, BLOCKS));
    contracts.extend(tokens.iter().copied());
    Chain {
        accounts,
        tokens,
        segments: vec![Segment { span, pages: vec![page], contracts: contracts.clone() }],
        contracts,
        span,
    }
}

#[test]
fn a_question_reads_a_small_part_of_a_busy_account() {
    let chain = chain();
    let (run, account) = (Run::build(&chain, &[0], Family::Balances, 0), chain.accounts[0]);
    let all_legs = legs_of(&chain.segments[0].pages, Family::Balances);
    let legs = Vec::from_iter(all_legs.iter().filter(|it| it.0 == account).map(|it| it.1));
    let net = Want {
        span: Span::new(0, BLOCKS),
        detail: Detail::Net,
        tokens: TokenRange::ALL,
        only: None,
        only_names: false,
    };
    let (middle, all) = (Span::new(5001, BLOCKS - 5000), Detail::Legs { at_least: u64::MAX });
    let last = chain.tokens[1..].iter().copied().max_by_key(|it| it[0].abs_diff(chain.tokens[0][0])).unwrap();
    for (want, percent) in [
        (net.clone(), 25),
        (Want { span: middle, ..net.clone() }, 50),
        (
            Want {
                span: middle,
                detail: Detail::Totals,
                tokens: TokenRange::WITHOUT_ITEMS,
                only: None,
                only_names: false,
            },
            50,
        ),
        (Want { span: middle, detail: Detail::Legs { at_least: 100 }, ..net.clone() }, 10),
        (Want { detail: all, only: Some(vec![last]), ..net.clone() }, 10),
    ] {
        run.shelf.1.store(0, Ordering::Relaxed);
        let slices = run.slices(&[account], &want).unwrap();
        let read = run.shelf.1.load(Ordering::Relaxed);
        assert!(100 * read < percent * run.listed[0].bytes / 2, "{read} of {} bytes for {want:?}", run.listed[0].bytes);
        check_ends(&slices, &all_legs, &want);
        compare(&[&slices[0].1], &legs, &want, &chain.contracts);
    }
}

#[test]
fn a_wrong_bit_in_saved_sums_or_marks_is_found() {
    let chain = chain();
    let run = Run::build(&chain, &[0], Family::Balances, 0);
    let (shard, dice) = (&run.shelf.0[0], &mut Dice(2));
    let lanes = lanes::Table::read(&shard[shard::BUSY_HEAD..]).unwrap().lanes;
    let [plain, items] =
        [0, 1].map(|stream| lanes.iter().find(|it| it.stream == stream && !it.sums.is_empty()).unwrap());
    for range in [&plain.sums, &plain.marks, &items.sums].into_iter().cycle().take(45) {
        let (mut bytes, at) = (shard.to_vec(), range.start + dice.below(range.end - range.start));
        bytes[shard::BUSY_HEAD + at as usize] ^= 1 << dice.below(8);
        let facts = block_on(run.files.facts(&run.listed[0])).unwrap();
        let [wrong, right] = [&bytes.into(), shard].map(|it| check::read_back(it, &facts, &chain.contracts));
        assert!(wrong != right, "byte {at} of {range:?}");
    }
}

#[test]
fn an_account_whose_lanes_are_shared_among_threads_keeps_every_leg_through_a_merge() {
    let mut chain = chain();
    let Segment { mut pages, contracts, .. } = chain.segments.remove(0);
    let page = pages.remove(0);
    // The two runs take turns, with 20,000 blocks each.
    let segment = |span: Span| {
        let rows = page.rows[span.start as usize..span.end as usize].to_vec();
        let irregular = page.irregular[span.start as usize..span.end as usize].to_vec();
        let (contracts, accounts, items) = (page.contracts.clone(), page.accounts.clone(), page.items.clone());
        vec![Transfers { rows, irregular, contracts, accounts, items, ..Transfers::default() }]
    };
    let spans = (0..BLOCKS).step_by(20_000).map(|start| Span::new(start, start + 20_000));
    chain.segments = spans.map(|span| Segment { span, pages: segment(span), contracts: contracts.clone() }).collect();
    let turns = |first| Vec::from_iter((first..chain.segments.len()).step_by(2));
    let inputs = [0, 1].map(|first| Run::build(&chain, &turns(first), Family::Balances, 0));
    let (merged, _) = Run::merge(&inputs, 0, &chain.contracts);
    let whole = Run::build(&chain, &Vec::from_iter(0..chain.segments.len()), Family::Balances, 0);
    let table = lanes::Table::read(&merged.shelf.0[0][shard::BUSY_HEAD..]).unwrap();
    assert!(table.lanes.iter().map(|it| it.list.end - it.list.start).sum::<u64>() > lanes::PARALLEL_BYTES as u64);
    assert!(merged.shelf.0 == whole.shelf.0);
    merged.check(&chain, Family::Balances, &mut Dice(3));
}
