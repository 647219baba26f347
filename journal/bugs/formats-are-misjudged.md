# Number formats are misjudged both ways

**Found by** an independent test of the fixes to memory and books, run by a model.

**How it showed.** `[Blue]#,##0;[Blue]#,##0` shows -50 as 50, and exited 0. Formats that 0.5.0 took were refused, such as `#,##0.--`, `[=0]"-";#,##0.00` and `[Red][<0]\-#,##0;#,##0`.

**Cause.** [The check of signs](format-hid-a-scale-or-a-sign.md) took any colour for a minus, any dash for one too, and any section with a condition for a positive one.

**Fix.** Only red is a sign, and only if the other section is not red. `[<0]` and `[=0]` are read, dashes for cents are no sign, and a currency's code may stand with its symbol.

**What stays.** A currency that the reader does not know, such as `[$BMD]`, must be named with `--ignore-text`, since it could be a scale like `[$TEUR]`.

**Test.** `a_format_that_scales_an_amount_is_refused_until_it_is_named`.
