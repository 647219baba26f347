# Replies fill a store's memory

**Found by** the second run at 11B events. Three stores grew from 5 to 12 GB, one died, and the busiest funds' sums never ended.

**Cause.** A holder of the index by account bounded its seeks, but not the bytes of its replies. Dozens of jobs each asked it for 96 MB of one wallet.

**Fix.** Replies take room from one budget until they are sent. A slice that gets none is withheld, and fetched by a call that waits for its room. [The journal](../busiest-funds.md) has the figures.
