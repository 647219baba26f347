# A limit over the balance functions took other rows in every run

**Found by.** An independent test of SQL against PostgreSQL, run by a model.

**How it showed.** `fund_balances(null) limit 50` gave 7 to 12 sets of rows in 12 runs, and pages of 100 missed 66 of 318 balances.

**Cause.** The tie-breaker named the one kind of table that has no order, the chain's, and took every other scan for a list. The
balance functions read many lists at once.

**Fix.** It now names the scans that do have one order: series, registries, tables in memory, and a call that reads one list. All
else is sorted. Movements go by owner and position, since sorting by all columns would have put the token before the block. The
same mistake was in recursion: the rows that a step reads have one order only if the whole CTE has.

Sorting every call was the first plan. It would have made `movements('FUND') limit 10` read the fund's whole history, though one
list does come in one order.

**Cost.** A limit over several lists reads them all.

**Test.** `pages_add_up_to_the_whole_answer` and `movements_go_by_their_position`, both seen to fail. The first is generated.
