//! Files of a chain whose key has signed two histories.

use crate::log::Log;
use crate::world::{SECRET, WORLD, file, holdings};
use corvid::{B256, Chain, Checkpoint, Header, Height};
use ed25519_dalek::SigningKey;
use evidence::{Answer, Bound, Dispute, Document, Draft, Extension, Head, Signed, check_no_conflict, verify};

const BLOCKS: usize = 1024;

struct History {
    log: Log,
    key: SigningKey,
    id: u64,
}

impl History {
    /// It leaves the usual history at the block `fork`.
    fn new(id: u64, fork: Option<Height>) -> Self {
        let next = |last: &Header| {
            let height = last.height + 1;
            Some(Header { height, parent: last.hash(), time: (Some(height) == fork).into(), ..*last })
        };
        let headers = std::iter::successors(Some(Header { chain_id: id, ..Header::default() }), next);
        Self { log: Log::new(headers.take(BLOCKS).collect(), &[64]), key: SigningKey::from_bytes(&SECRET.0), id }
    }

    fn checkpoint(&self, height: Height) -> Checkpoint {
        Checkpoint::sign(&self.key, self.id, height, self.log.headers[height as usize].hash())
    }

    fn draft(&self, size: u64) -> Draft {
        Draft::new(Chain { id: self.id, key: self.key.verifying_key().to_bytes().into() }, self.log.prove(0, size).0)
    }

    fn certificate(&self, block: Height, size: u64) -> Vec<u8> {
        self.of_answer(block, size, holdings())
    }

    fn bound(&self, block: Height, size: u64) -> Bound {
        let headers = &self.log.headers[block as usize..=(block | 63) as usize];
        Bound::new(headers, self.checkpoint(block | 63), self.log.prove(block, size).1)
    }

    fn of_answer(&self, block: Height, size: u64, answer: Answer) -> Vec<u8> {
        let bound = Some(self.bound(block, size));
        file(Draft { bound, report: WORLD.certificate(answer).report, ..self.draft(size) })
    }

    /// Of the blocks through 100 in a log of 128, with movements looked for through `until`.
    fn transactions(&self, until: Height) -> Vec<u8> {
        let answer = serde_json::json!({"transactions": {
            "books_sha256": B256::ZERO, "zone": "UTC", "decimals": [], "entries": [[]], "rows": [], "bridges": [],
            "terms": {"from_block": 0, "to_block": 100, "at_ms": 0, "window_days": 0},
            "until_block": until, "until_hash": self.log.headers[until as usize].hash(),
            "counts": {"matched": 0, "without_hash": 0, "outside_period": 0, "need_no_row": 0},
        }});
        self.of_answer(100, 128, serde_json::from_value(answer).unwrap())
    }

    fn link(&self, since: u64, size: u64) -> Vec<u8> {
        file(Draft { since: Some(self.log.prove(since - 1, size).2), ..self.draft(size) })
    }

    /// The log of `size` blocks, with two of its beginnings and one of its blocks.
    fn extension(&self, size: u64, beginnings: [u64; 2], block: Height) -> Extension {
        let beginnings = beginnings.map(|since| self.log.prove(since - 1, size).2).into();
        Extension { log: self.draft(size).log, beginnings, blocks: vec![self.bound(block, size)] }
    }

    fn extended_link(&self, size: u64, extension: Extension) -> Vec<u8> {
        file(Draft { since: Some(self.log.prove(127, size).2), extension: Some(extension), ..self.draft(size) })
    }

    fn dispute(&self, lower: Checkpoint, other: Checkpoint) -> Vec<u8> {
        file(Draft { dispute: Some(Dispute { lower, other }), log: Head::empty(), ..self.draft(1) })
    }
}

fn accepted(file: &[u8]) -> Signed {
    verify(file, &Document::parse(file).unwrap().own_keys()).unwrap()
}

/// Sets of files that are each valid, and whether they conflict.
pub fn cases() -> Vec<(&'static str, Vec<Vec<u8>>, bool)> {
    let [one, two, elsewhere] = [(0, None), (0, Some(300)), (1, Some(9))].map(|(id, fork)| History::new(id, fork));
    let mut honest = Vec::new();
    for size in (64..=BLOCKS as u64).step_by(64).chain([77, 333, 1001]) {
        honest.extend([0, size / 3, size - 1].map(|block| one.certificate(block, size)));
        honest.extend([1, size / 2, size - 13, size].map(|since| one.link(since, size)));
    }
    let dispute = || one.dispute(one.checkpoint(319), two.checkpoint(319));
    let lower_dispute = one.dispute(one.checkpoint(319), two.checkpoint(447));
    vec![
        ("one history at many sizes", honest, false),
        ("one block", vec![one.certificate(400, 448), two.certificate(400, 1024)], true),
        ("one checkpoint", vec![one.certificate(260, 320), two.certificate(310, 1024)], true),
        ("a block and its child", vec![one.certificate(383, 384), two.certificate(384, 1024)], true),
        ("one size", vec![one.certificate(10, 640), two.certificate(600, 640)], true),
        ("one subtree", vec![one.certificate(10, 576), two.certificate(900, 1024)], true),
        ("a subtree and its parts", vec![one.certificate(310, 512), two.certificate(900, 1024)], true),
        ("a link", vec![one.certificate(310, 320), two.link(320, 1024)], true),
        ("among others", vec![one.link(64, 128), one.certificate(400, 448), two.certificate(400, 512)], true),
        ("before they part", vec![one.certificate(100, 256), two.certificate(900, 1024)], false),
        ("two chains", vec![one.certificate(400, 448), elsewhere.certificate(400, 448)], false),
        ("a dispute alone", vec![dispute()], false),
        ("below a dispute", vec![one.certificate(255, 1024), dispute()], false),
        ("the first disputed block", vec![one.certificate(256, 320), dispute()], true),
        ("the other side, later", vec![dispute(), two.certificate(900, 1024)], true),
        ("checkpoints at two heights", vec![lower_dispute, one.certificate(319, 320)], true),
        ("movements below a dispute", vec![one.transactions(255), dispute()], false),
        ("disputed movements", vec![one.transactions(256), dispute()], true),
        ("the movements' last block", vec![one.transactions(400), two.certificate(400, 448)], true),
        ("movements past the log", vec![one.transactions(400), two.link(128, 1024)], false),
        ("and their block", vec![one.transactions(400), one.link(128, 448), one.certificate(400, 448)], false),
        ("another chain's dispute", vec![dispute(), elsewhere.certificate(400, 448)], false),
    ]
}

#[test]
fn files_of_two_histories_conflict_and_those_of_one_never_do() {
    for (what, files, conflicts) in cases() {
        let conflict = check_no_conflict(&Vec::from_iter(files.iter().map(|file| accepted(file)))).err();
        assert_eq!(conflict.is_some(), conflicts, "{what}: {conflict:?}");
        if let Some(mut named) = conflict.map(|it| it.files) {
            named.sort_unstable();
            assert_eq!(named, [files.len() - 2, files.len() - 1], "{what}");
        }
    }
}

/// The later file has one hash for the first 512 blocks, and the earlier knows only 320 of them.
#[test]
fn a_link_shows_a_conflict_that_two_files_alone_cannot() {
    let [one, two] = [None, Some(300)].map(|fork| History::new(0, fork));
    let files = [one.certificate(310, 320), two.certificate(900, 1024), two.link(320, 1024)].map(|it| accepted(&it));
    assert!(check_no_conflict(&files[..2]).is_ok() && evidence::check_one_log(&files[..2]).is_err());
    assert!(check_no_conflict(&files).is_err());
}

#[test]
fn transactions_that_rest_on_a_block_past_their_log_need_that_block_linked_too() {
    let [one, two] = [None, Some(300)].map(|fork| History::new(0, fork));
    let is_one_log =
        |files: &[Vec<u8>]| evidence::check_one_log(&Vec::from_iter(files.iter().map(|it| accepted(it)))).is_ok();
    assert!(!is_one_log(&[one.transactions(400), two.link(128, 1024), two.certificate(900, 1024)]));
    assert!(is_one_log(&[one.transactions(400), one.link(128, 1024), one.certificate(400, 1024)]));
    assert!(is_one_log(&[one.transactions(127), two.link(128, 1024)]));
    assert!(is_one_log(&[one.transactions(400), one.certificate(100, 128)]));
}

/// A link to a log of 320 blocks, with a block of a longer one.
pub fn extended_link() -> Vec<u8> {
    let one = History::new(0, None);
    one.extended_link(320, one.extension(448, [128, 320], 447))
}

/// Transactions that rest on block 400, each time with a link, and whether that puts them in one log.
pub fn extended_cases() -> [([Vec<u8>; 2], bool); 4] {
    let [one, two] = [None, Some(300)].map(|fork| History::new(0, fork));
    let links = [
        (one.extended_link(1024, one.extension(1024, [128, 1024], 400)), true),
        (one.extended_link(320, one.extension(401, [128, 320], 400)), true),
        (one.extended_link(1024, one.extension(1024, [128, 1024], 399)), false),
        (two.extended_link(1024, two.extension(1024, [128, 1024], 900)), false),
    ];
    links.map(|(link, is_one_log)| ([one.transactions(400), link], is_one_log))
}

#[test]
fn an_extension_links_a_block_only_to_its_own_history() {
    let is_one_log =
        |files: &[Vec<u8>]| evidence::check_one_log(&Vec::from_iter(files.iter().map(|it| accepted(it)))).is_ok();
    extended_cases().into_iter().for_each(|(files, expected)| assert_eq!(is_one_log(&files), expected));
    let [one, two] = [None, Some(300)].map(|fork| History::new(0, fork));
    let aside = one.extended_link(256, one.extension(401, [128, 256], 400));
    assert!(!is_one_log(&[one.transactions(400), aside, two.link(256, 1024)]));
    let grafted = Extension { blocks: vec![one.bound(400, 1024)], ..two.extension(1024, [128, 1024], 400) };
    for forged in [grafted, one.extension(1024, [128, 1024], 400)].map(|it| two.extended_link(1024, it)) {
        assert!(verify(&forged, &Document::parse(&forged).unwrap().own_keys()).is_err());
    }
}

#[test]
fn a_dispute_needs_two_signed_checkpoints_and_is_proved_if_they_have_one_height() {
    let [one, two, elsewhere] = [(0, None), (0, Some(300)), (1, None)].map(|(id, fork)| History::new(id, fork));
    let [lower, rival, higher] = [one.checkpoint(319), two.checkpoint(319), two.checkpoint(447)];
    for (lower, other) in [(lower, lower), (higher, lower), (lower, elsewhere.checkpoint(319))] {
        let file = one.dispute(lower, other);
        assert!(verify(&file, &Document::parse(&file).unwrap().own_keys()).is_err());
    }
    for (other, is_proved) in [(rival, true), (higher, false)] {
        let verdict = accepted(&one.dispute(lower, other)).verdict(None);
        let lines = if is_proved { verdict.proved } else { verdict.attested };
        assert!(lines.concat().contains("No one history has both") && verdict.title.contains("from 256 on"));
    }
}
