# An approved break and its file were missing from a package

**Found by** an independent test of the audit features of 0.7.0, run by a model.

**How it showed.** Two invented rows had one date. The large one was approved with a file, and a ledger without it was saved in another register. The package had neither the break nor the file.

**Cause.** A break of an earlier register was dropped as a repeat if the last register had one of the same subject, whatever their amounts.

**Fix.** Nothing is dropped. A package has each register's breaks, and those of the earlier ones are `superseded`. Dropping only exact repeats with no explanation was considered, but `breaks list --period` and the package would then still differ.

**Cost.** Books that were saved in two registers have each break twice, and the superseded ones stay in the verifiers' count.

**Test.** `a_run_in_another_register_loses_no_break_and_whoever_it_affects_is_told`.
