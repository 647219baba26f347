//! Rounding and materiality.

use corvid::{Address, Asset, B256, U256};
use reconciliation::{
    Amount, Assessed, Assessment, Class, Materiality, Parts, Policy, Rounding, Valuation, Verdict, Version, Worth,
    by_value,
};

#[test]
fn only_what_rounding_could_have_made_agrees() {
    for (is_truncated, books, chain, terms, agrees) in [
        (false, 1200, 1150, 1, true),
        (false, 1200, 1250, 1, true),
        (false, 1200, 1251, 1, false),
        (false, -1200, -1149, 1, false),
        (false, 1201, 1200, 1, false),
        (false, 1200, 1300, 2, true),
        (false, 1200, 1301, 2, false),
        (true, -1200, -1299, 1, true),
        (true, 1200, 1199, 1, false),
        (true, 1200, 1300, 1, false),
    ] {
        let rounding = Rounding::new(Some(4), is_truncated, Some(6), Version::default());
        assert_eq!(
            rounding.agrees(&books.into(), &chain.into(), Parts { count: terms, negative: 0 }),
            agrees,
            "{books} for {chain}"
        );
    }
    for decimals in [None, Some(4), Some(2)] {
        assert!(!Rounding::new(Some(4), false, decimals, Version::default()).agrees(
            &1200.into(),
            &1201.into(),
            Parts::default()
        ));
    }
}

#[test]
fn differences_are_classed_sorted_and_totalled_and_a_changed_class_is_noticed() {
    let [cash, spam, unknown] = [1, 2, 3].map(|byte| Asset::from(Address::repeat_byte(byte)));
    let valuation = Valuation {
        policy: Policy {
            places: Some(1),
            threshold: "10".parse().ok(),
            prices_sha256: Some(B256::ZERO),
            ..Policy::default()
        },
        prices: [(cash, "2.50".parse().ok())].into_iter().collect(),
        version: Version::default(),
        excluded: [spam].into_iter().collect(),
    };
    let cases = [
        (cash, 400, Class::Material),
        (cash, -399, Class::Immaterial),
        (cash, 300, Class::Immaterial),
        (cash, 4, Class::Rounding),
        (unknown, 6, Class::Unpriced),
        (Asset::item(spam.token, U256::ONE), 900, Class::Excluded),
    ];
    let (books, held) = (Amount::default(), cases.map(|it| Amount(it.1.into())));
    let facts = held.each_ref().map(|chain| Assessed {
        books: &books,
        chain,
        decimals: Some(2),
        rows: Some(Parts::default()),
        may_be_unrelated: false,
        is_qualitative: false,
    });
    let mut all: Vec<Assessment> = cases.iter().zip(facts).map(|(case, it)| valuation.assess(case.0, it)).collect();
    assert!(all.iter().map(|it| it.class.unwrap()).eq(cases.map(|it| it.2)) && all.is_sorted_by_key(by_value));

    let worth = valuation.worth(cash, Some(2), [Amount::default(), Amount(4000.into())]);
    let outcome = Materiality::of(&valuation.policy, &worth, all.iter()).unwrap();
    let small = serde_json::json!({"class": "immaterial", "count": 2, "without_price": 0, "net_value": "2.475", "gross_value": "17.475"});
    assert_eq!(serde_json::json!(outcome.totals[2]), small);
    assert_eq!(outcome.material_in_aggregate().map(|it| it.in_cents()), Some("17.58".into()));
    assert!(!Verdict::new(0, Some(&outcome)).agrees);
    assert_eq!(Materiality::check(Some(&outcome), valuation.version, facts.into_iter().zip(&all), []), Ok(()));
    assert!(Materiality::check(Some(&outcome), valuation.version, facts.into_iter().zip(&all).skip(1), []).is_err());
    all[4].class = Some(Class::Immaterial);
    let outcome = Materiality::of(&valuation.policy, &worth, all.iter());
    assert!(Materiality::check(outcome.as_ref(), valuation.version, facts.into_iter().zip(&all), []).is_err());
}

#[test]
fn a_threshold_above_a_tenth_of_the_larger_side_needs_consent() {
    let [cash, spam] = [1, 2].map(|byte| Asset::from(Address::repeat_byte(byte)));
    let judge = |threshold: &str, accept_threshold, sides: [i64; 2]| {
        let (threshold, prices_sha256) = (threshold.parse().ok(), Some(B256::ZERO));
        let valuation = Valuation {
            policy: Policy { threshold, accept_threshold, prices_sha256, ..Policy::default() },
            prices: [cash, spam].map(|it| (it, "2".parse().ok())).into_iter().collect(),
            excluded: [spam].into_iter().collect(),
            ..Valuation::default()
        };
        let mut worth = Worth::default();
        [cash, spam]
            .into_iter()
            .for_each(|it| worth += valuation.worth(it, Some(2), sides.map(|it| Amount(it.into()))));
        let outcome = Materiality::of(&valuation.policy, &worth, std::iter::empty::<Assessment>()).unwrap();
        let checked = Materiality::check(Some(&outcome), valuation.version, std::iter::empty(), []);
        assert_eq!(checked.is_err(), outcome.lacks_consent());
        (outcome.lacks_consent(), outcome.warnings().count())
    };
    assert_eq!(judge("10", false, [5000, 1]), (false, 0));
    assert_eq!(judge("10", false, [1, 5000]), (false, 0));
    assert_eq!(judge("10", false, [4999, 4999]), (true, 1));
    assert_eq!(judge("10", true, [4999, 4999]), (false, 1));
    assert_eq!(judge("10", true, [5000, 5000]), (false, 0));
    assert_eq!(judge("0", false, [0, 0]), (false, 0));
}

#[test]
fn only_a_negative_row_is_raised_by_a_cut() {
    let rounding = Rounding::new(Some(0), true, Some(2), Version::default());
    for (books, negative, agrees) in
        [(900, 0, true), (1100, 0, false), (1100, 1, true), (1200, 1, false), (800, 0, true), (800, 1, false)]
    {
        assert_eq!(rounding.agrees(&books.into(), &1040.into(), Parts { count: 3, negative }), agrees, "{books}");
    }
}
