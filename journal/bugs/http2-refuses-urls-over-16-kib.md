# HTTP/2 refused URLs that HTTP/1 took

**Found by.** An independent test of the system as deployed, run by a model.

**How it showed.** An ABI that was bound to 470 contracts, with a URL of 20 KiB, got 431 over HTTP/2. The manual allows 64 KiB.

**Cause.** Only HTTP/1's limit on a request's head was set, and the library's own for HTTP/2 is 16 KiB.

**Fix.** Both have the same limit.

**Test.** `http_2_takes_a_url_that_http_1_takes`.
