"""The chains in Ethereum's format. Holdings are complete only if every log of a chain is under its receipts roots."""

from typing import NamedTuple

from .basics import Json

ETHER_LOGS = "0x" + "ff" * 19 + "fe"


class Network(NamedTuple):
    name: str
    flaw: str | None = None
    coin_logs: str = ETHER_LOGS


POLYGON = Network(
    "Polygon", "its bridge's deposits are under no receipts root, so holdings lack them", "0x" + "1010".zfill(40)
)
HYPEREVM = Network("HyperEVM", "its deposits from HyperCore are under no receipts root, so holdings lack them")

NETWORKS = {
    1: Network("Ethereum"),
    3: Network("Ropsten"),
    4: Network("Rinkeby"),
    5: Network("Goerli"),
    10: Network("OP Mainnet", "its block 0 has token balances that no event shows, so holdings lack them"),
    56: Network("BNB Chain"),
    97: Network("BNB Chain's test network"),
    137: POLYGON,
    998: HYPEREVM._replace(name="HyperEVM's test network"),
    999: HYPEREVM,
    7447: Network("Corvid"),
    8453: Network("Base"),
    17_000: Network("Holesky"),
    31_337: Network("anvil"),
    80_001: POLYGON._replace(name="Polygon's Mumbai"),
    80_002: POLYGON._replace(name="Polygon's Amoy"),
    84_532: Network("Base Sepolia"),
    560_048: Network("Hoodi"),
    11_155_111: Network("Sepolia"),
}


def coin_logs(document: Json) -> str:
    """The address that logs some moves of the chain's native coin. An unknown chain is read as Ethereum is."""
    return NETWORKS.get(int(document["chain_id"]), NETWORKS[1]).coin_logs


def chain_name(document: Json) -> str:
    network = NETWORKS.get(int(document["chain_id"])) if "finality" in document else Network("Corvid")
    return f"chain {document['chain_id']}" + (f" ({network.name})" if network else "")


def chain_warnings(document: Json) -> list[str]:
    """Corvid's format commits to every event, under any ID."""
    chain_id = int(document["chain_id"])
    network = NETWORKS.get(chain_id)
    if "finality" not in document or (network and not network.flaw):
        return []
    if network:
        return [f"chain {chain_id} is {network.name}, which LedgerProof does not support: {network.flaw}"]
    risk = "if it has logs that are under no receipts root, they are missing"
    return [f"chain {chain_id} is unknown to LedgerProof: {risk}"]
