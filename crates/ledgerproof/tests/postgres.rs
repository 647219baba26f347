//! The PostgreSQL interface of real node processes.
//!
//! The ignored tests need psql, Python with psycopg 3, asyncpg, pandas and SQLAlchemy, and Java with the JDBC driver:
//! `docs/internals/testing.md` lists the packages.

#[path = "postgres/parameters.rs"]
mod parameters;
#[path = "postgres/raw.rs"]
mod raw;
#[path = "postgres/sessions.rs"]
mod sessions;
#[path = "postgres/transactions.rs"]
mod transactions;
#[expect(dead_code, reason = "these tests need no load and no judge")]
#[path = "end_to_end/world.rs"]
mod world;

use anyhow::{Context, Result, ensure};
use bytes::BytesMut;
use futures::{StreamExt, TryStreamExt};
use harness::wait::{require, until};
use raw::{bind, exchange, execute, parse, query, send_messages, send_raw, transcript};
use serde_json::{Value, json};
use std::time::{Duration, SystemTime};
use tokio::process::Command;
use tokio::sync::mpsc;
use tokio_postgres::types::{Format, FromSql, IsNull, ToSql, Type};
use tokio_postgres::{AsyncMessage, Client, Config, NoTls, SimpleQueryMessage};
use world::{SMALL_CHAIN, THREE_NODES, World};

/// Within the chain's history.
const BLOCK: u64 = 500;
const LARGEST: &str = "115792089237316195423570985008687907853269984665640564039457584007913129639935";
const ENDLESS: &str = "SELECT count(*) FROM events a, events b, events c WHERE a.tx_index + b.tx_index <> c.tx_index";

fn url(world: &World) -> &str {
    &world.cluster.manifest.nodes[0].pg
}

struct Session {
    client: Client,
    notices: mpsc::UnboundedReceiver<String>,
}

impl Session {
    async fn open(config: &Config) -> Result<Self, tokio_postgres::Error> {
        let (client, mut connection) = config.connect(NoTls).await?;
        let (sender, notices) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            while let Some(Ok(AsyncMessage::Notice(notice))) =
                std::future::poll_fn(|cx| connection.poll_message(cx)).await
            {
                _ = sender.send(notice.message().to_owned());
            }
        });
        Ok(Self { client, notices })
    }

    async fn of_admin(world: &World) -> Result<Self> {
        Ok(Self::open(&url(world).parse()?).await?)
    }

    /// Every row of every statement in `sql`, with its cells joined by `|`.
    async fn rows(&self, sql: &str) -> Result<Vec<String>> {
        let line = |message| match message {
            SimpleQueryMessage::Row(row) => {
                Some((0..row.len()).map(|nth| row.get(nth).unwrap_or("null")).collect::<Vec<_>>().join("|"))
            }
            _ => None,
        };
        Ok(self.client.simple_query(sql).await.context(sql.to_owned())?.into_iter().filter_map(line).collect())
    }

    async fn refusal(&self, sql: &str) -> String {
        state_and_message(self.client.simple_query(sql).await.err().unwrap_or_else(|| panic!("{sql} was not refused")))
    }
}

fn state_and_message(error: tokio_postgres::Error) -> String {
    error
        .as_db_error()
        .map_or_else(|| error.to_string(), |error| format!("{} {}", error.code().code(), error.message()))
}

#[track_caller]
fn assert_starts(text: &str, start: &str) {
    assert!(text.starts_with(start), "{text:?} does not start with {start:?}");
}

/// A binary NUMERIC as its 16-bit words.
#[derive(Debug, PartialEq)]
struct Words(Vec<u16>);

impl FromSql<'_> for Words {
    fn from_sql(_: &Type, raw: &[u8]) -> Result<Self, Box<dyn std::error::Error + Sync + Send>> {
        Ok(Self(raw.as_chunks().0.iter().map(|&word| u16::from_be_bytes(word)).collect()))
    }

    fn accepts(kind: &Type) -> bool {
        *kind == Type::NUMERIC
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_are_exact_and_equal_those_over_http() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let Session { client, .. } = &Session::of_admin(&world).await?;
    let session = Session::of_admin(&world).await?;
    let sql = format!(
        "SELECT block, tx_hash, sender, amount FROM transfers WHERE block <= {BLOCK} ORDER BY block, tx_index, event_index"
    );
    let over_http: Vec<Vec<Value>> = serde_json::from_value(world.client().rows(&sql).await?)?;
    let line =
        |row: &Vec<Value>| row.iter().map(|cell| cell.to_string().replace('"', "")).collect::<Vec<_>>().join("|");
    let wanted: Vec<_> = over_http.iter().map(line).collect();
    assert!(wanted.len() > 500);
    assert_eq!(session.rows(&sql).await?, wanted);
    let copied: Vec<_> =
        client.copy_out(&format!("COPY ({sql}) TO STDOUT (DELIMITER '|')")).await?.try_collect().await?;
    assert_eq!(String::from_utf8(copied.concat())?.lines().collect::<Vec<_>>(), wanted);

    assert_eq!(
        session.rows(&format!("SELECT {LARGEST}, -{LARGEST} - 0.25; ; SELECT chr(0), NULL")).await?,
        [format!("{LARGEST}|-{LARGEST}.25"), "\u{fffd}|null".into()]
    );
    let copied: Vec<_> = client
        .copy_out("COPY (SELECT 0 AS a, NULL AS b) TO STDOUT (FORMAT csv, NULL '0')")
        .await?
        .try_collect()
        .await?;
    assert_eq!(copied.concat(), b"\"0\",0\n");
    assert_eq!(session.rows("SELECT INTERVAL '-25 months 3 days'").await?, ["-2 years -1 mons +3 days"]);
    let span = "SELECT TIMESTAMP '2020-01-02 12:00' - TIMESTAMP '2020-01-01'";
    assert_eq!(session.rows(span).await?, ["1 day 12:00:00"]);
    assert!(session.rows(" -- nothing").await?.is_empty() && client.query("", &[]).await?.is_empty());
    let row = client
        .query_one(&format!("SELECT {LARGEST}, -12345.678, CAST('2001-09-09 01:46:40Z' AS timestamptz)"), &[])
        .await?;
    let digits = format!("00{LARGEST}")
        .into_bytes()
        .chunks(4)
        .map(|digits| Ok(str::from_utf8(digits)?.parse()?))
        .collect::<Result<Vec<u16>>>()?;
    assert_eq!(row.get::<_, Words>(0), Words([vec![20, 19, 0, 0], digits].concat()));
    assert_eq!(row.get::<_, Words>(1), Words(vec![3, 1, 0x4000, 3, 1, 2345, 6780]));
    assert_eq!(row.get::<_, SystemTime>(2), SystemTime::UNIX_EPOCH + Duration::from_secs(1_000_000_000));

    let (block, sender) = (over_http[0][0].as_i64().context("a block")?, over_http[0][2].as_str().context("a sender")?);
    let lookup =
        "SELECT DISTINCT sender FROM transfers WHERE block = ANY($1) AND sender = $2 AND block_time > $3 LIMIT $4";
    let lookup = client.prepare(lookup).await?;
    assert_eq!(lookup.params(), [Type::INT8_ARRAY, Type::TEXT, Type::TIMESTAMPTZ, Type::INT8]);
    let row =
        client.query_one(&lookup, &[&vec![block], &sender.to_uppercase(), &SystemTime::UNIX_EPOCH, &5i64]).await?;
    assert_eq!(row.get::<_, &str>(0), sender);

    assert_eq!(client.query_one("SELECT $1::int + $2::bigint", &[&1i32, &2i64]).await?.get::<_, i64>(0), 3);

    let mut paged = Session::of_admin(&world).await?.client;
    let transaction = paged.transaction().await?;
    let portal = transaction.bind("SELECT block FROM blocks WHERE block < $1 ORDER BY block", &[&250i64]).await?;
    for wanted in [0..100, 100..200, 200..250, 0..0] {
        let page = transaction.query_portal(&portal, 100).await?;
        assert_eq!(page.iter().map(|row| row.get(0)).collect::<Vec<i64>>(), wanted.collect::<Vec<_>>());
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_pins_versions_by_number_and_content() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let session = Session::of_admin(&world).await?;
    let tokens = format!("token,symbol,decimals\n0x{:040x},ONE,1\n", 1);
    world.client().upload("/v1/tokens", &[], tokens.into()).await?.ok()?;
    assert_eq!(session.rows("SET tokens_version = 0; SELECT count(*) FROM tokens").await?, ["0"]);
    session.rows("SET funds_version = '1:0x0000000000000000'").await?;
    assert!(session.refusal("SELECT count(*) FROM funds").await.contains("has other content"));
    assert_eq!(session.rows("RESET funds_version; SELECT count(*) FROM tokens").await?, ["0"]);
    assert_ne!(session.rows("RESET tokens_version; SELECT count(*) FROM tokens").await?, ["0"]);
    assert_starts(&session.refusal("SET tokens_version = '1:0x00'").await, "22023");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn mistakes_are_refused_and_the_connection_lives_on() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (session, file) = (Session::of_admin(&world).await?, world.turn.site.dir.join("out.csv"));
    let refusals = [
        ("SELEC 1", "42601 invalid: "),
        ("SELECT * FROM nothing", "42P01"),
        ("SELECT nothing FROM blocks", "42703"),
        ("SELECT 1 / 0", "22012"),
        ("SELECT * FROM blocks WHERE block > 999999999", "55000 past_watermark: "),
        ("DELETE FROM blocks", "25006 forbidden: "),
        ("CREATE TABLE t (n int)", "25006"),
        ("SELECT 1 INTO t", "25006"),
        (&format!("COPY blocks TO '{}'", file.display()), "25006"),
        ("SET datafusion.sql_parser.parse_float_as_decimal = false", "42704"),
        ("SELECT * FROM information_schema.df_settings", "42P01"),
        ("SET TIME ZONE 'Mars/Olympus'", "22023"),
        ("SET at = 'soon'", "22023"),
        ("SET at = 0x10", "22023"),
        ("COPY blocks TO STDOUT (FORMAT csv, NULL 'a,b')", "22023"),
        (&format!("SELECT 1{}", " + 1".repeat(19_000)), "54000 limit: "),
        (&format!("SELECT '{}'", "x".repeat(5 << 20)), "54000 limit: "),
    ];
    for (sql, start) in refusals {
        assert_starts(&session.refusal(sql).await, start);
    }
    assert!(!file.exists());
    assert_starts(&state_and_message(session.client.query("SELECT 1; SELECT 2", &[]).await.unwrap_err()), "42601");

    assert_starts(&session.refusal(&format!("SET statement_timeout = '200ms'; {ENDLESS}")).await, "57014");
    session.rows("SET statement_timeout = '200ms'").await?;
    assert_starts(&session.refusal(ENDLESS).await, "57014");
    let session = Session::of_admin(&world).await?;
    // A request to cancel does nothing if it overtakes its query.
    let cancel = until("the query to end", || async {
        session.client.cancel_token().cancel_query(NoTls).await?;
        require(false, "it still runs")
    });
    tokio::select! {
        refusal = session.refusal(ENDLESS) => assert_starts(&refusal, "57014"),
        never = cancel => never?,
    }
    until("an answer", || async { require(session.rows("SELECT 1").await? == ["1"], "it is wrong") }).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_users_name_may_be_in_any_letter_case() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let mut config: Config = url(&world).parse()?;
    let session = Session::open(config.user("ADMIN")).await?;
    assert_eq!(session.rows("SELECT current_user").await?, ["admin"]);
    assert!(Session::open(config.user("admins")).await.is_err());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_writes_no_character_that_drives_a_terminal_or_reorders_text() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let Session { client, .. } = Session::of_admin(&world).await?;
    for (format, wanted) in
        [("csv", "\\u{7}\n\\u{1b}[2J\\u{202e}é\\u{c}\n"), ("text", "\\007\n\\033[2J\\342\\200\\256é\\f\n")]
    {
        let sql = format!("COPY (SELECT '\u{1b}[2J\u{202e}é\u{c}' AS \"\u{7}\") TO STDOUT (FORMAT {format}, HEADER)");
        let copied: Vec<_> = client.copy_out(&sql).await?.try_collect().await?;
        assert_eq!(String::from_utf8(copied.concat())?, wanted);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn users_are_checked_limited_and_logged() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let fund = world.chain.funds()?.names().remove(0);
    let address = format!("{}/v1/users/ana", world.client().url());
    let user = async |method| -> Result<_> {
        let (http, token) = (reqwest::Client::new(), &world.cluster.manifest.token);
        let me = http.get(format!("{}/v1/me", world.client().url())).bearer_auth(token).send().await?;
        let revision = me.headers().get("ledger-revision").context("a revision")?;
        Ok(http.request(method, &address).bearer_auth(token).header("ledger-revision", revision))
    };
    let added: Value = user(reqwest::Method::PUT)
        .await?
        .json(&json!({"role": "analyst", "funds": [fund]}))
        .send()
        .await?
        .json()
        .await?;
    let (token, mut config) = (added["token"].as_str().context("a token")?, url(&world).parse::<Config>()?);
    for (name, password) in [("admin", token), ("ana", "wrong")] {
        let refusal =
            Session::open(config.user(name).password(password)).await.err().context("it let a stranger in")?;
        assert_starts(&state_and_message(refusal), "28P01");
    }

    let mut session = Session::open(config.user("ana").password(token)).await?;
    assert_eq!(session.rows(&format!("BEGIN; SET at = {BLOCK}; SELECT DISTINCT fund FROM funds")).await?, [&*fund]);
    let own = world.client().with_token(token).upload("/v1/sql", &[], r#"{"sql": "select 1"}"#.into()).await?.ok()?;
    assert!(session.notices.try_recv()?.contains(&own["funds_digest"].as_str().context("her funds' digest")?[..18]));
    session.client.query("SELECT hash FROM blocks WHERE block = $1", &[&123i64]).await?;
    user(reqwest::Method::DELETE).await?.send().await?.error_for_status()?;
    assert_starts(&session.refusal("SELECT count(*) FROM blocks").await, "28P01");

    let limit_to = async |funds: Value| {
        let rights = json!({"role": "analyst", "funds": funds, "token": token});
        user(reqwest::Method::PUT).await?.json(&rights).send().await?.error_for_status().map_err(anyhow::Error::from)
    };
    limit_to(json!([fund])).await?;
    let session = Session::open(&config).await?;
    limit_to(Value::Null).await?;
    session.rows("DECLARE every CURSOR WITH HOLD FOR SELECT fund FROM funds").await?;
    limit_to(json!([fund])).await?;
    assert_starts(&session.refusal("FETCH ALL FROM every").await, "28P01");

    let log = world.client().get("/v1/log", &[]).await?.ok()?;
    let entry = |words| {
        let is_it = |entry: &&Value| {
            entry["user"] == "ana" && entry["request"].as_str().is_some_and(|request| request.contains(words))
        };
        log["entries"].as_array().and_then(|entries| entries.iter().find(is_it)).context(words)
    };
    assert_eq!((&entry("DISTINCT fund")?["block"], &entry("\"123\"")?["block"]), (&json!(BLOCK), &json!(BLOCK)));
    assert_starts(entry("count(*)")?["error"].as_str().context("an error")?, "unauthorized");
    Ok(())
}

/// A parameter exactly as it is sent.
#[derive(Debug)]
enum Sent<'a> {
    Text(&'a str),
    Binary(&'a [u32]),
}

impl ToSql for Sent<'_> {
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Result<IsNull, Box<dyn std::error::Error + Sync + Send>> {
        match self {
            Self::Text(text) => out.extend(text.bytes()),
            Self::Binary(words) => out.extend(words.iter().flat_map(|word| word.to_be_bytes())),
        }
        Ok(IsNull::No)
    }

    fn encode_format(&self, _: &Type) -> Format {
        if matches!(self, Self::Text(_)) { Format::Text } else { Format::Binary }
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    tokio_postgres::types::to_sql_checked!();
}

#[tokio::test(flavor = "multi_thread")]
async fn lists_keep_the_type_of_their_items() -> Result<()> {
    use Sent::{Binary, Text};
    let world = World::certified(SMALL_CHAIN).await?;
    let session = Session::of_admin(&world).await?;
    let written = "SELECT 95 >= ALL('{9,100}'::int[]), '1' = ANY('{01}'::int[]), 2 = ANY('{1.5}'::numeric(2, 0)[])";
    assert_eq!(session.rows(written).await?, ["f|t|t"]);

    let as_text = session.client.query_one("SELECT 95 >= ALL($1::text[]::bigint[])", &[&vec!["9", "100"]]).await?;
    assert!(!as_text.get::<_, bool>(0));

    let (often, long) = (["1 = ANY($1)"; 100].join(" OR "), format!("{{{}1}}", "1,".repeat(20_000)));
    for (condition, kind, list, wanted) in [
        ("95 >= ALL($1::int[])", Type::UNKNOWN, Text("{9,100}"), "false"),
        ("95.5 < ANY($1::numeric[])", Type::UNKNOWN, Text("{9,100}"), "true"),
        ("95.5::float8 < ANY($1)", Type::FLOAT8_ARRAY, Text("{9,100}"), "true"),
        ("DATE '2020-01-01' = ANY($1)", Type::TIMESTAMPTZ_ARRAY, Text("{2020-01-01T10:00:00Z}"), "false"),
        ("95 >= ALL($1)", Type::UNKNOWN, Text("{9,100}"), "false"),
        ("95 >= ALL($1)", Type::TEXT_ARRAY, Text("{9,100}"), "42P18"),
        ("(SELECT x / 2 FROM unnest($1) t(x)) = 2.5", Type::NUMERIC_ARRAY, Text("{5}"), "true"),
        ("(SELECT sum(x) / 2 FROM unnest($1::numeric[]) t(x)) = 2.5", Type::UNKNOWN, Text("{5,NULL}"), "true"),
        ("(SELECT count(x / 2) FROM unnest($1::numeric[]) t(x)) = 0", Type::UNKNOWN, Text("{}"), "true"),
        ("(SELECT x FROM unnest($1::bigint[]) t(x)) = 2", Type::FLOAT8_ARRAY, Text("{1.9}"), "true"),
        ("(SELECT sum(x) FROM unnest($1::int[]) t(x)) = 20001", Type::UNKNOWN, Text(&long), "true"),
        ("1 = ANY($1::bigint[])", Type::UNKNOWN, Text(&long), "true"),
        ("octet_length($1) = 4", Type::BYTEA, Binary(&[7]), "true"),
        ("'' = ANY($1)", Type::TEXT_ARRAY, Text("{a,,b}"), "22P02"),
        ("1 = ANY($1::int[]::int[]::int[]::int[])", Type::UNKNOWN, Text("{1}"), "54000"),
        (&often, Type::INT8_ARRAY, Text(&long), "54000"),
        // The words are dimensions, flags, the items' type, their number, the first index, and each length and value.
        ("7 = ANY($1)", Type::INT4_ARRAY, Binary(&[1, 0, 23, 1, 1, 4, 7]), "true"),
        ("7 = ANY($1)", Type::INT4_ARRAY, Binary(&[1, 0, 23, 1, 1, 4, 6, 4, 7]), "22P03"),
        ("7 = ANY($1)", Type::INT4_ARRAY, Binary(&[1, 0, 700, 1, 1, 4, 7]), "22P03"),
        ("7 = ANY($1)", Type::INT4_ARRAY, Binary(&[1, 0, 23, 0x7fff_ffff, 1, 4, 7]), "22P03"),
    ] {
        let statement = format!("SELECT {condition}");
        let rows = session.client.query_typed(&statement, &[(&list, kind)]).await;
        assert_starts(&rows.map_or_else(state_and_message, |rows| rows[0].get::<_, bool>(0).to_string()), wanted);
    }
    Ok(())
}

async fn messages_follow_the_protocol(config: &Config) -> Result<()> {
    let text = |reply: Vec<u8>| String::from_utf8_lossy(&reply).into_owned();
    assert!(text(exchange(config, b"\x7f\0\0\0").await?).contains("C54000\0"));
    assert!(text(send_raw(config, b"Q\x7f\0\0\0").await?).contains("C54000\0"));
    let (parse, sync) = (b"P\0SHOW server_encoding\0\0\0", b"S");
    let answers: [(&[&[u8]], &str); 11] = [
        // Drivers and pools learn these settings unasked, and hear of each change.
        (&[], "default_transaction_read_only\0on\0"),
        (&[], "in_hot_standby\0off\0"),
        (&[], "session_authorization\0admin\0"),
        (&[b"QSET application_name = audit\0"], "application_name\0audit\0"),
        (&[b"B\0\0\0\0\0\x01\0\0\0\x09", sync], "C08P01\0"),
        (&[b"B\0\0\0\0\0\x01\xff\xff\xff\xfe\0\0", sync], "C08P01\0"),
        (&[b"QSHOW at\0 and more\0"], "C08P01\0"),
        (&[b"QCOPY blocks FROM STDIN\0", b"d1\n", b"c", b"QSHOW server_encoding\0"], "SHOW\0"),
        // A faulty Sync is still answered, and ends the skipping.
        (&[b"E\0\0\0\0\0", b"S!", b"QSHOW server_encoding\0"], "SHOW\0"),
        // Closing a portal closes the cursor of that name.
        (&[b"QDECLARE c CURSOR WITH HOLD FOR SELECT * FROM pg_database\0", b"CPc\0", sync, b"QCLOSE c\0"], "C34000\0"),
        // A named statement or portal leaves the unnamed one be.
        (&[parse, b"Pa\0\0\0\0", b"B\0\0\0\0\0\0\0\0", b"Ba\0a\0\0\0\0\0\0\0", b"E\0\0\0\0\0", sync], "SHOW\0"),
    ];
    for (messages, wanted) in answers {
        let reply = text(send_messages(config, messages).await?);
        assert!(reply.contains(wanted), "{messages:?} gave {reply:?}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_limit_suspends_a_fetch() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let config = url(&world).parse()?;
    let declare = query("BEGIN; DECLARE c CURSOR FOR SELECT block FROM blocks WHERE block < 9 ORDER BY 1");
    let start = [declare, parse("f", "FETCH 5 FROM c"), bind("p", "f", &[])];
    for (messages, wanted) in [
        (vec![execute("p", 2), execute("p", 2), execute("p", 2), query("FETCH 1 FROM c")], "0 1 more 2 3 more 4 5"),
        (vec![execute("p", 5), execute("p", 5), query("FETCH 1 FROM c")], "0 1 2 3 4 more 5"),
        (vec![execute("p", 1), query("FETCH 1 FROM c"), execute("p", 1)], "0 more 5 55000"),
        (vec![execute("p", 1), bind("q", "f", &[]), execute("q", 1), execute("q", 0)], "0 more 5 more 6 7 8"),
        (vec![execute("c", 2), execute("c", 1), query("FETCH 1 FROM c")], "0 1 more 2 more 3"),
    ] {
        assert_eq!(transcript(&config, &[&start[..], &messages, &[b"S".into()]].concat()).await?, wanted);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn values_have_the_types_that_the_client_last_heard() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let config = url(&world).parse()?;
    let (of_statement, of_portal) = (|| b"DSs\0".to_vec(), || b"DP\0".to_vec());
    let (with, run) = (|value| bind("", "s", &[value]), || execute("", 0));
    for (messages, wanted) in [
        (vec![of_statement(), with("2"), run(), with("0.25"), run()], "20 22P02"),
        // JDBC describes only a statement's first portal.
        (vec![with("2"), of_portal(), run(), with("0.5"), run(), with("0.25"), run()], "20 5 0A000"),
        (vec![with("2"), of_portal(), run(), with("0.25"), of_portal(), run(), with("0.75"), run()], "20 2.5 7.5"),
    ] {
        let messages = [&[parse("s", "SELECT 10 * $1")], &messages[..], &[b"S".into()]].concat();
        assert_eq!(transcript(&config, &messages).await?, wanted);
    }
    let session = Session::of_admin(&world).await?;
    for (condition, wanted) in [
        ("sum(block) > $1", Type::NUMERIC),
        ("max(extract(hour FROM time)) = $1", Type::NUMERIC),
        ("$1 * sum(block) > 1", Type::NUMERIC),
        ("avg(block) / $1 > 1", Type::NUMERIC),
        ("round(avg(block), $1) > 1", Type::INT8),
        ("max(block) - $1 > count(*)", Type::INT8),
        ("max(block::float) * $1 > 1", Type::FLOAT8),
        ("max(time) > $1::timestamp", Type::TIMESTAMP),
    ] {
        let statement = session.client.prepare(&format!("SELECT 1 FROM blocks HAVING {condition}")).await;
        assert_eq!(statement.context(condition)?.params(), [wanted], "{condition}");
    }
    let ancient = "SELECT DATE '0001-01-01' - 1, DATE '9999-12-31' + 1, TIMESTAMPTZ '0001-01-01' - INTERVAL '2 years'";
    let ancient = session.rows(ancient).await?;
    assert_eq!(ancient, ["0001-12-31 BC|10000-01-01|0002-01-01 00:00:00+00 BC"]);
    times_are_in_the_sessions_zone(config).await
}

async fn times_are_in_the_sessions_zone(mut config: Config) -> Result<()> {
    let session = Session::open(config.options("-c TimeZone=asia/tokyo")).await?;
    for (setting, wanted) in [
        ("", "Asia/Tokyo|2025-04-01 05:00:00+09"),
        ("SET TIME ZONE 'America/St_Johns'", "America/St_Johns|2025-03-31 17:30:00-02:30"),
        ("BEGIN; SET timezone = 'UTC'; ROLLBACK", "America/St_Johns|2025-03-31 17:30:00-02:30"),
        ("SET TIME ZONE -8", "<-08>+08|2025-03-31 12:00:00-08"),
        ("SET TIME ZONE LOCAL", "Asia/Tokyo|2025-04-01 05:00:00+09"),
    ] {
        let sql = format!("{setting}; SELECT current_setting('TimeZone'), TIMESTAMPTZ '2025-03-31 20:00Z'");
        assert_eq!(session.rows(&sql).await?, [wanted]);
    }
    let unknown = Session::open(config.options("-c TimeZone=Mars/Olympus")).await.err().context("it was accepted")?;
    assert_starts(&state_and_message(unknown), "22023");
    Ok(())
}

async fn catalogue_answers_as_postgres_does(session: &Session) -> Result<()> {
    const TWO: &str = "SELECT relname FROM pg_class c WHERE relname IN ('funds', 'transfers') AND";
    const AMOUNTS: &str = "(SELECT attrelid FROM pg_attribute WHERE attname IN ('amount', 'fund'))";
    for (sql, wanted) in [
        ("SELECT 'a/b' LIKE 'a//b' ESCAPE '/' AND 'ab' NOT LIKE 'a/_' ESCAPE '/' FROM pg_database", "t"),
        ("SELECT to_regclass('Transfers') IS NOT NULL AND to_regclass('absent') IS NULL", "t"),
        (
            "SELECT to_regclass('\"Transfers\"') IS NULL, 'funds'::regclass::text, to_regtype('INT8')::text",
            "t|funds|bigint",
        ),
        (&format!("{TWO} oid = ANY{AMOUNTS} ORDER BY 1"), "funds transfers"),
        (&format!("{TWO} oid <> ALL{AMOUNTS}"), ""),
        (&format!("{TWO} oid <> ALL(SELECT inhrelid FROM pg_inherits) ORDER BY 1"), "funds transfers"),
        (&format!("{TWO} (SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum = 1) = 'fund'"), "funds"),
        ("SELECT stddev(inhseqno), count(inhseqno) FROM pg_inherits", "null|0"),
        ("SELECT count(*) FROM pg_inherits i GROUP BY ROLLUP(i.inhseqno)", "0"),
        ("SELECT ARRAY(SELECT inhseqno FROM pg_inherits) IS NULL", "f"),
        ("SELECT array_to_string(options, ',') FROM (SELECT ARRAY['a', 'b'] AS options) o, pg_database", "a,b"),
        ("SELECT has_table_privilege('funds', 'SELECT'), has_table_privilege('admin', 'funds', 'INSERT')", "t|f"),
        ("SELECT bool_and(current_setting(name) IS NOT DISTINCT FROM setting) FROM pg_settings", "t"),
        (r#"SELECT '\102'::"char", 'é'::"char", '\'::"char""#, r"B|\303|\"),
        ("SELECT 'funds'::regclass, to_regtype('int8'), 'public'::regnamespace::oid", "funds|bigint|2200"),
        ("SELECT quote_ident('user'), quote_ident('time'), quote_ident('block')", "\"user\"|\"time\"|block"),
        ("SELECT 1 FROM pg_inherits ORDER BY count(*)", "1"),
        // postgres_fdw names the columns of these tables bare when it imports a schema.
        (
            "SELECT attname, pg_get_expr(adbin, adrelid), collname, n.nspname FROM pg_attribute
             LEFT JOIN pg_attrdef d ON adrelid = attrelid AND adnum = attnum
             LEFT JOIN pg_collation c ON c.oid = attcollation LEFT JOIN pg_namespace n ON n.oid = collnamespace
             WHERE attrelid = 'funds'::regclass AND attnum = 1",
            "fund|null|null|null",
        ),
        ("SELECT 1e15::float8, 0.00001::float8, 1e14::float8 FROM pg_database", "1e+15|1e-05|100000000000000"),
        ("SELECT pg_size_pretty(1024), quote_ident('from'), 'abc'::\"char\"", "1024 bytes|\"from\"|a"),
    ] {
        assert_eq!(session.rows(sql).await?.join(" "), wanted, "{sql}");
    }
    assert!(session.refusal("SELECT (SELECT relname FROM pg_class)").await.contains("more than one row"));
    for unsupported in [
        "SELECT count(DISTINCT to_regclass(table_name)) FROM information_schema.tables",
        "SELECT array_upper(ARRAY[1, 2], 2) FROM pg_database",
        "SELECT set_config('ledgerproof.at', '5', false)",
    ] {
        assert!(session.rows(unsupported).await.is_err(), "{unsupported}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_catalogue_and_the_limits_hold_before_any_block_is_certified() -> Result<()> {
    use nix::sys::resource::{Resource::RLIMIT_NOFILE, getrlimit, setrlimit};
    let world = World::new(SMALL_CHAIN, THREE_NODES).await?;
    world.chain.replicas.iter().for_each(|replica| replica.process.kill());
    world.cluster.start()?;
    let session = until("a connection", || Session::of_admin(&world)).await?;
    let columns = "SELECT column_name, data_type FROM information_schema.columns WHERE table_name = 'transfers'";
    assert!(session.rows(columns).await?.contains(&"amount|numeric".into()));
    assert_eq!(session.rows("SELECT count(*), current_user FROM pg_catalog.pg_index").await?, ["0|admin"]);
    catalogue_answers_as_postgres_does(&session).await?;
    assert_starts(&session.refusal("SELECT * FROM transfers").await, "57P03 unavailable: ");

    let config: Config = url(&world).parse()?;
    messages_follow_the_protocol(&config).await?;

    let (_, most_files) = getrlimit(RLIMIT_NOFILE)?;
    setrlimit(RLIMIT_NOFILE, most_files, most_files)?;
    let open = futures::stream::repeat(&config).take(pg::MAX_CONNECTIONS).map(Session::open).buffered(16);
    let (mut opened, refused): (Vec<_>, Vec<_>) = open.collect::<Vec<_>>().await.into_iter().partition(Result::is_ok);
    let refused: Vec<_> = refused.into_iter().filter_map(Result::err).map(state_and_message).collect();
    assert_eq!(
        refused,
        [
            "53300 limit: this node is busy: you hold all the PostgreSQL connections that one user may. Ask again, or ask another"
        ]
    );
    opened.pop();
    until("room for a connection", || Session::of_admin(&world)).await.map(drop)
}

/// What the command printed, on both streams.
async fn output(command: &mut Command) -> Result<String> {
    let output = command.kill_on_drop(true).output().await.with_context(|| format!("cannot run {command:?}"))?;
    let printed = String::from_utf8([output.stdout, output.stderr].concat())?;
    ensure!(output.status.success(), "{printed}");
    Ok(printed)
}

/// Runs one of the programs in `clients/`, which check their own answers.
async fn run_client(program: &str, arguments: &[&str]) -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let total = world.client().rows(&format!("SELECT sum(amount) FROM transfers WHERE block <= {BLOCK}")).await?;
    let mut command = Command::new(program);
    command.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/clients")).args(arguments);
    output(command.args([url(&world), &BLOCK.to_string(), total[0][0].as_str().context("a total")?])).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Python with psycopg, asyncpg, pandas and SQLAlchemy"]
async fn psycopg_and_pandas_work() -> Result<()> {
    run_client(&std::env::var("PYTHON").unwrap_or("/usr/bin/python3".into()), &["analyst.py"]).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs VERIFIER_PYTHON, with the packages of .ci/requirements.txt"]
async fn adbc_duckdb_and_supersets_charts_work() -> Result<()> {
    run_client(&std::env::var("VERIFIER_PYTHON").context("VERIFIER_PYTHON")?, &["tools.py"]).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Java and the JDBC driver"]
async fn jdbc_works() -> Result<()> {
    run_client("java", &["-cp", "/usr/share/java/postgresql.jar", "Browser.java"]).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs psql"]
async fn psql_works_and_needs_tls_off_loopback() -> Result<()> {
    let world = World::new(SMALL_CHAIN, &["workers=1"; 4]).await?;
    // The last node stays on loopback, under an address that does not count as that.
    let (folder, guarded) = (world.turn.site.dir.join("cluster"), &world.cluster.manifest.nodes[3].pg);
    let config = std::fs::read_to_string(folder.join("n4.toml"))?;
    std::fs::write(folder.join("n4.toml"), config.replace("bind = \"127.0.0.1\"", "bind = \"::ffff:127.0.0.1\""))?;
    world.cluster.start()?;
    world.client().certified(BLOCK).await?;

    let psql = async |url: &str, command| {
        output(Command::new("psql").args(["-XA", "-v", "ON_ERROR_STOP=1", url, "-c", command])).await
    };
    let sessions = [
        (r"\d", "public|transfers|table|"),
        (r"\dt+ b*", "public|blocks|table|"),
        (r"\d transfers", "amount|numeric|"),
        (r"\d+ blocks", "time|timestamp with time zone|"),
        (r"\l", "ledgerproof|ledgerproof|UTF8|"),
        (r"\dn", "public|"),
        (r"\db+", "pg_default|"),
        (r"\dT", "(0 rows)"),
        (r"\copy (SELECT 'a;=2', 'b,=3') TO STDOUT CSV DELIMITER '|'", "\"a;'=2\"|\"b,'=3\"\n"),
        (r"\copy (SELECT 1 AS n, '=2,3' AS formula) TO STDOUT CSV HEADER", "n,formula\n1,\"'=2,3\"\n"),
        ("SET at = 500; SELECT max(block) FROM blocks", "NOTICE:  certified through block 500 "),
    ];
    for (command, wanted) in sessions {
        let printed = psql(url(&world), command).await.context(command)?;
        assert!(printed.contains(wanted), "{command} printed {printed}");
    }

    let midnight = ["-XAt", url(&world), "-c", "SELECT TIMESTAMPTZ '2025-07-01'"];
    let printed = output(Command::new("psql").env("PGTZ", "Europe/London").args(midnight)).await?;
    assert_starts(&printed, "2025-07-01 00:00:00+01");

    let verified = format!("{guarded}?sslmode=verify-full&sslrootcert={}", folder.join("n4.keys/ca.pem").display());
    until("a connection over TLS", || psql(&verified, "SELECT 1")).await?;
    let refusal = psql(&format!("{guarded}?sslmode=disable"), "SELECT 1").await.unwrap_err();
    assert!(refusal.to_string().contains("requires TLS"), "{refusal}");
    Ok(())
}
