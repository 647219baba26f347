//! Writes an answer whose rows come in parts as one JSON object, and sends it while later parts are being made.
//!
//! The warnings and the closing brace come last, so an answer that is cut is not JSON at all.

use super::error::{ApiError, Result};
use super::export::{Export, Spool};
use admission::{Account, Budget};
use axum::http::{Version, header::CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use holdings::{Holding, Label, MOST_PARTS_AHEAD, Parts, Rows, Warnings};
use ledger::{Stamp, warning};
use serde::Serialize;
use std::io::Write;
use std::sync::LazyLock;

pub const JSON: &str = "application/json";

/// About what a row takes, so that a part's buffer seldom has to grow.
const ROW_BYTES: usize = 128;

/// Answers of [`MOST_PARTS_AHEAD`] parts or more that one user may have under way on a node. More would be no faster, and
/// would leave the user no memory or turn for small questions.
const LARGE_ANSWERS: usize = 24;
static PLACES: LazyLock<Budget> = LazyLock::new(|| Budget::new("places for very large answers", LARGE_ANSWERS));

/// A part's rows as a JSON array.
pub fn render<T: Serialize>(rows: Vec<T>) -> Vec<u8> {
    let mut text = Vec::with_capacity(2 + rows.len() * ROW_BYTES);
    serde_json::to_writer(&mut text, &rows).expect("rows are plain data");
    text
}

/// The same for balances, of which there may be a million.
pub fn balances(rows: Rows) -> Vec<u8> {
    array_of_balances(rows)
}

fn array_of_balances(rows: impl ExactSizeIterator<Item = Holding>) -> Vec<u8> {
    let mut text = Vec::with_capacity(2 + rows.len() * ROW_BYTES);
    text.push(b'[');
    for row in rows {
        write_balance(&row, &mut text);
        text.push(b',');
    }
    text.pop_if(|last| *last == b',');
    text.push(b']');
    text
}

/// What serde writes, in a quarter of the time if the token is not listed.
#[inline]
fn write_balance(row: &Holding, text: &mut Vec<u8>) {
    let Holding { token, token_id, amount, label: Label { symbol, decimals, rule, marks, negative } } = row;
    if symbol.is_some() || rule.is_some() || *decimals != token_id.map(|_| 0) {
        return serde_json::to_writer(text, row).expect("rows are plain data");
    }
    text.extend_from_slice(br#"{"token":""#);
    text.extend_from_slice(const_hex::Buffer::<20, true>::new().format(&token.0.0).as_bytes());
    if let Some(id) = token_id {
        write!(text, r#"","token_id":"{id}"#).expect("a vector takes all");
    }
    text.extend_from_slice(br#"","amount":"#);
    serde_json::to_writer(&mut *text, amount).expect("an amount is plain data");
    if token_id.is_some() {
        text.extend_from_slice(br#","decimals":0"#);
    }
    if marks.undecoded {
        text.extend_from_slice(br#","undecoded":true"#);
    }
    if marks.unexplained {
        text.extend_from_slice(br#","unexplained":true"#);
    }
    if *negative {
        text.extend_from_slice(br#","negative":true"#);
    }
    text.push(b'}');
}

#[derive(Serialize)]
struct Head<T> {
    #[serde(flatten)]
    stamp: Stamp,
    #[serde(flatten)]
    own: T,
}

impl<T: Serialize> Head<T> {
    /// The text up to the first row of `list`.
    fn before(&self, list: &str) -> Vec<u8> {
        let mut text = serde_json::to_vec(self).expect("a bound is plain data");
        text.pop();
        text.extend(format!(",\"{list}\":[").bytes());
        text
    }
}

/// As [`reply`] with one part.
pub fn page_of_balances((stamp, own): (Stamp, impl Serialize), rows: Vec<Holding>, warnings: Warnings) -> Response {
    let mut joiner = Joiner::default();
    let rows = joiner.rows((array_of_balances(rows.into_iter()), warnings));
    ([(CONTENT_TYPE, JSON)], [Head { stamp, own }.before("holdings"), rows, joiner.end(&stamp)].concat())
        .into_response()
}

/// The bound, the fields of `own`, the rows under the name `list`, and the warnings.
pub async fn reply(
    (stamp, own): (Stamp, impl Serialize),
    list: &str,
    mut parts: Parts<Vec<u8>>,
    version: Version,
    spool: &Spool,
    (user, memory): (&str, Account),
) -> Result<Response> {
    let is_large = parts.size_hint().0 >= MOST_PARTS_AHEAD;
    let place = is_large.then(|| PLACES.account(user).try_hold(1)).transpose()?;
    let mut start = Head { stamp, own }.before(list);
    let (first, second) = (parts.try_next().await?, parts.try_next().await?);
    let mut joiner = Joiner::default();
    start.extend(first.map(|part| joiner.rows(part)).unwrap_or_default());
    let Some(second) = second else {
        start.extend(joiner.end(&stamp));
        return Ok(([(CONTENT_TYPE, JSON)], start).into_response());
    };
    let ahead = memory.try_hold(memory.capped(second.0.len() * MOST_PARTS_AHEAD))?;
    let parts = stream::iter([Ok(second)]).chain(parts).inspect(move |_| _ = (&ahead, &place));
    let rest = stream::try_unfold(Some((parts, joiner)), move |state| async move {
        let Some((mut parts, mut joiner)) = state else { return Ok::<_, ApiError>(None) };
        Ok(Some(match parts.try_next().await? {
            Some(part) => (joiner.rows(part), Some((parts, joiner))),
            None => (joiner.end(&stamp), None),
        }))
    });
    let text = stream::iter([Ok(start)]).chain(rest).map_ok(Bytes::from);
    Ok(Export::prepare(text, version, true, spool).await?.send(JSON))
}

#[derive(Default)]
struct Joiner {
    has_rows: bool,
    warnings: Warnings,
}

impl Joiner {
    /// The array's rows, as they follow the earlier ones.
    fn rows(&mut self, (mut array, warnings): (Vec<u8>, Warnings)) -> Vec<u8> {
        self.warnings.add(&warnings);
        array.pop();
        let is_empty = array.len() == 1;
        if self.has_rows && !is_empty {
            array[0] = b',';
        } else {
            array.remove(0);
        }
        self.has_rows |= !is_empty;
        array
    }

    fn end(self, stamp: &Stamp) -> Vec<u8> {
        #[derive(Serialize)]
        struct End {
            #[serde(flatten)]
            counts: Warnings,
            warnings: Vec<String>,
        }
        let warnings = warning::lines(warning::of_bound(stamp).into_iter().chain(self.warnings.list()));
        let warnings = serde_json::to_vec(&End { counts: self.warnings, warnings }).expect("warnings are plain data");
        [b"],", &warnings[1..]].concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use holdings::HoldingsError;
    use serde_json::{Value, json};

    fn head() -> (Stamp, ()) {
        (Stamp { block: Some(7), ..Stamp::unbounded(&Default::default(), Default::default()) }, ())
    }

    /// What is sent, and whether it ended well. Each part counts one undecoded event.
    async fn sent(parts: Vec<Option<Vec<u32>>>) -> (Vec<u8>, bool) {
        let part = |rows: Option<Vec<u32>>| {
            let mut warnings = Warnings::default();
            warnings.undecoded.wallet_events = 1;
            Ok((render(rows.ok_or(HoldingsError::Unavailable("a node died".into()))?), warnings))
        };
        let (parts, spool) = (stream::iter(parts).map(part).boxed(), Spool::new(std::env::temp_dir()));
        let memory = admission::Budget::new("memory", 1 << 30).account("ann");
        let body = match reply(head(), "rows", parts, Version::HTTP_11, &spool, ("ann", memory)).await {
            Ok(reply) => reply.into_body(),
            Err(_) => return (Vec::new(), false),
        };
        let (mut body, mut text) = (body.into_data_stream(), Vec::new());
        loop {
            match body.try_next().await {
                Ok(Some(bytes)) => text.extend(bytes),
                end => return (text, end.is_ok()),
            }
        }
    }

    #[test]
    fn a_balance_is_written_as_serde_writes_it() {
        for (nth, amount) in (0..32).zip(["-7".to_owned(), "9".repeat(80)].iter().cycle()) {
            let marks = holdings::Marks { undecoded: nth & 1 != 0, unexplained: nth & 2 != 0 };
            let (token_id, decimals) = (nth & 8 != 0).then_some((corvid::TokenId(corvid::U256::MAX), 0)).unzip();
            let label = Label {
                symbol: (nth & 4 != 0).then(|| "A\"".into()),
                decimals,
                marks,
                rule: None,
                negative: nth & 16 != 0,
            };
            let row = Holding { token: [0xa0 + nth; 20].into(), token_id, amount: amount.parse().unwrap(), label };
            let mut text = Vec::new();
            write_balance(&row, &mut text);
            assert_eq!(text, serde_json::to_vec(&row).unwrap());
        }
    }

    #[tokio::test]
    async fn large_answers_that_are_not_read_leave_room_for_small_ones_and_for_other_users() {
        let (spool, memory) = (Spool::new(std::env::temp_dir()), Budget::new("memory", 1 << 30));
        let ask = async |user, count| {
            let parts = stream::iter(0..count).map(|_| Ok((render(vec!["a".repeat(1 << 20)]), Warnings::default())));
            reply(head(), "rows", parts.boxed(), Version::HTTP_11, &spool, (user, memory.account(user))).await
        };
        let mut unread = Vec::new();
        while let Ok(answer) = ask("bob", MOST_PARTS_AHEAD).await {
            unread.push(answer);
        }
        assert_eq!(unread.len(), LARGE_ANSWERS);
        assert!(ask("bob", 2).await.is_ok() && ask("eve", MOST_PARTS_AHEAD).await.is_ok());
        unread.pop();
        assert!(ask("bob", MOST_PARTS_AHEAD).await.is_ok());
    }

    #[tokio::test]
    async fn parts_make_one_object_whichever_of_them_are_empty() {
        for parts in [&[&[][..]][..], &[&[1, 2]], &[&[], &[]], &[&[], &[1], &[], &[2, 3], &[]], &[&[1], &[2]]] {
            let (text, is_whole) = sent(parts.iter().map(|rows| Some(rows.to_vec())).collect()).await;
            let answer: Value = serde_json::from_slice(&text).unwrap();
            assert!(is_whole);
            assert_eq!((&answer["block"], &answer["rows"]), (&json!(7), &json!(parts.concat())));
            assert_eq!(answer["undecoded"]["wallet_events"], parts.len());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_answer_that_fails_midway_is_an_error_or_else_broken_off_and_no_json() {
        assert_eq!(sent(vec![Some(vec![1]), Some(vec![2]), None]).await, (Vec::new(), false));
        let (text, is_whole) = sent(vec![Some(vec![1; 1 << 20]), Some(vec![2]), None]).await;
        assert!(!is_whole && serde_json::from_slice::<Value>(&text).is_err());
        assert_eq!(api::export::failure_in(&text), Some("a node died [unavailable]"));
    }
}
