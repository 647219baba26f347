//! The way out when the ledger's members disagree on what was committed, or most of their disks are lost.

use super::{Config, owner::act_as_owner};
use anyhow::{Context, Result};
use consensus::{Keeping, StoppedMember};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct ResolveConflict {
    /// The configuration of a stopped node with the ledger role
    #[arg(long)]
    config: PathBuf,
    /// Goes on from this member's ledger. For one member only
    #[arg(long, conflicts_with = "discard")]
    keep: bool,
    /// Moves this member's ledger aside, so that it joins the kept one. For every other member
    #[arg(long)]
    discard: bool,
    /// Keeps a member that has met no conflict, when most members' disks are lost. Whatever only they had is given up
    #[arg(long, requires = "keep")]
    accept_loss: bool,
    /// Answers at once, as when a gap keeps W from the chain's newest checkpoint. Another ledger may have shown a higher W
    #[arg(long, requires = "keep")]
    allow_lower_watermark: bool,
}

impl ResolveConflict {
    pub async fn run(self) -> Result<()> {
        let config = Config::load(&self.config)?;
        act_as_owner(&config)?;
        // A member that meets a conflict closes its log for a moment, so the log's own lock is not enough.
        let _lock = crate::node::lock(&config).context("cannot act on a running node")?;
        let (name, mut member) = (&config.name, StoppedMember::open(&config.ledger_dir(), &config.info()).await?);
        if self.keep {
            member
                .keep(Keeping { accept_loss: self.accept_loss, allow_lower_watermark: self.allow_lower_watermark })
                .await?;
            println!("{name}'s ledger is kept. Discard every other member's before you start any node.");
        } else if self.discard {
            println!("{name}'s ledger is now in {}.", member.discard()?.display());
        } else {
            match member.conflict()? {
                Some(conflict) => println!("conflict: between {} and {}", conflict.nodes[0], conflict.nodes[1]),
                None => println!("conflict: none that this member has heard of"),
            }
            describe(&*member.state().await?);
        }
        Ok(())
    }
}

/// One fact to a line, so that `diff` shows what two members disagree on. It has all that an admin can change.
fn describe(state: &ledger::State) {
    let (funds, tokens, decoders, access) = (&state.funds, &state.tokens, &state.decoders, &state.access);
    println!("watermark: {}", state.log.watermark_end().checked_sub(1).map_or("none".into(), |w| w.to_string()));
    println!("decoder version: {}", decoders.newest().0);
    for (version, abi) in decoders.history() {
        println!("ABI {:?}: version {version}, digest {}", abi.name, ledger::digest(abi));
    }
    println!("funds version: {}", funds.version.0);
    for (name, _) in funds.names(funds.version) {
        let Some((since, wallets)) = funds.get(name, funds.version) else { continue };
        let digest = ledger::digest(&wallets);
        println!("fund {name:?}: {} wallets, since version {}, digest {digest}", wallets.len(), since.0);
    }
    println!("tokens version: {}", tokens.version.0);
    for (address, token) in tokens.iter(tokens.version) {
        println!("token {address}: {:?}, {} decimals, rule {:?}", token.symbol, token.decimals, token.rule);
    }
    for node in state.nodes.iter() {
        println!("node {}{}", node.info.name, if node.draining { ": draining" } else { "" });
    }
    for user in access.users.values() {
        let funds = user.funds.as_ref().map_or("every fund".into(), |funds| format!("{funds:?}"));
        println!("user {:?}: {:?}, {funds}, token hash {}", user.name, user.role, user.token_hash);
    }
    access.cluster_keys.iter().for_each(|key| println!("cluster key: {key}"));
}
