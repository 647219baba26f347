# Rounding and materiality

**Problem.** In a trial of a year-end audit, books that were kept to eight places gave 58,172 breaks, of which 60 were planted. Tokens that nobody had asked for were breaks too.

## What counts as rounding

| Option | Outcome |
|---|---|
| Any difference below one unit of the last place | It covers truncated books with no option. But half of all errors of one unit in that place would pass |
| Equal to the chain's amount, rounded half up | Books that round halves to even would have false breaks |
| **A whole number of units, within half of one** | Chosen. Truncation has its own option, and a difference of one base unit in exact books is never called rounding |

Rows of several wallets are each rounded, so their sum gets that tolerance for each row. A certificate lists only the sum, and so also carries the number of rows.

## Nothing is hidden

The comparison stays exact, and the policy only classes its result. So a certificate lists every difference, and the replay of balances did not change. Classes, values and totals follow from
each row and the policy, so both verifiers check them offline. The cost is size: rounded books have a row for nearly every balance.

Leaving rounding out of the rows would have made those files small. But a replay would then need decimals for every token, and books that are named by their digest could not be made again.

A difference with no price is a break. Small differences can add up, so each class has a gross total, and there is a warning if that of the immaterial ones and [the rounding](bugs/rounding-of-transactions-hidden.md) reaches the threshold.

## Three files in one request

| Option | Why not |
|---|---|
| JSON with the files in base64, as for SQL | It is held in memory and limited to 128 MiB. A million transactions take more |
| Prices kept in the cluster | They would be shared state, with versions and rights, for what is one auditor's input |
| **A form** | Chosen. `curl -F` and browsers make one, and the books go to disk as they arrive |

The files share `--ignore-columns`. Ledgers often have a `Price` column to ignore, which would have dropped the prices' own. So the two small files are first read with nothing ignored.

## A break grew

An item's ID and the assessment first added 72 bytes to every break, and a test of the memory limit failed: the smallest node would have taken 1.8 million breaks in place of 2. The ID, the price and the value are now boxed.

## Speed

The balances of 1,199 funds, 78,664 rows, were rounded to eight places with halves to even, and 60 were then changed. These are of a release build on three shared cores of a busy machine.

| Comparison | Breaks | Set aside | By the clock |
|---|---|---|---|
| Exact | 48,024 | | 0.64 s |
| `--places 8` | 60 | 47,964 | 0.61 s |
| With 4,000 prices and a small threshold | 58 | 47,966 | 0.74 s |
| The same for the largest fund; for the median one | | | 0.06 s; 0.03 s |
| The certificate of all funds, with prices | 60 | 47,964 | 4.3 s |
