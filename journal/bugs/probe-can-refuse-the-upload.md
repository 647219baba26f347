# A test's probe could have its own upload refused

**Found by** runs of every check on a starved machine (K279).

**How it showed.** `no_route_makes_more_of_a_body…` failed once in five runs, since its endless upload was never seen to be charged.

**Cause, which is not proved.** The test learns that the upload is charged by sending a request that needs 135 MiB, until that is refused. Of two requests that do not fit together, the one that asks last is refused.
If a probe holds its memory when the upload's last 50 kB are read, that is the upload, and the test then probes in vain. Sending the last 2 MB slowly, beside the probes, did not provoke it in one run.

**Fix.** The test watches the upload's reply too. After a 503 it begins again, three times at most, and any other reply fails it at once with that status. So this race no longer fails it, and another cause would be named.
An independent review, by a model, asked for that bound.

**The others of K279.** `sealed_keys_become_runs…` passed 60 times of 60, ten at once on four cores. Its one lead was that keys are dropped before their commit. The code no longer can, since an `Offer` keeps them until the commit has been tried.
`a_run_is_written_before_it_is_full…` passed 150 times of 150. Neither was changed, and the cause of the first one's single failure is still not known.
