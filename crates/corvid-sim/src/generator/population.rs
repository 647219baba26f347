//! The contracts and accounts, each a function of its rank in popularity.

use crate::{
    Profile,
    random::{Rng, Stream, Zipf, fraction, scale},
};

/// Accounts ranked within 2^this have the widest choice of contracts. Each doubling of rank then halves it.
const BUSY_BITS: u32 = 7;
/// An account that is not hot deals with at most 2^this contracts of each tier, so a few dozen in all.
const CHOICE_BITS: u32 = 2;

/// What an address is for. No address has two roles.
#[derive(Clone, Copy)]
pub enum Role {
    Account,
    /// An account that one flow or event uses.
    OneOff,
    /// A fund's wallet that never appears on the chain.
    Dormant,
    Token,
    /// A token that only one flow uses, so that an amount near 2^256 overflows no balance.
    ExtremeToken,
    Collection,
    Pool,
    Application,
}

/// An address whose bytes are yet to be derived. Bytes that pass through memory in pieces stall the processor when they
/// are read whole, whereas this stays in a register until they are written to the body.
#[derive(Clone, Copy)]
pub struct Account(Rng);

impl Account {
    /// The address as an ABI word.
    #[inline(always)]
    pub fn padded(self) -> [u8; 32] {
        let mut rng = self.0;
        let (a, b, c) = (rng.word(), rng.word(), rng.word());
        let mut word = [0; 32];
        word[8..16].copy_from_slice(&(a << 32).to_le_bytes());
        word[16..24].copy_from_slice(&(a >> 32 | b << 32).to_le_bytes());
        word[24..].copy_from_slice(&(b >> 32 | c << 32).to_le_bytes());
        word
    }
}

pub struct Population {
    addresses: [Rng; 8],
    pub contracts: Zipf,
    pub accounts: Zipf,
    account_count: u64,
    hot_accounts: u64,
    hot_below: u64,
    one_off_above: u64,
}

impl Population {
    pub fn new(profile: &Profile) -> Self {
        Self {
            addresses: std::array::from_fn(|role| Rng::new(profile.seed, Stream::Addresses).at(role as u64)),
            contracts: Zipf::new(profile.contract_count(), profile.contract_skew),
            accounts: Zipf::new(profile.account_count(), profile.account_skew),
            account_count: profile.account_count(),
            hot_accounts: profile.hot_accounts,
            hot_below: fraction(profile.hot_share),
            one_off_above: !fraction(profile.one_off_share),
        }
    }

    #[inline]
    pub fn address(&self, role: Role, rank: u64) -> [u8; 20] {
        self.addresses[role as usize].at(rank).bytes()
    }

    /// The same as [`Population::address`] gives for [`Role::Account`].
    #[inline]
    pub fn account_of_rank(&self, rank: u64) -> Account {
        Account(self.addresses[Role::Account as usize].at(rank))
    }

    /// Draws an account that deals with the contract of rank `contract`.
    #[inline(always)]
    pub fn account(&self, contract: u64, rng: &mut Rng) -> Account {
        let (class, word) = (rng.word(), rng.word());
        let regular = self.customer(contract, self.accounts.rank(word));
        let rank = if class < self.hot_below { scale(word, self.hot_accounts) } else { regular };
        let (role, rank) = if class > self.one_off_above { (Role::OneOff, word) } else { (Role::Account, rank) };
        Account(self.addresses[role as usize].at(rank))
    }

    /// The account near `rank` that deals with `contract`.
    ///
    /// The contracts of a tier (one power of two of rank) share out each run of accounts between them. So an account
    /// stays near its Zipf frequency, yet a quiet one meets a single contract of each tier.
    #[inline]
    fn customer(&self, contract: u64, rank: u64) -> u64 {
        let tier = (contract + 1).ilog2();
        let run_bits = tier.min((rank + 1).ilog2().saturating_sub(BUSY_BITS)).max(tier.saturating_sub(CHOICE_BITS));
        let shuffle = ((rank >> run_bits) ^ (u64::from(tier) << 40)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 28;
        let mask = (1 << run_bits) - 1;
        ((rank & !mask) | ((contract ^ shuffle) & mask)).min(self.account_count - 1)
    }
}
