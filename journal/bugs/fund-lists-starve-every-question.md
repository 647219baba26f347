# A flood of requests for the list of funds starved every question

**Found by** an independent test of 0.7.0 under load, run by a model.

**How it showed.** One analyst asked for `/v1/funds` on 3,000 connections, and was never refused. The others' holdings took seconds, or never came.

**Cause.** Only the routes on a list took turns. The others were thought to be cheap, and were meant to work under any load. Each such request took a thread of the pool in which questions compute.

**Fix.** A route that is not on the list now gets the turns of reads or of changes, by its method. Admins have their own, so no load of analysts refuses them. `/v1/wait` gives its turn back before it waits.

A first attempt let lists have up to sixteen turns on a small node. The flood was then refused, but others' holdings still took 2.8 s at the median. So analysts' lists get a turn for every two cores, and the list of funds is made at a low priority.

**Cost.** Lists, the status and changes can now be refused as busy.

**Test.** `a_flood_of_lists_is_refused_and_leaves_the_others_their_answers`.
