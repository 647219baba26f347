//! The native endpoint.
