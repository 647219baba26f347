//! Collects a fund's movements from raw events, and matches the certificate's entries with them again.

use super::Transactions;
use crate::books::replay::{Held, Impossible};
use crate::rejection::{Rejection, require};
use crate::{Amount, Fund};
use corvid::{Address, Asset, B256, Height, Millis};
use foldhash::{HashMap, HashSet};
use reconciliation::transactions::{Break, Bridge, Compared, Direction, Facts, Leg, Sides, compare};
use reconciliation::{Assessment, Valuation, Version};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::RangeInclusive;

/// The movements that one certificate depends on.
pub struct Wanted {
    reach: RangeInclusive<Millis>,
    /// For each fund.
    hashes: Vec<HashSet<B256>>,
}

impl Wanted {
    pub fn by(Transactions { terms, entries, .. }: &Transactions) -> Self {
        Self { reach: terms.reach(), hashes: entries.iter().map(|rows| terms.sought(rows).collect()).collect() }
    }

    pub fn has(&self, fund: usize, time: Millis, tx_hash: &B256) -> bool {
        self.reach.contains(&time) || self.hashes[fund].contains(tx_hash)
    }
}

/// One fund's, over some of the blocks.
#[derive(Default)]
pub struct Movements {
    pub transfers: Vec<Leg>,
    /// What wallets add to the balance as they join or leave: each by itself, if the fund is compared by wallet.
    pub carried: HashMap<(Height, bool, Asset, Option<Address>), Amount>,
}

impl Movements {
    pub fn add(&mut self, mut other: Self) {
        self.transfers.append(&mut other.transfers);
        other.carried.into_iter().for_each(|(key, more)| self.carried.entry(key).or_default().0 += more.0);
    }
}

/// The dates and the blocks that some certificate needs turned into one another.
#[derive(Default)]
pub struct Calendar {
    /// In order.
    dates: Vec<Millis>,
    blocks: HashSet<Height>,
}

/// What some of the blocks tell of those.
#[derive(Default)]
pub struct Dated {
    times: HashMap<Height, Millis>,
    /// The first block that is at or after just so many of the dates.
    first_blocks: BTreeMap<usize, Height>,
}

impl Calendar {
    /// `changes` are the blocks at which its wallets join or leave.
    pub fn add(&mut self, certificate: &Transactions, changes: impl Iterator<Item = Height>) {
        self.blocks.extend(changes.chain([0]));
        self.dates.extend(certificate.entries.iter().flatten().map(|entry| entry.when.first));
        self.dates.sort();
        self.dates.dedup();
    }

    /// Blocks come in order.
    pub fn note(&self, block: Height, time: Millis, dated: &mut Dated) {
        dated.times.extend(self.blocks.contains(&block).then_some((block, time)));
        dated.first_blocks.entry(self.dates_through(time)).or_insert(block);
    }

    fn dates_through(&self, time: Millis) -> usize {
        self.dates.partition_point(|&date| date <= time)
    }
}

impl Dated {
    /// `later` is of the blocks that follow.
    pub fn add(&mut self, later: Self) {
        self.times.extend(later.times);
        later.first_blocks.into_iter().for_each(|(dates, block)| _ = self.first_blocks.entry(dates).or_insert(block));
    }
}

/// `funds` gives each one's holds, closing balances and movements. Counts the compared balances that are impossible.
pub fn check<'a>(
    (said, version): (&Transactions, Version),
    funds: impl Iterator<Item = (&'a Fund, Held<'a>, Movements)>,
    (calendar, dated): (&Calendar, &Dated),
) -> Result<Impossible, Rejection> {
    let terms = &said.terms;
    require!(terms.from_block > 0 || terms.after_ms < Some(dated.times[&0]), "the period starts after block 0");
    // Prices and exclusions bear on no match, and the classes have been checked offline.
    let policy = said.materiality.as_ref().map(|it| it.policy.clone()).unwrap_or_default();
    let (valuation, mut all) = (Valuation { policy, version, ..Valuation::default() }, Compared::default());
    let decimals = HashMap::from_iter(said.decimals.iter().map(|it| (it.token, it.decimals)));
    let labels = HashMap::from_iter(said.bridges.iter().map(|it| (it.asset(), (&it.symbol, it.decimals))));
    for ((listed, held, Movements { transfers: mut legs, carried }), entries) in funds.zip(&said.entries) {
        let carried = carried.into_iter().map(|((block, has_joined, asset, wallet), amount)| {
            let direction = if has_joined { Direction::Joined } else { Direction::Left };
            Leg { asset, wallet, block, time: dated.times[&block], event: None, direction, amount }
        });
        legs.extend(carried.filter(|leg| terms.reach().contains(&leg.time)));
        let facts = |asset: Asset, wallet: Option<Address>| {
            let listed = decimals.get(&asset.token).copied().filter(|_| asset.token_id.is_none());
            let (symbol, decimals) = labels.get(&asset).copied().unwrap_or((&None, listed));
            let of_wallet = |wallet| held.wallets.as_ref()?.get(&(asset, wallet));
            let closing = wallet.map_or_else(|| held.sums.get(&asset), of_wallet).cloned().unwrap_or_default();
            let is_overdrawn = wallet.is_none() && held.overdrawn.contains(&asset);
            Facts { symbol: symbol.clone(), decimals, closing, is_overdrawn }
        };
        let holds = listed.wallets.iter().filter(|it| terms.meets(it.from_block, it.to_block));
        let owned = HashSet::from_iter(holds.map(|it| it.wallet));
        let sides = Sides { fund: held.fund, owns: &|wallet| owned.contains(&wallet), entries, legs };
        let Ok(compared) = compare(sides, (terms, &valuation), facts, |_| Ok::<_, Infallible>(()));
        all.append(compared);
    }
    let found =
        all.finish(terms, |date| dated.first_blocks.range(calendar.dates_through(date)..).next().map(|it| *it.1));
    let unassessed = |row: &Break| Break { assessment: Assessment::default(), ..row.clone() };
    same("break", said.rows.iter().map(unassessed), found.rows.iter().map(unassessed))?;
    same("bridge", said.bridges.iter().map(|it| Bridge { price: None, ..it.clone() }), found.bridges)?;
    let hidden = found.hidden_negative_balances;
    same("counts", [said.counts], [found.counts])
        .map(|()| Impossible { shown: found.negative_balances - hidden, hidden })
}

fn same<T: PartialEq + serde::Serialize>(
    what: &str,
    said: impl IntoIterator<Item = T>,
    found: impl IntoIterator<Item = T>,
) -> Result<(), Rejection> {
    let text = |it: Option<T>| it.map_or("none".into(), |it| serde_json::json!(it).to_string());
    for (said, found) in said.into_iter().map(Some).chain([None]).zip(found.into_iter().map(Some).chain([None])) {
        require!(said == found, "the certificate has the {what} {}, where the chain gives {}", text(said), text(found));
    }
    Ok(())
}
