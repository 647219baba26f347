# Signing in through a firm's identity provider

## The problem

A trial audit of 0.4.0 found two roles, no groups, and a token for each of a firm's 300 people that lasted until an admin remembered it. A firm expects that disabling someone in its directory is enough.

The hard part is an open connection. A bearer token can simply expire, but psql sends its password once, and a cursor or an export can last an hour.

## Options

These were weighed, and only the last was built.

| Option | Why not |
|---|---|
| Check the provider's JWT on every request | A disabled person keeps access until it expires, which the provider decides. With 200 groups it had 11,063 bytes, over PostgreSQL's limit on a password. Every place that ends a revoked user's work would need a second rule |
| The client keeps the refresh token, and trades it for tokens of five minutes | psql and BI tools cannot, so their connections would end every five minutes |
| Ask the provider on every request | Its latency and its outages become ours |
| SCIM, or back-channel logout | A lost message fails open, so no time could be promised |
| **A session in the ledger, which the cluster renews with the refresh token** | |

A session's token is checked by the same two functions as any user's, `Access::authenticate` and `is_current`. So running queries, downloads and cursors needed no new code to be ended.
A session is a lease: it gives access only while the provider's last word is recent. If the renewing node, the network or the provider fails, access ends on time by itself.
A program's JWT opens such a session when it is first seen, and so is verified once.

## What we got wrong at first

- **Sharing sessions among nodes by their hash was not enough.** The shares change when a node reports that it reaches the provider again, which is just when every session is due. Two nodes could then use one
  refresh token, and a provider that rotates them takes that for theft. This was found by reading. A node now claims a batch in the ledger first, which costs a second commit. A claim lasts a minute, so with
  `revocation_seconds` under 120, a node's death can make one batch lapse for a while.
- **A token can now stop being valid with no change in the ledger.** The engine did not watch a statement whose user was not current as it began, since it took that for a user whom the ledger does not list. A token that expired in that instant would
  have had an unwatched query. It now asks `Access::lists`, which reads no clock.

## Measured

Five nodes of a debug build shared three cores of a busy machine, with `oidc-provider` over TLS, rotating refresh tokens, and `revocation_seconds = 30`. It ran once.

| | |
|---|---|
| Trading a code for a token, the median of 300 | 30 ms |
| A disabled person's `COPY` and CSV download, both under way | Ended at the next renewal, and logged so |
| Questions of the other 299 people, while one node was killed and another paused for 35 s | 1,560 asked, none refused as unauthorized, and no session lost |

## Costs

- Renewals go through the ledger, and so into the archive's record, which nothing trims. So [long refresh tokens are kept apart](refresh-tokens-in-batches.md).
- A longer outage of the provider than that time locks out everyone but users with tokens.
- The promise rests on clocks, as no other here does. A confirmation counts only within the time on either side of it, so a node whose clock is a day ahead cannot grant a day.
