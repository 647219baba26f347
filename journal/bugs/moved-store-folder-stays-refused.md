# A refused folder stayed refused once it was moved away

**Found by** an independent test that followed the recovery manual, run by a model.

**How it showed.** The manual says to move away another cluster's files. If the whole `store` folder was moved, the problem stayed, as "No such file or directory", until a restart.

**Cause.** Only the start made that folder, and each later try listed it first.

**Fix.** A folder that is not there holds nobody's files, and is made.

**Cost.** None.

**Test.** `another_clusters_folder_is_refused_and_left_alone`.
