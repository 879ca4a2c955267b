//! What can happen while a command's book is on the wire.

use std::{fs, path::Path, thread, time::Duration};

use gridlock_protocol::BookId;
use serde_json::Value;

use super::Desk;

/// What becomes of the book of a command that is killed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    Admitted,
    Lost,
}

impl Fate {
    pub const BOTH: [Self; 2] = [Self::Admitted, Self::Lost];
}

impl Desk {
    /// Runs a command, and holds its first book up while something else happens.
    pub fn held_up(&self, line: &str, meanwhile: impl FnOnce(BookId)) -> Vec<Value> {
        self.cooperative.faults().holds_the_next_book = true;
        let command = thread::spawn({
            let (desk, line) = (self.clone(), line.to_owned());
            move || desk.attempt(&line)
        });
        let book = loop {
            if let Some(book) = self.cooperative.faults().held {
                break book;
            }
            assert!(!command.is_finished(), "{line} sent no book");
            thread::sleep(Duration::from_millis(1));
        };
        meanwhile(book);
        self.cooperative.faults().held = None;
        command.join().unwrap()
    }

    /// Runs a command, and leaves the folder as it was when the book set out.
    pub fn killed(&self, line: &str, fate: Fate) {
        let copy = self.path("as-it-was");
        self.held_up(line, |book| {
            copy_folder(&self.folder(), &copy);
            self.cooperative.faults().lost = (fate == Fate::Lost).then_some(book);
        });
        self.cooperative.faults().lost = None;
        fs::remove_dir_all(self.folder()).unwrap();
        fs::rename(copy, self.folder()).unwrap();
    }

    /// Runs `meanwhile`, and then puts the folder back as it is now.
    pub fn restored_after(&self, meanwhile: impl FnOnce()) {
        let copy = self.path("backup");
        copy_folder(&self.folder(), &copy);
        meanwhile();
        fs::remove_dir_all(self.folder()).unwrap();
        fs::rename(copy, self.folder()).unwrap();
    }
}

fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir(to).unwrap();
    for entry in from.read_dir().unwrap().map(Result::unwrap) {
        let target = to.join(entry.file_name());
        if entry.path().is_dir() {
            copy_folder(&entry.path(), &target);
        } else {
            fs::copy(entry.path(), target).unwrap();
        }
    }
}
