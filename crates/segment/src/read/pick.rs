//! Fetches transfers whose block and amount are known, as they are from the holdings index. It reads only the pages of
//! those blocks, and unpacks only those blocks.

use super::search::{Picked, Query, Search};
use crate::events::{Needs, Unpacked};
use crate::{Damage, ReadError, Reader};
use corvid::{Address, B256, Height, Position, Span, U256, token::Form};
use std::collections::BTreeSet;
use std::sync::Arc;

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
    /// Of an ERC-1155 event, which gives one transfer for each item that it moves.
    pub item: Option<U256>,
}

type Amounts = BTreeSet<(Height, U256)>;

impl Reader<'_> {
    /// Every transfer whose block and amount are among `wanted`, in chain order. An item goes by its ID instead.
    pub async fn transfers_of(self, wanted: BTreeSet<(Height, U256)>) -> Result<Vec<WholeTransfer>, ReadError> {
        if let Some(&(block, _)) = wanted.iter().find(|(block, _)| !self.segment.span().contains(*block)) {
            return Err(self.no_block(block));
        }
        let Some((first, last)) = wanted.first().zip(wanted.last()) else { return Ok(Vec::new()) };
        let span = Span::new(first.0, last.0 + 1);
        let query = Query { span, keep: None, needs: Needs::ALL, sieves: Vec::new(), is_limited: false };
        let mut search = Search::start(self, query).await?;
        search.retain(|page| within(&wanted, page).next().is_some());
        let wanted = Arc::new(wanted);
        search.fold(Vec::new(), |_| false, move |found, picked| pick(&wanted, picked, found)).await
    }
}

/// The wanted blocks in `span`, some perhaps twice.
fn within(wanted: &Amounts, span: Span) -> impl Iterator<Item = Height> {
    wanted.range((span.start, U256::ZERO)..(span.end, U256::ZERO)).map(|&(block, _)| block)
}

fn pick(wanted: &Amounts, Picked { page, .. }: Picked<'_>, found: &mut Vec<WholeTransfer>) -> Result<(), Damage> {
    let mut room = Unpacked::default();
    for block in within(wanted, page.cut.span).collect::<BTreeSet<_>>() {
        let numbers = Vec::from_iter(page.events_in(Span::single(block)));
        for event in page.events(&numbers, &mut room)? {
            let mut add = |form, [sender, recipient]: [&[u8; 20]; 2], amount: &[u8; 32], item: Option<&[u8; 32]>| {
                let (amount, item) = (U256::from_be_bytes(*amount), item.map(|id| U256::from_be_bytes(*id)));
                found.extend(wanted.contains(&(block, item.unwrap_or(amount))).then(|| WholeTransfer {
                    position: Position { block, tx_index: event.tx_index, event_index: event.event_index },
                    tx_hash: event.tx_hash.into(),
                    token: event.contract.into(),
                    form,
                    sender: sender.into(),
                    recipient: recipient.into(),
                    amount,
                    item,
                }));
            };
            if let Some(moved) = event.movement() {
                add(moved.form, [moved.sender, moved.recipient], moved.value, None);
            } else if let Some(moved) = event.multi_transfer() {
                for (id, amount) in moved.ids.iter().zip(moved.amounts) {
                    add(Form::MultiToken, [moved.sender, moved.recipient], amount, Some(id));
                }
            }
        }
    }
    Ok(())
}
