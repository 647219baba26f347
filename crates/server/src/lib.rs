//! One node: its wiring, its HTTP interface and the console.

#![cfg_attr(test, allow(clippy::disallowed_methods))]

mod abi_repair;
mod archive_watch;
mod disks;
mod gauge;
mod headroom;
mod http;
mod node;
mod postgres;
mod restorable;
mod rotation;
mod sign_in;
mod sql_breaks;
mod sql_holdings;
mod stopping;

pub use node::Run;
