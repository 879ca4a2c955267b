//! The cooperative in this process, with folders for its firms.

use std::{ops::Deref, path::PathBuf};

use gridlock_client::Firm;
pub use gridlock_in_process::Conduct;
use gridlock_protocol::{FirmId, Limits, SecretKey};

pub struct Cooperative {
    servers: gridlock_in_process::Cooperative,
    pub scratch: tempfile::TempDir,
}

impl Deref for Cooperative {
    type Target = gridlock_in_process::Cooperative;

    fn deref(&self) -> &Self::Target {
        &self.servers
    }
}

impl Cooperative {
    pub fn new(limits: Limits) -> Self {
        Self { servers: gridlock_in_process::Cooperative::new(limits), scratch: tempfile::tempdir().unwrap() }
    }

    pub fn with_a_list_of_members() -> Self {
        let servers = gridlock_in_process::Cooperative::with_a_list_of_members();
        Self { servers, scratch: tempfile::tempdir().unwrap() }
    }

    /// Enrols a firm, or replaces its key, and gives it a new folder: "A-0", "B-1" and so on.
    pub fn enrol(&self, id: &str, key: &SecretKey) -> Firm {
        self.servers.enrol(id, key.public());
        let folder = self.path(&format!("{id}-{}", self.scratch.path().read_dir().unwrap().count()));
        Firm::create_on(self.host(), &folder, self.charter(), FirmId::new(id).unwrap(), key).unwrap()
    }

    pub fn reopen(&self, folder: &str) -> Firm {
        Firm::open_on(self.host(), &self.path(folder)).unwrap()
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.scratch.path().join(name)
    }
}
