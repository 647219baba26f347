//! The one table of chains in Ethereum's format. `verifier/checks/chains.py` has the same rows.
//!
//! Holdings are complete only if every log of a chain is under its receipts roots. No header shows that, so it must be
//! known of the chain.

use crate::{Address, ChainKind, Height, token::ETHER_LOGS};
use alloy_primitives::address;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Network {
    pub name: &'static str,
    /// Why its holdings would be wrong, if they would be.
    pub flaw: Option<&'static str>,
    /// The types of its transactions and receipts that can be read. One number may mean other fields on another chain.
    pub receipt_types: &'static [u8],
    /// Receipts below this block may hold a state root in place of a status.
    pub byzantium: Height,
    /// The age that W stays under while the chain is healthy: its time to finality and 64 blocks' time, with room to spare.
    pub oldest_watermark_seconds: u64,
    /// The address that logs some moves of its native coin as ERC-20 transfers. They add up to no balance.
    pub coin_logs: Address,
}

/// [`Network::oldest_watermark_seconds`] where blocks are final within seconds.
const PROMPT_SECONDS: u64 = 600;

const ETHEREUM: Network = Network {
    name: "Ethereum",
    flaw: None,
    receipt_types: &[0, 1, 2, 3, 4],
    byzantium: 4_370_000,
    oldest_watermark_seconds: 3600,
    coin_logs: ETHER_LOGS,
};

/// Its bridge's deposits are transactions of the type 0x7e, under both roots.
const BASE: Network = Network { name: "Base", receipt_types: &[0, 1, 2, 3, 4, 0x7e], byzantium: 0, ..ETHEREUM };

/// Its system transactions are ordinary ones, under both roots.
const BNB_CHAIN: Network =
    Network { name: "BNB Chain", byzantium: 0, oldest_watermark_seconds: PROMPT_SECONDS, ..ETHEREUM };

const POLYGON: Network = Network {
    name: "Polygon",
    flaw: Some("its bridge's deposits are under no receipts root, so holdings lack them"),
    coin_logs: address!("0000000000000000000000000000000000001010"),
    ..ETHEREUM
};

const HYPEREVM: Network = Network {
    name: "HyperEVM",
    flaw: Some("its deposits from HyperCore are under no receipts root, so holdings lack them"),
    ..ETHEREUM
};

const OP_MAINNET: Network = Network {
    name: "OP Mainnet",
    flaw: Some("its block 0 has token balances that no event shows, so holdings lack them"),
    ..ETHEREUM
};

/// By chain ID.
pub const NETWORKS: &[(u64, Network)] = &[
    (1, ETHEREUM),
    (3, Network { name: "Ropsten", ..ETHEREUM }),
    (4, Network { name: "Rinkeby", ..ETHEREUM }),
    (5, Network { name: "Goerli", ..ETHEREUM }),
    (10, OP_MAINNET),
    (56, BNB_CHAIN),
    (97, Network { name: "BNB Chain's test network", ..BNB_CHAIN }),
    (137, POLYGON),
    (998, Network { name: "HyperEVM's test network", ..HYPEREVM }),
    (999, HYPEREVM),
    (7447, Network { name: "Corvid", ..ETHEREUM }),
    (8453, BASE),
    (17_000, Network { name: "Holesky", ..ETHEREUM }),
    (31_337, Network { name: "anvil", receipt_types: BASE.receipt_types, ..ETHEREUM }),
    (80_001, Network { name: "Polygon's Mumbai", ..POLYGON }),
    (80_002, Network { name: "Polygon's Amoy", ..POLYGON }),
    (84_532, Network { name: "Base Sepolia", ..BASE }),
    (560_048, Network { name: "Hoodi", ..ETHEREUM }),
    (11_155_111, Network { name: "Sepolia", ..ETHEREUM }),
];

/// Why a new cluster or signer does not take a chain.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChainRefusal {
    #[error("chain {id} is {name}, which LedgerProof does not support: {flaw}")]
    Unsupported { id: u64, name: &'static str, flaw: &'static str },
    #[error(
        "chain {0} is not one that LedgerProof knows. If a chain has logs that are under no receipts root, or balances \
         that no event shows, certified holdings lack them and nothing can notice it. If you vouch that this chain has \
         neither, add --accept-unknown-chain. Its answers and certificates will say that the chain is unknown"
    )]
    Unknown(u64),
}

impl Network {
    pub fn listed(chain_id: u64) -> Option<&'static Self> {
        NETWORKS.iter().find(|(id, _)| *id == chain_id).map(|(_, network)| network)
    }

    /// The rules by which a chain is read. An unknown one is read as Ethereum is.
    pub fn of(chain_id: u64) -> &'static Self {
        Self::listed(chain_id).unwrap_or(&ETHEREUM)
    }

    /// Whether a new cluster or signer may take this chain. The operator's word never covers a known flaw.
    pub fn admit(id: u64, accepts_unknown: bool) -> Result<(), ChainRefusal> {
        match Self::listed(id) {
            Some(&Self { name, flaw: Some(flaw), .. }) => Err(ChainRefusal::Unsupported { id, name, flaw }),
            None if !accepts_unknown => Err(ChainRefusal::Unknown(id)),
            _ => Ok(()),
        }
    }

    /// What each answer and certificate of this chain must say, unless it is known to be complete.
    pub fn warning(id: u64) -> Option<String> {
        Some(match Self::admit(id, false).err()? {
            ChainRefusal::Unsupported { name, flaw, .. } => {
                format!("Chain {id} is {name}, which LedgerProof does not support: {flaw}.")
            }
            ChainRefusal::Unknown(_) => format!(
                "Chain {id} is unknown to LedgerProof: if it has logs that are under no receipts root, they are missing."
            ),
        })
    }
}

impl ChainKind {
    /// [`Network::warning`], if the chain has Ethereum's format. Corvid's format commits to every event, under any ID.
    pub fn warning(self, chain_id: u64) -> Option<String> {
        Network::warning(chain_id).filter(|_| !self.is_corvid())
    }

    pub fn oldest_watermark_seconds(self, chain_id: u64) -> u64 {
        if self.is_corvid() { PROMPT_SECONDS } else { Network::of(chain_id).oldest_watermark_seconds }
    }

    /// What people call the chain, unless it is unknown.
    pub fn name(self, chain_id: u64) -> Option<&'static str> {
        if self.is_corvid() { Some("Corvid") } else { Network::listed(chain_id).map(|network| network.name) }
    }

    /// Whether there is no [`Self::warning`].
    pub fn is_known(self, chain_id: u64) -> bool {
        self.is_corvid() || Network::admit(chain_id, false).is_ok()
    }
}
