//! Cargo turns on the features of dev-dependencies in any build that has an example. `cargo programs` asks for this one.

fn main() {}
