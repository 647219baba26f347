# Behind a redirect, a change exited 0 and did nothing

**Found by** an independent test of host names and proxies, run by a model.

**How it showed.** With a proxy that answers 301, `funds import` and `keys rotate` exited 0, and nothing had changed.

**Cause.** The HTTP library follows 301, 302 and 303 with a GET, as browsers do. The same paths list the funds and the keys, and the
command showed that listing as its result.

**Fix.** The command line follows only 307 and 308, which keep the method. Any other redirect is an error that names the new address.
I thought of following all of them for a GET, but `sql` is a POST, so such a proxy never served the command line whole, and one rule
is easier to trust.

**Test.** `a_redirect_that_would_turn_a_change_into_a_listing_is_an_error`, which fails on 0.3.0.
