//! The Python verifier accepts and rejects the same files.

use crate::forgeries::{changed, reformatted, signed_again};
use crate::histories::{cases, extended_cases, extended_link};
use crate::log::{Log, headers};
use crate::matched::{of_first_version, overstated, paired, rounded};
use crate::world::{BLOCKS, LEAD, SECRET, WORLD, file, holdings};
use corvid::{B256, B512, Chain, Checkpoint, Header, body};
use ed25519_dalek::SigningKey;
use evidence::{Bound, Document, Draft, Event, Keys, RuledToken, check_one_log, verify};
use ledger::TokenRule;
use serde_json::json;
use std::path::Path;
use std::process::{Command, Output};

pub fn verifier(dir: &Path) -> Command {
    let interpreter = std::env::var("VERIFIER_PYTHON").expect("VERIFIER_PYTHON names an interpreter");
    let mut command = Command::new(interpreter);
    command.current_dir(dir).arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../verifier/verify.py"));
    command
}

fn python(files: &[&[u8]], keys: &Keys, options: &[&str]) -> Output {
    let dir = tempfile::tempdir().unwrap();
    let mut command = verifier(dir.path());
    command.args(options);
    for (nth, file) in files.iter().enumerate() {
        std::fs::write(dir.path().join(nth.to_string()), file).unwrap();
        command.arg(nth.to_string());
    }
    command.args(["--chain-key", &keys.chain.to_string(), "--cluster-key", &keys.cluster[0].to_string()]);
    let output = command.output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stderr), "");
    output
}

fn under_each_version() -> impl Iterator<Item = Draft> {
    let [first, second] = paired();
    [rounded("15"), first, second, of_first_version(overstated(json!({}))), overstated(json!({"negative_rows": 3}))]
        .into_iter()
        .chain(crate::matched::by_wallet::drafts())
}

#[test]
#[ignore = "needs VERIFIER_PYTHON"]
fn both_verifiers_accept_and_reject_the_same_files() {
    let mut cases = Vec::new();
    for file in WORLD.files().into_iter().chain(under_each_version().map(file)) {
        let changes = changed(&file);
        cases.extend(changes.iter().filter_map(signed_again));
        cases.extend(changes.into_iter().chain(reformatted(&file)).chain([("unchanged".into(), file)]));
    }
    for (_, file, _) in crate::negative::cases().into_iter().filter(|case| case.0 == "marked") {
        cases.extend(changed(&file).iter().filter_map(signed_again));
    }
    cases.extend(WORLD.cut_offs().into_iter().map(|(file, _)| ("a cut-off".into(), file)));
    cases.extend(WORLD.lone_wallets().into_iter().map(|(file, _)| ("a lone wallet".into(), file)));
    for size in 1..=24 {
        cases.extend((1..=size).map(|old| (format!("link from {old} to {size}"), file(WORLD.link(old, size)))));
    }
    let output = python(&cases.iter().map(|(_, file)| &file[..]).collect::<Vec<_>>(), &WORLD.keys(), &[]);
    let lines: Vec<_> =
        std::str::from_utf8(&output.stdout).unwrap().lines().filter(|it| !it.starts_with(' ')).collect();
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
        for options in [&[][..], &["--one-log"]] {
            let is_accepted = python(&files, &WORLD.keys(), options).status.success();
            assert_eq!(is_accepted, check_one_log(&signed).is_ok(), "{chosen:04b}");
        }
    }
}

#[test]
#[ignore = "needs VERIFIER_PYTHON"]
fn both_verifiers_find_the_same_conflicts() {
    for (what, files, conflicts) in cases() {
        let keys = Document::parse(&files[0]).unwrap().own_keys();
        let output = python(&Vec::from_iter(files.iter().map(Vec::as_slice)), &keys, &[]);
        let is_linked = check_one_log(&Vec::from_iter(files.iter().map(|it| verify(it, &keys).unwrap()))).is_ok();
        let says = ["ACCEPTED", "nothing links"].map(|text| String::from_utf8_lossy(&output.stdout).contains(text));
        assert_eq!(says, [!conflicts && is_linked, !conflicts && !is_linked], "{what}");
        assert_eq!(output.status.code(), Some((!says[0]).into()), "{what}");
    }
}

#[test]
#[ignore = "needs VERIFIER_PYTHON"]
fn both_verifiers_give_as_many_warnings() {
    let mut unread = WORLD.certificate(holdings());
    unread.report.as_mut().unwrap().token_rules = Some(vec![RuledToken { token: LEAD, rule: TokenRule::Unread }]);
    for file in WORLD.files().into_iter().chain([file(unread)]).chain(under_each_version().map(file)) {
        let printed = String::from_utf8(python(&[&file], &WORLD.keys(), &[]).stdout).unwrap();
        let ours = verify(&file, &WORLD.keys()).unwrap().verdict(None).warnings;
        assert_eq!(printed.matches("WARNING").count(), ours.len(), "{printed}");
    }
}

#[test]
#[ignore = "needs VERIFIER_PYTHON"]
fn both_verifiers_count_the_same_negative_balances() {
    for (what, file, expected) in crate::negative::cases() {
        let output = python(&[&file], &WORLD.keys(), &[]);
        let printed = String::from_utf8(output.stdout).unwrap();
        let line = printed.lines().find(|line| line.contains("WARNING: negative balances"));
        let count = line.map_or(0, |line| line.rsplit(' ').next().unwrap().trim_end_matches('.').parse().unwrap());
        assert_eq!(output.status.success().then_some(count), expected, "{what}: {printed}");
    }
}

#[test]
#[ignore = "needs VERIFIER_PYTHON"]
fn both_verifiers_judge_an_extension_alike() {
    let (link, keys) = (extended_link(), Document::parse(&extended_link()).unwrap().own_keys());
    for ([certificate, link], is_one_log) in extended_cases() {
        assert_eq!(python(&[&certificate, &link], &keys, &[]).status.success(), is_one_log);
    }
    let forged = Vec::from_iter(changed(&link).iter().filter_map(signed_again));
    let printed =
        String::from_utf8(python(&Vec::from_iter(forged.iter().map(|it| &it.1[..])), &keys, &[]).stdout).unwrap();
    let theirs = printed.lines().filter(|it| !it.starts_with(' ')).map(|it| it.starts_with("ACCEPTED"));
    assert_eq!(Vec::from_iter(theirs), Vec::from_iter(forged.iter().map(|it| verify(&it.1, &keys).is_ok())));
}

/// The released 0.5.0 issued the file.
#[test]
#[ignore = "needs VERIFIER_PYTHON"]
fn both_verifiers_warn_of_ether_that_was_taken_for_a_token() {
    assert_both_warn(include_bytes!("ether-v2.json"), "that take ether's logs for");
}

fn assert_both_warn(file: &[u8], expected: &str) {
    let keys = Document::parse(file).unwrap().own_keys();
    let (output, ours) = (python(&[file], &keys, &[]), verify(file, &keys).unwrap().verdict(None).warnings);
    assert!(output.status.success());
    for warnings in [String::from_utf8(output.stdout).unwrap(), ours.concat()] {
        assert!(warnings.contains(expected), "{warnings}");
    }
}

#[test]
#[ignore = "needs VERIFIER_PYTHON"]
fn neither_verifier_lets_a_certificate_of_corvid_omit_the_address_of_ethers_logs() {
    let mut draft = WORLD.certificate(holdings());
    draft.report.as_mut().unwrap().omits_ether_logs = true;
    assert_eq!(verdicts(&file(draft)), [false; 2]);
}

#[test]
#[ignore = "needs VERIFIER_PYTHON"]
fn both_verifiers_know_the_same_chains() {
    let list = "from checks.chains import NETWORKS\nfor id, it in NETWORKS.items(): print(id, *it, sep='|')";
    let mut python = Command::new(std::env::var("VERIFIER_PYTHON").unwrap());
    let output =
        python.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../verifier")).args(["-Bc", list]).output();
    let row = |(id, it): &(u64, corvid::Network)| {
        format!("{id}|{}|{}|{:#x}\n", it.name, it.flaw.unwrap_or("None"), it.coin_logs)
    };
    assert_eq!(String::from_utf8(output.unwrap().stdout).unwrap(), String::from_iter(corvid::NETWORKS.iter().map(row)));
}

#[test]
#[ignore = "needs VERIFIER_PYTHON"]
fn both_verifiers_warn_of_polygon_and_its_coin_in_a_certificate_of_0_6() {
    for expected in ["137 is Polygon", "the native coin's logs for"] {
        assert_both_warn(include_bytes!("polygon-v3.json"), expected);
    }
}

#[test]
#[ignore = "needs VERIFIER_PYTHON"]
fn neither_verifier_lets_a_certificate_pass_a_token_off_as_the_native_coin() {
    let old = Document::parse(include_bytes!("polygon-v3.json")).unwrap();
    let (chain, coin) = (Chain { id: 137, key: old.chain_key }, corvid::Network::of(137).coin_logs);
    for address in [coin, corvid::Address::repeat_byte(0x70), corvid::token::ETHER_LOGS] {
        let report = old.report.clone().map(|report| evidence::Report { coin_logs: Some(address), ..report });
        let draft = Draft { bound: old.bound.clone(), report, kind: old.finality, ..Draft::new(chain, old.log) };
        assert_eq!(verdicts(&file(draft)), [address == coin; 2]);
    }
}

/// Whether each verifier accepts the file under its own keys.
fn verdicts(file: &[u8]) -> [bool; 2] {
    let keys = Document::parse(file).unwrap().own_keys();
    [verify(file, &keys).is_ok(), python(&[file], &keys, &[]).status.success()]
}

#[test]
#[ignore = "needs VERIFIER_PYTHON"]
fn both_verifiers_read_a_malformed_body_that_the_chain_signed_alike() {
    let event =
        |data| body::Event { tx_index: 0, event_index: 0, tx_hash: &[1; 32], contract: &[2; 20], topics: &[], data };
    let (claimed, key) = (body::encode(&[event(b"claimed")]), SigningKey::from_bytes(&SECRET.0));
    let proof_in = |body: Vec<u8>| {
        let mut headers: Vec<Header> = headers().take(64).collect();
        headers[63].content_hash = Header::hash_content(&body);
        let (log, inclusion, _) = Log::new(headers.clone(), &[64]).prove(63, 64);
        let bound = Some(Bound::new(&headers[63..], Checkpoint::sign(&key, 0, 63, headers[63].hash()), inclusion));
        let event = Some(Event { block_body: body.into(), ..Event::find(claimed.clone().into(), 0, 0).unwrap() });
        let chain = Chain { id: 0, key: key.verifying_key().to_bytes().into() };
        file(Draft { bound, event, ..Draft::new(chain, log) })
    };
    let longer = body::encode(&[event(b"claimed, and more")]);
    let mut five_topics = body::encode(&[body::Event { tx_index: 1, ..event(b"") }]);
    five_topics[body::TX_HEAD_BYTES + 24] = 5;
    for (what, body, is_proved) in [
        ("sound", claimed.clone(), true),
        ("broken after the event", [&claimed[..], &[0]].concat(), true),
        ("cut in a head", claimed[..50].to_vec(), false),
        ("cut in the data", longer[..claimed.len()].to_vec(), false),
        ("after a transaction of no events", [&[0; body::TX_HEAD_BYTES][..], &claimed].concat(), false),
        ("after five topics", [&five_topics[..], &[0; 160], &claimed].concat(), false),
        ("after another in its position", [&longer[..], &claimed].concat(), false),
    ] {
        assert_eq!(verdicts(&proof_in(body)), [is_proved; 2], "{what}");
    }
}

/// Under the key that is the curve's neutral point, one signature fits every message.
#[test]
#[ignore = "needs VERIFIER_PYTHON"]
fn neither_verifier_takes_a_key_of_small_order() {
    let mut link = WORLD.link(64, 128).sign(&SECRET).unwrap();
    (link.cluster_key, link.signature) = (B256::right_padding_from(&[1]), B512::right_padding_from(&[1]));
    assert_eq!(verdicts(&serde_json::to_vec(&link).unwrap()), [false; 2]);
}

#[test]
#[ignore = "needs VERIFIER_PYTHON"]
fn the_python_verifier_says_what_is_only_attested_and_exits_as_the_other_does() {
    let (dir, keys) = (tempfile::tempdir().unwrap(), WORLD.keys());
    std::fs::write(dir.path().join("sound"), &WORLD.files()[0]).unwrap();
    std::fs::write(dir.path().join("wrong"), "{}").unwrap();
    let (chain, cluster) = (keys.chain.to_string(), keys.cluster[0].to_string());
    let run = |line: &str| verifier(dir.path()).args(line.split(' ')).output().unwrap();
    let both = format!("--chain-key {chain} --cluster-key {cluster}");
    for (line, status) in [
        (format!("sound {}", &both[..both.len() - 2]), 2),
        (format!("sound --chain-key {chain}00 --cluster-key {cluster}"), 2),
        (format!("sound {both},"), 2),
        (format!("sound {both} --chain-key {cluster}"), 2),
        (format!("sound --chain-key {} --cluster-key {}", chain.to_uppercase(), &cluster[2..]), 0),
        (format!("sound {both} sound"), 0),
        (format!("wrong absent {both}"), 1),
        (format!("absent wrong {both}"), 2),
    ] {
        assert_eq!(run(&line).status.code(), Some(status), "{line}");
    }
    let printed = String::from_utf8(run(&format!("sound {both}")).stdout).unwrap();
    assert!(printed.split_once("only attests").is_some_and(|(_, attested)| attested.contains("rows")), "{printed}");
}

#[test]
#[ignore = "needs VERIFIER_PYTHON"]
fn the_python_verifier_rejects_a_large_forgery_in_little_memory() {
    let (dir, keys) = (tempfile::tempdir().unwrap(), WORLD.keys());
    std::fs::write(dir.path().join("forged"), crate::files::stuffed("[[]]", 2 << 20)).unwrap();
    let (verifier, mut capped) = (verifier(dir.path()), Command::new("sh"));
    capped.args(["-c", r#"ulimit -d 150000; exec "$0" "$@""#]).arg(verifier.get_program()).args(verifier.get_args());
    capped.args(["forged", "--chain-key", &keys.chain.to_string(), "--cluster-key", &keys.cluster[0].to_string()]);
    let output = capped.current_dir(&dir).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("signature does not match"), "{output:?}");

    let large = crate::files::large();
    for (what, file) in reformatted(&large).into_iter().chain([("unchanged".into(), large)]) {
        assert_eq!(verdicts(&file), [true; 2], "{what}");
    }
}
