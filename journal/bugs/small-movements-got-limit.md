# Twelve months of `movements()` got `limit`, for a few thousand rows

**Found by** an independent test of SQL, run by a model. [An earlier fix](movements-exhaust-memory.md) had brought it.

**How it showed.** On an idle node of 4 cores, a statement with 11 or more calls of `movements(null, ...)` got `limit`. So did 3 of 14 single calls at once.

**Cause.** Each call reserved 12 MiB for each of up to 8 lists, for as long as it ran and whatever its rows.

**Fix.** A page is charged once the index has said how many rows it has, before they are read, and then by its columns until the plan takes it.
All of a statement's calls together make 8 pages at once, and the others wait. A page that does not fit fails its statement as busy.

**Cost.** A statement's calls take turns, which was not measured. The index's outline of a page is bounded by those turns, and is not charged.
A cursor over movements can fail as busy midway, if its user's memory has filled since it began.

**Tests.** `many_calls_of_movements_take_turns_and_small_pages_cost_little`, `a_page_of_movements_that_does_not_fit_is_refused_as_busy` and
`a_page_of_movements_is_charged_for_the_rows_that_it_has`. They replace `every_page_of_movements_that_is_under_way_is_charged`, which expected the false `limit`.
