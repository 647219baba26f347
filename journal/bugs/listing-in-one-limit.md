# A large bucket could never be listed

Found by reading the code. Each request to the archive has 10 s, and a listing counted as one request. S3 gives 1,000 names a page, so 100,000 packs at 0.1 s a page were too many.
The store then tried again every few seconds, for ever. No absent pack was found by listing, no replaced pack was deleted, and status never called the history archived after the record was mended.
Every test had had a single page.

Each page now has its own limit. The archive in memory has pages too.

Test: `a_listing_has_time_for_each_of_its_pages`.
