//! This node as a client of the leader: requests, confirmed reads, registration and heartbeats.

use crate::client::Consensus;
use crate::client::detour::ForwardedBeats;
use crate::client::reads::Confirmed;
use crate::messages::{Answer, Ask, Deadline, READ_PATIENCE, SUBMIT_PATIENCE, timeout_for};
use crate::types::Encoded;
use async_trait::async_trait;
use ledger::{
    Command, HEARTBEAT_INTERVAL, Heartbeat, Incarnation, Ledger, LedgerError, Outcome, Refusal, Request, Revision,
    View, Vitals,
};
use net::{CallError, Transfer};
use std::sync::{Arc, LazyLock, atomic::Ordering};
use std::time::{Duration, SystemTime};
use std::{collections::BTreeMap, future::ready};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

/// The largest encoded command: a fund list of about a million wallets.
pub const MAX_COMMAND_BYTES: usize = 64 << 20;

/// A request is waited for while it is on its way, but only so many times over, or repeats would keep it alive for good.
const AWAITED_COPIES: usize = 3;

/// A request may also wait for so many of the ledger's usual commits. A change takes three, and two more if it comes just
/// after a cut.
const AWAITED_COMMITS: u32 = 6;

static EMPTY: LazyLock<View> = LazyLock::new(View::default);

/// The pause before the same leader is asked again.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// The wait for the answer to a heartbeat, or to asking who leads. Giving up closes the connection, and hundreds of
/// nodes that keep opening new ones leave a slow member no time for anything but handshakes.
const BACKGROUND_TIMEOUT: Duration = Duration::from_secs(5);

/// Heartbeats that may await their answers at once, so that one stuck connection does not silence the node.
const HEARTBEATS_IN_FLIGHT: usize = 2;

/// How often a node looks whether the ledger still lists it.
const REGISTER_INTERVAL: Duration = Duration::from_millis(250);

const DISPLACED_KEY: &str = "process";
const DISPLACED: &str = "it has started elsewhere, and this process stands aside; stop it";

const UNRECORDED: &str =
    "the change is committed, and waits to be recorded in the archive. It is made once that is done";
const UNRECORDED_REFUSAL: &str = "the change is refused, for a reason that the archive may not have yet";

impl Consensus {
    /// Like [`Ledger::submit`], but gives `refusal` unless the command reaches a leader before `deadline`.
    ///
    /// This node may be paused at any point, so the leader is the judge. It is told the time on its own clock.
    pub async fn submit_before(
        &self,
        deadline: SystemTime,
        command: Command,
        refusal: Refusal,
    ) -> Result<Outcome, LedgerError> {
        let Ok(Answer::Clock(leaders)) = timeout(SUBMIT_PATIENCE, self.ask_leader(Ask::Clock, timeout_for(0))).await
        else {
            return Err(self.unavailable());
        };
        let Ok(left) = deadline.duration_since(SystemTime::now()) else { return Err(refusal.into()) };
        self.send_request(command, Some((leaders + left, refusal))).await
    }

    pub(crate) async fn send_request(
        &self,
        command: Command,
        deadline: Option<(SystemTime, Refusal)>,
    ) -> Result<Outcome, LedgerError> {
        let (id, awaits_record) = (rand::random(), command.awaits_record());
        let encode = |command| Encoded(Request { id, command }.encode().into());
        let request = encode(command);
        let deadline = deadline.map(|(time, refusal)| Deadline { time, refusal: encode(Command::Refuse(refusal)) });
        let bytes = request.0.len();
        if bytes > MAX_COMMAND_BYTES {
            return Err(Refusal::TooLarge { bytes, most: MAX_COMMAND_BYTES }.into());
        }
        let (mut committed, transfer) = (None, Transfer::default());
        let applied = async {
            loop {
                let ask = Ask::Submit(request.clone(), deadline.clone());
                let answer = self.send_to_leader(ask, &transfer, timeout_for(bytes)).await;
                let Answer::Applied((result, revision)) = answer else {
                    unreachable!("a request is answered with a result")
                };
                let view = self.catch_up_with(revision).await;
                committed = Some(result.clone());
                // A generation that began meanwhile may lack the request, which is then sent again.
                if let Some(result) = if awaits_record { self.until_recorded(id, view).await } else { Some(result) } {
                    return result;
                }
            }
        };
        match self.unless_overdue(bytes, &transfer, applied).await {
            Some(result) => Ok(result?),
            None if let Some(result) = committed.filter(|_| self.leader().is_some()) => {
                let refused = |refusal| format!("{UNRECORDED_REFUSAL}: {refusal}");
                Err(LedgerError::Unavailable(result.map_or_else(refused, |_| UNRECORDED.into())))
            }
            None => Err(self.unavailable()),
        }
    }
}

#[async_trait]
impl Ledger for Consensus {
    async fn submit(&self, command: Command) -> Result<Outcome, LedgerError> {
        if let Command::Settle { checkpoints, .. } = &command {
            self.local.look_for_dispute(checkpoints);
        }
        self.send_request(command, None).await
    }

    /// It is empty until this node has caught up once. So nothing works on what a member's disk had, while the ledger
    /// needs the cores to start.
    fn view(&self) -> View {
        if self.is_starting() { EMPTY.clone() } else { self.local.replica.view() }
    }

    async fn confirmed_view(&self) -> Result<View, LedgerError> {
        let confirmed = async {
            loop {
                let Confirmed { generation, revision, recorded } = self.confirm_read().await?;
                let awaits_dispute = self.local.awaits_dispute();
                let view = self.local.replica.demand(revision).await;
                // A view of another generation is either later, or of a history that was lost.
                if view.record.generation == generation && !awaits_dispute {
                    if view.record.head.number >= recorded.number {
                        self.local.has_caught_up.set(()).ok();
                        return Some(view);
                    }
                    // It has parted from the others' log, which takes a machine that was resumed from the past.
                    self.local.ended.fetch_max(generation.number, Ordering::Relaxed);
                }
                drop(view);
                sleep(RETRY_INTERVAL).await;
            }
        };
        let confirmed = tokio::select! {
            biased;
            _ = self.local.alarm.raised() => None,
            confirmed = timeout(READ_PATIENCE, confirmed) => confirmed.ok().flatten(),
        };
        confirmed.ok_or_else(|| self.unavailable())
    }

    async fn view_after(&self, seen: Revision) -> View {
        if self.is_starting() {
            self.local.has_caught_up.wait().await;
        }
        self.local.replica.reach(seen.next()).await
    }

    fn is_replaced(&self) -> bool {
        self.halt() == Some(&crate::Halt::TakenOver)
    }

    fn vitals(&self) -> &Vitals {
        &self.local.vitals
    }
}

impl Consensus {
    /// The result of the `work` on a request of so many `bytes`, or `None` once its caller has waited long enough.
    async fn unless_overdue<T>(&self, bytes: usize, transfer: &Transfer, work: impl Future<Output = T>) -> Option<T> {
        let (began, least) = (Instant::now(), SUBMIT_PATIENCE + timeout_for(bytes));
        let is_overdue = || {
            let commit_time = self.leader().map_or(Duration::ZERO, |_| *self.local.commit_time.lock());
            let is_sent_in_vain = transfer.progress.bytes() >= (AWAITED_COPIES * bytes) as u64;
            let since = if is_sent_in_vain { began } else { transfer.progress.last_since(began) };
            since.elapsed() >= least + AWAITED_COMMITS * commit_time
        };
        let overdue = async {
            sleep(least).await;
            while !is_overdue() {
                sleep(RETRY_INTERVAL).await;
            }
        };
        tokio::select! {
            result = work => Some(result),
            () = overdue => None,
        }
    }

    /// Like [`Ledger::view`], but a member that is starting gives what its disk had. That is only for saying what is wrong.
    pub fn last_known_view(&self) -> View {
        self.local.replica.view()
    }

    /// A mirror has no state before it has a current one.
    fn is_starting(&self) -> bool {
        self.local.node.roles.ledger && !self.local.has_caught_up.initialized()
    }

    /// Waits for a `revision` that the leader has just given.
    async fn catch_up_with(&self, revision: Revision) -> View {
        let view = self.local.replica.demand(revision).await;
        self.local.has_caught_up.set(()).ok();
        view
    }

    /// Waits for a revision that includes everything committed before the call.
    async fn confirm_read(&self) -> Option<Confirmed> {
        let (reader, revision) = oneshot::channel();
        self.readers.send(reader).ok();
        revision.await.ok()
    }

    /// The result of the request `id` once it is recorded, or `None` if the ledger turns out not to have it.
    async fn until_recorded(&self, id: u128, mut view: View) -> Option<Result<Outcome, Refusal>> {
        while view.record.awaits(id) {
            let next = view.revision.next();
            drop(view);
            view = self.local.replica.demand(next).await;
        }
        view.recorded_result(id)
    }

    fn unavailable(&self) -> LedgerError {
        LedgerError::Unavailable(match (self.halt(), self.leader()) {
            (Some(halt), _) => halt.to_string(),
            _ if self.local.is_refused.load(Ordering::Relaxed) => format!("{}: stop it", net::REVOKED),
            _ if self.local.awaits_dispute() => "two signed checkpoints conflict, and that is not committed yet".into(),
            (None, Some(_)) if let Some(problem) = self.local.record.problem() => {
                format!("too few of its voters answer to do without the archive, and {problem}")
            }
            (None, Some(leader)) => format!("its leader, {leader}, did not confirm in time"),
            (None, None) => "this node reaches no leader; too few of the ledger's members may be up".into(),
        })
    }

    /// Asks until a leader answers. The attempts are dropped the moment that another leader is heard of.
    pub(crate) async fn ask_leader(&self, ask: Ask, patience: Duration) -> Answer {
        self.send_to_leader(ask, &Transfer::default(), patience).await
    }

    async fn send_to_leader(&self, ask: Ask, transfer: &Transfer, patience: Duration) -> Answer {
        let (leader, mut patiences) = (&self.local.leader, [patience; 2]);
        loop {
            let Some(lead) = leader.newest() else {
                leader.changed_from(&None).await;
                continue;
            };
            let (forward, known) = (Ask::Forward(lead.ballot, ask.clone().into()), Some(lead.clone()));
            let [direct, by_detour] = &mut patiences;
            tokio::select! {
                answer = self.keep_asking(|| ready(lead.info.callee()), &ask, transfer, direct) => return answer,
                answer = self.keep_asking(|| leader.next_detour(), &forward, transfer, by_detour) => return answer,
                () = leader.changed_from(&known) => {}
            }
        }
    }

    async fn keep_asking<F>(
        &self,
        address: impl Fn() -> F,
        ask: &Ask,
        transfer: &Transfer,
        patience: &mut Duration,
    ) -> Answer
    where
        F: Future<Output = String>,
    {
        loop {
            let address = address().await;
            match transfer.progress.unless_stalled(*patience, self.send(&address, ask, transfer)).await {
                Some(Some(answer)) => return answer,
                Some(None) => {}
                // The leader may be only slow, and every repeat adds to its load.
                None => *patience *= 2,
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Asks one node, and returns its answer if it leads or need not.
    pub(crate) async fn ask(&self, address: &str, ask: &Ask) -> Option<Answer> {
        self.send(address, ask, &Transfer::default()).await
    }

    async fn send(&self, address: &str, ask: &Ask, transfer: &Transfer) -> Option<Answer> {
        let local = &self.local;
        local.alarm.check().ok()?;
        let reply = if address == local.node.callee() {
            local.answer(ask.clone()).await
        } else {
            let patience = SUBMIT_PATIENCE + timeout_for(MAX_COMMAND_BYTES);
            let reply = local.peers.transfer(address, ask, &[], transfer, patience).await;
            if matches!(&reply, Err(CallError::Invalid(why)) if why == net::REVOKED)
                && !local.is_refused.swap(true, Ordering::Relaxed)
            {
                tracing::error!("{} was removed: join under a new name", local.node.name);
            }
            reply.ok()?
        };
        let answer = reply.map_err(|halt| local.alarm.raise(halt)).ok()?;
        match answer {
            Answer::Elsewhere(lead) => {
                local.leader.note(lead?);
                return None;
            }
            Answer::Position(_) | Answer::Problem(_) => {}
            _ => {
                local.is_refused.store(false, Ordering::Relaxed);
                local.leader.note_answer(matches!(ask, Ask::Forward(..)).then_some(address));
            }
        }
        if let Answer::Heard(revision, commit_time) = answer {
            *local.commit_time.lock() = commit_time;
            local.note_heard(revision);
        }
        Some(answer)
    }

    /// While the leader is in doubt, asks the members in turn who leads, each one question at a time.
    pub(crate) async fn find_leader(self: Arc<Self>) {
        let mut inquiries = BTreeMap::new();
        for turn in usize::from(rand::random::<u16>()).. {
            if !self.local.leader.is_answering() {
                inquiries.retain(|_, inquiry: &mut JoinHandle<_>| !inquiry.is_finished());
                let members = self.local.member_addresses();
                if let Some(address) = members.get(turn % members.len().max(1)) {
                    inquiries.entry(address.clone()).or_insert_with(|| self.ask_in_background(address, Ask::WhoLeads));
                }
            }
            sleep(2 * RETRY_INTERVAL).await;
        }
    }

    pub(crate) async fn send_heartbeats(self: Arc<Self>) {
        let (mut in_flight, mut forwarded) = (Vec::<JoinHandle<_>>::new(), ForwardedBeats::new());
        loop {
            let lead = self.local.leader.newest();
            let told = lead.as_ref().filter(|_| !self.local.is_displaced.load(Ordering::Relaxed));
            self.local.vitals.standstills.note(&self.view(), std::time::Instant::now());
            self.local.vitals.set_cut_from_leader(self.local.leader.detour().is_some());
            // The leader lets a member join once it hears the new incarnation, and Raft then brings the view by itself.
            let (incarnation, oldest_view) = (*self.local.registered.lock(), self.local.replica.oldest_view());
            let heartbeat = Heartbeat { incarnation, ..self.local.vitals.heartbeat(oldest_view) };
            if let Some(lead) = told.filter(|_| self.local.leader.needs_detour()) {
                forwarded.send(&self, lead, heartbeat.clone());
            }
            let running = self.local.member().filter(|member| member.raft.get().is_some());
            let beat = Ask::Beat(heartbeat, running.map(|member| member.id));
            in_flight.retain(|sent| !sent.is_finished());
            if let Some(lead) = told.filter(|_| in_flight.len() < HEARTBEATS_IN_FLIGHT) {
                in_flight.push(self.ask_in_background(&lead.info.callee(), beat));
            }
            if timeout(HEARTBEAT_INTERVAL, self.local.leader.changed_from(&lead)).await.is_ok() {
                in_flight.clear();
            }
        }
    }

    pub(crate) fn ask_in_background(self: &Arc<Self>, address: &str, ask: Ask) -> JoinHandle<Option<Answer>> {
        let (this, address) = (self.clone(), address.to_owned());
        tokio::spawn(async move { timeout(BACKGROUND_TIMEOUT, this.ask(&address, &ask)).await.ok()? })
    }

    /// Returns once the view has it. It is one request however long that takes, since each would count as a start.
    async fn register(&self) -> Result<Incarnation, Refusal> {
        let request = Request { id: rand::random(), command: Command::Register(self.local.node.clone()) };
        let ask = Ask::Submit(Encoded(request.encode().into()), None);
        let Answer::Applied((result, revision)) = self.ask_leader(ask, timeout_for(0)).await else {
            unreachable!("a request is answered with a result")
        };
        let Outcome::Registered(incarnation) = result? else { unreachable!("a registration gives an incarnation") };
        *self.local.registered.lock() = incarnation;
        self.catch_up_with(revision).await;
        Ok(incarnation)
    }

    /// Registers this process, and again if a new generation lacks that or another process of its node has come and gone.
    pub(crate) async fn stay_registered(self: Arc<Self>) {
        let (node, vitals) = (&self.local.node, &self.local.vitals);
        let listed = || self.view().nodes.get(&node.name).map(|listed| (listed.incarnation, listed.health.up));
        loop {
            match self.register().await {
                Ok(incarnation) => vitals.set_incarnation(incarnation),
                Err(refusal) => return tracing::error!(%refusal, "this node takes no part"),
            }
            if self.local.is_displaced.swap(false, Ordering::Relaxed) {
                vitals.set_problem(DISPLACED_KEY, None);
            }
            while listed().is_some_and(|(incarnation, _)| incarnation == vitals.incarnation()) {
                sleep(REGISTER_INTERVAL).await;
            }
            // It sends no heartbeats meanwhile, so the other is soon listed as down if that was a dead one's late request.
            while listed().is_some_and(|(incarnation, is_up)| incarnation > vitals.incarnation() && is_up) {
                if !self.local.is_displaced.swap(true, Ordering::Relaxed) {
                    tracing::error!("another process has registered under this node's name: {DISPLACED}");
                    vitals.set_problem(DISPLACED_KEY, Some(DISPLACED.into()));
                }
                // Nothing else keeps its view fresh.
                self.confirmed_view().await.ok();
                sleep(REGISTER_INTERVAL).await;
            }
        }
    }
}
