//! Event fingerprints.
