# An anti-join that can fail

## The problem

With derived tables it is tempting to store one outcome for each event, in the events' order. But then the join is true by
construction: a row has no position of its own, so none can be dropped, repeated or invented, and the check proves
nothing.

## What we did

A decoder is a trait that gives rows, each with the position that it claims. The outcomes file stores those positions as
given, right or wrong. After both files are finished, they are read back and merged block by block, and the first
position without exactly one partner is named. Tests put decoders behind the trait that drop, repeat and invent rows, drop
one and repeat another so that the count matches, and skip everything.

Positions as two plain columns would have taken about 14 bits a row. As runs of consecutive positions they take 0.8 bytes
an event, beside 0.7 for the outcome. A sound decoder's runs are the transactions; a faulty one just makes more runs.

Pairing is not enough, since a decoder that says "no ABI" to everything pairs perfectly. So each skip is rechecked by
trying every rule in turn, without the hash index that decoding uses, and must give the same reason. Each decoded row is
checked against the one rule that it names, and against any earlier rule that could shadow it.

Decoding reads the source's bytes while they are in the cache for encoding, and the anti-join reads the stored ones. So
sealing is "write, then scrub", the scrubber runs the same function, and events are unpacked only once.

## What it does not prove

The recheck shares the strict ABI check with the decoder, so a bug there would fool both. We considered rechecking with
`alloy-dyn-abi`, and did not: it accepts bad padding and trailing bytes, follows overlapping offsets, and any
disagreement between two decoders in production would let one contract stall W. It is the reference in a property test
instead: over random nested types and edits, our decoder must take an event exactly when that library reads it and writes
the same bytes again.

## Strictness

Only the canonical encoding decodes: each offset must point just past what came before it. That refuses a few legal but
odd encodings, which land in `undecoded` with `bad_offset`. In return no byte is visited twice, so no event can decode to
much more than its size, and no separate budget of work is needed.

Anonymous events are not decoded at all. Matching them by layout would claim malformed or unknown events from any contract,
and since a later ABI never takes an event from an earlier one, the mistake would be permanent.
