//! A file on disk is read in stretches on several threads, and must mean just what it does in memory.

use import::{BooksFile, ImportError, Input, Lists, Options};
use std::io::Write;

const ROWS: usize = 70_000;

fn read_both_ways(text: &[u8]) -> Result<BooksFile, ImportError> {
    let (tokens, mut file) = (ledger::Tokens::default(), tempfile::tempfile().unwrap());
    file.write_all(text).unwrap();
    let lists = Lists { funds: &["Oak", "Öl; \"Yew\""], tokens: &tokens, tokens_version: tokens.version };
    let options = Options { ignore_text: vec!["Books".into()], ..crate::ignoring("note") };
    let on_disk = import::books_from(Input::Disk(&file, text.len() as u64), &options, None, lists);
    let in_memory = import::books(text, &options, None, lists);
    assert!(on_disk == in_memory, "{:?} against {:?}", on_disk.err(), in_memory.err());
    on_disk
}

/// About 7 MB. Each token is in two rows that lie far apart, under different wallets.
fn rows(is_quoted: bool) -> Vec<String> {
    let row = |nth: usize| {
        let (fund, note) =
            if is_quoted && nth % 2 == 1 { ("\"Öl; \"\"Yew\"\"\"", "\"two\nlines\"") } else { ("Oak", "é") };
        format!("{fund};{:#042x};{nth};{:#042x};{note};", 1 + nth % (ROWS / 2), 1 + nth / (ROWS / 2))
    };
    ["\u{feff}Books".into(), "fund;token;amount;wallet;note;other".into()]
        .into_iter()
        .chain((0..ROWS).map(row))
        .collect()
}

#[test]
fn rows_are_the_same_however_lines_end_and_wherever_stretches_do() {
    for (is_quoted, ending) in [(false, "\n"), (true, "\r\n"), (false, "\r"), (true, "\r")] {
        let mut rows = rows(is_quoted);
        rows.push(format!("Total;;{};;;", ROWS * (ROWS - 1) / 2));
        let file = read_both_ways(rows.join(ending).as_bytes()).unwrap();
        assert_eq!(file.books.funds.values().map(|books| books.totals().count()).sum::<usize>(), ROWS / 2);
    }
}

#[test]
fn the_first_fault_is_named_by_its_line() {
    let faults: [fn(&str) -> String; 3] =
        [|row| format!("{row}x"), |row| row.replace(";0x", ";0y"), |row| format!("{row}\n{row}")];
    for fault in faults {
        let mut rows = rows(true);
        [ROWS / 2, ROWS - 2].into_iter().for_each(|nth| rows[nth] = fault(&rows[nth]));
        read_both_ways(rows.join("\n").as_bytes()).unwrap_err();
    }
    let mut text = rows(false).join("\n").into_bytes();
    text[5_000_000] = 0xff;
    assert!(read_both_ways(&text).unwrap_err().cause.contains("UTF-8"));
}
