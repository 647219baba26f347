//! This node as a client of the leader: requests, confirmed reads, registration and heartbeats.

use crate::detour::ForwardedBeats;
use crate::leader::{Answer, Ask, Question, encode};
use crate::{Consensus, local::Phase, transport::timeout_for};
use async_trait::async_trait;
use ledger::{Command, HEARTBEAT_INTERVAL, Ledger, LedgerError, Outcome, Refusal, Revision, View, Vitals};
use std::{collections::BTreeMap, future::ready, sync::Arc, time::Duration};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

/// The largest encoded command: a fund list of about a million wallets.
pub const MAX_COMMAND_BYTES: usize = 64 << 20;

/// How long a request is retried, besides the time that its size calls for. It outlasts several elections.
pub const SUBMIT_PATIENCE: Duration = Duration::from_secs(10);

/// How long a client waits to hear that the state cannot be confirmed. It outlasts one election.
pub const READ_PATIENCE: Duration = Duration::from_secs(4);

/// The pause before the same leader is asked again.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// The wait for the answer to a heartbeat, or to asking who leads. Giving up closes the connection, and hundreds of
/// nodes that keep opening new ones leave a slow member no time for anything but handshakes.
const BACKGROUND_TIMEOUT: Duration = Duration::from_secs(5);

/// Heartbeats that may await their answers at once, so that one stuck connection does not silence the node.
const HEARTBEATS_IN_FLIGHT: usize = 2;

/// The pause before a node registers again. Two processes under one name would otherwise flood the log.
const REGISTER_INTERVAL: Duration = Duration::from_secs(1);

#[async_trait]
impl Ledger for Consensus {
    async fn submit(&self, command: Command) -> Result<Outcome, LedgerError> {
        let request = encode(command);
        let bytes = request.0.len();
        if bytes > MAX_COMMAND_BYTES {
            return Err(Refusal::TooLarge { bytes, most: MAX_COMMAND_BYTES }.into());
        }
        let applied = async {
            let answer = self.ask_leader(Ask::Submit(request), timeout_for(bytes)).await;
            let Answer::Applied((result, revision)) = answer else {
                unreachable!("a request is answered with a result")
            };
            self.local.replica.demand(revision).await;
            result
        };
        Ok(timeout(SUBMIT_PATIENCE + timeout_for(bytes), applied).await.map_err(|_| self.unavailable())??)
    }

    fn view(&self) -> View {
        self.local.replica.view()
    }

    async fn confirmed_view(&self) -> Result<View, LedgerError> {
        // After an upgrade, a leader has no view to name until the first node has registered.
        let confirmed =
            async { Some(self.local.replica.demand(self.confirmed_revision().await?.max(Revision(1))).await) };
        let confirmed = tokio::select! {
            biased;
            _ = self.local.alarm.raised() => {
                timeout(READ_PATIENCE, self.local.alarm.until_published()).await.ok();
                None
            }
            confirmed = timeout(READ_PATIENCE, confirmed) => confirmed.ok().flatten(),
        };
        confirmed.ok_or_else(|| self.unavailable())
    }

    async fn view_after(&self, seen: Revision) -> View {
        self.local.replica.reach(seen.next()).await
    }

    fn vitals(&self) -> &Vitals {
        &self.local.vitals
    }
}

impl Consensus {
    /// Waits for a revision that includes everything committed before the call.
    pub(crate) async fn confirmed_revision(&self) -> Option<Revision> {
        let (reader, revision) = oneshot::channel();
        self.readers.send(reader).ok();
        revision.await.ok()
    }

    fn unavailable(&self) -> LedgerError {
        LedgerError::Unavailable(match (self.conflict(), self.leader()) {
            (Some(conflict), _) => conflict.to_string(),
            (None, Some(leader)) => format!("its leader, {leader}, did not confirm in time"),
            (None, None) => "this node reaches no leader; too few of the ledger's members may be up".into(),
        })
    }

    /// Asks until a leader answers. The attempts are dropped the moment that another leader is heard of.
    pub(crate) async fn ask_leader(&self, ask: Ask, patience: Duration) -> Answer {
        let (leader, mut patiences) = (&self.local.leader, [patience; 2]);
        loop {
            let Some(lead) = leader.newest() else {
                leader.changed_from(&None).await;
                continue;
            };
            let (forward, known) = (Ask::Forward(lead.ballot, ask.clone().into()), Some(lead.clone()));
            let [direct, by_detour] = &mut patiences;
            tokio::select! {
                answer = self.keep_asking(|| ready(self.local.callee_of(&lead)), &ask, direct) => return answer,
                answer = self.keep_asking(|| leader.next_detour(), &forward, by_detour) => return answer,
                () = leader.changed_from(&known) => {}
            }
        }
    }

    async fn keep_asking<F>(&self, address: impl Fn() -> F, ask: &Ask, patience: &mut Duration) -> Answer
    where
        F: Future<Output = String>,
    {
        loop {
            let address = address().await;
            match timeout(*patience, self.ask(&address, ask)).await {
                Ok(Some(answer)) => return answer,
                Ok(None) => {}
                // The leader may be only slow, and every repeat adds to its load.
                Err(_) => *patience *= 2,
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Asks one node, and returns its answer if it leads or need not.
    pub(crate) async fn ask(&self, address: &str, ask: &Ask) -> Option<Answer> {
        let local = &self.local;
        local.alarm.check().ok()?;
        let question = Question {
            ask: ask.clone(),
            from: local.node.name.clone(),
            committed: *local.witnessed.lock(),
            remembered: local.remembered,
        };
        let reply = if address == local.node.callee() {
            local.answer(question).await
        } else {
            local.peers.call(address, &question, SUBMIT_PATIENCE + timeout_for(MAX_COMMAND_BYTES)).await.ok()?
        };
        let (answer, committed) = reply.map_err(|conflict| local.alarm.raise(conflict)).ok()?;
        local.witness(committed);
        match answer {
            Answer::Elsewhere(lead) => {
                local.leader.note(lead?);
                return None;
            }
            Answer::Position(_) | Answer::Problem(_) => {}
            _ => local.leader.note_answer(matches!(ask, Ask::Forward(..)).then_some(address)),
        }
        Some(answer)
    }

    /// While the leader is in doubt, asks the members in turn who leads, each one question at a time.
    pub(crate) async fn find_leader(self: Arc<Self>) {
        let mut inquiries = BTreeMap::new();
        for turn in usize::from(rand::random::<u16>()).. {
            if !self.local.leader.is_answering() {
                inquiries.retain(|_, inquiry: &mut JoinHandle<()>| !inquiry.is_finished());
                let members = self.member_addresses();
                if let Some(address) = members.get(turn % members.len().max(1)) {
                    inquiries.entry(address.clone()).or_insert_with(|| self.ask_in_background(address, Ask::WhoLeads));
                }
            }
            sleep(2 * RETRY_INTERVAL).await;
        }
    }

    pub(crate) async fn send_heartbeats(self: Arc<Self>) {
        let (mut in_flight, mut forwarded) = (Vec::<JoinHandle<()>>::new(), ForwardedBeats::new());
        loop {
            let lead = self.local.leader.newest();
            self.local.vitals.standstills.note(&self.view(), std::time::Instant::now());
            self.local.vitals.set_cut_from_leader(self.local.leader.detour().is_some());
            let heartbeat = self.local.vitals.heartbeat(self.local.replica.oldest_view());
            if let Some(lead) = lead.as_ref().filter(|_| self.local.leader.needs_detour()) {
                forwarded.send(&self, lead, heartbeat.clone());
            }
            let beat = Ask::Beat(heartbeat, self.local.member().map(|member| member.id));
            in_flight.retain(|sent| !sent.is_finished());
            if let Some(lead) = lead.as_ref().filter(|_| in_flight.len() < HEARTBEATS_IN_FLIGHT) {
                in_flight.push(self.ask_in_background(&self.local.callee_of(lead), beat));
            }
            if timeout(HEARTBEAT_INTERVAL, self.local.leader.changed_from(&lead)).await.is_ok() {
                in_flight.clear();
            }
        }
    }

    pub(crate) fn ask_in_background(self: &Arc<Self>, address: &str, ask: Ask) -> JoinHandle<()> {
        let (this, address) = (self.clone(), address.to_owned());
        tokio::spawn(async move { _ = timeout(BACKGROUND_TIMEOUT, this.ask(&address, &ask)).await })
    }

    /// Registers this process, and again if a late request of an earlier one displaces it.
    pub(crate) async fn stay_registered(self: Arc<Self>) {
        let (node, vitals) = (&self.local.node, &self.local.vitals);
        while !matches!(*self.local.phase.lock(), Phase::Replaced) {
            match self.submit(Command::Register(node.clone())).await {
                Ok(Outcome::Registered(incarnation)) => vitals.set_incarnation(incarnation),
                Err(LedgerError::Refused(refusal)) => return tracing::error!(%refusal, "this node takes no part"),
                _ => continue,
            }
            while self.view().nodes.get(&node.name).is_some_and(|listed| listed.incarnation == vitals.incarnation()) {
                sleep(REGISTER_INTERVAL).await;
            }
            tracing::warn!("the ledger no longer lists this process under its name");
            sleep(REGISTER_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::local::LocalNode;
    use crate::replica::Replica;
    use futures::FutureExt;
    use ledger::{NodeInfo, Request, Roles, State};
    use tokio::sync::mpsc;

    #[tokio::test(start_paused = true)]
    async fn a_read_that_overtakes_the_first_registration_after_an_upgrade_waits_for_it() {
        let node = NodeInfo { name: "a".into(), address: String::new(), zone: None, roles: Roles::ALL };
        let (replica, (readers, mut queue)) = (Arc::new(Replica::new(false)), mpsc::unbounded_channel());
        let local = LocalNode {
            vitals: Vitals::new(node.name.clone()),
            replica: replica.clone(),
            leader: Default::default(),
            phase: Phase::Closed.into(),
            alarm: Default::default(),
            witnessed: Default::default(),
            remembered: None,
            has_joined: Default::default(),
            incoming: Default::default(),
            owed_skip: Default::default(),
            node: node.clone(),
            founders: Vec::new(),
            peers: net::Peers::new(&net::testing::credentials()).unwrap(),
        };
        let (consensus, mut state) = (Consensus { local: Arc::new(local), readers }, State::default());
        let mut commit = |id, command| {
            state.apply(Request { id, command }).unwrap();
            replica.publish(&state, &[]);
            state.revision
        };

        let mut read = consensus.confirmed_view();
        assert!((&mut read).now_or_never().is_none());
        queue.try_recv().unwrap().send(Revision(0)).unwrap();
        assert!((&mut read).now_or_never().is_none());
        let registered = commit(1, Command::Register(node));
        assert_eq!(read.await.unwrap().revision, registered);
    }
}
