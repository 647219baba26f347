//! What programs that follow OpenAPI or HTTP/2 may count on.

use crate::exhaustion::TINY_CHAIN;
use crate::world::{SMALL_CHAIN, THREE_NODES, World};
use anyhow::{Result, ensure};
use harness::wait::until;
use serde_json::Value;
use std::collections::BTreeSet;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// One running node, and its OpenAPI document.
async fn described() -> Result<(World, Value)> {
    let world = World::new(TINY_CHAIN, THREE_NODES).await?;
    world.cluster.nodes[0].process.start()?;
    let document = until("the document", || async { world.client().get("/openapi.json", &[]).await?.ok() }).await?;
    Ok((world, document))
}

fn members(object: &Value) -> impl Iterator<Item = (&String, &Value)> {
    object.as_object().into_iter().flatten()
}

fn operations(document: &Value) -> Vec<&Value> {
    let all: Vec<_> = members(&document["paths"]).flat_map(|(_, path)| members(path)).map(|(_, it)| it).collect();
    assert!(all.len() > 10, "the document lists the operations");
    all
}

#[tokio::test(flavor = "multi_thread")]
async fn the_openapi_document_uses_each_operation_id_once() {
    let (document, mut seen) = (described().await.unwrap().1, BTreeSet::new());
    let ids = operations(&document).into_iter().map(|operation| operation["operationId"].as_str().unwrap());
    assert_eq!(Vec::from_iter(ids.filter(|&id| !seen.insert(id))), [""; 0], "each operation has an ID of its own");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_openapi_document_describes_every_response() {
    let document = described().await.unwrap().1;
    let responses = operations(&document).into_iter().flat_map(|operation| members(&operation["responses"]));
    let bare = responses.filter(|(_, response)| response.get("description").or(response.get("$ref")).is_none());
    assert_eq!(bare.count(), 0, "OpenAPI requires a description of each response");
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_take_the_parameters_and_send_the_content_types_that_are_described() -> Result<()> {
    let (world, http) = (World::certified(SMALL_CHAIN).await?, reqwest::Client::builder().no_proxy().build()?);
    let (document, fund) =
        (world.client().get("/openapi.json", &[]).await?.ok()?, world.chain.funds()?.names().remove(0));
    let call = |method: &str, path: &str, query: &str, body: String| {
        let url = format!("{}{path}?{query}", world.client().url());
        let request = http.request(method.to_uppercase().parse().unwrap(), url);
        request.bearer_auth(&world.cluster.manifest.token).body(body).send()
    };
    let (mut wrong, wallet) = (Vec::new(), format!("0x{:040}", 1));
    let values = [
        ("wallet", &*wallet),
        ("after", "1"),
        ("token", &wallet),
        ("cursor", "x"),
        ("limit", "1"),
        ("kind", "holdings"),
        ("unit", "base"),
    ];
    for (path, methods) in members(&document["paths"]) {
        for (method, operation) in members(methods) {
            let listed = Vec::from_iter(operation["parameters"].as_array().into_iter().flatten().map(|it| &it["name"]));
            let is_listed = |name: &str| listed.iter().any(|listed| *listed == name);
            for (name, value) in values.iter().filter(|_| is_listed("funds_version") || is_listed("sheet")) {
                let reply = call(method, path, &format!("{name}={value}"), String::new()).await?.text().await?;
                if is_listed(name) == ["does not take", "unknown field"].iter().any(|words| reply.contains(words)) {
                    wrong.push(format!("{method} {path}?{name}: {reply:.200}"));
                }
            }
        }
    }
    let (of_fund, page) = (format!("fund={fund}"), format!("fund={fund}&format=html"));
    let sql = |format| ("post", "/v1/sql", "", serde_json::json!({"sql": "select 1", "format": format}).to_string());
    let gets = [
        ("/v1/console/movements.csv", &*of_fund),
        ("/v1/console/wallets.csv", &of_fund),
        ("/v1/certificate", &of_fund),
        ("/v1/certificate", &page),
        ("/metrics", ""),
    ];
    let gets = gets.map(|(path, query)| ("get", path, query, String::new()));
    for (method, path, query, body) in ["json", "csv", "parquet"].map(sql).into_iter().chain(gets) {
        let attempt = || async { Ok(call(method, path, query, body.clone()).await?.error_for_status()?) };
        let reply = until("an answer", attempt).await?;
        let sent = reply.headers()["content-type"].to_str()?.split(';').next().unwrap_or_default();
        if document["paths"][path][method]["responses"]["200"]["content"].get(sent).is_none() {
            wrong.push(format!("{path} sends {sent}"));
        }
    }
    assert_eq!(wrong, [""; 0]);
    Ok(())
}

/// Whether a GET of `path` over HTTP/2 gets the status 200.
async fn is_ok_over_http_2(world: &World, path: &str) -> Result<bool> {
    const HEADERS: u8 = 1;
    const SETTINGS: u8 = 4;
    const CONTINUATION: u8 = 9;
    const END_STREAM: u8 = 1;
    const END_HEADERS: u8 = 4;
    let frame = |kind: u8, flags: u8, stream: u8, payload: &[u8]| {
        [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags, 0, 0, 0, stream], payload].concat()
    };
    // In HPACK: GET, http, a host, and a path whose length is 127 and three more groups of seven bits.
    let rest = path.len() - 127;
    let length = [127, rest as u8 | 128, (rest >> 7) as u8 | 128, (rest >> 14) as u8];
    let fields = [&b"\x82\x86\x01\x09localhost\x04"[..], &length, path.as_bytes()].concat();
    let (first, second) = fields.split_at(fields.len() / 2);
    let request = [
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(),
        frame(SETTINGS, 0, 0, &[]),
        frame(HEADERS, END_STREAM, 1, first),
        frame(CONTINUATION, END_HEADERS, 1, second),
    ];
    let mut socket = TcpStream::connect(world.client().url().trim_start_matches("http://")).await?;
    socket.write_all(&request.concat()).await?;
    loop {
        let mut head = [0; 9];
        socket.read_exact(&mut head).await?;
        let mut payload = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
        socket.read_exact(&mut payload).await?;
        if head[3] == HEADERS {
            ensure!(!payload.is_empty(), "the reply has no status");
            // The eighth field of HPACK's static table.
            return Ok(payload[0] == 0x88);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn http_2_takes_a_url_that_http_1_takes() {
    let (world, padded) = (described().await.unwrap().0, |bytes| format!("/healthz?{}", "&".repeat(bytes)));
    assert_eq!(world.client().get(&padded(20_000), &[]).await.unwrap().status, 200);
    assert!(is_ok_over_http_2(&world, &padded(10_000)).await.unwrap());
    assert!(is_ok_over_http_2(&world, &padded(20_000)).await.unwrap(), "a URL may have 64 KiB");
}
