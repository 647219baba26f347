//! What a request leaves in the log, and on how many nodes.

use crate::rig::{Cluster, info};
use anyhow::Result;
use ledger::{Ledger, Roles};
use query_log::{Entry, Filter};

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_reaches_itself_at_another_address_is_no_second_copy() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    for nth in 1..5 {
        cluster.stop(nth).await;
    }
    let own = cluster.ledger.view().nodes.get(&"n0".into()).expect("it has joined").info.address.clone();
    cluster.ledger.join(info("n1", own, Roles::ALL));
    let refusal = cluster.ask(0, "refused").await.expect_err("it is on one disk").to_string();
    assert!(refusal.contains("that address leads to n0"), "{refusal}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn no_answer_is_allowed_on_one_spool() -> Result<()> {
    let mut cluster = Cluster::new().await?;
    for nth in 0..4 {
        cluster.stop(nth).await;
    }
    assert!(cluster.ask(4, "refused").await.is_err());
    let (entries, _) = cluster.read(Filter::default(), None).await?;
    assert!(matches!(&entries[..], [Entry { error: Some(_), .. }]), "{entries:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_has_one_entry_with_its_real_end() -> Result<()> {
    let cluster = Cluster::new().await?;
    let begin = async |text: &str| {
        let mut request = cluster.log(0).request("ana", text.into());
        request.begin(None).await.map(|()| request)
    };
    let (whole, failed, left, _sending) =
        (begin("whole").await?, begin("failed").await?, begin("left").await?, begin("sending").await?);
    // The starts are now in one piece, and the ends will be in another.
    cluster.log(4).collect().await?;
    whole.end(Ok(()));
    failed.end(Err("division by zero".into()));
    drop((left, cluster.log(0).request("ana", "left early".into())));

    let (entries, _) = cluster.read(Filter::default(), None).await?;
    let ends =
        entries.iter().map(|entry| (&*entry.request, entry.unfinished, entry.error.as_ref().map(|error| &error[..15])));
    let expected = [
        ("whole", false, None),
        ("failed", false, Some("division by zer")),
        ("left", false, Some("the client left")),
        ("sending", true, Some("no end is recor")),
        ("left early", false, Some("the client left")),
    ];
    assert_eq!(Vec::from_iter(ends), expected);
    Ok(())
}
