//! Keeps a reconciliation as a run of a register.

use super::policy::Asked;
use super::warned::Warned;
use super::witness::Exact;
use crate::http::books::BooksUpload;
use crate::http::breaks::{Addition, register_name};
use crate::http::error::{ApiError, Result};
use crate::http::question::Question;
use crate::node::Node;
use admission::Account;
use corvid::{Asset, B256, Height, Millis};
use ledger::{PeriodName, Pin};
use query::Bound;
use reconciliation::{Amount, Assessment, Materiality, NamedWallets, transactions};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tokio::task::block_in_place;
use utoipa::IntoParams;
use workpapers::{Basis, Compared, Finding, MAX_RUN_BREAKS, Method, Reader, Request, RunRow, SavedRun, Terms};

/// What a break takes while it is matched, written and read back.
const BREAK_BYTES: usize = 1 << 10;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SaveParams {
    /// Also keeps this run, and its breaks in the register of this name. It needs the header `Change-Id`.
    save: Option<String>,
}

impl SaveParams {
    pub fn is_given(&self) -> bool {
        self.save.is_some()
    }
}

/// A run that is to be saved.
pub struct Saving {
    register: PeriodName,
    request: Request,
    addition: Addition,
    books_sha256: B256,
    reading: BTreeSet<String>,
}

/// A repeat of a saved request must get the breaks that were saved. So this bounds `asked` as its first attempt was.
pub async fn saving(
    node: &Node,
    asked: &mut Asked<Question>,
    addition: Addition,
    upload: &BooksUpload,
) -> Result<Option<Saving>> {
    let Some(register) = asked.save.save.as_deref().map(register_name).transpose()? else { return Ok(None) };
    let files = (upload.sha256, upload.beside.each_ref().map(|file| file.as_ref().map(|it| it.sha256)));
    let (caller, question) = (&upload.caller, &mut asked.question);
    let request = addition.request(caller, &files)?;
    if let Some(entry) = node.workpapers.made(&caller.view, &request).await?.filter(|_| question.period.is_none())
        && let Some(SavedRun { run: first, .. }) =
            node.workpapers.read(&caller.view, &caller.user, |it| Ok(it.through(entry)?.saved(register))).await?
    {
        let RunRow { basis, until_block, is_final, .. } = first;
        let pins = [&mut question.funds_version, &mut question.tokens_version, &mut question.decoder_version];
        for (pin, version) in pins.into_iter().zip([basis.funds_version, basis.tokens_version, basis.decoder_version]) {
            pin.get_or_insert(Pin { version, digest: None });
        }
        if !is_final {
            question.so_far = true;
            question.at.get_or_insert(basis.block.to_string());
            asked.matching.until = until_block.map(|block| block.to_string());
        }
    }
    Ok(Some(Saving { register, request, addition, books_sha256: upload.sha256, reading: asked.reading.clone() }))
}

/// What a reconciliation has compared.
pub struct Scope<'a> {
    pub bound: &'a Bound,
    pub matched: Option<Matching<'a>>,
    pub funds: BTreeSet<String>,
    pub materiality: Option<&'a Materiality>,
    pub named_wallets: Option<&'a NamedWallets>,
    pub warned: Warned<'a>,
}

/// The same for transactions.
#[derive(Clone, Copy)]
pub struct Matching<'a> {
    pub question: &'a holdings::TransactionsQuestion,
    pub cut_offs: [Option<Millis>; 2],
    pub until_block: Height,
    pub zone: &'a str,
    pub cancelled_rounding: &'a BTreeMap<String, u64>,
}

impl Saving {
    /// `rows` are all the differences, by fund, with those that were set aside.
    pub async fn save(
        self,
        (node, memory): (&Node, &Account),
        Scope { bound, matched, funds, materiality, named_wallets, warned }: Scope<'_>,
        rows: &[&dyn Found],
        witness: &Exact<'_>,
    ) -> Result<SavedRun> {
        let Self { register, request, addition, books_sha256, reading } = self;
        if !bound.stamp().certified {
            return Err(ApiError::invalid("only a run of certified blocks can be saved"));
        }
        let is_material_in_aggregate = materiality.and_then(Materiality::material_in_aggregate).is_some();
        let is_break = |it: &Assessment| it.is_saved(is_material_in_aggregate);
        // One too many is enough to be refused.
        let breaks = || rows.iter().filter(|row| is_break(row.assessment())).take(MAX_RUN_BREAKS + 1);
        let _held = memory.try_hold(memory.capped(breaks().count() * BREAK_BYTES) / 2)?;
        let findings = block_in_place(|| breaks().map(|row| row.finding(matched)).collect());
        let (edges, until_block) = matched.map(|it| (it.question.terms, it.until_block)).unzip();
        let basis = Basis {
            block: bound.block,
            block_hash: bound.block_hash,
            compared: if matched.is_some() { Compared::Transactions } else { Compared::Balances },
            from_block: edges.map(|it| it.from_block),
            cut_offs_ms: matched.map(|it| it.cut_offs).unwrap_or_default(),
            funds_version: bound.funds_version.0,
            tokens_version: bound.tokens_version.0,
            decoder_version: bound.decoder_version.0,
        };
        let booked_ms = edges.map(|it| it.after_ms.map_or(0, |after| after + 1)..=it.at_ms);
        let (is_final, policy) = (bound.is_final, materiality.map(|it| it.policy.clone()));
        let method = Method {
            window_days: edges.map(|it| it.window_days),
            zone: matched.map(|it| it.zone.into()),
            netting: edges.and_then(|it| it.netting),
            reading,
        };
        let (mut set_aside, mut small_values) = (BTreeMap::new(), BTreeMap::new());
        block_in_place(|| {
            for own in rows.chunk_by(|a, b| a.fund() == b.fund()) {
                let (fund, all) = (|| own[0].fund().to_owned(), || own.iter().map(|row| row.assessment()));
                let count = all().filter(|it| !is_break(it)).count() as u64;
                set_aside.extend((count > 0).then(|| (fund(), count)));
                small_values.extend(is_material_in_aggregate.then(|| (fund(), Materiality::small_value_of(all()))));
            }
        });
        let terms = Terms {
            register,
            basis,
            funds: funds.iter().collect(),
            booked_ms,
            until_block,
            is_final,
            books_sha256,
            policy,
            method,
            by_wallet: named_wallets.iter().filter(|it| !it.summed).flat_map(|it| &it.funds).collect(),
            set_aside: set_aside.into(),
            is_material_in_aggregate,
            small_values: small_values.into(),
            cancelled_rounding: matched.map(|it| it.cancelled_rounding.clone().into()).unwrap_or_default(),
            warnings: block_in_place(|| warned.lines(&funds, materiality, named_wallets)),
            resolved_disputes: None,
        };
        let words = format!(
            "save a run of block {} in the register {register}: books with SHA-256 {books_sha256:x}",
            bound.block
        );
        addition.entry.note_beside(node, &request.author.name, words).await?;
        let decide = |reader: Reader, _: &_| reader.save(terms, findings, witness);
        let reply = |reader: Reader| Ok(reader.saved(register));
        match node.workpapers.add(&request, BTreeMap::new(), decide, reply).await? {
            Some(saved) if (saved.run.basis, saved.run.until_block) == (basis, until_block) => Ok(saved),
            Some(_) => Err(ApiError::unavailable("another attempt has just saved this run: repeat it to get that one")),
            None => Err(ApiError::forbidden("the run was saved, and you may no longer see its funds")),
        }
    }
}

/// A row of a reconciliation.
pub trait Found: Sync {
    fn fund(&self) -> &str;
    fn assessment(&self) -> &Assessment;
    fn finding(&self, matched: Option<Matching>) -> Finding;
}

fn name_of(kind: impl Serialize) -> Box<str> {
    serde_json::json!(kind).as_str().expect("a kind is a name").into()
}

impl Found for holdings::Break {
    fn fund(&self) -> &str {
        &self.fund
    }

    fn assessment(&self) -> &Assessment {
        &self.assessment
    }

    fn finding(&self, _: Option<Matching>) -> Finding {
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

/// The rounding of all of one asset's rows, which no break of theirs has.
pub struct RoundedOff<'a>(&'a transactions::Bridge, Assessment);

impl<'a> RoundedOff<'a> {
    pub fn of(bridge: &'a transactions::Bridge) -> Option<Self> {
        bridge.rounded_off().map(|assessment| Self(bridge, assessment))
    }
}

impl Found for RoundedOff<'_> {
    fn fund(&self) -> &str {
        &self.0.fund
    }

    fn assessment(&self) -> &Assessment {
        &self.1
    }

    fn finding(&self, _: Option<Matching>) -> Finding {
        let Self(bridge, assessment) = self;
        Finding {
            fund: bridge.fund.as_str().into(),
            token: bridge.token,
            token_id: bridge.token_id.map(Box::new),
            wallet: bridge.wallet,
            kind: "rounding".into(),
            books: bridge.rounding.clone(),
            difference: bridge.rounding.clone(),
            symbol: bridge.symbol.as_deref().map(Box::from),
            decimals: bridge.decimals,
            value: assessment.value.clone(),
            ..Finding::default()
        }
    }
}

impl Found for transactions::Break {
    fn fund(&self) -> &str {
        &self.fund
    }

    fn assessment(&self) -> &Assessment {
        &self.assessment
    }

    fn finding(&self, matched: Option<Matching>) -> Finding {
        let candidates = self.candidates.as_ref();
        let entries = matched.map_or(&[][..], |it| &it.question.entries[&self.fund]);
        let asset = Asset { token: self.token, token_id: self.token_id };
        let row = |&line: &u32| {
            let nth = entries.binary_search_by_key(&(asset, self.wallet, line), |it| (it.asset, it.wallet, it.line));
            Some(&entries[nth.ok()?])
        };
        // The first candidate is the row that was left over.
        let own_lines = self.lines.iter().chain(candidates.and_then(|it| it.lines.first()));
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
            booked_ms: own_lines.filter_map(row).map(|it| it.when.first).min(),
            tx_hash: self.tx_hash.map(Box::new),
            hash_is_booked: self.lines.iter().filter_map(row).any(|it| it.tx_hash.is_some()),
            block: self.place.as_ref().map(|place| place.block),
            event_index: self.place.as_ref().and_then(|place| place.event_index),
            candidates: candidates.map(|it| it.tx_hashes.clone()).unwrap_or_default(),
        }
    }
}
