//! Carries the library's requests. It adds what that lacks: the bucket's time, and the progress of a long write.

use super::clock::BucketClock;
use async_trait::async_trait;
use futures::TryStreamExt;
use http_body_util::BodyExt;
use net::Progress;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody, HttpService,
    SpawnService, SpawnedReqwestConnector,
};
use object_store::{ClientConfigKey as Setting, ClientOptions};
use reqwest::{Certificate, NoProxy, Proxy};
use std::sync::Arc;
use tokio::runtime::Handle;
use tokio::sync::OnceCell;

/// Its connections run on `runtime`.
#[derive(Debug)]
pub(super) struct Connector {
    pub runtime: Handle,
    pub clock: Arc<BucketClock>,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let metered = Metered { options: options.clone().into(), client: Arc::default() };
        Ok(HttpClient::new(Transport {
            usual: SpawnedReqwestConnector::new(self.runtime.clone()).connect(options)?,
            metered: HttpClient::new(SpawnService::new(metered, self.runtime.clone())),
            clock: self.clock.clone(),
        }))
    }
}

#[derive(Debug)]
struct Transport {
    usual: HttpClient,
    /// For the requests that have a [`Progress`] among their extensions.
    metered: HttpClient,
    clock: Arc<BucketClock>,
}

#[async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let client = if request.extensions().get::<Progress>().is_some() { &self.metered } else { &self.usual };
        let send = async |mut request| {
            let correction = self.clock.correct(&mut request).await;
            client.execute(request).await.map(|reply| (reply, correction))
        };
        let (reply, correction) = send(request.clone()).await?;
        Ok(if self.clock.learns_from(&reply, correction) { send(request).await?.0 } else { reply })
    }
}

/// The library's own client takes no body that can be watched.
#[derive(Clone, Debug)]
struct Metered {
    options: Arc<ClientOptions>,
    client: Arc<OnceCell<reqwest::Client>>,
}

#[async_trait]
impl HttpService for Metered {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        // It reads the machine's certificates.
        let (options, gone) = (self.options.clone(), |error| HttpError::new(HttpErrorKind::Unknown, error));
        let build = async || tokio::task::spawn_blocking(move || client(&options)).await.map_err(gone)?.map_err(broken);
        let client = self.client.get_or_try_init(build).await?;
        let progress = request.extensions().get::<Progress>().cloned().unwrap_or_default();
        let request = request.map(|body| {
            reqwest::Body::wrap_stream(body.into_data_stream().inspect_ok(move |piece| progress.advance(piece.len())))
        });
        let reply = client.execute(request.try_into().map_err(broken)?).await.map_err(broken)?;
        Ok(http::Response::from(reply).map(|body| HttpResponseBody::new(body.map_err(broken))))
    }
}

/// One that reaches the bucket by the same way as the library's, and trusts the same certificates.
fn client(options: &ClientOptions) -> reqwest::Result<reqwest::Client> {
    let value = |setting| options.get_config_value(&setting);
    let is_on =
        |setting| value(setting).is_some_and(|it| ["1", "true", "on", "yes", "y"].contains(&&*it.to_lowercase()));
    let mut client = reqwest::Client::builder()
        .http1_only()
        .user_agent(value(Setting::UserAgent).unwrap_or("ledgerproof".into()))
        .https_only(!is_on(Setting::AllowHttp))
        .danger_accept_invalid_certs(is_on(Setting::AllowInvalidCertificates));
    if let Some(url) = value(Setting::ProxyUrl) {
        let excluded = value(Setting::ProxyExcludes).and_then(|hosts| NoProxy::from_string(&hosts));
        let authority = value(Setting::ProxyCaCertificate).map(|pem| Certificate::from_pem(pem.as_bytes()));
        client = client.proxy(Proxy::all(url)?.no_proxy(excluded)).tls_certs_merge(authority.transpose()?);
    }
    client.build()
}

fn broken(error: reqwest::Error) -> HttpError {
    let kind = if error.is_connect() { HttpErrorKind::Connect } else { HttpErrorKind::Interrupted };
    HttpError::new(kind, error.without_url())
}
