//! Of a run that 0.7.0 saved, only what is known is said.

use super::*;
use jiff::Timestamp;
use reconciliation::Policy;

impl Firm {
    /// Saves it at the time zero, with only what that release kept.
    fn save_as_0_7(&mut self, terms: Terms, findings: &[Finding]) {
        let stripped = |act| match act {
            Act::Run { outcomes, .. } => Act::Run { terms: terms.clone().into(), outcomes },
            other => other,
        };
        self.add("ann", |it| it.save(terms.clone(), findings.into(), &Fate::Cleared).map(stripped)).unwrap();
    }
}

#[test]
fn a_run_of_0_7_is_disputed_unless_it_is_later_than_the_last_restore() {
    let mut firm = Firm { resolved: vec![63], ..Firm::default() };
    firm.close("FY", basis(0, 9));
    firm.save_as_0_7(terms_of(basis(0, 9), &["oak"]), &[unrecorded(5, 1)]);
    for (restored, disputed_from, is_disputed) in [(-1, None, false), (1, None, true), (-1, Some(0), true)] {
        (firm.restored, firm.disputed_from) = (Timestamp::from_second(restored).ok(), disputed_from);
        firm.read("ann", |it| {
            assert_eq!(it.row(BreakId(1), None).unwrap().disputed, is_disputed);
            assert_eq!(it.schedule(name("FY"), &names(&["oak"])).is_err(), is_disputed);
        });
    }
}

#[test]
fn a_package_tells_what_a_last_run_of_0_7_has_not_kept_of_its_own_funds() {
    let mut firm = Firm::default();
    firm.close("FY", basis(0, 9));
    let policy = Some(Policy { places: Some(0), ..Policy::default() });
    let rounded = |compared| Terms { policy: policy.clone(), ..terms(compared, &["elm", "oak"], 9) };
    firm.save_as_0_7(Terms { is_material_in_aggregate: true, ..rounded(Compared::Balances) }, &[balance("oak", 1, 1)]);
    firm.save_as_0_7(rounded(Compared::Transactions), &[]);
    let told = |firm: &Firm, funds: &[&str]| {
        let runs = firm.read("ann", |it| it.schedule(name("FY"), &names(funds))).unwrap().runs;
        [runs[0].is_material, runs[0].may_be_material, runs[0].may_hide_rounding, runs[1].may_hide_rounding]
    };
    assert_eq!(told(&firm, &["elm", "oak"]), [true, false, false, true]);
    assert_eq!(told(&firm, &["oak"]), [false, true, false, true]);
    assert_eq!(told(&firm, &["elm"]), [false, false, false, true]);
    [Compared::Balances, Compared::Transactions].into_iter().for_each(|it| firm.save(rounded(it), &[]));
    assert_eq!(told(&firm, &["oak"]), [false; 4]);
}
