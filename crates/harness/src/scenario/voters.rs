//! Which of the ledger's voters the faults have taken, and so whether the cluster owes an answer.

use crate::cluster::ManifestNode;
use crate::record::Time;
use parking_lot::Mutex;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Standing {
    Sound,
    Struck,
    /// Its fault ended in a start at this time, and it has not been seen ready. It may wait for others.
    Starting(Time),
}

/// `None` for a node without the ledger role. All others vote, in a scenario that withholds events.
pub struct Voters(Mutex<Vec<Option<Standing>>>);

impl Voters {
    pub fn new(nodes: &[ManifestNode]) -> Self {
        Self(Mutex::new(nodes.iter().map(|node| node.has_role("ledger").then_some(Standing::Sound)).collect()))
    }

    pub fn standing(&self, node: usize) -> Option<Standing> {
        self.0.lock()[node]
    }

    pub fn set(&self, node: usize, standing: Standing) {
        if let Some(own) = &mut self.0.lock()[node] {
            *own = standing;
        }
    }

    pub fn several_are_struck(&self) -> bool {
        self.0.lock().iter().filter(|standing| **standing == Some(Standing::Struck)).count() > 1
    }

    pub fn most_are_sound(&self) -> bool {
        let voters: Vec<_> = self.0.lock().iter().flatten().copied().collect();
        2 * voters.iter().filter(|standing| **standing == Standing::Sound).count() > voters.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[test]
    fn two_struck_voters_of_five_leave_a_majority_unless_a_third_is_starting() -> anyhow::Result<()> {
        let node = |role| json!({"name": "", "dir": "", "roles": [role], "http": "", "pg": "", "command": []});
        let roles = ["store", "ledger", "ledger", "ledger", "ledger", "ledger"];
        let voters = Voters::new(&serde_json::from_value::<Vec<ManifestNode>>(json!(roles.map(node)))?);
        let after = |node, standing| {
            voters.set(node, standing);
            (voters.several_are_struck(), voters.most_are_sound())
        };
        assert_eq!(after(0, Standing::Struck), (false, true));
        assert_eq!(after(1, Standing::Struck), (false, true));
        assert_eq!(after(2, Standing::Struck), (true, true));
        assert_eq!(after(3, Standing::Starting(1.0)), (true, false));
        Ok(())
    }
}
