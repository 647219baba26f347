//! Each way in which a source reports success and is wrong, and each faulty decoder, against the simulated chain.

mod accounts;
mod audit;
mod contracts;
mod decoders;
mod disputes;
mod endpoints;
mod events;
mod floods;
mod links;
mod locator;
mod lone_runs;
mod names;
mod rig;
mod salvage;
mod signers;
mod tip;
mod upkeep;
