# A limit on the rate in unknown words starved W

**Found by** an independent test of public reports, run by a model.

**How it showed.** An endpoint answered 40 calls a second, and refused the rest with -32429. After 90 s no block was certified, and 18,152 calls had been refused.

**Cause.** Only status 429 and a list of wordings slowed the client. Any other failure was sent again at once, and after six tries its work was dropped.

**Fix.** [Refusals in a row slow the calls](../../docs/internals/ethereum.md#refusals), whatever they say. Slowing for every single one was rejected by arithmetic: an endpoint that fails one request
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
