# A restore let 0.2.0's signing secret sign again

**Found by** an independent test of upgrades and restores, run by a model.

**How it showed.** After a restore of a backup of 0.2.0, certificates were signed with the secret that every old member had in its log, in the clear. The same came of
following the changelog in its order, which took the new backup before the rotation.

**Cause.** A cluster tells such a secret by its not being wrapped, and refuses to sign with it. A backup has every secret unwrapped, and `restore` wrapped whichever it found.

**Fix.** A backup says if its secret was shared, and one in the first format always was. `restore` then adds a new key. The upgrade steps rotate before the backup.

**Cost.** Whoever verifies needs the new key, as after any rotation. A backup that 0.3.0 wrote does not say, so there the operator must know.

**Test.** `a_restore_replaces_a_signing_key_only_if_every_node_had_its_secret`, and `every_released_data_folder_opens_and_gives_the_same_answers` for a backup taken after the upgrade.
