//! Which of a shared struct's parameters each call takes. It decides both what is refused and what is described.

use super::error::{ApiError, Result};
use axum::extract::{MatchedPath, Query};
use axum::http::{Method, request::Parts};

/// The parameters that a call parses and has no use for. To ignore one would mislead.
pub fn left_out(method: &Method, path: &str) -> Vec<&'static str> {
    let own: &[&str] = match path {
        "/v1/holdings" => return Vec::new(),
        "/v1/statement" => return vec!["items"],
        "/v1/holdings/wallets" => &["wallet", "after"],
        "/v1/balances/native" => &["after", "token", "token_id", "cursor", "limit"],
        "/v1/balances/tokens" => &["after", "token_id", "cursor", "limit"],
        "/v1/unexplained" => &["token_id"],
        "/v1/unexplained/summary" => &["token_id", "cursor", "limit"],
        "/v1/reconcile" => &[
            "wallet",
            "after",
            "token",
            "token_id",
            "cursor",
            "limit",
            "window",
            "zone",
            "date_order",
            "netting",
            "until",
        ],
        "/v1/reconcile/transactions" => &["wallet", "token", "token_id", "cursor", "limit"],
        "/v1/certificate/transactions" => &["wallet", "kind", "save"],
        "/v1/certificate" if method == Method::POST => {
            &["wallet", "kind", "after", "window", "zone", "date_order", "netting", "until", "save"]
        }
        "/v1/funds" | "/v1/tokens" => &["unit", "exact_digits", "file_names"],
        "/v1/console/balances" | "/v1/console/movements.csv" => &["cursor", "limit"],
        "/v1/console/wallets.csv" => &["wallet", "after", "cursor", "limit"],
        _ => &[],
    };
    [own, &["every", "items", "totals"]].concat()
}

/// Refuses a request that has one of those.
pub fn check(request: &Parts) -> Result<()> {
    let left_out = left_out(&request.method, request.extensions.get().map_or("", MatchedPath::as_str));
    let Query::<Vec<(String, String)>>(given) = Query::try_from_uri(&request.uri)?;
    match given.iter().find(|(name, _)| left_out.contains(&name.as_str())) {
        Some((name, _)) => Err(ApiError::invalid(format!("this call does not take `{name}`"))),
        None => Ok(()),
    }
}
