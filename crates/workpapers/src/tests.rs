use crate::entry::Entry;
use crate::*;
use corvid::{Address, B256};
use ledger::{Role, User};
use reconciliation::Amount;

/// Registers whose entries have all been through their stored form.
#[derive(Default)]
struct Firm {
    registers: Registers,
    entries: u64,
}

/// "oak's" sees only that fund.
fn user(name: &str) -> User {
    let funds = name.strip_suffix("'s").map(|fund| [fund.into()].into());
    User { name: name.into(), role: Role::Analyst, funds, token_hash: B256::ZERO }
}

fn balance(fund: &str, token: u8, difference: i64) -> Finding {
    let (token, difference) = (Address::repeat_byte(token), Amount(difference.into()));
    Finding { fund: fund.into(), token, kind: "differs".into(), difference, ..Finding::default() }
}

/// A booked transaction with no hash.
fn booked(date: &str, line: u32, amount: i64) -> Finding {
    Finding { kind: "not_on_chain".into(), date: Some(date.into()), lines: vec![line], ..balance("oak", 1, amount) }
}

fn terms(compared: Compared, funds: &[&str], block: u8) -> Terms {
    Terms {
        register: "FY25".parse().unwrap(),
        compared,
        funds: funds.iter().map(|&fund| fund.into()).collect(),
        from_block: None,
        block: block.into(),
        block_hash: B256::repeat_byte(block),
        funds_version: 1,
        tokens_version: 1,
        decoder_version: 0,
        books_sha256: B256::ZERO,
        policy: None,
    }
}

fn in_short(rows: &[Row]) -> String {
    let words = |row: &Row| format!("{} {} {:?}", row.id, row.finding.difference, row.state);
    Vec::from_iter(rows.iter().map(words)).join(", ")
}

impl Firm {
    fn read<T>(&self, name: &str, read: impl FnOnce(Reader) -> T) -> T {
        read(Reader { registers: &self.registers, through: self.entries, user: &user(name) })
    }

    fn add(&mut self, by: &str, decide: impl FnOnce(Reader) -> Result<Act>) -> Result<()> {
        let (act, change) = (self.read(by, decide)?, ledger::digest(&self.entries));
        let entry = Entry { change, request: change, by: by.into(), time: Default::default(), act };
        self.entries += 1;
        self.registers.apply(self.entries, serde_json::from_slice(&serde_json::to_vec(&entry).unwrap()).unwrap());
        Ok(())
    }

    fn save(&mut self, terms: Terms, findings: &[Finding]) {
        self.add("ann", |it| it.save(terms, findings.into())).unwrap();
    }

    fn balances(&mut self, block: u8, findings: &[Finding]) {
        self.save(terms(Compared::Balances, &["oak", "elm"], block), findings);
    }

    fn explain(&mut self, by: &str, id: usize) -> Result<()> {
        self.add(by, |it| it.explain(BreakId(id), None, Explanation { note: by.into(), ..Explanation::default() }))
    }

    fn approve(&mut self, by: &str, id: usize, version: Option<u64>) -> Result<()> {
        self.add(by, |it| it.approve(BreakId(id), version))
    }

    fn sign_off(&mut self, id: usize) {
        self.explain("ann", id).and_then(|()| self.approve("bob", id, None)).unwrap();
    }

    fn page(&self, name: &str, filter: Filter, cursor: Option<&str>, limit: usize) -> Result<Page> {
        self.read(name, |it| it.page("fy25".parse().unwrap(), filter, cursor.map(|it| it.parse().unwrap()), limit))
    }

    fn list(&self, is_new: bool) -> String {
        in_short(&self.page("ann", Filter { is_new, ..Filter::default() }, None, 100).unwrap().breaks)
    }
}

#[test]
fn a_break_keeps_its_sign_off_until_its_difference_changes_or_it_goes() {
    let mut firm = Firm::default();
    firm.balances(1, &[balance("oak", 1, 10), balance("oak", 2, 20), balance("oak", 3, 30)]);
    (1..=3).for_each(|id| firm.sign_off(id));
    let moved = Finding { chain: Amount(5.into()), books: Amount(15.into()), ..balance("oak", 1, 10) };
    firm.balances(2, &[balance("elm", 1, 40), balance("oak", 2, 21), moved.clone()]);
    assert_eq!(firm.list(false), "B-1 10 Approved, B-2 21 Open, B-3 30 Cleared, B-4 40 Open");
    assert_eq!(firm.list(true), "B-2 21 Open, B-4 40 Open");
    let [kept, reopened] = [1, 2].map(|id| firm.read("ann", |it| it.row(BreakId(id))).unwrap());
    assert_eq!((kept.finding, kept.version, reopened.note, reopened.approved_by), (moved, 3, None, None));

    // Neither the old amount nor a return brings an approval back.
    firm.balances(3, &[balance("oak", 2, 20), balance("oak", 3, 30)]);
    assert_eq!(firm.list(false), "B-1 10 Cleared, B-2 20 Open, B-3 30 Open, B-4 40 Cleared");
    let saved = firm.read("ann", |it| it.saved("FY25".parse().unwrap())).unwrap().1;
    assert_eq!(saved, Saved { added: 0, reopened: 2, cleared: 2 });
}

#[test]
fn rows_of_one_day_keep_their_ids_in_any_order() {
    let (mut firm, of_oak) = (Firm::default(), || terms(Compared::Transactions, &["oak"], 1));
    firm.save(of_oak(), &[booked("05-01", 2, 7), booked("05-01", 3, 9), booked("05-01", 4, 9), booked("05-02", 5, 7)]);
    (1..=4).for_each(|id| firm.sign_off(id));
    firm.save(of_oak(), &[booked("05-02", 2, 7), booked("05-01", 3, 9), booked("05-01", 4, 7), booked("05-01", 5, 9)]);
    assert_eq!(firm.list(false), "B-1 7 Approved, B-2 9 Approved, B-3 9 Approved, B-4 7 Approved");
    firm.save(of_oak(), &[booked("05-01", 2, 1), booked("05-01", 3, 9), booked("05-03", 4, 7)]);
    assert_eq!(firm.list(false), "B-1 1 Open, B-2 9 Approved, B-3 9 Cleared, B-4 7 Cleared, B-5 7 Open");
}

#[test]
fn a_run_clears_nothing_that_it_did_not_compare() {
    let mut firm = Firm::default();
    firm.balances(1, &[balance("elm", 1, 1), balance("oak", 1, 2)]);
    firm.save(terms(Compared::Transactions, &["oak", "elm"], 1), &[]);
    firm.save(terms(Compared::Balances, &["oak"], 1), &[]);
    assert_eq!(firm.list(false), "B-1 1 Open, B-2 2 Cleared");
}

#[test]
fn only_another_person_approves_and_only_what_they_read() {
    let mut firm = Firm::default();
    firm.balances(1, &[balance("oak", 1, 1)]);
    assert!(matches!(firm.approve("bob", 1, None), Err(Error::Conflict(_))));
    firm.explain("ann", 1).unwrap();
    assert!(matches!(firm.approve("ANN", 1, None), Err(Error::Forbidden(_))));
    firm.explain("ann", 1).unwrap();
    assert!(matches!(firm.approve("bob", 1, Some(2)), Err(Error::Conflict(_))));
    firm.approve("bob", 1, Some(3)).unwrap();
    assert!(matches!(firm.approve("cy", 1, None), Err(Error::Conflict(_))));
    firm.explain("bob", 1).unwrap();
    assert_eq!(firm.list(false), "B-1 1 Explained");
    firm.balances(1, &[]);
    assert!(matches!(firm.approve("ann", 1, None), Err(Error::Conflict(_))));
    let steps = Vec::from_iter(firm.read("ann", |it| it.history(BreakId(1))).unwrap().iter().map(|it| it.step));
    assert_eq!(steps, ["found", "explained", "explained", "approved", "explained", "cleared"]);
}

#[test]
fn a_limited_user_learns_nothing_of_other_funds() {
    let mut firm = Firm::default();
    firm.balances(1, &[balance("elm", 1, 1), balance("oak", 1, 2)]);
    firm.save(terms(Compared::Balances, &["elm"], 2), &[balance("elm", 1, 3)]);
    let page = firm.page("oak's", Filter { is_new: true, ..Filter::default() }, None, 9).unwrap();
    assert_eq!((in_short(&page.breaks).as_str(), page.last_run.block), ("B-2 2 Open", 1));
    let registers = firm.read("oak's", |it| it.registers());
    assert_eq!((registers[0].runs, registers[0].open), (1, 1));
    assert_eq!(in_short(&firm.read("oak's", |it| it.schedule(B256::repeat_byte(1), |_| true)).breaks), "B-2 2 Open");
    assert!(matches!(firm.explain("oak's", 1), Err(Error::NotFound(_))));
    assert!(matches!(firm.page("yew's", Filter::default(), None, 9), Err(Error::NotFound(_))));
    let of_elm = terms(Compared::Balances, &["elm"], 3);
    assert!(matches!(firm.add("oak's", |it| it.save(of_elm, Vec::new())), Err(Error::Forbidden(_))));
}

#[test]
fn later_pages_have_the_entries_of_the_first() {
    let (mut firm, open) = (Firm::default(), Filter { state: Some(State::Open), ..Filter::default() });
    firm.balances(1, &[1, 2, 3].map(|token| balance("oak", token, 1)));
    let next = firm.page("ann", open, None, 2).unwrap().next;
    firm.balances(2, &[balance("oak", 4, 1)]);
    let second = firm.page("ann", open, next.as_deref(), 2).unwrap();
    assert_eq!((in_short(&second.breaks).as_str(), second.next), ("B-3 1 Open", None));
}

#[test]
fn a_schedule_has_the_breaks_of_its_block_whatever_other_runs_find() {
    let mut firm = Firm::default();
    firm.balances(1, &[1, 2, 3, 4].map(|token| balance("oak", token, 1)));
    firm.balances(1, &[1, 2, 3].map(|token| balance("oak", token, 1)));
    firm.balances(2, &[balance("oak", 1, 1), balance("oak", 2, 5), balance("oak", 5, 1)]);
    (1..=2).for_each(|id| firm.sign_off(id));
    let schedule = firm.read("ann", |it| it.schedule(B256::repeat_byte(1), |fund| fund == "oak"));
    assert_eq!(in_short(&schedule.breaks), "B-1 1 Approved, B-2 1 Open, B-3 1 Open, B-4 1 Cleared");
    assert_eq!(schedule.runs.len(), 2);
    assert!(firm.read("ann", |it| it.schedule(B256::repeat_byte(1), |fund| fund == "yew")).runs.is_empty());
}

#[test]
fn the_stored_form_of_entries_is_read() {
    let (mut registers, lines) = (Registers::default(), include_str!("tests/entries.jsonl").lines());
    (1..).zip(lines).for_each(|(number, line)| registers.apply(number, serde_json::from_str(line).unwrap()));
    let row = Firm { registers, entries: 3 }.read("ann", |it| it.row(BreakId(1))).unwrap();
    assert_eq!((row.explained_by.unwrap(), row.approved_by.unwrap()), ("ann".into(), "bob".into()));
    assert_eq!((row.events[0].to_string(), &*row.files[0].name), ("167/0/2".into(), "advice.pdf"));
}
