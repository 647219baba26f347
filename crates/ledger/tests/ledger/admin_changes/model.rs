//! Several admins, with repeats, late requests and a slow record, against a ledger that takes their wishes one at a time.

use super::{many_rows, period};
use crate::fixture::{Fixture, NODES};
use corvid::{Address, B256};
use ledger::{
    Abi, Access, AdminChange, Basis, ChangeId, Command, Ownership, Refusal, Revision, Rights, Role, SessionChange,
    SigningSecret, State, Subject, Token, TokenRule, User, Version,
};
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use std::sync::Arc;

/// Nobody removes the first.
const ADMINS: [&str; 3] = ["root", "ann", "bob"];

/// What an admin wants. Most wishes are turned into a command by reading a view.
#[derive(Clone, Copy, Debug)]
enum Kind {
    AddWallet,
    AddManyWallets,
    ReplaceBothFunds,
    RemoveFund,
    AddToSymbol,
    AddAbi,
    ClosePeriod,
    RotateKey,
    GrantFund,
    AddAdmin,
    RemoveAdmin,
    AddGroup,
    Drain,
}

#[derive(Clone, Debug)]
struct Wish {
    kind: Kind,
    /// Which of two funds, users and so on.
    target: u8,
    /// No other wish has it.
    number: u8,
    admin: &'static str,
    named: Revision,
}

#[derive(Clone, Debug)]
enum Step {
    /// An admin takes the revision, and a node reads a view for the first attempt.
    Wish(Kind, u8, &'static str),
    /// A node reads a view for another attempt, which may name a new revision.
    Repeat(Index, bool),
    /// An attempt that is on its way is committed.
    Arrive(Index),
    Cut,
    Recorded,
    /// A new generation begins, from a record that has everything.
    Begin,
}

fn admin(name: &str) -> User {
    User { name: name.into(), role: Role::Admin, funds: None, token_hash: User::hash_token(name) }
}

impl Wish {
    /// What a node makes of it: the subjects, the command, and the versions that must be the newest.
    fn plan(&self, view: &State) -> (Vec<Subject>, Command, Vec<Version>) {
        let (name, own) = (format!("t{}", self.target), self.number.to_string());
        let row = Ownership { wallet: Address::repeat_byte(self.number), from_block: 0, to_block: None };
        let adding = |rows: Vec<Ownership>| {
            let known = view.funds.get(&name, view.funds.version).unwrap_or_default().1;
            (Subject::Fund(name.clone()), Command::ImportFunds([(name.clone(), [&known, &rows[..]].concat())].into()))
        };
        let colleague = ADMINS[usize::from(self.target) + 1];
        let (subject, command) = match self.kind {
            Kind::AddWallet => adding(vec![row]),
            Kind::AddManyWallets => adding(many_rows()),
            Kind::ReplaceBothFunds => {
                let funds = ["t0", "t1"].map(String::from);
                let import = Command::ImportFunds(funds.clone().map(|fund| (fund, vec![row])).into());
                return (funds.map(Subject::Fund).into(), import, Vec::new());
            }
            Kind::RemoveFund => (Subject::Fund(name.clone()), Command::RemoveFund(name)),
            Kind::AddToSymbol => {
                let known = view.tokens.get(&Address::ZERO, view.tokens.version).map_or("", |token| &token.symbol);
                let symbol = if known.split(' ').any(|it| it == own) { known.into() } else { format!("{known} {own}") };
                let token = Token { symbol, decimals: 0, rule: TokenRule::Standard };
                (Subject::Tokens, Command::ImportTokens(vec![(Address::ZERO, token)]))
            }
            Kind::AddAbi => {
                let name = format!("after {}", view.decoders.newest());
                (Subject::Abis, Command::AddAbi(Abi { name, json: own.into() }))
            }
            Kind::ClosePeriod => {
                let (period, newest) = period(&name, view);
                return (vec![Subject::period(period.name)], Command::ClosePeriod(period.into()), newest);
            }
            Kind::RotateKey => {
                let public = B256::left_padding_from(&[1, self.number]);
                (Subject::SigningKey, Command::RotateSigningKey { secret: SigningSecret::Plain(public), public })
            }
            Kind::GrantFund => {
                let mut funds = view.access.users.get(&name).and_then(|user| user.funds.clone()).unwrap_or_default();
                funds.insert(own);
                (
                    Subject::user(&name),
                    Command::PutUser(User { role: Role::Analyst, funds: Some(funds), ..admin(&name) }),
                )
            }
            Kind::AddAdmin => (Subject::user(colleague), Command::PutUser(admin(colleague))),
            Kind::RemoveAdmin => (Subject::user(colleague), Command::RemoveUser(colleague.into())),
            Kind::AddGroup => {
                let mut settings = view.access.sign_in.clone().unwrap_or_default();
                Arc::make_mut(&mut settings).groups.insert(own, Rights { role: Role::Analyst, funds: None });
                (Subject::SignIn, Command::Sessions(SessionChange::Configure(Some(settings))))
            }
            Kind::Drain => {
                let node = NODES[usize::from(self.target)];
                let draining = self.number.is_multiple_of(2);
                (Subject::Node(node.into()), Command::SetDraining { node: node.into(), draining })
            }
        };
        (vec![subject], command, Vec::new())
    }
}

struct Trial {
    ledger: Fixture,
    /// It has no record, and is given each wish once, when that is first committed.
    serial: Fixture,
    wishes: Vec<Wish>,
    on_their_way: Vec<(Wish, Command)>,
    /// Each wish's number, and the ID of the request.
    committed: Vec<(u8, u128)>,
}

impl Trial {
    fn new() -> Self {
        let (mut ledger, mut serial) = (Fixture::recording(), Fixture::new());
        for command in ADMINS.map(admin).map(Command::PutUser) {
            ledger.run(command.clone()).and(serial.run(command)).unwrap();
        }
        ledger.record();
        Self { ledger, serial, wishes: Vec::new(), on_their_way: Vec::new(), committed: Vec::new() }
    }

    fn take(&mut self, step: Step) {
        let now = self.ledger.state.revision;
        match step {
            Step::Wish(kind, target, admin) => {
                let wish = Wish { kind, target, number: self.wishes.len().try_into().unwrap(), admin, named: now };
                self.wishes.push(wish.clone());
                self.attempt(wish);
            }
            Step::Repeat(nth, is_renewed) if !self.wishes.is_empty() => {
                let wish = nth.get(&self.wishes[self.wishes.len().saturating_sub(3)..]).clone();
                self.attempt(Wish { named: if is_renewed { now } else { wish.named }, ..wish });
            }
            Step::Arrive(nth) if !self.on_their_way.is_empty() => _ = self.arrive(nth.index(self.on_their_way.len())),
            Step::Cut if self.ledger.state.record.cuts().next().is_none() => _ = self.ledger.cut(),
            Step::Recorded => {
                let cut = self.ledger.state.record.cuts().next();
                cut.into_iter().for_each(|cut| self.ledger.recorded(cut));
            }
            Step::Begin => self.ledger.begin(),
            _ => {}
        }
    }

    fn attempt(&mut self, wish: Wish) {
        let (subjects, command, newest) = wish.plan(&self.ledger.state);
        let (parts, command) = command.in_parts();
        parts.for_each(|part| _ = self.ledger.run(part).unwrap());
        let (id, request) = (Some(ChangeId(wish.number.into())), Some(B256::repeat_byte(wish.number)));
        let basis = Basis { id, token_hash: Some(admin(wish.admin).token_hash), newest, request };
        let change = AdminChange { admin: wish.admin.into(), checked_at: wish.named, subjects, command, basis };
        self.on_their_way.push((wish, Command::Admin(change.into())));
    }

    fn arrive(&mut self, nth: usize) -> Result<(), Refusal> {
        let ((wish, command), id) = (self.on_their_way.remove(nth), u128::from(self.ledger.state.revision.0) + 1);
        self.ledger.run(command)?;
        assert!(self.serial.state.access.users.contains_key(wish.admin), "{wish:?} is a removed admin's");
        if self.committed.iter().all(|(number, _)| *number != wish.number) {
            self.serial.run(wish.plan(&self.serial.state).1).unwrap();
        }
        self.committed.push((wish.number, id));
        Ok(())
    }

    fn assert_serial(&self) {
        let (state, serial) = (&self.ledger.state, &self.serial.state);
        for &(number, id) in &self.committed {
            assert!(matches!(state.recorded_result(id), Some(Ok(_))), "wish {number} was committed, and is not made");
        }
        for Wish { number, .. } in &self.wishes {
            let is_made = state.receipt(ChangeId((*number).into())).is_some_and(|receipt| state.is_recorded(receipt));
            assert_eq!(is_made, self.committed.iter().any(|it| it.0 == *number), "the receipt of wish {number}");
        }
        assert!(state.funds == serial.funds, "the funds differ");
        // The serial ledger is given bare commands, which do not say who makes a token.
        let access = Access { people: serial.access.people.clone(), ..state.access.clone() };
        assert_eq!((&state.tokens, &state.periods, &access), (&serial.tokens, &serial.periods, &serial.access));
        assert!(state.decoders.history().eq(serial.decoders.history()));
        assert!(state.nodes.iter().map(|it| it.draining).eq(serial.nodes.iter().map(|it| it.draining)));
    }
}

/// Each run has few kinds of wish, so that they meet often.
fn steps() -> impl Strategy<Value = Vec<Step>> {
    use Kind::*;
    let kinds = vec![
        AddWallet,
        ReplaceBothFunds,
        RemoveFund,
        AddToSymbol,
        AddAbi,
        ClosePeriod,
        RotateKey,
        GrantFund,
        AddAdmin,
        RemoveAdmin,
        AddGroup,
        Drain,
    ];
    let chosen = prop_oneof![
        60 => prop::sample::subsequence(kinds, 1..5),
        1 => Just(vec![AddManyWallets, ReplaceBothFunds]),
    ];
    chosen.prop_flat_map(|kinds| {
        let wish = (prop::sample::select(kinds), 0..2u8, prop::sample::select(&ADMINS[..]));
        let step = prop_oneof![
            12 => wish.prop_map(|(kind, target, admin)| Step::Wish(kind, target, admin)),
            8 => any::<(Index, bool)>().prop_map(|(nth, is_renewed)| Step::Repeat(nth, is_renewed)),
            30 => any::<Index>().prop_map(Step::Arrive),
            15 => Just(Step::Cut),
            8 => Just(Step::Recorded),
            1 => Just(Step::Begin),
        ];
        prop::collection::vec(step, 0..250)
    })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), max_shrink_time: 10_000, ..ProptestConfig::with_cases(500) })]

    #[test]
    fn admins_changes_behave_as_if_they_were_made_one_at_a_time(steps in steps()) {
        let mut trial = Trial::new();
        for step in steps {
            trial.take(step);
            if trial.ledger.state.record.waiting_changes() == 0 {
                trial.assert_serial();
            }
        }
        // Nothing stays shut: each subject takes one more change.
        for Wish { kind, target, .. } in Vec::from_iter(trial.wishes.iter().rev().take(4).cloned()) {
            trial.ledger.record();
            trial.take(Step::Wish(kind, target, ADMINS[0]));
            let outcome = trial.arrive(trial.on_their_way.len() - 1);
            prop_assert!(matches!(outcome, Ok(()) | Err(Refusal::Invalid(_))), "{kind:?}: {outcome:?}");
        }
        trial.ledger.record();
        trial.assert_serial();
    }
}
