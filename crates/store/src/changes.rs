//! Following the catalogue of files at the cost of what changes in it.

use imbl::{OrdMap, ordmap::DiffItem};
use ledger::{File, FileId, Files};

/// The catalogue as last seen. Unlike a view, it keeps no file from being collected.
#[derive(Default)]
pub(crate) struct Seen(OrdMap<FileId, File>);

impl Seen {
    /// Calls `change` with the old and the new entry of each file that has come, gone or changed.
    pub fn advance(&mut self, files: &Files, mut change: impl FnMut(Option<&File>, Option<&File>)) {
        for item in self.0.diff(files.all()) {
            match item {
                DiffItem::Add(_, new) => change(None, Some(new)),
                DiffItem::Update { old: (_, old), new: (_, new) } => change(Some(old), Some(new)),
                DiffItem::Remove(_, old) => change(Some(old), None),
            }
        }
        self.0 = files.all().clone();
    }
}
