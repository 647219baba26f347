//! The Python verifier accepts and rejects the same files.

use crate::forgeries::{changed, reformatted, signed_again};
use crate::world::{BLOCKS, WORLD, file};
use evidence::{check_one_log, verify};
use std::process::{Command, Output};

fn python(files: &[&[u8]], options: &[&str]) -> Output {
    let (dir, keys) = (tempfile::tempdir().unwrap(), WORLD.keys());
    let interpreter = std::env::var("VERIFIER_PYTHON").expect("VERIFIER_PYTHON names an interpreter");
    let mut command = Command::new(interpreter);
    command.current_dir(&dir).arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../verifier/verify.py")).args(options);
    for (nth, file) in files.iter().enumerate() {
        std::fs::write(dir.path().join(nth.to_string()), file).unwrap();
        command.arg(nth.to_string());
    }
    command.args(["--chain-key", &keys.chain.to_string(), "--cluster-key", &keys.cluster[0].to_string()]);
    let output = command.output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stderr), "");
    output
}

#[test]
#[ignore = "needs VERIFIER_PYTHON"]
fn both_verifiers_accept_and_reject_the_same_files() {
    let mut cases = Vec::new();
    for file in WORLD.files() {
        let changes = changed(&file);
        cases.extend(changes.iter().filter_map(signed_again));
        cases.extend(changes.into_iter().chain(reformatted(&file)).chain([("unchanged".into(), file)]));
    }
    for size in 1..=24 {
        cases.extend((1..=size).map(|old| (format!("link from {old} to {size}"), file(WORLD.link(old, size)))));
    }
    let output = python(&cases.iter().map(|(_, file)| &file[..]).collect::<Vec<_>>(), &[]);
    let lines: Vec<_> = std::str::from_utf8(&output.stdout).unwrap().lines().collect();
    assert_eq!(lines.len(), cases.len());
    for ((what, file), line) in cases.iter().zip(&lines) {
        let ours = verify(file, &WORLD.keys()).map(drop);
        assert_eq!(line.starts_with("ACCEPTED"), ours.is_ok(), "{what}: {line}, against {ours:?}");
    }
    let accepted = lines.iter().filter(|line| line.starts_with("ACCEPTED")).count();
    println!("both accepted {accepted} of {} files", cases.len());
    assert!(accepted > 300 && cases.len() - accepted > 3000);
}

#[test]
#[ignore = "needs VERIFIER_PYTHON"]
fn both_verifiers_join_the_same_files_into_one_log() {
    let all = [(128, 192), (192, BLOCKS), (128, BLOCKS), (64, 128)].map(|(old, size)| file(WORLD.link(old, size)));
    for chosen in 1..16 {
        let files: Vec<&[u8]> = (0..4).filter(|nth| chosen >> nth & 1 == 1).map(|nth| &all[nth][..]).collect();
        let signed: Vec<_> = files.iter().map(|file| verify(file, &WORLD.keys()).unwrap()).collect();
        assert_eq!(python(&files, &["--one-log"]).status.success(), check_one_log(&signed).is_ok(), "{chosen:04b}");
    }
}
