# A wide query with many joins could not be sent

**Found by.** An independent test of a node's own threads, logs, clock and spill files, run by a model.

**How it showed.** Thirty joins got a 400 about protobuf's recursion limit.

**Cause.** Each step was checked alone for whether it arrives whole, but the fragment was sent as one nested message.

**Fix.** A fragment is sent as a flat list of steps, each in the encoding that was checked.

**Cost.** The format of a task changed. No stored data has it, and nodes of 0.3.0 do not connect to these.

**Test.** `a_fragment_may_have_any_number_of_steps`, seen to fail.
