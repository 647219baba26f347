//! What one event shows of its contract, in 16 bytes.

use corvid::{Address, Height, token::Form};
use serde::{Deserialize, Serialize};

pub const BLOCK_BITS: u32 = 40;
pub const CONTRACT_SHIFT: u32 = BLOCK_BITS + 8;

/// What an event shows of its contract.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sign {
    Token,
    Irregular(Form),
    Undecoded,
}

const TOKEN: u8 = 1;
const UNDECODED: u8 = 2;
const FIRST_IRREGULAR: u8 = 3;

/// 80 bits of a hash of a contract's address, at the top. Stored runs depend on it, so it never changes.
#[derive(Clone, Copy, PartialEq)]
pub struct Emitter(pub u128);

impl Emitter {
    #[inline]
    pub fn new(contract: &Address) -> Self {
        Self(xxhash_rust::xxh3::xxh3_128(contract.as_slice()) << CONTRACT_SHIFT)
    }
}

/// From the top: 80 bits of a contract's hash, a byte for the [`Sign`], and a block in 40 bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fact(pub u128);

impl Fact {
    #[inline]
    pub fn new(emitter: Emitter, sign: Sign, block: Height) -> Self {
        assert!(block >> BLOCK_BITS == 0, "no ledger holds 2^40 blocks");
        let sign = match sign {
            Sign::Token => TOKEN,
            Sign::Undecoded => UNDECODED,
            Sign::Irregular(form) => FIRST_IRREGULAR + form as u8,
        };
        Self(emitter.0 | u128::from(sign) << BLOCK_BITS | u128::from(block))
    }

    #[inline]
    pub fn emitter(self) -> Emitter {
        Emitter(self.0 >> CONTRACT_SHIFT << CONTRACT_SHIFT)
    }

    #[inline]
    pub fn sign(self) -> Sign {
        match (self.0 >> BLOCK_BITS) as u8 {
            TOKEN => Sign::Token,
            UNDECODED => Sign::Undecoded,
            byte => {
                Sign::Irregular(*Form::ALL.get(usize::from(byte.wrapping_sub(FIRST_IRREGULAR))).unwrap_or(&Form::Other))
            }
        }
    }

    #[inline]
    pub fn block(self) -> Height {
        self.0 as Height & ((1 << BLOCK_BITS) - 1)
    }
}
