use super::*;
use crate::Fate;
use crate::tests::{balance, named, terms, user};
use crate::{Attachment, Compared, Explanation};
use futures::poll;
use ledger::{ArchiveCopy, Command, CopyName, File, Genesis, LocalLedger, NodeInfo, Role, Roles};
use std::{ops::Range, pin::pin};
use store::{MemoryStore, StoreError};

/// No entry is added until the archive has those before it.
struct Archiving(Arc<MemoryStore>);

#[async_trait::async_trait]
impl Store for Archiving {
    async fn put(&self, files: Vec<(CopyName, Bytes)>, of: Priority) -> std::result::Result<Vec<File>, StoreError> {
        let copy = |pack| Some(ArchiveCopy { pack, offset: 0, in_bucket: true, is_damaged: false });
        Ok(self.0.put(files, of).await?.into_iter().map(|file| File { archived: copy(file.id), ..file }).collect())
    }

    async fn read(&self, file: &File, range: Range<u64>) -> std::result::Result<Bytes, StoreError> {
        self.0.read(file, range).await
    }
}

/// On stores that have room for so many bytes each, and with one run.
async fn saved_on(rooms: &[u64]) -> (Arc<LocalLedger>, Workpapers) {
    let node = |nth: usize| NodeInfo {
        name: format!("n{nth}").as_str().into(),
        address: String::new(),
        zone: None,
        roles: Roles::ALL,
    };
    let ledger = LocalLedger::new(node(0));
    ledger.apply(Command::Found(Genesis::default().into())).unwrap();
    ledger.apply(Command::PutUser(request(0).author)).unwrap();
    (1..rooms.len()).for_each(|nth| drop(ledger.join(node(nth))));
    for (nth, &bytes) in rooms.iter().enumerate() {
        ledger.apply(Command::SetCapacity { node: node(nth).name, bytes, cache_bytes: None }).unwrap();
    }
    let papers = Workpapers::new(ledger.clone(), Arc::new(Archiving(MemoryStore::new(ledger.clone()))), |_| Vec::new());
    papers.add(&request(0), BTreeMap::new(), save, |_| Ok(())).await.unwrap();
    (ledger, papers)
}

fn request(id: u128) -> Request {
    Request { author: User { role: Role::Admin, ..user("ann") }, id: ChangeId(id), digest: B256::ZERO }
}

fn save(reader: Reader, _: &State) -> Result<Act> {
    reader.save(terms(Compared::Balances, &["oak"], 9), vec![balance("oak", 1, 5)], &Fate::Cleared)
}

async fn explain(papers: &Workpapers, attached: Option<usize>) -> Result<()> {
    let contents = BTreeMap::from_iter(attached.map(|bytes| (ledger::digest(&bytes), Bytes::from(vec![0; bytes]))));
    let file = |(&sha256, it): (&B256, &Bytes)| Attachment { name: "advice".into(), bytes: it.len() as u64, sha256 };
    let explanation = Explanation { note: "late".into(), events: vec![], files: contents.iter().map(file).collect() };
    let decide = |reader: Reader, _: &State| reader.explain(named(1, None, None), explanation);
    papers.add(&request(rand::random()), contents, decide, |_| Ok(())).await
}

#[tokio::test(flavor = "multi_thread")]
async fn attachments_and_their_copies_take_a_tenth_of_the_stores() {
    let layouts: [(&[u64], usize); 4] =
        [(&[9000; 3], 900), (&[9000; 6], 1800), (&[9000, 9000, 900_000], 900), (&[9000, 10, 9000, 9000], 900)];
    for (rooms, most) in layouts {
        let (ledger, papers) = saved_on(rooms).await;
        explain(&papers, Some(most - 1)).await.unwrap();
        assert!(matches!(explain(&papers, Some(2)).await, Err(Error::Limit(_))), "{rooms:?}");
        explain(&papers, Some(1)).await.unwrap();

        ledger.apply(Command::SetCapacity { node: "n0".into(), bytes: 9000, cache_bytes: Some(10) }).unwrap();
        assert!(matches!(explain(&papers, Some(1)).await, Err(Error::Limit(_))));
        explain(&papers, None).await.expect("a note needs none of that room");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeat_makes_no_second_entry_if_the_file_of_its_first_comes_back_just_then() {
    let (ledger, papers) = saved_on(&[9000; 3]).await;
    let ((grant, view), request) = (papers.lease().await.unwrap(), request(0));
    let mut loaded = papers.loaded.write().await;
    *loaded = Loaded::default();
    loaded.skip(0, view.workpapers.parts[&0].clone());

    // The lock is fair, so the repeat reads the entries with their hole, and they are mended as soon as it lets go.
    let mut repeat = pin!(papers.write(&grant, view.clone(), &request, BTreeMap::new(), save));
    let mut mend = pin!(papers.mend(&view));
    assert!(poll!(&mut repeat).is_pending() && poll!(&mut mend).is_pending());
    drop(loaded);
    assert!(poll!(&mut mend).is_pending());
    let (repeated, mended) = tokio::join!(repeat, mend);
    mended.unwrap();
    assert!(matches!(repeated, Err(Error::Unavailable(_))), "{repeated:?}");
    assert_eq!(papers.made(&ledger.view(), &request).await.unwrap(), Some(1));
}
