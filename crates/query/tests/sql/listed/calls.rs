//! From the table's signatures to calls with sample values, and to the queries that make them.

use super::samples::{self, Hex, ORDINARY, Sample};
use query::supported::{Argument, Form, Kind, Modifier, Row};
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};

/// A call is tried with every combination of its arguments' values, or with this many of them.
const MAX_TUPLES: usize = 16;

/// The blocks between the rows of a scan, so that even two rows are in different segments.
const STRIDE: usize = 17;

/// Where a call's arguments come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    /// The planner folds these.
    Constants,
    Columns,
    /// Columns of a scan that runs on other nodes.
    Spread,
}

/// One name of a row, with a kind for each argument of one signature.
#[derive(Clone)]
pub struct Call {
    pub row: &'static Row,
    pub name: &'static str,
    /// The signature, and each of its arguments' kinds or words.
    pub covers: Vec<String>,
    /// The values of each argument. One that must be a constant has only one.
    arguments: Vec<Vec<Sample>>,
    pub kinds: Vec<Kind>,
}

fn product<T: Clone>(choices: &[Vec<T>]) -> Vec<Vec<T>> {
    let extended = |starts: Vec<Vec<T>>, next: &Vec<T>| {
        starts.iter().flat_map(|start| next.iter().map(|last| [start, std::slice::from_ref(last)].concat())).collect()
    };
    choices.iter().fold(vec![Vec::new()], extended)
}

fn is_hex(kind: &Kind) -> bool {
    matches!(kind, Kind::Address | Kind::Hash | Kind::Bytea)
}

/// Each kind or constant that an argument is tried as: a label for it, its kind, and its values.
fn choices(row: &Row, name: &str, argument: &Argument) -> Vec<(String, Kind, Vec<Sample>)> {
    let (class, kinds) = match *argument {
        Argument::Value(class, kinds) | Argument::Constant(class, kinds) => (class, kinds),
        Argument::Word(class, _) => (class, &[Kind::Text][..]),
        Argument::More => unreachable!(),
    };
    let hex = match (row.form, class, name) {
        (Form::Type, "bytes", _) => Hex::Number,
        (_, "bytes", _) | (_, _, "bytea") => Hex::Bytes,
        _ => Hex::Text,
    };
    let of_kind = |&kind: &Kind| {
        let read = samples::read_by(name).filter(|_| kind == Kind::Text);
        let values = samples::of_argument(argument, kind).or(read).unwrap_or_else(|| samples::of_kind(kind, hex));
        match argument {
            Argument::Value(..) => vec![(format!("{kind:?}"), kind, values)],
            Argument::Word(..) => values.into_iter().map(|word| (word.ours.clone(), kind, vec![word])).collect(),
            _ => values.into_iter().map(|value| (format!("{kind:?}"), kind, vec![value])).collect(),
        }
    };
    kinds.iter().flat_map(of_kind).collect()
}

impl Call {
    pub fn all(row: &'static Row, name: &'static str) -> Vec<Self> {
        let mut calls = Vec::new();
        for signature in row.signatures {
            let mut arguments = signature.to_vec();
            let repeats = arguments.pop_if(|last| *last == Argument::More).is_some();
            arguments.extend(arguments.last().copied().filter(|_| repeats));
            let all: Vec<_> = arguments.iter().map(|argument| choices(row, name, argument)).collect();
            let label = super::manual::signature(signature);
            for mut chosen in product(&all) {
                let kinds: Vec<_> = chosen.iter().map(|choice| choice.1).collect();
                // Of two items, the second is like the first. Addresses meet hashes by a
                // rule that PostgreSQL has nothing like.
                let items: Vec<_> = (0..kinds.len())
                    .filter(|&nth| {
                        matches!(arguments[nth], Argument::Value("item", _) | Argument::Constant("default", _))
                    })
                    .collect();
                let hexes: Vec<_> = kinds.iter().filter(|kind| is_hex(kind)).collect();
                let arrays: Vec<_> = kinds.iter().filter(|kind| format!("{kind:?}").ends_with("Array")).collect();
                if matches!(items[..], [one, other] if kinds[one] != kinds[other])
                    || [&hexes, &arrays].iter().any(|alike| alike.iter().any(|kind| *kind != alike[0]))
                {
                    continue;
                }
                // A constant's other values are tried with only one of an item's kinds.
                let is_other = |nth: usize| {
                    let first = all[nth].iter().find(|choice| choice.0 == chosen[nth].0).unwrap();
                    matches!(arguments[nth], Argument::Constant(..)) && chosen[nth].2[0].ours != first.2[0].ours
                };
                if items.first().is_some_and(|&nth| kinds[nth] != Kind::Integer) && (0..kinds.len()).any(is_other) {
                    continue;
                }
                // Text that is compared with bytes, or chosen among them, has to be their hex.
                if let [&hex] = hexes[..]
                    && arguments.iter().all(|argument| matches!(argument, Argument::Value("string", _)))
                {
                    let as_text = |value: &Sample| Sample::from(&*value.theirs);
                    let texts: Vec<_> = samples::of_kind(hex, Hex::Text).iter().map(as_text).collect();
                    chosen
                        .iter_mut()
                        .filter(|choice| choice.1 == Kind::Text)
                        .for_each(|choice| choice.2 = texts.clone());
                }
                let mut covers = vec![format!("{name}{label}")];
                covers.extend(
                    chosen.iter().zip(1..).map(|(choice, nth)| format!("{name}{label} with {nth}: {}", choice.0)),
                );
                chosen.extend(chosen.last().cloned().filter(|_| repeats));
                let (kinds, arguments) = chosen.into_iter().map(|(_, kind, values)| (kind, values)).unzip();
                calls.push(Self { row, name, covers, arguments, kinds });
            }
        }
        calls
    }

    /// The same for every run. Those with one unusual value come first.
    pub fn tuples(&self) -> Vec<Vec<Sample>> {
        let ordinary: Vec<_> = self.arguments.iter().map(|values| values.len().min(2) - 1).collect();
        let mut places = product(&self.arguments.iter().map(|values| (0..values.len()).collect()).collect::<Vec<_>>());
        places.shuffle(&mut StdRng::seed_from_u64(self.covers.concat().bytes().map(u64::from).sum()));
        let unusual = |tuple: &Vec<usize>| tuple.iter().zip(&ordinary).filter(|(one, other)| one != other).count();
        places.sort_by_key(|tuple| unusual(tuple) > 1);
        let values = |tuple: Vec<usize>| tuple.iter().zip(&self.arguments).map(|(&nth, of)| of[nth].clone()).collect();
        places.into_iter().take(MAX_TUPLES).map(values).collect()
    }

    /// Ordinary values, with each argument in turn as a quoted literal.
    pub fn quoted_tuples(&self) -> Vec<Vec<Sample>> {
        let with_quoted = |nth: usize| {
            let mut tuple: Vec<_> =
                self.arguments.iter().map(|values| values[values.len().min(3) - 1].clone()).collect();
            tuple[nth] = samples::quoted(self.kinds[nth]).filter(|_| self.arguments[nth].len() > 1)?;
            Some(tuple)
        };
        (0..self.kinds.len()).filter(|_| !self.kinds.iter().any(is_hex)).filter_map(with_quoted).collect()
    }

    /// The rows that an aggregate or a window is tried on: ordinary values with repeats, all values, and NULLs alone.
    pub fn tables(&self) -> [Vec<Vec<Sample>>; 3] {
        let tuple = |nth: usize| {
            self.arguments.iter().zip(nth..).map(|(values, nth)| values[nth % values.len()].clone()).collect()
        };
        let longest = self.arguments.iter().map(Vec::len).max().unwrap_or(1);
        [
            (0..2 * ORDINARY - 1).map(|nth| tuple(nth % ORDINARY)).collect(),
            (0..longest).map(tuple).collect(),
            vec![tuple(0); 2],
        ]
    }

    /// Each argument as a query names it.
    pub fn operands(&self, tuple: &[Sample], source: Source, side: fn(&Sample) -> &str) -> Vec<String> {
        let is_column = |nth: usize| source != Source::Constants && self.arguments[nth].len() > 1;
        let operand = |nth| match tuple[nth] {
            _ if is_column(nth) && self.kinds[nth] == Kind::Row => "(x0, i % 2)".into(),
            _ if is_column(nth) => format!("x{nth}"),
            ref value => side(value).into(),
        };
        (0..tuple.len()).map(operand).collect()
    }

    /// A table that has a column for each argument, and numbers its rows in `i`.
    pub fn table(&self, tuples: &[Vec<Sample>], source: Source, side: fn(&Sample) -> &str) -> String {
        let columns: Vec<_> = (0..self.kinds.len()).filter(|&nth| self.arguments[nth].len() > 1).collect();
        let cell = |row: usize, nth: usize| match self.kinds[nth] {
            Kind::Row => format!("nullif({row} % 3, 0)"),
            _ => side(&tuples[row][nth]).into(),
        };
        let names: String = columns.iter().map(|nth| format!(", x{nth}")).collect();
        if source == Source::Spread {
            let branches = |nth| {
                (0..tuples.len())
                    .map(|row| format!(" when {} then {}", row * STRIDE, cell(row, nth)))
                    .collect::<String>()
            };
            let cases: String = columns.iter().map(|&nth| format!(", case block{} end", branches(nth))).collect();
            let rows = format!("block < {} and block % {STRIDE} = 0", tuples.len() * STRIDE);
            return format!("(select block / {STRIDE}{cases} from blocks where {rows}) t(i{names})");
        }
        let row =
            |row| format!("({row}{})", columns.iter().map(|&nth| format!(", {}", cell(row, nth))).collect::<String>());
        format!("(values {}) t(i{names})", (0..tuples.len()).map(row).collect::<Vec<_>>().join(", "))
    }

    /// The call of a function, an operator or a cast.
    pub fn plain(&self, tuple: &[Sample], source: Source, is_ours: bool) -> String {
        self.written(
            &self.operands(tuple, source, if is_ours { super::OURS } else { super::THEIRS }),
            ("", ""),
            is_ours,
        )
    }

    /// The call, with `inside` at the start and the end of its brackets.
    pub fn written(&self, operands: &[String], inside: (&str, &str), is_ours: bool) -> String {
        let name = self.name;
        match (self.row.form, name, operands) {
            (Form::Type, "address" | "hash", [x]) if !is_ours => {
                let digits = if name == "address" { 40 } else { 64 };
                format!("('0x' || lpad(right(lower(substr({x}, 3)), {digits}), {digits}, '0'))")
            }
            (Form::Type, _, [x]) => format!("cast({x} as {name})"),
            (Form::Operator, "IN", [x, a, b]) => format!("({x} in ({a}, {b}))"),
            (Form::Operator, "BETWEEN", [x, a, b]) => format!("({x} between {a} and {b})"),
            (Form::Operator, "CASE", [x, a, b]) => {
                format!("case when {a} is null then {x} when {x} is null then {a} else {b} end")
            }
            (Form::Operator, "ARRAY[...]", []) => "array[]::text[]".into(),
            (Form::Operator, "ARRAY[...]", _) => format!("array[{}]", operands.join(", ")),
            (Form::Operator, "[n]", [x, n]) => format!("({x})[{n}]"),
            (Form::Operator, "[m:n]", [x, m, n]) => format!("({x})[({m}):({n})]"),
            (Form::Operator, "NOT" | "-", [x]) => format!("({name} {x})"),
            (Form::Operator, _, [x]) => format!("({x} {name})"),
            (Form::Operator, _, [x, y]) => format!("({x} {name} {y})"),
            (_, "extract", [field, x]) => format!("extract({} from {x})", field.trim_matches('\'')),
            (_, "position", [x, y]) => format!("position({y} in {x})"),
            (_, "now", []) => "(now() > timestamp '2020-01-01' and now() = current_timestamp)".into(),
            (_, "current_timestamp" | "current_date", []) => format!("({name}::date - now()::date)"),
            (_, _, [x, rest @ ..]) if self.row.needs == [Modifier::WithinGroup] => {
                format!("{name}({}) within group (order by {x} {})", rest.join(", "), inside.1)
            }
            _ => format!("{name}({} {} {})", inside.0, operands.join(", "), inside.1),
        }
    }

    /// The ways to use an aggregate or a window function.
    pub fn uses(&self) -> Vec<Use> {
        let using = |modifier, inside, after, tail| Use { modifier, inside, after, tail };
        let needed = if self.row.needs.contains(&Modifier::OrderBy) { "order by i desc" } else { "" };
        let mut uses = Vec::new();
        if self.row.form == Form::Aggregate {
            let tails = ["", "where i < 0", "group by i % 2 order by i % 2"];
            uses.extend(tails.map(|tail| using(None, ("", needed), "", tail)));
        }
        for &modifier in self.row.modifiers {
            let with = |inside, after, tail| using(Some(modifier), inside, after, tail);
            uses.extend(match modifier {
                Modifier::Distinct => {
                    vec![
                        with(("distinct", ""), "", ""),
                        with(("distinct", ""), "filter (where i > 1)", "group by i % 2 order by i % 2"),
                    ]
                }
                Modifier::Filter => vec![with(("", needed), "filter (where i % 3 <> 1)", "")],
                Modifier::OrderBy => vec![with(("", "order by i % 2 desc, i"), "", "")],
                Modifier::WithinGroup => vec![with(("", "desc"), "", "")],
                // These cannot take a row out of a frame again.
                Modifier::Over if ["bool_and", "bool_or", "every"].contains(&self.name) => {
                    vec![with(("", ""), FRAMES[0], "order by i")]
                }
                // These are refused over a frame of rows that may tie.
                Modifier::Over if self.name.ends_with("_value") => {
                    [FRAMES[1], WHOLE_FRAME].map(|frame| with(("", ""), frame, "order by i")).into()
                }
                Modifier::Over => FRAMES.map(|frame| with(("", ""), frame, "order by i")).into(),
            });
        }
        uses
    }
}

/// None has ties, whose order SQL leaves open.
const FRAMES: [&str; 4] = [
    "over (partition by i % 2 order by i desc)",
    "over (order by i rows between 2 preceding and 1 preceding)",
    "over (order by i range between current row and 2 following)",
    "over (order by i groups between 1 following and unbounded following)",
];

const WHOLE_FRAME: &str =
    "over (partition by i % 2 order by i desc range between unbounded preceding and unbounded following)";

pub struct Use {
    pub modifier: Option<Modifier>,
    pub inside: (&'static str, &'static str),
    pub after: &'static str,
    /// The query's clauses after `FROM`.
    pub tail: &'static str,
}
