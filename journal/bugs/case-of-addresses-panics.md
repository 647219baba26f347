# Labelling addresses with `CASE` panicked, and the client was told to ask again

**Found by.** An independent test of 0.4.0, run by a model, from DataFusion's history.

**How it showed.** `case sender when '0x…' then 'custodian' when '0x…' then 'exchange' end` got 503 `unavailable`, every time.

**Cause.** DataFusion 55 read bytes of a fixed length as another type. And every task that ended without a result counted as
unavailable, whether it had been cancelled or had panicked.

**Fix.** [DataFusion 56.1](../datafusion-56.md) answers the query. A panic is now `internal`: 500, or `XX000`. A wide query does not
try such a task on other nodes. The first fix missed a panic below a repartition, which DataFusion passes on as a shared, external
error. It came out as `invalid`.

**Test.** `case_labels_addresses_and_hashes` and `a_panic_is_an_internal_error_and_the_node_goes_on`.
