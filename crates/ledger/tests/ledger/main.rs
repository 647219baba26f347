//! The pure state machine, driven by commands over a small made-up chain.

mod backfill;
mod conflicts;
mod decoders;
mod fence;
mod files;
mod fixture;
mod index;
mod leases;
mod locator;
mod merkle;
mod numbering;
mod overseer;
mod random;
mod record;
mod registries;
mod removal;
mod tip;
mod waiting;
mod zones;
