//! Addresses and whole numbers, as both storage and SQL read them.

pub mod address;
pub mod narrow;
pub mod whole;
