# Three tests had lost a case

**Found by** a model's review of the changes for 0.3.0 (K75).

| Test | What it had lost | Now |
|---|---|---|
| `all_that_is_listed_gets_the_answers_that_postgres_gives` | The array `{0}` of `numeric` had given way to `{}` | It has both |
| `sealed_keys_become_runs_with_no_read_and_merging_keeps_every_one` | It had demanded no backlog at the first merged view, and looked up every key there. Once the backlog counted merges too, it waited for a later view | It demands no hole and looks up every key at the first view, and looks them up again once no merge is owed |
| `a_join_larger_than_memory_is_answered_and_frees_what_it_took` | A join by block of 21,500 rows had given way to one of 400,000 | It has both |

**Cause.** Each change replaced a case where it could have added one. The system passes the old cases unchanged.

**Cost.** The locator's count of holes is public, for the test. None of the three rests on a time.
