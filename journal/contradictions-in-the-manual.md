# Contradictions in the manual

A model compared the pages of 0.5.0 with one another, with the project's aims, and with 0.3.0. It found 21 contradictions, and many promises that had shrunk. Another model then judged each against the code.
If the product broke the stronger statement, that was a bug. The words changed only if they were never meant, or if no fix is possible.

"Tried" means on three real nodes. The other verdicts rest on the code, its tests and the linked entries.

| Subject | Verdict | Reason |
|---|---|---|
| 1. Every gap names its event | Full disks are fixed. For the rest no fix is possible | [Gaps are now listed on full disks](bugs/gaps-in-history-on-full-disks.md). A position needs the counts that a header commits to. If no endpoint serves those, or the header has only a root as Ethereum's does, a hash shows that a block differs and not where. The guarantees now say so |
| 2. A crash loses nothing that has a record | Kept. The words lacked a case | A crash loses no commit, and [saved blocks outlive a fork](bugs/an-unsigned-branch-deleted-saved-blocks.md). Most disks going back is more than a crash. To survive that above W, the tip would have to wait for the archive, and stop with it |
| 3. W never moves back | Kept within the fault model | `--allow-lower-watermark` is an operator's order after the archive is lost too, which the guarantees now list. In a dispute W stays, and answers end lower lest a fork be certified |
| 4. W rests on the chain's signature | Words, and open | Nothing signs Ethereum's execution headers. The guarantees now name the signer. To check the beacon chain's validators is possible, and is listed as open |
| 5. Queries past W are refused or marked | No fix is possible | [A plain number shows no period](what-no-check-can-tell.md#a-periods-end-in-a-plain-number). A BI tool gets provisional answers only if its URL asks for them, and it is the tool that drops the notice |
| 6. The archive never has the query log's only copy | Fixed in the product | [only-copy-of-the-query-log](bugs/only-copy-of-the-query-log.md) |
| 7. A file has three copies | Words | It was meant of new files. History that is larger than the disks is the purpose of a bucket |
| 8. One of three members restarts only while both others are up | Words | That dates from before the record. Tried: with one down, a second restarted, and questions were answered after 3 s |
| 9. Lag and answers with a zone lost | Open | 5 s is a target and 10 s the promise, and 1.7 s was the worst seen. But questions do fail if the bucket cannot keep up. [That is partly fixed](overload.md), and the pages now lead to the known issue |
| 10. A limited analyst learns nothing of other funds | Words, and open | To hide that a wallet is shared would let a certificate claim all of it with no warning, so both promises cannot hold. A period belongs to no fund. [The version's number](what-no-check-can-tell.md#keys-and-rights) is open |
| 11. The error of a query whose user loses a fund | Fixed in the product | Tried: SQL said that the token was revoked. [It now gives 503, as holdings do](bugs/errors-that-gave-wrong-advice.md) |
| 12. A version's number is never used again | Fixed in the product | [slow-clock-reuses-a-version](bugs/slow-clock-reuses-a-version.md). Two histories of a conflict gave their numbers out before either knew of the other, which is beyond the fault model. So is [an old copy of a lost archive](bugs/older-copy-reuses-versions.md) |
| 13. The same answer for ever | Words | To keep a wrong answer after its fix was never meant, nor to hold back a new warning. `--until` is part of a reconciliation's bound, and [a closed period now pins it](bugs/closed-periods-breaks-moved-with-w.md) |
| 14. A gap is listed only when every endpoint was tried | Open | It holds only for the endpoints of the worker that reports. [reports-that-were-slightly-false](bugs/reports-that-were-slightly-false.md) has the options |
| 15. A revoked token works nowhere | Fixed in the product | [signed-out-access-token-works-again](bugs/signed-out-access-token-works-again.md). The four metrics of a node with no quorum only say why it cannot answer. Tried: its 503 gives that reason to any token |
| 16. The query log has every question within 60 s | The 60 s are fixed. For the refusals no fix is possible | [hanging-collector-keeps-its-turn](bugs/hanging-collector-keeps-its-turn.md). A node that cannot write the log [must still say so](bugs/possible-losses-that-are-not-real.md), and that refusal can have no entry |
| 17. Every earlier configuration opens | Words | A node cannot guess where a cluster's archive is. The upgrade's steps always said so |
| 18. Exports name their bound, never look whole, and have no limit | Words | psql writes a `\copy` file, and a row with the bound would be a wrong row. A stream has no limit of size, but has a query's ten minutes, which keep it from pinning files for ever |
| 19. `--no-items` | Words | The commit that added it refused the three other options. Tried: each refusal names the pair |
| 20. A restore answers within seconds | Words | Tried: `restore` took 25 s, and the nodes answered 2 s after their start. The figures are now on one page, which says what they leave out |
| 21. No user starves another | Open | [A flood](overload.md) and [one large allocation](bugs/uncharged-memory-ends-a-node.md) are partly fixed. The promise stands, and they are known issues |
| W, changes and a cold start need the archive | No fix is possible | [Disks that went back look like current ones](bugs/voter-that-missed-two-starts.md#waits-that-stay). It is the price of losing nothing to them. Copies in two zones are that of surviving a zone |
| One store and a bucket suffice for a write | Meant | [history-in-the-archive](history-in-the-archive.md). A last copy on a store goes only once the bucket's has been read back |
| A backup has no query log, and losses go unnoticed | Fixed in the product | The stores keep a second copy, and [both losses are named](bugs/restart-hides-older-disks.md). Every restore names one, since [a real loss would look the same](bugs/possible-losses-that-are-not-real.md) |
| The log is collected within 60 s, not every 10 | Meant | Each round is now paid for in requests to a bucket. An entry is synced in two zones before its answer is sent |
| A backup of any size restores, and `demo` and `init` overwrite nothing | Still true, and stated again | Each has a test. Tried: both commands refused, and left the file alone |
| An upgrade needs an archive and every voter, and old verifiers reject new files | Only from 0.4.0, as the page now says | Any voter of those may alone have a change. Tried: two of three voters of 0.5.0 started under this version. A verifier must reject what it cannot check |
| A failed step of rotation is not skipped, and discarded ledgers are kept | The first still held. The second is fixed in the product | [conflict-deletes-the-other-ledger](bugs/conflict-deletes-the-other-ledger.md) |
| The same answer only until an upgrade | Meant | As 13 |
| `status` is a 503 without a quorum | Meant | [The old reply accepted revoked tokens](bugs/cut-off-node-trusts-its-old-view.md) |
| A reader that is silent for 30 s may lose its files | No fix is possible | [It cannot be told from a dead one](bugs/waits-and-packs-that-stay.md). Its query fails, and is never short |
| After a failed sync a node only takes no copies | Meant | [Otherwise two bad stores of three would stop all answers](bugs/writes-go-on-after-failed-sync.md) |
| Clocks end sign-ins and passwords | No fix is possible | Both are new, and the provider's tokens expire by the time of day |
| A bound ABI can take a token out of every balance | Meant | [Its balances were wrong before](bugs/transfer-that-indexes-its-amount.md) |
| Titles are refused, changes need a revision, addresses a checksum, and periods a limit | Meant, but for plain titles, which are fixed | Each refusal took the place of a wrong answer or an undone change. [plain-title-was-refused](bugs/plain-title-was-refused.md) |
| Work stops within a second, with three exceptions | Two are fixed in the product | [Planning](bugs/planning-cannot-be-stopped.md) and [searches](bugs/one-search-cannot-be-stopped.md) now stop. A long reading must go on, or a busy wallet would never be answered |
| A query node may need 16 GiB | Meant | It goes by the cores. One of four cores still needs 4 |

Three of the product's faults had been written into the manual as exceptions, and each took under 30 lines to fix. Two of the manual's faults were sentences that a later design had made false, with nothing to notice it.
`crates/ledgerproof/tests/named_tests.rs` now notices at least a test that has gone, and an expected failure that the known issues lack.
