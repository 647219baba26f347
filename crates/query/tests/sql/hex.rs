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

/// `postgres_fdw` imports the column as `text`, and leaves such a condition to this side.
#[tokio::test]
#[should_panic(expected = "an address is not measured as its text")]
async fn known_issue_an_address_that_clients_get_as_text_is_measured_as_bytes() {
    let sql = "select count(*) from transfers where octet_length(sender) <> octet_length(sender::text)";
    assert_eq!(
        joined(Cluster::new().await.rows(sql).await[0].as_array().unwrap(), ""),
        "0",
        "an address is not measured as its text"
    );
}
