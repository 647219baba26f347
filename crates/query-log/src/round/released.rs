//! A round of 0.5.0. It stands in its slot, and knows earlier ones only by their numbers.
//!
//! It hashed each name in its own case, so its hashes rule out no user.

use super::{Books, Round, RoundId, Span};
use crate::piece::{Extent, Piece};
use std::ops::RangeInclusive;

pub(super) const FORMAT: u8 = 1;

pub(super) fn decode(bytes: &[u8]) -> postcard::Result<Round> {
    type Spans = Vec<(RangeInclusive<u64>, u8, Extent)>;
    let (number, _nonce, time, pieces, earlier, books): (_, u64, _, Vec<Piece>, Spans, _) =
        postcard::from_bytes(bytes)?;
    let (accounts, losses, migration, gap, roster) = books;
    Ok(Round {
        id: RoundId::in_slot(number),
        time,
        pieces: pieces.into_iter().map(|piece| Piece { extent: piece.extent.of_any_user(), ..piece }).collect(),
        earlier: earlier
            .into_iter()
            .map(|(rounds, level, extent)| Span { rounds, nonce: None, level, extent: extent.of_any_user() })
            .collect(),
        branches: Vec::new(),
        released: number,
        books: Books { accounts, losses, migration, gap, roster, ..Books::default() },
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn its_spans_may_have_any_user() {
        let (Books { accounts, losses, migration, gap, roster, .. }, time) = Default::default();
        let spans = vec![(1..=1_u64, 0_u8, Extent::empty_at(time))];
        let round = (2_u64, 7_u64, time, Vec::<Piece>::new(), spans, (accounts, losses, migration, gap, roster));
        assert!(decode(&postcard::to_stdvec(&round).unwrap()).unwrap().earlier[0].extent.may_have("ana"));
    }
}
