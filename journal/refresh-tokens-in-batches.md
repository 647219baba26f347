# Keeping refresh tokens out of the record

**The problem.** The archive's record keeps every request of the ledger for good. A session is renewed 24 times an hour, and a provider that rotates refresh tokens gives a
new one each time. With tokens of 1 KB, 1,000 sessions added 30 MB an hour.

Only the last option was built.

| Option | Why or why not |
|---|---|
| Trim the record, or leave the tokens out of it | A member that has been away checks the entry that it remembers. This is the code on which no change may be lost |
| Renew later than at half the time | It gains under half, and uses up the margin for an outage |
| Renew only sessions that are in use | It gains nothing for people at work, and a first question would wait for the provider |
| Keep tokens only in a node's memory | One node's death would sign out a third of the firm |
| One object for each session, replaced each time | 24,000 writes an hour |
| One object for each node, replaced each round | A bucket that keeps versions would grow faster than before |
| **One object for each round, deleted once no session names it** | Up to 32 sessions share a write |

A node remembers the batches that its sessions name, and a write that fails or takes 2 s leaves the tokens in the ledger. So an outage of the archive signs nobody out. If a node
dies during one, the sessions whose batches only it had read lapse until the archive is back. Under 4 KiB, a round's tokens stay in the ledger.

Sessions that are nearly due now join a round, since a batch of one would save nothing. Whether a person has access is still decided by the ledger alone.

## Measured

Three nodes shared two cores of a busy machine, with a folder as the archive. A mock provider gave 1,000 people tokens of 1,000 characters, and took each only once.
`revocation_seconds` was 60. Each program ran once, and the record's growth was taken over a minute.

| | Bytes in the record for each renewal | An hour at the default time, by that |
|---|---|---|
| Before | 1,245 | 30 MB |
| After | 181 | 4.3 MB |

The folder of batches stayed near 1.3 MB. All 1,000 kept their access through 65 s without the archive. With a node paused for 65 s and one person disabled, the other 999 did.
No token was used twice.
