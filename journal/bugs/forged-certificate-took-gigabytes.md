# A forged certificate took 3 GB to reject

**Found by.** [Fuzzing the verifiers](../fuzzing-chain-and-certificates.md) of 0.3.0. It had been a known issue since.

**How it showed.** A file of 255 MiB with 89 million empty names took `verify` 3.1 GB, and verify.py 2.2 GB.

**Cause.** Both built the whole document before they looked at its signature, so that a rejection could say what had changed. A value of three bytes takes 24 or more once it is built.

**Fix.** A file of over 8 MiB has its signature checked first. The digest is made from the canonical text, which is no longer than the file. Depth, an object's members and the number of values are bounded
beyond anything that a cluster can write. The last also bounds a hostile file that the cluster's own key has signed.

| Rejected | Why |
|---|---|
| Only bounding the number of values | Honest files have over ten million, and so many short names still take Python gigabytes |
| A lower limit on size | Released certificates must stay valid |
| The signature first for every file | "A row was removed" helps a reader more, and a small file cannot cost much |

**What nearly went wrong.** The first draft let a repeated member replace the earlier one. A hostile `report` before the honest one would have passed the signature, and then been built. And Python's digest lost the commas
between an array's objects, so it rejected every large honest file. No test had verified one until then.

**Cost.** verify.py reads a large file twice, which adds about 2 µs for each value. In a debug build, the rejections now take:

| File of about 255 MiB | `verify` | verify.py |
|---|---|---|
| 89 million empty names | 1 s, 0.3 GB | 32 s, 0.3 GB |
| 16 million short names | 7 s, 0.8 GB | 31 s, 0.8 GB |
| One string, with an escape | 6 s, 1.1 GB | 5 s, 0.8 GB |

**Test.** `nothing_is_built_from_a_large_file_before_its_shape_and_its_signature_are_checked` and `the_python_verifier_rejects_a_large_forgery_in_little_memory`.
