//! Subqueries that the parser takes for lists, and lists that it takes for subqueries.

use datafusion::sql::sqlparser::ast::Expr;
use datafusion::sql::sqlparser::keywords::Keyword::{
    self, EXCEPT, FETCH, FOR, IN, INTERSECT, LIMIT, OFFSET, ORDER, SELECT, UNION, VALUES, WITH,
};
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token::{LParen, Plus, RParen, Whitespace, Word};
use datafusion::sql::sqlparser::tokenizer::TokenWithSpan;
use std::collections::HashSet;

pub(super) fn follows_bracket(parser: &Parser) -> bool {
    let mut before = (0..parser.index()).rev().map(|nth| &parser.token_at(nth).token);
    before.find(|token| !matches!(token, Whitespace(_))) == Some(&LParen)
}

/// An operand. Just inside a bracket, that may be a set operation whose first query has brackets of its own.
pub(super) fn operand(parser: &mut Parser) -> Result<Expr, ParserError> {
    let (is_first, start) = (follows_bracket(parser), parser.peek_token_ref().span);
    match parser.parse_prefix()? {
        Expr::Subquery(_) if is_first && parser.peek_one_of_keywords(&[UNION, INTERSECT, EXCEPT]).is_some() => {
            while parser.peek_token_ref().span != start {
                parser.prev_token();
            }
            parser.parse_query().map(Expr::Subquery)
        }
        other => Ok(other),
    }
}

/// Puts a `+`, which changes no value, before a subquery that only begins a list, as in `IN ((select 1), 5)`. The parser would
/// take it for the whole.
pub(super) fn with_lists_marked(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let words = Vec::from_iter(tokens.iter().map(|it| &it.token).zip(0..).filter(|it| !matches!(it.0, Whitespace(_))));
    let is =
        |nth: usize, any: &[Keyword]| matches!(words.get(nth), Some((Word(word), _)) if any.contains(&word.keyword));
    let (mut open, mut marked) = (Vec::new(), HashSet::<usize>::new());
    for (nth, [(word, _), (next, _)]) in words.array_windows().enumerate() {
        match word {
            LParen => open.push(nth),
            RParen if let Some(start @ 2..) = open.pop() => {
                let is_first_item = *words[start - 1].0 == LParen && is(start - 2, &[IN]);
                let is_whole =
                    **next == RParen || is(nth + 1, &[UNION, INTERSECT, EXCEPT, ORDER, LIMIT, OFFSET, FETCH, FOR]);
                let first_word = (start..nth).find(|&it| *words[it].0 != LParen);
                if is_first_item && !is_whole && first_word.is_some_and(|it| is(it, &[SELECT, WITH, VALUES])) {
                    marked.insert(words[start].1);
                }
            }
            _ => {}
        }
    }
    let with_mark = |(nth, token): (usize, TokenWithSpan)| {
        marked.contains(&nth).then_some(TokenWithSpan { token: Plus, span: token.span }).into_iter().chain([token])
    };
    if marked.is_empty() { tokens } else { tokens.into_iter().enumerate().flat_map(with_mark).collect() }
}
