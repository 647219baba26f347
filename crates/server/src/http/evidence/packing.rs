//! Writes a package's ZIP file as its certificates come, and ends it with the indexes and the manifest.

use crate::http::error::{ApiError, Result};
use admission::Account;
use api::rows::Rows;
use bytes::Bytes;
use corvid::B256;
use evidence::package::{Entry, INDEX_PAGE, INDEX_TABLE, MANIFEST, Manifest};
use evidence::{Answer, BreakList, Draft, IndexPart, Openings, Signed};
use futures::stream::{self, BoxStream};
use futures::{Stream, TryStreamExt};
use holdings::{Subject, long_work};
use parking_lot::Mutex;
use query::{Csv, Stamp};
use serde_json::json;
use std::io::{self, Write};
use std::sync::Arc;
use zip::write::{PreparedZipFile, SimpleFileOptions, StreamWriter, ZipFileBuilder};
use zip::{CompressionMethod, ZipWriter};

/// The columns of the index's table, after those that say whose row it is.
const OF_HOLDINGS: &str = "token token_id symbol whole_amount amount decimals undecoded unexplained negative";
const OF_STATEMENTS: &str = "token token_id symbol whole_opening whole_in whole_out whole_joined whole_left \
    whole_closing whole_internal opening in out joined left closing internal decimals undecoded unexplained negative";

/// A file, compressed, with its part of each index if it is a certificate.
pub struct Packed {
    entry: Entry,
    file: PreparedZipFile,
    page: Option<IndexPart>,
    table: Bytes,
}

impl Packed {
    /// Only the file that is named after a `subject` has its rows in the indexes.
    pub fn new(name: String, subject: Option<&Subject>, file: &[u8], signed: &Signed) -> Result<Self> {
        let (fund, wallet) = match subject {
            Some(Subject::Fund(fund)) => (Some(fund.clone()), None),
            Some(Subject::Wallet(wallet)) => (None, Some(format!("{wallet:#x}"))),
            None => (None, None),
        };
        let whose = [fund.as_deref().unwrap_or_default(), wallet.as_deref().unwrap_or_default(), &name];
        let table = match signed.document().report.as_ref().filter(|_| subject.is_some()).map(|report| &report.answer) {
            Some(Answer::Holdings { rows }) => table(whose, rows, OF_HOLDINGS),
            Some(Answer::Statement { rows, .. }) => table(whose, rows, OF_STATEMENTS),
            _ => Bytes::new(),
        };
        let page = IndexPart::new(&name, fund.as_deref().or(wallet.as_deref()), signed);
        Ok(Self { file: compressed(&name, file)?, entry: Entry::new(name, file, fund), page: Some(page), table })
    }

    /// A file that is no certificate.
    pub fn other(name: String, file: &[u8]) -> Result<Self> {
        Ok(Self {
            file: compressed(&name, file)?,
            entry: Entry::new(name, file, None),
            page: None,
            table: Bytes::new(),
        })
    }
}

fn table(whose: [&str; 3], rows: &[impl serde::Serialize], columns: &str) -> Bytes {
    /// Few enough that their JSON stays in the processor's cache.
    const ROWS_AT_ONCE: usize = 256;
    let mut csv = Csv::continued();
    for cells in rows.chunks(ROWS_AT_ONCE).flat_map(|some| Rows::pick(&json!(some), columns).rows) {
        reconciliation::stop::checkpoint();
        csv.row(whose.map(String::from).into_iter().chain(cells.iter().map(api::rows::text)));
    }
    csv.take()
}

fn compressed(name: &str, file: &[u8]) -> Result<PreparedZipFile> {
    let options =
        SimpleFileOptions::default().compression_method(CompressionMethod::DEFLATE).compression_level(Some(1));
    let compress = || {
        let mut builder = ZipFileBuilder::new(name, options.large_file(u32::try_from(file.len()).is_err()))?;
        file.chunks(1 << 20)
            .inspect(|_| reconciliation::stop::checkpoint())
            .try_for_each(|part| builder.write_all(part))?;
        builder.finish()
    };
    compress().map_err(ApiError::unavailable)
}

/// What the ZIP writer has written and nobody has taken yet.
#[derive(Clone, Default)]
struct Written(Arc<Mutex<Vec<u8>>>);

impl Written {
    fn take(&self) -> Bytes {
        std::mem::take(&mut *self.0.lock()).into()
    }
}

impl Write for Written {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub struct Packer {
    blank: Draft,
    manifest: Manifest,
    secret: B256,
    heading: Bytes,
    /// The indexes stay charged to it.
    memory: Account,
    parts: Vec<(Entry, Option<IndexPart>, Bytes)>,
    sections: (Vec<Openings>, BreakList),
    zip: ZipWriter<StreamWriter<Written>>,
    written: Written,
}

impl Packer {
    pub fn new(
        blank: Draft,
        manifest: Manifest,
        secret: B256,
        stamp: Stamp,
        has_statements: bool,
        sections: (Vec<Openings>, BreakList),
        memory: Account,
    ) -> Self {
        let columns = if has_statements { OF_STATEMENTS } else { OF_HOLDINGS }.split(' ');
        let heading = Csv::new(["fund", "wallet", "file"].into_iter().chain(columns), Some(stamp)).take();
        let written = Written::default();
        Self {
            blank,
            manifest,
            secret,
            heading,
            memory,
            parts: Vec::new(),
            sections,
            zip: ZipWriter::new_stream(written.clone()),
            written,
        }
    }

    /// The files may come in any order.
    pub fn pack(self, certificates: BoxStream<'static, Result<Packed>>) -> impl Stream<Item = Result<Bytes>> {
        stream::try_unfold((Some(self), certificates), async |(packer, mut certificates)| {
            let Some(mut packer) = packer else { return Ok(None) };
            Ok(Some(match certificates.try_next().await? {
                Some(packed) => (packer.add(packed)?, (Some(packer), certificates)),
                None => (long_work(packer.parts.len(), || packer.finish()).await?, (None, certificates)),
            }))
        })
    }

    fn add(&mut self, Packed { entry, file, page, table }: Packed) -> Result<Bytes> {
        // Once in parts, and once whole.
        self.memory.try_take(2 * (page.as_ref().map_or(0, IndexPart::bytes) + table.len())).map_err(|busy| {
            ApiError::limit(format!("the package's index does not fit ({busy}): make packages of fewer funds"))
        })?;
        self.parts.push((entry, page, table));
        self.zip.add_prepared_file(file).map_err(ApiError::unavailable)?;
        Ok(self.written.take())
    }

    fn finish(self) -> Result<Bytes> {
        let Self {
            blank, mut manifest, secret, heading, mut parts, sections: (before, breaks), mut zip, written, ..
        } = self;
        parts.sort_by_cached_key(|(Entry { fund, name, .. }, ..)| (fund.is_none(), fund.clone(), name.clone()));
        let (mut pages, mut table) = (Vec::new(), heading.to_vec());
        for (entry, page, rows) in parts {
            manifest.files.push(entry);
            pages.extend(page);
            table.extend_from_slice(&rows);
        }
        let mut add = |name, file: &[u8]| zip.add_prepared_file(compressed(name, file)?).map_err(ApiError::unavailable);
        let page = manifest.index_page(blank.bound.as_ref().expect("a period has a bound"), &pages, &before, &breaks);
        for (name, file) in [(INDEX_PAGE, page.as_bytes()), (INDEX_TABLE, &table)] {
            manifest.files.push(Entry::new(name.into(), file, None));
            add(name, file)?;
        }
        manifest.files.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        add(MANIFEST, &Draft { package: Some(manifest), opening: None, ..blank }.issue(&secret)?.0)?;
        zip.finish().map_err(ApiError::unavailable)?;
        Ok(written.take())
    }
}
