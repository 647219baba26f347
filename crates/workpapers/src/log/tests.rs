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

/// Its calls to the archive hang. It tells of each.
struct CutOff(Arc<dyn Store>, tokio::sync::Notify);

#[async_trait::async_trait]
impl Store for CutOff {
    async fn put(&self, _: Vec<(CopyName, Bytes)>, _: Priority) -> std::result::Result<Vec<File>, StoreError> {
        self.check_archive().await.map(|()| Vec::new())
    }

    async fn check_archive(&self) -> std::result::Result<(), StoreError> {
        self.1.notify_one();
        std::future::pending().await
    }

    async fn read(&self, file: &File, range: Range<u64>) -> std::result::Result<Bytes, StoreError> {
        self.0.read(file, range).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_cannot_reach_the_archive_keeps_the_lease_from_nobody() {
    let (ledger, papers) = saved_on(&[9000; 3]).await;
    let (voters, above) = Default::default();
    ledger.apply(Command::Record(ledger::RecordStep::Begin { entry: 1, generation: 1, voters, above })).unwrap();
    let store = Arc::new(CutOff(papers.store.clone(), Default::default()));
    let cut_off = Workpapers::new(ledger.clone(), store.clone(), |_| Vec::new());
    tokio::select! {
        ended = explain(&cut_off, None) => panic!("{ended:?}"),
        is_free = async { (store.1.notified().await, ledger.view().leases.is_free(&ledger::Task::Workpapers)).1 } => assert!(is_free),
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
    ["ann", "bob", "eve"].into_iter().for_each(|name| drop(ledger.apply(Command::PutUser(admin(name))).unwrap()));
    (1..rooms.len()).for_each(|nth| drop(ledger.join(node(nth))));
    for (nth, &bytes) in rooms.iter().enumerate() {
        ledger.apply(Command::SetCapacity { node: node(nth).name, bytes, cache_bytes: None }).unwrap();
    }
    let papers = Workpapers::new(ledger.clone(), Arc::new(Archiving(MemoryStore::new(ledger.clone()))), |_| Vec::new());
    papers.add(&request(0), BTreeMap::new(), save, |_| Ok(())).await.unwrap();
    (ledger, papers)
}

fn request(id: u128) -> Request {
    Request { author: admin("ann"), id: ChangeId(id), digest: B256::ZERO }
}

fn admin(name: &str) -> User {
    User { role: Role::Admin, token_hash: ledger::digest(&name), ..user(name) }
}

fn save(reader: Reader, _: &State) -> Result<Act> {
    reader.save(terms(Compared::Balances, &["oak"], 9), vec![balance("oak", 1, 5)], &Fate::Cleared)
}

async fn explain(papers: &Workpapers, attached: Option<usize>) -> Result<()> {
    explain_as("ann", papers, attached).await
}

async fn explain_as(author: &str, papers: &Workpapers, attached: Option<usize>) -> Result<()> {
    let contents = BTreeMap::from_iter(attached.map(|bytes| (ledger::digest(&bytes), Bytes::from(vec![0; bytes]))));
    let file = |(&sha256, it): (&B256, &Bytes)| Attachment { name: "advice".into(), bytes: it.len() as u64, sha256 };
    let explanation = Explanation { note: "late".into(), events: vec![], files: contents.iter().map(file).collect() };
    let decide = |reader: Reader, _: &State| reader.explain(named(1, None, None), explanation);
    papers.add(&Request { author: admin(author), ..request(rand::random()) }, contents, decide, |_| Ok(())).await
}

#[tokio::test(flavor = "multi_thread")]
async fn attachments_and_their_copies_take_a_tenth_of_the_stores() {
    let layouts: [(&[u64], usize); 4] =
        [(&[9000; 3], 900), (&[9000; 6], 1800), (&[9000, 9000, 900_000], 900), (&[9000, 10, 9000, 9000], 900)];
    for (rooms, most) in layouts {
        let (ledger, papers) = saved_on(rooms).await;
        let own = most * 3 / 4;
        explain(&papers, Some(own - 1)).await.unwrap();
        explain(&papers, Some(own - 1)).await.expect("the same file is stored once");
        assert!(matches!(explain(&papers, Some(2)).await, Err(Error::Limit(_))), "{rooms:?}");
        explain(&papers, Some(1)).await.unwrap();
        // The two shares together fit no other size of the whole.
        let next = ((most - own) * 3).div_ceil(4);
        assert!(matches!(explain_as("bob", &papers, Some(next + 1)).await, Err(Error::Limit(_))), "{rooms:?}");
        explain_as("bob", &papers, Some(next)).await.unwrap();
        explain_as("eve", &papers, Some(4)).await.unwrap();

        for (nth, &bytes) in rooms.iter().enumerate() {
            let node = format!("n{nth}").as_str().into();
            ledger.apply(Command::SetCapacity { node, bytes, cache_bytes: Some(10) }).unwrap();
        }
        assert!(matches!(explain_as("eve", &papers, Some(3)).await, Err(Error::Limit(_))), "{rooms:?}");
        explain(&papers, None).await.expect("a note needs none of that room");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeat_makes_no_second_entry_if_the_file_of_its_first_comes_back_just_then() {
    let (ledger, papers) = saved_on(&[9000; 3]).await;
    let ((_turn, grant, view), request) =
        (papers.writers.lease(&papers.ledger, &*papers.store, "ann").await.unwrap(), request(0));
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

#[tokio::test(flavor = "multi_thread")]
async fn one_users_backlog_holds_up_another_for_one_entry() {
    let ((_, papers), order) = (saved_on(&[9000; 3]).await, std::sync::Mutex::new(Vec::new()));
    let (turn, grant, _) = papers.writers.lease(&papers.ledger, &*papers.store, "ann").await.unwrap();
    let write = async |author| {
        explain_as(author, &papers, None).await.unwrap();
        order.lock().unwrap().push(author);
    };
    let mut all = pin!(futures::future::join_all(["ann", "ann", "ann", "ann", "bob"].map(write)));
    assert!(poll!(&mut all).is_pending());
    grant.release().await;
    drop(turn);
    all.await;
    assert!(order.lock().unwrap()[..2].contains(&"bob"), "{order:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_are_charged_while_they_are_made() {
    let (ledger, papers) = saved_on(&[9000; 3]).await;
    let findings = crate::tests::items(5000);
    let save =
        |reader: Reader, _: &State| reader.save(terms(Compared::Balances, &["oak"], 9), findings, &Fate::Cleared);
    papers.add(&request(1), BTreeMap::new(), save, |_| Ok(())).await.unwrap();
    let list = async |limit| {
        let page = |reader: Reader| reader.page("fy25".parse().unwrap(), Default::default(), None, limit);
        admission::Budget::new("memory", 1 << 20)
            .account("ann")
            .own(papers.read(&ledger.view(), &user("ann"), page))
            .await
    };
    list(10).await.unwrap();
    assert!(matches!(list(5000).await, Err(Error::Halt(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_attached_again_stays_where_it_is() {
    let (ledger, papers) = saved_on(&[9000; 3]).await;
    let file = || ledger.view().workpapers.papers[&Paper::Attachment(ledger::digest(&9usize))];
    explain(&papers, Some(9)).await.unwrap();
    let first = file();
    explain(&papers, Some(9)).await.unwrap();
    assert_eq!(file(), first);
}
