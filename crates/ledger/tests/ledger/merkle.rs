//! Compact ranges against the recursive definition of the tree.

use corvid::B256;
use ledger::merkle::{CompactRange, hash_children, hash_leaf};
use proptest::{collection::vec, prelude::*};

fn tree_hash(leaves: &[B256]) -> B256 {
    if let [leaf] = leaves {
        return *leaf;
    }
    let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
    hash_children(&tree_hash(left), &tree_hash(right))
}

proptest! {
    #[test]
    fn any_partition_joined_in_any_order_gives_the_same_root(parts in vec((1..70u64, any::<usize>()), 1..12)) {
        let (mut leaves, mut ranges) = (Vec::new(), Vec::new());
        for &(length, _) in &parts {
            let mut range = CompactRange::empty_at(leaves.len() as u64);
            for _ in 0..length {
                leaves.push(hash_leaf(&leaves.len().to_le_bytes()));
                range.push_leaf(leaves[leaves.len() - 1]);
            }
            ranges.push(range);
        }
        for &(_, choice) in &parts[1..] {
            let left = choice % (ranges.len() - 1);
            let right = ranges.remove(left + 1);
            ranges[left].append(&right);
            prop_assert!(ranges[left].is_well_formed());
        }
        prop_assert_eq!(ranges[0].root(), tree_hash(&leaves));
    }
}
