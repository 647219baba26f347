//! What programs that follow OpenAPI or HTTP/2 may count on.

use crate::exhaustion::TINY_CHAIN;
use crate::world::{THREE_NODES, World};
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
