# A period's shorter log got honest files rejected

**Found by** an independent test of the fixes to reconciliation and periods, run by a model.

**How it showed.** Both verifiers rejected two packages with their link, if the earlier had a reconciliation of transactions. A certificate made with `--period FY --since q3.json` landed in a longer log, so FY's package refused it. 0.5.0 took both.

**Cause.** [A period's log now ends at its last block](periods-log-had-later-blocks.md), so `until_block` is always past it, and [that block must now be linked](disputed-until-block-is-accepted.md). Each fix was right alone.

**Fix.** A certificate or a link may have an `extension`: a log that begins with its own and with the other file's, and has the blocks on which the shorter one rests. `prove link` and `--since` read those blocks
from the earlier file, or from the certificates beside its manifest. A period's certificate keeps its log, and links a longer one in the same way. A file that needs no extension has the bytes that it had.

| Rejected | Why |
|---|---|
| Not asking for `until_block` to be linked | A certificate that rests on another history would pass again |
| Proving those blocks in the link's own log | This was the first plan. A period that ends within the window of the one before has a log that is too short for it |
| Ending a period's log at its window | A row's hash may be found at any distance, and a dispute after the period would change its root again |
| Asking that every extension be linked too | A package would then not verify without the interim certificate that one of its files names |

**Cost.** A new member of the third format, which the verifiers of 0.5.0 reject. Over HTTP the caller must name the blocks, in `until_blocks`. A manifest that was taken out of its folder gives a link without them.

**Test.** `a_package_with_transactions_verifies_with_any_file_that_it_is_linked_to`, `a_certificate_stays_in_its_period_s_log_though_the_earlier_file_s_is_longer`, `an_extension_links_a_block_only_to_its_own_history`
and `both_verifiers_judge_an_extension_alike`.
