//! Black-box fault injection and history checking, in the manner of Jepsen. It holds a cooperative to its
//! promises, from the outside. `docs/promises.md` lists them.
//!
//! Three parts that meet only in the [`history`]: [`record`] plays firms and operators and writes down
//! all that they send and get back, [`faults`] injects faults into real server processes meanwhile, and [`check`]
//! judges a history afterwards. The checker was written from the documents, not from the servers' code.
//! [`nights`] does the same for long histories, through the command line alone.

pub mod check;
pub mod faults;
pub mod history;
pub mod nights;
pub mod record;
