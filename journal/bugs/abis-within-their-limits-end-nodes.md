# ABIs of 7 MiB in all ended a worker

**Found by** an independent test of the clients under real memory limits, run by a model.

**How it showed.** Eight ABIs of 3,500 events each ended a worker that had the manual's 1 GiB. The stated limit was 64 MiB of ABIs.

**Cause.** The limit counted text. A decoder takes about 4 kB for an event of 260 bytes, and each node kept sixteen versions. By reading, one ABI of 1,500 events that is bound to 10,000 contracts would take over a gigabyte by itself.

**Fix.** A decoder is weighed while it is built, and an ABI that would take it past 128 MiB gets `limit`. The cache keeps so much in all, but always the two that were used last. One thread builds a new version while the others wait. A stored version opens whatever it weighs.

I considered sharing tables between versions. It saves two thirds of each further version, but one decoder of 64 MiB of small events would still take gigabytes, so the limit was needed either way.

An independent test of that fix, run by a model, then had one analyst ask under five earlier versions. Those pushed the active decoder out, and others' questions waited 4 to 6 s behind the one lock. Earlier versions now have a cache and a lock of their own, and SQL builds them off the async threads. That [did not mend holdings](earlier-decoders-hold-up-other-users.md).

**Cost.** A cluster can have about 30,000 different events. The script that showed it wants all forty ABIs to be taken, so it is [adapted](../patches/abis-within-their-limits-end-nodes.patch).

**What stays.** Two admins who add ABIs at the same moment can pass the limit together.

**Tests.** `an_abi_is_refused_if_all_tables_or_bindings_would_take_too_much_memory`, `heavy_decoders_push_out_all_but_the_two_that_were_used_last`.
