# A link replaced a closed period's start on the console's other tabs

**Found by** a model that used the console as an auditor would.

**How it showed.** Under a closed quarter, a click on "Its movements" and then on the Statement tab gave a statement of all history, under the quarter's name.
Its certificate was right for the blocks that it named, and the page never said that those were not the quarter's. Right books got false breaks in the same way.

**Cause.** A link wrote its own start into `after`, which is also where the user's choice stands. The tabs keep the user's choices, and could not tell the two apart.
The remark about an end that is not the period's looked only at `at`.

**Options.**

| Option | Why not |
|---|---|
| Drop `after` on every tab | A user who types a start for the statement expects it on the movements too |
| Only add the remark | The tab would still answer a question that nobody asked |
| Give a link's start a name of its own, `list_after` | Chosen. Tabs and links drop it, and it becomes `after` only if the user edits the field |

The remark now covers both ends.

**Test.** The console's `the start that a link gives its list is not the start of any other tab`.

## The same trial's other faults

| Fault | Fix |
|---|---|
| A hash in the top box left the period, and so showed today's decimals | The box keeps the period. The page offers later blocks if it finds nothing |
| "Remove a fund" did not ask | It asks |
| The preview of a close passed a name that is taken | The preview runs the ledger's own check on a copy of the periods |
| A wallet that left and came back counted twice | `/v1/funds` also gives `addresses`, where those are fewer. `wallets` still counts rows, as programs were told. At first every entry had the new field, which broke a script that compares whole entries |
| A change that another came before read as an outage | It has its own headline. The code stays `unavailable`, since programs should repeat it |
| A wait gave up at a gap | It names the gap and goes on |
| "The beginning" was previewed as a day in 1969 | That stand-in is sent only where a period's own start must be overridden |
| 31/12/2025 got a parser's words | Every interface says that a date is written YYYY-MM-DD |
| Forms showed for a period that does not exist, and admins' forms to an analyst | Each page first asks, and says why it has none |
| No funds looked like all funds | The cell says "No fund" |
| There was no form for users | Users can be added and removed |
