# A wide union was refused with an internal error

**Found by.** An independent check of wide SQL against PostgreSQL under faults, run by a model.

**How it showed.** With `DISTINCT ON` in the first branch of a `UNION ALL`, under `ORDER BY ... LIMIT`, a wide query got `No field named "b"`. No wrong rows were seen.

**Cause.** The step that gives a union its order named a branch's columns without their table. A filter that was later pushed through it kept the bare
name, which the optimiser does not follow into a subquery.

**Fix.** That step resolves the names.

**Wrong guess.** The second optimisation of a wide plan was the suspect. It only brought the filter.

**Test.** `a_union_keeps_the_names_of_a_first_branch_that_has_distinct_on`.
