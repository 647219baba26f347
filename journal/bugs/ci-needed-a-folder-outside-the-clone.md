# `.ci/run` failed in a clone

**Found by** a review of 0.5.0's code, by a model.

**How it showed.** By reading: the tests of published Merkle vectors and of recorded Ethereum blocks read folders beside the repository, and panic without them.

**Fix.** `.ci/run` takes those folders from `RFC6962_VECTORS` and `ETHEREUM_DATA`, if they are set. It skips the tests of one that is absent, and names it in its last lines.
The tests themselves still fail without their data, since one that returned early would count as passed. The data is others', so it is not copied in.

**Cost.** None.

**Test.** None of its own. Its lines were run by hand, with and without the folders.
