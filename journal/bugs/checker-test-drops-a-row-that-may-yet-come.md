# The checker's test drops a row that may yet come

**Found by** a full run of the checks, in which `test_a_row_lost_or_repeated_between_pages` failed once.

**How it showed.** The test removed the first row of a page, and the checker found no fault. The honest record kept every promise.

**Likely cause.** The record was not kept, so this is from reading. The rows of a wallet that joins have no set order within their block. If a page has only those, and its reader stops there, a missing one could still come on the next page.
The checker is right to pass that, and the test's random load can make such a page the last.

**Fix.** The test picks a page whose first row is of an earlier block than its last. Its three forgeries are the same.

An independent review by a model confirmed that mechanism with made-up entries, and found a second. Only the last reply for a page was judged, and an uncertified one could hide the forged one.
[Every reply is now judged](checker-judges-one-reply-for-a-page.md).
