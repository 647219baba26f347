# A space before a quoted name made a second fund

**Found by.** An independent test of holdings, files and certificates, run by a model.

**How it showed.** `0x02ab.., "Oak"` below `0x01ab.., Oak` registered the funds `Oak` and `"Oak"`.

**Cause.** CSV has no quoted cell after a space, and cells were trimmed only after they were read.

**Fix.** A wholly quoted value after spaces is unquoted. Names that differ only in quotation marks are spellings of one, so
they cannot both be registered. A new name or symbol that starts or ends with an unpaired mark is refused.

**Cost.** A new fund named `Fund 12"` is refused. One that is registered already is not.

**Test.** `a_quoted_value_may_follow_a_space` and the three `no_slip_changes_` tests, all seen to fail.
