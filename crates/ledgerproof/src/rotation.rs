//! Keeping a node with a wrong wrapping key from making a signing secret that the others cannot unwrap.

use crate::node::Node;
use crate::setup::wrapping;
use anyhow::{Result, bail};
use futures::future::try_join_all;
use ledger::{NodeInfo, SigningSecret, State};
use serde::{Deserialize, Serialize};
use std::{path::PathBuf, time::Duration};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Whether a node's wrapping key opens this secret.
#[derive(Serialize, Deserialize)]
struct Opens(SigningSecret);

impl net::Call for Opens {
    const NAME: &'static str = "keys.opens";
    type Reply = bool;
}

/// `keys` is the folder of this node's credentials.
pub fn serve(keys: PathBuf, routes: &mut net::Routes) {
    routes.handle(move |Opens(secret)| {
        let keys = keys.clone();
        store::blocking(move || wrapping::reveal(&secret, &keys).is_ok())
    });
}

/// Fails if this node's key does not open the present secret, unless no query node's does: then the key is lost, and
/// this one replaces it.
pub async fn check(node: &Node, view: &State) -> Result<()> {
    let Err(error) = node.signing_secret(view) else { return Ok(()) };
    let (error, call) = (&error.to_string(), &Opens(view.access.signing_key.clone()));
    let ask = |other: NodeInfo| async move {
        match node.peers.call(&other.callee(), call, CALL_TIMEOUT).await {
            Ok(false) => Ok(()),
            Ok(true) => bail!("{error}, and that of {} does: copy it from there", other.name),
            Err(_) => bail!("{error}, and that of {} may: first start or remove that node", other.name),
        }
    };
    let asked: Vec<NodeInfo> = view.nodes.iter().filter(|it| it.info.roles.query).map(|it| it.info.clone()).collect();
    try_join_all(asked.into_iter().map(ask)).await.map(drop)
}
