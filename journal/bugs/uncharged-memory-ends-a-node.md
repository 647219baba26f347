# Memory that nobody was charged for could end a node

**Found by** a model's reading of [the fences' own record](../query-memory.md), which calls them a list of the known ways. A stress test then found four more.

**How it showed.** Eight statements with a window over a computed text of 4,000 bytes took a node past its 5 GiB.

**Cause.** Only charges bounded memory, and they are estimates of the ways that somebody has thought of.

**Fix.** A thread compares the process's anonymous resident memory with the least of its allowance, its control groups' limits and what the machine has
available. Near that it first has the allocator give back freed memory, which is otherwise kept for 40 s. Then it refuses new questions, and then it ends
requests: the one that is charged most, and twice as many each time that memory goes on growing, since the one that grows may be charged nothing.
[The manual](../../docs/limits.md#memory) has the marks. The eight statements now fail as busy, and the node lives.

The marks are parts of what the node has left at rest, so a large ledger on a small machine does not refuse work for good. The allowance used to be
4 GiB for queries on any node, though a node of 16 cores lets its users hold 5. It now grows with the cores, as the users' share always did.

**Wrong guesses.** I first took the node to be at rest as soon as no request was waited for. Ended statements that were slow to stop would then
have raised the limit. A request now counts until its work has stopped, and rest takes 2 s.

**What it cannot do.** One allocation that is larger than the margin, or work that grows by that much before it next checks for a stop, still passes the limit.
It does not hold back ingest. The files of control groups were tested as copies, and never under a real group's limit.

**Under load.** `harness overload --cores 4 --memory-gib 5 --seconds 10 --events 1000000 --nodes 3` passed on an unoptimised build and a busy machine, with no
election and a peak of 2.11 GiB. No limit was enforced in that run. Under `prlimit --data` of 5 GiB a node aborted beside the unread JSON answers. That limit
counts reserved address space, such as threads' stacks, and not what is resident, so the backstop does not see it.

Once [bodies were metered](own-tables-end-a-node.md), all its loads passed under that limit, with a peak of 1.35 GiB and no failed request of the other analyst's. That run was smaller:
200,000 events, 8 s a phase, and two cores for all three nodes, so there were fewer stacks too. It does not show that the abort is gone. Bursts of 16 own tables, and of 16 bodies that each need over 1 GiB,
took a node under the same limit to 1.81 GiB, and a bystander got all 808 answers.

**Still open.** No run had a real control group. A meter cannot follow a query's work, which moves between threads. So memory that a query takes with no charge can still end another user's request first
(`known_issue_growth_that_nobody_is_charged_for_ends_another_users_request_first`).

**Cost.** A few small reads of `/proc` and `/sys`, from 2 to 50 times a second. An innocent request may be ended beside the one that grows. A node
whose own memory grows to the first mark refuses questions until those under way have ended, and for 2 s more, or [for about 20 s](a-node-short-of-memory-never-rested.md).

**Tests.** `a_node_that_is_short_of_memory_refuses_statements_and_then_ends_the_largest`, and those in `backstop.rs` and `gauge.rs`.
