//! What is left of the entries after one that is lost and given up.

use super::*;

impl Firm {
    /// Loses an entry after all the others were made.
    fn give_up(&mut self, lost: u64) {
        self.add("admin", |_| Ok(Act::GiveUp(vec![Lost::Part(lost - 1)]))).unwrap();
        self.lose(lost, Some(self.lines.len() as u64));
    }

    /// Leaves the entries as 0.7.0 wrote them.
    fn forget_what_was_seen(&mut self) {
        for line in &mut self.lines {
            let mut entry: Entry = serde_json::from_slice(line).unwrap();
            if let Act::Explain(target, _) | Act::Approve(target) = &mut entry.act {
                (target.difference, target.explanation) = (None, None);
            }
            *line = serde_json::to_vec(&entry).unwrap();
        }
    }
}

fn oak(differences: &[(u8, i64)]) -> Vec<Finding> {
    differences.iter().map(|&(token, difference)| balance("oak", token, difference)).collect()
}

#[test]
fn later_sign_offs_outlive_a_lost_one_but_no_approval_passes_to_another_explanation() {
    for is_old in [false, true] {
        let mut firm = Firm::default();
        firm.balances(1, &oak(&[(1, 10), (2, 20)]));
        firm.explain("ann", 1).unwrap();
        firm.explain("eve", 1).unwrap();
        firm.approve("bob", 1, None).unwrap();
        firm.sign_off(2);
        if is_old {
            firm.forget_what_was_seen();
        }
        firm.give_up(3);
        assert_eq!(firm.list(false), "B-1 10 Explained, B-2 20 Approved");
        assert!(firm.page("ann", Filter::default(), None, 9).unwrap().warnings[0].contains("entries 3 to 3"));
    }
}

#[test]
fn later_runs_outlive_a_lost_one_but_no_sign_off_passes_to_another_difference() {
    for (is_old, unchanged) in [(false, "Approved"), (true, "Open")] {
        let mut firm = Firm::default();
        firm.balances(1, &oak(&[(1, 10), (2, 20), (3, 30)]));
        firm.balances(2, &oak(&[(1, 11), (2, 20), (3, 30), (4, 40)]));
        let moved = Finding { books: Amount(7.into()), ..balance("oak", 4, 40) };
        firm.balances(3, &[oak(&[(1, 11), (2, 20), (5, 50)]), vec![moved]].concat());
        [1, 2, 4, 5].into_iter().for_each(|id| firm.sign_off(id));
        if is_old {
            firm.forget_what_was_seen();
        }
        firm.give_up(2);
        let left = format!("B-2 20 {unchanged}, B-3 30 SetAside, B-4 40 Approved, B-5 50 Approved");
        assert_eq!(firm.list(false), format!("B-1 10 Open, {left}"));

        firm.balances(4, &oak(&[(1, 11), (2, 20), (4, 40), (5, 50)]));
        assert_eq!(firm.list(false), format!("B-1 11 Open, {}", left.replace("SetAside", "Cleared")));
        assert!(firm.page("ann", Filter::default(), None, 9).unwrap().warnings.is_empty());
    }
}

#[test]
fn a_loss_that_an_earlier_version_gave_up_still_drops_the_entries_after_it() {
    let mut firm = Firm { drops_after_holes: true, ..Firm::default() };
    firm.balances(1, &oak(&[(1, 10), (2, 20)]));
    firm.explain("ann", 1).unwrap();
    firm.sign_off(2);
    firm.give_up(2);
    assert_eq!(firm.list(false), "B-1 10 Open, B-2 20 Open");
}

/// Each note names the difference that its author saw, and each approver the note.
#[test]
fn whatever_is_lost_every_sign_off_that_is_shown_was_given_for_what_it_is_shown_with() {
    use rand::{Rng, SeedableRng, rngs::StdRng};
    for seed in 0..300 {
        let (mut random, mut firm) = (StdRng::seed_from_u64(seed), Firm::default());
        firm.close("Q1", basis(0, 2));
        for step in 1..=60 {
            let (id, period) = (random.random_range(1..=4), random.random_bool(0.3).then_some("Q1"));
            let row = firm.read("ann", |it| it.row(BreakId(id), period.map(name)));
            match (random.random_range(0..3), row) {
                _ if step % 20 == 0 => {
                    let is_given_up =
                        |lost: &u64| firm.lost.iter().any(|(&entry, &by)| [Some(entry), by].contains(&Some(*lost)));
                    let kept = Vec::from_iter((1..=firm.lines.len() as u64).filter(|it| !is_given_up(it)));
                    firm.give_up(kept[random.random_range(0..kept.len())]);
                }
                (1, Ok(row)) => {
                    let note = Explanation { note: format!("{} {step}", row.finding.difference), ..Default::default() };
                    firm.add("ann", |it| it.explain(named(id, period, None), note)).ok();
                }
                (2, Ok(row)) => _ = firm.add(&row.note.unwrap_or_default(), |it| it.approve(named(id, period, None))),
                _ => {
                    let differences = [1, 2, 3].map(|token| (token, random.random_range(0..3)));
                    let mut findings = oak(&Vec::from_iter(differences.into_iter().filter(|it| it.1 > 0)));
                    findings.iter_mut().for_each(|it| it.books = Amount(random.random_range(0..2).into()));
                    firm.balances(random.random_range(1..=3), &findings);
                }
            }
            for row in [None, Some(name("Q1"))]
                .map(|period| firm.read("ann", |it| it.scan(None, period, None)).unwrap().0)
                .concat()
            {
                let difference = format!("{} ", row.finding.difference);
                assert!(row.note.as_ref().is_none_or(|note| note.starts_with(&difference)), "{seed}: {row:?}");
                assert!(row.approved_by.is_none() || row.approved_by == row.note, "{seed}: {row:?}");
            }
        }
    }
}
