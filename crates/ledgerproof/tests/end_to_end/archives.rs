//! What the archive promises, in a folder and in a bucket.
//!
//! The tests of a bucket need `minio` on `PATH`: `cargo test --test end_to_end -- --ignored in_a_bucket`.

mod breaks;
mod consent;
pub mod keeping;
mod lost_papers;
mod reading_back;
mod restoring;
pub mod setting_up;
mod vouching;
