# One analyst's attachments filled the stores, and W stopped for good

**Found by** an independent test before 0.7.0, run by a model. No release had it.

**How it showed.** On three disks of 300 MiB, an analyst explained one break 14 times, each with a file of 16 MiB. W stood from then on, with a bucket as with a folder.
With `cache_mib = 64`, attachments of 80 MiB evicted every index, and holdings then failed while the bucket did.

**Cause.** A register's files have three copies that no store evicts, and nothing deletes an attachment. Their only limit was 256 GiB, whatever the disks.
It is [the query log's fault](logs-copies-fill-the-stores.md) again, in the next kind of file that users make.

**Fix.** Attachments and their copies may take a tenth of the stores' room, which is the log's share too. Past it, an explanation with files gets 422, and one with none is taken.
The room counts only what can be spread evenly over three stores or more. A plain sum would let one large disk excuse the filling of two small ones, and the smallest disk alone would let one
that is nearly full refuse every file.

Evicting attachments to a bucket was the other option. It would end the promise that they survive the loss of the archive, and would not help beside a folder.

**Left.** One user can use up the share for everybody, until the stores grow.

**Test.** `attachments_and_their_copies_take_a_tenth_of_the_stores`.
