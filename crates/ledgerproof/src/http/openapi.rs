//! What `/openapi.json` says beside what each handler declares.

use axum::http::StatusCode;
use utoipa::OpenApi as _;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{OpenApi, RefOr};

#[derive(utoipa::OpenApi)]
#[openapi(info(title = "LedgerProof"), security(("token" = [])))]
struct Outline;

pub(super) fn outline() -> OpenApi {
    let (mut document, bearer) = (Outline::openapi(), SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer)));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    document
}

/// OpenAPI requires a description of each response. One that has none gets the name of its status.
pub(super) fn describe_responses(document: &mut OpenApi) {
    let paths = document.paths.paths.values_mut();
    let operations = paths.flat_map(|path| [&mut path.get, &mut path.put, &mut path.post, &mut path.delete]).flatten();
    for (status, response) in operations.flat_map(|operation| &mut operation.responses.responses) {
        if let (RefOr::T(response), Ok(status)) = (response, status.parse::<StatusCode>())
            && response.description.is_empty()
        {
            response.description = status.canonical_reason().unwrap_or_default().into();
        }
    }
}
