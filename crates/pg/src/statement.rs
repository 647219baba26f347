//! Sorts statements into queries, which the engine runs, and those that act on the connection. The rest are refused.

use crate::error::{Error, Result};
use crate::rows::Delimited;
use crate::settings::TIME_ZONE;
use datafusion::sql::sqlparser::ast::{
    CloseCursor, ContextModifier, CopyLegacyCsvOption, CopyLegacyOption, CopyOption, CopySource, CopyTarget, Declare,
    DiscardObject, Expr, FetchDirection, Ident, Reset, Set, Statement as Ast, Value,
};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::tokenizer::{Location, Token, Tokenizer};
use query::normalized;

#[derive(Clone)]
pub enum Statement {
    Empty,
    Query(Box<Ast>),
    /// With no delimiters, it is binary.
    Copy(Box<Ast>, Option<Delimited>),
    Declare {
        cursor: String,
        query: Box<Ast>,
        is_held: bool,
    },
    Fetch {
        cursor: String,
        count: Option<usize>,
    },
    /// One cursor, or all.
    Close(Option<String>),
    /// One prepared statement, or all.
    Deallocate(Option<String>),
    DiscardAll,
    /// With no value, resets.
    Set {
        name: String,
        value: Option<String>,
        is_local: bool,
        tag: &'static str,
    },
    ResetAll,
    Show(String),
    Begin,
    End {
        commit: bool,
        chain: bool,
    },
    Savepoint(String),
    Release(String),
    RollBackTo(String),
    /// Asks for what always holds here. It has this tag.
    Granted(&'static str),
}

impl Statement {
    /// Whether a failed transaction takes it.
    pub fn may_follow_failure(&self) -> bool {
        matches!(self, Self::End { .. } | Self::RollBackTo(_) | Self::Empty)
    }
}

/// Each statement of `sql`, with its text as it was sent.
pub fn parse(sql: &str) -> Result<Vec<(String, Result<Statement>)>> {
    let parsed = query::parse(sql)?;
    let texts = (parsed.len() > 1).then(|| split(sql)).filter(|texts| texts.len() == parsed.len());
    let texts = texts.unwrap_or_else(|| vec![sql; parsed.len()]);
    Ok(texts.into_iter().zip(parsed).map(|(text, ast)| (text.into(), sort(ast))).collect())
}

/// What stands between the semicolons, where that is more than comments. A syntax tree may print as another question.
fn split(sql: &str) -> Vec<&str> {
    let lines = sql.split_inclusive('\n').zip(1..).scan(0, |end, (text, line)| {
        let start = std::mem::replace(end, *end + text.len());
        Some(text.char_indices().zip(1..).map(move |((at, _), column)| (Location { line, column }, start + at)))
    });
    let (mut offsets, mut texts, mut start, mut is_blank) = (lines.flatten(), Vec::new(), 0, true);
    for token in Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize_with_location().unwrap_or_default() {
        match token.token {
            Token::SemiColon => {
                let Some((_, end)) = offsets.find(|(location, _)| *location == token.span.start) else { break };
                texts.extend((!is_blank).then(|| sql[start..end].trim()));
                (start, is_blank) = (end + 1, true);
            }
            Token::Whitespace(_) => {}
            _ => is_blank = false,
        }
    }
    texts.extend((!is_blank).then(|| sql[start..].trim()));
    texts
}

fn sort(ast: Ast) -> Result<Statement> {
    Ok(match ast {
        Ast::Query(_) | Ast::Explain { .. } => Statement::Query(Box::new(ast)),
        Ast::Copy { source, to: true, target: CopyTarget::Stdout, options, legacy_options, .. } => {
            Statement::Copy(Box::new(copied(source)?), delimited(options, legacy_options)?)
        }
        Ast::Declare { stmts } => declare(stmts)?,
        Ast::Fetch { name, direction, into: None, .. } => {
            Statement::Fetch { cursor: normalized(&name), count: count(direction)? }
        }
        Ast::Close { cursor: CloseCursor::All } => Statement::Close(None),
        Ast::Close { cursor: CloseCursor::Specific { name } } => Statement::Close(Some(normalized(&name))),
        Ast::Deallocate { name, .. } => Statement::Deallocate(Some(normalized(&name)).filter(|name| name != "all")),
        Ast::Discard { object_type: DiscardObject::ALL } => Statement::DiscardAll,
        Ast::Discard { .. } => Statement::Granted("DISCARD"),
        Ast::UNLISTEN { .. } => Statement::Granted("UNLISTEN"),
        Ast::Set(assignment) => set(assignment)?,
        Ast::Reset(statement) => match statement.reset {
            Reset::ALL => Statement::ResetAll,
            Reset::SessionAuthorization => return Err(Error::unsupported("RESET SESSION AUTHORIZATION")),
            Reset::ConfigurationParameter(name) => {
                Statement::Set { name: unquoted(name), value: None, is_local: false, tag: "RESET" }
            }
        },
        Ast::ShowVariable { variable } => {
            let words: Vec<_> = variable.iter().map(normalized).collect();
            Statement::Show(words.join(if words.first().is_some_and(|word| word == "ledgerproof") { "." } else { " " }))
        }
        Ast::StartTransaction { statements, .. } if statements.is_empty() => Statement::Begin,
        Ast::Commit { chain, .. } => Statement::End { commit: true, chain },
        Ast::Rollback { chain, savepoint: None } => Statement::End { commit: false, chain },
        Ast::Rollback { savepoint: Some(name), .. } => Statement::RollBackTo(normalized(&name)),
        Ast::Savepoint { name } => Statement::Savepoint(normalized(&name)),
        Ast::ReleaseSavepoint { name } => Statement::Release(normalized(&name)),
        Ast::LISTEN { .. } => return Err(Error::unsupported("LISTEN")),
        Ast::Prepare { .. } | Ast::Execute { .. } => return Err(Error::unsupported("PREPARE in SQL")),
        _ => return Err(Error::read_only()),
    })
}

fn unquoted(name: impl ToString) -> String {
    name.to_string().replace('"', "")
}

fn set(assignment: Set) -> Result<Statement> {
    let (name, values, is_local) = match assignment {
        Set::SingleAssignment { scope, variable, values, .. } => {
            (unquoted(variable), values, scope == Some(ContextModifier::Local))
        }
        Set::SetTimeZone { local, value: Expr::Identifier(word) } if normalized(&word) == "local" => {
            return Ok(Statement::Set { name: TIME_ZONE.into(), value: None, is_local: local, tag: "SET" });
        }
        Set::SetTimeZone { local, value } => (TIME_ZONE.into(), vec![value], local),
        Set::SetNames { charset_name, .. } => ("client_encoding".into(), vec![Expr::Identifier(charset_name)], false),
        Set::SetTransaction { snapshot: None, .. } => return Ok(Statement::Granted("SET")),
        other => return Err(Error::unsupported(other)),
    };
    let word = |value: &Expr| match value {
        // The parser takes `0x10` for a string of the digits 10.
        Expr::Value(value) if !matches!(value.value, Value::HexStringLiteral(_)) => {
            value.clone().into_string().unwrap_or_else(|| value.to_string())
        }
        Expr::Identifier(word) => word.value.clone(),
        other => other.to_string(),
    };
    let is_default = matches!(&values[..], [Expr::Identifier(word)] if normalized(word) == "default");
    let value = (!is_default).then(|| values.iter().map(word).collect::<Vec<_>>().join(", "));
    Ok(Statement::Set { name, value, is_local, tag: "SET" })
}

fn declare(declared: Vec<Declare>) -> Result<Statement> {
    match <[Declare; 1]>::try_from(declared) {
        Ok([Declare { names, for_query: Some(query), binary: None | Some(false), hold, .. }]) if names.len() == 1 => {
            let (cursor, query) = (normalized(&names[0]), Box::new(Ast::Query(query)));
            Ok(Statement::Declare { cursor, query, is_held: hold == Some(true) })
        }
        _ => Err(Error::unsupported("this kind of cursor")),
    }
}

fn count(direction: FetchDirection) -> Result<Option<usize>> {
    let backward = || Error::invalid("55000", "a cursor can only move forward");
    match direction {
        FetchDirection::Next | FetchDirection::Forward { limit: None } => Ok(Some(1)),
        FetchDirection::All | FetchDirection::ForwardAll => Ok(None),
        FetchDirection::Count { limit } | FetchDirection::Forward { limit: Some(limit) } => match limit.value {
            Value::Number(digits, _) => digits.parse().map(Some).map_err(|_| backward()),
            _ => Err(backward()),
        },
        _ => Err(backward()),
    }
}

fn copied(source: CopySource) -> Result<Ast> {
    match source {
        CopySource::Query(query) => Ok(Ast::Query(query)),
        CopySource::Table { table_name, columns } => {
            let names: Vec<_> = columns.iter().map(Ident::to_string).collect();
            let names = if names.is_empty() { "*".into() } else { names.join(", ") };
            query::parse(&format!("SELECT {names} FROM {table_name}"))?.pop().ok_or_else(Error::read_only)
        }
    }
}

fn delimited(mut options: Vec<CopyOption>, legacy: Vec<CopyLegacyOption>) -> Result<Option<Delimited>> {
    let unsupported = |option: &dyn std::fmt::Display| Error::unsupported(format_args!("COPY with {option}"));
    for option in legacy {
        match option {
            CopyLegacyOption::Delimiter(delimiter) => options.push(CopyOption::Delimiter(delimiter)),
            CopyLegacyOption::Null(null) => options.push(CopyOption::Null(null)),
            CopyLegacyOption::Binary => options.push(CopyOption::Format("binary".into())),
            CopyLegacyOption::Header => options.push(CopyOption::Header(true)),
            CopyLegacyOption::Csv(more) if more.iter().all(|option| *option == CopyLegacyCsvOption::Header) => {
                options.push(CopyOption::Format("csv".into()));
                options.extend(more.iter().map(|_| CopyOption::Header(true)));
            }
            other => return Err(unsupported(&other)),
        }
    }
    if matches!(&options[..], [CopyOption::Format(format)] if format.value.eq_ignore_ascii_case("binary")) {
        return Ok(None);
    }
    let (mut is_csv, mut has_header, mut delimiter, mut null) = (false, false, None, None);
    for option in options {
        match option {
            CopyOption::Format(format) if format.value.eq_ignore_ascii_case("csv") => is_csv = true,
            CopyOption::Format(format) if format.value.eq_ignore_ascii_case("text") => is_csv = false,
            CopyOption::Header(wanted) => has_header = wanted,
            CopyOption::Delimiter(mark @ (',' | ';' | '|' | '\t')) => delimiter = Some(mark as u8),
            CopyOption::Null(text) if text.len() <= 16 => null = Some(text),
            CopyOption::Encoding(name) if name.replace('-', "").eq_ignore_ascii_case("utf8") => {}
            other => return Err(unsupported(&other)),
        }
    }
    let (usual_delimiter, usual_null) = if is_csv { (b',', "") } else { (b'\t', "\\N") };
    let (delimiter, null) = (delimiter.unwrap_or(usual_delimiter), null.unwrap_or_else(|| usual_null.into()));
    if null.contains([char::from(delimiter), '\n', '\r']) || (is_csv && null.contains('"')) {
        return Err(Error::invalid("22023", "COPY's NULL cannot hold the delimiter, a line break or a CSV quote"));
    }
    Ok(Some(Delimited { is_csv, has_header, delimiter, null }))
}
