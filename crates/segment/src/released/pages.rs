//! Single pages of an events file in format 2, each of which is a row group with dictionaries of its own.

use super::{Row, damage};
use crate::Damage;
use crate::events::EventsWriter;
use crate::pages::{Content, Cut, File, Scope};
use bytes::{Buf, Bytes, buf::Reader};
use corvid::word::{self, Word};
use corvid::{B256, Span, varint};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ParquetRecordBatchReaderBuilder};
use parquet::errors::ParquetError;
use parquet::file::metadata::ParquetMetaDataReader;
use parquet::file::reader::{ChunkReader, Length};
use std::ops::Range;
use std::sync::OnceLock;

/// A page's columns, after `first_block`.
pub const TX_HASH: usize = 1;
pub const CONTRACT: usize = 4;
pub const SHAPE: usize = 5;
pub const WORD_FORM: usize = 6;
pub const WORD_BYTES: usize = 7;
pub const ADDRESS: usize = 8;
pub const COLUMNS: usize = 9;

/// `topic0`, and then three numbers.
pub const SHAPE_BYTES: usize = 41;

/// What the end of a released events file tells.
pub enum End {
    Found(Box<Pages>),
    /// It takes this many bytes of the end to find out more.
    Needs(usize),
    /// It is in format 1, which has one dictionary for the whole file.
    Unpaged,
}

pub struct Pages {
    /// Their transfers are not counted.
    pub cuts: Vec<Cut>,
    /// Where each column of each page ends.
    ends: Vec<u32>,
    footer: Bytes,
    /// Most searches need no more than the dictionaries, and so never parse the footer.
    metadata: OnceLock<Option<ArrowReaderMetadata>>,
}

impl End {
    /// The pages must hold just what `scope` says, within a file of `bytes`.
    pub fn read(tail: &Bytes, scope: Scope, bytes: u64) -> Result<Self, Damage> {
        let number =
            |back: usize| Some(u32::from_le_bytes(*tail[tail.len().checked_sub(back)?..].first_chunk()?) as usize);
        // The directory, its length and the version stand before the footer, its length and Parquet's magic.
        let footer = number(8).ok_or_else(damage)? + 8;
        let Some(len) = number(footer + 5) else { return Ok(Self::Needs(footer + footer / 4 + 5)) };
        if tail[tail.len() - footer - 1] != 2 {
            return Ok(Self::Unpaged);
        }
        let Some(start) = tail.len().checked_sub(footer + 5 + len) else { return Ok(Self::Needs(footer + 5 + len)) };
        type Directory = (Content, B256, Vec<(Span, u32, u64)>, Vec<u32>);
        let (content, last_hash, cuts, ends): Directory =
            postcard::from_bytes(&tail[start..][..len]).or(Err(damage()))?;
        let cuts =
            Vec::from_iter(cuts.into_iter().map(|(span, events, time)| Cut { span, events, transfers: 0, time }));
        let is_sound = (content, last_hash) == (Content::Events, scope.last_hash)
            && scope.is_cut_into(&cuts)
            && ends.len() == cuts.len() * COLUMNS
            && ends.is_sorted()
            && ends.first().zip(ends.last()).is_some_and(|(&first, &last)| first >= 4 && u64::from(last) <= bytes);
        let footer = tail.slice(tail.len() - footer..tail.len() - 8);
        is_sound
            .then(|| Self::Found(Box::new(Pages { cuts, ends, footer, metadata: OnceLock::new() })))
            .ok_or_else(damage)
    }
}

/// These take a `file` that has the columns in question at hand.
impl Pages {
    /// The bytes of some columns of a page.
    pub fn range(&self, page: usize, columns: Range<usize>) -> Range<u64> {
        let start = |column: usize| (page * COLUMNS + column).checked_sub(1).map_or(4, |nth| self.ends[nth].into());
        start(columns.start)..start(columns.end)
    }

    /// At least each distinct value of a column of hashes, addresses or shapes. They are the end of its first Parquet page,
    /// which is a dictionary or has them plain.
    pub fn values<'a, const N: usize>(
        &self,
        file: &'a File,
        page: usize,
        column: usize,
    ) -> Result<&'a [[u8; N]], Damage> {
        let body = || {
            // The page's header is in Thrift's compact form: its kind, two sizes, and a struct of numbers.
            let (mut rest, mut numbers) = (file.get(&self.range(page, column..column + 1))?, Vec::new());
            loop {
                match rest.split_off_first()? {
                    0x15 => numbers.push(varint::take::<u32>(&mut rest)? / 2),
                    0x2c | 0x4c => {}
                    0 => break rest.strip_prefix(&[0])?.get(..*numbers.get(1)? as usize),
                    _ => break None,
                }
            }
        };
        Ok(body().ok_or_else(damage)?.as_rchunks().1)
    }

    /// Whether a word that is not stored as an address passes a test. Those whose form is at most 16 are not tried.
    pub fn has_long_word(&self, file: &File, page: usize, passes: impl Fn(&Word) -> bool) -> Result<bool, Damage> {
        self.with_row(file, page, WORD_FORM..WORD_BYTES + 1, |row| {
            let (mut bytes, mut has) = (row.word_bytes()?, false);
            for form in row.numbers("word_form")?.map(|form| form as u8) {
                has |= form > 16 && passes(&word::restore(form, bytes));
                bytes = bytes.get(word::length(form)..)?;
            }
            Some(has)
        })
    }

    /// A file of today's format with just the blocks of one page.
    pub fn convert(&self, file: &File, page: usize) -> Result<File, Damage> {
        let Cut { span, events, .. } = self.cuts[page];
        let (scope, mut writer) =
            (Scope { span, last_hash: B256::ZERO, events: events.into() }, EventsWriter::new(events as usize, None));
        self.with_row(file, page, 0..COLUMNS, |row| row.copy_blocks(&mut writer))?;
        writer.close_page(true);
        File::whole(&writer.file.finish(scope)?, Content::Events, scope)
    }

    fn with_row<T>(
        &self,
        file: &File,
        page: usize,
        columns: Range<usize>,
        read: impl FnOnce(Row<'_>) -> Option<T>,
    ) -> Result<T, Damage> {
        let parse = || {
            let footer = ParquetMetaDataReader::decode_metadata(&self.footer).ok()?;
            let fits = (footer.num_row_groups(), footer.file_metadata().schema_descr().num_columns())
                == (self.cuts.len(), COLUMNS);
            ArrowReaderMetadata::try_new(fits.then_some(footer)?.into(), Default::default()).ok()
        };
        let row = || {
            let (metadata, range) = (self.metadata.get_or_init(parse).clone()?, self.range(page, columns.clone()));
            let mask = ProjectionMask::leaves(metadata.parquet_schema(), columns);
            let part = Part(range.start, Bytes::copy_from_slice(file.get(&range)?));
            let reader = ParquetRecordBatchReaderBuilder::new_with_metadata(part, metadata).with_projection(mask);
            let batch = reader.with_row_groups(vec![page]).build().ok()?.next()?.ok()?;
            read(Row(Some(&batch).filter(|it| it.num_rows() == 1)?, 0))
        };
        row().ok_or_else(damage)
    }
}

/// Some bytes of a file, under their offset.
struct Part(u64, Bytes);

impl Length for Part {
    fn len(&self) -> u64 {
        self.0 + self.1.len() as u64
    }
}

impl ChunkReader for Part {
    type T = Reader<Bytes>;

    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        Ok(self.get_bytes(start, self.len().saturating_sub(start) as usize)?.reader())
    }

    fn get_bytes(&self, start: u64, len: usize) -> Result<Bytes, ParquetError> {
        let own = start.checked_sub(self.0).and_then(|at| self.1.get(at as usize..)?.get(..len));
        own.map(|own| self.1.slice_ref(own)).ok_or_else(|| ParquetError::EOF("it is outside the page".into()))
    }
}
