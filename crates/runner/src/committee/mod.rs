//! A member's work in a committee: its threads, and what they share.

pub(crate) mod agreement;
pub(crate) mod attempt;
pub(crate) mod checkpoint_writer;
pub(crate) mod compute;
pub(crate) mod dealing;
pub(crate) mod member;
pub(crate) mod pages;
pub(crate) mod party;
pub(crate) mod priority;
pub mod standalone;
