//! Objects in an S3-compatible bucket.

mod clock;
mod transport;

use crate::storage::{Download, PIECE_BYTES, Page, Storage};
use async_trait::async_trait;
use bytes::Bytes;
use clock::BucketClock;
use futures::TryStreamExt;
use net::Progress;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as Setting, Checksum, S3ConditionalPut};
use object_store::client::{HttpError, HttpErrorKind};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{
    BackoffConfig, ClientConfigKey, Error, GetOptions, ObjectStore, ObjectStoreExt, PutMode, PutOptions, PutPayload,
    RetryConfig,
};
use std::io::{self, Result};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use transport::Connector;

/// Enough to ride out a throttled request. Callers try again for as long as it takes, and say why they wait.
const RETRIES: RetryConfig = RetryConfig {
    backoff: BackoffConfig {
        init_backoff: Duration::from_millis(50),
        max_backoff: Duration::from_millis(500),
        base: 2.,
    },
    max_retries: 3,
    retry_timeout: Duration::from_secs(3),
};

pub struct Bucket {
    store: AmazonS3,
    prefix: String,
    name: String,
    settings: AmazonS3Builder,
}

impl Bucket {
    pub fn new(settings: AmazonS3Builder, name: &str, prefix: &str) -> Result<Self> {
        check(&settings).map_err(io::Error::other)?;
        // Amazon S3 takes no write without one into a bucket that has a retention lock.
        let checksum = settings.get_config_value(&Setting::Checksum).unwrap_or(Checksum::CRC64NVME.to_string());
        let clock = Arc::<BucketClock>::default();
        let store = settings
            .clone()
            .with_http_connector(Connector { runtime: tokio::runtime::Handle::current(), clock: clock.clone() })
            .with_bucket_name(name)
            .with_retry(RETRIES)
            .with_config(Setting::Checksum, checksum)
            .with_conditional_put(S3ConditionalPut::ETagMatch)
            // The archive gives a request up itself, once it stands still.
            .with_config(Setting::Client(ClientConfigKey::Timeout), "24h")
            .with_disable_bulk_delete(true)
            .build()
            .map_err(explain)?;
        clock.credentials.get_or_init(|| Arc::downgrade(store.credentials()));
        Ok(Self { store, prefix: prefix.into(), name: name.into(), settings })
    }

    async fn write(&self, name: &str, bytes: &Bytes, mode: PutMode, progress: &Progress) -> object_store::Result<()> {
        let mut options = PutOptions::from(mode);
        if bytes.len() > PIECE_BYTES {
            options.extensions.insert(progress.clone());
        }
        let pieces = PutPayload::from_iter(bytes.chunks(PIECE_BYTES).map(|piece| bytes.slice_ref(piece)));
        self.store.put_opts(&self.path(name), pieces, options).await.map(drop)
    }

    fn path(&self, name: &str) -> Path {
        Path::from(format!("{}/{name}", self.prefix))
    }
}

/// Given no credentials, the library would ask a cloud's metadata service for some. That has to be asked for.
fn check(settings: &AmazonS3Builder) -> std::result::Result<(), &'static str> {
    let sources: [&[Setting]; 5] = [
        &[Setting::AccessKeyId, Setting::SecretAccessKey],
        &[Setting::WebIdentityTokenFile, Setting::RoleArn],
        &[Setting::ContainerCredentialsRelativeUri],
        &[Setting::ContainerCredentialsFullUri, Setting::ContainerAuthorizationTokenFile],
        &[Setting::MetadataEndpoint],
    ];
    let value = |setting| settings.get_config_value(setting).filter(|value| !value.is_empty());
    if !sources.iter().any(|source| source.iter().all(|setting| value(setting).is_some())) {
        return Err("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_METADATA_ENDPOINT for the machine's role");
    }
    let allows_http = value(&Setting::Client(ClientConfigKey::AllowHttp)).is_some_and(|value| value != "false");
    match value(&Setting::S3Endpoint).or(value(&Setting::Endpoint)) {
        Some(url) if url.starts_with("http://") && !allows_http => Err("an http:// endpoint needs AWS_ALLOW_HTTP=true"),
        Some(url) if !url.starts_with("http://") && !url.starts_with("https://") => {
            Err("AWS_ENDPOINT_URL must start with https:// or http://")
        }
        _ => Ok(()),
    }
}

fn causes(error: &Error) -> impl Iterator<Item = &(dyn std::error::Error + 'static)> {
    std::iter::successors(Some(error as &dyn std::error::Error), |error| error.source())
}

fn is_interruption(error: &Error) -> bool {
    causes(error).filter_map(|it| it.downcast_ref::<HttpError>()).any(|it| it.kind() == HttpErrorKind::Interrupted)
}

/// The library's message has the request's URL and times, and hides the cause. This keeps the cause, or the store's words.
fn explain(error: Error) -> io::Error {
    let cause = causes(&error).last().map(ToString::to_string).unwrap_or_default();
    let element = |name| Some(cause.split_once(&format!("<{name}>"))?.1.split_once('<')?.0);
    let is_throttled = element("Code") == Some("SlowDown") || cause.contains("429 Too Many Requests");
    let kind = match error {
        Error::PermissionDenied { .. } | Error::Unauthenticated { .. } => io::ErrorKind::PermissionDenied,
        _ if is_throttled => io::ErrorKind::ResourceBusy,
        _ => io::ErrorKind::Other,
    };
    match (element("Code"), element("Message")) {
        (Some(code), Some(message)) => io::Error::new(kind, format!("{code}: {message}")),
        _ => io::Error::new(kind, String::from_iter(cause.chars().take(300))),
    }
}

#[async_trait]
impl Storage for Bucket {
    /// The library repeats every other request whose connection is reset. MinIO may reset one after refusing a write.
    async fn create(&self, name: &str, bytes: Bytes, progress: &Progress) -> Result<bool> {
        let mut retries = 0..RETRIES.max_retries;
        loop {
            match self.write(name, &bytes, PutMode::Create, progress).await {
                Err(Error::AlreadyExists { .. }) => return Ok(false),
                Err(error) if is_interruption(&error) && retries.next().is_some() => {}
                result => return result.map(|()| true).map_err(explain),
            }
        }
    }

    async fn put(&self, name: &str, bytes: Bytes, progress: &Progress) -> Result<()> {
        self.write(name, &bytes, PutMode::Overwrite, progress).await.map_err(explain)
    }

    async fn get(&self, name: &str, range: Option<Range<u64>>, progress: Progress) -> Result<Option<Download>> {
        let path = self.path(name);
        match self.store.get_opts(&path, GetOptions::new().with_range(range)).await {
            Ok(reply) => {
                let size = reply.range.end - reply.range.start;
                let pieces = reply.into_stream().inspect_ok(move |piece| progress.advance(piece.len()));
                let bytes = async move { object_store::collect_bytes(pieces, Some(size)).await.map_err(explain) };
                Ok(Some(Download { size, bytes: Box::pin(bytes) }))
            }
            Err(Error::NotFound { source, .. }) if !source.to_string().contains("NoSuchBucket") => Ok(None),
            // It ends before the range begins.
            Err(error) if error.to_string().contains("InvalidRange") => Ok(Some(Bytes::new().into())),
            Err(error) => Err(explain(error)),
        }
    }

    async fn delete(&self, name: &str) -> Result<()> {
        match self.store.delete(&self.path(name)).await {
            Err(Error::NotFound { .. }) => Ok(()),
            result => result.map_err(explain),
        }
    }

    async fn list(&self, folder: &str, from: Option<String>) -> Result<Page> {
        let own = self.path(folder);
        let prefix = Some(format!("{own}/")).filter(|prefix| prefix != "/");
        let options = PaginatedListOptions { delimiter: Some("/".into()), page_token: from, ..Default::default() };
        let page = self.store.list_paginated(prefix.as_deref(), options).await.map_err(explain)?;
        let paths = page.result.objects.iter().map(|object| &object.location).chain(&page.result.common_prefixes);
        // Some tools and stores mark a folder with an empty object, whose name is the folder's and a slash.
        let names = paths.filter(|path| **path != own).filter_map(|path| path.filename().map(String::from));
        Ok(Page { names: names.collect(), next: page.page_token })
    }

    fn reopen(&self, levels_up: usize) -> Result<Box<dyn Storage>> {
        let parts = Vec::from_iter(self.prefix.split('/'));
        let prefix = parts[..parts.len().saturating_sub(levels_up)].join("/");
        Ok(Box::new(Self::new(self.settings.clone(), &self.name, &prefix)?))
    }

    fn is_bucket(&self) -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{BufRead, Read, Write};
    use std::net::TcpListener;

    /// No client is built here, so nothing is contacted.
    #[test]
    fn settings_need_credentials_and_a_usable_endpoint() {
        let settings = AmazonS3Builder::new().with_endpoint("http://127.0.0.1:1").with_access_key_id("id");
        assert!(check(&settings).unwrap_err().contains("AWS_SECRET_ACCESS_KEY"));
        let settings = settings.with_secret_access_key("secret");
        assert!(check(&settings).unwrap_err().contains("AWS_ALLOW_HTTP"));
        let settings = settings.with_allow_http(true);
        assert_eq!(check(&settings), Ok(()));
        assert!(check(&settings.with_endpoint("127.0.0.1:1")).unwrap_err().contains("AWS_ENDPOINT_URL"));
    }

    fn bucket_at_listener() -> (Bucket, TcpListener) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let settings = AmazonS3Builder::new().with_endpoint(format!("http://{}", listener.local_addr().unwrap()));
        let settings = settings.with_allow_http(true).with_access_key_id("id").with_secret_access_key("secret");
        (Bucket::new(settings, "books", "").unwrap(), listener)
    }

    #[tokio::test]
    async fn a_conditional_write_is_repeated_if_its_connection_is_reset() {
        let (bucket, listener) = bucket_at_listener();
        std::thread::spawn(move || {
            // Closing a connection with unread bytes resets it.
            listener.accept()?.0.peek(&mut [0])?;
            let mut second = listener.accept()?.0;
            second.peek(&mut [0])?;
            second.write_all(b"HTTP/1.1 200 OK\r\nETag: \"1\"\r\nContent-Length: 0\r\n\r\n")?;
            io::copy(&mut second, &mut io::sink())
        });
        assert!(bucket.create("a", "bytes".into(), &Progress::default()).await.unwrap());
    }

    #[tokio::test]
    async fn a_folders_own_marker_is_none_of_its_objects() {
        let (bucket, listener) = bucket_at_listener();
        let object = |key| {
            format!(
                "<Contents><Key>{key}</Key><Size>0</Size><LastModified>2004-02-03T05:06:00Z</LastModified></Contents>"
            )
        };
        let objects = ["record/007/", "record/007/000", "record/007/001"].map(object).concat();
        let body = format!("<ListBucketResult>{objects}</ListBucketResult>");
        std::thread::spawn(move || {
            let mut connection = listener.accept()?.0;
            connection.peek(&mut [0])?;
            write!(connection, "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{body}", body.len())?;
            io::copy(&mut connection, &mut io::sink())
        });
        assert_eq!(bucket.list("record/007", None).await.unwrap().names, ["000", "001"]);
    }

    /// The first header of the next request whose name starts with `name`.
    async fn header(listener: TcpListener, name: &'static str) -> Option<String> {
        let read = move || {
            let lines = io::BufReader::new(listener.accept().unwrap().0).lines().map_while(Result::ok);
            lines.take_while(|line| !line.is_empty()).find(|line| line.starts_with(name))
        };
        tokio::task::spawn_blocking(read).await.unwrap()
    }

    #[tokio::test]
    async fn a_request_that_is_refused_for_its_time_is_signed_again_by_the_buckets_clock() {
        let (bucket, listener) = bucket_at_listener();
        let address = listener.local_addr().unwrap();
        // If it gives up, the listener must not wait for ever.
        tokio::spawn(async move { (bucket.delete("a").await, std::net::TcpStream::connect(address).is_ok()) });
        let refuse = move || {
            let mut first = listener.accept()?.0;
            first.peek(&mut [0])?;
            first.write_all(b"HTTP/1.1 403 Forbidden\r\nDate: Tue, 03 Feb 2004 05:06:00 GMT\r\n")?;
            first.write_all(b"Connection: close\r\nContent-Length: 0\r\n\r\n")?;
            io::copy(&mut first, &mut io::sink()).map(|_| listener)
        };
        let listener = tokio::task::spawn_blocking(refuse).await.unwrap().unwrap();
        assert!(header(listener, "x-amz-date").await.unwrap().contains("20040203T05"));
    }

    #[tokio::test]
    async fn a_long_write_shows_how_far_it_has_come() {
        let ((bucket, listener), progress) = (bucket_at_listener(), Progress::default());
        let counted = progress.clone();
        tokio::spawn(async move { bucket.create("a", vec![0; 64 << 20].into(), &counted).await });
        let take_some = move || {
            let mut connection = listener.accept()?.0;
            connection.read_exact(&mut vec![0; 2 << 20]).map(|()| connection)
        };
        let _open = tokio::task::spawn_blocking(take_some).await.unwrap().unwrap();
        assert!((1 << 20..64 << 20).contains(&progress.bytes()), "{progress:?}");
    }

    /// MinIO does not ask for it.
    #[tokio::test]
    async fn a_write_has_the_checksum_that_a_retention_lock_needs() {
        let (bucket, listener) = bucket_at_listener();
        tokio::spawn(async move { bucket.create("a", "bytes".into(), &Progress::default()).await });
        assert!(header(listener, "x-amz-checksum-").await.is_some());
    }

    #[tokio::test]
    async fn the_signature_of_a_packs_upload_covers_its_bytes() {
        let (bucket, listener) = bucket_at_listener();
        let for_packs = bucket.reopen(0).unwrap();
        tokio::spawn(async move { for_packs.create("a", "abc".into(), &Progress::default()).await });
        let signed = header(listener, "x-amz-content-sha256").await.unwrap();
        assert!(signed.ends_with("ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"), "{signed}");
    }
}
