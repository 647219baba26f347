//! Funds, books, transactions, prices and token lists from files as people save them. `docs/files.md` is the user's guide.
//!
//! A file is taken whole or not at all. `text` and `workbook` give rows, `header` finds the columns, and `table` hands
//! each row's cells to `funds`, `tokens` or `books`. Whatever could be read in two ways is refused, and so is whatever
//! is not read, unless the user names it.
//!
//! Every row passes an [`admission::checkpoint`], so a node can charge for what is made of a file, and stop reading it.

mod any_table;
mod beside;
mod books;
mod cell;
mod dates;
mod funds;
mod header;
mod large;
mod names;
mod number;
mod quantities;
mod quotes;
mod scales;
mod split;
mod stand_ins;
mod table;
mod text;
mod tokens;
mod unread;
mod workbook;

pub use any_table::{AnyTable, TotalRow, TypedColumn, any_table};
pub use beside::{Scope, Unused};
pub use books::transactions::{Conventions, Doubts, TransactionsFile, transactions};
pub use books::valuation::{excluded, prices};
pub use books::{AsOfHeading, BooksFile, DigitsCheck, LeftOut, Lists, Unit, UnitCheck, books, books_from, token_named};
pub use cell::address;
pub use dates::{DateOrder, may_be_day};
pub use funds::{funds, funds_from};
pub use large::Input;
pub use names::outline as outline_of_name;
pub use scales::states_a_scale;
pub use tokens::tokens;

/// What the user says of a file.
#[derive(Clone, Debug, Default, clap::Args)]
#[group(id = "file_options")]
pub struct Options {
    /// Columns of the file that are only notes, with commas between. Any other unknown column is refused
    #[arg(long, value_name = "HEADINGS", value_delimiter = ',')]
    pub ignore_columns: Vec<String>,
    /// Titles and other text outside the table that change nothing, with | between. A refusal spells them out
    #[arg(long, value_name = "TEXT", value_delimiter = Options::BETWEEN_TEXTS, allow_hyphen_values = true)]
    pub ignore_text: Vec<String>,
    /// The sheet of a workbook, or with those of the other files as in "March|prices:Spot" [default: the only one with the table]
    #[arg(long, value_name = "NAME")]
    pub sheet: Option<String>,
    /// How many blocks the chain has, if that is known. It tells the blocks `100,600` from the block 100,600.
    #[arg(skip)]
    pub chain_length: Option<corvid::Height>,
    /// The names of the file and of those that come with it, if they are known. One may state a scale.
    #[arg(skip)]
    pub file_names: Vec<String>,
    /// The only fund that is asked about, under its registered name. Other funds' rows then bear on nothing but totals.
    #[arg(skip)]
    pub fund: Option<Box<str>>,
    #[arg(skip)]
    pub scope: Scope,
}

impl Options {
    /// Titles often have commas.
    pub const BETWEEN_TEXTS: char = '|';
}

/// The lines above a file's header that hold anything. They are not read.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TitleLines(pub Vec<u64>);

impl TitleLines {
    /// Their numbers, with commas between, if there are any.
    pub fn listed(&self) -> Option<String> {
        (!self.0.is_empty()).then(|| self.0.iter().map(u64::to_string).collect::<Vec<_>>().join(", "))
    }
}

/// Why a file was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}{cause}", line.map(|line| format!("line {line}: ")).unwrap_or_default())]
pub struct ImportError {
    /// Counted from 1, as an editor or a spreadsheet shows it. `None` if no one line is at fault.
    pub line: Option<u64>,
    pub cause: String,
    /// The disk that it was kept on has failed, and it may be sent again as it is.
    pub is_unreadable: bool,
}

impl From<admission::Halt> for ImportError {
    fn from(halt: admission::Halt) -> Self {
        Self::of_file(halt.to_string())
    }
}

impl ImportError {
    fn at(line: u64, cause: impl Into<String>) -> Self {
        Self { line: Some(line), ..Self::of_file(cause) }
    }

    fn of_file(cause: impl Into<String>) -> Self {
        Self { line: None, cause: cause.into(), is_unreadable: false }
    }
}
