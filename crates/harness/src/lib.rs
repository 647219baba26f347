//! Faults, the oracle, the history checker and benchmarks.
