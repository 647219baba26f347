//! A node's side of an exchange: it sorts rows by the hash of their keys, keeps them, and serves any range of hashes.

use super::frames::{bytes_of, compacted, encode, map_columns};
use super::rows::Layout;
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
/// The most rows that are copied to a frame at once.
const PIECE_ROWS: usize = 16;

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

/// A batch's rows, sorted by bucket while they were still in the cache.
struct Encoded {
    bytes: Vec<u8>,
    /// Each with its bucket.
    pieces: Vec<(u16, Piece)>,
}

/// Some rows of one bucket that follow one another.
#[derive(Clone, Copy, Default)]
struct Piece {
    rows: u16,
    bytes: u32,
}

impl Encoded {
    fn new(layout: &Layout, batch: &RecordBatch, keys: &[usize]) -> Result<Self> {
        let buckets = Vec::from_iter(hashes(batch, keys)?.map(|hash| (hash / BUCKET_HASHES) as usize));
        let (mut places, mut order) = ([0u32; BUCKETS], vec![0; buckets.len()]);
        buckets.iter().for_each(|&bucket| places[bucket] += 1);
        sum_up(&mut places);
        for (row, &bucket) in (0..).zip(&buckets) {
            order[places[bucket] as usize] = row;
            places[bucket] += 1;
        }
        let ((bytes, ends), mut pieces) = (layout.encode(batch, &order), Vec::with_capacity(BUCKETS.min(order.len())));
        let (mut row, mut start) = (0, 0);
        for (bucket, &end) in (0..).zip(&places) {
            while row < end as usize {
                let next = (end as usize).min(row + PIECE_ROWS);
                pieces.push((bucket, Piece { rows: (next - row) as u16, bytes: (ends[next - 1] - start) as u32 }));
                (row, start) = (next, ends[next - 1]);
            }
        }
        Ok(Self { bytes, pieces })
    }
}

/// Replaces each count by the sum of those before it.
fn sum_up(counts: &mut [u32]) {
    counts.iter_mut().fold(0, |sum, count| sum + std::mem::replace(count, sum));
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
        let (bytes, mut waiting);
        if let Some(layout) = &self.layout {
            let encoded = Encoded::new(layout, &batch, &self.keys)?;
            (bytes, waiting) = (encoded.bytes.capacity() + 2 * size_of_val(&encoded.pieces[..]), self.waiting.lock());
            waiting.0.encoded.push(encoded);
        } else {
            (bytes, waiting) = (bytes_of(&batch)? + batch.num_rows() * size_of::<u64>(), self.waiting.lock());
            waiting.0.batches.push(batch.clone());
        }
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

    /// Merges the batches into frames that each have rows of one bucket. Writing to all buckets' frames by turns would wait for
    /// memory at every other row.
    fn write_encoded(&self, run: Vec<Encoded>, growth: usize) -> Result<(), QueryError> {
        let all = || (0u32..).zip(&run).flat_map(|(nth, batch)| batch.pieces.iter().map(move |&piece| (nth, piece)));
        let mut places = [0; BUCKETS + 1];
        all().for_each(|(_, (bucket, _))| places[usize::from(bucket)] += 1);
        sum_up(&mut places);
        let (starts, mut sorted) = (places, vec![(0, Piece::default()); places[BUCKETS] as usize]);
        all().for_each(|(nth, (bucket, piece))| {
            sorted[places[usize::from(bucket)] as usize] = (nth, piece);
            places[usize::from(bucket)] += 1;
        });
        let mut rests = Vec::from_iter(run.iter().map(|batch| &batch.bytes[..]));
        for (bucket, &[start, end]) in (0..).zip(starts.array_windows()) {
            let mut pieces = &sorted[start as usize..end as usize];
            while !pieces.is_empty() {
                let (mut taken, mut rows, mut bytes) = (0, 0, 0);
                while let Some((_, piece)) = pieces.get(taken).filter(|_| bytes < MOST_FRAME_BYTES) {
                    (taken, rows, bytes) = (taken + 1, rows + usize::from(piece.rows), bytes + piece.bytes as usize);
                }
                let mut frame = Vec::with_capacity(bytes);
                for (nth, piece) in &pieces[..taken] {
                    let own = rests[*nth as usize].split_off(..piece.bytes as usize);
                    frame.extend_from_slice(own.expect("a batch has its pieces"));
                }
                self.keep_frame(bytes + rows * growth, frame.into(), &[(bucket, rows)])?;
                pieces = &pieces[taken..];
            }
        }
        Ok(())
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
