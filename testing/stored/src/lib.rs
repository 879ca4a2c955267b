//! What each release stored for a small cooperative. `README.md` says what happened in it, and what is where.

mod browser;

use std::path::Path;
use std::{fs, io};

/// A release, by its commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Release {
    /// The first. Its dairy used the page.
    F74d5809,
    /// The second. It has `firms/laptop` too.
    Aeb6ae80,
    /// The third, 3c86571f. It has `firms/laptop` and `firms/grocer` too.
    R3c86571f,
    /// The fourth, 63808975. It also has payment runs, an office, a fund, a backup and [restored](Moment::Restored) servers.
    R63808975,
}

impl Release {
    /// The number of its circuit. A build with the same goes on from its checkpoints.
    pub fn circuit(self) -> u32 {
        match self {
            Self::F74d5809 => 1,
            Self::Aeb6ae80 => 2,
            Self::R3c86571f => 3,
            Self::R63808975 => 4,
        }
    }

    fn archive(self) -> &'static [u8] {
        match self {
            Self::F74d5809 => include_bytes!("../releases/f74d5809.tar.zst"),
            Self::Aeb6ae80 => include_bytes!("../releases/aeb6ae80.tar.zst"),
            Self::R3c86571f => include_bytes!("../releases/3c86571f.tar.zst"),
            Self::R63808975 => include_bytes!("../releases/63808975.tar.zst"),
        }
    }
}

/// The moment at which all seven servers were killed. The firms' files are the same for all.
#[derive(Clone, Copy, Debug)]
pub enum Moment {
    /// Run 3 is open.
    BetweenRuns,
    /// It is closed, and has a checkpoint beyond its middle.
    HalfComputed,
    /// The log has fixed its result, which is not published yet.
    ResultFixed,
    /// In another history, the backup of run 2 has been restored. Only from 63808975 on.
    Restored,
}

impl Moment {
    fn folder(self) -> &'static str {
        match self {
            Self::BetweenRuns => "between-runs",
            Self::HalfComputed => "half-computed",
            Self::ResultFixed => "result-fixed",
            Self::Restored => "restored",
        }
    }
}

/// Unpacks it all into `dir`. The servers' folders of that `moment` are then in `coop`.
pub fn unpack(release: Release, moment: Moment, dir: &Path) -> io::Result<()> {
    tar::Archive::new(zstd::Decoder::new(release.archive())?).unpack(dir)?;
    if dir.join("browser/database.json").exists() {
        browser::decrypt_the_browsers_files(dir)?;
    }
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
    let old = fs::read_to_string(coop.join("charter.toml"))?;
    // Without the comment that dates it, a copy is as new as its file.
    let charter: String = old.lines().skip_while(|line| line.starts_with('#')).map(corrected).collect();
    let servers = (1..=7).map(|server| coop.join(format!("server-{server}")));
    servers.chain([coop.into()]).try_for_each(|folder| fs::write(folder.join("charter.toml"), &charter))
}
