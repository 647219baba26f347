//! Files of transactions, prices and excluded tokens, and items in books.

use crate::{
    CASH, GOLD, TWINS, WALLET, amounts, assert_refused, books, books_with, ignoring, naming, token, token_list,
};
use corvid::{Asset, U256};
use import::{Conventions, DateOrder, ImportError, Input, Lists, Options, Unused};
use jiff::{Timestamp, civil::date};
use ledger::{Token, TokenRule};
use reconciliation::transactions::Entry;

fn with_lists<T>(read: impl FnOnce(&Options, Lists) -> T) -> T {
    let mut tokens = token_list();
    tokens.import([(TWINS[1], Token { rule: TokenRule::NonFungible, ..token("ART", 0) })]);
    read(&Options::default(), Lists { funds: &["Yew"], tokens: &tokens, tokens_version: tokens.version })
}

fn entries(file: &str, date_order: Option<DateOrder>) -> Result<Vec<Entry>, ImportError> {
    let conventions =
        Conventions { unit: None, zone: api::parse_zone("Europe/London").unwrap(), date_order, netting: None };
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
        ("2026-06-30 00:00:00", "2026-06-29T23:00:00Z", 86_400.0),
        ("6/30/2026 12:00 AM", "2026-06-29T23:00:00Z", 86_400.0),
        ("2026-06-30T00:00:00.000Z", "2026-06-30T00:00:00Z", 86_400.0),
        ("2026-06-30 00:00:01", "2026-06-29T23:00:01Z", 1.0),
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
        ("debit,credit,direction", &["7,,", ",3,out"]),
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
        ("debit,credit,direction", "7,,out", "is not that of the row's debit"),
        ("debit,credit,direction", ",7,in", "is not that of the row's debit"),
        ("debit,credit,direction", "7,,reversed", "is none of in, out"),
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
        with_lists(|options, lists| {
            import::prices(format!("token;price\n{rows}").as_bytes(), (options, &Unused::default()), None, lists)
        })
    };
    for (rows, price) in [("CASH;1.234\nGOLD;0,5", "1234"), ("CASH;1.234E-05\nGOLD;", "0.00001234"), ("CASH;0", "0")] {
        assert_eq!(prices(rows).unwrap()[&CASH.into()], price.parse().ok());
    }
    assert_eq!(prices("CASH;").unwrap()[&CASH.into()], None);
    assert_refused(prices("CASH;1.234"), 2, "thousands separator");
    assert_refused(prices("CASH;(1)"), 2, "is negative");
    assert_refused(prices("CASH;1\nCASH;1.0\ncash;2"), 4, "another price");
    let listed = excluded(&format!("token,token_id,symbol,reason\n{GOLD},7,CASH,spam\n{CASH},,,"), &ignoring(""));
    assert_eq!(listed.unwrap(), [CASH.into(), Asset::item(GOLD, U256::from(7))]);
}

/// What books with the columns `Address` and `Note`, and any text to ignore as their title, have no use for.
fn unused(options: &Options) -> Unused {
    let title = options.ignore_text.first().cloned().unwrap_or_default();
    books_with(format!("{title}\nfund,token,amount,Address,Note\nYew,CASH,1,,"), options, None).unwrap().left_out.unused
}

/// How many there are.
pub fn prices(file: &(impl AsRef<[u8]> + ?Sized), options: &Options) -> Result<usize, ImportError> {
    let (unused, day) = (unused(&Options { sheet: None, ..options.clone() }), Some(date(2025, 12, 1)));
    with_lists(|_, lists| import::prices(file.as_ref(), (options, &unused), day, lists)).map(|all| all.len())
}

fn excluded(file: &str, options: &Options) -> Result<Vec<Asset>, ImportError> {
    let all = with_lists(|_, lists| import::excluded(file.as_bytes(), (options, &unused(options)), lists))?;
    Ok(std::collections::BTreeSet::from_iter(all).into_iter().collect())
}

#[test]
fn what_is_ignored_in_the_books_is_read_in_the_other_files() {
    let spam = format!("Address,Symbol,Reason\n{WALLET},CASH,An imitation");
    assert_eq!(excluded(&spam, &ignoring("Address")).unwrap(), [import::address(WALLET).unwrap().into()]);
    let of_spam = format!("Address,Symbol,Price\n{WALLET},CASH,0");
    assert_refused(prices(&of_spam, &ignoring("Address")), 2, "but the row's token is");
    let mixed = "token,price,currency,source\nCASH,2,USD,feed\nGOLD,3,EUR,feed";
    assert_refused(prices(mixed, &ignoring("Currency,Source,column 9")), 3, "all prices in one");
    assert_eq!(prices("token,price,source\nCASH,2,feed", &ignoring("Price,Source")), Ok(1));

    let noted = "token,price,note\nCASH,2,per hundredth";
    assert_refused(prices(noted, &ignoring("Note")), 1, "--ignore-columns \"prices:note\"");
    assert_eq!(prices(noted, &ignoring("Note,prices:note")), Ok(1));
    let titled = "In thousands\ntoken,price\nCASH,2";
    assert_refused(prices(titled, &naming("In thousands")), 1, "\"In thousands|prices:In thousands\"");
    assert_eq!(prices(titled, &naming("In thousands|prices:In thousands")), Ok(1));
    assert_eq!(prices(titled, &naming("Books|In thousands")), Ok(1));
}

#[test]
fn a_symbol_excludes_no_token() {
    assert_refused(excluded("Symbol,Reason\nCASH,An imitation", &ignoring("")), 2, "give the address");
    assert_refused(excluded(&format!("Token,Address\n{GOLD},{WALLET}"), &ignoring("")), 2, "but the row's token is");
}

#[test]
fn pence_are_not_pounds() {
    let read = |a: &str, b: &str| prices(&format!("token,price,currency\nCASH,2,{a}\nGOLD,3,{b}"), &ignoring(""));
    for (a, b) in [("GBp", "GBP"), ("gbp", "GBp"), ("USD", "USd")] {
        assert_refused(read(a, b), 3, "all prices in one");
    }
    assert_eq!([read("usd", "USD"), read("Usd", "USD"), read("GBp", "GBp")], [Ok(2), Ok(2), Ok(2)]);
}

#[test]
fn an_id_that_a_tokens_rule_would_drop_is_refused() {
    let ledger = |id| entries(&format!("fund,date,token,token_id,amount\nYew,2026-03-01,ART,{id},1"), None);
    assert_refused(ledger("7"), 2, "keeps only their count");
    assert_eq!(ledger("").unwrap()[0].asset, TWINS[1].into());
    assert_refused(prices("token,token_id,price\nART,,40\nART,9,500000", &ignoring("")), 3, "keeps only their count");
}

#[test]
fn a_price_of_another_day_is_refused_until_its_date_is_ignored() {
    let file = |date: &str| format!("Token;Price Date;Price\nCASH;2025-12-01;2\nGOLD;{date};3\nART;2019-01-01;");
    for date in ["2025-12-01", "1 Dec 2025", "2025-12-01 16:00 UTC", "45992", ""] {
        assert_eq!(prices(&file(date), &ignoring("")), Ok(3), "{date}");
    }
    for date in ["2024-12-01", "2025-11-30", "01/12/2025", "45991", "last week"] {
        assert_refused(prices(&file(date), &ignoring("")), 3, "(--ignore-columns \"prices:Price Date\")");
        assert_eq!(prices(&file(date), &ignoring("prices:Price Date")), Ok(3), "{date}");
    }
}

#[test]
fn a_prices_currency_is_that_of_its_heading_and_has_no_scale() {
    let read =
        |heading: &str, currency: &str| prices(&format!("token;{heading};currency\nCASH;2;{currency}"), &ignoring(""));
    for (heading, currency) in [("Price USD", "EUR"), ("price_eur", "$"), ("Price (GBP)", "GBp"), ("Price $", "€")] {
        assert_refused(read(heading, currency), 2, "is not that of the heading");
    }
    for (heading, currency) in
        [("PriceUSD", "usd"), ("Price EUR", "€"), ("Price ($)", "CAD"), ("Price USD", ""), ("Price", "JPY")]
    {
        assert_eq!(read(heading, currency), Ok(1), "{heading} {currency}");
    }
    for currency in ["kUSD", "USD millions", "EUR x100", "1000 JPY"] {
        assert_refused(read("Price", currency), 2, "a scale");
    }
}

#[test]
fn a_symbol_beside_a_listed_address_is_that_of_the_list() {
    let balances = |symbol: &str| books(format!("fund,contract,symbol,amount\nYew,{CASH},{symbol},1"));
    let ledger =
        |symbol: &str| entries(&format!("fund,date,contract,symbol,amount\nYew,2026-03-01,{CASH},{symbol},1"), None);
    assert_refused(balances("USDC"), 2, "is \"CASH\" in the token list");
    assert_refused(ledger("USDC"), 2, "is \"CASH\" in the token list");
    assert_refused(prices(&format!("address,ticker,price\n{CASH},USDC,1"), &ignoring("")), 2, "in the token list");
    ["cash", "'CASH", "-", ""].into_iter().for_each(|symbol| assert_eq!(amounts(balances(symbol)), ["1"]));
    assert_eq!(amounts(books(format!("fund,contract,symbol,amount\nYew,{WALLET},USDC,1"))), ["1"]);
}

#[test]
fn the_rows_of_a_fund_that_is_not_asked_about_decide_nothing() {
    let of_yew = Options { fund: Some("Yew".into()), ..Options::default() };
    let read = |rows: &str, unit| books_with(format!("fund;token;amount\n{rows}"), &of_yew, unit);
    let in_tokens = Some(import::Unit::Tokens);
    for others in ["Oak I;CASH;70,5", "Elm;CASH;70,5", "Elm;CASH;70,5\nTotal;;72,00"] {
        assert_refused(read(&format!("Yew;CASH;1,500\n{others}"), in_tokens), 2, "a decimal mark");
    }
    let mixed = read("Yew;CASH;1,500\nYew;GOLD;0.5\nElm;LEAD;1,500\nElm;TIN;0,5\nTotal;;1502.5", in_tokens).unwrap();
    assert_eq!(Vec::from_iter(mixed.left_out.unlisted_funds.clone()), [("Elm".into(), 4)]);
    assert_eq!(amounts(Ok(mixed)), ["1500000000", "500000000000000000"]);
    assert_eq!(amounts(read("Oak I;CASH;0.5\nYew;CASH;7", None)), ["7"]);
    assert_refused(read("Yew;CASH;7\nOak I;CASH;1\nTotal;;7", None), 4, "add up to 8");

    let conventions = Conventions { unit: None, zone: jiff::tz::TimeZone::UTC, date_order: None, netting: None };
    let ledger = Input::Memory(b"fund,date,token,amount\nYew,03/04/2025,CASH,1\nElm,25/04/2025,CASH,1");
    assert_refused(
        with_lists(|_, lists| import::transactions(ledger, &of_yew, &conventions, lists)),
        2,
        "--date-order",
    );
}
