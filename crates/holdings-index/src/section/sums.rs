//! Makes one section from excerpts of several.

use super::{Excerpt, Malformed, SectionWriter, merge_with_items};
use crate::posting::{Kind, Posting};
use accounts::token_range::TokenRange;
use bytes::Bytes;
use corvid::{Height, Span};

/// Joins excerpts of `span` into one section that keeps every posting.
pub fn join(excerpts: &[Excerpt], span: Span) -> Result<Bytes, Malformed> {
    let mut writer = SectionWriter::new(span.start);
    merge_with_items(excerpts, |token, postings, items| writer.push(&token, postings, items))?;
    Ok(writer.finish())
}

/// Sums excerpts of `span` into one section, which is right for any block from the span's last on.
///
/// Each token and item keeps one posting of each kind and form, and one more for each later block at which some take effect.
pub fn sum(excerpts: &[Excerpt], span: Span) -> Result<Bytes, Malformed> {
    sum_by(excerpts, span, Height::MAX, |posting| *posting, |_| true)
}

/// Like [`sum`], but all that has changed a balance within the span becomes one signed [`Kind::In`] of each form, or nothing if that
/// is zero. What takes effect only after `until` is left out.
pub fn net(excerpts: &[Excerpt], span: Span, until: Height) -> Result<Bytes, Malformed> {
    let counted_as = |posting: &Posting| {
        let (amount, count) = posting.change();
        if posting.kind.is_count() || posting.effective >= span.end {
            *posting
        } else {
            Posting { kind: Kind::In, amount, count, ..*posting }
        }
    };
    sum_by(excerpts, span, until, counted_as, |sum| !sum.amount.is_zero() || sum.count != 0)
}

#[inline(always)]
fn sum_by(
    excerpts: &[Excerpt],
    span: Span,
    until: Height,
    counted_as: impl Fn(&Posting) -> Posting,
    is_kept: impl Fn(&Posting) -> bool,
) -> Result<Bytes, Malformed> {
    let (mut writer, mut adder, mut of_items) = (writer_for(excerpts, span), Adder::new(span, until), Vec::new());
    merge_with_items(excerpts, |token, postings, items| {
        of_items.clear();
        items.sort_by_key(|it| it.0);
        for same in items.chunk_by(|a, b| a.0 == b.0) {
            let sums = adder.sums(same.iter().map(|it| counted_as(&it.1)));
            of_items.extend(sums.iter().filter(|sum| is_kept(sum)).map(|&sum| (same[0].0, sum)));
        }
        let sums = adder.sums(postings.iter().map(&counted_as));
        sums.retain(&is_kept);
        writer.push(&token, sums, &of_items);
    })?;
    Ok(writer.finish())
}

/// Applies `combine` to each definition's excerpts of a question's shard.
pub async fn combine_each<T: Send + 'static>(
    excerpts: Vec<Vec<Excerpt>>,
    shard: TokenRange,
    combine: impl Fn(&[Excerpt]) -> Result<T, Malformed> + Send + 'static,
) -> Result<Vec<T>, Malformed> {
    let bytes = excerpts.iter().flatten().map(|excerpt| excerpt.section.len()).sum();
    crate::cpu::compute(bytes, shard, move || excerpts.iter().map(|excerpts| combine(excerpts)).collect()).await
}

fn writer_for(excerpts: &[Excerpt], span: Span) -> SectionWriter {
    SectionWriter::with_room(span.start, excerpts.iter().map(|it| it.section.len()).max().unwrap_or(0))
}

/// Sums the postings of one token or item after another.
pub(crate) struct Adder {
    end: Height,
    until: Height,
    sums: Vec<Posting>,
    /// Those that take effect from `end` on.
    later: Vec<Posting>,
}

impl Default for Adder {
    fn default() -> Self {
        Self::new(Span::new(0, 0), Height::MAX)
    }
}

impl Adder {
    /// For blocks that end at `end`.
    #[inline(always)]
    pub(crate) fn sums_until(&mut self, end: Height, postings: impl Iterator<Item = Posting>) -> &[Posting] {
        self.end = end;
        self.sums(postings)
    }

    fn new(span: Span, until: Height) -> Self {
        Self { end: span.end, until, sums: Vec::new(), later: Vec::new() }
    }

    #[inline(always)]
    fn sums(&mut self, postings: impl Iterator<Item = Posting>) -> &mut Vec<Posting> {
        let Self { end, until, sums, later } = self;
        sums.clear();
        for posting in postings {
            if posting.effective >= *end {
                later.extend((posting.effective <= *until).then_some(posting));
                continue;
            }
            match sums.iter_mut().find(|sum| (sum.kind, sum.form) == (posting.kind, posting.form)) {
                Some(sum) => sum.add(&posting),
                None => sums.push(posting),
            }
        }
        sums.iter_mut().for_each(|sum| sum.effective = sum.source);
        let group = |posting: &Posting| (posting.effective, posting.kind, posting.form);
        later.sort_unstable_by_key(group);
        for same in later.chunk_by(|a, b| group(a) == group(b)) {
            let mut sum = same[0];
            same[1..].iter().for_each(|posting| sum.add(posting));
            sums.push(sum);
        }
        later.clear();
        sums
    }
}
