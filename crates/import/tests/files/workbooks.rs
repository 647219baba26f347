//! Workbooks, written part by part so that a test says just what each cell holds.

use crate::transactions::prices;
use crate::{WALLET, amounts, assert_refused, books, books_with, funds, ignoring, naming, own_table};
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

/// The sheets are named `Sheet1`, `Sheet2` and so on. The one shared string is `Yew`, and style 1 is a date.
fn parts(sheets: &[String]) -> Vec<(String, String)> {
    const TYPES: &str = "http://schemas.openxmlformats.org/officeDocument/2006/relationships";
    let link = |id: usize, kind, target: &str| {
        format!(r#"<Relationship Id="r{id}" Type="{TYPES}/{kind}" Target="{target}"/>"#)
    };
    let each = |part: &dyn Fn(usize) -> String| (1..=sheets.len()).map(part).collect::<String>();
    let listed = each(&|nth| format!(r#"<sheet name="Sheet{nth}" sheetId="{nth}" r:id="r{nth}"/>"#));
    let links = each(&|nth| link(nth, "worksheet", &format!("worksheets/sheet{nth}.xml")));
    let mut parts = Vec::new();
    let mut add = |name: &str, xml: &str| parts.push((name.into(), xml.into()));
    add("_rels/.rels", &format!("<Relationships>{}</Relationships>", link(1, "officeDocument", "xl/workbook.xml")));
    add("xl/workbook.xml", &format!(r#"<workbook xmlns:r="{TYPES}"><sheets>{listed}</sheets></workbook>"#));
    add("xl/_rels/workbook.xml.rels", &format!("<Relationships>{links}</Relationships>"));
    add("xl/sharedStrings.xml", "<sst><si><t>Yew</t></si></sst>");
    add("xl/styles.xml", r#"<styleSheet><cellXfs><xf numFmtId="0"/><xf numFmtId="14"/></cellXfs></styleSheet>"#);
    for (sheet, nth) in sheets.iter().zip(1..) {
        add(&format!("xl/worksheets/sheet{nth}.xml"), &format!("<worksheet>{sheet}</worksheet>"));
    }
    parts
}

fn zipped(parts: &[(String, String)]) -> Vec<u8> {
    let mut zip = ZipWriter::new(Cursor::new(Vec::new()));
    for (name, xml) in parts {
        zip.start_file(name, SimpleFileOptions::default()).unwrap();
        zip.write_all(xml.as_bytes()).unwrap();
    }
    zip.finish().unwrap().into_inner()
}

fn workbook(sheets: &[String]) -> Vec<u8> {
    zipped(&parts(sheets))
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
    let read = |file: &[u8]| books_with(file, &naming("Quarter end"), None);
    assert_eq!(read(&of(rows)), read(b"Quarter end\nfund,token,amount\nYew,CASH,6\nYew,GOLD,1200000000000000000001"));
    assert_eq!(amounts(read(&of(rows))), ["6", "1200000000000000000001"]);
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
    assert_eq!(amounts(books(workbook(&[table(1), sheet("")]))), ["1"]);
    let both = workbook(&[table(1), table(2)]);
    assert_refused(books(&both), None, "\"Sheet1\", \"Sheet2\" each have a table");
    let named = |sheet: &str| books_with(&both, &Options { sheet: Some(sheet.into()), ..Options::default() }, None);
    assert_eq!(amounts(named("Sheet2")), ["2"]);
    assert_refused(named("Sheet3"), None, "no sheet \"Sheet3\"");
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

/// The archive's checksums are right, so the damage reaches the readers of XML, numbers and dates.
#[test]
fn any_number_or_end_in_a_part_is_read_or_refused() {
    let rows = r#"fund|token|amount
<c t="s"><v>0</v></c>|CASH|<c><f t="shared" si="0" ref="C2:C3">A1+1</f><v>6</v></c>
Yew|GOLD|<c><f t="shared" si="0"/><v>7</v></c>|<c s="1"><v>46000.5</v></c>"#;
    let merged = r#"<mergeCells count="1"><mergeCell ref="E1:F1"/></mergeCells>"#;
    let table = sheet(&rows.replacen("amount", "amount|note", 1));
    let sound = parts(&[format!(r#"<dimension ref="A1:D3"/>{table}{merged}"#)]);
    let read = |parts: &[_]| books_with(zipped(parts), &ignoring("note"), None);
    assert_eq!(amounts(read(&sound)), ["6", "7"]);
    for (nth, (_, xml)) in sound.iter().enumerate() {
        let with = |xml: String| {
            let mut parts = sound.clone();
            parts[nth].1 = xml;
            read(&parts)
        };
        for (at, _) in xml.match_indices(|it: char| it.is_ascii_digit()) {
            for number in ["", "0", "-1", "1048576", "4294967296", "18446744073709551615", "1e999", "NaN", "é"] {
                _ = with([&xml[..at], number, &xml[at + 1..]].concat());
            }
        }
        for (at, _) in xml.match_indices(['<', '>', '=']) {
            assert!(with(xml[..at].into()).ok().is_none_or(|read| amounts(Ok(read)) == ["6", "7"]), "{}", &xml[..at]);
        }
    }
}

/// The reader copies a font's name or a number's format into each style, and a path into each sheet.
#[test]
fn a_small_workbook_that_would_fill_the_memory_is_refused() {
    let with = |edits: &[(&str, String)]| {
        let mut parts = parts(&[sheet("fund|token|amount\nYew|CASH|#6")]);
        for (before, more) in edits {
            parts.iter_mut().for_each(|(_, xml)| *xml = xml.replace(before, &format!("{more}{before}")));
        }
        books(zipped(&parts))
    };
    let font = |name: &str| ("<cellXfs>", format!(r#"<fonts><font><name val="{name}"/></font></fonts>"#));
    let format =
        |code: &str| ("<cellXfs>", format!(r#"<numFmts><numFmt numFmtId="200" formatCode="{code}"/></numFmts>"#));
    let styles = |count| ("</cellXfs>", r#"<xf fontId="0" numFmtId="200"/>"#.repeat(count));
    // As many and as long as Excel allows.
    assert_eq!(amounts(with(&[font(&"f".repeat(31)), format(&"0".repeat(255)), styles(65_490)])), ["6"]);
    let long = "0".repeat(200_000);
    let sheets = ("</sheets>", r#"<sheet name="S" r:id="r1"/>"#.repeat(5000));
    for edits in [[font(&long), styles(5000)], [format(&long), styles(5000)], [("sheet1.xml", long.clone()), sheets]] {
        assert_refused(with(&edits), None, "too many styles");
    }
}

/// The workbook with `new` in place of `old` in all its parts.
fn edited(sheets: &[String], old: &str, new: &str) -> Vec<u8> {
    zipped(&parts(sheets).into_iter().map(|(name, xml)| (name, xml.replace(old, new))).collect::<Vec<_>>())
}

#[test]
fn a_formula_without_a_result_names_no_fund_or_token() {
    let rows = |fund: &str| sheet(&format!("fund|wallet\nOak|{WALLET}\n{fund}|{WALLET}"));
    assert_refused(funds(workbook(&[rows("<c><f>A2</f><v></v></c>")])), 3, "no saved result");
    assert_refused(funds(workbook(&[rows(r#"<c t="e"><f>NA()</f><v>#N/A</v></c>"#)])), 3, "is no name");
    let tokens = of(&format!("token|symbol|decimals\n{WALLET}|<c><f>A9</f></c>|#2"));
    assert_refused(import::tokens(&tokens, &Options::default(), &crate::token_list()), 2, "no saved result");
    // Some writers save 0 for each formula, and ask the spreadsheet to work them all out.
    let zero = [sheet("fund|token|amount\nYew|CASH|<c><f>2*3</f><v>0</v></c>")];
    assert_refused(books(edited(&zero, "</sheets>", r#"</sheets><calcPr fullCalcOnLoad="1"/>"#)), 2, "no saved result");
    assert_eq!(amounts(books(workbook(&zero))), ["0"]);
}

#[test]
fn a_shared_string_needs_a_number() {
    let read = |index: &str| books(of(&format!("fund|token|amount\n<c t=\"s\"><v>{index}</v></c>|CASH|#6")));
    for index in ["x", "-1", "1.0", "1e3", "&#120;", "<![CDATA[x]]>", "18446744073709551616"] {
        assert_refused(read(index), 2, "shared string");
    }
    assert_eq!(amounts(read(" 0 ")), ["6"]);
}

#[test]
fn a_hidden_row_of_the_table_is_refused() {
    let hiding = |sheets: &[String], line: u8| {
        let file = edited(sheets, &format!(r#"<row r="{line}">"#), &format!(r#"<row r="{line}" hidden="1">"#));
        books_with(file, &Options { sheet: Some("Sheet2".into()), ..naming("Title") }, None)
    };
    let sheets = [sheet("a\nb\nc\nd\ne\nf"), sheet("Title\nfund|token|amount\nYew|CASH|#6\n\nYew|GOLD|#7")];
    assert_refused(hiding(&sheets, 5), 5, "hidden");
    for line in [1, 2, 4, 6] {
        assert_eq!(amounts(hiding(&sheets, line)), ["6", "7"]);
    }
}

/// Each would be searched for the header.
#[test]
fn sheets_that_share_a_part_are_refused() {
    let sheets = [sheet("fund|token|amount\nYew|CASH|#6"), sheet("Cover"), sheet("Notes")];
    for (old, new) in
        [("worksheets/sheet3", "/xl/worksheets/SHEET2"), (r#"r:id="r3""#, r#"r:id="r2""#), ("Sheet3", "Sheet2")]
    {
        assert_refused(books(edited(&sheets, old, new)), None, "two sheets");
    }
}

#[test]
fn a_row_with_no_height_is_hidden() {
    let sheets = [sheet("fund|token|amount\nYew|CASH|#6")];
    let sized = |height| books(edited(&sheets, r#"r="2""#, &format!(r#"r="2" ht="{height}" customHeight="1""#)));
    assert_refused(sized("0"), 2, "hidden");
    assert_eq!(amounts(sized("12.5")), ["6"]);
}

#[test]
fn a_hidden_sheet_is_read_only_if_it_is_named() {
    for state in ["hidden", "veryHidden"] {
        let sheets = [sheet("fund|token|qty\nYew|CASH|#9"), sheet("fund|token|amount\nYew|CASH|#6")];
        let file = edited(&sheets, r#"name="Sheet2""#, &format!(r#"name="Sheet2" state="{state}""#));
        assert_refused(books(&file), None, "\"Sheet2\" is hidden");
        let options = Options { sheet: Some("Sheet2".into()), ..Options::default() };
        assert_eq!(amounts(books_with(&file, &options, None)), ["6"]);
    }
}

#[test]
fn a_formulas_zero_is_no_result_in_a_workbook_that_is_saved_without_calculating() {
    let sheets = [sheet("fund|token|amount\nYew|CASH|<c><f>5-5</f><v>0</v></c>")];
    let read =
        |more: &str| books(edited(&sheets, "</sheets>", &format!(r#"</sheets><calcPr calcMode="manual"{more}/>"#)));
    assert_refused(read(r#" calcOnSave="0""#), 2, "no saved result");
    assert_eq!(amounts(read("")), ["0"]);
}

#[test]
fn no_formula_is_read_from_a_workbook_that_is_yet_to_be_calculated() {
    let good = [["Yew", "CASH", "#6", "#9", "cold"], ["Yew", "GOLD", "#7", "#9", "cold"]];
    let file = |rows: [[&str; 5]; 2], calculation: &str| {
        let sheets = [sheet(&format!("fund|token|amount|as_of|note\n{}", rows.map(|row| row.join("|")).join("\n")))];
        books_with(edited(&sheets, "</sheets>", &format!("</sheets><calcPr {calculation}/>")), &ignoring("note"), None)
    };
    for calculation in [r#"fullCalcOnLoad="1""#, r#"calcMode="manual" calcOnSave="0""#, r#"calcCompleted="0""#] {
        for (place, saved) in (0..5).flat_map(|place| ["0", "5", ""].map(|saved| (place, saved))) {
            let (mut rows, formula) = (good, format!("<c><f>2*3</f><v>{saved}</v></c>"));
            (rows[0][place], rows[1][2]) = (&formula, if place == 4 { "#7" } else { "<c><f>3+4</f><v>7</v></c>" });
            match place {
                4 => assert_eq!(amounts(file(rows, calculation)), ["6", "7"]),
                _ => assert_refused(file(rows, calculation), 2, "recalculate it and save it"),
            }
        }
    }
    let mut calculated = good;
    calculated[0][2] = "<c><f>5-5</f><v>0</v></c>";
    assert_eq!(amounts(file(calculated, r#"calcId="191029""#)), ["0", "7"]);
}

#[test]
fn another_sheet_that_holds_anything_is_passed_over_only_if_the_tables_is_named() {
    let named = Options { sheet: Some("Sheet1".into()), ..Options::default() };
    for other in ["Prepared by Ann", "Yew|GOLD|#5"] {
        let file = workbook(&[sheet("fund|token|amount\nYew|CASH|#7"), sheet(other)]);
        assert_refused(books(&file), None, r#"the sheet "Sheet2" is not read"#);
        assert_refused(books(&file), None, r#"(--sheet "Sheet1")"#);
        assert_eq!(amounts(books_with(&file, &named, None)), ["7"]);
    }
    let continued = workbook(&[sheet(&format!("fund|wallet\nOak|{WALLET}")), sheet(&format!("Elm|{WALLET}"))]);
    assert_refused(funds(continued), None, r#"the sheet "Sheet2" is not read"#);
}

#[test]
fn a_comment_a_text_box_or_a_page_header_of_books_is_refused_until_it_is_named() {
    let table = sheet("fund|token|amount\nYew|CASH|#7");
    let linked = |nth: usize, xml: &str| {
        let mut parts = parts(&[table.clone(), table.clone()]);
        let links = r#"<Relationships><Relationship Id="r1" Type="note" Target="../note1.xml"/></Relationships>"#;
        parts.push((format!("xl/worksheets/_rels/sheet{nth}.xml.rels"), links.into()));
        parts.push(("xl/note1.xml".into(), xml.into()));
        zipped(&parts)
    };
    let printed =
        |text: &str| workbook(&[format!("{table}<headerFooter><oddHeader>{text}</oddHeader></headerFooter>")]);
    let read = |file: &[u8], text| books_with(file, &Options { sheet: Some("Sheet1".into()), ..naming(text) }, None);
    let comment = r#"<comments><authors><author>Al</author></authors><commentList><comment ref="C1"><text><r><t>in thou</t></r><r><t>sands</t></r></text></comment></commentList></comments>"#;
    let text_box =
        "<xdr:wsDr><xdr:col>4</xdr:col><xdr:txBody><a:p><a:t>in thousands</a:t></a:p></xdr:txBody></xdr:wsDr>";
    // One so long is not taken apart, which would need many times its size.
    assert_refused(read(&printed(&"Page ".repeat(1000)), "Draft"), 1, "is not read");
    for file in [
        linked(1, comment),
        linked(1, text_box),
        printed("&amp;L&amp;&quot;Arial,Bold&quot;&amp;12&amp;KFF0000in thousands"),
    ] {
        assert_refused(read(&file, "Draft"), 1, r#""in thousands" is not read"#);
        assert_eq!(amounts(read(&file, "in thousands")), ["7"]);
    }
    for file in [
        linked(2, comment),
        printed("&amp;C&amp;&quot;Times New Roman,Regular&quot;&amp;12&amp;A&amp;RPage &amp;P of &amp;N"),
    ] {
        assert_eq!(amounts(read(&file, "Draft")), ["7"]);
    }
}

#[test]
fn a_long_format_in_many_styles_is_refused_before_it_is_parsed() {
    let rows = String::from_iter((1..=20).map(|style| format!("\nYew|CASH|<c s=\"{style}\"><v>5</v></c>")));
    let mut parts = parts(&[sheet(&format!("fund|token|amount{rows}"))]);
    let (code, styles) = ("a0".repeat(50_000), r#"<xf numFmtId="164"/>"#.repeat(20));
    parts.iter_mut().find(|part| part.0 == "xl/styles.xml").unwrap().1 = format!(
        r#"<styleSheet><numFmts><numFmt numFmtId="164" formatCode="{code}"/></numFmts>
        <cellXfs><xf numFmtId="0"/>{styles}</cellXfs></styleSheet>"#
    );
    assert_refused(books(zipped(&parts)), 1, "number formats pass 1 MiB");
}

/// Each `@` is 5000 in the number format `code`.
fn formatted(code: &str, rows: &str) -> Vec<u8> {
    let mut parts = parts(&[sheet(&rows.replace('@', r#"<c s="1"><v>5000</v></c>"#))]);
    let code = code.replace('"', "&quot;").replace('<', "&lt;");
    parts.iter_mut().find(|part| part.0 == "xl/styles.xml").unwrap().1 = format!(
        r#"<styleSheet><numFmts><numFmt numFmtId="164" formatCode="{code}"/></numFmts>
            <cellStyleXfs><xf numFmtId="0"/></cellStyleXfs><cellXfs><xf numFmtId="0"/><xf numFmtId="164"/></cellXfs></styleSheet>"#
    );
    zipped(&parts)
}

#[test]
fn a_format_that_scales_an_amount_is_refused_until_it_is_named() {
    let of_amount = |code| formatted(code, "fund|token|amount\nYew|CASH|@");
    for code in ["#,##0,", "0.0,,", "0\"k\"", "0\\K", "#,##0\",000\"", "0 \"Tsd.\"", "0 \"T€\"", "0%", "0;(0,)"] {
        assert_refused(books(of_amount(code)), 2, "may show another amount");
    }
    let in_brackets = ["#,##0 [$TEUR]", "[$kUSD] #,##0", "0 [$T€-407]", "0 [$Mio€]", "[<10]0;[<1000]0;0,"];
    for code in in_brackets.into_iter().chain([r"\-#,##0", "(0);0", "0-", "0;0", "0;;", r"0\.00", r"0\,00"]) {
        assert_refused(books(of_amount(code)).map(|_| code), 2, "may show another amount");
    }
    for code in ["[Blue]0;[Blue]0", "0;[Black]0", "[Red]0;[Red]0", "0 -", r"[>0]\-0;0", "0‰", "0\"％\""] {
        assert_refused(books(of_amount(code)).map(|_| code), 2, "may show another amount");
    }
    for code in [r"0.--;[RED]\-0.--", r"0.\-", r#"[=0]"-";0.00"#, r"[Red][<0]\-0;0", r#""USD$"0"#] {
        assert_eq!(amounts(books(of_amount(code))), ["5000"], "{code}");
    }
    let currencies = ["[$-409]0", "[$USD] 0", "0 [$zł-415]", "[$NT$-404]0", "0 [$kr.-406];-0 [$kr.-406]", "0 \"Kč\""];
    let lakhs = r"[>=10000000]##\,##\,##\,##0;[>=100000]##\,##\,##0;##,##0";
    for code in currencies.into_iter().chain(["0;[Red]0", r#"_-* #,##0_-;\-* #,##0_-;_-* "-"_-;_-@_-"#, lakhs]) {
        assert_eq!(amounts(books(of_amount(code))), ["5000"], "{code}");
    }
    for code in ["General", "#,##0.00_);[Red](#,##0.00);\"nil\"", "[$€-407] 0", "\"$\"0", "0 \"CASH\"", "0.00E+00", "@"]
    {
        assert_eq!(amounts(books(of_amount(code))), ["5000"], "{code}");
    }
    assert_eq!(amounts(books_with(of_amount("#,##0,"), &naming("number format #,##0,"), None)), ["5000"]);
    let of_note = formatted("#,##0,", "fund|token|amount|value\nYew|CASH|#7|@");
    assert_eq!(amounts(books_with(of_note, &ignoring("value"), None)), ["7"]);
}

/// What an own table makes of so many days in a built-in number format.
fn time(format: u8, days: &str) -> String {
    let mut parts = parts(&[sheet(&format!("t\n<c s=\"1\"><v>{days}</v></c>"))]);
    parts.iter_mut().for_each(|part| part.1 = part.1.replace("numFmtId=\"14\"", &format!("numFmtId=\"{format}\"")));
    own_table(zipped(&parts)).unwrap().columns[0].values().flatten().collect()
}

#[test]
fn a_time_keeps_its_milliseconds_and_a_duration_gets_no_date() {
    assert_eq!(time(22, "46000.50000142361"), "2025-12-09T12:00:00.123");
    assert_eq!([time(46, "1.5"), time(21, "0.75")], ["36:00:00", "18:00:00"]);
}

#[test]
fn the_last_instant_of_a_day_is_not_rounded_into_the_next() {
    for days in ["46022.99999999537", "46022.99999999999"] {
        assert_eq!(time(22, days), "2025-12-31T23:59:59.999");
    }
    assert_eq!([time(22, "46023"), time(22, "46023.000000001")], ["2026-01-01"; 2]);
}

#[test]
fn a_row_of_a_workbook_has_the_limits_of_any_other() {
    let long = "x".repeat(1 << 20);
    assert_refused(funds(of(&format!("{long}|{long}|x"))), 1, "a row may have 2 MiB");
    let wide = format!("<sheetData><row>{}<c><v>1</v></c></row></sheetData>", "<c/>".repeat(1 << 16));
    assert_refused(funds(workbook(&[wide])), 1, "a row may have 65536 cells");
}

#[test]
fn an_own_table_has_the_numbers_that_its_cells_hold_whatever_their_format() {
    for code in ["#,##0,", "0.0,,", "0\"k\"", "0 [$TEUR]", r"0\.00", "0.0%", "#,##0.00_);(#,##0.00)", "0 \"days\""] {
        let table = own_table(formatted(code, "fund|value\nYew|@")).unwrap();
        assert_eq!(table.columns[1].sum().as_deref(), Some("5000"), "{code}");
    }
}

#[test]
fn a_title_and_a_total_in_a_workbook_are_left_out_once_the_user_says_so() {
    let file = workbook(&[sheet(
        "|Values in thousands\n|Fund|Value\n|Oak|#0.1\n|Elm|#0.2\n|Group|#0.30000000000000004\n|Unaudited",
    )]);
    assert_refused(own_table(&file), 1, "--ignore-text \"Values in thousands\"");
    let read = |total_row| import::any_table(&file, &naming("Values in thousands|Unaudited"), total_row);
    assert_refused(read(None), 5, "is the sum of the others in value");
    let table = read(Some(import::TotalRow::Drop)).unwrap();
    assert_eq!((table.columns[1].sum().as_deref(), table.skipped_lines), (Some("0.3"), vec![1, 5, 6]));
}

#[test]
fn a_scale_on_another_sheet_or_in_the_sheets_name_is_refused_until_it_is_named() {
    let table = || sheet("fund|token|amount\nYew|CASH|#7");
    let read =
        |file: &[u8], name: &str, text| books_with(file, &Options { sheet: Some(name.into()), ..naming(text) }, None);
    let covered = |cover| workbook(&[table(), sheet(cover)]);
    for (file, name, text) in [
        (covered("Acme Ltd\nUnaudited. All amounts in thousands"), "Sheet1", "All amounts in thousands"),
        (covered("Units|USD '000"), "Sheet1", "USD '000"),
        (edited(&[table()], "Sheet1", "In millions"), "In millions", "In millions"),
    ] {
        assert_refused(read(&file, name, "Draft"), 1, &format!("{text:?} is not read"));
        assert_eq!(amounts(read(&file, name, text)), ["7"]);
        let own = import::any_table(&file, &Options { sheet: Some(name.into()), ..Options::default() }, None);
        assert_eq!(own.unwrap().columns[2].sum().as_deref(), Some("7"), "an own table is read as it stands");
    }
    for cover in ["Thousand Oaks LP\nMateriality is USD 5 million", "No thousands separator", "Fund|Desk|NAV ($m)"] {
        assert_eq!(amounts(read(&covered(cover), "Sheet1", "Draft")), ["7"]);
    }
}

#[test]
fn known_issue_a_scale_in_unusual_words_is_not_seen_on_a_cover() {
    let file = workbook(&[sheet("fund|token|amount\nYew|CASH|#7"), sheet("The last three digits are left out")]);
    assert_eq!(amounts(books_with(file, &Options { sheet: Some("Sheet1".into()), ..Options::default() }, None)), ["7"]);
}

#[test]
fn all_text_on_the_other_sheets_of_prices_must_be_named() {
    let with = |other: &str| workbook(&[sheet("token|price\nCASH|#2"), sheet(other)]);
    for (other, text) in [
        ("The last three digits are left out", "The last three digits are left out"),
        ("Factor|of|#1000", "Factor of 1000"),
    ] {
        assert_refused(prices(&with(other), &Options::default()), 1, &format!("(--ignore-text \"prices:{text}\")"));
        let named = Options { sheet: Some("prices:Sheet1".into()), ..Options::default() };
        assert_refused(prices(&with(other), &named), 1, "is not read");
        assert_eq!(prices(&with(other), &naming(&format!("|prices:{text}"))), Ok(1));
    }
    assert_eq!(prices(&with("Closing prices"), &Options::default()), Ok(1));
    assert_refused(prices(&with(&"note\n".repeat(300)), &Options::default()), None, "a file of its own");
}

#[test]
fn each_file_of_a_reconciliation_has_its_own_sheet() {
    let on = |sheet: &str| Options { sheet: Some(sheet.into()), ..Options::default() };
    let vendors = workbook(&[sheet("token|price\nCASH|#2"), sheet("token|price\nCASH|#2\nGOLD|#3")]);
    assert_refused(prices(&vendors, &on("Sheet2")), None, "(--sheet \"Sheet2|prices:Sheet1\")");
    assert_eq!(
        [prices(&vendors, &on("Sheet2|prices:Sheet1")), prices(&vendors, &on("prices:Sheet2|exclude:Sheet1"))],
        [Ok(1), Ok(2)]
    );
    let table = |amount| sheet(&format!("fund|token|amount\nYew|CASH|#{amount}"));
    let clients = edited(&[table(1), table(2)], "Sheet2", "A|B");
    assert_eq!(amounts(books_with(&clients, &on("A|B|prices:Sheet1"), None)), ["2"]);
    assert_refused(books_with(&clients, &on("prices:Sheet2"), None), None, "(--sheet \"Sheet1|prices:Sheet2\")");
    assert_eq!(amounts(books_with("fund,token,amount\nYew,CASH,1", &on("prices:Sheet2"), None)), ["1"]);
}

#[test]
fn a_conditional_format_that_scales_an_amount_is_refused_until_it_is_named() {
    let styles =
        r##"</cellXfs><dxfs><dxf><font/></dxf><dxf><numFmt numFmtId="200" formatCode="#,##0,"/></dxf></dxfs>"##;
    let with = |rules: String| edited(&[sheet("fund|token|amount\nYew|CASH|#900") + &rules], "</cellXfs>", styles);
    let listed = |cells: &str, style: u8| {
        with(format!(r#"<conditionalFormatting sqref="{cells}"><cfRule dxfId="{style}"/></conditionalFormatting>"#))
    };
    let extension = r##"<extLst><x14:conditionalFormatting><x14:cfRule><x14:dxf><numFmt numFmtId="9" formatCode="#,##0,"/></x14:dxf>
        </x14:cfRule><xm:sqref>A9 C2</xm:sqref></x14:conditionalFormatting></extLst>"##;
    for file in
        ["C2:C9", "A1 $B$1:$D$1048576", "C:C"].map(|cells| listed(cells, 1)).into_iter().chain([with(extension.into())])
    {
        assert_refused(books(&file), 2, "may show another amount");
        assert_eq!(amounts(books_with(&file, &naming("number format #,##0,"), None)), ["900"]);
    }
    for file in [listed("C2:C9", 0), listed("A1:C1 D2", 1)] {
        assert_eq!(amounts(books(file)), ["900"]);
    }
}

#[test]
fn the_currency_in_a_prices_format_is_that_of_the_others_and_of_its_table() {
    let read = |code, head: &str, currency: &str, options: &Options| {
        prices(&formatted(code, &format!("token|{head}|currency\nCASH|@|{currency}")), options)
    };
    for (code, head, currency) in
        [("[$€-407]0", "Price USD", ""), ("0 \"CHF\"", "price", "EUR"), ("\"$\"0;-0 \"ETH\"", "price", "")]
    {
        assert_refused(read(code, head, currency, &Options::default()), 2, "shows another currency");
        assert_eq!(read(code, head, currency, &naming(&format!("prices:number format {code}"))), Ok(1));
    }
    for (code, head, currency) in
        [("\"$\"0;(\"$\"0)", "Price USD", "USD"), ("[$€-407]0", "price", "EUR"), ("0 \"CHF\"", "price", "")]
    {
        assert_eq!(read(code, head, currency, &Options::default()), Ok(1), "{code}");
    }
}

#[test]
fn a_note_beside_another_table_of_prices_must_be_named() {
    let first = Options { sheet: Some("prices:Sheet1".into()), ..Options::default() };
    let with = |rest: &str| {
        prices(&workbook(&[sheet("token|price\nCASH|#2"), sheet(&format!("token|price\nCASH|#3{rest}"))]), &first)
    };
    for rest in
        ["\nThree digits are left out", "\n|Per 100 tokens", "||Stale", "\nUnit|USD thousands", "\nAll are in|BTC"]
    {
        assert_refused(with(rest), 1, "stands on another sheet");
    }
    assert_eq!(with("\nGOLD\nLEAD|N/A\nWrapped tin|#4"), Ok(1));
}

#[test]
fn a_date_in_the_name_of_a_sheet_of_prices_is_the_bounds() {
    let read =
        |name: &str, options: &Options| prices(&edited(&[sheet("token|price\nCASH|#2")], "Sheet1", name), options);
    for name in [
        "Closing 30 Jun 2021",
        "2025-11-30",
        "px_20240101",
        "30 June",
        "June",
        "Nov25",
        "Q2",
        "FY24",
        "YE24",
        "Prices24",
        "Dez24",
        "Qtr2",
    ] {
        assert_refused(read(name, &Options::default()), 1, "another date");
        assert_eq!(read(name, &naming(&format!("prices:{name}"))), Ok(1));
    }
    for name in ["Prices 1 Dec 2025", "2025-12-01", "Sheet12", "Tabelle1", "Vendor", "Market"] {
        assert_eq!(read(name, &Options::default()), Ok(1), "{name}");
    }
}

#[test]
fn known_issue_a_currency_in_the_name_of_a_sheet_of_prices_is_not_read() {
    assert_eq!(prices(&edited(&[sheet("token|Price USD\nCASH|#2")], "Sheet1", "In EUR"), &Options::default()), Ok(1));
}
