# Pages of a union repeated some rows and omitted others

**Found by.** An independent test of SQL against PostgreSQL, run by a model.

**How it showed.** Of 4,500 rows of the two legs of `transfers`, 1,150 were on no page.

**Cause.** Each branch was cut to `offset + limit` rows in its own order, and the union of those was then sorted by all columns. So
the order depended on the offset.

**Fix.** The union is sorted by the branch's number and then by that branch's own keys, whether or not the branches were cut. Branches
share columns for keys of one type and direction, so that a long union stays narrow. A list has no keys, so its rows are numbered.
A union or a limit that has its keys is remembered, since each level of nesting would otherwise key all beneath it twice.

**Cost.** Such a sort carries the position's columns. Where `ORDER BY` leaves ties over a union, other rows may be taken than before.

**Test.** `a_union_gives_each_branch_in_its_own_order` and the generated `pages_add_up_to_the_whole_answer`, both seen to fail.
