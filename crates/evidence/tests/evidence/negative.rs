//! A negative balance is warned of whether or not its file marks it, and the marks cannot lie.

use crate::world::{BOUND, FUND, GOLD, WORLD, amount, file, holdings, reconciliation, statement};
use corvid::{Address, Height};
use evidence::{Answer, Draft, Line, Preparation, Report, Wallet, verify};

/// A file, and how many negative balances it is accepted with. `None` if it is rejected.
pub type Case = (&'static str, Vec<u8>, Option<u64>);

/// The second row of each of the world's answers is negative.
fn marked(mut answer: Answer, nth: usize, count: Option<u64>) -> Draft {
    match &mut answer {
        Answer::Holdings { rows } => rows[nth].negative = true,
        Answer::Statement { rows, .. } => rows[nth].negative = true,
        Answer::Reconciliation { rows, .. } => rows[nth].negative = true,
        Answer::Transactions(_) => unreachable!(),
    }
    counting(WORLD.certificate(answer), count)
}

fn counting(draft: Draft, negative_balances: Option<u64>) -> Draft {
    Draft { report: draft.report.map(|report| Report { negative_balances, ..report }), ..draft }
}

fn judging_wallets(draft: Draft) -> Draft {
    Draft { report: draft.report.map(|report| Report { judges_wallets: true, ..report }), ..draft }
}

fn with_zero_address(mut draft: Draft, from_block: Height, to_block: Option<Height>) -> Draft {
    draft.report.as_mut().unwrap().funds[0].wallets.insert(0, Wallet { wallet: Address::ZERO, from_block, to_block });
    draft
}

/// A statement from block 100 with this opening balance, and these that joined and left. It closes at 5.
fn line([opening, joined, left]: [i32; 3]) -> Draft {
    let [opening, joined, left, inflow, closing] =
        [opening, joined, left, 5 - opening - joined + left, 5].map(|it| amount(&it.to_string()));
    let rows = vec![Line { token: GOLD, opening, joined, left, inflow, closing, ..Line::default() }];
    WORLD.certificate(Answer::Statement { from_block: 100, rows })
}

/// Books that agree with one negative balance, and differ from another.
fn booked_below_zero() -> Draft {
    let mut answer = reconciliation();
    let Answer::Reconciliation { books, .. } = &mut answer else { unreachable!() };
    assert_eq!(books[0].fund, FUND);
    books.iter_mut().for_each(|entry| entry.amount = amount("-1"));
    WORLD.certificate(answer)
}

pub fn cases() -> Vec<Case> {
    let mut cases = Vec::new();
    for answer in [holdings, statement, reconciliation] {
        let (unmarked, has_all_rows) = (|| WORLD.certificate(answer()), answer() != reconciliation());
        cases.extend([
            ("as 0.6.0 made it", unmarked(), Some(1)),
            ("marked", marked(answer(), 1, Some(1)), Some(1)),
            ("the wrong row is marked", marked(answer(), 0, Some(1)), None),
            ("marked and not counted", marked(answer(), 1, None), None),
            ("counted and not marked", counting(unmarked(), Some(1)), None),
            ("a count of none", counting(unmarked(), Some(0)), None),
            ("more than its rows", marked(answer(), 1, Some(3)), (!has_all_rows).then_some(3)),
            ("wallets cancel out", judging_wallets(marked(answer(), 1, Some(3))), Some(3)),
            ("a wallet is marked", judging_wallets(with_zero_address(marked(answer(), 1, Some(1)), 0, None)), Some(1)),
            ("a wallet's mark for the sum's", judging_wallets(marked(answer(), 0, Some(2))), None),
            ("wallets are judged and none is counted", judging_wallets(unmarked()), None),
            ("with the zero address", with_zero_address(unmarked(), 0, None), Some(0)),
            ("marked with the zero address", with_zero_address(marked(answer(), 1, Some(1)), 0, None), None),
            ("the zero address has left", with_zero_address(unmarked(), 0, Some(BOUND)), Some(1)),
            ("the zero address joins later", with_zero_address(unmarked(), BOUND + 1, None), Some(1)),
        ]);
    }
    cases.extend([
        ("a sound line", line([1, 1, 1]), Some(0)),
        ("a negative opening", line([-1, 0, 0]), Some(1)),
        ("a wallet joins below zero", line([0, -1, 0]), Some(1)),
        ("a wallet leaves below zero", line([0, 0, -1]), Some(1)),
        ("the zero address leaves", with_zero_address(line([-1, 0, -1]), 0, Some(100)), Some(0)),
        ("it left before the opening", with_zero_address(line([-1, 0, 0]), 0, Some(99)), Some(1)),
        ("it joins after the opening", with_zero_address(line([-1, 0, 0]), 100, None), Some(1)),
        ("books that agree below zero", booked_below_zero(), Some(2)),
    ]);
    cases.into_iter().map(|(what, draft, count)| (what, file(draft), count)).collect()
}

#[test]
fn a_negative_balance_is_warned_of_with_or_without_its_mark_and_a_false_mark_is_rejected() {
    for (nth, (what, file, expected)) in cases().into_iter().enumerate() {
        let found = verify(&file, &WORLD.keys()).map(|signed| {
            let verdict = signed.verdict(None);
            let counts = verdict.warnings.iter().filter_map(|line| line.strip_prefix("Negative balances: "));
            let count = counts.map(|rest| rest.split('.').next().unwrap().parse::<u64>().unwrap()).sum();
            let page = signed.page(&verdict, &Preparation::default());
            assert_eq!(page.matches("(negative balance)").count(), usize::from(count > 0), "{nth}: {what}");
            count
        });
        assert_eq!(found.as_ref().ok(), expected.as_ref(), "{nth}: {what}: {found:?}");
    }
}

#[test]
fn only_a_file_that_counts_negative_balances_needs_the_fourth_format() {
    for (draft, format) in [(WORLD.certificate(holdings()), "v1"), (marked(holdings(), 1, Some(1)), "v4")] {
        assert!(String::from_utf8(file(draft)).unwrap().contains(&format!("ledgerproof-evidence-{format}")));
    }
}
