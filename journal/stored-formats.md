# Stored formats: replay the old log by the old rules

*Partly reversed: a fund list's digest is now [of the funds that its reader may see](bugs/digest-reveals-hidden-change.md).*

**Problem.** The ledger's snapshots and requests were postcard of the live types, which is positional. No inner type could gain a
field, and a function turned any error in the last two fields into a default. A new index and new reasons for gaps needed those types
to change. Members upgrade alone, each from its own snapshot, replay up to 10,000 old requests, and must end in one state.

## Options

1. **Convert the snapshot, and each old request into a live one.** This was the plan, with the index dropped on the way. It fails on
   paper. Whether an old commit of a fold was refused depends on the folds that were there. A refused commit keeps its lease, that
   lease refuses a later `Acquire`, and so it decides the epoch of every lease after it. A member that had dropped the index would
   grant one lease more, and then fence the old log's later commits: confirmed blocks would vanish. It would also freeze the live
   rules, since each must have its old effect on a replay. The log in `stored/tests.rs` has this interleaving.
2. **Have the old version snapshot before it stops.** It is released, and does not.
3. **Freeze the whole state machine.** Chosen. `ledger/src/stored/released` is 0.2.0's ledger without its readers. Old requests are
   applied to the old state, which is converted at the first new request: one place in the log, the same for all. It costs about
   1,200 repeated lines that never change. In return no command is converted, and both types and rules are free.

Requests and snapshots start with a mark that no old one can have, a padded varint, and the format's number. So nothing is rewritten
in place, and a crash has no migration to interrupt.

## What I first got wrong

I meant to publish a converted view after each old batch. The conversion ends all leases, so such a view says that a file can never
be listed, while a later old request lists it: a store would have deleted it. A member now publishes nothing until the first new
request, which any node's registration is.

## Funds as changes

Each import stored the whole of each fund that it changed, at 23 bytes a row, and founding took one request of 64 MiB. Eighty
corrections of a 40,000-wallet fund passed that. The newest definition is now kept whole, with each version's added and removed rows
to undo. Ten years of daily corrections cost under 100 bytes each, the digest included. Forward changes would have made the newest
version, which nearly every question uses, the dearest. Compactness alone cannot restore every old backup, since each version may
replace every row, so a large genesis also goes in parts.

To check it, 0.2.0 took 80 additions to a fund of 40,000 wallets and 30 full replacements of one of 60,000. It wrote a backup of 439 MB
and said that it could not restore its 111 MiB. `restore` now took 16 s and the founding 19 s, and the same folders opened in place in
14 s. Those are debug builds on a busy machine, and so only show that it ends. Both clusters gave the same rows and digest for version 100.

## Digests

A fund list's digest is of its names and each fund's own digest, so an import hashes only the funds that it changes, and equal lists
have equal digests on any cluster. A chain over the imports would be cheaper still, but would tell apart a list that was lost and
imported again in other steps. Decoders are chained, since their order decides tables' names.
