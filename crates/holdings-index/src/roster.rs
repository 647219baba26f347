//! Turns transfers into postings for some definitions, and checks written postings against the transfers.

use crate::Amount;
use crate::claims::{Claim, Claims};
use crate::definition::{Definition, EMITTER_SHARDS, Name, emitter_shard};

use crate::marks::{self, Earlier, Mark};
use crate::posting::{Kind, Posting};
use crate::section::{Drafts, Excerpt, Malformed, rank};
use bytes::Bytes;
use corvid::{Address, Height, Span, U256, token::Form};
use foldhash::fast::FixedState;
use itertools::Itertools;
use segment::Transfers;
use std::hash::BuildHasher;
use std::sync::Arc;

/// The definitions that are indexed together.
#[derive(Default)]
pub struct Roster {
    pub definitions: Vec<Arc<Definition>>,
    pub claims: Claims,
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
        self.claims.extend(claims.iter().filter(|claim| block < claim.blocks.end));
        (start, self.claims.len() as u32)
    }

    /// Gives each leg's postings, with the number of their definition, their token and their item.
    fn each_leg(&self, mut take: impl FnMut(u32, &Address, Option<&U256>, &Posting)) {
        self.all.iter().for_each(|touch| touch.draft(self, &mut take));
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
        Self { claims: self.claims.successor(&definitions), definitions }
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
        self.claims.on_each(transfers.accounts.iter(), |account, claims| sides[account] = touches.keep(claims, 0));
        touches.all.reserve(touches.claims.len() * 2);
        for row in &transfers.rows {
            let [sender, recipient] = [row.sender, row.recipient].map(|id| sides[id as usize]);
            if sender.1 | recipient.1 != 0 {
                let (token, block) = (&transfers.contracts[row.token as usize], row.position.block);
                let (form, amount) = (Form::Transfer, &row.amount);
                touches.all.push(Touch { token, item: None, form, block, amount, sender, recipient });
            }
        }

        let movements = transfers.irregular.iter().filter_map(|it| Some((it, it.movement.as_ref()?))).collect_vec();
        let parties = movements.iter().flat_map(|(_, (sender, recipient, _))| [sender, recipient]).collect_vec();
        let mut sides = vec![[Side::default(); 2]; movements.len()];
        self.claims.on_each(parties.into_iter(), |nth, claims| {
            sides[nth / 2][nth % 2] = touches.keep(claims, movements[nth / 2].0.position.block);
        });
        for ((event, (.., amount)), [sender, recipient]) in movements.into_iter().zip(sides) {
            if sender.1 | recipient.1 != 0 {
                let (token, form, block) = (&event.contract, event.form, event.position.block);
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
        let marks = self.marks(transfers, earlier);
        let mut drafts = Drafts::new(span.start, self.definitions.len(), 2 * touches.all.len() + marks.size_hint().0);
        touches.each_leg(|definition, token, item, posting| drafts.push(definition, token, item, posting));
        marks.for_each(|(token, definition, posting)| drafts.push(definition, &token, None, &posting));
        drafts.sections()
    }

    fn marks(&self, transfers: &Transfers, earlier: Option<Earlier<'_>>) -> impl Iterator<Item = Mark> {
        let lists = [Name::Emitters, Name::UndecodedEmitters]
            .map(|name| (0..EMITTER_SHARDS).map(|shard| self.number_of(&name(shard))).collect_vec());
        let emitters = lists.iter().flatten().any(Option::is_some).then(|| marks::of_emitters(transfers, earlier));
        let of_lists = emitters.into_iter().flatten().filter_map(move |(contract, posting)| {
            let list = &lists[usize::from(posting.kind == Kind::Undecoded)];
            Some((contract, list[usize::from(emitter_shard(&contract))]?, posting))
        });
        marks::of_wallets(&self.claims, transfers).into_iter().chain(of_lists)
    }

    /// Whether written sections change every balance, at every block, just as the transfers do.
    ///
    /// Each side adds up a hash of every change. This side of it knows nothing of kinds, order or encoding.
    pub fn agrees(&self, sections: &[Excerpt], touches: &Touches<'_>) -> Result<bool, Malformed> {
        let hasher = FixedState::default();
        let hash = |definition: u32, token: u64, source: Height, effective: Height, amount: u64| {
            hasher.hash_one((definition, token, source, effective)).wrapping_mul(amount)
        };
        // An event of no amount still changes the count.
        let digest = |(amount, count): (Amount, i64)| amount.digest().wrapping_add((count as u64).wrapping_mul(2));
        let asset = |token: &Address, item: Option<&U256>, form: Form| {
            hasher.hash_one((rank(token), form as u8)) ^ item.map_or(0, |id| hasher.hash_one(id))
        };
        let mut difference = 0u64;
        for touch in &touches.all {
            let (block, amount) = (touch.block, digest(((*touch.amount).into(), 1)));
            let token = asset(touch.token, touch.item, touch.form);
            for (side, amount) in [(touch.recipient, amount), (touch.sender, amount.wrapping_neg())] {
                for &Claim { definition, blocks } in
                    touches.claims(side).iter().filter(|claim| block < claim.blocks.end)
                {
                    difference =
                        difference.wrapping_add(hash(definition, token, block, block.max(blocks.start), amount));
                    if blocks.end != Height::MAX {
                        difference = difference.wrapping_sub(hash(definition, token, block, blocks.end, amount));
                    }
                }
            }
        }
        for (definition, excerpt) in (0..).zip(sections) {
            excerpt.each_posting(|token, item, posting| {
                if !posting.kind.is_count() {
                    let token = asset(token, item, posting.form);
                    let change = hash(definition, token, posting.source, posting.effective, digest(posting.change()));
                    difference = difference.wrapping_sub(change);
                }
            })?;
        }
        Ok(difference == 0)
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
        let mut due = self.marks(transfers, None).map(|mark| (mark, None)).collect_vec();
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
            for &Claim { definition, blocks } in claims.iter().filter(|claim| block < claim.blocks.end) {
                let mut draft = |kind, effective, is_negated: bool| {
                    let (amount, count) = if is_negated { (-amount, -1) } else { (amount, 1) };
                    take(definition, token, *item, &Posting { kind, form, source: block, effective, amount, count })
                };
                let is_internal =
                    opposite.iter().any(|other| other.definition == definition && other.blocks.contains(block));
                match (block < blocks.start, is_internal, is_sender) {
                    (true, ..) => draft(Kind::Joined, blocks.start, is_sender),
                    (false, true, true) => draft(Kind::Internal, block, false),
                    (false, true, false) => {}
                    (false, false, true) => draft(Kind::Out, block, false),
                    (false, false, false) => draft(Kind::In, block, false),
                }
                if blocks.end != Height::MAX {
                    draft(Kind::Left, blocks.end, is_sender);
                }
            }
        }
    }
}
