//! From the released types to the live ones. Whoever changes a live type says here what it holds after an upgrade.

use super::released as old;
use crate::*;
use corvid::{Address, Height, Span};
use imbl::OrdMap;
use std::{collections::BTreeMap, sync::Arc};

/// An upgrade stops every node, so no lease has a holder and no request is retried. The index is built again, because
/// its files have another format.
pub fn state(mut old: old::State) -> State {
    old.revoke_where(|_| true);
    old.discard_index(Span::new(0, Height::MAX), |_| true);
    let mut state = State::default();
    (state.revision, state.chain, state.cluster, state.issued) = (old.revision, old.chain, old.cluster, old.issued);
    state.log = log(old.log, old.leases.last_epoch);
    state.forks = Forks(old.forks.0.into_iter().map(fork).collect());
    (state.leases.last_epoch, state.leases.fenced_commits) = (old.leases.last_epoch, old.leases.fenced_commits);
    state.files = files(old.files);
    state.nodes = nodes(old.nodes);
    state.funds = funds(old.funds);
    state.tokens = tokens(old.tokens);
    state.decoders = decoders(old.decoders);
    state.access = access(old.access);
    state.query_log.pieces = old.query_log.into_iter().map(|piece| (piece, None)).collect();
    state
}

pub fn genesis(old: old::Genesis) -> Genesis {
    Genesis {
        chain_kind: corvid::ChainKind::Corvid,
        chain: old.chain,
        access: access(old.access),
        funds: funds(old.funds),
        tokens: tokens(old.tokens),
        decoders: decoders(old.decoders),
        issued: old.issued,
        conflict: None,
        restored: None,
        awaits_settled_tip: false,
        numberings: Default::default(),
        periods: Default::default(),
        workpapers: None,
    }
}

fn values<K: Ord + Clone, A: Clone, B: Clone>(map: OrdMap<K, A>, convert: impl Fn(A) -> B) -> OrdMap<K, B> {
    map.into_iter().map(|(key, value)| (key, convert(value))).collect()
}

fn log(old: old::IngestLog, last_epoch: Epoch) -> IngestLog {
    let watermark = |old::Watermark { checkpoint, time, events, tree }| Watermark { checkpoint, time, events, tree };
    // That version left one segment for each of the tip's checkpoints, and those are worth merging.
    let is_from_backfill = |segment: &&Arc<old::Segment>| segment.span().len() > corvid::CHECKPOINT_INTERVAL;
    let backfilled_end = old.segments.values().rev().find(is_from_backfill).map_or(0, |segment| segment.span().end);
    let pending_end = old.pending.get_max().map_or(0, |(_, pending)| pending.span.end);
    IngestLog {
        released_until: (last_epoch.0 > 0).then_some(last_epoch),
        history_end: backfilled_end.max(pending_end),
        segments: values(old.segments, |old| Arc::new(segment(Arc::unwrap_or_clone(old)))),
        checkpoints: old.checkpoints,
        pending: values(old.pending, |old::Pending { span, faulty }| Pending { span, faulty }),
        gaps: values(old.gaps, |gaps| gaps.into_iter().map(gap).collect()),
        frontier: old.frontier,
        watermark: old.watermark.map(watermark),
        conflict: old.conflict.map(|old::Conflict { lower, other }| Conflict { lower, other }),
        stored_events: old.stored_events,
    }
}

fn segment(old::Segment { summary, records, events, decodings, index: _ }: old::Segment) -> Segment {
    let summary = Summary {
        leaves: summary.leaves,
        parent: summary.parent,
        last_hash: summary.last_hash,
        first_time: summary.first_time,
        last_time: summary.last_time,
        committed_events: summary.committed_events,
        stored_events: summary.stored_events,
        committed_content: summary.committed_content,
        stored_content: summary.stored_content,
    };
    let decoding = |old::Decoding { outcomes, decoded, no_abi, failed }| Decoding {
        outcomes,
        decoded,
        no_abi,
        failed,
        legs: None,
    };
    let decodings = decodings.into_iter().map(|(version, old)| (version, decoding(old))).collect();
    Segment { summary, records, events, decodings, index: None, legs: None }
}

fn gap(old::Gap { blocks, block_hash, events, kind, note }: old::Gap) -> Gap {
    let events = events.map(|old::EventRun { tx_index, event_index, count }| EventRun { tx_index, event_index, count });
    let kind = match kind {
        old::GapKind::Missing => GapKind::Missing,
        old::GapKind::Duplicate => GapKind::Duplicate,
        old::GapKind::Unexpected => GapKind::Unexpected,
        old::GapKind::Altered => GapKind::Altered,
    };
    Gap { blocks, block_hash, events, kind, reason: note.as_deref().map(gap_reason) }
}

/// A gap's reason was stored as a sentence. Only that of a failed sealing varied.
pub(super) fn gap_reason(note: &str) -> GapReason {
    match note {
        "no endpoint gave headers that link to a signed checkpoint" => GapReason::NoSignedHeader,
        "no header could be had: no endpoint answers" => GapReason::NoAnswer,
        "no header can be trusted: two signed checkpoints conflict" => GapReason::Disputed,
        "some of these blocks are faulty, and are examined once fewer gaps are open" => GapReason::Unexamined,
        "no endpoint serves the block with this hash" => GapReason::NotServed,
        "no endpoint gave the per-transaction counts that the header commits to" => GapReason::NoCounts,
        "an event is altered, and no endpoint gave fingerprints that name it" => GapReason::NoFingerprints,
        "this block has more faults than are listed" => GapReason::Abridged,
        _ => {
            GapReason::Unsealed(note.trim_start_matches("the block was served whole, but could not be stored: ").into())
        }
    }
}

fn fork(old::Fork { orphaned, events, head_hash, head_time }: old::Fork) -> Fork {
    Fork { orphaned, events, head_hash, head_time }
}

fn files(old::Files { by_id, bytes, last_unlisted, reader_floor }: old::Files) -> Files {
    let replica = |old::Replica { node, incarnation, name }| FileCopy { node, incarnation, name };
    let by_id = values(by_id, |old::File { id, hash, bytes, copies }| File {
        id,
        hash,
        bytes,
        copies: copies.into_iter().map(replica).collect(),
        archived: None,
        is_original: false,
        is_lone: false,
    });
    Files { by_id, bytes, last_unlisted, reader_floor, ..Files::default() }
}

fn nodes(old::Nodes { by_name, removed, last_incarnation }: old::Nodes) -> Nodes {
    let node = |old::Node { info, incarnation, health, draining }| {
        let old::NodeInfo { name, address, zone, roles: old::Roles { ledger, worker, store, query } } = info;
        let info = NodeInfo { name, address, zone, roles: Roles { ledger, worker, store, query } };
        let old::Health { up, writable, problems } = health;
        let health = Health { up, writable, problems, source: SourceState::Unknown };
        Node { info, incarnation, health, draining, slot: None, capacity_bytes: None, cache_bytes: None }
    };
    let mut nodes = Nodes { removed, last_incarnation, ..Nodes::default() };
    by_name.into_iter().for_each(|(_, old)| nodes.insert(node(old)));
    nodes
}

/// Makes the imports again. Each version changed some fund, so each gets its number back.
fn funds(old: old::Funds) -> Funds {
    let mut imports = BTreeMap::<FundsVersion, Vec<_>>::new();
    for (name, definitions) in &old.by_name {
        definitions.iter().for_each(|(&version, wallets)| imports.entry(version).or_default().push((name, wallets)));
    }
    let ownership = |&old::Ownership { wallet, from_block, to_block }| Ownership { wallet, from_block, to_block };
    let mut funds = Funds::default();
    for import in imports.into_values() {
        funds.import(
            import.into_iter().map(|(name, all)| (name.clone(), all.iter().map(ownership).collect())).collect(),
        );
    }
    funds
}

/// The list had no versions, so what it last held is the first.
fn tokens(old: OrdMap<Address, old::Token>) -> Tokens {
    let token = |old::Token { symbol, decimals }| Token { symbol, decimals, rule: TokenRule::Standard };
    let mut tokens = Tokens::without_items();
    tokens.import(values(old, token));
    tokens
}

fn decoders(old: old::Decoders) -> Decoders {
    let mut decoders = Decoders::default();
    for old::Abi { name, json } in old.abis {
        decoders.add(Abi { name, json });
    }
    (decoders.active, decoders.newest_decoded_to) = (old.active, old.newest_decoded_to);
    decoders
}

fn access(old::Access { users, signing_key, cluster_keys }: old::Access) -> Access {
    let user = |old::User { name, role, funds, token_hash }| {
        let role = match role {
            old::Role::Analyst => Role::Analyst,
            old::Role::Admin => Role::Admin,
        };
        User { name, role, funds, token_hash }
    };
    let signing_key = crate::SigningSecret::Plain(signing_key);
    Access { users: values(users, user), signing_key, cluster_keys, ..Access::default() }
}
