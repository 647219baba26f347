# `balances --tokens` exited 0 without comparing every token

**Found by** a search of public reports, run by a model.

**How it showed.** A wallet wrapped 5 ether in a token with no rule. Holdings warned of its `Deposit`, but `balances --tokens` had no row for it, and exited 0.

**Cause.** It took its tokens from the statement's fungible lines. Reading on showed two more ways to pass uncompared: a token that has only items was dropped, and one whose
`balanceOf` gave no number failed the command only if it was named. An earlier fix had mended that last case for `--of-token` alone.

**Fix.** The tokens of the wallets' unexplained events are compared too. The command succeeds only if every row agrees, and the server says so in `all_agree`.

Listing items as not compared would have failed every fund that has one, for good. So they are compared: ERC-721's `balanceOf` counts a wallet's items, and where that gives no number,
each item is asked for as in ERC-1155. The events' form is not used to choose, since a statement's line does not keep it.

**Cost.** Items count towards the 10,000 calls. A stranger's token with no `balanceOf` now fails the command, and `--of-token` asks about the others.
Equal counts do not show that a wallet has the same ERC-721 items.

**Test.** `balances_compares_items_and_tokens_with_only_unexplained_events_and_fails_for_any_that_it_cannot`.
