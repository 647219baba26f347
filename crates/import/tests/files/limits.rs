//! Rows and cells that are too long, and reading that is told to stop.

use crate::{WALLET, assert_refused, books, funds, own_table};
use admission::{Budget, Halt, Meter};

const MIB: usize = 1 << 20;

#[test]
fn a_row_or_a_cell_that_is_too_long_is_refused_at_its_line() {
    let header = format!("fund,wallet\nOak,{WALLET}\n");
    assert_refused(funds(header.clone() + &",".repeat(1 << 16)), 3, "a row may have 65536 cells");
    for filler in [",", "é", "€", "\""] {
        assert_refused(funds(header.clone() + &filler.repeat(3 * MIB)), 3, "does not end within 2 MiB");
        assert_refused(own_table(filler.repeat(3 * MIB).as_bytes()), 1, "does not end within 2 MiB");
    }
    let note = |bytes| own_table(format!("note\n{}", "x".repeat(bytes)).as_bytes());
    assert_eq!(note(MIB).unwrap().columns[0].values().flatten().map(str::len).sum::<usize>(), MIB);
    assert_refused(note(MIB + 1), 2, "in note, a cell may have 1 MiB");
    assert_refused(own_table("x".repeat(1001).as_bytes()), 1, "longer than 1000 bytes");
}

#[test]
fn empty_lines_are_no_part_of_a_row() {
    let gap = "\r\n".repeat(2 * MIB);
    assert_eq!(funds(format!("fund,wallet\nOak,{WALLET}{gap}Yew,{WALLET}{gap}")).unwrap().len(), 2);
}

#[test]
fn no_reader_goes_on_once_it_is_told_to_stop() {
    let meter = Meter::new(Budget::new("memory", MIB).account("ann"));
    meter.halt(Halt::Abandoned);
    meter.assist(|| {
        assert_refused(funds(format!("fund,wallet\nOak,{WALLET}")), None, "nobody waits");
        assert_refused(books("fund,token,amount\nYew,CASH,1"), None, "nobody waits");
        assert_refused(own_table(b"n\n1"), None, "nobody waits");
    });
}
