# With a slow clock, a second restore gave a version's number to other content

**Found by** a comparison of the manual's pages, by a model. The guarantees said that no clock affects a version, and the known issues that one does.

**How it showed.** A cluster is restored without its archive at noon, so its versions go on from noon's number, N. It is backed up, and makes N + 1. That backup is then restored on a machine whose clock
says eleven. Its next import was N + 1 too.

**Cause.** [The skip](lost-versions-numbers.md) only raised the next number to the clock's, so with a clock behind it did nothing. `resolve-conflict --keep` and `trust-disk` share that code.

| Option | Against it |
|---|---|
| Refuse to restore | It may have been the earlier clock that was wrong, by years |
| Skip by a fixed amount | Two restores of one backup would share their numbers |
| Skip by a random amount | The ledger is deterministic, so three commands would need a new field |
| **Add the clock's number to the next one** | |

**Fix.** The last. Requests of 0.5.0 are replayed as they were.

**Cost.** Once this has happened every clock is behind, and each further loss adds about 1.8 × 10^12. It takes 5,000 of those to pass what JSON's readers hold exactly.

**What is left.** Two restores can still meet if their clocks agree to within as many milliseconds as there were lost versions. A pinned digest tells those apart.

**Test.** `no_lost_versions_number_is_used_again_if_the_clock_is_behind_an_earlier_restores`.
