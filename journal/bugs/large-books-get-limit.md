# Books of 1.9 million breaks got `limit`

**Found by** an earlier independent test's script for six large reconciliations, run again on a release build. It could not be set up, since even one alone was refused. 0.5.0 answered it.

**Cause.** Once bodies were charged to their request, the books' 198 MB counted together with 970 MB for the breaks and their JSON. Our first guess was that the new meter measured too much. It did not: the message named the breaks.
The manual had always added the two up, so we considered calling the refusal right. But the books are not needed once the JSON is made.

**Fix.** The books are dropped before the reply is written, and the JSON takes their room first.

**Test.** `breaks_are_charged_as_they_are_found`.
