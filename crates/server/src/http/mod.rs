//! The HTTP interface. Each handler carries its own part of the OpenAPI description.

mod admin;
mod admitting;
mod ahead;
mod answers;
mod balances;
mod body;
mod books;
mod breaks;
mod change;
mod connections;
mod console;
mod error;
mod evidence;
pub mod export;
mod files;
mod flushing;
mod fund_changes;
mod log;
mod logging;
mod metrics;
mod openapi;
mod own_tables;
mod parts;
mod periods;
mod question;
mod reconcile;
mod registries;
mod reply;
mod request;
mod series;
mod sessions;
mod sign_in;
mod stall;
mod status;
mod taken;
mod upload;
mod wait;

pub use admitting::Admission;
pub use connections::serve;

use crate::node::Node;
use api::{LEDGER_REVISION, MAX_BODY_BYTES, MAX_TABLE_BYTES, SKIPPED_FUNDS, SKIPPED_LINES};
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{HeaderValue, Version, header::CONNECTION};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router, middleware};
use error::{ApiError, Result};
use futures::future::Either;
use ledger::Ledger;
use std::{sync::Arc, time::Duration};
use tokio::runtime::Handle;
use tokio::task::{JoinError, JoinSet};
use tower_http::catch_panic::CatchPanicLayer;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

type App = State<Arc<Node>>;

/// Answers a node's requests.
pub struct Service {
    node: Arc<Node>,
    requests: Arc<metrics::Requests>,
    router: Router,
    /// Where handlers run.
    runtime: Handle,
}

impl Service {
    /// Handlers run on the caller's runtime. A node without the query role answers only orchestrators and Prometheus.
    pub fn new(node: Arc<Node>, answers_queries: bool) -> Arc<Self> {
        let requests = Arc::<metrics::Requests>::default();
        Arc::new(Self {
            router: router(node.clone(), requests.clone(), answers_queries),
            node,
            requests,
            runtime: Handle::current(),
        })
    }

    fn call(
        &self,
        mut request: Request<hyper::body::Incoming>,
        connection: &Arc<connections::Connection>,
    ) -> impl Future<Output = std::result::Result<Response, JoinError>> + Send + use<> {
        if let Err(busy) = admitting::check_queue(&self.node, &mut request, connection) {
            let refusal = ApiError::from(busy).into_response();
            self.requests.count(request.uri().path(), refusal.status(), Duration::ZERO);
            body::discard(Body::new(request.into_body()));
            return Either::Left(std::future::ready(Ok(refusal)));
        }
        request.extensions_mut().insert(connection.clone());
        let (client, hang_up) = tokio::sync::watch::channel(());
        request.extensions_mut().insert(body::HangUp(hang_up));
        // Its client would otherwise send the next request just as the connection is closed.
        let is_last = self.node.ledger.vitals().is_stopping() && request.version() <= Version::HTTP_11;
        let (mut router, mut task) = (self.router.clone(), JoinSet::new());
        // Dropping the set stops the handler, as when its client hangs up.
        task.spawn_on(async move { tower_service::Service::call(&mut router, request).await }, &self.runtime);
        Either::Right(async move {
            let _client = client;
            let Ok(mut response) = task.join_next().await.expect("it was spawned")?;
            response.headers_mut().extend(is_last.then(|| (CONNECTION, HeaderValue::from_static("close"))));
            Ok(response)
        })
    }
}

fn router(node: Arc<Node>, requests: Arc<metrics::Requests>, answers_queries: bool) -> Router {
    let mut routes = OpenApiRouter::with_openapi(openapi::outline());
    routes = routes.routes(routes!(health)).routes(routes!(readiness)).merge(metrics::routes());
    if answers_queries {
        let issuer = Arc::<evidence::Issuer>::default();
        let analysts = [
            sessions::routes(),
            status::routes(),
            wait::routes(),
            answers::routes(),
            balances::routes(),
            evidence::routes(issuer.clone()),
            periods::routes(),
            breaks::routes(issuer),
            console::routes(),
        ];
        let admins = [registries::routes(), admin::routes(), sign_in::routes(), log::routes()];
        routes = analysts.into_iter().chain(admins).fold(routes, OpenApiRouter::merge);
    }
    let (router, mut description) = routes.split_for_parts();
    openapi::complete(&mut description);
    router
        .route("/openapi.json", get(move || async move { Json(description) }))
        .route_layer(middleware::from_fn_with_state(node.clone(), admitting::admit))
        .route_layer(middleware::from_fn_with_state(requests.clone(), metrics::observe))
        .fallback(async || ApiError::not_found("there is no such path: see /openapi.json"))
        .method_not_allowed_fallback(async || ApiError::wrong_method())
        .layer(Extension(requests))
        .layer(CatchPanicLayer::new())
        .with_state(node)
}

/// Whether the process runs.
#[utoipa::path(get, path = "/healthz", security(()), responses((status = OK, body = String)))]
async fn health() -> &'static str {
    "ok\n"
}

/// Whether the node can confirm W and log a question, and has had its vote and its copies back since it started.
/// It fails from SIGTERM on.
#[utoipa::path(get, path = "/readyz", security(()), responses((status = OK, body = String), ApiError))]
async fn readiness(State(node): App) -> Result<&'static str> {
    check_staying(&node)?;
    let (view, vitals) = (request::founded(node.ledger.confirmed_view().await?)?, node.ledger.vitals());
    if view.nodes.is_removed(vitals.node()) {
        return Err(ApiError::unavailable("this node has been removed from the cluster: stop it"));
    }
    let has_joined = view.nodes.get(vitals.node()).is_some_and(|listed| listed.incarnation == vitals.incarnation());
    if !has_joined {
        return Err(ApiError::unavailable("this node has not joined the cluster yet"));
    }
    if !node.ledger.has_joined() {
        return Err(ApiError::unavailable("this node's ledger member has not caught up and taken its place yet"));
    }
    if !node.store.is_refilled() {
        return Err(ApiError::unavailable("this node's store does not have its copies yet"));
    }
    if node.query_log.awaits_copies() {
        return Err(ApiError::unavailable("this node's store does not have its copies of the query log yet"));
    }
    status::check_restored(&view)?;
    node.query_log.check_ready().await.map_err(ApiError::unavailable)?;
    if node.query_log.awaits_first_round() {
        return Err(ApiError::unavailable("the query log has not noted this node's start yet"));
    }
    Ok("ready\n")
}

fn check_staying(node: &Node) -> Result<()> {
    if node.ledger.vitals().is_stopping() { Err(ApiError::unavailable("this node is stopping")) } else { Ok(()) }
}
