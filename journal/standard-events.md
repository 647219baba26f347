# Which events show that a contract is a token

**Problem.** A fund received 530 units of an ERC-1155 token. With its ABI registered, books that left them out had no break, no undecoded event
and no unexplained one, and a replay accepted their certificate. An event counts as unexplained only if a *token* emitted it, and only
`Transfer`, `Deposit` and `Withdrawal` made a contract one. A trial audit, run by a model, found that 1,161 of the simulator's 1,200 funds
receive `TransferBatch`.

| Option | Why not |
|---|---|
| A third count, of standard events only | Two warnings for one doubt, a new kind of posting for which the index has no bit, and an ERC-1155 contract's own `Seized` would still be missed |
| Decide by registered ABIs | The warning would again depend on whether someone added one |
| Count every contract's events | [Rejected before](marks-and-rules.md): every wallet that ever traded is marked |
| **Widen the sign of a token to a list of standard signatures** | Chosen. One line decides it, and files, patches, scans and audits all call that line |

The list has 24 signatures from ERC-20, 223, 677, 721, 777, 1155, 1410, 2309, 3475, 4626, 6909, 7540 and 7984, and the two of wrapped tokens.
Standards whose every move also emits one of those (ERC-1400's other parts, ERC-3525, ERC-3643) need no entry. ERC-4626 looked like one of them,
but a vault's shares may be another contract's. Public sources have two forms of `IssuedByPartition`, and both are listed. The form of an event no
longer matters: a `Deposit` with no indexed field now shows a token too, which removed a special case.

**The earlier index.** A fund's postings already count every contract's events that name it. Only the list of emitters lacked the new tokens.
Patching that list alone would need a pass over all events, as building the index does, and a new kind of job. So the upgrade drops the index,
as the last two did. The files' format number rose too, so that one which survived would be an error and not a smaller count.
`harmless_version` is now 2, which tells old answers from new.

**Replay.** It cannot recompute the whole count, because a listed token counts as one and the certificate does not carry the token list.
Carrying it would disclose what the firm's other clients hold. But a standard event shows its own contract to be a token, so those can be counted with no list and no
memory. A replay now states that number for certificates of every release, and refutes one of version 2 that claims fewer.

**Cost.** More funds carry the warning, and an ERC-1155 contract's harmless events of its own count too. That lasts until such items are counted in balances.
