//! Keeping a node with a wrong wrapping key from making a signing secret that the others cannot unwrap.

use crate::node::Node;
use anyhow::{Result, bail};
use futures::future::join_all;
use ledger::{NodeInfo, NodeName, SigningSecret, State};
use serde::{Deserialize, Serialize};
use setup::wrapping;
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
/// this one replaces it, provided that every query node's opens the `new` secret.
pub async fn check(node: &Node, view: &State, new: &SigningSecret) -> Result<()> {
    let Err(error) = node.signing_secret(view) else { return Ok(()) };
    let error = &error.to_string();
    if let Some(name) = first_that_answers(true, node, view, &view.access.signing_key, error).await? {
        bail!("{error}, and that of {name} does: copy it from there");
    }
    if let Some(name) = first_that_answers(false, node, view, new, error).await? {
        bail!("the new {} must be the same on every query node, and that of {name} is not", wrapping::FILE);
    }
    Ok(())
}

/// Asks every query node whether its key opens `secret`. `error` is why they must all answer.
async fn first_that_answers(
    opens: bool,
    node: &Node,
    view: &State,
    secret: &SigningSecret,
    error: &str,
) -> Result<Option<NodeName>> {
    let call = &Opens(secret.clone());
    let ask = |other: NodeInfo| async move {
        match node.peers.call(&other.callee(), call, CALL_TIMEOUT).await {
            Ok(answer) => Ok((answer == opens).then_some(other.name)),
            Err(_) => bail!("{error}, and that of {} may: first start or remove that node", other.name),
        }
    };
    let asked: Vec<NodeInfo> = view.nodes.iter().filter(|it| it.info.roles.query).map(|it| it.info.clone()).collect();
    join_all(asked.into_iter().map(ask))
        .await
        .into_iter()
        .filter_map(Result::transpose)
        .min_by_key(Result::is_err)
        .transpose()
}
