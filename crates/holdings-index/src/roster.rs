//! Turns transfers into postings for some definitions, and checks written postings against the transfers.

use crate::Amount;
use crate::changes::{self, Changes};
use crate::claims::{Claim, Claims};
use crate::definition::{Definition, EMITTER_SHARDS, Name, emitter_shard};
use crate::first_blocks::ListedFact;
use crate::marks::{self, Earlier, Mark};
use crate::posting::{Kind, Posting};
use crate::section::{Drafts, Excerpt, Malformed, SectionWriter, rank};
use bytes::Bytes;
use corvid::{Address, Height, Span, U256, token::Form};
use itertools::Itertools;
use ledger::Contracts;
use segment::Transfers;
use std::sync::Arc;

/// The definitions that are indexed together.
#[derive(Default)]
pub struct Roster {
    pub definitions: Vec<Arc<Definition>>,
    pub claims: Claims,
    /// Whether any has inner stakes, which `claims` lacks.
    has_inner: bool,
}

/// The transfers that touch a claimed wallet.
#[derive(Default)]
pub struct Touches<'a> {
    all: Vec<Touch<'a>>,
    /// Copies, in the order of their use. The roster's own are scattered over far more than the cache.
    claims: Vec<Claim>,
}

/// The places of some of those claims.
type Side = (u32, u32);

struct Touch<'a> {
    token: &'a Address,
    item: Option<&'a U256>,
    form: Form,
    block: Height,
    amount: &'a U256,
    sender: Side,
    recipient: Side,
}

impl Touches<'_> {
    /// Keeps those that have not ended by `block`.
    fn keep(&mut self, claims: &[Claim], block: Height) -> Side {
        let start = self.claims.len() as u32;
        claims.iter().filter(|claim| block < claim.blocks.end).for_each(|&claim| self.claims.push(claim));
        (start, self.claims.len() as u32)
    }

    /// A side with what the inner stakes of its narrowed funds add to it.
    #[cold]
    fn with_inner(&mut self, side: Side, definitions: &[Arc<Definition>], wallet: &Address, block: Height) -> Side {
        let (start, own) = (self.claims.len() as u32, self.claims(side).to_vec());
        let owners = own.iter().map(|claim| claim.definition).sorted_unstable().dedup();
        self.claims.extend(owners.flat_map(|nth| definitions[nth as usize].inner_claims(nth, wallet, block)));
        self.claims.extend(own);
        (start, self.claims.len() as u32)
    }

    /// Gives each leg's postings, with the number of their definition, their token and their item.
    fn each_leg(&self, mut take: impl FnMut(u32, &Address, Option<&U256>, &Posting)) {
        self.all.iter().for_each(|touch| touch.draft(self, &mut take));
    }

    /// Adds what each leg changes. This knows nothing of postings' kinds, order or encoding.
    pub fn add_to(&self, changes: &mut Changes) {
        for touch in &self.all {
            let (block, size) = (touch.block, changes::size(((*touch.amount).into(), 1)));
            let asset = changes::asset(touch.token, touch.item, touch.form);
            for (side, size) in [(touch.recipient, size), (touch.sender, size.wrapping_neg())] {
                for &Claim { definition, blocks, .. } in
                    self.claims(side).iter().filter(|claim| block < claim.blocks.end)
                {
                    changes.add(definition, asset, block, block.max(blocks.start), size);
                    if blocks.end != Height::MAX {
                        changes.add(definition, asset, block, blocks.end, size.wrapping_neg());
                    }
                }
            }
        }
    }

    #[inline]
    fn claims(&self, (start, end): Side) -> &[Claim] {
        &self.claims[start as usize..end as usize]
    }
}

impl Roster {
    pub fn new(definitions: Vec<Arc<Definition>>) -> Self {
        Self::default().successor(definitions)
    }

    /// The same, at a cost that follows the wallets of the definitions that `self` lacks.
    pub fn successor(&self, definitions: Vec<Arc<Definition>>) -> Self {
        let has_inner = definitions.iter().any(|definition| !definition.inner.is_empty());
        Self { claims: self.claims.successor(&definitions), definitions, has_inner }
    }

    /// The wallets whose events it needs, or `None` if it needs every event.
    pub fn wallets(&self) -> Option<Vec<Address>> {
        let wallets = self.definitions.iter().flat_map(|it| &*it.stakes).map(|stake| stake.wallet);
        let needs_all = self.definitions.iter().any(|definition| definition.name.lists_emitters());
        (!needs_all).then(|| wallets.sorted_unstable_by_key(rank).dedup().collect())
    }

    fn number_of(&self, name: &Name) -> Option<u32> {
        self.definitions.iter().position(|definition| definition.name == *name).map(|nth| nth as u32)
    }

    pub fn touches<'a>(&self, transfers: &'a Transfers) -> Touches<'a> {
        let (mut touches, mut sides) = (Touches::default(), vec![Side::default(); transfers.accounts.len()]);
        touches.claims.reserve(transfers.accounts.len().min(1 << 10));
        self.claims.on_each(transfers.accounts.iter(), |account, claims| sides[account] = touches.keep(claims, 0));
        touches.all.reserve(touches.claims.len() * 2);
        let complete = |touches: &mut Touches<'_>, sides: [Side; 2], wallets: [&Address; 2], block| match self.has_inner
        {
            true => [0, 1].map(|nth| touches.with_inner(sides[nth], &self.definitions, wallets[nth], block)),
            false => sides,
        };
        for row in &transfers.rows {
            let [sender, recipient] = [row.sender, row.recipient].map(|id| sides[id as usize]);
            if sender.1 | recipient.1 != 0 {
                let (token, block) = (&transfers.contracts[row.token as usize], row.position.block);
                let (form, amount) = (Form::Transfer, &row.amount);
                let wallets = [row.sender, row.recipient].map(|id| &transfers.accounts[id as usize]);
                let [sender, recipient] = complete(&mut touches, [sender, recipient], wallets, block);
                touches.all.push(Touch { token, item: None, form, block, amount, sender, recipient });
            }
        }

        let movements = transfers.irregular.iter().filter_map(|it| Some((it, it.movement.as_ref()?))).collect_vec();
        let parties = movements.iter().flat_map(|(_, (sender, recipient, _))| [sender, recipient]).collect_vec();
        let mut sides = vec![[Side::default(); 2]; movements.len()];
        self.claims.on_each(parties.into_iter(), |nth, claims| {
            sides[nth / 2][nth % 2] = touches.keep(claims, movements[nth / 2].0.position.block);
        });
        for ((event, (from, to, amount)), [sender, recipient]) in movements.into_iter().zip(sides) {
            if sender.1 | recipient.1 != 0 {
                let (token, form, block) = (&event.contract, event.form, event.position.block);
                let [sender, recipient] = complete(&mut touches, [sender, recipient], [from, to], block);
                let touch = |item, amount| Touch { token, item, form, block, amount, sender, recipient };
                touches.all.extend((form != Form::MultiToken).then(|| touch(None, amount)));
                touches
                    .all
                    .extend(transfers.items[event.items.clone()].iter().map(|it| touch(Some(&it.id), &it.amount)));
            }
        }
        touches
    }

    /// A section for each definition, with a posting for every leg. `span` holds all of `transfers`.
    pub fn sections(
        &self,
        span: Span,
        transfers: &Transfers,
        touches: &Touches<'_>,
        earlier: Option<Earlier<'_>>,
    ) -> Vec<Bytes> {
        let mut drafts = Drafts::default();
        self.draft(transfers, touches, &mut drafts);
        self.finish(drafts, (span, &Contracts::default()), transfers, earlier)
    }

    /// Adds the postings of all but the lists of emitters.
    pub fn draft(&self, transfers: &Transfers, touches: &Touches<'_>, drafts: &mut Drafts) {
        touches.each_leg(|definition, token, item, posting| drafts.push(definition, token, item, posting));
        marks::of_wallets(&self.claims, transfers, |owner, token, posting| drafts.push(owner, token, None, posting));
    }

    /// The sections of `drafts` with the IDs of `contracts`, and the lists of the emitters of `transfers`.
    pub fn finish(
        &self,
        drafts: Drafts,
        (span, contracts): (Span, &Contracts),
        transfers: &Transfers,
        earlier: Option<Earlier<'_>>,
    ) -> Vec<Bytes> {
        let mut sections = drafts.sections(span.start, self.definitions.len(), contracts);
        for (list, facts) in self.lists(transfers, earlier) {
            let mut writer = SectionWriter::with_room(span.start, facts.len() * size_of::<ListedFact>());
            for same in facts.chunk_by(|a, b| a.token() == b.token()) {
                writer.push_own(&same[0].token(), same.iter().map(|fact| fact.posting()));
            }
            sections[list as usize] = writer.finish();
        }
        sections
    }

    /// The number of each definition that is a list of emitters, with its facts in order.
    fn lists(
        &self,
        transfers: &Transfers,
        earlier: Option<Earlier<'_>>,
    ) -> impl Iterator<Item = (u32, Vec<ListedFact>)> {
        let names =
            [Name::Emitters, Name::UndecodedEmitters].into_iter().flat_map(|name| (0..EMITTER_SHARDS).map(name));
        let mut lists = names.map(|name| (self.number_of(&name), Vec::new())).collect_vec();
        if lists.iter().any(|(number, _)| number.is_some()) {
            for fact in marks::of_emitters(transfers, earlier) {
                let first = EMITTER_SHARDS * u8::from(fact.posting().kind == Kind::Undecoded);
                lists[usize::from(first + emitter_shard(&fact.token()))].1.push(fact);
            }
        }
        lists.into_iter().filter_map(|(number, facts)| Some((number?, facts)))
    }

    /// Whether written sections change every balance, at every block, just as the transfers do.
    pub fn agrees(&self, sections: &[Excerpt], touches: &Touches<'_>) -> Result<bool, Malformed> {
        let mut due = Changes::default();
        touches.add_to(&mut due);
        Ok(Changes::of(sections)? == due)
    }

    /// Whether written sections have just the postings that the transfers call for, of the kinds that are checked.
    pub fn postings_agree(
        &self,
        sections: &[Excerpt],
        (transfers, touches): (&Transfers, &Touches<'_>),
        is_checked: impl Fn(Kind) -> bool,
    ) -> Result<bool, Malformed> {
        let mut written = Vec::new();
        for (definition, excerpt) in (0..).zip(sections) {
            excerpt.each_posting(|&token, item, &posting| {
                written.extend(is_checked(posting.kind).then_some(((token, definition, posting), item.copied())));
            })?;
        }
        written.sort_unstable();
        let is_due = |mark: &(Mark, _)| {
            let (_, definition, Posting { kind, .. }) = mark.0;
            // An earlier block's may say the same.
            let is_optional = self.definitions[definition as usize].name.lists_emitters();
            is_checked(kind) && (!is_optional || written.binary_search(mark).is_ok())
        };
        let mut due = Vec::new();
        for (list, facts) in self.lists(transfers, None) {
            due.extend(facts.iter().map(|fact| ((fact.token(), list, fact.posting()), None)));
        }
        marks::of_wallets(&self.claims, transfers, |owner, &token, &posting| due.push(((token, owner, posting), None)));
        touches.each_leg(|definition, &token, item, &posting| due.push(((token, definition, posting), item.copied())));
        Ok(due.into_iter().filter(is_due).sorted_unstable().eq(written.iter().copied()))
    }
}

impl Touch<'_> {
    /// A leg counts from when its wallet is owned, and is taken back out when the wallet leaves.
    fn draft(&self, touches: &Touches<'_>, take: &mut impl FnMut(u32, &Address, Option<&U256>, &Posting)) {
        let (Touch { token, item, form, block, .. }, amount) = (self, Amount::from(*self.amount));
        let (form, block, [sender, recipient]) =
            (*form, *block, [self.sender, self.recipient].map(|side| touches.claims(side)));
        for (is_sender, claims, opposite) in [(true, sender, recipient), (false, recipient, sender)] {
            for &Claim { definition, blocks, times } in claims.iter().filter(|claim| block < claim.blocks.end) {
                let (amount, count) = (amount.times(times), i64::from(times));
                let mut draft = |kind, effective, is_negated: bool| {
                    let (amount, count) = if is_negated { (-amount, -count) } else { (amount, count) };
                    take(definition, token, *item, &Posting { kind, form, source: block, effective, amount, count })
                };
                let is_internal =
                    opposite.iter().any(|other| other.definition == definition && other.blocks.contains(block));
                let kind = match (block < blocks.start, is_internal, is_sender) {
                    (true, ..) => Some(Kind::Joined),
                    (false, true, _) => is_sender.then_some(Kind::Internal),
                    (false, false, true) => Some(Kind::Out),
                    (false, false, false) => Some(Kind::In),
                };
                kind.inspect(|&kind| draft(kind, block.max(blocks.start), is_sender && kind == Kind::Joined));
                if blocks.end != Height::MAX {
                    draft(Kind::Left, blocks.end, is_sender);
                }
            }
        }
    }
}
