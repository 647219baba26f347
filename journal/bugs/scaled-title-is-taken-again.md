# A title that went on after its scale was not noticed

**Replaced.** The guess that this entry describes is gone: see [files that fail closed](../files-that-fail-closed.md).

**Found by.** An independent test of the fixes to files and the console, run by a model.

**How it showed.** Books under `Amounts in $m, unless otherwise stated` were read unscaled.

**Cause.** The fix in sound-title-is-refused.md let a short scale count only at the end or before a unit.

**Fix.** It also counts after a currency's sign, before a comma, semicolon or closing bracket, and before `unless` or
`except`.

**Cost.** A title such as `Holdings in M, N and P` is refused.

**Test.** `a_short_scale_is_noticed_though_the_title_goes_on`.
