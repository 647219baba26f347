//! After any one typo in a good file, the result is the same or a refusal.

use crate::{CASH, GOLD, TWINS, WALLET, amounts, assert_refused, books, books_with, funds, funds_with, ignoring};
use import::ImportError;
use std::fmt::Debug;

const OTHER: &str = "0x0101010101010101010101010101010101010101";
const THIRD: &str = "0x0202020202020202020202020202020202020202";

/// The header and the rows.
type Table = Vec<Vec<String>>;

/// The table with its column `note` in each place, and with its other columns in each rotation.
fn layouts(rows: &[String]) -> Vec<Table> {
    let width = rows[0].split(',').count();
    let layout = |turn: usize, place: usize| {
        let row = |(nth, row): (usize, &String)| {
            let mut cells: Vec<String> = row.split(',').map(Into::into).collect();
            cells.rotate_left(turn);
            cells.insert(place, if nth == 0 { "note" } else { "cold" }.into());
            cells
        };
        rows.iter().enumerate().map(row).collect()
    };
    (0..width).flat_map(|turn| (0..=width).map(move |place| layout(turn, place))).collect()
}

fn with_typos(good: &Table) -> Vec<Table> {
    let mut tables = Vec::new();
    let mut with = |edits: &[(usize, usize, String)]| {
        let mut table = good.clone();
        edits.iter().for_each(|(row, place, text)| table[*row][*place] = text.clone());
        tables.push(table);
    };
    let note = good[0].iter().position(|heading| heading == "note").unwrap();
    for (row, cells) in good.iter().enumerate() {
        for (place, text) in cells.iter().enumerate() {
            let quoted = ["\"{}", "{}\"", " \"{}\"", "\"{}\" ", " \"{}", "\"{}\"\""].map(|it| it.replace("{}", text));
            let replaced = ["\"", "\"\"\"\"", "#N/A", "#REF!", "#WERT!"].map(String::from);
            let grouped = text.parse::<u32>().ok().filter(|&it| it >= 1000);
            let grouped = grouped.map(|it| format!("{},{:03}", it / 1000, it % 1000));
            for typo in quoted.into_iter().chain(replaced.into_iter().filter(|_| row > 0)).chain(grouped) {
                with(&[(row, place, typo)]);
            }
        }
        for later in row + 1..good.len() {
            for [opens, closes] in [["\"", "\""], ["\"old", "\"new\""], ["\"old", "12\""], ["\"a, b", "c\" d"]] {
                with(&[(row, note, opens.into()), (later, note, closes.into())]);
            }
        }
    }
    for above in 1..good.len() {
        let mut sorted = good.clone();
        sorted[..=above].rotate_left(1);
        tables.push(sorted);
    }
    tables
}

/// As spreadsheets save it, and as people type it, who leave out the empty cells at the end of a row.
fn written(table: &Table) -> [String; 4] {
    let write = |delimiter: &str, ending: &str, is_typed: bool| {
        let line = |row: &Vec<String>| {
            let line = row.join(delimiter);
            format!("{}{ending}", if is_typed { line.trim_end_matches(delimiter) } else { &line })
        };
        table.iter().map(line).collect()
    };
    [write(",", "\n", false), write(",", "\r\n", true), write(";", "\r", false), write("\t", "\n", true)]
}

fn assert_no_typo_is_misread<T: PartialEq + Debug>(rows: &[String], read: impl Fn(&str) -> Result<T, ImportError>) {
    let (mut tried, mut misread) = (0, Vec::new());
    for good in layouts(rows) {
        let meant = read(&written(&good)[0]).unwrap();
        written(&good).iter().for_each(|file| assert_eq!(read(file).as_ref(), Ok(&meant), "{file}"));
        for file in with_typos(&good).iter().flat_map(written) {
            tried += 1;
            match read(&file) {
                Ok(read) if read != meant => misread.push(file),
                Ok(_) => {}
                Err(error) => assert!(error.line.is_some(), "{file}: {error}"),
            }
        }
    }
    assert!(
        misread.is_empty(),
        "{} of {tried} are misread, such as {:#?}",
        misread.len(),
        &misread[..misread.len().min(8)]
    );
    assert!(tried > 5000);
}

#[test]
fn no_typo_changes_a_funds_file() {
    let rows = [
        "fund,wallet,from_block,to_block".into(),
        format!("Oak,{WALLET},1100,"),
        format!("Yew,{OTHER},7,"),
        format!("Oak,{THIRD},2000,3500"),
    ];
    assert_no_typo_is_misread(&rows, |file| funds_with(file, &ignoring("note")));
}

#[test]
fn no_typo_changes_books() {
    let rows = [
        "fund,token,amount,as_of".into(),
        "Oak I,CASH,1100,255".into(),
        format!("Yew,{GOLD:#x},7,255"),
        "Oak I,GOLD,25000,255".into(),
    ];
    assert_no_typo_is_misread(&rows, |file| books_with(file, &ignoring("note"), None).map(|it| (it.books, it.as_of)));
}

#[test]
fn no_typo_changes_a_tokens_file() {
    let rows = [
        "token,symbol,decimals,rule".into(),
        format!("{WALLET},TIN,6,wrapped"),
        format!("{OTHER},ZINC,18,"),
        format!("{THIRD},LEAD,0,non_fungible"),
    ];
    let list = ledger::Tokens::default();
    assert_no_typo_is_misread(&rows, |file| import::tokens(file.as_bytes(), &ignoring("note"), &list).map(|it| it.0));
}

#[test]
fn quotes_that_take_in_a_row_or_a_cell_are_refused_and_notes_are_not() {
    let read = |file: String| funds_with(file, &ignoring("a,b"));
    for (file, line) in [
        (format!("fund,a,wallet\nOak,x,{WALLET}\nOak,\",{OTHER}\nOak,\",{THIRD}"), 3),
        (format!("fund,a,wallet\nAsh,\"old,{WALLET}\nYew,\"new\",{OTHER}"), 2),
        (format!("fund,wallet,a,to_block\nOak,{WALLET},\"old,600\n"), 2),
        (format!("fund,wallet,a,to_block,b\nOak,{WALLET},\",600,\""), 2),
        (format!("fund,wallet,a,to_block\n\"Oak\",\"{WALLET}\",\"5\"\",\"600\""), 2),
    ] {
        assert_refused(read(file), line, "quotation mark");
    }
    let plain = funds(format!("fund,wallet\nOak,{WALLET}"));
    for note in ["\"cold,\nstorage\"", "\"1,000,000\nunits\"", "12\" safe", "\"a, b\" she said", " \"a\"", "\"a, b\" "]
    {
        assert_eq!(read(format!("fund,a,wallet\nOak,{note},{WALLET}")), plain, "{note}");
        assert_eq!(read(format!("fund,wallet,a\nOak,{WALLET},{note}")), plain, "{note}");
    }
}

#[test]
fn ditto_marks_side_by_side_are_refused_whichever_lines_end_with_a_comma() {
    for (header_end, row_end) in [("", ""), (",", ","), ("", ","), (",", ""), (",,", ",,")] {
        let read = |notes: &str| {
            let file = format!("fund,wallet,a,b,from_block,to_block{header_end}\nOak,{WALLET},{notes},50,90{row_end}");
            funds_with(file, &ignoring("a,b")).map(|read| (read["Oak"][0].from_block, read["Oak"][0].to_block))
        };
        assert_refused(read("\",\""), 2, "quotation mark");
        assert_refused(read("\"old,\"new\""), 2, "quotation mark");
        assert_eq!(read("\"a, b\" she said,\",\""), Ok((50, Some(90))));
    }
}

#[test]
fn a_quoted_note_may_have_commas_on_several_lines() {
    let plain = funds(format!("fund,wallet,from_block,to_block\nOak,{WALLET},1000,")).unwrap();
    for note in ["Held by Acme, Ltd\nsince March", "Acme, Ltd, Leeds\r\nsince March", "Held by\nAcme, Ltd, Leeds"] {
        let file = format!("fund,wallet,note,from_block,to_block\nOak,{WALLET},\"{note}\",1000,");
        assert_eq!(funds_with(file, &ignoring("note")).as_ref(), Ok(&plain), "{note}");
        let file = format!("fund,token,amount,note,decimals,as_of\nYew,CASH,7,\"{note}\",6,255");
        assert_eq!(amounts(books_with(file, &ignoring("note"), None)), ["7"], "{note}");
    }
}

#[test]
fn a_quoted_value_may_follow_a_space() {
    let read =
        funds(format!("wallet, fund\n{WALLET}, Oak\n \"{OTHER}\", \"Oak\"\n{THIRD}, \"The \"\"Yew\"\"\"")).unwrap();
    assert!(read.iter().map(|(fund, wallets)| (&**fund, wallets.len())).eq([("Oak", 2), ("The \"Yew\"", 1)]));
}

#[test]
fn what_stands_in_for_a_name_is_no_name() {
    for name in ["#N/A", "#NV", "#NAME?", "#\u{a1}REF!", "Err:502", "#####", "\"\"\"\"", "\u{3003}", "''"] {
        assert_refused(funds(format!("fund,wallet\nOak,{WALLET}\n{name},{OTHER}")), 3, "is no name");
    }
    for name in ["#1", "#1/2", "#ALPHA", "#Go!", "NULL", "12\" Fund", "The \"Oak\"", "\u{1f333}"] {
        assert!(funds(format!("fund,wallet\n{name},{WALLET}")).unwrap().contains_key(name));
    }
}

#[test]
fn errors_of_other_languages_and_other_ditto_marks_are_no_names() {
    let errors = ["#N/A N/A", "#N/A Invalid Security", "#YOK", "#HI\u{c1}NYZIK", "#\u{41d}/\u{414}", "#SPILL!"];
    for name in errors.into_iter().chain(["-\"-", "\u{2019}\u{2019}", "\u{2033}", "- '' -", "ditto", "0"]) {
        assert_refused(funds(format!("fund,wallet\nOak,{WALLET}\n{name},{OTHER}")), 3, "is no name");
    }
    let listed = |symbol: &str| {
        let file = format!("token,symbol,decimals\n{WALLET},{symbol},2");
        import::tokens(file.as_bytes(), &ignoring(""), &ledger::Tokens::default())
    };
    errors.into_iter().for_each(|symbol| assert_refused(listed(symbol), 2, "is no name"));
    for symbol in ["#HODL!", "DITTO", "-"] {
        assert_eq!(listed(symbol).unwrap().0[0].1.symbol, symbol);
    }
}

#[test]
fn a_fund_that_is_named_like_an_error_can_be_ended() {
    let mut registry = ledger::Funds::default();
    let owned = funds(format!("fund,wallet\nOak,{WALLET}")).unwrap().remove("Oak").unwrap();
    registry.import(["#N/A", "#GO!"].map(|name| (name.to_owned(), owned.clone())).into());
    let read = |row: String| import::funds(format!("fund,wallet,to_block\n{row}").as_bytes(), &ignoring(""), &registry);
    read(format!("#N/A,{WALLET},1")).unwrap();
    read(format!("#GO!,{OTHER},")).unwrap();
    assert_refused(read(format!("#N/A,{WALLET},")), 2, "is no name");
    assert_refused(read(format!("#N/A,{WALLET},1\n#N/A,{OTHER},1")), 3, "is no name");
}

#[test]
fn a_row_above_the_header_is_refused_though_its_address_is_cut_short() {
    assert_refused(funds(format!("Oak,{}\nfund,wallet\nOak,{OTHER}", &WALLET[..30])), 1, "above the header");
}

#[test]
fn of_two_like_headings_only_the_named_one_is_ignored() {
    let file = |second: &str| format!("fund,wallet,to_block,{second}\nOak,{WALLET},6000,7000");
    let end = |second, ignored| funds_with(file(second), &ignoring(ignored)).map(|read| read["Oak"][0].to_block);
    assert_eq!([end("To Block?", "To Block?"), end("To Block?", "to_block")], [Ok(Some(6000)), Ok(Some(7000))]);
    assert_eq!(end("To Block?", "To Block?,to_block"), Ok(None));
    assert_refused(end("To Block?", "toblock"), 1, "two columns are named to_block");
    assert_refused(end("to_block", "to_block"), 1, "\"column 4\"");
    assert_eq!(end("to_block", "column 4"), Ok(Some(6000)));
    funds_with(format!("fund,wallet,Note,note\nOak,{WALLET},a,b"), &ignoring("note")).unwrap();
}

#[test]
fn a_symbol_that_several_tokens_share_must_be_the_rows_own() {
    let read = |token| books(format!("fund,token,symbol,amount\nYew,{token:#x},TWIN,1"));
    assert_refused(read(CASH), 2, "but the row's token is");
    assert_eq!(TWINS.map(|twin| amounts(read(twin))), [["1"], ["1"]]);
}

#[test]
fn lines_are_counted_whichever_endings_are_mixed() {
    for (ending, in_note) in [("\r", "\n"), ("\n", "\r"), ("\r\n", "\n"), ("\r", "\r\n")] {
        let read = |total: u8| {
            let rows = format!("fund,token,amount,note|Yew,CASH,100,\"a{in_note}b\"|Yew,GOLD,7,|Total,,{total},|");
            books_with(rows.replace('|', ending), &ignoring("note"), None)
        };
        assert_eq!(amounts(read(107)), ["100", "7"]);
        assert_refused(read(108), 5, "add up to 107");
    }
}
