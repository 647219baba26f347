//! Workbooks, written part by part so that a test says just what each cell holds.

use crate::{WALLET, amounts, assert_refused, books, books_with, funds};
use import::{Options, Unit};
use std::io::{Cursor, Write};
use zip::{ZipWriter, write::SimpleFileOptions};

/// Rows on lines, with `|` between cells. A cell is text, a number after `#`, or else XML.
fn sheet(rows: &str) -> String {
    let cell = |line: usize, (text, column): (&str, char)| match text.chars().next() {
        None => String::new(),
        Some('#') => format!(r#"<c r="{column}{line}"><v>{}</v></c>"#, &text[1..]),
        Some('<') => text.replacen("<c", &format!(r#"<c r="{column}{line}""#), 1),
        Some(_) => format!(r#"<c r="{column}{line}" t="inlineStr"><is><t>{text}</t></is></c>"#),
    };
    let row = |(row, line): (&str, usize)| {
        format!(r#"<row r="{line}">{}</row>"#, row.split('|').zip('A'..).map(|it| cell(line, it)).collect::<String>())
    };
    format!("<sheetData>{}</sheetData>", rows.lines().zip(1..).map(row).collect::<String>())
}

/// The sheets are named `S1`, `S2` and so on. The one shared string is `Yew`, and style 1 is a date.
fn workbook(sheets: &[String]) -> Vec<u8> {
    const TYPES: &str = "http://schemas.openxmlformats.org/officeDocument/2006/relationships";
    let link = |id: usize, kind, target: &str| {
        format!(r#"<Relationship Id="r{id}" Type="{TYPES}/{kind}" Target="{target}"/>"#)
    };
    let each = |part: &dyn Fn(usize) -> String| (1..=sheets.len()).map(part).collect::<String>();
    let listed = each(&|nth| format!(r#"<sheet name="S{nth}" sheetId="{nth}" r:id="r{nth}"/>"#));
    let links = each(&|nth| link(nth, "worksheet", &format!("worksheets/sheet{nth}.xml")));
    let mut zip = ZipWriter::new(Cursor::new(Vec::new()));
    let mut add = |name: &str, xml: &str| {
        zip.start_file(name, SimpleFileOptions::default()).unwrap();
        zip.write_all(xml.as_bytes()).unwrap();
    };
    add("_rels/.rels", &format!("<Relationships>{}</Relationships>", link(1, "officeDocument", "xl/workbook.xml")));
    add("xl/workbook.xml", &format!(r#"<workbook xmlns:r="{TYPES}"><sheets>{listed}</sheets></workbook>"#));
    add("xl/_rels/workbook.xml.rels", &format!("<Relationships>{links}</Relationships>"));
    add("xl/sharedStrings.xml", "<sst><si><t>Yew</t></si></sst>");
    add("xl/styles.xml", r#"<styleSheet><cellXfs><xf numFmtId="0"/><xf numFmtId="14"/></cellXfs></styleSheet>"#);
    for (sheet, nth) in sheets.iter().zip(1..) {
        add(&format!("xl/worksheets/sheet{nth}.xml"), &format!("<worksheet>{sheet}</worksheet>"));
    }
    zip.finish().unwrap().into_inner()
}

fn of(rows: &str) -> Vec<u8> {
    workbook(&[sheet(rows)])
}

#[test]
fn a_workbook_equals_its_csv() {
    let rows = r#"Quarter end

|fund|token|amount
|<c t="s"><v>0</v></c>|CASH|<c><f>2*3</f><v>6</v></c>
|Yew|GOLD|1200000000000000000001
|Total||#1.2E+21"#;
    assert_eq!(books(of(rows)), books("Quarter end\nfund,token,amount\nYew,CASH,6\nYew,GOLD,1200000000000000000001"));
    assert_eq!(amounts(books(of(rows))), ["6", "1200000000000000000001"]);
    let expected = funds(format!("fund,wallet,from_block,to_block\n7,{WALLET},,9")).unwrap();
    assert_eq!(funds(of(&format!("fund|wallet|from_block|to_block\n#7|{WALLET}||#9"))), Ok(expected));
}

#[test]
fn a_number_is_taken_only_if_the_spreadsheet_had_digits_to_spare() {
    let read = |amount: &str, unit| {
        books_with(of(&format!("\nfund|token|amount\nYew|GOLD|{amount}")), &Options::default(), Some(unit))
    };
    assert_eq!(amounts(read("#999999999999999", Unit::Base)), ["999999999999999"]);
    for (amount, expected) in
        [("#1.234", "1234000000000000000"), ("#0.10000000000000001", "100000000000000000"), ("#1E-18", "1")]
    {
        assert_eq!(amounts(read(amount, Unit::Tokens)), [expected]);
    }
    for amount in ["#1000000000000000", "#1.23456789012346E+20", "#1.23456789012345", "#-0.30000000000000004"] {
        assert_refused(read(amount, Unit::Tokens), 3, "rounded by a spreadsheet");
    }
    assert_refused(read(r#"<c t="e"><v>#REF!</v></c>"#, Unit::Base), 3, "is not a number");
    assert_refused(read(r#"<c s="1"><v>46000</v></c>"#, Unit::Base), 3, "\"2025-12-09\" is not a number");
    // A number's point is no guide to how text was typed.
    assert_refused(books(of("fund|token|amount\nYew|CASH|#0.5\nYew|GOLD|1.234")), 3, "or a thousands separator");
    let total = "fund|token|amount\nYew|CASH|#0.1\nYew|GOLD|#0.2\nTotal||#0.30000000000000004";
    assert_eq!(amounts(books(of(total))), ["100000", "200000000000000000"]);
}

#[test]
fn a_cell_that_only_looks_filled_is_refused() {
    let rows = |last: &str| sheet(&format!("fund|wallet|to_block\nA|{WALLET}|#9\nB|{WALLET}|{last}"));
    assert_refused(funds(workbook(&[rows("<c><f>C2</f><v></v></c>")])), 3, "no saved result");
    let merged = rows("") + r#"<mergeCells><mergeCell ref="C2:C3"/></mergeCells>"#;
    assert_refused(funds(workbook(&[merged])), 2, "cells are merged");
    let open_ended = funds(workbook(&[rows(r#"<c t="str"><f>""</f><v></v></c>"#)])).unwrap();
    assert_eq!(open_ended["B"][0].to_block, None);
}

#[test]
fn of_several_tables_the_user_names_one() {
    let table = |amount| sheet(&format!("fund|token|amount\nYew|CASH|#{amount}"));
    assert_eq!(amounts(books(workbook(&[sheet("Cover"), table(1), sheet("")]))), ["1"]);
    let both = workbook(&[table(1), table(2)]);
    assert_refused(books(&both), None, "\"S1\", \"S2\" each have a table");
    let named = |sheet: &str| books_with(&both, &Options { sheet: Some(sheet.into()), ..Options::default() }, None);
    assert_eq!(amounts(named("S2")), ["2"]);
    assert_refused(named("S3"), None, "no sheet \"S3\"");
}

#[test]
fn a_damaged_workbook_is_refused_or_reads_the_same() {
    let whole = of("fund|token|amount\nYew|CASH|#12345\nYew|GOLD|#6");
    for at in 4..whole.len() {
        assert!(books(&whole[..at]).is_err());
        let mut damaged = whole.clone();
        damaged[at] ^= 1;
        assert!(books(damaged).ok().is_none_or(|read| amounts(Ok(read)) == ["12345", "6"]), "byte {at}");
    }
}
