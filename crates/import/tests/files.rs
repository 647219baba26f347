//! Files as people save them.

use import::ImportError;

const WALLET: &str = "0x5aaeb6053f3e94c9b9a09f33669435e7ef1beaed";
const CHECKSUMMED: &str = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed";
const LARGE: &str = "1200000000000000000001";

fn amount(cell: &str) -> Result<String, ImportError> {
    let books = import::books(format!("fund;token;amount\nA;{WALLET};{cell}\n").as_bytes())?;
    Ok(books.funds["A"][0].1.to_string())
}

#[test]
fn saved_forms_equal_the_clean_file() {
    let clean = format!("fund,wallet,from_block,to_block\nÉlan,{WALLET},5,\nB,{WALLET},0,9\n");
    let expected = import::funds(clean.as_bytes()).unwrap();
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
        clean.replace(",9", ",9.0"),
        clean.replace("fund,wallet,from_block,to_block", "FUND,\"Wallet\",From Block,toBlock"),
        format!("sep=;\n{}", clean.replace(',', ";")),
        format!("Funds; wallets, and blocks\n\n{clean}"),
        format!("fund,wallet,from_block,to_block,note\nÉlan,{WALLET},5,,\"Was,\n{WALLET}\"\nB,{WALLET},0,9\n"),
        format!("note,to_block,wallet,fund,from_block\nx,NULL,{WALLET},Élan,5\n,9,{WALLET},B\n"),
    ];
    for form in forms {
        assert_eq!(import::funds(form.as_bytes()).as_ref(), Ok(&expected), "{form:?}");
    }
    let utf16: Vec<u8> = format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(import::funds(&utf16), Ok(expected));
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
        ("12.5", "decimal mark"),
        ("20363694173179212.0", "decimal mark"),
        ("1.000", "decimal mark"),
        ("1,234.567", "decimal mark"),
        ("#####", "not a whole number"),
        ("--1", "not a whole number"),
        ("", "amount is empty"),
        (&"9".repeat(96), "more than 95 digits"),
    ] {
        let error = amount(cell).unwrap_err();
        assert!(error.line == 2 && error.cause.contains(cause), "{cell}: {error}");
    }
}

#[test]
fn a_refusal_names_the_line_that_an_editor_shows() {
    for ending in ["\n", "\r\n", "\r"] {
        let text = format!("Title\n\nfund,token,amount\nA,{WALLET},1\n\n\nB,0x12,1\n").replace('\n', ending);
        let error = import::books(text.as_bytes()).unwrap_err().to_string();
        assert_eq!(error, "line 7: token \"0x12\" is not an address, which is 0x and 40 hexadecimal digits");
    }
}

#[test]
fn a_table_that_could_be_misread_is_refused() {
    let books = |text: String| import::books(text.as_bytes()).map(drop);
    let funds = |text: String| import::funds(text.as_bytes()).map(drop);
    let tokens = |text: String| import::tokens(text.as_bytes()).map(drop);
    for (result, line, cause) in [
        (books(format!("fund,token,amount\nA,{WALLET},1,234")), 2, "more values than headings"),
        (books(format!("fund,token,amount,\nA,{WALLET},1,234")), 2, "more values than headings"),
        (books(format!("fund,token,amount,note\nA,{WALLET},1,234\nB,{WALLET},1,234,x")), 3, "more values"),
        (books(format!("fund,token,amount\nA,{WALLET},1\nA,{CHECKSUMMED},2")), 3, "on line 2 too"),
        (books(format!("fund,token,amount,Amount\nA,{WALLET},1,2")), 1, "two columns are named amount"),
        (books(format!("A,{WALLET},1")), 1, "no header row"),
        (books(String::new()), 1, "no header row"),
        (books("fund,token,amount\n".into()), 1, "no rows"),
        (funds(format!("fund,wallet,start_block\nA,{WALLET},5")), 1, "\"start_block\" is unknown"),
        (funds(format!("fund,wallet,Valid From,valid_to\nA,{WALLET},5,9")), 1, "\"Valid From\" is unknown"),
        (funds(format!("fund,wallet,from_block,end_date\nA,{WALLET},5,2026-01-31")), 1, "name it to_block"),
        (funds(format!("fund,wallet,valid_to\nA,{WALLET},9")), 1, "name it to_block"),
        (funds(format!("fund,wallet,note\nA,{WALLET},\"cold\nB,{WALLET},hot")), 2, "mark is not closed"),
        (books(format!("fund;token;amount;note\rA;{WALLET};1;\"\rB;{WALLET};2;\"\r")), 2, "mark is not closed"),
        (funds(format!("fund,wallet,from_block,to_block\nA,{WALLET},5,5")), 2, "must be above"),
        (funds(format!("fund,wallet,from_block\nA,{WALLET},-1")), 2, "not a block number"),
        (funds(format!("fund,wallet\nA,{WALLET}\n,{WALLET}")), 3, "fund is empty"),
        (funds(format!("fund,wallet\nOak I,{WALLET}\nOAK  I,{WALLET}")), 3, "use one spelling"),
        (funds(format!("fund,wallet\nÉlan,{WALLET}\nE\u{301}lan,{WALLET}")), 3, "use one spelling"),
        (funds(format!("fund,wallet\nOak,{WALLET}\n\u{feff}Oak\u{200b},{WALLET}")), 3, "use one spelling"),
        (tokens(format!("token,symbol,decimals\n{WALLET},X,256")), 2, "between 0 and 255"),
        (tokens(format!("token,symbol,decimals\n{WALLET},X,2\n{WALLET},X,3")), 3, "differently"),
        (import::funds(b"fund,wallet\n\xc9lan,0x").map(drop), 2, "not UTF-8"),
    ] {
        let error = result.unwrap_err();
        assert!(error.line == line && error.cause.contains(cause), "{cause}: {error}");
    }
}

#[test]
fn a_registered_fund_is_corrected_only_under_its_own_spelling() {
    let file = |name: &str| format!("fund,wallet\n{name},0x{}", "11".repeat(20)).into_bytes();
    let mut registry = ledger::Funds::default();
    registry.import(import::funds(&file("Oak I")).unwrap());
    let refusal = import::funds_beside(&file("OAK  I"), &registry).unwrap_err();
    assert!(refusal.line == 2 && refusal.cause.contains("registered as \"Oak I\""), "{refusal}");
    assert!(["Oak I", "Oak II"].iter().all(|name| import::funds_beside(&file(name), &registry).is_ok()));
}

#[test]
fn a_date_beside_its_block_is_only_a_note() {
    let funds = |text: String| import::funds(text.as_bytes()).unwrap();
    for (block, date) in [("from_block", "Start Date"), ("to_block", "valid_until")] {
        let annotated = funds(format!("fund,wallet,{block},{date}\nA,{WALLET},5,2026-01-31"));
        assert_eq!(annotated, funds(format!("fund,wallet,{block}\nA,{WALLET},5")));
    }
}
