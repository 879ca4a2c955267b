//! What release f74d5809 stored for a small cooperative. `README.md` says what happened in it, and what is where.

mod browser;

use std::path::Path;
use std::{fs, io};

pub use browser::decrypt_the_browsers_files;

const ARCHIVE: &[u8] = include_bytes!("../releases/f74d5809.tar.zst");

/// The moment at which all seven servers were killed. The firms' files are the same for all three.
#[derive(Clone, Copy, Debug)]
pub enum Moment {
    /// Run 3 is open.
    BetweenRuns,
    /// It is closed, and has a checkpoint beyond its middle.
    HalfComputed,
    /// The log has fixed its result, which is not published yet.
    ResultFixed,
}

impl Moment {
    fn folder(self) -> &'static str {
        match self {
            Self::BetweenRuns => "between-runs",
            Self::HalfComputed => "half-computed",
            Self::ResultFixed => "result-fixed",
        }
    }
}

/// Unpacks it all into `dir`. The servers' folders of that `moment` are then in `coop`.
pub fn unpack(moment: Moment, dir: &Path) -> io::Result<()> {
    tar::Archive::new(zstd::Decoder::new(ARCHIVE)?).unpack(dir)?;
    fs::rename(dir.join(moment.folder()), dir.join("coop"))
}

/// Gives the servers in `coop` the 21 ports from `first_port` on, as operators would who correct their copies of the
/// charter. A firm learns them from `coop/charter.toml`, which it needs anyway, since its own copy has expired.
pub fn move_servers(coop: &Path, first_port: u16) -> io::Result<()> {
    let mut ports = first_port..;
    let corrected = |line: &str| match line.split_once(" = ") {
        Some((key, _)) if key.ends_with("address") => {
            format!("{key} = \"127.0.0.1:{}\"\n", ports.next().unwrap_or_default())
        }
        _ => format!("{line}\n"),
    };
    let charter: String = fs::read_to_string(coop.join("charter.toml"))?.lines().map(corrected).collect();
    let servers = (1..=7).map(|server| coop.join(format!("server-{server}")));
    servers.chain([coop.into()]).try_for_each(|folder| fs::write(folder.join("charter.toml"), &charter))
}
