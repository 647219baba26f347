# Tests that raced what they tested

**Found by** the full run of the checks on a very busy machine, and then by a model that read the tests that are new since 0.7.0, and ran 93 of them up to nine times each, up to sixteen at once on two cores. The product was right in each.

| Test | Cause | Change |
|---|---|---|
| `a_scan_of_the_breaks_reserves_its_memory…`, which failed in that run | It asserted the charge in a handler of `select!`. By then the statement has been dropped, and other threads are giving its memory back | It notes the charge inside the read itself. That is stricter, since a reservation made just after the read began would have passed |
| `a_scan_that_finds_too_many_legs…`, 5 failures in 9 | It counted the store's reads during a second question, while the holder was still reading for the first, which had been given up | It holds up every read, and the second question must end all the same. It fails if the overflow is not remembered. It then passed 24 runs of 24 |
| `known_issue_quiet_blocks_grow_a_batch…`, 2 failures in 9 | Its endpoint joined 260 MiB before it sent a byte, and so counted as silent after 5 s | The endpoint streams the same bytes. It then passed 12 runs of 12 |
| `the_demo_certifies_its_chain_and_resumes`, one failure with `Address already in use` | Most likely it started a node again too soon. It waited for `/proc/PID/exe` to go, which the main thread's end is enough for, while other threads keep the sockets. [Another demo](demos-pick-the-same-ports.md) could have done the same | It waits until the process has been reaped |
| The five tests of `retractions.rs`, not seen to fail | They require a request's first poll to be pending, but a writer on another thread may finish while that poll waits for a core | That poll runs on the only worker |

**A wrong guess** about the first was that the count of references rose before the reservation. It rises only in the read.

**Two tests had become weaker,** and are strict again. That of the attachments' room now pins two users' shares to the byte, which only one total fits. Its last refusal
came from a share that was full already, and now comes from the smaller stores. That of a lost file of entries requires breaks' numbers to skip past the time of the restore.
