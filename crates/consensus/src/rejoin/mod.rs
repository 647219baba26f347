//! How a member comes to a generation after each start. [`crate::rule`] makes the decisions.

pub mod conflict;
mod founding;
mod member;
mod notice;
mod patience;
mod survey;
mod turns;
mod unreadable;
mod upgrade;
