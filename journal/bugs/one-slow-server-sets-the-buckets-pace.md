# One slow server set the pace of a whole bucket

**Found by** [the second run at 11B events](../where-the-time-goes.md), in which a third of the workers stood still. No answer was wrong.

**Cause.** An upload was given up only after it had stood still for half a minute or more, and never while it moved. Uploads so gathered at the bucket's slowest server, and a run that waited there kept its worker from taking ranges.

**Fix.** [A straggler is sent again under another name](../backfill-stragglers.md).

**Tests.** Those of `store/src/archived/stragglers.rs`.
