# SQL had no warning of unexplained events

**Found by.** An independent test of the clients and connectors, run by a model.

**How it showed.** A fund's only asset was a deposit that no rule counted. `holdings` warned of it. All five SQL functions gave a final answer with no row and no warning.

**Cause.** In SQL the counts of events were only columns, so they went with the rows. Of the five warnings, only that of a negative balance had been carried over.

**Fix.** [A query has all the warnings of its calls](../warnings-of-a-query.md), in JSON, CSV, Parquet and PostgreSQL's notices.

**Cost.** PostgreSQL's clients get up to five notices more.

**Test.** `sql_has_the_warnings_of_the_same_question_in_every_format_and_at_every_later_bound`.
