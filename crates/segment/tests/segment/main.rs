//! Segments as the rest of the system uses them: sealed, stored and read.

mod antijoin;
mod binding;
mod chain;
mod damage;
mod decoding;
mod keys;
mod outside;
mod reading;
mod released;
mod round_trip;
mod stored;
