//! What the registers really take, against what they are charged, and what a scan holds.

use super::*;
use admission::{Budget, CountingAllocator, Meter};

#[global_allocator]
static ALLOCATOR: CountingAllocator<std::alloc::System> = CountingAllocator(std::alloc::System);

/// The bytes that a node keeps of the firm's entries, their estimate, and their text.
fn load(firm: &Firm) -> [usize; 3] {
    let (meter, mut registers, mut estimate) =
        (Meter::new(Budget::new("memory", 1 << 40).account("")), Registers::default(), 0);
    let load = || {
        for (number, line) in (1..).zip(&firm.lines) {
            let mut entry: Entry = serde_json::from_slice(line).unwrap();
            entry.holder = entry.act.holder(&user(&entry.by), &Default::default());
            estimate += registers.bytes_for(&entry);
            registers.apply(number, entry);
        }
    };
    meter.run(load).unwrap();
    [meter.measured(), estimate, firm.lines.iter().map(Vec::len).sum()]
}

/// Forty runs, each in a register of its own.
fn runs_of(funds: impl Fn(usize) -> Vec<String>) -> Firm {
    let mut firm = Firm::default();
    for nth in 0..40 {
        let (register, funds) = (name(&format!("run-{nth}")), Funds::from_iter(funds(nth)));
        firm.save(Terms { register, by_wallet: funds.clone(), funds, ..terms(Compared::Balances, &[], 1) }, &[]);
    }
    firm
}

fn funds(numbers: std::ops::Range<usize>) -> Vec<String> {
    numbers.map(|nth| format!("f{nth}")).collect()
}

#[test]
fn funds_with_no_break_take_about_the_memory_of_their_text_and_almost_none_if_a_run_has_had_them() {
    let [kept, _, text] = load(&runs_of(|nth| funds(nth..2000)));
    assert!(kept < 2 * text, "{kept} for {text}");
    let [kept, _, text] = load(&runs_of(|_| funds(0..2000)));
    assert!(kept < text / 3, "{kept} for {text}");
}

#[test]
fn no_kind_of_entry_takes_more_memory_than_it_is_charged() {
    let of_each_fund = |firm: &mut Firm, block, difference| {
        let names = funds(0..500);
        let findings = Vec::from_iter(names.iter().map(|fund| balance(fund, 1, difference)));
        firm.save(Terms { funds: names.iter().collect(), ..terms(Compared::Balances, &[], block) }, &findings);
    };
    let long = |token| Finding {
        books: "7".repeat(90).parse().unwrap(),
        lines: vec![1; 33],
        candidates: vec![B256::ZERO; 5],
        symbol: Some("GOLD".into()),
        ..balance("oak", token, 1)
    };
    let shapes: [&dyn Fn(&mut Firm); 6] = [
        &|firm| *firm = runs_of(|nth| funds(nth..2000)),
        &|firm| (1..9).for_each(|block| of_each_fund(firm, block, block.into())),
        &|firm| (1..99).for_each(|block| of_each_fund(firm, block, 1)),
        &|firm| {
            [9, 1, 9, 1].into_iter().for_each(|block| firm.balances(block, &Vec::from_iter((0..block * 28).map(long))))
        },
        &|firm| (0..300).for_each(|_| firm.balances(1, &[])),
        &|firm| (0..300).for_each(|nth| if nth == 0 { firm.balances(1, &[long(1)]) } else { firm.sign_off(1) }),
    ];
    for (nth, fill) in shapes.into_iter().enumerate() {
        let mut firm = Firm::default();
        fill(&mut firm);
        let [kept, estimate, _] = load(&firm);
        assert!(kept <= estimate && estimate < 5 * kept, "shape {nth} takes {kept}, and is charged {estimate}");
    }
}

#[test]
fn a_scan_gives_each_break_once_in_small_steps_unless_a_loss_is_given_up_meanwhile() {
    let mut firm = Firm::default();
    firm.balances(1, &items(10_000));
    let (mut ids, mut cursors) = (Vec::new(), vec![None]);
    loop {
        let (rows, next) = firm.read("ann", |it| it.scan(None, None, *cursors.last().unwrap())).unwrap();
        assert!(rows.iter().skip(1).map(Row::bytes).sum::<usize>() <= SCAN_STEP_BYTES);
        ids.extend(rows.iter().map(|row| row.id.0));
        let Some(next) = next else { break };
        cursors.push(Some(next));
    }
    assert_eq!(ids, Vec::from_iter(1..=10_000));
    firm.add("admin", |_| Ok(Act::GiveUp(Vec::new()))).unwrap();
    assert!(matches!(firm.read("ann", |it| it.scan(None, None, cursors[1])), Err(Error::Unavailable(_))));
}
