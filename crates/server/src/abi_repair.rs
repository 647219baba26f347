//! Registers again the ABIs that an earlier version took although they clash, which makes a decoder version that heeds that.

use anyhow::Result;
use ledger::{Command, Ledger};
use segment::Decoder;
use std::time::Duration;

const INTERVAL: Duration = Duration::from_millis(250);

/// It goes on for good, since a node's first view may be a snapshot from before such an ABI. Every node may do this at
/// once: an ABI is registered only once.
pub async fn run(ledger: &dyn Ledger) -> Result<()> {
    let mut sound = None;
    loop {
        let decoders = ledger.view().decoders.clone();
        if sound != Some(decoders.newest()) {
            match Decoder::repair(&decoders)? {
                None => sound = Some(decoders.newest()),
                Some(abi) => {
                    tracing::warn!(
                        abi = abi.name,
                        "its events look like a built-in table's or another ABI's, and those that both claim are now undecoded"
                    );
                    ledger.submit(Command::AddAbi(abi)).await.ok();
                }
            }
        }
        tokio::time::sleep(INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ledger::{Abi, Genesis, LocalLedger, NodeInfo, Roles};
    use serde_json::json;

    #[tokio::test(start_paused = true)]
    async fn an_abi_that_comes_into_view_after_the_start_is_repaired_too() {
        let ledger =
            LocalLedger::new(NodeInfo { name: "n1".into(), address: String::new(), zone: None, roles: Roles::ALL });
        ledger.apply(Command::Found(Genesis::default().into())).unwrap();
        let inputs = [("from", "address", true), ("to", "address", false), ("value", "uint256", true)];
        let inputs = inputs.map(|(name, kind, indexed)| json!({"name": name, "type": kind, "indexed": indexed}));
        let event = json!({"type": "event", "name": "Transfer", "anonymous": false, "inputs": inputs});
        let as_0_3_stored_it = json!({"abi": [event], "ledgerproof_contracts": [corvid::Address::repeat_byte(3)]});
        let replay_the_log = async {
            tokio::time::sleep(INTERVAL * 10).await;
            ledger
                .apply(Command::AddAbi(Abi { name: "odd".into(), json: as_0_3_stored_it.to_string().into() }))
                .unwrap();
            tokio::time::sleep(INTERVAL * 10).await;
        };
        tokio::join!(replay_the_log, tokio::time::timeout(INTERVAL * 20, run(&*ledger))).1.ok();
        let decoders = &ledger.view().decoders;
        assert!(Decoder::of(decoders, decoders.newest()).unwrap().contested_tokens().next().is_some());
    }
}
