# The checker slept through its signal, and a scenario never ended

**Found by** the full run of the checks on a very busy machine. The same commit had passed before.

**How it showed.** `scenario/older-disks` ran for 4,800 s, until the whole run was stopped. It printed nothing, even then, and counted 3.1 CPU-s.

**Cause.** At its end a scenario sends the Python checker SIGTERM, and waited with no deadline for it to finish. The checker had a handler for that.
But Python runs handlers only in the main thread, which was asleep on a lock until the clients had stopped. Linux wakes that thread for the signal,
and yet any thread that changes its mask first may take it. Every new thread does, and the checker starts one for each request that it sends twice.
Python then only sets a flag, the main thread finds no signal and sleeps on, and the clients ask for ever. The longer the main thread waits for a core, the likelier it is.

| On two crowded cores | Signals lost |
|---|---|
| A model of twenty lines, whose clients do nothing but start threads | 150 of 300 |
| The same with the fix | 0 of 300 |
| The real checker against a demo, ten copies at once | 1 of 120. No signal was pending, and a second one ended it |

The hung run left no trace, so this is a cause that fits and that repeats, and not one that was seen there. It would also explain the silence and the
3.1 CPU-s. The harness kept a scenario's output until its end. When it was told to stop, it first deleted the folder, which 80 minutes of
load had filled, and it was killed 10 s later without having waited for its child.

**Wrong guesses.** A SIGSTOP that never takes effect, a pipe that an orphan holds open, and the nodes' new handling of SIGTERM. Scenarios send no node that signal.

**Fix.** Every thread of the checker blocks SIGTERM, and one waits for it. A client that fails now stops the others too, so that its error is printed.
The rest is against any hang, whatever its cause:

| Wait | Limit | What it then prints |
|---|---|---|
| The checker's last questions, and its verdict | 20 minutes each | The stack of each of its threads |
| A process's stop, and a signer's start | 4 minutes | Which it was |
| A scenario | 2 hours | The end of each log, and the step that it had reached. So does one that fails or is interrupted |
| Any job of `./run-tests` | 40 minutes | Its output so far, and its processes with their states and wait channels. So does one that is interrupted |

Nothing is tried again, and no earlier limit has changed.

**Tests.** `test_sigterm_stops_the_clients_whichever_thread_it_is_given_to`, which was seen to fail with the handler.
For the limits, `a_run_that_never_ends_fails_with_the_ends_of_its_logs` and `test_a_job_past_its_limit_fails_with_its_output_and_its_processes`.
