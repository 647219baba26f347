//! Compares what runs give with `each_leg`.

mod busy;
mod chain;

use super::*;
use crate::ReadError;
use crate::emitters::{Emitter, Fact, Sign};
use crate::{Amount, Detail, Family, Leg, Role, TokenRange, Total, Visitor, Want, each_leg};
use bytes::Bytes;
use chain::{Chain, Dice};
use corvid::Address;
use corvid::{Position, Span, U256, token::Form};
use futures::executor::block_on;
use ledger::runs::Shape;
use ledger::{Contracts, DecoderVersion, File, FileId};
use proptest::prelude::*;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use store::{Priority, Store, StoreError};

const FAMILIES: [Family; 2] = [Family::Balances, Family::Undecoded(DecoderVersion(3))];

/// Counts the bytes that are read.
struct Shelf(Vec<Bytes>, AtomicU64);

#[async_trait::async_trait]
impl Store for Shelf {
    async fn put(&self, _: Vec<(ledger::CopyName, Bytes)>, _: Priority) -> Result<Vec<File>, StoreError> {
        unreachable!("nothing is written")
    }

    async fn read(&self, file: &File, range: Range<u64>) -> Result<Bytes, StoreError> {
        let bytes = self.0[file.id.epoch.0 as usize].get(range.start as usize..range.end as usize);
        let bytes = bytes.ok_or(StoreError::Unreadable { file: file.id, cause: "beyond its end".into() })?;
        self.1.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        Ok(Bytes::copy_from_slice(bytes))
    }
}

struct Run {
    shape: Shape,
    shelf: Arc<Shelf>,
    files: Files,
    listed: Vec<File>,
}

impl Run {
    fn new(shape: Shape, shards: Vec<Bytes>) -> Self {
        assert_eq!(shards.len(), shape.shards() as usize);
        let file = |(nth, bytes): (usize, &Bytes)| File {
            id: FileId { epoch: ledger::Epoch(nth as u64), seq: 0 },
            hash: store::file_hash(bytes),
            bytes: bytes.len() as u64,
            copies: Vec::new(),
            archived: None,
            is_original: false,
            is_lone: false,
        };
        let (listed, shelf) = (shards.iter().enumerate().map(file).collect(), Arc::new(Shelf(shards, 0.into())));
        Self { shape, files: Files::new(shelf.clone(), 1 << 20), shelf, listed }
    }

    fn build(chain: &Chain, segments: &[usize], family: Family, shard_bits: u8) -> Self {
        let (mut batches, mut sum) = (Vec::new(), Fingerprint::default());
        for segment in segments.iter().map(|&nth| &chain.segments[nth]) {
            let mut collector = Collector::new(&segment.contracts, DecoderVersion(3));
            segment.pages.iter().for_each(|page| collector.add(page));
            let batch = collector.finish(segment.span, None).into_iter().find(|it| it.family == family).unwrap();
            assert_eq!(batch.fingerprint, fingerprint_of(&legs_of(&segment.pages, family)));
            sum += batch.fingerprint;
            batches.push(batch);
        }
        let (shape, built) = build(batches, shard_bits, &chain.contracts).unwrap();
        assert!(shape.shard_bits >= shard_bits);
        assert_eq!(built.read_back, sum);
        Self::new(shape, built.files)
    }

    fn merge(inputs: &[Run], more_bits: u8, contracts: &Contracts) -> (Self, Fingerprint) {
        let bytes = inputs.iter().flat_map(|run| &run.listed).map(|file| file.bytes).sum();
        let shape = shape_for(bytes, inputs.iter().map(|run| run.shape.shard_bits).max().unwrap() + more_bits);
        let mut sum = Fingerprint::default();
        let shards = Vec::from_iter((0..shape.shards()).map(|nth| {
            let parts = inputs.iter().map(|run| {
                let file = &run.listed[nth as usize >> (shape.shard_bits - run.shape.shard_bits)];
                block_on(run.files.part(file, shape, nth)).unwrap()
            });
            let built = merge(Vec::from_iter(parts), shape, nth, contracts).unwrap();
            sum += built.read_back;
            built.files
        }));
        (Self::new(shape, shards), sum)
    }

    fn slices(&self, accounts: &[Address], want: &Want) -> Result<Vec<(Address, Slice)>, ReadError> {
        let mut all = Vec::new();
        for (nth, file) in (0..).zip(&self.listed) {
            let own = Vec::from_iter(accounts.iter().copied().filter(|it| shard_of(it, self.shape.shard_bits) == nth));
            let slices = block_on(self.files.slices(file, &own, want))?;
            all.extend(slices.into_iter().map(|(nth, slice)| (own[nth as usize], slice)));
        }
        Ok(all)
    }

    /// It has just the chain's legs and facts, and answers random questions as the legs do.
    fn check(&self, chain: &Chain, family: Family, dice: &mut Dice) {
        let pages = Vec::from_iter(chain.segments.iter().flat_map(|it| it.pages.iter().cloned()));
        let (legs, mut stored, mut facts) = (legs_of(&pages, family), Vec::new(), Vec::new());
        for (nth, (shard, file)) in (0..).zip(self.shelf.0.iter().zip(&self.listed)) {
            let take = |account: &Address, leg: &Leg| {
                assert_eq!(shard_of(account, self.shape.shard_bits), nth);
                stored.push((*account, *leg));
            };
            each_stored_leg(shard, &chain.contracts, take).unwrap();
            facts.extend(block_on(self.files.facts(file)).unwrap());
        }
        stored.sort_unstable();
        assert!(stored == legs, "{:?}", stored.iter().zip(&legs).find(|(stored, leg)| stored != leg));
        let expected = pages.iter().flat_map(|page| crate::emitters::facts(page, family, None));
        assert_eq!(earliest(facts), earliest(expected.collect()));

        for _ in 0..24 {
            let mut accounts = Vec::from_iter((0..dice.pick(&[1, 4, 2000])).map(|_| dice.skewed(&chain.accounts)));
            accounts.push(dice.address());
            accounts.sort_unstable();
            accounts.dedup();
            let want = chain.want(dice);
            let slices = self.slices(&accounts, &want).unwrap();
            check_ends(&slices, &legs, &want);
            for account in &accounts {
                let later = &legs[legs.partition_point(|it| it.0 < *account)..];
                let own = Vec::from_iter(later.iter().take_while(|it| it.0 == *account).map(|it| it.1));
                let found = Vec::from_iter(slices.iter().filter(|it| it.0 == *account).map(|it| &it.1));
                compare(&found, &own, &want, &chain.contracts);
                if dice.below(8) == 0 {
                    compare(&[&Slice::of(&own)], &own, &want, &Contracts::default());
                }
            }
        }
    }
}

fn earliest(mut facts: Vec<Fact>) -> Vec<Fact> {
    facts.sort_unstable();
    facts.dedup_by_key(|fact| fact.0 >> 40);
    facts
}

fn legs_of(pages: &[segment::Transfers], family: Family) -> Vec<(Address, Leg)> {
    let mut legs = Vec::new();
    pages.iter().for_each(|page| each_leg(page, family, |account, leg| legs.push((*account, *leg))));
    legs.sort_unstable();
    legs
}

fn fingerprint_of(legs: &[(Address, Leg)]) -> Fingerprint {
    let mut sum = Fingerprint::default();
    legs.iter().for_each(|(account, leg)| sum += fingerprint(account, leg));
    sum
}

type Subject = (Address, Option<U256>, Form, Role);

/// What is visited, in a form that does not depend on what was summed beforehand.
#[derive(Debug, PartialEq)]
struct Answer {
    detail: Detail,
    legs: Vec<Leg>,
    sums: BTreeMap<Subject, (Amount, i64)>,
}

impl Answer {
    fn new(detail: Detail) -> Self {
        Self { detail, legs: Vec::new(), sums: BTreeMap::new() }
    }

    fn needs_legs(&self, role: Role) -> bool {
        matches!((self.detail, role), (Detail::Legs { .. }, _) | (Detail::NetAndNames, Role::Named))
    }

    fn finish(mut self) -> Self {
        self.legs.sort_unstable();
        self.sums.retain(|_, sum| *sum != (Amount::ZERO, 0));
        self
    }
}

impl Visitor for Answer {
    fn leg(&mut self, leg: &Leg) {
        let &Leg { token, item, form, role, amount, .. } = leg;
        match self.needs_legs(role) {
            true => self.legs.push(*leg),
            false => self.total(&Total { token, item, form, role, amount: amount.into(), count: 1 }),
        }
    }

    fn total(&mut self, total: &Total) {
        assert!(!self.needs_legs(total.role));
        let (role, amount, count) = match total.role == Role::Sent && self.detail != Detail::Totals {
            true => (Role::Received, -total.amount, -total.count),
            false => (total.role, total.amount, total.count),
        };
        let sum = self.sums.entry((total.token, total.item, total.form, role)).or_default();
        *sum = (sum.0 + amount, sum.1 + count);
    }
}

/// Accounts that are read together may share an end. So each end must have as many legs before it as were wanted of one of them.
fn check_ends(slices: &[(Address, Slice)], legs: &[(Address, Leg)], want: &Want) {
    // Where only some legs are wanted, their number is an estimate.
    let (Detail::Legs { at_least }, TokenRange::ALL, None) = (want.detail, want.tokens, &want.only) else { return };
    for end in slices.iter().map(|it| it.1.end()).filter(|&end| end < want.span.end) {
        let has_enough = |(account, _): &(Address, Slice)| {
            let own = legs[legs.partition_point(|it| it.0 < *account)..].iter().take_while(|it| it.0 == *account);
            let is_before = |it: &&(Address, Leg)| (want.span.start..end).contains(&it.1.position.block);
            own.filter(is_before).count() as u64 >= at_least
        };
        assert!(slices.iter().any(has_enough), "{want:?}");
    }
}

fn compare(slices: &[&Slice], legs: &[Leg], want: &Want, contracts: &Contracts) {
    let (mut want, mut found, mut expected) = (want.clone(), Answer::new(want.detail), Answer::new(want.detail));
    let asked = want.span;
    if let Detail::Legs { .. } = want.detail {
        want.span.end = slices.iter().map(|it| it.end()).fold(asked.end, u64::min);
        assert!(!want.span.is_empty());
    }
    slices.iter().for_each(|slice| slice.visit(&want, contracts, &mut found).unwrap());
    let is_wanted = |leg: &&Leg| {
        want.span.contains(leg.position.block)
            && want.tokens.has(&leg.token)
            && (want.tokens.has_items || leg.item.is_none())
            && want.only.as_ref().is_none_or(|only| only.contains(&leg.token))
    };
    legs.iter().filter(is_wanted).for_each(|leg| expected.leg(leg));
    assert!(found.finish() == expected.finish(), "{want:?}");
}

/// Builds one run of everything, and merges runs whose segments interleave, in two steps.
fn check_chain(seed: u64, events: u64) {
    let dice = &mut Dice(seed);
    let chain = Chain::new(dice, events);
    let mut segments = Vec::from_iter(0..chain.segments.len());
    segments.sort_by_cached_key(|_| dice.below(100));
    for family in FAMILIES {
        Run::build(&chain, &segments, family, dice.pick(&[0, 1, 3])).check(&chain, family, dice);
        let groups = segments.chunks(dice.pick(&[1, 2, 3]));
        let mut runs = Vec::from_iter(groups.map(|it| Run::build(&chain, it, family, dice.pick(&[0, 1]))));
        let later = runs.split_off(runs.len() / 2);
        runs.push(Run::merge(&later, dice.pick(&[0, 1]), &chain.contracts).0);
        let (merged, read_back) = Run::merge(&runs, dice.pick(&[0, 0, 2]), &chain.contracts);
        let pages = Vec::from_iter(chain.segments.iter().flat_map(|it| it.pages.iter().cloned()));
        assert_eq!(read_back, fingerprint_of(&legs_of(&pages, family)));
        merged.check(&chain, family, dice);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn runs_and_merges_of_few_events_give_their_legs(seed: u64, events in 0..300u64) {
        check_chain(seed, events);
    }

    #[test]
    fn damaged_shards_never_cause_a_panic(seed: u64) {
        let dice = &mut Dice(seed);
        let events = dice.pick(&[10, 300, 6000]);
        let chain = Chain::new(dice, events);
        let run = Run::build(&chain, &Vec::from_iter(0..chain.segments.len()), Family::Balances, 0);
        for _ in 0..20 {
            let mut bytes = run.shelf.0[0].to_vec();
            let reach = dice.pick(&[64, 400, u64::MAX]).min(bytes.len() as u64);
            let at = dice.below(reach) as usize;
            let at = dice.pick(&[at, bytes.len() - 1 - at]);
            let is_cut = dice.below(8) == 0;
            match is_cut {
                true => bytes.truncate(at),
                false => bytes[at] ^= dice.pick(&[1, 2, 8, 0x40, 0x80, 0xff]),
            }
            let damaged = Run::new(run.shape, vec![bytes.into()]);
            let read = each_stored_leg(&damaged.shelf.0[0], &chain.contracts, |_, _| ());
            prop_assert!(!is_cut || read.is_err());
            let want = chain.want(dice);
            for (_, slice) in damaged.slices(&chain.accounts, &want).unwrap_or_default() {
                let _ = slice.visit(&want, &chain.contracts, &mut Ignore);
            }
            let _ = block_on(damaged.files.facts(&damaged.listed[0]));
            if let Ok(part) = block_on(damaged.files.part(&damaged.listed[0], run.shape, 0)) {
                let _ = merge(vec![part], run.shape, 0, &chain.contracts);
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 8, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn runs_and_merges_of_busy_accounts_give_their_legs(seed: u64, events in 3000..40_000u64) {
        check_chain(seed, events);
    }
}

struct Ignore;

impl Visitor for Ignore {
    fn leg(&mut self, _: &Leg) {}

    fn total(&mut self, _: &Total) {}
}

#[test]
fn busy_accounts_that_are_read_together_give_their_legs() {
    check_chain(3_717_327_874_014_693_347, 14_410);
}

#[test]
fn a_fingerprint_depends_on_every_bit_of_a_leg() {
    let position = Position { block: 0, tx_index: 0, event_index: 0 };
    let zero =
        Leg { position, token: Address::ZERO, item: None, form: Form::Transfer, role: Role::Sent, amount: U256::ZERO };
    let mut legs = vec![zero, Leg { item: Some(U256::ZERO), ..zero }];
    legs.extend([Role::Received, Role::ToSelf, Role::Named].map(|role| Leg { role, ..zero }));
    legs.extend(Form::ALL[1..].iter().map(|&form| Leg { form, ..zero }));
    let words = Vec::from_iter((0..256).map(|bit: usize| U256::ONE << bit));
    let addresses = Vec::from_iter(words[..160].iter().map(|&word| Address::from_word(word.into())));
    legs.extend(words.iter().flat_map(|&word| [Leg { amount: word, ..zero }, Leg { item: Some(word), ..zero }]));
    legs.extend(addresses.iter().map(|&token| Leg { token, ..zero }));
    let mut positions = Vec::from_iter((0..64).map(|bit| Position { block: 1 << bit, ..position }));
    positions.extend((0..32).map(|bit| Position { tx_index: 1 << bit, ..position }));
    positions.extend((0..32).map(|bit| Position { event_index: 1 << bit, ..position }));
    legs.extend(positions.into_iter().map(|position| Leg { position, ..zero }));
    let accounts = addresses.iter().chain([&Address::ZERO]);
    let mut sums = Vec::from_iter(accounts.flat_map(|it| legs.iter().map(|leg| fingerprint(it, leg).sum)));
    sums.sort_unstable();
    assert!(sums.array_windows().all(|[a, b]| a != b));
}

#[test]
fn a_run_may_have_more_shards_than_a_batch_has_partitions() {
    let dice = &mut Dice(3);
    let chain = std::iter::repeat_with(|| Chain::new(dice, 3000)).find(|it| it.accounts.len() > 1000).unwrap();
    let run =
        Run::build(&chain, &Vec::from_iter(0..chain.segments.len()), Family::Balances, collect::PARTITION_BITS + 1);
    run.check(&chain, Family::Balances, dice);
}

#[test]
fn hints_of_another_dictionary_are_not_trusted() {
    let dice = &mut Dice(4);
    let mut chain = std::iter::repeat_with(|| Chain::new(dice, 3000)).find(|it| it.tokens.len() > 100).unwrap();
    for page in chain.segments.iter_mut().flat_map(|it| &mut it.pages) {
        let mut hint = |token| dice.pick(&[chain.contracts.id_of(token).unwrap_or(0), 1, Contracts::UNLISTED]);
        page.contract_ids = page.contracts.iter().map(&mut hint).collect();
        page.irregular_ids = page.irregular.iter().map(|it| hint(&it.contract)).collect();
    }
    Run::build(&chain, &Vec::from_iter(0..chain.segments.len()), Family::Balances, 0).check(
        &chain,
        Family::Balances,
        dice,
    );
}

#[test]
fn stored_bytes_and_fingerprints_never_change() {
    let chain = Chain::new(&mut Dice(7), 30_000);
    let run = Run::build(&chain, &Vec::from_iter(0..chain.segments.len()), Family::Balances, 0);
    let mut sum = Fingerprint::default();
    each_stored_leg(&run.shelf.0[0], &chain.contracts, |account, leg| sum += fingerprint(account, leg)).unwrap();
    assert_eq!(
        (sum, run.listed[0].bytes, xxhash_rust::xxh3::xxh3_64(&run.shelf.0[0])),
        (Fingerprint { count: 66_497, sum: 5_522_067_137_965_427_449 }, 1_854_120, 12_782_364_163_819_840_290)
    );
}

#[test]
fn a_merge_gets_its_facts_however_unevenly_they_are_spread() {
    let (dice, shape) = (&mut Dice(5), shape_for(0, 4));
    for mask in [u128::MAX, u128::MAX >> 3, !(7 << 124)] {
        let fact = |_| Fact(Fact::new(Emitter::new(&dice.address()), Sign::Token, 1).0 & mask);
        let facts = earliest((0..20_000).map(fact).collect());
        let shard = shard::Pages::new(0, 0).finish(shard::Place { bits: 0, nth: 0 }, &facts);
        let run = Run::new(shape_for(0, 0), vec![shard]);
        let parts = (0..shape.shards()).map(|nth| block_on(run.files.part(&run.listed[0], shape, nth)).unwrap());
        assert!(parts.flat_map(|part| part.facts).eq(facts));
        let read = run.shelf.1.load(Ordering::Relaxed);
        assert!(mask != u128::MAX || read < 3 * run.listed[0].bytes, "{read}");
    }
}

#[test]
fn a_shard_that_lacks_a_fact_or_has_it_too_late_is_refused() {
    let fact = |block| Fact::new(Emitter::new(&Address::ZERO), Sign::Token, block);
    let read_back = |stored: &[Fact]| {
        let shard = shard::Pages::new(0, 0).finish(shard::Place { bits: 0, nth: 0 }, stored);
        check::read_back(&shard, &[fact(3), fact(5)], &Contracts::default()).is_ok()
    };
    assert_eq!([&[fact(3), fact(5)][..], &[fact(5)], &[]].map(read_back), [true, false, false]);
}
