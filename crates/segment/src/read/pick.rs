//! Fetches the transfers that an index has led to. It reads the narrow columns of their pages, and then just their values.
//!
//! The index by account gives a transfer's position. Funds' stored sums give only its block and amount, which is then
//! sought among the block's numbers.

use super::{fetch::Remote, old::OldEvents};
use crate::events::{AmountSearch, Amounts, Needs, Outline, Page, Unpacked};
use crate::{Damage, ReadError, Reader};
use corvid::{Address, B256, Height, Position, Span, U256, token::Form};
use ledger::Contracts;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The pages that take each of those steps together. The thread is given up after each such group.
const PAGES_AT_ONCE: usize = 8;
/// With more rows wanted of a page, unpacking all its references costs less than seeking theirs.
const FEW_ROWS: usize = 12;

/// What a [`Known`] transfer lacks.
const HASH_AND_PARTIES: Needs =
    Needs { contract: false, shape: false, numbers: false, only_transfers: true, ..Needs::ALL };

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

/// An event that moves a balance.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Placed {
    pub position: Position,
    pub known: Option<Known>,
}

/// What need not be read of an ERC-20 transfer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Known {
    pub token: Address,
    pub amount: U256,
    /// Its sender and its recipient.
    pub parties: [Option<Address>; 2],
}

/// In chain order.
#[derive(Clone, Copy)]
enum Sought<'a> {
    Amounts(Amounts<'a>),
    Placed(&'a [Placed]),
}

impl Sought<'_> {
    fn within(self, span: Span) -> Self {
        fn cut<T>(all: &[T], span: Span, block: fn(&T) -> Height) -> &[T] {
            &all[all.partition_point(|it| block(it) < span.start)..all.partition_point(|it| block(it) < span.end)]
        }
        match self {
            Self::Amounts(all) => Self::Amounts(cut(all, span, |it| it.0)),
            Self::Placed(all) => Self::Placed(cut(all, span, |it| it.position.block)),
        }
    }

    fn len(self) -> usize {
        match self {
            Self::Amounts(all) => all.len(),
            Self::Placed(all) => all.len(),
        }
    }

    fn needs(self) -> Needs {
        let is_known = matches!(self, Self::Placed(all) if all.iter().all(|it| it.known.is_some()));
        if is_known { HASH_AND_PARTIES } else { Needs::ALL }
    }
}

impl Reader<'_> {
    /// Every transfer whose block and amount are among `wanted`, in chain order. An item goes by its ID instead.
    pub async fn transfers_of(self, wanted: BTreeSet<(Height, U256)>) -> Result<Vec<WholeTransfer>, ReadError> {
        let wanted = Vec::from_iter(wanted.into_iter().map(|(block, amount)| (block, amount.to_be_bytes())));
        self.pick(Sought::Amounts(&wanted)).await
    }

    /// The transfers of some events, whose positions must rise.
    pub async fn transfers_at(self, events: &[Placed]) -> Result<Vec<WholeTransfer>, ReadError> {
        self.pick(Sought::Placed(events)).await
    }

    async fn pick(self, sought: Sought<'_>) -> Result<Vec<WholeTransfer>, ReadError> {
        let (span, contracts) = (self.segment.span(), &self.view.contracts);
        if sought.within(span).len() != sought.len() {
            return Err(ReadError::Invalid(format!("a transfer is not in {span}")));
        }
        let (mut events, old) = OldEvents::or_current(self, span).await?;
        events.directory().check_contracts(contracts)?;
        let mut found = Vec::with_capacity(sought.len());
        let Some(mut old) = old else {
            return search(&mut events, sought, contracts, &mut found).await.map(|()| found);
        };
        old.retain(|page| sought.within(page).len() > 0);
        while let Some(page) = Box::pin(old.next(&[], PAGES_AT_ONCE)).await? {
            events.head = page;
            search(&mut events, sought, contracts, &mut found).await?;
        }
        Ok(found)
    }
}

async fn search(
    events: &mut Remote<'_>,
    sought: Sought<'_>,
    contracts: &Contracts,
    found: &mut Vec<WholeTransfer>,
) -> Result<(), ReadError> {
    let pages = events.directory().cuts.iter().map(|cut| sought.within(cut.span)).enumerate();
    let pages = Vec::from_iter(pages.filter(|(_, own)| own.len() > 0));
    for (nth, pages) in pages.chunks(PAGES_AT_ONCE).enumerate() {
        if nth > 0 {
            events.forget_before(pages[0].0, &Needs::ALL.shared_columns());
            tokio::task::yield_now().await;
        }
        for (page, &(_, sought)) in candidates(events, pages, contracts).await?.iter().zip(pages) {
            match sought {
                Sought::Placed(placed) if sought.needs().only_transfers => complete(placed, page, found),
                _ => pick(sought, page, found)?,
            }
        }
    }
    Ok(())
}

/// How a page's wanted events are told from the others.
enum Choice<'a> {
    Numbers(Vec<u32>),
    Search(AmountSearch<'a>),
}

/// For each of `pages`, at least the events that are sought.
async fn candidates(
    events: &mut Remote<'_>,
    pages: &[(usize, Sought<'_>)],
    contracts: &Contracts,
) -> Result<Vec<Page>, ReadError> {
    let narrow = |&(nth, sought): &(_, Sought<'_>)| events.ranges([nth].into_iter(), &sought.needs().narrow_columns());
    let narrow = Vec::from_iter(pages.iter().flat_map(narrow));
    events.fetch_sparse(&narrow).await?;
    let (mut choices, mut found, mut ranges) = (Vec::new(), Vec::new(), Vec::new());
    for &(nth, sought) in pages {
        let read = if sought.len() <= FEW_ROWS { Outline::read_sparse } else { Outline::read };
        let outline = read(&events.head.page(nth), sought.needs())?;
        let choice = match sought {
            Sought::Amounts(wanted) => {
                let search = AmountSearch::new(&events.head.page(nth), &outline, wanted)?;
                ranges.extend_from_slice(search.ranges());
                Choice::Search(search)
            }
            Sought::Placed(placed) => {
                let numbers = placed.iter().map(|it| outline.number_at(it.position).ok_or_else(|| disagree(it)));
                Choice::Numbers(numbers.collect::<Result<_, _>>()?)
            }
        };
        choices.push((outline, choice));
    }
    events.fetch_sparse(&std::mem::take(&mut ranges)).await?;
    for ((outline, choice), &(nth, sought)) in choices.into_iter().zip(pages) {
        let chunks = events.head.page(nth);
        let numbers = match choice {
            Choice::Numbers(numbers) => numbers,
            Choice::Search(search) => search.finish(&chunks, &outline)?,
        };
        let page = found.push_mut(outline.into_page_of(&chunks, &numbers)?);
        if let (Sought::Placed(placed), true) = (sought, sought.needs().only_transfers) {
            presume_parties(placed, page)?;
        }
        page.add_ranges(&chunks, &mut ranges);
    }
    events.fetch_sparse(&ranges).await?;
    for (page, &(nth, _)) in found.iter_mut().zip(pages) {
        page.fill(&events.head.page(nth), contracts)?;
    }
    Ok(found)
}

fn disagree(&Placed { position: Position { block, tx_index, event_index }, .. }: &Placed) -> ReadError {
    ReadError::Invalid(format!(
        "the index and the events disagree on event {event_index} of transaction {tx_index} in block {block}"
    ))
}

/// Each party's cell would take a read of its own.
fn presume_parties(placed: &[Placed], page: &mut Page) -> Result<(), ReadError> {
    for (number, it) in (0..).zip(placed) {
        let mut parties = (page.start(number).0..).zip(it.known.iter().flat_map(|known| known.parties));
        if !parties.all(|(nth, party)| party.is_none_or(|party| page.addresses.presume(nth, &party.0.0))) {
            return Err(disagree(it));
        }
    }
    Ok(())
}

/// `page` has an event for each of `placed`, which are all known.
fn complete(placed: &[Placed], page: &Page, found: &mut Vec<WholeTransfer>) {
    found.extend((0..).zip(placed).filter_map(|(number, &Placed { position, known })| {
        let Known { token, amount, parties } = known?;
        let party =
            |side: usize| parties[side].unwrap_or_else(|| page.addresses.get(page.start(number).0 + side).into());
        Some(WholeTransfer {
            position,
            tx_hash: page.tx_hashes[page.tx_of[number as usize] as usize].into(),
            token,
            form: Form::Transfer,
            sender: party(0),
            recipient: party(1),
            amount,
            item: None,
            batch_index: 0,
        })
    }));
}

fn pick(sought: Sought<'_>, page: &Page, found: &mut Vec<WholeTransfer>) -> Result<(), Damage> {
    let (numbers, mut room) = (Vec::from_iter(0..page.cut.events), Unpacked::default());
    for (&number, event) in numbers.iter().zip(page.events(&numbers, &mut room)?) {
        let position = page.position(number);
        let mut add = |form, [sender, recipient]: [&[u8; 20]; 2], amount: &[u8; 32], item: Option<&[u8; 32]>, nth| {
            let is_wanted = match sought {
                Sought::Amounts(wanted) => wanted.binary_search(&(position.block, *item.unwrap_or(amount))).is_ok(),
                Sought::Placed(_) => true,
            };
            found.extend(is_wanted.then(|| WholeTransfer {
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
