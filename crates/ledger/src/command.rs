//! Everything that can be asked of the ledger, and everything that it can answer.

use crate::accounts::{AccountsWork, Family};
use crate::locator::Checksum;
use crate::runs::{RunChange, RunWork};
use crate::stored::holdings_index::IndexWork;
use crate::{
    Abi, Access, AdminChange, Conflict, CopyName, DecoderVersion, Decoders, Decoding, Epoch, File, FileCopy, FileId,
    Funds, FundsVersion, Gap, Health, Incarnation, Lease, NodeInfo, NodeName, Numberings, Ownership, Revision, Segment,
    SigningSecret, Subject, Task, Token, Tokens, TokensVersion, User,
};
use corvid::{Address, B256, Chain, ChainKind, Checkpoint, Height, Span};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// A command under a random ID. A repeat of the ID gets the recorded result and changes nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    pub id: u128,
    pub command: Command,
}

/// Stored logs are replayed, so any change to a released command needs a new format in [`crate::stored`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// Gives a new ledger its chain and registries. Does nothing to one that has the same chain already.
    Found(Box<Genesis>),
    /// Does the same once the last part has come. See [`Genesis::into_commands`].
    FoundInParts(GenesisPart),

    /// Starts a node's new incarnation, and ends the leases of its last.
    Register(NodeInfo),
    SetHealth {
        node: NodeName,
        incarnation: Incarnation,
        health: Health,
    },
    SetDraining {
        node: NodeName,
        draining: bool,
    },
    /// A store's word of what its copies may grow to.
    SetCapacity {
        node: NodeName,
        bytes: u64,
        #[serde(deserialize_with = "crate::stored::added_since_0_5")]
        cache_bytes: Option<u64>,
    },
    /// Forgets a node and its copies. Unless `force` is set, each of its files needs a copy on another node that is up.
    RemoveNode {
        node: NodeName,
        force: bool,
    },
    /// A store's word that it cannot read these copies whole. It may take that back with [`Command::Regain`].
    Lose {
        node: NodeName,
        incarnation: Incarnation,
        copies: Vec<(FileId, CopyName)>,
    },
    RaiseReaderFloor(Revision),

    /// Reports published checkpoints. If they leave the tip two behind, the blocks below the newest go to backfill,
    /// in ranges that end at `cuts`.
    Settle {
        checkpoints: Vec<Checkpoint>,
        cuts: Vec<Height>,
    },
    /// Asks for a lease on `task`, or, given `None`, on the lowest pending range that is not known to be faulty.
    Acquire {
        node: NodeName,
        task: Option<Task>,
    },
    /// Ends a lease, whether its holder gives it up or has gone silent.
    Revoke(Epoch),
    /// Lists `files`, which must be exactly those that `work` brings, and applies it: all of this or nothing.
    Commit {
        epoch: Epoch,
        files: Vec<File>,
        work: Work,
    },

    ImportFunds(BTreeMap<String, Vec<Ownership>>),
    ImportTokens(Vec<(Address, Token)>),
    AddAbi(Abi),
    PutUser(User),
    RemoveUser(String),
    RotateSigningKey {
        secret: crate::SigningSecret,
        public: B256,
    },

    /// Discarding a run starts the next [`crate::IndexGeneration`], since sums may have been made by way of it.
    Locator(RunChange),

    /// Divides pending ranges at those of these heights that are checkpoint borders inside one.
    Split(Vec<Height>),
    /// A store's word that it has read these unlisted copies whole. Those of files that are still listed count again.
    Regain {
        node: NodeName,
        incarnation: Incarnation,
        copies: Vec<(FileId, CopyName)>,
    },
    /// An auditor's word that the index by account may be wrong for these blocks. Drops every run that reaches them, and
    /// all that was made from those. If a segment there has its events in `file`, its fingerprints are forgotten too.
    DiscardIndex {
        span: Span,
        file: Option<FileId>,
    },
    /// How an admin's command is submitted: it is applied only if no other change has overtaken it.
    Admin(Box<AdminChange>),
    /// An operator has taken the ledger back. If true, nothing is answered until W is at the chain's newest checkpoint.
    AwaitSettledTip(bool),
    /// Changes nothing. Only logs of 0.4.0 have it.
    Attest([u64; 3]),
    /// An operator gave up entries at this time, in milliseconds since 1970. See [`crate::AcceptedLosses`].
    AcceptLoss(u64),
    /// How the ledger and its record in the archive keep step.
    Record(crate::RecordStep),
    /// An admin's change that alters nothing. It is checked and recorded like any other.
    Noop,
    /// Gives the next IDs to those of these contracts that have none, as far as the dictionary has room.
    AddContracts(Vec<Address>),
    /// A part of a large import, which changes no fund yet. See [`Command::in_parts`].
    StageFunds(crate::FundsPart),
    /// Does what [`Command::ImportFunds`] does, with the funds of those parts.
    ImportStagedFunds(crate::StagedImport),
    ReportArchive(crate::ArchiveReport),
    ClosePeriod(Box<crate::Period>),
    Sessions(crate::SessionChange),
    RemoveFund(String),
    /// A leader appends this under the ID of a request that has missed its deadline. If that request was applied in time,
    /// its result stands.
    Refuse(Refusal),
    /// What it discards is taken to be lost. For a run that may be wrong there is [`Command::DiscardIndex`].
    Accounts(Family, RunChange),
    Sums(crate::sums::SumsChange),
    /// The version of LedgerProof that a process runs. It is only shown.
    SetVersion {
        node: NodeName,
        incarnation: Incarnation,
        version: String,
    },
    /// Asks for a lease on a job `beside` a holder that takes too long, whose lease must be the newest in its way. Older ones end.
    /// So does the other of the two as soon as one commits.
    Race {
        node: NodeName,
        task: Task,
        beside: Epoch,
    },
}

/// What the chain cannot give again. It founds a cluster, new or restored from a backup.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Genesis {
    pub chain: Chain,
    pub access: Access,
    pub funds: Funds,
    pub tokens: Tokens,
    pub decoders: Decoders,
    /// The highest checkpoint through which an earlier cluster certified. Nothing is answered until W is there again.
    pub issued: Option<Checkpoint>,
    /// The dispute that the earlier cluster knew of. W goes no further than `issued` then.
    #[serde(default)]
    pub conflict: Option<Conflict>,
    /// When it was restored from a backup, whose query log some founders have in their spools.
    #[serde(default)]
    pub restored: Option<Timestamp>,
    /// Whether answers also wait for the chain's newest checkpoint, since the earlier cluster went on after its backup.
    #[serde(default)]
    pub awaits_settled_tip: bool,
    #[serde(default)]
    pub numberings: Numberings,
    #[serde(default)]
    pub chain_kind: ChainKind,
    #[serde(default)]
    pub periods: crate::Periods,
    /// Only a backup has them. A successor keeps its predecessor's.
    #[serde(default, deserialize_with = "crate::stored::added_since_0_6")]
    #[cfg_attr(test, serde(serialize_with = "crate::stored::tests::unless_released"))]
    pub workpapers: Option<crate::workpapers::Head>,
}

/// A piece of an encoded [`Genesis`]. Pieces may come in any order, and more than once.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GenesisPart {
    /// The digest of all pieces, so that those of two founders with different files are never mixed.
    pub(crate) whole: B256,
    pub(crate) nth: usize,
    pub(crate) count: usize,
    pub(crate) bytes: Arc<[u8]>,
}

impl Genesis {
    /// A part that disagrees with the digests and signatures that it carries. Users have none.
    pub fn damaged_part(&self) -> Option<&'static str> {
        let Access { signing_key, cluster_keys, .. } = &self.access;
        let is_key_listed = match signing_key {
            SigningSecret::Plain(secret) => cluster_keys.last() == Some(&crate::public_key(secret)),
            SigningSecret::Wrapped(_) => true,
        };
        let parts = [
            ("list of funds", self.funds.is_intact()),
            ("list of tokens", self.tokens.is_intact()),
            ("list of ABIs", self.decoders.is_intact()),
            ("signing key", is_key_listed),
            ("chain or last checkpoint", self.issued.is_none_or(|issued| issued.is_signed_by(&self.chain))),
        ];
        parts.into_iter().find_map(|(part, is_intact)| (!is_intact).then_some(part))
    }

    /// The commands that found a ledger with it. None has much more than `most_bytes`, however large the registries are.
    pub fn into_commands(self, most_bytes: usize) -> Vec<Command> {
        let bytes = postcard::to_stdvec(&self).expect("the ledger's types always encode");
        if bytes.len() <= most_bytes {
            return vec![Command::Found(Box::new(self))];
        }
        let (whole, count) = (crate::digest::digest(&bytes), bytes.len().div_ceil(most_bytes));
        let part = |(nth, bytes): (usize, &[u8])| GenesisPart { whole, nth, count, bytes: bytes.into() };
        bytes.chunks(most_bytes).enumerate().map(part).map(Command::FoundInParts).collect()
    }
}

/// What a lease holder did. `Range` ends its lease on reaching its end, the tip's never ends so, and the rest always do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Work {
    /// Accounts for the leased blocks below `through`, a checkpoint border.
    ///
    /// Each unbroken run of `segments` starts on a border and ends on one of `checkpoints`. The blocks that they leave
    /// out become pending again, as faulty, and `gaps` replaces the reports on all of these blocks.
    Range {
        through: Height,
        segments: Vec<Segment>,
        checkpoints: Vec<Checkpoint>,
        gaps: Vec<Gap>,
    },
    /// Drops every segment and gap that reaches `rollback_from` or higher, then adds `segments` and `gaps`.
    ///
    /// A segment may not cross a checkpoint border, and must link to the stored blocks that it touches. Holes may be
    /// left and filled later. A gap replaces the earlier reports on its blocks.
    Tip {
        rollback_from: Option<Height>,
        segments: Vec<Segment>,
        gaps: Vec<Gap>,
    },
    /// The same blocks as the leased span holds, in other files. The tip's owner may so replace unsettled segments.
    Rewrite(Vec<Segment>),
    /// New outcomes, each under its segment's first block.
    Decode(Vec<(Height, Decoding)>),
    /// Only logs of 0.6.0 and earlier have it.
    Index(IndexWork),
    /// A copy is dropped only if the file keeps enough on nodes that are up.
    Copy {
        added: Vec<(FileId, FileCopy)>,
        dropped: Vec<(FileId, NodeName)>,
    },
    QueryLog(Box<crate::query_log::Change>),
    Locate(RunWork<Checksum>),
    /// Copies of listed files that are now in the archive.
    Upload(Vec<(FileId, crate::ArchiveCopy)>),
    Accounts(Box<AccountsWork>),
    /// The files of a job on funds' sums, each with its part of the job.
    Sums(Vec<(FileId, crate::sums::Region)>),
    Emitters(crate::accounts::EmitterTable),
    Workpapers(crate::workpapers::Change),
    /// Replaces the reports on some blocks of a range, ahead of the commit that accounts for them.
    Gaps(Vec<Gap>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    Registered(Incarnation),
    Granted(Lease),
    Funds(FundsVersion),
    Tokens(TokensVersion),
    Decoder(DecoderVersion),
}

/// Why a command changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// Drop the work: the lease has ended, and someone else may have it.
    #[error("fenced: lease {0} has ended")]
    Fenced(Epoch),
    /// Look for other work.
    #[error("the work is taken or no longer needed")]
    Taken,
    /// Store the files again, under new names.
    #[error("{0} has restarted or been removed")]
    StaleIncarnation(NodeName),
    /// Store the files again, under new names.
    #[error("file {file} has {copies} copies and needs {required}")]
    TooFewCopies { file: FileId, copies: usize, required: usize },
    /// Asking again will not help.
    #[error("{0}")]
    Invalid(String),
    /// Check the change against the present state, if its sender still wants it.
    #[error("another change to {0} came first, so this one was not made")]
    Overtaken(Subject),
    /// Ask for less at once.
    #[error("the request has {bytes} bytes, and the ledger takes {most} at most")]
    TooLarge { bytes: usize, most: usize },
    /// Store the files again, under new names.
    #[error("the copies of file {0} are all in one zone")]
    InOneZone(FileId),
    /// Store the files again, under new names.
    #[error("file {0} is not in the archive, and those that it replaces are")]
    NotArchived(FileId),
    /// Send all of its parts again.
    #[error("nothing was imported, since other imports came between the parts of this one: send it again")]
    Interrupted,
    /// Ask for less, or remove something first.
    #[error("nothing was changed: a cluster may hold {0}")]
    Full(String),
    /// Either side may be wrong, and only an audit can tell which.
    #[error("the legs of blocks {0} do not add up to the fingerprints that the ledger has for them")]
    Unbalanced(Span),
    /// Read the present state, and make the change again if it is still wanted. What it took away stays gone.
    #[error(
        "a later change took rights away before this one was safe, and has replaced it: look at what is in force now"
    )]
    Replaced,
}

impl Refusal {
    /// Whether the same work would be taken with its files stored again.
    pub fn needs_new_copies(&self) -> bool {
        matches!(
            self,
            Self::StaleIncarnation(_) | Self::TooFewCopies { .. } | Self::InOneZone(_) | Self::NotArchived(_)
        )
    }
}

/// Returns [`Refusal::Invalid`] with the formatted message unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::Refusal::Invalid(format!($($message)+)));
        }
    };
}
pub(crate) use require;
