mod losses;
mod memory;
mod unknown;

use crate::entry::Entry;
use crate::holes::Hole;
use crate::reach::Disputes;
use crate::*;
use corvid::{Address, B256};
use ledger::{PeriodName, Role, User};
use reconciliation::Amount;
use std::collections::BTreeSet;

/// Registers whose entries have all been through their stored form.
#[derive(Default)]
struct Firm {
    registers: Registers,
    lines: Vec<Vec<u8>>,
    periods: Vec<Closed>,
    last_break: usize,
    disputed_from: Option<u64>,
    resolved: Vec<u64>,
    restored: Option<jiff::Timestamp>,
    /// Each entry that is lost, and the one that gave it up.
    lost: std::collections::BTreeMap<u64, Option<u64>>,
    /// As 0.7.0 did.
    drops_after_holes: bool,
    went_back: Option<ledger::workpapers::WentBack>,
}

/// A run that says the same of every break.
impl Witness for Fate {
    fn had_same_wallets(&self, _: &str, _: &Basis) -> bool {
        true
    }

    fn testify(&self, _: &Finding) -> Fate {
        *self
    }
}

/// "oak's" sees only that fund.
pub(crate) fn user(name: &str) -> User {
    let funds = name.strip_suffix("'s").map(|fund| [fund.into()].into());
    User { name: name.into(), role: Role::Analyst, funds, token_hash: B256::ZERO }
}

pub(crate) fn balance(fund: &str, token: u8, difference: i64) -> Finding {
    let (token, difference) = (Address::repeat_byte(token), Amount(difference.into()));
    Finding { fund: fund.into(), token, kind: "differs".into(), difference, ..Finding::default() }
}

/// So many breaks of one token's items.
pub(crate) fn items(count: u64) -> Vec<Finding> {
    let id = |nth: u64| Box::new(nth.to_string().parse().unwrap());
    Vec::from_iter((0..count).map(|nth| Finding { token_id: Some(id(nth)), ..balance("oak", 1, 1) }))
}

/// A booked transaction with no hash.
fn booked(date: &str, line: u32, amount: i64) -> Finding {
    Finding { kind: "not_on_chain".into(), date: Some(date.into()), lines: vec![line], ..balance("oak", 1, amount) }
}

fn name(text: &str) -> PeriodName {
    text.parse().unwrap()
}

fn names(funds: &[&str]) -> BTreeSet<String> {
    funds.iter().map(|&fund| fund.into()).collect()
}

fn basis(first: u8, last: u8) -> Basis {
    Basis {
        block: last.into(),
        block_hash: B256::repeat_byte(last),
        compared: Compared::Transactions,
        from_block: Some(first.into()),
        cut_offs_ms: [None; 2],
        funds_version: 1,
        tokens_version: 1,
        decoder_version: 0,
    }
}

/// A block's time is its number.
fn terms_of(basis: Basis, funds: &[&str]) -> Terms {
    Terms {
        register: name("FY25"),
        basis,
        funds: funds.iter().collect(),
        booked_ms: basis.from_block.map(|first| first..=basis.block),
        until_block: None,
        is_final: true,
        books_sha256: B256::ZERO,
        policy: None,
        method: Method::default(),
        by_wallet: Default::default(),
        set_aside: Default::default(),
        is_material_in_aggregate: false,
        small_values: Default::default(),
        cancelled_rounding: Default::default(),
        warnings: Default::default(),
        resolved_disputes: None,
    }
}

pub(crate) fn terms(compared: Compared, funds: &[&str], block: u8) -> Terms {
    let basis = basis(0, block);
    terms_of(if compared == Compared::Balances { basis.of_balances() } else { basis }, funds)
}

fn unrecorded(block: u64, amount: i64) -> Finding {
    Finding { kind: "unrecorded".into(), block: Some(block), ..balance("oak", 1, amount) }
}

pub(crate) fn named(id: usize, period: Option<&str>, version: Option<u64>) -> Named {
    Named { id: BreakId(id), period: period.map(name), version }
}

fn in_short(rows: &[Row]) -> String {
    let words = |row: &Row| format!("{} {} {:?}", row.id, row.finding.difference, row.state);
    Vec::from_iter(rows.iter().map(words)).join(", ")
}

impl Firm {
    fn read<T>(&self, name: &str, read: impl FnOnce(Reader) -> T) -> T {
        let (Self { registers, periods, last_break, .. }, through) = (self, self.lines.len() as u64);
        let (user, disputes) =
            (&user(name), Disputes { from: self.disputed_from, resolved: &self.resolved, restored: self.restored });
        read(Reader {
            registers,
            through,
            user,
            access: &Default::default(),
            periods,
            last_break: *last_break,
            went_back: self.went_back,
            disputes,
        })
    }

    fn add(&mut self, by: &str, decide: impl FnOnce(Reader) -> Result<Act>) -> Result<()> {
        let (act, change) = (self.read(by, decide)?, ledger::digest(&self.lines.len()));
        let entry = Entry { change, request: change, by: by.into(), holder: None, time: Default::default(), act };
        self.lines.push(serde_json::to_vec(&entry).unwrap());
        self.registers.apply(self.lines.len() as u64, serde_json::from_slice(self.lines.last().unwrap()).unwrap());
        self.last_break = self.last_break.max(self.registers.breaks.keys().last().map_or(0, |id| id.0));
        Ok(())
    }

    /// Reads all entries again, apart from this one and those that were lost before.
    fn lose(&mut self, lost: u64, given_up_by: Option<u64>) {
        self.lost.insert(lost, given_up_by);
        self.registers = Registers::default();
        for (number, line) in (1..).zip(&self.lines) {
            let entry: Entry = serde_json::from_slice(line).unwrap();
            let Some(&given_up_by) = self.lost.get(&number) else {
                self.registers.apply(number, entry);
                continue;
            };
            let (topics, salvages) = (entry.act.topics(), !self.drops_after_holes);
            self.registers.holes.0.push(Hole { before: number - 1, last: number, topics, given_up_by, salvages });
        }
    }

    fn close(&mut self, period: &str, basis: Basis) {
        self.periods.push(Closed { name: name(period), basis });
    }

    fn package(&self, period: &str) -> String {
        in_short(&self.read("ann", |it| it.schedule(name(period), &names(&["oak"]))).unwrap().breaks)
    }

    fn sign_off_in(&mut self, period: &str, id: usize) {
        let explanation = Explanation { note: period.into(), ..Explanation::default() };
        self.add("ann", |it| it.explain(named(id, Some(period), None), explanation)).unwrap();
        self.add("bob", |it| it.approve(named(id, Some(period), None))).unwrap();
    }

    /// Each time the books are others, and what it does not find agrees exactly.
    fn save(&mut self, terms: Terms, findings: &[Finding]) {
        self.save_as(Terms { books_sha256: ledger::digest(&self.lines.len()), ..terms }, findings, Fate::Cleared);
    }

    fn save_as(&mut self, terms: Terms, findings: &[Finding], witness: Fate) {
        self.add("ann", |it| it.save(terms, findings.into(), &witness)).unwrap();
    }

    fn balances(&mut self, block: u8, findings: &[Finding]) {
        self.save(terms(Compared::Balances, &["oak", "elm"], block), findings);
    }

    fn explain(&mut self, by: &str, id: usize) -> Result<()> {
        self.add(by, |it| it.explain(named(id, None, None), Explanation { note: by.into(), ..Explanation::default() }))
    }

    fn approve(&mut self, by: &str, id: usize, version: Option<u64>) -> Result<()> {
        self.add(by, |it| it.approve(named(id, None, version)))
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
    let [kept, reopened] = [1, 2].map(|id| firm.read("ann", |it| it.row(BreakId(id), None)).unwrap());
    assert_eq!((kept.finding, kept.version, reopened.note, reopened.approved_by), (moved, 3, None, None));

    // Neither the old amount nor a return brings an approval back.
    firm.balances(3, &[balance("oak", 2, 20), balance("oak", 3, 30)]);
    assert_eq!(firm.list(false), "B-1 10 Cleared, B-2 20 Open, B-3 30 Open, B-4 40 Cleared");
    let saved = firm.read("ann", |it| it.saved("FY25".parse().unwrap())).unwrap().counts;
    assert_eq!(saved, Saved { added: 0, reopened: 2, cleared: 2, set_aside: 0 });
}

#[test]
fn rows_of_one_day_keep_their_ids_in_any_order() {
    let (mut firm, of_oak) = (Firm::default(), || terms(Compared::Transactions, &["oak"], 1));
    firm.save(of_oak(), &[booked("05-01", 2, 7), booked("05-01", 3, 9), booked("05-01", 4, 9), booked("05-02", 5, 7)]);
    (1..=4).for_each(|id| firm.sign_off(id));
    firm.save(of_oak(), &[booked("05-02", 2, 7), booked("05-01", 3, 9), booked("05-01", 4, 7), booked("05-01", 5, 9)]);
    assert_eq!(firm.list(false), "B-1 7 Approved, B-2 9 Approved, B-3 9 Approved, B-4 7 Approved");
    firm.save(of_oak(), &[booked("05-01", 2, 1), booked("05-01", 3, 9), booked("05-03", 4, 7)]);
    assert_eq!(firm.list(false), "B-1 1 Open, B-2 9 Open, B-3 9 Cleared, B-4 7 Cleared, B-5 7 Open");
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
    firm.close("Q1", basis(0, 1));
    firm.save(terms(Compared::Balances, &["elm"], 2), &[balance("elm", 1, 3)]);
    let page = firm.page("oak's", Filter { is_new: true, ..Filter::default() }, None, 9).unwrap();
    assert_eq!((in_short(&page.breaks).as_str(), page.last_run.basis.block), ("B-2 2 Open", 1));
    let registers = firm.read("oak's", |it| it.registers()).unwrap();
    assert_eq!((registers[0].runs, registers[0].open), (1, 1));
    let rows = firm.read("oak's", |it| it.scan(None, Some(name("Q1")), None).unwrap().0);
    assert_eq!(in_short(&rows), "B-2 2 Open");
    assert!(matches!(firm.explain("oak's", 1), Err(Error::NotFound(_))));
    assert!(matches!(firm.page("yew's", Filter::default(), None, 9), Err(Error::NotFound(_))));
    let of_elm = terms(Compared::Balances, &["elm"], 3);
    assert!(matches!(firm.add("oak's", |it| it.save(of_elm, Vec::new(), &Fate::Cleared)), Err(Error::Forbidden(_))));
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
fn a_package_has_the_breaks_of_its_own_runs_whatever_others_find_and_whatever_is_said_there() {
    let mut firm = Firm::default();
    firm.close("FY", basis(0, 1));
    firm.balances(1, &[1, 2, 3, 4].map(|token| balance("oak", token, 1)));
    firm.balances(1, &[1, 2, 3].map(|token| balance("oak", token, 1)));
    firm.sign_off(3);
    firm.balances(2, &[balance("oak", 1, 1), balance("oak", 2, 5), balance("oak", 5, 1)]);
    (1..=2).for_each(|id| firm.sign_off(id));
    assert_eq!(firm.package("FY"), "B-1 1 Open, B-2 1 Open, B-3 1 Approved, B-4 1 Cleared");
    firm.sign_off_in("FY", 2);
    let nightly = "B-1 1 Approved, B-2 5 Approved, B-3 1 Cleared, B-4 1 Cleared, B-5 1 Open";
    assert_eq!(firm.list(false), nightly);

    // Neither undoes the other's sign-off, and the night's old breaks are not new.
    firm.balances(1, &[1, 2, 3].map(|token| balance("oak", token, 1)));
    assert_eq!(firm.package("FY"), "B-1 1 Open, B-2 1 Approved, B-3 1 Approved, B-4 1 Cleared");
    assert_eq!(firm.list(false), "B-1 1 Open, B-2 1 Approved, B-3 1 Approved, B-4 1 Cleared, B-5 1 Open");
    firm.balances(3, &[balance("oak", 1, 1), balance("oak", 2, 5), balance("oak", 5, 1)]);
    assert_eq!((firm.list(false), firm.list(true)), (nightly.into(), String::new()));
    let of_yew = firm.read("ann", |it| it.schedule(name("FY"), &names(&["yew"]))).unwrap();
    assert_eq!((of_yew.runs.len(), of_yew.last_runs.len()), (0, 0));
}

#[test]
fn a_period_takes_over_no_sign_off_even_if_it_is_closed_after_its_run() {
    let mut firm = Firm::default();
    firm.balances(1, &[balance("oak", 1, 1), balance("oak", 2, 2)]);
    (1..=2).for_each(|id| firm.sign_off(id));
    firm.balances(2, &[balance("oak", 1, 1), balance("oak", 2, 2)]);
    firm.sign_off(2);
    firm.close("FY", basis(0, 2));
    assert_eq!([firm.package("FY"), firm.list(false)], ["B-1 1 Open, B-2 2 Approved"; 2]);
    assert!(matches!(firm.approve("cy", 1, None), Err(Error::Conflict(why)) if why.contains("no explanation")));
}

#[test]
fn other_versions_blocks_or_cut_offs_are_another_basis() {
    let year = basis(0, 9);
    let others = [
        Basis { funds_version: 2, ..year },
        Basis { tokens_version: 2, ..year },
        Basis { decoder_version: 2, ..year },
        Basis { block_hash: B256::ZERO, ..year },
        Basis { cut_offs_ms: [None, Some(9)], ..year },
        basis(3, 9),
    ];
    for other in others {
        let mut firm = Firm::default();
        firm.close("FY", year);
        firm.close("other", other);
        firm.save(terms_of(year, &["oak"]), &[unrecorded(5, 1)]);
        firm.save(terms_of(other, &["oak"]), &[unrecorded(6, 2)]);
        assert_eq!([firm.package("FY"), firm.package("other")], ["B-1 1 Open", "B-2 2 Open"]);
    }
}

#[test]
fn a_run_of_transactions_clears_only_what_lies_within_it() {
    let (mut firm, row) =
        (Firm::default(), |ms, amount| Finding { booked_ms: Some(ms), date: None, ..booked("", 1, amount) });
    let edge = Finding { kind: "wrong_period".into(), booked_ms: Some(5), ..unrecorded(6, 5) };
    firm.save(terms_of(basis(0, 5), &["oak"]), &[unrecorded(1, 1), unrecorded(4, 2), edge, row(1, 3), row(4, 4)]);
    firm.save(terms_of(basis(3, 9), &["oak"]), &[row(8, 3)]);
    assert_eq!(firm.list(false), "B-1 1 Open, B-2 2 Cleared, B-3 5 Open, B-4 3 Open, B-5 4 SetAside, B-6 3 Open");
    firm.sign_off(1);
    firm.save(terms_of(basis(0, 10), &["oak"]), &[unrecorded(1, 1)]);
    let all = "B-1 1 Approved, B-2 2 Cleared, B-3 5 SetAside, B-4 3 Cleared, B-5 4 Cleared, B-6 3 Cleared";
    assert_eq!((firm.list(false), firm.list(true)), (all.into(), String::new()));
}

#[test]
fn a_row_with_no_movement_is_cleared_only_by_a_run_of_all_the_period_in_which_it_was_found() {
    let mut firm = Firm::default();
    firm.save(terms_of(basis(0, 12), &["oak"]), &[Finding { booked_ms: Some(2), ..booked("02-01", 1, 7) }]);
    for (last, state) in [(3, "B-1 7 SetAside"), (13, "B-1 7 Cleared")] {
        firm.save(terms_of(basis(0, last), &["oak"]), &[]);
        assert_eq!(firm.list(false), state);
    }
}

#[test]
fn the_new_breaks_of_a_fund_are_those_of_its_own_last_run() {
    let mut firm = Firm::default();
    firm.save(terms(Compared::Balances, &["oak"], 1), &[balance("oak", 1, 1)]);
    firm.save(terms(Compared::Balances, &["elm"], 1), &[]);
    let new = |fund| firm.page("ann", Filter { is_new: true, fund: Some(fund), ..Filter::default() }, None, 9);
    assert_eq!(in_short(&new("oak").unwrap().breaks), "B-1 1 Open");
    assert!(matches!(new("yew"), Err(Error::NotFound(_))));
}

#[test]
fn a_lost_entry_stops_only_its_register_and_its_packages_until_it_is_given_up() {
    let (mut firm, of_elm) =
        (Firm::default(), || Terms { register: name("elm"), ..terms(Compared::Balances, &["elm"], 2) });
    (1..=3).for_each(|block| firm.close(&format!("Q{block}"), basis(0, block)));
    let of_oak = |block| terms(Compared::Balances, &["oak"], block);
    firm.save(of_oak(1), &[balance("oak", 1, 1)]);
    firm.save(of_oak(2), &[balance("oak", 2, 2)]);
    firm.save(of_elm(), &[balance("elm", 1, 3)]);
    firm.save(of_oak(3), &[balance("oak", 2, 2)]);
    firm.sign_off(2);
    firm.lose(2, None);
    let schedule = |firm: &Firm, period, fund| firm.read("ann", |it| it.schedule(name(period), &names(&[fund])));
    assert!(["Q2", "Q3"].iter().all(|it| matches!(schedule(&firm, it, "oak"), Err(Error::Unavailable(_)))));
    assert_eq!(
        [firm.package("Q1"), in_short(&schedule(&firm, "Q2", "elm").unwrap().breaks)],
        ["B-1 1 Open", "B-3 3 Open"]
    );
    assert!([1, 2].iter().all(|&id| matches!(firm.explain("ann", id), Err(Error::Unavailable(_)))));
    assert!(matches!(firm.add("ann", |it| it.save(of_oak(3), Vec::new(), &Fate::Cleared)), Err(Error::Unavailable(_))));
    assert!(
        firm.read("ann", |it| it.scan(None, None, None).is_err())
            && firm.read("elm's", |it| it.scan(None, None, None).is_ok())
    );
    firm.sign_off(3);

    firm.add("admin", |_| Ok(Act::GiveUp(vec![Lost::Part(1)]))).unwrap();
    firm.lose(2, Some(firm.lines.len() as u64));
    firm.save(of_oak(2), &[balance("oak", 2, 2)]);
    let after = schedule(&firm, "Q2", "oak").unwrap();
    assert_eq!((in_short(&after.breaks), after.given_up), ("B-2 2 Open".into(), vec![(2, 2)]));
    assert!(firm.package("Q3").ends_with("B-2 2 Approved"));
}

#[test]
fn only_a_witness_under_the_same_reading_clears_a_break_and_only_until_other_books_take_its_place() {
    let (first, found) = (terms(Compared::Balances, &["oak"], 1), [balance("oak", 1, 1)]);
    let other_books = Terms { books_sha256: B256::repeat_byte(1), ..first.clone() };
    let read = |option, terms: &Terms| Terms {
        method: Method { reading: names(&[option]), ..Method::default() },
        ..terms.clone()
    };
    let in_zone = Terms { method: Method { zone: Some("+14:00".into()), ..Method::default() }, ..other_books.clone() };
    for (later, witness, fate) in [
        (other_books.clone(), Fate::Differs, Fate::Differs),
        (read("ignore_columns=direction", &other_books), Fate::Cleared, Fate::OtherReading),
        (read("sheet=Adjusted", &first), Fate::Cleared, Fate::OtherReading),
        (in_zone, Fate::Cleared, Fate::OtherReading),
    ] {
        let mut firm = Firm::default();
        firm.close("FY", basis(0, 1));
        firm.save_as(first.clone(), &found, Fate::Cleared);
        for _ in 0..2 {
            firm.save_as(later.clone(), &[], witness);
            assert_eq!([firm.package("FY"), firm.list(false)], ["B-1 1 SetAside"; 2]);
            assert_eq!(firm.read("ann", |it| it.row(BreakId(1), None)).unwrap().reason, fate.reason());
            firm.save_as(read("ignore_text=Revised", &other_books), &[], Fate::Cleared);
            assert_eq!([firm.package("FY"), firm.list(false)], ["B-1 1 Cleared"; 2]);
        }
    }
}

#[test]
fn a_nightly_run_is_no_witness_for_a_package_and_hides_none() {
    let at = |block| terms(Compared::Balances, &["oak"], block);
    let (mut firm, found) = (Firm::default(), [balance("oak", 1, 1)]);
    firm.close("FY", basis(0, 1));
    [1, 2].into_iter().for_each(|block| firm.save(at(block), &found));
    for (block, witness, in_package, in_register) in [
        (1, Fate::Cleared, "Cleared", "Open"),
        (1, Fate::Differs, "SetAside", "Open"),
        (3, Fate::Cleared, "SetAside", "Cleared"),
        (4, Fate::Differs, "SetAside", "Cleared"),
        (3, Fate::Differs, "SetAside", "SetAside"),
    ] {
        firm.save_as(at(block), &[], witness);
        assert_eq!([firm.package("FY"), firm.list(false)], [in_package, in_register].map(|it| format!("B-1 1 {it}")));
    }
}

#[test]
fn a_run_under_older_lists_leaves_a_break_and_one_under_newer_lists_sets_it_aside() {
    let under = |tokens_version| terms_of(Basis { tokens_version, ..basis(0, 1).of_balances() }, &["oak"]);
    let mut firm = Firm::default();
    firm.save(under(2), &[balance("oak", 1, 1)]);
    for (version, state) in [(1, "B-1 1 Open"), (3, "B-1 1 SetAside"), (2, "B-1 1 Cleared")] {
        firm.save(under(version), &[]);
        assert_eq!(firm.list(false), state);
    }
}

#[test]
fn a_lost_run_of_another_register_stops_the_listings_of_its_period() {
    let (mut firm, of_oak) = (Firm::default(), || terms(Compared::Balances, &["oak"], 1));
    firm.close("FY", basis(0, 1));
    firm.save(of_oak(), &[balance("oak", 1, 1)]);
    firm.save(Terms { register: name("other"), ..of_oak() }, &[]);
    firm.lose(2, None);
    let of_period = Filter { period: Some(name("FY")), ..Filter::default() };
    assert!(matches!(firm.page("ann", of_period, None, 9), Err(Error::Unavailable(_))));
    firm.read("ann", |it| {
        assert!(matches!(it.row(BreakId(1), Some(name("FY"))), Err(Error::Unavailable(_))));
        assert!(it.in_periods(BreakId(1)).is_empty());
        assert!(it.warnings_of_break(BreakId(1), None).unwrap()[0].contains("is unknown"));
    });
    assert_eq!(firm.list(false), "B-1 1 Open");
}

#[test]
fn a_run_that_saw_disputed_blocks_must_be_saved_again_even_after_the_resolution() {
    let (mut firm, late) = (Firm::default(), || Terms { until_block: Some(70), ..terms_of(basis(0, 9), &["oak"]) });
    firm.close("FY", basis(0, 9));
    firm.save(late(), &[unrecorded(5, 1)]);
    firm.explain("ann", 1).unwrap();
    for (disputed_from, resolved) in [(Some(64), vec![]), (None, vec![127])] {
        (firm.disputed_from, firm.resolved) = (disputed_from, resolved);
        assert!(matches!(firm.approve("bob", 1, None), Err(Error::Conflict(why)) if why.contains("disputed")));
        assert!(firm.read("ann", |it| it.schedule(name("FY"), &names(&["oak"])).is_err()));
    }
    firm.save(late(), &[unrecorded(5, 1)]);
    firm.approve("bob", 1, None).unwrap();
    assert_eq!(firm.package("FY"), "B-1 1 Approved");
}

#[test]
fn a_row_in_the_wrong_period_loses_its_sign_off_if_its_date_changes() {
    let late =
        |ms, line| Finding { kind: "wrong_period".into(), booked_ms: Some(ms), block: Some(12), ..booked("", line, 5) };
    let mut firm = Firm::default();
    firm.close("FY", basis(0, 9));
    firm.save(terms_of(basis(0, 9), &["oak"]), &[late(9, 2)]);
    firm.sign_off(1);
    for (row, state) in [(late(9, 3), "B-1 5 Approved"), (late(1, 3), "B-1 5 Open")] {
        firm.save(terms_of(basis(0, 9), &["oak"]), &[row]);
        assert_eq!(firm.package("FY"), state);
    }
}

#[test]
fn a_package_has_the_breaks_of_every_register_and_only_those_of_the_last_stand() {
    let (mut firm, in_register) =
        (Firm::default(), |register| Terms { register: name(register), ..terms(Compared::Balances, &["oak"], 1) });
    firm.close("FY", basis(0, 1));
    firm.save(in_register("b"), &[balance("oak", 1, 1), balance("oak", 2, 2)]);
    (1..=2).for_each(|id| firm.sign_off(id));
    firm.save(in_register("a"), &[balance("oak", 1, 5)]);
    assert_eq!(firm.package("FY"), "B-1 1 Superseded, B-2 2 Superseded, B-3 5 Open");
    firm.save(in_register("a"), &[]);
    assert_eq!(firm.package("FY"), "B-1 1 Superseded, B-2 2 Superseded, B-3 5 Cleared");
    firm.save(in_register("b"), &[balance("oak", 1, 1)]);
    assert_eq!(firm.package("FY"), "B-1 1 Approved, B-2 2 Cleared, B-3 5 Superseded");
    // The other register's books may have the cleared one again, and set it aside.
    firm.save(in_register("a"), &[]);
    assert_eq!(firm.package("FY"), "B-1 1 Superseded, B-2 2 Superseded, B-3 5 Cleared");
}

#[test]
fn of_two_equal_rows_the_one_that_stays_takes_no_sign_off_from_the_other() {
    let (mut firm, of_oak) = (Firm::default(), || terms(Compared::Transactions, &["oak"], 1));
    firm.save(of_oak(), &[booked("05-01", 4, 9), booked("05-01", 5, 9)]);
    firm.sign_off(1);
    firm.save(of_oak(), &[booked("05-01", 4, 9)]);
    assert_eq!((&*firm.list(false), &*firm.list(true)), ("B-1 9 Cleared, B-2 9 Open", ""));
}

#[test]
fn a_version_that_was_read_in_one_run_reaches_no_other_package() {
    for (read, saved) in [(2, 1), (3, 1), (2, 4)] {
        let mut firm = Firm::default();
        (1..=2).for_each(|block| firm.close(&format!("H{block}"), basis(0, block)));
        [1, read].into_iter().for_each(|block| firm.balances(block, &[balance("oak", 1, 5)]));
        let version = firm.read("ann", |it| it.row(BreakId(1), None)).unwrap().version;
        firm.balances(saved, &[balance("oak", 1, 5)]);
        let explained = firm.add("ann", |it| it.explain(named(1, None, Some(version)), Explanation::default()));
        assert!(matches!(explained, Err(Error::Conflict(_))), "{read} {saved}");
    }
}

/// Each period is compared with a firm that has done only what was done in that period.
#[test]
fn nothing_that_is_done_elsewhere_changes_a_package() {
    use rand::prelude::*;
    let all = [basis(0, 4), basis(5, 9), basis(0, 9), Basis { funds_version: 2, ..basis(0, 9) }];
    let words = |firm: &Firm, period: &str| {
        let rows = firm.read("ann", |it| it.schedule(name(period), &names(&["oak"]))).unwrap().breaks;
        let standing = rows.into_iter().filter(|it| it.state != State::Cleared);
        let mut rows =
            Vec::from_iter(standing.map(|it| (it.finding.block, it.finding.difference.0, it.state, it.note, it.id)));
        rows.sort();
        rows
    };
    for seed in 0..200 {
        let (random, mut firms) = (&mut StdRng::seed_from_u64(seed), <[Firm; 5]>::default());
        firms.iter_mut().for_each(|firm| (0..4).for_each(|nth| firm.close(&format!("P{nth}"), all[nth])));
        for step in 0..40 {
            let nth = random.random_range(0..6);
            let (period, basis) =
                (format!("P{nth}"), all.get(nth).copied().unwrap_or(basis(random.random_range(0..5), 10 + step)));
            let blocks = (basis.from_block.unwrap()..=basis.block.min(9)).step_by(2);
            let found = Vec::from_iter(blocks.filter_map(|it| {
                Some(unrecorded(it, random.random_range(0..3))).filter(|it| !it.difference.is_zero())
            }));
            let (act, place) = (random.random_range(0..3), random.random_range(0..3));
            for firm in [nth, 4].into_iter().skip(usize::from(nth > 3)) {
                let firm = &mut firms[firm];
                let period = Some(&*period).filter(|_| nth < 4);
                let id = match period {
                    Some(period) => words(firm, period).get(place).map(|it| it.4.0),
                    None => firm
                        .read("ann", |it| {
                            it.scan(None, None, None).unwrap().0.into_iter().filter(|it| it.period.is_none()).nth(place)
                        })
                        .map(|it| it.id.0),
                };
                let explanation = Explanation { note: step.to_string(), ..Explanation::default() };
                match (act, id) {
                    (0, Some(id)) => drop(firm.add("ann", |it| it.explain(named(id, period, None), explanation))),
                    (1, Some(id)) => drop(firm.add("bob", |it| it.approve(named(id, period, None)))),
                    (2, _) => firm.save(terms_of(basis, &["oak"]), &found),
                    _ => {}
                }
            }
            for nth in 0..4 {
                let without_ids = |firm| {
                    Vec::from_iter(words(firm, &format!("P{nth}")).into_iter().map(|it| (it.0, it.1, it.2, it.3)))
                };
                assert_eq!(without_ids(&firms[4]), without_ids(&firms[nth]), "seed {seed}, step {step}");
            }
        }
    }
}

#[test]
fn the_stored_form_of_entries_is_read() {
    let mut firm =
        Firm { lines: include_str!("tests/entries.jsonl").lines().map(Into::into).collect(), ..Firm::default() };
    firm.lose(u64::MAX, None);
    let row = firm.read("ann", |it| it.row(BreakId(1), None)).unwrap();
    assert_eq!((row.explained_by.unwrap(), row.approved_by.unwrap()), ("ann".into(), "bob".into()));
    assert_eq!((row.events[0].to_string(), &*row.files[0].name, row.run_block), ("167/0/2".into(), "advice.pdf", 300));
    // That release called it cleared, with no witness.
    let row = firm.read("ann", |it| it.row(BreakId(2), None)).unwrap();
    assert_eq!((row.state, row.reason), (State::SetAside, Fate::Unproved.reason()));
    let last = firm.read("ann", |it| it.registers()).unwrap()[0].last_run.basis;
    firm.save(terms_of(last, &["Oak"]), &[]);
    assert_eq!(firm.list(false), "B-1 -2 Cleared, B-2 -2 Cleared");
}

#[test]
fn after_an_accepted_loss_a_package_warns_until_its_breaks_are_explained_anew_too() {
    for is_routine in [true, false] {
        let mut firm = Firm::default();
        let is_warned =
            |firm: &Firm| firm.read("ann", |it| it.schedule(name("Q1"), &names(&["oak"]))).unwrap().stale.is_some();
        firm.close("Q1", basis(0, 9));
        firm.balances(9, &[balance("oak", 1, 5)]);
        firm.sign_off_in("Q1", 1);
        firm.went_back = Some(ledger::workpapers::WentBack { entries: 3, time: Default::default(), is_routine });
        assert!(is_warned(&firm));
        firm.balances(9, &[balance("oak", 1, 5)]);
        assert_eq!((firm.package("Q1").as_str(), is_warned(&firm)), ("B-1 5 Approved", !is_routine));
        firm.sign_off_in("Q1", 1);
        assert!(!is_warned(&firm));
    }
}
