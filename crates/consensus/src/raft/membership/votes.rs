//! Which members vote. It is pure.
//!
//! No zone gets half of the votes if that can be avoided, even while another zone is gone. A zone that is gone thus
//! keeps a vote, and the cluster can lose the next one as soon as the first is back.

use crate::types::{MAX_VOTERS, MemberId};
use ledger::FailureDomain;
use std::collections::{BTreeMap, BTreeSet};

/// Fewer voters survive no failure.
const MIN_VOTERS: usize = 3;

/// From the strongest claim to a vote to the weakest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Leader,
    Voter,
    /// A voter that has missed its last heartbeats. It may only be restarting.
    Silent,
    /// A learner that is up and has caught up.
    Standby,
    /// A voter that has been silent for long.
    Gone,
}

#[derive(Clone, Copy, Debug)]
pub struct Candidate<'a> {
    pub id: MemberId,
    pub domain: FailureDomain<'a>,
    pub standing: Standing,
}

/// The most voters of whom a majority is left after the loss of any zone, if there are such.
pub fn zone_proof_voters(candidates: &[Candidate]) -> Option<BTreeSet<MemberId>> {
    let seat = |seats| Some(fill(candidates, seats, (seats - 1) / 2)).filter(|voters| voters.len() == seats);
    (MIN_VOTERS..=MAX_VOTERS).rev().find_map(seat)
}

/// As many voters as there are seats, spread as evenly as can be.
pub fn most_voters(candidates: &[Candidate]) -> BTreeSet<MemberId> {
    fill(candidates, MAX_VOTERS, MAX_VOTERS)
}

fn fill(candidates: &[Candidate], seats: usize, per_domain: usize) -> BTreeSet<MemberId> {
    let (mut voters, mut taken) = (BTreeSet::new(), BTreeMap::<FailureDomain, usize>::new());
    while voters.len() < seats {
        let crowd = |it: &Candidate| taken.get(&it.domain).copied().unwrap_or(0);
        let eligible = candidates.iter().filter(|it| !voters.contains(&it.id) && crowd(it) < per_domain);
        let Some(next) = eligible.min_by_key(|it| (it.standing == Standing::Gone, crowd(it), it.standing, it.id))
        else {
            break;
        };
        voters.insert(next.id);
        *taken.entry(next.domain).or_default() += 1;
    }
    voters
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each word is a zone's letter, a number and a sign: `*` leads, `?` is silent, `+` stands by and `-` is gone.
    fn voters(members: &str) -> String {
        let words: Vec<&str> = members.split(' ').collect();
        let candidates: Vec<Candidate> = (0..)
            .zip(&words)
            .map(|(id, word)| {
                let standing = match &word[2..] {
                    "*" => Standing::Leader,
                    "?" => Standing::Silent,
                    "+" => Standing::Standby,
                    "-" => Standing::Gone,
                    _ => Standing::Voter,
                };
                Candidate { id, domain: FailureDomain::Zone(&word[..1]), standing }
            })
            .collect();
        let chosen = zone_proof_voters(&candidates).unwrap_or_else(|| most_voters(&candidates));
        Vec::from_iter(chosen.iter().map(|&id| &words[id as usize][..2])).join(" ")
    }

    #[test]
    fn a_zone_with_three_votes_gives_one_up_and_the_leader_keeps_its_own() {
        assert_eq!(voters("a1 a2 a3* b1 b2 c1+"), "a1 a3 b1 b2 c1");
        assert_eq!(voters("a1 a2 a3* b1 c1"), "a3 b1 c1");
        assert_eq!(voters("a1* a2 b1 c1"), "a1 b1 c1");
    }

    #[test]
    fn a_standby_takes_the_place_of_a_voter_that_is_gone_and_not_of_one_that_is_silent() {
        assert_eq!(voters("a1* b1 c1 d1 e1? f1+"), "a1 b1 c1 d1 e1");
        assert_eq!(voters("a1* b1 c1 d1 e1- f1+"), "a1 b1 c1 d1 f1");
        assert_eq!(voters("a1* a2 b1 b2 c1- c2+"), "a1 a2 b1 b2 c2");
    }

    #[test]
    fn a_zone_that_is_gone_keeps_one_vote_however_many_stand_by() {
        assert_eq!(voters("a1- a2- b1* b2 b3+ c1 c2+ c3+"), "a1 b1 b2 c1 c2");
        assert_eq!(voters("a1- a2+ b1* b2 b3+ c1 c2 c3+"), "a2 b1 b2 c1 c2");
    }

    #[test]
    fn two_zones_share_the_votes_as_evenly_as_they_can() {
        assert_eq!(voters("a1* a2 a3 a4 b1 b2+"), "a1 a2 a3 b1 b2");
        assert_eq!(voters("a1* a2 b1 b2"), "a1 a2 b1 b2");
    }

    #[test]
    fn every_choice_stands_once_it_is_made() {
        let zones = ["a", "b", "c", "d"];
        for layout in 0..zones.len().pow(7) {
            let domain = |id: u64| FailureDomain::Zone(zones[layout >> (2 * id) & 3]);
            let choose = |voters: &BTreeSet<MemberId>| {
                let standing = |id| if voters.contains(&id) { Standing::Voter } else { Standing::Standby };
                let all = Vec::from_iter((0..7).map(|id| Candidate { id, domain: domain(id), standing: standing(id) }));
                zone_proof_voters(&all).unwrap_or_else(|| most_voters(&all))
            };
            let chosen = choose(&(0..5).collect());
            assert_eq!(choose(&chosen), chosen);
            let largest = (0..7).map(|one| chosen.iter().filter(|&&id| domain(id) == domain(one)).count()).max();
            let has_three_zones = BTreeSet::from_iter((0..7).map(domain)).len() >= 3;
            assert_eq!(2 * largest.unwrap() < chosen.len(), has_three_zones);
        }
    }
}
