//! One suite for every place that can keep an archive, and the faults that only one of them has.
//!
//! The tests of a bucket need `minio` on `PATH`: `cargo test -p archive -- --ignored`.

mod faults;
mod narrow;
mod places;
mod suite;
