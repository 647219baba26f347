# Number formats end a node

**Found by** an independent test of the fixes to memory and books, run by a model.

**How it showed.** Two workbooks of 10 kB took a node past 5 GiB. Each had 1,000 styles with one format of 250 kB.

**Cause.** [Reading all of a format](format-hid-a-scale-or-a-sign.md) made a list of its words for each style. The meter counted that, but acts only at a checkpoint, and there was none in between.

**Fix.** The formats of the amounts' styles may have 1 MiB together. Excel allows each 255 characters.

**Test.** `a_long_format_in_many_styles_is_refused_before_it_is_parsed`.
