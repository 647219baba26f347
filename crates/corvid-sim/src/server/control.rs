//! Control calls, which make one replica fork or misbehave.

use super::{Replica, compute};
use crate::{Fault, FaultKind, ForkKind, tip};
use anyhow::{Context, Result};
use axum::{
    Json,
    extract::{Path, State},
    http::StatusCode,
};
use bytes::Bytes;
use serde::Deserialize;
use serde_json::{Map, Value, json};
use std::sync::Arc;

type Reply = (StatusCode, Json<Value>);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Fork {
    depth: u64,
    #[serde(default)]
    kind: ForkKind,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Release {
    kind: Option<FaultKind>,
}

/// Runs `work`, which may wait for the tip's lock, off the async threads.
async fn reply(work: impl FnOnce() -> Result<Value> + Send + 'static) -> Reply {
    match compute(work).await {
        Ok(Ok(value)) => (StatusCode::OK, Json(value)),
        Ok(Err(error)) => (StatusCode::BAD_REQUEST, Json(json!({"error": format!("{error:#}")}))),
        Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, Json(json!({"error": error.to_string()}))),
    }
}

pub async fn call(State(replica): State<Arc<Replica>>, Path(call): Path<String>, body: Bytes) -> Reply {
    reply(move || {
        let body = if body.is_empty() { &b"{}"[..] } else { &body };
        let reply = apply(&replica, &call, serde_json::from_slice(body).context("the body must be a JSON object")?)?;
        // Long polls look again, since a fault can change what the tip appears to be.
        replica.branch.send_modify(|_| {});
        Ok(reply)
    })
    .await
}

fn apply(replica: &Replica, call: &str, mut fields: Map<String, Value>) -> Result<Value> {
    match call {
        "fork" => {
            let Fork { depth, kind } = serde_json::from_value(fields.into())?;
            Ok(json!(replica.grower.lock().fork(depth, kind)?))
        }
        "release" => {
            replica.faults.release(serde_json::from_value::<Release>(fields.into())?.kind);
            Ok(json!({}))
        }
        _ => {
            fields.insert("kind".into(), call.into());
            let mut fault: Fault = serde_json::from_value(fields.into())?;
            fault.check()?;
            if fault.kind == FaultKind::ConflictingCheckpoint && fault.block.is_none() {
                // A follower has seen this one's honest twin.
                fault.block = Some(replica.branch().settled.height);
            }
            let reply = json!(fault);
            replica.faults.add(fault, tip::now());
            Ok(reply)
        }
    }
}

pub async fn state(State(replica): State<Arc<Replica>>) -> Reply {
    reply(move || {
        let (branch, shape) = (replica.branch(), &replica.canon.generator.shape);
        let extra = replica.canon.generator.extra_events.partition_point(|event| event.block <= branch.settled.height);
        let grower = replica.grower.lock();
        Ok(json!({
            "head": branch.head().height,
            "head_hash": branch.head().hash(),
            "settled_tip": branch.settled.height,
            "settled_events": shape.events_before(branch.settled.end()) + extra as u64,
            "history_blocks": replica.canon.profile.history_blocks,
            "start_ms": replica.pace.start_ms,
            "now_ms": tip::now(),
            "checkpoints": grower.publications,
            "fork_count": grower.fork_count,
            "forks": grower.forks,
            "faults": replica.faults.active(tip::now()).faults,
        }))
    })
    .await
}
