//! What every `Store` does.

use crate::cluster::{Cluster, listing, noise};
use ledger::Grant;
use store::{CHUNK_BYTES, MemoryStore, Priority, Store, StoreError};

/// Sizes around a chunk, a piece of an upload, and a piece of a remote read.
const SIZES: [usize; 15] = [
    0,
    1,
    CHUNK_BYTES - 1,
    CHUNK_BYTES,
    0,
    CHUNK_BYTES + 1,
    (3 << 20) + 7,
    1 << 20,
    2 << 20,
    0,
    (1 << 20) - 1,
    0,
    4 << 20,
    0,
    (9 << 20) + 5,
];

async fn keeps_the_contract(grant: Grant, writer: &dyn Store, reader: &dyn Store) {
    assert_eq!(writer.put(Vec::new(), Priority::Tip).await, Ok(Vec::new()));
    let given: Vec<_> = SIZES.iter().map(|&size| (grant.next_name(), noise(size))).collect();
    let files = writer.put(given.clone(), Priority::Bulk).await.unwrap();
    assert_eq!(files.len(), given.len());
    for (file, (name, bytes)) in files.iter().zip(&given) {
        assert_eq!((file.id, file.bytes, file.hash), (*name, bytes.len() as u64, store::file_hash(bytes)));
        assert_eq!(reader.read_all(file).await.as_ref(), Ok(bytes));
        let borders = [0, 1, CHUNK_BYTES - 1, CHUNK_BYTES, 1 << 20, (2 << 20) + 1, bytes.len()];
        for (start, end) in borders.iter().flat_map(|&start| borders.map(|end| (start, end))) {
            let read = reader.read(file, start as u64..end as u64).await;
            assert_eq!(read.as_deref().ok(), bytes.get(start..end), "{start}..{end} of {}", bytes.len());
        }
    }

    let overwrite = writer.put(vec![(given[1].0, noise(2))], Priority::Tip).await;
    assert!(matches!(overwrite, Err(StoreError::TooFewStores(_))), "{overwrite:?}");
    assert_eq!(reader.read_all(&files[1]).await, Ok(noise(1)));

    assert_eq!(files[1].copies.len(), 3);
    grant.commit(vec![files[1].clone()], listing(&files[1])).await.unwrap();
}

#[tokio::test]
async fn in_memory() {
    let cluster = Cluster::of(&["n1", "n2", "n3"]).await;
    let store = MemoryStore::new(cluster.ledger.clone());
    keeps_the_contract(cluster.grant("n1").await, &*store, &*store).await;
}

#[tokio::test]
async fn on_a_store() {
    let cluster = Cluster::of(&["n1", "n2", "n3"]).await;
    keeps_the_contract(cluster.grant("n1").await, &**cluster.store("n1"), &**cluster.store("n2")).await;
}

#[tokio::test]
async fn on_a_node_that_keeps_no_files() {
    let cluster = Cluster::of(&["w1", "n1", "n2", "n3"]).await;
    keeps_the_contract(cluster.grant("w1").await, &**cluster.store("w1"), &**cluster.store("w1")).await;
}
