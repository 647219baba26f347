//! Sets of funds, and values by fund, in about the memory of their text. A run may name tens of thousands, and is kept for good.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Names in order, with none twice. Its clones share their memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Funds {
    text: Arc<str>,
    /// Where each name ends in the text.
    ends: Arc<[u32]>,
}

impl Funds {
    fn name(&self, nth: usize) -> &str {
        let start = nth.checked_sub(1).map_or(0, |before| self.ends[before]);
        &self.text[start as usize..self.ends[nth] as usize]
    }

    fn place(&self, fund: &str) -> Option<usize> {
        let (mut low, mut high) = (0, self.ends.len());
        while low < high {
            let middle = low.midpoint(high);
            match self.name(middle).cmp(fund) {
                Ordering::Less => low = middle + 1,
                Ordering::Greater => high = middle,
                Ordering::Equal => return Some(middle),
            }
        }
        None
    }

    pub(crate) fn contains(&self, fund: &str) -> bool {
        self.place(fund).is_some()
    }

    pub(crate) fn iter(&self) -> impl ExactSizeIterator<Item = &str> + Clone {
        (0..self.ends.len()).map(|nth| self.name(nth))
    }

    /// Those that are also among `others`, in order. It walks the smaller set.
    pub(crate) fn among<'a>(&'a self, others: &'a BTreeSet<String>) -> impl Iterator<Item = &'a String> {
        let is_smaller = self.ends.len() < others.len();
        let own = is_smaller.then(|| self.iter().filter_map(|fund| others.get(fund)));
        let theirs = (!is_smaller).then(|| others.iter().filter(|fund| self.contains(fund)));
        own.into_iter().flatten().chain(theirs.into_iter().flatten())
    }

    pub(crate) fn bytes(&self) -> usize {
        self.text.len() + size_of_val(&*self.ends)
    }
}

impl<T: AsRef<str>> FromIterator<T> for Funds {
    fn from_iter<I: IntoIterator<Item = T>>(names: I) -> Self {
        let (mut names, mut text) = (Vec::from_iter(names), String::new());
        names.sort_unstable_by(|a, b| a.as_ref().cmp(b.as_ref()));
        names.dedup_by(|a, b| a.as_ref() == b.as_ref());
        let push = |name: &T| {
            text.push_str(name.as_ref());
            u32::try_from(text.len()).expect("the names are in the ledger")
        };
        Self { ends: names.iter().map(push).collect(), text: text.into() }
    }
}

impl Serialize for Funds {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.collect_seq(self.iter())
    }
}

impl<'de> Deserialize<'de> for Funds {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        Vec::<String>::deserialize(input).map(Self::from_iter)
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ByFund<T> {
    funds: Funds,
    values: Box<[T]>,
}

impl<T> ByFund<T> {
    pub(crate) fn get(&self, fund: &str) -> Option<&T> {
        self.funds.place(fund).map(|nth| &self.values[nth])
    }

    pub(crate) fn iter(&self) -> impl ExactSizeIterator<Item = (&str, &T)> {
        self.funds.iter().zip(&self.values)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.values.is_empty()
    }

    /// Without what the values point to.
    pub(crate) fn bytes(&self) -> usize {
        self.funds.bytes() + size_of_val(&*self.values)
    }
}

impl<T> From<BTreeMap<String, T>> for ByFund<T> {
    fn from(map: BTreeMap<String, T>) -> Self {
        Self { funds: map.keys().collect(), values: map.into_values().collect() }
    }
}

impl<T: Serialize> Serialize for ByFund<T> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.collect_map(self.iter())
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for ByFund<T> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        BTreeMap::deserialize(input).map(Self::from)
    }
}
