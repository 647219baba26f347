//! A deterministic simulation of the Corvid chain.
