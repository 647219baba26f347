//! The decoders that a process keeps ready: the active one, the next, and older ones that queries name.

use super::{Decoder, MOST_DECODER_BYTES};
use crate::AbiError;
use ledger::{Abi, DecoderVersion, Decoders};
use parking_lot::Mutex;
use std::sync::Arc;

const MOST_KEPT: usize = 16;

/// The active one and the next are kept whatever they weigh, since each segment needs both.
static CURRENT: Shelf = Shelf::new(2);

/// They are apart, so that whoever asks for them pushes out and holds up nobody else's.
static EARLIER: Shelf = Shelf::new(1);

struct Shelf {
    cache: Mutex<Cache>,
    /// Many tasks ask for a new version at the same moment.
    building: Mutex<()>,
}

impl Shelf {
    const fn new(least_kept: usize) -> Self {
        Self { cache: Mutex::new(Cache { kept: Vec::new(), least_kept }), building: Mutex::new(()) }
    }
}

struct Cache {
    /// The one that was used last comes first.
    kept: Vec<(Vec<Abi>, Arc<Decoder>)>,
    least_kept: usize,
}

impl Cache {
    fn get(&mut self, decoders: &Decoders, version: DecoderVersion) -> Option<Arc<Decoder>> {
        let is_it =
            |(abis, it): &(Vec<Abi>, Arc<Decoder>)| it.version == version && abis.iter().eq(decoders.abis(version));
        let nth = self.kept.iter().position(is_it)?;
        self.kept[..=nth].rotate_right(1);
        Some(self.kept[0].1.clone())
    }

    fn insert(&mut self, decoders: &Decoders, decoder: Arc<Decoder>) {
        self.kept.insert(0, (decoders.abis(decoder.version).cloned().collect(), decoder));
        let mut bytes = 0;
        let fitting = self.kept.iter().take_while(|(_, it)| (bytes += it.bytes, bytes <= MOST_DECODER_BYTES).1).count();
        self.kept.truncate(fitting.clamp(self.least_kept, MOST_KEPT));
    }
}

impl Decoder {
    /// A registered version, from a cache.
    pub fn of(decoders: &Decoders, version: DecoderVersion) -> Result<Arc<Self>, AbiError> {
        if !decoders.has(version) {
            return Err(AbiError::invalid(format!("version {version}"), "it is not registered"));
        }
        let cached = || [&CURRENT, &EARLIER].iter().find_map(|shelf| shelf.cache.lock().get(decoders, version));
        let shelf = if version < decoders.active { &EARLIER } else { &CURRENT };
        if let Some(decoder) = cached() {
            return Ok(decoder);
        }
        let _alone = shelf.building.lock();
        cached().map(Ok).unwrap_or_else(|| {
            let decoder = Arc::new(Self::new(version, decoders.abis(version))?);
            shelf.cache.lock().insert(decoders, decoder.clone());
            Ok(decoder)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heavy_decoders_push_out_all_but_the_two_that_were_used_last() {
        let (mut cache, mut decoders) = (Shelf::new(2).cache.into_inner(), Decoders::default());
        let mut add = |cache: &mut Cache, bytes| {
            let json = format!("[{}]", " ".repeat(decoders.history().count())).into();
            let version = decoders.add(Abi { name: "a".into(), json });
            cache.insert(&decoders, Arc::new(Decoder { bytes, ..Decoder::new(version, []).unwrap() }));
            // The first stands for the active one.
            assert!(cache.get(&decoders, DecoderVersion(1)).is_some());
            Vec::from_iter(cache.kept.iter().map(|(_, it)| it.version.0))
        };
        assert_eq!([0; 3].map(|bytes| add(&mut cache, bytes))[2], [1, 3, 2]);
        assert_eq!([MOST_DECODER_BYTES + 1; 3].map(|bytes| add(&mut cache, bytes))[2], [1, 6]);
    }

    #[test]
    fn earlier_versions_neither_push_out_the_active_one_nor_hold_it_up() {
        let mut decoders = Decoders::default();
        for nth in 0..2 * MOST_KEPT {
            let json = format!(r#"[{{"type": "event", "name": "E{nth}", "inputs": [], "anonymous": false}}]"#).into();
            decoders.active = decoders.add(Abi { name: "b".into(), json });
        }
        let building = EARLIER.building.lock();
        let active = Decoder::of(&decoders, decoders.active).unwrap();
        drop(building);
        (0..decoders.active.0).for_each(|version| drop(Decoder::of(&decoders, DecoderVersion(version)).unwrap()));
        assert!(Arc::ptr_eq(&active, &Decoder::of(&decoders, decoders.active).unwrap()));
    }
}
