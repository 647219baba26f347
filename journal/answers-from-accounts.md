# Answers from the index by account

## The problem

Through 0.6.0 only registered funds were indexed. Every other subject was read from the stored events: an address in no fund, a replaced
version, an earlier decoder version, and any fund that was left out because it shared a busy wallet. That took scans, long scans, waiting for
patches, narrowed definitions, and a limit of 50,000 wallets in a reconciliation.

The index by account has every address's legs, but knows nothing of funds. So a fund's postings must now be made when it is asked about, or
by the job that stores its sums. The answers had to stay the same, and each question had to cost by its answer.

Most choices below were made by counting the work, and the losers were not built. The few figures say where they come from.

## From legs to postings

**Net balances need no cut at a wallet's stakes.** The plan was to cut the span wherever a busy wallet joins or leaves. But all that a wallet
brings and takes within a span cancels out, so the span adds the net of the wallets that are owned at its last block. That is one read, however
many stakes there are. Only the events that name the wallets must come one by one, since one that names two of them counts once.

**What wallets bring and take** is summed by asset and by the next edge of a stake, and then written once for each later edge. A question also
says the last block that it cares about. So hundreds of stakes cost stakes times assets only within the period, and narrowing is gone.

**Finding internal transfers.**

| Option | Why not |
|---|---|
| Sort all legs by position | A decoded leg has about 130 bytes, so 20 million take 2.6 GB |
| Cut by ranges of tokens | A quiet account's bytes have all its tokens, so each would be decoded 64 times |
| One pass, with a filter for suspects | A fund whose transfers are mostly internal makes nearly every leg a suspect |
| Two passes over the stored bytes. The first keeps 16 bytes a leg | Chosen. It is exact, and both passes and the sort run on all cores |

The stored bytes of all wallets are held together, so a span is cut into windows of blocks once they pass 64 MiB a core. Windows are large on
purpose: 40,000 wallets touch nearly every page of a run, and each further window reads those pages again.

## Sharing the work

A fund of 512 rows or more is summed once for all its tokens and questions, in a task that outlives them. A later question takes the longest
known piece that covers half of its span, and sums only the rest. The same serves the blocks above a fund's stored sums, which each of its 64
ranges of tokens would otherwise read again.

A wrong guess: a piece first kept only what took effect before the next edge of any stake. In a fund whose wallets join all the time, no piece
then served a later block. A test that loses the early files showed it. Now a piece has two later stakes of each wallet.

## Pages

**Balances.** Nobody knows that a wallet is busy before it is read.

| Option | A quiet wallet | The busiest |
|---|---|---|
| Read all tokens | One read | Everything |
| Remember which wallets were large | One read | Everything, once on each node |
| Read one range of tokens, and then as many as the rows call for | Two reads | Its ranges |
| The same, but a slice says whether it has all tokens anyway | One read | Its ranges |

The third was built first, and the fourth replaced it.

**Movements.** A page walks windows of legs until it has its transfers. It then reads what is brought and taken in just those blocks, from just the
wallets that join or leave there, a few edges at a time. Last come the opening balances of its own tokens. If few legs are wanted, as in a list of unexplained
events, sums of the blocks ahead say which tokens to read.

A wrong guess: sums of zero were dropped. But two wallets may bring opposite balances at different blocks, and the pages' warnings then counted
that token twice. Such sums are kept.

The busiest wallet's page is still far from its target of 30 CPU-ms. On 30 million dense events it took 217, and read 24 MB. Its hundred tokens lie in
most of the wallet's ranges, and the first page's warnings count events of all tokens. Those warnings have since left out plain transfers.

## What is no longer remembered

The net balances at rollups' borders are gone, because stored sums and busy accounts' saved sums do that for every node. A node still remembers
finished balances at certified blocks.

Keepers are gone too. In a cluster of eight stores or more they [took 40 to 65% off the node that was asked](cost-of-a-row.md#keepers-earn-their-place)
for the largest answers. Now each keeper would sum for itself whatever a fund's stored sums lack. What their loss costs such a cluster has not been measured.
