# Cutting history into ranges

*Partly reversed: [backfill-cost](backfill-cost.md) changed the lanes and the sizes of ranges.*

Density varies a thousandfold along the chain, and the only figures to be had before fetching are the source's sampled
estimates, which nothing commits to.

All runs here are `cargo run --release -p ingest --example pipeline -- DIR --workers 8`, on 20M events, three times each
in turn. The machine's 32 cores had a load of about 100 from other work, so wall times are rough and only large
differences mean anything.

| Cut | Flags | Wall, s | Workers busy | Segments | Bytes/event |
|---|---|---|---|---|---|
| Every 2,048 blocks | `--range-events 100000000 --least-range-events 100000000 --range-blocks 2048` | 9.2, 11.4, 7.4 | 29 to 31% | 56 | 45.9 |
| Every 500,000 events | `--least-range-events 500000` | 4.0, 4.4, 5.1 | 63 to 71% | 41 | 46.1 |
| The same, shrinking to 32,000 at the end | none | 6.6, 3.6, 4.5 | 54 to 69% | 94 | 48.4 |

Cutting by blocks loses clearly: the last few ranges hold most of the events, and one worker does each.

I expected the shrinking tail to win too, and at eight workers **it did not show**, while its smaller dictionaries cost
2.3 bytes an event. It stays for a case that this run does not cover: 20M events make 41 full ranges, so with more
workers than that the rest have nothing to do. On the full chain with 400 workers it touches the last 400M of 11B events.

## A wrong estimate must cost only time

Fetching headers first would give exact counts, but the source would have to produce every block twice, since a header
commits to its content. So a worker streams, and closes a segment at 144 MiB whatever the range was said to hold. If 64
blocks alone exceed that, it authenticates their headers, stores the blocks in pieces, and commits the pieces together.

## Keeping cores busy

Each worker has three lanes that each fetch, seal, store and commit in turn, and one sealing thread. Two of the three may
hold raw blocks. With 4 workers on 50M events the sealing threads were 87 to 97% busy over the whole run.

The first version let an idle lane take its memory permit before it waited for a range. Once there were no more ranges,
idle lanes held every permit, and a lane in the middle of a long range waited for ever. The simulation found it in its
first 24 seeds.

Still open: all lanes begin to fetch at once, so the first seal starts only after 0.2 to 0.6 s, and later on a starved
machine. Small first ranges would shorten that. I did not try them.

The lanes and the sizes of ranges have changed since: see [backfill-cost.md](backfill-cost.md).
