# Who a person is

**The problem.** A user was their name. With sign-in, one person has several: an access token with no `email` is called by its subject, and an address can change.
So one person could [explain and approve a break](bugs/one-person-approved-their-own-explanation.md), and [a sign-out missed their token](bugs/sign-out-goes-by-name.md).

| Option | Against it |
|---|---|
| Refuse sign-offs from access tokens | A changed address would still pass, and jobs may explain breaks |
| Call every token by the last name of its subject | A token that comes before the first sign-in has no such name, and entries would still have only names |
| Compare subjects alone | Entries of 0.7.0, users with an admin's token and `sign-in end NAME` have only a name |
| **An account, and every name that it has had** | |

**The choice.** A `Person` has a digest of the issuer and the subject, if they sign in, and the names under which the ledger has seen that account. Two may be one person if their accounts are equal, or if they share any name or subject. So every doubt is a refusal, and two people who have had one address in turn cannot approve each other's work.

An independent test, run by a model, found two holes in the first version. That let two different accounts pass unless they were shown by one name, but some providers give an access token the address as its subject.
And the author of a sign-off of 0.7.0 passed for another than an account whose name the ledger had never seen. Such an account can now approve none of those.

The ledger keeps up to 32 names for each account, for good, and a backup has them. A sign-off stores its author's `Person`, so a later change of the settings does not change what an entry says.

**Tokens that admins make.** No check can tell who holds one. The ledger notes the admin who made each token, and those who made that admin's. A package warns if one of a sign-off's two people is among the other's.
It does not refuse the approval, since a small firm with no provider may have only one admin, who is also its reviewer. Two analysts whose tokens come from a third person get no warning, or every such package would have one.

**What is left.**

- The budgets for memory, turns and the query log still go by name. A person with two names has two shares.
- Entra ID gives each application its own `sub`. If the API is registered apart from the client, a person's access token has another subject than their sign-in, and with no address it is another person here. Its claim `oid` would join them. No hosted provider was at hand to try that.
- An admin who makes two tokens, and uses both, gets no warning.
- Someone whose address changed before the upgrade can approve what they explained under the old one.
- The makers of tokens from 0.7.0 or earlier are not known.
