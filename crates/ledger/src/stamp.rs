//! The bound and the versions that an answer names.

use crate::{DecoderVersion, DigestPrefix, FundsVersion, State, TokensVersion};
use corvid::{B256, Height, Network};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

/// How an answer names its bound. Only `gaps`, `funds` and provisional `blocks` can be answered with no block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub certified: bool,
    pub block: Option<Height>,
    pub block_hash: Option<B256>,
    /// All that it reads ends at a limit or a bound that the user stated, so later blocks cannot change it.
    #[serde(rename = "final")]
    pub is_final: bool,
    pub chain_id: u64,
    #[serde(serialize_with = "rfc3339")]
    pub time: Option<Timestamp>,
    pub funds_version: FundsVersion,
    pub tokens_version: TokensVersion,
    pub decoder_version: DecoderVersion,
    /// The content of each version. Another cluster may have the same number for other content.
    pub funds_digest: B256,
    pub tokens_digest: B256,
    pub decoder_digest: B256,
    /// Ethereum's native coin moves with no event, so an answer that is made from events leaves it out.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_native_coin: bool,
    /// The chain is not known to have all its logs under its receipts roots. [`Self::chain_warning`] has the words.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unknown_chain: bool,
}

impl Stamp {
    /// For an answer with no block. The fund list's digest depends on who reads it.
    pub fn unbounded(
        view: &State,
        (funds_digest, funds, tokens, decoder): (B256, FundsVersion, TokensVersion, DecoderVersion),
    ) -> Self {
        let chain_id = view.chain.unwrap_or_default().id;
        Self {
            certified: false,
            chain_id,
            block: None,
            block_hash: None,
            is_final: false,
            time: None,
            funds_version: funds,
            tokens_version: tokens,
            decoder_version: decoder,
            funds_digest,
            tokens_digest: view.tokens.digest(tokens),
            decoder_digest: view.decoders.digest(decoder),
            lacks_native_coin: !view.chain_kind.is_corvid(),
            unknown_chain: !view.chain_kind.is_known(chain_id),
        }
    }

    /// How every interface says whether the answer is final.
    pub fn finality(&self) -> String {
        match self.block {
            _ if self.is_final => "final".into(),
            Some(block) => format!("so far, through block {block}"),
            None => "so far".into(),
        }
    }

    pub fn chain_warning(&self) -> Option<String> {
        Network::warning(self.chain_id).filter(|_| self.unknown_chain)
    }

    /// The three versions with their digests, as a request would name them, and the chain.
    pub fn pins(&self) -> String {
        let [funds, tokens, decoder] =
            [self.funds_digest, self.tokens_digest, self.decoder_digest].map(DigestPrefix::short);
        let Self { funds_version, tokens_version, decoder_version, chain_id, .. } = self;
        format!(
            "funds {funds_version}:{funds} tokens {tokens_version}:{tokens} decoder {decoder_version}:{decoder} chain {chain_id}"
        )
    }
}

fn rfc3339<S: serde::Serializer>(time: &Option<Timestamp>, out: S) -> Result<S::Ok, S::Error> {
    time.map(|time| time.to_string()).serialize(out)
}
