//! Certificates that can be checked with no cluster.
