//! The proofs against an outside library and the published conformance vectors.

use crate::log::{Log, headers};
use base64::{Engine, prelude::BASE64_STANDARD};
use corvid::B256;
use ct_merkle::mem_backed_tree::MemoryBackedTree;
use evidence::proof::{root_from_consistency, root_from_inclusion};
use evidence::{ProofError, Prover};
use proptest::prelude::*;
use serde_json::Value;
use sha2::Sha256;

fn agree_with_the_library(log: &Log, block: u64, size: u64) {
    let mut outside = MemoryBackedTree::<Sha256, Vec<u8>>::new();
    log.headers[..size as usize].iter().for_each(|header| outside.push(header.to_bytes().into()));
    let (head, inclusion, since) = log.prove(block, size);
    assert_eq!(head.root.as_slice(), outside.root().as_bytes().as_slice());
    assert_eq!(inclusion.concat(), outside.prove_inclusion(block as usize).as_bytes());
    assert_eq!(since.proof.concat(), outside.prove_consistency((size - since.size) as usize).as_bytes());
    let leaf = ledger::merkle::leaf(&log.headers[block as usize]);
    assert_eq!(root_from_inclusion(block, size, leaf, &inclusion), Some(head.root));
    assert_eq!(root_from_consistency(since.size, size, since.root, &since.proof), Some(head.root));
}

#[test]
fn every_proof_in_small_trees_is_the_outside_library_s() {
    let log = Log::new(headers().take(40).collect(), &[5, 1, 11]);
    for size in 1..=40 {
        (0..size).for_each(|block| agree_with_the_library(&log, block, size));
    }
}

#[test]
fn remembered_subtrees_change_no_proof() {
    let log = Log::new(headers().take(70_000).collect(), &[640, 64, 20_000]);
    for (block, size) in [(69_999, 70_000), (3, 70_000), (16_383, 32_768), (40_000, 65_537)] {
        agree_with_the_library(&log, block, size);
    }
}

proptest! {
    #[test]
    fn range_borders_change_neither_root_nor_proofs(
        borders in prop::array::uniform2(prop::collection::vec(1..200usize, 1..8)),
        (block, size) in (1..=600u64).prop_flat_map(|size| (0..size, Just(size))),
    ) {
        let [one, other] = borders.map(|lengths| Log::new(headers().take(600).collect(), &lengths));
        prop_assert_eq!(one.prove(block, size), other.prove(block, size));
        prop_assert_eq!(one.prove(0, 600).0.root, other.log.watermark.as_ref().unwrap().tree.root());
        agree_with_the_library(&one, block, size);
    }
}

#[test]
fn nothing_is_proved_outside_the_certified_log_or_without_its_page() {
    let (log, prover) = (Log::new(headers().take(128).collect(), &[64]).log, Prover::default());
    assert!([0, 129, u64::MAX].iter().all(|&size| prover.tree(&log, size, &[]).is_err()));
    let tree = prover.tree(&log, 128, &[]).unwrap();
    assert!([0, 129].iter().all(|&size| matches!(tree.since(size), Err(ProofError::Invalid(_)))));
    assert!(matches!(tree.inclusion(128), Err(ProofError::Invalid(_))));
    assert!(matches!(tree.inclusion(5), Err(ProofError::NoRecord(_))));
}

/// Checks each vector of a file, given the root that its proof leads to.
fn check_vectors(name: &str, root: &str, lead: impl Fn(&Value, &[B256]) -> Option<B256>) {
    let folder = std::env::var("RFC6962_VECTORS").expect("RFC6962_VECTORS names the folder of vectors");
    let lines = std::fs::read_to_string(format!("{folder}/rfc6962-{name}.jsonl")).unwrap();
    let vectors: Vec<Value> = lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(vectors.len() >= 98);
    for vector in vectors {
        let proof: Option<Vec<B256>> = vector["proof"].as_array().into_iter().flatten().map(hash).collect();
        let led_to = proof.and_then(|proof| lead(&vector, &proof));
        assert_eq!(led_to.is_none() || led_to != hash(&vector[root]), vector["wantErr"], "{vector}");
    }
}

/// Only 32 bytes can stand in a file. One accepted vector has a short text for both its roots, which is hashed to fit.
fn hash(text: &Value) -> Option<B256> {
    let bytes = BASE64_STANDARD.decode(text.as_str()?).unwrap();
    Some(B256::try_from(&bytes[..]).unwrap_or_else(|_| ledger::merkle::hash_leaf(&[b"short", &bytes[..]].concat())))
}

#[test]
#[ignore = "needs RFC6962_VECTORS"]
fn conformance_vectors() {
    let number = |value: &Value| value.as_u64().unwrap();
    check_vectors("inclusion", "root", |it, proof| {
        let is_whole = BASE64_STANDARD.decode(it["leafHash"].as_str()?).unwrap().len() == 32;
        let leaf = hash(&it["leafHash"]).filter(|_| is_whole)?;
        root_from_inclusion(number(&it["leafIdx"]), number(&it["treeSize"]), leaf, proof)
    });
    check_vectors("consistency", "root2", |it, proof| {
        root_from_consistency(number(&it["size1"]), number(&it["size2"]), hash(&it["root1"])?, proof)
    });
}
