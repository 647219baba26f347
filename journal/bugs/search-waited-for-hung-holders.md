# A search waited for holders whose reads hung

**Found by** two tests in `query/tests/sql/located.rs`, minutes after SQL began to send its located pages in groups. It was in no release.

**Cause.** The new call sent pulses, so a holder whose reads hung seemed to be working. Without those, the caller still waited 5 s before it fetched the pages. By then
the statement had run for a second, and had started again as a wide one, on the same holders.

**Fix.** The call sends no pulses, and the caller fetches the pages as soon as every holder has been silent.
