//! A file of the index: a directory, then the sections that have any postings, in the order of their keys.

use crate::definition::{Key, LIST_KEYS};
use crate::section::{self, Malformed};
use bytes::Bytes;
use corvid::B256;
use itertools::Itertools;
use ledger::{Contracts, ContractsVersion};
use std::ops::Range;

/// The last byte is the format's version. It also rises with [`corvid::token::HARMLESS_VERSION`].
const MAGIC: [u8; 4] = *b"LPH\x04";

/// That, the number of sections, and the version of the contract dictionary.
const HEADER_BYTES: usize = 4 + 4 + 4 + 32;

/// A key, and the offset at which its section ends.
const ENTRY_BYTES: usize = 20;

/// Sections must come in rising order of key.
pub fn write(sections: &[(Key, Bytes)], contracts: &Contracts) -> Result<Bytes, Malformed> {
    let stored = |(key, section): &(Key, Bytes)| {
        Ok((*key, if LIST_KEYS.contains(key) { section.clone() } else { section::with_ids(section, contracts)? }))
    };
    let filled: Vec<_> = sections.iter().filter(|(_, section)| !section.is_empty()).map(stored).try_collect()?;
    let small = |number: usize| u32::try_from(number).expect("files are cut long before 4 GiB").to_le_bytes();
    let count = filled.len();
    let mut end = HEADER_BYTES + count * ENTRY_BYTES;
    let mut bytes = Vec::with_capacity(end + filled.iter().map(|(_, section)| section.len()).sum::<usize>());
    bytes.extend(MAGIC);
    bytes.extend(small(count));
    bytes.extend(contracts.len().to_le_bytes());
    bytes.extend(contracts.version().hash);
    for (key, section) in &filled {
        end += section.len();
        bytes.extend(key.to_le_bytes());
        bytes.extend(small(end));
    }
    filled.iter().for_each(|(_, section)| bytes.extend_from_slice(section));
    Ok(bytes.into())
}

/// The start of a file, through its directory at least.
#[derive(Clone, Debug)]
pub struct Head {
    pub bytes: Bytes,
    directory_end: usize,
}

impl Head {
    /// Where the directory ends, given at least the file's first 8 bytes.
    pub fn directory_end(start: &[u8]) -> Result<usize, Malformed> {
        let count = start.strip_prefix(&MAGIC).and_then(<[u8]>::first_chunk).ok_or(Malformed)?;
        Ok(HEADER_BYTES + u32::from_le_bytes(*count) as usize * ENTRY_BYTES)
    }

    pub fn new(bytes: Bytes) -> Result<Self, Malformed> {
        let directory_end = Self::directory_end(&bytes)?;
        if directory_end <= bytes.len() { Ok(Self { bytes, directory_end }) } else { Err(Malformed) }
    }

    /// Where in the file a key's section is. The range is empty if it has no postings.
    pub fn find(&self, key: Key) -> Result<Range<usize>, Malformed> {
        let (entries, _) = self.bytes[HEADER_BYTES..self.directory_end].as_chunks::<ENTRY_BYTES>();
        let key_of = |entry: &[u8; ENTRY_BYTES]| Key::from_le_bytes(*entry.first_chunk().expect("16 of 20 bytes"));
        let end_of = |nth: usize| u32::from_le_bytes(*entries[nth].last_chunk().expect("4 of 20 bytes")) as usize;
        let Ok(nth) = entries.binary_search_by_key(&key, key_of) else { return Ok(0..0) };
        let range = nth.checked_sub(1).map_or(self.directory_end, end_of)..end_of(nth);
        if range.is_empty() { Err(Malformed) } else { Ok(range) }
    }

    /// The dictionary whose IDs it uses.
    pub fn contracts(&self) -> ContractsVersion {
        let (&len, hash) = self.bytes[8..HEADER_BYTES].split_first_chunk().expect("4 of 36 bytes");
        ContractsVersion { len: u32::from_le_bytes(len), hash: B256::from_slice(hash) }
    }

    /// Reads the sections of `keys`, which the head must reach.
    pub fn sections(
        &self,
        keys: impl IntoIterator<Item = Key>,
        contracts: &Contracts,
    ) -> Result<Vec<Bytes>, Malformed> {
        let read = |key| section::with_addresses(self.slice(&self.find(key)?).ok_or(Malformed)?, contracts);
        if contracts.includes(self.contracts()) { keys.into_iter().map(read).collect() } else { Err(Malformed) }
    }

    /// A range of the file, if the head reaches that far.
    pub fn slice(&self, range: &Range<usize>) -> Option<Bytes> {
        (range.end <= self.bytes.len()).then(|| self.bytes.slice(range.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::posting::{Kind, Posting, Share};
    use crate::section::{self, Excerpt, SectionWriter, merge_with_items};
    use accounts::token_range::{FINEST, TokenRange};
    use corvid::{Address, Span, U256, token::Form};
    use proptest::{collection::vec, prelude::*, test_runner::RngSeed};
    use std::sync::LazyLock;

    const KEYS: [Key; 2] = [3, 8];

    fn dictionary(tokens: &[u8]) -> Contracts {
        let mut contracts = Contracts::default();
        contracts.extend(tokens.iter().copied().map(Address::repeat_byte));
        contracts
    }

    static CONTRACTS: LazyLock<Contracts> = LazyLock::new(|| dictionary(&[9, 2]));

    fn sound_section() -> Bytes {
        let mut writer = SectionWriter::new(1000);
        for (token, kind, effective, amount) in [(1, Kind::In, 1200, U256::MAX), (2, Kind::Left, 9000, U256::from(7))] {
            let posting =
                Posting { kind, form: Form::Wrapping, source: 1200, effective, amount: amount.into(), count: -3 };
            writer.push(&Address::repeat_byte(token), &[posting], &[(amount, posting)]);
        }
        writer.finish()
    }

    fn sound() -> Vec<u8> {
        write(&KEYS.map(|key| (key, sound_section())), &CONTRACTS).unwrap().into()
    }

    /// Counts a section's postings. Each takes at least two bytes, whatever the counts in it claim.
    fn read_section(section: Bytes) -> Result<usize, Malformed> {
        let (mut count, most) = (0, section.len() / 2);
        let whole = [Excerpt { section, sources: Span::new(0, u64::MAX) }];
        merge_with_items(&whole, |_, postings, items| count += postings.len() + items.len())?;
        assert!(count <= most);
        Ok(count)
    }

    fn read(file: &[u8]) -> Result<usize, Malformed> {
        let head = Head::new(Bytes::copy_from_slice(file))?;
        head.sections(KEYS, &CONTRACTS)?.into_iter().map(read_section).sum()
    }

    #[test]
    fn a_file_is_read_only_with_its_own_dictionary_or_a_longer_one() {
        let read = |tokens: &[u8]| Head::new(sound().into()).unwrap().sections(KEYS, &dictionary(tokens));
        assert_eq!(read(&[9, 2, 1]), Ok(vec![sound_section(); 2]));
        assert_eq!([read(&[9]), read(&[9, 3])], [Err(Malformed), Err(Malformed)]);
    }

    #[test]
    fn a_file_that_is_cut_short_or_of_a_later_version_is_refused() {
        let mut file = sound();
        assert_eq!(read(&file), Ok(8));
        assert!((0..file.len()).all(|length| read(&file[..length]) == Err(Malformed)));
        file[3] += 1;
        assert_eq!(read(&file), Err(Malformed));
    }

    #[test]
    fn oversized_counts_and_amounts_are_refused() {
        assert_eq!(read(&[&MAGIC[..], &[0xff; 100]].concat()), Err(Malformed));
        let section = |posting: &[&[u8]]| {
            let head = [0, (posting.concat().len() as u8) << 2 | 0x81, posting.concat().len() as u8 >> 5];
            read_section([&head[..], &[0; 10], &posting.concat()].concat().into())
        };
        assert_eq!(section(&[&[0, 168, 32], &[0xff; 32]]), Ok(1));
        assert_eq!(section(&[&[0, 168, 41], &[0xff; 41]]), Err(Malformed));
        assert_eq!(section(&[&[0, 0x40], &[0xff; 9], &[2]]), Err(Malformed));
        assert_eq!(section(&[&[0xff; 100]]), Err(Malformed));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        /// The store's hashes catch such damage, so a changed amount may pass here.
        #[test]
        fn changed_bytes_are_read_within_bounds(edits in vec(any::<(prop::sample::Index, u8)>(), 1..4)) {
            let mut file = sound();
            for (at, byte) in edits {
                *at.get_mut(&mut file) = byte;
            }
            prop_assert!(read(&file).unwrap_or(0) < file.len());
        }

        #[test]
        fn random_bytes_are_read_within_bounds(bytes in vec(prop_oneof![0..6u8, any::<u8>()], 0..200)) {
            prop_assert!(read(&[&MAGIC[..], &bytes].concat()).unwrap_or(0) <= bytes.len());
            prop_assert!(read_section(bytes.clone().into()).unwrap_or(0) <= bytes.len());
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(5000) })]

        #[test]
        fn a_changed_section_is_cut_and_summed_or_refused(
            is_tabled: bool,
            edits in vec((any::<prop::sample::Index>(), vec(prop_oneof![0..42u8, any::<u8>(), Just(0xff)], 1..12)), 1..3),
        ) {
            let mut tokens = sound_section().to_vec();
            if is_tabled {
                // The origin takes two bytes, and the two tokens are in the first of the finest shards.
                let table = (tokens.len() as u32 - 2).to_le_bytes().repeat(FINEST);
                tokens.splice(2..2, table);
                tokens[0] |= 1;
            }
            for (at, run) in edits {
                let at = at.index(tokens.len());
                tokens.iter_mut().skip(at).zip(run).for_each(|(byte, new)| *byte = new);
            }
            let (section, span) = (Bytes::from(tokens), Span::new(1000, 5000));
            let cuts = TokenRange::split(2).into_iter().map(|shard| section::cut(section.clone(), shard));
            let shares = [Share::Balances, Share::Counts].map(|share| section::select(section.clone(), share));
            let twice = vec![Excerpt { section: section.clone(), sources: span }; 2];
            let sums = [section::join(&twice, span), section::sum(&twice, span), section::net(&twice, span, 9000)];
            for made in cuts.chain(shares).flatten() {
                _ = read_section(made);
            }
            for made in sums.into_iter().flatten() {
                prop_assert!(read_section(made).is_ok());
            }
        }
    }
}
