# One import of millions of funds ended every node, and again at each start

**Found by.** An independent stress test, run by a model.

**How it showed.** A file of 222 MiB had 4.5 million funds of one wallet each. A majority of the nodes passed their 5 GiB, and did so again whenever they read the log.

**Cause.** Each request had a limit, and the state had none. A line was charged 104 bytes on the node that read it, and a fund takes over 1 KB on every node, for good.
Tokens, users' lists of funds, ABIs, periods and keys could add up in the same way. So could the names in changes that found nothing to remove, which are kept to shut out delayed changes.

**Options.** A limit on a file's funds would not stop twenty smaller files. A check in the handler alone would let concurrent imports pass together.
Applying each change to a copy and measuring that is exact, but does a large import's work twice on the ledger's thread, and again for each change that waits for the record.

**Fix.** `ledger/src/size.rs` gives each list a limit by count and by bytes. The commit works out what a change adds, adds what waits for the record, and refuses if a figure that grows would pass its limit.
Nothing is checked when a state is read or an old log is replayed, so what 0.5.0 stored still opens. The handler makes the same check before it sends an import's parts, and so do a dry run and `init`.
Parts of imports that were given up are now dropped by their bytes, and not only by their number.

**Wrong guess.** I expected that taking rows out of a fund would free bytes. It moves them to the fund's history, and adds a little. Such a change is therefore counted as free, or a full list could never be corrected.

**Cost.** A change that adds something makes one more pass over its list. History is never dropped, so a cluster that has used its 1 GiB of funds can add no more rows.

**Tests.** Those in `ledger/tests/ledger/size.rs`, `the_list_grows_by_what_was_foreseen_and_its_history_counts` and `large_imports_that_were_given_up_do_not_pile_up`.
