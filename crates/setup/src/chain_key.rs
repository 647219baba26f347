//! Replacing the key of a finality signer, when it is lost or stolen.
//!
//! The old key has no part in it, since it may be gone, or a thief's. Nothing that it signed is carried over.

use super::{Layout, rpc_urls};
use anyhow::{Context, Result, ensure};
use corvid::{B256, Chain, Checkpoint, Height};
use ethereum_rpc::Client;
use ethereum_rpc::signer::{SignerError, Signers};
use ledger::Genesis;

/// Makes `genesis` that of a cluster which trusts `key`. The new signer must have the blocks that were certified, unless
/// the operator says that a dispute `is_resolved` in its favour.
pub async fn replace(genesis: &mut Genesis, key: B256, layout: &Layout, is_resolved: bool) -> Result<()> {
    let chain = Chain { key, ..genesis.chain };
    ensure!(
        !genesis.chain_kind.is_corvid() && !layout.signers.is_empty(),
        "only the key of Ethereum's finality signer can be replaced"
    );
    ensure!(genesis.conflict.is_none(), "the old key has signed two histories, so a new one needs --dispute-resolved");
    (genesis.chain, genesis.chain_kind) = (chain, layout.chain_kind(&chain).await?);
    let Some(Checkpoint { height, hash, .. }) = genesis.issued else { return Ok(()) };
    let signed = checkpoint(layout, &chain, height).await;
    genesis.issued = signed.with_context(|| format!("the new signer does not sign block {height}"))?;
    ensure!(
        is_resolved || genesis.issued.is_some(),
        "the new signer has not finalized block {height}, which was certified"
    );
    ensure!(
        is_resolved || genesis.issued.is_some_and(|signed| signed.hash == hash),
        "the new signer has another block {height} than the certified {hash}. Check its endpoints. If they are right, \
         false blocks were certified, and --dispute-resolved gives those up"
    );
    Ok(())
}

async fn checkpoint(layout: &Layout, chain: &Chain, height: Height) -> Result<Option<Checkpoint>> {
    let signers = Signers::new(rpc_urls(&layout.signers)?);
    for url in rpc_urls(&layout.rpcs)? {
        match signers.at_with_headers(chain, height, &Client::new(url)).await {
            Err(SignerError::NoHeaders) => {}
            signed => return Ok(signed?),
        }
    }
    Err(SignerError::NoQuorum.into())
}
