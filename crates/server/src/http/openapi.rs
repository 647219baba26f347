//! What `/openapi.json` says beside what each handler declares.

use super::taken;
use axum::http::{Method, StatusCode};
use utoipa::OpenApi as _;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{OpenApi, RefOr, path::Operation};

#[derive(utoipa::OpenApi)]
#[openapi(info(title = "LedgerProof"), security(("token" = [])))]
struct Outline;

pub(super) fn outline() -> OpenApi {
    let (mut document, bearer) = (Outline::openapi(), SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer)));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    document
}

/// Adds to what the handlers have declared, and takes out the parameters that they refuse.
pub(super) fn complete(document: &mut OpenApi) {
    for (path, item) in &mut document.paths.paths {
        let operations = [&mut item.get, &mut item.put, &mut item.post, &mut item.delete];
        for (method, operation) in [Method::GET, Method::PUT, Method::POST, Method::DELETE].iter().zip(operations) {
            let (Some(operation), left_out) = (operation, taken::left_out(method, path)) else { continue };
            if let Some(listed) = &mut operation.parameters {
                listed.retain(|parameter| !matches!(parameter, RefOr::T(it) if left_out.contains(&it.name.as_str())));
            }
            describe_responses(operation);
        }
    }
}

/// OpenAPI requires a description of each response. One that has none gets the name of its status.
fn describe_responses(operation: &mut Operation) {
    for (status, response) in &mut operation.responses.responses {
        if let (RefOr::T(response), Ok(status)) = (response, status.parse::<StatusCode>())
            && response.description.is_empty()
        {
            response.description = status.canonical_reason().unwrap_or_default().into();
        }
    }
}
