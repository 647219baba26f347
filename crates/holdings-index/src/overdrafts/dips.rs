//! Finds where a wallet gives more than it has got within some blocks, and looks back for what covers that.

use super::changes::{Changes, Tally};
use super::reads::{Index, Order, want_of};
use crate::{Amount, HoldingsError};
use accounts::Detail;
use corvid::{Address, Asset, Height, Span};
use futures::TryStreamExt;
use itertools::Itertools;

/// The first look back takes at least so small a share of the blocks before a dip's, and of those in which it was found.
const SHARE_OF_HISTORY: u64 = 256;
const SHARE_OF_SPAN: u64 = 4;

/// Each further one takes so many times more.
const WIDENING: u64 = 4;

/// So many dips are looked back for together. A busy wallet's then lie in a few ranges of tokens.
pub const DIPS_PER_READ: usize = 1 << 14;

/// A tally that falls below what it was at the start of some blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Dip {
    pub wallet: Address,
    pub asset: Asset,
    pub tally: Tally,
    /// The first and the last block at whose end it is lower, of those that change it.
    pub blocks: [Height; 2],
    /// How far it falls. That is below zero.
    pub depth: Amount,
    /// Whether it is still lower at the end.
    pub lasts: bool,
}

/// Adds a wallet's dips, in order, in the tallies that are wanted. If it has more than `most`, it adds none and gives false. The zero
/// address is rightly below zero.
pub fn find(
    wallet: Address,
    changes: &Changes,
    (is_wanted, most): (impl Fn(&Asset, Tally) -> bool, usize),
    dips: &mut Vec<Dip>,
) -> bool {
    let known = dips.len();
    for (asset, own) in changes.by_asset().filter(|_| wallet != Address::ZERO) {
        for tally in Tally::ALL.into_iter().filter(|&it| own.may_lower(it)) {
            let (mut sum, mut depth, mut blocks) = (Amount::ZERO, Amount::ZERO, None::<[Height; 2]>);
            for (block, change) in own.by_block(&[tally]) {
                sum += change;
                if sum.is_negative() {
                    (depth, blocks) = (depth.min(sum), Some([blocks.map_or(block, |[first, _]| first), block]));
                }
            }
            let dip = |blocks| Dip { wallet, asset: *asset, tally, blocks, depth, lasts: sum.is_negative() };
            dips.extend(blocks.filter(|_| is_wanted(asset, tally)).map(dip));
        }
        if dips.len() - known > most {
            dips.truncate(known);
            return false;
        }
    }
    dips[known..].sort_unstable();
    true
}

/// Those of some dips in `span`, which are in order, that the blocks from `floor` up to it do not cover.
///
/// A dip is covered if the tally was as low at some earlier block. So it is not below zero, unless it was then. The first block at
/// which a tally is below zero is therefore never covered.
pub async fn uncovered(
    index: Index<'_>,
    mut dips: Vec<Dip>,
    (floor, span): (Height, Span),
) -> Result<Vec<Dip>, HoldingsError> {
    let (mut end, mut width) = (span.start, (span.start / SHARE_OF_HISTORY).max(span.len() / SHARE_OF_SPAN).max(1));
    while end > floor && !dips.is_empty() {
        let start = end.saturating_sub(width).max(floor);
        let wallets = dips.iter().map(|it| it.wallet).dedup().collect_vec();
        let want = want_of(dips.iter().map(|it| it.asset), Span::new(start, end), Detail::Net);
        let mut reads = index.read(wallets, want, Order::Backward);
        while let Some(read) = reads.try_next().await? {
            dips = index
                .compute(read.bytes(), move || {
                    read.each_wallet(true, |wallet, changes| cover(wallet, changes, &mut dips))?;
                    dips.retain(|it| it.depth.is_negative());
                    Ok::<_, HoldingsError>(dips)
                })
                .await?;
        }
        (end, width) = (start, width * WIDENING);
    }
    Ok(dips)
}

/// Adds a wallet's changes to the depths of its dips, from the last back, until those are no longer below zero.
fn cover(wallet: Address, changes: &Changes, dips: &mut [Dip]) {
    let (start, end) = (dips.partition_point(|it| it.wallet < wallet), dips.partition_point(|it| it.wallet <= wallet));
    let dips = &mut dips[start..end];
    for (asset, own) in changes.by_asset() {
        let first = dips.partition_point(|it| it.asset < *asset);
        for dip in dips[first..].iter_mut().take_while(|it| it.asset == *asset) {
            for (_, change) in own.by_block(&[dip.tally]).rev() {
                dip.depth += change;
                if !dip.depth.is_negative() {
                    break;
                }
            }
        }
    }
}
