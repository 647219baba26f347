//! What one analyst can do, within every stated limit, to take a node from the others.

use super::{Options, keep_asking, questions};
use crate::cluster::{Cluster, ManifestNode};
use crate::load::Kind;
use crate::oracle::Oracle;
use anyhow::{Context, Result, ensure};
use serde_json::json;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

/// Far more rows than any buffer holds.
const MANY_ROWS: &str = "select * from events, generate_series(1, 1000) where block % 7 <> 0";

/// The pattern reads the rest of a long text for each of its matches.
const SLOW_SCAN: &str =
    "select max(length(regexp_replace(lpad(block::text, 4000, '1'), '.*[^0-9]|[0-9]', '', 'g'))) from events";

/// HTTP's statuses and the classes of SQLSTATE that refuse a request whatever the load.
const MISTAKES: [&str; 7] = ["HTTP/1.1 400", "HTTP/1.1 401", "HTTP/1.1 403", "HTTP/1.1 404", "\0C0A", "\0C28", "\0C42"];

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Hog {
    UnreadExports,
    IdleCursors,
    SlowScans,
    ManyWindows,
    NestedConditions,
    UnreadJson,
    WalletConnections,
    PostgresConnections,
    IdleStrangers,
}

/// Dropping it hangs up.
#[derive(Default)]
pub(super) struct Held {
    sockets: Vec<TcpStream>,
    tasks: JoinSet<()>,
}

impl Held {
    /// Fails if a request was refused as mistaken or unauthorized, since it then took nothing from anybody.
    pub(super) fn hang_up(self) -> Result<()> {
        for socket in &self.sockets {
            let mut reply = [0; 2048];
            let length = socket.try_read(&mut reply).unwrap_or(0);
            let reply = String::from_utf8_lossy(&reply[..length]);
            ensure!(!MISTAKES.iter().any(|mark| reply.contains(mark)), "the hog's own request was refused: {reply}");
        }
        Ok(())
    }
}

impl Hog {
    pub(super) async fn start(
        self,
        options: &Options,
        cluster: &Cluster,
        token: &str,
        oracle: &Oracle,
    ) -> Result<Held> {
        let (node, mut held) = (&cluster.manifest.nodes[0], Held::default());
        let post = |sql: &str, format: &str| {
            let body = json!({"sql": sql, "format": format, "so_far": true}).to_string();
            let head = format!("POST /v1/sql HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}");
            vec![(&node.http, format!("{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len()).into_bytes())]
        };
        let (count, openings) = match self {
            Self::UnreadExports => (8, post(MANY_ROWS, "csv")),
            Self::IdleCursors => {
                let declare = format!("set so_far = on; begin; declare c cursor for {MANY_ROWS}; fetch 1 from c");
                (8, vec![(&node.pg, postgres_session("hog", token, &declare))])
            }
            Self::SlowScans => (8, post(SLOW_SCAN, "json")),
            Self::ManyWindows => {
                let windows: Vec<_> = (0..900).map(|nth| format!("rank() over (order by block + {nth})")).collect();
                (16, post(&format!("select {} from blocks", windows.join(", ")), "json"))
            }
            Self::NestedConditions => {
                let nest =
                    |all, nth: usize| format!("({all}) {} cast(block::text as int) > {nth}", ["and", "or"][nth % 2]);
                let condition = (0..24).fold("cast(tx_count::text as int) > 0".into(), nest);
                (8, post(&format!("select count(*) from blocks where block < 10 and ({condition})"), "json"))
            }
            Self::UnreadJson => {
                let sql =
                    format!("select lpad(value::text, 995) from generate_series(1, {}) value", options.json_mb * 1000);
                (50, post(&sql, "json"))
            }
            Self::WalletConnections => {
                let (client, count) = (cluster.clients[0].with_token(token), options.connections);
                let questions = questions(oracle, Kind::Wallet);
                ensure!(!questions.is_empty(), "the oracle has no wallets to ask about");
                held.tasks.spawn(async move { drop(keep_asking(&[client], count, &questions, f64::INFINITY).await) });
                (0, Vec::new())
            }
            Self::PostgresConnections => {
                (options.connections.min(1500), vec![(&node.pg, postgres_session("hog", token, "select 1"))])
            }
            Self::IdleStrangers => (options.connections, vec![(&node.http, Vec::new()), (&node.pg, Vec::new())]),
        };
        for (url, bytes) in std::iter::repeat_n(&openings, count).flatten() {
            let mut socket = connect(url).await?;
            socket.write_all(bytes).await?;
            held.sockets.push(socket);
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
        Ok(held)
    }
}

async fn connect(url: &str) -> Result<TcpStream> {
    let url = reqwest::Url::parse(url)?;
    let connected = TcpStream::connect((url.host_str().context("no host")?, url.port().context("no port")?));
    Ok(tokio::time::timeout(Duration::from_secs(10), connected).await??)
}

/// What a client sends to sign in and ask one query.
fn postgres_session(user: &str, token: &str, sql: &str) -> Vec<u8> {
    let message = |tag: &[u8], body: String| [tag, &(body.len() as u32 + 4).to_be_bytes(), body.as_bytes()].concat();
    let startup = message(b"", format!("\0\x03\0\0user\0{user}\0\0"));
    [startup, message(b"p", format!("{token}\0")), message(b"Q", format!("{sql}\0"))].concat()
}

/// Fails unless the admin can sign in over the PostgreSQL protocol and get a row.
pub async fn select_one(node: &ManifestNode, token: &str) -> Result<()> {
    let asked = async {
        let mut socket = connect(&node.pg).await?;
        socket.write_all(&postgres_session("admin", token, "select 1")).await?;
        loop {
            let (tag, length) = (socket.read_u8().await?, socket.read_u32().await?);
            let mut body = vec![0; length.saturating_sub(4) as usize];
            socket.read_exact(&mut body).await?;
            ensure!(tag != b'E', "over PostgreSQL's protocol: {}", String::from_utf8_lossy(&body).replace('\0', " "));
            if tag == b'D' {
                ensure!(body == b"\0\x01\0\0\0\x011", "select 1 gave {body:?}");
                return Ok(());
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(60), asked).await.context("select 1 got no answer")?
}
