# A client that wanted no notices lost the mark of a provisional answer (K65)

**Found by.** A review of the manual against the brief, by a model, which then showed it on a demo.

**How it showed.** With `client_min_messages = warning`, nothing told a provisional answer from a certified one.

**Cause.** The bound is a notice, and that setting turned all of them off.

**Fix.** The bound of an answer that is not certified is then sent as a warning.

**Not changed.** A failed `\copy` keeps the rows that it got. The server sends the error, and psql writes the file.

**Test.** `every_answer_names_its_bound_and_a_transaction_has_one`.
