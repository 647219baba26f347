//! Compares a file of sums with the index by account.

use super::legs::{Legs, Load, READS_AT_ONCE};
use super::measure::{Measure, OfLegs};
use super::{Sums, file};
use crate::HoldingsError;
use crate::section::Malformed;
use corvid::Span;
use futures::TryStreamExt;
use itertools::Itertools;
use ledger::sums::Piece;
use ledger::{FileId, View};
use std::sync::Arc;
use store::{blocking, in_background};

const WALLETS_PER_READ: usize = 4096;

impl Sums {
    /// The blocks of a piece in which one of `view.sums.files` is wrong, if there is any. To discard the index there mends it.
    ///
    /// Each tree's leaves must add up to its wallets' legs, and each of its sums to the nodes below it.
    pub async fn audit(self: &Arc<Self>, view: &View, id: FileId) -> Result<Option<Span>, HoldingsError> {
        let unlisted = || HoldingsError::Unavailable(format!("{id} is no file of funds' sums"));
        let (listed, file) = view.sums.files.get(&id).zip(view.files.get(id)).ok_or_else(unlisted)?;
        let audit = async {
            let (bytes, contracts) = (self.files.store.read_all(file).await?, view.contracts.clone());
            let pieces =
                view.sums.pieces(&listed.region).into_iter().sorted_by_key(|(_, it)| (it.start, it.end)).collect_vec();
            for same in pieces.chunk_by(|a, b| a.1 == b.1) {
                let due = self.measures(view, listed.region.family, same).await?;
                let (bytes, contracts, pieces) = (bytes.clone(), contracts.clone(), same.to_vec());
                if blocking(move || file::verify(&bytes, &pieces, &contracts)).await != Ok(due) {
                    return Ok(Some(same[0].1));
                }
            }
            Ok(None)
        };
        in_background(audit).await
    }

    /// What the legs of some pieces with the same blocks add up to. A busy wallet's are read a stretch at a time.
    async fn measures(
        self: &Arc<Self>,
        view: &View,
        family: accounts::Family,
        pieces: &[Piece],
    ) -> Result<Vec<Measure>, HoldingsError> {
        let members = pieces.iter().map(|(number, _)| view.sums.members[number].clone());
        let owners = Arc::new(self.define(view, pieces).await?.into_iter().zip(members).collect_vec());
        let (mut rest, mut measures, all) = (pieces[0].1, vec![Measure::default(); pieces.len()], owners.clone());
        let (wallets, _) = blocking(move || Load::new(&all, rest)).await;
        while !rest.is_empty() {
            let most_legs = (self.config.file_bytes / super::legs::LEG_BYTES) as u64;
            let parts: Vec<Option<_>> = Legs::new(family, rest)
                .read(
                    (&self.accounts, view),
                    (&wallets, 0..wallets.len()),
                    (WALLETS_PER_READ, READS_AT_ONCE),
                    (most_legs, u64::MAX),
                )
                .try_collect()
                .await?;
            let parts = parts.into_iter().map(|part| part.expect("there was no limit")).collect_vec();
            let end = parts.iter().map(|part| part.span.end).min().unwrap_or(rest.end);
            let (mut legs, owners) = (Legs::new(family, Span::new(rest.start, end)), owners.clone());
            parts.into_iter().for_each(|part| legs.add(&wallets, part));
            let add = move || {
                for ((definition, member), measure) in owners.iter().zip(&mut measures) {
                    let mut due = OfLegs::default();
                    legs.each((definition, &member.apart), legs.span(), |leg, stakes, is_apart| {
                        due.add(&definition.stakes[stakes], leg, is_apart)
                    })?;
                    *measure += due.finish(legs.counted());
                }
                Ok::<_, Malformed>(measures)
            };
            (measures, rest.start) = (blocking(add).await?, end);
        }
        Ok(measures)
    }
}
