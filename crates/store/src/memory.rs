//! A store in one process's memory, for testing the parts that use one.

use crate::{Priority, Store, StoreError, Strays, file_hash};
use async_trait::async_trait;
use bytes::Bytes;
use ledger::{COPIES, CopyName, File, FileCopy, FileId, Ledger};
use parking_lot::Mutex;
use std::{collections::BTreeMap, ops::Range, sync::Arc};

/// It keeps each file once, and forgets none unless told to.
#[derive(Default)]
pub struct MemoryStore {
    ledger: Option<Arc<dyn Ledger>>,
    files: Mutex<BTreeMap<FileId, Bytes>>,
    strays: Strays,
}

impl MemoryStore {
    /// Its receipts name up to three of the ledger's writable nodes, its own first. A commit needs at least two.
    /// The default store has no ledger and gives no receipts.
    pub fn new(ledger: Arc<dyn Ledger>) -> Arc<Self> {
        Arc::new(Self { ledger: Some(ledger), ..Self::default() })
    }

    /// Makes a file unreadable, as if every copy were gone.
    pub fn lose(&self, file: FileId) {
        self.files.lock().remove(&file);
    }

    fn receipts(&self, name: CopyName) -> Vec<FileCopy> {
        let Some(ledger) = &self.ledger else { return Vec::new() };
        let view = ledger.view();
        let mut nodes: Vec<_> = view.nodes.iter().filter(|node| node.takes_writes()).collect();
        nodes.sort_by_key(|node| node.info.name != *ledger.vitals().node());
        let nodes = nodes.into_iter().take(COPIES);
        nodes.map(|node| FileCopy { node: node.info.name.clone(), incarnation: node.incarnation, name }).collect()
    }
}

#[async_trait]
impl Store for MemoryStore {
    async fn put(&self, files: Vec<(CopyName, Bytes)>, _: Priority) -> Result<Vec<File>, StoreError> {
        let put = |(id, bytes): (CopyName, Bytes)| {
            let file = File {
                id,
                hash: file_hash(&bytes),
                bytes: bytes.len() as u64,
                copies: self.receipts(id),
                archived: None,
                is_original: false,
                is_lone: false,
            };
            match *self.files.lock().entry(id).or_insert(bytes.clone()) == bytes {
                true => Ok(file),
                false => Err(StoreError::TooFewStores(format!("the name {id} is taken"))),
            }
        };
        files.into_iter().map(put).collect()
    }

    async fn read(&self, file: &File, range: Range<u64>) -> Result<Bytes, StoreError> {
        crate::interface::check_range(file, &range)?;
        self.read_cached(file, range)
            .ok_or_else(|| StoreError::Unreadable { file: file.id, cause: "it is lost".into() })
    }

    fn strays(&self) -> Option<&Strays> {
        Some(&self.strays)
    }

    fn read_cached(&self, file: &File, range: Range<u64>) -> Option<Bytes> {
        crate::interface::check_range(file, &range).ok()?;
        Some(self.files.lock().get(&file.id)?.slice(range.start as usize..range.end as usize))
    }
}
