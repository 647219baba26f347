//! Certificates and proofs that verify with no cluster. `docs/internals/certificate-format.md` has the format.
//!
//! Nothing here uses the index, the stores or the decoder, so a fault in those cannot hide from [`replay()`].

mod books;
mod canonical;
mod continuity;
mod document;
mod history;
mod issue;
mod negative;
pub mod package;
mod page;
pub mod proof;
mod prover;
mod rejection;
mod replay;
mod report;
mod shape;
mod superseded;
mod tally;
mod transactions;
mod verdict;
mod verify;
mod wallets;

pub use books::{BookEntry, BooksHasher, MAX_LISTED_ENTRIES};
pub use canonical::{MAX_FILE_BYTES, MAX_NUMBER};
pub use continuity::discontinuities;
pub use document::{Bound, Claim, Dispute, Document, Event, Extension, Head, Since};
pub use history::{Conflict, check_no_conflict, check_one_log};
pub use issue::{Draft, IssueError};
pub use page::{BreakList, IndexPart, Openings, PAGE_STYLE, Preparation, ShownBreak};
pub use prover::{ProofError, Prover, Tree};
pub use reconciliation::Amount;
pub use rejection::Rejection;
pub use replay::{ReplayError, Replayed, last_block, replay};
pub use report::{
    Answer, Break, BreakKind, Fund, Holding, Line, Report, RuledToken, SharedWallet, Undecoded, Unexplained, Wallet,
};
pub use transactions::{Decimals, Transactions};
pub use verdict::Verdict;
pub use verify::{Keys, Signed, verify};
