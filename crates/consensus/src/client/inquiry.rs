//! Whom the ledger waits for, when it confirms nothing. Each member knows only its own part, so all are asked.

use crate::client::Consensus;
use crate::messages::{Answer, Ask};
use futures::future::join_all;
use std::time::Duration;
use tokio::time::timeout;

impl Consensus {
    /// A line on each member that has a problem or is silent for `patience`, in the order of their names.
    pub async fn troubled_members(&self, patience: Duration) -> Vec<String> {
        let own = self.local.node.roles.ledger.then(|| self.local.node.callee());
        let inquire = async |address: String| {
            let name = address.split_once('@').map_or(&*address, |(name, _)| name);
            match timeout(patience, self.ask(&address, &Ask::Problem)).await {
                Ok(Some(Answer::Problem(problem))) => problem.map(|problem| format!("{name}: {problem}")),
                _ => Some(format!("{name} does not answer")),
            }
        };
        let lines = join_all(self.local.member_addresses().into_iter().chain(own).map(inquire)).await;
        let mut lines = Vec::from_iter(lines.into_iter().flatten());
        lines.sort();
        lines
    }
}
