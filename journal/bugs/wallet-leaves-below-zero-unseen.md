# A statement hid a wallet that left below zero

**Found by.** An independent test of the fixes to books and negative balances, run by a model.

**How it showed.** One wallet left a fund with -400 and another with 900. The statement's `left` was 500, with no mark and no warning.

**Cause.** Wallets were judged only at the period's two ends, but `joined` and `left` add up their balances at other blocks.

**Fix.** A wallet is also judged just before each block of the period at which it joins or leaves. That holds for statements, for transactions and for the replay of both.
Holdings at a later block stay unmarked, since none of their figures has that wallet. A package of them warns [once a run of its transactions is saved](package-drops-a-saved-runs-warnings.md). The script that showed it is [adapted](../patches/wallet-that-leaves-below-zero-is-hidden.patch) for that.

**Cost.** A fund of one wallet is now traced too, for a period in which it joins or leaves. A replay keeps those balances in memory.
A list of movements was [mended later](movements-hide-a-wallet-that-leaves-with-another.md).

**Test.** `a_wallet_that_leaves_below_zero_is_warned_of_and_replayed`, and the model's random statements.
