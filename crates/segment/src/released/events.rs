//! The events files of earlier releases, whose blocks are put together and written again.

use super::{Row, each_row};
use crate::Damage;
use crate::events::EventsWriter;
use crate::pages::Scope;
use arrow::datatypes::Int64Type;
use bytes::Bytes;
use corvid::word::{self, WORD};
use corvid::{Address, Height, body};

pub fn convert(file: &Bytes, scope: Scope) -> Result<Bytes, Damage> {
    let mut writer = EventsWriter::new(scope.events as usize, None);
    each_row(file, |row| row.copy_blocks(&mut writer))?;
    writer.close_page(true);
    writer.file.finish(scope)
}

impl Row<'_> {
    /// Its first block, and the counts of each. Format 1 has them only up to the last emitting transaction.
    fn counts(&self) -> Option<(Height, Vec<Vec<u32>>)> {
        let mut events = self.numbers("tx_events")?;
        if let Some(first) = self.first_block() {
            let blocks = self.numbers("tx_count")?.map(|count| events.by_ref().take(count as usize).collect());
            return Some((first, blocks.collect()));
        }
        let mut counts = Vec::new();
        for (index, count) in self.numbers("tx_index")?.zip(events) {
            counts.resize(index as usize, 0);
            counts.push(count);
        }
        Some((self.number::<Int64Type>("block")? as u64, vec![counts]))
    }

    pub fn copy_blocks(&self, writer: &mut EventsWriter) -> Option<()> {
        let ((first, blocks), mut hashes, mut put_event) = (self.counts()?, self.strings("tx_hash")?, self.events()?);
        let mut out = Vec::new();
        for (height, counts) in (first..=Height::MAX).zip(blocks) {
            out.clear();
            for (index, &count) in (0..).zip(&counts).filter(|&(_, &count)| count > 0) {
                body::put_transaction(&mut out, index, count, hashes.next()?);
                (0..count).try_for_each(|event_index| put_event(event_index, &mut out))?;
            }
            writer.push(height, &counts, &out)?;
            writer.close_page(false);
        }
        Some(())
    }

    /// What appends the row's next event to a body.
    fn events(&self) -> Option<impl FnMut(u32, &mut Vec<u8>) -> Option<()>> {
        let (mut contracts, mut addresses) = (self.strings::<20>("contract")?, self.strings::<20>("address")?);
        let (mut shapes, mut forms) = (self.strings::<41>("shape")?, self.numbers("word_form")?);
        let mut bytes = self.word_bytes()?;
        Some(move |event_index, out: &mut Vec<u8>| {
            let shape = shapes.next()?;
            let [data_len, mask] = [33, 37].map(|at| u32::from_le_bytes(std::array::from_fn(|nth| shape[at + nth])));
            body::put_event_head(out, event_index, contracts.next()?, shape[WORD], data_len);
            let end = out.len() + usize::from(shape[WORD]) * WORD + data_len as usize;
            out.extend_from_slice(&shape[..usize::from(shape[WORD]).min(1) * WORD]);
            for slot in 0..(end - out.len()).div_ceil(WORD) {
                if slot < 32 && mask >> slot & 1 == 1 {
                    out.extend_from_slice(&Address::from(addresses.next()?).into_word().0);
                } else {
                    let form = forms.next()? as u8;
                    out.extend_from_slice(&word::restore(form, bytes));
                    bytes = bytes.get(word::length(form)..)?;
                }
            }
            out.truncate(end);
            Some(())
        })
    }
}
