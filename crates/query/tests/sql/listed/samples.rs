//! The values that each kind of argument is tried with.

use crate::fixture::{ALICE, BOB};
use bigdecimal::num_bigint::BigUint;
use query::supported::{Argument, Kind};

/// How many of a kind's values are ordinary. Those after them are extreme.
pub const ORDINARY: usize = 4;

/// One value, as each side writes it.
#[derive(Clone, Debug)]
pub struct Sample {
    pub ours: String,
    pub theirs: String,
}

impl From<&str> for Sample {
    fn from(sql: &str) -> Self {
        Self { ours: sql.into(), theirs: sql.into() }
    }
}

/// What stands in PostgreSQL for an address, a hash or bytes.
#[derive(Clone, Copy)]
pub enum Hex {
    Text,
    Bytes,
    Number,
}

fn typed(name: &str, texts: &[&str]) -> Vec<Sample> {
    let values = texts.iter().map(|text| format!("'{text}'::{name}"));
    [format!("null::{name}")].into_iter().chain(values).map(|sql| Sample::from(&*sql)).collect()
}

fn plain(written: &[&str]) -> Vec<Sample> {
    written.iter().copied().map(Sample::from).collect()
}

fn bytes(name: &str, texts: &[&str], hex: Hex) -> Vec<Sample> {
    let theirs = match hex {
        Hex::Text => typed("text", texts),
        Hex::Bytes => {
            let escaped: Vec<_> = texts.iter().map(|text| text.replace("0x", r"\x")).collect();
            typed("bytea", &escaped.iter().map(String::as_str).collect::<Vec<_>>())
        }
        Hex::Number => {
            let number = |text: &&str| BigUint::parse_bytes(&text.as_bytes()[2..], 16).unwrap_or_default().to_string();
            typed(
                "numeric",
                &texts.iter().map(number).collect::<Vec<_>>().iter().map(String::as_str).collect::<Vec<_>>(),
            )
        }
    };
    typed(name, texts).into_iter().zip(theirs).map(|(ours, theirs)| Sample { ours: ours.ours, ..theirs }).collect()
}

/// NULL comes first.
pub fn of_kind(kind: Kind, hex: Hex) -> Vec<Sample> {
    let filled = |digit: &str, digits| format!("0x{}", digit.repeat(digits));
    let small = |digits: usize| format!("0x{:0digits$x}", 0x1fa);
    match kind {
        Kind::Integer => {
            plain(&["null::int", "2", "7", "(-3)", "0", "1", "2025", "9223372036854775807", "(-9223372036854775807)"])
        }
        Kind::Numeric => {
            typed("numeric", &["2.5", "-0.125", "7", "0", "-3.5", "0.000000000000000001", &"9".repeat(78)])
        }
        Kind::Float => typed("float8", &["2.5", "-0.125", "7", "0", "-0", "1e300", "1e-300", "NaN", "-Infinity"]),
        Kind::Boolean => typed("boolean", &["true", "false", "true"]),
        Kind::Text => typed("text", &["a", "Fund-12 a,b", "", " é ü ", "A", "%_", r"a\b", "o''neil x_y 2b", ALICE]),
        Kind::Address => bytes("address", &[ALICE, BOB, &small(40), &filled("0", 40), &filled("f", 40)], hex),
        Kind::Hash => bytes("hash", &[&filled("a1", 32), &small(64), &filled("0", 64), &filled("f", 64)], hex),
        Kind::Bytea => bytes("bytea", &["0x01ff", "0x", "0x00", &filled("5c", 70), ALICE, &small(64)], hex),
        Kind::Date => {
            typed("date", &["2024-02-29", "2025-01-31", "2024-12-30", "1969-12-31", "0101-01-01", "9000-12-31"])
        }
        Kind::Timestamp | Kind::Timestamptz => typed(
            if kind == Kind::Timestamp { "timestamp" } else { "timestamptz" },
            &[
                "2024-02-29 00:00",
                "2025-03-30 01:30:05.25",
                "2025-10-26 01:30",
                "1969-12-31 23:59:59.999999",
                "0101-01-01 00:00",
                "9000-12-31 23:59:59",
            ],
        ),
        Kind::Time => typed("time", &["17:05:01.5", "00:00", "09:30", "23:59:59.999999"]),
        Kind::Interval => {
            typed("interval", &["1 day", "24 hours", "1 month -2 days 03:00:01.5", "0", "-14 months", "500 years"])
        }
        Kind::Difference => {
            let ends = ["null", "'2025-01-03 01:00:01.5'", "'2025-01-01 20:00'", "'2024-12-30 23:00'", "'2025-01-01'"];
            ends.map(|end| Sample::from(&*format!("({end}::timestamp - timestamp '2025-01-01')"))).into()
        }
        Kind::IntegerArray => typed("bigint[]", &["{3,1,2}", "{NULL,7}", "{}"]),
        Kind::TextArray => typed("text[]", &["{a,\"b c\",\"\"}", "{NULL,é}", "{}"]),
        Kind::OtherArray => typed("numeric[]", &["{2.5,-1}", "{NULL,7}", "{0}", "{}"]),
        Kind::Row => plain(&["(null::int, 'a'::text)", "(1, 'a'::text)", "(1, null::text)", "(2, 'a'::text)"]),
    }
}

/// For an argument that reads its text, or must be a constant. Others take [`of_kind`].
pub fn of_argument(argument: &Argument, kind: Kind) -> Option<Vec<Sample>> {
    let quoted = |texts: &[&str]| texts.iter().map(|text| Sample::from(&*format!("'{text}'"))).collect();
    Some(match (argument, kind) {
        (Argument::Word("shift", words), _) => plain(words),
        (Argument::Word(_, words), _) => quoted(words),
        (Argument::Value("pattern", _), _) => typed("text", &["%", "_", "", "f%", r"\%\_", "%É%", r"a\\b", "0x%f_"]),
        (Argument::Value("regex", _), _) => typed("text", &["a", "^$", r"(\d+)|f", "[a-f]*", "É|^A", r"\y(.)(x)?"]),
        (Argument::Constant("count", _), _) => plain(&["1", "2", "0", "-1", "100", "null::int"]),
        (Argument::Constant("fraction", _), Kind::Integer) => plain(&["0", "1", "2"]),
        (Argument::Constant("fraction", _), Kind::Numeric) => plain(&["0.37"]),
        (Argument::Constant("fraction", _), _) => plain(&["0.5::float8"]),
        (Argument::Constant("separator", _), _) => plain(&["', '", "''", "null::text"]),
        (Argument::Constant("step", _), Kind::Text) => quoted(&["7 hours"]),
        (Argument::Constant("step", _), _) => {
            plain(&["interval '1 day 30 minutes'", "interval '0'", "interval '1 month'"])
        }
        (Argument::Constant("origin", _), _) => of_kind(kind, Hex::Text)[1..3].to_vec(),
        (Argument::Constant("default", _), _) => of_kind(kind, Hex::Text)[2..3].to_vec(),
        (Argument::Constant("format", _), _) => quoted(&[
            "YYYY-MM-DD",
            "YYYY-MM-DD HH24:MI:SS",
            "DD Mon YYYY",
            r#"YY "Q"Q IYYY-IW DDD Dy FMDay FMDD FMMonth FMMM HH12 AM MS US"#,
        ]),
        (Argument::Constant("zone", _), _) => quoted(&["UTC", "Europe/London", "Asia/Kolkata"]),
        (Argument::Constant(name, _), _) => panic!("there are no samples of {name}"),
        _ => return None,
    })
}

/// Text that the function or cast of this name reads as another type.
pub fn read_by(name: &str) -> Option<Vec<Sample>> {
    let texts: &[&str] = match name {
        "bigint" | "int8" | "integer" | "int" | "int4" | "smallint" | "int2" | "numeric" | "decimal"
        | "double precision" | "float8" | "float" => {
            &["12", "-0", " 7 ", "+3", "", "2.5", "1e3", "1_000", "a", "70000"]
        }
        "boolean" | "bool" => &["t", "FALSE", " yes ", "off", "1", "", "2", "o"],
        "date"
        | "timestamp"
        | "timestamp without time zone"
        | "timestamptz"
        | "timestamp with time zone"
        | "to_date"
        | "to_timestamp" => &[
            "2025-03-31",
            "2025-03-31 17:05:01",
            "2025-03-31T23:30:00.25-02",
            "2025-3-4",
            "31 Mar 2025",
            "2025-02-30",
            "",
        ],
        "time" | "time without time zone" => &["17:05", "5:03:02.5", "24:00", "25:00", "1:05 PM", ""],
        "interval" => &["1 day", "1.5 months", "2 weeks ago", "-1 day +01:30", "90", "", "a"],
        "address" | "hash" => &[ALICE, "0x00000000000000000000000000000000000000000000000000000000000001FA"],
        "bytea" => &[r"\x01FF", "", r"\x0", "abc"],
        "decode" => &["01FF", "", "AQ==", "AQI=", "abc", "zz"],
        _ => return None,
    };
    Some(typed("text", texts))
}

/// A quoted literal that can stand for this kind.
pub fn quoted(kind: Kind) -> Option<Sample> {
    Some(Sample::from(match kind {
        Kind::Integer => "'2'",
        Kind::Numeric | Kind::Float => "'2.5'",
        Kind::Boolean => "'t'",
        Kind::Text => "'a'",
        Kind::Date => "'2025-01-31'",
        Kind::Timestamp | Kind::Timestamptz => "'2025-03-30 01:30+02'",
        Kind::Time => "'9:30'",
        Kind::Interval | Kind::Difference => "'1 day'",
        _ => return None,
    }))
}
