# Two changes at once did what neither order allows

**Found by** independent tests of the operator's tools and of the clients, run by a model. A later one found `removed-admin-comes-back`.

**How it showed.** Two requests that overlapped by milliseconds both got 200, and then a token had lost its rule, an analyst's fund limit
was lifted, two spellings of one fund were both registered, or two unbound ABIs that clash were both in the registry for good. An admin
who was removed while replacing their own token was an admin afterwards.

**Cause.** Each handler checked its request against one view, and submitted a command with no condition on that view.

**Fix.** The fence of [late changes](late-import-undoes-newer.md). A command's subjects are what it changes and what its checks have
read: a fund by the name that all its spellings share, the whole list of tokens, all ABIs, a user. Every command also rests on its own
admin's entry. The loser gets 503 with `Retry-After`, and its repeat is checked against the winner's result.

I did not move the checks into the ledger. They need the importer and the ABI decoder, whose every rule would then be frozen for
replays.

**Tests.** `changes_at_once_have_the_effect_of_one_order` fails on 0.3.0, where both spellings are taken. It also demands that twelve
imports of different funds at once all succeed. `a_change_does_not_outlive_its_admin` has the last case.
