//! Decoders that drop, repeat or invent a row, one that is replaced while it works, and one on a node that is behind.

use crate::rig::{HISTORY, Rig, holes, is_whole, reported};
use corvid::body::Event;
use corvid::{Height, Span};
use futures::future::BoxFuture;
use ingest::{Class, Cpu, DecoderFactory, Parts};
use ledger::{Abi, Command, DecoderVersion, GapKind, Ledger, State};
use segment::{Decode, Decoder, Reader, Row};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use tokio::sync::RwLock;

/// What a decoder does to a block's rows, given the index of the last.
type Fault = fn(&mut Vec<Row>, usize);

const DROP: Fault = |rows, last| rows.truncate(last);
const REPEAT: Fault = |rows, last| rows.push(rows[last]);
const INVENT: Fault = |rows, last| {
    rows.push(rows[last]);
    rows[last + 1].position.event_index += 1;
};

struct Faulty {
    rules: Arc<Decoder>,
    block: Height,
    fault: Option<Fault>,
}

impl Decode for Faulty {
    fn rules(&self) -> &Decoder {
        &self.rules
    }

    fn decode(&self, block: Height, events: &[Event<'_>], rows: &mut Vec<Row>) {
        self.rules.decode(block, events, rows);
        if let Some(fault) = self.fault.filter(|_| block == self.block) {
            fault(rows, rows.len() - 1);
        }
    }
}

/// Decoders of which `version` has `fault` at `block`, until the flag is set.
fn faulty(version: u64, block: Height, fault: Fault) -> (DecoderFactory, Arc<AtomicBool>) {
    let fixed = Arc::new(AtomicBool::new(false));
    let is_fixed = fixed.clone();
    let factory: DecoderFactory = Arc::new(move |decoders, asked| {
        let fault = (asked.0 == version && !is_fixed.load(Ordering::Relaxed)).then_some(fault);
        Ok(Arc::new(Faulty { rules: Decoder::of(decoders, asked)?, block, fault }))
    });
    (factory, fixed)
}

#[tokio::test]
async fn the_watermark_does_not_pass_a_failed_anti_join() {
    for (fault, kind, past) in
        [(DROP, GapKind::Missing, 0), (REPEAT, GapKind::Duplicate, 0), (INVENT, GapKind::Unexpected, 1)]
    {
        let mut rig = Rig::history(1).await;
        let (block, ..) = rig.busy_transaction(200);
        let (decoders, fixed) = faulty(0, block, fault);
        rig.decoders = Some(decoders);
        rig.start();
        let view = rig.until_stalled().await;
        let served = rig.sim.blocks(Span::single(block)).next().unwrap();
        let last = served.events().last().unwrap().unwrap();
        assert_eq!(reported(&view), [(block, last.tx_index, last.event_index + past, kind)]);
        assert!(view.log.gaps[&block][0].reason.as_ref().unwrap().to_string().contains("anti-join"));
        assert_eq!((view.log.watermark_end(), holes(&view)), (192, vec![Span::new(192, 256)]));
        fixed.store(true, Ordering::Relaxed);
        rig.certifies(HISTORY).await;
    }
}

#[tokio::test]
async fn a_failed_anti_join_at_the_tip_leaves_a_hole() {
    let mut rig = Rig::history(1).await;
    rig.decoders = Some(faulty(0, HISTORY + 5, DROP).0);
    rig.start();
    let view = rig.until("stored the rest", |view| view.log.segment_at(HISTORY + 6).is_some()).await;
    assert!(view.log.gaps.keys().eq(&[HISTORY + 5]) && view.log.segment_at(HISTORY + 5).is_none());
}

#[tokio::test]
async fn a_faulty_new_version_never_takes_over_and_holds_up_nothing_else() {
    let mut rig = Rig::live(1).await;
    rig.decoders = Some(faulty(1, HISTORY + 40, DROP).0);
    rig.start();
    rig.certifies(HISTORY + 64).await;
    let (name, json) = rig.sim.abis().remove(0);
    rig.ledger.apply(Command::AddAbi(Abi { name, json: json.into() })).unwrap();
    rig.until("showed the problem", |_| rig.problems().iter().any(|it| it.starts_with("decoder version 1"))).await;
    assert_eq!(rig.certifies(HISTORY + 192).await.decoders.active, DecoderVersion(0));
}

#[tokio::test]
async fn lost_outcomes_are_made_again_where_a_new_version_fails() {
    let mut rig = Rig::history(1).await;
    let (block, ..) = rig.busy_transaction(200);
    rig.decoders = Some(faulty(1, block, DROP).0);
    rig.start();
    rig.certifies(HISTORY).await;
    let outcomes = rig.decode_again(block, |_| ()).await;
    let (name, json) = rig.sim.abis().remove(0);
    rig.ledger.apply(Command::AddAbi(Abi { name, json: json.into() })).unwrap();
    rig.lose(outcomes);
    assert_eq!(rig.until("made them again", is_whole).await.decoders.active, DecoderVersion(0));
}

struct Watched<F> {
    rules: Arc<Decoder>,
    at_first_block: F,
}

impl<F: Fn(DecoderVersion) + Send + Sync> Decode for Watched<F> {
    fn rules(&self) -> &Decoder {
        &self.rules
    }

    fn decode(&self, block: Height, events: &[Event<'_>], rows: &mut Vec<Row>) {
        if block == 0 {
            (self.at_first_block)(self.rules.version());
        }
        self.rules.decode(block, events, rows);
    }
}

/// Decoders that each call a function on reaching the first block.
fn watched(at_first_block: impl Fn(DecoderVersion) + Clone + Send + Sync + 'static) -> DecoderFactory {
    Arc::new(move |decoders, asked| {
        Ok(Arc::new(Watched { rules: Decoder::of(decoders, asked)?, at_first_block: at_first_block.clone() }))
    })
}

#[tokio::test]
async fn a_fingerprint_is_listed_under_the_version_that_left_its_events_undecoded_though_another_has_taken_over() {
    let mut rig = Rig::history(1).await;
    let abis: Vec<_> = rig.sim.abis().into_iter().map(|(name, json)| Abi { name, json: json.into() }).collect();
    let ledger = rig.ledger.clone();
    // Nothing is certified yet, so their version takes over at once.
    rig.decoders = Some(watched(move |_| {
        for abi in &abis {
            ledger.apply(Command::AddAbi(abi.clone())).unwrap();
        }
    }));
    rig.start();
    let view = rig.until("stored block 0", |view| view.log.segment_at(0).is_some()).await;
    assert!(view.decoders.active > DecoderVersion(0));

    let segment = &view.log.segments[&0];
    let (&version, decoding) = segment.decodings.first_key_value().unwrap();
    let decoder = Decoder::of(&view.decoders, version).unwrap();
    let transfers = Reader::new(&*rig.store, &view, segment).transfers(&decoder, segment.span(), None).await.unwrap();
    let mut legs = accounts::Fingerprint::default();
    accounts::each_leg(&transfers, accounts::Family::Undecoded(version), |account, leg| {
        legs += accounts::format::fingerprint(account, leg)
    });
    assert_eq!(decoding.legs, Some(legs));
}

/// These classes get no core while the lock is held for writing.
pub struct Starved(pub Arc<dyn Cpu>, pub Arc<RwLock<()>>, pub &'static [Class]);

impl Cpu for Starved {
    fn drive(&self, class: Class, job: BoxFuture<'static, ()>) -> BoxFuture<'static, ()> {
        self.0.drive(class, job)
    }

    fn compute(&self, class: Class, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        let (cpu, core, starved) = (self.0.clone(), self.1.clone(), self.2);
        Box::pin(async move {
            if starved.contains(&class) {
                drop(core.read().await);
            }
            cpu.compute(class, job).await
        })
    }
}

#[tokio::test]
async fn a_new_version_does_not_wait_for_compaction_to_catch_up() {
    let mut rig = Rig::new(1, "block_time_ms = 10").await;
    let (ledger, at_first_decoding) = (rig.ledger.clone(), Arc::new(OnceLock::new()));
    let noted = at_first_decoding.clone();
    rig.decoders = Some(watched(move |version| {
        if version > DecoderVersion(0) {
            noted.get_or_init(|| ledger.view());
        }
    }));
    let (parts, core) = (rig.parts(rig.ledger.clone()), Arc::new(RwLock::new(())));
    let taken = core.write().await;
    Rig::run(Parts { cpu: Arc::new(Starved(parts.cpu, core.clone(), &[Class::Urgent, Class::Upkeep])), ..parts });
    rig.certifies(HISTORY).await;
    let (name, json) = rig.sim.abis().remove(0);
    rig.ledger.apply(Command::AddAbi(Abi { name, json: json.into() })).unwrap();

    // The windows that the tip has sealed with both versions need only compaction.
    let in_pieces = |view: &State, end: Height| {
        let firsts = (HISTORY..end).step_by(64).map(|start| view.log.segment_at(start).unwrap());
        firsts.filter(|first| first.span().len() < 64 && first.decodings.len() == 2).count()
    };
    let behind = rig.until("fell behind", |view| in_pieces(view, view.log.watermark_end()) >= 4).await;
    drop(taken);
    rig.until("began to decode", |_| at_first_decoding.get().is_some()).await;
    let [before, after] = [&behind, at_first_decoding.wait()].map(|view| in_pieces(view, behind.log.watermark_end()));
    assert!(before - after <= 2, "{} of {before} windows were compacted first", before - after);
}

#[tokio::test]
async fn history_is_decoded_for_a_new_version_although_compaction_gets_no_core() {
    let rig = Rig::live(1).await;
    let (parts, core) = (rig.parts(rig.ledger.clone()), Arc::new(RwLock::new(())));
    let _taken = core.write().await;
    Rig::run(Parts { cpu: Arc::new(Starved(parts.cpu, core.clone(), &[Class::Upkeep])), ..parts });
    rig.certifies(HISTORY + 128).await;
    let (name, json) = rig.sim.abis().remove(0);
    rig.ledger.apply(Command::AddAbi(Abi { name, json: json.into() })).unwrap();
    rig.until("decoded history", |view| view.decoders.newest_decoded_to >= HISTORY + 128).await;
}
