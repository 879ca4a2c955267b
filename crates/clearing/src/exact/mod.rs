//! The way on from the fixed schedule to an optimum that is proved: [`crate::Mode::UntilOptimal`].

pub mod certificate;
pub mod relaxation;
