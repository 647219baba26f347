//! Authenticated calls between nodes.
