//! An endpoint that is given by name.

#![cfg(all(target_os = "linux", target_env = "gnu"))]

#[path = "../../../net/tests/name_server/mod.rs"]
mod name_server;

use corvid::wire::Request;
use futures::StreamExt;
use ingest::{Endpoint, HttpEndpoint, SourceError};
use std::time::{Duration, Instant};
use store::Priority;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

#[tokio::test]
async fn an_endpoint_is_reached_although_its_name_takes_longer_to_look_up_than_it_may_be_silent() {
    let (listener, address) = net::testing::listener().await;
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            _ = socket.read(&mut [0; 1024]).await;
            _ = socket.write_all(b"HTTP/1.1 418 Teapot\r\nconnection: close\r\n\r\n").await;
        }
    });
    let url = format!("http://{}", address.replace("127.0.0.1", "slow.test"));
    let (endpoint, started) = (HttpEndpoint::new(&url.parse().unwrap(), None), Instant::now());
    // Each on a new connection.
    for _ in 0..10 {
        let ask = async || endpoint.request(Request::ChainId, Priority::Tip).next().await;
        while !matches!(ask().await, Some(Err(SourceError::Status(418)))) {
            assert!(started.elapsed() < Duration::from_secs(60), "no request gets through");
        }
    }
}
