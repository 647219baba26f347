//! Files that 0.2.0 and 0.4.0 sealed give what today's do. Never replace those in `tests/released`.

use crate::chain::{Log, TRANSFER, account, blocks, decoder, log, rows, word};
use crate::stored::{Stored, columns, whole};
use bytes::Bytes;
use corvid::{Address, Checkpoint, Span, VerifiedBlock};
use futures::FutureExt;
use ledger::{CopyName, File};
use segment::{AnyOf, Reader, Scan, Sealed, Wallets, seal, unseal, verify};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use store::{Priority, Store, StoreError};

/// What the files were sealed from: two pages then, with every form of word, and silent transactions and blocks.
fn content() -> (Vec<VerifiedBlock>, Vec<Checkpoint>) {
    let mut sparse = word(7);
    sparse[1] = 9;
    let words = [account(4), [0xff; 32], sparse, word(0), [0x5a; 32]].repeat(8).concat();
    let odd = Log { data: [&words[..], b"text"].concat(), ..Log::default() };
    let transfer = |amount| log(TRANSFER, &[account(1), word(2)], &[amount]);
    let mixed =
        vec![vec![], vec![transfer(word(5)), odd, transfer(account(6))], vec![log(TRANSFER, &[[1; 32]], &[])], vec![]];
    let blocks = blocks(&[mixed.clone(), vec![], vec![vec![Log::default(); 8200]], vec![vec![]; 20], mixed]);
    let checkpoint = Checkpoint { height: blocks[1].header.height, hash: blocks[1].hash(), signature: [3; 64].into() };
    (blocks, vec![checkpoint])
}

macro_rules! files {
    ($folder:literal) => {
        [
            &include_bytes!(concat!("../released/", $folder, "/records.parquet"))[..],
            include_bytes!(concat!("../released/", $folder, "/events.parquet")),
            include_bytes!(concat!("../released/", $folder, "/outcomes.parquet")),
        ]
        .map(Bytes::from_static)
    };
}

#[tokio::test]
async fn released_files_give_the_same_blocks_rows_and_keys() {
    let ((blocks, checkpoints), decoder, contracts) = (content(), decoder(&[]).unwrap(), &Default::default());
    let new = seal(&blocks, &checkpoints, std::slice::from_ref(&decoder)).unwrap();
    let expected = Stored::new(&new).await;
    let keys = expected.reader().keys().await.unwrap();
    for [records, events, outcomes] in [files!("format-1"), files!("format-2")] {
        let old = Sealed { records, events, ..new.clone() };
        let unsealed = unseal(&old.summary, &old.records, &old.events, contracts).unwrap();
        assert!(unsealed.0 == blocks && unsealed.1 == checkpoints);
        for outcomes in [outcomes, segment::redecode(&old.summary, &old.events, &*decoder, contracts).unwrap().1] {
            let stored = Stored::with(&old, contracts, Some(&outcomes)).await;
            let outcomes = [(decoder.clone(), Some(outcomes))];
            let found = verify(&stored.segment, &old.records, &old.events, &outcomes, contracts).unwrap();
            assert!((&found.transfers, &found.keys) == (&new.transfers, &keys));
            for table in decoder.tables() {
                let scan = whole(&decoder, &table.name);
                let all = rows(&expected, scan.clone()).await;
                assert!(rows(&stored, scan.clone()).await == all, "{}", table.name);
                assert_eq!(stored.count(Scan { projection: vec![], ..scan }).await, Ok(all.len()));
            }
        }
    }
}

/// Counts the reads of whole files, none of which ends, and then the other reads.
struct Stalling<'a>(&'a dyn Store, &'a AtomicUsize, AtomicUsize);

#[async_trait::async_trait]
impl Store for Stalling<'_> {
    async fn put(&self, files: Vec<(CopyName, Bytes)>, priority: Priority) -> Result<Vec<File>, StoreError> {
        self.0.put(files, priority).await
    }

    async fn read(&self, file: &File, range: std::ops::Range<u64>) -> Result<Bytes, StoreError> {
        self.2.fetch_add(1, Relaxed);
        self.0.read(file, range).await
    }

    async fn read_all(&self, _: &File) -> Result<Bytes, StoreError> {
        self.1.fetch_add(1, Relaxed);
        std::future::pending().await
    }
}

#[tokio::test]
async fn format_2_is_searched_page_by_page_and_gives_what_format_3_does() {
    let ((blocks, _), decoder) = (content(), decoder(&[]).unwrap());
    let new = seal(&blocks, &[], std::slice::from_ref(&decoder)).unwrap();
    let old = Stored::new(&Sealed { events: files!("format-2")[1].clone(), ..new.clone() }).await;
    let (new, all, whole_reads) = (Stored::new(&new).await, old.segment.span(), AtomicUsize::new(0));
    let store = Stalling(&*old.store, &whole_reads, 0.into());
    let readers = [Reader::new(&store, &old.view, &old.segment), Reader::new(&*new.store, &new.view, &new.segment)];
    let compare = async {
        for span in [all, Span::new(all.start + 1, all.end), Span::single(all.start), Span::single(all.last())] {
            // One is a party, one is in data, one only an amount, and one absent.
            for wallets in [1, 4, 6, 9].map(|byte| Wallets::new(&[Address::repeat_byte(byte)])) {
                let [old, new] = readers.map(|reader| reader.transfers(&decoder, span, Some(&wallets)));
                assert_eq!(old.await.unwrap(), new.await.unwrap());
            }
        }
        let reads_for = async |byte| {
            store.2.store(0, Relaxed);
            readers[0].transfers(&decoder, all, Some(&Wallets::new(&[Address::repeat_byte(byte)]))).await.unwrap();
            store.2.load(Relaxed)
        };
        assert!(reads_for(6).await > reads_for(9).await, "only a page that may name the wallet is read to its end");
    };
    let watch = async {
        while whole_reads.load(Relaxed) == 0 {
            tokio::task::yield_now().await;
        }
    };
    tokio::select! { () = compare => {}, () = watch => panic!("the file was read whole") }

    let (scan, mut found) = (whole(&decoder, "events"), 0);
    for event in [&blocks[0], &blocks[4]].into_iter().flat_map(|block| block.events().flatten()) {
        let topics = ["topic0", "topic1", "topic2"].into_iter().zip(event.topics.iter().copied());
        let others = [
            ("tx_hash", *event.tx_hash),
            ("tx_hash", [9; 32]),
            ("contract", Address::from(event.contract).into_word().0),
        ];
        for (column, value) in topics.chain(others) {
            let filters = vec![AnyOf { columns: columns(&scan, &[column]), values: vec![value.into()] }];
            let expected = rows(&new, Scan { filters: filters.clone(), ..scan.clone() }).await;
            assert!(rows(&old, Scan { filters, ..scan.clone() }).await == expected, "{column}");
            found += usize::from(!expected.is_empty());
        }
    }
    assert_eq!(found, 32);
}

#[tokio::test]
async fn few_files_of_format_1_are_read_whole_at_once_and_readers_that_have_stopped_keep_no_other_out() {
    let (new, reads) = (seal(&content().0, &[], &[decoder(&[]).unwrap()]).unwrap(), AtomicUsize::new(0));
    let mut segments = Vec::new();
    for nth in 0..64 {
        // Each has a hash of its own, so none waits for another's conversion.
        let events = [&[nth][..], &files!("format-1")[1]].concat().into();
        segments.push(Stored::new(&Sealed { events, ..new.clone() }).await);
    }
    let look_up = async |it: &Stored| {
        let (store, wanted) =
            (Stalling(&*it.store, &reads, 0.into()), (it.segment.span().start, corvid::U256::from(5)));
        Reader::new(&store, &it.view, &it.segment).transfers_of([wanted].into()).await.is_ok()
    };
    let mut all = Vec::from_iter(segments.iter().map(|it| Box::pin(tokio::task::unconstrained(look_up(it)))));
    assert!(all.iter_mut().all(|it| it.now_or_never().is_none()));
    let begun = reads.load(Relaxed);
    assert!(begun <= 2, "{begun} are read at once");

    // The others are no longer polled, like scans whose clients have stopped reading.
    let has_begun = async {
        while reads.load(Relaxed) == begun {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        result = tokio::time::timeout(Duration::from_secs(120), has_begun) => result.unwrap(),
        _ = all.last_mut().unwrap() => unreachable!("its read never ends"),
    }
}
