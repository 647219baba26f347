# A lost file of one register made another's superseded break approved again

**Found by** an independent test of the record of 0.7.0, run by a model.

**How it showed.** A period was saved in a second register, and every copy of that run's file was deleted. Under the period, the first register then listed its break as `approved`, with no error.

**Cause.** A listing checked only for holes in its own register. But a state in a period depends on the fund's last run in any register.

**Fix.** Whatever is read under a period makes the package's check too. A break that is read with no period leaves that period out, and warns.

**Cost.** Those listings get 503 until the file is back or is given up.

**Test.** `a_lost_run_of_another_register_stops_the_listings_of_its_period`.
