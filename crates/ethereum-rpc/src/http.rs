//! HTTP and HTTPS to one URL.

use crate::Error;
use parking_lot::Mutex;
use reqwest::{Certificate, Client, ClientBuilder, RequestBuilder, Response, Url, redirect};
use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::LazyLock;
use std::time::Duration;
use tokio::runtime;
use tokio::time::timeout;

/// The largest reply. Sixty million gas buys 160,000 logs, which take about 70 MB.
const MOST_BYTES: usize = 256 << 20;

/// The system's, or those that `SSL_CERT_FILE` or `SSL_CERT_DIR` names.
static AUTHORITIES: LazyLock<Vec<Certificate>> = LazyLock::new(|| {
    let found = rustls_native_certs::load_native_certs().certs;
    let is_usable = |der: &&_| rustls::RootCertStore::empty().add(Clone::clone(*der)).is_ok();
    found.iter().filter(is_usable).filter_map(|der| Certificate::from_der(der).ok()).collect()
});

/// All that may be shown of a URL. The rest may hold a secret.
pub fn origin(url: &Url) -> String {
    url.origin().ascii_serialization()
}

/// Whether an endpoint is on this machine.
pub fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default();
    host == "localhost" || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

pub struct Http {
    url: Url,
    builder: fn() -> ClientBuilder,
    /// One for each runtime that asks, so that a reply is read by the thread that uses it.
    clients: Mutex<HashMap<runtime::Id, Client>>,
}

impl From<Url> for Http {
    fn from(url: Url) -> Self {
        Self::new(url, Client::builder)
    }
}

impl Http {
    pub fn new(url: Url, builder: fn() -> ClientBuilder) -> Self {
        Self { url, builder, clients: Mutex::default() }
    }

    pub fn url(&self) -> &Url {
        &self.url
    }

    /// It uses no proxy and follows no redirect.
    pub fn client(&self) -> Client {
        let build = || {
            let authorities = if self.url.scheme() == "https" { &AUTHORITIES[..] } else { &[] };
            let builder = authorities.iter().cloned().fold((self.builder)(), ClientBuilder::add_root_certificate);
            builder.no_proxy().redirect(redirect::Policy::none()).build().expect("the settings are valid")
        };
        self.clients.lock().entry(runtime::Handle::current().id()).or_insert_with(build).clone()
    }
}

pub(crate) async fn send(request: RequestBuilder, silence: Duration) -> Result<Response, Error> {
    timeout(silence, request.send()).await.or(Err(Error::Silent))?.map_err(|error| {
        // The TLS library's error is wrapped in ones that do not give it as their source.
        if format!("{:?}", error.without_url()).contains("InvalidCertificate") {
            Error::Untrusted
        } else {
            Error::Unreachable
        }
    })
}

pub(crate) async fn read(mut response: Response, silence: Duration) -> Result<String, Error> {
    let mut body = Vec::with_capacity(response.content_length().unwrap_or(0).min(MOST_BYTES as u64 / 16) as usize);
    while let Some(more) = timeout(silence, response.chunk()).await.or(Err(Error::Silent))?.or(Err(Error::CutShort))? {
        if body.len() + more.len() > MOST_BYTES {
            return Err(Error::Malformed);
        }
        body.extend_from_slice(&more);
    }
    String::from_utf8(body).or(Err(Error::Malformed))
}
