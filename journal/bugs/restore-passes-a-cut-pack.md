# `restore` takes an archive with a cut pack

**Found by** an independent test of the fixes to restores, copies and the signer, run by a model.

**How it showed.** One pack of a copy is cut to 0 bytes. `restore --archive COPY` exits 0 and shuts out the old disks. All 1,280 blocks are lost while no source serves them. A deleted pack was rightly refused.

**Cause.** `restore` only listed names.

**Options.** Comparing sizes, or reading each pack's last block, would find a cut at almost no cost. Neither finds a flipped bit, which loses the same blocks. So the test flips one.

**Fix.** Before it shuts anything out, `restore` reads the archive's copy of every certified file that a store has too. Files that only the archive has are not read, since no disk could mend them.
If some are damaged, it reads the record again, because a running cluster may have merged and deleted them meanwhile.

**Cost.** A plain restore now downloads as much as the stores held once, which would be 0.55 TB at 11 billion events. That was not timed. After the loss of the disks, when time matters most, `--accept-missing-blocks` reads nothing.
The command says so before it reads over 4 GiB.

**Test.** `a_restore_refuses_to_shut_out_the_only_disks_that_have_certified_blocks`.
