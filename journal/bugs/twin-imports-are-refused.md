# A large import was said to have failed while its twin took effect

**Found by** an independent test, run by a model.

**How it showed.** Three clients sent the same file of 72,000 wallets within 40 ms, as a proxy's retries might. One got 200. The others got 400, "nothing was imported",
although the funds were then just as they had asked. Ten different files at once also gave two such 400s, which tell a client not to try again.

**Cause.** Imports of the same rows share their staged parts, and the first to finish took them away.

**Fix.** It leaves the version that it made. While that is current, the others succeed with it. An import that really lacks parts now gets 503.

**What held.** In 14 runs with the leader, the receiving node or every node killed midway, and in races of up to ten files, the funds were always those of one whole file,
and the last acknowledged one stayed.

**Test.** `senders_of_the_same_rows_all_succeed_and_a_later_one_imports_them_again`.
