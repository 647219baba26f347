# The console's SQL frame and its export named different blocks

**Found by.** A use of the console in a browser, by a model.

**How it showed.** For `where block <= 9000`, the frame said final through W, and the file said block 9000. Another test found that an export of `movements('Oak', 0, 800) where block <= 400` named block 400, at which that query is refused.

**Cause.** Only files said [where their rows end](../where-an-export-ends.md). And a call's own end counted for balances but not for movements, although their marks describe all blocks through it.

**Fix.** A JSON request may ask for the same ending, and the console shows it, with the bound beneath. `block` of a JSON answer stays the bound, since programs pin by it. A call's own end now always counts as read.

**Cost.** The console's queries are walked a second time, as exports are.

**Test.** `balances_and_movements_are_final_at_a_stated_end`, and the console's test of an export whose rows end before its bound.
