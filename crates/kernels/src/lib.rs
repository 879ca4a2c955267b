//! SIMD kernels for bit-sliced computation: bit-matrix transposition, permutation networks and carry-less
//! multiplication. Part of the trusted core. Of the product, only this crate and one line of the
//! platform may use `unsafe`.
//!
//! Each kernel picks its instructions at run time and is tested against a portable version.
#![allow(unsafe_code)]

pub mod benes;
pub mod blend;
pub mod combine;
pub mod gf63;
pub mod gf64;
pub mod gram;
#[cfg(target_arch = "x86_64")]
pub mod keystream;
#[cfg(feature = "memory")]
pub mod memory;
pub mod planes;
pub mod select;
pub mod simd;
#[cfg(all(feature = "sockets", target_os = "linux"))]
pub mod sockets;
pub mod tiles;
pub mod transpose;
