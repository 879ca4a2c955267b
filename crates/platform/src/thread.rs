//! Threads, as in `std::thread`. A simulation takes it on itself to report a panic that nobody has joined.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::time::Duration;

use crate::sync::Mutex;
use crate::sync::channel::{Receiver, Sender, channel};
use crate::{pool, simulation};

/// What a thread has returned, or its panic.
pub type Outcome<T> = std::thread::Result<T>;

/// Sleeps for at least `duration`.
pub fn sleep(duration: Duration) {
    match simulation::current() {
        None => std::thread::sleep(duration),
        Some(simulation) => simulation.wait(None, Some(simulation.now() + duration)),
    }
}

/// Starts a thread, which goes on if the handle is dropped.
pub fn spawn<T: Send + 'static>(
    name: &str,
    body: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<'static, T>> {
    let Some(simulation) = simulation::current() else {
        let thread = std::thread::Builder::new().name(name.into()).spawn(body)?;
        return Ok(JoinHandle(Handle::Real(thread)));
    };
    let (body, handle) = reporting(body);
    simulation.spawn(Box::new(body));
    Ok(handle)
}

/// Runs `main`, whose threads may borrow from the caller, and waits for them all.
pub fn scope<'env, T>(main: impl for<'scope> FnOnce(&Scope<'scope, 'env>) -> T) -> T {
    std::thread::scope(|real| {
        let (running, all_ended) = channel();
        let scope = Scope { real, running };
        let outcome = catch_unwind(AssertUnwindSafe(|| main(&scope)));
        drop(scope);
        // To unwind from here would free what the threads have borrowed.
        if catch_unwind(AssertUnwindSafe(|| all_ended.recv())).is_err() {
            std::process::abort();
        }
        outcome.unwrap_or_else(|panic| resume_unwind(panic))
    })
}

/// See [`scope`].
pub struct Scope<'scope, 'env> {
    real: &'scope std::thread::Scope<'scope, 'env>,
    /// Each simulated or pooled thread holds a copy until it ends. Nothing is ever sent.
    running: Sender<()>,
}

impl<'scope> Scope<'scope, '_> {
    /// Starts a thread.
    pub fn spawn<T: Send + 'scope>(&self, body: impl FnOnce() -> T + Send + 'scope) -> JoinHandle<'scope, T> {
        match simulation::current() {
            None => JoinHandle(Handle::Scoped(self.real.spawn(body))),
            Some(_) => self.spawn_pooled(body),
        }
    }

    /// The same for work that is over in milliseconds: it takes a thread that has done such work before, if one is
    /// idle. Only its handle reports a panic.
    #[allow(unsafe_code)]
    pub fn spawn_pooled<T: Send + 'scope>(
        &self,
        body: impl FnOnce() -> T + Send + 'scope,
    ) -> JoinHandle<'scope, T> {
        let (body, handle) = reporting(body);
        let body: Box<dyn FnOnce() + Send + 'scope> = Box::new(body);
        // SAFETY: `scope` returns only once every copy of `running` is dropped, and this one outlives the body.
        let body: Box<dyn FnOnce() + Send> = unsafe { std::mem::transmute(body) };
        let thread = ScopedThread { body, _running: self.running.clone() };
        match simulation::current() {
            None => pool::spawn(Box::new(|| thread.run())),
            Some(simulation) => simulation.spawn(Box::new(|| thread.run())),
        }
        handle
    }
}

/// Whether it is run or dropped, the body goes first.
struct ScopedThread {
    body: Box<dyn FnOnce() + Send>,
    _running: Sender<()>,
}

impl ScopedThread {
    fn run(self) {
        (self.body)();
    }
}

/// A thread that can be waited for.
pub struct JoinHandle<'scope, T>(Handle<'scope, T>);

enum Handle<'scope, T> {
    Real(std::thread::JoinHandle<T>),
    Scoped(std::thread::ScopedJoinHandle<'scope, T>),
    /// The lock only makes the handle `Sync`, as the others are.
    Simulated(Mutex<Receiver<Outcome<T>>>),
}

impl<T> JoinHandle<'_, T> {
    /// Waits until it has ended.
    pub fn join(self) -> Outcome<T> {
        match self.0 {
            Handle::Real(thread) => thread.join(),
            Handle::Scoped(thread) => thread.join(),
            Handle::Simulated(outcome) => outcome.lock().recv().expect("a thread reports its end"),
        }
    }
}

/// The body of a simulated thread, and the handle that it reports to.
fn reporting<'scope, T: Send>(
    body: impl FnOnce() -> T + Send,
) -> (impl FnOnce() + Send, JoinHandle<'scope, T>) {
    let (report, outcome) = channel();
    let body = move || drop(report.send(catch_unwind(AssertUnwindSafe(body))));
    (body, JoinHandle(Handle::Simulated(outcome.into())))
}
