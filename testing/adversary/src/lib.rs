//! An active (malicious) and a passive (honest-but-curious) adversary, for tests. No operator runs either.
//!
//! ```sh
//! cargo build --release -p gridlock-adversary
//! target/release/liar server run --dir D --lies wrong-shares,censor --accomplice 2
//! ```
//!
//! The program takes the place of `gridlock server run`, and runs the same server code with wrappers around its
//! public traits. [`liar`] deviates from the protocols, and [`tap`] records the server's view. The tests of this
//! crate set two liars on a cooperative of real processes, and search the views of any two servers for secrets.

pub mod liar;
pub mod tap;

/// A file in the server's directory with more arguments, for programs that start all seven alike.
pub const PLOT_FILE: &str = "plot";
/// A folder in the server's directory. With `--tap`, each incarnation of the server writes a file there.
pub const TAP_FOLDER: &str = "tap";
/// While a file of this name is in a flooder's directory, it sends no false certificates, so that its true ones are heard.
pub const TRUCE_FILE: &str = "truce";
