//! HTTP and HTTPS to one URL.

use crate::Error;
use flate2::write::GzDecoder;
use parking_lot::Mutex;
use reqwest::header::{ACCEPT_ENCODING, CONTENT_ENCODING, DATE, RETRY_AFTER};
use reqwest::{Certificate, Client, ClientBuilder, RequestBuilder, Response, Url, redirect};
use std::collections::HashMap;
use std::io::Write;
use std::net::IpAddr;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};
use tokio::runtime;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

/// The largest reply. A block with more receipts is fetched in parts. One transaction of 60 million gas has at most 70 MB.
pub(crate) const MOST_BYTES: usize = 256 << 20;
/// Only so many of an endpoint's replies may be larger than this at once, so that endless ones cannot fill a node.
const LARGE_REPLIES: usize = 2;
const LARGE_BYTES: usize = 16 << 20;
/// It cannot grow to more than 8 MiB.
const GZIP_PIECE_BYTES: usize = 8 << 10;

/// A reply that brings less in the time allowed for silence counts as silent. A gateway may send spaces for ever.
const LEAST_BYTES: usize = 1 << 10;

/// A time-out that is noticed this late shows that the node was paused or starved, and says nothing of the endpoint.
const LATE_TIMER: Duration = Duration::from_millis(200);

/// The longest that an endpoint can ask to be left alone.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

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

/// The pause that a reply asks for. A date counts by the sender's own clock, if the reply shows that.
pub fn retry_after(response: &Response) -> Option<Duration> {
    let text = |name| response.headers().get(name)?.to_str().ok();
    let date = |name| httpdate::parse_http_date(text(name)?).ok();
    let until_date = || date(RETRY_AFTER)?.duration_since(date(DATE).unwrap_or_else(SystemTime::now)).ok();
    Some(text(RETRY_AFTER)?.parse().ok().map(Duration::from_secs).or_else(until_date)?.min(LONGEST_PAUSE))
}

pub struct Http {
    url: Url,
    builder: fn() -> ClientBuilder,
    /// One for each runtime that asks, so that a reply is read by the thread that uses it.
    clients: Mutex<HashMap<runtime::Id, Client>>,
    large_replies: Semaphore,
}

impl From<Url> for Http {
    fn from(url: Url) -> Self {
        Self::new(url, Client::builder)
    }
}

impl Http {
    pub fn new(url: Url, builder: fn() -> ClientBuilder) -> Self {
        Self { url, builder, clients: Mutex::default(), large_replies: Semaphore::new(LARGE_REPLIES) }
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

    pub(crate) async fn send(&self, mut request: RequestBuilder, silence: Duration) -> Result<Response, Error> {
        if !is_loopback(&self.url) {
            request = request.header(ACCEPT_ENCODING, "gzip");
        }
        within(silence, request.send()).await?.map_err(|error| {
            if !error.is_connect() {
                return Error::CutShort;
            }
            // The TLS library's error is wrapped in ones that do not give it as their source.
            let is_untrusted = format!("{:?}", error.without_url()).contains("InvalidCertificate");
            if is_untrusted { Error::Untrusted } else { Error::Unreachable }
        })
    }

    pub(crate) async fn read(&self, mut response: Response, silence: Duration) -> Result<String, Error> {
        if response.content_length().is_some_and(|bytes| bytes > MOST_BYTES as u64) {
            return Err(Error::TooLarge);
        }
        let is_gzip = response.headers().get(CONTENT_ENCODING).is_some_and(|it| it == "gzip");
        let (mut gzip, mut permit) = (is_gzip.then(|| GzDecoder::new(Vec::new())), None);
        let mut body = Vec::with_capacity(response.content_length().unwrap_or(0).min(LARGE_BYTES as u64) as usize);
        let (mut since, mut brought) = (Instant::now(), 0);
        while let Some(more) =
            within(silence.saturating_sub(since.elapsed()), response.chunk()).await?.or(Err(Error::CutShort))?
        {
            for piece in more.chunks(if is_gzip { GZIP_PIECE_BYTES } else { usize::MAX }) {
                if let Some(gzip) = &mut gzip {
                    gzip.write_all(piece).and_then(|()| gzip.flush()).or(Err(Error::Malformed))?;
                    body.append(gzip.get_mut());
                } else {
                    body.extend_from_slice(piece);
                }
                if body.len() > MOST_BYTES {
                    return Err(Error::TooLarge);
                } else if body.len() > LARGE_BYTES && permit.is_none() {
                    permit = Some(within(silence, self.large_replies.acquire()).await?);
                }
            }
            brought += more.len();
            if brought >= LEAST_BYTES {
                (since, brought) = (Instant::now(), 0);
            }
        }
        String::from_utf8(body).or(Err(Error::Malformed))
    }
}

/// Waits for the endpoint, and waits again if this thread was not running to hear it.
async fn within<T>(silence: Duration, waiting: impl Future<Output = T>) -> Result<T, Error> {
    let mut waiting = std::pin::pin!(waiting);
    loop {
        let began = Instant::now();
        let result = timeout(silence, &mut waiting).await;
        if result.is_ok() || began.elapsed() < silence + LATE_TIMER {
            return result.or(Err(Error::Silent));
        }
    }
}
