//! What the rule would make of files that have not been sent. Reviews, rankings and comparisons all show this.

use std::collections::HashSet;

use anyhow::Result;
use gridlock_bookkeeping::Import;
use gridlock_client::rules::{Change, Files, Key, Rejection};
use gridlock_client::{Error, Firm, View};
use gridlock_protocol::RunId;

use crate::report;

pub struct Foreseen {
    pub view: View,
    /// A sentence for each export that is left out for a newer one.
    pub superseded: Vec<String>,
    /// Nobody has said whether the files show the setoffs up to this run, so they are taken to.
    pub taken_as_booked: Option<RunId>,
    /// The names of the exports that are left out whole.
    left_out: HashSet<String>,
}

impl Foreseen {
    /// It needs no network. The files' dates and what is booked are questions for the sending, and stop nothing here.
    pub fn of(firm: Option<&Firm>, mut files: Files) -> Result<Self> {
        let superseded = report::describe_superseded(&files);
        let left_out = files.superseded().into_iter().map(str::to_owned).collect();
        let mut taken_as_booked = None;
        let view = loop {
            match firm.map(|it| it.preview(Change::Files(files.clone()), None)) {
                Some(Ok(preview)) => break preview.view,
                Some(Err(Error::Rejected(Rejection::SayWhatIsBooked(run)))) if files.booked.is_none() => {
                    taken_as_booked = Some(run);
                    files.booked = Some(run);
                }
                Some(Err(Error::Rejected(Rejection::OldFiles { .. }))) if !files.is_as_stated => {
                    files.take_the_superseded();
                    files.is_as_stated = true;
                }
                None | Some(Err(Error::Rejected(_) | Error::File { .. })) => break View::of_files(files),
                Some(Err(error)) => return Err(error.into()),
            }
        };
        Ok(Self { view, superseded, taken_as_booked, left_out })
    }

    /// How many of the invoices that are owed come from each file. One that several have counts for the first.
    pub fn counts_by_file(&self, import: &Import) -> Vec<usize> {
        let owed = HashSet::<_>::from_iter(self.view.owed().map(|line| line.key));
        let mut counts = vec![0; import.files.len()];
        for item in import.items.iter().filter(|item| owed.contains(&Key::of(&item.invoice))) {
            let first = item.files.iter().find(|&&file| !self.left_out.contains(&import.files[file].name));
            counts[*first.unwrap_or(&item.files[0])] += 1;
        }
        counts
    }
}
