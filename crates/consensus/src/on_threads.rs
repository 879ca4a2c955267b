//! How a real server starts the consensus library's runtime.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;

use commonware_runtime::{Runner as _, Supervisor as _, tokio as threaded};
use gridlock_platform::Platform;

use crate::log::Engine;
use crate::runtime::{Retimed, Steady, platform_on};

/// Runs `main` on a tokio runtime of `threads` threads, with the library's journal in `journal_dir`.
///
/// A panic gives its message. That is how the runtime says that it cannot lock or sync that folder.
pub fn run_on_threads<T>(
    threads: usize,
    journal_dir: &Path,
    main: impl AsyncFnOnce(Platform, Engine) -> T,
) -> Result<T, String> {
    // The library panics when its journal fails. The log then finds out whether it can carry on.
    let config = threaded::Config::new()
        .with_worker_threads(threads)
        .with_catch_panics(true)
        .with_storage_directory(journal_dir);
    let run = || {
        threaded::Runner::new(config).start(async |runtime| {
            let storage = Arc::new(runtime.child("storage"));
            let (platform, engine) = erase(&Retimed::new(runtime, Steady::start(), storage));
            main(platform, engine).await
        })
    };
    catch_unwind(AssertUnwindSafe(run)).map_err(|panic| match panic.downcast::<String>() {
        Ok(message) => *message,
        Err(panic) => (*panic.downcast_ref::<&str>().unwrap_or(&"a panic")).into(),
    })
}

/// Neither generic nor inlined, so that the library is compiled in this crate and not in the caller's.
#[inline(never)]
fn erase(runtime: &Retimed<threaded::Context, threaded::Context>) -> (Platform, Engine) {
    (platform_on(runtime.child("node")).with_wall_clock(), Engine::new(runtime.child("log")))
}
