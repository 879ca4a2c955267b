//! A machine that is odd in some way, such as its clock or its disk, by way of a preloaded library. It needs Linux and `cc`.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fs, io};

/// Makes a script in `dir` that runs `binary` with the C `source` preloaded, and with these `variables` of the shell.
/// When a [`Cluster`](crate::Cluster) runs it, `$2` is `run` or `work`, and `$4` is the server's folder.
pub fn preloaded(binary: &Path, dir: &Path, source: &str, variables: &str) -> io::Result<PathBuf> {
    let run = |program: &str, words: &str| {
        let status = Command::new(program).args(words.split(' ')).current_dir(dir).status()?;
        status.success().then_some(()).ok_or_else(|| io::Error::other(format!("{program} {words}: {status}")))
    };
    fs::write(dir.join("preload.c"), source)?;
    run("cc", "-shared -fPIC -O2 -pthread -o preload.so preload.c -ldl")?;
    let library = dir.join("preload.so");
    let script = format!("#!/bin/sh\n{variables} LD_PRELOAD={library:?} exec {binary:?} \"$@\"\n");
    fs::write(dir.join("preloaded.txt"), script)?;
    // A file that we wrote ourselves could still be open in another thread's fork, and then cannot be run.
    run("install", "preloaded.txt preloaded")?;
    Ok(dir.join("preloaded"))
}
