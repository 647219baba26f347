# Limits are held against the query's own bound

## The problem

[A period that ended after `at` was cut there, and called final](bugs/period-cut-at-the-bound-is-final.md).

## Options

| Option | Outcome |
|---|---|
| Answer, and mark it "so far" | BI tools show no mark, and they are the ones that pin a connection |
| Read past `at` as far as the limit | The answer would no longer be at the bound that it names |
| **Refuse, unless the figures so far are asked for** | Chosen. It is the rule for W, with one block put in the place of another |

The refusal is `invalid`, and not `past_watermark`, which tells a client to wait. A limit that is past W too keeps that code.

## When does a block end?

The first idea was the bound's own time. Then `block_time < '2025-04-01'` would be refused at the last block of March, whose time is a few seconds short of midnight.
Taking the date that was written as `at` mends that, but not for long: the console and any careful script ask again by the block's number.
So a bound lasts until the moment before the next block. At W there is no next block yet, and the rule is what it was.

## What it does not change

A form that can only be judged by its period, such as `extract(year from block_time) = 2025`, is still answered on a table that the user has closed in another way, as by `--period`. They have said where it ends.
An export's ends are still found against W, so a file of the figures so far says where to resume.

A file's `block` is no longer always a bound at which its query is taken: `block <= 100 and block < 300` is refused at block 100, as it would be while W was there. Its `bound` always is.
