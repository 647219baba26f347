//! The whole replicated state, and the dispatch of commands to its parts.

use crate::admin_change::LastChanges;
use crate::command::{GenesisPart, require};
use crate::locator::Runs;
use crate::query_log::{Loss, QueryLog};
use crate::removal::FormerHolders;
use crate::restore::Awaited;
use crate::stored::Rules;
use crate::stored::holdings_index::{Index, LeftOut};
use crate::{
    AcceptedLosses, Access, Command, DecoderVersion, Decoders, Epoch, File, FileCopy, Files, Forks, Funds, Genesis,
    IndexGeneration, IngestLog, Lease, Leases, NodeInfo, NodeName, Nodes, Numberings, Outcome, Recording, Refusal,
    Request, Revision, Salvage, Task, Tokens, Watermark, Work,
};
use corvid::{B256, CHECKPOINT_INTERVAL, Chain, ChainKind, Checkpoint, Height};
use imbl::{OrdMap, Vector};
use jiff::Timestamp;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sha2::{Digest, Sha256};
use std::sync::Arc;

/// Results kept for retries. A retry that comes later still is applied afresh, and a commit is then refused.
const REMEMBERED_RESULTS: usize = 32_768;

/// Checkpoints that the tip may fall behind before its blocks go to backfill.
const TIP_PATIENCE: u64 = 2;

/// Cloning is cheap, because the parts share structure: a clone is a pinned view.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct State {
    pub revision: Revision,
    /// A digest of the IDs of the requests applied, in order. It tells apart the states of two logs at one revision.
    pub lineage: B256,
    /// `None` until the ledger is founded.
    pub chain: Option<Chain>,
    /// The ID of the request that founded it. A restored cluster reuses epochs, so stores tell their folders by this.
    pub cluster: u128,
    pub log: IngestLog,
    pub forks: Forks,
    pub leases: Leases,
    pub files: Files,
    pub nodes: Nodes,
    /// It is empty after the upgrade from 0.6.0, as is `left_out`.
    pub(crate) index: Index,
    pub locator: Runs,
    pub funds: Funds,
    pub tokens: Tokens,
    pub decoders: Decoders,
    pub access: Access,
    pub query_log: QueryLog,
    /// See [`Genesis::issued`].
    pub issued: Option<Checkpoint>,
    /// The parts of a genesis that have come so far.
    pub(crate) founding: OrdMap<(B256, usize), Arc<[u8]>>,
    pub(crate) results: OrdMap<u128, Result<Outcome, Refusal>>,
    pub(crate) result_order: Vector<u128>,
    pub index_generation: IndexGeneration,
    /// No segment below this block has outcomes of a version before the active one.
    pub(crate) outcomes_collected_to: Height,
    // The fields from here on are not in a snapshot of 0.3.0: see `stored::migrations`.
    pub(crate) last_changes: LastChanges,
    pub(crate) former_holders: FormerHolders,
    pub salvage: Salvage,
    /// See [`Genesis::restored`].
    pub restored: Option<Timestamp>,
    pub(crate) awaited: Awaited,
    pub(crate) left_out: LeftOut,
    pub(crate) numberings: Numberings,
    pub accepted_losses: AcceptedLosses,
    /// Those of the request that is being applied, or else of the last one.
    pub(crate) rules: Rules,
    // The fields from here on are not in a snapshot of 0.4.0: see `stored::migrations`.
    pub record: Recording,
    pub contracts: crate::Contracts,
    pub(crate) staging: crate::staging::Staging,
    pub pack_folders: crate::PackFolders,
    /// No rule of the ledger depends on it.
    pub chain_kind: ChainKind,
    pub periods: crate::Periods,
    // The fields from here on are not in a snapshot of 0.5.0: see `stored::migrations`.
    pub(crate) receipts: crate::receipts::Receipts,
    /// The IDs of the clusters that this one was restored from.
    pub predecessors: imbl::OrdSet<String>,
    /// For each restore that resolved a dispute, its first revision and the disputed height.
    pub resolved_disputes: OrdMap<Revision, Height>,
    #[serde(deserialize_with = "crate::stored::added_since_0_6")]
    #[cfg_attr(test, serde(serialize_with = "crate::stored::tests::unless_released"))]
    pub accounts: crate::accounts::AccountRuns,
    #[serde(deserialize_with = "crate::stored::added_since_0_6")]
    #[cfg_attr(test, serde(serialize_with = "crate::stored::tests::unless_released"))]
    pub sums: crate::sums::Sums,
    #[serde(deserialize_with = "crate::stored::added_since_0_6")]
    #[cfg_attr(test, serde(serialize_with = "crate::stored::tests::unless_released"))]
    pub workpapers: crate::workpapers::Head,
}

impl Serialize for State {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        State::serialize(self, out)
    }
}

impl<'de> Deserialize<'de> for State {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let mut state = State::deserialize(input)?;
        state.hand_out_numberings();
        Ok(state)
    }
}

impl State {
    /// Applies a request once, however often it arrives. A refused command changes nothing.
    pub fn apply(&mut self, request: Request) -> Result<Outcome, Refusal> {
        self.revision = self.revision.next();
        self.lineage =
            B256::new(Sha256::new_with_prefix(self.lineage).chain_update(request.id.to_le_bytes()).finalize().into());
        if let Some(result) = self.results.get(&request.id) {
            return result.clone();
        }
        let Request { id, command } = request;
        let (awaits_record, subjects) = (command.awaits_record(), command.subjects().to_vec());
        let (change_id, new_token) = (command.change_id(), self.token_made_by(&command));
        let due = self.admit(command).and_then(|command| {
            let due = self.hold_back(id, command, subjects);
            if awaits_record {
                self.await_record(id);
            }
            due
        });
        let mut next = self.clone();
        let result = due.and_then(|command| next.execute(id, command));
        match &result {
            Ok(_) => {
                change_id.into_iter().for_each(|change| next.note_receipt(change, self));
                next.access.people.token_makers.extend(new_token);
                next.advance();
                if next.decoders.wanted() != self.decoders.wanted() {
                    next.drop_unused_families();
                }
                assert!(next.log.watermark_end() >= self.log.watermark_end(), "W must never move back");
                if next.log.conflict != self.log.conflict {
                    next.await_record(id);
                }
                *self = next;
            }
            Err(Refusal::Fenced(_)) => self.leases.fenced_commits += 1,
            Err(_) => {}
        }
        self.remember(id, result.clone());
        result
    }

    pub(crate) fn result(&self, id: u128) -> Option<Result<Outcome, Refusal>> {
        self.results.get(&id).cloned()
    }

    pub(crate) fn remember(&mut self, id: u128, result: Result<Outcome, Refusal>) {
        if self.results.insert(id, result).is_none() {
            self.result_order.push_back(id);
        }
        if self.result_order.len() > REMEMBERED_RESULTS
            && let Some(oldest) = self.result_order.pop_front()
        {
            self.results.remove(&oldest);
        }
    }

    /// The end of the blocks that W may cover. A conflict freezes W, but lets a restored cluster get back to the
    /// undisputed blocks that its predecessor certified.
    fn watermark_limit(&self) -> Height {
        if self.log.conflict.is_none() {
            return Height::MAX;
        }
        self.ends_to_return_to().filter(|&end| end <= self.log.undisputed_end()).max().unwrap_or(0)
    }

    /// Whether a conflict keeps W where it is.
    pub fn is_frozen(&self) -> bool {
        self.watermark_limit() <= self.log.watermark_end()
    }

    /// Whether `file` is a piece of the query log that has lost every copy. Nothing can make it again, so the log reports
    /// it and repair owes it nothing. It stays listed in case a copy turns up.
    pub fn is_beyond_repair(&self, file: &File) -> bool {
        file.copies.is_empty() && self.query_log.pieces.contains_key(&file.id)
    }

    /// What a backup keeps. If W is disputed, `issued` is the last checkpoint below the dispute that the ledger has, and
    /// a page of records may have a later one.
    pub fn genesis(&self) -> Option<Genesis> {
        let watermark = self.log.watermark.as_ref().map(|watermark| watermark.checkpoint);
        let (issued, undisputed_end) =
            (if self.is_below_issued() { self.issued } else { watermark }, self.log.undisputed_end());
        let last_undisputed = || self.log.checkpoints.range(..undisputed_end).next_back().map(|(_, last)| *last);
        Some(Genesis {
            chain: self.chain?,
            access: Access { sessions: self.access.sessions.all_ended(), ..self.access.clone() },
            funds: self.funds.clone(),
            tokens: self.tokens.clone(),
            decoders: self.decoders.clone(),
            issued: issued
                .and_then(|issued| if issued.end() <= undisputed_end { Some(issued) } else { last_undisputed() }),
            conflict: self.log.conflict,
            restored: None,
            awaits_settled_tip: self.awaited != Awaited::Nothing,
            numberings: self.numberings.clone(),
            chain_kind: self.chain_kind,
            periods: self.periods.clone(),
            workpapers: None,
        })
    }

    /// Whether reporting `checkpoint` would hand blocks to backfill, so that its report should bring cuts.
    pub fn leaves_tip_behind(&self, checkpoint: &Checkpoint) -> bool {
        checkpoint.end() >= self.log.frontier + TIP_PATIENCE * CHECKPOINT_INTERVAL
    }

    /// The conflict that reporting `checkpoints` would reveal, unless one as low is known.
    pub fn dispute_in(&self, checkpoints: &[Checkpoint]) -> Option<crate::Conflict> {
        let (chain, mut log) = (self.chain?, self.log.clone());
        checkpoints.iter().try_for_each(|&checkpoint| log.note_checkpoint(&chain, checkpoint)).ok()?;
        log.conflict.filter(|_| log.conflict != self.log.conflict)
    }

    pub(crate) fn founded_chain(&self) -> Result<Chain, Refusal> {
        self.chain.ok_or_else(|| Refusal::Invalid("the ledger is not founded yet".into()))
    }

    pub(crate) fn execute(&mut self, id: u128, command: Command) -> Result<Outcome, Refusal> {
        match command {
            Command::Found(genesis) => self.found(id, *genesis)?,
            Command::FoundInParts(part) => self.found_in_parts(id, part)?,
            Command::Register(info) => return self.register(info),
            Command::SetHealth { node, incarnation, health } => {
                self.nodes.check_current(&node, incarnation)?;
                self.nodes.get_mut(&node)?.health = health;
                if !self.nodes.is_up(&node) {
                    self.give_up_lone_runs();
                }
            }
            Command::SetVersion { node, incarnation, version } => {
                self.nodes.check_current(&node, incarnation)?;
                self.nodes.versions.insert(node, version);
            }
            Command::SetDraining { node, draining } => self.nodes.get_mut(&node)?.draining = draining,
            Command::SetCapacity { node, bytes, cache_bytes } => {
                let store = self.nodes.get_mut(&node)?;
                (store.capacity_bytes, store.cache_bytes) = (Some(bytes), cache_bytes);
            }
            Command::RemoveNode { node, force } => self.remove_node(&node, force)?,
            Command::Lose { node, incarnation, copies } => {
                self.nodes.check_current(&node, incarnation)?;
                self.note_former_holder(&node, copies.iter().map(|(id, _)| *id));
                for (id, name) in copies {
                    self.files.drop_copies(id, |copy| copy.node == node && copy.name == name, self.revision);
                }
                self.give_up_lone_runs();
            }
            Command::Regain { node, incarnation, copies } => {
                self.nodes.check_current(&node, incarnation)?;
                for (id, name) in copies {
                    require!(!self.leases.can_publish(name), "{name} may yet be published as another file");
                    self.files.add_copy(id, FileCopy { node: node.clone(), incarnation, name });
                    self.may_owe(id, 0);
                }
            }
            Command::RaiseReaderFloor(floor) => {
                let floor = if self.record.has_begun() { floor.min(self.recorded_revision()) } else { floor };
                self.files.reader_floor = self.files.reader_floor.max(floor);
            }
            Command::Settle { checkpoints, cuts } => self.settle(&checkpoints, &cuts)?,
            Command::Split(borders) => borders.into_iter().for_each(|border| self.log.split_pending(border)),
            Command::Acquire { node, task } => return self.acquire(node, task, None).map(Outcome::Granted),
            Command::Race { node, task, beside } => {
                require!(task.may_be_raced(), "{task:?} has one holder at a time");
                return self.acquire(node, Some(task), Some(beside)).map(Outcome::Granted);
            }
            Command::AddContracts(addresses) => self.add_contracts(addresses),
            Command::Revoke(epoch) => self.revoke(epoch),
            Command::Commit { epoch, files, work } => {
                let is_range = matches!(work, Work::Range { .. });
                self.commit(epoch, files, work)?;
                if is_range {
                    self.release_salvage();
                }
            }
            Command::DiscardIndex { span, file } => {
                require!(!span.is_empty(), "{span} has no blocks");
                match self.rules.indexes_by_account() {
                    true => self.doubt_index(span, file),
                    false => self.discard_holdings_index(span, |own| Some(own) == file),
                }
            }
            Command::Locator(change) => {
                let dropped = self.locator.change(change, self.revision)?;
                if !dropped.is_empty() {
                    self.index_generation = self.index_generation.next();
                }
                self.files.unlist(dropped, self.revision);
            }
            Command::Accounts(family, change) => self.change_runs(family, change)?,
            Command::Sums(change) => {
                let dropped = self.sums.change(change, &self.log)?;
                self.files.unlist(dropped, self.revision);
            }
            Command::ImportFunds(funds) => return Ok(Outcome::Funds(self.funds.import(funds))),
            Command::RemoveFund(name) => return Ok(Outcome::Funds(self.funds.remove(&name))),
            Command::StageFunds(part) => self.staging.add(part, self.revision, self.funds.version)?,
            Command::ImportStagedFunds(import) => return self.import_staged(import),
            Command::ImportTokens(tokens) => return Ok(Outcome::Tokens(self.tokens.import(tokens))),
            Command::ClosePeriod(period) => self.periods.close(*period)?,
            Command::AddAbi(abi) => return Ok(Outcome::Decoder(self.decoders.add(abi))),
            Command::PutUser(user) => self.access.set_user(user.name.clone(), Some(user), self.rules)?,
            Command::RemoveUser(name) => self.access.set_user(name, None, self.rules)?,
            Command::Sessions(change) => self.change_sessions(change)?,
            Command::RotateSigningKey { secret, public } => self.access.rotate_key(secret, public),
            Command::AwaitSettledTip(awaits) => self.await_settled_tip(awaits),
            Command::Attest(_) | Command::Noop => {}
            Command::AcceptLoss(millisecond) => self.accept_loss(millisecond),
            Command::Record(step) => self.take_step(id, step)?,
            Command::ReportArchive(report) => self.take_report(report),
            Command::Refuse(refusal) => return Err(refusal),
            Command::Admin(_) => return Err(Refusal::Invalid("an admin's change cannot hold another".into())),
        }
        Ok(Outcome::Done)
    }

    /// Draws the consequences of a change: the frontier, W, and a new decoder's takeover.
    fn advance(&mut self) {
        self.log.settle_tip();
        self.release_rolled_back();
        self.note_decoding();
        if !self.record.has_begun() {
            self.show_all();
        }
        if self.decoders.active == self.decoders.newest() {
            self.decoders.newest_decoded_to = self.log.watermark_end();
        }
        self.collect_outcomes();
        self.note_uploads();
        self.drop_stale_import();
        self.advance_restore();
    }

    /// The W above this one that the stored blocks allow under `decoder`, if there is one.
    pub(crate) fn next_watermark(&self, decoder: DecoderVersion) -> Option<Watermark> {
        let limit = if self.owes_archive() { 0 } else { self.watermark_limit() };
        self.log.next_watermark(decoder, limit, |segment| self.is_certifiable(segment))
    }

    /// Moves the decoder and W to where a cut found that they may go, unless a dispute has come between.
    pub(crate) fn show(&mut self, decoder: DecoderVersion, watermark: Option<Watermark>) {
        self.take_over(decoder);
        if let Some(reached) = watermark.filter(|it| it.checkpoint.end() <= self.watermark_limit()) {
            self.log.watermark = Some(reached);
        }
    }

    /// Moves them as far as they may go, in a state that waits for no record.
    pub(crate) fn show_all(&mut self) {
        let decoder = self.next_decoder();
        self.show(decoder, self.next_watermark(decoder));
    }

    pub(crate) fn found(&mut self, cluster: u128, genesis: Genesis) -> Result<(), Refusal> {
        if let Some(chain) = self.chain {
            require!(
                chain == genesis.chain,
                "this cluster holds another chain, with ID {} and key {}",
                chain.id,
                chain.key
            );
            return Ok(());
        }
        let Genesis {
            chain,
            access,
            funds,
            tokens,
            mut decoders,
            issued,
            conflict,
            restored,
            awaits_settled_tip,
            numberings,
            chain_kind,
            periods,
            workpapers,
        } = genesis;
        if let Some(head) = workpapers {
            self.workpapers = head;
        }
        decoders.newest_decoded_to = 0;
        self.founding.clear();
        (self.chain, self.access, self.funds, self.tokens) = (Some(chain), access, funds, tokens);
        (self.cluster, self.decoders, self.issued, self.chain_kind) = (cluster, decoders, issued, chain_kind);
        (self.log.conflict, self.restored, self.numberings, self.periods) = (conflict, restored, numberings, periods);
        self.skip_versions(restored.map_or(0, |time| time.as_millisecond().try_into().unwrap_or(0)));
        if self.rules.counts_items() {
            self.tokens.start_counting_items();
        }
        if awaits_settled_tip {
            self.await_settled_tip(true);
        }
        self.query_log.inherited.extend(restored.map(Loss::uncollected));
        issued.map_or(Ok(()), |checkpoint| self.log.note_checkpoint(&chain, checkpoint))
    }

    fn found_in_parts(
        &mut self,
        cluster: u128,
        GenesisPart { whole, nth, count, bytes }: GenesisPart,
    ) -> Result<(), Refusal> {
        if self.chain.is_some() {
            return Ok(());
        }
        self.founding.insert((whole, nth), bytes);
        let parts: Option<Vec<&[u8]>> = (0..count).map(|nth| Some(&**self.founding.get(&(whole, nth))?)).collect();
        let Some(parts) = parts else { return Ok(()) };
        let genesis = self.rules.decode(&parts.concat()).map_err(|error| Refusal::Invalid(error.to_string()))?;
        self.found(cluster, genesis)
    }

    fn register(&mut self, info: NodeInfo) -> Result<Outcome, Refusal> {
        require!(!self.nodes.is_removed(&info.name), "{} was removed: join under a new name", info.name);
        self.revoke_all_of(&info.name);
        self.note_possible_holders();
        Ok(Outcome::Registered(self.nodes.register(info)))
    }

    fn settle(&mut self, checkpoints: &[Checkpoint], cuts: &[Height]) -> Result<(), Refusal> {
        let chain = self.founded_chain()?;
        checkpoints.iter().try_for_each(|&checkpoint| self.log.note_checkpoint(&chain, checkpoint))?;
        checkpoints.iter().for_each(|checkpoint| self.log.forget_if_unverifiable(checkpoint.height));
        self.log.settle_tip();
        if let Some(&newest) = self.log.settled_tip().filter(|newest| self.leaves_tip_behind(newest)) {
            if let Some(tip) = self.leases.tip() {
                self.revoke(tip.epoch);
            }
            let removed = self.log.hand_to_backfill(newest, cuts);
            self.set_aside(removed);
        }
        Ok(())
    }

    fn acquire(&mut self, node: NodeName, task: Option<Task>, beside: Option<Epoch>) -> Result<Lease, Refusal> {
        self.nodes.get(&node).ok_or_else(|| Refusal::StaleIncarnation(node.clone()))?;
        let task = task.or_else(|| self.log.fresh_ranges().next().map(Task::Range)).ok_or(Refusal::Taken)?;
        let is_needed = match &task {
            Task::Range(span) => self.log.pending.remove(&span.start).is_some_and(|pending| pending.span == *span),
            Task::Tip => self.log.settled_tip().is_some_and(|newest| !self.leaves_tip_behind(newest)),
            Task::Rewrite(span) | Task::Decode(_, span) => self.log.is_settled_run(*span),
            Task::Locate(task) => self.locator.needs(*task),
            Task::Accounts(family, task) => self.is_indexed(*family) && self.accounts.of(*family).needs(*task),
            Task::Sums(job) => self.sums.jobs.contains_key(job),
            Task::Index(_) => !self.rules.indexes_by_account(),
            Task::Emitters(family) => self.is_indexed(*family),
            Task::Copy | Task::Archive | Task::Workpapers | Task::Rest => true,
        };
        if is_needed { self.leases.grant(node, task, beside) } else { Err(Refusal::Taken) }
    }

    fn revoke(&mut self, epoch: Epoch) {
        if let Some(Lease { task: Task::Range(span), .. }) = self.leases.take(epoch) {
            // Any gaps in it may be the tip's, and so about orphans: only a worker's commit shows it to be faulty.
            self.log.make_pending(span, false);
        }
    }

    pub(crate) fn revoke_all_of(&mut self, node: &NodeName) {
        self.revoke_where(|lease| lease.holder == *node);
    }

    pub(crate) fn revoke_where(&mut self, is_ended: impl Fn(&Lease) -> bool) {
        let ended: Vec<Epoch> = self.leases.iter().filter(|lease| is_ended(lease)).map(|lease| lease.epoch).collect();
        ended.into_iter().for_each(|epoch| self.revoke(epoch));
    }
}
