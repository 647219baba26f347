//! The events that the chain's contracts publish ABIs for.

use alloy_json_abi::Event;

#[derive(Clone, Copy)]
pub enum Known {
    Transfer,
    Approval,
    NftTransfer,
    Swap,
    Sync,
    Trade,
    NameRegistered,
    TransferBatch,
    Memo,
}

/// The ABI file and declaration of each [`Known`], in its order.
const DECLARATIONS: [(&str, &str); 9] = [
    ("erc20", "Transfer(address indexed from, address indexed to, uint256 value)"),
    ("erc20", "Approval(address indexed owner, address indexed spender, uint256 value)"),
    ("erc721", "Transfer(address indexed from, address indexed to, uint256 indexed tokenId)"),
    (
        "pool",
        "Swap(address indexed sender, uint256 amount0In, uint256 amount1In, uint256 amount0Out, uint256 amount1Out, \
         address indexed to)",
    ),
    ("pool", "Sync(uint112 reserve0, uint112 reserve1)"),
    ("pool", "Trade(address indexed trader, int256 amount0, int256 amount1, uint160 price, int24 tick, bool exactIn)"),
    ("registry", "NameRegistered(string indexed key, address indexed owner, string name, uint64 expires)"),
    (
        "erc1155",
        "TransferBatch(address indexed operator, address indexed from, address indexed to, uint256[] ids, \
         uint256[] values)",
    ),
    ("registry", "Memo(bytes indexed subject, uint256[] indexed tags, bytes payload)"),
];

fn parse(declaration: &str) -> Event {
    Event::parse(declaration).expect("the declarations are well formed")
}

/// The first topic of each [`Known`].
pub fn signatures() -> [[u8; 32]; 9] {
    DECLARATIONS.map(|(_, declaration)| parse(declaration).selector().0)
}

/// Each ABI's name and JSON.
pub fn files() -> Vec<(String, String)> {
    let file = |name: &str| {
        let events: Vec<_> = DECLARATIONS.iter().filter(|entry| entry.0 == name).map(|entry| parse(entry.1)).collect();
        (name.to_owned(), serde_json::to_string_pretty(&events).expect("an ABI is plain JSON"))
    };
    ["erc20", "erc721", "erc1155", "pool", "registry"].map(file).into()
}
