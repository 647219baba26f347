//! Addresses and hashes are written in any letter case, and shown in lower case.

use crate::fixture::*;

#[tokio::test]
async fn addresses_and_hashes_read_as_hex_everywhere() {
    let (upper, count) = (ALICE.to_uppercase().replace("0X", "0x"), edge_amounts().len().to_string());
    let matching = |condition: String| (format!("select count(*) from transfers where {condition}"), count.clone());
    let first =
        |columns: &str, wanted: String| (format!("select {columns} from transfers where token = '{EDGE}'"), wanted);
    let refused =
        |condition: String| (format!("select 1 from transfers where block < 0 and {condition}"), "!invalid".into());
    let hash = header(5).hash().to_string();
    let cases = [
        matching(format!("sender = '{upper}'")),
        matching(format!("'{upper}' = sender and recipient <> '{upper}'")),
        matching(format!("sender in ('{upper}', '{BOB}', '{EDGE}', '{EDGE}', null)")),
        matching(format!("sender = '{upper}' or recipient = '{upper}'")),
        matching(format!("sender = '{upper}' or recipient = '{EDGE}' or token = '{BOB}'")),
        matching(format!("'{upper}' in (sender, recipient)")),
        matching(format!("(sender, recipient) in (('{upper}', '{BOB}'))")),
        matching(format!("sender::text = '{upper}'")),
        matching(format!("lower(sender) = lower('{upper}')")),
        matching(format!("sender like '{}%'", &upper[..20])),
        matching(format!("sender::text like '{}%'", &upper[..20])),
        matching(format!("sender in (select column1 from (values ('{upper}')))")),
        matching("sender in (select wallet from funds where fund = 'alpha')".into()),
        (format!("select count(*) from transfers join (values ('{upper}')) v(w) on w = sender"), count.clone()),
        (format!("select count(*) from events join funds on topic1 = wallet where wallet = '{upper}'"), count.clone()),
        (format!("select block from blocks where hash = '{}'", hash.to_uppercase()), "5".into()),
        (
            "select hash, parent_hash = lag(hash) over (order by block) from blocks order by block offset 5".into(),
            format!("{hash} true"),
        ),
        first("sender, sender::text, sender || '', concat(sender)", [ALICE; 4].join(" ")),
        first("substr(sender, 1, 5), left(sender, 4), length(sender), octet_length(sender)", "0xa11 0xa1 42 20".into()),
        first(
            &format!("coalesce(null, sender, '{BOB}'), case when block < 0 then '{BOB}' else sender end"),
            [ALICE; 2].join(" "),
        ),
        first("min(sender), max(recipient), array_agg(distinct token)", format!(r#"{ALICE} {BOB} ["{EDGE}"]"#)),
        first("sender::hash::address, encode(sender, 'hex')", format!("{ALICE} {}", &ALICE[2..])),
        (format!("select count(*) from (select '{upper}' union select wallet from funds)"), "2".into()),
        (
            format!("select count(*) from events where contract = '{EDGE}' and data = '0x{}'", "FF".repeat(32)),
            "3".into(),
        ),
        refused("sender = '0x1234'".into()),
        refused(format!("sender = '{}'", &ALICE[2..])),
        refused(format!("sender in ('{ALICE}', '{}g')", &ALICE[..41])),
        refused(format!("tx_hash = '{ALICE}'")),
        refused(format!("sender = {upper}")),
        refused("sender = 0".into()),
        refused("sender = amount".into()),
    ];
    Cluster::new().await.expect(&cases).await;
    Cluster::wide().await.expect(&cases).await;
}

#[tokio::test]
async fn a_literal_is_read_in_lower_case_only_where_it_meets_hex() {
    let upper = ALICE.to_uppercase();
    let conditions = [
        "'TK1' in (symbol, sender::text)".into(),
        "'TK1' not in (lower(symbol), sender::text)".into(),
        "('TK2' not in (symbol, sender::text, null)) is null".into(),
        "'TK1' = any(array[sender::text, symbol])".into(),
        "symbol in ('TK1', sender::text)".into(),
        "'TK1' between sender::text and symbol".into(),
        "symbol not between sender::text and 'TK0'".into(),
        "case 'TK1' when sender::text then false when symbol then true end".into(),
        "case symbol when sender::text then false when 'TK1' then true end".into(),
        "sender like '0Zx%' escape 'Z'".into(),
        format!("'{upper}' in (symbol, sender::text)"),
        format!("sender::text in (symbol, '{upper}')"),
        format!("'{upper}'::text in (symbol, sender::text) and 'TK1'::text in (symbol, sender::text)"),
        format!("'{upper}'::varchar(42) = sender::text::varchar"),
        format!("sender::varchar(42) = '{upper}'"),
        format!("sender::text like '{upper}'::text"),
        format!("nullif(sender::text, '{upper}') is null and nullif('{upper}', sender::text) is null"),
        "nullif('TK1', sender::text) = symbol".into(),
        format!("'{upper}' between sender::text and symbol"),
        format!("case '{upper}' when symbol then false when sender::text then true end"),
    ];
    let rows = format!("(select sender, 'TK' || sign(block)::int symbol from transfers where token = '{EDGE}') t");
    Cluster::new().await.expect(&conditions.map(|it: String| (format!("select {it} from {rows}"), "true"))).await;
}

#[tokio::test]
async fn what_postgres_does_to_the_bytes_of_a_bytea_is_not_done_to_its_hex() {
    let calls = [
        "length(@)",
        "substr(@, 3)",
        "substring(@ from 1 for 4)",
        "position('00' in @)",
        "position(@ in contract)",
        "trim(leading '0' from @)",
        "btrim(@, '0')",
        "rtrim(@, '0')",
        "@ || @",
        "'a' || @",
        "@ || contract",
        "@ like '0x%'",
        "@ !~~ '0x%'",
        "string_agg(@, '' order by block)",
        "string_agg(distinct @, '')",
    ];
    let cluster = Cluster::new().await;
    for bytes in ["data", r"'\x0102'::bytea", "sha256(data)", "(case when block < 0 then '0x' else data end)"] {
        for call in calls {
            let of = |value: &str| format!("select {} from events where block = 30", call.replace('@', value));
            cluster.expect(&[(of(bytes), "!octet_length")]).await;
            let hex = cluster.rows(&of(&format!("('0x' || encode({bytes}, 'hex'))"))).await;
            assert_eq!(cluster.rows(&of(&format!("{bytes}::text"))).await, hex, "{call}");
        }
    }
}

/// The rows of a session in which hex is text, as that of `postgres_fdw` is.
async fn as_text(cluster: &Cluster, sql: &str) -> Result<serde_json::Value, query::QueryError> {
    let session = cluster.engine().session(cluster.engine().pin(Default::default()).await?, &user(None));
    Ok(to_json(session.with_hex_as_text().run(sql, Vec::new()).await?).await?["rows"].take())
}

/// PostgreSQL computes some expressions itself, on the text that it was given, and sends others here.
#[tokio::test]
async fn for_postgres_fdw_an_expression_means_what_it_does_on_the_text() {
    let (cluster, upper) = (Cluster::new().await, ALICE[..8].to_uppercase().replace('X', "x"));
    let rows = format!("from events where block < 40 and contract = '{EDGE}'");
    let texts =
        "contract::text contract, topic1::text topic1, topic2::text topic2, topic3::text topic3, data::text data";
    let expressions = [
        "octet_length(contract), octet_length(data), md5(topic1), md5(data), length(topic3)".into(),
        format!("contract ~~ '{}%', topic1 like '%{}%'", &EDGE[..8], &upper[2..]),
        format!("contract = '{EDGE}'::text, contract <> '{ALICE}', contract in ('{EDGE}', null), data = '0x00'"),
        "contract = 'none', contract < '0x1', contract > '0x00', topic1 in ('0x', 'a'), data >= '0x0000f'".into(),
        "topic1 < topic2, topic1 is distinct from topic3, data > topic1, contract <> data".into(),
        "coalesce(topic3, contract), greatest(contract, topic1), nullif(contract, data), topic3 is null".into(),
        "case contract when 'a' then topic1 else contract end, contract || data, contract between '0' and '1'".into(),
        "min(contract), max(data), count(distinct topic1), max(md5(contract)), sum(octet_length(topic2))".into(),
    ];
    for results in expressions {
        let sent = as_text(&cluster, &format!("select {results} {rows}")).await;
        let computed = cluster.rows(&format!("select {results} from (select {texts} {rows}) texts")).await;
        assert_eq!(sent, Ok(computed), "{results}");
    }
    let grouped = format!("select md5(contract), count(*) {rows} and octet_length(contract) = 42 group by 1");
    let expected = cluster.rows(&format!("select md5('{EDGE}'), {}", edge_amounts().len())).await;
    assert_eq!(as_text(&cluster, &grouped).await, Ok(expected));
}

#[tokio::test]
async fn for_postgres_fdw_a_comparison_that_would_silently_match_nothing_is_refused() {
    let (cluster, upper) = (Cluster::new().await, ALICE.to_uppercase().replace('X', "x"));
    for (condition, advice) in [
        (format!("contract = '{upper}'"), "lower case"),
        (format!("contract <> '{upper}'::text"), "lower case"),
        (format!("contract = any('{{{BOB},{upper}}}'::text[])"), "lower case"),
        ("contract = topic1".into(), "right(topic, 40)"),
    ] {
        let refusal = as_text(&cluster, &format!("select 1 from events where {condition}")).await.unwrap_err();
        assert!(refusal.to_string().contains(advice), "{condition}: {refusal}");
    }
}

/// To PostgreSQL these are `bytea`, and no text.
#[tokio::test]
async fn for_postgres_fdw_computed_bytes_are_read_as_bytes_or_refused() {
    let (cluster, bytes) = (Cluster::new().await, "decode(substr(contract, 3), 'hex')");
    let of_events = |results: &str| format!("select {results} from events where block = 30 order by 1");
    let read = |it: &str| format!("md5({it}), octet_length({it}), encode(sha256({it}), 'hex'), {it} > '\\x80'::bytea");
    let expected = cluster.rows(&of_events(&read("contract::bytea"))).await;
    assert_eq!(as_text(&cluster, &of_events(&read(bytes))).await, Ok(expected));
    for result in [format!("length({bytes})"), format!("{bytes} || {bytes} is null"), bytes.into()] {
        let refusal = as_text(&cluster, &of_events(&result)).await.unwrap_err();
        assert!(refusal.to_string().contains("encode("), "{result}: {refusal}");
    }
}

#[tokio::test]
async fn for_postgres_fdw_an_address_is_still_looked_up() {
    let cluster = Cluster::new().await;
    for rows in [
        format!("transfers where sender = '{ALICE}'::text"),
        format!("transfers where token = any('{{{EDGE},{BOB}}}'::text[])"),
        "transfers join funds on wallet = sender".into(),
    ] {
        let sql = format!("explain select sender, amount from {rows}");
        assert_eq!(as_text(&cluster, &sql).await, Ok(cluster.rows(&sql).await), "{rows}");
    }
}

#[tokio::test]
async fn for_postgres_fdw_an_array_that_it_could_not_read_is_refused() {
    let cluster = Cluster::new().await;
    let of_funds = async |result| as_text(&cluster, &format!("select {result} from funds")).await;
    assert!(of_funds("array_agg(wallet order by wallet)").await.unwrap_err().to_string().contains("OFFSET 0"));
    assert_eq!(of_funds("cardinality(array_agg(wallet order by wallet))").await, Ok(serde_json::json!([[2]])));
}
