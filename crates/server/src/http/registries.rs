//! Funds, tokens and ABIs.

use super::App;
use super::answers::with_sha256;
use super::body::Upload;
use super::change::Change;
use super::error::{ApiError, Result};
use super::files::{FileParams, WithFileParams, with_titles};
use super::fund_changes::FundChanges;
use super::request::{Caller, NoParams, Params};
use super::upload::TableFile;
use crate::node::Node;
use axum::Json;
use axum::extract::{Request, State};
use axum::response::Response;
use corvid::{Height, Span};
use holdings::{HoldingsError, SharedWallet};
use ledger::warning::{self, Warning};
use ledger::{Abi, Command, DecoderVersion, Ledger, LedgerError, Outcome, Subject};
use segment::Decoder;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};
use tokio::task::block_in_place;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

/// The largest ABI, counting only its events and contracts. Every node holds all of them in memory.
const MAX_ABI_BYTES: usize = 1 << 20;

pub fn routes() -> OpenApiRouter<Arc<Node>> {
    OpenApiRouter::new()
        .routes(routes!(list_funds, import_funds, remove_fund))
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
    /// The different wallets among those, if some wallet has several rows.
    #[serde(skip_serializing_if = "Option::is_none")]
    addresses: Option<usize>,
}

/// The funds that the user may see.
#[utoipa::path(get, path = "/v1/funds", responses((status = OK, body = FundList), ApiError))]
async fn list_funds(Caller { user, view }: Caller, _: Params<NoParams>) -> Json<FundList> {
    let entry = |(fund, rows): (&str, Arc<[ledger::Ownership]>)| {
        let addresses = Some(rows.chunk_by(|a, b| a.wallet == b.wallet).count()).filter(|&it| it < rows.len());
        FundEntry { fund: fund.to_owned(), wallets: rows.len(), addresses }
    };
    let (registry, version) = (view.funds.clone(), view.funds.version);
    let list = move || registry.iter(version).filter(|(fund, _)| user.may_see(fund)).map(entry).collect();
    // It passes over every wallet of every fund, so it gives way to questions.
    Json(FundList { funds_version: version.0, funds: store::in_background(store::blocking(list)).await })
}

#[derive(Serialize, ToSchema)]
struct FundsImported {
    funds_version: u64,
    funds: usize,
    wallets: usize,
    /// Those that a fund of the file and another own at the same block: `wallet`, and the names of those `funds`.
    #[schema(value_type = Vec<Object>)]
    shared_wallets: Vec<SharedWallet>,
    warnings: Vec<String>,
    dry_run: bool,
    #[serde(flatten)]
    changes: FundChanges,
}

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
struct ImportMode {
    /// Changes nothing, and replies with what would change.
    dry_run: bool,
    /// Each fund keeps its rows, but for those that overlap a row of the file with the same wallet.
    add: bool,
}

/// Redefines the funds that a file names, and leaves the others. All of it is imported, or none.
#[utoipa::path(post, path = "/v1/funds", params(ImportMode, FileParams),
    request_body(content = String, content_type = "text/csv", description = "`fund`, `wallet`, and optionally \
        `from_block` and `to_block`."),
    responses((status = OK, body = FundsImported), ApiError),
)]
async fn import_funds(
    State(node): App,
    WithFileParams(ImportMode { dry_run, add }, params): WithFileParams<ImportMode>,
    request: Request,
) -> Result<Response> {
    let (change, file) = TableFile::receive::<Change>(request, &node, |_, _, _, _| None).await?;
    let options = params.options_for(&change.view.log);
    let mut registry = change.view.funds.clone();
    let reading = file.read(|file| {
        let (mut import, titles) = import::funds_from(file, &options, &registry)?;
        let wallets = import.values().map(Vec::len).sum();
        let subjects = Vec::from_iter(import.keys().map(|fund| subject_of(fund)));
        // A repeat changes nothing, and its sender has not seen what the first attempt changed.
        let earlier = change.earlier_receipt();
        let made = earlier.and_then(|it| FundChanges::of(&mut import.clone(), (&registry, it.funds), add).ok());
        let changes = FundChanges::of(&mut import, (&registry, registry.version), add).map_err(ApiError::invalid)?;
        Ok((import, titles, wallets, subjects, made.unwrap_or(changes)))
    });
    let (import, titles, wallets, subjects, changes) = reading.await?;
    let funds = import.len();
    let request = with_sha256(params.noted_on(if add { "add to funds" } else { "import funds" }), file.sha256);
    let names: BTreeSet<String> = import.keys().cloned().collect();
    let (current, version) = if dry_run {
        let command = block_in_place(|| Command::ImportFunds(import.clone()));
        block_in_place(|| change.view.check_room(&command)).map_err(LedgerError::from)?;
        crate::headroom::check(&node.peers, &change.view, &command).await.map_err(ApiError::limit)?;
        drop(command);
        (registry.version, block_in_place(|| registry.import(import)))
    } else {
        let outcome = change.make(&node, request, subjects, Command::ImportFunds(import)).await?;
        let Outcome::Funds(version) = outcome else { unreachable!("{outcome:?} is no answer to an import") };
        // The list has the import by now.
        registry = node.ledger.view().funds.clone();
        (version, version)
    };
    // An admin may see every fund.
    let shared_wallets = block_in_place(|| {
        holdings::shared_wallets((&registry, version), Span::new(0, Height::MAX), |fund| names.contains(fund), |_| true)
    });
    let warnings = warning::lines([Warning::SharedWallets(shared_wallets.len() as u64)]);
    let imported =
        FundsImported { funds_version: current.0, funds, wallets, shared_wallets, warnings, dry_run, changes };
    Ok(with_titles(&titles, Json(imported)))
}

/// It is the same for all names that an import takes for spellings of one.
fn subject_of(fund: &str) -> Subject {
    Subject::Fund(import::outline_of_name(fund))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct NamedFund {
    fund: String,
}

#[derive(Serialize, ToSchema)]
struct FundRemoved {
    funds_version: u64,
}

/// Takes a fund off the list. Earlier versions of the list keep it.
#[utoipa::path(delete, path = "/v1/funds", params(NamedFund), responses((status = OK, body = FundRemoved), ApiError))]
async fn remove_fund(
    State(node): App,
    change: Change,
    Params(NamedFund { fund }): Params<NamedFund>,
) -> Result<Json<FundRemoved>> {
    let (request, subject) = (format!("remove the fund {fund:?}"), subject_of(&fund));
    let (registry, removal) = (&change.view.funds, Command::RemoveFund(fund.clone()));
    // One that has been removed is not refused, so that a request whose reply was lost can be repeated.
    if !registry.has_had(&fund) {
        let unknown = HoldingsError::UnknownFund { name: fund, version: registry.version };
        return Err(change.find_nothing(&node, request, (subject, removal), unknown.into()).await);
    }
    let outcome = change.make(&node, request, vec![subject], removal).await?;
    let Outcome::Funds(version) = outcome else { unreachable!("{outcome:?} is no answer to a removal") };
    Ok(Json(FundRemoved { funds_version: version.0 }))
}

#[derive(Serialize, ToSchema)]
struct TokensImported {
    tokens_version: u64,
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
    Upload(change, file): Upload<Change>,
) -> Result<Response> {
    let options = params.options();
    let (import, titles) = file.read(|file| Ok(import::tokens(file, &options, &change.view.tokens)?)).await?;
    let (tokens, request) = (import.len(), with_sha256(params.noted_on("import tokens"), file.sha256()));
    let outcome = change.make(&node, request, vec![Subject::Tokens], Command::ImportTokens(import)).await?;
    let Outcome::Tokens(version) = outcome else { unreachable!("{outcome:?} is no answer to an import") };
    Ok(with_titles(&titles, Json(TokensImported { tokens_version: version.0, tokens })))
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
    /// Those that it is bound to. With none, it reads every contract that no other ABI is bound to.
    contracts: Vec<String>,
}

/// The registered ABIs, in the order that they were added.
#[utoipa::path(get, path = "/v1/abis", responses((status = OK, body = AbiList), ApiError))]
async fn list_abis(Caller { view, .. }: Caller, _: Params<NoParams>) -> Json<AbiList> {
    let entry = |(version, abi): (DecoderVersion, &Abi)| AbiEntry {
        name: abi.name.clone(),
        decoder_version: version.0,
        active: version <= view.decoders.active,
        contracts: Decoder::contracts_of(abi).iter().map(|contract| format!("{contract:#x}")).collect(),
    };
    Json(AbiList { abis: view.decoders.history().map(entry).collect() })
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct AbiOptions {
    /// Tells its tables from those of other ABIs with events of the same name.
    name: String,
    /// The addresses, between commas, of the only contracts that it describes.
    contracts: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct AbiAdded {
    decoder_version: u64,
    /// The tables that it adds, which appear once the version has decoded all history.
    tables: Vec<String>,
}

/// About the most that JSON takes as a tree of values. An explorer quotes an ABI, so any escape may be a brace.
fn bytes_as_values(json: &[u8]) -> usize {
    let weights = [("{", 640), ("\\u", 640), ("[", 128), (",", 96)];
    weights.into_iter().map(|(mark, bytes)| memchr::memmem::find_iter(json, mark).count() * bytes).sum()
}

/// Starts a new decoder version, unless it would change nothing. The old one serves until the new one has caught up.
#[utoipa::path(post, path = "/v1/abis", params(AbiOptions),
    request_body(content = Value, description = "A JSON ABI, a compiler's output or an explorer's reply."),
    responses((status = OK, body = AbiAdded), ApiError),
)]
async fn add_abi(
    State(node): App,
    Params(abi): Params<AbiOptions>,
    Upload(change, file): Upload<Change>,
) -> Result<Json<AbiAdded>> {
    let listed = abi.contracts.iter().flat_map(|list| list.split(','));
    let address = |text: &str| {
        import::address(text.trim()).map_err(|why| ApiError::invalid(format!("the contract {text:?} {why}")))
    };
    let contracts = listed.map(address).collect::<Result<_>>()?;
    let admit = async |decoders: ledger::Decoders| {
        let parse = |file: &[u8]| {
            let text = std::str::from_utf8(file).map_err(ApiError::invalid)?;
            let admitted = Decoder::admit(&decoders, &abi.name, text, &contracts);
            admitted.map_err(|it| if it.is_too_large { ApiError::limit(it) } else { ApiError::invalid(it) })
        };
        file.read_estimated(bytes_as_values, parse).await
    };
    let (decoders, admitted) = (&change.view.decoders, admit(change.view.decoders.clone()).await?);
    let binding = abi.contracts.map_or(String::new(), |list| format!(" for {list}"));
    let request = with_sha256(format!("add the ABI {}{binding}", abi.name), file.sha256());
    let Some((abi, tables)) = admitted else {
        let decoder_version = decoders.newest().0;
        // The sender of a repeat has not seen which tables the first attempt added.
        let mut made = None;
        if let Some(receipt) = change.earlier_receipt() {
            let mut before = ledger::Decoders::default();
            let known = decoders.history().take_while(|(version, _)| *version <= receipt.decoder);
            known.for_each(|(_, abi)| _ = before.add(abi.clone()));
            made = admit(before).await.ok().flatten();
        }
        change.make(&node, request, vec![Subject::Abis], Command::Noop).await?;
        return Ok(Json(AbiAdded { decoder_version, tables: made.map(|(_, tables)| tables).unwrap_or_default() }));
    };
    if abi.json.len() > MAX_ABI_BYTES {
        return Err(ApiError::too_large("the events and contracts of an ABI", MAX_ABI_BYTES));
    }
    let outcome = change.make(&node, request, vec![Subject::Abis], Command::AddAbi(abi)).await?;
    let Outcome::Decoder(version) = outcome else { unreachable!("{outcome:?} is no answer to an ABI") };
    Ok(Json(AbiAdded { decoder_version: version.0, tables }))
}
