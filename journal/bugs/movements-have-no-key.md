# Movements had no key

**Found by.** A model that loaded movements as a data engineer would.

**How it showed.** 30 of 361,344 rows had the position, asset and kind of another. An upsert would have lost them. The rows in which wallets join or leave had no position at all.

**Cause.** An ERC-1155 batch gives a movement for each item, and may repeat an ID. Nothing kept the item's place in the batch.

**Fix.** Each row has a `movement_id`, made of the position and that place, or of the block, kind and asset. It is one text column, since a key of
several would have NULLs in the rows of joining wallets. A row's number in its block was rejected: it changes with `token`, and with the fund's other wallets.

The decoded tables do not have the fault. Each event has one row there, with its arrays as JSON, so the position is their key.

**Test.** `each_movement_has_one_key_of_its_own_in_every_list`.
