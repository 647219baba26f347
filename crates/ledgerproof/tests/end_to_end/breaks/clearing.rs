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

/// Each fund's movements: the block, which of its wallets, and the amount. The first are its receipts, of which the last is just
/// after the period. In every other fund one more wallet then joins, and leaves on the day of a receipt.
const MOVEMENTS: [(u64, u64, i64); 6] = [
    (200, 0, 10_040),
    (600, 1, 230_000),
    (996, 0, 5_000_000),
    (1004, 1, 70_000_030),
    (300, GUEST, 150_000),
    (600, GUEST, -150_000),
];
const RECEIPTS: usize = 4;
const LEAVING: usize = 5;

/// A wallet beside the two that a fund always has, which no fund owns.
const STRANGER: u64 = 2;

/// The one that joins and leaves.
const GUEST: u64 = 3;

fn wallet(fund: u64, nth: u64) -> u64 {
    (0xc << 40) + 16 * fund + nth
}

fn movements_of(fund: u64) -> &'static [(u64, u64, i64)] {
    if fund.is_multiple_of(2) { &MOVEMENTS[..RECEIPTS] } else { &MOVEMENTS }
}

/// It has the time of one movement, and perhaps the hash of a receipt.
#[derive(Clone, Copy, Debug)]
struct Row {
    dated: usize,
    hash: Option<usize>,
    wallet: u64,
    amount: i64,
}

/// What the judge and the books must know of a run's options.
#[derive(Clone, Copy, Debug)]
struct Run {
    is_of_balances: bool,
    end: u64,
    is_summed: bool,
    /// Whether it looks for movements after its end. If not, it cannot pair those.
    looks_late: bool,
    states_netting: bool,
}

impl Run {
    fn random(random: &mut StdRng) -> Self {
        let is_of_balances = random.random_bool(0.3);
        Self {
            is_of_balances,
            end: ENDS[usize::from(random.random_bool(0.3))],
            is_summed: random.random_bool(0.25),
            looks_late: is_of_balances || random.random_bool(0.75),
            states_netting: !is_of_balances && random.random_bool(0.4),
        }
    }

    fn command(self, random: &mut StdRng) -> String {
        let until = format!(" --until {}", self.end);
        let mut any = |options: &[&str]| options[random.random_range(0..options.len())].to_owned();
        let options = [
            any(if self.is_of_balances { &["books.csv"] } else { &["--transactions books.csv"] }),
            any(if self.end == ENDS[0] { &[" --period FY"] } else { &[" --at 1100"] }),
            any(if self.is_summed { &[" --sum-wallets"] } else { &[""] }),
            match (self.is_of_balances, self.looks_late) {
                (true, _) => String::new(),
                (_, true) => any(&["", " --window 366"]),
                (_, false) => any(&[" --window 0", &until]),
            },
            any(if self.states_netting { &[" --netting day", " --netting transaction"] } else { &[""] }),
            any(&["", "", " --places 0"]),
            any(&["", "", " --prices prices.csv --threshold 5000", " --exclude excluded.csv"]),
        ];
        format!("reconcile {} --unit base --save r", options.concat())
    }

    fn has(self, movement: usize) -> bool {
        MOVEMENTS[movement].0 <= self.end
    }
}

/// One run's books of one fund.
#[derive(Clone, Debug)]
struct Books {
    run: Run,
    fund: u64,
    rows: Vec<Row>,
    names_wallets: bool,
}

impl Books {
    /// Right ones, with up to two errors.
    fn random(random: &mut StdRng, run: Run, fund: u64) -> Self {
        let right =
            |(nth, &(_, wallet, amount))| Row { dated: nth, hash: (nth < RECEIPTS).then_some(nth), wallet, amount };
        let moved = if run.is_of_balances { &MOVEMENTS[..RECEIPTS] } else { movements_of(fund) };
        let mut rows = Vec::from_iter(moved.iter().enumerate().map(right));
        for _ in 0..random.random_range(0..3) {
            let nth = random.random_range(0..rows.len());
            let row = rows[nth];
            match random.random_range(0..14) {
                0 => drop(rows.remove(nth)),
                1 => rows.push(Row { hash: row.hash.filter(|_| random.random()), ..row }),
                2 => rows.push(Row { hash: None, amount: 700, ..row }),
                3 => rows[nth].amount += [10, 900].choose(random).expect("there are two"),
                4 => rows[nth].wallet = (row.wallet + random.random_range(1..3)) % 3,
                5 => rows[nth].dated = if row.dated == 3 { 2 } else { 3 },
                6 => rows.push(Row { wallet: u64::from(row.wallet == 0), amount: 40, ..row }),
                7 if !run.is_of_balances => {
                    rows.extend([(0, 800), (2, -800)].map(|(dated, amount)| Row { dated, hash: None, amount, ..row }))
                }
                8 => rows.iter_mut().for_each(|row| row.amount -= row.amount % 100),
                9 => rows.retain(|row| row.wallet != GUEST),
                10 | 11 if run.states_netting => {
                    let net = rows.extract_if(.., |row| [1, LEAVING].contains(&row.dated)).map(|row| row.amount).sum();
                    rows.push(Row { dated: 1, hash: None, wallet: 1, amount: net });
                }
                _ => rows[nth].hash = None,
            }
        }
        rows.retain(|row| row.amount != 0);
        Self { run, fund, rows, names_wallets: random.random_bool(0.7) }
    }

    fn is_by_wallet(&self) -> bool {
        self.names_wallets && !self.run.is_summed
    }

    fn balance(&self, wallet: Option<u64>) -> i64 {
        let own = self.rows.iter().filter(|row| self.run.has(row.dated) && wallet.is_none_or(|it| it == row.wallet));
        own.map(|row| row.amount).sum()
    }

    fn balance_agrees(&self, wallet: Option<u64>) -> bool {
        let held = MOVEMENTS.iter().filter(|it| it.0 <= self.run.end && wallet.is_none_or(|wallet| wallet == it.1));
        self.balance(wallet) == held.map(|it| it.2).sum::<i64>()
    }

    /// Whether a row is the true record of a movement, which only its hash can show.
    fn is_true(&self, row: &Row) -> bool {
        let Some(receipt) = row.hash else { return false };
        let (_, wallet, amount) = MOVEMENTS[receipt];
        let is_placed = if self.is_by_wallet() { row.wallet == wallet } else { row.wallet != STRANGER };
        (is_placed || !self.names_wallets) && row.amount == amount && self.run.has(row.dated) == self.run.has(receipt)
    }

    /// Whether all that the books say of its hash, in any wallet, is one true row.
    fn has_movement(&self, movement: usize) -> bool {
        matches!(Vec::from_iter(self.rows.iter().filter(|row| row.hash == Some(movement)))[..], [row] if self.is_true(row))
    }

    /// Whether the period has a true row for each movement, and no other row.
    fn is_whole(&self) -> bool {
        let (booked, moved) =
            (self.rows.iter().filter(|row| self.run.has(row.dated)), 0..movements_of(self.fund).len());
        let mut recorded = Vec::from_iter(booked.map(|row| row.hash.filter(|_| self.is_true(row))));
        recorded.sort_unstable();
        recorded.into_iter().eq(moved.filter(|&nth| self.run.has(nth)).map(Some))
    }

    /// Whether they show that a listed break is corrected. The last run that found it ended at `found_through`.
    fn corrects(&self, listed: &Value, found_through: u64) -> bool {
        let wallet = (0..=GUEST).find(|&nth| listed["wallet"] == address(wallet(self.fund, nth)));
        let has_own_hash = listed["tx_hash"].is_string() && listed["kind"] != "duplicate";
        let receipt = MOVEMENTS[..RECEIPTS].iter().position(|it| listed["block"] == it.0 && has_own_hash);
        match receipt {
            _ if wallet.is_some() && !self.is_by_wallet() => false,
            _ if self.run.is_of_balances => self.balance_agrees(wallet),
            Some(receipt) => self.has_movement(receipt) || self.is_whole(),
            None => self.is_whole() && found_through <= self.run.end,
        }
    }
}

/// The time and the hash of each of a fund's movements.
async fn stamps_of(desk: &Desk, fund: u64) -> Result<Vec<[String; 2]>> {
    let moved = desk.json(0, &format!("statement F{fund} --movements --at 1100")).await?;
    let words = |(nth, &(block, ..)): (usize, &(u64, u64, i64))| {
        let is_own = |it: &&Value| it["block"] == block && it["tx_hash"].is_string() == (nth < RECEIPTS);
        let own = moved["movements"].as_array().and_then(|all| all.iter().find(is_own)).context(moved.to_string())?;
        Ok(["time", "tx_hash"].map(|field| own[field].as_str().unwrap_or_default().to_owned()))
    };
    movements_of(fund).iter().enumerate().map(words).collect()
}

fn file(all: &[Books], stamps: &[Vec<[String; 2]>], is_of_balances: bool) -> String {
    let mut text = String::from("fund,token,amount,wallet") + if is_of_balances { "\n" } else { ",date,tx_hash\n" };
    for ((fund, books), stamps) in (0..).zip(all).zip(stamps) {
        let mut add = |amount: i64, nth: Option<u64>, rest: String| {
            let wallet = nth.filter(|_| books.names_wallets).map(|nth| address(wallet(fund, nth))).unwrap_or_default();
            text += &format!("F{fund},{},{amount},{wallet}{rest}\n", address(CASH));
        };
        if !is_of_balances {
            for row in &books.rows {
                let hash = row.hash.map_or("", |nth| &stamps[nth][1]);
                add(row.amount, Some(row.wallet), format!(",{},{hash}", stamps[row.dated][0]));
            }
            continue;
        }
        let wallets = if books.names_wallets { vec![Some(0), Some(1), Some(STRANGER)] } else { vec![None] };
        let booked = wallets.into_iter().filter(|&nth| nth != Some(STRANGER) || books.balance(nth) > 0);
        booked.for_each(|nth| add(books.balance(nth), nth, String::new()));
    }
    text
}

/// The judge knows only the planted movements and the rows that it wrote.
#[tokio::test(flavor = "multi_thread")]
async fn whatever_the_books_the_options_and_the_order_of_runs_only_what_agrees_exactly_is_cleared() -> Result<()> {
    let received = MOVEMENTS[..RECEIPTS].iter().copied().chain([(20, GUEST, MOVEMENTS[RECEIPTS].2)]);
    let of_fund =
        |fund| received.clone().map(move |(block, nth, amount)| (block, CASH, wallet(fund, nth), amount as u64));
    let (world, [ann, ..]) = firm_with(&Vec::from_iter((0..FUNDS).flat_map(of_fund))).await?;
    let (site, admin) = (&world.turn.site, Desk::of_admin(&world.turn.site.dir, &world.cluster.manifest));
    let owned = (0..2 * FUNDS).map(|nth| format!("F{},{},,\n", nth / 2, address(wallet(nth / 2, nth % 2))));
    let guests = (1..FUNDS).step_by(2).map(|fund| format!("F{fund},{},300,600\n", address(wallet(fund, GUEST))));
    site.write("funds.csv", &format!("fund,wallet,from_block,to_block\n{}", String::from_iter(owned.chain(guests))))?;
    site.write("tokens.csv", &format!("token,symbol,decimals\n{},CASH,2", address(CASH)))?;
    site.write("prices.csv", &format!("token,price\n{},1", address(CASH)))?;
    site.write("excluded.csv", &format!("token\n{}", address(CASH)))?;
    for line in ["funds import funds.csv", "tokens import tokens.csv", "period close FY --at 1000"] {
        admin.run(0, line).await?;
    }
    let mut stamps = Vec::new();
    for fund in 0..FUNDS {
        stamps.push(stamps_of(&ann, fund).await?);
    }

    let (random, mut saved, mut seen) = (&mut StdRng::seed_from_u64(7), BTreeMap::new(), BTreeMap::<_, u64>::new());
    let mut found_through = BTreeMap::new();
    for step in 0..STEPS {
        let run @ Run { is_of_balances, end, .. } = Run::random(random);
        let all = Vec::from_iter((0..FUNDS).map(|fund| Books::random(random, run, fund)));
        site.write("books.csv", &file(&all, &stamps, is_of_balances))?;
        let line = run.command(random);
        let output = ann.output(&line).await?;
        assert!(output.status.code() != Some(2), "`{line}`: {}", String::from_utf8_lossy(&output.stderr));
        saved.insert((is_of_balances, end), all);

        for listing in ["r", "r --period FY"].into_iter().take(1 + usize::from(saved.keys().any(|it| it.1 == ENDS[0])))
        {
            let listed = ann.json(0, &format!("breaks list {listing}")).await?;
            for row in listed["breaks"].as_array().context("breaks")? {
                let [id, fund, state] = ["id", "fund", "state"].map(|it| row[it].as_str().unwrap_or_default());
                let (fund, is_of_balances): (usize, _) = (fund[1..].parse()?, row["compared"] == "balances");
                let (end, key) = (row["run_block"].as_u64().context("a block")?, (listing, id.to_owned()));
                if state == "open" {
                    found_through.insert(key.clone(), end);
                }
                let books = &saved[&(is_of_balances, end)][fund];
                let agrees = books.corrects(row, found_through[&key]);
                let must_clear = agrees && !is_of_balances && books.run.looks_late && listing != "r";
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
