# One large fund ended the workers again and again

**Found by** an independent test of 0.7.0 under memory limits, run by a model.

**How it showed.** Workers with `workers=1` had the manual's 1 GiB on a machine of eight cores. After the import of a fund of 40,000 wallets, the kernel ended each one that took its job, and the sums were never built.

**Cause.** The job sized its legs and its threads by the machine's cores. The allowance goes by `workers`. Merges of the index had a limit of their own, and nothing added the two up.

**Fix.** Jobs of sums go by `workers`, and divide themselves to fit. They and the merges reserve from [one memory](../owners-and-memory.md) before they read. A job's reads now share one limit, where each had had all of it.

**Cost.** A node with fewer `workers` than cores builds sums on fewer threads, and in more parts. The slowdown was not measured.

**Test.** `a_large_job_waits_for_the_memory_that_other_jobs_hold` and `the_largest_job_fits_the_memory_of_any_worker`.
