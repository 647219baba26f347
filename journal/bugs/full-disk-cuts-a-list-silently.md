# A full disk cut the list of breaks with no message

**Found by** an independent test of the clients, run by a model.

**How it showed.** `reconcile --format csv > breaks.csv` wrote 217 of 600 breaks, said nothing, and exited 1 as it does for any break.

**Cause.** A closed pipe must not turn a break into a success. Six places each saw to that by dropping every error of writing once they had found something. The last flush of standard output was ignored too.

**Fix.** All go through `print::found`, which lets only a closed pipe pass.

**Test.** `a_full_disk_is_an_error_whatever_a_check_has_found_and_a_closed_pipe_is_none`.
