//! The hot loops. This is the only crate that may use `unsafe`.
//!
//! Each kernel picks its instructions at run time and is tested against a portable twin.
#![allow(unsafe_code)]

pub mod gather;
pub mod gf64;
pub mod gram;
#[cfg(feature = "memory")]
pub mod memory;
pub mod planes;
pub mod select;
pub mod simd;
pub mod stream;
pub mod transpose;
