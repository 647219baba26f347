//! A member's disk: its folder, Raft's log and state machine, and what is made of them at a start.

pub mod disk;
pub mod folder;
pub mod head_start;
pub mod log;
mod log_file;
pub mod machine;
pub mod read_errors;
pub mod recovery;
pub mod watchdog;
