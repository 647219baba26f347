//! Copies an answer into the certificate's own types, field by field, so that a change to answers cannot change the
//! signed format. The types of the crate `reconciliation` are part of that format already.

use crate::http::reconcile::transactions::Matched;
use crate::sql_holdings::as_of;
use corvid::{B256, Span};
use evidence::{
    Answer, BookEntry, BooksHasher, Break, BreakKind, Decimals, Fund, Holding, Line, MAX_LISTED_ENTRIES, MAX_NUMBER,
    Report, RuledToken, SharedWallet, Transactions, Undecoded, Unexplained, Wallet,
};
use holdings::{Balances, BookBalance, Books, Reconciliation, Rules, Statement, Subject, unbounded as amount};
use query::Bound;
use reconciliation::NamedWallets;
use reconciliation::transactions::Reconciled;
use std::{collections::BTreeSet, sync::Arc};

/// What a certificate of one fund or wallet reports.
pub enum Figures {
    Holdings(Balances),
    Statement(Statement),
}

impl Figures {
    /// A statement, if there is a `from_block`.
    pub async fn read(
        service: &std::sync::Arc<holdings::Holdings>,
        as_of: &holdings::AsOf,
        subject: &Subject,
        from_block: Option<corvid::Height>,
    ) -> Result<Self, holdings::HoldingsError> {
        match from_block {
            Some(first) => service.statement(as_of, subject, first).await.map(Self::Statement),
            None => service.holdings(as_of, subject).await.map(Self::Holdings),
        }
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Holdings(balances) => balances.holdings.len(),
            Self::Statement(statement) => statement.lines.len(),
        }
    }

    /// Unless it `may_share`, the subject is known to share no wallet.
    pub fn report(self, bound: &Bound, subject: Subject, may_share: bool) -> Report {
        let (answer, warnings) = match self {
            Self::Holdings(balances) => of_holdings(balances),
            Self::Statement(statement) => of_statement(statement),
        };
        if may_share {
            report(bound, [subject], answer, warnings)
        } else {
            unshared(bound, [subject], answer, warnings)
        }
    }
}

fn of_holdings(balances: Balances) -> (Answer, holdings::Warnings) {
    let row = |row: holdings::Holding| Holding {
        token: row.token,
        token_id: row.token_id,
        amount: amount(row.amount),
        symbol: row.label.symbol,
        decimals: row.label.decimals,
        undecoded: row.label.marks.undecoded,
        unexplained: row.label.marks.unexplained,
        negative: row.label.negative,
    };
    let rows = balances.holdings.into_iter().map(row).collect();
    (Answer::Holdings { rows }, balances.warnings)
}

fn of_statement(statement: Statement) -> (Answer, holdings::Warnings) {
    let row = |row: holdings::StatementLine| Line {
        token: row.token,
        token_id: row.token_id,
        opening: amount(row.opening),
        inflow: amount(row.inflow),
        outflow: amount(row.outflow),
        joined: amount(row.joined),
        left: amount(row.left),
        closing: amount(row.closing),
        internal: amount(row.internal),
        symbol: row.label.symbol,
        decimals: row.label.decimals,
        undecoded: row.label.marks.undecoded,
        unexplained: row.label.marks.unexplained,
        negative: row.label.negative,
    };
    let (from_block, rows) = (statement.from_block, statement.lines.into_iter().map(row).collect());
    (Answer::Statement { from_block, rows }, statement.warnings)
}

/// The balances that were compared, and the digest of them all if they are too many to list.
fn kept_books(bound: &Bound, books: &Books) -> (Vec<BookEntry>, Option<B256>) {
    let as_of = as_of(bound);
    let all = || books.compared(&as_of);
    let hash = all().nth(MAX_LISTED_ENTRIES).map(|_| {
        let mut hasher = BooksHasher::default();
        for (fund, booked) in all() {
            reconciliation::stop::checkpoint();
            hasher.add(fund, (booked.asset, booked.wallet), booked.amount);
        }
        hasher.finish()
    });
    let is_listed = |(fund, booked): &(&str, BookBalance)| {
        hash.is_none() || booked.amount.is_zero() || (booked.wallet.is_none() && books.funds[*fund].is_by_wallet())
    };
    let entry = |(fund, booked): (&str, BookBalance)| BookEntry {
        fund: fund.into(),
        token: booked.asset.token,
        token_id: booked.asset.token_id,
        wallet: booked.wallet,
        amount: amount(booked.amount),
    };
    (all().filter(is_listed).map(entry).collect(), hash)
}

/// `books_sha256` is of the file that `books` were read from. They are all of it, or else one fund was asked about.
pub fn of_reconciliation(
    bound: &Bound,
    books_sha256: B256,
    (books, named_wallets): (&Books, Option<NamedWallets>),
    is_all: bool,
    result: Reconciliation,
) -> Report {
    let row = |row: holdings::Break| Break {
        fund: row.fund.into(),
        token: row.token,
        token_id: row.token_id.as_deref().copied(),
        kind: match row.kind {
            holdings::BreakKind::Differs => BreakKind::Differs,
            holdings::BreakKind::OnlyInBooks => BreakKind::OnlyInBooks,
            holdings::BreakKind::OnlyOnChain => BreakKind::OnlyOnChain,
            holdings::BreakKind::WalletNotOwned => BreakKind::WalletNotOwned,
        },
        wallet: row.wallet.as_deref().copied(),
        books: amount(row.books),
        chain: amount(row.chain),
        difference: amount(row.difference),
        assessment: row.assessment,
        symbol: row.label.symbol,
        decimals: row.label.decimals,
        undecoded: row.label.marks.undecoded,
        unexplained: row.label.marks.unexplained,
        negative: row.label.negative,
    };
    let (entries, books_hash) = kept_books(bound, books);
    let answer = Answer::Reconciliation {
        books_sha256,
        matched: result.matched,
        rows: result.breaks.into_iter().map(row).collect(),
        omitted_funds: is_all.then_some(result.not_in_books.len() as u64),
        not_in_books: None,
        books_hash,
        materiality: result.materiality.map(Box::new),
        named_wallets,
        books: entries,
    };
    report(bound, books.funds.keys().cloned().map(Subject::Fund), answer, result.warnings)
}

pub fn of_transactions(matched: Matched, until_hash: B256, is_all: bool) -> Report {
    let Matched { bound, sha256: books_sha256, zone, question, answer, materiality, not_in_books, .. } = matched;
    let holdings::TransactionsAnswer {
        result: Reconciled { counts, rows, bridges, .. },
        until_block,
        tokens,
        warnings,
        ..
    } = answer;
    let holdings::TransactionsQuestion { entries, terms, valuation, named_wallets, .. } =
        Arc::unwrap_or_clone(question);
    let rounded = |token| {
        let decimals = bound.view.tokens.get(&token, bound.tokens_version)?.decimals;
        (valuation.policy.places? < decimals).then_some(Decimals { token, decimals })
    };
    let (funds, entries): (Vec<_>, _) = entries.into_iter().unzip();
    let transactions = Transactions {
        books_sha256,
        zone,
        terms,
        until_block,
        until_hash,
        counts,
        omitted_funds: is_all.then_some(not_in_books.len() as u64),
        materiality,
        named_wallets,
        decimals: tokens.into_iter().filter_map(rounded).collect(),
        rows,
        bridges,
        entries,
    };
    report(&bound, funds.into_iter().map(Subject::Fund), Answer::Transactions(transactions.into()), warnings)
}

fn report(
    bound: &Bound,
    subjects: impl IntoIterator<Item = Subject>,
    answer: Answer,
    warnings: holdings::Warnings,
) -> Report {
    let report = unshared(bound, subjects, answer, warnings);
    Report { shared_wallets: shared_wallets(bound, &report.funds, &report.answer), ..report }
}

pub fn rules(bound: &Bound) -> Result<Rules, holdings::HoldingsError> {
    Rules::new(&bound.view, bound.tokens_version, bound.decoder_version)
}

fn unshared(
    bound: &Bound,
    subjects: impl IntoIterator<Item = Subject>,
    answer: Answer,
    holdings::Warnings { undecoded, unexplained, negative_balances }: holdings::Warnings,
) -> Report {
    let funds = Vec::from_iter(subjects.into_iter().map(|subject| fund(bound, subject)));
    let undecoded = Undecoded { wallet_events: undecoded.wallet_events, tokens: undecoded.tokens };
    let holdings::Unexplained { wallet_events, tokens, harmless_version } = unexplained;
    let (stamp, rules) = (bound.stamp(), rules(bound).expect("the answer was made under them"));
    Report {
        tokens_version: Some(stamp.tokens_version.0),
        // It has no digest of the fund list, which would confirm guesses at the other funds.
        tokens_digest: Some(stamp.tokens_digest),
        decoder_digest: Some(stamp.decoder_digest),
        token_rules: Some(rules.list().into_iter().map(|(token, rule)| RuledToken { token, rule }).collect()),
        unexplained: Some(Unexplained { wallet_events, tokens, harmless_version }),
        negative_balances: Some(negative_balances).filter(|&count| count > 0),
        judges_wallets: negative_balances > 0 && funds.iter().any(|it| it.wallets.len() > 1),
        counts_items: bound.view.tokens.counts_items(bound.tokens_version),
        omits_ether_logs: rules.coin_logs().is_some(),
        coin_logs: rules.coin_logs().filter(|&address| address != corvid::token::ETHER_LOGS),
        shared_wallets: funds.iter().all(|fund| fund.name.is_some()).then(Vec::new),
        ..Report::new(answer, funds, undecoded, stamp.funds_version.0, stamp.decoder_version.0)
    }
}

/// At every block whose ownership enters the answer. Funds that are not certified are only counted.
fn shared_wallets(bound: &Bound, funds: &[Fund], answer: &Answer) -> Option<Vec<SharedWallet>> {
    let certified: BTreeSet<&str> = funds.iter().map(|fund| fund.name.as_deref()).collect::<Option<_>>()?;
    let first = match answer {
        Answer::Statement { from_block, .. } => from_block.saturating_sub(1),
        Answer::Transactions(it) => it.terms.from_block.saturating_sub(1),
        Answer::Holdings { .. } | Answer::Reconciliation { .. } => bound.block,
    };
    let (registry, blocks) = ((&bound.view.funds, bound.funds_version), Span::new(first, bound.block + 1));
    let is_certified = |fund: &str| certified.contains(fund);
    let copy = |holdings::SharedWallet { wallet, funds, other_funds }| SharedWallet { wallet, funds, other_funds };
    Some(holdings::shared_wallets(registry, blocks, is_certified, is_certified).into_iter().map(copy).collect())
}

fn fund(bound: &Bound, subject: Subject) -> Fund {
    match subject {
        Subject::Wallet(wallet) => Fund { name: None, wallets: vec![Wallet { wallet, from_block: 0, to_block: None }] },
        Subject::Fund(name) => {
            let (_, holds) = bound.view.funds.get(&name, bound.funds_version).expect("the fund has been answered for");
            // No chain reaches such heights, so lowering one changes no balance.
            let wallets = holds.iter().map(|hold| Wallet {
                wallet: hold.wallet,
                from_block: hold.from_block.min(MAX_NUMBER),
                to_block: hold.to_block.map(|block| block.min(MAX_NUMBER)),
            });
            Fund { name: Some(name), wallets: wallets.collect() }
        }
    }
}
