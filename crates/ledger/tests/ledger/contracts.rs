//! The contract dictionary.

use corvid::Address;
use ledger::{Command, Contracts, Request, State};
use std::ops::Range;

fn addresses(numbers: Range<u32>) -> Vec<Address> {
    numbers.map(|nth| Address::left_padding_from(&nth.to_be_bytes())).collect()
}

fn ids(contracts: &Contracts, numbers: Range<u32>) -> Vec<Option<u32>> {
    let (addresses, mut together) = (addresses(numbers), Vec::new());
    contracts.ids_of(&addresses, &mut together);
    let singly = Vec::from_iter(addresses.iter().map(|address| contracts.id_of(address)));
    assert!(singly.iter().map(|id| id.unwrap_or(Contracts::UNLISTED)).eq(together));
    singly
}

#[test]
fn a_contract_keeps_its_id_however_the_additions_overlap() {
    let (mut contracts, mut earlier) = (Contracts::default(), Vec::new());
    for end in [0, 1, 63, 64, 65, 4095, 4096, 4097, 9000] {
        contracts.extend([addresses(end / 3..contracts.len()), addresses(0..end), addresses(0..end)].concat());
        earlier.push(contracts.clone());
    }
    for old in earlier {
        assert!(contracts.includes(old.version()));
        assert_eq!(old.includes(contracts.version()), old.len() == 9000);
        assert!(ids(&old, 0..9001).into_iter().eq((0..9001).map(|id| (id < old.len()).then_some(id))));
        assert!((0..).map_while(|id| old.get(id)).eq(&addresses(0..old.len())));
    }
}

#[test]
fn ids_that_a_ledger_gives_anew_after_going_back_are_not_taken_for_the_lost_ones() {
    let mut recorded = Contracts::default();
    recorded.extend(addresses(0..1100));
    let (mut lost, mut anew) = (recorded.clone(), recorded.clone());
    lost.extend([addresses(2000..2001), addresses(3000..3200)].concat());
    anew.extend([addresses(2001..2002), addresses(3000..3300)].concat());
    assert!(anew.includes(recorded.version()) && !anew.includes(lost.version()));
    assert_eq!([ids(&lost, 2000..2002), ids(&anew, 2000..2002)], [[Some(1100), None], [None, Some(1100)]]);
}

#[test]
fn a_stored_dictionary_is_read_whole_or_refused() {
    let mut contracts = Contracts::default();
    [0..70, 70..5000].into_iter().for_each(|numbers| contracts.extend(addresses(numbers)));
    let mut bytes = postcard::to_stdvec(&contracts).unwrap();
    assert_eq!(ids(&postcard::from_bytes(&bytes).unwrap(), 0..5001), ids(&contracts, 0..5001));
    *bytes.last_mut().unwrap() ^= 0x40;
    assert!(postcard::from_bytes::<Contracts>(&bytes).is_err());
}

#[test]
fn the_ledger_takes_no_more_contracts_than_it_has_room_for() {
    let mut state = State::default();
    let room = state.room_for_contracts();
    state.apply(Request { id: 1, command: Command::AddContracts(addresses(0..room + 5)) }).unwrap();
    assert_eq!((state.contracts.len(), state.room_for_contracts()), (room, 0));
}
