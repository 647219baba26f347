# Look-ups after an upgrade convert all of history

Found by an independent test, run by a model. Conversions are now bounded. A look-up still scans history until the locator is back.

An upgrade from 0.4.0 drops the locator, so a look-up scans every segment until the locator is built again. A segment of the
old format is read whole and converted in memory before it can be scanned. Each choice is cheap alone. Together they make
one look-up convert all of history, and the cache of converted files holds only 256 MiB. Nothing limits how many conversions
run at once, and no memory budget counts them.

These figures are for 24M events on three nodes that shared eight cores of an overloaded machine, with one run each.

| | Finding a transaction | A node's peak memory |
|---|---|---|
| 0.4.0 | 14 to 63 ms | 0.6 GB |
| Upgraded, with no question for 25 s | | 2.1 GB |
| Upgraded, with one client | 8.9 s, and as before after 24 s | 2.7 GB |
| Upgraded, with twelve questions at once | 15 to 21 s | 4.1 GB |

Six of those twelve asked for a wallet's holdings, and got `not_ready` after 5 s.

A limit of four conversions at once was tried, and left out. In a debug build, the twelve questions took nodes to 2.3 to 3.2 GB
with it, and 3.1 to 3.5 GB without. Neither build found a transaction within 60 s. That limit covered only the conversion, and not
the files that wait for it or that scans still hold. A permit cannot simply cover the read too: a scan whose client has stopped
reading is not polled, so it would keep its permit and stall the others.

## The fix

There were three causes, each of which showed only once the one before was gone.

| Cause | Fix |
|---|---|
| A segment was converted whole | Format 2 has a row group and dictionaries for each page. A search reads those dictionaries, and converts only the pages that may have what it wants, 4 MiB at a time |
| The upgrade also drops the lists of emitters. A question scanned whole segments for them, in the 16 or 64 slots that are meant for single pages | Such reads have two to four slots of their own |
| Each node did that for each list, while the same segments were being indexed | A question waits for the index if a list lacks over 256 pages |

Most pages have some event that could name a wallet outside the dictionary, so shapes alone rule few out. A wallet's search therefore also tries a page's long numbers.

The same 24M events on three nodes that shared four loaded cores, with one run each. Two questions were asked at once, and then twelve.

| | A node's peak, MiB | The first transaction |
|---|---|---|
| 0.4.0 | 620 | 0.1 s |
| Before | 3,110 | 16.6 s |
| With the first fix | 2,743 | 12.6 s |
| And the second | 2,422 | 7.3 s |
| And the third | 1,860 | 8.7 s |

Every answer that came was 0.4.0's. A transaction's look-up now takes about 0.35 CPU-seconds. It still waited for seconds there, which we put down to its low priority beside the rebuilding of the indexes.
Holdings got `not_ready` until the index was back, after about 13 s. Letting the old locator serve meanwhile was not built.

The test is `format_2_is_searched_page_by_page_and_gives_what_format_3_does`. The other two fixes have only the figures above.

## Segments of 0.1.0 and 0.2.0

Format 1 has one dictionary for the whole file, so it is still converted whole. A node now reads and converts two such files at once, and the other readers wait before they read anything.

The turns are no semaphore, for the reason above, and because a fair semaphore also hands permits to waiters that are not polled. A waiter takes a turn only while it runs,
and a turn lapses after 5 s unless its conversion has begun. Questions that meet many such files queue for longer. The effect on a node's peak was not measured.

The test is `few_files_of_format_1_are_read_whole_at_once_and_readers_that_have_stopped_keep_no_other_out`.
