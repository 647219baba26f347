# What no check can tell

The manual said of sixteen wrong answers and losses that nothing could tell them from a good case. That is true only if there are two worlds in which LedgerProof
gets the same bytes, and in one of which the answer is right. Any check then treats both alike. It could still refuse both, so the good case must also be
one that the product exists to answer. A model tried each claim against that test.

| Claim | Holds? | Argument |
|---|---|---|
| The archive goes back with every node | Yes | [unread-note-hides-a-conflict](bugs/unread-note-hides-a-conflict.md) |
| A restore from an old copy | If nothing names the later one | [restore-from-an-old-copy](bugs/restore-from-an-old-copy.md#what-cannot-be-fixed) |
| Replaced or resumed processes answer from the past | No. They could refuse | [slow-look-counts-as-good](bugs/slow-look-counts-as-good.md#what-cannot-be-fixed) shows that this would break another promise |
| A certificate outlives a dispute | Yes, offline | [certificates-outlive-a-dispute](bugs/certificates-outlive-a-dispute.md) |
| Moves in two standards | Which count is wrong cannot be told. All are marked | [guessed-count-passes-as-explained](bugs/guessed-count-passes-as-explained.md) |
| Errors that cancel | Yes | [a-days-net-amount](bugs/a-days-net-amount.md) |
| A round total under an unknown label | Yes | [own-table-counts-its-total-twice](bugs/own-table-counts-its-total-twice.md) |
| A scale outside the table | No | The other sheets and an own table's formats are in the file, and the command line has its name. Known words such as "thousands" could be refused there. That was not tried |
| A decimal comma after ten digits | No | Such books could need `--unit`, [as shorter amounts do](bugs/long-fraction-is-read-as-a-bound.md). That would refuse most plain books that have an `as_of` |

The rest follow.

## Balances that move with no event

On Corvid [the claim holds](bugs/balances-that-move-with-no-event.md), since the chain has no state. **On Ethereum it does not.** `balances --tokens` finds such a token, but only when asked.

A fix would call `balanceOf` for each wallet and token of each answer, and mark what differs. It was not built. A fund may have a million wallets, old blocks need an archive node, and
the reply has no proof, so one bound would no longer give one answer. To prove it, a node would have to run the contract on proved storage.

## Events that look alike

`Transfer(address indexed from, address to, uint256 indexed value)` has the signature, the three topics and the one word of data that ERC-20's has. If its value is below 2^160,
it is a valid ERC-20 transfer to the address with that number. [Nothing in the events differs](bugs/transfer-that-indexes-its-amount.md). A recipient with many leading zeros is a hint, but burns go to
such addresses too. On Ethereum the contract's code has the difference, though not the fields' meaning, and LedgerProof reads no code.

An ABI that 0.2.0 dropped [left no trace](bugs/abi-dropped-by-0-2-0.md).

## A period's end in a plain number

One analyst writes `sum(amount) / 90` for a quarter's daily mean, and another to share a total among 90 holders. One writes `order by block limit 2100` for a period of 2,100 blocks, and
every BI tool for a first page. The texts are the same, and the second of each must be answered. So must a look back, which is how a day is compared with the week before.

This does not hold for `to_char(time, 'Mon YYYY') <> 'Jan 2027'`. The query shows that it filters by time, and the same filter with `=` is refused until its table is closed.
[`<>` now is too](bugs/later-period-left-out-by-its-label.md), unless the label is of a period that has begun.

## A clock that falls later

Take two chains that are equal through the newest block. One goes on as usual, and the other's next block has an earlier time. An answer by time that is given now is right for the first and short for the
second, and that block does not exist yet. No wait helps, since the fall may come after any wait. Only refusing every time would.

A block that exists and has not been read could be found by reading through the tip before each answer. That would narrow the case and not close it. [Once a fall is read](bugs/clock-set-back.md), every time is refused.

## Digits that were lost

The chain has 10^18. One client's books have that too. Another's had 10^18 + 123, and a spreadsheet saved 10^18. The files are equal, and the first must agree.

Where the chain has the digits, it does show the cut, and [the books are refused](files-that-fail-closed.md#digits-saved-as-zeros). In a column where most long amounts are whole, a cut one is shown as a small break.
That file is also the one of books which are really out by so much.

## What a client computes

Through `postgres_fdw`, a subquery with `offset 0` is sent here without the condition around it. LedgerProof gets the same statement whether the server will compare with an address in upper case, in lower case
or not at all, and gives the right rows. The same goes for a quotient.

DuckDB reads any `numeric` of a `postgres_query` as a float. The text that we send has every digit, and nothing shows what is done with it.

So these cannot be noticed, but other types might prevent them. A case-blind type for addresses would have to be installed on that server. DuckDB is already [given a table's amounts as text](bi-tools.md). To do so for
a query's results, each of its connections would have to be recognised, and it sends no name. Neither was tried.

## Faults that a check can miss

These too were listed as perhaps having no fix. None is impossible.

| Check | State |
|---|---|
| The audit passes over a lost file | [Fixed](bugs/audit-passes-over-a-lost-file.md) |
| The background audit samples the locator, and skips sums that only other segments' events could confirm | It stays so, to keep to 1% of a core. `check` does both in full |
| A replay of transactions uses the cluster's matcher, and `verify.py` has none | Open. It would take a second matcher, written from [the specification](../docs/internals/matching.md) |

## Keys and rights

These are no wrong answers, but were listed beside them as having no fix.

| Fault | Can it be fixed? |
|---|---|
| Whoever has a node or its signing key can forge certificates | No. A signature by a stolen key is the same bytes as the owner's. `verify --replay` refutes false rows |
| Offline, a certificate only attests its rows | Not with these headers. They commit to events and not to sums, so only reading every block shows that none was left out, short of a succinct proof of the whole computation |
| A removed node's keys stay valid | Yes, and it is open. Nodes could refuse the certificate of a removed name. `archive.key` cannot be changed without encrypting the archive again |
| A rehearsal has the real users and signing key, and a backup has the archive's keys | They are meant to: a backup must be enough to restore, and a rehearsal tests just that. A passphrase on the file would be a new feature |
| Someone who is disabled at the provider keeps access for `revocation_seconds` | Not to zero, unless the provider is asked before each answer. It tells the cluster nothing, and `sign-in end` works at once |
| A provider's access token works again after it is signed out | [Fixed](bugs/signed-out-access-token-works-again.md) |
| Tokens that a departed admin gave out stay | Ending them would lock out every analyst whom that admin added. Whether the admin kept a copy cannot be seen |
| The fund list's version shows a limited analyst that something changed | Yes, and it is open. Each user would need numbers of their own. A version in a certificate, a closed period or a colleague's query would then mean nothing to another user. The number shows no name or wallet |
