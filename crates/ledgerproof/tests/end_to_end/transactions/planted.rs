//! Right books pass, and books with a material error pass under no options.

use super::styles::{Digits, Layout, Row, Signs, Style, WHOLE};
use crate::operations::{assert_refused, cli, text, verdict};
use crate::world::{SMALL_CHAIN, THREE_NODES, Turn, World};
use anyhow::Result;
use harness::oracle::TRANSFER_TOPIC;
use holdings::{Movement, MovementKind};
use rand::prelude::*;
use serde_json::{Value, json};

const CASH: &str = "0x0606060606060606060606060606060606060606";
const ART: &str = "0x0707070707070707070707070707070707070707";

/// Each is the seed of its own transfers and errors.
const FUNDS: std::ops::Range<u64> = 0..5;

/// Its wallets send what they never got, so every balance of theirs is negative.
const UNFUNDED: u64 = 4;

/// At the price of 2, it is 500 `CASH`.
const THRESHOLD: &str = "--prices=DIR/prices.csv --threshold=1000 --accept-threshold";

const BREAKS: &str = "Breaks: ";

/// That, and the most that rounding can take off an error.
const MATERIAL: i64 = 550 * WHOLE;

/// Some days have several transfers, which may cancel. Every second fund has only small ones. Each wallet starts with
/// a transfer before the period, which outweighs the rest.
fn transfers(fund: u64) -> String {
    let mut random = StdRng::seed_from_u64(fund);
    let most = if fund.is_multiple_of(2) { 90_000 * WHOLE } else { 9 * WHOLE };
    let start = |own| event(110, CASH, if fund == UNFUNDED { [own, 0xeeee] } else { [0xeeee, own] }, 10 * most);
    let mut events = String::from_iter([0, 1].map(|nth| start(0xa000 + 2 * fund + nth)));
    for block in (170..440).step_by(30) {
        let mut amounts = Vec::from_iter((0..random.random_range(1..4)).map(|_| random.random_range(-most / 2..most)));
        amounts.extend(random.random_bool(0.3).then_some(-amounts[0]));
        for amount in amounts {
            let own = 0xa000 + 2 * fund + random.random_range(0..2);
            events += &event(block, CASH, if amount < 0 { [own, 0xeeee] } else { [0xeeee, own] }, amount.abs());
        }
    }
    events
}

/// A line of extra events, which moves `amount` from the first of the `parties` to the second.
pub fn event(block: u64, token: &str, parties: [u64; 2], amount: i64) -> String {
    let [from, to, data] = [parties[0], parties[1], amount.unsigned_abs()].map(|word| format!("0x{word:064x}"));
    format!("{}\n", json!({"block": block, "address": token, "topics": [TRANSFER_TOPIC, from, to], "data": data}))
}

struct Desk(World);

impl Desk {
    async fn open() -> Result<Self> {
        let turn = Turn::take().await?;
        turn.site.write("logs.jsonl", &String::from_iter(FUNDS.map(transfers)))?;
        let profile = format!("{SMALL_CHAIN}history_days = 365\nextra_events = \"logs.jsonl\"");
        let world = World::in_turn(turn, &profile, THREE_NODES).await?;
        world.cluster.start()?;
        world.cluster.certified(world.chain.history_end()).await?;
        let wallets =
            String::from_iter((0..2 * FUNDS.end).map(|nth| format!("\nF{},0x{:040x}", nth / 2, 0xa000 + nth)));
        let tokens = format!("token,symbol,decimals\n{CASH},CASH,6\n{ART},ART,0");
        let site = &world.turn.site;
        for (list, rows) in [("funds", format!("fund,wallet{wallets}")), ("tokens", tokens)] {
            cli(&world.cluster.manifest, &[list, "import", text(&site.write("list.csv", &rows)?)]).await?;
        }
        site.write("prices.csv", "token,token_id,price\nCASH,,2\nART,,40\nART,7,")?;
        site.write("spam.csv", &format!("Address,Symbol\n0x{},CASH", "44".repeat(20)))?;
        Ok(Self(world))
    }

    async fn transfers(&self, fund: &str, layout: Layout) -> Result<Vec<Row>> {
        let after = if layout.has_balances() { "--after=100" } else { "--after=150" };
        let mut listed =
            verdict(&self.0.cluster.manifest, &["statement", fund, "--movements", after, "--at=450"]).await?;
        let row = |it: Movement| {
            let (wallet, amount) =
                if it.kind == MovementKind::In { (it.recipient, it.amount) } else { (it.sender, -it.amount) };
            let [hash, wallet] = serde_json::from_value(json!([it.tx_hash, wallet]))?;
            Ok(Row { date: it.time.strftime("%F").to_string(), hash, wallet, amount: amount.to_string().parse()? })
        };
        serde_json::from_value::<Vec<Movement>>(listed["movements"].take())?.into_iter().map(row).collect()
    }

    /// An error unless the command exits 0.
    async fn reconcile(&self, books: &str, options: &str) -> Result<Value> {
        let site = &self.0.turn.site;
        site.write("books.csv", books)?;
        let kind = if books.contains("date") { "--after=150 --transactions" } else { "" };
        let line = format!("reconcile {options} {kind} DIR/books.csv");
        let words = Vec::from_iter(line.split_whitespace().map(|word| word.replace("DIR", text(&site.dir))));
        verdict(&self.0.cluster.manifest, &Vec::from_iter(words.iter().map(String::as_str))).await
    }

    /// The command must fail for one of these `reasons`.
    async fn assert_fails(&self, books: &str, options: &str, reasons: &[&str]) {
        let said = self.reconcile(books, options).await.err().map(|it| it.to_string()).unwrap_or_default();
        assert!(reasons.iter().any(|reason| said.contains(reason)), "{options}: {said}\n{books}");
    }
}

fn with_an_error(mut rows: Vec<Row>, layout: Layout, random: &mut StdRng) -> Vec<Row> {
    let nth = random.random_range(0..rows.len());
    let size = MATERIAL * [1, -1, 3, 10_000].choose(random).expect("there are some");
    let (is_material, has_transactions) = (rows[nth].amount.abs() >= MATERIAL, !layout.has_balances());
    match random.random_range(0..6) {
        0 if is_material && rows.len() > 1 => drop(rows.remove(nth)),
        1 if is_material => rows[nth].amount *= -1,
        2 if is_material && has_transactions => rows.push(rows[nth].clone()),
        3 if is_material && has_transactions => rows[nth].date = "2001-01-01".into(),
        4 if has_transactions => rows.push(Row { amount: size, ..rows[nth].clone() }),
        _ => rows[nth].amount += size,
    }
    rows
}

/// Any, but that no false unit is stated.
fn any_options(Style(layout, digits, _): Style, random: &mut StdRng) -> String {
    let shared: [&[&str]; 5] = [
        &["", digits.unit()],
        &["", "--places=0", "--places=0 --truncated", "--places=2", digits.policy()],
        &["", THRESHOLD, THRESHOLD, THRESHOLD],
        &["", "--exclude=DIR/spam.csv --ignore-columns=Address"],
        &["", "--exact-digits"],
    ];
    let matching: [&[&str]; 2] = [&["", "--netting=day", "--netting=transaction"], &["", "--window=0", "--window=40"]];
    let all = shared.into_iter().chain(matching.into_iter().filter(|_| !layout.has_balances()));
    Vec::from_iter(all.filter_map(|choices| choices.choose(random).copied())).join(" ")
}

#[tokio::test(flavor = "multi_thread")]
async fn right_books_pass_in_every_style_and_no_options_pass_a_material_error() -> Result<()> {
    let desk = Desk::open().await?;
    for seed in FUNDS {
        let (fund, random) = (format!("F{seed}"), &mut StdRng::seed_from_u64(seed));
        for (layout, digits) in Layout::ALL.into_iter().flat_map(|layout| Digits::ALL.map(|digits| (layout, digits))) {
            let signs = [Signs::Minus, Signs::Sides, Signs::Direction][random.random_range(0..3)];
            let (style, rows) = (Style(layout, digits, signs), layout.rows(&desk.transfers(&fund, layout).await?));
            let netting = if layout == Layout::Day { "--netting=day" } else { "" };
            let (books, stated) =
                (style.write(&fund, &rows), format!("--at=450 {} {} {netting}", digits.unit(), digits.policy()));
            let lenient = format!("{stated} {THRESHOLD}");
            // No difference in a negative balance is set aside, be it rounding or a small error. Rounded transfers still match.
            if seed == UNFUNDED && layout.has_balances() && !digits.policy().is_empty() {
                desk.assert_fails(&books, &lenient, &[BREAKS]).await;
            } else {
                let outcome = desk.reconcile(&books, &stated).await;
                assert!(outcome.is_ok(), "seed {seed}, {style:?}: {outcome:?}\n{books}");
            }
            if seed == UNFUNDED {
                let mut rows = rows.clone();
                rows[0].amount += 7 * WHOLE;
                desk.assert_fails(&style.write(&fund, &rows), &lenient, &[BREAKS]).await;
            }
            for _ in 0..3 {
                let books = style.write(&fund, &with_an_error(rows.clone(), layout, random));
                let options = format!("--at=450 {}", any_options(style, random));
                desk.assert_fails(&books, &options, &[BREAKS, "[invalid]"]).await;
                // Those may be refused whatever the rows are, as a day's sums are without netting. These are not.
                desk.assert_fails(&books, &lenient, &[BREAKS]).await;
            }
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_immaterial_by_a_guessed_unit_another_rows_price_or_in_small_parts() -> Result<()> {
    let desk = Desk::open().await?;
    // No fund holds anything yet.
    let judge = async |rows: &str, unit: &str| {
        desk.reconcile(&format!("fund;token;token_id;amount\n{rows}"), &format!("--at=100 {THRESHOLD} {unit}")).await
    };
    assert_refused(judge("F0;CASH;;5000000", "").await, "could be set aside only if the amounts are base units");
    assert_eq!(judge("F0;CASH;;5000000", "--unit=base").await?["set_aside"][0]["value"], "10");
    assert_refused(judge("F0;ART;7;1", "").await, "Breaks: 1.");
    assert_eq!(judge("F0;ART;8;1", "").await?["set_aside"][0]["value"], "40");
    assert_refused(
        judge("F0;CASH;;499.9\nF1;CASH;;-0.1", "").await,
        "they are worth 1000.00. So the books do not agree",
    );
    assert_eq!(judge("F0;CASH;;499.9\nF1;CASH;;-0.099999", "").await?["agrees"], true);

    // Here the chain has the books' amounts, and so proves their unit.
    for layout in [Layout::Balance, Layout::TransferWithHash] {
        let mut rows = layout.rows(&desk.transfers("F0", layout).await?);
        rows[0].amount += 7;
        let books = Style(layout, Digits::BaseUnits, Signs::Minus).write("F0", &rows);
        assert_eq!(desk.reconcile(&books, &format!("--at=450 {THRESHOLD}")).await?["set_aside"][0]["difference"], "7");

        // That says nothing of another fund, whose 5000000 may be whole tokens.
        let other =
            Style(layout, Digits::BaseUnits, Signs::Minus).write("F1", &[Row { amount: 5_000_000, ..rows[0].clone() }]);
        let joined = Vec::from_iter(books.lines().chain(other.lines().skip(1))).join("\n");
        assert_refused(
            desk.reconcile(&joined, &format!("--at=450 {THRESHOLD}")).await,
            "in F1 could be set aside only",
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_title_passes_with_the_day_that_ends_at_the_bound_and_no_other() -> Result<()> {
    let desk = Desk::open().await?;
    for layout in [Layout::Balance, Layout::TransferWithHash] {
        let transfers = desk.transfers("F0", layout).await?;
        let (first, last) = (&transfers[0].date, &transfers[transfers.len() - 1].date);
        let books = Style(layout, Digits::BaseUnits, Signs::Minus).write("F0", &layout.rows(&transfers));
        let judge = async |day: &str, time: &str| {
            desk.reconcile(&format!("Books of F0 as at {day}\n{books}"), &format!("--unit=base --at={last}{time}Z"))
                .await
        };
        assert_eq!(judge(last, "").await?["agrees"], true);
        assert_refused(judge(first, "").await, &format!("not the bound's day, {last}"));
        assert_refused(judge(last, "T00:00").await, "is not the end of a day");
    }
    Ok(())
}
