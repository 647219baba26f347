//! A node's side of an exchange: it sorts rows by the hash of their keys, keeps them, and serves any range of hashes.

use super::frames::{bytes_of, compacted, encode, map_columns};
use super::rows::{self, Layout};
use super::{Cluster, output_buffer::OutputBuffer, packing::plain_bytes};
use crate::QueryError;
use crate::engine::BATCH_ROWS;
use bytes::Bytes;
use datafusion::arrow::array::{BooleanArray, RecordBatch, UInt32Array};
use datafusion::arrow::compute::{concat_batches, filter_record_batch, take};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{Result, hash_utils::create_hashes};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_plan::repartition::REPARTITION_RANDOM_STATE;
use futures::{StreamExt, stream, stream::BoxStream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::hash::{BuildHasher, RandomState};
use std::{collections::HashMap, ops::Range, sync::Arc};

pub(super) type Hashes = Range<u64>;
pub(super) const ALL_HASHES: Hashes = 0..1 << 32;
/// Rows are sorted into so many equal ranges of hashes. A narrower range costs as much to fetch as its whole bucket.
pub(super) const BUCKETS: usize = 2048;
pub(super) const BUCKET_HASHES: u64 = ALL_HASHES.end / BUCKETS as u64;

/// Rows are sorted once so many bytes wait, or this fraction of the user's memory. More make fewer, larger frames.
const RUN_BYTES: usize = 32 << 20;
const RUN_SHARE: usize = 32;
/// In Arrow's format, buckets share a frame until it has so many rows or bytes. A row that lists distinct values can have megabytes.
const LEAST_FRAME_ROWS: usize = 256;
const LEAST_FRAME_BYTES: usize = 8 << 10;
const MOST_FRAME_BYTES: usize = 512 << 10;

fn hashes(batch: &RecordBatch, keys: &[usize]) -> Result<impl Iterator<Item = u64> + use<>> {
    let mut hashes = vec![0; batch.num_rows()];
    create_hashes(keys.iter().map(|&key| batch.column(key)), REPARTITION_RANDOM_STATE.random_state(), &mut hashes)?;
    Ok(hashes.into_iter().map(|hash| hash >> 32))
}

/// Whether the frames for `range` have no other rows.
pub(super) fn is_served_exactly(schema: &SchemaRef, range: &Hashes) -> bool {
    *range == ALL_HASHES || Layout::of(schema).is_some() && (range.start | range.end).is_multiple_of(BUCKET_HASHES)
}

/// The rows whose keys hash into `range`. A frame may have others too.
pub(super) fn within(batch: RecordBatch, keys: &[usize], range: &Hashes) -> Result<RecordBatch> {
    let is_within: Vec<bool> = hashes(&batch, keys)?.map(|hash| range.contains(&hash)).collect();
    Ok(filter_record_batch(&batch, &BooleanArray::from(is_within))?)
}

/// How much an exchange has, in one node's output or in all.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Sizes {
    pub rows: usize,
    /// Of each bucket, once unpacked.
    pub bytes: Vec<usize>,
}

impl Sizes {
    pub fn even(rows: usize, bytes: usize) -> Self {
        Self { rows, bytes: vec![bytes.div_ceil(BUCKETS); BUCKETS] }
    }

    pub fn total(&self) -> usize {
        self.bytes.iter().sum()
    }

    /// How much more the largest bucket has than most. It is about what the commonest key has.
    pub fn skew(&self) -> usize {
        self.bytes.iter().max().map_or(0, |most| most - self.total() / BUCKETS)
    }

    pub fn add(mut self, other: &Self) -> Self {
        self.bytes.iter_mut().zip(&other.bytes).for_each(|(bytes, more)| *bytes += more);
        Self { rows: self.rows + other.rows, ..self }
    }
}

/// Each bucket with each frame that has rows of it.
type Index = Vec<(u16, u32)>;

/// The rows that wait to be sorted: as bytes if the schema has a [`Layout`], and otherwise in batches.
#[derive(Default)]
struct Run {
    encoded: Vec<Encoded>,
    batches: Vec<RecordBatch>,
}

struct Encoded {
    bytes: Vec<u8>,
    /// Of each row.
    lengths: Vec<u32>,
    buckets: Vec<u16>,
}

/// Takes the rows of all of a task's parts, on any number of threads.
pub(super) struct Writer {
    schema: SchemaRef,
    layout: Option<Layout>,
    keys: Vec<usize>,
    run_bytes: usize,
    waiting: Mutex<(Run, MemoryReservation)>,
    written: Mutex<(OutputBuffer, Index, Sizes)>,
}

impl Writer {
    pub fn new(cluster: &Cluster, schema: SchemaRef, keys: Vec<usize>) -> Self {
        Self {
            layout: Layout::of(&schema),
            schema,
            keys,
            run_bytes: RUN_BYTES.min(cluster.node.memory_bytes / RUN_SHARE),
            waiting: Mutex::new((Run::default(), cluster.reservation())),
            written: Mutex::new((OutputBuffer::for_exchange(cluster), Index::new(), Sizes::even(0, 0))),
        }
    }

    pub fn push(&self, batch: RecordBatch) -> Result<(), QueryError> {
        let batch = map_columns(&batch, self.schema.clone(), batch.num_rows(), compacted)?;
        let (mut bytes, mut waiting);
        if let Some(layout) = &self.layout {
            let buckets = Vec::from_iter(hashes(&batch, &self.keys)?.map(|hash| (hash / BUCKET_HASHES) as u16));
            let (rows, lengths) = layout.encode(&batch);
            (bytes, waiting) = (rows.capacity(), self.waiting.lock());
            waiting.0.encoded.push(Encoded { bytes: rows, lengths, buckets });
        } else {
            (bytes, waiting) = (bytes_of(&batch)?, self.waiting.lock());
            waiting.0.batches.push(batch.clone());
        }
        bytes += batch.num_rows() * size_of::<u64>();
        if waiting.1.try_grow(bytes).is_ok() && waiting.1.size() < self.run_bytes {
            return Ok(());
        }
        let (run, _memory) = (std::mem::take(&mut waiting.0), waiting.1.take());
        drop(waiting);
        self.write_run(run)
    }

    fn write_run(&self, run: Run) -> Result<(), QueryError> {
        match &self.layout {
            Some(layout) => self.write_encoded(run.encoded, layout.growth()),
            None => self.write_batches(run.batches),
        }
    }

    /// Copies each row once, into a frame that has only rows of its bucket.
    fn write_encoded(&self, run: Vec<Encoded>, growth: usize) -> Result<(), QueryError> {
        let mut totals = vec![0usize; BUCKETS];
        for Encoded { lengths, buckets, .. } in &run {
            buckets.iter().zip(lengths).for_each(|(&bucket, &length)| totals[usize::from(bucket)] += length as usize);
        }
        let room =
            |bytes: usize| Vec::with_capacity(if bytes == 0 { 0 } else { bytes.min(MOST_FRAME_BYTES) + rows::STEP });
        let write = |bucket: u16, (frame, count): (Vec<u8>, usize)| {
            self.keep_frame(frame.len() + count * growth, frame.into(), &[(bucket, count)])
        };
        let mut frames = Vec::from_iter(totals.iter().map(|&bytes| (room(bytes), 0)));
        for Encoded { bytes, lengths, buckets } in run {
            let mut rest = &bytes[..];
            for (bucket, length) in buckets.into_iter().zip(lengths) {
                let (nth, length) = (usize::from(bucket), length as usize);
                let frame = &mut frames[nth];
                rows::append::<{ rows::STEP }>(rest, length, &mut frame.0);
                (rest, frame.1) = (&rest[length..], frame.1 + 1);
                if frame.0.len() >= MOST_FRAME_BYTES {
                    totals[nth] -= frame.0.len();
                    write(bucket, std::mem::replace(frame, (room(totals[nth]), 0)))?;
                }
            }
        }
        (0..).zip(frames).filter(|(_, frame)| frame.1 > 0).try_for_each(|(bucket, frame)| write(bucket, frame))
    }

    fn write_batches(&self, batches: Vec<RecordBatch>) -> Result<(), QueryError> {
        let run = concat_batches(&self.schema, &batches)?;
        drop(batches);
        let mut buckets = vec![Vec::new(); BUCKETS];
        for (hash, row) in hashes(&run, &self.keys)?.zip(0u32..) {
            buckets[(hash / BUCKET_HASHES) as usize].push(row);
        }
        let row_bytes = bytes_of(&run)?.div_ceil(run.num_rows().max(1)).max(1);
        let least = LEAST_FRAME_ROWS.min(LEAST_FRAME_BYTES.div_ceil(row_bytes));
        let most = (BATCH_ROWS - least).min(MOST_FRAME_BYTES.div_ceil(row_bytes));
        let (mut rows, mut counts) = (Vec::new(), Vec::new());
        for (bucket, own) in (0..).zip(&buckets) {
            for some in own.chunks(most) {
                rows.extend_from_slice(some);
                counts.push((bucket, some.len()));
                if rows.len() >= least {
                    self.write_frame(&run, std::mem::take(&mut rows), std::mem::take(&mut counts))?;
                }
            }
        }
        if rows.is_empty() { Ok(()) } else { self.write_frame(&run, rows, counts) }
    }

    /// `counts` says how many of the `rows` are of each bucket.
    fn write_frame(&self, run: &RecordBatch, rows: Vec<u32>, counts: Vec<(u16, usize)>) -> Result<(), QueryError> {
        let rows = UInt32Array::from(rows);
        let frame = encode(&map_columns(run, run.schema(), rows.len(), |column| Ok(take(column, &rows, None)?))?)?;
        self.keep_frame(plain_bytes(&frame), frame, &counts)
    }

    fn keep_frame(&self, unpacked_bytes: usize, frame: Bytes, counts: &[(u16, usize)]) -> Result<(), QueryError> {
        let rows: usize = counts.iter().map(|(_, count)| count).sum();
        let (buffer, index, sizes) = &mut *self.written.lock();
        for &(bucket, count) in counts {
            index.push((bucket, buffer.len() as u32));
            sizes.bytes[usize::from(bucket)] += (unpacked_bytes * count).div_ceil(rows);
        }
        sizes.rows += rows;
        buffer.push(frame)
    }

    pub fn finish(self) -> Result<(Output, Sizes), QueryError> {
        let run = std::mem::take(&mut self.waiting.lock().0);
        self.write_run(run)?;
        let (buffer, mut index, sizes) = self.written.into_inner();
        index.sort_unstable();
        Ok((Output { buffer: Arc::new(buffer), index }, sizes))
    }
}

/// All that one task wrote.
pub(super) struct Output {
    buffer: Arc<OutputBuffer>,
    index: Index,
}

/// An output on its way to the node that was asked, which keeps the small ones itself.
#[derive(Serialize, Deserialize)]
pub(crate) struct Packed {
    frames: Vec<Bytes>,
    index: Index,
}

impl Output {
    pub fn pack(self) -> Result<Packed, QueryError> {
        let frames = (0..self.buffer.len()).map(|nth| self.buffer.joined(&[nth])).collect::<Result<_, _>>()?;
        Ok(Packed { frames, index: self.index })
    }

    pub fn unpack(cluster: &Cluster, Packed { frames, index }: Packed) -> Result<Self, QueryError> {
        let mut buffer = OutputBuffer::new(cluster);
        frames.into_iter().try_for_each(|frame| buffer.push(frame))?;
        Ok(Self { buffer: Arc::new(buffer), index })
    }

    fn read(&self, hashes: &Hashes) -> BoxStream<'static, Result<Bytes, QueryError>> {
        let from = |bucket: u64| self.index.partition_point(|&(own, _)| u64::from(own) < bucket);
        let listed = &self.index[from(hashes.start / BUCKET_HASHES)..from(hashes.end.div_ceil(BUCKET_HASHES))];
        let mut frames: Vec<usize> = listed.iter().map(|&(_, frame)| frame as usize).collect();
        frames.sort_unstable();
        frames.dedup();
        self.buffer.clone().read(frames.into_iter())
    }
}

/// The outputs that a node keeps. Their numbers are random, so a node that has restarted knows none of the old ones.
#[derive(Clone, Default)]
pub(super) struct Outputs(Arc<Mutex<HashMap<u64, Arc<Output>>>>);

/// An output is kept until this is dropped.
pub(super) struct Kept {
    pub number: u64,
    outputs: Outputs,
}

impl Drop for Kept {
    fn drop(&mut self) {
        self.outputs.0.lock().remove(&self.number);
    }
}

/// Asks for the frames that have rows in a range of hashes.
#[derive(Serialize, Deserialize)]
pub(crate) struct Fetch {
    pub(super) outputs: Vec<u64>,
    pub(super) hashes: Hashes,
}

impl net::Call for Fetch {
    const NAME: &'static str = "query.fetch";
    type Reply = Result<Bytes, QueryError>;
}

impl Outputs {
    pub fn keep(&self, output: Output) -> Kept {
        let number = RandomState::new().hash_one(());
        self.0.lock().insert(number, Arc::new(output));
        Kept { number, outputs: self.clone() }
    }

    pub fn serve(&self, Fetch { outputs, hashes }: Fetch) -> BoxStream<'static, Result<Bytes, QueryError>> {
        let kept = self.clone();
        let read = move |number| {
            let output = kept.0.lock().get(&number).cloned();
            let gone = || stream::iter([Err(QueryError::Unavailable("a query's rows are no longer kept".into()))]);
            output.map_or_else(|| gone().boxed(), |output| output.read(&hashes))
        };
        stream::iter(outputs).flat_map(read).boxed()
    }
}
