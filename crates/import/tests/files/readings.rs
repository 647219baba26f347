//! Typos that leave a well-formed file. Each keeps its meaning or is refused, and the refusal's way out works.

use crate::{CASH, GOLD, WALLET, amounts, assert_refused, books, books_with, funds_with, ignoring, naming};
use holdings::{Break, BreakKind, Holding, Label};
use import::{BooksFile, ImportError, Options, Unit};
use proptest::prelude::*;

/// The options of a user who pastes what a refusal offers into a shell.
fn as_advised(refusal: &ImportError) -> Options {
    let (_, argument) = refusal.cause.rsplit_once("(--ignore-text ").expect(&refusal.cause);
    let command = format!("printf %s {}", argument.strip_suffix(')').unwrap());
    let output = std::process::Command::new("sh").args(["-c", &command]).output().unwrap();
    naming(str::from_utf8(&output.stdout).unwrap())
}

const TEXTS: [&str; 14] = [
    "Importi in migliaia",
    "\u{5355}\u{4f4d}\u{ff1a}\u{5343}",
    "\"Amounts in $m, unless otherwise stated\"",
    ",,'000",
    ",,000",
    ",,x1000",
    "Yew,Opening holdings,31/12/2026",
    "Yew,LEAD,5",
    "Yeww,cash,1.2E+21",
    "Total (thousands),,12",
    ",Yew in millions,12",
    "Quarter end | at cost",
    "-5% haircut",
    "\"$(echo a) `echo b` \"\"c\"\" \\ !d\ne\"",
];

#[test]
fn text_on_any_line_of_books_is_refused_until_it_is_named() {
    let good = ["fund,token,amount", "Yew,CASH,5", "Yew,GOLD,7"];
    for (text, place) in TEXTS.into_iter().flat_map(|text| (0..=good.len()).map(move |place| (text, place))) {
        let file = [&good[..place], &[text], &good[place..]].concat().join("\n");
        let refusal = books(&file).expect_err(&file);
        assert_eq!(refusal.line, Some(place as u64 + 1), "{file}: {refusal}");
        // Below the header, a row with several cells is a faulty one, and no note.
        if place == 0 || refusal.cause.contains("--ignore-text") {
            assert_eq!(amounts(books_with(&file, &as_advised(&refusal), None)), ["5", "7"], "{file}");
        }
    }
}

#[test]
fn a_title_may_have_harmless_words_the_files_funds_and_the_bounds_day() {
    let read = |title: &str| {
        let file = books(format!("{title};;\n;;\nFund;Token;Amount\nOak I;GOLD;7"))?;
        file.left_out.check_dated_titles("2025-12-31".parse().ok()).map(|()| file)
    };
    let plain = "Year-end books|Oak I - Trial Balance (unaudited)|Holdings as of 31 December 2025|Balances at Dec 31, 2025|\
                 Fund: OAK I, date: 31.12.2025|Annual report FY2025|Ledger, December 2025";
    plain.split('|').for_each(|title| assert_eq!(amounts(read(title)), ["7"]));
    let others = "Books in thousands|Balances (USD)|Balances, $|Books '000|Books 1000|Balances (-)|Oak I (-)|Balances \u{2030}|Yew books|\
                  GOLD balances|Opening balances|Books at 30 December 2025|Books 2024|June 2025|Books 2025-12-31 09:00|Books at 200";
    others.split('|').for_each(|title| assert_refused(read(title).map(|_| title), 1, "--ignore-text"));
    assert_refused(read(&format!("{}Books", "(".repeat(1000))).map(drop), 1, "--ignore-text");
}

#[test]
fn a_title_whose_date_could_be_another_day_is_refused() {
    let read = |title: &str| {
        let file = books(format!("{title}\nFund;Token;Amount\nOak I;GOLD;7"))?;
        file.left_out.check_dated_titles("2025-12-01".parse().ok())
    };
    assert_eq!(read("Books at 1 Dec 2025"), Ok(()));
    for title in ["Books at 01/12/2025", "Books at 12/01/2025"] {
        assert_refused(read(title), 1, "either order");
    }
}

#[test]
fn a_rate_or_a_currency_counts_under_each_of_its_signs() {
    for sign in ["‰", "‱", "％", "￥", "＄", "฿"] {
        assert_refused(books(format!("Oak I{sign}\nFund;Token;Amount\nOak I;GOLD;7")).map(drop), 1, "--ignore-text");
        assert_refused(books(format!("({sign})\nFund;Token;Amount\nOak I;GOLD;7")).map(drop), 1, "--ignore-text");
        assert_refused(books(format!("Fund;Token;Amount ({sign})\nOak I;GOLD;7")).map(drop), 1, "the column amount");
    }
}

#[test]
fn a_row_above_the_header_is_no_title_though_its_amount_is_the_year() {
    assert_refused(books("Oak;GOLD;2025\nFund;Token;Amount\nOak;GOLD;7\nGold;GOLD;7").map(drop), 1, "--ignore-text");
}

#[test]
fn a_header_that_lacks_a_column_is_refused_for_just_that() {
    let refusal = books("Fund;Yew\n\nFund;Token;Balance (EOD)\nYew;GOLD;7").unwrap_err().to_string();
    let [lacks_amount, lacks_token] = ["amount", "token"].map(|it| refusal.contains(&format!("the column {it}")));
    assert!(refusal.starts_with("line 3") && lacks_amount && !lacks_token, "{refusal}");
    assert!(refusal.ends_with("\"Balance (EOD)\""), "{refusal}");
}

#[test]
fn a_title_that_has_changed_must_be_named_again() {
    let read = |title: &str, options| books_with(format!("{title}\nfund,token,amount\nYew,GOLD,7"), options, None);
    let named = naming("holdings, 31 March");
    assert_eq!(amounts(read("Holdings,31 March\n-----", &named)), ["7"]);
    assert_refused(read("Holdings,31 March,'000", &named), 1, "is not read");
    let refusal = read("Holdings,31 March\nAt cost\nHalved", &named).unwrap_err();
    assert!(refusal.line == Some(2) && refusal.cause.contains("\"At cost\" is not read"), "{refusal}");
    assert_eq!(amounts(read("Holdings,31 March\nAt cost\nHalved", &as_advised(&refusal))), ["7"]);
    assert_eq!(amounts(books("sep=;\nfund;token;amount\nYew;GOLD;7")), ["7"]);
}

#[test]
fn a_total_may_say_what_it_is_the_total_of_and_no_more() {
    let read = |label: &str| books(format!("fund,token,amount\nYew,GOLD,7\n{label},,7"));
    for label in ["", "TOTAL:", "Grand total", "Sub-total", "Yew Total", "Total - yew", "Total GOLD"] {
        assert_eq!(amounts(read(label)), ["7"], "{label}");
    }
    for label in ["Total '000", "Yew total in k", "Totale in migliaia"] {
        assert_refused(read(label), 3, "--ignore-text");
    }
}

#[test]
fn of_the_titles_of_a_list_only_one_with_an_address_must_be_named() {
    let file = |title: &str| format!("{title}\nfund,wallet\nOak,{WALLET}");
    let meant = funds_with(file(""), &Options::default());
    assert_eq!(funds_with(file("Wallets,March"), &Options::default()), meant);
    let rows = ["Oak,@", ",@", "@,,old", "Oak,0x5aaeb6\u{2026}", "Oak @", "Oak;@;;"];
    for title in rows.map(|row| row.replace('@', &CASH.to_string())) {
        let refusal = funds_with(file(&title), &Options::default()).unwrap_err();
        assert!(refusal.line == Some(1) && refusal.cause.contains("above the header"), "{refusal}");
        assert_eq!(funds_with(file(&title), &as_advised(&refusal)), meant);
    }
}

#[test]
fn an_unlisted_fund_is_skipped_only_if_it_is_named() {
    for other in ["Yew II", "Yeww", "Yew*", "fund-0011", "#WORD!", "-", "A|B"] {
        let skipped = |options: &Options| {
            let mut file = books(format!("fund,token,amount\nYew,GOLD,7\nAlder and Birch,GOLD,2\n{other},GOLD,1"))?;
            file.left_out.skip_unlisted_beside("Yew", options).map(|()| file.left_out.skipped_funds)
        };
        assert_refused(skipped(&naming("Alder and Birch")), 4, "may be meant for the fund \"Yew\"");
        let advised = as_advised(&skipped(&Options::default()).unwrap_err());
        assert_eq!(skipped(&advised).unwrap(), [other, "Alder and Birch"]);
    }
}

#[test]
fn a_block_with_a_bare_comma_is_refused_in_any_row_and_layout() {
    let options = Options { chain_length: Some(500_000), ..ignoring("note") };
    for (header, row) in [
        ("fund,wallet,from_block,to_block", "Oak,@,#"),
        ("fund,wallet,to_block,from_block", "Oak,@,#"),
        ("fund,wallet,from_block,to_block,note", "Oak,@,#,"),
        ("wallet,from_block,fund,note", "@,#,Oak"),
        ("wallet,fund,from_block,note", "@,Oak,#"),
    ] {
        for (block, others) in ["1,100", "45,999", "100,600", "600,100", "7,001"].into_iter().zip([0, 1, 2, 0, 1]) {
            let row = |block: &str| format!("\n{}", row.replace('@', WALLET).replace('#', block));
            let full = format!("{}{}", row("7"), if header.ends_with("block") { "," } else { "" });
            let read = |block: &str| funds_with([header, &full.repeat(others), &row(block)].concat(), &options);
            assert_refused(read(block), others as u64 + 2, "split at its comma");
            read(&block.replace(',', "")).unwrap();
        }
    }
}

#[test]
fn two_blocks_pass_if_they_are_quoted_or_as_one_would_be_far_past_the_chain() {
    let read = |blocks: &str, chain_length| {
        let file = format!("fund,wallet,from_block,to_block\nOak,{WALLET},{blocks}");
        funds_with(file, &Options { chain_length, ..Options::default() }).map(|read| read["Oak"][0].to_block)
    };
    assert_eq!([read("100,600", Some(50_300)), read("\"100\",600", None)], [Ok(Some(600)), Ok(Some(600))]);
    for (blocks, chain_length) in [("100,600", Some(50_301)), ("100,600", None), ("1,100", Some(64))] {
        assert_refused(read(blocks, chain_length), 2, "split at its comma");
    }
}

#[test]
fn an_amount_with_a_bare_comma_passes_for_no_other_column() {
    for (heading, amount) in [("symbol", "1,100"), ("symbol", "17,25"), ("decimals", "1,100"), ("as_of", "1,050")] {
        let file = format!("fund,token,amount,{heading}\nYew,{WALLET},{amount}");
        assert_refused(books(file), 2, "split at its comma");
    }
    let noted = books_with("fund,token,amount,as_of,note\nYew,GOLD,7000,1,100", &ignoring("note"), None);
    assert_refused(noted, 2, "as_of 1,100");
    let doubt = |rows: &str| books(format!("fund,token,amount,as_of\n{rows}")).unwrap().as_of_doubt.map(|it| it.line);
    assert_eq!(doubt("Yew,GOLD,1,500\nYew,CASH,2,500"), Some(Some(2)));
    for rows in [
        "Yew,GOLD,17,25",
        "Yew,GOLD,0,5\nYew,CASH,1234,5",
        "Yew,GOLD,0,123456",
        "Yew,GOLD,17,2534",
        "Yew,GOLD,17,2500\nYew,CASH,4000,2500",
        "Yew,GOLD,0,9000\nYew,CASH,18409930591776,9000",
    ] {
        assert_eq!(doubt(rows), Some(Some(2)), "{rows}");
    }
    for rows in ["Yew,GOLD,\"17\",25", "Yew,GOLD,\"1\",500", "Yew,GOLD,0,9000\nYew,CASH,1.5,9000"] {
        assert_eq!(doubt(rows), None, "{rows}");
    }
    for (unit, is_in_doubt) in [(Unit::Base, false), (Unit::Tokens, true)] {
        let file = books_with("fund,token,amount,as_of\nYew,GOLD,1,500\nYew,CASH,2000,500", &ignoring(""), Some(unit));
        assert_eq!(file.unwrap().as_of_doubt.is_some(), is_in_doubt);
    }
}

#[test]
fn the_unit_is_asked_for_only_where_it_tells_a_decimal_comma_from_two_cells() {
    let doubt = |file: &str, unit| books_with(file, &ignoring(""), unit).unwrap().as_of_doubt.map(|it| it.cause);
    let file = |cells| format!("fund,token,amount,as_of\nYew,CASH,{cells}");
    for cells in ["0,9000", "17,25", "1700,253", "1700000000,2534", "1700000000000000000000,7"] {
        assert!(doubt(&file(cells), None).is_some_and(|it| it.ends_with("(--unit base)")), "{cells}");
        assert_eq!(doubt(&file(cells), Some(Unit::Base)), None);
        assert!(doubt(&file(cells), Some(Unit::Tokens)).is_some_and(|it| !it.contains("--unit")), "{cells}");
        assert_eq!(doubt(&file(cells).replace(',', ";"), None), None);
    }
    for unit in [None, Some(Unit::Base)] {
        assert!(doubt(&file("17,253"), unit).is_some_and(|it| !it.contains("--unit")));
    }
    assert_eq!(doubt(&file("1700000000,2026-12-31Z"), None), None);
}

#[test]
fn a_scale_is_told_from_an_ordinary_name() {
    let scaled = "books in thousands.csv|nav_2025-12-31_millions.xlsx|BooksInThousands.csv|nav ($000).csv|nav USD'000.csv|\
        nav_000s.csv|nav-kUSD.csv|Bestand TEUR.xlsx|in Tsd. EUR.csv|en milliers d'euros.csv|nav €m.csv|nav k€.csv|残高(千円).csv";
    for name in scaled.split('|') {
        assert!(import::states_a_scale(name), "{name}");
    }
    let ordinary = "Thousand Oaks.csv|Office in Thousand Oaks.csv|over USD 5 million.csv|over 5 million USD.csv|part-000.csv|\
        fund-k-usd.csv|TUSD.csv|mUSD.csv|10-K 2025.xlsx|over $10,000.csv|top 5k.csv|thousands of rows.csv|Miles.csv|plan_b.csv";
    for name in ordinary.split('|') {
        assert!(!import::states_a_scale(name), "{name}");
    }
}

/// Judges books of `GOLD` in several wallets against the chain's balance.
fn judge(file: &BooksFile, chain: u128) -> Result<(), ImportError> {
    let held =
        Holding { token: GOLD, token_id: None, amount: chain.to_string().parse().unwrap(), label: Label::default() };
    let (_, books) = file.books.funds["Yew"].totals().find(|it| it.0.token == GOLD).unwrap();
    let found = (books != held.amount).then(|| Break::new("Yew".into(), BreakKind::Differs, None, books, held));
    file.digits.judge(found.iter())
}

proptest! {
    #[test]
    fn digits_that_a_spreadsheet_saved_as_zeros_make_no_break(
        held in prop::collection::vec((10u128.pow(15)..10u128.pow(30), 0..15u32), 1..4),
        is_rounded: bool,
        unit in prop::sample::select(vec![Unit::Base, Unit::Tokens]),
    ) {
        let held: Vec<u128> = held.into_iter().map(|(amount, shorter)| amount / 10u128.pow(shorter)).collect();
        let saved = |amount: u128| {
            let place = 10u128.pow(amount.ilog10().saturating_sub(14));
            (amount + if is_rounded { place / 2 } else { 0 }) / place * place
        };
        let row = |(amount, wallet): (u128, u8)| match unit {
            Unit::Base => format!("\nYew;0x{wallet:040x};GOLD;{amount}"),
            Unit::Tokens => format!("\nYew;0x{wallet:040x};GOLD;{}.{:018}", amount / 10u128.pow(18), amount % 10u128.pow(18)),
        };
        let read = |amounts: Vec<u128>| {
            let rows: String = amounts.into_iter().zip(1..).map(row).collect();
            books_with(format!("fund;wallet;token;amount{rows}"), &Options::default(), Some(unit)).unwrap()
        };
        let (chain, cut) = (held.iter().sum::<u128>(), Vec::from_iter(held.iter().copied().map(saved)));
        let (is_same, file) = (cut.iter().sum::<u128>() == chain, read(cut));
        prop_assert_eq!(judge(&file, chain).is_ok(), is_same);
        prop_assert!(is_same || file.digits.is_needed());
        prop_assert_eq!(judge(&file, chain + chain / 10u128.pow(13) + 1), Ok(()));
    }
}

#[test]
fn a_small_break_stands_if_more_amounts_have_kept_their_digits() {
    let read = |others: &str| books(format!("fund,token,amount\nYew,GOLD,1234567890123450000{others}")).unwrap();
    let (chain, long) = (1_234_567_890_123_456_789, "\nYew,CASH,1000000000000001");
    assert_refused(judge(&read(""), chain), 2, "--exact-digits");
    assert_refused(judge(&read(long), chain), 2, "--exact-digits");
    assert_eq!(judge(&read(&format!("{long}\nOak I,CASH,1000000000000001")), chain), Ok(()));
    assert_eq!(judge(&read(""), 1_234_567_890_123_460_000), Ok(()));
}
