# A cursor was taken for another list, period or content

**Found by** independent tests of holdings and of their leads, run by a model: `cursor-joins-other-version-after-restore`,
`unexplained-takes-cursor-of-movements` and `cursor-overrides-earlier-after`.

**How it showed.** After a restore and another import, a cursor went on in another fund list with the same number, and the certified
pages joined to balances that no version has. `/v1/unexplained` took a cursor of movements, and gave one of three events as the whole.
`after=5` beside a statement's cursor of `after=600` got the figures of the cursor's period.

**Cause.** A cursor stands for the whole question, and three parts of the question were not in it. Its list was inferred from which of its
fields were set, its versions were bare numbers, and its period's start was overwritten by each page's.

**Fix.** A cursor names its list, its period's start, and eight bytes of a hash of the three versions' digests. One check serves all
five lists.

**What I first got wrong.** I put the period's start into the cursor, and left the old comparison in place. An independent test ran the
script again and said so.

**Cost.** Cursors of 0.3.0 are refused.

**Tests.** `a_cursor_is_refused_by_another_list_and_where_its_version_has_other_content`, and the case of `after` in
`later_pages_are_certified_and_no_parameter_is_ignored`.
