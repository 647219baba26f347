//! The pure state machine, driven by commands over a small made-up chain.

mod accounts;
mod admin_changes;
mod archived;
mod backfill;
mod conflicts;
mod contracts;
mod decoders;
mod failure_detector;
mod files;
mod fixture;
mod leases;
mod locator;
mod merkle;
mod numbering;
mod random;
mod record;
mod registries;
mod removal;
mod rights;
mod sessions;
mod size;
mod sums;
mod tip;
mod waiting;
mod workpapers;
mod zones;
