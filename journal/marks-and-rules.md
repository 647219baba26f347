# Marks from raw events, and tokens' rules

*Widened: [every standard event that moves assets](standard-events.md) now shows a contract to be a token.*

*Partly reversed: the audit now [finds an emitter that a list omits](index-costs.md#an-emitter-that-a-list-omits).*

**Problem.** A wrapped token mints by `Deposit`, which no balance counted. The only warning was `undecoded`, and adding the
token's ABI removed it. So a fund that held 750 against books of 0 was certified with no break and no warning. We needed a
warning that no ABI can remove, and a way to read such tokens rightly, whose change costs nothing for other tokens.

## Rules: index every reading, and pick when answering

| Option | Why not |
|---|---|
| Index under the rules in force, and patch a token when its rule changes | The token that most needs a rule is the busiest one, so the patch is a pass over history. Earlier versions of the list would have to be scanned. |
| Read ruled tokens from the events at each question | The same pass, for each question |
| A second section for each fund, with the legs of other forms | It keeps collections out of a giant's main section, but doubles the reads and caches of every answer |

What was built: a posting keeps the *form* of its event and a count beside its amount. Sums and nets keep forms apart, and know
no rule, so no cache and no call between nodes has a token list's version in its key. Only the last merge of an answer drops the
forms that the token's rule does not count, and takes the count for the amount if the token is not fungible. A change of rule
writes nothing, and every version of the list is as quick as the newest. The price is two bits a posting, and the legs of ERC-721
transfers, which are 9% of Corvid's legs.

## Marks: which contracts are tokens

An event that names a wallet matters only if a token emitted it, and that can depend on a block millions later.

| Option | Why not |
|---|---|
| Count every contract's events | Every wallet that ever traded is marked, so the mark says nothing |
| Count only signatures that look like a token's | A token's own `Seized` or `Airdropped` is missed |
| Count contracts in which the fund has had a transfer | The wallet that was only ever airdropped is missed, and net sums drop the tokens that it has sold |

So funds keep their counts by contract, and the list of emitters also has each contract's first sign of being a token. By our
estimate that list would grow from 10,000 entries a segment to 110,000, about 5 bytes an event before folding, and one node would
have to merge 16 million entries a second during a full backfill. Yet it holds only about five million facts in all, since just
the first block of each matters. A worker therefore remembers the facts of the signed blocks that it has indexed, and leaves out
those that it has seen lower. The file with the true first block always lists it, in whatever order ranges arrive. The cost is that
the audit of one segment can no longer tell that such an entry is missing; it still finds one that is wrong.

Query nodes held the list in a map that was copied whenever a question still had the old one. At five million entries that copy
would be some 170 MB at each checkpoint. Facts never change, so the map now grows in place, and a question ignores those above its bound.

## What went wrong

- The scan for a new fund kept the events that *name* its wallets. A `Deposit` is a mint, but does not name the zero address, so a
  fund that owned that address had other balances from a scan than from a segment's file. The model test found it on its first run.
- We first meant to put a pair's `Mint` and `Burn` among the harmless events. A well-known lending token that rebases has the
  same signature for its `Mint`.
- A search by wallet goes through the address dictionary, which lacks words with dirty padding and words after an event's 32nd. It
  now also takes every event whose shape could hide one. On Corvid that is most pages, which only an index of names can cure.
