# The command line called an answer that reads the clock provisional

**Found by.** A model's reading of the command line's code.

**How it showed.** `ledgerproof sql 'select current_date'` ended with "PROVISIONAL, not certified", though no fork can change it.

**Cause.** Every answer that is not certified had that label.

**Fix.** Unless `--provisional` was given, the label says that the query reads the clock, as the console's does. The CSV heading and the
PostgreSQL notice keep their word, which programs read.

**Cost.** None.

**Test.** `the_demo_certifies_its_chain_and_resumes` checks both labels, and was seen to fail.
