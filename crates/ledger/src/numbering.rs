//! The numbers of a registry's versions.
//!
//! They count up from 1, and the record gives each one meaning for good. Only where the record may be lost or have gone back
//! does nobody know how many versions were: in any restore, or after an operator's choice in a conflict. The next
//! number is then that moment in milliseconds since 1970, which is above all that a ledger can have given out.
//! If the clock is behind an earlier such number, it is added to that instead.

use crate::State;
use crate::stored::Rules;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

/// The number of each version that does not follow from the one before, under its place. The first version has place 1.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Numbering(OrdMap<usize, u64>);

impl Rules {
    /// Versions skip even if the clock is behind their numbers.
    fn skips_with_a_slow_clock(self) -> bool {
        self > Self::V0_5
    }
}

impl Numbering {
    pub fn number(&self, place: usize) -> u64 {
        self.0.get_prev(&place).map_or(place as u64, |(first, number)| number + (place - first) as u64)
    }

    /// `None` unless it is 0 or the number of one of the first `count` versions.
    pub fn place(&self, number: u64, count: usize) -> Option<usize> {
        let (first, own) = self.0.iter().rfind(|(_, own)| **own <= number).unwrap_or((&0, &0));
        let place = first.checked_add((number - own).try_into().ok()?)?;
        (place <= count && self.number(place) == number).then_some(place)
    }

    fn skip(&mut self, count: usize, to: u64, rules: Rules) {
        let next = self.number(count + 1);
        if next < to {
            self.0.insert(count + 1, to);
        } else if (1..next).contains(&to) && rules.skips_with_a_slow_clock() {
            self.0.insert(count + 1, next + to);
        }
    }
}

/// Those of the three registries. They are stored apart from them, whose layout is that of 0.3.0.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Numberings {
    funds: Numbering,
    tokens: Numbering,
    decoders: Numbering,
}

impl State {
    /// Gives each registry's next version at least the number `to`.
    pub fn skip_versions(&mut self, to: u64) {
        self.numberings.funds.skip(self.funds.count(), to, self.rules);
        self.numberings.tokens.skip(self.tokens.count(), to, self.rules);
        self.numberings.decoders.skip(self.decoders.count(), to, self.rules);
        self.hand_out_numberings();
    }

    pub(crate) fn hand_out_numberings(&mut self) {
        let Numberings { funds, tokens, decoders } = self.numberings.clone();
        (self.funds.numbering, self.tokens.numbering, self.decoders.numbering) = (funds, tokens, decoders);
    }
}
