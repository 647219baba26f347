//! Real node processes against a simulated chain, judged by the harness's oracle.

mod backups;
mod benchmarks;
mod books;
mod decoding;
mod demo;
mod disks;
mod exhaustion;
mod exports;
mod failover;
mod files;
mod folders;
mod forks;
mod interface;
mod operations;
mod overload;
mod promises;
mod query_log;
mod recovery;
mod registries;
mod sources;
mod standards;
mod status;
mod stored;
mod tokens;
mod uploads;
mod world;
