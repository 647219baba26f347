//! The protocol's messages, written and read without a driver.

use anyhow::{Context, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::Config;

fn framed(tag: &[u8], body: &[u8]) -> Vec<u8> {
    [tag, &(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

/// Sends `bytes` without a driver, and returns all that comes back until the server hangs up.
pub async fn exchange(config: &Config, bytes: &[u8]) -> Result<Vec<u8>> {
    let (mut socket, mut reply) = (TcpStream::connect(("127.0.0.1", config.get_ports()[0])).await?, Vec::new());
    socket.write_all(bytes).await?;
    socket.read_to_end(&mut reply).await?;
    Ok(reply)
}

/// The same, after signing in.
pub async fn send_raw(config: &Config, bytes: &[u8]) -> Result<Vec<u8>> {
    let password = [config.get_password().context("a password")?, b"\0"].concat();
    exchange(config, &[&framed(b"", b"\0\x03\0\0user\0admin\0\0")[..], &framed(b"p", &password), bytes].concat()).await
}

/// The same, for whole messages that each start with their type.
pub async fn send_messages(config: &Config, messages: &[impl AsRef<[u8]>]) -> Result<Vec<u8>> {
    let frames =
        messages.iter().map(AsRef::as_ref).chain([&b"X"[..]]).flat_map(|message| framed(&message[..1], &message[1..]));
    send_raw(config, &frames.collect::<Vec<_>>()).await
}

/// What a run of messages gives: each row's one cell, `more` where it is suspended, and each SQLSTATE.
pub async fn transcript(config: &Config, messages: &[Vec<u8>]) -> Result<String> {
    let mut reply = send_messages(config, messages).await?;
    let mut words = Vec::new();
    while let [tag, a, b, c, d, ..] = reply[..] {
        let message: Vec<_> = reply.drain(..=u32::from_be_bytes([a, b, c, d]) as usize).collect();
        let body = String::from_utf8_lossy(&message[5..]);
        match tag {
            b'D' => words.push(body[6..].to_owned()),
            b's' => words.push("more".into()),
            b'E' => words.extend(body.split('\0').filter_map(|field| field.strip_prefix('C')).map(String::from)),
            _ => {}
        }
    }
    Ok(words.join(" "))
}

pub fn query(sql: &str) -> Vec<u8> {
    format!("Q{sql}\0").into()
}

pub fn parse(name: &str, sql: &str) -> Vec<u8> {
    format!("P{name}\0{sql}\0\0\0").into()
}

/// Values and results are text.
pub fn bind(portal: &str, statement: &str, values: &[&str]) -> Vec<u8> {
    let mut message = format!("B{portal}\0{statement}\0\0\0").into_bytes();
    message.extend((values.len() as u16).to_be_bytes());
    for value in values {
        message.extend([&(value.len() as u32).to_be_bytes(), value.as_bytes()].concat());
    }
    [message, vec![0, 0]].concat()
}

pub fn execute(portal: &str, max_rows: u32) -> Vec<u8> {
    [format!("E{portal}\0").as_bytes(), &max_rows.to_be_bytes()].concat()
}
