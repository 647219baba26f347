//! No entry leaves a spool until the stores have its round, and every round on the way to it.

use super::survey::Survey;
use crate::archived::{Objects, Replication};
use crate::round::Round;
use anyhow::Result;

/// Gives `round` and its ancestors their copies, back to one that a spool remembers: that one had them all.
///
/// The others were refused by the stores, or their writers failed after the slot.
pub(super) async fn replicate_unreleased(objects: &Objects, round: &Round, survey: &Survey) -> Result<Replication> {
    let (remembered, mut round, mut worst) = (survey.last_rounds(), round.clone(), Replication::Done);
    let is_released = |id| remembered.iter().any(|last| last.id() == id);
    // A round from before every spool was made has taken nothing from them.
    let since = remembered.iter().map(|last| last.time).max().or(survey.listings.values().map(|it| it.made).min());
    while round.id.nonce.is_some() && !is_released(round.id) {
        worst = worst.max(objects.replicate(round.objects()).await?);
        let parent = round.parent();
        if worst == Replication::Refused || parent.nonce.is_none() || is_released(parent) {
            break;
        }
        match Round::read(objects, parent).await? {
            Some(parent) if Some(parent.time) >= since => round = parent,
            Some(_) => break,
            None => return Ok(Replication::Lost),
        }
    }
    Ok(worst)
}
