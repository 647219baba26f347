//! Some contracts report one move of an item in both ERC-721 and ERC-1155. The ERC-721 event is then an *echo*, and moves no item.

use crate::{Address, U256};

/// What one event says of one item.
#[derive(Clone, Copy, Debug)]
pub struct ItemMove {
    pub token: Address,
    pub id: U256,
    pub sender: Address,
    pub recipient: Address,
    /// `None` in ERC-721, which moves 1.
    pub amount: Option<U256>,
}

/// The places of the echoes among one transaction's moves, rising. `docs/internals/certificate-format.md` has the rule.
///
/// Only moves of one item between the same two addresses bear on each other. So a reader that has only some wallets' or
/// some items' events finds the same echoes among them as one that has all.
pub fn echoes(moves: &[ItemMove]) -> Vec<usize> {
    let key = |&nth: &usize| {
        let ItemMove { token, id, sender, recipient, .. } = &moves[nth];
        (token, id, sender.min(recipient), sender.max(recipient))
    };
    let (mut order, mut echoes) = (Vec::from_iter(0..moves.len()), Vec::new());
    order.sort_by_key(key);
    for related in order.chunk_by(|a, b| key(a) == key(b)).filter(|related| related.len() > 1) {
        let mut unpaired = Vec::<(usize, U256)>::new();
        for &nth in related {
            let ItemMove { sender, amount, .. } = moves[nth];
            let mut units = amount.unwrap_or(U256::ONE);
            while !units.is_zero()
                && let Some((last, left)) = unpaired.last_mut()
                && moves[*last].sender == sender
                && moves[*last].amount.is_some() != amount.is_some()
            {
                echoes.push(if amount.is_none() { nth } else { *last });
                (units, *left) = (units - U256::ONE, *left - U256::ONE);
                unpaired.pop_if(|(_, left)| left.is_zero());
            }
            unpaired.extend((!units.is_zero()).then_some((nth, units)));
        }
    }
    echoes.sort_unstable();
    echoes
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `ab` is an ERC-721 transfer from a to b, and `ab3` one of 3 in ERC-1155.
    fn moves(text: &str) -> Vec<ItemMove> {
        let one = |text: &str| {
            let [sender, recipient] = [0, 1].map(|nth| Address::repeat_byte(text.as_bytes()[nth]));
            let amount = text[2..].parse::<u64>().ok().map(U256::from);
            ItemMove { token: Address::ZERO, id: U256::ZERO, sender, recipient, amount }
        };
        text.split(' ').map(one).collect()
    }

    #[test]
    fn each_unit_of_an_erc_1155_move_has_at_most_one_echo() {
        let cases: [(&str, &[usize]); 14] = [
            ("ab ab1", &[0]),
            ("ab1 ab", &[1]),
            ("aa aa1", &[0]),
            ("ab ab", &[]),
            ("ab1 ab1", &[]),
            ("ab ab0", &[]),
            ("ab ba1 ac1 cb1", &[]),
            ("ab ab5", &[0]),
            ("ab ab2 ab ab", &[0, 2]),
            ("ab bc ab1 bc1", &[0, 1]),
            ("ab ab1 ba ba1 ab ab1", &[0, 2, 4]),
            // The recipient's hook sends it back between the two reports.
            ("ab ba ba1 ab1", &[0, 1]),
            // It went back, so the last is a move of its own.
            ("ab ba ab1", &[]),
            ("ab1 ba1 ab", &[]),
        ];
        for (text, expected) in cases {
            assert_eq!(echoes(&moves(text)), expected, "{text}");
        }
    }

    #[test]
    fn another_contracts_or_items_move_is_no_echo() {
        let [first, second] = moves("ab ab1")[..] else { unreachable!() };
        for other in [ItemMove { id: U256::ONE, ..second }, ItemMove { token: second.sender, ..second }] {
            assert!(echoes(&[first, other]).is_empty());
        }
    }
}
