//! Requests and their results.

use super::*;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    pub id: u128,
    pub command: Command,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    Found(Box<Genesis>),

    RegisterWithoutVetting(NodeInfo),
    SetHealth { node: NodeName, incarnation: Incarnation, health: Health },
    SetDraining { node: NodeName, draining: bool },
    RemoveNode { node: NodeName, force: bool },
    Lose { node: NodeName, incarnation: Incarnation, copies: Vec<(FileId, CopyName)> },
    RaiseReaderFloor(Revision),

    Settle { checkpoints: Vec<Checkpoint>, cuts: Vec<Height> },
    Acquire { node: NodeName, task: Option<Task> },
    Revoke(Epoch),
    Commit { epoch: Epoch, files: Vec<File>, work: Work },

    ImportFunds(BTreeMap<String, Vec<Ownership>>),
    ImportTokens(Vec<(Address, Token)>),
    AddAbi(Abi),
    PutUser(User),
    RemoveUser(String),
    RotateSigningKey(B256),

    Split(Vec<Height>),
    Regain { node: NodeName, incarnation: Incarnation, copies: Vec<(FileId, CopyName)> },
    DiscardIndex { span: Span, file: Option<FileId> },
    Register(NodeInfo),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Genesis {
    pub chain: Chain,
    pub access: Access,
    pub funds: Funds,
    pub tokens: OrdMap<Address, Token>,
    pub decoders: Decoders,
    pub issued: Option<Checkpoint>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Work {
    Range { through: Height, segments: Vec<Segment>, checkpoints: Vec<Checkpoint>, gaps: Vec<Gap> },
    Tip { rollback_from: Option<Height>, segments: Vec<Segment>, gaps: Vec<Gap> },
    Rewrite(Vec<Segment>),
    Decode(Vec<(Height, Decoding)>),
    Index(IndexWork),
    Copy { added: Vec<(FileId, Replica)>, dropped: Vec<(FileId, NodeName)> },
    Archive { piece: FileId, replaces: Option<FileId> },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    Registered(Incarnation),
    Granted(Lease),
    Funds(FundsVersion),
    Decoder(DecoderVersion),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    Fenced(Epoch),
    Taken,
    StaleIncarnation(NodeName),
    TooFewCopies { file: FileId, copies: usize, required: usize },
    Invalid(String),
}
