//! Classes and totals differences under the user's policy. None is ever dropped.

use crate::{Amount, Money, Parts, Rounding, Version};
use bigdecimal::BigDecimal;
use corvid::{Asset, B256};
use foldhash::{HashMap, HashSet};
use num_bigint::BigInt;
use serde::{Deserialize, Serialize};
use std::borrow::{Borrow, Cow};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::Not;

/// What the user has said may differ. By default nothing may.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Policy {
    /// The decimal places of a whole token that the books keep.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub places: Option<u8>,
    /// Whether the books drop the other places, and do not round to the nearest.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub truncated: bool,
    /// A difference that is worth less is immaterial.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub threshold: Option<Money>,
    /// Whether the user allows a threshold that is [out of proportion](Materiality::is_out_of_proportion).
    #[serde(default, skip_serializing_if = "Not::not")]
    pub accept_threshold: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub prices_sha256: Option<B256>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub exclude_sha256: Option<B256>,
}

/// A policy, with what its files hold. A token with no ID stands for all its items too.
#[derive(Clone, Debug, Default)]
pub struct Valuation {
    pub policy: Policy,
    pub version: Version,
    /// Of a whole token. An item that is listed with none does not take its token's.
    pub prices: HashMap<Asset, Option<Money>>,
    pub excluded: HashSet<Asset>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Class {
    Material,
    Unpriced,
    Immaterial,
    Rounding,
    Excluded,
}

impl Class {
    pub fn is_break(self) -> bool {
        matches!(self, Self::Material | Self::Unpriced)
    }

    /// Whether it is set aside for its size.
    pub fn is_small(self) -> bool {
        matches!(self, Self::Immaterial | Self::Rounding)
    }

    pub fn name(self) -> &'static str {
        ["material", "unpriced", "immaterial", "rounding", "excluded"][self as usize]
    }
}

/// What a policy makes of one difference. Without a policy it is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assessment {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub class: Option<Class>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub price: Option<Box<Money>>,
    /// The difference in whole tokens, times the price.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value: Option<Box<Money>>,
    /// What both sides are worth together, if they may have nothing to do with each other. It then decides the class.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gross_value: Option<Box<Money>>,
    /// How many rounded rows of the books were added up, if several were.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub summed_rows: Option<NonZeroU32>,
    /// How many of those are negative, if the books are truncated.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub negative_rows: Option<NonZeroU32>,
}

impl Assessment {
    pub fn is_break(&self) -> bool {
        self.class.is_none_or(Class::is_break)
    }

    /// Whether a register keeps it as a break. It keeps the small ones too, if they reach the threshold together.
    pub fn is_saved(&self, is_material_in_aggregate: bool) -> bool {
        self.is_break() || (is_material_in_aggregate && self.class.is_some_and(Class::is_small))
    }
}

pub(crate) fn value_of(base_units: BigInt, (price, decimals): (&Money, u8)) -> Money {
    Money(BigDecimal::new(base_units, decimals.into()) * &price.0)
}

/// A key that puts the largest value first. What has no price comes last.
pub fn by_value(assessment: &Assessment) -> impl Ord + use<> {
    Reverse(assessment.value.as_ref().map(|value| value.0.abs()))
}

/// What is known of a difference apart from the policy.
#[derive(Clone, Copy)]
pub struct Assessed<'a> {
    pub books: &'a Amount,
    pub chain: &'a Amount,
    pub decimals: Option<u8>,
    /// `None` if rounding cannot be the cause.
    pub rows: Option<Parts>,
    /// Whether only their likeness ties the two sides together, so that one may be invented and the other omitted.
    pub may_be_unrelated: bool,
    /// Whether it matters however small it is, as the claim to a stranger's wallet and a negative balance do.
    pub is_qualitative: bool,
}

impl Policy {
    pub fn is_exact(&self) -> bool {
        *self == Self::default()
    }

    /// Whether small differences of this gross value are material together.
    pub fn is_reached_by(&self, gross: &Money) -> bool {
        *gross > Money::default() && self.threshold.as_ref().is_some_and(|threshold| gross >= threshold)
    }

    pub fn rounding(&self, decimals: Option<u8>, version: Version) -> Rounding {
        Rounding::new(self.places, self.truncated, decimals, version)
    }

    fn assess(&self, version: Version, it: Assessed, price: Option<&Money>, is_excluded: bool) -> Assessment {
        let priced = price.zip(it.decimals);
        let value = priced.map(|priced| value_of(&it.books.0 - &it.chain.0, priced));
        let both_sides = |priced| value_of((it.books.0.magnitude() + it.chain.0.magnitude()).into(), priced);
        let gross_value = priced.filter(|_| it.may_be_unrelated).map(both_sides);
        let is_rounded = |rows| self.rounding(it.decimals, version).agrees(&it.books.0, &it.chain.0, rows);
        let is_small = |value: &Money| self.threshold.as_ref().is_some_and(|most| value.0.abs() < most.0);
        let class = match gross_value.as_ref().or(value.as_ref()) {
            _ if it.rows.is_some_and(is_rounded) => Class::Rounding,
            _ if is_excluded => Class::Excluded,
            Some(value) if is_small(value) && !it.is_qualitative => Class::Immaterial,
            Some(_) => Class::Material,
            None => Class::Unpriced,
        };
        let summed = it.rows.filter(|rows| rows.count > 1 && class == Class::Rounding).unwrap_or_default();
        Assessment {
            class: Some(class),
            price: priced.map(|(price, _)| price.clone().into()),
            value: value.map(Box::new),
            gross_value: gross_value.map(Box::new),
            summed_rows: NonZeroU32::new(summed.count),
            negative_rows: NonZeroU32::new(summed.negative.min(summed.count)).filter(|_| self.truncated),
        }
    }
}

impl Valuation {
    pub fn assess(&self, asset: Asset, it: Assessed) -> Assessment {
        if self.policy.is_exact() {
            return Assessment::default();
        }
        self.policy.assess(self.version, it, self.price(asset), self.is_excluded(asset))
    }

    fn is_excluded(&self, asset: Asset) -> bool {
        [asset, asset.token.into()].iter().any(|key| self.excluded.contains(key))
    }

    /// Whether it adds to a [`Worth`], if its decimals are known.
    pub fn counts(&self, asset: Asset) -> bool {
        self.price(asset).is_some() && !self.is_excluded(asset)
    }

    /// That of so many base units in the books, and on the chain.
    pub fn worth(&self, asset: Asset, decimals: Option<u8>, sides: [Amount; 2]) -> Worth {
        let priced = self.price(asset).filter(|_| !self.is_excluded(asset)).zip(decimals);
        priced.map(|priced| Worth(sides.map(|amount| value_of(amount.0, priced)))).unwrap_or_default()
    }

    pub(crate) fn price(&self, asset: Asset) -> Option<&Money> {
        self.prices.get(&asset).or_else(|| self.prices.get(&asset.token.into()))?.as_ref()
    }
}

/// The value of all that was compared, in the books and on the chain. What is unpriced or excluded is not in it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Worth([Money; 2]);

impl std::ops::AddAssign for Worth {
    fn add_assign(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(sum, more)| sum.0 += more.0);
    }
}

/// The differences of one class.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Total {
    pub class: Class,
    pub count: u64,
    /// How many of them are in neither sum.
    pub without_price: u64,
    pub net_value: Money,
    /// The sum of the values without their signs. A difference that has a gross value counts with that.
    pub gross_value: Money,
}

/// A policy and its outcome, as an answer and a certificate carry them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Materiality {
    pub policy: Policy,
    /// The larger side of the [`Worth`], if there are prices. 0.6.0 and earlier gave none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub compared_value: Option<Money>,
    /// Of each class that has a difference, in the order of [`Class`].
    pub totals: Vec<Total>,
}

impl Materiality {
    /// `None` for an exact comparison.
    pub fn of(policy: &Policy, worth: &Worth, all: impl Iterator<Item = impl Borrow<Assessment>>) -> Option<Self> {
        let compared_value = policy.prices_sha256.and(worth.0.iter().max().cloned());
        (!policy.is_exact()).then(|| Self { policy: policy.clone(), compared_value, totals: Self::totals(all) })
    }

    fn totals(all: impl Iterator<Item = impl Borrow<Assessment>>) -> Vec<Total> {
        let mut totals = BTreeMap::new();
        for it in all {
            let &Assessment { class: Some(class), ref value, gross_value: ref of_both, .. } = it.borrow() else {
                continue;
            };
            let (count, without_price, net_value, gross_value) = Default::default();
            let total = totals.entry(class).or_insert(Total { class, count, without_price, net_value, gross_value });
            total.count += 1;
            total.without_price += u64::from(value.is_none());
            if let Some(value) = value {
                total.net_value.0 += &value.0;
                total.gross_value.0 += of_both.as_ref().unwrap_or(value).0.abs();
            }
        }
        totals.into_values().collect()
    }

    /// Whether the threshold is above a tenth of the value compared, as it mostly is if the prices are in thousands.
    pub fn is_out_of_proportion(&self) -> bool {
        let both = self.policy.threshold.as_ref().zip(self.compared_value.as_ref());
        both.is_some_and(|(threshold, value)| &threshold.0 * BigDecimal::from(10) > value.0)
    }

    /// The same, unless the user has accepted that.
    pub fn lacks_consent(&self) -> bool {
        self.is_out_of_proportion() && !self.policy.accept_threshold
    }

    /// The value compared beside the threshold, for a reader.
    pub fn scale(&self) -> Option<String> {
        let threshold = self.policy.threshold.as_ref().map(|it| format!(" The threshold is {it}."));
        let value = self.compared_value.as_ref()?.in_cents();
        Some(format!("At these prices, all that was compared is worth {value}.{}", threshold.unwrap_or_default()))
    }

    /// The gross value of the immaterial differences and the rounding, if together they reach the threshold. The books then
    /// do not agree, though they may have no break.
    pub fn material_in_aggregate(&self) -> Option<Money> {
        Some(Self::small_value(&self.totals)).filter(|gross| self.policy.is_reached_by(gross))
    }

    /// The gross value of those among some differences that are immaterial, or are rounding.
    pub fn small_value_of<'a>(differences: impl Iterator<Item = &'a Assessment>) -> Money {
        Self::small_value(&Self::totals(differences))
    }

    fn small_value(totals: &[Total]) -> Money {
        totals.iter().filter(|total| total.class.is_small()).map(|total| &total.gross_value).sum()
    }

    /// That, in words.
    pub fn warning(&self) -> Option<String> {
        let cause = "Together the immaterial differences and the rounding reach the threshold";
        Some(format!(
            "{cause}: they are worth {}. So the books do not agree.",
            self.material_in_aggregate()?.in_cents()
        ))
    }

    /// Checks that each row's class and value, and the totals, follow from the policy. Prices, exclusions and the value
    /// compared are taken as given. The totals also have the differences that are `in_no_row`.
    pub fn check<'a>(
        stated: Option<&Self>,
        version: Version,
        rows: impl Iterator<Item = (Assessed<'a>, &'a Assessment)> + Clone,
        in_no_row: impl IntoIterator<Item = Assessment>,
    ) -> Result<(), String> {
        for (nth, (it, said)) in (1u64..).zip(rows.clone()) {
            let assess =
                |all: &Self| all.policy.assess(version, it, said.price.as_deref(), said.class == Some(Class::Excluded));
            if stated.map(assess).unwrap_or_default() != *said {
                return Err(format!("the class or the value of row {nth} does not follow from the policy"));
            }
        }
        let differences = rows.map(|row| Cow::Borrowed(row.1)).chain(in_no_row.into_iter().map(Cow::Owned));
        stated.map_or(Ok(()), |all| all.check_sums(version, differences))
    }

    fn check_sums(&self, version: Version, all: impl Iterator<Item = impl Borrow<Assessment>>) -> Result<(), String> {
        let Self { policy, compared_value, totals } = self;
        let has_value = version >= Version::V3 && policy.prices_sha256.is_some();
        if policy.is_exact() || Self::totals(all) != *totals {
            Err("the totals of the classes are not those of the rows".into())
        } else if compared_value.is_some() != has_value
            || (!has_value && (policy.accept_threshold || (version >= Version::V3 && policy.threshold.is_some())))
        {
            Err("the value compared is missing or needless".into())
        } else if self.lacks_consent() {
            Err("the threshold is above a tenth of the value compared, and the user did not accept that".into())
        } else {
            Ok(())
        }
    }
}
