//! Reads books while they arrive, against the lists as they stood at the start.
//!
//! The question's own lists are known only at the end. If they are others, the result is dropped, and the file is read again.

use crate::http::export::Spooled;
use crate::http::files::{FileParams, HasBooks};
use admission::Meter;
use import::{BooksFile, ImportError, Input, Lists};
use ledger::{State, TokensVersion, User};
use parking_lot::Mutex;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::{io, sync::Arc, thread::JoinHandle};
use tokio::sync::Semaphore;

/// Files that a node reads in this way at once. Such a file has no turn yet, and its sender may be slow.
static READERS: Semaphore = Semaphore::const_new(2);

pub struct Early {
    funds: Vec<String>,
    tokens_version: TokensVersion,
    reader: JoinHandle<Result<BooksFile, ImportError>>,
}

impl Early {
    /// Send it the length of `file` as that grows to `length`. It gives up if the sender is dropped before.
    pub fn start(
        file: Arc<Spooled>,
        length: u64,
        view: &State,
        (user, meter): (&User, Meter),
        params: FileParams,
    ) -> Option<(Self, Sender<u64>)> {
        let (permit, (progress, lengths)) = (READERS.try_acquire().ok()?, channel());
        let file = Arriving { file, lengths: Mutex::new((0, lengths)) };
        let funds = view.funds.names(view.funds.version).map(|(name, _)| name.to_owned());
        let funds: Vec<String> = funds.filter(|name| user.may_see(name)).collect();
        let (names, tokens) = (funds.clone(), view.tokens.clone());
        let read = move || {
            let (_permit, funds) = (permit, Vec::from_iter(names.iter().map(String::as_str)));
            runtime::lower_priority(holdings::LARGE_NICENESS);
            let lists = Lists { funds: &funds, tokens: &tokens, tokens_version: tokens.version };
            meter.assist(|| Input::Disk(&file, length).read(&params, None, lists))
        };
        let reader = std::thread::Builder::new().name("books".into()).spawn(read).ok()?;
        Some((Self { funds, tokens_version: view.tokens.version, reader }, progress))
    }

    /// It blocks, even if the lists are others, so that the balances are never in memory twice.
    pub fn result_under(self, lists: Lists) -> Option<Result<BooksFile, ImportError>> {
        let result = self.reader.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        (self.funds == lists.funds && self.tokens_version == lists.tokens_version).then_some(result)
    }
}

/// A file whose reads wait for their bytes.
struct Arriving {
    file: Arc<Spooled>,
    /// The last that was heard, and those to come.
    lengths: Mutex<(u64, Receiver<u64>)>,
}

impl FileExt for Arriving {
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
        let (length, later) = &mut *self.lengths.lock();
        while *length < offset + bytes.len() as u64 {
            *length = later.recv().or(Err(io::ErrorKind::UnexpectedEof))?;
        }
        self.file.read_at(bytes, offset)
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<usize> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn books_are_read_as_they_arrive_unless_they_stop_or_the_lists_change() {
        let rows = (0..100_000).map(|nth| format!("oak,0x{nth:040x},{nth}\n"));
        let text: String = ["fund,token,amount\n".into()].into_iter().chain(rows).collect();
        let (view, user) = (
            State::default(),
            User { name: "ann".into(), role: ledger::Role::Analyst, funds: None, token_hash: Default::default() },
        );
        let lists = Lists { funds: &[], tokens: &view.tokens, tokens_version: view.tokens.version };
        let spool = crate::http::export::Spool::new(std::env::temp_dir());
        let read = |sent: usize, lists| {
            let (file, meter) =
                (spool.create().unwrap(), Meter::new(admission::Budget::new("memory", 1 << 30).account("ann")));
            let (early, progress) =
                Early::start(file.clone(), text.len() as u64, &view, (&user, meter), FileParams::default()).unwrap();
            for part in text.as_bytes()[..sent].chunks(100_000) {
                spool.append(&file, part).unwrap();
                progress.send(file.length()).unwrap();
            }
            drop(progress);
            early.result_under(lists)
        };
        let whole = Input::Memory(text.as_bytes()).read(&FileParams::default(), None, lists).unwrap();
        assert!(read(text.len(), lists).unwrap().unwrap() == whole);
        assert!(read(text.len() - 1, lists).unwrap().is_err());
        assert!(read(text.len(), Lists { funds: &["Oak"], ..lists }).is_none());
        assert!(read(text.len(), Lists { tokens_version: TokensVersion(1), ..lists }).is_none());
    }
}
