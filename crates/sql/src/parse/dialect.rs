//! PostgreSQL's dialect, with a limit on the parser's work.
//!
//! The parser goes back after a mistake and reads the same tokens another way, at each level of nesting. Its own limit
//! on depth also misses a run such as `interval interval ...`.

use super::subqueries::{self, follows_bracket};
use datafusion::sql::sqlparser::ast::{
    Expr, FetchDirection, FetchPosition, Ident, Reset, ResetStatement, Statement, TrimWhereField,
};
use datafusion::sql::sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token;
use std::{any::TypeId, cell::Cell};

/// The parser's own default.
pub(super) const MAX_NESTING: usize = 50;
/// The operands that any statement may have read, and how many more for each of its tokens.
const FREE_OPERANDS: usize = 20_000;
const OPERANDS_PER_TOKEN: usize = 4;

/// For parsing one text, which [`PostgreSqlDialect`] has made into tokens.
#[derive(Debug)]
pub(super) struct Bounded {
    operands_left: Cell<usize>,
    depth: Cell<usize>,
    /// The next operand has been counted, and is left to the parser.
    is_counted: Cell<bool>,
}

impl Bounded {
    pub fn new(tokens: usize) -> Self {
        let operands_left = Cell::new(FREE_OPERANDS + OPERANDS_PER_TOKEN * tokens);
        Self { operands_left, depth: Cell::new(0), is_counted: Cell::new(false) }
    }

    /// Whether the parser was stopped. It may then report any error, or none.
    pub fn is_spent(&self) -> bool {
        self.operands_left.get() == 0
    }
}

/// The parser would drop the precision of `interval(0) '1.6'`, and the unit of `interval day '1'`.
fn qualifies_interval(next: &Token) -> bool {
    use Keyword::{DAY, HOUR, MINUTE, MONTH, SECOND, YEAR};
    *next == Token::LParen
        || matches!(next, Token::Word(word) if [YEAR, MONTH, DAY, HOUR, MINUTE, SECOND].contains(&word.keyword))
}

/// `trim([side] [[characters] from] text [, characters])`. The parser would drop the side before a comma.
fn trim(parser: &mut Parser) -> Result<Expr, ParserError> {
    parser.expect_keyword_is(Keyword::TRIM).and_then(|()| parser.expect_token(&Token::LParen))?;
    let side = parser.parse_one_of_keywords(&[Keyword::LEADING, Keyword::TRAILING, Keyword::BOTH]).map(|it| match it {
        Keyword::LEADING => TrimWhereField::Leading,
        Keyword::TRAILING => TrimWhereField::Trailing,
        _ => TrimWhereField::Both,
    });
    let has_from = parser.parse_keyword(Keyword::FROM);
    let first = parser.parse_expr()?;
    let (text, characters) = if !has_from && parser.parse_keyword(Keyword::FROM) {
        (parser.parse_expr()?, Some(first))
    } else {
        (first, parser.consume_token(&Token::Comma).then(|| parser.parse_expr()).transpose()?)
    };
    parser.expect_token(&Token::RParen)?;
    Ok(Expr::Trim { expr: text.into(), trim_where: side, trim_what: characters.map(Box::new), trim_characters: None })
}

/// `ABORT`, `RESET TIME ZONE`, and a `FETCH` with no direction or no `FROM`, which the parser knows only in longer forms.
fn short_statement(parser: &mut Parser) -> Result<Option<Statement>, ParserError> {
    if parser.parse_keyword(Keyword::ABORT) {
        return parser.parse_commit_rollback_chain().map(|chain| Some(Statement::Rollback { chain, savepoint: None }));
    } else if parser.parse_keywords(&[Keyword::RESET, Keyword::TIME, Keyword::ZONE]) {
        let reset = Reset::ConfigurationParameter(Ident::new("timezone").into());
        return Ok(Some(Statement::Reset(ResetStatement { reset })));
    }
    parser.maybe_parse(forward_fetch)
}

fn forward_fetch(parser: &mut Parser) -> Result<Statement, ParserError> {
    let ends_in =
        |parser: &Parser, tokens| matches!(parser.peek_nth_token_ref(tokens).token, Token::EOF | Token::SemiColon);
    parser.expect_keyword_is(Keyword::FETCH)?;
    // The last word is the cursor's name, even if it is a keyword.
    let takes = |parser: &mut Parser, keyword| !ends_in(parser, 1) && parser.parse_keyword(keyword);
    let mut direction = FetchDirection::Next;
    if !takes(parser, Keyword::NEXT) {
        takes(parser, Keyword::FORWARD);
        if takes(parser, Keyword::ALL) {
            direction = FetchDirection::All;
        } else if matches!(parser.peek_token_ref().token, Token::Number(..)) {
            direction = FetchDirection::Count { limit: parser.parse_number_value()? };
        }
    }
    _ = parser.parse_one_of_keywords(&[Keyword::FROM, Keyword::IN]);
    if !ends_in(parser, 1) {
        return parser.expected_ref("a cursor's name", parser.peek_token_ref());
    }
    Ok(Statement::Fetch { name: parser.parse_identifier()?, direction, position: FetchPosition::From, into: None })
}

macro_rules! as_in_postgres {
    ($($flag:ident)+) => {
        $(fn $flag(&self) -> bool { PostgreSqlDialect {}.$flag() })+
    };
}

impl Dialect for Bounded {
    fn parse_statement(&self, parser: &mut Parser) -> Option<Result<Statement, ParserError>> {
        short_statement(parser).transpose()
    }

    fn parse_prefix(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        if self.is_counted.take() {
            return None;
        }
        if let [Token::Word(first), next] = &parser.peek_tokens()
            && first.keyword == Keyword::INTERVAL
            && qualifies_interval(next)
        {
            return Some(Err(ParserError::ParserError(format!("INTERVAL before {next} is not supported"))));
        }
        let depth = self.depth.get();
        self.operands_left.update(|left| if depth < MAX_NESTING { left.saturating_sub(1) } else { 0 });
        if self.is_spent() {
            return Some(Err(ParserError::RecursionLimitExceeded));
        }
        self.depth.set(depth + 1);
        self.is_counted.set(true);
        let operand = match &parser.peek_tokens() {
            [Token::Word(first), Token::LParen] if first.keyword == Keyword::TRIM => {
                self.is_counted.set(false);
                trim(parser)
            }
            [Token::Word(first), Token::LParen] if first.keyword == Keyword::VALUES && follows_bracket(parser) => {
                self.is_counted.set(false);
                parser.parse_query().map(Expr::Subquery)
            }
            _ => subqueries::operand(parser),
        };
        self.depth.set(depth);
        Some(operand)
    }

    /// Only the JSON functions need it, and it has each argument read twice: a million times, twenty calls deep.
    fn supports_named_fn_args_with_expr_name(&self) -> bool {
        false
    }

    fn dialect(&self) -> TypeId {
        PostgreSqlDialect {}.dialect()
    }

    fn is_identifier_start(&self, c: char) -> bool {
        PostgreSqlDialect {}.is_identifier_start(c)
    }

    fn is_identifier_part(&self, c: char) -> bool {
        PostgreSqlDialect {}.is_identifier_part(c)
    }

    fn is_reserved_for_identifier(&self, keyword: Keyword) -> bool {
        PostgreSqlDialect {}.is_reserved_for_identifier(keyword)
    }

    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        PostgreSqlDialect {}.get_next_precedence(parser)
    }

    fn prec_value(&self, precedence: Precedence) -> u8 {
        PostgreSqlDialect {}.prec_value(precedence)
    }

    // Every other flag that `PostgreSqlDialect` sets.
    as_in_postgres! {
        supports_unicode_string_literal supports_filter_during_aggregation supports_group_by_expr allow_extract_custom
        allow_extract_single_quotes supports_create_index_with_clause supports_explain_with_utility_options
        supports_listen_notify supports_factorial_operator supports_bitwise_shift_operators supports_comment_on
        supports_load_extension supports_named_fn_args_with_colon_operator supports_empty_projections
        supports_nested_comments supports_string_escape_constant supports_numeric_literal_underscores
        supports_array_typedef_with_brackets supports_geometric_types supports_set_names
        supports_alter_column_type_using supports_notnull_operator supports_interval_options
        supports_insert_table_alias supports_create_table_like_parenthesized supports_select_wildcard_with_alias
        supports_xml_expressions supports_comment_optimizer_hint
    }
}
