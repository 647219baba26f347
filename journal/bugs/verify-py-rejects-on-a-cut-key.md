# The Python verifier rejected a sound file for a key cut short

**Found by.** An independent test of holdings, files and certificates, run by a model.

**How it showed.** With two digits of a key missing, `verify.py` said `REJECTED` and exited 1, where `verify` exits 2. They
also differed on `0X`, and on a rejected file before an unreadable one.

**Cause.** It did not check a key's length, and left other failures to Python's own status.

**Fix.** Keys are read as `verify` reads them, and the first file that is not accepted decides the status. A missing package
also gave 1, and now gives 2.

**Cost.** None.

**Test.** `the_python_verifier_says_what_is_only_attested_and_exits_as_the_other_does`, seen to fail.
