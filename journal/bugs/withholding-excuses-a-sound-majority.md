# A scenario excused silence although most voters were sound

**Found by** a model's reading of the project's record (K78).

**How it showed.** `sixteen-nodes.toml` broke `ExactGaps` on two seeds: of five voters one was killed, one wiped and one cut off, and an event was withheld and released
while nobody could answer. The scenario was changed to hold the event longer whenever no node answered and two voters were struck.

**Cause.** The first scenario was wrong, since no promise gives an answer without a majority. The killed voter had come back, but
[waited for the one that was cut off](../../docs/recovery.md#ledger-members), as it must beside an emptied disk. That costs only time. The second scenario was too lenient: two
struck voters of five leave a majority, and a wrong clock takes no vote at all.

**Fix.** The harness follows each voter: sound, struck, or started again and not yet ready. The hold begins again only if, beside the earlier conditions, the faults
really left no sound majority at some time during it.

**Left.** The hold still lasts a real time, as it always did. At load averages of 700 to 1,100 on 32 cores, four runs released their event before it was listed. The
earlier rule would have extended none of them.

**Test.** `two_struck_voters_of_five_leave_a_majority_unless_a_third_is_starting`. It was seen to fail under the earlier rule, by which two struck
voters are no majority. It tests the count of voters: that the hold heeds the count has no test of its own.
