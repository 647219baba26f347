//! Fetches transfers whose block and amount are known, as they are from the holdings index. It reads the narrow columns of
//! those blocks' pages, then the blocks' numbers, and then the rest of the events that have such an amount.

use super::{fetch::Remote, old::OldEvents};
use crate::events::{AmountSearch, Amounts, Needs, Outline, Page, Unpacked};
use crate::{Damage, ReadError, Reader};
use corvid::{Address, B256, Height, Position, Span, U256, token::Form};
use ledger::Contracts;
use std::collections::BTreeSet;

/// The pages that take each of those steps together. The thread is given up after each such group.
const PAGES_AT_ONCE: usize = 8;
/// With more amounts wanted of a page, unpacking all its references costs less than seeking theirs.
const FEW_AMOUNTS: usize = 12;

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
    /// Its place in an ERC-1155 batch, and otherwise 0.
    pub batch_index: u32,
}

impl Reader<'_> {
    /// Every transfer whose block and amount are among `wanted`, in chain order. An item goes by its ID instead.
    pub async fn transfers_of(self, wanted: BTreeSet<(Height, U256)>) -> Result<Vec<WholeTransfer>, ReadError> {
        if let Some(&(block, _)) = wanted.iter().find(|(block, _)| !self.segment.span().contains(*block)) {
            return Err(self.no_block(block));
        }
        let wanted = Vec::from_iter(wanted.into_iter().map(|(block, amount)| (block, amount.to_be_bytes())));
        let ((mut events, old), contracts) =
            (OldEvents::or_current(self, self.segment.span()).await?, &self.view.contracts);
        events.directory().check_contracts(contracts)?;
        let Some(mut old) = old else { return search(&mut events, &wanted, contracts).await };
        old.retain(|page| !within(&wanted, page).is_empty());
        let mut found = Vec::new();
        while let Some(page) = Box::pin(old.next(&[], PAGES_AT_ONCE)).await? {
            events.head = page;
            found.extend(search(&mut events, &wanted, contracts).await?);
        }
        Ok(found)
    }
}

fn within(wanted: Amounts<'_>, span: Span) -> Amounts<'_> {
    &wanted[wanted.partition_point(|it| it.0 < span.start)..wanted.partition_point(|it| it.0 < span.end)]
}

async fn search(
    events: &mut Remote<'_>,
    wanted: Amounts<'_>,
    contracts: &Contracts,
) -> Result<Vec<WholeTransfer>, ReadError> {
    let pages = events.directory().cuts.iter().map(|cut| within(wanted, cut.span)).enumerate();
    let (pages, mut found) = (Vec::from_iter(pages.filter(|(_, own)| !own.is_empty())), Vec::new());
    for pages in pages.chunks(PAGES_AT_ONCE) {
        events.forget_before(pages[0].0, &Needs::ALL.shared_columns());
        for (page, (_, wanted)) in candidates(events, pages, contracts).await?.iter().zip(pages) {
            pick(wanted, page, &mut found)?;
        }
        tokio::task::yield_now().await;
    }
    Ok(found)
}

/// For each of `pages`, the events that may move a wanted amount.
async fn candidates(
    events: &mut Remote<'_>,
    pages: &[(usize, Amounts<'_>)],
    contracts: &Contracts,
) -> Result<Vec<Page>, ReadError> {
    events.fetch_sparse(&events.ranges(pages.iter().map(|it| it.0), &Needs::ALL.narrow_columns())).await?;
    let (mut searches, mut found, mut ranges) = (Vec::new(), Vec::new(), Vec::new());
    for &(nth, wanted) in pages {
        let read = if wanted.len() <= FEW_AMOUNTS { Outline::read_sparse } else { Outline::read };
        let outline = read(&events.head.page(nth), Needs::ALL)?;
        let search = AmountSearch::new(&events.head.page(nth), &outline, wanted)?;
        ranges.extend_from_slice(search.ranges());
        searches.push((nth, outline, search));
    }
    events.fetch_sparse(&std::mem::take(&mut ranges)).await?;
    for (nth, outline, search) in searches {
        let chunks = events.head.page(nth);
        let numbers = search.finish(&chunks, &outline)?;
        found.push_mut(outline.into_page_of(&chunks, &numbers)?).add_ranges(&chunks, &mut ranges);
    }
    events.fetch_sparse(&ranges).await?;
    for (page, &(nth, _)) in found.iter_mut().zip(pages) {
        page.fill(&events.head.page(nth), contracts)?;
    }
    Ok(found)
}

fn pick(wanted: Amounts<'_>, page: &Page, found: &mut Vec<WholeTransfer>) -> Result<(), Damage> {
    let (numbers, mut room) = (Vec::from_iter(0..page.cut.events), Unpacked::default());
    for (&number, event) in numbers.iter().zip(page.events(&numbers, &mut room)?) {
        let position = page.position(number);
        let mut add = |form, [sender, recipient]: [&[u8; 20]; 2], amount: &[u8; 32], item: Option<&[u8; 32]>, nth| {
            found.extend(wanted.binary_search(&(position.block, *item.unwrap_or(amount))).map(|_| WholeTransfer {
                position,
                tx_hash: event.tx_hash.into(),
                token: event.contract.into(),
                form,
                sender: sender.into(),
                recipient: recipient.into(),
                amount: U256::from_be_bytes(*amount),
                item: item.map(|id| U256::from_be_bytes(*id)),
                batch_index: nth,
            }));
        };
        if let Some(moved) = event.movement() {
            add(moved.form, [moved.sender, moved.recipient], moved.value, None, 0);
        } else if let Some(moved) = event.multi_transfer() {
            for ((id, amount), nth) in moved.ids.iter().zip(moved.amounts).zip(0..) {
                add(Form::MultiToken, [moved.sender, moved.recipient], amount, Some(id), nth);
            }
        }
    }
    Ok(())
}
