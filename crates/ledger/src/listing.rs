//! What a ledger holds, for an operator who must choose between two.

use crate::workpapers::End;
use crate::{Access, Nodes, SignIn, State, digest};
use std::collections::BTreeSet;

impl State {
    /// One fact to a line, so that `diff` shows what two ledgers disagree on.
    pub fn listing(&self) -> Vec<String> {
        // Every part is named, so that a new one cannot be left out by oversight.
        let Self {
            log,
            nodes,
            funds,
            tokens,
            decoders,
            access,
            periods,
            workpapers,
            // Two ledgers of one cluster have the same.
            chain: _,
            cluster: _,
            chain_kind: _,
            issued: _,
            restored: _,
            predecessors: _,
            resolved_disputes: _,
            // They are made again from the chain.
            forks: _,
            files: _,
            index: _,
            locator: _,
            accounts: _,
            sums: _,
            contracts: _,
            salvage: _,
            left_out: _,
            // The choice itself skips past, waits for or names as lost what the other ledger had.
            numberings: _,
            awaited: _,
            accepted_losses: _,
            query_log: _,
            // They hold nothing that an admin could make again.
            revision: _,
            lineage: _,
            leases: _,
            founding: _,
            results: _,
            result_order: _,
            receipts: _,
            index_generation: _,
            outcomes_collected_to: _,
            last_changes: _,
            former_holders: _,
            rules: _,
            record: _,
            staging: _,
            pack_folders: _,
        } = self;
        let watermark = log.watermark_end().checked_sub(1).map_or("none".into(), |block| block.to_string());
        let mut lines = vec![format!("watermark: {watermark}")];
        lines.extend(
            log.conflict.map(|it| format!("dispute: from block {}, digest {}", log.undisputed_end(), digest(&it))),
        );
        lines.push(format!("decoder version: {}", decoders.newest().0));
        for (version, abi) in decoders.history() {
            lines.push(format!("ABI {:?}: version {version}, digest {}", abi.name, digest(abi)));
        }
        lines.push(format!("funds version: {}", funds.version.0));
        for (name, _) in funds.names(funds.version) {
            let Some((since, wallets)) = funds.get(name, funds.version) else { continue };
            let (count, digest) = (wallets.len(), digest(&wallets));
            lines.push(format!("fund {name:?}: {count} wallets, since version {}, digest {digest}", since.0));
        }
        lines.push(format!("tokens version: {}", tokens.version.0));
        for (address, it) in tokens.iter(tokens.version) {
            lines.push(format!("token {address}: {:?}, {} decimals, rule {:?}", it.symbol, it.decimals, it.rule));
        }
        for period in periods.iter() {
            let (name, terms) = (period.name.to_string(), &period.terms);
            let after = terms.after.as_ref().map_or(String::new(), |after| format!("after {after}, "));
            let versions = format!(
                "funds version {}, tokens version {}, decoder version {}",
                terms.funds_version, terms.tokens_version, terms.decoder_version
            );
            lines.push(format!("period {name:?}: {after}at {}, {versions}, digest {}", terms.at, digest(period)));
        }
        let End { entries, digest } = workpapers.end;
        lines.extend((entries > 0).then(|| format!("registers of breaks: {entries} entries, digest {digest}")));
        [lines, of_nodes(nodes), of_access(access)].concat()
    }
}

fn of_nodes(Nodes { by_name, removed, .. }: &Nodes) -> Vec<String> {
    let listed =
        by_name.iter().map(|(name, node)| format!("node {name}{}", if node.draining { ": draining" } else { "" }));
    listed.chain(removed.iter().map(|name| format!("node {name}: removed"))).collect()
}

fn of_access(Access { users, signing_key: _, cluster_keys, sign_in, sessions, people: _ }: &Access) -> Vec<String> {
    let seen = |funds: &Option<BTreeSet<String>>| funds.as_ref().map_or("every fund".into(), |it| format!("{it:?}"));
    let mut lines = Vec::new();
    for it in users.values() {
        lines.push(format!("user {:?}: {:?}, {}, token hash {}", it.name, it.role, seen(&it.funds), it.token_hash));
    }
    if let Some(sign_in) = sign_in {
        let settings = digest(&SignIn { groups: Default::default(), ..SignIn::clone(sign_in) });
        lines.push(format!("sign-in: {:?}, client {:?}, digest {settings}", sign_in.issuer, sign_in.client_id));
        for (name, rights) in &sign_in.groups {
            lines.push(format!("group {name:?}: {:?}, {}", rights.role, seen(&rights.funds)));
        }
    }
    lines.extend(sessions.people.iter().map(|(hash, it)| format!("session of {:?}: token hash {hash}", it.name)));
    for (hash, it) in &sessions.short_lived {
        lines.push(format!("short-lived token: hash {hash}, made with {}, until {}", it.parent, it.expires));
    }
    lines.extend(cluster_keys.iter().map(|key| format!("cluster key: {key}")));
    lines
}
