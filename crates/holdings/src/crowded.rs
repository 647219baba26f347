//! Answers for a fund whose whole definition has too many postings, from [the part](Definition::narrowed) that a period needs.

use crate::parts::Asked;
use crate::{AsOf, Holdings, HoldingsError};
use corvid::Span;
use holdings_index::definition::Definition;
use std::sync::Arc;

impl Holdings {
    pub(crate) async fn narrowed(
        &self,
        as_of: &AsOf,
        definitions: &[Arc<Definition>],
        period: Span,
    ) -> Result<Vec<Arc<Definition>>, HoldingsError> {
        self.gatherer.define(&as_of.view, definitions.iter().map(|whole| whole.narrowed(period)).collect()).await
    }
}

impl AsOf {
    /// The empty period whose opening balances are those at the bound.
    pub(crate) fn close(&self) -> Span {
        Span::new(self.block + 1, self.block + 1)
    }
}

impl Asked {
    /// Runs `work`, and if the subject is too crowded for it, again on what `period` needs, with that period's end as the bound.
    pub async fn or_narrowed<T, F: Future<Output = Result<T, HoldingsError>>>(
        &self,
        period: impl FnOnce() -> Span,
        work: impl Fn(Self) -> F,
    ) -> Result<T, HoldingsError> {
        let Self { service, as_of, definition, .. } = self;
        // One that the index keeps is crowded only until it has its files.
        let is_indexed = || definition.name.is_indexed(&as_of.view, as_of.decoder);
        if service.crowded.get(&definition.key).is_none() || is_indexed() {
            match work(self.clone()).await {
                Err(HoldingsError::Crowded) => service.crowded.insert(definition.key, ()),
                outcome => return outcome,
            }
        }
        let period = period();
        let definition = service.narrowed(as_of, std::slice::from_ref(definition), period).await?.remove(0);
        work(Self { definition, as_of: AsOf { block: period.end - 1, ..as_of.clone() }, ..self.clone() }).await
    }
}
