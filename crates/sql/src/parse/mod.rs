//! From text to statements, within limits that keep the parser quick and its stack safe.

mod dialect;
pub(crate) mod expansion;
pub mod size;
mod subqueries;
pub mod walk;

use crate::{Mistake, QueryError};
use admission::{Account, Held};
use datafusion::sql::sqlparser::ast::Statement;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};
use datafusion::sql::sqlparser::{dialect::PostgreSqlDialect, keywords::Keyword};
use dialect::{Bounded, MAX_NESTING};

/// Room for a list of 90,000 addresses.
const MAX_SQL_BYTES: usize = 4 << 20;
/// Names, keywords and operators. Each can deepen the tree, which is walked and dropped on the stack.
const MAX_WORDS: usize = 20_000;
/// A statement with no more words and nesting than this is shallow enough for any thread's stack.
const FEW_WORDS: usize = 500;
const LITTLE_NESTING: usize = 8;
/// What a word or a constant takes as tokens, in the tree and in the first plan.
const WORD_BYTES: usize = 384;
/// Each blank and each comma is a token too.
const SEPARATOR_BYTES: usize = 128;
/// A tree that is no larger is not charged while it is planned: threads and turns bound those.
const FREE_TREE_BYTES: usize = 1 << 20;

/// About the memory that parsing `text` takes.
pub fn tree_bytes(text: &str) -> usize {
    let words = text.as_bytes().split(|byte| b" \t\r\n,".contains(byte));
    words.map(|word| SEPARATOR_BYTES + if word.is_empty() { 0 } else { WORD_BYTES + 3 * word.len() }).sum()
}

/// Charges for parsing `text`, before that is done. Text that [`parse`] refuses for its length costs nothing.
pub fn hold_tree(text: &str, memory: &Account) -> Result<Option<Held>, QueryError> {
    let bytes = (text.len() <= MAX_SQL_BYTES).then(|| tree_bytes(text)).filter(|bytes| *bytes > FREE_TREE_BYTES);
    Ok(bytes.map(|bytes| memory.try_hold(memory.capped(bytes))).transpose()?)
}

/// Parses any number of statements, and refuses those too deep to handle safely.
pub fn parse(text: &str) -> Result<Vec<Statement>, QueryError> {
    if text.len() > MAX_SQL_BYTES {
        return Err(QueryError::Limit(format!("SQL may have at most {MAX_SQL_BYTES} bytes")));
    }
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize_with_location();
    let tokens = tokens.map_err(|error| Mistake::Syntax.of(error))?;
    let tokens: Vec<_> = tokens.into_iter().flat_map(with_sign_apart).flatten().collect();
    check_numbers(&tokens)?;
    let is_flat = |token: &Token| {
        use Token::*;
        matches!(token, Whitespace(_) | Comma | LParen | RParen | Number(..) | SingleQuotedString(_) | Placeholder(_))
    };
    let (words, nesting) = (tokens.iter().filter(|token| !is_flat(&token.token)).count(), nesting(&tokens));
    if words > MAX_WORDS {
        return Err(QueryError::Limit(format!("SQL may have at most {MAX_WORDS} names, keywords and operators")));
    } else if nesting > MAX_NESTING {
        return Err(too_nested());
    } else if words <= FEW_WORDS && nesting <= LITTLE_NESTING {
        return statements(tokens);
    }
    // Even dropping a refused tree takes a deep stack.
    let parser = std::thread::Builder::new().stack_size(crate::STACK_BYTES).spawn(|| statements(tokens));
    let parser = parser.map_err(|error| QueryError::Unavailable(format!("the parser could not run: {error}")))?;
    parser.join().map_err(|_| QueryError::Internal("the parser panicked".into()))?
}

/// The tokenizer takes the `>-` of `x>-1` for one operator.
fn with_sign_apart(TokenWithSpan { token, span }: TokenWithSpan) -> [Option<TokenWithSpan>; 2] {
    let comparisons = [Token::Gt, Token::GtEq, Token::Lt, Token::LtEq, Token::Neq, Token::Eq];
    let comparison = match &token {
        Token::CustomBinaryOperator(text) if let Some(start) = text.strip_suffix('-') => {
            comparisons.into_iter().find(|comparison| comparison.to_string() == start)
        }
        _ => None,
    };
    let parts = if comparison.is_some() { [comparison, Some(Token::Minus)] } else { [Some(token), None] };
    parts.map(|part| part.map(|token| TokenWithSpan { token, span }))
}

/// The parser ends a frame's offset at its quoted text, and so cannot read `RANGE '1 day'::interval PRECEDING`.
fn with_offsets_bracketed(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    use Keyword::{AND, BETWEEN, FOLLOWING, GROUPS, PRECEDING, RANGE, ROWS};
    let is_shown = |token: &&TokenWithSpan| !matches!(token.token, Token::Whitespace(_));
    let is_among = |token: Option<&TokenWithSpan>, keywords: &[Keyword]| {
        token.is_some_and(|it| matches!(&it.token, Token::Word(word) if keywords.contains(&word.keyword)))
    };
    let is_offset = |&nth: &usize| {
        let mut after = tokens[nth + 1..].iter().filter(is_shown);
        matches!(tokens[nth].token, Token::SingleQuotedString(_))
            && after.next().is_some_and(|next| next.token == Token::DoubleColon)
            && is_among(after.nth(1), &[PRECEDING, FOLLOWING])
            && is_among(tokens[..nth].iter().rfind(is_shown), &[RANGE, ROWS, GROUPS, BETWEEN, AND])
    };
    let offsets: Vec<_> = (0..tokens.len()).filter(is_offset).collect();
    if offsets.is_empty() {
        return tokens;
    }
    let bracketed = |(nth, text): (usize, TokenWithSpan)| {
        let bracket = |token| offsets.binary_search(&nth).ok().map(|_| TokenWithSpan { token, span: text.span });
        let [open, close] = [Token::LParen, Token::RParen].map(bracket);
        [open, Some(text), close]
    };
    tokens.into_iter().enumerate().flat_map(bracketed).flatten().collect()
}

/// The tokenizer takes `5k` for the number 5 with an alias.
fn check_numbers(tokens: &[TokenWithSpan]) -> Result<(), QueryError> {
    tokens.array_windows().try_for_each(|[first, next]| match (&first.token, &next.token) {
        (Token::Number(digits, _), Token::Word(word)) if word.quote_style.is_none() => {
            Err(Mistake::Syntax.of(format_args!("{digits:.100}{:.100} is not a number", word.value)))
        }
        _ => Ok(()),
    })
}

/// Whether a join's condition follows another's, as in `a JOIN b JOIN c ON ... ON ...`, which the parser cannot read.
fn has_inner_join(tokens: &[TokenWithSpan]) -> bool {
    use Keyword::{FROM, JOIN, NoKeyword, ON, SELECT, USING};
    // The last of these words within each open bracket.
    let mut open = vec![NoKeyword];
    for token in tokens {
        match (&token.token, open.last_mut()) {
            (Token::LParen, _) => open.push(NoKeyword),
            (Token::RParen, _) => _ = open.pop(),
            (Token::Word(word), Some(ON | USING)) if matches!(word.keyword, ON | USING) => return true,
            (Token::Word(word), Some(last)) if [SELECT, FROM, JOIN, ON, USING].contains(&word.keyword) => {
                *last = word.keyword
            }
            _ => {}
        }
    }
    false
}

/// Whether a statement is a `MOVE`, which the parser does not know.
fn has_move(tokens: &[TokenWithSpan]) -> bool {
    tokens.split(|it| it.token == Token::SemiColon).any(|statement| {
        let first = statement.iter().find(|it| !matches!(it.token, Token::Whitespace(_)));
        first.is_some_and(|first| first.to_string().eq_ignore_ascii_case("move"))
    })
}

fn statements(tokens: Vec<TokenWithSpan>) -> Result<Vec<Statement>, QueryError> {
    if has_move(&tokens) {
        return Err(Mistake::Unsupported.of("MOVE is not supported"));
    }
    let tokens = subqueries::with_lists_marked(with_offsets_bracketed(tokens));
    let (dialect, has_inner_join) = (Bounded::new(tokens.len()), has_inner_join(&tokens));
    // The type in a cast counts as one level more.
    let mut parser = Parser::new(&dialect).with_recursion_limit(MAX_NESTING + 1).with_tokens_with_locations(tokens);
    // It stops at an END after a statement, as if that closed a block.
    match parser.parse_statements().and_then(|all| parser.expect_token(&Token::EOF).map(|_| all)) {
        _ if dialect.is_spent() => Err(too_nested()),
        Err(ParserError::RecursionLimitExceeded) => Err(too_nested()),
        Err(_) if has_inner_join => Err(Mistake::Unsupported.of("a JOIN between another and its ON needs brackets")),
        Err(error) => Err(Mistake::Syntax.of(error)),
        Ok(mut statements) => statements.iter_mut().try_for_each(size::check_statement).map(|()| statements),
    }
}

fn too_nested() -> QueryError {
    QueryError::Limit(format!("SQL may be nested {MAX_NESTING} deep, and less around a mistake in its syntax"))
}

/// The deepest that brackets go. The parser has no limit for types, where `int[][]` and `array<array<int>>` nest too.
fn nesting(tokens: &[TokenWithSpan]) -> usize {
    // The depths within each open bracket, and within the last that was closed.
    let (mut open, mut closed, mut last) = (Vec::new(), 0, &Token::EOF);
    let (mut arrays, mut deepest) = (0, 0);
    for token in tokens.iter().map(|token| &token.token).filter(|token| !matches!(token, Token::Whitespace(_))) {
        let depth = open.last().copied().unwrap_or(0);
        match (last, token) {
            (Token::RBracket, Token::LBracket) => open.push(closed + 1),
            (_, Token::LParen | Token::LBracket) => open.push(depth + 1),
            (_, Token::RParen | Token::RBracket) => closed = open.pop().unwrap_or(0),
            (Token::Word(word), Token::Lt) if word.keyword == Keyword::ARRAY => arrays += 1,
            _ => {}
        }
        (deepest, last) = (deepest.max(depth + arrays), token);
    }
    deepest
}
