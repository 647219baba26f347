//! Blocks and times as text that does not order as they do. A constant that is compared with it is read back instead.

use crate::exact::function::Exact;
use crate::plan::times::text_of;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Cast, Expr, TryCast, lit};
use jiff::{civil::Date, civil::ISOWeekDate, civil::Weekday, fmt::strtime};

pub(super) enum Spelling {
    /// The digits of a whole number, which is this one just past the horizon.
    Digits(i64),
    /// A part of those digits, which sets no limit.
    SomeDigits,
    /// A time in a `strftime` format, which is on this day just past the horizon.
    Time(String, Date),
}

impl Spelling {
    /// That of a value just past the horizon, unless it is no text, or text that keeps its order.
    pub fn of(value: &Expr, fold: impl Fn(&Expr) -> Expr) -> Option<Self> {
        let digits = |part: &Expr| {
            let (number, to) = match (part, Exact::of(part)) {
                (Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }), _) => {
                    (&**expr, field.data_type())
                }
                (_, Some((Exact::Cast(to), [number]))) => (number, to),
                _ => return None,
            };
            let number = Some(number).filter(|_| to.is_string()).map(&fold)?;
            let is_number =
                |value: &&ScalarValue| value.data_type().is_integer() || value.data_type() == crate::NUMERIC;
            number.as_literal().filter(is_number).map(|_| text_of(&fold(part))?.parse().ok())
        };
        match value {
            _ if !fold(value).as_literal()?.data_type().is_string() => None,
            Expr::ScalarFunction(call) if call.name() == "to_char" => {
                let format = call.args.get(1).and_then(text_of).filter(|format| !is_ordered(format))?;
                let today = fold(&call.func.call(vec![call.args[0].clone(), lit("%F")]));
                Some(Self::Time(format.into(), text_of(&today)?.parse().ok()?))
            }
            _ if let Some(Some(next)) = digits(value) => Some(Self::Digits(next)),
            _ => value.exists(|part| Ok(digits(part).is_some())).ok()?.then_some(Self::SomeDigits),
        }
    }

    /// Whether something past the horizon is spelt as `text`.
    pub fn is_past(&self, text: &str) -> bool {
        match self {
            Self::Digits(next) => text.parse::<i128>().is_ok_and(|number| number >= i128::from(*next)),
            Self::SomeDigits => false,
            Self::Time(format, today) => last_day(format, text).is_some_and(|last| last >= *today),
        }
    }
}

/// The last day that `text` can stand for.
fn last_day(format: &str, text: &str) -> Option<Date> {
    // A quarter cannot be read, so it is taken for a month.
    let is_quarter = format.contains("%q") && !["%m", "%-m", "%b", "%B"].iter().any(|month| format.contains(month));
    let mut time = strtime::parse(format.replacen("%q", "%-m", 1), text).ok()?;
    if is_quarter {
        time.set_month(time.month().map(|quarter| quarter * 3)).ok()?;
    }
    match (time.to_date(), time.iso_week_year()) {
        (Ok(date), _) => Some(date),
        (_, Some(year)) => Some(ISOWeekDate::new(year, time.iso_week().unwrap_or(52), Weekday::Sunday).ok()?.date()),
        _ => Some(Date::new(time.year()?, time.month().unwrap_or(12), 1).ok()?.last_of_month()),
    }
}

pub(super) fn has_year(format: &str) -> bool {
    ["%Y", "%y", "%G", "%F"].iter().any(|year| format.contains(year))
}

fn is_ordered(format: &str) -> bool {
    let format = format.replace("%F", "%Y%m%d").replace("%y", "%Y");
    let fields: String = format.split('%').skip(1).filter_map(|field| field.chars().next()).collect();
    ["YmdHMS3", "YmdHMS6", "Yj", "Yq", "GV"].iter().any(|ordered| ordered.starts_with(&fields))
}

/// What all text that matches a `LIKE` pattern starts with, if that is enough for a year.
pub(super) fn prefix_of(pattern: &str) -> Option<&str> {
    pattern.split(['%', '_', '\\']).next().filter(|prefix| prefix.len() >= "2025".len())
}
