//! An *entry* has up to three legs of one account in one event. A *list* has entries in order of their blocks.
//!
//! An entry's *body* does not depend on its neighbours, so it is encoded once and then copied. Its head gives every length,
//! and each field is read or written as a whole word, so that few branches depend on the data.

use super::key::array;
use super::kind::{Kind, LAYOUTS, Layout, UNUSUAL};
use super::{Malformed, require};
use crate::Leg;
use corvid::{Address, Height, Position, U256, prefetch};
use ledger::Contracts;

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

    /// `None` if it does not fit.
    #[inline(always)]
    pub fn spread(tx: u32, event: u32) -> Option<u64> {
        let (tx, event) = (u64::from(tx), u64::from(event));
        let bits = (tx & 0xff) << 13 | (event & 0x7f) << 21 | (tx >> 8 & 7) << 28 | tx >> 11 << 32 | event >> 7 << 39;
        let flags = (u64::from(bits >> 24 != 0) * WIDE) | (u64::from(bits >> 32 != 0) * WIDER);
        (tx >> 18 | event >> 16 == 0).then_some(bits | flags)
    }

    #[inline(always)]
    pub fn head_len(head: u64) -> u8 {
        let is_wide = u8::from(head & WIDE != 0);
        3 + is_wide + 2 * (is_wide & u8::from(head & WIDER != 0))
    }

    #[inline(always)]
    pub fn gather(head: u64, len: u8) -> [u32; 2] {
        let bits = head & !(u64::MAX << (8 * (len & 7)));
        [bits >> 13 & 0xff | (bits >> 28 & 7) << 8 | (bits >> 32 & 0x7f) << 11, bits >> 21 & 0x7f | bits >> 39 << 7]
            .map(|it| it as u32)
    }
}

/// A gap of this many blocks takes six bytes.
const LONG_GAP: u64 = 1 << 23;

/// How a token is spelt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Token {
    Listed(u32),
    Unlisted(Address),
}

impl std::hash::Hash for Token {
    #[inline(always)]
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        match self {
            Self::Listed(id) => id.hash(hasher),
            Self::Unlisted(address) => super::key::words(&address.0.0).hash(hasher),
        }
    }
}

impl Token {
    /// `id` is as [`Contracts::ids_of`] gives it.
    #[inline(always)]
    pub fn new(address: &Address, id: u32) -> Self {
        if id == Contracts::UNLISTED { Self::Unlisted(*address) } else { Self::Listed(id) }
    }

    #[inline(always)]
    pub fn address(self, contracts: &Contracts) -> Result<Address, Malformed> {
        match self {
            Self::Listed(id) => contracts.get(id).copied().ok_or(Malformed),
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

    /// There must be 20 bytes.
    #[inline(always)]
    pub fn read(code: u8, bytes: &[u8]) -> Self {
        match code & 3 {
            3 => Self::Unlisted(Address::new(array(bytes))),
            code => Self::Listed(u32::from_le_bytes(array(bytes)) & u32::MAX >> (24 - 8 * code)),
        }
    }

    #[inline(always)]
    pub fn len(code: u8) -> usize {
        (u32::from_le_bytes([1, 2, 3, 20]) >> (8 * (code & 3))) as usize & 31
    }
}

/// What an entry's body is made from.
#[derive(Clone, Copy)]
pub struct Body<'a> {
    pub kind: Kind,
    pub position: Position,
    pub token: Token,
    pub id: &'a U256,
    pub amount: &'a U256,
}

impl<'a> Body<'a> {
    /// Works out all that the two sides of a transfer have in common.
    #[inline(always)]
    pub fn measure(self) -> Measured<'a> {
        let layout = Layout { kind: self.kind, id: byte_len(self.id), amount: byte_len(self.amount) };
        let place = place::spread(self.position.tx_index, self.position.event_index);
        Measured { body: self, layout, place, spelling: self.token.spelling() }
    }
}

#[derive(Clone, Copy)]
pub struct Measured<'a> {
    pub body: Body<'a>,
    pub layout: Layout,
    place: Option<u64>,
    spelling: u8,
}

impl Measured<'_> {
    /// Gives its length.
    #[inline(always)]
    pub fn put(&self, out: &mut Window) -> usize {
        let Self { body, layout, place, spelling } = *self;
        let mut at = match (layout.code(), place) {
            (code, Some(place)) if code != UNUSUAL => {
                out[..8].copy_from_slice(&(u64::from(code) | u64::from(spelling) << TOKEN_SHIFT | place).to_le_bytes());
                place::head_len(place)
            }
            _ => {
                std::hint::cold_path();
                out[..5].copy_from_slice(&[
                    UNUSUAL,
                    spelling << (TOKEN_SHIFT - 8),
                    layout.kind.0,
                    layout.id,
                    layout.amount,
                ]);
                out[5..9].copy_from_slice(&body.position.tx_index.to_le_bytes());
                out[9..13].copy_from_slice(&body.position.event_index.to_le_bytes());
                LONG_HEAD
            }
        } as usize;
        if layout.kind == Kind::UNDECODED {
            return at;
        }
        body.token.put(&mut out[at..]);
        at += Token::len(spelling);
        if layout.id > 0 {
            out[at..at + 32].copy_from_slice(body.id.as_le_slice());
            at += usize::from(layout.id);
        }
        out[at & 127..][..32].copy_from_slice(body.amount.as_le_slice());
        at + usize::from(layout.amount)
    }
}

#[inline(always)]
fn byte_len(number: &U256) -> u8 {
    let [a, b, c, d] = *number.as_limbs();
    if c | d != 0 {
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

    #[inline(always)]
    pub fn token(&self) -> Token {
        if self.kind() == Kind::UNDECODED {
            return Token::Unlisted(Address::ZERO);
        }
        Token::read(self.window[1] >> (TOKEN_SHIFT - 8), &self.window[usize::from(self.token_at & 127)..])
    }

    /// Finds its token's address, and asks for it. The dictionary is larger than the processor's cache, so the caller
    /// does other work before it reads that.
    #[inline(always)]
    pub fn resolve(self, entry: Entry<'a>, contracts: &'a Contracts) -> Result<Resolved<'a>, Malformed> {
        let token = match self.token() {
            Token::Listed(id) => contracts.get(id).inspect(|&address| prefetch(address)),
            Token::Unlisted(_) if self.kind() == Kind::UNDECODED => Some(&Address::ZERO),
            Token::Unlisted(_) => self.window[usize::from(self.token_at & 127)..].first_chunk::<20>().map(Into::into),
        };
        Ok(Resolved { stamp: entry.stamp, fields: self, token: token.ok_or(Malformed)? })
    }

    #[inline(always)]
    pub fn id(&self) -> U256 {
        self.number(self.id_at, self.layout.id)
    }

    #[inline(always)]
    pub fn amount(&self) -> U256 {
        self.number(self.id_at.wrapping_add(self.layout.id), self.layout.amount)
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
    fn position(&self, block: Height) -> Position {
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

    /// What [`Entry::put`] would give.
    #[inline(always)]
    pub fn len_after(self, before: Height) -> usize {
        let gap = self.block().wrapping_sub(before);
        self.len() + if gap < LONG_GAP { usize::from(gap_code(gap)) } else { 6 }
    }

    /// Writes it after an entry of the block `before`, which is no later, and gives its length.
    #[inline(always)]
    pub fn put(self, before: Height, out: &mut Window) -> usize {
        let (len, gap) = (self.len(), self.block().wrapping_sub(before));
        out[..32].copy_from_slice(&self.window[..32]);
        if len > 32 {
            out[32..128].copy_from_slice(&self.window[32..128]);
        }
        let code = gap_code(gap);
        out[1] = self.window[1] & !3 | code;
        let (gap, gap_len) = match gap < LONG_GAP {
            true => (gap, usize::from(code)),
            false => ((gap % LONG_GAP) | LONG_GAP | (gap / LONG_GAP) << 24, 6),
        };
        out[len..len + 8].copy_from_slice(&gap.to_le_bytes());
        len + gap_len
    }
}

#[inline(always)]
fn gap_code(gap: u64) -> u8 {
    u8::from(gap != 0) + u8::from(gap >> 8 != 0) + u8::from(gap >> 16 != 0)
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

    pub fn extend(&mut self, bytes: &[u8]) {
        self.insert(self.len, bytes);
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

    pub fn into_vec(mut self) -> Vec<u8> {
        self.bytes.truncate(self.len);
        self.bytes
    }
}
