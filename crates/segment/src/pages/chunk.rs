//! A column chunk of one row: perhaps a dictionary page, and then one data page.

use super::bits;
use corvid::varint;

/// Parquet's numbers for the kinds of page and the encodings.
const DATA_PAGE: usize = 0;
const DICTIONARY_PAGE: usize = 2;
const PLAIN: usize = 0;
const RLE: usize = 3;
const RLE_DICTIONARY: usize = 8;

/// In Thrift's compact form: the next field is an `i32`; the struct of a data page, or of a dictionary page, follows; two
/// structs end.
const NEXT_NUMBER: u8 = 0x15;
const DATA_HEAD: u8 = 0x2c;
const DICTIONARY_HEAD: u8 = 0x4c;
const END: [u8; 2] = [0, 0];

/// One row's values in a column.
#[derive(Clone, Copy)]
pub enum Values<'a> {
    /// Values of the given width, end to end.
    Fixed(usize, &'a [u8]),
    /// Mostly small numbers, which are bit-packed as IDs in a dictionary of 0, 1, 2 and so on.
    Small(&'a [u32]),
    /// IDs in a dictionary of byte strings of the given width.
    Ids(&'a [u32], usize, &'a [u8]),
    /// One byte string.
    Blob(&'a [u8]),
}

/// What the footer must say of a chunk.
pub struct Written {
    /// Where the data page starts in the file.
    pub data_at: usize,
    pub levels: usize,
}

/// Appends a chunk.
pub fn put(values: Values<'_>, is_list: bool, out: &mut Vec<u8>) -> Written {
    let data_page = |count: usize, encoding, len: usize, out: &mut Vec<u8>| {
        let (written, levels) = (Written { data_at: out.len(), levels: count.max(1) }, levels(count, is_list));
        put_head(DATA_PAGE, levels.len() + len, DATA_HEAD, &[written.levels, encoding, RLE, RLE], out);
        out.extend_from_slice(&levels);
        written
    };
    match values {
        Values::Fixed(width, bytes) => {
            let written = data_page(bytes.len() / width, PLAIN, bytes.len(), out);
            out.extend_from_slice(bytes);
            written
        }
        Values::Blob(bytes) => {
            let written = data_page(1, PLAIN, size_of::<u32>() + bytes.len(), out);
            put_sized(bytes, out);
            written
        }
        Values::Small(numbers) => {
            let plain =
                |numbers: &[u32]| numbers.iter().map(|it| it.to_le_bytes()).collect::<Vec<_>>().into_flattened();
            match numbers.iter().fold(0, |max, &number| number.max(max)) {
                max if (max as usize) < numbers.len() / 2 => {
                    put(Values::Ids(numbers, size_of::<u32>(), &plain(&Vec::from_iter(0..=max))), is_list, out)
                }
                _ => put(Values::Fixed(size_of::<u32>(), &plain(numbers)), is_list, out),
            }
        }
        Values::Ids([], ..) => data_page(0, PLAIN, 0, out),
        Values::Ids(ids, width, entries) => {
            put_head(DICTIONARY_PAGE, entries.len(), DICTIONARY_HEAD, &[entries.len() / width, PLAIN], out);
            out.extend_from_slice(entries);
            let bits = ((entries.len() / width - 1) | 1).ilog2() as usize + 1;
            let written = data_page(ids.len(), RLE_DICTIONARY, bits::packed_len(ids.len(), bits), out);
            bits::pack(ids, bits, out);
            written
        }
    }
}

/// The repetition and definition levels of one row.
fn levels(count: usize, is_list: bool) -> Vec<u8> {
    let mut levels = Vec::new();
    if is_list {
        for runs in [[(1, false), (count.saturating_sub(1), true)], [(count.max(1), count > 0), (0, false)]] {
            let mut encoded = Vec::new();
            for (len, level) in runs.into_iter().filter(|&(len, _)| len > 0) {
                varint::put((len << 1) as u64, &mut encoded);
                encoded.push(level.into());
            }
            put_sized(&encoded, &mut levels);
        }
    }
    levels
}

fn put_sized(bytes: &[u8], out: &mut Vec<u8>) {
    out.extend_from_slice(&(bytes.len() as u32).to_le_bytes());
    out.extend_from_slice(bytes);
}

fn put_head(kind: usize, len: usize, inner: u8, numbers: &[usize], out: &mut Vec<u8>) {
    let put_numbers = |numbers: &[usize], out: &mut Vec<u8>| {
        for &number in numbers {
            assert!(i32::try_from(number).is_ok(), "a segment's size is limited, so that its pages fit Parquet");
            out.push(NEXT_NUMBER);
            varint::put((number << 1) as u64, out);
        }
    };
    put_numbers(&[kind, len, len], out);
    out.push(inner);
    put_numbers(numbers, out);
    out.extend_from_slice(&END);
}

/// A chunk as [`put`] wrote it.
pub struct Chunk<'a> {
    /// Empty unless `body` is bit-packed.
    dictionary: &'a [u8],
    count: usize,
    body: &'a [u8],
}

/// A column as IDs, each of which is in its dictionary.
#[derive(Default)]
pub struct Ids<'a, const N: usize> {
    /// A few may be repeated.
    pub entries: &'a [[u8; N]],
    pub ids: Vec<u32>,
}

impl<'a> Chunk<'a> {
    pub fn read(mut bytes: &'a [u8], is_list: bool) -> Option<Self> {
        let mut rest = bytes;
        let mut dictionary = &[][..];
        if let Some(([_, PLAIN], entries)) = take_page(&mut rest, DICTIONARY_PAGE, DICTIONARY_HEAD) {
            (dictionary, bytes) = (entries, rest);
        }
        let ([mut count, encoding, _, _], mut body) = take_page(&mut bytes, DATA_PAGE, DATA_HEAD)?;
        if is_list {
            let (_repetition, definition) = (take_sized(&mut body)?, take_sized(&mut body)?);
            count *= usize::from(*definition.last()? == 1);
        }
        let expected = if dictionary.is_empty() { PLAIN } else { RLE_DICTIONARY };
        (bytes.is_empty() && encoding == expected).then_some(Self { dictionary, count, body })
    }

    pub fn fixed<const N: usize>(&self) -> Option<&'a [[u8; N]]> {
        (self.dictionary.is_empty() && self.body.len() == self.count * N).then_some(self.body.as_chunks().0)
    }

    pub fn numbers(&self) -> Option<Vec<u32>> {
        match self.dictionary {
            [] => Some(self.fixed()?.iter().copied().map(u32::from_le_bytes).collect()),
            _ => bits::unpack(self.body, self.count),
        }
    }

    pub fn entries<const N: usize>(&self) -> &'a [[u8; N]] {
        self.dictionary.as_chunks().0
    }

    pub fn ids<const N: usize>(&self) -> Option<Ids<'a, N>> {
        let (entries, ids) = (self.entries(), self.numbers()?);
        let len = entries.len() as u32;
        ids.iter().fold(true, |all, &id| all & (id < len)).then_some(Ids { entries, ids })
    }

    pub fn blob(&self) -> Option<&'a [u8]> {
        let mut body = self.body;
        take_sized(&mut body).filter(|_| body.is_empty())
    }
}

/// The numbers of a page's own header, and its body.
fn take_page<'a, const N: usize>(bytes: &mut &'a [u8], kind: usize, inner: u8) -> Option<([usize; N], &'a [u8])> {
    let [found, len, _] = take_numbers(bytes)?;
    bytes.split_off_first().filter(|&&it| (found, it) == (kind, inner))?;
    let numbers = take_numbers(bytes)?;
    *bytes = bytes.strip_prefix(&END)?;
    Some((numbers, bytes.split_off(..len)?))
}

fn take_numbers<const N: usize>(bytes: &mut &[u8]) -> Option<[usize; N]> {
    let mut numbers = [0; N];
    for number in &mut numbers {
        *bytes = bytes.strip_prefix(&[NEXT_NUMBER])?;
        *number = varint::take::<u32>(bytes)? as usize >> 1;
    }
    Some(numbers)
}

fn take_sized<'a>(body: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = u32::from_le_bytes(*body.split_off(..4)?.first_chunk()?);
    body.split_off(..len as usize)
}
