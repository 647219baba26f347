//! The blocks that a question is about. A closed period gives them as values, so its dates are not looked up again.

use crate::{Ask, At, Bound, QueryError};
use corvid::{Height, Millis};
use jiff::Timestamp;
use ledger::{Period, State, View};
use sql::error::invalid;
use std::str::FromStr;
use store::Store;

/// One end of a question.
#[derive(Clone, Debug)]
pub struct Edge {
    pub at: At,
    /// As it was written. It only labels rows, and names a zone.
    pub text: String,
}

impl FromStr for Edge {
    type Err = QueryError;

    fn from_str(text: &str) -> Result<Self, QueryError> {
        Ok(Self { at: text.parse()?, text: text.into() })
    }
}

impl Edge {
    /// Where the period's opening balances stand, if that was named, and its end.
    pub(crate) fn of_period(Period { terms, pins, .. }: &Period) -> (Option<Self>, Self) {
        let read = |text: &String| text.parse::<At>().ok()?.time();
        let (after, at) = match pins {
            Some(pins) => (pins.after, pins.at),
            None => (terms.after.as_ref().and_then(read), read(&terms.at)),
        };
        let edge = |text: &String, time: Option<Timestamp>, block| Self {
            at: time.map_or(At::Block(block), At::Time),
            text: text.clone(),
        };
        let opening = terms.after.as_ref().map(|text| edge(text, after, terms.from_block.saturating_sub(1)));
        (opening, edge(&terms.at, at, terms.block))
    }

    /// The moment, if it was named by one.
    pub fn cut_off(&self) -> Option<Millis> {
        self.at.time()?.as_millisecond().try_into().ok()
    }
}

impl Ask {
    /// The `after` and the `at` that were written, or else those of the period.
    pub fn edges(&self, view: &State, written: [Option<&str>; 2]) -> Result<[Option<Edge>; 2], QueryError> {
        let [after, at] = written.map(|text| text.map(str::parse).transpose());
        let (opening, closing) = self.closed_period(view)?.map(Edge::of_period).unzip();
        Ok([after?.or(opening.flatten()), at?.or(closing)])
    }
}

/// A question's first block, its last and its versions, with the edges that named them.
#[derive(Clone)]
pub struct Extent {
    /// It is past the bound if no block lies between the edges.
    pub from_block: Height,
    pub bound: Bound,
    pub after: Option<Edge>,
    pub at: Option<Edge>,
}

impl Extent {
    /// `written` are the question's `after` and `at`. The second takes the place of `ask.at`.
    pub async fn resolve(
        view: View,
        store: &dyn Store,
        ask: Ask,
        written: [Option<&str>; 2],
    ) -> Result<Self, QueryError> {
        let [after, at] = ask.edges(&view, written)?;
        let bound_at = |at| Bound::resolve(view.clone(), store, Ask { at, ..ask });
        let bound = bound_at(at.as_ref().map(|edge| edge.at)).await?;
        let from_block = match (ask.closed_period(&view)?.filter(|_| written[0].is_none()), &after) {
            (Some(period), _) => period.terms.from_block,
            (None, Some(after)) if !after.at.is_before_chain(&view) => bound_at(Some(after.at)).await?.block + 1,
            (None, _) => 0,
        };
        Ok(Self { from_block, bound, after, at })
    }

    /// The moments of `after` and `at`, unless they are blocks.
    pub fn cut_offs(&self) -> [Option<Millis>; 2] {
        [&self.after, &self.at].map(|edge| edge.as_ref()?.cut_off())
    }

    /// The zone that its days end in, as it was written: that of `at`, or else that of `after`.
    pub fn zone(&self) -> Option<&str> {
        api::zone_of(self.at.iter().chain(&self.after).map(|edge| &edge.text))
    }

    /// The last block in which a later movement is looked for: `until`, or else W. A period has the W of its close.
    ///
    /// The answer reads that far, so it is no longer final if that is the present W.
    pub async fn horizon(&mut self, store: &dyn Store, ask: Ask, until: Option<At>) -> Result<Height, QueryError> {
        let view = &self.bound.view;
        let closed = ask.closed_period(view)?.filter(|_| until.is_none());
        let at = until.or(closed.map(|period| At::Block(period.horizon())));
        let found = Bound::resolve(view.clone(), store, Ask { at, period: None, ..ask }).await;
        if let Some(period) = closed {
            let is_disputed = match &found {
                Ok(horizon) => period.pins.is_some_and(|pins| pins.horizon_hash != horizon.block_hash),
                Err(error) => matches!(error, QueryError::PastWatermark(_)),
            };
            if is_disputed {
                return invalid!(
                    "the period's later movements are looked for through block {}, which has been disputed since the \
                     close: name the last block to look in with `until`",
                    period.horizon()
                );
            }
        }
        self.bound.is_final &= at.is_some();
        match found?.block {
            early if early < self.bound.block => invalid!("`until` is block {early}, which is before the period's end"),
            horizon => Ok(horizon),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[test]
    fn a_period_ends_at_the_moment_of_its_close_whatever_its_text_has_come_to_mean() {
        let (hash, then) = (corvid::B256::ZERO, "2025-12-31T22:59:59.999Z");
        let terms = json!({"after": "9", "at": "2025-12-31 Europe/London", "from_block": 10, "block": 20,
            "block_hash": hash, "time": then, "funds_version": 1, "tokens_version": 1, "decoder_version": 0});
        let edges = |pins| {
            let period =
                json!({"name": "FY", "terms": terms, "log_size": 21, "closed_by": "", "closed_at": then, "pins": pins});
            let (opening, closing) = Edge::of_period(&serde_json::from_value(period).unwrap());
            format!("{} to {}", opening.unwrap().at, closing.at)
        };
        assert_eq!(edges(json!({"at": then, "horizon": 63, "horizon_hash": hash})), format!("9 to {then}"));
        assert_eq!(edges(json!(null)), "9 to 2025-12-31T23:59:59.999Z");
    }
}
