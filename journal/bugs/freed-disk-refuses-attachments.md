# A disk that has just been freed has attachments refused with `limit`

**Found by** an independent test of the fixes for sick members, run by a model. It is open, and no fix has been tried.

**How it shows.** For up to 5 s after one of three stores had room again, an attachment got 422 for "the cluster's 0 MiB". A client does not repeat such a request.

**Cause, by reading.** The store takes writes again before it has reported its new capacity, and the room for attachments goes by the smallest of three.

**Test.** None.
