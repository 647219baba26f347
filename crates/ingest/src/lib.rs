//! Workers that backfill history and follow the tip.
