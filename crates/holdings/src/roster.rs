//! Turns transfers into postings for some definitions, and checks written postings against the transfers.

use crate::Amount;
use crate::claims::{Claim, Claims};
use crate::definition::{Definition, Name};
use crate::section::{self, Kind, Malformed, Piece, Posting, SectionWriter, rank};
use bytes::Bytes;
use corvid::{Address, Height, Span};
use foldhash::{HashSet, quality::FixedState};
use itertools::Itertools;
use segment::Transfers;
use std::hash::BuildHasher;
use std::sync::Arc;

/// The definitions that are indexed together.
pub struct Roster {
    pub definitions: Vec<Arc<Definition>>,
    claims: Claims,
}

/// A transfer that touches a claimed wallet, with the claims on its two sides.
pub struct Touch<'a> {
    token: u32,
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
        self.emitters().is_none().then(|| self.claims.wallets())
    }

    fn emitters(&self) -> Option<u32> {
        self.definitions.iter().position(|definition| definition.name == Name::Emitters).map(|nth| nth as u32)
    }

    /// By token, and then in chain order.
    pub fn touches(&self, transfers: &Transfers) -> Vec<Touch<'_>> {
        // Few accounts are claimed, and small numbers for them fit the processor's cache where slices would not.
        let mut claimed: Vec<&[Claim]> = vec![&[]];
        let number = |account| match self.claims.on(account) {
            [] => 0,
            claims => {
                claimed.push(claims);
                claimed.len() as u32 - 1
            }
        };
        let numbers: Vec<u32> = transfers.accounts.iter().map(number).collect();
        let mut order: Vec<u64> = ((0..).zip(&transfers.rows))
            .filter(|(_, row)| numbers[row.sender as usize] | numbers[row.recipient as usize] != 0)
            .map(|(nth, row)| u64::from(row.token) << 32 | nth)
            .collect();
        order.sort_unstable();
        let touch = |place: u64| {
            let row = &transfers.rows[place as u32 as usize];
            let [sender, recipient] = [row.sender, row.recipient].map(|id| claimed[numbers[id as usize] as usize]);
            Touch { token: row.token, block: row.position.block, amount: row.amount.into(), sender, recipient }
        };
        order.into_iter().map(touch).collect()
    }

    /// A section for each definition, with a posting for every leg. `span` holds all of `transfers`.
    pub fn sections(&self, span: Span, transfers: &Transfers, touches: &[Touch<'_>]) -> Vec<Bytes> {
        let undecoded = self.draft_undecoded(transfers);
        let undecoded = undecoded.chunk_by(|a, b| a.0 == b.0).map(|same| (same[0].0, same));
        let touches = touches.chunk_by(|a, b| a.token == b.token);
        let touches = touches.map(|same| (transfers.contracts[same[0].token as usize], same));
        let mut writers: Vec<_> = self.definitions.iter().map(|_| SectionWriter::new(span.start)).collect();
        let (mut drafts, mut order) = (Vec::<Draft>::new(), Vec::<u64>::new());
        for either in touches.merge_join_by(undecoded, |a, b| rank(&a.0).cmp(&rank(&b.0))) {
            let token = either.as_ref().map_any(|left| left.0, |right| right.0).into_left();
            let (touches, undecoded) = either.map_any(|left| left.1, |right| right.1).or_default();
            drafts.clear();
            touches.iter().for_each(|touch| touch.draft(&mut drafts));
            drafts.extend(undecoded.iter().map(|(_, draft)| *draft));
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

    /// Counts an event once for each definition that has one of its parties then or later. The result is by token.
    ///
    /// Answers give only a holder's total, so all of its counts stand under the zero address.
    fn draft_undecoded(&self, transfers: &Transfers) -> Vec<(Address, Draft)> {
        let (emitters, mut seen) = (self.emitters(), HashSet::default());
        let (mut drafts, mut owners) = (Vec::new(), Vec::new());
        for event in &transfers.undecoded {
            let source = event.position.block;
            let claims = event.parties.iter().flatten().flat_map(|party| self.claims.on(party));
            let claims = claims.filter(|claim| source < claim.blocks.end);
            owners.extend(claims.map(|claim| (claim.definition, source.max(claim.blocks.start))));
            owners.sort_unstable();
            owners.dedup_by_key(|&mut (definition, _)| definition);
            let count = |effective| Posting { kind: Kind::Undecoded, source, effective, amount: Amount::ONE };
            drafts.extend(owners.drain(..).map(|(owner, effective)| (Address::ZERO, (owner, count(effective)))));
            let emitters = emitters.filter(|_| seen.insert(event.contract));
            drafts.extend(emitters.map(|emitters| (event.contract, (emitters, count(source)))));
        }
        drafts.sort_by_cached_key(|(contract, _)| rank(contract));
        drafts
    }

    /// Whether written sections change every balance, at every block, just as the transfers do.
    ///
    /// Each side adds up a hash of every change. This side of it knows nothing of kinds, order or encoding.
    pub fn agrees(&self, sections: &[Piece], transfers: &Transfers, touches: &[Touch<'_>]) -> Result<bool, Malformed> {
        let hasher = FixedState::default();
        let hash = |definition: u32, token: u64, source: Height, effective: Height, amount: u64| {
            hasher.hash_one((definition, token, source, effective)).wrapping_mul(amount)
        };
        let mut difference = 0u64;
        for touch in touches {
            let (block, amount) = (touch.block, touch.amount.digest());
            let token = hasher.hash_one(transfers.contracts[touch.token as usize]);
            for (claims, amount) in [(touch.recipient, amount), (touch.sender, amount.wrapping_neg())] {
                for &Claim { definition, blocks } in claims.iter().filter(|claim| block < claim.blocks.end) {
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
                let token = hasher.hash_one(token);
                for posting in postings {
                    let change = hash(definition, token, posting.source, posting.effective, posting.change().digest());
                    difference = difference.wrapping_sub(change);
                }
            })?;
        }
        Ok(difference == 0)
    }

    /// Whether written sections count just the undecoded events that `transfers` has.
    pub fn counts_agree(&self, sections: &[Piece], transfers: &Transfers) -> Result<bool, Malformed> {
        let emitters = self.emitters();
        let count = |(token, (definition, posting)): (Address, Draft)| {
            let contract = Some(token).filter(|_| Some(definition) == emitters);
            (definition, contract, posting.source, posting.effective, posting.amount)
        };
        let mut written = Vec::new();
        for (definition, piece) in (0..).zip(sections) {
            section::merge(std::slice::from_ref(piece), |token, postings| {
                let counts = postings.iter().filter(|posting| posting.kind == Kind::Undecoded);
                written.extend(counts.map(|&posting| count((token, (definition, posting)))));
            })?;
        }
        written.sort_unstable();
        Ok(self.draft_undecoded(transfers).into_iter().map(count).sorted_unstable().eq(written))
    }
}

impl Touch<'_> {
    /// A leg counts from when its wallet is owned, and is taken back out when the wallet leaves.
    fn draft(&self, drafts: &mut Vec<Draft>) {
        let Touch { block, amount, sender, recipient, .. } = *self;
        for (is_sender, claims, opposite) in [(true, sender, recipient), (false, recipient, sender)] {
            for &Claim { definition, blocks } in claims.iter().filter(|claim| block < claim.blocks.end) {
                let mut draft = |kind, effective, amount| {
                    drafts.push((definition, Posting { kind, source: block, effective, amount }))
                };
                let change = || if is_sender { -amount } else { amount };
                let is_internal =
                    opposite.iter().any(|other| other.definition == definition && other.blocks.contains(block));
                match (block < blocks.start, is_internal, is_sender) {
                    (true, ..) => draft(Kind::Joined, blocks.start, change()),
                    (false, true, true) => draft(Kind::Internal, block, amount),
                    (false, true, false) => {}
                    (false, false, true) => draft(Kind::Out, block, amount),
                    (false, false, false) => draft(Kind::In, block, amount),
                }
                if blocks.end != Height::MAX {
                    draft(Kind::Left, blocks.end, change());
                }
            }
        }
    }
}
