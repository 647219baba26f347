//! Books against a fund whose history is worked out by hand.

use crate::cases::{ONE, OTHER_TOKEN, STRANGER, TOKEN, TWICE_THE_LARGEST, TWO, at, oak};
use crate::{memory, ready};
use alloy_primitives::{Address, U256};
use holdings::{Books, BreakKind, HoldingsError};
use ledger::FundsVersion;
use serde_json::json;
use std::collections::BTreeSet;

#[tokio::test]
async fn reconciliation_lists_every_break() {
    let world = oak().await;
    let (node, as_of) = (&world.nodes[1], at(&world, 600));
    let books = |fund: &str, rows: &[(Address, u64)]| Books {
        funds: [(fund.into(), rows.iter().map(|&(token, amount)| (token, U256::from(amount).into())).collect())].into(),
    };
    let rows = [(ONE, 7), (TWO, 0), (TOKEN, 34)];
    let report = ready(async || node.reconcile(&as_of, books("oak", &rows), &memory()).await).await;
    let breaks: Vec<_> = report.breaks.iter().map(|row| (row.token, row.kind, row.difference.to_string())).collect();
    let expected = [
        (ONE, BreakKind::OnlyInBooks, "7".into()),
        (TOKEN, BreakKind::Differs, "1".into()),
        (OTHER_TOKEN, BreakKind::OnlyOnChain, format!("-{TWICE_THE_LARGEST}")),
    ];
    assert_eq!((&breaks[..], report.matched, report.not_in_books), (&expected[..], 1, vec!["yew".to_owned()]));

    let only_yew = ready(async || node.reconcile(&as_of, books("yew", &[]), &memory()).await).await;
    assert_eq!(only_yew.breaks.iter().map(|row| row.chain.to_string()).collect::<Vec<_>>(), ["65"]);
    let unknown = node.reconcile(&as_of, books("ash", &[(TOKEN, 1)]), &memory()).await;
    assert_eq!(unknown, Err(HoldingsError::UnknownFund { name: "ash".into(), version: FundsVersion(1) }));
}

#[tokio::test]
async fn an_entry_in_a_wallet_that_the_fund_does_not_own_at_the_block_is_a_break() {
    let world = oak().await;
    let view = world.view();
    let (_, holds) = view.funds.get("oak", view.funds.version).unwrap();
    let lists = import::Lists { funds: &["oak"], tokens: &view.tokens, tokens_version: view.tokens.version };
    let wallets = BTreeSet::from_iter(holds.iter().map(|hold| hold.wallet).chain([STRANGER]));
    let rows: String = wallets.iter().map(|wallet| format!("oak,{wallet},{TOKEN},1\n")).collect();
    let file = format!("fund,wallet,token,amount\n{rows}oak,{STRANGER},{ONE},0");
    let books = import::books(file.as_bytes(), &import::Options::default(), None, lists).unwrap().books;
    let edges = holds.iter().flat_map(|hold| [Some(hold.from_block), hold.to_block]).flatten();
    for block in edges.flat_map(|edge| [edge.saturating_sub(1), edge]).filter(|&block| block < world.end()) {
        let as_of = at(&world, block);
        let report = ready(async || world.nodes[1].reconcile(&as_of, books.clone(), &memory()).await).await;
        let (owned, others): (Vec<Address>, Vec<_>) =
            wallets.iter().partition(|&&wallet| holds.iter().any(|it| it.wallet == wallet && it.covers(block)));
        let found = report.breaks.iter().filter(|row| row.kind == BreakKind::WalletNotOwned);
        let found =
            Vec::from_iter(found.map(|row| (row.token, *row.wallet.as_deref().unwrap(), row.difference.to_string())));
        let expected =
            [(ONE, STRANGER, "0".into())].into_iter().chain(others.iter().map(|&it| (TOKEN, it, "1".into())));
        assert_eq!(found, Vec::from_iter(expected), "at block {block}");
        let compared = Vec::from_iter(books.compared(&as_of).map(|(_, it)| (it.asset.token, it.amount.to_string())));
        assert_eq!(compared, Vec::from_iter((!owned.is_empty()).then(|| (TOKEN, owned.len().to_string()))));
    }
}

#[tokio::test]
async fn breaks_are_charged_as_they_are_found() {
    let (world, budget) = (oak().await, admission::Budget::new("memory", 1 << 20));
    let reconcile = async |lines: u32, memory: &admission::Account| {
        let rows = (1..=lines).map(|nth| (Address::left_padding_from(&nth.to_be_bytes()), U256::ONE.into())).collect();
        world.nodes[0].reconcile(&at(&world, 600), Books { funds: [("yew".into(), rows)].into() }, memory).await
    };
    let first = budget.account("ann").for_request();
    let breaks = ready(async || reconcile(2000, &first).await).await.breaks;
    assert!(first.used() >= size_of_val(&*breaks) + json!(breaks).to_string().len());
    let second = budget.account("ann").for_request();
    assert!(matches!(reconcile(2000, &second).await, Err(HoldingsError::Busy(_))));
    drop(first);
    assert_eq!(second.used(), 0);
    assert!(matches!(reconcile(10_000, &second).await, Err(HoldingsError::Limit(_))));
    assert_eq!(reconcile(2000, &second).await.unwrap().breaks, breaks);
    drop(second);

    // Books are gone before the JSON is made, so only the larger of the two counts.
    let with_books = budget.account("ann").for_request();
    with_books.take(400 << 10);
    assert_eq!(reconcile(2000, &with_books).await.unwrap().breaks, breaks);
    with_books.give_back(with_books.used() - (700 << 10));
    assert!(matches!(reconcile(2000, &with_books).await, Err(HoldingsError::Limit(_))));
    assert_eq!(with_books.used(), 700 << 10);
}
