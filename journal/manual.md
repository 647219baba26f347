# A manual for a newcomer

## The problem

The README, the architecture and the pages directly under `docs/` had 59,800 words. No page followed an audit from start to end, and none explained W before using it.
The README spent about a third of its words on limits and known issues. Exceptions stood in the main path, and earlier attempts to shorten the pages had
compressed sentences into riddles. A review compared the manual with TigerBeetle's and SlateDB's, and found that the cure was fewer topics.

## What was done

The same pages, with a tutorial and a page of concepts added, now have 33,100 words. The aim was half, so it is missed by about 3,000.

| Cut | Where it is now |
|---|---|
| Tables of HTTP parameters and of replies' fields | `/openapi.json`, which is generated |
| Lesser options | `--help` |
| Rare refusals, and what to do about them | The message itself |
| Tuning constants of admission, the cache and the query log | The code, and `docs/internals` |
| What earlier versions wrote | The end of the changelog |
| Recipes for making a bucket | Nowhere. The manual keeps what the bucket must offer. |

To find limits that had been dropped by mistake, a script listed each number with a unit that the old pages had and the new ones lacked. It found 22, all of them
examples or tuning constants. It cannot see a lost rule that has no number, or a number that also occurs elsewhere.

## The tutorial's test

A chain of 60,000 events would have been cheap, but its wallets and balances are not those that a reader sees, so the test could only have checked exit codes.
The test therefore starts the real demo, with three nodes, and compares the printed lines with the page. Unoptimised, that took 20 s on four cores, 41 s on two, and 110 and 130 s on one.
The cost is that any change to the demo's chain needs new wallets in the tutorial.
