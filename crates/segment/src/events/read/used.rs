//! Which pieces of the two large dictionaries it takes to unpack some events.

use super::{ADDRESS, CONTRACT, Index, Shapes};
use crate::Damage;
use crate::pages::{File, PIECE_ENTRIES};

/// A flag for each piece of each.
pub struct UsedPieces {
    contracts: Vec<bool>,
    addresses: Vec<bool>,
}

impl UsedPieces {
    pub fn none(file: &File) -> Result<Self, Damage> {
        let flags = |column| file.dictionary(column).map(|dictionary| vec![false; dictionary.pieces()]);
        Ok(Self { contracts: flags(CONTRACT)?, addresses: flags(ADDRESS)? })
    }

    /// Adds those that hold the needed parts of some of a page's events.
    pub fn add(&mut self, index: &Index, shapes: &Shapes, events: &[u32]) {
        let (contracts, addresses, needs) = (&mut self.contracts[..], &mut self.addresses[..], index.needs);
        let mark =
            |pieces: &mut [bool], id: u32| pieces.get_mut(id as usize / PIECE_ENTRIES).map(|piece| *piece = true);
        if needs.contract && contracts.contains(&false) {
            events.iter().for_each(|&event| _ = mark(contracts, index.contracts[event as usize]));
        }
        if needs.has_addresses() && addresses.contains(&false) {
            for &event in events {
                let in_topics = shapes.0[index.shapes[event as usize] as usize].topic_addresses as usize;
                let (topics, data) = index.addresses(event).split_at(in_topics);
                let wanted = [(topics, needs.topic_addresses), (data, needs.data_addresses)];
                wanted.iter().filter(|it| it.1).flat_map(|it| it.0).for_each(|&id| _ = mark(addresses, id));
            }
        }
    }

    /// Each dictionary's column, with the numbers of its pieces.
    pub fn by_column(self) -> [(usize, Vec<usize>); 2] {
        let numbers = |flags: Vec<bool>| (0..flags.len()).filter(|&piece| flags[piece]).collect();
        [(CONTRACT, numbers(self.contracts)), (ADDRESS, numbers(self.addresses))]
    }
}
