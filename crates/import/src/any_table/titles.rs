//! Names the titles above a user's own table. Its headings are not known, so only the rows' shapes can show a title.
//!
//! This only words a refusal. No row is passed over until the user has named it.

use super::column::{is_value, is_words};
use crate::cell::quoted;
use crate::header::MAX_TITLE_ROWS;
use crate::table::{Row, Rows};
use crate::unread::{Ignored, says_something};
use crate::{ImportError, Options};

pub struct Titled {
    /// How many headings the row below the titles has.
    pub width: usize,
    pub refusal: ImportError,
}

/// Looks for a row of headings that is wider than `first` and all that is between, and that the next row fits.
pub fn above_a_wider_row(mut rows: impl Rows, first: Row, options: &Options) -> Option<Titled> {
    let (mut head, mut row) = (vec![first], Row::default());
    while head.len() <= MAX_TITLE_ROWS && rows.next(&mut row).ok()? {
        if row.values().any(says_something) {
            head.push(std::mem::take(&mut row));
        }
    }
    let count = |row: &Row| row.values().count();
    let is_header = |nth: &usize| {
        let (row, next) = (&head[*nth], &head[nth + 1]);
        head[..*nth].iter().all(|title| count(title) < count(row))
            && !row.values().any(is_value)
            && next.width() <= row.width()
            && (!rows.has_full_rows() || next.cells.len() == row.cells.len())
    };
    let nth = (1..head.len() - 1).find(is_header)?;
    let doubt = format!(
        "seems to be a title above the headings on line {}. It could change what the table means, as \"in thousands\" would",
        head[nth].line
    );
    let titles = head[..nth].iter().map(|title| (title.line, title.joined()));
    Some(Titled { width: count(&head[nth]), refusal: Ignored::by(options).check(titles, &doubt).err()? })
}

/// Adds to the `refusal` of a value, if its row could be the headings. A title may be as wide as those. `head` has the header and
/// the first rows, each with its line.
pub fn with_advice<'a>(
    mut refusal: ImportError,
    head: impl Iterator<Item = (u64, Vec<&'a str>)>,
    options: &Options,
) -> ImportError {
    let mut titles = Vec::new();
    for (line, cells) in head.take(MAX_TITLE_ROWS) {
        if Some(line) == refusal.line {
            if !titles.is_empty() && cells.into_iter().all(is_words) {
                let (title, advice) =
                    (quoted(titles.first().map_or("", String::as_str)), Ignored::by(options).advice(&titles));
                refusal.cause += &format!(". If this row has the headings, then {title} is a title. {advice}");
            }
            break;
        } else if !titles.is_empty() && cells.iter().any(|cell| is_value(cell)) {
            break;
        }
        titles.push(Vec::from_iter(cells.into_iter().filter(|cell| !cell.is_empty())).join(" "));
    }
    refusal
}
