# The checker left out tokens' rules and backups

**Found by** a model's reading of the project's record (K81).

**Cause.** Its oracle knew only plain transfers, and a backup is secret, so it cannot go into a record.

**Fix.** Once the faults have ended, the checker gives a token each rule in turn, asks every node for a wallet's balance, and works that out from the chain's events.
It takes the rule away again, and asks by both earlier versions. It also takes a backup, and records only the funds, wallets, events and users that
it names outside its query log. Every acknowledged one must be there. Each of the 18 queries is now asked in every run.

**A wrong guess.** I also demanded a backup with no `losses`. A run that wiped a disk during a total restart named a period that the log may lack, as the manual
allows, and lacked no judged entry. That demand is gone; the entries themselves are judged in the log.

**Left.** It restores nothing and changes no member, since it starts no process. It reads no Parquet, and seldom meets a half-built index.
[The manual](../../docs/internals/promises.md#the-checker) lists these limits.

**Cost.** A chain without the events of `checker extremes` has no deposits, so its record fails as untested.

**The long scenario.** `scenarios/long/every-field.toml` had been stopped after 370 s with no verdict. It does not hang: on a very busy machine it passed in 11 minutes, of which
the checker took five and a half to read and judge 1.1M blocks.

**Tests.** `test_a_rule_that_is_ignored_or_applied_to_an_earlier_version` and `test_a_backup_that_lacks_a_change`. Each was seen to fail
with its judge made to accept any reply.
