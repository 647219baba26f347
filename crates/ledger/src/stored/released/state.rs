//! The state, and the dispatch of commands.

use super::*;

const REMEMBERED_RESULTS: usize = 32_768;

const TIP_PATIENCE: u64 = 2;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct State {
    pub revision: Revision,
    pub chain: Option<Chain>,
    pub cluster: u128,
    pub log: IngestLog,
    pub forks: Forks,
    pub leases: Leases,
    pub files: Files,
    pub nodes: Nodes,
    pub index: Index,
    pub funds: Funds,
    pub tokens: OrdMap<Address, Token>,
    pub decoders: Decoders,
    pub access: Access,
    pub query_log: OrdSet<FileId>,
    pub issued: Option<Checkpoint>,
    results: OrdMap<u128, Result<Outcome, Refusal>>,
    result_order: Vector<u128>,
    /// The snapshots of 0.1.0 end here. Those of 0.2.0 go on with an index edition, and then this.
    #[serde(skip)]
    pub index_is_vetted: bool,
}

impl State {
    pub fn apply(&mut self, request: Request) -> Result<Outcome, Refusal> {
        self.revision = self.revision.next();
        if let Some(result) = self.results.get(&request.id) {
            return result.clone();
        }
        let mut next = self.clone();
        let result = next.execute(request.id, request.command);
        match &result {
            Ok(_) => {
                next.advance();
                assert!(next.log.watermark_end() >= self.log.watermark_end(), "W must never move back");
                *self = next;
            }
            Err(Refusal::Fenced(_)) => self.leases.fenced_commits += 1,
            Err(_) => {}
        }
        self.results.insert(request.id, result.clone());
        self.result_order.push_back(request.id);
        if self.result_order.len() > REMEMBERED_RESULTS
            && let Some(oldest) = self.result_order.pop_front()
        {
            self.results.remove(&oldest);
        }
        result
    }

    pub fn leaves_tip_behind(&self, checkpoint: &Checkpoint) -> bool {
        checkpoint.end() >= self.log.frontier + TIP_PATIENCE * CHECKPOINT_INTERVAL
    }

    pub fn founded_chain(&self) -> Result<Chain, Refusal> {
        self.chain.ok_or_else(|| Refusal::Invalid("the ledger is not founded yet".into()))
    }

    fn execute(&mut self, id: u128, command: Command) -> Result<Outcome, Refusal> {
        match command {
            Command::Found(genesis) => self.found(id, *genesis)?,
            Command::Register(info) => {
                self.vet_index();
                return self.register(info);
            }
            Command::RegisterWithoutVetting(info) => return self.register(info),
            Command::SetHealth { node, incarnation, health } => {
                self.nodes.check_current(&node, incarnation)?;
                self.nodes.get_mut(&node)?.health = health;
            }
            Command::SetDraining { node, draining } => self.nodes.get_mut(&node)?.draining = draining,
            Command::RemoveNode { node, force } => self.remove_node(&node, force)?,
            Command::Lose { node, incarnation, copies } => {
                self.nodes.check_current(&node, incarnation)?;
                for (id, name) in copies {
                    self.files.drop_copies(id, |copy| copy.node == node && copy.name == name, self.revision);
                }
            }
            Command::Regain { node, incarnation, copies } => {
                self.nodes.check_current(&node, incarnation)?;
                for (id, name) in copies {
                    require!(!self.leases.can_publish(name), "{name} may yet be published as another file");
                    self.files.add_copy(id, Replica { node: node.clone(), incarnation, name });
                }
            }
            Command::RaiseReaderFloor(floor) => self.files.reader_floor = self.files.reader_floor.max(floor),
            Command::Settle { checkpoints, cuts } => self.settle(&checkpoints, &cuts)?,
            Command::Split(borders) => borders.into_iter().for_each(|border| self.log.split_pending(border)),
            Command::Acquire { node, task } => return self.acquire(node, task).map(Outcome::Granted),
            Command::Revoke(epoch) => self.revoke(epoch),
            Command::Commit { epoch, files, work } => self.commit(epoch, files, work)?,
            Command::DiscardIndex { span, file } => {
                require!(!span.is_empty(), "{span} has no blocks");
                self.discard_index(span, |own| Some(own) == file);
            }
            Command::ImportFunds(funds) => return Ok(Outcome::Funds(self.funds.import(funds))),
            Command::ImportTokens(tokens) => self.tokens.extend(tokens),
            Command::AddAbi(abi) => return Ok(Outcome::Decoder(self.decoders.add(abi))),
            Command::PutUser(user) => self.access.set_user(user.name.clone(), Some(user))?,
            Command::RemoveUser(name) => self.access.set_user(name, None)?,
            Command::RotateSigningKey(secret) => self.access.rotate_key(secret),
        }
        Ok(Outcome::Done)
    }

    fn advance(&mut self) {
        self.log.settle_tip();
        let newest = self.decoders.newest();
        if self.decoders.active != newest {
            let certified = Span::new(self.decoders.newest_decoded_to, self.log.watermark_end());
            let undecoded = self.log.segments_in(certified).find(|segment| !segment.decodings.contains_key(&newest));
            match undecoded {
                Some(segment) => self.decoders.newest_decoded_to = segment.span().start,
                None => self.decoders.active = newest,
            }
        }
        self.log.advance_watermark(self.decoders.active);
        if self.decoders.active == newest {
            self.decoders.newest_decoded_to = self.log.watermark_end();
        }
    }

    fn found(&mut self, cluster: u128, genesis: Genesis) -> Result<(), Refusal> {
        if let Some(chain) = self.chain {
            require!(
                chain == genesis.chain,
                "this cluster holds another chain, with ID {} and key {}",
                chain.id,
                chain.key
            );
            return Ok(());
        }
        let Genesis { chain, access, funds, tokens, mut decoders, issued } = genesis;
        decoders.newest_decoded_to = 0;
        (self.chain, self.access, self.funds, self.tokens) = (Some(chain), access, funds, tokens);
        (self.cluster, self.decoders, self.issued) = (cluster, decoders, issued);
        issued.map_or(Ok(()), |checkpoint| self.log.note_checkpoint(&chain, checkpoint))
    }

    fn register(&mut self, info: NodeInfo) -> Result<Outcome, Refusal> {
        require!(!self.nodes.is_removed(&info.name), "{} was removed: join under a new name", info.name);
        self.revoke_all_of(&info.name);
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
            let orphans = self.log.hand_to_backfill(newest, cuts);
            self.files.unlist(files_of(&orphans), self.revision);
        }
        Ok(())
    }

    fn acquire(&mut self, node: NodeName, task: Option<Task>) -> Result<Lease, Refusal> {
        self.nodes.get(&node).ok_or_else(|| Refusal::StaleIncarnation(node.clone()))?;
        let task = task.or_else(|| self.log.fresh_ranges().next().map(Task::Range)).ok_or(Refusal::Taken)?;
        let is_needed = match &task {
            Task::Range(span) => self.log.pending.remove(&span.start).is_some_and(|pending| pending.span == *span),
            Task::Tip => self.log.settled_tip().is_some_and(|newest| !self.leaves_tip_behind(newest)),
            Task::Rewrite(span) | Task::Decode(_, span) => self.log.is_settled_run(*span),
            Task::Index(_) | Task::Copy | Task::Archive => true,
        };
        if is_needed { self.leases.grant(node, task) } else { Err(Refusal::Taken) }
    }

    fn revoke(&mut self, epoch: Epoch) {
        if let Some(Lease { task: Task::Range(span), .. }) = self.leases.take(epoch) {
            self.log.make_pending(span, false);
        }
    }

    fn revoke_all_of(&mut self, node: &NodeName) {
        self.revoke_where(|lease| lease.holder == *node);
    }

    pub fn revoke_where(&mut self, is_ended: impl Fn(&Lease) -> bool) {
        let ended: Vec<Epoch> = self.leases.iter().filter(|lease| is_ended(lease)).map(|lease| lease.epoch).collect();
        ended.into_iter().for_each(|epoch| self.revoke(epoch));
    }

    /// 0.1.0 could miscount in the index while a decoder took over, so 0.2.0 discarded it at its first start.
    fn vet_index(&mut self) {
        let mut versions = self.log.segments.values().flat_map(|segment| segment.decodings.keys());
        if !self.index_is_vetted && versions.any(|&version| version < self.decoders.active) {
            self.discard_index(Span::new(0, Height::MAX), |_| true);
        }
        self.index_is_vetted = true;
    }

    pub fn discard_index(&mut self, span: Span, is_doubted: impl Fn(FileId) -> bool) {
        self.revoke_where(|lease| matches!(lease.task, Task::Index(task) if task.span().overlaps(span)));
        let dropped = self.index.discard(span, is_doubted, &mut self.log);
        self.files.unlist(dropped, self.revision);
    }

    fn remove_node(&mut self, node: &NodeName, force: bool) -> Result<(), Refusal> {
        for file in self.files.all().clone().values().filter(|file| file.copy_on(node).is_some()) {
            let is_elsewhere = file.copies.iter().any(|copy| copy.node != *node && self.nodes.is_up(&copy.node));
            require!(
                force || is_elsewhere,
                "{node} holds the only copy of file {} that may be read: drain it",
                file.id
            );
            self.files.drop_copies(file.id, |copy| copy.node == *node, self.revision);
        }
        self.revoke_all_of(node);
        self.nodes.remove(node);
        Ok(())
    }
}
