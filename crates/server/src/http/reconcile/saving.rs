//! Keeps a reconciliation as a run of a register.

use crate::http::books::BooksUpload;
use crate::http::breaks::{Addition, register_name};
use crate::http::error::{ApiError, Result};
use crate::node::Node;
use admission::Account;
use corvid::{B256, Height};
use ledger::PeriodName;
use query::Bound;
use reconciliation::{Amount, Materiality, transactions};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use tokio::task::block_in_place;
use utoipa::IntoParams;
use workpapers::{Compared, Finding, MAX_RUN_BREAKS, Reader, Request, RunRow, Terms};

/// What a break takes while it is matched, written and read back.
const BREAK_BYTES: usize = 1 << 10;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SaveParams {
    /// Also keeps this run, and its breaks in the register of this name. It needs the header `Change-Id`.
    save: Option<String>,
}

/// A run that is to be saved.
pub struct Saving {
    register: PeriodName,
    request: Request,
    addition: Addition,
    books_sha256: B256,
}

#[derive(Serialize)]
pub struct Saved {
    #[serde(flatten)]
    run: RunRow,
    #[serde(flatten)]
    counts: workpapers::Saved,
}

impl SaveParams {
    pub fn saving(&self, addition: Addition, upload: &BooksUpload) -> Result<Option<Saving>> {
        let Some(register) = self.save.as_deref().map(register_name).transpose()? else { return Ok(None) };
        let files = (upload.sha256, upload.beside.each_ref().map(|file| file.as_ref().map(|it| it.sha256)));
        let request = addition.request(&upload.caller.user, &files)?;
        Ok(Some(Saving { register, request, addition, books_sha256: upload.sha256 }))
    }
}

/// What a reconciliation has compared.
pub struct Scope<'a> {
    pub bound: &'a Bound,
    /// Of transactions.
    pub from_block: Option<Height>,
    pub funds: BTreeSet<String>,
    pub materiality: Option<&'a Materiality>,
}

impl Saving {
    /// `rows` may include differences that were set aside.
    pub async fn save(self, node: &Node, memory: &Account, scope: Scope<'_>, rows: &[impl Found]) -> Result<Saved> {
        let (Self { register, request, addition, books_sha256 }, Scope { bound, from_block, funds, materiality }) =
            (self, scope);
        if !bound.stamp().certified {
            return Err(ApiError::invalid("only a run of certified blocks can be saved"));
        }
        // One too many is enough to be refused.
        let breaks = || rows.iter().filter(|row| row.is_break()).take(MAX_RUN_BREAKS + 1);
        let _held = memory.try_hold(memory.capped(breaks().count() * BREAK_BYTES) / 2)?;
        let findings = block_in_place(|| breaks().map(Found::finding).collect());
        let terms = Terms {
            register,
            compared: if from_block.is_some() { Compared::Transactions } else { Compared::Balances },
            funds,
            from_block,
            block: bound.block,
            block_hash: bound.block_hash,
            funds_version: bound.funds_version.0,
            tokens_version: bound.tokens_version.0,
            decoder_version: bound.decoder_version.0,
            books_sha256,
            policy: materiality.map(|it| it.policy.clone()),
        };
        let words = format!(
            "save a run of block {} in the register {register}: books with SHA-256 {books_sha256:x}",
            bound.block
        );
        addition.entry.note_beside(node, &request.author.name, words).await?;
        let reply = |reader: Reader| Ok(reader.saved(register).map(|(run, counts)| Saved { run, counts }));
        let saved = node.workpapers.add(&request, Vec::new(), |reader, _| reader.save(terms, findings), reply).await?;
        saved.ok_or_else(|| ApiError::forbidden("the run was saved, and you may no longer see its funds"))
    }
}

/// A row of a reconciliation.
pub trait Found: Sync {
    fn is_break(&self) -> bool;
    fn finding(&self) -> Finding;
}

fn name_of(kind: impl Serialize) -> Box<str> {
    serde_json::json!(kind).as_str().expect("a kind is a name").into()
}

impl Found for holdings::Break {
    fn is_break(&self) -> bool {
        self.assessment.is_break()
    }

    fn finding(&self) -> Finding {
        let amount = |it: holdings::Amount| it.to_string().parse::<Amount>().expect("both are written in digits");
        Finding {
            fund: self.fund.clone(),
            token: self.token,
            token_id: self.token_id.clone(),
            wallet: self.wallet.as_deref().copied(),
            kind: name_of(self.kind),
            books: amount(self.books),
            chain: amount(self.chain),
            difference: amount(self.difference),
            symbol: self.label.symbol.as_deref().map(Box::from),
            decimals: self.label.decimals,
            value: self.assessment.value.clone(),
            ..Finding::default()
        }
    }
}

impl Found for transactions::Break {
    fn is_break(&self) -> bool {
        self.assessment.is_break()
    }

    fn finding(&self) -> Finding {
        let candidates = self.candidates.as_ref();
        Finding {
            fund: self.fund.as_str().into(),
            token: self.token,
            token_id: self.token_id.map(Box::new),
            wallet: self.wallet,
            kind: name_of(self.kind),
            books: self.books.clone(),
            chain: self.chain.clone(),
            difference: self.difference.clone(),
            symbol: self.symbol.as_deref().map(Box::from),
            decimals: self.decimals,
            value: self.assessment.value.clone(),
            lines: self.lines.iter().chain(candidates.into_iter().flat_map(|it| &it.lines)).copied().collect(),
            date: self.date.as_deref().map(Box::from),
            tx_hash: self.tx_hash.map(Box::new),
            block: self.place.as_ref().map(|place| place.block),
            event_index: self.place.as_ref().and_then(|place| place.event_index),
            candidates: candidates.map(|it| it.tx_hashes.clone()).unwrap_or_default(),
        }
    }
}
