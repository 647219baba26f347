//! A statement's lines a page at a time, or one token's. Either costs the shards that it reaches, and no others.

use crate::totals::{self, Page, Wanted};
use crate::{AsOf, Cursor, Holdings, HoldingsError, Statement, StatementPage, Subject};
use corvid::{Asset, Height};
use futures::FutureExt;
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
        let blocks = (from_block, as_of.block);
        let page = asked.page((from, limit), from_block, move |of, excerpts, wanted| {
            totals::roll_forward(of, excerpts, blocks, wanted)
        });
        let Page { rows: lines, warnings, next } = page.await?;
        Ok(StatementPage { statement: Statement { from_block, lines, warnings }, next: cursor.going_on_at(next) })
    }

    /// One token's lines, or one item's. Of the unexplained events, only that token's are counted.
    pub async fn statement_of_token(
        self: &Arc<Self>,
        as_of: &AsOf,
        subject: &Subject,
        from_block: Height,
        asset: Asset,
    ) -> Result<Statement, HoldingsError> {
        as_of.check_start(from_block)?;
        let asked = self.asked(as_of, subject).await?;
        let page = asked.statement(asked.shard_of(&asset.token), from_block, Wanted::only(asset), identity);
        let Page { rows: lines, warnings, .. } = asked.with_undecoded(page.boxed()).await?;
        Ok(Statement { from_block, lines, warnings })
    }
}
