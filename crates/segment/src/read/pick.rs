//! Fetches transfers whose block and amount are known, as they are from the holdings index.
//!
//! A search by wallet reads much of the address dictionary, and the addresses of every page. This reads only the pages
//! of those blocks, and only the dictionary pieces that the matching transfers use.

use super::fetch::Remote;
use super::search::STEP_PAGES;
use crate::events::{Index, Needs, Shapes, Unpacked, Unpacker, UsedPieces, is_address};
use crate::pages::{Content, File};
use crate::{Damage, ReadError, Reader};
use corvid::{Address, B256, Height, Position, Span, U256, body::Event, token::Form};
use std::collections::BTreeSet;
use std::sync::Arc;
use store::blocking;

/// An event that moves a balance under some rule, with all its fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WholeTransfer {
    pub position: Position,
    pub tx_hash: B256,
    pub token: Address,
    pub form: Form,
    pub sender: Address,
    pub recipient: Address,
    pub amount: U256,
}

struct Picker {
    shapes: Shapes,
    wanted: BTreeSet<(Height, U256)>,
}

impl Reader<'_> {
    /// Every transfer whose block and amount are among `wanted`, in chain order.
    pub async fn transfers_of(self, wanted: BTreeSet<(Height, U256)>) -> Result<Vec<WholeTransfer>, ReadError> {
        let events = Remote::open(self, self.segment.events, Content::Events).await?;
        let page_of = |&(block, _): &_| events.directory().page_of(block).ok_or_else(|| self.no_block(block));
        let mut pages: Vec<_> = wanted.iter().map(page_of).collect::<Result<_, _>>()?;
        pages.dedup();
        let (shapes, mut dictionaries) = events.shapes().await?;
        let picker = Arc::new(Picker { shapes, wanted });
        let (mut transfers, columns) = (Vec::new(), Needs::ALL.columns());
        for step in pages.chunks(STEP_PAGES).map(<[usize]>::to_vec) {
            let file = events.pages(step.iter().copied(), &columns).await?;
            let (this, values) = (picker.clone(), file.clone());
            let (picked, used) = blocking(move || this.pick(&values, &step)).await?;
            events.used_pieces(&mut dictionaries, used).await?;
            let (this, dictionaries) = (picker.clone(), dictionaries.clone());
            transfers.extend(blocking(move || this.unpack(&file, &dictionaries, &picked)).await?);
        }
        Ok(transfers)
    }
}

/// A page, with the numbers of its events that may be wanted.
type Picked = (Index, Vec<u32>);

impl Picker {
    /// The events whose data is a wanted amount.
    fn pick(&self, file: &File, pages: &[usize]) -> Result<(Vec<Picked>, UsedPieces), Damage> {
        let (mut picked, mut used, mut room) = (Vec::new(), UsedPieces::none(file)?, Unpacked::default());
        for &page in pages {
            let (span, mut numbers) = (file.directory.pages[page].cut.span, Vec::new());
            let index =
                Index::read(file, &self.shapes, page, Needs { positions: true, numbers: true, ..Needs::default() })?;
            let unpacker = Unpacker::new(file, file, &self.shapes, &index)?;
            let wanted = self.wanted.range((span.start, U256::ZERO)..(span.end, U256::ZERO));
            for same in wanted.collect::<Vec<_>>().chunk_by(|a, b| a.0 == b.0) {
                let all = index.events_in(Span::single(same[0].0));
                let amounts: BTreeSet<_> = same.iter().map(|wanted| without_addresses(wanted.1)).collect();
                let events = all.clone().zip(unpacker.events(all, &mut room)?);
                numbers.extend(
                    events
                        .filter(|(_, event)| amount(event).is_some_and(|amount| amounts.contains(&amount)))
                        .map(|(number, _)| number),
                );
            }
            let index = Index::read(file, &self.shapes, page, Needs::ALL)?;
            used.add(&index, &self.shapes, &numbers);
            picked.push((index, numbers));
        }
        Ok((picked, used))
    }

    fn unpack(&self, file: &File, dictionaries: &File, picked: &[Picked]) -> Result<Vec<WholeTransfer>, Damage> {
        let (mut transfers, mut room) = (Vec::new(), Unpacked::default());
        for (index, numbers) in picked {
            let unpacker = Unpacker::new(file, dictionaries, &self.shapes, index)?;
            let events = numbers.iter().zip(unpacker.events(numbers.iter().copied(), &mut room)?);
            transfers.extend(events.filter_map(|(&number, event)| self.transfer(index.position(number), &event)));
        }
        Ok(transfers)
    }

    fn transfer(&self, position: Position, event: &Event<'_>) -> Option<WholeTransfer> {
        let (moved, amount) = (event.movement()?, amount(event)?);
        self.wanted.contains(&(position.block, amount)).then(|| WholeTransfer {
            position,
            tx_hash: event.tx_hash.into(),
            token: event.contract.into(),
            form: moved.form,
            sender: moved.sender.into(),
            recipient: moved.recipient.into(),
            amount,
        })
    }
}

fn amount(event: &Event<'_>) -> Option<U256> {
    event.movement().map(|moved| U256::from_be_bytes(*moved.value))
}

/// How a transfer's amount reads before addresses are unpacked. One that looks like an address is stored as one.
fn without_addresses(amount: U256) -> U256 {
    if is_address(3, 2, &amount.to_be_bytes()) { U256::ZERO } else { amount }
}
