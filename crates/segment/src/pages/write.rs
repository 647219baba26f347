//! Lays columns out as a Parquet file.

use super::{Content, Cut, Dictionary, Directory, Extent, PIECE_ENTRIES, Page, VERSION, bits};
use bytes::Bytes;
use corvid::{B256, varint};
use parquet::basic::Encoding;
use parquet::column::page::{CompressedPage, Page as ParquetPage, PageWriter};
use parquet::errors::Result;
use parquet::file::metadata::{
    ColumnChunkMetaData, FileMetaData, KeyValue, ParquetMetaData, ParquetMetaDataWriter, RowGroupMetaData,
};
use parquet::file::writer::{SerializedPageWriter, TrackedWrite};
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::{ColumnDescPtr, SchemaDescPtr, SchemaDescriptor};
use std::io::Write;
use std::ops::Range;
use std::sync::Arc;

/// A column's values in one row group.
#[derive(Clone, Copy)]
pub enum Values<'a> {
    Int64(&'a [u64]),
    Millis(&'a [u64]),
    /// Byte strings of the given width, end to end.
    Fixed(usize, &'a [u8]),
    /// Mostly small numbers, which are bit-packed as IDs in a dictionary of 0, 1, 2 and so on.
    Small(&'a [u32]),
    /// The same, from bytes.
    Tiny(&'a [u8]),
    /// IDs in a sorted dictionary of byte strings of the given width.
    Ids(&'a [u32], usize, &'a Bytes),
    /// One byte string for each row, end to end.
    Blobs(&'a [u8]),
}

pub struct Column<'a> {
    pub name: &'static str,
    pub values: Values<'a>,
    /// For a list or blob: where each row's values start, and then where the last one's end.
    pub borders: Option<&'a [usize]>,
}

impl<'a> Column<'a> {
    pub fn single(name: &'static str, values: Values<'a>) -> Self {
        Self { name, values, borders: None }
    }

    pub fn list(name: &'static str, values: Values<'a>, borders: &'a [usize]) -> Self {
        Self { name, values, borders: Some(borders) }
    }

    fn is_list(&self) -> bool {
        self.borders.is_some() && !matches!(self.values, Values::Blobs(_))
    }

    fn declaration(&self) -> String {
        let field = |name| match self.values {
            Values::Int64(_) => format!("required int64 {name};"),
            Values::Millis(_) => format!("required int64 {name} (TIMESTAMP(MILLIS, true));"),
            Values::Fixed(width, _) | Values::Ids(_, width, _) => {
                format!("required fixed_len_byte_array({width}) {name};")
            }
            Values::Small(_) | Values::Tiny(_) => format!("required int32 {name};"),
            Values::Blobs(_) => format!("required binary {name};"),
        };
        match self.is_list() {
            true => format!("required group {} (LIST) {{ repeated group list {{ {} }} }}", self.name, field("element")),
            false => field(self.name),
        }
    }

    /// The dictionary page's body and the width of its entries, if the column is better off with one.
    fn dictionary(&self) -> Option<(Bytes, usize)> {
        let counting = |max: u32| ((0..=max).flat_map(u32::to_le_bytes).collect(), size_of::<u32>());
        match self.values {
            Values::Ids(_, width, entries) => Some((entries.clone(), width)),
            Values::Tiny(values) => values.iter().max().map(|&max| counting(max.into())).or(Some(counting(0))),
            Values::Small(values) => {
                values.iter().max().filter(|&&max| (max as usize) < values.len() / 2).map(|&max| counting(max))
            }
            _ => None,
        }
    }

    /// The body of the data page of some rows, and its number of levels.
    fn page(&self, rows: Range<usize>, is_packed: bool) -> (Vec<u8>, usize) {
        let borders = self.borders.map(|borders| &borders[rows.start..=rows.end]);
        let range = borders.map_or(rows.clone(), |borders| borders[0]..borders[rows.len()]);
        let mut body = Vec::new();
        let levels = borders.filter(|_| self.is_list()).map_or(rows.len(), |borders| put_levels(borders, &mut body));
        match self.values {
            Values::Int64(values) | Values::Millis(values) => {
                body.extend(values[range].iter().flat_map(|it| it.to_le_bytes()))
            }
            Values::Fixed(width, bytes) => body.extend_from_slice(&bytes[range.start * width..range.end * width]),
            Values::Small(values) if !is_packed => body.extend(values[range].iter().flat_map(|it| it.to_le_bytes())),
            Values::Small(values) | Values::Ids(values, ..) => bits::pack(&values[range], &mut body),
            Values::Tiny(values) => bits::pack(&values[range], &mut body),
            Values::Blobs(bytes) => {
                body.reserve(range.len() + rows.len() * size_of::<u32>());
                borders
                    .unwrap_or_default()
                    .array_windows()
                    .for_each(|&[start, end]| put_sized(&bytes[start..end], &mut body));
            }
        }
        (body, levels)
    }
}

/// Appends repetition and definition levels, with one run of the latter for each row, and gives their number.
fn put_levels(borders: &[usize], body: &mut Vec<u8>) -> usize {
    let (mut repetition, mut definition, mut levels) = (Vec::new(), Vec::new(), 0);
    let run = |len: usize, level: bool, out: &mut Vec<u8>| {
        varint::put((len << 1) as u64, out);
        out.push(level.into());
    };
    for len in borders.array_windows().map(|[start, end]| end - start) {
        run(1, false, &mut repetition);
        if len > 1 {
            run(len - 1, true, &mut repetition);
        }
        run(len.max(1), len > 0, &mut definition);
        levels += len.max(1);
    }
    put_sized(&repetition, body);
    put_sized(&definition, body);
    levels
}

fn put_sized(bytes: &[u8], body: &mut Vec<u8>) {
    body.extend_from_slice(&(bytes.len() as u32).to_le_bytes());
    body.extend_from_slice(bytes);
}

/// Writes one file to memory. No page may reach Parquet's limit of 2 GiB, which the limit on a segment's size sees to.
pub struct Writer {
    sink: TrackedWrite<Vec<u8>>,
    directory: Directory,
    schema: Option<SchemaDescPtr>,
    row_groups: Vec<RowGroupMetaData>,
}

const INFALLIBLE: &str = "a valid schema can be written to memory";

impl Writer {
    /// `capacity` is about the file's size in bytes.
    pub fn new(content: Content, last_hash: B256, capacity: usize) -> Self {
        let mut sink = TrackedWrite::new(Vec::with_capacity(capacity));
        sink.write_all(b"PAR1").expect(INFALLIBLE);
        let directory = Directory { content, last_hash, pages: Vec::new(), dictionaries: Vec::new() };
        Self { sink, directory, schema: None, row_groups: Vec::new() }
    }

    /// Adds a row group. All have the same columns, and a file with [`Values::Ids`] has only one.
    pub fn row_group(&mut self, cuts: &[Cut], columns: &[Column<'_>]) {
        let schema = self
            .schema
            .get_or_insert_with(|| {
                let fields: String = columns.iter().map(Column::declaration).collect();
                let message = parse_message_type(&format!("message segment {{ {fields} }}")).expect(INFALLIBLE);
                Arc::new(SchemaDescriptor::new(message.into()))
            })
            .clone();
        let (first_page, start) = (self.directory.pages.len(), self.sink.bytes_written());
        self.directory.pages.extend(cuts.iter().map(|&cut| Page { cut, extents: Vec::new() }));
        self.directory.dictionaries.clear();
        let chunks =
            columns.iter().zip(schema.columns()).map(|(column, leaf)| self.chunk(column, leaf.clone(), first_page));
        let chunks = chunks.collect::<Result<_>>().expect(INFALLIBLE);
        let group = RowGroupMetaData::builder(schema)
            .set_num_rows(cuts.iter().map(|cut| cut.span.len() as i64).sum())
            .set_total_byte_size((self.sink.bytes_written() - start) as i64)
            .set_column_metadata(chunks);
        self.row_groups.push(group.build().expect(INFALLIBLE));
    }

    fn chunk(&mut self, column: &Column<'_>, leaf: ColumnDescPtr, first_page: usize) -> Result<ColumnChunkMetaData> {
        let start = self.sink.bytes_written();
        let (mut dictionary, mut encoding) = (Dictionary::default(), Encoding::PLAIN);
        if let Some((body, width)) = column.dictionary() {
            let len = (body.len() / width) as u32;
            let fences =
                body.chunks(PIECE_ENTRIES * width).skip(1).flat_map(|piece| &piece[..width]).copied().collect();
            let at =
                self.put(ParquetPage::DictionaryPage { buf: body, num_values: len, encoding, is_sorted: true })?.at;
            if matches!(column.values, Values::Ids(..)) {
                dictionary = Dictionary { at, len, width: width as u8, fences };
            }
            encoding = Encoding::RLE_DICTIONARY;
        }
        self.directory.dictionaries.push(dictionary);
        let (data_start, is_packed) = (self.sink.bytes_written(), encoding != Encoding::PLAIN);
        let (mut row, mut all_levels) = (0, 0);
        for page in first_page..self.directory.pages.len() {
            let rows = row..row + self.directory.pages[page].cut.span.len() as usize;
            row = rows.end;
            let (body, levels) = column.page(rows, is_packed);
            all_levels += levels as i64;
            let extent = self.put(ParquetPage::DataPage {
                buf: body.into(),
                num_values: levels as u32,
                encoding,
                def_level_encoding: Encoding::RLE,
                rep_level_encoding: Encoding::RLE,
                statistics: None,
            })?;
            self.directory.pages[page].extents.push(Extent { is_packed, ..extent });
        }
        let bytes = (self.sink.bytes_written() - start) as i64;
        ColumnChunkMetaData::builder(leaf)
            .set_encodings(vec![Encoding::PLAIN, Encoding::RLE, encoding])
            .set_num_values(all_levels)
            .set_total_compressed_size(bytes)
            .set_total_uncompressed_size(bytes)
            .set_dictionary_page_offset(is_packed.then_some(start as i64))
            .set_data_page_offset(data_start as i64)
            .build()
    }

    fn put(&mut self, page: ParquetPage) -> Result<Extent> {
        let len = page.buffer().len();
        SerializedPageWriter::new(&mut self.sink).write_page(CompressedPage::new(page, len))?;
        Ok(Extent { at: (self.sink.bytes_written() - len) as u64, len: i32::try_from(len)? as u32, is_packed: false })
    }

    /// Needs at least one row group.
    pub fn finish(self) -> Bytes {
        let mut file = self.sink.into_inner().expect(INFALLIBLE);
        let directory = postcard::to_stdvec(&self.directory).expect(INFALLIBLE);
        file.extend_from_slice(&directory);
        file.extend_from_slice(&(directory.len() as u32).to_le_bytes());
        file.push(VERSION);
        let rows = self.row_groups.iter().map(RowGroupMetaData::num_rows).sum();
        let version = KeyValue::new("ledgerproof.format".into(), VERSION.to_string());
        let schema = self.schema.expect("a file has a row group");
        let footer = FileMetaData::new(1, rows, Some("ledgerproof".into()), Some(vec![version]), schema, None);
        ParquetMetaDataWriter::new(&mut file, &ParquetMetaData::new(footer, self.row_groups))
            .finish()
            .expect(INFALLIBLE);
        file.into()
    }
}
