//! The store, with real sockets and disks.

#![allow(clippy::disallowed_methods)]

mod archived;
mod cluster;
mod collection;
mod contract;
mod faults;
mod healing;
mod last_copies;
mod links;
mod lone;
mod placement;
mod refilling;
mod regaining;
mod remote;
mod remote_tasks;
mod standstills;
