//! A plain reader that follows only `docs/internals/segment-format.md` finds the same blocks and events.

use crate::chain::{SIMULATED, seal_listed};
use corvid::{B256, Header, body};
use ledger::Contracts;

fn take<'a>(bytes: &mut &'a [u8], len: usize) -> &'a [u8] {
    bytes.split_off(..len).unwrap()
}

fn varint(bytes: &mut &[u8]) -> usize {
    corvid::varint::take::<u64>(bytes).unwrap() as usize
}

fn little_endian(bytes: &[u8]) -> usize {
    bytes.iter().rfold(0, |number, &byte| number << 8 | usize::from(byte))
}

fn codes(bytes: &mut &[u8]) -> Vec<usize> {
    let count = varint(bytes);
    take(bytes, count.div_ceil(2)).iter().flat_map(|byte| [byte % 16, byte / 16]).take(count).map(Into::into).collect()
}

fn numbers(bytes: &mut &[u8]) -> Vec<usize> {
    codes(bytes).into_iter().map(|code| if code == 15 { varint(bytes) } else { code }).collect()
}

struct Page<'a> {
    file: &'a [u8],
    signatures: &'a [[u8; 32]],
    first_block: u64,
    /// Where each column starts in the file, and its bytes.
    columns: Vec<(usize, &'a [u8])>,
}

fn pages(file: &[u8]) -> Vec<Page<'_>> {
    type Cut = (u64, u64, u32, u32, u64);
    type Directory<'a> = (u32, &'a [u8], (u32, &'a [u8]), Vec<u64>, Vec<Cut>, Vec<usize>);
    let (before, len) = file.strip_suffix(b"\x03LPSG").unwrap().split_last_chunk::<4>().unwrap();
    let ((.., cuts, lengths), signatures): (Directory<'_>, _) =
        postcard::take_from_bytes(&before[before.len() - little_endian(len)..]).unwrap();
    let mut rest = file;
    let columns: Vec<_> = lengths.iter().map(|&len| (file.len() - rest.len(), take(&mut rest, len))).collect();
    let own = cuts.iter().zip(columns.chunks(lengths.len() / cuts.len()));
    own.map(|(cut, own)| Page { file, signatures: signatures.as_chunks().0, first_block: cut.0, columns: own.into() })
        .collect()
}

fn word(form: usize, bytes: &mut &[u8]) -> Vec<u8> {
    let (len, fill) = match form {
        0..=32 => (form, 0),
        33..=63 => (form - 33, 0xff),
        _ => (form - 64, 0),
    };
    let stored = take(bytes, len);
    if form < 64 {
        return std::iter::repeat_n(fill, 32 - stored.len()).chain(stored.iter().rev().copied()).collect();
    }
    let (map, mut rest) = (u32::from_le_bytes(*stored.first_chunk().unwrap()), stored[4..].iter());
    (0..32).map(|nth| if map >> nth & 1 == 1 { *rest.next().unwrap() } else { 0 }).collect()
}

impl<'a> Page<'a> {
    fn column(&self, nth: usize) -> &'a [u8] {
        self.columns[nth].1
    }

    /// The event counts of each block, from the column that counts its transactions, and the next.
    fn counts(&self, column: usize) -> Vec<Vec<u32>> {
        let mut events = numbers(&mut self.column(column + 1)).into_iter().map(|count| count as u32);
        numbers(&mut self.column(column)).into_iter().map(|count| events.by_ref().take(count).collect()).collect()
    }

    fn words(&self, forms: usize, bytes: usize) -> Vec<Vec<u8>> {
        let (mut forms, mut bytes) = (self.column(forms), self.column(bytes));
        let form = |code, forms: &mut _| match code {
            13 => 33,
            14 => 32,
            15 => take(forms, 1)[0].into(),
            _ => code,
        };
        codes(&mut forms).into_iter().map(|code| word(form(code, &mut forms), &mut bytes)).collect()
    }

    /// Those of transfers, and of other events.
    fn addresses(&self, references: [usize; 2], tags: usize, cells: usize, contracts: &Contracts) -> [Vec<Vec<u8>>; 2] {
        let (mut tags, mut new_cells, mut entries) =
            (self.column(tags), self.columns[cells].0.div_ceil(18).., Vec::new());
        let mut join = |cell: usize| [&self.file[18 * cell..][..18], take(&mut tags, 2)].concat();
        references.map(|column| {
            let (mut bytes, mut uses) = (self.column(column), Vec::<Vec<u8>>::new());
            for code in codes(&mut bytes) {
                let value = little_endian(take(&mut bytes, *[0, 2, 3, 1, 2, 3, 1, 1, 2].get(code).unwrap_or(&0)));
                match code {
                    0 => entries.push(join(new_cells.next().unwrap())),
                    1 | 2 => entries.push(join(self.columns[0].0 / 18 - value)),
                    3..=5 => entries.push(contracts.get(value as u32).unwrap().to_vec()),
                    _ => {}
                }
                uses.push(match code {
                    0..=5 => entries[entries.len() - 1].clone(),
                    6 => entries[value].clone(),
                    7 | 8 => entries[entries.len() - value].clone(),
                    _ => uses[uses.len() - (code - 8)].clone(),
                });
            }
            uses
        })
    }

    /// The `topic0`, topics, length of data and address mask of each event that is no transfer.
    fn shapes(&self) -> Vec<(&'a [u8], usize, usize, usize)> {
        let (mut bytes, mut list) = (self.column(7), Vec::new());
        while !bytes.is_empty() {
            let [first, data_len, mask] = [(); 3].map(|()| varint(&mut bytes));
            let topic0 = if first < 8 { take(&mut bytes, 32) } else { &self.signatures[first / 8 - 1] };
            list.push((topic0, first % 8, data_len, mask));
        }
        numbers(&mut self.column(8)).into_iter().map(|nth| list[nth]).collect()
    }

    /// For each event, 0 if it is a transfer and 1 if not.
    fn streams(&self) -> impl Iterator<Item = usize> {
        self.column(13).iter().flat_map(|byte| (0..8).map(move |bit| usize::from(!byte >> bit & 1)))
    }

    fn outcomes(&self) -> Vec<usize> {
        let (mut bytes, mut shapes) = (self.column(19), numbers(&mut self.column(8)).into_iter());
        let [usual, steps, others] = [(); 3].map(|()| numbers(&mut bytes));
        let streams = self.streams().take(self.counts(11).iter().flatten().sum::<u32>() as usize);
        let mut all = Vec::from_iter(streams.map(|it| usual[if it == 0 { 0 } else { 1 + shapes.next().unwrap() }]));
        let mut event = 0;
        for (step, outcome) in steps.into_iter().zip(others) {
            event += step;
            all[event] = outcome;
        }
        all
    }

    fn bodies(&self, contracts: &Contracts) -> Vec<(Vec<u32>, Vec<u8>)> {
        let mut emitters = self.addresses([14, 9], 15, 18, contracts).map(Vec::into_iter);
        let mut addresses = self.addresses([4, 5], 3, 2, contracts).map(Vec::into_iter);
        let mut words = [self.words(16, 17), self.words(6, 1)].map(Vec::into_iter);
        let mut hashes =
            self.column(0).chunks(30).zip(self.column(10).chunks(2)).map(|(cell, tag)| [cell, tag].concat());
        let mut streams = self.streams();
        let mut shapes = self.shapes().into_iter();
        let mut put_event = |event_index, out: &mut Vec<u8>| {
            let stream = streams.next().unwrap();
            let (topic0, topics, data_len, mask) =
                if stream == 0 { (&corvid::token::TRANSFER[..], 3, 32, 0b11) } else { shapes.next().unwrap() };
            let mut all = topic0[..topics.min(1) * 32].to_vec();
            for slot in 0..topics.saturating_sub(1) + data_len.div_ceil(32) {
                all.extend(match slot < 32 && mask >> slot & 1 == 1 {
                    true => [vec![0; 12], addresses[stream].next().unwrap()].concat(),
                    false => words[stream].next().unwrap(),
                });
            }
            let (contract, (topics, data)) = (emitters[stream].next().unwrap(), all.split_at(32 * topics));
            body::put_event(out, event_index, &contract.try_into().unwrap(), topics.as_chunks().0, &data[..data_len]);
        };
        let body = |counts: Vec<u32>| {
            let mut out = Vec::new();
            for (index, &count) in (0..).zip(&counts).filter(|(_, count)| **count > 0) {
                body::put_transaction(&mut out, index, count, &hashes.next().unwrap().try_into().unwrap());
                (0..count).for_each(|event_index| put_event(event_index, &mut out));
            }
            (counts, out)
        };
        self.counts(11).into_iter().map(body).collect()
    }

    fn headers(&self) -> Vec<Header> {
        let mut columns = Vec::from_iter((0..7).map(|nth| self.column(nth)));
        let mut hash = |nth: usize| B256::from_slice(take(&mut columns[nth], 32));
        let mut parent = hash(1);
        let header = |(nth, counts): (usize, Vec<u32>)| {
            let header = Header {
                chain_id: little_endian(self.column(0)) as u64,
                height: self.first_block + nth as u64,
                parent,
                time: little_endian(&self.column(3)[8 * nth..][..8]) as u64,
                tx_count: counts.len() as u32,
                event_count: counts.iter().sum(),
                counts_hash: if counts.len() > 16 { hash(6) } else { Header::hash_counts(&counts) },
                content_hash: hash(4),
                fingerprints_hash: hash(5),
            };
            parent = header.hash();
            header
        };
        let headers = self.counts(8).into_iter().enumerate().map(header).collect();
        assert_eq!(parent, self.column(2));
        headers
    }
}

#[test]
fn the_specification_is_enough_to_rebuild_the_blocks() {
    // All of them, one that is empty, and one as at the tip.
    let empty = crate::chain::blocks(&[vec![]]);
    for blocks in [&SIMULATED.blocks[..], &empty, &SIMULATED.blocks[639..]] {
        let (sealed, contracts) = seal_listed(blocks, &SIMULATED.checkpoints, &SIMULATED.decoder, 200);
        let ([records, events], headers) =
            ([&sealed.records[..], &sealed.events].map(pages), || blocks.iter().map(|it| it.header));
        assert!(records.iter().flat_map(Page::headers).eq(headers()));
        let bodies = events.iter().flat_map(|page| page.bodies(&contracts));
        assert!(bodies.eq(blocks.iter().map(|it| (it.counts.clone(), it.body.to_vec()))));
        let stored_events = records.iter().flat_map(|page| numbers(&mut page.column(7)));
        assert!(stored_events.eq(headers().map(|it| it.event_count as usize)));
        let signatures: usize = records.iter().map(|page| page.column(11).len() / 64).sum();
        assert_eq!(signatures, headers().filter(|it| it.height % 64 == 63).count());
        let outcomes = Vec::from_iter(events.iter().flat_map(Page::outcomes));
        assert_eq!(outcomes.len() as u64, sealed.summary.stored_events);
        assert_eq!(outcomes.iter().filter(|&&outcome| outcome == 16).count(), sealed.transfers.rows.len());
    }
}
