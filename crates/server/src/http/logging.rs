//! Gives a request its entry in the query log. That is opened as soon as the user is known, before any check, so no
//! handler can leave it out.
//!
//! A question's is sent to the log's holders at once, so it outlives this node. Any other call leaves one if it is refused.
//! An admin's change is [noted](Entry::note) before
//! it is tried, so its own entry is written only if it fails or its outcome is unknown.

use super::error::{ApiError, Result};
use super::export::Ending;
use crate::node::Node;
use admission::Busy;
use axum::Extension;
use axum::body::{HttpBody, to_bytes};
use axum::http::header::RETRY_AFTER;
use axum::http::{Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;
use query::Stamp;
use query_log::Request;
use std::sync::Arc;

const IN_DOUBT: &str = "the client left before the reply: the change may or may not have been made";
const UNRECORDED: &str = "no outcome is recorded: the change may or may not have been made";

/// A reply that the query log records with this bound.
pub fn bounded(stamp: Stamp, reply: impl IntoResponse) -> Response {
    (Extension(stamp), reply).into_response()
}

/// What the log calls a request, unless its handler knows better.
fn name(method: &Method, uri: &Uri) -> String {
    if method == Method::GET { uri.to_string() } else { format!("{method} {uri}") }
}

/// It is among the request's extensions.
#[derive(Clone)]
pub struct Entry(Arc<Mutex<State>>);

struct State {
    name: String,
    is_question: bool,
    is_read: bool,
    /// Whether its first line waits for the body, which has the question's text.
    awaits_body: bool,
    /// Whether the ledger has confirmed the token.
    is_confirmed: bool,
    /// Until there is a reply.
    request: Option<Request>,
    /// Of a change that is being tried.
    note: Option<Request>,
}

impl Drop for State {
    fn drop(&mut self) {
        match self.request.take() {
            Some(request) if self.note.is_some() => request.end(Err(IN_DOUBT.into())),
            Some(request) if !self.is_question => request.discard(),
            abandoned => drop(abandoned),
        }
        self.note.take().into_iter().for_each(|note| note.end(Err(UNRECORDED.into())));
    }
}

impl Entry {
    pub fn new(method: &Method, uri: &Uri, is_question: bool) -> Self {
        let (name, is_read) = (name(method, uri), method.is_safe());
        let (awaits_body, (is_confirmed, request, note)) = (uri.path() == "/v1/sql", Default::default());
        Self(Arc::new(Mutex::new(State { name, is_question, is_read, awaits_body, is_confirmed, request, note })))
    }

    /// Does nothing the second time.
    pub fn open(&self, node: &Node, user: &str) {
        let State { name, request, is_question, awaits_body, .. } = &mut *self.0.lock();
        if request.is_none() {
            let request = request.insert(node.query_log.request(user, std::mem::take(name)));
            (*is_question && !*awaits_body).then(|| request.open());
        }
    }

    /// Sends a first line that has waited for the body.
    pub fn stop_awaiting_body(&self) {
        let State { request, awaits_body, .. } = &mut *self.0.lock();
        if std::mem::take(awaits_body) {
            request.iter_mut().for_each(Request::open);
        }
    }

    pub fn is_open(&self) -> bool {
        self.0.lock().request.is_some()
    }

    pub fn confirm(&self) {
        self.0.lock().is_confirmed = true;
    }

    pub fn rename(&self, name: String) {
        self.0.lock().request.as_mut().expect("a handler's caller is known").rename(name);
        self.stop_awaiting_body();
    }

    /// Fails if its text is past what its user may add to the log, so that no work is done in vain.
    pub fn check(&self) -> Result<()> {
        self.0.lock().request.iter_mut().try_for_each(Request::check).map_err(ApiError::unavailable)
    }

    /// Must succeed before a change is tried. The note is unfinished until the log has the outcome, in case the node stops.
    pub async fn note(&self, node: &Node, user: &str, change: String) -> Result<()> {
        self.rename(change.clone());
        self.note_beside(node, user, change).await
    }

    /// The same for a change that a question makes. The question's own entry keeps its name.
    pub async fn note_beside(&self, node: &Node, user: &str, change: String) -> Result<()> {
        let mut note = node.query_log.request(user, change);
        note.begin(None).await.map_err(ApiError::unavailable)?;
        self.0.lock().note = Some(note);
        Ok(())
    }

    /// Must succeed before any of `response` is sent. A body of up to `whole_bytes` counts as given with its head.
    pub async fn record(self, response: &mut Response, whole_bytes: usize) -> Result<Sending> {
        let _waiting = runtime::Activity::Log.begin();
        let sending = self.record_outcome(response, whole_bytes).await?;
        // Only now, since a note with no error and no second entry says that the change was made.
        self.0.lock().note.take().into_iter().for_each(|note| note.end(Ok(())));
        Ok(sending)
    }

    async fn record_outcome(&self, response: &mut Response, whole_bytes: usize) -> Result<Sending> {
        let status = response.status();
        let (request, is_confirmed_question) = {
            let mut state = self.0.lock();
            let has_failed = status.is_client_error() || (status.is_server_error() && !state.is_read);
            let is_wanted = state.is_question || has_failed;
            state.request.take_if(|_| !is_wanted).into_iter().for_each(Request::discard);
            (state.request.take(), state.is_question && state.is_confirmed)
        };
        let Some(mut request) = request else { return Ok(Sending::default()) };
        let bytes = response.body().size_hint().exact();
        let bound = response.extensions().get::<Stamp>().copied();
        if !status.is_success() {
            let reason = reason(response).await;
            // A node that cannot reach the others says so without a second wait for them.
            let is_unavailable =
                status == StatusCode::SERVICE_UNAVAILABLE && !response.headers().contains_key(RETRY_AFTER);
            if is_unavailable && !is_confirmed_question {
                self.0.lock().note.take().into_iter().for_each(|note| note.end(Err(reason.clone())));
                request.end(Err(reason));
            } else {
                request.record(Err(reason)).await.map_err(ApiError::unavailable)?;
            }
        } else if bytes.is_some_and(|bytes| bytes <= whole_bytes as u64) {
            request.record(Ok(bound)).await.map_err(ApiError::unavailable)?;
        } else {
            request.begin(bound).await.map_err(ApiError::unavailable)?;
            return Ok(Sending { request: Some(request), export: response.extensions().get().cloned() });
        }
        Ok(Sending::default())
    }
}

/// What the client is told of a failure.
async fn reason(response: &mut Response) -> String {
    let body = to_bytes(std::mem::take(response.body_mut()), usize::MAX).await.unwrap_or_default();
    let reply: serde_json::Value = serde_json::from_slice(&body).unwrap_or_default();
    *response.body_mut() = body.into();
    reply["error"]["message"].as_str().map_or_else(|| response.status().to_string(), str::to_owned)
}

/// The entry of an answer that is under way. If it is dropped, the entry says that the client left.
#[derive(Default)]
pub struct Sending {
    request: Option<Request>,
    export: Option<Ending>,
}

impl Sending {
    /// Only the first end counts.
    pub fn end(&mut self, result: std::result::Result<(), String>) {
        self.request.take().into_iter().for_each(|request| request.end(result.clone()));
    }

    /// All that the body has given so far has been handed to the connection.
    pub fn caught_up(&mut self, is_over: bool) {
        let exported = self.export.as_ref().and_then(|ending| ending.get().cloned());
        exported.or(is_over.then_some(Ok(()))).into_iter().for_each(|result| self.end(result));
    }
}

/// Counts a request that a busy node refuses on arrival.
pub fn turn_away(node: &Node, user: &str, (method, uri): (&Method, &Uri), busy: &Busy) {
    node.query_log.turn_away(user, name(method, uri), busy.to_string());
}
