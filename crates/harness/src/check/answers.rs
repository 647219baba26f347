//! What can be judged from one exchange and the oracle.

use super::{Promise, Violation};
use crate::oracle::Oracle;
use crate::question::{Answer, Outcome, Question, Subject, Watermark};
use crate::record::Exchange;

pub enum Verdict {
    Right,
    /// It shows nothing of any query's answer.
    RightWatermark,
    Unjudged,
    OffChain,
    Unavailable,
    /// Nothing that the oracle has a view on.
    NoClaim,
}

type Judgement = Result<Verdict, (Promise, String)>;

pub fn judge(exchange: &Exchange, oracle: &Oracle) -> Result<Verdict, Violation> {
    let judgement = match (&exchange.question, &exchange.outcome) {
        (_, Outcome::Watermark(Some(watermark))) => judge_watermark(watermark, oracle),
        (Question::Query { subject, at, provisional }, Outcome::Answer(answer)) => {
            if at.is_some_and(|at| at != answer.block) {
                Err((Promise::RefusedPastWatermark, "the bound is not the block that was asked for".into()))
            } else if !answer.certified && !provisional {
                Err((Promise::RefusedPastWatermark, "an uncertified answer was not asked for".into()))
            } else {
                judge_answer(subject, answer, oracle)
            }
        }
        (_, Outcome::Unanswered(_) | Outcome::Refused { status: 503, .. }) => Ok(Verdict::Unavailable),
        (_, Outcome::Refused { status: 409, code, .. }) if code == "past_watermark" => Ok(Verdict::NoClaim),
        (_, Outcome::Refused { code, .. }) if code == "limit" => Ok(Verdict::Unavailable),
        (_, Outcome::Refused { .. } | Outcome::Malformed(_)) => {
            Err((Promise::CleanReplies, "a valid question got neither an answer nor a documented refusal".into()))
        }
        _ => Ok(Verdict::NoClaim),
    };
    judgement.map_err(|(promise, why)| promise.broken(exchange, why))
}

fn judge_watermark(watermark: &Watermark, oracle: &Oracle) -> Judgement {
    if !(watermark.block + 1).is_multiple_of(corvid::CHECKPOINT_INTERVAL) {
        return Err((Promise::NoOrphans, "W is not a checkpoint".into()));
    }
    match oracle.hash(watermark.block).zip(oracle.events(watermark.block)) {
        None => Ok(Verdict::Unjudged),
        Some((hash, _)) if hash != watermark.block_hash => Err((Promise::NoOrphans, format!("the chain has {hash}"))),
        Some((_, events)) if events != watermark.events => Err((Promise::RightAnswers, format!("expected {events}"))),
        Some(_) => Ok(Verdict::RightWatermark),
    }
}

/// A provisional answer that names a canonical block must be right too: that catches orphans left by a rollback.
fn judge_answer(subject: &Subject, answer: &Answer, oracle: &Oracle) -> Judgement {
    match oracle.hash(answer.block) {
        Some(hash) if hash == answer.block_hash => match oracle.expect(subject, answer.block) {
            None => Ok(Verdict::Unjudged),
            Some(expected) if expected == answer.summary => Ok(Verdict::Right),
            Some(expected) => Err((Promise::RightAnswers, format!("expected {expected}"))),
        },
        _ if !answer.certified => Ok(Verdict::OffChain),
        Some(hash) => Err((Promise::NoOrphans, format!("the chain has {hash}"))),
        None => Ok(Verdict::Unjudged),
    }
}
