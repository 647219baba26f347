//! Lays pages out as a Parquet file.

use super::buffers::{Buffer, Buffers};
use super::{Chunks, Content, Cut, Directory, Field, File, Scope, VERSION, Values, chunk};
use crate::Damage;
use crate::error::bad;
use bytes::Bytes;
use corvid::B256;
use parquet::basic::Encoding;
use parquet::file::metadata::{
    ColumnChunkMetaData, FileMetaData, KeyValue, ParquetMetaData, ParquetMetaDataWriter, RowGroupMetaData,
};
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::{SchemaDescPtr, SchemaDescriptor};
use std::sync::{Arc, OnceLock};

const INFALLIBLE: &str = "a valid schema can be written to memory";

const FIRST_BLOCK: Field = Field::One("first_block", "int64");

/// Writes one file to memory. It must stay under 4 GiB, and a page under 2, which the limit on a segment's size sees to.
pub struct Writer {
    file: Buffer,
    directory: Directory,
    row_groups: Vec<RowGroupMetaData>,
}

impl Writer {
    /// `capacity` is a little over the file's size in bytes.
    pub fn new(content: Content, capacity: usize, buffers: Option<&Arc<Buffers>>) -> Self {
        let mut file = Buffer::new(capacity, buffers);
        file.bytes.extend_from_slice(b"PAR1");
        let directory = Directory { content, last_hash: B256::ZERO, cuts: Vec::new(), borders: Vec::new() };
        Self { file, directory, row_groups: Vec::new() }
    }

    /// Adds a page with values for each field, and gives it as it stands in the file.
    pub fn page(&mut self, cut: Cut, values: &[Values<'_>]) -> Chunks<'_> {
        let (content, first_block, page_at) =
            (self.directory.content, cut.span.start.to_le_bytes(), self.file.bytes.len());
        let (fields, schema) = (content.fields(), schema(content));
        assert_eq!(fields.len(), values.len());
        let columns = [(&FIRST_BLOCK, Values::Fixed(8, &first_block))].into_iter();
        let columns = columns.chain(fields.iter().zip(values.iter().copied())).zip(schema.columns());
        let chunks = columns.map(|((field, values), leaf)| {
            let start = self.file.bytes.len() - self.file.origin;
            let written = chunk::put(values, matches!(field, Field::List(..)), &mut self.file.bytes);
            let (data_at, end) = (written.data_at - self.file.origin, self.file.bytes.len() - self.file.origin);
            self.directory.borders.push(end.try_into().expect("a segment's size is limited"));
            let (bytes, is_packed) = ((end - start) as i64, data_at > start);
            let encodings =
                [Encoding::PLAIN, Encoding::RLE].into_iter().chain(is_packed.then_some(Encoding::RLE_DICTIONARY));
            let chunk = ColumnChunkMetaData::builder(leaf.clone())
                .set_encodings(encodings.collect())
                .set_num_values(written.levels as i64)
                .set_total_compressed_size(bytes)
                .set_total_uncompressed_size(bytes)
                .set_dictionary_page_offset(is_packed.then_some(start as i64))
                .set_data_page_offset(data_at as i64);
            chunk.build().expect(INFALLIBLE)
        });
        let group = RowGroupMetaData::builder(schema.clone()).set_column_metadata(chunks.collect());
        let group = group.set_num_rows(1).set_total_byte_size((self.file.bytes.len() - page_at) as i64);
        self.row_groups.push(group.build().expect(INFALLIBLE));
        self.directory.cuts.push(cut);
        let page = self.directory.cuts.len() - 1;
        Chunks::new(&self.directory, page, |range| self.file.as_ref().get(range.start as usize..range.end as usize))
    }

    /// Ends the file, and reads its directory back. The pages must hold just what `scope` says.
    pub fn finish(self, scope: Scope) -> Result<Bytes, Damage> {
        let (mut file, directory) = (self.file, Directory { last_hash: scope.last_hash, ..self.directory });
        let encoded = postcard::to_stdvec(&directory).expect(INFALLIBLE);
        file.bytes.extend_from_slice(&encoded);
        file.bytes.extend_from_slice(&(encoded.len() as u32).to_le_bytes());
        file.bytes.push(VERSION);
        let version = KeyValue::new("ledgerproof.format".into(), VERSION.to_string());
        let (rows, schema) = (self.row_groups.len() as i64, schema(directory.content).clone());
        let footer = FileMetaData::new(1, rows, Some("ledgerproof".into()), Some(vec![version]), schema, None);
        ParquetMetaDataWriter::new(&mut file.bytes, &ParquetMetaData::new(footer, self.row_groups))
            .finish()
            .expect(INFALLIBLE);
        let file = file.freeze();
        (*File::whole(&file, directory.content, scope)?.directory == directory)
            .then_some(file)
            .ok_or_else(|| bad("directory"))
    }
}

fn schema(content: Content) -> &'static SchemaDescPtr {
    static SCHEMAS: [OnceLock<SchemaDescPtr>; 4] = [const { OnceLock::new() }; 4];
    let declaration = |field: &Field| {
        let leaf = |name, kind: &str| match kind {
            "millis" => format!("required int64 {name} (TIMESTAMP(MILLIS, true));"),
            _ => format!("required {kind} {name};"),
        };
        match *field {
            Field::One(name, kind) => leaf(name, kind),
            Field::List(name, kind) => {
                format!("required group {name} (LIST) {{ repeated group list {{ {} }} }}", leaf("element", kind))
            }
        }
    };
    SCHEMAS[content as usize].get_or_init(|| {
        let fields: String = [FIRST_BLOCK].iter().chain(content.fields()).map(declaration).collect();
        let message = parse_message_type(&format!("message segment {{ {fields} }}")).expect(INFALLIBLE);
        Arc::new(SchemaDescriptor::new(message.into()))
    })
}
