//! A transaction keeps one bound, and ends once that no longer holds.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn every_answer_names_its_bound_and_a_transaction_has_one() -> Result<()> {
    const LAST: &str = "SELECT max(block) FROM blocks";
    let world = World::certified(SMALL_CHAIN).await?;
    let mut session = Session::of_admin(&world).await?;
    assert_eq!(session.rows(&format!("SET block = {BLOCK}; SHOW ledgerproof.at; {LAST}")).await?, ["500", "500"]);
    assert_starts(&session.notices.try_recv()?, "certified through block 500 (0x");
    let time = session.rows("SELECT time FROM blocks WHERE block = 77").await?.remove(0);
    assert_eq!(session.rows(&format!("BEGIN; SET LOCAL at = '{time}'; {LAST}; COMMIT; {LAST}")).await?, ["77", "500"]);
    assert_eq!(session.rows("BEGIN; SET at = 3; ROLLBACK; SHOW at; RESET at; SHOW at").await?, ["500", ""]);

    let mut session = Session::of_admin(&world).await?;
    session.rows(&format!("SET provisional = on; {LAST}; RESET ALL")).await?;
    assert_starts(&session.notices.try_recv()?, "provisional, NOT certified,");
    session
        .rows(&format!("SET client_min_messages = warning; {LAST}; SET provisional = on; {LAST}; RESET ALL"))
        .await?;
    assert_starts(&session.notices.try_recv().context("no mark")?, "provisional, NOT certified,");

    let first = session.rows(&format!("BEGIN; {LAST}; SAVEPOINT s")).await?;
    world.cluster.certified(first[0].parse::<u64>()? + 1).await?;
    assert_starts(&session.refusal("SET at = 3").await, "25001");
    assert_starts(&session.refusal(LAST).await, "25P02");
    assert_eq!(session.rows(&format!("ROLLBACK TO s; {LAST}")).await?, first);
    assert_ne!(session.rows(&format!("COMMIT; {LAST}")).await?, first);

    session.rows("SET at = 999999999").await?;
    assert_starts(&session.refusal(LAST).await, "55000 past_watermark: ");
    assert_eq!(session.rows("SELECT relname FROM pg_class WHERE oid = 'funds'::regclass").await?, ["funds"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_notice_says_whether_the_answer_is_final_and_so_far_can_be_set_in_a_transaction() -> Result<()> {
    const TOTAL: &str = "SELECT sum(block) FROM blocks";
    let world = World::certified(SMALL_CHAIN).await?;
    let mut session = Session::of_admin(&world).await?;
    assert_starts(&session.refusal(TOTAL).await, "55000 past_watermark: ");
    assert_eq!(session.rows(&format!("SET at = 4; BEGIN; {TOTAL} WHERE block <= 3")).await?, ["6"]);
    assert!(session.notices.try_recv()?.ends_with("]; final"));
    assert_eq!(session.rows(&format!("SET ledgerproof.so_far = on; SHOW so_far; {TOTAL}")).await?, ["on", "10"]);
    assert!(session.notices.try_recv()?.ends_with("]; so far, through block 4"));
    assert_starts(&session.refusal(&format!("{TOTAL} WHERE block < 999999999")).await, "55000 past_watermark: ");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_never_certifies_more_than_its_bound_holds() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (old, disputed) = (Session::of_admin(&world).await?, Session::of_admin(&world).await?);
    let bound: u64 = old.rows("BEGIN; SELECT max(block) FROM blocks").await?[0].parse()?;
    // By then the transaction has let go of its first view, and the next has a higher W.
    tokio::time::sleep(Duration::from_secs(61)).await;
    world.cluster.certified(bound + 1).await?;
    assert_starts(&old.refusal(&format!("SELECT count(*) FROM blocks WHERE block <= {}", bound + 1)).await, "55000");

    let bound: u64 = disputed.rows("BEGIN; SELECT max(block) FROM blocks").await?[0].parse()?;
    world.chain.control("conflicting_checkpoint", &json!({"block": bound})).await?;
    let is_disputed = || async {
        let watermark = world.client().get("/v1/watermark", &[]).await?.ok()?;
        harness::wait::require(watermark["disputed_from"].is_u64(), "no dispute is known")
    };
    harness::wait::until("the dispute", is_disputed).await?;
    assert_starts(&disputed.refusal("SELECT count(*) FROM events").await, "40001");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_provisional_transaction_ends_once_a_fork_has_replaced_its_block() -> Result<()> {
    const TIP: &str = "SELECT block, hash FROM blocks ORDER BY block DESC LIMIT 1";
    let world = World::certified(&format!("{SMALL_CHAIN}fork_rate = 0")).await?;
    let (session, other) = (Session::of_admin(&world).await?, Session::of_admin(&world).await?);
    session.rows("SET provisional = on").await?;
    // A slow cluster may miss a doomed branch, and then gets another.
    loop {
        let root = world.chain.rpc().head().await?.number;
        world.chain.control("fork", &json!({"depth": 30})).await?;
        let begin_past_the_root = || async {
            let tip = session.rows(&format!("ROLLBACK; BEGIN; {TIP}")).await?.concat();
            let block: u64 = tip.split('|').next().unwrap_or_default().parse()?;
            require(block > root + 3, "the tip is not stored").map(|()| (block, tip))
        };
        let (block, tip) = until("the branch", begin_past_the_root).await?;
        world.cluster.certified(block.max(root + 40)).await?;
        if other.rows(&format!("SELECT block, hash FROM blocks WHERE block = {block}")).await? != [&*tip] {
            assert_starts(&session.refusal(TIP).await, "40001");
            return Ok(());
        }
        assert_eq!(session.rows(TIP).await?, [tip]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fund_that_is_granted_during_a_transaction_waits_for_the_next() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let funds = format!("fund,wallet\nOak,0x{}\nElm,0x{}\n", "a1".repeat(20), "a2".repeat(20));
    world.client().upload("/v1/funds", &[], funds.into()).await?.ok()?;
    let added = world.client().put("/v1/users/ann", &json!({"role": "analyst", "funds": ["Oak"]})).await?.ok()?;
    let mut config: Config = url(&world).parse()?;
    config.user("ann").password(added["token"].as_str().context("no token")?);
    let mut session = Session::open(&config).await?;
    let mut funds = async |before| {
        let rows = session.rows(&format!("{before}; SELECT count(*) FROM funds")).await?;
        let notice = session.notices.recv().await.context("no notice")?;
        anyhow::Ok((rows.concat(), notice.split_once('[').context("no digests")?.1.to_owned()))
    };
    let first = funds("BEGIN").await?;
    world.client().put("/v1/users/ann/funds", &json!({"funds": ["Oak", "Elm"]})).await?.ok()?;
    assert_eq!(funds("").await?, first);
    let next = funds("COMMIT; BEGIN").await?;
    assert!(first.0 == "1" && next.0 == "2" && first.1 != next.1, "{first:?} and {next:?}");
    Ok(())
}
