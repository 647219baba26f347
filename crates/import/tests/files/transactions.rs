//! Files of transactions, prices and excluded tokens, and items in books.

use crate::{CASH, GOLD, amounts, assert_refused, books, ignoring, token_list};
use corvid::{Asset, U256};
use import::{Conventions, DateOrder, ImportError, Input, Lists, Options};
use jiff::{Timestamp, civil::date};
use reconciliation::transactions::Entry;

fn with_lists<T>(read: impl FnOnce(&Options, Lists) -> T) -> T {
    let tokens = token_list();
    read(&Options::default(), Lists { funds: &["Yew"], tokens: &tokens, tokens_version: tokens.version })
}

fn entries(file: &str, date_order: Option<DateOrder>) -> Result<Vec<Entry>, ImportError> {
    let conventions = Conventions { unit: None, zone: api::parse_zone("Europe/London").unwrap(), date_order };
    let read =
        with_lists(|options, lists| import::transactions(Input::Memory(file.as_bytes()), options, &conventions, lists));
    Ok(read?.funds.remove("Yew").unwrap())
}

fn dated(dates: &[&str], order: Option<DateOrder>) -> Result<Vec<Entry>, ImportError> {
    entries(
        &dates.iter().fold("fund;date;token;amount".into(), |file, date| format!("{file}\nYew;{date};CASH;1")),
        order,
    )
}

fn signed(headings: &str, rows: &[&str]) -> Result<Vec<String>, ImportError> {
    let line = |row: &&str| {
        row.strip_prefix('=').map_or(format!("\nYew,2026-03-01,CASH,{row}"), |sums| format!("\nTotal,,,{sums}"))
    };
    let file = format!("fund,date,token,{headings}{}", String::from_iter(rows.iter().map(line)));
    Ok(entries(&file, None)?.iter().map(|entry| entry.amount.to_string()).collect())
}

#[test]
fn a_date_stands_for_all_the_moments_that_it_could_mean() {
    for (text, first, seconds) in [
        ("2026-06-30", "2026-06-29T23:00:00Z", 86_400.0),
        ("2026-03-29", "2026-03-29T00:00:00Z", 82_800.0),
        ("2026-06-30Z", "2026-06-30T00:00:00Z", 86_400.0),
        ("2026-06-30-05:00", "2026-06-30T05:00:00Z", 86_400.0),
        ("20260130", "2026-01-30T00:00:00Z", 86_400.0),
        ("30-Jan-26", "2026-01-30T00:00:00Z", 86_400.0),
        ("January 3, 2026", "2026-01-03T00:00:00Z", 86_400.0),
        ("30.01.2026 17:30", "2026-01-30T17:30:00Z", 60.0),
        ("1/30/2026 12:30:05 AM", "2026-01-30T00:30:05Z", 1.0),
        ("2026-06-30 17:30:05 UTC", "2026-06-30T17:30:05Z", 1.0),
        ("2026-06-30T17:30:05.25+02:00[Europe/Paris]", "2026-06-30T15:30:05.25Z", 0.01),
        ("2026-06-30 17:30:05.123456+00", "2026-06-30T17:30:05.123Z", 0.001),
        ("2026-10-25 01:30", "2026-10-25T00:30:00Z", 3660.0),
    ] {
        let when = dated(&[text], None).unwrap()[0].when;
        let start = Timestamp::from_millisecond(when.first as i64).unwrap().to_string();
        assert_eq!((&*start, (when.last + 1 - when.first) as f64 / 1000.0), (first, seconds), "{text}");
    }
    for text in ["46022", "2026-02-30", "2026-06-30 25:00", "2026-06-30 Mars", "é", "2026-06"] {
        assert_refused(dated(&[text], None), 2, "is not a date");
    }
}

#[test]
fn the_order_of_day_and_month_is_shown_by_the_file_or_stated() {
    let first = |dates: &[&str], order| dated(dates, order).map(|all| all[0].date);
    assert_eq!(first(&["01/02/2026", "13/02/2026"], None), Ok(date(2026, 2, 1)));
    assert_eq!(first(&["01/02/2026", "02/13/2026"], None), Ok(date(2026, 1, 2)));
    assert_eq!(first(&["01/02/26"], Some(DateOrder::Mdy)), Ok(date(2026, 1, 2)));
    for dates in [&["01/02/2026"][..], &["13/02/2026", "02/13/2026"], &["26/02/13"]] {
        assert_refused(first(dates, None), 2, "--date-order");
    }
    assert_refused(first(&["13/02/2026"], Some(DateOrder::Mdy)), 2, "in the other order");
    let is_year_end = |text| import::may_be_day(text, date(2025, 12, 31));
    assert!(["46022", "12/31/2025", "31.12.25", "31-Dec-25", "2025-12-31 00:00:00"].into_iter().all(is_year_end));
    assert!(!["46021", "12/30/2025", "2025-12-31+09:00"].into_iter().any(is_year_end));
}

#[test]
fn a_sign_may_be_written_in_several_ways_but_not_in_two_that_differ() {
    for (headings, rows) in [
        ("amount", &["7", "(3)", "=4"][..]),
        ("amount", &["+7", "3-"]),
        ("Debit,Credit", &["7,", "-,3", "=7,3"]),
        ("In,Out,amount", &["7,0,7", "0,3,-3"]),
        ("In,Out,amount", &["7,3,4"]),
        ("amount,direction", &["7,IN", "3,Withdrawal"]),
    ] {
        assert_eq!(signed(headings, rows).unwrap(), ["7", "-3"], "{headings}");
    }
    assert_eq!(signed("debit,credit", &["1.50,", ",\"1,000.00\""]).unwrap(), ["1500000", "-1000000000"]);
    for (headings, row, cause) in [
        ("debit,credit", ",(3)", "could be a reversal"),
        ("debit,credit", "1,100", "split at its comma"),
        ("debit,credit", ",", "no amount"),
        ("debit,credit,amount", "7,,-7", "debit less its credit"),
        ("amount,direction", "-3,out", "sign beside its direction"),
        ("amount,direction", "3,", "direction is empty"),
        ("amount,hash", "3,0x12…ef", "is not a hash"),
    ] {
        assert_refused(signed(headings, &[row]), 2, cause);
    }
    assert_refused(signed("debit,credit", &["7,", ",3", "=7,4"]), 4, "add up to 3");
}

#[test]
fn a_small_amount_may_have_an_exponent() {
    let rows = ["5E-6", "-1.25e-04", "0E-8", "(5E-001)", "2.500", "=1.99988"];
    assert_eq!(signed("amount", &rows).unwrap(), ["5", "-125", "0", "-500000", "2500000"]);
    assert_eq!(amounts(books("fund;token;amount\nYew;CASH;1,250\nYew;GOLD;1,5E-17")), ["1250000", "15"]);
    assert_refused(signed("amount", &["5E-7"]), 2, "more decimal places");
    for large in ["1.2E+21", "5E-0", "125E-1"] {
        assert_refused(signed("amount", &[large]), 2, "rounded by a spreadsheet");
    }
}

#[test]
fn items_are_counted_whatever_the_unit() {
    let file = "fund,token,token_id,amount\nYew,GOLD,10,530\nYew,GOLD,0x9,1\nYew,CASH,,2.5";
    assert_eq!(amounts(books(file)), ["2500000", "1", "530"]);
    assert_refused(books(format!("{file}\nYew,GOLD,9,1")), 5, "item 9 of token");
    assert_refused(books(format!("{file}\nYew,GOLD,8,0.5")), 5, "count of items");
    assert_refused(books(format!("{file}\nYew,GOLD,1.2E+30,1")), 5, "rounded by a spreadsheet");
    assert_eq!(signed("amount,token_id", &["0.5,", "-1,100"]).unwrap(), ["500000", "-1"]);
}

#[test]
fn prices_and_exclusions_are_read_exactly_or_refused() {
    let prices = |rows: &str| {
        with_lists(|options, lists| import::prices(format!("token;price\n{rows}").as_bytes(), options, lists))
    };
    for (rows, price) in [("CASH;1.234\nGOLD;0,5", "1234"), ("CASH;1.234E-05\nGOLD;", "0.00001234"), ("CASH;0", "0")] {
        assert_eq!(prices(rows).unwrap()[&CASH.into()].to_string(), price);
    }
    assert!(prices("CASH;").unwrap().is_empty());
    assert_refused(prices("CASH;1.234"), 2, "thousands separator");
    assert_refused(prices("CASH;(1)"), 2, "is negative");
    assert_refused(prices("CASH;1\nCASH;1.0\ncash;2"), 4, "another price");
    let beside_books =
        |file: &str| with_lists(|_, lists| import::prices(file.as_bytes(), &ignoring("Price,Source"), lists));
    assert_eq!(beside_books("token,price,source\nCASH,2,feed").unwrap().len(), 1);
    assert_refused(beside_books("token,price,currency\nCASH,2,USD\nGOLD,3,EUR"), 3, "all prices in one");
    let file = format!("token,token_id,symbol,reason\n{GOLD},7,CASH,spam\nCASH,,,");
    let excluded = with_lists(|options, lists| import::excluded(file.as_bytes(), options, lists)).unwrap();
    assert_eq!(excluded, [Asset::item(GOLD, U256::from(7)), CASH.into()].into_iter().collect());
}
