# Saved runs with no break filled every node's memory

**Found by** an independent stress test of 0.7.0, run by a model.

**How it showed.** An analyst saved runs of 20,000 funds, each under a new name. After about 755 runs the nodes were ended for lack of memory, and each loaded 4.9 of its 5 GiB again when it started.

**Cause.** The limit counted the entries' text. A fund took nine bytes there, and over 300 in memory: it had a series of its own in each register, and three copies of its name.

**Fix.** A run's funds are one block of text, which all runs of the same funds share. A fund gets a series only with its first break. So the entries that 0.7.0 has stored now take little memory, and all of them are loaded.
New entries are [charged by their memory](../losses-and-room-of-the-registers.md#room). The first estimate was too low, since parsing leaves a list with room for up to twice its items. The test showed that.

In one run of the same load on a debug build, 931 runs were saved, and no node took over 0.71 GiB.

**Cost.** The room for runs holds about two million breaks, where 768 MiB of text held about four million.

**Tests.** `funds_with_no_break_take_about_the_memory_of_their_text_and_almost_none_if_a_run_has_had_them` and `no_kind_of_entry_takes_more_memory_than_it_is_charged`.
