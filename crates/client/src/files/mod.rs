//! The little that a firm's directory needs of a file system: the real one, or in a browser one in memory.

#[cfg(target_family = "wasm")]
mod in_memory;
#[cfg(not(target_family = "wasm"))]
mod on_disk;
#[cfg(not(target_family = "wasm"))]
#[cfg_attr(unix, path = "unix.rs")]
#[cfg_attr(windows, path = "windows.rs")]
mod system;

#[cfg(target_family = "wasm")]
pub use self::in_memory::*;
#[cfg(not(target_family = "wasm"))]
pub use self::on_disk::*;
