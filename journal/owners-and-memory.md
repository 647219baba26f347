# Owners and memory

Four ways to end or starve a node had one cause. `admission` knew users, and the crates below `holdings` did not, so each had limits of its own that counted all users together, or counted the machine's cores.

## How the owner gets there

| Option | Why not |
|---|---|
| A field of the question's bound | It reaches `holdings`, but every call into `accounts` would need one more argument, and a caller that passes a made-up account compiles as well as one that passes the right one. |
| **A task-local account** | It is lost at a bare spawn, and at a stream that another task polls. So a lint forbids the first, and the two places that hand streams on enter the account for each poll. |

Work with no account counts as one more user, with an empty name. So a forgotten owner costs fairness, and never an answer.

## What waits, and what is refused

The plan was to charge everything to the users' one budget. That was dropped on paper. A giant's window takes most of a share while it is summed, and all users together have only 1.25 shares. Two giants would have had every other question refused, which is the starvation that was to be cured.
So what is *read* waits for a permit, of which each user gets a turn, and what is *built* is charged to the user, since only that can grow without bound. The parts are listed in [one page](../docs/internals/memory.md), but they are not one counter. Their sum can still pass the allowance, and the backstop stays.

Jobs do have one counter. Each reserves all that it will need in one step. To reserve for the legs first and for each file later would be tighter, but two jobs could then each hold what the other waits for.

`Turns` was not used inside questions. It has no weights, and it is built to refuse. A semaphore for each user in front of the common one gives round-robin order in a few lines.

## Work that outlives its question

To end a direct sum at the hang-up is simplest, but a client whose time-out is shorter than the sum would never get an answer. To queue the sums in the background lets one user's queue hold up another who asks about the same fund.
So the *question* waits for the permit, and only work that has begun goes on.

## Left as it was

- A shard of a merge that has one very busy account cannot be divided, and can still exceed a small worker's allowance.
- The locator's merges reserve nothing from the jobs' memory.
- Legs that wait for a run are bounded by their makers, who wait for room first. An offer is never refused, since the tip must not wait.
- The first round of a read, up to 8 MiB from each holder, comes before any permit.
- A holder limits each reply of a scan, but reserves nothing for all of them together.
