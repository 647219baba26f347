//! What all three kinds of file share, and the funds and tokens files.

use crate::{
    CASH, CHECKSUMMED, GOLD, WALLET, amounts, assert_refused, books, books_with, funds, funds_with, ignoring, token,
    token_list,
};
use import::{ImportError, Options};
use ledger::{Token, TokenRule};

const LARGE: &str = "1200000000000000000001";

fn amount(cell: &str) -> Result<String, ImportError> {
    let file = books(format!("fund;token;amount\nA;{WALLET};{cell}\n"))?;
    Ok(file.books.funds["A"].totals().next().unwrap().1.to_string())
}

#[test]
fn saved_forms_equal_the_clean_file() {
    let clean = format!("fund,wallet,from_block,to_block\nÉlan,{WALLET},5,\nB,{WALLET},0,9\n");
    let expected = funds(&clean).unwrap();
    assert_eq!((expected["Élan"][0].from_block, expected["B"][0].to_block), (5, Some(9)));
    let forms = [
        format!("\u{feff}{clean}"),
        clean.replace(',', ";"),
        clean.replace(',', "\t"),
        clean.replace(',', " , "),
        clean.replace('\n', "\r\n"),
        clean.replace('\n', "\r"),
        clean.replace('\n', "\n\n,,,\n"),
        clean.replace('\n', ",,\n"),
        clean.replace(WALLET, CHECKSUMMED),
        clean.replace(WALLET, &WALLET.to_uppercase()),
        clean.replace(",9", ",9.0"),
        clean.replace("fund,wallet", "Fund Name,Wallet Address"),
        clean.replace("to_block", "to_block,unused"),
        clean.replace("fund,wallet,from_block,to_block", "FUND,\"Wallet\",From Block,toBlock"),
        format!("sep=;\n{}", clean.replace(',', ";")),
        format!("Funds; wallets, and blocks\n\n{clean}"),
        format!("fund,wallet,from_block,to_block,note\nÉlan,{WALLET},5,,\"Was,\n{WALLET}\"\nB,{WALLET},0,9\n"),
        format!("note,to_block,wallet,fund,from_block\nx,NULL,{WALLET},Élan,5\n,9,{WALLET},B\n"),
    ];
    for form in forms {
        assert_eq!(funds_with(&form, &ignoring("note")).as_ref(), Ok(&expected), "{form:?}");
    }
    let utf16: Vec<u8> = format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(funds(utf16), Ok(expected));
}

#[test]
fn an_amount_that_reads_one_way_is_taken() {
    for cell in [LARGE, "1,200,000,000,000,000,000,001", "1.200.000.000.000.000.000.001", "'1200000000000000000001"] {
        assert_eq!(amount(cell).as_deref(), Ok(LARGE), "{cell}");
    }
    for cell in ["-1234", "(1234)", "\u{2212}1\u{a0}234", "=\"-1234\""] {
        assert_eq!(amount(cell).as_deref(), Ok("-1234"), "{cell}");
    }
}

#[test]
fn a_rounded_or_ambiguous_amount_is_refused_with_its_cause() {
    for (cell, cause) in [
        ("1.2E+21", "rounded by a spreadsheet"),
        ("1,2E+21", "rounded by a spreadsheet"),
        ("1,234", "decimal mark or a thousands separator"),
        ("1.234", "decimal mark or a thousands separator"),
        ("12.5", "decimals of 0x5aaeb6053f3e94c9b9a09f33669435e7ef1beaed are unknown"),
        ("20363694173179212.0", "unit in doubt"),
        ("1.000", "decimal mark"),
        ("1,234.567", "are unknown"),
        ("12,34,567", "do not set off thousands"),
        ("1.234,567.8", "do not set off thousands"),
        ("#####", "not a number"),
        ("--1", "not a number"),
        ("", "amount is empty"),
        (&"9".repeat(96), "more than 95 digits"),
    ] {
        let error = amount(cell).unwrap_err();
        assert!(error.line == Some(2) && error.cause.contains(cause), "{cell}: {error}");
    }
}

#[test]
fn a_refusal_names_the_line_that_an_editor_shows() {
    for ending in ["\n", "\r\n", "\r"] {
        let text = format!("Title\n\nfund,token,amount\nA,{WALLET},1\n\n\nB,0x12,1\n").replace('\n', ending);
        let error = books(text).unwrap_err().to_string();
        assert_eq!(error, "line 7: token \"0x12\" is not an address, which is 0x and 40 hexadecimal digits");
    }
}

#[test]
fn a_table_that_could_be_misread_is_refused() {
    let books = |text: String| books(text).map(drop);
    let funds = |text: String| funds(text).map(drop);
    let tokens = |text: String| import::tokens(text.as_bytes(), &Options::default(), &token_list()).map(drop);
    for (result, line, cause) in [
        (books(format!("fund,token,amount\nA,{WALLET},1,234")), 2, "more values than headings"),
        (books(format!("fund,token,amount,\nA,{WALLET},1,234")), 2, "more values than headings"),
        (books(format!("fund,token,amount,note\nA,{WALLET},1,x\nB,{WALLET},1,234,x")), 3, "more values"),
        (books(format!("fund,token,amount\nA,{WALLET},1\nA,{CHECKSUMMED},2")), 3, "on line 2 too"),
        (books(format!("fund,token,amount,Amount\nA,{WALLET},1,2")), 1, "two columns are named amount"),
        (books(format!("A,{WALLET},1")), 1, "no header row"),
        (books(String::new()), 1, "no header row"),
        (books("fund,token,amount\n".into()), 1, "no rows"),
        (funds(format!("fund,wallet,start_block\nA,{WALLET},5")), 1, "means: \"start_block\"."),
        (funds(format!("fund,wallet,Valid From,valid_to\nA,{WALLET},5,9")), 1, "\"Valid From\", \"valid_to\""),
        (funds(format!("fund,wallet,from_block,end_date\nA,{WALLET},5,2026-01-31")), 1, "\"end_date\""),
        (funds(format!("fund,wallet,valid_to\nA,{WALLET},9")), 1, "\"valid_to\""),
        (funds(format!("fund,wallet,note\nA,{WALLET},\"cold\nB,{WALLET},hot")), 2, "mark is not closed"),
        (books(format!("fund;token;amount;note\rA;{WALLET};1;\"\rB;{WALLET};2;\"\r")), 2, "mark is not closed"),
        (books("fund,token,amount,note\nYew,CASH,1,\"cold\nYew,GOLD,2,hot".into()), 2, "mark is not closed"),
        (funds(format!("A,{WALLET}\nfund,wallet\nZ,{WALLET}")), 1, "above the header"),
        (funds(format!("fund,wallet,from_block,to_block\nA,{WALLET},5,5")), 2, "must be above"),
        (funds(format!("fund,wallet,from_block\nA,{WALLET},-1")), 2, "not a block number"),
        (funds(format!("fund,wallet\nA,{WALLET}\n,{WALLET}")), 3, "fund is empty"),
        (funds(format!("fund,wallet\nJames's,{WALLET}\nJames\u{2019}s,{WALLET}")), 3, "use one spelling"),
        (funds(format!("fund,wallet\n+Oak,{WALLET}\n'+Oak,{WALLET}")), 3, "use one spelling"),
        (funds(format!("fund,wallet\nOak I,{WALLET}\nOAK  I,{WALLET}")), 3, "use one spelling"),
        (funds(format!("fund,wallet\nÉlan,{WALLET}\nE\u{301}lan,{WALLET}")), 3, "use one spelling"),
        (funds(format!("fund,wallet\nOak,{WALLET}\nO\u{200b}ak,{WALLET}")), 3, "use one spelling"),
        (tokens(format!("token,symbol,decimals\n{WALLET},X,256")), 2, "between 0 and 255"),
        (tokens(format!("token,symbol,decimals\n{WALLET},X,2\n{WALLET},X,3")), 3, "differently"),
        (crate::funds(b"fund,wallet\n\xc9lan,0x").map(drop), 2, "not UTF-8"),
    ] {
        assert_refused(result, line, cause);
    }
}

#[test]
fn funds_that_differ_in_an_apostrophe_stay_apart() {
    let mut registry = ledger::Funds::default();
    registry.import(["James's", "James\u{2019}s"].map(|name| (name.into(), Vec::new())).into());
    let file = format!("fund,wallet\nJames's,{WALLET}\nJames\u{2019}s,{WALLET}\nYew,{WALLET}\nYew',{WALLET}");
    assert_eq!(import::funds(file.as_bytes(), &Options::default(), &registry).unwrap().0.len(), 4);
    let read = books("fund,token,amount\nYew,GOLD,7\nYew',CASH,1").unwrap();
    assert_eq!(Vec::from_iter(read.left_out.unlisted_funds.keys()), ["Yew'"]);
}

#[test]
fn a_registered_fund_is_corrected_only_under_its_own_spelling() {
    let file = |name: &str| format!("fund,wallet\n{name},{WALLET}");
    let mut registry = ledger::Funds::default();
    registry.import(funds(file("Oak I")).unwrap());
    registry.import([("Ash\u{a0}I".into(), Vec::new())].into());
    let read =
        |name: &str| import::funds(file(name).as_bytes(), &Options::default(), &registry).map(|(funds, _)| funds);
    assert_refused(read("OAK  I"), 2, "registered as \"Oak I\"");
    for (written, name) in [
        ("Oak I", "Oak I"),
        ("Oak\u{a0}I", "Oak I"),
        ("\u{feff}Oak I\u{200b}", "Oak I"),
        ("Oak\u{a0}II", "Oak II"),
        ("Ash\u{a0}I", "Ash\u{a0}I"),
    ] {
        assert_eq!(read(written).unwrap().into_keys().collect::<Vec<_>>(), [name]);
    }
}

#[test]
fn a_column_with_values_is_dropped_only_if_the_user_says_so() {
    let plain = funds(format!("fund,wallet\nA,{WALLET}"));
    for (first, second) in [("Opened", "Closed"), ("Eröffnet", "終了"), ("share", "note")] {
        let file = format!("fund,wallet,{first},{second}\nA,{WALLET},,\nA,{WALLET},10,50");
        assert_refused(funds(&file), 1, &format!("--ignore-columns \"{first},{second}\""));
        assert_refused(funds_with(&file, &ignoring(first)), 1, &format!("--ignore-columns \"{second}\""));
        let mut read = funds_with(&file, &ignoring(&format!("{second}, {}", first.to_uppercase()))).unwrap();
        read.values_mut().for_each(Vec::dedup);
        assert_eq!(Ok(read), plain);
    }
    let numbered = format!(",fund,wallet\n0,A,{WALLET}");
    assert_refused(funds(&numbered), 1, "\"column 1\"");
    assert_eq!(funds_with(&numbered, &ignoring("column 1")), plain);
    assert_refused(books(format!("fund,token,amount,side\nYew,{CASH},1,short")), 1, "\"side\"");
    let tokens = format!("token,symbol,decimals,kind\n{CASH},CASH,6,wrapped");
    assert_refused(import::tokens(tokens.as_bytes(), &Options::default(), &token_list()), 1, "\"kind\"");
}

#[test]
fn a_number_that_spills_into_spare_columns_is_refused() {
    let read = |row: &str| books_with(format!("fund,token,amount,a,b,c\nYew,CASH,{row}"), &ignoring("a,b,c"), None);
    for row in ["50,000,000,000", "50,123", "-1,234.56,,", "(1,234),,", "50,00,000,", "17,25,,,", "1.234,56,,,"] {
        assert_refused(read(row), 2, "split at its comma");
    }
    for row in ["17,25", "17,25,,", "17,5,note,", "0,123,,", "5000,123,,", "1.234,56", "1 234,5", "(17,25)"] {
        assert_refused(read(row), 2, "split at its comma");
    }
    for row in ["\"50\",123,,", "50,note,123,", "17.25,123456,,", "50,2026-01-31,,", "50,1.5,,"] {
        read(row).unwrap();
    }
    assert_refused(funds(format!("fund,wallet,from_block,to_block\nA,{WALLET},1,500,")), 2, "split at its comma");
    assert_refused(funds(format!("fund,wallet,from_block,to_block\nA,{WALLET},41,050")), 2, "split at its comma");
}

#[test]
fn every_spelling_of_a_number_is_refused_if_its_comma_is_bare() {
    let read = |heading: &str, amount: &str| {
        let options = ignoring(if heading == "note" { heading } else { "" });
        books_with(format!("fund,token,amount,{heading}\nYew,GOLD,{amount}"), &options, Some(import::Unit::Tokens))
    };
    let separators = ["", " ", ".", "'", "\u{2019}", "_", "\u{a0}", "\u{202f}", "\u{2009}"];
    let grouped = separators.iter().flat_map(|it| [format!("1{it}699,40"), format!("2{it}001{it}699,400")]);
    for number in grouped.chain(["1,25E-05", "1,699.40"].map(String::from)) {
        for amount in ["#", "-#", "\u{2212}#", "+#", "(#)", "#-", "'#"].map(|signed| signed.replace('#', &number)) {
            read("note", &format!("\"{amount}\"")).expect(&amount);
            for heading in ["note", "symbol"] {
                assert_refused(read(heading, &amount).map(|_| &amount), 2, "split at its comma");
            }
        }
    }
    for amount in ["1,699-", "1,23457E+18"] {
        assert_refused(read("note", amount), 2, "split at its comma");
    }
    for separator in separators {
        let doubt = read("as_of", &format!("2{separator}001{separator}699,400")).unwrap().as_of_doubt;
        assert_eq!(doubt.map(|it| it.line), Some(Some(2)), "{separator:?}");
    }
    for cells in ["1'699.40,12", "0.125,40", "1.5,400", "17,25-A", "17,2e"] {
        read("note", cells).expect(cells);
    }
}

#[test]
fn a_column_of_money_or_of_shares_is_not_taken_for_the_amount() {
    for heading in ["Amount ($)", "Balance %", "Amount \u{20ac}", "\u{a3} Balance"] {
        assert_refused(books(format!("fund,token,{heading}\nYew,CASH,9")), 1, "no header row");
        let both = format!("fund,token,{heading},amount\nYew,CASH,9,7");
        assert_eq!(amounts(books_with(both, &ignoring(heading), None)), ["7"]);
    }
}

#[test]
fn an_address_in_mixed_case_must_pass_its_checksum() {
    for mistyped in [CHECKSUMMED.replace("53F3", "58F3"), CHECKSUMMED.replace("aAeb", "aaeb")] {
        assert_refused(funds(format!("fund,wallet,note\nA,{mistyped},x")), 2, "EIP-55");
        assert_refused(books(format!("fund,token,amount\nA,{mistyped},1")), 2, "EIP-55");
        assert_refused(books(format!("fund,wallet,token,amount\nA,{mistyped},CASH,1")), 2, "EIP-55");
        let tokens = format!("token,symbol,decimals\n{mistyped},X,2");
        assert_refused(import::tokens(tokens.as_bytes(), &Options::default(), &token_list()), 2, "EIP-55");
    }
}

#[test]
fn a_token_loses_its_rule_only_when_the_file_says_so() {
    let mut list = token_list();
    list.import([(GOLD, Token { rule: TokenRule::Wrapped, ..token("GOLD", 18) })]);
    let read = |file: String| import::tokens(file.as_bytes(), &Options::default(), &list).map(|(tokens, _)| tokens);
    let rules = |file: String| read(file).unwrap().into_iter().map(|(_, token)| token.rule).collect::<Vec<_>>();
    let both = |cash: &str, gold: &str| format!("token,symbol,decimals,rule\n{CASH},C,6,{cash}\n{GOLD},G,18,{gold}");
    let without = format!("Contract Address,Ticker,Decimals\n{CASH},C,6\n{GOLD},G,18");
    assert_eq!(rules(without), [TokenRule::Standard, TokenRule::Wrapped]);
    assert_eq!(rules(both("", "standard")), [TokenRule::Standard; 2]);
    assert_eq!(rules(both("Non-fungible", "indexed_amount")), [TokenRule::NonFungible, TokenRule::IndexedAmount]);
    assert_eq!(rules(both("wrapped", "Wrapped")), [TokenRule::Wrapped; 2]);
    assert_refused(read(both("", "")), 3, "write standard to remove it");
    assert_refused(read(both("rebasing", "wrapped")), 2, "is none of");
}

#[test]
fn title_rows_are_listed_and_blank_ones_are_not() {
    let titled = format!("As of block 60\n,,\n\n,Unaudited\nfund,token,amount\nA,{WALLET},1\n");
    assert_eq!(
        books_with(titled, &crate::naming("As of block 60|Unaudited"), None)
            .unwrap()
            .left_out
            .titles
            .listed()
            .as_deref(),
        Some("1, 4")
    );
    assert_eq!(books(format!("\nfund,token,amount\nA,{WALLET},1\n")).unwrap().left_out.titles.listed(), None);
}
