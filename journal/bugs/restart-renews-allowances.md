# A restart renewed every allowance of the query log

**Found by** reading. It was a known issue of 0.7.0.

**How it showed.** A user who had used up a day's allowance of long texts had a fresh one after the node restarted, and so could push old copies off the stores sooner than the manual says.

**Cause.** The counts were only in memory.

**Fix.** A node saves them beside its spool's streams, with the time, and allows for the time that it was down. It saves every 5 s, and at once after a user has taken a hundredth of an allowance or gone past the day's.
No answer waits for a save, since one slow disk must hold up none. So a crash forgets about a hundredth, and whatever was taken during the save.
The allowances also counted the disks of nodes that are stores no longer, and now leave those out.

**Cost.** A small synced write every 5 s on a node that answers questions, and at most 20 a second while users take their allowances quickly.

**What is left.** A new disk starts with fresh allowances. Many users together can still fill the share.

**Test.** `a_restart_renews_no_allowance`.
