//! What `SET`, `SHOW` and `RESET` work on. None of it reaches DataFusion's own settings.

use crate::error::{Error, Result};
use ledger::Pin;
use query::{Ask, Zone};
use std::collections::BTreeMap;
use std::time::Duration;

/// The version of PostgreSQL whose catalogue we imitate.
pub const SERVER_VERSION: &str = "14.0";

/// Of one value, so that savepoints stay small.
const MAX_VALUE_BYTES: usize = 256;

const AT: &str = "ledgerproof.at";
const PERIOD: &str = "ledgerproof.period";
const PROVISIONAL: &str = "ledgerproof.provisional";
const SO_FAR: &str = "ledgerproof.so_far";
const FUNDS_VERSION: &str = "ledgerproof.funds_version";
const TOKENS_VERSION: &str = "ledgerproof.tokens_version";
const DECODER_VERSION: &str = "ledgerproof.decoder_version";
const TIMEOUT: &str = "statement_timeout";
pub const TIME_ZONE: &str = "TimeZone";
const SEARCH_PATH: &str = "search_path";
const MESSAGES: &str = "client_min_messages";

#[derive(Clone, Copy)]
enum Change {
    /// The value is kept and shown.
    Any,
    /// These spellings are taken. Any other would change what answers mean, so it is refused.
    Only(&'static [&'static str]),
    /// Any value is taken, and the setting stays as it is.
    Ignored,
}

use Change::{Any, Ignored, Only};

/// Each setting's name, its default, and how it may be changed.
const SETTINGS: &[(&str, &str, Change)] = &[
    (AT, "", Any),
    (PERIOD, "", Any),
    (PROVISIONAL, "off", Any),
    (SO_FAR, "off", Any),
    (FUNDS_VERSION, "", Any),
    (TOKENS_VERSION, "", Any),
    (DECODER_VERSION, "", Any),
    (TIMEOUT, "0", Any),
    (MESSAGES, "notice", Any),
    ("application_name", "", Any),
    ("bytea_output", "hex", Ignored),
    ("client_encoding", "UTF8", Only(&["utf8", "utf-8", "unicode", "sql_ascii"])),
    ("DateStyle", "ISO, MDY", Ignored),
    ("default_table_access_method", "heap", Only(&[])),
    ("default_transaction_isolation", "repeatable read", Ignored),
    ("default_transaction_read_only", "on", Ignored),
    ("extra_float_digits", "1", Any),
    ("idle_in_transaction_session_timeout", "0", Ignored),
    ("in_hot_standby", "off", Only(&[])),
    ("integer_datetimes", "on", Only(&[])),
    ("IntervalStyle", "postgres", Ignored),
    ("is_superuser", "off", Only(&[])),
    ("jit", "off", Ignored),
    ("lc_collate", "C.UTF-8", Only(&[])),
    ("lc_ctype", "C.UTF-8", Only(&[])),
    ("lc_messages", "C", Ignored),
    ("lock_timeout", "0", Ignored),
    ("max_identifier_length", "63", Only(&[])),
    ("max_index_keys", "32", Only(&[])),
    (SEARCH_PATH, "public", Ignored),
    ("server_encoding", "UTF8", Only(&[])),
    ("server_version", SERVER_VERSION, Only(&[])),
    ("server_version_num", "140000", Only(&[])),
    ("standard_conforming_strings", "on", Only(&["on", "true"])),
    (TIME_ZONE, "UTC", Any),
    ("transaction_isolation", "repeatable read", Ignored),
    ("transaction_read_only", "on", Ignored),
];

/// What a client is told as it connects, and whenever it changes.
pub const REPORTED: [&str; 12] = [
    "application_name",
    "client_encoding",
    "DateStyle",
    "default_transaction_read_only",
    "in_hot_standby",
    "integer_datetimes",
    "IntervalStyle",
    "is_superuser",
    "server_encoding",
    "server_version",
    "standard_conforming_strings",
    TIME_ZONE,
];

#[derive(Clone, Default)]
pub struct Settings {
    values: BTreeMap<&'static str, String>,
    pub ask: Ask,
    /// It is apart from `ask`, since it has no bearing on the bound, and so may change within a transaction.
    pub so_far: bool,
    pub zone: Zone,
    pub timeout: Option<Duration>,
    /// The client is a PostgreSQL server. `postgres_fdw` always leaves only `pg_catalog` on its search path, as no
    /// client would that expects to find a table by its name alone. Its `application_name` can be changed.
    pub is_federated: bool,
}

fn find(name: &str) -> Result<(&'static str, &'static str, Change)> {
    let lower = name.to_lowercase();
    let wanted = match lower.strip_prefix("ledgerproof.").unwrap_or(&lower) {
        "at" | "block" => AT,
        "period" => PERIOD,
        "provisional" => PROVISIONAL,
        "so_far" => SO_FAR,
        "funds_version" => FUNDS_VERSION,
        "tokens_version" => TOKENS_VERSION,
        "decoder_version" => DECODER_VERSION,
        "time zone" => TIME_ZONE,
        "transaction isolation level" => "transaction_isolation",
        _ => name,
    };
    let found = SETTINGS.iter().find(|(name, ..)| name.eq_ignore_ascii_case(wanted)).copied();
    found.ok_or_else(|| Error::invalid("42704", format_args!("there is no setting {name:?}: see SHOW ALL")))
}

pub fn boolean(text: &str) -> Option<bool> {
    match text.trim().to_lowercase().as_str() {
        "on" | "true" | "t" | "yes" | "y" | "1" => Some(true),
        "off" | "false" | "f" | "no" | "n" | "0" => Some(false),
        _ => None,
    }
}

/// Milliseconds, unless a unit is given.
fn duration(text: &str) -> Option<Duration> {
    let with_unit = || text.parse::<jiff::SignedDuration>().ok()?.try_into().ok();
    text.parse().map(Duration::from_millis).ok().or_else(with_unit)
}

impl Settings {
    /// Drivers send their machine's encoding unasked, so that is let pass: the client is told ours.
    pub fn at_startup(parameters: &[(String, String)]) -> Result<Self> {
        let mut settings = Self::default();
        for (name, value) in parameters {
            match name.as_str() {
                "database" if value != query::CATALOG => {
                    let message = format_args!("there is no database {value:?}: connect to {}", query::CATALOG);
                    return Err(Error::invalid("3D000", message));
                }
                "user" | "database" => {}
                "options" => settings.set_options(value)?,
                _ if matches!(find(name)?, ("client_encoding", ..)) => {}
                _ => settings.set(name, value)?,
            }
        }
        Ok(settings)
    }

    /// Takes `-c name=value` and `--name=value`, with a backslash before any space in a value.
    fn set_options(&mut self, options: &str) -> Result<()> {
        for option in options.replace("\\ ", "\0").split_whitespace().filter(|&option| option != "-c") {
            let pair = option.strip_prefix("--").or(option.strip_prefix("-c")).unwrap_or(option).split_once('=');
            let (name, value) = pair.ok_or_else(|| Error::invalid("42601", "options are written -c name=value"))?;
            self.set(name, &value.replace('\0', " "))?;
        }
        Ok(())
    }

    pub fn set(&mut self, name: &str, value: &str) -> Result<()> {
        let (name, default, change) = find(name)?;
        let wrong = |why: &str| Error::invalid("22023", format_args!("{name} cannot be {value:?}: {why}"));
        if name == SEARCH_PATH {
            self.is_federated = value == "pg_catalog";
        }
        match change {
            Only(spellings) if !spellings.contains(&value.to_lowercase().as_str()) && value != default => {
                return Err(wrong(&format!("it is always {default}")));
            }
            Only(_) | Ignored => return Ok(()),
            Any if value.len() > MAX_VALUE_BYTES => return Err(wrong("that is too long")),
            Any if value.contains('\0') => return Err(wrong("text cannot hold a NUL")),
            Any => {}
        }
        let given = Some(value).filter(|value| !value.is_empty());
        let mut shown = value;
        match name {
            AT => self.ask.at = given.map(str::parse).transpose().map_err(|error| wrong(&format!("{error}")))?,
            PERIOD => self.ask.period = given.map(str::parse).transpose().map_err(|error: String| wrong(&error))?,
            PROVISIONAL | SO_FAR => {
                let switch = if name == SO_FAR { &mut self.so_far } else { &mut self.ask.provisional };
                *switch = boolean(value).ok_or_else(|| wrong("it is on or off"))?;
                shown = if *switch { "on" } else { "off" };
            }
            FUNDS_VERSION | TOKENS_VERSION | DECODER_VERSION => {
                let pin = given.map(str::parse::<Pin>).transpose().map_err(|error| wrong(&error.to_string()))?;
                let after = |setting| if setting == name { pin } else { self.values.get(setting)?.parse().ok() };
                self.ask = self.ask.pinned([FUNDS_VERSION, TOKENS_VERSION, DECODER_VERSION].map(after));
            }
            TIME_ZONE => {
                self.zone = Zone::new(value).map_err(|_| wrong("write UTC, or a name such as Europe/London"))?;
                shown = self.zone.name();
            }
            TIMEOUT => {
                let timeout = duration(value).ok_or_else(|| wrong("write milliseconds, or a time such as '30s'"))?;
                self.timeout = Some(timeout).filter(|timeout| !timeout.is_zero());
            }
            _ => {}
        }
        self.values.insert(name, shown.into());
        Ok(())
    }

    /// The setting's proper name, and its value.
    pub fn get(&self, name: &str) -> Result<(&'static str, &str)> {
        let (name, default, _) = find(name)?;
        Ok((name, self.values.get(name).map_or(default, String::as_str)))
    }

    pub fn all(&self) -> impl Iterator<Item = (&'static str, &str)> {
        SETTINGS.iter().filter_map(|(name, ..)| self.get(name).ok())
    }

    pub fn wants_notices(&self) -> bool {
        !self.values.get(MESSAGES).is_some_and(|level| matches!(level.to_lowercase().as_str(), "warning" | "error"))
    }
}
