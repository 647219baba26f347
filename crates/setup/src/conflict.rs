//! The way out when the record and the members' disks have both lost something.

use super::{Config, owner::act_as_owner};
use anyhow::{Context, Result};
use consensus::StoppedMember;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct ResolveConflict {
    /// The configuration of a stopped node with the ledger role
    #[arg(long)]
    config: PathBuf,
    /// Goes on from this member's ledger. For one member only
    #[arg(long)]
    keep: bool,
    /// Answers at once, as when a gap keeps W from the chain's newest checkpoint. Another ledger may have shown a higher W
    #[arg(long, requires = "keep")]
    allow_lower_watermark: bool,
}

impl ResolveConflict {
    pub async fn run(self) -> Result<()> {
        let config = Config::load(&self.config)?;
        act_as_owner(&config)?;
        let _lock = crate::lock(&config).context("cannot act on a running node")?;
        let member = StoppedMember::open(&config.ledger_dir(), &config.info(), &config.open_archive()?).await?;
        if self.keep {
            member.keep(&config.cluster, self.allow_lower_watermark).await?;
            println!("{}'s ledger is kept. Start every node.", config.name);
        } else {
            let agrees = if member.agrees_with_record { "agrees with" } else { "is damaged, or lacks part of" };
            println!("record: it {agrees} this member's ledger");
            describe(&member.state);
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
