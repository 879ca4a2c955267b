//! Batched verification of products, with traffic that is sublinear in their number (Boneh, Boyle,
//! Corrigan-Gibbs, Gilboa and Ishai, CRYPTO 2019; Goyal and Song, 2020). See `docs/protocol.md`, section 5.

pub mod batch;
pub mod checker;
pub mod claim;
mod field;
pub mod group;
pub mod tile_buffer;
