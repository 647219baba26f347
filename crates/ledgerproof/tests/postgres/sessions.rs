//! How long a session's statements and cursors last and what they cost, on a server in this process with no chain.

use crate::raw::{bind, execute, parse, query, transcript};
use ledger::{Command, Genesis, LocalLedger, NodeInfo, Role, Roles, User};
use query::Engine;
use query_log::QueryLog;
use std::time::Duration;
use store::MemoryStore;
use tokio_postgres::Config;

const USERS_MEMORY: usize = 8 << 20;
const ONE_ROW: &str = "SELECT 'row' FROM pg_database LIMIT 1";

/// The [`transcript`] of one session on a new server.
async fn session(messages: &[Vec<u8>]) -> String {
    session_beside(0, messages).await
}

/// The same, while its user holds so many bytes elsewhere.
async fn session_beside(held_bytes: usize, messages: &[Vec<u8>]) -> String {
    let (dir, (listener, address)) = (tempfile::tempdir().unwrap(), net::testing::listener().await);
    let node = |name: &str, address, roles| NodeInfo { name: name.into(), address, zone: None, roles };
    let ledger = LocalLedger::new(node("store", String::new(), Roles { query: false, ledger: false, ..Roles::ALL }));
    let (mut genesis, token_hash) = (Genesis::default(), User::hash_token("token"));
    let admin = User { name: "admin".into(), role: Role::Admin, funds: None, token_hash };
    genesis.access.users.insert(admin.name.clone(), admin);
    ledger.apply(Command::Found(genesis.into())).unwrap();
    let (store, credentials) = (MemoryStore::new(ledger.clone()), net::testing::credentials());
    let peers = net::Peers::new(&credentials).unwrap();

    // The query log needs two nodes. If it gave up on a stalled disk, that would look like a refusal for memory.
    let (mut logs, archive) = (Vec::new(), archive::Memory::new());
    for name in ["n1", "n2"] {
        let ((listener, address), mut routes) = (net::testing::listener().await, net::Routes::of(name));
        let ledger = ledger.join(node(name, address, Roles::ALL));
        let mut config = query_log::Config::new(dir.path().join(name), archive.archive());
        config.timeouts.write = Duration::from_secs(180);
        let log = QueryLog::open(config, ledger, peers.clone(), &mut routes).unwrap();
        logs.push((log, routes.serve(listener, &credentials).unwrap()));
    }
    let query_log = logs[0].0.clone();

    let limits =
        query::Config { memory_bytes: USERS_MEMORY, threads: 1, ..query::Config::new(dir.path().join("spill")) };
    let engine = Engine::start(limits, ledger.clone(), store, peers, &mut net::Routes::default()).unwrap();
    let _held = engine.memory("admin").hold(held_bytes);
    let config: Config = format!("postgresql://admin:token@{address}").parse().unwrap();
    let open = runtime::stopping::Closer::default().open();
    tokio::select! {
        ended = pg::serve(pg::Config { ledger, engine, tls: None, query_log, descriptors: 100, open }, listener) => {
            panic!("the server ended: {ended:?}")
        }
        words = transcript(&config, messages) => words.unwrap(),
    }
}

fn sync() -> Vec<u8> {
    b"S".into()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_address_is_text_in_a_session_that_begins_as_those_of_postgres_fdw_do() {
    let length = || query(&format!("SELECT octet_length('0x{}'::address) FROM pg_database LIMIT 1", "ab".repeat(20)));
    let (federated, usual) = (query("SET search_path = pg_catalog"), query("SET search_path = pg_catalog, public"));
    assert_eq!(session(&[length(), federated, length(), usual, length()]).await, "20 42 20");
}

/// So node-postgres sends a `Buffer`.
#[tokio::test(flavor = "multi_thread")]
async fn a_binary_value_of_no_type_is_bytes_where_it_is_cast_to_them() {
    let (one_binary_value, bytes) = (b"B\0\0\0\x01\0\x01\0\x01\0\0\0\x14", [0xab; 20]);
    for name in ["bytea", "address"] {
        let statement = parse("", &format!("SELECT $1::{name} FROM pg_database LIMIT 1"));
        let values = [&one_binary_value[..], &bytes, &[0, 0]].concat();
        assert_eq!(session(&[statement, values, execute("", 0), sync()]).await, format!("0x{}", "ab".repeat(20)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn prepared_statements_are_charged_to_their_user() {
    let sql = format!("SELECT '{}'", "x".repeat(USERS_MEMORY / 100));
    let prepare = async |count| {
        let statements = (0..count).map(|nth| parse(&format!("s{nth}"), &sql));
        session(&Vec::from_iter(statements.chain([sync(), query("SHOW server_encoding")]))).await
    };
    assert_eq!(prepare(1).await, "UTF8");
    // Their text alone is half as much again, and within the limits of one connection.
    let words = prepare(150).await;
    assert!(words.starts_with("57P03") || words.starts_with("54000"), "prepared statements are charged to their user");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_statement_costs_its_text_and_a_portal_its_tree_and_both_can_be_closed() {
    let sql = format!("SELECT 1 WHERE 1 IN ({})", ["1"; 1500].join(", "));
    let statements = (0..100).map(|nth| parse(&format!("s{nth}"), &sql));
    let portals = (0..20).map(|nth| bind(&format!("p{nth}"), "s0", &[]));
    let after = [sync(), query("DEALLOCATE ALL"), query("SHOW server_encoding")];
    assert_eq!(session(&Vec::from_iter(statements.clone().chain(after.clone()))).await, "UTF8");
    assert_eq!(session(&Vec::from_iter(statements.chain(portals).chain(after))).await, "57P03 UTF8");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_user_with_no_memory_left_can_end_and_close_things_under_any_name() {
    let run = |sql| [parse(sql, sql), bind(sql, sql, &[]), execute(sql, 0), sync()];
    let ends = ["ROLLBACK TO s", "CLOSE ALL", "DEALLOCATE ALL", "COMMIT", "ROLLBACK", "DISCARD ALL"];
    let mut messages = vec![query("BEGIN; SAVEPOINT s")];
    messages.extend(ends.into_iter().chain(["SHOW server_encoding", ONE_ROW]).flat_map(run));
    assert_eq!(session_beside(USERS_MEMORY + 1, &messages).await, "UTF8 57P03");
    let flood = (0..1000).map(|nth| parse(&format!("s{nth}"), "ROLLBACK")).chain([sync()]);
    assert_eq!(session_beside(USERS_MEMORY + 1, &Vec::from_iter(flood)).await, "57P03");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_connection_that_is_full_of_statements_can_still_prepare_a_rollback() {
    let mut messages = Vec::from_iter((0..2001).map(|nth| parse(&format!("s{nth}"), "SELECT 1")));
    messages.extend([sync(), parse("end", "ROLLBACK"), bind("", "end", &[]), execute("", 0), sync()]);
    assert_eq!(session(&messages).await, "54000");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_removes_the_cursors_that_it_undoes() {
    let declare = format!("BEGIN; DECLARE c CURSOR WITH HOLD FOR {ONE_ROW}");
    let fetch_after = async |end| session(&[query(&declare), query(end), query("FETCH 1 FROM c")]).await;
    assert_eq!(fetch_after("COMMIT").await, "row");
    assert_eq!(fetch_after("ROLLBACK").await, "34000");
    let fetch_after = async |sql: &str| session(&[query(&declare), query(sql), query("FETCH 1 FROM c")]).await;
    assert_eq!(fetch_after("COMMIT; BEGIN; ROLLBACK").await, "row");
    assert_eq!(fetch_after("SAVEPOINT s; ROLLBACK TO s").await, "row");
    assert_eq!(fetch_after(&format!("CLOSE c; SAVEPOINT s; {declare}; ROLLBACK TO s")).await, "34000");
    let failing = format!("ROLLBACK; DECLARE c CURSOR WITH HOLD FOR {ONE_ROW}; CLOSE none");
    assert_eq!(fetch_after(&failing).await, "34000 34000");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_simple_query_ends_the_unnamed_statement() {
    let run_after =
        async |between| session(&[parse("", ONE_ROW), between, bind("", "", &[]), execute("", 0), sync()]).await;
    assert_eq!(run_after(sync()).await, "row");
    assert_eq!(
        run_after(query("SHOW server_encoding")).await,
        "UTF8 26000",
        "a simple query ends the unnamed statement"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn the_session_goes_on_after_a_function_call_message() {
    let (call, show) = (b"F\0\0\0\0\0\0\0\0\0\0".into(), || query("SHOW server_encoding"));
    let words = session(&[show(), call, show()]).await;
    assert!(words.starts_with("UTF8 "), "{words}");
    assert!(words.ends_with(" UTF8"), "the session goes on after a function call: {words}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fetch_with_no_count_gives_one_row() {
    let fetch = async |sql| session(&[query(&format!("BEGIN; DECLARE c CURSOR FOR {ONE_ROW}")), query(sql)]).await;
    assert_eq!(fetch("FETCH 1 FROM c").await, "row");
    assert_eq!(
        [fetch("FETCH c").await, fetch("FETCH FROM c").await],
        ["row"; 2],
        "a fetch with no count gives one row"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fetch_needs_no_from() {
    let declare = query("BEGIN; DECLARE next CURSOR FOR SELECT 'row' FROM pg_type LIMIT 3");
    for (direction, rows) in
        [("", 1), ("NEXT", 1), ("FORWARD", 1), ("2", 2), ("FORWARD 2", 2), ("ALL", 3), ("FORWARD ALL", 3)]
    {
        let words = session(&[declare.clone(), query(&format!("FETCH {direction} next"))]).await;
        assert_eq!(words, vec!["row"; rows].join(" "), "{direction}");
    }
    assert_eq!(session(&[declare, query("FETCH BACKWARD 1 FROM next")]).await, "55000");
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_transaction_can_be_chained() {
    for end in ["COMMIT AND CHAIN", "ROLLBACK AND CHAIN"] {
        assert_eq!(session(&[query(end), query("SAVEPOINT a")]).await, "25P01 25P01");
        assert_eq!(session(&[query("BEGIN"), query(end), query("SAVEPOINT a")]).await, "");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn move_and_listen_are_refused_by_name() {
    let statements = ["MOVE c", "SHOW at; /* on */ move 2 IN c", "LISTEN news", "SELECT move move move"];
    assert_eq!(session(&statements.map(query)).await, "0A000 0A000 0A000 42601");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_setting_that_is_reported_cannot_hold_a_nul() {
    assert_eq!(session(&[query(r"SET application_name = U&'a\0000b'")]).await, "22023");
}

#[tokio::test(flavor = "multi_thread")]
async fn abort_is_rollback() {
    let end = async |sql| session(&[query("BEGIN"), query(sql), query(ONE_ROW)]).await;
    assert_eq!(end("ROLLBACK").await, "row");
    assert_eq!(end("ABORT").await, "row", "ABORT is ROLLBACK");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_time_zone_is_reset_in_two_words() {
    assert_eq!(session(&[query("SET TIME ZONE 'Asia/Tokyo'; RESET TIME ZONE; SHOW timezone")]).await, "UTC");
}

/// A transaction in which the portal `p` is bound between two savepoints, and then `messages`.
async fn after_binding(messages: &[Vec<u8>]) -> String {
    let numbers = parse("three", "SELECT n + pg_my_temp_schema() FROM (VALUES (1), (2), (3)) AS numbers (n)");
    let bound = [query("BEGIN; SAVEPOINT a"), numbers, bind("p", "three", &[]), sync(), query("SAVEPOINT b")];
    session(&[&bound, messages, &[sync()]].concat()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_removes_the_portals_that_it_undoes() {
    assert_eq!(after_binding(&[query("ROLLBACK TO b"), execute("p", 0)]).await, "1 2 3");
    assert_eq!(after_binding(&[query("ROLLBACK TO a"), execute("p", 0)]).await, "34000");
}

#[tokio::test(flavor = "multi_thread")]
async fn sql_can_fetch_from_a_portal_and_close_it() {
    assert_eq!(after_binding(&[query("FETCH 2 FROM p"), execute("p", 0)]).await, "1 2 3");
    assert_eq!(after_binding(&[execute("p", 1), sync(), query("FETCH p"), execute("p", 0)]).await, "1 more 2 3");
    assert_eq!(after_binding(&[query("CLOSE p"), execute("p", 0)]).await, "34000");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_takes_no_discard_all_and_a_failed_one_no_parse_or_bind() {
    let messages = [query("DISCARD ALL"), parse("", ONE_ROW), sync(), bind("", "three", &[]), sync()];
    let rollback = [parse("", "ROLLBACK"), bind("", "", &[]), execute("", 0), sync(), query(ONE_ROW)];
    assert_eq!(after_binding(&[messages, rollback].concat()).await, "25001 25P02 25P02 row");
}
