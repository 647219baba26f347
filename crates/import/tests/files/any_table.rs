//! A user's own tables.

use crate::{assert_refused, naming, own_table};
use import::{Options, TotalRow};

/// Each column's name, type and values, or the refusal.
fn read(text: &str) -> Result<Vec<String>, String> {
    let show = |column: import::TypedColumn| {
        let values = Vec::from_iter(column.values().map(|value| value.unwrap_or("NULL")));
        format!("{} {}: {}", column.name, column.type_name(), values.join(" "))
    };
    Ok(own_table(text.as_bytes()).map_err(|error| error.to_string())?.columns.into_iter().map(show).collect())
}

const MIXED_CASE: &str = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed";

#[test]
fn a_column_has_the_type_that_its_values_show_and_every_digit() {
    let (long, hash) = (format!("{}.{}1", "9".repeat(78), "0".repeat(40)), format!("0x{}", "ab".repeat(32)));
    for (file, column) in [
        (&*format!("Unit Price\n{long}\n(.5)"), &*format!("unit_price numeric: {long} -0.5")),
        ("n\n\"1,234\"\n0.5", "n numeric: 1234 0.5"),
        ("n;x\n1,234;\n0,5;\n;x", "n numeric: 1.234 0.5 NULL"),
        ("n\n1\nNULL", "n numeric: 1 NULL"),
        ("Block\n7", "block bigint: 7"),
        ("code\n12\n007", "code text: 12 007"),
        ("code\n=\"0012\"\n'12\n'007", "code text: 0012 12 007"),
        ("n\n'12\n=\"450\"", "n numeric: 12 450"),
        ("name\n't Hooft", "name text: 't Hooft"),
        ("n\n9\n10\n00", "n numeric: 9 10 00"),
        ("a\nFund 9\nTK10\nINV 11\nfund-0001", "a text: Fund 9 TK10 INV 11 fund-0001"),
        ("a\n1000 Cash\n1000 Cash\n2000 Loans", "a text: 1000 Cash 1000 Cash 2000 Loans"),
        ("a\n1INCH\n3M Company", "a text: 1INCH 3M Company"),
        ("a\n2026 Q1\n2025 Q1", "a text: 2026 Q1 2025 Q1"),
        ("a::text\n9 USD", "a text: 9 USD"),
        ("Code::Text\n12\n1e5", "code text: 12 1e5"),
        ("name\n3\nAnn\n=1+1", "name text: 3 Ann =1+1"),
        (&format!("\u{feff}a\n{MIXED_CASE}"), &format!("a address: {}", MIXED_CASE.to_lowercase())),
        (&format!("h\n{hash}"), &format!("h hash: {hash}")),
        ("d\n2026-03-31", "d date: 2026-03-31"),
        ("t\n2026-03-31 17:00+01:00", "t timestamptz: 2026-03-31T16:00:00Z"),
        ("t\n2026-03-31T17:00\n2026-04-01", "t timestamp: 2026-03-31T17:00:00 2026-04-01T00:00:00"),
        ("d\n01/02/2026\n31/03/2026", "d date: 2026-02-01 2026-03-31"),
        ("d\n1/2/2026\n3/31/2026\n5 Nov 2025", "d date: 2026-01-02 2026-03-31 2025-11-05"),
        ("t\n3/31/2026 5:00 PM", "t timestamp: 2026-03-31T17:00:00"),
        ("t\n2026-03-31 17:00:05 UTC", "t timestamptz: 2026-03-31T17:00:05Z"),
        ("note\n31 March 2026 fee", "note text: 31 March 2026 fee"),
        ("sep=;\nn;x\n0,5;", "n numeric: 0.5"),
        ("2025\n7", "2025 numeric: 7"),
        (",a,,b\n,1,,2", "a numeric: 1"),
        ("a,b\n1,2\na,b\n3,5", "a numeric: 1 3"),
        ("empty::numeric", "empty numeric: "),
    ] {
        assert_eq!(read(file).unwrap()[0], column);
    }
}

#[test]
fn what_could_be_read_in_two_ways_is_refused_with_its_line() {
    for (file, refusal) in [
        ("n\n1\n\"1,234\"", "line 3: in n, the value \"1,234\" could have a decimal mark"),
        ("n\n1\n2\nN/A", "line 4: in n, the value \"N/A\" is not a number"),
        ("n\n9\n#N/A\nn/a\n-", "line 3: in n, the value \"#N/A\""),
        ("d\n01/02/2026", "line 2: in d, the value \"01/02/2026\" could have its day or its month first"),
        ("d\n31/03/2026\n03/31/2026", "line 2: in d, the value \"31/03/2026\" could have its day"),
        ("TK1,0.5\nTK2,7", "line 1: \"0.5\" is a value"),
        (MIXED_CASE, "line 1: \"0x5aAeb"),
        ("n\n1.23457E+18", "line 2: in n, the value \"1.23457E+18\" was rounded"),
        ("n\n$9\n10 €", "line 2: in n, the value \"$9\" is not a number"),
        ("n,note\n1,234,x", "line 2: there are 3 values under 2 headings"),
        ("a,n,note\nx,1", "line 2: there are 2 values under 3 headings"),
        (&format!("a\n{}", MIXED_CASE.replace("Aed", "Aee")), "line 2: in a,"),
        ("t\n2026-03-31T17:00\n2026-03-31T18:00\n2026-03-31T17:00+01:00", "line 4: in t,"),
        ("Price,price\n1,2", "line 1: two columns are named \"price\""),
        ("a,,b\n1,2,3", "line 1: column 2 has no heading"),
        ("n::float\n1", "line 1: the type \"float\" is none of"),
        ("", "line 1: no header row is found: the file is empty"),
    ] {
        let refused = read(file).unwrap_err();
        assert!(refused.starts_with(refusal), "{refused}");
    }
}

#[test]
fn text_with_digits_is_in_doubt_of_its_order_until_its_type_is_stated() {
    let doubt = |file: String| own_table(file).unwrap().columns[0].doubt_of_order().map(String::from);
    let times = "Sep 2025|Sep-25|12/2024|Q4 2024|30th September 2025|1. Dez. 2025|2025年9月30日|２０２５年|36:00:00|\
        Mon 9 Jun 2025 17:00 Eastern time|9 Jun 2025 17:00 EDT|9 Jun 2025 17:00 GMT+2|9 Jun 2025 17:00 -0500 EST|9 Jun 2025 5pm";
    let numbers = "9 USD|USD 9|US$9|9.5 TK1|900k|9 days|007|Fund 9";
    for value in times.split('|').chain(numbers.split('|')) {
        assert_eq!(doubt(format!("n\n{value}\n{value}")).as_deref(), Some(value));
        assert_eq!(doubt(format!("n::text\n{value}")), None);
    }
    assert_eq!(doubt("n\npending\n9\n10\nopen\nopen".into()).as_deref(), Some("9"));
    for file in ["n\nOak\nElm", "n\n9\n10", "n\n2025-09-30", "n 2\nOak"] {
        assert_eq!(doubt(file.into()), None, "{file}");
    }
}

#[test]
fn a_column_of_numbers_has_its_exact_sum() {
    let sum = |values: &str| own_table(format!("n\n{}", values.replace(' ', "\n"))).unwrap().columns[0].sum();
    let nines = "9".repeat(78);
    for (values, expected) in [
        ("0.1 0.2", "0.3"),
        ("0.95 0.05 NULL", "1.00"),
        ("1 (1.5)", "-0.5"),
        ("-100 0.01", "-99.99"),
        ("7 -7", "0"),
        ("-6 -4", "-10"),
        ("\"1,234.5\" 5E-8", "1234.50000005"),
        (&format!("{nines} 1"), &format!("1{}", "0".repeat(78))),
    ] {
        assert_eq!(sum(values).as_deref(), Some(expected), "{values}");
    }
    assert_eq!(sum("Oak Elm"), None);
}

proptest::proptest! {
    #[test]
    fn a_sum_is_that_of_integers(values in proptest::collection::vec(proptest::num::i64::ANY, 1..20)) {
        let file = values.iter().fold("n".to_owned(), |file, value| format!("{file}\n{value}"));
        let table = import::any_table(file.as_bytes(), &Options::default(), Some(TotalRow::Keep)).unwrap();
        assert_eq!(table.columns[0].sum(), Some(values.into_iter().map(i128::from).sum::<i128>().to_string()));
    }
}

#[test]
fn a_title_is_named_in_the_refusal_and_left_out_once_the_user_names_it() {
    for (titles, table, named) in [
        ("Values in thousands", "Fund,Value\nOak,5", "Values in thousands"),
        ("Acme Ltd,,\n,,\nAs of:,2025-12-31,\n---,,", "Fund,Desk,Value\nOak,Ann,5", "Acme Ltd|As of: 2025-12-31"),
        ("Prices", "Fund;Value\nOak;5", "Prices"),
        ("Prices, March", "Fund;Desk;Value\nOak;Ann;2,5\nElm;Bo;2,50\nYew;Bo;0", "Prices, March"),
        ("Prices", "Fund\tValue\nOak\t5", "Prices"),
        ("As of:,2025-12-31", "Fund,Value\nOak,5", "As of: 2025-12-31"),
        ("Fees", "Value\n5", "Fees"),
    ] {
        let file = format!("{titles}\n{table}");
        let refusal = own_table(&file).expect_err(&file).cause;
        assert!(refusal.ends_with(&format!("(--ignore-text \"{named}\")")), "{refusal}");
        let read = import::any_table(file.as_bytes(), &naming(named), Some(TotalRow::Keep)).unwrap();
        let value = read.columns.last().unwrap();
        assert_eq!((&*value.name, value.sum().unwrap().parse(), read.skipped_lines[0]), ("value", Ok(5.0), 1));
    }
    let noted = "Fund,Value\nOak,5\nSource: custodian";
    assert_refused(own_table(noted), 3, "(--ignore-text \"Source: custodian\")");
    assert_eq!(import::any_table(noted.as_bytes(), &naming("Source: custodian"), None).unwrap().rows, 1);
    assert_eq!(own_table("Fund,Tags\nOak,a;b;c\nElm,d;e;f").unwrap().rows, 2);
    for file in ["Fund,Note\nOak,a, b\nElm,c", "n\n1,234\n2,345", "n\n1\n2\nmany"] {
        assert!(!own_table(file).unwrap_err().cause.contains("title"), "{file}");
    }
}

#[test]
fn a_first_row_is_in_doubt_unless_the_file_shows_it_to_be_headings() {
    let is_in_doubt = |file: &str| own_table(file.as_bytes()).unwrap().doubt.is_some();
    for file in [
        "Client\nSupplier",
        "Fund Name,Manager\noak,Ann",
        "oak",
        "oak\nelm",
        "Oak,Fund\nElm,Trust",
        "Fund\nTrust\nFund",
        "007\n008",
        "a,N/A\nb,5",
        "a,2025\nb,2026",
    ] {
        assert!(is_in_doubt(file), "{file}");
    }
    for file in ["Desk,Limit\na,5", "Desk::text\na"] {
        assert!(!is_in_doubt(file), "{file}");
    }
}

/// The lines of a file's totals. They are refused until the user has them kept or dropped.
#[track_caller]
fn totals(file: &str) -> Vec<u64> {
    let read = |total_row| import::any_table(file.as_bytes(), &Options::default(), total_row);
    let dropped = read(Some(TotalRow::Drop)).unwrap();
    assert_eq!(dropped.rows + dropped.skipped_lines.len() + 1, file.lines().count());
    assert_eq!(dropped.columns[0].values().count(), dropped.rows);
    match dropped.skipped_lines.first() {
        Some(&line) => assert_refused(read(None), line, "(--total-row drop)"),
        None => assert_eq!(read(None).unwrap().rows, dropped.rows),
    }
    dropped.skipped_lines
}

#[test]
fn a_first_or_last_row_that_is_the_sum_of_the_others_is_refused_whatever_its_label() {
    for label in ["Total Result", "Total assets", "Sum", "", "Yhteensä", "Consolidated", "Yew"] {
        for (rows, total) in [("Oak,100.50\nElm,200.25", "300.75"), ("Oak,1\nElm,2", "3"), ("Oak,-5\nElm,2", "-3")] {
            assert_eq!(totals(&format!("Fund,Value\n{rows}\n{label},{total}")), [4], "{label}");
            assert_eq!(totals(&format!("Fund::text,Value::numeric\n{label},{total}\n{rows}")), [2], "{label}");
        }
    }
    let file = "Fund,Value\nOak,1000000\nElm,2500000\nGroup,3500000";
    assert_refused(own_table(file), 4, "the row \"Group 3500000\" is the sum of the others in value");
    for (total_row, sum) in [(TotalRow::Keep, "7000000"), (TotalRow::Drop, "3500000")] {
        let table = import::any_table(file.as_bytes(), &Options::default(), Some(total_row)).unwrap();
        assert_eq!(table.columns[1].sum().as_deref(), Some(sum));
    }
}

#[test]
fn a_total_is_told_by_an_exact_label_or_by_its_figures() {
    for (rows, lines) in [
        ("Oak,1 Elm,2 Subtotal,3 Yew,4 Sub-total:,4 TOTAL,7", &[4, 6, 7][..]),
        ("Oak,1 Elm,2 Group,3 Unaudited,", &[4]),
        ("Assets, Group,3 Oak,1 Elm,2", &[3]),
        ("Oak,1 Total,99 Elm,5", &[3]),
        ("Oak,3 Elm,1 Yew,2 Total,6", &[5]),
        ("Total,6 Oak,1 Elm,2 Yew,3", &[2]),
        ("Oak,100.50 Elm,200.25 Sum,300.76", &[4]),
        ("Oak,100.50 Elm,200.25 Sum,300.80", &[]),
        ("Oak,1 Elm,2 Total_Return,4", &[]),
        ("Oak,10 All_Weather,20 Elm,5 Total_assets,35", &[5]),
        ("Oak,1.0000 Elm,0.9999", &[]),
        ("Oak,100000000000000000000 Elm,3 Yew,-100000000000000000000 Ash,4 Net,7", &[6]),
        ("Oak,18 Total_Return,18 Elm,18", &[]),
        ("Oak,0 Elm,0 ,0", &[]),
        ("Oak,1 Elm,2 ,3 Yew,4", &[4]),
        ("2026-01-31,1 2026-02-28,2 Year,3", &[4]),
        (&format!("{MIXED_CASE},1 {MIXED_CASE},5 Total,6"), &[4]),
    ] {
        for heading in ["Fund", "Fund::text"] {
            assert_eq!(totals(&format!("{heading},Value\n{}", rows.replace(' ', "\n"))), lines, "{rows}");
        }
    }
}

#[test]
fn a_row_of_zeros_hides_no_total() {
    assert_eq!(totals("name,amount\nOak,100\nElm,250\nNet assets,350\nCheck,0.00"), [4]);
    assert_eq!(totals("name,amount\nOpening,0\nNet assets,350\nOak,100\nElm,250"), [3]);
}

#[test]
fn a_total_is_told_by_all_its_columns() {
    for (file, lines) in [
        ("Date,Fund,Value\n2025-12-31,Oak,100.50\n2025-12-31,Elm,200.25\n2025-12-31,,300.75", &[4][..]),
        ("Fund,Day,Value\nOak,2025-12-30,100.50\nElm,2025-12-29,200.25\nGroup,2025-12-31,300.75", &[4]),
        ("Fund,Year,Value\nOak,2025,100.50\nElm,2025,200.25\nGroup,2025,300.75", &[4]),
        ("Fund,Fee,Value\nOak,5,100.50\nElm,0,200.25\nGroup,5,300.75", &[4]),
        ("Date,Account,Value\n2025-12-31,Fund NAV,300.75\n2025-12-31,Cash,100.50\n2025-12-31,Coins,200.25", &[2]),
        ("Fund;Value\nOak;1.000\nElm;2,5\nGroup;1.002,5", &[4]),
        ("Fund,Year,Value\nOak,2025,100.50\nTotal Return,2025,7\nElm,2025,200.25", &[]),
        ("Fund,Year,Value\nOak,2025,100.50\nTotal Return,2025,7", &[]),
        ("Block,Code\n100,001\n200,002\n300,003", &[]),
    ] {
        assert_eq!(totals(file), lines, "{file}");
    }
}

#[test]
fn a_row_with_no_label_is_dropped_only_if_no_other_may_be_the_total() {
    for (file, line, others) in [
        ("no,name,amount ,Consolidated,650 1,A,100 2,B,200 3,C,350", 2, "line 5"),
        ("name,decimals,amount Consolidated,,600 A,6,100 B,12,150 C,18,350", 2, "line 5"),
        ("no,name,amount 3,C,350 2,B,200 1,A,100 ,Consolidated,650", 2, "line 5"),
        ("Fund,Value Oak,1234.56 Oak_Total,1234.56", 2, "line 3"),
        ("Fund,Value Consolidated,5 Oak,5", 2, "line 3"),
        ("no,name,amount 1,A,100 2,B,200 ,Subtotal,300 3,C,350", 5, "line 4"),
        ("Fund,Value Oak,3 Elm,1 Subtotal,4 Yew,2 Subtotal,2", 2, "line 4, 6"),
        ("Fund,Value Oak,1 Elm,2 Subtotal,3 Yew,4 Subtotal,4 Group,7", 7, "line 4, 6"),
        ("Fund,Year,Value Oak,,1 Elm,,2 Total,2025,3 Group,2025,3", 5, "line 4"),
    ] {
        let read = |total_row| import::any_table(file.replace(' ', "\n").as_bytes(), &Options::default(), total_row);
        for total_row in [Some(TotalRow::Drop), None] {
            assert_refused(read(total_row), line, &format!("by chance, since there may be a total in {others}."));
        }
        assert_eq!(read(Some(TotalRow::Keep)).unwrap().rows, file.matches(' ').count());
    }
}

#[test]
fn a_labelled_total_shows_its_terms_to_be_ordinary_in_every_column() {
    assert_eq!(totals("no,name,amount\n,Total,650\n1,A,100\n2,B,200\n3,C,350"), [2]);
    assert_eq!(totals("no,name,amount\n3,C,350\n2,B,200\n1,A,100\n,Total,650"), [5]);
}

#[test]
fn a_total_is_found_however_far_apart_its_terms_are() {
    for zeros in [3, 11, 12, 13, 24, 76] {
        let large = format!("1{}", "0".repeat(zeros));
        for (small, total) in [("5", format!("{}5", &large[..zeros])), ("0.000005", format!("{large}.000005"))] {
            let [a, b, all] = [("A", &*large), ("B", small), ("All", &total)].map(|(it, n)| format!("{it},{n},2025"));
            for (rows, line) in [([&a, &b, &all], 4), ([&b, &a, &all], 4), ([&all, &a, &b], 2), ([&all, &b, &a], 2)] {
                let file = format!("name,amount,year\n{}", rows.map(String::as_str).join("\n"));
                assert_eq!(totals(&file), [line], "{file}");
            }
        }
    }
    // A spreadsheet's sum has lost the small term.
    let large = format!("1{}", "0".repeat(24));
    assert_eq!(totals(&format!("name,amount,year\nB,5,2025\nA,{large},2025\nAll,1E+24,2025")), [4]);
}

#[test]
fn a_ledger_is_not_refused_for_a_row_that_adds_up_by_chance() {
    for memo in ["", "Net fee", "Total Return"] {
        let day = |third: u32| format!("2025-01-01,100,Fee\n2025-01-01,200,Fee\n2025-01-01,{third}00,{memo}\n");
        assert!(totals(&format!("date,amount,memo\n{}", String::from_iter((1..40).map(day)))).is_empty(), "{memo}");
    }
    for lowest in [1, -9] {
        let row = |nth: i64| {
            format!("{}00,{}\n", lowest + nth * nth % 1009 % 19, ["Fee", "", "Fee refund"][nth as usize % 3])
        };
        assert!(
            totals(&format!("amount::numeric,memo\n{}", String::from_iter((0..1000).map(row)))).is_empty(),
            "{lowest}"
        );
    }
}

#[test]
fn a_row_that_is_the_sum_of_those_just_above_it_needs_the_users_choice() {
    let long = String::from_iter((1..=40).map(|nth| format!("Oak,{},2025 ", 100 + nth * nth)));
    for (rows, line) in [
        ("Ash,7,2025 Oak,100,2025 Elm,250,2025 Europe,350,2025 Yew,4,2025", 5),
        ("Ash,7,2025 Oak,100.50,2025 Elm,200.25,2025 Europe,300.76, Yew,4,2025", 5),
        ("Ash,7,1 Oak,-5,2 Elm,25,3 Europe,20,4 Yew,4,5", 5),
        ("Ash,7,2 Oak,100,5 Elm,250,8 ,350,6.5 Yew,4,1", 5),
        ("Ash,7,2025 Oak,900,2025 Oak_Total,900,2025 Yew,4,2025", 4),
        ("Ash,7,2025 Oak,100,2025 Elm,250,2025 Europe,350,2025", 5),
        (&format!("{long}Ash,1200.15,2025 Elm,34.52,2025 Europe,1234.67,2025 Yew,4,2025"), 44),
        (&format!("{long}Europe,26140,2025 Yew,4,2025"), 42),
        (&format!("Ash,7,2025 Europe,, {long}Sum,26140,2025 Yew,4,2025"), 44),
    ] {
        assert_eq!(totals(&format!("Fund,Value,Other\n{}", rows.replace(' ', "\n"))), [line], "{rows}");
    }
    for file in ["n\n1\n2\n3\n4", "no,name,value\n1,A,10\n2,B,20\n3,,45\n4,D,11", "a,b,c\nA,1,9\nB,2,5\nC,3,7\nD,8,3"] {
        assert!(totals(file).is_empty(), "{file}");
    }
}

#[test]
fn a_row_that_repeats_a_figure_under_a_longer_name_is_no_total() {
    for name in ["USDC.e", "USDC II", "Bridged USDC"] {
        assert!(totals(&format!("token,price\nGOLD,7\nUSDC,1\n{name},1\nLEAD,4")).is_empty(), "{name}");
    }
    for name in ["USDC Total", "Summe USDC", "USDC (subtotal)"] {
        assert_eq!(totals(&format!("token,price\nGOLD,7\nUSDC,1\n{name},1\nLEAD,4")), [4], "{name}");
    }
}

#[test]
fn a_subtotal_is_found_beside_an_average() {
    for rows in ["Oak,100,5 Elm,300,9 Nordic_Total,400,8", "Oak,731.08,5 Elm,55.41,9 Nordic,786.49,5.3"] {
        let file = format!("fund,value,price\nAsh,7,2\n{}\nYew,4,1", rows.replace(' ', "\n"));
        assert_eq!(totals(&file), [5], "{rows}");
    }
}

#[test]
fn the_subtotal_of_a_group_of_one_row_is_found() {
    assert_eq!(totals("fund,value\nAsh,7\nYew,410.10\nAsia Total,410.10\nElm,4"), [4]);
    for word in ["Total", "Zwischensumme", "celkem"] {
        let (europe, asia) =
            (format!("Oak,12.15\nElm,34.52\nEurope {word},46.67"), format!("Yew,4.1\nAsia {word},4.1"));
        for groups in [[&europe, &asia], [&asia, &europe]] {
            let file = format!("fund,value\n{}\n{}", groups[0], groups[1]);
            let refusal = import::any_table(file.as_bytes(), &Options::default(), Some(TotalRow::Drop)).unwrap_err();
            assert!(refusal.cause.contains("maybe by chance"), "{file}");
            assert_eq!(totals(&format!("{file}\nTotal,50.77")).len(), 3, "{file}");
        }
    }
    assert_eq!(totals("fund,value\nYew,410.10\nAsia Subtotals,410.10\nOak,100.25"), [3]);
    let mixed = "fund,value\nYew,410.10\nTotal Asia,410.10\nOak,100.25\nElm,200.50\nSubtotal,300.75";
    let refusal = import::any_table(mixed.as_bytes(), &Options::default(), Some(TotalRow::Drop)).unwrap_err();
    assert!(refusal.cause.contains("maybe by chance"), "{refusal}");
    assert_eq!(totals("fund,value\nOak,5\nTotal Return,5\nElm,7\nTotal,17"), [5]);
    assert_eq!(totals("fund,value\nOak,1.5\nElm,1.5\nEurope,3\nYew,4\nAsh,9"), [4]);
    assert!(totals("share,year,price\nShell,2025,5\nTotal Energies,2025,9\nEni,2025,3").is_empty());
}

#[test]
fn several_subtotals_are_dropped_only_if_a_labelled_total_shows_that_they_are_none_of_its_terms() {
    let groups = "fund,asset,value\nOak,A,900\nOak,B,350\nOak Total,,1250\nYew,A,70\nYew Total,,70";
    assert_eq!(totals(&format!("{groups}\nGrand Total,,1320")), [4, 6, 7]);
    assert_eq!(totals("fund,value\nOak,100\nElm,200\nAsh,300\nYew,50\nTotal,650"), [6]);
    let group = |nth: u32| format!("Oak,{nth}00\nElm,200\nEurope,{}00\n", nth + 2);
    let long = format!("fund,value\n{}", String::from_iter((10..40).map(group)));
    for file in [groups, &long, "Fund,Value\nOak,1\nElm,2\nEurope,3\nYew,4\nAsh,5\nAsia,9"] {
        let read = |total_row| import::any_table(file.as_bytes(), &Options::default(), total_row);
        for total_row in [None, Some(TotalRow::Drop)] {
            assert!(read(total_row).unwrap_err().cause.contains("maybe by chance"), "{file}");
        }
        assert_eq!(read(Some(TotalRow::Keep)).unwrap().rows, file.lines().count() - 1);
    }
}

#[test]
fn a_comma_in_a_heading_is_no_delimiter_where_the_rows_show_another() {
    for file in [
        "Symbol;Price, USD\nA;1,5\nB;2,25",
        "Symbol\tPrice, USD\nA\t1,5\nB\t2,25",
        "Symbol;\"Price, USD\"\nA;1,5\nB;2,25",
    ] {
        assert_eq!(read(file).unwrap(), ["symbol text: A B", "price_usd numeric: 1.5 2.25"], "{file}");
    }
    assert_eq!(read("Symbol;Price, USD\nA;1\nB;2,25").unwrap()[1], "price_usd numeric: 1 2.25");
    assert_eq!(read("Fund,\"Desk;Room\"\nOak,\"a;b\"").unwrap()[0], "fund text: Oak");
    let either = "Name, first;Desk\nLee, Ann;Rates";
    assert_refused(own_table(either), 1, "sep=;");
    assert_eq!(read(&format!("sep=;\n{either}")).unwrap(), ["name_first text: Lee, Ann", "desk text: Rates"]);
    assert_eq!(read(&format!("sep=,\n{either}")).unwrap()[0], "name text: Lee");
}

#[test]
fn a_time_is_kept_as_it_is_written_or_refused() {
    for (cell, outcome) in [
        ("2025-03-31 17:00:01.123999 UTC", "timestamptz: 2025-03-31T17:00:01.123999Z"),
        ("31/03/2025 17:00:01.123999", "timestamp: 2025-03-31T17:00:01.123999"),
        ("2025-10-26 02:30 Europe/London", "timestamptz: 2025-10-26T02:30:00Z"),
        ("1969-07-20 20:17 UTC", "timestamptz: 1969-07-20T20:17:00Z"),
        ("31-Dec-99", "date: 1999-12-31"),
        ("31-Dec-25", "date: 2025-12-31"),
        ("31-Dec-2045", "date: 2045-12-31"),
        ("2025-07-01 17:00 EST", "summer time"),
        ("31-Dec-45", "either century"),
        ("2025-10-26 01:30 Europe/London", "when the clocks change"),
        ("2025-09-07 00:00 America/Santiago", "when the clocks change"),
        ("2025-03-31T17:00:01.1234567Z", "finer than a microsecond"),
        ("2016-12-31T23:59:60Z", "leap second"),
    ] {
        let found = read(&format!("t\n{cell}")).map_or_else(|refusal| refusal, |columns| columns.concat());
        assert!(found.contains(outcome), "{cell}: {found}");
    }
}

#[test]
fn known_issue_a_subtotal_above_its_rows_is_not_seen_without_an_exact_label() {
    assert!(totals("Fund,Value\nEurope,30\nOak,10\nElm,20\nAsia,95\nYew,41\nAsh,54").is_empty());
}

#[test]
fn known_issue_a_round_subtotal_beside_an_average_is_not_seen_under_a_bare_label() {
    assert!(totals("fund,value,price\nAsh,7,2\nOak,100,5\nElm,300,9\nNordic,400,8\nYew,4,1").is_empty());
}
