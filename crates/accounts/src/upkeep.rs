//! A worker's part in the index: it writes the legs that it has sealed as runs, builds what is missing, and merges.

use ledger::Ledger;
use std::sync::Arc;
use store::Store;

pub struct Upkeep;
