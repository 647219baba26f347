# Tests went on before the node that they paused had stopped

**Found by** running the project's tests again and again on a busy machine. The product was right.

**How it showed.** In `a_change_that_waited_in_a_paused_node_undoes_no_later_one_though_it_names_no_revision`, the waiting import was
sometimes answered with 200.

**Cause.** SIGSTOP wakes one thread, which stops the others once it gets a core. In 160 of 1,053 pauses it had not yet done so when `kill`
returned. In the one of those that gave 200, the import had been committed before the later one, and so undid nothing.

**Wrong guess.** That the node had misjudged when the request arrived.

**Fix.** The harness waits for the stop whenever it sends that signal. No assertion was changed.

**Cost.** None.

**Test.** The one above. With the wait, none of 526 such imports was taken.
