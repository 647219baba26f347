//! Turns transfers into postings for some definitions, and checks written postings against the transfers.

use crate::Amount;
use crate::claims::{Claim, Claims};
use crate::definition::{Definition, EMITTER_SHARDS, Name, emitter_shard};
use crate::marks::{self, Earlier, Mark};
use crate::posting::{Kind, Posting};
use crate::section::{self, Malformed, Piece, SectionWriter, rank};
use bytes::Bytes;
use corvid::{Address, Height, Span, token::Form};
use foldhash::fast::FixedState;
use itertools::Itertools;
use segment::Transfers;
use std::hash::BuildHasher;
use std::sync::Arc;

/// The definitions that are indexed together.
pub struct Roster {
    pub definitions: Vec<Arc<Definition>>,
    pub claims: Claims,
}

/// A transfer that touches a claimed wallet, with the claims on its two sides.
#[derive(Clone, Copy)]
pub struct Touch<'a> {
    token: Address,
    form: Form,
    block: Height,
    amount: Amount,
    sender: &'a [Claim],
    recipient: &'a [Claim],
}

/// A posting, with the number of the definition that it is for.
type Draft = (u32, Posting);

impl Roster {
    pub fn new(definitions: Vec<Arc<Definition>>) -> Self {
        Self { claims: Claims::of(&definitions), definitions }
    }

    /// The wallets whose events it needs, or `None` if it needs every event.
    pub fn wallets(&self) -> Option<Vec<Address>> {
        self.definitions.iter().all(|definition| !definition.name.lists_emitters()).then(|| self.claims.wallets())
    }

    fn number_of(&self, name: &Name) -> Option<u32> {
        self.definitions.iter().position(|definition| definition.name == *name).map(|nth| nth as u32)
    }

    /// By token.
    pub fn touches(&self, transfers: &Transfers) -> Vec<Touch<'_>> {
        // Few accounts are claimed, and small numbers for them fit the processor's cache where slices would not.
        let (mut numbers, mut claimed) = (vec![0u32; transfers.accounts.len()], vec![&[][..]]);
        for (account, claims) in self.claims.on_each(transfers.accounts.iter()) {
            numbers[account] = claimed.len() as u32;
            claimed.push(claims);
        }
        let mut touches = Vec::with_capacity(claimed.len() * 2);
        for row in transfers.rows.iter().filter(|it| numbers[it.sender as usize] | numbers[it.recipient as usize] != 0)
        {
            let [sender, recipient] = [row.sender, row.recipient].map(|id| claimed[numbers[id as usize] as usize]);
            let (token, block) = (transfers.contracts[row.token as usize], row.position.block);
            touches.push(Touch { token, form: Form::Transfer, block, amount: row.amount.into(), sender, recipient });
        }

        let movements = transfers.irregular.iter().filter_map(|it| Some((it, it.movement.as_ref()?))).collect_vec();
        let parties = movements.iter().flat_map(|(_, (sender, recipient, _))| [sender, recipient]).collect_vec();
        for sides in self.claims.on_each(parties.into_iter()).chunk_by(|a, b| a.0 / 2 == b.0 / 2) {
            let (event, &(.., value)) = movements[sides[0].0 / 2];
            let [sender, recipient] =
                [0, 1].map(|side| sides.iter().find(|it| it.0 % 2 == side).map_or(&[][..], |it| it.1));
            let (token, form, block) = (event.contract, event.form, event.position.block);
            touches.push(Touch { token, form, block, amount: value.into(), sender, recipient });
        }
        by_token(&touches, |touch| &touch.token)
    }

    /// A section for each definition, with a posting for every leg. `span` holds all of `transfers`.
    pub fn sections(
        &self,
        span: Span,
        transfers: &Transfers,
        touches: &[Touch<'_>],
        earlier: Option<Earlier<'_>>,
    ) -> Vec<Bytes> {
        let marks = by_token(&self.marks(transfers, earlier), |(contract, ..)| contract);
        let marks = marks.chunk_by(|a, b| a.0 == b.0).map(|same| (same[0].0, same));
        let touches = touches.chunk_by(|a, b| a.token == b.token).map(|same| (same[0].token, same));
        let mut writers: Vec<_> = self.definitions.iter().map(|_| SectionWriter::new(span.start)).collect();
        let (mut drafts, mut order) = (Vec::<Draft>::new(), Vec::<u64>::new());
        for either in touches.merge_join_by(marks, |a, b| rank(&a.0).cmp(&rank(&b.0))) {
            let token = either.as_ref().map_any(|left| left.0, |right| right.0).into_left();
            let (touches, marks) = either.map_any(|left| left.1, |right| right.1).or_default();
            drafts.clear();
            touches.iter().for_each(|touch| touch.draft(&mut drafts));
            drafts.extend(marks.iter().map(|&(_, definition, posting)| (definition, posting)));
            order.clear();
            order.extend((0..).zip(&drafts).map(|(nth, draft)| u64::from(draft.0) << 32 | nth));
            order.sort_unstable();
            for same in order.chunk_by(|a, b| a >> 32 == b >> 32) {
                let postings = same.iter().map(|&place| drafts[place as u32 as usize].1);
                writers[(same[0] >> 32) as usize].push(token, postings);
            }
        }
        writers.into_iter().map(SectionWriter::finish).collect()
    }

    fn marks(&self, transfers: &Transfers, earlier: Option<Earlier<'_>>) -> Vec<Mark> {
        let mut marks = marks::of_wallets(&self.claims, transfers);
        let lists = [Name::Emitters, Name::UndecodedEmitters]
            .map(|name| (0..EMITTER_SHARDS).map(|shard| self.number_of(&name(shard))).collect_vec());
        if lists.iter().flatten().any(Option::is_some) {
            marks.extend(marks::of_emitters(transfers, earlier).into_iter().filter_map(|(contract, posting)| {
                let list = &lists[usize::from(posting.kind == Kind::Undecoded)];
                Some((contract, list[usize::from(emitter_shard(&contract))]?, posting))
            }));
        }
        marks
    }

    /// Whether written sections change every balance, at every block, just as the transfers do.
    ///
    /// Each side adds up a hash of every change. This side of it knows nothing of kinds, order or encoding.
    pub fn agrees(&self, sections: &[Piece], touches: &[Touch<'_>]) -> Result<bool, Malformed> {
        let hasher = FixedState::default();
        let hash = |definition: u32, token: u64, source: Height, effective: Height, amount: u64| {
            hasher.hash_one((definition, token, source, effective)).wrapping_mul(amount)
        };
        // An event of no amount still changes the count.
        let digest = |(amount, count): (Amount, i64)| amount.digest().wrapping_add((count as u64).wrapping_mul(2));
        let mut difference = 0u64;
        for touch in touches {
            let (block, amount) = (touch.block, digest((touch.amount, 1)));
            let token = hasher.hash_one((rank(&touch.token), touch.form as u8));
            for (claims, amount) in [(touch.recipient, amount), (touch.sender, amount.wrapping_neg())] {
                for &Claim { definition, blocks, .. } in claims.iter().filter(|claim| block < claim.blocks.end) {
                    difference =
                        difference.wrapping_add(hash(definition, token, block, block.max(blocks.start), amount));
                    if blocks.end != Height::MAX {
                        difference = difference.wrapping_sub(hash(definition, token, block, blocks.end, amount));
                    }
                }
            }
        }
        for (definition, piece) in (0..).zip(sections) {
            section::merge(std::slice::from_ref(piece), |token, postings| {
                for posting in postings.iter().filter(|posting| !posting.kind.is_count()) {
                    let token = hasher.hash_one((rank(&token), posting.form as u8));
                    let change = hash(definition, token, posting.source, posting.effective, digest(posting.change()));
                    difference = difference.wrapping_sub(change);
                }
            })?;
        }
        Ok(difference == 0)
    }

    /// Whether written sections have just the marks that `transfers` call for, of the kinds that are checked.
    pub fn marks_agree(
        &self,
        sections: &[Piece],
        transfers: &Transfers,
        is_checked: impl Fn(Kind) -> bool,
    ) -> Result<bool, Malformed> {
        let mut written = Vec::new();
        for (definition, piece) in (0..).zip(sections) {
            section::merge(std::slice::from_ref(piece), |token, postings| {
                let counts = postings.iter().filter(|posting| posting.kind.is_count() && is_checked(posting.kind));
                written.extend(counts.map(|&posting| (token, definition, posting)));
            })?;
        }
        written.sort_unstable();
        let is_due = |mark: &Mark| {
            let (_, definition, Posting { kind, .. }) = *mark;
            // An earlier block's may say the same.
            let is_optional = self.definitions[definition as usize].name.lists_emitters();
            is_checked(kind) && (!is_optional || written.binary_search(mark).is_ok())
        };
        Ok(self.marks(transfers, None).into_iter().filter(is_due).sorted_unstable().eq(written.iter().copied()))
    }
}

/// A stable sort that moves each item once.
fn by_token<T: Copy>(items: &[T], token: impl Fn(&T) -> &Address) -> Vec<T> {
    // Tokens seldom share their first 32 bits, and whole words sort several times faster than addresses.
    let mut order = (0..).zip(items).map(|(nth, item)| rank(token(item)).0 >> 32 << 32 | nth).collect_vec();
    order.sort_unstable();
    let mut sorted = order.into_iter().map(|place| items[place as u32 as usize]).collect_vec();
    for close in sorted.chunk_by_mut(|a, b| token(a)[..4] == token(b)[..4]) {
        if close.iter().any(|item| token(item) != token(&close[0])) {
            close.sort_by_key(|item| rank(token(item)));
        }
    }
    sorted
}

impl Touch<'_> {
    /// A leg counts from when its wallet is owned, and is taken back out when the wallet leaves.
    fn draft(&self, drafts: &mut Vec<Draft>) {
        let Touch { form, block, amount, sender, recipient, .. } = *self;
        for (is_sender, claims, opposite) in [(true, sender, recipient), (false, recipient, sender)] {
            for &Claim { definition, blocks, .. } in claims.iter().filter(|claim| block < claim.blocks.end) {
                let mut draft = |kind, effective, is_negated: bool| {
                    let (amount, count) = if is_negated { (-amount, -1) } else { (amount, 1) };
                    drafts.push((definition, Posting { kind, form, source: block, effective, amount, count }))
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
