# What a loss takes from the registers, and what they take of a node

The options below were weighed by reading. Only the chosen ones were built.

## Earlier files

A file of entries is extended by writing a longer copy, so that the ledger lists few files. That made old entries depend on the newest pack.

| Option | Against |
|---|---|
| A file for each entry | The ledger would grow by about 1 KiB for each sign-off, and a node would read each at its start. Merging them later brings the fault back |
| `restore` searches the unlisted packs | A pack of an attempt that was never committed looks the same, and packs are deleted after ten minutes |
| Keeping the replaced files listed | They would have three copies on the stores, and backups would hold each |
| **The ledger remembers where they are in the archive** | It must forget them at some point. It has no clock, so it keeps a count |

## Entries after a loss

An entry that follows a lost one in its register is reduced to what is known to hold.

| It says | If what it builds on is lost |
|---|---|
| A break is new, or has another difference | It holds by itself |
| A break goes on, with these figures | The break stands with them. It keeps its sign-off only if the last run that is left had the same difference |
| A break has gone | It is set aside, since the witness was for a finding that is not known |
| A break is explained | It holds if its run is there, and has the difference that its author saw |
| A break is approved | The same, and the explanation must be the one that its author saw |

A run says nothing of a break that it found unchanged. The first plan was to leave all such breaks with the run before the loss. A package would then have set aside every approved break of a fund for one lost explanation,
and later sign-offs of those breaks would have had no run. So they stand as they did, which is what the package's warning has always said. The checks on sign-offs keep a note from being shown beside another difference.

Entries that are made after the loss was given up build on the result. So the ledger marks which rule a loss was given up under, and a rule can never change.

## Room

Dropping registers from memory and reading them again on demand would remove the limit altogether. But one register can be as large as all of them, and packages, listings and SQL read across registers.
So everything stays in memory, and two things changed. What was far larger than its text was made small, so that a cluster of 0.7.0 opens. And the limit counts an estimate of memory, which a test holds above the allocator's own count.

The room is a fixed 2 GiB, which is half of what the smallest query node is allowed. Sizing it by the node that takes the entry would let a large node write what a small one cannot load.
Runs and sign-offs have separate rooms, so that a cluster whose runs are past the limit can still sign off.

Equal shares would need the number of users, which changes, and a nightly job saves all its runs as one user. Three quarters of what the others have left needs no such number, and always leaves something.
What 0.7.0 let one user take beyond three quarters counts against nobody else. Otherwise the upgrade would leave that cluster as shut as it was.
