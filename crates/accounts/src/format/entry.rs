//! An *entry* has up to three legs of one account in one event. A *list* has entries in order of their blocks.
//!
//! An entry's *body* does not depend on its neighbours, so it is encoded once and then copied. Its head gives every length,
//! and each field is read or written as a whole word, so that few branches depend on the data.

use super::key::array;
use super::kind::{ITEM, Kind, LAYOUTS, Layout, TOKEN, UNUSUAL};
use super::{Malformed, require};
use crate::Leg;
use corvid::{Address, Height, Position, U256, prefetch};
use ledger::Contracts;
use std::hint::select_unpredictable;

/// The bytes from an entry's start that may be touched. So a list is followed by as many of any kind.
pub const WINDOW: usize = 160;
pub type Window = [u8; WINDOW];

/// The blocks that can be stored. The emitters' facts have the same limit.
pub const BLOCK_BITS: u32 = 40;

/// A head has the code of a layout in a byte, that of the gap's length in two bits, and then that of the token's.
const TOKEN_SHIFT: u32 = 10;

/// The bytes of a head whose layout or position is unusual.
const LONG_HEAD: u8 = 13;

/// The bits that a position has in a head. The first flag adds a fourth byte, and the second two more.
mod place {
    const WIDE: u64 = 1 << 12;
    const WIDER: u64 = 1 << 31;

    /// The bits and the head's length, if it fits.
    #[inline(always)]
    pub fn spread(tx: u32, event: u32) -> Option<(u64, u8)> {
        let (tx, event) = (u64::from(tx), u64::from(event));
        let bits = (event & 7) << 13 | (tx & 0x7ff) << 16 | (event & 0x78) << 24;
        if tx >> 11 | event >> 7 != 0 {
            std::hint::cold_path();
            return (tx >> 18 | event >> 16 == 0)
                .then_some((bits | WIDE | WIDER | tx >> 11 << 32 | event >> 7 << 39, 6));
        }
        let is_wide = bits >> 24 != 0;
        Some((bits | (u64::from(is_wide) * WIDE), 3 + u8::from(is_wide)))
    }

    #[inline(always)]
    pub fn head_len(head: u64) -> u8 {
        if head & (WIDE | WIDER) == WIDE | WIDER {
            std::hint::cold_path();
            return 6;
        }
        3 + u8::from(head & WIDE != 0)
    }

    #[inline(always)]
    pub fn gather(head: u64, len: u8) -> [u32; 2] {
        let bits = head & !(u64::MAX << (8 * (len & 7)));
        let [mut tx, mut event] = [bits >> 16 & 0x7ff, bits >> 13 & 7 | bits >> 24 & 0x78];
        if len > 4 {
            std::hint::cold_path();
            [tx, event] = [tx | (bits >> 32 & 0x7f) << 11, event | bits >> 39 << 7];
        }
        [tx as u32, event as u32]
    }
}

/// A gap of this many blocks takes six bytes.
const LONG_GAP: u64 = 1 << 23;

/// How a token is spelt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Token<'a> {
    Listed(u32),
    Unlisted(&'a Address),
}

impl<'a> Token<'a> {
    /// `id` is as [`Contracts::ids_of`] gives it.
    #[inline(always)]
    pub fn new(address: &'a Address, id: u32) -> Self {
        if id == Contracts::UNLISTED { Self::Unlisted(address) } else { Self::Listed(id) }
    }

    /// Asks for its address. The dictionary is larger than the processor's cache, so the caller does other work before it
    /// reads that.
    #[inline(always)]
    pub fn address(self, contracts: &'a Contracts) -> Result<&'a Address, Malformed> {
        match self {
            Self::Listed(id) => contracts.get(id).inspect(|&address| prefetch(address)).ok_or(Malformed),
            Self::Unlisted(address) => Ok(address),
        }
    }

    /// The code of its length.
    #[inline(always)]
    pub fn spelling(self) -> u8 {
        match self {
            Self::Listed(id) => u8::from(id >> 8 != 0) + u8::from(id >> 16 != 0),
            Self::Unlisted(_) => 3,
        }
    }

    #[inline(always)]
    pub fn put(self, out: &mut [u8]) {
        match self {
            Self::Listed(id) => out[..4].copy_from_slice(&id.to_le_bytes()),
            Self::Unlisted(address) => out[..20].copy_from_slice(address.as_slice()),
        }
    }

    #[inline(always)]
    pub fn read(code: u8, bytes: &'a [u8; 20]) -> Self {
        match code & 3 {
            3 => Self::Unlisted(bytes.into()),
            code => Self::Listed(u32::from_le_bytes(array(bytes)) & u32::MAX >> (24 - 8 * code)),
        }
    }

    #[inline(always)]
    pub fn len(code: u8) -> usize {
        (u32::from_le_bytes([1, 2, 3, 20]) >> (8 * (code & 3))) as usize & 31
    }
}

/// Writes the bodies of one event's entries, which share their position and token, and mostly their numbers.
pub struct Draft {
    pub block: Height,
    /// It starts with the body that was last made, but for its code.
    pub window: Window,
    /// Where the numbers start.
    numbers_at: u8,
    /// The lengths of the ID and the amount.
    lens: [u8; 2],
    /// A long head holds the layout itself.
    is_long: bool,
}

impl Draft {
    pub fn new() -> Self {
        Self { block: 0, window: [0; WINDOW], numbers_at: 0, lens: [0; 2], is_long: false }
    }

    /// Begins an event, with no numbers. An undecoded one has no token.
    #[inline(always)]
    pub fn start(&mut self, position: Position, token: Option<Token<'_>>) {
        let spelling = token.map_or(3, Token::spelling);
        let head = u64::from(spelling) << TOKEN_SHIFT;
        let len = match place::spread(position.tx_index, position.event_index) {
            Some((place, len)) => {
                self.window[..8].copy_from_slice(&(head | place).to_le_bytes());
                len
            }
            None => self.put_long_head(spelling, [position.tx_index, position.event_index]),
        };
        token.inspect(|token| token.put(&mut self.window[usize::from(len & 15)..]));
        self.numbers_at = len.wrapping_add(token.map_or(0, |_| Token::len(spelling) as u8));
        (self.block, self.lens, self.is_long) = (position.block, [0; 2], len == LONG_HEAD);
    }

    #[cold]
    fn put_long_head(&mut self, spelling: u8, indexes: [u32; 2]) -> u8 {
        self.window[..2].copy_from_slice(&[UNUSUAL, spelling << (TOKEN_SHIFT - 8)]);
        self.window[5..13].copy_from_slice(indexes.map(u32::to_le_bytes).as_flattened());
        LONG_HEAD
    }

    #[inline(always)]
    pub fn set_numbers(&mut self, id: &U256, amount: &U256) {
        let (at, id_len) = (usize::from(self.numbers_at & 63), byte_len(id));
        self.window[at..][..32].copy_from_slice(id.as_le_slice());
        self.window[at + usize::from(id_len & 63)..][..32].copy_from_slice(amount.as_le_slice());
        self.lens = [id_len, byte_len(amount)];
    }

    #[inline(always)]
    pub fn clear_numbers(&mut self) {
        self.lens = [0; 2];
    }

    /// Makes the body of this kind. Gives its length, and its code, which the caller puts first in its copy: a copy of
    /// what was written a moment ago has to wait.
    #[inline(always)]
    pub fn finish(&mut self, kind: Kind) -> (usize, u8) {
        let layout = Layout { kind, id: self.lens[0], amount: self.lens[1] };
        let mut code = layout.code();
        if code == UNUSUAL || self.is_long {
            self.finish_long(layout);
            code = UNUSUAL;
        }
        (self.numbers_at.wrapping_add(layout.id).wrapping_add(layout.amount).into(), code)
    }

    /// The event's later bodies keep the long head.
    #[cold]
    fn finish_long(&mut self, layout: Layout) {
        if !std::mem::replace(&mut self.is_long, true) {
            let head = u64::from_le_bytes(array(&self.window));
            let len = place::head_len(head);
            self.window.copy_within(usize::from(len)..128, LONG_HEAD.into());
            self.numbers_at += self.put_long_head((head >> TOKEN_SHIFT) as u8 & 3, place::gather(head, len)) - len;
        }
        self.window[2..5].copy_from_slice(&[layout.kind.0, layout.id, layout.amount]);
    }
}

#[inline(always)]
fn byte_len(number: &U256) -> u8 {
    let [a, b, c, d] = *number.as_limbs();
    if c | d != 0 {
        std::hint::cold_path();
        return number.byte_len() as u8;
    }
    16 - ((u128::from(b) << 64 | u128::from(a)).leading_zeros() / 8) as u8
}

/// Where the fields of a body are.
#[derive(Clone, Copy)]
pub struct Fields<'a> {
    window: &'a Window,
    layout: Layout,
    token_at: u8,
    id_at: u8,
}

impl<'a> Fields<'a> {
    #[inline(always)]
    pub fn new(window: &'a Window) -> Result<Self, Malformed> {
        let head = u64::from_le_bytes(array(window));
        let (layout, token_at) = if head as u8 != UNUSUAL {
            (LAYOUTS[usize::from(head as u8)], place::head_len(head))
        } else {
            std::hint::cold_path();
            require(window[3].max(window[4]) <= 32)?;
            (Layout { kind: Kind::checked(window[2])?, id: window[3], amount: window[4] }, LONG_HEAD)
        };
        let token = if layout.kind == Kind::UNDECODED { 0 } else { Token::len((head >> TOKEN_SHIFT) as u8) };
        Ok(Self { window, layout, token_at, id_at: token_at.wrapping_add(token as u8) })
    }

    #[inline(always)]
    fn len(&self) -> usize {
        self.id_at.wrapping_add(self.layout.id).wrapping_add(self.layout.amount).into()
    }

    #[inline(always)]
    pub fn kind(&self) -> Kind {
        self.layout.kind
    }

    /// The code of its layout, or [`UNUSUAL`].
    #[inline(always)]
    pub fn code(&self) -> u8 {
        self.window[0]
    }

    #[inline(always)]
    pub fn token(&self) -> Token<'a> {
        if self.kind() == Kind::UNDECODED {
            return Token::Unlisted(&Address::ZERO);
        }
        let bytes = self.window[usize::from(self.token_at & 127)..].first_chunk().expect("a window is longer");
        Token::read(self.window[1] >> (TOKEN_SHIFT - 8), bytes)
    }

    /// See [`Token::address`].
    #[inline(always)]
    pub fn resolve(self, entry: Entry<'a>, contracts: &'a Contracts) -> Result<Resolved<'a>, Malformed> {
        Ok(Resolved { stamp: entry.stamp, fields: self, token: self.token().address(contracts)? })
    }

    /// The sixteen bytes from its first number's start, and the eight from its amount's.
    #[inline(always)]
    pub fn words(&self) -> ([u64; 2], u64) {
        let word = |at: u8, nth: usize| u64::from_le_bytes(array(&self.window[usize::from(at & 127) + 8 * nth..]));
        ([word(self.id_at, 0), word(self.id_at, 1)], word(self.id_at.wrapping_add(self.layout.id), 0))
    }

    #[inline(always)]
    pub fn id(&self) -> U256 {
        self.number(self.id_at, self.layout.id)
    }

    #[inline(always)]
    pub fn amount(&self) -> U256 {
        self.number(self.id_at.wrapping_add(self.layout.id), self.layout.amount)
    }

    /// That of its token's leg, or zero if it has none.
    #[inline(always)]
    pub fn token_amount(&self) -> U256 {
        let (kind, Layout { id, amount, .. }) = (self.kind(), self.layout);
        let (at, len) = select_unpredictable(kind.has(ITEM), (self.id_at, id), (self.id_at.wrapping_add(id), amount));
        self.number(at, select_unpredictable(kind.has(TOKEN), len, 0))
    }

    #[inline(always)]
    fn number(&self, at: u8, len: u8) -> U256 {
        static MASKS: [[u64; 4]; 64] = {
            let (mut masks, mut len) = ([[0; 4]; 64], 1);
            while len <= 32 {
                masks[len] = masks[len - 1];
                masks[len][(len - 1) / 8] |= 0xff << ((len - 1) % 8 * 8);
                len += 1;
            }
            masks
        };
        let (bytes, mask) = (&self.window[usize::from(at & 127)..], &MASKS[usize::from(len & 63)]);
        let limb = |nth: usize| u64::from_le_bytes(array(&bytes[8 * nth..])) & mask[nth];
        U256::from_limbs([limb(0), limb(1), limb(2), limb(3)])
    }

    #[inline(always)]
    pub fn position(&self, block: Height) -> Position {
        let [tx_index, event_index] = if self.token_at == LONG_HEAD {
            std::hint::cold_path();
            [u32::from_le_bytes(array(&self.window[5..])), u32::from_le_bytes(array(&self.window[9..]))]
        } else {
            place::gather(u64::from_le_bytes(array(self.window)), self.token_at)
        };
        Position { block, tx_index, event_index }
    }
}

/// An entry with the address of its token.
#[derive(Clone, Copy)]
pub struct Resolved<'a> {
    stamp: u64,
    pub fields: Fields<'a>,
    pub token: &'a Address,
}

impl<'a> Resolved<'a> {
    #[inline(always)]
    pub fn entry(&self) -> Entry<'a> {
        Entry { stamp: self.stamp, window: self.fields.window }
    }

    #[inline(always)]
    pub fn each_leg(&self, mut take: impl FnMut(&Leg)) {
        let Self { fields, token: &token, .. } = *self;
        let (position, form) = (fields.position(self.entry().block()), fields.kind().form());
        fields.kind().expand(
            #[inline(always)]
            || fields.id(),
            fields.amount(),
            #[inline(always)]
            |item, role, amount| take(&Leg { position, token, item, form, role, amount }),
        );
    }
}

/// A body somewhere in memory, with its block.
#[derive(Clone, Copy)]
pub struct Entry<'a> {
    /// The block, above the body's length in a byte.
    stamp: u64,
    window: &'a Window,
}

impl<'a> Entry<'a> {
    #[inline(always)]
    pub fn new(block: Height, len: usize, window: &'a Window) -> Self {
        Self { stamp: block << 8 | len as u64, window }
    }

    #[inline(always)]
    pub fn block(self) -> Height {
        self.stamp >> 8
    }

    /// Of its body.
    #[inline(always)]
    pub fn len(self) -> usize {
        (self.stamp & 127) as usize
    }

    #[inline(always)]
    pub fn fields(self) -> Result<Fields<'a>, Malformed> {
        Fields::new(self.window)
    }

    #[inline(always)]
    pub fn prefetch(self) {
        prefetch::<[u8; 32]>(self.window.first_chunk().expect("a window is longer"));
    }

    /// Writes it after an entry of the block `before`, which is no later, and gives its length.
    #[inline(always)]
    pub fn put(self, before: Height, out: &mut Window) -> usize {
        let (len, gap) = (self.len(), self.block().wrapping_sub(before));
        out[..48].copy_from_slice(&self.window[..48]);
        if len > 48 {
            std::hint::cold_path();
            out[48..128].copy_from_slice(&self.window[48..128]);
        }
        let (mut bytes, mut gap_len) = (gap, ((gap << 1 | 1).ilog2() as usize).div_ceil(8));
        out[1] = self.window[1] & !3 | gap_len.min(3) as u8;
        if gap >= LONG_GAP {
            std::hint::cold_path();
            (bytes, gap_len) = ((gap % LONG_GAP) | LONG_GAP | (gap / LONG_GAP) << 24, 6);
        }
        out[len..len + 8].copy_from_slice(&bytes.to_le_bytes());
        len + gap_len
    }
}

/// A list, or what is left of it.
#[derive(Clone, Copy)]
pub struct List<'a> {
    /// It ends a [`WINDOW`] after the list.
    bytes: &'a [u8],
    /// That of the entry before, or any earlier one if there is none.
    pub block: Height,
}

impl<'a> List<'a> {
    /// The first `len` of `bytes`.
    #[inline(always)]
    pub fn new(bytes: &'a [u8], len: u64, block: Height) -> Result<Self, Malformed> {
        Ok(Self { bytes: bytes.get(..(len as usize).wrapping_add(WINDOW)).ok_or(Malformed)?, block })
    }

    #[inline(always)]
    pub fn bytes(&self) -> &'a [u8] {
        &self.bytes[..self.bytes.len() - WINDOW]
    }

    #[inline(always)]
    pub fn next(&mut self) -> Result<Option<(Entry<'a>, Fields<'a>)>, Malformed> {
        if self.bytes.len() <= WINDOW {
            return require(self.bytes.len() == WINDOW).map(|()| None);
        }
        let (entry, fields, len) = read(self.bytes.first_chunk().ok_or(Malformed)?, self.block)?;
        (self.bytes, self.block) =
            (self.bytes.get(len..).filter(|rest| rest.len() >= WINDOW).ok_or(Malformed)?, entry.block());
        Ok(Some((entry, fields)))
    }
}

/// The entry that a window starts with, and its length.
#[inline(always)]
fn read(window: &Window, before: Height) -> Result<(Entry<'_>, Fields<'_>, usize), Malformed> {
    let fields = Fields::new(window)?;
    let (len, mut gap_len) = (fields.len() & 127, usize::from(window[1] & 3));
    let word = u64::from_le_bytes(array(&window[len..]));
    let mut gap = word & !(u64::MAX << (8 * gap_len));
    if gap >= LONG_GAP {
        std::hint::cold_path();
        (gap, gap_len) = (gap % LONG_GAP + (word >> 24 & 0xff_ffff) * LONG_GAP, 6);
    }
    let block = before.wrapping_add(gap);
    require(block >> BLOCK_BITS == 0)?;
    Ok((Entry::new(block, len, window), fields, len + gap_len))
}

/// A list that nothing follows. Its last entries are copied to a spare place.
pub struct BareList<'a> {
    bytes: &'a [u8],
    /// What is left of the list.
    len: usize,
    block: Height,
    spare: Option<&'a mut [u8; 2 * WINDOW]>,
}

impl<'a> BareList<'a> {
    pub fn new(bytes: &'a [u8], block: Height, spare: &'a mut [u8; 2 * WINDOW]) -> Self {
        Self { bytes, len: bytes.len(), block, spare: Some(spare) }
    }

    #[inline(always)]
    pub fn next(&mut self) -> Result<Option<(Entry<'a>, Fields<'a>)>, Malformed> {
        if self.len == 0 {
            return Ok(None);
        }
        if self.bytes.len() < WINDOW {
            let spare = self.spare.take().ok_or(Malformed)?;
            spare[..self.len].copy_from_slice(self.bytes);
            self.bytes = spare;
        }
        let (entry, fields, used) = read(self.bytes.first_chunk().ok_or(Malformed)?, self.block)?;
        (self.bytes, self.len, self.block) =
            (&self.bytes[used..], self.len.checked_sub(used).ok_or(Malformed)?, entry.block());
        Ok(Some((entry, fields)))
    }
}

/// Gives each entry that comes `next`, having resolved it a batch earlier.
#[inline(always)]
pub fn each_resolved<'a>(
    contracts: &'a Contracts,
    mut next: impl FnMut() -> Result<Option<(Entry<'a>, Fields<'a>)>, Malformed>,
    mut take: impl FnMut(&Resolved<'a>) -> Result<(), Malformed>,
) -> Result<(), Malformed> {
    let mut batch = [const { None }; 64];
    loop {
        let mut len = 0;
        while len < batch.len()
            && let Some((entry, fields)) = next()?
        {
            (batch[len], len) = (Some(fields.resolve(entry, contracts)?), len + 1);
        }
        for resolved in batch[..len].iter().flatten() {
            take(resolved)?;
        }
        if len < batch.len() {
            return Ok(());
        }
    }
}

/// Entries that are spread over much memory, each of which is asked for some time before it is given.
#[inline(always)]
pub fn prefetching<'a>(entries: &[Entry<'a>]) -> impl Iterator<Item = Entry<'a>> {
    entries.iter().enumerate().map(|(nth, &entry)| {
        entries.get(nth + corvid::PREFETCH_DISTANCE).inspect(|later| later.prefetch());
        entry
    })
}

/// Bytes that are written a window at a time.
#[derive(Default)]
pub struct Buffer {
    /// What lies beyond `len` is of no meaning.
    bytes: Vec<u8>,
    len: usize,
}

impl Buffer {
    /// How far ahead of what is written the bytes are cleared. So they are still in the cache when their turn comes.
    const STEP: usize = 8 << 10;

    pub fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes + WINDOW), len: 0 }
    }

    /// It starts with some padding, after which a disk can take the bytes from where they are.
    pub fn aligned(bytes: usize) -> Self {
        let (bytes, len) = store::block_buffer(bytes + WINDOW);
        Self { bytes, len }
    }

    #[inline(always)]
    pub fn clear(&mut self) {
        self.len = 0;
    }

    /// All that has been written, as a list whose entries count from `block`.
    #[inline(always)]
    pub fn as_list(&mut self, block: Height) -> Result<List<'_>, Malformed> {
        self.put(|_| 0);
        List::new(&self.bytes, self.len as u64, block)
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.len
    }

    /// `write` gives the number of bytes that count.
    #[inline(always)]
    pub fn put(&mut self, write: impl FnOnce(&mut Window) -> usize) {
        if self.bytes.len() < self.len.wrapping_add(WINDOW) {
            self.grow();
        }
        self.len = self.len.wrapping_add(write(self.bytes[self.len..].first_chunk_mut().expect("it has grown")));
    }

    #[cold]
    fn grow(&mut self) {
        self.bytes.reserve(self.len + WINDOW - self.bytes.len());
        self.bytes.resize(self.bytes.capacity().min(self.len + Self::STEP), 0);
    }

    /// Most are short, and take one copy of a fixed length.
    #[inline(always)]
    pub fn put_list(&mut self, list: List<'_>) {
        match (list.bytes().len(), list.bytes.first_chunk::<128>()) {
            (len @ ..=128, Some(bytes)) => self.put(|out| {
                out[..128].copy_from_slice(bytes);
                len
            }),
            _ => self.extend(list.bytes()),
        }
    }

    pub fn extend(&mut self, bytes: &[u8]) {
        let (over, beyond) = bytes.split_at(bytes.len().min(self.bytes.len() - self.len));
        self.bytes[self.len..][..over.len()].copy_from_slice(over);
        self.bytes.extend_from_slice(beyond);
        self.len += bytes.len();
    }

    #[inline]
    pub fn insert(&mut self, at: usize, bytes: &[u8]) {
        let len = self.len + bytes.len();
        if self.bytes.len() < len {
            self.bytes.resize(len, 0);
        }
        self.bytes.copy_within(at..self.len, at + bytes.len());
        self.bytes[at..at + bytes.len()].copy_from_slice(bytes);
        self.len = len;
    }

    pub fn as_slice(&self) -> &[u8] {
        &self.bytes[..self.len]
    }

    pub fn into_vec(mut self) -> Vec<u8> {
        self.bytes.truncate(self.len);
        self.bytes
    }
}
