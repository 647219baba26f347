//! The one way in which an admin changes the ledger: logged first, and fenced against later changes.

use super::LEDGER_REVISION;
use super::error::{ApiError, Result};
use super::logging::Entry;
use super::request::{Admin, Caller};
use crate::node::Node;
use axum::extract::FromRequestParts;
use axum::http::{HeaderValue, request::Parts};
use ledger::{AdminChange, Command, Ledger, Outcome, Revision, Subject, User, View};
use std::sync::Arc;

/// An admin who asks for a change, and the view to check it against.
pub struct Change {
    admin: User,
    pub view: View,
    /// The revision that the client had seen. Only this tells a request that was long on its way from a new one.
    named: Option<Revision>,
    entry: Entry,
}

impl FromRequestParts<Arc<Node>> for Change {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, node: &Arc<Node>) -> Result<Self> {
        let Admin(Caller { user: admin, view }) = Admin::from_request_parts(parts, node).await?;
        let parse = |text: &HeaderValue| {
            let revision = text.to_str().ok().and_then(|text| text.parse().ok()).map(Revision);
            revision.filter(|revision| *revision <= view.revision).ok_or_else(|| {
                ApiError::invalid(format!("the header {LEDGER_REVISION} must be as this cluster's /v1/me gave it"))
            })
        };
        let named = parts.headers.get(LEDGER_REVISION).map(parse).transpose()?;
        let entry = parts.extensions.get::<Entry>().expect("every route is admitted").clone();
        Ok(Self { admin, view, named, entry })
    }
}

impl Change {
    pub fn caller(&self) -> Caller {
        Caller { user: self.admin.clone(), view: self.view.clone() }
    }

    /// Notes `request` in the query log, and then applies `command`. A failure, or a client that leaves, gets a second entry.
    ///
    /// `subjects` are what the command changes, and whatever else of an admin's making its checks have read.
    pub async fn make(self, node: &Node, request: String, subjects: Vec<Subject>, command: Command) -> Result<Outcome> {
        let Self { admin, view, named, entry } = self;
        if named.is_none() && view.could_replace(&subjects, &command) {
            return Err(ApiError::revision_required());
        }
        let checked_at = named.unwrap_or(view.revision);
        drop(view);
        entry.note(node, &admin.name, request).await?;
        let (parts, command) = store::blocking(move || command.in_parts()).await;
        for part in parts {
            node.ledger.submit(part).await?;
        }
        let change = AdminChange { admin: admin.name.clone(), checked_at, subjects, command };
        let outcome = node.ledger.submit(Command::Admin(change.into())).await?;
        Ok(outcome)
    }
}

pub async fn note(node: &Node, admin: &User, request: String) -> Result<()> {
    node.query_log.request(&admin.name, request).record(Ok(None)).await.map_err(ApiError::unavailable)
}
