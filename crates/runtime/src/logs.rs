//! A server's log: JSON lines on standard error, filtered by `RUST_LOG`.
//!
//! A thread of its own writes them, so a line never fails or delays its caller, whatever becomes of their reader.

use parking_lot::{Condvar, Mutex};
use std::io::{self, Write};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tracing_subscriber::EnvFilter;

/// Lines that come while this much waits are dropped, and counted.
const WAITING_BYTES: usize = 4 << 20;

/// How long a process that is ending waits for its last lines to be taken.
const FLUSH_PATIENCE: Duration = Duration::from_secs(2);

static LOG: OnceLock<Arc<Queue>> = OnceLock::new();

/// Panics are logged too.
pub fn start() -> io::Result<()> {
    let queue = Queue::start(io::stderr())?;
    LOG.set(queue.clone()).ok();
    let filter =
        EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("info,openraft=off,object_store=warn"));
    tracing_subscriber::fmt().json().flatten_event(true).with_env_filter(filter).with_writer(queue.clone()).init();
    std::panic::set_hook(Box::new(move |panic| {
        let (thread, trace) = (std::thread::current(), std::backtrace::Backtrace::capture());
        let backtrace = (trace.status() == std::backtrace::BacktraceStatus::Captured).then(|| trace.to_string());
        let fields = serde_json::json!({"message": panic.to_string(), "thread": thread.name(), "backtrace": backtrace});
        queue.push(&line("ERROR", fields));
    }));
    Ok(())
}

/// Writes why the process ends, after all that it has logged.
pub fn last_words(text: &str) {
    let text = format!("{text}\n");
    match LOG.get() {
        Some(queue) => queue.push(text.as_bytes()),
        None => drop(io::stderr().write_all(text.as_bytes())),
    }
    flush();
}

/// Waits a little for the lines so far to be written.
pub fn flush() {
    LOG.get().into_iter().for_each(|queue| queue.flush(FLUSH_PATIENCE));
}

/// A line that no filter holds back.
fn line(level: &str, mut fields: serde_json::Value) -> Vec<u8> {
    fields["timestamp"] = jiff::Timestamp::now().to_string().into();
    fields["level"] = level.into();
    format!("{fields}\n").into()
}

#[derive(Default)]
struct Queue {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    lines: Vec<Vec<u8>>,
    bytes: usize,
    dropped: u64,
    is_writing: bool,
}

impl Queue {
    fn start(mut sink: impl Write + Send + 'static) -> io::Result<Arc<Self>> {
        let queue = Arc::new(Self::default());
        let writer = queue.clone();
        net::supervisor::vital_thread("log", move || {
            let mut lost = 0;
            loop {
                let State { lines, dropped, .. } = writer.next();
                lost += dropped + lines.iter().filter(|line| sink.write_all(line).is_err()).count() as u64;
                let note = || serde_json::json!({"message": "standard error did not take some lines", "lines": lost});
                if lost > 0 && sink.write_all(&line("WARN", note())).is_ok() {
                    lost = 0;
                }
            }
        })?;
        Ok(queue)
    }

    fn push(&self, line: &[u8]) {
        let mut state = self.state.lock();
        if state.bytes < WAITING_BYTES {
            state.bytes += line.len();
            state.lines.push(line.to_vec());
            self.changed.notify_all();
        } else {
            state.dropped += 1;
        }
    }

    /// Waits for lines, once the last have been written.
    fn next(&self) -> State {
        let mut state = self.state.lock();
        state.is_writing = false;
        self.changed.notify_all();
        self.changed.wait_while(&mut state, |state| state.lines.is_empty());
        std::mem::replace(&mut state, State { is_writing: true, ..State::default() })
    }

    fn flush(&self, patience: Duration) {
        let is_behind = |state: &mut State| state.is_writing || !state.lines.is_empty();
        self.changed.wait_while_for(&mut self.state.lock(), is_behind, patience);
    }
}

/// Each write is one whole line.
impl Write for &Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{BufRead, BufReader};

    #[test]
    fn lines_that_nobody_reads_are_dropped_whole_and_counted() {
        let (reader, writer) = io::pipe().unwrap();
        let (queue, text) = (Queue::start(writer).unwrap(), "x".repeat(1023));
        let sent = 4 * WAITING_BYTES / 1024;
        (0..sent).for_each(|_| queue.push(format!("{text}\n").as_bytes()));
        queue.flush(Duration::from_millis(10));
        let (mut lines, mut read, mut lost) = (BufReader::new(reader).lines(), 0, 0);
        while read + lost < sent {
            match lines.next().unwrap().unwrap() {
                line if line == text => read += 1,
                note => {
                    lost +=
                        serde_json::from_str::<serde_json::Value>(&note).unwrap()["lines"].as_u64().unwrap() as usize
                }
            }
        }
        assert!(read + lost == sent && read >= sent / 4 && lost >= sent / 4, "{read} were read, and {lost} lost");
    }
}
