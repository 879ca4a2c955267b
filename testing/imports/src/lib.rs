//! Checks that no files of a crate import each other in a circle, which the compiler would allow, and that only the
//! simulator imports a simulation.
//!
//! A file depends on the modules that it declares, and on those that it names by a path that begins with `crate`
//! or `super`. Comments and test modules do not count.

#![cfg(test)]

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

/// The packages that have circles yet. Add none.
const STILL_ENTANGLED: &[&str] = &[
    "bin/gridlock",
    "bin/gridlock-firm",
    "crates/book",
    "crates/bookkeeping",
    "crates/circuit",
    "crates/clearing",
    "crates/client",
    "crates/graph",
    "crates/kernels",
    "crates/mpc",
    "crates/net",
    "crates/protocol",
    "crates/rules",
    "crates/server",
    "crates/solver",
];

/// A module's path from the crate's root.
type Module = Vec<String>;
/// The source text of each module.
type Sources = BTreeMap<Module, String>;

fn workspace() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap()
}

fn sources_of(package: &str) -> Sources {
    let mut sources = Sources::new();
    read(&workspace().join(package).join("src"), Module::new(), &mut sources);
    sources
}

fn read(root: &Path, module: Module, sources: &mut Sources) {
    let stem = root.join(module.join("/"));
    let files = [stem.join("lib.rs"), stem.join("main.rs"), stem.join("mod.rs"), stem.with_extension("rs")];
    let text = files.iter().find_map(|file| fs::read_to_string(file).ok());
    let text = text.unwrap_or_else(|| panic!("{} has no file", stem.display()));
    let text = text.split("#[cfg(test)]\nmod tests {").next().unwrap();
    let lines: Vec<_> = text.lines().filter(|line| !line.trim_start().starts_with("//")).collect();
    for (i, line) in lines.iter().enumerate() {
        let child = line.strip_suffix(';').and_then(|line| line.split_once("mod ")).map(|(_, name)| name);
        let mut attributes = lines[..i].iter().rev().take_while(|line| line.starts_with("#["));
        if let Some(child) = child.filter(|_| !attributes.any(|line| line.starts_with("#[cfg("))) {
            read(root, [&module[..], &[child.into()]].concat(), sources);
        }
    }
    sources.insert(module, lines.join("\n"));
}

/// Adds each path of the `use` tree that `text` begins with, and returns the text after the tree.
fn expand<'a>(mut path: Module, text: &'a str, paths: &mut Vec<Module>) -> &'a str {
    let mut text = text.trim_start();
    if text.starts_with('{') {
        while !text[1..].trim_start().starts_with('}') {
            text = expand(path.clone(), &text[1..], paths);
            text = &text[text.find([',', '}']).unwrap()..];
            if let Some(rest) = text.strip_prefix('}') {
                return rest;
            }
        }
        return &text[1..].trim_start()[1..];
    }
    let (name, rest) = text.split_at(text.find(|c: char| !c.is_alphanumeric() && c != '_').unwrap());
    match name {
        "crate" => path.clear(),
        "super" => _ = path.pop(),
        _ => path.push(name.into()),
    }
    match rest.strip_prefix("::") {
        Some(rest) => expand(path, rest, paths),
        None => {
            paths.push(path);
            rest
        }
    }
}

fn dependencies<'a>(module: &Module, sources: &'a Sources) -> BTreeSet<&'a Module> {
    let (text, mut paths) = (&sources[module], Vec::new());
    for (at, _) in text.match_indices("crate::").chain(text.match_indices("super::")) {
        if !text[..at].ends_with("::") && !text[..at].ends_with("pub(in ") {
            expand(module.clone(), &text[at..], &mut paths);
        }
    }
    let file_of = |path: &Module| sources.keys().rfind(|file| path.starts_with(file));
    // A path into a module that only tests compile ends in no file, and must not count as one into the root.
    let is_compiled = |path: &&Module| sources.contains_key(&path[..1]) || path.len() == 1;
    let children = sources.keys().filter(|it| it.split_last().is_some_and(|(_, parent)| parent == module));
    paths.iter().filter(is_compiled).filter_map(file_of).chain(children).filter(|&it| it != module).collect()
}

/// The modules that are in a circle, or between two, with what they depend on among those.
fn entangled(sources: &Sources) -> BTreeMap<&Module, BTreeSet<&Module>> {
    let mut graph: BTreeMap<_, _> = sources.keys().map(|it| (it, dependencies(it, sources))).collect();
    while let Some((&leaf, _)) = graph.iter().find(|(_, uses)| uses.is_empty()) {
        graph.remove(leaf);
        graph.values_mut().for_each(|uses| uses.retain(|&it| it != leaf));
    }
    while let Some(&top) = graph.keys().find(|module| !graph.values().flatten().any(|used| used == *module)) {
        graph.remove(top);
    }
    graph
}

#[test]
fn no_files_import_each_other_in_a_circle() {
    let packages = ["bin", "crates"].into_iter().flat_map(|folder| {
        let entries = fs::read_dir(workspace().join(folder)).unwrap().map(Result::unwrap);
        let entries = entries.filter(|entry| entry.path().is_dir());
        entries.map(move |entry| format!("{folder}/{}", entry.file_name().display()))
    });
    let mut circles = String::new();
    for package in packages.filter(|package| !STILL_ENTANGLED.contains(&package.as_str())) {
        for (module, uses) in entangled(&sources_of(&package)) {
            let uses = Vec::from_iter(uses.iter().map(|used| used.join("::")));
            circles += &format!("{package}: `{}` uses {uses:?}\n", module.join("::"));
        }
    }
    assert!(circles.is_empty(), "{circles}");
}

#[test]
fn a_planted_circle_is_found() {
    let sources = sources_of("crates/runner");
    for planted in [
        "use crate::{status::{self, Report}, worker,};",
        "use super::Runner;",
        "crate::committee::attempt::serve()",
    ] {
        let mut sources = sources.clone();
        sources.get_mut(&vec!["host".to_string()]).unwrap().push_str(planted);
        assert!(!entangled(&sources).is_empty(), "{planted} makes a circle");
    }
}

/// With a backend of its own it could make a forest of any bits. See docs/forest.md.
#[test]
fn the_solver_has_no_opener() {
    for (module, text) in sources_of("crates/solver") {
        assert!(!text.contains("Opener"), "`{}` has one", module.join("::"));
    }
}
