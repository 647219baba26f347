//! What events cannot tell: balances in the chain's state.

use crate::client::NoResult;
use crate::json::AtMost;
use crate::{Client, Error};
use alloy_primitives::{Address, Bytes, U64, U256, keccak256};
use alloy_trie::nodes::TrieNode;
use alloy_trie::{EMPTY_ROOT_HASH, Nibbles, TrieAccount};
use corvid::{Asset, B256};
use ethereum::Header;
use serde_json::json;

/// `balanceOf(address)`, and ERC-1155's `balanceOf(address,uint256)`.
const BALANCE_OF: &str = "0x70a08231";
const BALANCE_OF_ITEM: &str = "0x00fdd58e";

/// One for each nibble of a key, and the leaf.
const MOST_PROOF_NODES: usize = 65;

#[derive(serde::Deserialize)]
#[serde(rename_all = "camelCase")]
struct Proof {
    account_proof: AtMost<Bytes, MOST_PROOF_NODES>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StateError {
    #[error(transparent)]
    Endpoint(#[from] Error),
    #[error("lacks that block's state, which only an archive node keeps for long")]
    Pruned,
    #[error("serves a proof that does not match the header's state root")]
    FalseProof,
}

impl Client {
    /// Each wallet's native balance after a block, proved against its state root.
    pub async fn native_balances(&self, header: &Header, wallets: &[Address]) -> Result<Vec<U256>, StateError> {
        let calls = wallets.iter().map(|wallet| ("eth_getProof", json!([wallet, [], U64::from(header.number)])));
        let balance = |(proof, wallet): (Option<Proof>, _)| {
            proved_balance(header.state_root, wallet, &proof.ok_or(StateError::Pruned)?.account_proof.0)
                .ok_or(StateError::FalseProof)
        };
        self.call_all(&Vec::from_iter(calls)).await?.into_iter().zip(wallets).map(balance).collect()
    }

    /// The endpoint's word for `balanceOf` after a block, of each asset and wallet. `None` where the contract gives no number.
    pub async fn token_balances(
        &self,
        header: &Header,
        pairs: &[(Asset, Address)],
    ) -> Result<Vec<Option<U256>>, StateError> {
        let calls = pairs.iter().map(|(asset, wallet)| {
            let data = match asset.token_id {
                None => format!("{BALANCE_OF}{:x}", wallet.into_word()),
                Some(id) => format!("{BALANCE_OF_ITEM}{:x}{:064x}", wallet.into_word(), id.0),
            };
            ("eth_call", json!([{"to": asset.token, "data": data}, {"blockHash": header.hash}]))
        });
        let calls = Vec::from_iter(calls);
        let results = self.answers::<Bytes>(&calls).await?;
        if results.contains(&Err(NoResult::Lacking)) {
            return Err(StateError::Pruned);
        }
        // A node may answer for state that it has dropped as it does for an address with no code.
        if results.contains(&Ok(Bytes::new())) {
            // Not every archive node gives old proofs. A contract that still answers shows as much.
            match results.iter().position(has_output) {
                Some(nth) if has_output(&self.answers(&calls[nth..=nth]).await?[0]) => {}
                Some(_) => return Err(StateError::Pruned),
                None => drop(self.native_balances(header, &[Address::ZERO]).await?),
            }
        }
        Ok(results.into_iter().map(|result| Some(U256::from_be_bytes(*result.ok()?.first_chunk::<32>()?))).collect())
    }
}

fn has_output(result: &Result<Bytes, NoResult>) -> bool {
    result.as_ref().is_ok_and(|output| !output.is_empty())
}

/// Follows a proof from the root until it reaches the account, or shows that there is none. One that stops short shows nothing.
fn proved_balance(root: B256, wallet: &Address, proof: &[Bytes]) -> Option<U256> {
    let (mut hash, mut path, mut nodes) = (root, Nibbles::unpack(keccak256(wallet)), proof.iter());
    while hash != EMPTY_ROOT_HASH {
        let (child, nibbles) =
            match alloy_rlp::decode_exact(nodes.next().filter(|node| keccak256(node) == hash)?).ok()? {
                TrieNode::Leaf(leaf) if leaf.key == path => {
                    return Some(alloy_rlp::decode_exact::<TrieAccount>(leaf.value).ok()?.balance);
                }
                TrieNode::Extension(extension) if path.starts_with(&extension.key) => {
                    (Some(extension.child), extension.key.len())
                }
                TrieNode::Branch(branch) => (branch.as_ref().children().nth(path.first()?.into())?.1.cloned(), 1),
                _ => (None, 0),
            };
        (hash, path) = (child.map_or(Some(EMPTY_ROOT_HASH), |child| child.as_hash())?, path.slice(nibbles..));
    }
    Some(U256::ZERO)
}
