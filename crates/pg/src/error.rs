//! Errors as PostgreSQL's clients expect them: a SQLSTATE, and a message that starts with our stable code.

use datafusion::arrow::error::ArrowError;
use datafusion::error::DataFusionError;
use query::{Mistake, QueryError};
use std::fmt::Display;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug)]
pub struct Error {
    pub state: &'static str,
    pub message: String,
    /// The connection ends after it.
    pub is_fatal: bool,
}

impl Error {
    pub fn new(state: &'static str, code: &str, message: impl Display) -> Self {
        Self { state, message: format!("{code}: {message}"), is_fatal: false }
    }

    pub fn invalid(state: &'static str, message: impl Display) -> Self {
        Self::new(state, "invalid", message)
    }

    pub fn unsupported(what: impl Display) -> Self {
        Self::invalid("0A000", format_args!("{what} is not supported"))
    }

    pub fn limit(message: impl Display) -> Self {
        Self::new("54000", "limit", message)
    }

    pub fn protocol(message: impl Display) -> Self {
        Self::invalid("08P01", message)
    }

    pub fn read_only() -> Self {
        Self::new("25006", "forbidden", "SQL is read-only here, and cannot name a file")
    }

    pub fn fatal(self) -> Self {
        Self { is_fatal: true, ..self }
    }
}

impl From<QueryError> for Error {
    fn from(error: QueryError) -> Self {
        let state = match &error {
            QueryError::PastWatermark(_) => "55000",
            QueryError::ReadOnly => "25006",
            QueryError::Forbidden(_) => "42501",
            QueryError::Unavailable(_) | QueryError::Busy(_) | QueryError::NotReady(_) => "57P03",
            QueryError::Unauthorized => "28P01",
            QueryError::Limit(_) => "54000",
            QueryError::Internal(_) => "XX000",
            QueryError::Invalid(_) | QueryError::UnknownFund(_) => "22000",
            QueryError::Mistaken(mistake, _) => match mistake {
                Mistake::Syntax => "42601",
                Mistake::Unsupported => "0A000",
                Mistake::UnknownTable => "42P01",
                Mistake::UnknownColumn => "42703",
                Mistake::UnknownType => "42P18",
                Mistake::AmbiguousColumn => "42702",
                Mistake::Statement => "42000",
                Mistake::BadText => "22P02",
                Mistake::DivisionByZero => "22012",
                Mistake::OutOfRange => "22003",
            },
        };
        Self::new(state, error.code(), &error)
    }
}

impl From<ledger::LedgerError> for Error {
    fn from(error: ledger::LedgerError) -> Self {
        QueryError::unavailable(error).into()
    }
}

impl From<DataFusionError> for Error {
    fn from(error: DataFusionError) -> Self {
        QueryError::from(error).into()
    }
}

impl From<ArrowError> for Error {
    fn from(error: ArrowError) -> Self {
        QueryError::from(error).into()
    }
}

impl From<tokio::task::JoinError> for Error {
    fn from(error: tokio::task::JoinError) -> Self {
        QueryError::from(&error).into()
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::new("08006", "unavailable", error).fatal()
    }
}
