//! What is sealed and unsealed, and under which seeds.

pub(crate) mod archive;
pub(crate) mod checkpoint;
pub(crate) mod input;
pub(crate) mod own_seeds;
pub(crate) mod refresh;
pub(crate) mod reseal;
pub(crate) mod results;
pub(crate) mod shares;
