//! Makes a sheet from what earlier releases stored. The types here are theirs and never change. None of their rules is kept.

mod first;
mod folder;
pub mod fourth;
#[cfg(test)]
mod tests;
mod third;

pub use self::{
    first::book,
    folder::folder,
    third::{Change as EarlierChange, contents},
};
