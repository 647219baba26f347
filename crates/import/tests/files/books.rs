//! What a books file means: its unit, names, wallets, totals and date.

use crate::{CASH, CHECKSUMMED, GOLD, TWINS, WALLET, amounts, assert_refused, books, books_with, token, token_list};
use corvid::{Address, Asset};
use holdings::{Amount, Break, BreakKind, Holding, Label};
use import::{BooksFile, ImportError, Lists, Options, Unit, UnitCheck};
use proptest::prelude::*;

/// A fund's books with these amounts of `CASH` and of `GOLD`.
fn pair(cash: &str, gold: &str, unit: Option<Unit>) -> Result<BooksFile, ImportError> {
    books_with(format!("fund;token;amount\nYew;CASH;{cash}\nYew;GOLD;{gold}"), &Options::default(), unit)
}

#[test]
fn whole_tokens_are_taken_exactly() {
    let tokens = Some(Unit::Tokens);
    assert_eq!(amounts(pair("2500.00", "1", tokens)), ["2500000000", "1000000000000000000"]);
    assert_eq!(
        amounts(pair("(0.000001)", "123456789.123456789123456789", tokens)),
        ["-1", "123456789123456789123456789"]
    );
    assert_eq!(amounts(pair("1.500000000", ".5", tokens)), ["1500000", "500000000000000000"]);
    assert_refused(pair("1.0000001", "1", tokens), 2, "more decimal places than the token's 6");
    assert_refused(pair("1", &"9".repeat(78), tokens), 3, "more than 95 digits");
    let unlisted =
        |amount| books_with(format!("fund,token,amount\nYew,{WALLET},{amount}"), &Options::default(), tokens);
    assert_refused(unlisted("5"), 2, "are unknown");
    assert_eq!(amounts(unlisted("0.00")), ["0"]);
}

#[test]
fn a_unit_is_assumed_only_where_every_amount_shows_it() {
    for (cash, gold, unit, expected) in [
        ("2500", "0.00", Unit::Base, ["2500", "0"]),
        ("17.25", "0", Unit::Tokens, ["17250000", "0"]),
        ("2500.00", "0.5", Unit::Tokens, ["2500000000", "500000000000000000"]),
    ] {
        assert_eq!(pair(cash, gold, None).unwrap().assumed_unit, Some(unit));
        assert_eq!(amounts(pair(cash, gold, None)), expected);
    }
    assert_refused(pair("50000.00", "1.0", None), 2, "--unit tokens");
    assert_refused(pair("2500000000", "17.25", None), 3, "unit in doubt");
    assert_refused(pair("17.25", "2500", None), 2, "unit in doubt");
    let base = Some(Unit::Base);
    assert_eq!(amounts(pair("50000.00", "1.0", base)), ["50000", "1"]);
    assert_eq!(pair("1", "1", base).unwrap().assumed_unit, None);
    assert_refused(pair("17.25", "1", base), 2, "has a fraction");
    assert_refused(pair("20363694173179212.0", "1", base), 2, "may be rounded");
}

#[test]
fn the_decimal_mark_is_the_one_that_the_file_shows() {
    for (cash, gold, expected) in [
        ("1.234", "0.5", "1234000"),
        ("1.234", "0,5", "1234000000"),
        ("1,234", "1,000,000", "1234000000"),
        ("1,234", "1.000,5", "1234000"),
        ("1 234,5", "1", "1234500000"),
        ("1,234.567", "1", "1234567000"),
    ] {
        assert_eq!(amounts(pair(cash, gold, Some(Unit::Tokens)))[0], expected, "{cash} beside {gold}");
    }
    assert_refused(pair("1.234", "5.678", Some(Unit::Tokens)), 2, "decimal mark or a thousands separator");
    assert_refused(books("fund;token;amount\nA;CASH;1.234\nB;CASH;0.5\nC;CASH;0,5"), 2, "or a thousands separator");
}

proptest! {
    #[test]
    fn any_amount_comes_back_from_whole_tokens(units: i128, style in 0..4usize) {
        let (mark, separator) = [(".", ""), (",", "."), (".", ","), (",", "\u{202f}")][style];
        let digits = format!("{:019}", units.unsigned_abs());
        let (whole, fraction) = digits.split_at(digits.len() - 18);
        let groups: Vec<_> = whole.as_bytes().rchunks(3).rev().map(String::from_utf8_lossy).collect();
        let text = format!("{}{}{mark}{fraction}", if units < 0 { "-" } else { "" }, groups.join(separator));
        prop_assert_eq!(&amounts(pair("0", &text, Some(Unit::Tokens)))[1], &units.to_string());
    }
}

#[test]
fn an_assumed_unit_is_refused_if_the_chain_agrees_better_with_the_other() {
    let judge = |cash: &str, gold: &str, chain: [&str; 2]| {
        let file = pair(cash, gold, None).unwrap();
        let compare = |(((asset, books), chain), decimals): (((Asset, Amount), &str), u8)| {
            let label = Label { decimals: Some(decimals), ..Label::default() };
            let held = Holding { token: asset.token, token_id: None, amount: chain.parse().unwrap(), label };
            (books != held.amount).then(|| Break::new("Yew".into(), BreakKind::Differs, None, books, held))
        };
        let breaks: Vec<_> = file.books.funds["Yew"].totals().zip(chain).zip([6, 18]).filter_map(compare).collect();
        UnitCheck::new(file.assumed_unit.unwrap(), &file.books).judge(breaks.iter())
    };
    for chain in ["2500000000", "2500999999", "2499500000"] {
        assert_refused(judge("2500", "0", [chain, "0"]), None, "if they are whole tokens");
    }
    assert_refused(judge("2500.0", "0.5", ["2500", "1"]), None, "if they are base units");
    // True breaks, and one row in the wrong unit beside a right one.
    assert_eq!(judge("2500", "1", ["2501000000", "2"]), Ok(()));
    assert_eq!(judge("2500", "7", ["2500000000", "7"]), Ok(()));
}

#[test]
fn usual_headings_and_listed_symbols_equal_the_clean_file() {
    let expected = books(format!("fund,token,amount\nOak I,{CASH},5\nOak I,{GOLD},7"));
    for form in [
        format!("Fund Name,Token Address,Balance\nOak I,{CASH},5\nOak I,{GOLD},7"),
        "fund,token,amount\nOak I,GOLD,7\nOak I,cash,5".into(),
        "Fund,Symbol,Quantity\nOak\u{a0}I,CASH,5\nOAK I\u{200b},GOLD,7".into(),
        format!("fund,Token,Contract,amount,decimals\nOak I,CASH,{CASH},5,6\nOak I,Gold,{GOLD},7,"),
    ] {
        assert_eq!(books(&form), expected, "{form}");
    }
    let unregistered = books("fund,token,amount\nAsh\u{a0}I,CASH,5\nash i,GOLD,7").unwrap().books;
    assert_eq!(unregistered.funds.keys().collect::<Vec<_>>(), ["Ash I"]);
    assert_refused(books("fund,token,amount\nYew,TWIN,1"), 2, &format!("{:#x} or {:#x}", TWINS[0], TWINS[1]));
    assert_refused(books("fund,token,amount\nYew,LEAD,1"), 2, "neither an address nor a symbol");
    assert_refused(books(format!("fund,token,amount\nYew,CASH,1\nyew,{CASH},1")), 3, "on line 2 too");
    assert_refused(books("fund,token,amount\nYew,CASH,1\nYew,CASH,1"), 3, "give each its token_id");
    assert_refused(books(format!("fund,token,symbol,amount\nYew,{CASH},GOLD,1")), 2, "but the row's token is");
    assert_refused(books("fund,token,amount,decimals\nYew,CASH,1,18"), 2, "is 6 in the token list");
    assert_refused(books("fund,token,amount,Balance\nYew,CASH,1,2"), 1, "two columns are named amount");
}

#[test]
fn symbols_and_decimals_are_those_of_the_version_asked_for() {
    let mut tokens = token_list();
    let before = tokens.version;
    let after = tokens.import([(CASH, token("COIN", 2))]);
    let read = |symbol: &str, tokens_version| {
        let lists = Lists { funds: &[], tokens: &tokens, tokens_version };
        import::books(format!("fund,token,amount\nA,{symbol},1.5").as_bytes(), &Options::default(), None, lists)
    };
    assert_eq!([amounts(read("CASH", before)), amounts(read("COIN", after))], [["1500000"], ["150"]]);
    assert_refused(read("COIN", before), 2, "neither an address nor a symbol");
    assert_refused(read("CASH", after), 2, "neither an address nor a symbol");
}

#[test]
fn the_rows_of_different_wallets_are_added_up() {
    let read = |first: &str, second: &str, amount: &str| {
        books(format!(
            "fund,wallet,token,amount\nYew,{first},CASH,{amount}\nYew,{first},GOLD,1\nYew,{second},CASH,{amount}"
        ))
    };
    let other = &Address::repeat_byte(1).to_string();
    assert_eq!(amounts(read(WALLET, other, "21")), ["42", "1"]);
    for (first, second) in [(WALLET, CHECKSUMMED), (WALLET, ""), ("", WALLET), ("", "")] {
        assert_refused(read(first, second, "21"), 4, "on line 2 too");
    }
    assert_refused(read(WALLET, "All", "21"), 4, "is not an address");
    assert_refused(read(WALLET, other, &"9".repeat(95)), 4, "more than 95 digits");
}

#[test]
fn a_total_is_checked() {
    let read = |rows: &str| books(format!("fund,token,amount\n{}", rows.replace(' ', "\n")));
    for rows in [
        "A,CASH,5 B,CASH,7 Total,,12",
        "A,CASH,5 B,CASH,7 ,Summe,12",
        "Total,,12 A,CASH,5 B,CASH,7",
        "A,CASH,5 Subtotal,,5 B,CASH,7 Subtotal,,7 ,,12",
        "A,CASH,5 B,CASH,7 Total,,1.2E+01",
    ] {
        assert_eq!(amounts(read(rows)), ["5", "7"], "{rows}");
    }
    assert_eq!(amounts(read("A,CASH,17.25 B,GOLD,2.750 Total,,20")), ["17250000", "2750000000000000000"]);
    assert_refused(read("A,CASH,5 B,CASH,7 Total,,13"), 4, "add up to 12:");
    assert_refused(read("A,CASH,0.05 Total,,0.5"), 3, "add up to 0.05:");
    assert_refused(read("A,CASH,5 B,CASH,7 Total,,1.3E+01"), 4, "add up to 12:");
    assert_refused(read("Total,,0"), None, "no rows but totals");
    // Rows with a cell left out are no totals, though their amounts happen to fit.
    assert_refused(read("A,CASH,5 A,,5"), 3, "token is empty");
    assert_refused(read("A,CASH,5 Yew,,5"), 3, "token is empty");
    assert_refused(read("A,CASH,5 ,GOLD,5"), 3, "fund is empty");
    assert_refused(books(format!("fund,wallet,token,amount\nA,,CASH,5\n,{WALLET},,5")), 3, "fund is empty");
}

#[test]
fn books_are_of_one_moment() {
    let read = |first, second| books(format!("fund,token,amount,As Of\nA,CASH,1,{first}\nA,GOLD,1,{second}\n,,2,"));
    assert_eq!(read("255", "255").unwrap().as_of.as_deref(), Some("255"));
    assert_eq!(read("", "").unwrap().as_of, None);
    assert_refused(read("255", "256"), 3, "one moment");
    assert_refused(read("", "255"), 3, "one moment");
}
