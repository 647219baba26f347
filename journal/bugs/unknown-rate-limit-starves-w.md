# A limit on the rate in unknown words starved W

**Found by** an independent test of public reports, run by a model.

**How it showed.** An endpoint answered 40 calls a second, and refused the rest with -32429. After 90 s no block was certified, and 18,152 calls had been refused.

**Cause.** Only status 429 and a list of wordings slowed the client. Any other failure was sent again at once, and after six tries its work was dropped.

**Fix.** Refusals in a row slow the calls, whatever they say. Slowing for every single one was rejected by arithmetic: an endpoint that fails one request
in seven by chance would sink to a request a second. With two in a row, that takes one in three. A plain call tells a limit from a call that always fails. `eth_chainId` would be cheaper, but gateways answer it for free.

| The limit comes as | Seconds for 256 blocks before, in a release build | After, in a debug build | Calls refused after |
|---|---|---|---|
| An unknown code | None in 90 | 62, 65 and 86 | 568 to 697 |
| A result's text; an error's `data` | Not run again | 74; 44 | 662; 272 |
| The known code -32005 | 44, 55, 63 and 68 | 47, 63, 76, and once none in 90 | 361 to 1,070 |

All ran on a busy machine. The run that failed shared four cores with two other jobs, and its cause was not found.

**Cost.** An endpoint that has answered before and now fails every call is given up on after 10 s, where it took 0.3 s. A call that always fails takes about 1 s.
The nodes still use only about half of such an allowance, since each slows down by itself and overshoots.

**Test.** `a_limit_in_any_words_slows_the_calls_and_is_waited_out`, and `a_call_that_is_always_refused_is_not_waited_for`.

## The calls stayed slow long after the refusals

The script still failed in three of four runs of a release build, on busy cores. A count of the calls in each second showed why. Every refusal until the end of the endpoint's second
doubled the time between calls, so one burst took it to its most, a second. Each answer took only a tenth off, and answers now came once a second. So for 20 s at a time, the cluster made 3 to 7 calls a second where 40 were allowed.

While calls are answered, that time now also halves every 0.5 s. One debug build ran each choice, twelve runs at once on three cores:

| It halves every | Seconds for 256 blocks | Calls refused |
|---|---|---|
| Never, as before | 32, 49, 53 and 62 | 484 to 610 |
| 2 s | 55, 60, 76 and 89 | 543 to 1,105 |
| 1 s | 44, 47, 67 and 72 | 669 to 726 |
| **0.5 s** | 25, 32, 37, 38, 45, 46, 50 and 59 | 408 to 824 |
| 0.25 s | 18, 34, 40 and 55 | 509 to 1,107 |

These runs vary too much to rank the rows, and the old rule did not fail in them. The gain is plain behind a token bucket of 100 calls a second: 4,096 blocks took 47 and 49 s, where they had taken 74 and 79 s. The limit allows 41 s.
The cost is about a quarter more refused calls.

That covered only this script. [One controller](../pacing-an-endpoint.md) has since replaced both rules.
