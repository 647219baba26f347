# Questions under earlier decoder versions hold up other users

**Found by** an independent test of [the limit on decoders](abis-within-their-limits-end-nodes.md), run by a model. That fix caused it. It is open.

**How it shows.** A cluster has nine ABIs of 3,500 events each. One analyst keeps 16 questions about holdings open, under five earlier versions. Another user's small question then takes seconds, where it took under 10 ms.

**What I tried.** I took the one lock and the one cache for the whole cause, and gave earlier versions their own. The unit test of that passes. The finder's script still fails: in two runs of a debug build the median was 8 and 10 s, and under 10 ms with the control.

**Cause, by reading.** The cache has room for one such decoder, so nearly each question builds one again. Holdings call `Decoder::of` on the async threads, in `holdings/src/tokens.rs` and `accounts/src/read`, and so does SQL's scan. Those threads then all wait for the builder's lock.

**What is left to try.** Build the decoder once for each question, off those threads, and pass it down.

**Why the limit stays.** Without it, ABIs within their limits end nodes.

**Test.** None. `earlier-decoders-starve-other-users.py`, in [the scripts](../patches/later-scripts.patch), shows it.
