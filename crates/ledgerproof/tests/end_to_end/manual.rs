//! The manual's SQL examples, run from its own text.

use crate::operations::{cli, text};
use crate::world::{SMALL_CHAIN, THREE_NODES, Turn, World};
use anyhow::{Result, bail};
use harness::oracle::TRANSFER_TOPIC;
use serde_json::{Value, json};

const PAGES: [&str; 2] = [include_str!("../../../../docs/sql.md"), include_str!("../../../../docs/holdings.md")];
const FUND: &str = "fund-0042";
const CASH: &str = "0x0606060606060606060606060606060606060606";
const ART: &str = "0x0707070707070707070707070707070707070707";

fn wallet(name: char) -> String {
    format!("0x{}", name.to_string().repeat(40))
}

/// March is about blocks 207 to 315. The fund always owns `a`, by two rows that overlap. It owns `b` until block 260, and
/// `c` from then on. Each amount is another power of ten, so a wrong total shows which transfer it has.
/// In March it also gets item 5 of `ART`.
async fn world() -> Result<World> {
    let transfers = [
        (100, 'e', 'c'),
        (150, 'e', 'a'),
        (230, 'e', 'a'),
        (231, 'e', 'c'),
        (240, 'a', 'b'),
        (250, 'c', 'a'),
        (259, 'e', 'b'),
        (260, 'e', 'b'),
        (260, 'b', 'c'),
        (270, 'c', 'a'),
        (280, 'a', 'a'),
        (400, 'e', 'a'),
    ];
    let word = |name| format!("0x{:0>64}", &wallet(name)[2..]);
    let log = |((block, sender, recipient), nth)| {
        let (topics, data) = ([TRANSFER_TOPIC.into(), word(sender), word(recipient)], 10u64.pow(nth));
        json!({"block": block, "address": CASH, "topics": topics, "data": format!("0x{data:064x}")}).to_string() + "\n"
    };
    let topics = [TRANSFER_TOPIC.into(), word('e'), word('a'), format!("0x{:064x}", 5)];
    let item = json!({"block": 245, "address": ART, "topics": topics, "data": "0x"});
    let turn = Turn::take().await?;
    turn.site.write("logs.jsonl", &format!("{}{item}", String::from_iter(transfers.into_iter().zip(0..).map(log))))?;
    let profile = format!("{SMALL_CHAIN}history_days = 365\nextra_events = \"logs.jsonl\"");
    let world = World::in_turn(turn, &profile, THREE_NODES).await?;
    world.cluster.start()?;
    world.cluster.certified(world.chain.history_end()).await?;
    let periods = [('a', "0,"), ('a', "220,300"), ('b', "0,260"), ('c', "260,")];
    let periods = periods.map(|(name, period)| format!("{FUND},{},{period}\n", wallet(name))).concat();
    for (list, rows) in [
        ("funds", format!("fund,wallet,from_block,to_block\n{periods}")),
        ("tokens", format!("token,symbol,decimals\n{CASH},USDX,6")),
    ] {
        cli(&world.cluster.manifest, &[list, "import", text(&world.turn.site.write("list.csv", &rows)?)]).await?;
    }
    Ok(world)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_manuals_queries_agree_with_statements_and_holdings() -> Result<()> {
    let world = world().await?;
    let ask = async |arguments: &[&str]| crate::operations::verdict(&world.cluster.manifest, arguments).await;
    let statement = ask(&["statement", FUND, "--after", "2025-02-28Z", "--at", "2025-03-31Z"]).await?;
    let (line, holdings) = (&statement["lines"][0], ask(&["holdings", FUND]).await?);
    let (received, held) = (&line["in"], &holdings["holdings"][0]["amount"]);
    assert_eq!((received, &line["internal"]), (&json!("101100100"), &json!("11000010000")));

    let books = world
        .turn
        .site
        .write("books.csv", &format!("fund,token,token_id,amount\n{FUND},{CASH},,7\n{FUND},{ART},6,1"))?;
    let examples = PAGES.iter().flat_map(|page| page.split("```sql\n").skip(1));
    let mut compared = 0;
    for sql in examples.filter_map(|rest| rest.split("```").next()) {
        let rows = ask(&["sql", sql, "--books", text(&books)]).await?["rows"].take();
        let wanted: Value = match sql.lines().next().and_then(|line| line.strip_prefix("-- ")) {
            Some("What a fund received in March") => json!([[CASH, "USDX", received, "101.1001"]]),
            Some("What a fund received in March, recounted from the transfers") => json!([[CASH, received]]),
            Some("A fund's holdings, recounted from the transfers") => json!([[CASH, held]]),
            Some("Breaks between the books and the chain") => {
                json!([[CASH, null, "7", held], [ART, "5", "0", "1"], [ART, "6", "1", "0"]])
            }
            Some("Blocks whose stored events differ from the chain's commitment") => json!([]),
            Some(title) => bail!("nothing says what this example should give: {title}"),
            None => continue,
        };
        assert_eq!(rows, wanted, "{sql}");
        compared += 1;
    }
    assert_eq!(compared, 5);
    Ok(())
}
