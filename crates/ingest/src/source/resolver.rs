//! Has an HTTP client look names up as calls between nodes do, so that a slow name server holds up no connection.

use reqwest::{Url, dns};
use std::{io, net::SocketAddr};

pub struct Resolver;

impl Resolver {
    /// Waits until the host of `url` is known or its look-up has failed, so that a request's time limit need not cover that.
    pub async fn prepare(url: &Url) {
        if let Some(host) = url.domain() {
            look_up(host).await.ok();
        }
    }
}

impl dns::Resolve for Resolver {
    fn resolve(&self, host: dns::Name) -> dns::Resolving {
        Box::pin(async move { Ok(Box::new(look_up(host.as_str()).await?.into_iter()) as dns::Addrs) })
    }
}

/// The client puts in its URL's port.
async fn look_up(host: &str) -> io::Result<Vec<SocketAddr>> {
    net::look_up(&format!("{host}:0")).await
}
