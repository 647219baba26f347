//! SQL as a client sees it, on a small cluster in one process.

mod access;
mod balances;
mod bounds;
mod corners;
mod differences;
mod exports;
mod fixture;
mod generated;
mod hex;
mod idle;
mod listed;
mod located;
mod memory;
mod numbers;
mod orders;
mod overload;
mod pacing;
mod postgres;
mod refusals;
mod scalars;
mod scans;
mod shapes;
mod stages;
mod standard;
mod turns;
mod zones;
