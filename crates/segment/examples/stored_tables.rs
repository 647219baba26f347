//! What it would cost to store decoded tables instead of deriving them, for each raw event.

#[path = "../tests/segment/stored.rs"]
#[allow(dead_code)]
mod stored;

use anyhow::Result;
use arrow::array::RecordBatch;
use bytes::Bytes;
use corvid::Span;
use corvid_sim::{Profile, Simulator};
use cpu_time::ProcessTime;
use futures::TryStreamExt;
use ledger::{Abi, DecoderVersion};
use parquet::arrow::{ArrowWriter, ProjectionMask, arrow_reader::ParquetRecordBatchReaderBuilder};
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use segment::{Decoder, Scan, seal};
use std::sync::Arc;
use stored::{Stored, whole};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn write(batches: &[RecordBatch], compression: Compression) -> Result<Bytes> {
    let mut properties = WriterProperties::builder()
        .set_compression(compression)
        .set_statistics_enabled(EnabledStatistics::None)
        .set_dictionary_enabled(false);
    for position in ["block", "tx_index", "event_index"] {
        properties = properties.set_column_encoding(position.into(), Encoding::DELTA_BINARY_PACKED);
    }
    let mut writer = ArrowWriter::try_new(Vec::new(), batches[0].schema(), Some(properties.build()))?;
    batches.iter().try_for_each(|batch| writer.write(batch))?;
    Ok(writer.into_inner()?.into())
}

fn read(file: &Bytes, columns: usize) -> Result<()> {
    let builder = ParquetRecordBatchReaderBuilder::try_new(file.clone())?.with_batch_size(4096);
    let mask = ProjectionMask::leaves(builder.parquet_schema(), 0..columns);
    Ok(builder.with_projection(mask).build()?.try_for_each(|batch| batch.map(drop))?)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let profile = "history_blocks = 5184\nhistory_events = 1264896\ndensity = [[0, 1], [1, 1]]\naccounts = 200_000_000\ncontracts = 1_000_000";
    let dir = tempfile::tempdir()?;
    let chain = Simulator::open(Profile::parse(profile)?, dir.path())?;
    let blocks: Vec<_> = chain.blocks(Span::new(3074, 5124)).map(Box::new).collect();
    let abis: Vec<_> = chain.abis().into_iter().map(|(name, json)| Abi { name, json: json.into() }).collect();
    let decoder = Arc::new(Decoder::new(DecoderVersion(abis.len() as u64), &abis)?);
    let sealed = seal(&blocks, &[], std::slice::from_ref(&decoder))?;
    let (stored, events) = (Stored::new(&sealed).await, sealed.summary.stored_events as f64);
    for compression in [Compression::ZSTD(ZstdLevel::default()), Compression::LZ4_RAW].repeat(3) {
        let (mut bytes, mut writing, mut joining, mut scans) = (0, 0.0, 0.0, (0.0, 0.0));
        let since = |start: ProcessTime| start.elapsed().as_nanos() as f64 / events;
        for table in decoder.tables().iter().filter(|table| table.event.is_some()) {
            // A stored table would leave transaction hashes to the events file.
            let projection: Vec<_> = (0..table.columns.len()).filter(|&nth| nth != 3).collect();
            let scan = Scan { projection: projection.clone(), ..whole(&decoder, &table.name) };
            let batches: Vec<_> = stored.stream(scan.clone()).try_collect().await?;
            if batches.is_empty() {
                continue;
            }
            let start = ProcessTime::now();
            let file = write(&batches, compression)?;
            (bytes, writing) = (bytes + file.len(), writing + since(start));
            let start = ProcessTime::now();
            read(&file, 3)?;
            joining += since(start);
            if table.name == "transfers" {
                let start = ProcessTime::now();
                read(&file, projection.len())?;
                let (from_file, start) = (since(start), ProcessTime::now());
                stored.count(scan).await?;
                scans = (from_file, since(start));
            }
        }
        let bytes = bytes as f64 / events;
        println!(
            "{compression}: {bytes:.1} B, write {writing:.0} ns, read positions {joining:.0} ns; transfers scan stored {:.0} ns, derived {:.0} ns",
            scans.0, scans.1
        );
    }
    Ok(())
}
