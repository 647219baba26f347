# Demos that started together could pick the same ports

**Found by** a model's reading, in search of what fails tests by chance. It was not seen to happen.

**Cause.** `demo --port 0` drew a port, saw that it and the next ones were free, and prepared its chain for some seconds before it listened on any.
The console's tests start a dozen demos, beside end-to-end tests whose stopped nodes leave their ports free. Two demos of three nodes overlap once
in a thousand draws, so twelve that start together do once in sixteen runs.

**Fix.** A new demo claims a block of 100 ports as the harness does, by listening on its first for as long as it runs.

**Cost.** One idle socket. A demo that is resumed has no claim, and one of over 32 nodes has one for its first block only.

**Test.** `demos_that_start_together_pick_ports_apart`. It was not run without the fix, since it calls the new function.
