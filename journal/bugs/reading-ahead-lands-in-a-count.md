# Other nodes' reading ahead landed in a test's count of bytes

**Found by** CI, on a commit that had passed twice. The product was right.

**How it showed.** `a_page_of_a_busy_wallet_reads_only_its_tokens_and_all_its_answers_equal_the_model` allows a wallet's warnings a twentieth of the bytes
of its whole holdings. It counted 53,689 and 761,119. The questions themselves read 143 and 648,079.

**Cause.** The test's three nodes share one store, which counts all reads. Each node with the query role reads the emitters of a new run in the background.
The test waited only until the node that it asked had them. The two others each read 83,293 bytes whenever they got to it, and twice that is exactly what CI counted too much.

Running the test again did not show it: 28 runs passed, four at a time on one core. Printing the counts did. Of 24 runs only 10 had the true figures, and the margin hid the rest.

**Fix.** In the layout whose reads are counted, no node is listed with the query role, so none reads ahead. Five other tests count reads in that layout. No limit changed.
With the other nodes seeing the ledger late, 24 of 24 runs now give the true figures, where 20 did.

**Others of the kind**, found by reading. None of them had been seen to fail.

| Test in `accounts/reads` | Depended on | Now |
|---|---|---|
| `provisional_blocks_are_scanned_without_a_wait` | Reading a run's emitters within 200 ms | Its patience is an hour, so a wait hangs it |
| `every_leg_comes_once_as_runs_fill_the_holes`, and all that check the emitters | The same, within their patience | They ask again when told to |
| `if_no_run_comes_the_scan_outlives_its_question_and_serves_the_next_at_a_later_block` | A scan not ending before its question looks at it | Reads are held back until then |
| `holes_that_one_question_waited_for_in_vain_hold_up_no_other` | The same, and a scan at a low priority ending within 2 s | It asks about new accounts until one is answered at its first asking, which none is after a wait |
| `a_scan_that_runs_overtake_is_given_up` | Building a run within 15 s | Only a hang fails it, since the scan never ends |
