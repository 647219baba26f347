# A short silence stopped W for 38 s more

**Found by** an independent test of limited endpoints, run by a model on [the fix for slow receipts](slow-receipts-stop-w.md).

**How it showed.** The only endpoint swallowed requests for 13 s, and then answered all new ones. No node sent it any for 38 s. Before that fix it was 3 s.

**Cause.** A call that had timed out got 40 s when it was asked again. The outage swallowed that request too, and the polls that would have seen its end were such calls.

**Fix.** A request that goes with more than the usual time, when nothing has been answered since a time-out, has a control sent beside it every 5 s. Once a control gets a reply, the request is sent again, and the first reply counts.
Holding the polls to 5 s was rejected, since an endpoint that is slow at everything could then never be used, and swallowed requests for blocks would still wait.

**Cost.** A slow request may be sent twice after a time-out. These controls and the second request are not paced. The script is kept on a debug build.

**Test.** `a_call_that_an_outage_has_swallowed_again_is_answered_once_the_endpoint_is_back`.
