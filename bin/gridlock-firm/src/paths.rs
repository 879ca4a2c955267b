//! The files and folders that a firm has named, and reading them.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use gridlock_book::Side;
use gridlock_bookkeeping::Source;
use gridlock_protocol::Digest;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::reading::Given;

/// Each with the side of its invoices, if that was said.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Paths(pub Vec<(PathBuf, Option<Side>)>);

impl Paths {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Unless none is named.
    pub fn read(&self) -> Result<Option<Given>> {
        let (given, all) = self.read_what_can_be();
        all.map(|()| (!self.is_empty()).then_some(given))
    }

    /// With the first error, unless that is all.
    pub fn read_what_can_be(&self) -> (Given, Result<()>) {
        let mut given = Given::default();
        let mut all = Ok(());
        let mut room = Source::KEPT_BYTES;
        for (path, side) in &self.0 {
            let is_a_folder = path.is_dir();
            for source in gather(path, &mut room, &mut all) {
                match written(&source) {
                    Ok(time) => {
                        given.found.extend(is_a_folder.then(|| source.name.clone()));
                        given.sources.push(Source { side: *side, ..source });
                        given.written.push(time);
                    }
                    Err(error) => all = all.and(Err(error)),
                }
            }
        }
        (given, all)
    }

    /// Whether files in this folder would be among those read. Neither need exist yet.
    pub fn would_read(&self, folder: &Path) -> bool {
        let folder = without_links(folder);
        let is_shown = |rest: &Path| rest.iter().all(|name| !Source::is_hidden(&name.to_string_lossy()));
        self.0.iter().any(|(path, _)| folder.strip_prefix(without_links(path)).is_ok_and(is_shown))
    }

    /// A digest of the times of the folders among and within them. It changes when a file comes or goes.
    pub fn stamp(&self) -> Digest {
        Digest::of(
            "gridlock v1 watched folders",
            &Vec::from_iter(self.0.iter().flat_map(|it| folder_times(&it.0))),
        )
    }

    /// As the firm's folder keeps them: they hold from any working directory, and those within it move with it.
    pub fn kept_in(&self, folder: &Path) -> Self {
        let resolved = |path: &Path| {
            // A link may be pointed at each new export.
            let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
            let parent = path.parent().and_then(|parent| parent.canonicalize().ok());
            parent.zip(path.file_name()).map_or_else(|| path.clone(), |(parent, name)| parent.join(name))
        };
        let folder = folder.canonicalize().unwrap_or_else(|_| folder.into());
        let kept = |path: PathBuf| path.strip_prefix(&folder).unwrap_or(&path).display().to_string().into();
        Self(self.0.iter().map(|(path, side)| (kept(resolved(path)), *side)).collect())
    }

    /// The reverse.
    pub fn found_from(&self, folder: &Path) -> Self {
        Self(self.0.iter().map(|(path, side)| (folder.join(path), *side)).collect())
    }
}

/// What is in a folder, and is not hidden.
pub fn entries(folder: &Path) -> Vec<PathBuf> {
    let entries = folder.read_dir().into_iter().flatten().flatten();
    let shown = entries.filter(|entry| !Source::is_hidden(&entry.file_name().to_string_lossy()));
    let mut paths = Vec::from_iter(shown.map(|entry| entry.path()));
    paths.sort();
    paths
}

/// As far as it exists.
fn without_links(path: &Path) -> PathBuf {
    let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
    let resolved = |start: &Path| Some(start.canonicalize().ok()?.join(path.strip_prefix(start).ok()?));
    path.ancestors().find_map(resolved).unwrap_or_else(|| path.clone())
}

fn folder_times(path: &Path) -> Vec<Timestamp> {
    let own =
        path.metadata().ok().filter(|it| it.is_dir()).and_then(|it| it.modified().ok()?.try_into().ok());
    let within = entries(path).into_iter().filter(|it| it.is_dir() && !it.is_symlink());
    own.into_iter().chain(within.flat_map(|it| folder_times(&it))).collect()
}

fn gather(path: &Path, room: &mut usize, all: &mut Result<()>) -> Vec<Source> {
    Source::gather_within(path, room).unwrap_or_else(|error| {
        if all.is_ok() {
            *all = Err(error.into());
        }
        // Opening a pipe would wait for good, and a link to a folder may lead in a circle.
        let others = entries(path).into_iter().filter(|it| it.is_file() || (it.is_dir() && !it.is_symlink()));
        others.flat_map(|path| gather(&path, room, all)).collect()
    })
}

fn written(source: &Source) -> Result<Timestamp> {
    let time = std::fs::metadata(&source.name).and_then(|it| it.modified());
    Ok(time.with_context(|| format!("cannot tell when {:?} was written", source.name))?.try_into()?)
}
