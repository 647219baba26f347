//! The one way in which an admin changes the ledger: logged first, and fenced against later changes.

use super::body::Sender;
use super::error::{ApiError, Result};
use super::logging::Entry;
use super::request::{Admin, Caller, NoParams, Params};
use super::{App, LEDGER_REVISION};
use crate::node::Node;
use api::{CHANGE_ID, ChangeState};
use axum::Json;
use axum::extract::{FromRequestParts, Path, State};
use axum::http::{HeaderValue, request::Parts};
use corvid::B256;
use ledger::{
    AdminChange, Basis, ChangeId, Command, Ledger, LedgerError, Outcome, Period, PeriodName, Pin, Receipt, Refusal,
    Revision, Subject, User, Version, View,
};
use serde::Serialize;
use std::{sync::Arc, time::UNIX_EPOCH};
use tokio::task::block_in_place;
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn routes() -> OpenApiRouter<Arc<Node>> {
    OpenApiRouter::new().routes(routes!(outcome_of_change))
}

/// An admin who asks for a change, and the view to check it against.
pub struct Change {
    admin: User,
    pub view: View,
    /// The revision that the client had seen. Only this tells a request that was long on its way from a new one.
    pub named: Option<Revision>,
    given_id: Option<ChangeId>,
    /// Of the admin's name, the call and its body. All attempts at one change have the same, and no other change has it.
    digest: B256,
    /// See [`Basis::newest`].
    newest: Vec<Version>,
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
        let given_id =
            parts.headers.get(CHANGE_ID).map(|text| parse_id(text.to_str().unwrap_or_default())).transpose()?;
        let call = (parts.method.as_str(), parts.uri.path(), parts.uri.query());
        let digest = ledger::digest(&(admin.name.to_lowercase(), call));
        let entry = parts.extensions.get::<Entry>().expect("every route is admitted").clone();
        Ok(Self { admin, view, named, given_id, digest, newest: Vec::new(), entry })
    }
}

impl Sender for Change {
    fn with_body(self, sha256: impl FnOnce() -> B256) -> Self {
        Self { digest: ledger::digest(&(self.digest, sha256())), ..self }
    }
}

pub fn parse_id(text: &str) -> Result<ChangeId> {
    let id = u128::from_str_radix(text, 16).ok().filter(|_| text.len() == 32);
    id.map(ChangeId).ok_or_else(|| ApiError::invalid("the ID of a change is 32 random hex digits"))
}

impl Change {
    pub fn caller(&self) -> Caller {
        Caller { user: self.admin.clone(), view: self.view.clone() }
    }

    /// A client that gives no ID repeats a change by sending the same request with the same revision.
    fn id(&self) -> Option<ChangeId> {
        let implied = |named| ledger::digest(&(self.digest, named)).first_chunk().copied().map(u128::from_le_bytes);
        self.given_id.or_else(|| self.named.and_then(implied).map(ChangeId))
    }

    /// That of an earlier attempt at this change, if one was committed.
    pub fn earlier_receipt(&self) -> Option<Receipt> {
        self.view.receipt(self.id()?).filter(|receipt| receipt.is_of(Some(self.digest)))
    }

    /// Settles the versions of the funds, the tokens and the decoder that the close of a period leaves open. They must
    /// still be the newest at its commit. A repeat takes those of its first attempt.
    pub fn settle_versions(&mut self, period: PeriodName, pins: [&mut Option<Pin>; 3]) {
        let closed = self.earlier_receipt().and(self.view.periods.get(period).ok());
        if let Some(Period { terms, .. }) = closed {
            let versions = [terms.funds_version.0, terms.tokens_version.0, terms.decoder_version.0];
            for (pin, version) in pins.into_iter().zip(versions) {
                pin.get_or_insert(Pin { version, digest: None });
            }
        } else {
            let ledger::State { funds, tokens, decoders, .. } = &*self.view;
            let newest =
                [Version::Funds(funds.version), Version::Tokens(tokens.version), Version::Decoder(decoders.newest())];
            self.newest.extend(newest.into_iter().zip(pins).filter(|(_, pin)| pin.is_none()).map(|it| it.0));
        }
    }

    /// Notes `request` in the query log, and then applies `command`. A failure, or a client that leaves, gets a second entry.
    ///
    /// `subjects` are what the command changes, and whatever else of an admin's making its checks have read.
    pub async fn make(self, node: &Node, request: String, subjects: Vec<Subject>, command: Command) -> Result<Outcome> {
        let id = self.id();
        self.make_under(id, node, request, subjects, command).await
    }

    /// With no `id`, it leaves no receipt.
    async fn make_under(
        self,
        id: Option<ChangeId>,
        node: &Node,
        request: String,
        subjects: Vec<Subject>,
        command: Command,
    ) -> Result<Outcome> {
        let may_be_repeat = self.earlier_receipt().is_some();
        let Self { admin, view, named, digest, newest, entry, .. } = self;
        if named.is_none() && view.could_replace(&subjects, &command) {
            return Err(ApiError::revision_required());
        }
        let checked_at = named.unwrap_or(view.revision);
        // The commit checks this too, but only after every node has taken in an import's parts.
        let room = block_in_place(|| if may_be_repeat { Ok(()) } else { view.check_room(&command) });
        let headroom = match room {
            Ok(()) if !may_be_repeat => crate::headroom::check(&node.peers, &view, &command).await,
            _ => Ok(()),
        };
        drop(view);
        entry.note(node, &admin.name, request).await?;
        room.map_err(LedgerError::from)?;
        headroom.map_err(ApiError::limit)?;
        let (parts, command) = store::blocking(move || command.in_parts()).await;
        for part in parts {
            node.ledger.submit(part).await?;
        }
        let lapse = Refusal::Overtaken(Subject::user(&admin.name));
        let basis = Basis { id, token_hash: Some(admin.token_hash), newest, request: Some(digest) };
        let change = Command::Admin(AdminChange { admin: admin.name, checked_at, subjects, command, basis }.into());
        let deadline = node.ledger.view().access.deadline(admin.token_hash);
        Ok(match deadline.map(|time| UNIX_EPOCH + time.as_duration().unsigned_abs()) {
            Some(deadline) => node.ledger.submit_before(deadline, change, lapse).await?,
            None => node.ledger.submit(change).await?,
        })
    }

    /// Gives `unknown` for the `removal` of what the view lacks, once that can be relied on. It still goes through the
    /// ledger, to shut out an addition that is on its way, and so that the archive has any removal that came before.
    pub async fn find_nothing(
        mut self,
        node: &Node,
        request: String,
        (subject, removal): (Subject, Command),
        unknown: ApiError,
    ) -> ApiError {
        self.named.get_or_insert(self.view.revision);
        self.make_under(None, node, request, vec![subject], removal).await.err().unwrap_or(unknown)
    }
}

#[derive(Serialize, ToSchema)]
struct ChangeOutcome {
    /// `made` once the archive has it, `waiting` until then, or `unknown` if it has not been committed or is old.
    #[schema(value_type = String)]
    state: ChangeState,
}

/// What became of the change that was sent with this `Change-Id`. It needs no token, since a change may end its sender's.
#[utoipa::path(get, path = "/v1/changes/{id}", security(()), responses((status = OK, body = ChangeOutcome), ApiError))]
async fn outcome_of_change(
    State(node): App,
    Path(id): Path<String>,
    _: Params<NoParams>,
) -> Result<Json<ChangeOutcome>> {
    let (id, view) = (parse_id(&id)?, node.ledger.confirmed_view().await?);
    let state = match view.receipt(id) {
        Some(receipt) if view.is_recorded(receipt) => ChangeState::Made,
        Some(_) => ChangeState::Waiting,
        None => ChangeState::Unknown,
    };
    Ok(Json(ChangeOutcome { state }))
}

pub async fn note(node: &Node, admin: &User, request: String) -> Result<()> {
    node.query_log.request(&admin.name, request).record(Ok(None)).await.map_err(ApiError::unavailable)
}
