//! One of the firm A's computers, in a world that all of them share.

mod commands;
mod files;
mod interrupting;
mod nights;

use std::{
    collections::HashMap,
    fs,
    path::PathBuf,
    sync::{Arc, Mutex},
};

use gridlock_book::Entry;
use gridlock_in_process::Cooperative;
use gridlock_protocol::{Charter, Limits, SecretKey, Terms, date_of};
use jiff::{SignedDuration, ToSpan};
use tempfile::TempDir;

pub use self::{commands::held_back, interrupting::Fate};

/// See [`Desk::with_a_sale`].
const SALE: &str = ">C/sale";

/// Statements are erased after two runs.
pub fn short_memory() -> Limits {
    Limits { book_expiry_runs: 4, statement_retention_runs: 2, ..Limits::default() }
}

#[derive(Clone)]
pub struct Desk {
    pub cooperative: Cooperative,
    world: Arc<World>,
    folder: &'static str,
}

struct World {
    dir: TempDir,
    /// How the scene has written each invoice, since a slot has only tags.
    names: Mutex<HashMap<Entry, String>>,
    /// The euros that all runs have set off on each.
    set_off: Mutex<HashMap<String, u64>>,
}

impl Desk {
    /// The office of a firm that has just been enrolled. So have B and C.
    pub fn new() -> Self {
        Self::with(Limits::default())
    }

    pub fn with(limits: Limits) -> Self {
        Self::within(Cooperative::new(limits))
    }

    pub fn under_version(version: u8) -> Self {
        let terms = Terms { version, ..Cooperative::new(Limits::default()).charter().terms().clone() };
        Self::within(Cooperative::under(Charter::new(terms).unwrap()))
    }

    pub fn with_a_list_of_members() -> Self {
        Self::within(Cooperative::with_a_list_of_members())
    }

    fn within(cooperative: Cooperative) -> Self {
        let world =
            World { dir: TempDir::new().unwrap(), names: Mutex::default(), set_off: Mutex::default() };
        let desk = Self { cooperative, world: world.into(), folder: "office" };
        fs::write(desk.path("charter.toml"), desk.cooperative.charter().to_toml()).unwrap();
        fs::create_dir(desk.path("inbox")).unwrap();
        ["B", "C"].iter().for_each(|id| desk.cooperative.enrol(id, SecretKey::generate().public()));
        desk.with_a_new_key("office")
    }

    /// Gives the firm a large sale to C, which all its whole sendings have and [`Self::offer`] does not show. A firm's two
    /// sides are set off alike, so runs can then set off any of its bills. As an e-invoice it says nothing of what is booked.
    pub fn with_a_sale(self) -> Self {
        self.issue(&format!("{SALE}=1000000"));
        self.rename("inbox/sale.xml", "sale.xml");
        self
    }

    pub fn in_folder(&self, folder: &'static str) -> Self {
        Self { folder, ..self.clone() }
    }

    /// A new folder with the same key, which has fetched nothing.
    pub fn another(&self, folder: &'static str) -> Self {
        let other = Self { folder, ..self.clone() };
        other.run(&format!("init --charter charter.toml --id A --key {}/firm.key", self.folder));
        other
    }

    /// The same, after `recover`.
    pub fn recovered(&self, folder: &'static str) -> Self {
        let other = self.another(folder);
        other.run("recover");
        other
    }

    /// A new folder, whose new key the operators have enrolled.
    pub fn with_a_new_key(&self, folder: &'static str) -> Self {
        let other = Self { folder, ..self.clone() };
        other.run("init --charter charter.toml --id A");
        self.cooperative.enrol("A", other.key().public());
        other
    }

    /// Has the key replaced, and copies the new one into this folder.
    pub fn replace_key(&self) {
        let key = SecretKey::generate();
        self.cooperative.enrol("A", key.public());
        fs::write(self.folder().join("firm.key"), key.to_text().as_bytes()).unwrap();
    }

    pub fn key(&self) -> SecretKey {
        SecretKey::load(&self.folder().join("firm.key")).unwrap()
    }

    pub fn folder(&self) -> PathBuf {
        self.path(self.folder)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.world.dir.path().join(name)
    }

    /// The date so many days from today.
    pub fn date(&self, days: i32) -> String {
        (date_of(self.cooperative.today()) + days.days()).to_string()
    }

    /// No two things happen in the same second.
    fn tick(&self) {
        self.cooperative.pass(SignedDuration::from_secs(2));
    }
}
