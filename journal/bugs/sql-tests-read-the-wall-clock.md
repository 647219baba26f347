# SQL's tests of time could pass or fail by the machine's load

**Found by** a review of the tests, after [one of them failed in CI](slices-of-a-list-keep-their-room.md).

**How it showed.** None was seen to fail. `comes_to_rest` took 200 ms with no processor time for rest, which a starved process also has.
Two seconds of the clock could end a statement before its slow step began. Limits of a minute could be missed by wide queries, whose
threads give way to all others.

**Cause.** They measured the machine along with the product.

**Options.** Longer limits would let through the slow plans that the tests are for. Processor time alone never ends a deadlock.

**Fix.** The tests' clock counts only time in which the process works, or in which all its threads sleep. On an idle machine that is the
wall clock. A process is at rest when two looks in a row find each thread asleep, with no switch between them. Statements that must stop
are also hung up on after two seconds of this clock.

**Cost.** Two tests take twice as long.

**Test.** `a_thread_that_never_sleeps_is_not_at_rest`.
