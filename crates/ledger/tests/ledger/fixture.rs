//! A founded ledger with three nodes, and chains whose headers link and whose checkpoints are signed.

use corvid::{B256, Chain, Checkpoint, Header, Height, Span};
use ed25519_dalek::SigningKey;
use ledger::accounts::Fingerprint;
use ledger::merkle::{self, CompactRange};
use ledger::{
    Command, CopyName, DecoderVersion, Decoding, Epoch, File, FileCopy, FileId, Gap, GapKind, Genesis, NodeInfo,
    Outcome, Refusal, Request, Roles, Segment, State, Summary, Task, Work,
};
use std::{cell::Cell, collections::BTreeMap};

pub const NODES: [&str; 3] = ["a", "b", "c"];
const CHAIN_ID: u64 = 9;
const BLOCKS: u64 = 1024;

pub fn span(start: Height, end: Height) -> Span {
    Span::new(start, end)
}

/// What every family has of these blocks.
pub fn legs(blocks: Span) -> Fingerprint {
    blocks.heights().map(|height| Fingerprint { count: 2, sum: height * height + 1 }).sum()
}

fn key() -> SigningKey {
    SigningKey::from_bytes(&[3; 32])
}

pub fn chain() -> Chain {
    Chain { id: CHAIN_ID, key: key().verifying_key().to_bytes().into() }
}

/// One history of the chain.
#[derive(Clone)]
pub struct Branch(pub Vec<Header>);

impl Branch {
    pub fn with_events_per_block(event_count: u32) -> Self {
        Self(Vec::new()).continued(event_count)
    }

    /// The same blocks below `height`, and others from there on.
    pub fn fork_at(&self, height: Height) -> Self {
        Self(self.0[..height as usize].to_vec()).continued(self.0[height as usize].event_count + 1)
    }

    fn continued(mut self, event_count: u32) -> Self {
        for height in self.0.len() as u64..BLOCKS {
            let parent = self.0.last().map_or(B256::ZERO, Header::hash);
            let (time, content_hash) = (1 + height * 2000, merkle::hash_leaf(&height.to_le_bytes()));
            self.0.push(Header {
                chain_id: CHAIN_ID,
                height,
                parent,
                time,
                event_count,
                content_hash,
                ..Header::default()
            });
        }
        self
    }

    /// The checkpoint on the last block before `end`.
    pub fn checkpoint(&self, end: Height) -> Checkpoint {
        Checkpoint::sign(&key(), CHAIN_ID, end - 1, self.0[end as usize - 1].hash())
    }

    pub fn summary(&self, blocks: Span) -> Summary {
        let headers = &self.0[blocks.start as usize..blocks.end as usize];
        Summary::of(headers.iter().map(|header| (header, header.event_count, header.content_hash))).unwrap()
    }

    /// The log's tree below `end`, built leaf by leaf.
    pub fn tree(&self, end: Height) -> CompactRange {
        self.summary(span(0, end)).leaves
    }
}

pub fn node(name: &str) -> NodeInfo {
    NodeInfo { name: name.into(), address: format!("{name}:1"), zone: None, roles: Roles::ALL }
}

pub fn gap(blocks: Span) -> Gap {
    Gap { blocks, block_hash: None, events: None, kind: GapKind::Missing, reason: None }
}

/// A lease's holder, which names files as a worker does.
#[derive(Debug)]
pub struct Holder {
    pub epoch: Epoch,
    pub task: Task,
    next_seq: Cell<u64>,
}

impl Holder {
    pub fn name(&self) -> CopyName {
        CopyName { epoch: self.epoch, seq: self.next_seq.replace(self.next_seq.get() + 1) }
    }

    pub fn decoding(&self, events: u64) -> Decoding {
        Decoding { outcomes: self.name(), decoded: events, no_abi: 0, failed: 0, legs: None }
    }

    pub fn segment(&self, branch: &Branch, blocks: Span) -> Segment {
        let summary = branch.summary(blocks);
        let decodings = BTreeMap::from([(
            DecoderVersion(0),
            Decoding { legs: Some(legs(blocks)), ..self.decoding(summary.stored_events) },
        )]);
        Segment { summary, records: self.name(), events: self.name(), decodings, index: None, legs: Some(legs(blocks)) }
    }

    /// The work that stores `parts` and accounts for everything below `through`.
    pub fn range(&self, branch: &Branch, parts: &[Span], through: Height) -> Work {
        let signed = parts.iter().filter(|part| corvid::ends_on_checkpoint(part.end));
        Work::Range {
            through,
            segments: parts.iter().map(|&part| self.segment(branch, part)).collect(),
            checkpoints: signed.map(|part| branch.checkpoint(part.end)).collect(),
            gaps: Vec::new(),
        }
    }

    pub fn whole_range(&self, branch: &Branch) -> Work {
        let Task::Range(blocks) = self.task else { panic!("{self:?} holds no range") };
        self.range(branch, &[blocks], blocks.end)
    }

    pub fn tip(&self, branch: &Branch, rollback_from: Option<Height>, parts: &[Span]) -> Work {
        let segments = parts.iter().map(|&part| self.segment(branch, part)).collect();
        Work::Tip { rollback_from, segments, gaps: Vec::new() }
    }
}

pub fn segments_of(work: &mut Work) -> &mut Vec<Segment> {
    let (Work::Range { segments, .. } | Work::Tip { segments, .. } | Work::Rewrite(segments)) = work else {
        panic!("{work:?} has no segments")
    };
    segments
}

#[derive(Clone)]
pub struct Fixture {
    pub state: State,
    pub branch: Branch,
}

impl Fixture {
    pub fn founded(genesis: Genesis) -> Self {
        let mut fixture = Self { state: State::default(), branch: Branch::with_events_per_block(10) };
        fixture.run(Command::Found(genesis.into())).unwrap();
        for name in NODES {
            fixture.run(Command::Register(node(name))).unwrap();
        }
        fixture
    }

    /// With nothing settled.
    pub fn new() -> Self {
        Self::founded(Genesis { chain: chain(), ..Genesis::default() })
    }

    /// With pending ranges that end at `ends`.
    pub fn with_ranges(ends: &[Height]) -> Self {
        let mut fixture = Self::new();
        fixture.settle_with_cuts(ends);
        fixture
    }

    pub fn settle_with_cuts(&mut self, ends: &[Height]) {
        let checkpoints = vec![self.branch.checkpoint(*ends.last().unwrap())];
        self.run(Command::Settle { checkpoints, cuts: ends.to_vec() }).unwrap();
    }

    pub fn settle(&mut self, checkpoint: Checkpoint) -> Result<Outcome, Refusal> {
        self.run(Command::Settle { checkpoints: vec![checkpoint], cuts: Vec::new() })
    }

    /// Applies a command under a new ID, and checks that a refusal changes nothing.
    pub fn run(&mut self, command: Command) -> Result<Outcome, Refusal> {
        let before = self.state.clone();
        let result = self.state.apply(Request { id: u128::from(before.revision.0) + 1, command });
        if result.is_err() {
            let after = &self.state;
            assert!((&before.log, &before.files, &before.nodes) == (&after.log, &after.files, &after.nodes));
            assert!(before.leases.iter().eq(after.leases.iter()));
        }
        result
    }

    pub fn try_acquire(&mut self, node: &str, task: Option<Task>) -> Result<Holder, Refusal> {
        self.ask(Command::Acquire { node: node.into(), task })
    }

    pub fn race(&mut self, node: &str, task: Task, beside: &Holder) -> Result<Holder, Refusal> {
        self.ask(Command::Race { node: node.into(), task, beside: beside.epoch })
    }

    fn ask(&mut self, request: Command) -> Result<Holder, Refusal> {
        let Outcome::Granted(lease) = self.run(request)? else { unreachable!() };
        Ok(Holder { epoch: lease.epoch, task: lease.task, next_seq: Cell::new(0) })
    }

    pub fn acquire(&mut self, task: Task) -> Holder {
        self.try_acquire("a", Some(task)).unwrap()
    }

    pub fn next_range(&mut self) -> Holder {
        self.try_acquire("a", None).unwrap()
    }

    pub fn receipt(&self, node: &str, name: CopyName) -> FileCopy {
        FileCopy { node: node.into(), incarnation: self.state.nodes.get(&node.into()).unwrap().incarnation, name }
    }

    /// The files of `work`, each with a copy on every one of the three nodes, and in the archive if there is a record.
    pub fn files_of(&self, work: &Work) -> Vec<File> {
        let ids: Vec<FileId> = match work {
            Work::Decode(decodings) => decodings.iter().map(|(_, decoding)| decoding.outcomes).collect(),
            Work::Locate(work) => work.files(),
            Work::Workpapers(append) => append.files(),
            Work::Accounts(work) => work.runs.files(),
            Work::Emitters(table) => table.files.clone(),
            Work::Copy { .. } | Work::Upload(_) | Work::Gaps(_) => Vec::new(),
            other => segments_of(&mut other.clone()).iter().flat_map(Segment::files).collect(),
        };
        let is_recorded = self.state.record.has_begun();
        let archived =
            |pack| is_recorded.then_some(ledger::ArchiveCopy { pack, offset: 0, in_bucket: false, is_damaged: false });
        let file = |id| File {
            id,
            hash: B256::ZERO,
            bytes: 100,
            archived: archived(id),
            is_original: false,
            is_lone: false,
            copies: NODES.map(|on| self.receipt(on, id)).into(),
        };
        ids.into_iter().map(file).collect()
    }

    pub fn commit(&mut self, holder: &Holder, work: Work) -> Result<Outcome, Refusal> {
        self.run(Command::Commit { epoch: holder.epoch, files: self.files_of(&work), work })
    }

    /// Stores the lowest pending range as one segment.
    pub fn store_next(&mut self) {
        let holder = self.next_range();
        self.commit(&holder, holder.whole_range(&self.branch)).unwrap();
    }

    pub fn watermark_end(&self) -> Height {
        self.state.log.watermark_end()
    }

    pub fn pending(&self) -> Vec<(Span, bool)> {
        self.state.log.pending.values().map(|pending| (pending.span, pending.faulty)).collect()
    }

    pub fn gaps(&self) -> Vec<Span> {
        self.state.log.gaps.values().flatten().map(|gap| gap.blocks).collect()
    }
}

#[track_caller]
pub fn assert_invalid(result: Result<Outcome, Refusal>, words: &str) {
    assert!(matches!(&result, Err(Refusal::Invalid(reason)) if reason.contains(words)), "{result:?}");
}
