//! A log or snapshot that the disk refuses to read.
//!
//! Unlike damage, that may pass, and may befall every member at once. So the files count as damaged only after several
//! tries, and only while the other members have a leader, which has whatever this one may have acknowledged.

use crate::folder::{Folder, damage};
use crate::{local::LocalNode, log::Log, machine::Machine, recovery, survey::is_led_without};
use std::{io, sync::Arc, time::Duration};

const RETRIES: usize = 3;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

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

impl LocalNode {
    /// Like [`recovery::open`], for which unreadable files are damaged once they can be given up.
    pub async fn read_files(self: &Arc<Self>, folder: &Folder) -> io::Result<(Log, Machine)> {
        let mut retries = 0..RETRIES;
        loop {
            match recovery::open(folder, &self.node.name, &self.founders, &self.replica).await {
                Err(error) if is_failed_read(&error) && retries.next().is_some() => {}
                Err(error) if is_failed_read(&error) && is_led_without(self).await => return Err(damage(error)),
                opened => return opened,
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}
