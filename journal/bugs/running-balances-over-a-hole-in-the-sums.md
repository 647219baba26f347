# Running balances were wrong if the stored sums lacked earlier blocks

**Found by.** The model test of holdings, once, on a busy machine. No release had the fault.

**How it showed.** From the first row of a later page, a fund's movements had the right transfers and wrong running balances.

**Cause.** A page asks for the net balances before its first block, and says that it needs no postings of what wallets bring or take. Within one span those cancel out.
But the span is cut wherever the stored sums lack blocks, as after the loss of a file or while they are built. The lacking blocks were then summed directly, without what a wallet
that joins or leaves after them brings from there. Usually only the last blocks are lacking, and nothing comes after those.

**Fix.** A direct net sum of transfers always has what is brought and taken up to the question's block. In a question's last span that is nothing, so it costs nothing.

**Test.** `running_balances_have_what_a_wallet_brings_from_blocks_that_the_stored_sums_lack`.
