# Fuzzing the wire form and certificates

A source's replies and a certificate's file both come from people whom the reader does not trust. The property tests in `cargo test` draw
their input blindly, so libFuzzer was run on both as well, with AddressSanitizer and overflow checks. Each target had two processes for
12 minutes on a busy machine, seeded with true replies and files.

| Target | Required of every input | Inputs | Failures |
|---|---|---|---|
| Replies in all four codecs, up to 8 KiB; request paths | The same frames however the reply is cut; no more bytes than declared; frames survive packing; both ways to a fingerprint agree | 4.1 million | None |
| Files up to 20 KB, changed as bytes or as JSON values | Accepted only with a true file's digest. Signed again with the cluster's key: only with a true block and event. A short reason otherwise. | 2.3 million | None |

The files that the fuzzer kept, and those that parse signed again, went through both verifiers: 17,868 in all. Both accepted the same
225. The targets were not kept: they found nothing, and need a build of their own.

Chunk heads that declare from 1 to 256 MiB were skipped for speed, and the zstd library is C and was not instrumented.

## Found by reading

The fuzzer cannot sign as the chain, and does not see memory that is reserved and never touched.

- A packed block's buffer was sized by its header's event count, so a few hundred bytes could hold 256 MiB of address space. The
  per-transaction counts size it now, which a block must bear out to open at all.
- The Python verifier crashed on a body that the chain had signed but that was cut short, and read on past faults at which the Rust one
  stops. It also took a key of small order, under which one signature fits every file. The two now agree on these.

## Large files

CPU time and peak memory of a rejection, before [the signature came first](bugs/forged-certificate-took-gigabytes.md):

| File | `ledgerproof verify` | `verify.py` |
|---|---|---|
| 300 MiB | 0.4 s, 0.3 GB | 0.5 s, 0.3 GB |
| 255 MiB of `[` | 0.3 s, 0.3 GB | 1.5 s, 1.3 GB |
| A number of 255 MiB | 0.5 s, 0.3 GB | 2.5 s, 1.6 GB |
| 255 MiB of headers | 2.3 s, 1.2 GB | 5.6 s, 1.1 GB |
| 89 million empty names | 13 s, 3.1 GB | 31 s, 2.2 GB |
