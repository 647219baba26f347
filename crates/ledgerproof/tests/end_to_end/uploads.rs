//! Requests that are slow to arrive, or too large.

use crate::operations::{assert_refused, cli, text};
use crate::world::{SMALL_CHAIN, World};
use anyhow::{Context, Result};
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

const MIB: usize = 1 << 20;

/// A request to the first node, of which only the head has been sent.
pub struct Begun(pub BufReader<TcpStream>);

impl Begun {
    pub async fn new(world: &World, call: &str, token: &str, headers: &str) -> Result<Self> {
        let host = world.client().url().trim_start_matches("http://");
        let mut stream = BufReader::new(TcpStream::connect(host).await?);
        let head = format!("{call} HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {token}\r\n{headers}\r\n\r\n");
        stream.write_all(head.as_bytes()).await?;
        Ok(Self(stream))
    }

    /// Reads the next reply.
    pub async fn status(&mut self) -> Result<u16> {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") && self.0.read_line(&mut head).await? > 0 {}
        Ok(head.split(' ').nth(1).context("no reply came")?.parse()?)
    }

    /// Sends a whole body before it reads anything, as simple clients do.
    async fn finish(mut self, body: impl AsyncReadExt + Unpin) -> Result<u16> {
        tokio::io::copy_buf(&mut BufReader::with_capacity(MIB, body), &mut self.0).await?;
        self.status().await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_that_is_revoked_during_an_upload_changes_nothing() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (admin, rights) = (&world.cluster.manifest, r#"{"role": "admin"}"#);
    let added = cli(admin, &["users", "add", "leaver", "--role", "admin"]).await?;
    let headers = format!("Content-Length: {}\r\nExpect: 100-continue", rights.len());
    let token = added["token"].as_str().context("a token")?;
    let mut request = Begun::new(&world, "PUT /v1/users/heir", token, &headers).await?;
    assert_eq!(request.status().await?, 100);
    cli(admin, &["users", "remove", "leaver"]).await?;
    assert_eq!(request.finish(rights.as_bytes()).await?, 401);
    assert_eq!(cli(admin, &["users", "list"]).await?["users"].as_array().map(Vec::len), Some(1));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_question_whose_user_loses_a_fund_is_to_be_asked_again_and_the_token_is_not_refused() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let admin = &world.cluster.manifest;
    let added = cli(admin, &["users", "add", "ann"]).await?;
    let token = added["token"].as_str().context("a token")?;
    for (change, status) in [
        (&["users", "set", "ann", "--fund", "oak", "--allow-unregistered"][..], 503),
        (&["users", "remove", "ann"], 401),
    ] {
        // The node then knows of the user's present rights.
        while Begun::new(&world, "GET /v1/me", token, "Accept: */*").await?.status().await? == 503 {}
        let headers = "Content-Length: 9\r\nExpect: 100-continue";
        let mut question = Begun::new(&world, "POST /v1/reconcile", token, headers).await?;
        assert_eq!(question.status().await?, 100);
        cli(admin, change).await?;
        assert_eq!(question.status().await?, status);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn oversized_input_gets_a_short_refusal_that_names_the_limit() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (admin, client, bytes) = (&world.cluster.manifest, world.client(), 200 * MIB as u64);
    let declared = format!("Content-Length: {bytes}");
    for (token, status) in [(admin.token.as_str(), 413), ("unknown", 401)] {
        let request = Begun::new(&world, "POST /v1/tokens", token, &declared).await?;
        assert_eq!(request.finish(tokio::io::repeat(b'a').take(bytes)).await?, status);
    }
    for (token, status) in [(admin.token.as_str(), 413), ("unknown", 401)] {
        for call in ["POST /v1/reconcile", "POST /v1/certificate", "POST /v1/funds"] {
            let mut books = Begun::new(&world, call, token, &format!("Content-Length: {}", 1025 * MIB)).await?;
            assert_eq!(books.status().await?, status);
        }
    }
    assert_eq!(Begun::new(&world, "POST /v1/sql", &admin.token, &declared).await?.status().await?, 413);

    let reply = client.post("/v1/sql", &json!({"sql": "SELECT 1", "at": "é".repeat(MIB)})).await?;
    assert_eq!(reply.error_code(), "invalid");
    assert!(reply.body.to_string().len() < 20_000, "the refusal repeats the input");

    let event = format!(r#"[{{"type": "event", "name": "{}", "inputs": []}}]"#, "n".repeat(MIB));
    let abi = world.turn.site.write("abi.json", &event)?;
    assert_refused(cli(admin, &["abi", "add", text(&abi)]).await, "1 MiB [limit]");
    let books = world.turn.site.dir.join("books.csv");
    std::fs::File::create(&books)?.set_len(1025 * MIB as u64)?;
    for command in [&["reconcile"][..], &["funds", "import"]] {
        assert_refused(cli(admin, &[command, &[text(&books)]].concat()).await, "books.csv is too large");
    }
    std::fs::File::create(&books)?.set_len(bytes)?;
    for command in [&["tokens", "import"][..], &["sql", "SELECT 1", "--books"]] {
        assert_refused(cli(admin, &[command, &[text(&books)]].concat()).await, "books.csv is too large");
    }
    let error = cli(admin, &["holdings", &"a".repeat(70_000)]).await.expect_err("it fits in no URL").to_string();
    assert!(error.ends_with("over 64 KiB, or the token has a control character\n"));
    Ok(())
}
