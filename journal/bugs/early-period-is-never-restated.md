# The checker waited for a restatement that could not come

**Found by** a full run of the project's checks, in which `restore.toml` waited 720 s for its first examination, before any fault.

**Cause.** The load closed one period at a random block, and then corrected a fund until a figure was restated. This time the block was 64, where none of its wallets held anything. The record had 1,468 imports, all acknowledged.
We first suspected that day's changes to restores, but no restore had begun.

**Fix.** Each further try closes another period. A restatement is still demanded, and no judge changed.
