//! How a request fails.

use admission::Halt;
use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::http::{StatusCode, header::RETRY_AFTER};
use axum::response::{IntoResponse, Response};
use holdings::HoldingsError;
use ledger::{LedgerError, Refusal};
use query::QueryError;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt::Display;
use utoipa::ToSchema;
use utoipa::openapi::{Content, RefOr, ResponseBuilder};

/// A message may quote the input, and loses its middle if that makes it longer than this.
const MAX_MESSAGE_BYTES: usize = 16 << 10;

/// A full queue holds about a second of work, so it has room again within this.
const BUSY_SECONDS: u32 = 1;
/// An operator takes longer than a client should wait.
const OPERATOR_SECONDS: u32 = 300;

pub type Result<T> = std::result::Result<T, ApiError>;

#[derive(Debug, Serialize, ToSchema)]
pub struct ApiError {
    #[serde(skip)]
    status: StatusCode,
    /// The seconds after which to ask again, if it is certain that nothing was done.
    #[serde(skip)]
    retry_after: Option<u32>,
    /// A stable name for programs to match on.
    pub code: &'static str,
    pub message: String,
}

#[derive(Serialize, ToSchema)]
struct ErrorBody {
    #[schema(inline)]
    error: ApiError,
}

impl ApiError {
    /// Whether nothing is wrong but the load.
    pub fn is_busy(&self) -> bool {
        self.retry_after == Some(BUSY_SECONDS)
    }

    fn new(status: StatusCode, code: &'static str, message: impl Display) -> Self {
        let mut message = format!("{message:#}");
        if message.len() > MAX_MESSAGE_BYTES {
            let [start, end] = [MAX_MESSAGE_BYTES / 2, message.len() - MAX_MESSAGE_BYTES / 2]
                .map(|at| message.floor_char_boundary(at));
            message = format!("{} [...] {}", &message[..start], &message[end..]);
        }
        Self { status, retry_after: None, code, message }
    }

    pub fn invalid(message: impl Display) -> Self {
        QueryError::Invalid(format!("{message:#}")).into()
    }

    pub fn unauthorized(message: impl Display) -> Self {
        Self::new(StatusCode::UNAUTHORIZED, "unauthorized", message)
    }

    pub fn forbidden(message: impl Display) -> Self {
        QueryError::Forbidden(format!("{message:#}")).into()
    }

    pub fn not_found(message: impl Display) -> Self {
        Self::new(StatusCode::NOT_FOUND, "not_found", message)
    }

    pub fn gap(message: impl Display) -> Self {
        Self::new(StatusCode::CONFLICT, "gap", message)
    }

    pub fn exists(message: impl Display) -> Self {
        Self::new(StatusCode::CONFLICT, "exists", message)
    }

    /// Nothing was done, and work that goes on in the background will let the same request pass.
    pub fn not_ready(message: impl Display) -> Self {
        QueryError::NotReady(format!("{message:#}")).into()
    }

    pub fn wrong_method() -> Self {
        Self::new(StatusCode::METHOD_NOT_ALLOWED, "invalid", "this path takes another method: see /openapi.json")
    }

    pub fn too_large(what: &str, max_bytes: usize) -> Self {
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, "limit", format!("{what} may have up to {} MiB", max_bytes >> 20))
    }

    pub fn limit(message: impl Display) -> Self {
        QueryError::Limit(format!("{message:#}")).into()
    }

    pub fn revision_required() -> Self {
        let message = "this change could undo another if it was delayed on its way, so it was not made: \
            get /v1/me, and send that reply's header Ledger-Revision with the change";
        Self::new(StatusCode::PRECONDITION_REQUIRED, "revision_required", message)
    }

    pub fn unavailable(message: impl Display) -> Self {
        QueryError::Unavailable(format!("{message:#}")).into()
    }

    /// Nothing was done, and this node can do nothing until its operator has acted.
    pub fn needs_operator(message: impl Display) -> Self {
        Self { retry_after: Some(OPERATOR_SECONDS), ..Self::unavailable(message) }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        (self.status, self.retry_after.map(|seconds| [(RETRY_AFTER, seconds)]), Json(ErrorBody { error: self }))
            .into_response()
    }
}

impl utoipa::IntoResponses for ApiError {
    fn responses() -> BTreeMap<String, RefOr<utoipa::openapi::Response>> {
        let content = Content::new(Some(<ErrorBody as utoipa::PartialSchema>::schema()));
        let description = "400 invalid, 401 unauthorized, 403 forbidden, 404 not_found or unknown_fund, \
            409 past_watermark, gap, exists or conflict, 413 or 422 limit, 428 revision_required, 503 unavailable or not_ready";
        let response = ResponseBuilder::new().description(description).content("application/json", content).build();
        [("default".to_owned(), response.into())].into()
    }
}

impl From<LedgerError> for ApiError {
    fn from(error: LedgerError) -> Self {
        match error {
            LedgerError::Refused(Refusal::Overtaken(_) | Refusal::Interrupted) => {
                Self { retry_after: Some(BUSY_SECONDS), ..Self::unavailable(error) }
            }
            LedgerError::Refused(Refusal::TooLarge { most, .. }) => Self::too_large("a change, as it is stored,", most),
            LedgerError::Refused(refusal @ Refusal::Full(_)) => Self::limit(refusal),
            LedgerError::Refused(refusal @ Refusal::Invalid(_)) => Self::invalid(refusal),
            LedgerError::Unavailable(_)
            | LedgerError::Refused(
                Refusal::Fenced(_)
                | Refusal::Taken
                | Refusal::StaleIncarnation(_)
                | Refusal::TooFewCopies { .. }
                | Refusal::InOneZone(_)
                | Refusal::NotArchived(_)
                | Refusal::Unbalanced(_)
                | Refusal::Replaced,
            ) => Self::unavailable(error),
        }
    }
}

impl From<QueryError> for ApiError {
    fn from(error: QueryError) -> Self {
        let (status, is_busy) = (error.http_status(), matches!(error, QueryError::Busy(_)));
        let retry_after = is_busy.then_some(BUSY_SECONDS);
        Self { retry_after, ..Self::new(StatusCode::from_u16(status).expect("a status code"), error.code(), error) }
    }
}

impl From<admission::Busy> for ApiError {
    fn from(busy: admission::Busy) -> Self {
        QueryError::from(busy).into()
    }
}

impl From<Halt> for ApiError {
    fn from(halt: Halt) -> Self {
        match halt {
            Halt::Busy(busy) => busy.into(),
            Halt::TooLarge(_) => Self::limit(format!("{halt}: send less at once")),
            Halt::Abandoned | Halt::Revoked => Self::unavailable(halt),
        }
    }
}

impl From<HoldingsError> for ApiError {
    fn from(error: HoldingsError) -> Self {
        crate::sql_holdings::classify(error).into()
    }
}

impl From<workpapers::Error> for ApiError {
    fn from(error: workpapers::Error) -> Self {
        use workpapers::Error;
        match error {
            Error::Invalid(_) => Self::invalid(error),
            Error::NotFound(_) => Self::not_found(error),
            Error::Forbidden(_) => Self::forbidden(error),
            Error::Conflict(_) => Self::new(StatusCode::CONFLICT, "conflict", error),
            Error::Limit(_) => Self::limit(error),
            Error::Unavailable(_) | Error::Store(_) => Self::unavailable(error),
            Error::Halt(halt) => halt.into(),
            Error::Ledger(error) => error.into(),
        }
    }
}

impl From<import::ImportError> for ApiError {
    fn from(error: import::ImportError) -> Self {
        if error.is_unreadable { Self::unavailable(error) } else { Self::invalid(error) }
    }
}

impl From<QueryRejection> for ApiError {
    fn from(rejection: QueryRejection) -> Self {
        Self::invalid(rejection.body_text())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_that_is_too_large_for_the_ledger_has_met_a_limit() {
        let error = ApiError::from(LedgerError::from(Refusal::TooLarge { bytes: 65 << 20, most: 64 << 20 }));
        assert_eq!((error.status, error.code), (StatusCode::PAYLOAD_TOO_LARGE, "limit"));
        assert!(error.message.contains("64 MiB"), "{}", error.message);
    }

    #[test]
    fn a_certificate_that_is_too_large_has_met_a_limit() {
        assert_eq!(ApiError::from(evidence::IssueError::TooLarge).code, "limit");
    }
}
