//! Windows that give a row the position of a later one, as `lead` does.
//!
//! A limit above such a window removes rows, but not what the remaining ones took from later blocks. So each mention of a
//! table is two scans: its own rows, with an even number, and its later rows, which follow it and which no limit closes.

use super::Walk;
use super::origins::{Origin, Value};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, WindowFrameBound, expr::WindowFunction};

/// The scan of the own rows of the same mention.
pub(super) fn own_rows(scan: usize) -> usize {
    scan - scan % 2
}

pub(super) fn later_rows(scan: usize) -> usize {
    own_rows(scan) + 1
}

impl Walk<'_> {
    /// Whether `call` may read a later row. `order` is its first key that varies, and whether that ascends.
    pub(super) fn looks_ahead(&self, call: &WindowFunction, order: Option<(&Value, bool)>) -> bool {
        let Some((key, ascends)) = order else { return true };
        let (frame, offset) = (&call.params.window_frame, call.params.args.get(1));
        let is_count = |offset: &Expr| {
            let rows = self.fold(offset).and_then(|rows| rows.cast_to(&DataType::Int64));
            matches!(rows, Ok(ScalarValue::Int64(Some(0..))))
        };
        let (reads_preceding, reads_following) = match call.fun.name() {
            "lag" | "lead" if !offset.is_none_or(is_count) => (true, true),
            "lag" => (true, false),
            "lead" => (false, true),
            _ => (
                matches!(frame.start_bound, WindowFrameBound::Preceding(_)),
                matches!(frame.end_bound, WindowFrameBound::Following(_)),
            ),
        };
        reads_preceding && !self.starts_late(key, !ascends) || reads_following && !self.starts_late(key, ascends)
    }

    /// Whether the order by `key` is shown to have the newest row first.
    pub(super) fn starts_late(&self, key: &Value, ascends: bool) -> bool {
        key.iter().all(|it| it.is_aside() || self.is_newest_first(it, ascends))
    }

    /// Makes the positions in `value` those of later rows, unless they are the earliest or their scan is closed.
    pub(super) fn read_ahead(&mut self, value: &mut Value) {
        for origin in value {
            if let Origin::Plain { scan, is_first: false, .. } | Origin::Untraced(scan) = origin
                && let Some(rows) = self.scans.get_mut(*scan).filter(|rows| !rows.is_closed)
            {
                rows.is_read_ahead = true;
                *scan = later_rows(*scan);
            }
        }
    }
}
