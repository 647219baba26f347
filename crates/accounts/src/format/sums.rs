//! A lane's saved sums. Each has all entries from the lane's start to some mark.

use super::entry::{Buffer, Entry, Token};
use super::kind::{ITEM, Kind, NAMED, TOKEN};
use super::{Malformed, require, take, take_array};
use crate::{Amount, Role, Total};
use corvid::{Address, U256, varint};
use foldhash::fast::RandomState;
use indexmap::{IndexMap, IndexSet, map};
use ledger::Contracts;

/// The totals of each role for the legs without an item, and the net amounts of items.
/// The second are saved only beside the first.
pub const LEVELS: usize = 2;
pub const TOKENS: usize = 0;
pub const ITEMS: usize = 1;

/// Sums are saved after this many entries, or after this many for each of their rows if that is more.
/// At a lane's end, half as many will do.
const LEAST_ENTRIES: u64 = 2048;
const ENTRIES_PER_ROW: u64 = 4;

/// A shorter lane is not summed.
const LEAST_BYTES: usize = 4 * LEAST_ENTRIES as usize;

/// A lane that holds more items than this saves no further sums of them. It bounds the writer's memory.
const MOST_ITEMS: usize = 1 << 18;

/// In a row's second byte, above the length of its amount.
const NEGATIVE: u8 = 1 << 7;

#[derive(Clone, Copy, Default, PartialEq)]
struct Sum {
    amount: Amount,
    count: i64,
}

/// A token's number above a kind. Those without an ID are numbered from [`Contracts::MAX_LEN`] on.
type Subject = u64;

/// The running sums of the lane that is being written. Their order depends only on its entries, and so do the bytes.
#[derive(Default)]
pub struct Sums<'a> {
    tokens: IndexMap<Subject, Sum, RandomState>,
    items: IndexMap<(Subject, U256), Sum, RandomState>,
    unlisted: IndexSet<&'a Address, RandomState>,
    /// For each level that is still kept, the entries that it was last saved with.
    saved_at: [Option<u64>; LEVELS],
}

impl<'a> Sums<'a> {
    /// Begins a lane of about so many bytes.
    pub fn start(&mut self, bytes: usize) {
        self.tokens.clear();
        self.items.clear();
        self.unlisted.clear();
        self.saved_at = [(bytes >= LEAST_BYTES).then_some(0); LEVELS];
    }

    #[inline(always)]
    pub fn add(&mut self, entry: Entry<'a>) -> Result<(), Malformed> {
        if self.saved_at[TOKENS].is_none() {
            return Ok(());
        }
        let fields = entry.fields()?;
        let kind = fields.kind();
        let token = match fields.token() {
            Token::Listed(id) => u64::from(id) << 8,
            Token::Unlisted(address) => {
                (u64::from(Contracts::MAX_LEN) + self.unlisted.insert_full(address).0 as u64) << 8
            }
        };
        if kind.has(TOKEN | NAMED) {
            let sum = self.tokens.entry(token | u64::from(kind.0 & !ITEM)).or_default();
            *sum = Sum { amount: sum.amount + fields.token_amount().into(), count: sum.count + 1 };
        }
        if kind.has(ITEM) && self.saved_at[ITEMS].is_some() {
            self.add_item(token, kind, fields.id(), fields.amount().into());
        }
        Ok(())
    }

    fn add_item(&mut self, token: Subject, kind: Kind, id: U256, amount: Amount) {
        let (role, amount, count) = net(kind.role(), amount, 1);
        match self.items.entry((token | u64::from(Kind::new(kind.form(), role, ITEM).0), id)) {
            map::Entry::Vacant(place) => _ = place.insert(Sum { amount, count }),
            map::Entry::Occupied(mut place) => {
                let sum = place.get_mut();
                *sum = Sum { amount: sum.amount + amount, count: sum.count + count };
                if sum.count == 0 && sum.amount.is_zero() {
                    place.swap_remove();
                }
            }
        }
    }

    /// Writes the levels that are due after so many `entries`, and gives the bytes of each.
    pub fn save(&mut self, entries: u64, is_last: bool, out: &mut Buffer) -> [Option<u64>; LEVELS] {
        if self.items.len() > MOST_ITEMS {
            (self.items, self.saved_at[ITEMS]) = Default::default();
        }
        let is_due = |level: usize, rows: usize| {
            let needed = LEAST_ENTRIES.max(ENTRIES_PER_ROW * rows as u64) >> u32::from(is_last);
            self.saved_at[level].is_some_and(|saved_at| entries - saved_at >= needed)
        };
        let has_items = is_due(ITEMS, self.tokens.len() + self.items.len());
        let has_tokens = has_items || is_due(TOKENS, self.tokens.len());
        let tokens = self.tokens.iter().map(|(&subject, sum)| (subject, &U256::ZERO, sum));
        let items = self.items.iter().map(|((subject, id), sum)| (*subject, id, sum));
        let lens = [has_tokens.then(|| self.put_rows(tokens, out)), has_items.then(|| self.put_rows(items, out))];
        for (saved_at, len) in self.saved_at.iter_mut().zip(lens) {
            *saved_at = len.map(|_| entries).or(*saved_at);
        }
        lens
    }

    /// Gives their bytes.
    fn put_rows<'r>(&self, rows: impl Iterator<Item = (Subject, &'r U256, &'r Sum)>, out: &mut Buffer) -> u64 {
        let start = out.len();
        for (subject, id, &Sum { amount, count }) in rows {
            let token = match (subject >> 8).checked_sub(Contracts::MAX_LEN.into()) {
                Some(nth) => Token::Unlisted(self.unlisted[nth as usize]),
                None => Token::Listed((subject >> 8) as u32),
            };
            let ((magnitude, len), id_len) = (amount.magnitude(), id.byte_len());
            let sign = if amount.is_negative() { NEGATIVE } else { 0 };
            out.put(|out| {
                out[..3].copy_from_slice(&[subject as u8, len as u8 | sign, (id_len as u8) << 2 | token.spelling()]);
                token.put(&mut out[3..]);
                let at = 3 + Token::len(token.spelling());
                out[at..at + 32].copy_from_slice(id.as_le_slice());
                out[at + id_len..][..magnitude.len()].copy_from_slice(&magnitude);
                let (mut at, mut rest) = (at + id_len + len, (count << 1 ^ count >> 63) as u64);
                while rest >= 0x80 {
                    (out[at], at, rest) = (rest as u8 | 0x80, at + 1, rest >> 7);
                }
                out[at] = rest as u8;
                at + 1
            });
        }
        (out.len() - start) as u64
    }
}

/// Takes what was sent off what was received.
#[inline(always)]
pub fn net(role: Role, amount: Amount, count: i64) -> (Role, Amount, i64) {
    if role == Role::Sent { (Role::Received, -amount, -count) } else { (role, amount, count) }
}

/// Gives the totals of saved sums, for the tokens that may be wanted.
#[inline(always)]
pub fn each_total(
    mut bytes: &[u8],
    contracts: &Contracts,
    may_want: impl Fn(Token<'_>) -> bool,
    mut give: impl FnMut(Total),
) -> Result<(), Malformed> {
    let bytes = &mut bytes;
    while !bytes.is_empty() {
        let [kind, signed_len, lens] = take_array(bytes)?;
        let (kind, len) = (Kind::checked(kind)?, usize::from(signed_len & !NEGATIVE));
        let mut padded = [0; 20];
        let spelt = bytes.first_chunk().unwrap_or_else(|| {
            padded[..bytes.len()].copy_from_slice(bytes);
            &padded
        });
        let token = Token::read(lens, spelt);
        take(bytes, Token::len(lens))?;
        let id = take(bytes, usize::from(lens >> 2))?;
        let item = kind.has(ITEM).then(|| U256::try_from_le_slice(id).ok_or(Malformed)).transpose()?;
        let amount = Amount::from_magnitude(bytes, len, signed_len & NEGATIVE != 0).ok_or(Malformed)?;
        take(bytes, len)?;
        let count: u64 = varint::take(bytes).ok_or(Malformed)?;
        // No lane has 2^48 entries, so many of these can be added up.
        require(len <= 38 && count >> 48 == 0)?;
        if !may_want(token) {
            continue;
        }
        let (token, form, count) =
            (*token.address(contracts)?, kind.form(), (count >> 1) as i64 ^ -((count & 1) as i64));
        if kind.has(TOKEN | ITEM) {
            give(Total { token, item, form, role: kind.role(), amount, count });
        }
        if kind.has(NAMED) {
            give(Total { token, item: None, form, role: Role::Named, amount: Amount::ZERO, count });
        }
    }
    Ok(())
}
