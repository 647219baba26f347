# A scale after a currency was not noticed in a title

**Replaced.** The guess that this entry describes is gone: see [files that fail closed](../files-that-fail-closed.md).

**Found by.** An independent test of the fixes to files, run by a model.

**How it showed.** Books under "Amounts in USD thousands (unaudited)", "US$m" or "EUR bn" were read as written.

**Cause.** A scale counted only straight after `in`, or as the title's last word.

**Fix.** It also counts after a currency's sign or a common code, joined to such a code, and as a plural in small letters anywhere.

**What I first got wrong.** To let "Schedule USD K-1" pass I excused any hyphen, and an independent test showed "USD million-equivalent" unscaled
(`hyphen-hides-a-scale`). Now a digit must follow.

**Limit.** Titles are prose, so some wording will always be missed. The title's line is reported, and amounts that are a thousand times too small are breaks.

**Test.** `a_scale_is_noticed_beside_a_currency`.
