# Full stores refused `log` and `backup`

**Found by** two independent tests, of the operator's tools and of scarce resources, each run by a model.

**How it showed.** With two of three disks full, questions were answered, but `log` and `backup` got 503. So the registries, users and
keys could not be saved before work on the disks.

**Cause.** A reader first has the spools collected into a piece, and failed if that piece could not be stored.

**Fix.** If the store refuses it, the reader goes round the spools again, keeps the pieces in memory and commits nothing. It reads them
beside the stored ones, and names losses by the same rule.

**Cost.** Each such reading fetches the spools twice, and holds up to 256 MiB of compressed entries. With more waiting, it still gets 503.

**Test.** `the_log_is_read_whole_while_nothing_can_be_stored`, which fails without the fix.
