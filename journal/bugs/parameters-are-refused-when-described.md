# Statements were refused when a driver asked for their columns first

**Found by** independent tests of the clients, run by models.

**How it showed.** asyncpg could not prepare a statement with a parameter in `generate_series`, `AT TIME ZONE`, `date_part`, a format or a
frame, nor `symbol = $1 or token::text = $1`. In binary, the date 9999-12-31 got 22P03, and a time on that day could not be written as text.

**Cause.** asyncpg has a statement described before it sends values, and in those places the planner needs a literal. DataFusion also
gives each use of a parameter the type of what it meets, and took its two types of text for a conflict. Binary times were read as the time
library's instants, which end a day before its dates.

**Options.** Casting every parameter to text would end the conflict, but would then not compare with an address as a literal does.

**Fix.** While a statement is described, a value that leads to the same types stands in those places, and uses of a parameter with different
types get different names. Times are read and written as dates and times of day.

**Cost.** None. asyncpg sends Python's greatest and least times as infinity, which is refused by name.

**Tests.** `a_statement_with_a_parameter_is_described_as_it_is_run`, `a_binary_time_may_be_as_late_as_a_written_one`,
`the_last_day_of_9999_is_written_as_any_other`.
