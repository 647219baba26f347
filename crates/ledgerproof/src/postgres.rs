//! The PostgreSQL interface of a query node.

use crate::node::{Node, listen};
use crate::setup::Config;
use anyhow::Result;

/// Listens at once, so that a port which is taken stops the node before it starts anything.
pub fn bind(config: &Config) -> Result<Option<tokio::net::TcpListener>> {
    if !config.info().roles.query {
        return Ok(None);
    }
    listen((config.bind, config.postgres_port()).into()).map(Some)
}

pub async fn serve(
    node: &Node,
    listener: Option<tokio::net::TcpListener>,
    tls: Option<rustls::ServerConfig>,
) -> Result<()> {
    let Some(listener) = listener else { return Ok(()) };
    let (log, home) = (node.query_log.clone(), tokio::runtime::Handle::current());
    let record: Box<pg::Record> = Box::new(move |user, statement, outcome| {
        let (log, user) = (log.clone(), user.to_owned());
        // Connections to other nodes are shared, so they must belong to the node's own runtime.
        let recorded = home.spawn(async move { log.record(&user, format!("postgres: {statement}"), outcome).await });
        Box::pin(async { async { recorded.await? }.await.map_err(|error| format!("{error:#}")) })
    });
    Ok(pg::serve(pg::Config { ledger: node.ledger.clone(), engine: node.engine.clone(), tls, record }, listener)
        .await?)
}
