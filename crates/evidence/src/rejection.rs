//! Why a file is not evidence.

/// The first check that a file failed, in words for whoever holds the file.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Rejection(pub String);

/// Returns a [`Rejection`] with this message unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::Rejection(format!($($message)+)));
        }
    };
}

pub(crate) use require;
