//! The checks that need only a file and public keys.

use crate::document::{digest, message};
use crate::proof::{root_from_consistency, root_from_inclusion};
use crate::rejection::{Rejection, require};
use crate::shape::LARGE_FILE_BYTES;
use crate::{Answer, Bound, Claim, Dispute, Document, Event, Head, Since, canonical};
use chain::Header;
use corvid::token::ETHER_LOGS;
use corvid::{B256, B512, Chain, ChainKind, Network};
use ed25519_dalek::{Signature, VerifyingKey};

/// The public keys that the reader trusts. They must not come from the file.
#[derive(Clone, Debug)]
pub struct Keys {
    pub chain: B256,
    /// Every key that the cluster has signed with.
    pub cluster: Vec<B256>,
}

impl Keys {
    fn check_cluster(&self, key: B256) -> Result<(), Rejection> {
        require!(self.cluster.contains(&key), "the file is signed with another cluster key, {key}");
        Ok(())
    }

    fn check_signature(&self, key: B256, digest: B256, signature: B512) -> Result<(), Rejection> {
        self.check_cluster(key)?;
        let signature = Signature::from_bytes(&signature.0);
        let outcome = VerifyingKey::from_bytes(&key.0).and_then(|key| key.verify_strict(&message(digest), &signature));
        require!(outcome.is_ok(), "the cluster's signature does not match: the file was changed after it was signed");
        Ok(())
    }
}

impl Document {
    /// The keys that the file names. Passing [`verify`] with these shows nothing about who made it.
    pub fn own_keys(&self) -> Keys {
        Keys { chain: self.chain_key, cluster: vec![self.cluster_key] }
    }
}

/// A file that has passed [`verify`].
#[derive(Clone, Debug)]
pub struct Signed {
    pub(crate) document: Document,
    pub(crate) digest: B256,
}

impl Signed {
    pub fn document(&self) -> &Document {
        &self.document
    }

    /// Names the file however it is formatted.
    pub fn digest(&self) -> B256 {
        self.digest
    }

    pub fn claim(&self) -> Claim<'_> {
        self.document.claim().expect("verification has checked the claim")
    }
}

/// Checks everything that can be checked offline.
///
/// The signature comes last: it would catch any change, but the other checks can say what changed. For a large file it
/// comes first too, so that nothing is built from a stranger's.
pub fn verify(file: &[u8], keys: &Keys) -> Result<Signed, Rejection> {
    let members = canonical::members(file)?;
    let digest = digest(&members);
    if file.len() > LARGE_FILE_BYTES {
        keys.check_signature(members.get("cluster_key")?, digest, members.get("signature")?)?;
    }
    let document: Document = canonical::parse(file, &members)?;
    drop(members);
    let Document { chain_key, cluster_key, log, .. } = document;
    require!(chain_key == keys.chain, "the file is for another chain key, {chain_key}");
    keys.check_cluster(cluster_key)?;
    let id = document.chain_id.parse().ok().filter(|id: &u64| id.to_string() == document.chain_id);
    let chain = Chain { id: id.ok_or_else(|| Rejection("chain_id is not a 64-bit number".into()))?, key: chain_key };
    require!(document.format == document.needed_format(), "the file's members are not those of its format");
    let kind = document.finality;
    if let ChainKind::Ethereum(rule) = kind {
        require!(rule.is_signed_by(&chain), "the finality rule is not signed with the chain key");
    }
    let check_bound = |bound| check_bound(bound, &chain, kind, log);
    match document.claim()? {
        Claim::Certificate(bound, report) => {
            require!(!(report.omits_ether_logs && kind.is_corvid()), "it omits logs of ether, which its chain lacks");
            let is_own = |it| report.omits_ether_logs && it != ETHER_LOGS && it == Network::of(chain.id).coin_logs;
            require!(report.coin_logs.is_none_or(is_own), "it omits logs that are not of its chain's native coin");
            check_bound(bound).and_then(|_| report.check(bound.block))?
        }
        Claim::Event(bound, event) => check_event(event, &check_bound(bound)?)?,
        Claim::Package(bound, manifest) => check_bound(bound).and_then(|_| manifest.check())?,
        Claim::Link(_) => {}
        Claim::Dispute(dispute) => check_dispute(dispute, &chain, log)?,
    }
    document.opening.as_ref().map(check_bound).transpose()?;
    let answer = document.report.as_ref().map(|report| &report.answer);
    if let (Some(Answer::Transactions(transactions)), Some(bound)) = (answer, &document.bound) {
        transactions.check_period(document.opening.as_ref(), bound)?;
    } else if let Some(opening) = &document.opening {
        let precedes = matches!(answer, Some(&Answer::Statement { from_block, .. }) if from_block == opening.block + 1);
        require!(
            precedes && opening.cut_off_ms.is_some(),
            "`opening` is not a cut-off just before a statement's first block"
        );
    }
    document.since.iter().try_for_each(|since| check_since(since, log))?;
    if let Some(extension) = &document.extension {
        let may_have_one = matches!(document.claim()?, Claim::Certificate(..) | Claim::Link(_));
        require!(may_have_one && extension.begins_with(log), "`extension` is not of a certificate's or link's own log");
        extension.beginnings.iter().try_for_each(|since| check_since(since, extension.log))?;
        extension.blocks.iter().try_for_each(|it| self::check_bound(it, &chain, kind, extension.log).map(drop))?;
    }
    keys.check_signature(cluster_key, digest, document.signature)?;
    Ok(Signed { document, digest })
}

fn check_since(since: &Since, log: Head) -> Result<(), Rejection> {
    let root = root_from_consistency(since.size, log.size, since.root, &since.proof);
    require!(root == Some(log.root), "the log does not extend the earlier one of {} blocks", since.size);
    Ok(())
}

/// Gives the bound's header once it is known to be in the chain and in the log.
fn check_bound(bound: &Bound, chain: &Chain, kind: ChainKind, log: Head) -> Result<Header, Rejection> {
    let Bound { block, checkpoint, .. } = *bound;
    let headers = bound.decode_headers(kind)?;
    let (Some(first), Some(last)) = (headers.first(), headers.last()) else {
        return Err(Rejection("the bound has no headers".into()));
    };
    require!(first.height == block, "the file names block {block}, but its proofs are of block {}", first.height);
    require!(first.hash() == bound.block_hash, "block_hash is not the hash of block {block}'s header");
    require!(first.time == bound.time_ms, "time_ms is not the time of block {block}");
    for (height, header) in (block..).zip(&headers) {
        let is_of_chain = header.corvid().is_none_or(|header| header.chain_id == chain.id);
        require!(is_of_chain && header.height == height, "block {height}'s header is another block's");
    }
    for pair in headers.windows(2) {
        require!(pair[1].parent == pair[0].hash(), "block {} does not link to its parent", pair[1].height);
    }
    require!(
        (last.height, last.hash()) == (checkpoint.height, checkpoint.hash),
        "the headers do not reach the checkpoint"
    );
    require!(checkpoint.is_signed_by(chain), "the checkpoint is not signed with the chain key");
    if let Some(cut_off) = bound.cut_off_ms {
        require!(first.time <= cut_off, "block {block} is later than its cut-off");
        // Only Corvid's times rise strictly.
        let is_last =
            (kind.is_corvid() && first.time == cut_off) || headers.get(1).is_some_and(|next| next.time > cut_off);
        require!(is_last, "nothing shows that block {block} is the last by its cut-off");
    }
    let root = root_from_inclusion(block, log.size, first.with_bytes(ledger::merkle::hash_leaf), &bound.inclusion);
    require!(root == Some(log.root), "block {block} is not in the log with this size and root");
    Ok(first.clone())
}

fn check_dispute(dispute: &Dispute, chain: &Chain, log: Head) -> Result<(), Rejection> {
    let Dispute { lower, other } = dispute;
    require!(lower.is_signed_by(chain) && other.is_signed_by(chain), "a checkpoint is not signed with the chain key");
    require!(lower.height <= other.height && lower.hash != other.hash, "the checkpoints are the same or out of order");
    require!(log == Head::empty(), "a dispute's log is not empty");
    Ok(())
}

fn check_event(event: &Event, header: &Header) -> Result<(), Rejection> {
    let Event { tx_index, event_index, block_body, .. } = event;
    let (commitment, is_there) = if header.corvid().is_some() {
        let found = Event::find(block_body.clone(), *tx_index, *event_index);
        (corvid::Header::hash_content(block_body), found.as_ref() == Some(event))
    } else {
        let receipts = ethereum::List::from_bytes(block_body).unwrap_or_default();
        let log = receipts.items().nth(*tx_index as usize).and_then(|it| ethereum::log_in(it, *event_index as usize));
        let claimed = alloy_primitives::Log::new_unchecked(event.contract, event.topics.clone(), event.data.clone());
        (receipts.root(), log == Some(claimed))
    };
    require!(commitment == *header.commitment(), "the body is not that of block {}", header.height);
    require!(is_there, "the block has no such event at transaction {tx_index}, event {event_index}");
    Ok(())
}
