//! The ingest log, leases, registries and watermark, as a pure state machine.
//!
//! [`State::apply`] takes a [`Request`] and gives an [`Outcome`] or a [`Refusal`]. It reads no clock and does no I/O.
//! Leases are in `lease`, commits in `commit`, and W in `log`: together they are the trusted core.

mod accepted_loss;
mod access;
mod admin_change;
mod archived;
mod client;
mod command;
mod commit;
mod contracts;
mod decoders;
mod digest;
mod failure_detector;
mod falling_time;
mod files;
mod forks;
mod funds;
mod gap;
mod health;
mod ids;
pub mod index;
mod inventory;
mod lease;
mod listing;
mod local;
pub mod locator;
mod log;
mod loss;
pub mod merkle;
mod nodes;
mod numbering;
pub mod patch;
mod periods;
pub mod query_log;
mod receipts;
mod record;
mod removal;
mod restore;
mod salvage;
mod segment;
mod sessions;
mod sign_in;
mod size;
mod staging;
mod stamp;
mod state;
pub mod stored;
mod successor;
mod takeover;
mod tokens;
mod vitals;
mod waiting;
pub mod warning;
mod workers;
mod zones;

pub use accepted_loss::AcceptedLosses;
pub use access::{Access, Role, SigningSecret, User, public_key};
pub use admin_change::{AdminChange, Basis, Subject, Version};
pub use archived::{ArchiveCopy, ArchiveReport, PackFolder, PackFolders};
pub use client::{Grant, Ledger, LedgerError, View};
pub use command::{Command, Genesis, Outcome, Refusal, Request, Work};
pub use contracts::{Contracts, ContractsVersion};
pub use decoders::{Abi, Decoders};
pub use digest::{DigestPrefix, Pin, digest};
pub use failure_detector::{FailureDetector, HEARTBEAT_INTERVAL};
pub use files::{COPIES, COPIES_BESIDE_BUCKET, COPIES_BESIDE_FOLDER, File, FileCopy, Files};
pub use forks::{Fork, Forks};
pub use funds::{Funds, Ownership, rows_without};
pub use gap::{EventRun, Gap, GapKind, GapReason};
pub use ids::{
    CopyName, DecoderVersion, Epoch, FileId, FundsVersion, Incarnation, IndexGeneration, NodeName, Revision,
    TokensVersion,
};
pub use inventory::{Inventory, Usage};
pub use lease::{Lease, Leases, Task};
pub use local::LocalLedger;
pub use log::{Conflict, IngestLog, Pending, Watermark};
pub use loss::{Loss, LostSince, STRANDED};
pub use nodes::{Health, Node, NodeInfo, Nodes, Roles, SourceState};
pub use numbering::Numberings;
pub use periods::{Period, PeriodName, PeriodPins, PeriodTerms, Periods};
pub use receipts::{ChangeId, Receipt};
pub use record::{COUNTS_PER_GENERATION, Generation, Mark, RecordStep, Recording, Urgency, Voters};
pub use salvage::Salvage;
pub use segment::{BlockSummary, Decoding, Segment, Summary};
pub use sessions::{AccessToken, RefreshToken, Renewal, Session, SessionChange, Sessions, ShortLived, Verdict};
pub use sign_in::{Rights, Sealed, SignIn};
pub use size::MAX_FUNDS;
pub use staging::{FundsPart, StagedImport};
pub use stamp::Stamp;
pub use state::State;
pub use tokens::{Token, TokenRule, Tokens};
pub use vitals::{Heartbeat, Vitals};
pub use waiting::{Awaited, Standstills};
pub use zones::{FailureDomain, are_spread};
