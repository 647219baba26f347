mod claims;
mod files;
mod forgeries;
mod log;
mod proofs;
mod python;
mod replay;
mod world;
