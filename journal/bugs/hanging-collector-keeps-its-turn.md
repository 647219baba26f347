# A collector whose archive hung held up the others

It was a known issue of 0.5.0, with a test of ours.

**How it showed.** A node whose archive answered reads and hung on writes kept its turn to collect the query log for up to 15 s. Three such nodes could make entries miss their 60 s.

**Cause.** The others could not tell it from a collector with much to do. The node itself knew after 2 s.

**Options.** It could give up its turn whenever its archive is slow. But beside an archive that is slow for all, every node would then collect at once.

**Fix.** A node says with its place whether it has trouble with the archive. Those that have none pass it over.

**Cost.** One slow request can make two nodes collect at once. The archive picks one.

**Test.** `a_collector_whose_archive_is_slow_is_passed_over_by_one_whose_archive_is_not`.
