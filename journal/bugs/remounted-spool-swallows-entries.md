# A spool whose volume was away for a moment swallowed later entries

**Found by** an independent test of the core, run by a model. It came with the [remaking of a lost folder](lost-spool-folder-is-not-remade.md), so 0.3.0
does not have it.

**How it showed.** Three nodes in turn had their data folders unmounted for 4 s. After that, 30 of 30 answered questions were in no log, `losses` was
empty and `backup` exited 0.

**Cause.** The node made `query-log` again in the bare mount point and opened a file there. The volume then hid that file, and the spool went on writing
to it. The volume still had a position, so the spool counted as intact. A folder that was replaced by a copy had the same effect.

**Fix.** The spool remembers the file that it started last. Each second, at each new file, and before and after each listing, it checks that this name
in its folder is that very file. If not, it renames the folder's files and starts another. It then lacks its position, so it counts as a lost disk:
all that it has is collected again, and what it hid is named if another node's copy is missing too. It also draws a new process number, as at a
start, so that a writer does not pair an old receipt with a later one. A new file's number now follows those in the folder, not only those seen at the start.

**A wrong guess.** Refusing each line whose file is not in the folder looked simpler. It does not account for lines that were rightly acknowledged in the
mount point, and it refuses questions while a folder is only out of reach.

**Cost.** A `stat` each second, and a reading of the folder for each new file. Two volumes that are away between the same two collections are named as a
loss, even if nothing was asked meanwhile.

**Tests.** The five in `crates/query-log/tests/spools/swaps.rs`, where renames stand for mounts.
