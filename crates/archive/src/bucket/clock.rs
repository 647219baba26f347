//! Signs requests by the bucket's clock. It refuses those that are signed 15 minutes off, and the library knows only the node's.

use aws_lc_rs::{digest, hmac};
use http::header::{AUTHORIZATION, DATE};
use jiff::fmt::rfc2822::DateTimeParser;
use jiff::{SignedDuration, Timestamp};
use object_store::CredentialProvider;
use object_store::aws::AwsCredential;
use object_store::client::{HttpRequest, HttpResponse};
use parking_lot::Mutex;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::Url;
use std::sync::{OnceLock, Weak};

/// A smaller error is no reason for a refusal.
const TOLERANCE: SignedDuration = SignedDuration::from_mins(1);

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

#[derive(Debug, Default)]
pub(super) struct BucketClock {
    /// How far it is ahead of the node's.
    lead: Mutex<SignedDuration>,
    /// Weak, since the provider's own connections hold this clock.
    pub credentials: OnceLock<Weak<dyn CredentialProvider<Credential = AwsCredential>>>,
}

impl BucketClock {
    /// Signs `request` again if the node's clock is known to be wrong. Returns the correction that it then has.
    pub async fn correct(&self, request: &mut HttpRequest) -> SignedDuration {
        let lead = *self.lead.lock();
        if lead.abs() > TOLERANCE
            && request.headers().contains_key("x-amz-date")
            && let Some(provider) = self.credentials.get().and_then(Weak::upgrade)
            && let Ok(credential) = provider.get_credential().await
            && let Ok(now) = Timestamp::now().checked_add(lead)
            && sign_again(request, &credential, now).is_some()
        {
            return lead;
        }
        SignedDuration::ZERO
    }

    /// Whether `reply` refuses a request whose `correction` was wrong. If so, later ones get the right one.
    pub fn learns_from(&self, reply: &HttpResponse, correction: SignedDuration) -> bool {
        let date = reply.headers().get(DATE).filter(|_| matches!(reply.status().as_u16(), 400 | 403));
        let time = date.and_then(|date| DateTimeParser::new().parse_timestamp(date).ok());
        let lead = time.map(|time| time.duration_since(Timestamp::now()));
        lead.filter(|lead| (*lead - correction).abs() > TOLERANCE).map(|lead| *self.lead.lock() = lead).is_some()
    }
}

/// Replaces the time in a request's Signature Version 4, and keeps all else that it covers.
fn sign_again(request: &mut HttpRequest, credential: &AwsCredential, now: Timestamp) -> Option<()> {
    let (mut headers, time) = (request.headers().clone(), now.strftime("%Y%m%dT%H%M%SZ").to_string());
    let signed = request.headers().get(AUTHORIZATION)?.to_str().ok()?;
    let field = |name| signed.split_once(name)?.1.split(',').next();
    let names = field("SignedHeaders=")?;
    let (_old_day, place) =
        field("Credential=")?.strip_prefix(&credential.key_id)?.strip_prefix('/')?.split_once('/')?;
    let scope = format!("{}/{place}", now.strftime("%Y%m%d"));
    headers.insert("x-amz-date", time.parse().ok()?);

    let url = Url::parse(&request.uri().to_string()).ok()?;
    let line = |name| {
        let value = if name == "host" { url.authority() } else { headers.get(name)?.to_str().ok()? };
        Some(format!("{name}:{value}\n"))
    };
    let lines: String = names.split(';').map(line).collect::<Option<_>>()?;
    let content = headers.get("x-amz-content-sha256")?.to_str().ok()?;
    let canonical = [request.method().as_str(), url.path(), &canonical_query(&url), &lines, names, content].join("\n");
    let hash = const_hex::encode(digest::digest(&digest::SHA256, canonical.as_bytes()));

    let text = format!("AWS4-HMAC-SHA256\n{time}\n{scope}\n{hash}");
    let secret = format!("AWS4{}", credential.secret_key).into_bytes();
    let signature = const_hex::encode(scope.split('/').chain([&*text]).fold(secret, |key, part| {
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), part.as_bytes()).as_ref().to_vec()
    }));
    let key_id = &credential.key_id;
    let signed = format!("AWS4-HMAC-SHA256 Credential={key_id}/{scope}, SignedHeaders={names}, Signature={signature}");
    headers.insert(AUTHORIZATION, signed.parse().ok()?);
    *request.headers_mut() = headers;
    Some(())
}

fn canonical_query(url: &Url) -> String {
    let escape = |text: &str| utf8_percent_encode(text, ESCAPED).to_string();
    let mut pairs = Vec::from_iter(url.query_pairs().map(|(name, value)| [escape(&name), escape(&value)]));
    pairs.sort();
    Vec::from_iter(pairs.iter().map(|pair| pair.join("="))).join("&")
}

#[cfg(test)]
mod tests {
    use super::*;
    use object_store::aws::AwsAuthorizer;

    #[test]
    fn a_request_that_is_signed_again_at_its_own_time_has_the_librarys_signature() {
        let credential = AwsCredential { key_id: "id".into(), secret_key: "secret".into(), token: Some("t".into()) };
        for url in ["http://127.0.0.1:9/books/a%20b", "https://localhost/books?prefix=a+b*%7E%2F&list-type=2"] {
            let mut request = http::Request::put(url).header("if-none-match", "*").body(vec![1].into()).unwrap();
            AwsAuthorizer::new(&credential, "s3", "north").try_authorize(&mut request, None).unwrap();
            let expected = request.headers().clone();
            let time = format!("{}+0000", expected["x-amz-date"].to_str().unwrap());
            sign_again(&mut request, &credential, Timestamp::UNIX_EPOCH).unwrap();
            assert_ne!(request.headers()[AUTHORIZATION], expected[AUTHORIZATION]);
            sign_again(&mut request, &credential, Timestamp::strptime("%Y%m%dT%H%M%SZ%z", time).unwrap()).unwrap();
            assert_eq!(*request.headers(), expected);
        }
    }
}
