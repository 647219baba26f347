//! The PostgreSQL interface of a query node.

use crate::node::Node;
use anyhow::Result;
use runtime::{listen, stopping::Open};
use setup::Config;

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
    descriptors: usize,
    open: Open,
) -> Result<()> {
    let Some(listener) = listener else { return Ok(()) };
    let (ledger, engine, query_log) = (node.ledger.clone(), node.engine.clone(), node.query_log.clone());
    Ok(pg::serve(pg::Config { ledger, engine, tls, query_log, descriptors, open }, listener).await?)
}
