//! A user's own tables.

/// Each column's name, type and values, or the refusal.
fn read(text: &str) -> Result<Vec<String>, String> {
    let show = |column: import::TypedColumn| {
        let values = Vec::from_iter(column.values().map(|value| value.unwrap_or("NULL")));
        format!("{} {}: {}", column.name, column.type_name(), values.join(" "))
    };
    Ok(import::any_table(text.as_bytes(), None)
        .map_err(|error| error.to_string())?
        .columns
        .into_iter()
        .map(show)
        .collect())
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
        ("a::text\nTotal", "a text: Total"),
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
        ("a,n\nx,9\nTotal:,9", "line 3: in a, the value \"Total:\" marks a total"),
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
        ("", "line 1: no header row"),
    ] {
        let refused = read(file).unwrap_err();
        assert!(refused.starts_with(refusal), "{refused}");
    }
}

#[test]
fn numbers_with_units_are_not_left_to_sort_as_text() {
    for values in [
        "9 USD\n10 USD",
        "9usd\n10eur",
        "USD 9\nEUR10",
        "US$9\nR$ 10",
        "-$9\n($10)",
        "9.5 TK1\n10 stETH",
        "900k\n1.5m",
        "9 days\n10 days",
        "9 USD per unit\nN/A",
    ] {
        let refused = read(&format!("n\n{values}")).unwrap_err();
        assert!(refused.starts_with("line 2: in n,") && refused.contains("its unit in another column"), "{refused}");
    }
}

#[test]
fn a_first_row_is_in_doubt_unless_the_file_shows_it_to_be_headings() {
    let is_in_doubt = |file: &str| import::any_table(file.as_bytes(), None).unwrap().doubt.is_some();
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

#[test]
fn a_total_is_refused_whatever_its_label() {
    for (heading, label) in [
        ("Fund", "Total Result"),
        ("Fund", "Total assets"),
        ("Fund", "Sum"),
        ("Fund", ""),
        ("Fund", "Yhteensä"),
        ("Fund::text", "Total"),
    ] {
        let rows = "Oak,100.50\nElm,200.25";
        for (rows, line) in [(format!("{rows}\n{label},300.75"), 4), (format!("{label},300.75\n{rows}"), 2)] {
            let refused = read(&format!("{heading},Value::numeric\n{rows}")).unwrap_err();
            assert!(refused.starts_with(&format!("line {line}: ")) && refused.contains("count twice"), "{refused}");
        }
    }
    for (rows, line) in [
        ("Oak,1 Elm,2 Sum,3", Some(4)),
        ("Oak,1 Elm,2 ,3 Yew,4 Ash,5 ,9", Some(4)),
        ("Oak,100.50 Oak_Total,100.50 Elm,7", Some(3)),
        ("Oak,100.50 Elm,200.25 Sum,300.76", Some(4)),
        ("2026-01-31,1 2026-02-28,2 ,3", Some(4)),
        ("Oak,10 All_Weather,20 Elm,5 Total_assets,35", Some(5)),
        ("Total_assets,35 Oak,10 Total_Return,20 Elm,5", Some(2)),
        ("All_Weather,10 All_Weather,21 All_Weather_Total,31 Elm,7", Some(4)),
        ("Oak,2 Summit,2", None),
        ("Oak,1 Elm,2 Yew,3", None),
        ("Oak,1 Elm,2 Total_Return,4", None),
        ("Oak,18 Total_Return,18 Elm,18", None),
        ("Oak,0 Elm,0 ,0", None),
        ("Oak,3412.50 Elm,0 Yew,3412.50", None),
    ] {
        let file = format!("Fund,Value\n{}", rows.replace(' ', "\n"));
        assert_eq!(import::any_table(file.as_bytes(), None).err().and_then(|it| it.line), line, "{rows}");
    }
}

#[test]
fn a_total_is_told_by_all_its_columns() {
    for (file, line) in [
        ("Date,Fund,Value\n2025-12-31,Oak,100.50\n2025-12-31,Elm,200.25\n2025-12-31,,300.75", Some(4)),
        ("Fund,Day,Value\nOak,2025-12-31,100.50\nElm,2025-12-31,200.25\nGroup,2025-12-31,300.75", Some(4)),
        ("Fund,Year,Value\nOak,2025,100.50\nElm,2025,200.25\nGroup,2025,300.75", Some(4)),
        ("Fund,Fee,Value\nOak,5,100.50\nElm,0,200.25\nGroup,5,300.75", Some(4)),
        ("Fund,Year,Value\nOak,2025,100.50\nTotal Return,2025,7\nElm,2025,200.25", None),
    ] {
        assert_eq!(import::any_table(file.as_bytes(), None).err().and_then(|it| it.line), line, "{file}");
    }
}

#[test]
fn a_ledger_is_not_refused_for_a_row_that_adds_up_by_chance() {
    let refused_line =
        |rows: &str| import::any_table(format!("date,amount,memo\n{rows}").as_bytes(), None).err().map(|it| it.line);
    assert_eq!(
        refused_line("2025-01-01,100,Fee\n2025-01-02,200,Fee\n2025-01-31,300,\n2025-02-04,50,Rent"),
        Some(Some(4))
    );
    for memo in ["", "Net fee", "Total Return"] {
        let day = |third: u32| format!("2025-01-01,100,Fee\n2025-01-01,200,Fee\n2025-01-01,{third}00,{memo}\n");
        assert_eq!(refused_line(&String::from_iter((1..40).map(day))), None, "{memo}");
        assert_eq!(refused_line(&String::from_iter([3, 3, 7].map(day))), Some(Some(4)), "{memo}");
    }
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
        ("9 Jun 2025 17:00 EDT", "give its offset"),
        ("9 Jun 2025 17:00 GMT+2", "give its offset"),
        ("9 Jun 2025 17:00 -0500 EST", "give its offset"),
        ("9 Jun 2025 17:00 Pacific Daylight Time", "give its offset"),
        ("9 Jun 2025 17:00 called the client", "head it t::text"),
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
fn numbers_among_words_or_codes_are_not_left_to_sort_as_text() {
    for values in ["007\n9\n10", "pending\n9\n10\nopen\nopen", "a\n-1\n-2\nb\nc"] {
        let refused = read(&format!("n\n{values}")).unwrap_err();
        assert!(refused.starts_with("line 4: ") && refused.contains("would sort before"), "{refused}");
        assert!(read(&format!("n::text\n{values}")).is_ok());
    }
    assert_eq!(read("n\n007\n009\n010\n120").unwrap(), ["n text: 007 009 010 120"]);
}

#[test]
fn times_are_not_left_to_sort_as_text_whatever_follows_them() {
    let zones = ["17:00 Eastern time", "17:00 heure de Paris", "17:00 (New York)", "5:00 p.m. London close"];
    for time in zones.into_iter().chain(["at 17:00", "5pm Eastern time", "5 p.m.", "17h00", "- 17:00 in Tokyo"]) {
        let rows = format!("9 Jun 2025 {time}\n30 Jun 2025 {time}");
        assert!(read(&format!("t\n{rows}")).is_err_and(|it| it.starts_with("line 2: in t,")), "{time}");
        assert!(read(&format!("t::text\n{rows}")).is_ok());
    }
    for notes in ["9 Jun 2025 17:00 called Ann\nPaid\nOpen", "9 Jun 2025 5 amendments", "2025-06-09-17", "2025060917h1"]
    {
        assert!(read(&format!("note\n{notes}")).unwrap()[0].starts_with("note text"), "{notes}");
    }
}

#[test]
fn a_total_is_refused_though_it_looks_like_a_fund_a_year_or_a_journals_line() {
    for (file, line) in [
        ("Fund,Value\nAll Weather,1234.56\nAll Weather Total,1234.56", 3),
        ("Fund,Fee per year\nOak,2000\nOak Total,2000", 3),
        ("Date,Account,Value\n2025-12-31,Fund NAV,300.75\n2025-12-31,Cash,100.50\n2025-12-31,Coins,200.25", 2),
    ] {
        assert_eq!(import::any_table(file.as_bytes(), None).err().and_then(|it| it.line), Some(line), "{file}");
    }
}

#[test]
fn a_scale_is_told_from_an_ordinary_name() {
    let passes = |file: &str, name| import::any_table(file.as_bytes(), None).unwrap().check_file_name(name).is_ok();
    let scaled = "books in thousands.csv|nav_2025-12-31_millions.xlsx|BooksInThousands.csv|nav ($000).csv|nav USD'000.csv|\
        nav_000s.csv|nav-kUSD.csv|Bestand TEUR.xlsx|in Tsd. EUR.csv|en milliers d'euros.csv|nav €m.csv|nav k€.csv|残高(千円).csv";
    for name in scaled.split('|') {
        assert!(!passes("Fund,Value\nOak,5", name), "{name}");
        for file in ["Fund,Value::numeric\nOak,5", "Fund,Value (thousands)\nOak,5", "Fund,Desk\nOak,Ann"] {
            assert!(passes(file, name), "{file}");
        }
    }
    let ordinary = "Thousand Oaks.csv|Office in Thousand Oaks.csv|over USD 5 million.csv|over 5 million USD.csv|part-000.csv|\
        fund-k-usd.csv|TUSD.csv|mUSD.csv|10-K 2025.xlsx|over $10,000.csv|top 5k.csv|thousands of rows.csv|Miles.csv|plan_b.csv";
    for name in ordinary.split('|') {
        assert!(passes("Fund,Value\nOak,5", name), "{name}");
    }
}

#[test]
fn known_issue_a_fund_named_total_return_is_refused_as_a_total() {
    let file = "Fund,Year\nOak,2025\nTotal Return,2025";
    assert_eq!(import::any_table(file.as_bytes(), None).err().and_then(|it| it.line), Some(3));
}

#[test]
fn known_issue_a_time_between_a_weekday_and_a_zones_name_is_text() {
    assert!(read("Price,Struck\n7,Mon 9 Jun 2025 17:00 Eastern time").unwrap()[1].starts_with("struck text: "));
}
