//! A statement's lines a page at a time, or one token's. Either costs the shards that it reaches, and no others.

use crate::{AsOf, Cursor, Holdings, HoldingsError, Statement, StatementPage, Subject, Warnings};
use corvid::{Address, Height};
use std::convert::identity;
use std::sync::Arc;

impl Holdings {
    /// Up to `limit` lines, from [`Cursor::first_of_statement`] or from a page's `next`. The pages' warnings add up.
    pub async fn statement_page(
        self: &Arc<Self>,
        as_of: &AsOf,
        cursor: &Cursor,
        limit: usize,
    ) -> Result<StatementPage, HoldingsError> {
        let ((subject, from), from_block) = (cursor.place_in_statement(as_of, limit)?, cursor.from_block);
        let asked = self.asked(as_of, subject).await?;
        let (mut statement, mut next) =
            (Statement { from_block, lines: Vec::new(), warnings: Warnings::default() }, None);
        for &shard in asked.shards.iter().filter(|shard| !shard.is_below(&from)) {
            let (mut lines, mut warnings) = asked.statement(shard, from_block, identity).await?;
            lines.retain(|line| line.token >= from);
            let rest = limit - statement.lines.len();
            next = lines.get(rest).map(|line| line.token);
            lines.truncate(rest);
            statement.lines.extend(lines);
            if next.is_some() {
                break;
            }
            // The events that name the wallets are counted in the page that finishes their shard.
            (warnings.undecoded.tokens, warnings.unexplained.tokens) = (0, 0);
            statement.warnings.add(&warnings);
        }
        statement.lines.iter().for_each(|line| statement.warnings.count_token(line.label.marks));
        let next = next.map(|token| Cursor { from_token: Some(token), ..cursor.clone() }.to_string());
        Ok(StatementPage { statement, next })
    }

    /// One token's line. Of the unexplained events, only that token's are counted.
    pub async fn statement_of_token(
        self: &Arc<Self>,
        as_of: &AsOf,
        subject: &Subject,
        from_block: Height,
        token: Address,
    ) -> Result<Statement, HoldingsError> {
        as_of.check_start(from_block)?;
        let asked = self.asked(as_of, subject).await?;
        let (mut lines, _) = asked.statement(asked.shard_of(&token), from_block, identity).await?;
        lines.retain(|line| line.token == token);
        let mut warnings = self.holding(as_of, subject, token).await?.warnings;
        // A token that closed at zero has a line, though it is no holding.
        (warnings.undecoded.tokens, warnings.unexplained.tokens) = (0, 0);
        lines.iter().for_each(|line| warnings.count_token(line.label.marks));
        Ok(Statement { from_block, lines, warnings })
    }
}
