//! The last line of an export that failed while it was being sent.

pub mod own_tables;

/// Its quote is never closed, which makes a CSV file malformed. No whole file has this after its last quote.
const FAILURE_MARK: &str = "\"INCOMPLETE_EXPORT: ";

/// What a file that was cut ends with.
pub fn failure_line(reason: &str) -> String {
    format!("{FAILURE_MARK}{}\n", reason.replace('"', "'").replace(char::is_control, " "))
}

pub fn has_open_quote(text: &[u8]) -> bool {
    text.iter().fold(false, |is_odd, &byte| is_odd ^ (byte == b'"'))
}

/// What must come between a row that was cut and the [`failure_line`].
pub fn end_of_row(has_open_quote: bool) -> &'static [u8] {
    if has_open_quote { b"\"\n" } else { b"\n" }
}

/// The reason, if a file that ends with `tail` has a [`failure_line`].
pub fn failure_in(tail: &[u8]) -> Option<&str> {
    let line = std::str::from_utf8(&tail[tail.iter().rposition(|&byte| byte == b'"')?..]).ok()?;
    line.strip_prefix(FAILURE_MARK)?.strip_suffix('\n')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cell_cannot_pass_for_a_failure_and_any_reason_is_found() {
        let line = failure_line("no \"x\"\nhere");
        assert_eq!(failure_in(format!("a,\"b\"\n{line}").as_bytes()), Some("no 'x' here"));
        for cell in [&line, &line[1..]] {
            let mut csv = crate::Csv::new(["a"], None);
            csv.row([cell]);
            assert_eq!(failure_in(&csv.take()), None);
        }
    }
}
