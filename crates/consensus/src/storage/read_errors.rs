//! Tells a device's refusal to read from other errors.

use std::io;

#[derive(Debug, thiserror::Error)]
#[error("its files cannot be read: {0}")]
struct Unreadable(io::Error);

/// Marks the error of a read, if it is the device's.
pub fn failed_read(error: io::Error) -> io::Error {
    if net::on_disk::is_device_error(&error) { io::Error::other(Unreadable(error)) } else { error }
}

pub fn is_failed_read(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|inner| inner.is::<Unreadable>())
}
