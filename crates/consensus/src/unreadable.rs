//! A log or snapshot that the disk refuses to read.
//!
//! Unlike damage, that may pass, and may befall every member at once. So the files count as damaged only after several
//! tries, and only if the other members show that they hold whatever this one may have acknowledged, and can go on.

use crate::answers::{Answers, Hearsay, MemberState, Reply};
use crate::folder::{Folder, damage};
use crate::restart::ANSWER_TIMEOUT;
use crate::transport::Declined;
use crate::types::{NOBODY, Vote};
use crate::{local::LocalNode, log::Log, machine::Machine, recovery};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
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

/// Asks what a member's disk says. Unlike an announcement, it changes nothing.
#[derive(Serialize, Deserialize)]
struct Inspect;

impl net::Call for Inspect {
    const NAME: &'static str = "ledger.inspect";
    type Reply = Result<MemberState, Declined>;
}

pub fn serve(local: Arc<LocalNode>, routes: &mut net::Routes) {
    routes.handle(move |Inspect| std::future::ready(local.addressee().map(|member| member.state())));
}

impl LocalNode {
    /// Like [`recovery::open`], for which unreadable files are damaged once they can be given up.
    pub async fn read_files(&self, folder: &Folder) -> io::Result<(Log, Machine)> {
        let mut retries = 0..RETRIES;
        loop {
            match recovery::open(folder, &self.node.name, &self.founders, &self.replica).await {
                Err(error) if is_failed_read(&error) && retries.next().is_some() => {}
                Err(error) if is_failed_read(&error) && self.can_be_spared().await => return Err(damage(error)),
                opened => return opened,
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    /// Judges the others' disks as the empty member would that takes this one's place.
    async fn can_be_spared(&self) -> bool {
        let mut answers = Answers::new(MemberState {
            id: NOBODY,
            start: 0,
            name: self.node.name.clone(),
            address: self.node.address.clone(),
            vote: Vote::new(0, 0),
            last: None,
            committed: Default::default(),
            membership: Default::default(),
            is_caught_up: false,
            is_copy: false,
            heard: None,
        });
        answers.overhear(Hearsay { committed: self.remembered.max(*self.witnessed.lock()), ..Hearsay::default() });
        let mut asked = BTreeSet::from([self.node.callee()]);
        loop {
            let members = answers.membership().nodes().map(|(_, info)| info.callee());
            let unasked = Vec::from_iter(members.chain(self.contacts()).filter(|at| asked.insert(at.clone())));
            if unasked.is_empty() {
                return answers.can_spare_own();
            }
            let replies = join_all(unasked.iter().map(|at| self.peers.call(at, &Inspect, ANSWER_TIMEOUT))).await;
            for (at, reply) in unasked.iter().zip(replies) {
                if let Ok(Ok(state)) = reply {
                    answers.note(at, Reply::Answer(state.into()));
                }
            }
        }
    }
}
