# `ledgerproof status` does not say which node stays behind

**Found by** an independent test of the mirrors on narrow links, run by a model. It is open.

**Cause.** The text of the new problem has no name in it. The JSON lists it under its node, and the command prints only the text.
