//! Real threads that wait a while for more work. A job never waits for a thread, so jobs may wait for each other.

use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

type Job = Box<dyn FnOnce() + Send>;

/// How long a thread stays without work.
const LINGER: Duration = Duration::from_secs(5);

/// A thread has been woken or started for each of these.
static JOBS: Mutex<Vec<Job>> = Mutex::new(Vec::new());
static IDLE_THREADS: Condvar = Condvar::new();

/// Runs a job that does not panic.
pub(crate) fn spawn(job: Job) {
    let mut jobs = JOBS.lock();
    if !IDLE_THREADS.notify_one() {
        std::thread::Builder::new().name("pooled".into()).spawn(serve).expect("a thread can be started");
    }
    jobs.push(job);
}

fn serve() {
    let mut jobs = JOBS.lock();
    loop {
        match jobs.pop() {
            Some(job) => MutexGuard::unlocked(&mut jobs, job),
            None if IDLE_THREADS.wait_for(&mut jobs, LINGER).timed_out() && jobs.is_empty() => return,
            None => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::Barrier;

    #[test]
    fn jobs_can_wait_for_each_other_and_threads_are_used_again() {
        let barrier = Barrier::new(4);
        let meet = || {
            barrier.wait();
            std::thread::current().id()
        };
        let round = |_| {
            crate::thread::scope(|scope| {
                [(); 4].map(|()| scope.spawn_pooled(meet)).map(|job| job.join().unwrap())
            })
        };
        assert!(HashSet::<_>::from_iter((0..100).flat_map(round)).len() < 400);
    }
}
