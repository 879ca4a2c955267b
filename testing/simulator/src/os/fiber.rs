//! A thread that runs only when it is resumed: a stack of its own, and nothing in the kernel.

#![allow(unsafe_code)]

use std::cell::{Cell, RefCell};
use std::ptr::NonNull;

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult, Yielder};

const STACK_BYTES: usize = 2 << 20;

thread_local! {
    /// The stacks of fibers that have ended.
    static SPARE: RefCell<Vec<DefaultStack>> = const { RefCell::new(Vec::new()) };
    /// The way back from the fiber that is running.
    static YIELDER: Cell<Option<NonNull<Yielder<(), ()>>>> = const { Cell::new(None) };
}

pub struct Fiber(Coroutine<(), (), ()>);

impl Fiber {
    pub fn new(body: impl FnOnce() + 'static) -> Self {
        let stack =
            SPARE.with_borrow_mut(Vec::pop).unwrap_or_else(|| DefaultStack::new(STACK_BYTES).unwrap());
        Self(Coroutine::with_stack(stack, |yielder, ()| {
            YIELDER.set(Some(yielder.into()));
            body();
            YIELDER.set(None);
        }))
    }

    /// Runs it until it calls [`suspend`], and gives it back unless it has ended.
    pub fn resume(mut self) -> Option<Self> {
        if let CoroutineResult::Yield(()) = self.0.resume(()) {
            return Some(self);
        }
        SPARE.with_borrow_mut(|spare| spare.push(self.0.into_stack()));
        None
    }
}

pub fn is_running() -> bool {
    YIELDER.get().is_some()
}

/// Returns when the running fiber is resumed.
pub fn suspend() {
    let yielder = YIELDER.take().expect("a fiber is running");
    // SAFETY: it is set only while its fiber runs, and lives as long as that. The platform catches every panic.
    unsafe { yielder.as_ref() }.suspend(());
    YIELDER.set(Some(yielder));
}
