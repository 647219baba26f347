//! The stored form of a span of blocks, its decoding, and the checks on both.
