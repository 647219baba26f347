//! Funds, tokens and ABIs.

use super::App;
use super::admin::change;
use super::answers::with_file;
use super::error::{ApiError, Result};
use super::files::FileParams;
use super::request::{Admin, Caller, NoParams, Params, Upload};
use crate::node::Node;
use axum::Json;
use axum::extract::State;
use ledger::{Abi, Command, Outcome};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tokio::task::block_in_place;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

/// The largest ABI. Every node holds all of them in memory.
const MAX_ABI_BYTES: usize = 1 << 20;

pub fn routes() -> OpenApiRouter<Arc<Node>> {
    OpenApiRouter::new()
        .routes(routes!(list_funds, import_funds))
        .routes(routes!(import_tokens))
        .routes(routes!(list_abis, add_abi))
}

#[derive(Serialize, ToSchema)]
struct FundList {
    funds_version: u64,
    funds: Vec<FundEntry>,
}

#[derive(Serialize, ToSchema)]
struct FundEntry {
    fund: String,
    /// Its rows in the table `funds`.
    wallets: usize,
}

/// The funds that the user may see.
#[utoipa::path(get, path = "/v1/funds", responses((status = OK, body = FundList), ApiError))]
async fn list_funds(Caller { user, view }: Caller, _: Params<NoParams>) -> Json<FundList> {
    let visible = view.funds.iter(view.funds.version).filter(|(fund, _)| user.may_see(fund));
    let funds = visible.map(|(fund, wallets)| FundEntry { fund: fund.to_owned(), wallets: wallets.len() }).collect();
    Json(FundList { funds_version: view.funds.version.0, funds })
}

#[derive(Serialize, ToSchema)]
struct FundsImported {
    funds_version: u64,
    funds: usize,
    wallets: usize,
}

/// Redefines the funds that a file names, and leaves the others. All of it is imported, or none.
#[utoipa::path(post, path = "/v1/funds", params(FileParams),
    request_body(content = String, content_type = "text/csv", description = "`fund`, `wallet`, and optionally \
        `from_block` and `to_block`."),
    responses((status = OK, body = FundsImported), ApiError),
)]
async fn import_funds(
    State(node): App,
    Params(params): Params<FileParams>,
    Upload(admin, file): Upload<Admin>,
) -> Result<Json<FundsImported>> {
    let options = params.of_list()?;
    let import = block_in_place(|| import::funds(&file, &options, &admin.0.view.funds))?;
    let (funds, wallets) = (import.len(), import.values().map(Vec::len).sum());
    let outcome =
        change(&node, &admin, with_file(params.noted_on("import funds"), &file), Command::ImportFunds(import)).await?;
    let Outcome::Funds(version) = outcome else { unreachable!("{outcome:?} is no answer to an import") };
    Ok(Json(FundsImported { funds_version: version.0, funds, wallets }))
}

#[derive(Serialize, ToSchema)]
struct TokensImported {
    tokens: usize,
}

/// Sets the symbols, decimals and rules of the tokens that a file names, and leaves the others.
#[utoipa::path(post, path = "/v1/tokens", params(FileParams),
    request_body(content = String, content_type = "text/csv", description = "`token`, `symbol`, `decimals`, and optionally \
        `rule`."),
    responses((status = OK, body = TokensImported), ApiError),
)]
async fn import_tokens(
    State(node): App,
    Params(params): Params<FileParams>,
    Upload(admin, file): Upload<Admin>,
) -> Result<Json<TokensImported>> {
    let options = params.of_list()?;
    let import = block_in_place(|| import::tokens(&file, &options, &admin.0.view.tokens))?;
    let tokens = import.len();
    change(&node, &admin, with_file(params.noted_on("import tokens"), &file), Command::ImportTokens(import)).await?;
    Ok(Json(TokensImported { tokens }))
}

#[derive(Serialize, ToSchema)]
struct AbiList {
    abis: Vec<AbiEntry>,
}

#[derive(Serialize, ToSchema)]
struct AbiEntry {
    name: String,
    /// The first version that has it.
    decoder_version: u64,
    /// False while that version is being built.
    active: bool,
}

/// The registered ABIs, in the order that they were added.
#[utoipa::path(get, path = "/v1/abis", responses((status = OK, body = AbiList), ApiError))]
async fn list_abis(Caller { view, .. }: Caller, _: Params<NoParams>) -> Json<AbiList> {
    let entry = |(abi, decoder_version): (&Abi, u64)| AbiEntry {
        name: abi.name.clone(),
        decoder_version,
        active: decoder_version <= view.decoders.active.0,
    };
    Json(AbiList { abis: view.decoders.abis(view.decoders.newest()).zip(1..).map(entry).collect() })
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct AbiName {
    /// Tells its tables from those of other ABIs with events of the same name.
    name: String,
}

#[derive(Serialize, ToSchema)]
struct AbiAdded {
    decoder_version: u64,
    /// The tables that it adds, which appear once the version has decoded all history.
    tables: Vec<String>,
}

/// Starts a new decoder version, unless every event of the ABI is known. The old one serves until the new one has caught up.
#[utoipa::path(post, path = "/v1/abis", params(AbiName),
    request_body(content = Value, description = "A standard JSON ABI of up to 1 MiB."),
    responses((status = OK, body = AbiAdded), ApiError),
)]
async fn add_abi(
    State(node): App,
    Params(abi): Params<AbiName>,
    Upload(admin, file): Upload<Admin>,
) -> Result<Json<AbiAdded>> {
    if file.len() > MAX_ABI_BYTES {
        return Err(ApiError::too_large("an ABI", MAX_ABI_BYTES));
    }
    let request = with_file(format!("add the ABI {}", abi.name), &file);
    let abi = Abi { name: abi.name, json: std::str::from_utf8(&file).map_err(ApiError::invalid)?.into() };
    let mut decoders = admin.0.view.decoders.clone();
    let before = segment::Decoder::of(&decoders, decoders.newest()).map_err(ApiError::unavailable)?;
    let version = decoders.add(abi.clone());
    let after = block_in_place(|| segment::Decoder::new(version, decoders.abis(version))).map_err(ApiError::invalid)?;
    let tables: Vec<_> = after.tables()[before.tables().len()..].iter().map(|table| table.name.clone()).collect();
    if tables.is_empty() {
        // A version would have all of history decoded and indexed again, to the same result.
        return Ok(Json(AbiAdded { decoder_version: before.version().0, tables }));
    }
    let outcome = change(&node, &admin, request, Command::AddAbi(abi)).await?;
    let Outcome::Decoder(version) = outcome else { unreachable!("{outcome:?} is no answer to an ABI") };
    Ok(Json(AbiAdded { decoder_version: version.0, tables }))
}
