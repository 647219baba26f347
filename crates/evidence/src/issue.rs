//! Signing a file, and checking it before it is handed out.

use crate::document::{Format, digest, message};
use crate::package::Manifest;
use crate::{
    Bound, Dispute, Document, Event, Extension, Head, MAX_FILE_BYTES, Rejection, Report, Signed, Since, canonical,
};
use corvid::{B256, B512, Chain, ChainKind};
use ed25519_dalek::{Signer, SigningKey};

/// A file to be.
#[derive(Clone, Debug)]
pub struct Draft {
    pub chain: Chain,
    pub kind: ChainKind,
    pub log: Head,
    pub since: Option<Since>,
    pub extension: Option<Extension>,
    pub bound: Option<Bound>,
    pub opening: Option<Bound>,
    pub report: Option<Report>,
    pub event: Option<Event>,
    pub dispute: Option<Dispute>,
    pub package: Option<Manifest>,
}

#[derive(Debug, thiserror::Error)]
pub enum IssueError {
    #[error("the file would be larger than {} MiB: if it is of several funds, certify fewer funds at a time", MAX_FILE_BYTES >> 20)]
    TooLarge,
    /// This node's data is wrong. Another's may not be.
    #[error("the file would fail verification: {0}")]
    Unsound(#[from] Rejection),
}

impl Draft {
    /// One of Corvid that claims nothing yet.
    pub fn new(chain: Chain, log: Head) -> Self {
        Self {
            chain,
            kind: ChainKind::Corvid,
            log,
            since: None,
            extension: None,
            bound: None,
            opening: None,
            report: None,
            event: None,
            dispute: None,
            package: None,
        }
    }

    fn unsigned(self, key: &SigningKey) -> Document {
        let Self {
            chain: Chain { id, key: chain_key },
            kind,
            log,
            since,
            extension,
            bound,
            opening,
            report,
            event,
            dispute,
            package,
        } = self;
        let (format, chain_id, cluster_key) = (Format::V1, id.to_string(), key.verifying_key().to_bytes().into());
        let document = Document {
            format,
            chain_id,
            chain_key,
            finality: kind,
            cluster_key,
            log,
            since,
            extension,
            report,
            event,
            bound,
            opening,
            dispute,
            package,
            signature: B512::ZERO,
        };
        Document { format: document.needed_format(), ..document }
    }

    /// Signs with an Ed25519 secret, whether or not the draft is true.
    pub fn sign(self, secret: &B256) -> Result<Document, Rejection> {
        let key = SigningKey::from_bytes(&secret.0);
        self.unsigned(&key).signed(&key)
    }

    /// Signs, and checks the file as its reader will, so that a cluster never hands out one that would be rejected.
    /// Nor one that names a fund which it does not certify.
    pub fn issue(self, secret: &B256) -> Result<(Vec<u8>, Signed), IssueError> {
        if self.report.as_ref().is_some_and(|report| !report.other_funds().is_empty()) {
            return Err(Rejection("it names a fund that it does not certify".into()).into());
        }
        let key = SigningKey::from_bytes(&secret.0);
        let document = self.unsigned(&key);
        // Signing takes several times the file's size in memory, and does not change that size.
        document.write()?;
        let keys = document.own_keys();
        let file = document.signed(&key)?.write()?;
        let signed = crate::verify(&file, &keys)?;
        Ok((file, signed))
    }
}

impl Document {
    fn signed(self, key: &SigningKey) -> Result<Self, Rejection> {
        let signature = key.sign(&message(digest(&canonical::of(&self)?)));
        Ok(Self { signature: signature.to_bytes().into(), ..self })
    }

    fn write(&self) -> Result<Vec<u8>, IssueError> {
        let mut file = serde_json::to_vec_pretty(self).expect("every key is a string");
        file.push(b'\n');
        if file.len() <= MAX_FILE_BYTES { Ok(file) } else { Err(IssueError::TooLarge) }
    }
}
