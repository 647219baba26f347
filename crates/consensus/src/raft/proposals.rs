//! A leader appends a request once, however often its sender repeats it meanwhile.
//!
//! A sender cannot tell a slow leader from a silent connection. Each copy would make a slow disk slower still.

use crate::messages::timeout_for;
use crate::node::Raft;
use crate::types::{Applied, Encoded};
use bytes::Bytes;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::watch;

/// By the requests' bytes, which differ near their start, at a random ID.
#[derive(Default)]
pub struct Proposals(Arc<Mutex<BTreeMap<Bytes, watch::Receiver<Option<Applied>>>>>);

impl Proposals {
    /// `None` if this member does not lead until the request is applied.
    pub async fn propose(&self, raft: &Raft, request: Encoded) -> Option<Applied> {
        let key = request.0.clone();
        let mut result = self.0.lock().entry(key).or_insert_with(|| self.append(raft.clone(), request)).clone();
        result.wait_for(Option::is_some).await.ok()?.clone()
    }

    fn append(&self, raft: Raft, request: Encoded) -> watch::Receiver<Option<Applied>> {
        let (all, key, (sender, result)) = (self.0.clone(), request.0.clone(), watch::channel(None));
        tokio::spawn(async move {
            if let Ok(reply) = raft.client_write(request).await {
                sender.send_replace(reply.data);
                // A repeat may still be on its way.
                tokio::time::sleep(timeout_for(key.len())).await;
            }
            all.lock().remove(&key);
        });
        result
    }
}
