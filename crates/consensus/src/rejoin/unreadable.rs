//! A log or snapshot that the disk refuses to read.
//!
//! Unlike damage, that may pass, and may befall every member at once. So the files count as damaged only after several
//! tries, and only while the other members have a leader, which has whatever this one may have acknowledged.

use crate::node::LocalNode;
use crate::rejoin::survey::is_led_without;
use crate::storage::folder::{Folder, damage};
use crate::storage::log::Log;
use crate::storage::machine::Machine;
use crate::storage::read_errors::is_failed_read;
use crate::storage::recovery;
use std::{io, sync::Arc, time::Duration};

const RETRIES: usize = 3;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

impl LocalNode {
    /// Like [`recovery::open`], for which unreadable files are damaged once they can be given up.
    pub async fn read_files(self: &Arc<Self>, folder: &Folder, founded: Option<Machine>) -> io::Result<(Log, Machine)> {
        let mut retries = 0..RETRIES;
        loop {
            match recovery::open(folder, &self.node.name, &self.founders, &self.replica, founded.clone()).await {
                Err(error) if is_failed_read(&error) && retries.next().is_some() => {}
                Err(error) if is_failed_read(&error) && is_led_without(self).await => return Err(damage(error)),
                opened => return opened,
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}
