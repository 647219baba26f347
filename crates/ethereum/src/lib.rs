//! Ethereum's formats, and their verification against a header.
