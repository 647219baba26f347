//! What a raw event says of token balances. No ABI enters into it, so adding one rebuilds no index of them.

use crate::body::Event;
use crate::word::Word;
use alloy_primitives::keccak256;
use std::sync::LazyLock;

/// The Keccak-256 of `Transfer(address,address,uint256)`.
pub const TRANSFER: Word = alloy_primitives::hex!("ddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef");
/// Of `Deposit(address,uint256)`.
pub const DEPOSIT: Word = alloy_primitives::hex!("e1fffcc4923d04b559f4d29a8bfc6cda04eb5b0d3c460751c2402c5c5cc9109c");
/// Of `Withdrawal(address,uint256)`.
const WITHDRAWAL: Word = alloy_primitives::hex!("7fcf532c15f0a6db0bd6d0e038bea71d30d808c7d98cb3bf7268a95bf5081b65");
/// Of ERC-1155's `TransferSingle(address,address,address,uint256,uint256)`.
pub const TRANSFER_SINGLE: Word =
    alloy_primitives::hex!("c3d58168c5ae7397731d063d5bbf3d657854427343f4c083240f7aacaa2d0f62");
/// Of its `TransferBatch(address,address,address,uint256[],uint256[])`.
pub const TRANSFER_BATCH: Word =
    alloy_primitives::hex!("4a39dc06d4c0dbc64b70af90fd698a233a518aa5d07e595d983b8c0526c8f7fb");

/// Under EIP-7708, Ethereum itself logs moves of ether from this address, as ERC-20 transfers. It logs no fee, withdrawal or
/// earlier balance, so they add up to no balance.
pub const ETHER_LOGS: crate::Address = alloy_primitives::address!("fffffffffffffffffffffffffffffffffffffffe");

/// The version of [`HARMLESS`] and [`MOVING`]. Stored indexes depend on both, so a new one needs them built again.
pub const HARMLESS_VERSION: u64 = 2;

/// The events by which token standards move assets. A contract that emits one, in whatever form, is a token.
pub const MOVING: [&str; 24] = [
    // ERC-20 and ERC-721
    "Transfer(address,address,uint256)",
    // Wrapped tokens
    "Deposit(address,uint256)",
    "Withdrawal(address,uint256)",
    // ERC-223 and ERC-677
    "Transfer(address,address,uint256,bytes)",
    // ERC-777
    "Sent(address,address,address,uint256,bytes,bytes)",
    "Minted(address,address,uint256,bytes,bytes)",
    "Burned(address,address,uint256,bytes,bytes)",
    // ERC-1155
    "TransferSingle(address,address,address,uint256,uint256)",
    "TransferBatch(address,address,address,uint256[],uint256[])",
    // ERC-1410, whose issuance is in use in two forms
    "TransferByPartition(bytes32,address,address,address,uint256,bytes,bytes)",
    "IssuedByPartition(bytes32,address,uint256,bytes)",
    "IssuedByPartition(bytes32,address,address,uint256,bytes,bytes)",
    "RedeemedByPartition(bytes32,address,address,uint256,bytes)",
    // ERC-2309
    "ConsecutiveTransfer(uint256,uint256,address,address)",
    // ERC-3475
    "Transfer(address,address,address,(uint256,uint256,uint256)[])",
    "Issue(address,address,(uint256,uint256,uint256)[])",
    "Redeem(address,address,(uint256,uint256,uint256)[])",
    "Burn(address,address,(uint256,uint256,uint256)[])",
    // ERC-4626, whose shares may be another contract's
    "Deposit(address,address,uint256,uint256)",
    "Withdraw(address,address,address,uint256,uint256)",
    // ERC-6909
    "Transfer(address,address,address,uint256,uint256)",
    // ERC-7540
    "DepositRequest(address,address,uint256,address,uint256)",
    "RedeemRequest(address,address,uint256,address,uint256)",
    // ERC-7984
    "ConfidentialTransfer(address,address,bytes32)",
];

/// Events that move no balance of the contract that emits them. `Mint` and `Burn` are left out, since the signatures
/// that pools use are also those of tokens that rebase.
pub const HARMLESS: [&str; 19] = [
    "Approval(address,address,uint256)",
    "Swap(address,uint256,uint256,uint256,uint256,address)",
    "Sync(uint112,uint112)",
    "ApprovalForAll(address,address,bool)",
    "AuthorizationCanceled(address,bytes32)",
    "AuthorizationUsed(address,bytes32)",
    "DelegateChanged(address,address,address)",
    "DelegateVotesChanged(address,uint256,uint256)",
    "EIP712DomainChanged()",
    "Initialized(uint64)",
    "Initialized(uint8)",
    "OwnershipTransferStarted(address,address)",
    "OwnershipTransferred(address,address)",
    "Pause()",
    "Paused(address)",
    "RoleGranted(bytes32,address,address)",
    "RoleRevoked(bytes32,address,address)",
    "Unpause()",
    "Unpaused(address)",
];

static HARMLESS_TOPICS: LazyLock<[Word; HARMLESS.len()]> = LazyLock::new(|| HARMLESS.map(|text| keccak256(text).0));
pub static MOVING_TOPICS: LazyLock<[Word; MOVING.len()]> = LazyLock::new(|| MOVING.map(|text| keccak256(text).0));

type Address = [u8; 20];

/// The kinds of event that are not harmless. A token's rule says which of them enter its balances.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Form {
    /// A well-formed `Transfer` with its value in the data, as in ERC-20.
    Transfer,
    /// A well-formed `Transfer` with its value in a topic, as in ERC-721.
    IndexedTransfer,
    /// A well-formed `Deposit` or `Withdrawal`, which is a wrapped token's mint or burn.
    Wrapping,
    /// A well-formed `TransferSingle` or `TransferBatch`, as in ERC-1155. It moves only items.
    MultiToken,
    /// Any other event. It enters no balance under any rule.
    Other,
}

impl Form {
    pub const ALL: [Form; 5] = [Form::Transfer, Form::IndexedTransfer, Form::Wrapping, Form::MultiToken, Form::Other];
}

/// A value that passes from one address to another. The zero address sends a mint and receives a burn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Movement<'a> {
    pub form: Form,
    pub sender: &'a Address,
    pub recipient: &'a Address,
    /// An amount, or the ID of a token that is not fungible.
    pub value: &'a Word,
}

/// The items that an ERC-1155 event moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MultiTransfer<'a> {
    pub sender: &'a Address,
    pub recipient: &'a Address,
    pub ids: &'a [Word],
    /// One for each ID.
    pub amounts: &'a [Word],
}

impl<'a> Event<'a> {
    /// What it moves, under a rule that counts its form.
    #[inline]
    pub fn movement(&self) -> Option<Movement<'a>> {
        const NOBODY: &Address = &[0; 20];
        let (form, sender, recipient, value) = match (self.topics, self.data.try_into()) {
            ([TRANSFER, sender, recipient], Ok(value)) => (Form::Transfer, padded(sender)?, padded(recipient)?, value),
            ([TRANSFER, sender, recipient, value], _) if self.data.is_empty() => {
                (Form::IndexedTransfer, padded(sender)?, padded(recipient)?, value)
            }
            ([DEPOSIT, recipient], Ok(value)) => (Form::Wrapping, NOBODY, padded(recipient)?, value),
            ([WITHDRAWAL, sender], Ok(value)) => (Form::Wrapping, padded(sender)?, NOBODY, value),
            _ => return None,
        };
        Some(Movement { form, sender, recipient, value })
    }

    #[inline]
    pub fn multi_transfer(&self) -> Option<MultiTransfer<'a>> {
        let ([signature, operator, sender, recipient], (words, [])) = (self.topics, self.data.as_chunks()) else {
            return None;
        };
        let (ids, amounts) = match (*signature, words) {
            (TRANSFER_SINGLE, [_, _]) => words.split_at(1),
            (TRANSFER_BATCH, _) => {
                let len = batch_len(words.len(), |nth| words[nth])?;
                (&words[3..3 + len], &words[4 + len..])
            }
            _ => return None,
        };
        padded(operator)?;
        Some(MultiTransfer { sender: padded(sender)?, recipient: padded(recipient)?, ids, amounts })
    }

    /// `None` if it is harmless.
    #[inline]
    pub fn form(&self) -> Option<Form> {
        match self.movement() {
            Some(movement) => Some(movement.form),
            None if self.multi_transfer().is_some() => Some(Form::MultiToken),
            None => self.topics.first().is_none_or(|topic0| !is_harmless(topic0)).then_some(Form::Other),
        }
    }

    /// Whether it shows its contract to be a token: its signature is in [`MOVING`].
    #[inline]
    pub fn is_of_token(&self) -> bool {
        self.topics.first().is_some_and(|topic0| MOVING_TOPICS.contains(topic0))
    }

    /// The addresses that it names, some perhaps twice.
    ///
    /// A topic names one if it is padded with zeros, as an anonymous event's first may be. So does a word of the data
    /// unless it is below 2^96, where nearly all amounts are and no address that has a key. The first two words after a
    /// transfer's signature are its parties, whatever their padding.
    pub fn names(&self) -> impl Iterator<Item = &'a Address> + use<'a> {
        let topics = self.topics;
        let parties = if topics.first() == Some(&TRANSFER) { 1..3 } else { 0..0 };
        let words = topics.iter().chain(self.data.as_chunks().0).enumerate();
        words.filter_map(move |(nth, word)| match parties.contains(&nth) {
            true => word.last_chunk(),
            false => padded(word).filter(|address| nth < topics.len() || address[..8] != [0; 8]),
        })
    }
}

/// The number of items in a `TransferBatch` with so many words of data, if those are laid out as compilers do it: two
/// offsets and two arrays, with no gap and nothing after them.
#[inline]
pub fn batch_len(words: usize, word: impl Fn(usize) -> Word) -> Option<usize> {
    let len = words.checked_sub(4).filter(|rest| rest % 2 == 0)? / 2;
    let is = |&(nth, number): &(usize, usize)| matches!(crate::word::lanes(&word(nth)), [0, 0, 0, last] if last.swap_bytes() == number as u64);
    [(0, 64), (1, 96 + 32 * len), (2, len), (3 + len, len)].iter().all(is).then_some(len)
}

#[inline]
pub fn is_harmless(topic0: &Word) -> bool {
    HARMLESS_TOPICS.contains(topic0)
}

#[inline]
fn padded(word: &Word) -> Option<&Address> {
    word.last_chunk().filter(|_| word[..12] == [0; 12])
}

#[cfg(test)]
mod tests {
    use super::*;

    const ONE: Address = [1; 20];

    fn word(address: Address) -> Word {
        crate::Address::from(address).into_word().0
    }

    fn event<'a>(topics: &'a [Word], data: &'a [u8]) -> Event<'a> {
        Event { tx_index: 0, event_index: 0, tx_hash: &[0; 32], contract: &[9; 20], topics, data }
    }

    #[test]
    fn the_signatures_are_those_of_their_declarations() {
        let declared = ["Transfer(address,address,uint256)", "Deposit(address,uint256)", "Withdrawal(address,uint256)"];
        assert_eq!(declared.map(|text| keccak256(text).0), [TRANSFER, DEPOSIT, WITHDRAWAL]);
        assert_eq!(MOVING_TOPICS[7..9], [TRANSFER_SINGLE, TRANSFER_BATCH]);
    }

    #[test]
    fn only_well_formed_events_move_items() {
        let words = |numbers: &[u64]| Vec::from_iter(numbers.iter().map(|&it| crate::U256::from(it).to_be_bytes()));
        let moved = |topics: &[Word], data: &[u64]| {
            let data = words(data);
            event(topics, data.as_flattened()).multi_transfer().map(|it| [it.ids, it.amounts].concat())
        };
        let [single, batch] = [TRANSFER_SINGLE, TRANSFER_BATCH].map(|it| [it, word(ONE), word(ONE), [0; 32]]);
        assert_eq!(moved(&single, &[7, 3]), Some(words(&[7, 3])));
        assert_eq!(moved(&batch, &[64, 160, 2, 7, 8, 2, 3, 4]), Some(words(&[7, 8, 3, 4])));
        assert_eq!(moved(&batch, &[64, 96, 0, 0]), Some(Vec::new()));
        let wrong: [&[u64]; 7] = [
            &[],
            &[64, 96, 0],
            &[32, 128, 1, 7, 1, 3],
            &[64, 64, 1, 7, 1, 3],
            &[64, 128, 2, 7, 2, 3],
            &[64, 128, 1, 7, 0, 3],
            &[64, 128, 1, 7, 1, 3, 4],
        ];
        assert!(wrong.iter().all(|data| moved(&batch, data).or(moved(&single, data)).is_none()));
        for nth in 1..4 {
            let mut dirty = single;
            dirty[nth][0] = 1;
            assert_eq!(moved(&dirty, &[7, 3]).or(moved(&single[..nth], &[7, 3])), None);
        }
    }

    #[test]
    fn only_well_formed_events_move_a_balance() {
        let (one, dirty, approval) = (word(ONE), [1; 32], keccak256(HARMLESS[0]).0);
        let cases: [(&[Word], &[u8], _); 10] = [
            (&[TRANSFER, one, one], &one, Some(Form::Transfer)),
            (&[TRANSFER, one, one, one], &[], Some(Form::IndexedTransfer)),
            (&[DEPOSIT, one], &one, Some(Form::Wrapping)),
            (&[WITHDRAWAL, one], &one, Some(Form::Wrapping)),
            (&[TRANSFER, one, dirty], &one, Some(Form::Other)),
            (&[TRANSFER, one, one], &[], Some(Form::Other)),
            (&[TRANSFER, one, one, one], &one, Some(Form::Other)),
            (&[DEPOSIT], &[one, one].concat(), Some(Form::Other)),
            (&[], &[], Some(Form::Other)),
            (&[approval, one, one], &one, None),
        ];
        for (topics, data, form) in cases {
            assert_eq!(event(topics, data).form(), form, "{topics:?}");
        }
    }

    #[test]
    fn a_standard_event_shows_a_token_whatever_its_form_and_is_never_harmless() {
        for text in MOVING {
            let topics = [keccak256(text).0];
            assert!(event(&topics, &[]).is_of_token() && event(&topics, &[]).form() == Some(Form::Other), "{text}");
        }
        assert!(!event(&[keccak256("Seized(address)").0], &[]).is_of_token() && !event(&[], &[]).is_of_token());
    }

    #[test]
    fn an_address_is_named_in_a_topic_in_the_data_or_under_a_transfers_dirty_padding() {
        let (one, mut dirty, mut small) = (word(ONE), word(ONE), [0; 32]);
        (dirty[0], small[31]) = (1, 7);
        let names = |topics: &[Word], data: &[Word]| event(topics, data.as_flattened()).names().count();
        assert_eq!(names(&[DEPOSIT, one, small], &[one, small, dirty]), 3);
        assert_eq!(names(&[TRANSFER], &[small, dirty, dirty]), 2);
        assert_eq!((names(&[one], &[small]), names(&[dirty], &[]), names(&[], &[small])), (1, 0, 0));
        assert_eq!(event(&[TRANSFER, dirty], &[]).names().collect::<Vec<_>>(), [&ONE]);
    }
}
