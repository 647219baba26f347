# Many refused requests left no entry in the query log

**Found by** an independent test of the operator's tools, run by a model. That a full queue's refusals were left out was documented.

**How it showed.** There was no entry for an analyst's attempt to take a backup or to become an admin, for a refused funds file or ABI,
or for a question with a bad parameter. A change that got 503 had only the entry that announced it.

**Cause.** Each handler opened its own entry, after its extractors and first checks had run.

**Fix.** The layer that admits a request opens the entry as soon as it knows the user, and ends it from the reply. Handlers only attach
their bound to the reply, and may give the request a better name. Their wrappers are gone. Refusals on arrival are nine requests in ten
during a flood, so they share one entry a second for each user, with their number.

**Still open.** A request whose node stops before any answer has no entry. Its user has been given nothing. An entry on arrival would
add a second round of syncs to every question, and would need another key than the time of the answer, by which pieces are sorted. That
was not tried.

**Cost.** A refusal waits for its entry, as an answer does. A 503 that is not for load does not, or a node that is cut off would take
5 s longer to say so. The error of a refused change no longer begins with `refused: `.

**Tests.** `a_refusal_by_any_check_leaves_one_entry_with_its_reason`, and the end of
`no_analyst_can_take_a_node_with_few_descriptors_from_the_others`. The open part is
`known_issue_a_request_whose_node_stops_before_answering_has_no_entry`.
