//! The registry of ABIs. Each one added makes a decoder version, which takes over once it has caught up with W.

use crate::{DecoderVersion, digest::digest, numbering::Numbering};
use corvid::{B256, Height};
use imbl::Vector;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Up to so many new ABIs are always built together.
const BUILT_TOGETHER: usize = 4;

/// A JSON ABI, with the contracts that it is bound to. Only `segment` reads it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Abi {
    pub name: String,
    pub json: Arc<str>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Decoders {
    abis: Vector<Abi>,
    /// From version 1 on.
    digests: Vector<B256>,
    /// The version that W vouches for, and that queries use.
    pub active: DecoderVersion,
    /// The own watermark of the version that is [next](Self::next): every block below this has its outcomes.
    pub newest_decoded_to: Height,
    #[serde(skip)]
    pub(crate) numbering: Numbering,
}

impl Decoders {
    pub fn newest(&self) -> DecoderVersion {
        DecoderVersion(self.numbering.number(self.count()))
    }

    /// False for one that is yet to come, or whose number was skipped.
    pub fn has(&self, version: DecoderVersion) -> bool {
        self.numbering.place(version.0, self.count()).is_some()
    }

    pub(crate) fn count(&self) -> usize {
        self.abis.len()
    }

    fn place(&self, version: DecoderVersion) -> usize {
        self.numbering.place(version.0, self.count()).expect("the version is there")
    }

    /// Every ABI, with the first version that has it.
    pub fn history(&self) -> impl Iterator<Item = (DecoderVersion, &Abi)> {
        (1..).map(|place| DecoderVersion(self.numbering.number(place))).zip(&self.abis)
    }

    /// The version that is to take over next, or the active one if there is no newer.
    ///
    /// Each change begins the decoding again. So of many new ABIs it has a power of two, and however fast they come,
    /// each attempt has twice as long as the last.
    pub fn next(&self) -> DecoderVersion {
        let active = self.place(self.active);
        match self.count() - active {
            ..=BUILT_TOGETHER => self.newest(),
            new => DecoderVersion(self.numbering.number(active + (1 << new.ilog2()))),
        }
    }

    /// The versions that a new segment should be decoded with.
    pub fn wanted(&self) -> Vec<DecoderVersion> {
        let mut versions = vec![self.active, self.next()];
        versions.dedup();
        versions
    }

    /// The ABIs of `version`, in the order that they were added.
    pub fn abis(&self, version: DecoderVersion) -> impl Iterator<Item = &Abi> {
        self.abis.iter().take(self.place(version))
    }

    /// Of the ABIs with their names and order, which decide the tables' names. That of version 0 is zero.
    pub fn digest(&self, version: DecoderVersion) -> B256 {
        self.place(version).checked_sub(1).map_or(B256::ZERO, |nth| self.digests[nth])
    }

    /// Whether adding its ABIs again gives the same digests.
    pub(crate) fn is_intact(&self) -> bool {
        let mut again = Self::default();
        for abi in &self.abis {
            again.add(abi.clone());
        }
        again.digests == self.digests && self.active <= self.newest()
    }

    /// Adding an ABI that is already there makes no version.
    pub fn add(&mut self, abi: Abi) -> DecoderVersion {
        if !self.abis.iter().any(|known| known.json == abi.json) {
            self.digests.push_back(digest(&(self.digest(self.newest()), &abi.name, &abi.json)));
            self.abis.push_back(abi);
            self.newest_decoded_to = 0;
        }
        self.newest()
    }
}
