//! Only an exact correction clears a break.

use super::{BOOKS, CASH, Desk, ELM, GOLD, OAK, address, firm, firm_with};
use anyhow::{Context, Result};
use rand::prelude::*;
use serde_json::Value;
use std::collections::BTreeMap;

const FUNDS: u64 = 8;
const STEPS: usize = 60;

/// The last blocks of the period, and of a nightly run.
const ENDS: [u64; 2] = [1000, 1100];

/// Each fund's receipts: the block, which of its two wallets, and the amount. The last is just after the period.
const RECEIPTS: [(u64, u64, u64); 4] =
    [(200, 0, 10_040), (600, 1, 230_000), (996, 0, 5_000_000), (1004, 1, 70_000_030)];

/// A wallet beside those two, which no fund owns.
const STRANGER: u64 = 2;

fn wallet(fund: u64, nth: u64) -> u64 {
    (0xc << 40) + 16 * fund + nth
}

/// It has the time of one receipt, and perhaps the hash of one.
#[derive(Clone, Copy, Debug)]
struct Row {
    dated: usize,
    hash: Option<usize>,
    wallet: u64,
    amount: u64,
}

/// One run's books of one fund.
#[derive(Clone, Debug)]
struct Books {
    end: u64,
    rows: Vec<Row>,
    names_wallets: bool,
    is_summed: bool,
    /// Whether the run looks for movements after its end. If not, it cannot pair those.
    looks_late: bool,
}

impl Books {
    /// Right ones, with up to two errors.
    fn random(random: &mut StdRng, (end, is_summed, looks_late): (u64, bool, bool)) -> Self {
        let right = |(nth, &(_, wallet, amount))| Row { dated: nth, hash: Some(nth), wallet, amount };
        let mut rows = Vec::from_iter(RECEIPTS.iter().enumerate().map(right));
        for _ in 0..random.random_range(0..3) {
            let nth = random.random_range(0..rows.len());
            match random.random_range(0..8) {
                0 => drop(rows.remove(nth)),
                1 => rows.push(Row { hash: rows[nth].hash.filter(|_| random.random()), ..rows[nth] }),
                2 => rows.push(Row { hash: None, amount: 700, ..rows[nth] }),
                3 => rows[nth].amount += [10, 900].choose(random).expect("there are two"),
                4 => rows[nth].wallet = (rows[nth].wallet + random.random_range(1..3)) % 3,
                5 => rows[nth].dated = if rows[nth].dated == 3 { 2 } else { 3 },
                _ => rows[nth].hash = None,
            }
        }
        Self { end, rows, names_wallets: random.random_bool(0.7), is_summed, looks_late }
    }

    fn is_inside(&self, receipt: usize) -> bool {
        RECEIPTS[receipt].0 <= self.end
    }

    fn is_by_wallet(&self) -> bool {
        self.names_wallets && !self.is_summed
    }

    fn balance(&self, wallet: Option<u64>) -> u64 {
        let own = self.rows.iter().filter(|row| self.is_inside(row.dated) && wallet.is_none_or(|it| it == row.wallet));
        own.map(|row| row.amount).sum()
    }

    fn balance_agrees(&self, wallet: Option<u64>) -> bool {
        let held = RECEIPTS.iter().filter(|it| it.0 <= self.end && wallet.is_none_or(|wallet| wallet == it.1));
        self.balance(wallet) == held.map(|it| it.2).sum::<u64>() && (wallet.is_none() || self.is_by_wallet())
    }

    /// In one wallet, or in all.
    fn has_receipt(&self, receipt: usize, wallet: Option<u64>) -> bool {
        let own = self.rows.iter().filter(|row| row.hash == Some(receipt) && wallet.is_none_or(|it| it == row.wallet));
        let [row] = Vec::from_iter(own)[..] else { return false };
        let is_placed = match (self.names_wallets, self.is_summed) {
            (false, _) => true,
            (true, true) => row.wallet != STRANGER,
            (true, false) => row.wallet == RECEIPTS[receipt].1,
        };
        is_placed && row.amount == RECEIPTS[receipt].2 && self.is_inside(row.dated) == self.is_inside(receipt)
    }

    fn transaction_agrees(&self, receipt: Option<usize>, wallet: Option<u64>) -> bool {
        let inside = Vec::from_iter((0..RECEIPTS.len()).filter(|&nth| self.is_inside(nth)));
        let all_pair = inside.iter().all(|&nth| self.has_receipt(nth, None))
            && self.rows.iter().filter(|row| self.is_inside(row.dated)).count() == inside.len();
        (wallet.is_none() || self.is_by_wallet())
            && (all_pair || receipt.is_some_and(|it| self.has_receipt(it, wallet)))
    }
}

/// The time and the hash of each of a fund's receipts.
async fn receipts_of(desk: &Desk, fund: &str) -> Result<Vec<[String; 2]>> {
    let moved = desk.json(0, &format!("statement {fund} --movements --at 1100")).await?;
    let words = |it: &Value| ["time", "tx_hash"].map(|field| it[field].as_str().unwrap_or_default().to_owned());
    Ok(moved["movements"].as_array().context("movements")?.iter().map(words).collect())
}

fn file(all: &[Books], receipts: &[Vec<[String; 2]>], is_of_balances: bool) -> String {
    let mut text = String::from("fund,token,amount,wallet") + if is_of_balances { "\n" } else { ",date,tx_hash\n" };
    for ((fund, books), receipts) in (0..).zip(all).zip(receipts) {
        let mut add = |amount: u64, nth: Option<u64>, rest: String| {
            let wallet = nth.filter(|_| books.names_wallets).map(|nth| address(wallet(fund, nth))).unwrap_or_default();
            text += &format!("F{fund},{},{amount},{wallet}{rest}\n", address(CASH));
        };
        if !is_of_balances {
            for row in &books.rows {
                let hash = row.hash.map_or("", |nth| &receipts[nth][1]);
                add(row.amount, Some(row.wallet), format!(",{},{hash}", receipts[row.dated][0]));
            }
            continue;
        }
        let wallets = if books.names_wallets { vec![Some(0), Some(1), Some(STRANGER)] } else { vec![None] };
        let booked = wallets.into_iter().filter(|&nth| nth != Some(STRANGER) || books.balance(nth) > 0);
        booked.for_each(|nth| add(books.balance(nth), nth, String::new()));
    }
    text
}

/// The judge knows only the planted receipts and the rows that it wrote.
#[tokio::test(flavor = "multi_thread")]
async fn whatever_the_books_the_options_and_the_order_of_runs_only_what_agrees_exactly_is_cleared() -> Result<()> {
    let of_fund = |fund| RECEIPTS.map(|(block, nth, amount)| (block, CASH, wallet(fund, nth), amount));
    let (world, [ann, ..]) = firm_with(&Vec::from_iter((0..FUNDS).flat_map(of_fund))).await?;
    let (site, admin) = (&world.turn.site, Desk::of_admin(&world.turn.site.dir, &world.cluster.manifest));
    let owned = (0..2 * FUNDS).map(|nth| format!("F{},{}\n", nth / 2, address(wallet(nth / 2, nth % 2))));
    site.write("funds.csv", &format!("fund,wallet\n{}", String::from_iter(owned)))?;
    site.write("tokens.csv", &format!("token,symbol,decimals\n{},CASH,2", address(CASH)))?;
    site.write("prices.csv", &format!("token,price\n{},1", address(CASH)))?;
    site.write("excluded.csv", &format!("token\n{}", address(CASH)))?;
    for line in ["funds import funds.csv", "tokens import tokens.csv", "period close FY --at 1000"] {
        admin.run(0, line).await?;
    }
    let mut receipts = Vec::new();
    for fund in 0..FUNDS {
        receipts.push(receipts_of(&ann, &format!("F{fund}")).await?);
    }

    let (random, mut saved, mut seen) = (&mut StdRng::seed_from_u64(7), BTreeMap::new(), BTreeMap::<_, u64>::new());
    for step in 0..STEPS {
        let (is_of_balances, end) = (random.random_bool(0.3), ENDS[usize::from(random.random_bool(0.3))]);
        let (is_summed, looks_late) = (random.random_bool(0.25), is_of_balances || random.random_bool(0.75));
        let all = Vec::from_iter((0..FUNDS).map(|_| Books::random(random, (end, is_summed, looks_late))));
        site.write("books.csv", &file(&all, &receipts, is_of_balances))?;
        let policies = ["", "", " --prices prices.csv --threshold 5000", " --exclude excluded.csv"];
        let until = format!(" --until {end}");
        let options = [
            if is_of_balances { "books.csv" } else { "--transactions books.csv" },
            if end == ENDS[0] { " --period FY" } else { " --at 1100" },
            if is_summed { " --sum-wallets" } else { "" },
            match (is_of_balances, looks_late, random.random()) {
                (true, ..) => "",
                (_, true, true) => "",
                (_, true, false) => " --window 366",
                (_, false, true) => " --window 0",
                (_, false, false) => &until,
            },
            policies[random.random_range(0..policies.len())],
        ];
        let line = format!("reconcile {} --unit base --save r", options.concat());
        let output = ann.output(&line).await?;
        assert!(output.status.code() != Some(2), "`{line}`: {}", String::from_utf8_lossy(&output.stderr));
        saved.insert((is_of_balances, end), all);

        for listing in ["r", "r --period FY"].into_iter().take(1 + usize::from(saved.keys().any(|it| it.1 == ENDS[0])))
        {
            let listed = ann.json(0, &format!("breaks list {listing}")).await?;
            for row in listed["breaks"].as_array().context("breaks")? {
                let [fund, state, kind] = ["fund", "state", "kind"].map(|it| row[it].as_str().unwrap_or_default());
                let (fund, is_of_balances): (u64, _) = (fund[1..].parse()?, row["compared"] == "balances");
                let books = &saved[&(is_of_balances, row["run_block"].as_u64().context("a block")?)][fund as usize];
                let place = (0..=STRANGER).find(|&nth| row["wallet"] == address(wallet(fund, nth)));
                let receipt = RECEIPTS.iter().position(|it| row["block"] == it.0 && kind != "duplicate");
                let agrees = match is_of_balances {
                    true => books.balance_agrees(place),
                    false => books.transaction_agrees(receipt, place),
                };
                let must_clear = agrees && !is_of_balances && books.looks_late && listing != "r";
                let is_right = if state == "cleared" { agrees } else { !must_clear };
                assert!(is_right, "step {step}, `{line}`, {listing}: {row}\n{books:?}");
                *seen.entry((is_of_balances, state.to_owned(), row["reason"].is_string())).or_default() += 1;
            }
        }
    }
    assert!(seen.len() == 6 && seen.values().all(|&count| count > 50), "{seen:?}");
    assert!(seen.keys().all(|(_, state, has_reason)| *has_reason == (state == "set_aside")), "{seen:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_change_of_its_own_funds_wallets_keeps_a_break_from_being_cleared() -> Result<()> {
    let (world, [ann, ..]) = firm().await?;
    let admin = Desk::of_admin(&world.turn.site.dir, &world.cluster.manifest);
    let import = async |wallets: &[u64]| {
        let rows = String::from_iter(wallets.iter().map(|&wallet| format!("\nOak,{}", address(wallet))));
        world.turn.site.write("funds.csv", &format!("fund,wallet{rows}"))?;
        admin.run(0, "funds import funds.csv").await
    };
    let books = [("Elm", CASH, 300), ("Oak", CASH, 1000), ("Oak", GOLD, 51)];
    import(&[OAK, ELM]).await?;
    ann.save("--at 1000 --save r", &[BOOKS[0], books[1], books[2]]).await?;
    // The period does not know of the second wallet.
    ann.save("--period Q1 --save r", &books[1..]).await?;
    assert_eq!(ann.list(0, "r --open").await?.split(", ").count(), 3);
    import(&[OAK]).await?;
    ann.save("--at 1000 --save r", &books).await?;
    let states = "B-1 Elm differs 1 cleared, B-2 Oak differs -300 set_aside, B-3 Oak differs 1 open";
    assert_eq!(ann.list(0, "r").await?, states);
    Ok(())
}
