//! A file of the index: a directory, then the sections that have any postings, in the order of their keys.

use crate::definition::Key;
use crate::section::Malformed;
use bytes::Bytes;
use std::ops::Range;

/// The last byte is the format's version. It also rises with [`corvid::token::HARMLESS_VERSION`].
const MAGIC: [u8; 4] = *b"LPH\x03";
const HEADER_BYTES: usize = 8;

/// A key, and the offset at which its section ends.
const ENTRY_BYTES: usize = 20;

/// Sections must come in rising order of key.
pub fn write(sections: &[(Key, Bytes)]) -> Bytes {
    let filled = || sections.iter().filter(|(_, section)| !section.is_empty());
    let small = |number: usize| u32::try_from(number).expect("files are cut long before 4 GiB").to_le_bytes();
    let count = filled().count();
    let mut end = HEADER_BYTES + count * ENTRY_BYTES;
    let mut bytes = Vec::with_capacity(end + filled().map(|(_, section)| section.len()).sum::<usize>());
    bytes.extend(MAGIC);
    bytes.extend(small(count));
    for (key, section) in filled() {
        end += section.len();
        bytes.extend(key.to_le_bytes());
        bytes.extend(small(end));
    }
    filled().for_each(|(_, section)| bytes.extend_from_slice(section));
    bytes.into()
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

    /// A range of the file, if the head reaches that far.
    pub fn slice(&self, range: &Range<usize>) -> Option<Bytes> {
        (range.end <= self.bytes.len()).then(|| self.bytes.slice(range.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::posting::{Kind, Posting, Share};
    use crate::section::{self, Excerpt, SectionWriter, merge};
    use crate::shard::{FINEST, Shard};
    use corvid::{Address, Span, U256, token::Form};
    use proptest::{collection::vec, prelude::*, test_runner::RngSeed};

    const KEYS: [Key; 2] = [3, 8];

    fn sound() -> Vec<u8> {
        let mut writer = SectionWriter::new(1000);
        for (token, kind, effective, amount) in [(1, Kind::In, 1200, U256::MAX), (2, Kind::Left, 9000, U256::from(7))] {
            let posting =
                Posting { kind, form: Form::Wrapping, source: 1200, effective, amount: amount.into(), count: -3 };
            writer.push(Address::repeat_byte(token), [posting].into_iter());
        }
        let section = writer.finish();
        write(&KEYS.map(|key| (key, section.clone()))).into()
    }

    /// Counts a section's postings. Each takes at least two bytes, whatever the counts in it claim.
    fn read_section(section: Bytes) -> Result<usize, Malformed> {
        let (mut count, most) = (0, section.len() / 2);
        merge(&[Excerpt { section, sources: Span::new(0, u64::MAX) }], |_, postings| count += postings.len())?;
        assert!(count <= most);
        Ok(count)
    }

    fn read(file: &[u8]) -> Result<usize, Malformed> {
        let head = Head::new(Bytes::copy_from_slice(file))?;
        KEYS.iter().map(|&key| read_section(head.slice(&head.find(key)?).ok_or(Malformed)?)).sum()
    }

    #[test]
    fn a_file_that_is_cut_short_or_of_a_later_version_is_refused() {
        let mut file = sound();
        assert_eq!(read(&file), Ok(4));
        assert!((0..file.len()).all(|length| read(&file[..length]) == Err(Malformed)));
        file[3] += 1;
        assert_eq!(read(&file), Err(Malformed));
    }

    #[test]
    fn oversized_counts_and_amounts_are_refused() {
        assert_eq!(read(&[&MAGIC[..], &[0xff; 100]].concat()), Err(Malformed));
        let section = |rest: &[&[u8]]| read_section([&[0; 11][..], &rest.concat()].concat().into());
        assert_eq!(section(&[&[2, 0, 32], &[0xff; 32]]), Ok(1));
        assert_eq!(section(&[&[2, 0, 41], &[0xff; 41]]), Err(Malformed));
        assert_eq!(section(&[&[0xfe], &[0xff; 8], &[1, 0, 0]]), Err(Malformed));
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
            let mut tokens = sound()[Head::new(sound().into()).unwrap().find(KEYS[0]).unwrap()].to_vec();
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
            let cuts = Shard::split(2).into_iter().map(|shard| section::cut(section.clone(), shard));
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
