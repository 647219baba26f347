//! What a query's filters say about the blocks and values to read.

use corvid::{B256, Height, Span};
use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::utils::{split_binary, split_conjunction};
use datafusion::logical_expr::{Expr, Operator};
use jiff::{Timestamp, tz::Offset};
use locator::Spans;
use segment::{AnyOf, Kind, Table};
use sql::exact::{function::Exact, time::Clock, zone::Zone};
use std::collections::{BTreeMap, BTreeSet};
use std::slice::from_ref;

const DAY_MILLIS: i128 = 86_400_000;

/// The values of a column that can pass a filter.
pub(crate) struct Passing<T> {
    pub values: T,
    /// Every row with one of them does pass.
    pub is_exact: bool,
}

/// For a constant that a column is compared with: the last value that is not above it, and the first that is not below.
type Position = fn(&Expr, &ScalarValue) -> Option<(i128, i128)>;

pub(crate) fn blocks(filter: &Expr) -> Passing<Spans> {
    spans(filter, |column, value| match (column, value) {
        (Expr::Column(column), &ScalarValue::Int64(Some(block))) if column.name == "block" => {
            Some((block.into(), block.into()))
        }
        _ => None,
    })
}

/// The only column of times in a table is its block's.
pub(crate) fn times(filter: &Expr) -> Passing<Spans> {
    spans(filter, |column, value| {
        let column = match column {
            Expr::Cast(cast) if keeps_time(cast.field.data_type()) => &cast.expr,
            other => other,
        };
        let exactly = |ticks: i64, per_milli: i128| {
            (i128::from(ticks).div_euclid(per_milli), -(-i128::from(ticks)).div_euclid(per_milli))
        };
        let position = match *value {
            ScalarValue::Date32(Some(day)) => ((i128::from(day) + 1) * DAY_MILLIS - 1, i128::from(day) * DAY_MILLIS),
            ScalarValue::TimestampMillisecond(Some(millis), _) => exactly(millis, 1),
            ScalarValue::TimestampMicrosecond(Some(micros), _) => exactly(micros, 1000),
            ScalarValue::TimestampNanosecond(Some(nanos), _) => exactly(nanos, 1_000_000),
            _ => return None,
        };
        let (column, position) = match Exact::of(column) {
            Some((Exact::Time(Clock::ToWall(zone)), [time])) => (time, in_zone(position, &Zone::new(zone).ok()?)?),
            _ => (column, position),
        };
        let is_time =
            matches!(column, Expr::Column(column) if ["time", super::scan::BLOCK_TIME].contains(&&*column.name));
        is_time.then_some(position)
    })
}

/// A position among the readings of a zone's clocks, as one among instants. A reading that they skip or repeat has none.
fn in_zone((floor, ceiling): (i128, i128), zone: &Zone) -> Option<(i128, i128)> {
    let instant = |millis: i128| {
        let wall = Offset::UTC.to_datetime(Timestamp::from_millisecond(millis.try_into().ok()?).ok()?);
        Some(i128::from(zone.rules().to_ambiguous_timestamp(wall).unambiguous().ok()?.as_millisecond()))
    };
    Some((instant(floor + 1)? - 1, instant(ceiling)?))
}

fn keeps_time(to: &DataType) -> bool {
    *to == DataType::Date32 || matches!(to, DataType::Timestamp(unit, _) if *unit != TimeUnit::Second)
}

fn spans(filter: &Expr, position: Position) -> Passing<Spans> {
    let unknown = || Passing { values: Spans::all(), is_exact: false };
    let exactly = |spans: Option<Vec<Span>>| {
        spans.map_or_else(unknown, |spans| Passing { values: Spans::union(spans), is_exact: true })
    };
    let compared = |column: &Expr, operator, value: &Expr| {
        let (floor, ceiling) = position(column, value.as_literal()?)?;
        let (start, end) = match operator {
            Operator::Eq => (ceiling, floor + 1),
            Operator::Lt => (0, ceiling),
            Operator::LtEq => (0, floor + 1),
            Operator::Gt => (floor + 1, i128::MAX),
            Operator::GtEq => (ceiling, i128::MAX),
            _ => return None,
        };
        let clamp = |at: i128| at.clamp(0, Height::MAX.into()) as Height;
        Some(Span::new(clamp(start), clamp(end)))
    };
    match filter {
        Expr::BinaryExpr(binary) if binary.op.is_logic_operator() => {
            let (left, right) = (spans(&binary.left, position), spans(&binary.right, position));
            let values = match binary.op {
                Operator::And => left.values.intersect(&right.values),
                _ => Spans::union([left.values.0, right.values.0].concat()),
            };
            Passing { values, is_exact: left.is_exact && right.is_exact }
        }
        Expr::BinaryExpr(binary) => {
            let swapped = || compared(&binary.right, binary.op.swap()?, &binary.left);
            exactly(compared(&binary.left, binary.op, &binary.right).or_else(swapped).map(|span| vec![span]))
        }
        Expr::InList(list) if !list.negated => {
            exactly(list.list.iter().map(|value| compared(&list.expr, Operator::Eq, value)).collect())
        }
        _ => unknown(),
    }
}

/// The addresses or hashes that a filter asks for, in one column or in any of several.
pub(crate) fn values(filter: &Expr, table: &Table) -> Option<Passing<AnyOf>> {
    let mut wanted = BTreeMap::<usize, BTreeSet<B256>>::new();
    let mut is_exact = true;
    for alternative in split_binary(filter, Operator::Or) {
        let conditions = split_conjunction(alternative);
        for (column, values) in conditions.iter().find_map(|condition| equalities(condition, table))? {
            wanted.entry(column).or_default().extend(values);
        }
        is_exact &= conditions.len() == 1;
    }
    let all: BTreeSet<B256> = wanted.values().flatten().copied().collect();
    is_exact &= wanted.values().all(|values| values.len() == all.len());
    Some(Passing {
        values: AnyOf { columns: wanted.into_keys().collect(), values: all.into_iter().collect() },
        is_exact,
    })
}

/// The columns that `condition` compares with constants, if it passes a row just when one of them is equal to one.
fn equalities(condition: &Expr, table: &Table) -> Option<Vec<(usize, Vec<B256>)>> {
    let (columns, values) = compared(condition)?;
    let word = |value: &Expr| match value.as_literal()? {
        ScalarValue::FixedSizeBinary(_, Some(bytes)) => Some(B256::left_padding_from(bytes)),
        _ => None,
    };
    let values: Vec<_> = values.iter().map(word).collect::<Option<_>>()?;
    let with_values = |column: &Expr| {
        let nth = table.column(&column.try_as_col()?.name)?;
        matches!(table.columns[nth].kind, Kind::Address | Kind::Hash).then(|| (nth, values.clone()))
    };
    columns.iter().map(with_values).collect()
}

/// The two sides of `=` or `IN`, with a side that is one constant second.
fn compared(condition: &Expr) -> Option<(&[Expr], &[Expr])> {
    let (left, right) = match condition {
        Expr::BinaryExpr(binary) if binary.op == Operator::Eq => (&*binary.left, from_ref(&*binary.right)),
        Expr::InList(list) if !list.negated && !list.list.is_empty() => (&*list.expr, &list.list[..]),
        _ => return None,
    };
    Some(if left.as_literal().is_some() { (right, from_ref(left)) } else { (from_ref(left), right) })
}

/// The texts that a filter lets `column` have, if it names them.
pub(crate) fn texts<'a>(filter: &'a Expr, column: &str) -> Option<BTreeSet<&'a str>> {
    let mut texts = BTreeSet::new();
    for alternative in split_binary(filter, Operator::Or) {
        let is_it = |it: &Expr| it.try_as_col().is_some_and(|it| it.name == column);
        let (_, values) = compared(alternative).filter(|(columns, _)| columns.iter().all(is_it))?;
        for value in values {
            texts.extend(value.as_literal()?.try_as_str()?);
        }
    }
    Some(texts)
}
