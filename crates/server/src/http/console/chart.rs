//! One token's or item's balance over time.

use crate::http::error::{ApiError, Result};
use crate::node::Node;
use crate::sql_holdings::as_of;
use corvid::{Asset, Height, Millis};
use futures::{StreamExt, TryStreamExt, stream};
use holdings::{Amount, Subject};
use ledger::warning::{self, Warning};
use query::{Ask, At, Bound, Stamp};
use serde::Serialize;

/// Steps from the first point to the last. Each point costs one holdings look-up.
const STEPS: u64 = 48;

/// Look-ups at once, so that one chart of a giant fund does not take every core.
const CONCURRENT_LOOK_UPS: usize = 4;

#[derive(Serialize)]
pub struct Series {
    #[serde(flatten)]
    stamp: Stamp,
    /// Of a listed token, whether or not it is held.
    #[serde(skip_serializing_if = "Option::is_none")]
    symbol: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    decimals: Option<u8>,
    points: Vec<Point>,
    /// Only those of its points. The holdings beside it have the others.
    warnings: Vec<String>,
}

#[derive(Serialize)]
struct Point {
    block: Height,
    time: Millis,
    amount: Amount,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    negative: bool,
}

impl Series {
    /// The balances at evenly spaced blocks from `first` to the bound, all from the bound's view and versions.
    pub async fn read(node: &Node, bound: &Bound, subject: &Subject, asset: Asset, first: Height) -> Result<Self> {
        let width = bound.block.checked_sub(first).ok_or_else(|| ApiError::invalid("`after` is past `at`"))?;
        let mut blocks: Vec<Height> = (0..=STEPS).map(|step| first + width * step / STEPS).collect();
        blocks.dedup();
        let point = |block| async move {
            let ask = Ask {
                at: Some(At::Block(block)),
                provisional: !bound.certified,
                funds_version: Some(bound.funds_version),
                tokens_version: Some(bound.tokens_version),
                decoder_version: Some(bound.decoder_version),
                ..Ask::default()
            };
            let at = Bound::resolve(bound.view.clone(), &*node.store, ask).await?;
            let held = node.holdings.holding(&as_of(&at), subject, asset).await?.holdings;
            let row = held.iter().find(|row| row.asset() == asset);
            let (amount, negative) = row.map(|row| (row.amount, row.label.negative)).unwrap_or_default();
            Ok::<_, ApiError>(Point { block, time: at.time, amount, negative })
        };
        let look_ups: Vec<_> = blocks.into_iter().map(point).collect();
        let points: Vec<Point> = stream::iter(look_ups).buffered(CONCURRENT_LOOK_UPS).try_collect().await?;
        let listed = bound.view.tokens.get(&asset.token, bound.tokens_version);
        let (symbol, decimals) = listed.map(|it| (it.symbol.clone(), it.decimals)).unzip();
        let warnings =
            warning::lines([Warning::NegativeBalances(points.iter().filter(|it| it.negative).count() as u64)]);
        Ok(Self { stamp: bound.stamp(), symbol, decimals: asset.token_id.map(|_| 0).or(decimals), points, warnings })
    }
}
