//! Tells whether an amount in the books is the chain's, kept to fewer places.

use crate::Version;
use num_bigint::{BigInt, Sign};

/// The most rows whose rounding is allowed for together, or enough rows would hide any error.
pub(crate) const MOST_PARTS: usize = 8;

/// The rounded terms that make up an amount of the books.
#[derive(Clone, Copy, Debug, Default)]
pub struct Parts {
    pub count: u32,
    /// Those of them that stand for an amount below zero, which a cut raises.
    pub negative: u32,
}

/// A term of zero is none.
impl<'a> FromIterator<&'a BigInt> for Parts {
    fn from_iter<I: IntoIterator<Item = &'a BigInt>>(terms: I) -> Self {
        let add =
            |all: Self, sign| Self { count: all.count + 1, negative: all.negative + u32::from(sign == Sign::Minus) };
        terms.into_iter().map(BigInt::sign).filter(|&sign| sign != Sign::NoSign).fold(Self::default(), add)
    }
}

/// How the books keep one token's amounts.
#[derive(Clone, Debug, Default)]
pub struct Rounding {
    /// The base units in the last place that is kept. `None` if all are.
    unit: Option<BigInt>,
    is_truncated: bool,
    version: Version,
}

impl Rounding {
    /// A token whose decimals are unknown is compared exactly.
    pub fn new(places: Option<u8>, is_truncated: bool, decimals: Option<u8>, version: Version) -> Self {
        let dropped = decimals.zip(places).map_or(0, |(decimals, places)| decimals.saturating_sub(places));
        Self { unit: (dropped > 0).then(|| BigInt::from(10).pow(dropped.into())), is_truncated, version }
    }

    /// The terms whose rounding makes `books` of `chain`, if any do. The books may have rounded each of their own `rows`, of which
    /// only a few are allowed for. Or they may have rounded each of the chain's `terms`, which no row can add to.
    pub fn explain<'a>(
        &self,
        (books, rows): (&BigInt, Parts),
        (chain, terms): (&BigInt, Option<impl Iterator<Item = &'a BigInt> + Clone>),
    ) -> Option<Parts> {
        if self.agrees(books, chain, rows) && self.is_close(books, chain, MOST_PARTS) {
            return Some(rows);
        }
        terms.filter(|terms| self.is_sum_of_rounded(books, terms.clone())).map(Iterator::collect)
    }

    /// Whether `books`, a sum of `parts` that were each rounded, can stand for `chain`.
    pub fn agrees(&self, books: &BigInt, chain: &BigInt, Parts { count, negative }: Parts) -> bool {
        let has_direction = self.is_truncated && count > 1 && self.version >= Version::V2;
        let that_way = if books > chain { negative } else { count.saturating_sub(negative) };
        self.is_close(books, chain, count as usize)
            && (!has_direction || (books - chain).magnitude() <= (self.most_lost(1) * that_way).magnitude())
    }

    /// The same for so many `terms` whose signs are not known.
    pub fn is_close(&self, books: &BigInt, chain: &BigInt, terms: usize) -> bool {
        let Some(unit) = self.unit.as_ref().filter(|_| books != chain) else { return books == chain };
        if self.is_truncated && terms <= 1 {
            return chain - chain % unit == *books;
        }
        books % unit == BigInt::ZERO && (books - chain).magnitude() <= self.most_lost(terms).magnitude()
    }

    /// Whether `books` is what the amounts add up to, if each is rounded first.
    fn is_sum_of_rounded<'a>(&self, books: &BigInt, chain: impl Iterator<Item = &'a BigInt> + Clone) -> bool {
        let rounded = || chain.clone().map(|amount| self.forms(amount.clone()).skip(1));
        self.unit.as_ref().is_some_and(|unit| books % unit == BigInt::ZERO)
            && rounded().filter_map(Iterator::min).sum::<BigInt>() <= *books
            && *books <= rounded().filter_map(Iterator::max).sum()
    }

    /// The most by which so many terms can be out together.
    pub(crate) fn most_lost(&self, terms: usize) -> BigInt {
        let each = |unit: &BigInt| if self.is_truncated { unit - 1 } else { unit / 2 };
        self.unit.as_ref().map_or(BigInt::ZERO, |unit| each(unit) * terms.max(1))
    }

    /// Half of the last place that is kept, or one base unit. Amounts between two of its multiples round alike.
    pub(crate) fn half_unit(&self) -> BigInt {
        self.unit.as_ref().map_or(BigInt::from(1), |unit| unit / 2)
    }

    /// What the books may have for `chain`: itself, and what it rounds to. A half may go either way.
    pub(crate) fn forms(&self, chain: BigInt) -> impl Iterator<Item = BigInt> + use<> {
        let rounded = self.unit.as_ref().map(|unit| {
            let dropped = &chain % unit;
            let against_half = (dropped.magnitude() * 2u8).cmp(unit.magnitude());
            let cut = &chain - dropped;
            let raised = (!self.is_truncated && against_half.is_ge())
                .then(|| if chain.sign() == Sign::Minus { &cut - unit } else { &cut + unit });
            [raised, (self.is_truncated || against_half.is_le()).then_some(cut)]
        });
        std::iter::once(chain).chain(rounded.into_iter().flatten().flatten())
    }
}
