# A session's time zone

## The problem

JDBC names the JVM's zone as it connects, and psql names `PGTZ`. It was ignored, so an analyst in Tokyo who counted one
`block_time::date` got the day in UTC, certified.

## Options

| Option | Why not |
|---|---|
| Put the zone in the Arrow type of each time, and in DataFusion's settings | Arrow fails on a local time that is skipped or repeated, where PostgreSQL picks one. Every scan and every node would need the zone |
| Hand the zone to each function that makes a plan exact | Nearly all of them can convert a time, some while DataFusion is still planning. One that was missed would answer in UTC |
| **One pass over the finished exact plan** | Chosen |

The pass turns each operation that depends on the zone into the calls that `AT TIME ZONE` already made. They carry the zone's name, so
fragments and the check of limits need no setting. A session in UTC skips it.

It fails closed twice. A function of a time that it does not know is refused. And it runs again after DataFusion's type coercion,
where anything left to change is a conversion that DataFusion added in UTC, and is refused too.

## What it took

- A literal with no zone was read at once, in UTC. It is now checked at once and read after the pass.
- DataFusion folds the arguments of `generate_series` while it plans, so the series has a planner of its own. That also ended
  the refusal of zones in its arguments. Leaving its steps to Arrow was a wrong guess: a daily series from
  02:30 did not fail at the day that has no 02:30, but silently ended there.
- `block_time::date = '...'` would have read the whole chain for every JDBC user outside UTC. A scan now turns the day's ends into
  instants, unless the clocks skip or repeat one. `AT TIME ZONE` on the column gains the same.

## How it was checked

50 expressions over 707 times around seven changes of the clocks, and 17 queries of the chain on one node and spread, in 11 zones,
against PostgreSQL 15. The first run found one fault. DataFusion's `now()` has no zone, so the pass took our own cast of it for a local
time and would have moved it by the offset. It showed only because the second run refused `current_date`, which is made from it.

`SET TIME ZONE '+09:00'` is refused. PostgreSQL reads it as POSIX does, west of Greenwich. `GMT-09:00` is taken that way, since
JDBC sends it for a JVM at `GMT+09:00`.
