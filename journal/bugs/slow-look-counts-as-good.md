# With a slow archive, replaced voters accepted a revoked token

Found in 0.5.0 by an independent test of the record, run by a model.

## How it showed

Three voters got their bucket's replies after 6 s. Two were replaced where the old three could not reach them, and a token was revoked there. An old node accepted it for another 1.5 s.

## Cause

A look that took over 400 ms counted as made, and a founder waited only 1 s.

## Options

Counting only looks that have ended is the obvious fix. But a slow archive and one that hangs are the same for the first 10 s, so every such outage would stop questions for that long.

## Fix

The successor pays. If a founder cannot show that too few old processes are left to vouch, it makes a roll call and waits 25 s. `restore --take-over` always does. Four more holes had to be closed for that wait to be enough:

- Only eight looks could be under way, so the next might begin 20 s late. Now one begins at least every second.
- Members that rest do not look at all. The roll call wakes them.
- A process that was frozen through the wait vouched 400 ms after waking. Now it waits until a look has ended.
- A founder could be killed during its wait, and the next would see only that one's entry. So it looks back over generations that never ran.

## Cost

A cold start takes 25 s if nearly all voters are absent or have moved. A process that wakes beside a hanging archive does not vouch for 10 s.

An old process counts as ended if a member at hand has its address. Clones that keep their addresses in a network of their own pass for a restart. To close that, every cold start would have to take 25 s.

## What cannot be fixed

Take old voters that reach one another, but neither the archive nor their successors. They receive exactly what they would in an outage of the archive with no successor, so they must do the same in both.
Either they answer in both, or in neither. A lease only moves the choice: questions then stop once an outage outlasts it. The guarantee is that they are answered for any time, so this case stays.

A machine that is resumed from an image of its memory, with clocks that hide the jump, is likewise in just the state that it had before. Only a call to the archive for each answer could tell it, and then no question could be answered in an outage.

## Tests

`old_processes_whose_archive_is_slow_answer_nothing_either` and `old_processes_that_wake_beside_a_slow_archive_answer_nothing_either`.
`outside_the_fault_model_old_processes_that_reach_nobody_answer_from_the_past` shows what stays.
