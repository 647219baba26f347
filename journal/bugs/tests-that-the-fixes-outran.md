# Three tests failed when the fixes since 0.7.0 first ran together

**Found by** the full run of the checks. Each fix had been tried only with the tests near it.

| Test | Cause | Change |
|---|---|---|
| `a_file_of_entries_that_has_grown…` | Another fix had made a register warn of the entries that were given up | It now requires that warning |
| `the_page_has_every_value…` | Pages now show a control character by its code, and the test's fund has two | It expects the codes |
| `known_issue_a_full_share_leaves…` | An object's stores are drawn, so the full store sometimes lacked no large piece | Its set-up asks until that store lacks 256 KiB. It then passed 12 runs of 12 |

The same run found [a fault of the product](revocation-undoes-a-waiting-change.md), in a scenario that no one had run since that fix.
