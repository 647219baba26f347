//! Reads a CSV file from disk a stretch of whole rows at a time, so that it need not fit in memory, on several threads.

use crate::cell::Cell;
use crate::header::{Column, Header};
use crate::table::{self, read_rows};
use crate::text::{Dialect, ENDLESS_ROW, MAX_ROW_BYTES, Text, lines_in};
use crate::{ImportError, Options};
use admission::Meter;
use parking_lot::Mutex;
use std::os::unix::fs::FileExt;

/// What a thread reads at once.
const STRETCH_BYTES: u64 = MAX_ROW_BYTES as u64;

/// Workbooks and UTF-16 text are read whole, so they may have no more than this.
const MAX_WHOLE_BYTES: u64 = 128 << 20;

/// A read may wait for its bytes to arrive.
type File = dyn FileExt + Sync;

/// Where a file's bytes are.
#[derive(Clone, Copy)]
pub enum Input<'a> {
    Memory(&'a [u8]),
    /// With its length.
    Disk(&'a File, u64),
}

impl Input<'_> {
    /// How many threads are worth giving it. Some cores are left to others.
    pub(crate) fn threads(self) -> usize {
        let Input::Disk(_, len) = self else { return 1 };
        runtime::most_cores().min(8).min(1 + (len / STRETCH_BYTES) as usize)
    }

    /// Gives every row to one of the `readers`, each on its own thread and in the file's order. The first has the first rows.
    pub(crate) fn read<const N: usize>(
        self,
        options: &Options,
        columns: &[Column; N],
        mut readers: Vec<impl FnMut(u64, [Cell<'_>; N]) -> Result<(), String> + Send>,
    ) -> Result<Header<N>, ImportError> {
        let (file, len) = match self {
            Input::Memory(bytes) => return read_rows(bytes, options, columns, &mut readers[0]),
            Input::Disk(file, len) => (file, len),
        };
        let start = read_at(file, 0, len.min(STRETCH_BYTES))?;
        if len <= STRETCH_BYTES || !table::is_utf8_text(&start, options) {
            if len > MAX_WHOLE_BYTES {
                let most = MAX_WHOLE_BYTES >> 20;
                return Err(ImportError::of_file(format!("a file of over {most} MiB must be saved as \"CSV UTF-8\"")));
            }
            return read_rows(&read_at(file, 0, len)?, options, columns, &mut readers[0]);
        }
        let start = &start[..start.iter().rposition(u8::is_ascii).map_or(0, |last| last + 1)];
        let text = Text::decode(start)?;
        let (records, header) = text.table(columns, options)?;
        let (dialect, unread, line) = records.rest();
        let stretches = Mutex::new(Stretches { file, len, dialect, offset: (start.len() - unread) as u64, line });
        // The stretches are handed out in order, so all before a wrong one are read, and the first fault is among those found.
        let read = |each: &mut _, most: usize| {
            let mut seen = table::Seen::default();
            for stretch in std::iter::from_fn(|| stretches.lock().next()).take(most) {
                let (bytes, line) = stretch?;
                let read = dialect
                    .records(&bytes, line)
                    .and_then(|rows| seen.read(rows, &header, options, columns, &mut *each));
                read.inspect_err(|_| stretches.lock().offset = len)?;
            }
            Ok::<_, ImportError>(seen)
        };
        let first = read(&mut readers[0], 1)?;
        let rest = in_parallel(readers.iter_mut().map(|each| || read(each, usize::MAX)));
        match rest.iter().filter_map(|result| result.as_ref().err()).min_by_key(|error| error.line) {
            Some(error) => Err(error.clone()),
            None => rest.into_iter().flatten().fold(first, table::Seen::and).check(header, options, columns),
        }
    }
}

/// Runs each job on a thread of its own, unless there is only one.
fn in_parallel<T: Send>(jobs: impl ExactSizeIterator<Item = impl FnOnce() -> T + Send>) -> Vec<T> {
    if jobs.len() == 1 {
        return jobs.map(|job| job()).collect();
    }
    let meter = &Meter::current();
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(jobs.map(|job| {
            scope.spawn(move || match meter {
                Some(meter) => meter.assist(job),
                None => job(),
            })
        }));
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    })
}

/// What `job` makes of each item, in any order, on so many threads.
pub(crate) fn map_in_parallel<I: Iterator + Send, T: Send>(
    threads: usize,
    items: I,
    job: impl Fn(I::Item) -> T + Sync,
) -> Vec<T> {
    let items = Mutex::new(items);
    let some = || std::iter::from_fn(|| items.lock().next()).map(&job).collect::<Vec<_>>();
    in_parallel((0..threads).map(|_| some)).into_iter().flatten().collect()
}

/// The rows from `offset` on, which is on `line`.
struct Stretches<'a> {
    file: &'a File,
    len: u64,
    dialect: Dialect,
    offset: u64,
    line: u64,
}

impl Stretches<'_> {
    /// Some whole rows, and the line that they start on. Nothing follows an error.
    fn next(&mut self) -> Option<Result<(Vec<u8>, u64), ImportError>> {
        (self.offset < self.len).then(|| self.cut().inspect_err(|_| self.offset = self.len))
    }

    fn cut(&mut self) -> Result<(Vec<u8>, u64), ImportError> {
        let (mut bytes, line) =
            (read_at(self.file, self.offset, STRETCH_BYTES.min(self.len - self.offset))?, self.line);
        if self.offset + STRETCH_BYTES < self.len {
            bytes.truncate(self.dialect.whole_rows(&bytes));
        }
        if bytes.is_empty() {
            return Err(ImportError::at(line, ENDLESS_ROW));
        }
        self.offset += bytes.len() as u64;
        self.line += lines_in(&bytes);
        Ok((bytes, line))
    }
}

fn read_at(file: &File, offset: u64, len: u64) -> Result<Vec<u8>, ImportError> {
    let mut bytes = vec![0; len as usize];
    let read = file.read_exact_at(&mut bytes, offset);
    let unreadable = |error| ImportError::of_file(format!("the file cannot be read back: {error}"));
    read.map(|()| bytes).map_err(|error| ImportError { is_unreadable: true, ..unreadable(error) })
}
