# Certificates for large books, dates and many files

## Books of millions of lines

A reconciliation of all 1,200 funds has 8.2 million lines. Its certificate listed every one, at about 190 bytes each, so it would have
had 1.5 GB. It was refused at 256 MiB, and checking a file takes several times its size in memory.

| Option | File | Memory to verify | Why not |
|---|---|---|---|
| Raise the limit | 1.5 GB | Several GB | Not bounded |
| Parse as a stream | 0.9 to 1.5 GB | Bounded | Members may stand in any order while the digest sorts them, so it takes two passes, and a parser written by hand in Python |
| A second file with the books | The same, in two | Bounded | Two files to keep together, for entries that no offline step can check |
| **Name the books by their digest** | Follows breaks and wallets | Follows the file | Chosen |

Only the last was built; the others' sizes are estimates. It works because the books equal the chain outside the breaks. A replay has the
chain's balances and the file has the breaks, so it can make the books again and compare the digest. Entries of zero cannot be made
that way, and they decide `matched` and a break's `kind`, so they stay listed. The proof is as strong as with the list. What is lost is
the row of a hidden break, and a reader's sight of the agreeing rows, so books of up to a million entries are still listed.

A replay's memory is not bounded: it keeps a sum for each fund and token. It used to keep a statement's seven for every kind of
report, and now keeps one unless the report is a statement. A random linear fingerprint of the balances would need no memory, but the
cluster would have to commit to the books before the reader drew it, which takes the list again.

Eight funds of 983,000 tokens each, 7.9 million lines and 558 MB of books with eight breaks, gave a file of 7,298 bytes. `verify` took
44 MB at its peak, the Python verifier 25 MB, and a replay 1,164 MB. That was one run of a debug build on a busy machine, so its times
(62 s to certify, 91 s to replay) say little.

## Cut-offs

A certificate for 31 March named only a block, and nothing showed that a later block was not also in March. The file already had the
headers from its block to a signed checkpoint, so the second header's time is the proof. Two cases needed more. If the block is itself
a checkpoint's, the headers go on to the next one. If the cut-off equals the block's time, which may be W's, no second header is needed,
because times rise strictly. A statement's start is as much a cut-off as its end, so it gets a second bound of the same form.

## One reading for many files

A set of rules for each file would cost two look-ups a transfer for each file. The files' wallets go in one table instead, and the ranges
that are fetched are cut at every bound, where that file's hash and sums are checked.
