//! Turns transfers into postings for some definitions, and checks written postings against the transfers.

use crate::Amount;
use crate::definition::{Definition, Name, end_of};
use crate::section::{self, Kind, Malformed, Piece, Posting, SectionWriter};
use bytes::Bytes;
use corvid::{Address, Height, Span};
use foldhash::{HashMap, quality::FixedState};
use itertools::Itertools;
use segment::{Transfer, Transfers};
use std::hash::BuildHasher;
use std::sync::Arc;

/// Definitions, with a way from a wallet to those that ever own it.
pub struct Roster {
    pub definitions: Vec<Arc<Definition>>,
    /// For each wallet, its range of `claims`.
    by_wallet: HashMap<Address, (u32, u32)>,
    claims: Vec<Claim>,
}

/// The blocks over which one of the definitions owns a wallet.
#[derive(Clone, Copy)]
struct Claim {
    definition: u32,
    blocks: Span,
}

/// A transfer that touches a claimed wallet, with the claims on its two sides.
pub struct Touch<'a> {
    row: &'a Transfer,
    sender: &'a [Claim],
    recipient: &'a [Claim],
}

/// A posting that is yet to be sorted and written.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Draft {
    /// The definition in the high half, the token in the low.
    place: u64,
    /// An index into the touches, or into the undecoded events.
    event: u32,
    kind: Kind,
    is_negative: bool,
    effective: Height,
}

impl Draft {
    fn place(definition: u32, token: u32) -> u64 {
        u64::from(definition) << 32 | u64::from(token)
    }
}

/// The contracts of the transfers and of the undecoded events, numbered in one order.
struct Tokens {
    sorted: Vec<Address>,
    of_contracts: Vec<u32>,
    of_emitters: HashMap<Address, u32>,
}

impl Tokens {
    fn of(transfers: &Transfers) -> Self {
        let mut of_emitters: HashMap<Address, u32> =
            transfers.undecoded.iter().map(|event| (event.contract, 0)).collect();
        let emitters = of_emitters.keys().copied().sorted_unstable_by_key(section::rank);
        let (mut sorted, mut of_contracts) = (Vec::new(), Vec::with_capacity(transfers.contracts.len()));
        for (number, token) in (0..).zip(transfers.contracts.iter().copied().merge_join_by(emitters, Address::cmp)) {
            of_contracts.extend(token.has_left().then_some(number));
            of_emitters.extend(token.as_ref().right().map(|&emitter| (emitter, number)));
            sorted.push(token.into_left());
        }
        Self { sorted, of_contracts, of_emitters }
    }
}

impl Roster {
    pub fn new(definitions: Vec<Arc<Definition>>) -> Self {
        let mut all = Vec::new();
        for (definition, owner) in (0..).zip(&definitions) {
            let claim =
                |stake: &ledger::Ownership| Claim { definition, blocks: Span::new(stake.from_block, end_of(stake)) };
            all.extend(owner.stakes.iter().map(|stake| (stake.wallet, claim(stake))));
        }
        all.sort_by_key(|&(wallet, _)| wallet);
        let mut by_wallet = HashMap::default();
        for (nth, (wallet, _)) in (0..).zip(&all) {
            by_wallet.entry(*wallet).or_insert((nth, nth)).1 = nth + 1;
        }
        Self { definitions, by_wallet, claims: all.into_iter().map(|(_, claim)| claim).collect() }
    }

    /// The wallets whose events it needs, or `None` if it needs every event.
    pub fn wallets(&self) -> Option<Vec<Address>> {
        let mut wallets: Vec<Address> = self.by_wallet.keys().copied().collect();
        wallets.sort_unstable();
        self.emitters().is_none().then_some(wallets)
    }

    fn emitters(&self) -> Option<u32> {
        self.definitions.iter().position(|definition| definition.name == Name::Emitters).map(|nth| nth as u32)
    }

    fn claims_on(&self, wallet: &Address) -> (u32, u32) {
        self.by_wallet.get(wallet).copied().unwrap_or_default()
    }

    fn claims(&self, (start, end): (u32, u32)) -> &[Claim] {
        &self.claims[start as usize..end as usize]
    }

    pub fn touches<'a>(&'a self, transfers: &'a Transfers) -> Vec<Touch<'a>> {
        let accounts: Vec<(u32, u32)> = transfers.accounts.iter().map(|account| self.claims_on(account)).collect();
        let claims = |account: u32| self.claims(accounts[account as usize]);
        (transfers.rows.iter())
            .map(|row| Touch { row, sender: claims(row.sender), recipient: claims(row.recipient) })
            .filter(|touch| !touch.sender.is_empty() || !touch.recipient.is_empty())
            .collect()
    }

    /// A section for each definition, with a posting for every leg. `span` holds all of `transfers`.
    pub fn sections(&self, span: Span, transfers: &Transfers, touches: &[Touch<'_>]) -> Vec<Bytes> {
        let mut drafts = Vec::with_capacity(touches.len() * 2);
        let tokens = Tokens::of(transfers);
        for (event, touch) in (0..).zip(touches) {
            draft_transfer(event, tokens.of_contracts[touch.row.token as usize], touch, &mut drafts);
        }
        self.draft_undecoded(transfers, &tokens, &mut drafts);
        drafts.sort_unstable();
        let posting = |draft: &Draft| {
            let (source, amount) = match draft.kind {
                Kind::Undecoded => (transfers.undecoded[draft.event as usize].position.block, Amount::ONE),
                _ => touches[draft.event as usize].block_and_amount(),
            };
            let amount = if draft.is_negative { -amount } else { amount };
            Posting { kind: draft.kind, source, effective: draft.effective, amount }
        };
        let mut sections = vec![Bytes::new(); self.definitions.len()];
        for of_definition in drafts.chunk_by(|a, b| a.place >> 32 == b.place >> 32) {
            let mut writer = SectionWriter::new(span.start);
            for of_token in of_definition.chunk_by(|a, b| a.place == b.place) {
                writer.push(tokens.sorted[of_token[0].place as u32 as usize], of_token.iter().map(posting));
            }
            sections[(of_definition[0].place >> 32) as usize] = writer.finish();
        }
        sections
    }

    /// Counts an event once for each definition that has owned one of its parties by then, or comes to own one.
    fn draft_undecoded(&self, transfers: &Transfers, tokens: &Tokens, drafts: &mut Vec<Draft>) {
        let mut has_emitted = vec![false; tokens.sorted.len()];
        let (emitters, mut owners) = (self.emitters(), Vec::new());
        for (event, undecoded) in (0..).zip(&transfers.undecoded) {
            let block = undecoded.position.block;
            let token = tokens.of_emitters[&undecoded.contract];
            let claims = undecoded.parties.iter().flatten().flat_map(|party| self.claims(self.claims_on(party)));
            let claims = claims.filter(|claim| block < claim.blocks.end);
            owners.extend(claims.map(|claim| (claim.definition, block.max(claim.blocks.start))));
            owners.sort_unstable();
            owners.dedup_by_key(|&mut (definition, _)| definition);
            if !std::mem::replace(&mut has_emitted[token as usize], true) {
                owners.extend(emitters.map(|definition| (definition, block)));
            }
            drafts.extend(owners.drain(..).map(|(definition, effective)| {
                let place = Draft::place(definition, token);
                Draft { place, event, kind: Kind::Undecoded, is_negative: false, effective }
            }));
        }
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
            let (block, amount) = touch.block_and_amount();
            let token = hasher.hash_one(transfers.contracts[touch.row.token as usize]);
            for (claims, amount) in [(touch.recipient, amount.digest()), (touch.sender, amount.digest().wrapping_neg())]
            {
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
}

impl Touch<'_> {
    fn block_and_amount(&self) -> (Height, Amount) {
        (self.row.position.block, self.row.amount.into())
    }
}

/// A leg counts from when its wallet is owned, and is taken back out when the wallet leaves.
fn draft_transfer(event: u32, token: u32, touch: &Touch<'_>, drafts: &mut Vec<Draft>) {
    let block = touch.row.position.block;
    for (is_sender, claims, opposite) in [(true, touch.sender, touch.recipient), (false, touch.recipient, touch.sender)]
    {
        for &Claim { definition, blocks } in claims.iter().filter(|claim| block < claim.blocks.end) {
            let place = Draft::place(definition, token);
            let mut draft =
                |kind, is_negative, effective| drafts.push(Draft { place, event, kind, is_negative, effective });
            let is_internal =
                opposite.iter().any(|other| other.definition == definition && other.blocks.contains(block));
            match (block < blocks.start, is_internal, is_sender) {
                (true, ..) => draft(Kind::Joined, is_sender, blocks.start),
                (false, true, true) => draft(Kind::Internal, false, block),
                (false, true, false) => {}
                (false, false, true) => draft(Kind::Out, false, block),
                (false, false, false) => draft(Kind::In, false, block),
            }
            if blocks.end != Height::MAX {
                draft(Kind::Left, is_sender, blocks.end);
            }
        }
    }
}
