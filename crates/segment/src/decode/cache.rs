//! The decoders that a process keeps ready: the active one, the next, and older ones that queries name.

use super::{Decoder, MOST_DECODER_BYTES};
use crate::AbiError;
use ledger::{Abi, DecoderVersion, Decoders};
use parking_lot::Mutex;
use std::sync::Arc;

/// The active one and the next are kept whatever they weigh, since each segment needs both.
const LEAST_KEPT: usize = 2;
const MOST_KEPT: usize = 16;

/// The one that was used last comes first.
#[derive(Default)]
struct Cache(Vec<(Vec<Abi>, Arc<Decoder>)>);

impl Cache {
    fn get(&mut self, decoders: &Decoders, version: DecoderVersion) -> Option<Arc<Decoder>> {
        let is_it =
            |(abis, it): &(Vec<Abi>, Arc<Decoder>)| it.version == version && abis.iter().eq(decoders.abis(version));
        let nth = self.0.iter().position(is_it)?;
        self.0[..=nth].rotate_right(1);
        Some(self.0[0].1.clone())
    }

    fn insert(&mut self, decoders: &Decoders, decoder: Arc<Decoder>) {
        self.0.insert(0, (decoders.abis(decoder.version).cloned().collect(), decoder));
        let mut bytes = 0;
        let fitting = self.0.iter().take_while(|(_, it)| (bytes += it.bytes, bytes <= MOST_DECODER_BYTES).1).count();
        self.0.truncate(fitting.clamp(LEAST_KEPT, MOST_KEPT));
    }
}

impl Decoder {
    /// A registered version, from a cache.
    pub fn of(decoders: &Decoders, version: DecoderVersion) -> Result<Arc<Self>, AbiError> {
        static CACHE: Mutex<Cache> = Mutex::new(Cache(Vec::new()));
        /// Every task asks for a new version at the same moment.
        static BUILDING: Mutex<()> = Mutex::new(());
        if !decoders.has(version) {
            return Err(AbiError::invalid(format!("version {version}"), "it is not registered"));
        }
        let cached = || CACHE.lock().get(decoders, version);
        if let Some(decoder) = cached() {
            return Ok(decoder);
        }
        let _alone = BUILDING.lock();
        cached().map(Ok).unwrap_or_else(|| {
            let decoder = Arc::new(Self::new(version, decoders.abis(version))?);
            CACHE.lock().insert(decoders, decoder.clone());
            Ok(decoder)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heavy_decoders_push_out_all_but_the_two_that_were_used_last() {
        let (mut cache, mut decoders) = (Cache::default(), Decoders::default());
        let mut add = |cache: &mut Cache, bytes| {
            let json = format!("[{}]", " ".repeat(decoders.history().count())).into();
            let version = decoders.add(Abi { name: "a".into(), json });
            cache.insert(&decoders, Arc::new(Decoder { bytes, ..Decoder::new(version, []).unwrap() }));
            // The first stands for the active one.
            assert!(cache.get(&decoders, DecoderVersion(1)).is_some());
            Vec::from_iter(cache.0.iter().map(|(_, it)| it.version.0))
        };
        assert_eq!([0; 3].map(|bytes| add(&mut cache, bytes))[2], [1, 3, 2]);
        assert_eq!([MOST_DECODER_BYTES + 1; 3].map(|bytes| add(&mut cache, bytes))[2], [1, 6]);
    }
}
