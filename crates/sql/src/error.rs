//! Why a question got no answer. Every interface takes its code and status from here.

use crate::bind::names::without_numbers;
use datafusion::arrow::error::ArrowError;
use datafusion::common::{DataFusionError, SchemaError};
use serde::{Deserialize, Serialize};
use std::{error::Error, fmt::Display, sync::Arc};
use tokio::task::JoinError;

/// What DataFusion's messages call our types, and what users know them as.
const TYPE_NAMES: [(&str, &str); 3] =
    [("LargeBinary", "NUMERIC"), ("FixedSizeBinary(20)", "ADDRESS"), ("FixedSizeBinary(32)", "HASH")];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum QueryError {
    /// The message says whether to ask again later.
    #[error("{0}")]
    PastWatermark(String),
    /// Correct the question.
    #[error("{0}")]
    Invalid(String),
    /// Nobody, or not this user, may do that.
    #[error("{0}")]
    Forbidden(String),
    /// Ask again, here or on another node.
    #[error("{0}")]
    Unavailable(String),
    /// Ask for less.
    #[error("{0}")]
    Limit(String),
    /// Nothing is wrong but the load. Ask again in a moment, or on another node.
    #[error("{0}")]
    Busy(String),
    /// As `Invalid`, of a kind that PostgreSQL's clients tell apart.
    #[error("{1}")]
    Mistaken(Mistake, String),
    #[error("SQL is read-only here: only queries and EXPLAIN are run")]
    ReadOnly,
    /// A panic. To ask again would not help.
    #[error("the query met a fault in LedgerProof, and will fail again until it is written another way: {0}")]
    Internal(String),
    /// Name another fund.
    #[error("{0}")]
    UnknownFund(String),
    /// Ask again shortly. The work goes on in the background.
    #[error("{0}")]
    NotReady(String),
    #[error("the token has been revoked, or has expired")]
    Unauthorized,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mistake {
    Syntax,
    Unsupported,
    UnknownTable,
    UnknownColumn,
    UnknownType,
    AmbiguousColumn,
    /// Any other in the statement itself.
    Statement,
    BadText,
    DivisionByZero,
    OutOfRange,
}

impl Mistake {
    pub fn of(self, message: impl Display) -> QueryError {
        QueryError::Mistaken(self, message.to_string())
    }
}

impl QueryError {
    pub fn unavailable(cause: impl Display) -> Self {
        Self::Unavailable(cause.to_string())
    }

    pub fn out_of_disk() -> Self {
        Self::Limit("the query needs more memory and disk than are free for queries: narrow it".into())
    }

    fn out_of_memory() -> Self {
        Self::Limit("the query needs more memory than is free for queries: narrow it, or ask again".into())
    }

    /// Whether the query found no memory, or no disk to spill to. Another plan of it might.
    pub fn lacks_room(&self) -> bool {
        *self == Self::out_of_memory() || *self == Self::out_of_disk()
    }

    /// The name that clients match on.
    pub fn code(&self) -> &'static str {
        match self {
            Self::PastWatermark(_) => "past_watermark",
            Self::Invalid(_) | Self::Mistaken(..) => "invalid",
            Self::Forbidden(_) | Self::ReadOnly => "forbidden",
            Self::Unavailable(_) | Self::Busy(_) => "unavailable",
            Self::Limit(_) => "limit",
            Self::Internal(_) => "internal",
            Self::UnknownFund(_) => "unknown_fund",
            Self::NotReady(_) => "not_ready",
            Self::Unauthorized => "unauthorized",
        }
    }

    pub fn http_status(&self) -> u16 {
        match self {
            Self::PastWatermark(_) => 409,
            Self::Invalid(_) | Self::Mistaken(..) => 400,
            Self::Forbidden(_) | Self::ReadOnly => 403,
            Self::Unavailable(_) | Self::Busy(_) | Self::NotReady(_) => 503,
            Self::Limit(_) => 422,
            Self::Internal(_) => 500,
            Self::UnknownFund(_) => 404,
            Self::Unauthorized => 401,
        }
    }
}

impl From<admission::Busy> for QueryError {
    fn from(busy: admission::Busy) -> Self {
        Self::Busy(busy.to_string())
    }
}

impl From<&JoinError> for QueryError {
    fn from(error: &JoinError) -> Self {
        match error.is_panic() {
            true => Self::Internal(error.to_string()),
            false => Self::Unavailable(format!("the query was cut short: {error}")),
        }
    }
}

impl From<QueryError> for DataFusionError {
    fn from(error: QueryError) -> Self {
        Self::External(Box::new(error))
    }
}

impl From<DataFusionError> for QueryError {
    fn from(error: DataFusionError) -> Self {
        let causes = || std::iter::successors(Some(&error as &(dyn Error + 'static)), |&cause| cause.source());
        let named = |message: String| {
            TYPE_NAMES.iter().fold(without_numbers(&message), |message, (arrow, sql)| message.replace(arrow, sql))
        };
        let root = error.find_root();
        let mistake = match (causes().find_map(|cause| cause.downcast_ref::<Self>()), root) {
            (Some(Self::Invalid(message)), _) => return Self::Invalid(named(message.clone())),
            (Some(Self::Mistaken(mistake, message)), _) => return mistake.of(named(message.clone())),
            (Some(ours), _) => return ours.clone(),
            (None, _) if let Some(task) = causes().find_map(failed_task) => {
                return task.into();
            }
            (None, DataFusionError::ResourcesExhausted(cause)) => {
                tracing::debug!(cause, "a query ran out of memory");
                return Self::out_of_memory();
            }
            (None, DataFusionError::ArrowError(cause, _)) if matches!(**cause, ArrowError::IoError(..)) => {
                tracing::warn!(%cause, "a query's rows cannot be spilled");
                return Self::out_of_disk();
            }
            (None, DataFusionError::IoError(_)) => {
                return Self::Unavailable(root.strip_backtrace());
            }
            (None, DataFusionError::SQL(..)) => Mistake::Syntax,
            (None, DataFusionError::NotImplemented(_)) => Mistake::Unsupported,
            (None, DataFusionError::SchemaError(cause, _)) => match **cause {
                SchemaError::FieldNotFound { .. } => Mistake::UnknownColumn,
                SchemaError::AmbiguousReference { .. } => Mistake::AmbiguousColumn,
                _ => Mistake::Statement,
            },
            (None, DataFusionError::Plan(_)) => Mistake::Statement,
            (None, _) => return Self::Invalid(named(root.strip_backtrace())),
        };
        mistake.of(named(root.strip_backtrace()))
    }
}

/// A step with several readers gives each a share in the error.
fn failed_task<'a>(cause: &'a (dyn Error + 'static)) -> Option<&'a JoinError> {
    cause.downcast_ref().or_else(|| cause.downcast_ref::<Arc<JoinError>>().map(Arc::as_ref))
}

impl From<ArrowError> for QueryError {
    fn from(error: ArrowError) -> Self {
        DataFusionError::from(error).into()
    }
}

/// Makes a [`QueryError::Invalid`] from a format string, or a [`Mistake`] that is named before that, as whichever
/// error type the caller needs.
#[macro_export]
macro_rules! invalid {
    ($mistake:ident: $($message:tt)+) => {
        Err($crate::Mistake::$mistake.of(format_args!($($message)+)).into())
    };
    ($($message:tt)+) => {
        Err($crate::QueryError::Invalid(format!($($message)+)).into())
    };
}
pub use invalid;

pub(crate) fn unsupported_subquery<T>() -> Result<T, DataFusionError> {
    invalid!(Unsupported: "this subquery is not supported here: write a join, or a window")
}
