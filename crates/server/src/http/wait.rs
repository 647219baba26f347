//! Waits for W to pass a block or a date.

use super::App;
use super::admitting::Pass;
use super::error::{ApiError, Result};
use super::request::{Caller, Params};
use super::stall::stalled;
use crate::node::Node;
use axum::{Extension, Json, extract::State, http::HeaderMap};
use corvid::Span;
use ledger::Ledger;
use query::{Ask, At, Bound, QueryError, Stamp};
use serde::Deserialize;
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

const INTERVAL: Duration = Duration::from_millis(100);
/// Proxies often give a silent request a minute.
const MOST_SECONDS: u64 = 50;

pub fn routes() -> OpenApiRouter<Arc<Node>> {
    OpenApiRouter::new().routes(routes!(wait))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Awaited {
    /// A block, or a date or time with its zone.
    at: String,
    /// How long to wait before it is refused as `past_watermark`. 50 by default, and at most.
    seconds: Option<u64>,
}

/// Replies as soon as `at` is certified. If a gap or a dispute is in the way, it fails at once with 409 and `gap`.
#[utoipa::path(get, path = "/v1/wait", params(Awaited),
    responses((status = OK, body = Object, description = "The bound."), ApiError),
)]
async fn wait(
    State(node): App,
    headers: HeaderMap,
    Extension(pass): Extension<Pass>,
    mut caller: Caller,
    Params(Awaited { at, seconds }): Params<Awaited>,
) -> Result<Json<Stamp>> {
    let at: At = at.parse()?;
    let deadline = Instant::now() + Duration::from_secs(seconds.unwrap_or(MOST_SECONDS).min(MOST_SECONDS));
    let standing = |view: &ledger::State| (view.log.certified_end(), view.obstacle(at.block()));
    loop {
        let refusal =
            match Bound::resolve(caller.view.clone(), &*node.store, Ask { at: Some(at), ..caller.ask() }).await {
                Ok(bound) => return whole(&bound).map(|()| Json(bound.stamp())),
                Err(refusal @ QueryError::PastWatermark(_)) => refusal,
                Err(error) => return Err(error.into()),
            };
        let before = standing(&caller.view);
        if let (_, Some(obstacle)) = before {
            return Err(ApiError::gap(format!("W cannot pass {at}, since {obstacle}")));
        }
        // A view keeps its files.
        drop(caller);
        pass.end_turn();
        while standing(&node.ledger.view()) == before {
            if Instant::now() >= deadline {
                let mut refusal = ApiError::from(refusal);
                refusal.message.extend(stalled(&node, &node.ledger.view()).map(|why| format!(". W is stalled: {why}")));
                return Err(refusal);
            }
            // It could outlast the node, and another can take it up where it is.
            super::check_staying(&node)?;
            tokio::time::sleep(INTERVAL).await;
        }
        caller = Caller::identify(node.ledger.confirmed_view().await?, &headers)?;
    }
}

/// Blocks that were certified may have been lost since.
fn whole(bound: &Bound) -> Result<()> {
    match tokio::task::block_in_place(|| bound.view.losses_in(Span::new(0, bound.block + 1)).next()) {
        Some((blocks, loss)) => Err(ApiError::gap(loss.describe(blocks))),
        None => Ok(()),
    }
}
