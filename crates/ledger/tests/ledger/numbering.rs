//! A version's number names one content, or none, in every ledger that descends from one backup.

use crate::fixture::Fixture;
use corvid::{Address, B256};
use jiff::Timestamp;
use ledger::{
    Abi, Command, DecoderVersion, FundsVersion, Genesis, Outcome, State, Token, TokenRule, TokensVersion,
    stored::Versioned,
};

const NOON: u64 = 1_800_000_000_000;

/// Makes a version of each registry, and gives their common number and their digests.
fn change_all(ledger: &mut Fixture, name: &str) -> (u64, [Option<B256>; 3]) {
    let token = Token { symbol: name.into(), decimals: 0, rule: TokenRule::Standard };
    let commands = [
        Command::ImportFunds([(name.into(), Vec::new())].into()),
        Command::ImportTokens(vec![(Address::ZERO, token)]),
        Command::AddAbi(Abi { name: name.into(), json: name.into() }),
    ];
    let outcomes = commands.map(|command| ledger.run(command).unwrap());
    let [Outcome::Funds(funds), Outcome::Tokens(tokens), Outcome::Decoder(decoder)] = outcomes else { panic!() };
    assert_eq!([tokens.0, decoder.0], [funds.0; 2]);
    (funds.0, digests(&ledger.state, funds.0))
}

fn digests(State { funds, tokens, decoders, .. }: &State, number: u64) -> [Option<B256>; 3] {
    [
        funds.has(FundsVersion(number)).then(|| funds.digest(FundsVersion(number))),
        tokens.has(TokensVersion(number)).then(|| tokens.digest(TokensVersion(number))),
        decoders.has(DecoderVersion(number)).then(|| decoders.digest(DecoderVersion(number))),
    ]
}

/// By way of a backup's bytes.
fn restored(backup: &Genesis, at: u64) -> Fixture {
    let backup = postcard::from_bytes(&postcard::to_stdvec(backup).unwrap()).unwrap();
    Fixture::founded(Genesis { restored: Some(Timestamp::from_millisecond(at as i64).unwrap()), ..backup })
}

#[test]
fn a_restored_ledger_gives_no_lost_versions_number_to_other_content() {
    let mut old = Fixture::new();
    let oak = change_all(&mut old, "oak");
    let backup = old.state.genesis().unwrap();
    let lost = change_all(&mut old, "ash");

    let (mut first, mut twin) = (restored(&backup, NOON), restored(&backup, NOON + 1000));
    let (elm, yew) = (change_all(&mut first, "elm"), change_all(&mut twin, "yew"));
    let backup = first.state.genesis().unwrap();
    let lost_later = change_all(&mut first, "fir");
    let mut second = restored(&backup, NOON + 2000);
    second.run(Command::AcceptLoss(NOON + 3000)).unwrap();
    let bay = change_all(&mut second, "bay");
    second.run(Command::AcceptLoss(NOON + 3000)).unwrap();
    let box_tree = change_all(&mut second, "box");
    let numbers = [oak, lost, elm, lost_later, yew, bay, box_tree].map(|(number, _)| number);
    assert_eq!(numbers, [1, 2, NOON, NOON + 1, NOON + 1000, NOON + 3000, NOON + 3001]);

    let snapshot = Versioned::decode(&postcard::to_stdvec(&Versioned::from(second.state.clone())).unwrap()).unwrap();
    let state = snapshot.current().unwrap();
    assert_eq!(*state, second.state);
    for (number, given) in [oak, elm, bay, box_tree] {
        assert!(digests(state, number) == given && !given.contains(&None), "{number}");
    }
    for number in [lost.0, 3, NOON - 1, lost_later.0, yew.0, NOON + 2000, NOON + 3002, u64::MAX] {
        assert_eq!(digests(state, number), [None; 3], "{number}");
    }
    assert_eq!(Vec::from_iter(state.funds.names(FundsVersion(NOON)).map(|(name, _)| name)), ["elm", "oak"]);
    assert_eq!(Vec::from_iter(state.decoders.abis(DecoderVersion(NOON)).map(|abi| &abi.name)), ["oak", "elm"]);
    assert_eq!(Vec::from_iter(state.decoders.history().map(|it| it.0.0)), [1, NOON, bay.0, box_tree.0]);
}

#[test]
fn a_restore_from_the_record_keeps_every_version_and_skips_none_whatever_its_clock_says() {
    let mut first = restored(&Fixture::new().state.genesis().unwrap(), NOON);
    let given = ["oak", "ash"].map(|name| change_all(&mut first, name));
    let behind = Timestamp::from_millisecond(NOON as i64 - 3_600_000).unwrap();
    for restored in [behind, Timestamp::MAX].map(Some) {
        let genesis = Genesis { restored, ..first.state.genesis().unwrap() };
        let state = first.state.successor(1, 2, genesis).unwrap();
        assert!(state.revision > first.state.revision);
        let mut second = Fixture { state, ..first.clone() };
        second.run(Command::ImportFunds([("elm".into(), Vec::new())].into())).unwrap();
        second.record();
        assert_eq!(second.state.funds.version, FundsVersion(NOON + 2));
        given.iter().for_each(|&(number, content)| assert_eq!(digests(&second.state, number), content));
    }
}

#[test]
fn no_lost_versions_number_is_used_again_if_the_clock_is_behind_an_earlier_restores() {
    const HOUR: u64 = 3_600_000;
    let mut first = restored(&Fixture::new().state.genesis().unwrap(), NOON);
    let (oak, content) = change_all(&mut first, "oak");
    let (backup, mut kept) = (first.state.genesis().unwrap(), first.clone());
    kept.run(Command::AcceptLoss(NOON - 3 * HOUR)).unwrap();
    let ledgers = [first, restored(&backup, NOON - HOUR), restored(&backup, NOON - 2 * HOUR), kept];
    let numbers = ledgers.map(|mut ledger| {
        assert_eq!(digests(&ledger.state, oak), content);
        change_all(&mut ledger, "ash").0
    });
    assert_eq!(std::collections::BTreeSet::from(numbers).len(), numbers.len(), "{numbers:?}");
}
