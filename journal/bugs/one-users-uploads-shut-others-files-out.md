# One analyst's unfinished uploads took a node's whole room for files

**Found by** an independent test of the clients under real memory limits, run by a model.

**How it showed.** An analyst sent 17 books of nearly 1 GiB, and paused each before its end. Other users' books, packages and whole exports then got `limit`.

**Cause.** The 16 GiB for such files were a semaphore of their own, which knew no users.

**Fix.** They are now a budget of `admission`, like memory and connections. One user may take 16 GiB, and all together a quarter more. A file that would fit alone gets `this node is busy`, and not `limit`.

**Cost.** A node may use 4 GiB more of its disk.

**Test.** `one_users_files_leave_room_for_anothers`.
